"""Packs a segment's tables into the stages of a switch that may be partly taken.

One pass takes the tables in some order, and gives each the earliest blocks left. The first order is by
longest remaining chain. Where that overflows, a pass from the last stage backwards takes the tables by how
late they ended, and passes go on alternating, so the tables that overflowed are placed first the next time.
"""

import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from tasuki.fabric.exact_packing import pack_exactly
from tasuki.fabric.needs import ArrayNeed, Needs, StageLayout, StageUse, TableNeed
from tasuki.fabric.topology import SwitchModel

_PASSES_PER_TRY = 4
_QUICK_TRIES = 3
_THOROUGH_TRIES = 60

_Parts = list[tuple[int, int, int]]
_Edges = Sequence[Sequence[tuple[int, int]]]


@dataclass(slots=True)
class _StageRoom:
    """What is left in each stage."""

    slots: list[int]
    sram: list[int]
    tcam: list[int]

    def copy(self, *, mirrored: bool) -> "_StageRoom":
        step = -1 if mirrored else 1
        return _StageRoom(self.slots[::step], self.sram[::step], self.tcam[::step])

    def take(self, stage: int, sram: int, tcam: int) -> _Parts:
        """The earliest blocks from `stage` on. What does not fit gets a stage past the last."""
        parts: _Parts = []
        while stage < len(self.slots):
            sram_here, tcam_here = min(sram, self.sram[stage]), min(tcam, self.tcam[stage])
            if not self.slots[stage]:
                sram, tcam = sram + sum(p[1] for p in parts), tcam + sum(p[2] for p in parts)
                parts.clear()
            elif parts or sram_here or tcam_here or not (sram or tcam):
                parts.append((stage, sram_here, tcam_here))
                sram, tcam = sram - sram_here, tcam - tcam_here
                if not (sram or tcam):
                    break
            stage += 1
        for part_stage, sram_here, tcam_here in parts:
            self.slots[part_stage] -= 1
            self.sram[part_stage] -= sram_here
            self.tcam[part_stage] -= tcam_here
        return parts if stage < len(self.slots) else [*parts, (stage, sram, tcam)]


def pack(
    needs: Needs, model: SwitchModel, used: tuple[StageUse, ...] = (), *, thorough: bool = False
) -> StageLayout | None:
    """A layout in the room that `used` leaves, if one is found. The same arguments give the same layout.

    By default this takes a few milliseconds at most, and may miss a tight fit. With `thorough` it goes on to
    an exact solver, and misses only fits that the solver cannot find in a few seconds.
    """
    free = free_room(model, used)
    if not could_fit(needs, model, free):
        return None
    rng = random.Random(0)
    for attempt in range(_THOROUGH_TRIES if thorough else _QUICK_TRIES):
        if layout := _try_packing(needs, model, free, attempt, rng):
            return layout
    return pack_exactly(needs, free) if thorough else None


def pack_together(
    segments: Sequence[Needs], model: SwitchModel, used: tuple[StageUse, ...], *, thorough: bool
) -> list[StageLayout] | None:
    """Pack several segments at once, since one by one the first might take stages that the last needs."""
    tables: list[TableNeed] = []
    arrays: list[ArrayNeed] = []
    for number, needs in enumerate(segments):
        first = len(tables)
        for table in needs.tables:
            after = tuple((first + earlier, gap) for earlier, gap in table.after)
            tables.append(replace(table, name=f"{number}/{table.name}", after=after))
        arrays += [replace(array, name=f"{number}/{array.name}") for array in needs.arrays]
    whole = pack(Needs(tuple(tables), tuple(arrays)), model, used, thorough=thorough)
    if whole is None:
        return None
    layouts = []
    for number, needs in enumerate(segments):
        own_tables = {table.name: whole.tables[f"{number}/{table.name}"] for table in needs.tables}
        own_arrays = {array.name: whole.arrays[f"{number}/{array.name}"] for array in needs.arrays}
        layouts.append(StageLayout(own_tables, own_arrays))
    return layouts


def free_room(model: SwitchModel, used: tuple[StageUse, ...] = ()) -> list[StageUse]:
    """What is left in each of the switch's stages."""
    return [
        StageUse(
            max(0, model.tables_per_stage - use.tables),
            max(0, model.sram_blocks_per_stage - use.sram_blocks),
            max(0, model.tcam_blocks_per_stage - use.tcam_blocks),
            max(0, model.registers_per_stage - use.arrays),
        )
        for use in (used + (StageUse(),) * model.stages)[: model.stages]
    ]


