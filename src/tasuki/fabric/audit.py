"""Checks of a layout and of a switch's use. They share no code with packing, so they can verify it."""

from collections.abc import Iterable, Iterator
from itertools import zip_longest

from tasuki.fabric.needs import Needs, StageLayout, StageUse, TableNeed
from tasuki.fabric.topology import SwitchModel

_RESOURCES = ("table slots", "SRAM blocks", "TCAM blocks", "arrays")


def stage_use(segments: Iterable[tuple[StageLayout, Needs]]) -> tuple[StageUse, ...]:
    """What these segments take of one switch together. Their layouts must have no faults."""
    taken: dict[int, list[int]] = {}
    for layout, needs in segments:
        for parts in layout.tables.values():
            for stage, sram_blocks, tcam_blocks in parts:
                row = taken.setdefault(stage, [0, 0, 0, 0])
                row[0] += 1
                row[1] += sram_blocks
                row[2] += tcam_blocks
        for array in needs.arrays:
            row = taken.setdefault(layout.arrays[array.name], [0, 0, 0, 0])
            row[1] += array.sram_blocks
            row[3] += 1
    return tuple(StageUse(*taken.get(stage, ())) for stage in range(max(taken, default=-1) + 1))


def sum_stage_use(uses: Iterable[tuple[StageUse, ...]]) -> tuple[StageUse, ...]:
    parts = list(filter(None, uses))
    if len(parts) == 1:
        return tuple(parts[0])
    stages = zip_longest(*parts, fillvalue=StageUse())
    return tuple(StageUse(*map(sum, zip(*stage, strict=True))) for stage in stages)


def overuse(model: SwitchModel, use: tuple[StageUse, ...]) -> list[str]:
    """Every limit of the switch that this use exceeds."""
    faults = [
        f"stage {stage} is in use, and the switch has {model.stages} stages"
        for stage in range(model.stages, len(use))
        if use[stage] != StageUse()
    ]
    for stage, taken in enumerate(use[: model.stages]):
        faults += [
            f"stage {stage} needs {needed} {resource}, and has {limit}"
            for resource, needed, limit in zip(_RESOURCES, taken, model.per_stage, strict=True)
            if needed > limit
        ]
    return faults


def layout_faults(needs: Needs, layout: StageLayout) -> list[str]:
    """Every way in which the layout gives the segment less than it needs, or breaks its order."""
    faults = [fault for table in needs.tables for fault in _table_faults(table, needs, layout)]
    faults += [f"array {a.name} has no stage" for a in needs.arrays if layout.arrays.get(a.name, -1) < 0]
    strangers = layout.tables.keys() - {table.name for table in needs.tables}
    strangers |= layout.arrays.keys() - {array.name for array in needs.arrays}
    return faults + [f"{name} has a stage, and needs none" for name in sorted(strangers)]


def _table_faults(table: TableNeed, needs: Needs, layout: StageLayout) -> Iterator[str]:
    parts = layout.tables.get(table.name)
    if not parts:
        yield f"table {table.name} has no stage"
        return
    stages, sram, tcam = zip(*parts, strict=True)
    if min(stages + sram + tcam) < 0:
        yield f"table {table.name} has a negative stage or share"
    if stages != tuple(range(stages[0], stages[0] + len(stages))):
        yield f"table {table.name} is not in consecutive stages"
    if sum(sram) < table.sram_blocks:
        yield f"table {table.name} needs {table.sram_blocks} SRAM blocks, and has {sum(sram)}"
    if sum(tcam) < table.tcam_blocks:
        yield f"table {table.name} needs {table.tcam_blocks} TCAM blocks, and has {sum(tcam)}"
    for index, gap in table.after:
        earlier = needs.tables[index].name
        if (earlier_parts := layout.tables.get(earlier)) and stages[0] < earlier_parts[-1][0] + gap:
            yield f"table {table.name} starts too early for {earlier}"
