"""Gives an oversized table a switch of a larger model, while the rest is split for the usual model.

The search knows one model. So it is shown such a table scaled down, to take the same share of the usual model
as it really takes of the larger model. Whatever the search then puts beside it fits the larger model too,
provided that model is no smaller in any respect. Otherwise the table is shown as taking all the memory, and
gets a switch to itself.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

from tasuki.fabric import ArrayNeed, SwitchModel
from tasuki.fabric.packing import least_stages
from tasuki.split.search.problem import SearchUnit, SplitProblem


def scaled_down(problem: SplitProblem, usual: SwitchModel, larger: Sequence[SwitchModel]) -> SplitProblem:
    """Returns the problem with each table and array that is too large for `usual` scaled down.

    Each is meant for the first of the `larger` models that holds it.
    """
    units = []
    for unit in problem.units:
        arrays = tuple(_scaled_array(array, usual, larger) for array in unit.arrays)
        units.append(replace(_scaled_table(unit, usual, larger), arrays=arrays))
    return replace(problem, units=tuple(units))


def with_large_tables_once(problem: SplitProblem, model: SwitchModel) -> SplitProblem:
    """Returns the problem in which no table that takes over half of a switch may be repeated."""
    units = []
    for unit in problem.units:
        is_large = (
            2 * unit.sram_blocks > model.totals.sram_blocks or 2 * unit.tcam_blocks > model.totals.tcam_blocks
        )
        units.append(replace(unit, repeatable=False) if is_large else unit)
    return replace(problem, units=tuple(units))


def _scaled_table(unit: SearchUnit, usual: SwitchModel, larger: Sequence[SwitchModel]) -> SearchUnit:
    def stages_on(model: SwitchModel) -> int:
        lacks_sram = unit.sram_blocks and not model.sram_blocks_per_stage
        if lacks_sram or (unit.tcam_blocks and not model.tcam_blocks_per_stage):
            return model.stages + 1
        return least_stages(unit.sram_blocks, unit.tcam_blocks, model)

    own = next((model for model in larger if stages_on(model) <= model.stages), None)
    if own is None or stages_on(usual) <= usual.stages:
        return unit
    whole_stages = math.ceil(usual.stages * stages_on(own) / own.stages)
    sram_blocks = min(unit.sram_blocks, whole_stages * usual.sram_blocks_per_stage)
    tcam_blocks = min(unit.tcam_blocks, whole_stages * usual.tcam_blocks_per_stage)
    if not own.covers(usual) and not unit.arrays:
        sram_blocks = usual.stages * usual.sram_blocks_per_stage
        tcam_blocks = usual.stages * usual.tcam_blocks_per_stage
    # Repeating it would need a large switch each time.
    return replace(unit, sram_blocks=sram_blocks, tcam_blocks=tcam_blocks, repeatable=False)


def _scaled_array(array: ArrayNeed, usual: SwitchModel, larger: Sequence[SwitchModel]) -> ArrayNeed:
    most_blocks = max(model.sram_blocks_per_stage for model in larger)
    if usual.sram_blocks_per_stage < array.sram_blocks <= most_blocks:
        return replace(array, sram_blocks=usual.sram_blocks_per_stage)
    return array
