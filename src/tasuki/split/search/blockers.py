"""Explains why a program cannot be split, in terms that its author can act on. See also `proofs`."""

import math
from collections.abc import Iterator, Sequence

from tasuki.fabric import Needs, Reason, SwitchModel, pack
from tasuki.fabric.packing import chain_stages, least_stages
from tasuki.split.search.graph import UnitGraph
from tasuki.split.search.problem import SearchUnit

_MOST_SUBJECTS = 12


def unsplittable_parts(graph: UnitGraph) -> list[Reason]:
    """Tables, and groups of them that must share a switch, which no switch of the model can hold."""
    reasons: list[Reason] = []
    for block in graph.blocks:
        if len(block) == 1 and _plainly_fits(graph.units[block[0]], graph.model):
            continue
        needs = graph.needs(block)
        if len(needs.tables) == 1 and not needs.arrays:
            reasons += _shortages(needs, graph.model, 1, f"Table {needs.tables[0].name}")
        elif needs.tables and not pack(needs, graph.model, thorough=True):
            names = ", ".join(array.name for array in needs.arrays) or needs.tables[0].name
            what = f"The group of tables that must share a switch with {names}"
            found = [
                *_oversized_arrays(needs, graph.model),
                *_shortages(needs, graph.model, 1, what),
            ]
            subjects = tuple(table.name for table in needs.tables)
            message = f"{what} was not found to pack into its {graph.model.stages} stages."
            reasons += found or [Reason("stages", message, subjects=subjects, remedy="Shrink one of them.")]
    return reasons


def _plainly_fits(unit: SearchUnit, model: SwitchModel) -> bool:
    return (
        not unit.arrays
        and model.stages * model.tables_per_stage > 0
        and unit.sram_blocks <= model.stages * model.sram_blocks_per_stage
        and unit.tcam_blocks <= model.stages * model.tcam_blocks_per_stage
    )


def too_many_segments(graph: UnitGraph, max_segments: int, found: int | None = None) -> list[Reason]:
    """Explain what the program needs beyond `max_segments` switches.

    `found` is the shortest split's length.
    """
    needs = graph.whole_needs
    reasons = list(_shortages(needs, graph.model, max_segments, "The program"))
    if reasons:
        least = max(math.ceil(max_segments * (each.needed or 0) / (each.available or 1)) for each in reasons)
        message = (
            f"The program needs {least} switches or more, and max_hops lets a route visit {max_segments}."
        )
        remedy = f"Raise max_hops to {least} or more."
        reasons.insert(0, Reason("max_hops", message, least, max_segments, remedy=remedy))
    elif found:
        message = f"The shortest split found has {found} segments, and a route has room for {max_segments}."
        remedy = f"Raise max_hops by {found - max_segments} or more, or shrink the largest tables."
        reasons.append(Reason("max_hops", message, found, max_segments, remedy=remedy))
    return reasons


def _oversized_arrays(needs: Needs, model: SwitchModel) -> Iterator[Reason]:
    for array in needs.arrays:
        if array.sram_blocks > (available := model.sram_blocks_per_stage):
            message = (
                f"Array {array.name} needs {array.sram_blocks} SRAM blocks in one stage, of {available}."
            )
            remedy = f"Shrink it to {available / array.sram_blocks:.0%} of its size."
            yield Reason("sram", message, array.sram_blocks, available, subjects=(array.name,), remedy=remedy)


def _shortages(needs: Needs, model: SwitchModel, switches: int, what: str) -> Iterator[Reason]:
    stages = switches * model.stages
    where = "a switch has" if switches == 1 else f"{switches} switches have"
    sram = {part.name: part.sram_blocks for part in needs.tables} | {
        a.name: a.sram_blocks for a in needs.arrays
    }
    memory_fits = True
    for code, resource, per_stage, amounts in (
        ("sram", "SRAM blocks", model.sram_blocks_per_stage, sram),
        ("tcam", "TCAM blocks", model.tcam_blocks_per_stage, {t.name: t.tcam_blocks for t in needs.tables}),
        ("table_slots", "table slots", model.tables_per_stage, {t.name: 1 for t in needs.tables}),
        ("registers", "places for arrays", model.registers_per_stage, {a.name: 1 for a in needs.arrays}),
    ):
        if (needed := sum(amounts.values())) > (available := stages * per_stage):
            memory_fits = False
            largest = tuple(sorted(amounts, key=lambda name: -amounts[name])[:_MOST_SUBJECTS])
            message = f"{what} needs {needed} {resource}, and {where} {available}."
            remedy = f"Save {needed - available} {resource}."
            yield Reason(code, message, needed, available, subjects=largest, remedy=remedy)
    lengths = chain_stages(needs, model)
    if memory_fits and (needed := max(lengths, default=0)) > stages:
        message = f"{what} has a chain of dependent tables that takes {needed} stages, and {where} {stages}."
        remedy = f"Shorten the chain by {needed - stages} stages."
        yield Reason(
            "stages", message, needed, stages, subjects=_longest_chain(needs, model, lengths), remedy=remedy
        )


def _longest_chain(needs: Needs, model: SwitchModel, lengths: Sequence[int]) -> tuple[str, ...]:
    chain = [lengths.index(max(lengths))]
    for index, table in enumerate(needs.tables):
        last = needs.tables[chain[-1]]
        left = lengths[chain[-1]] - least_stages(last.sram_blocks, last.tcam_blocks, model) + 1
        if any(earlier == chain[-1] and lengths[index] + gap == left for earlier, gap in table.after):
            chain.append(index)
    return tuple(needs.tables[index].name for index in chain)