def could_fit(needs: Needs, model: SwitchModel, free: Sequence[StageUse]) -> bool:
    """False proves that no layout exists: a total is too large, or a chain too long."""
    sram = sum(t.sram_blocks for t in needs.tables) + sum(a.sram_blocks for a in needs.arrays)
    return (
        sram <= sum(stage.sram_blocks for stage in free)
        and sum(table.tcam_blocks for table in needs.tables) <= sum(stage.tcam_blocks for stage in free)
        and len(needs.tables) <= sum(stage.tables for stage in free)
        and len(needs.arrays) <= sum(stage.arrays for stage in free)
        and all(any(s.arrays and s.sram_blocks >= a.sram_blocks for s in free) for a in needs.arrays)
        and max(chain_stages(needs, model), default=0) <= model.stages
    )


def least_stages(sram_blocks: int, tcam_blocks: int, model: SwitchModel) -> int:
    """The stages that a table spreads over when it has them to itself."""
    by_sram = -(-sram_blocks // max(1, model.sram_blocks_per_stage))
    return max(1, by_sram, -(-tcam_blocks // max(1, model.tcam_blocks_per_stage)))


def chain_stages(needs: Needs, model: SwitchModel) -> list[int]:
    """For each table, the stages taken by the longest chain that begins with it."""
    lengths = [1] * len(needs.tables)
    for index, table in reversed(list(enumerate(needs.tables))):
        lengths[index] += least_stages(table.sram_blocks, table.tcam_blocks, model) - 1
        for earlier, gap in table.after:
            lengths[earlier] = max(lengths[earlier], lengths[index] + gap)
    return lengths


def _try_packing(
    needs: Needs, model: SwitchModel, free: Sequence[StageUse], attempt: int, rng: random.Random
) -> StageLayout | None:
    room = _StageRoom([s.tables for s in free], [s.sram_blocks for s in free], [s.tcam_blocks for s in free])
    arrays = _place_arrays(needs, room, [stage.arrays for stage in free], attempt, rng)
    if arrays is None:
        return None
    urgency = [length + (rng.uniform(0, 2) if attempt else 0) for length in chain_stages(needs, model)]
    for number, placed in enumerate(_passes(needs, room, urgency)):
        if all(parts[-1][0] < model.stages for parts in placed):
            if number % 2:
                placed = [[(model.stages - 1 - s, sram, tcam) for s, sram, tcam in p[::-1]] for p in placed]
            tables = {table.name: tuple(parts) for table, parts in zip(needs.tables, placed, strict=True)}
            return StageLayout(tables, arrays)
    return None


def _place_arrays(
    needs: Needs, room: _StageRoom, places: list[int], attempt: int, rng: random.Random
) -> dict[str, int] | None:
    """An array may be in any stage. At first it gets the last, which chains of tables reach least."""
    stages = {}
    for array in sorted(needs.arrays, key=lambda array: -array.sram_blocks):
        fitting = [s for s, left in enumerate(places) if left and room.sram[s] >= array.sram_blocks]
        if not fitting:
            return None
        stage = stages[array.name] = rng.choice(fitting) if attempt else fitting[-1]
        places[stage] -= 1
        room.sram[stage] -= array.sram_blocks
    return stages


def _passes(needs: Needs, room: _StageRoom, urgency: Sequence[float]) -> Iterator[list[_Parts]]:
    """Forward and backward passes in turn. A backward pass counts stages from the last."""
    before: _Edges = [table.after for table in needs.tables]
    behind: list[list[tuple[int, int]]] = [[] for _ in needs.tables]
    for index, edges in enumerate(before):
        for earlier, gap in edges:
            behind[earlier].append((index, gap))
    indices = list(range(len(needs.tables)))
    for number in range(_PASSES_PER_TRY):
        backward = number % 2 == 1
        waits_for = behind if backward else before
        order = _in_order(indices[::-1] if backward else indices, waits_for, urgency)
        left = room.copy(mirrored=backward)
        placed: list[_Parts] = [[] for _ in indices]
        for index in order:
            earliest = max((placed[other][-1][0] + gap for other, gap in waits_for[index]), default=0)
            table = needs.tables[index]
            placed[index] = left.take(earliest, table.sram_blocks, table.tcam_blocks)
        yield placed
        urgency = [parts[-1][0] for parts in placed]


def _in_order(indices: list[int], waits_for: _Edges, urgency: Sequence[float]) -> list[int]:
    """The most urgent first, where a table is as urgent as any that waits for it."""
    inherited = list(urgency)
    for index in reversed(indices):
        for other, _ in waits_for[index]:
            inherited[other] = max(inherited[other], inherited[index])
    return sorted(indices, key=lambda index: -inherited[index])
