"""Lets a table that only the largest switches hold have one, while the rest is cut for the usual model.

The search knows one model. So it is shown such a table scaled down, to take the same share of the usual model
as it really takes of the largest. Whatever the search then puts beside it fits the largest too.
"""

import math
from dataclasses import replace

from tasuki.fabric import ArrayNeed, SwitchModel
from tasuki.fabric.packing import least_stages
from tasuki.split.search.problem import Problem, Unit


def scaled_down(problem: Problem, usual: SwitchModel, largest: SwitchModel) -> Problem:
    """Returns the problem with each table and array that is too large for `usual` scaled down."""
    units = []
    for unit in problem.units:
        arrays = tuple(_scaled_array(array, usual, largest) for array in unit.arrays)
        units.append(replace(_scaled_table(unit, usual, largest), arrays=arrays))
    return replace(problem, units=tuple(units))


def _scaled_table(unit: Unit, usual: SwitchModel, largest: SwitchModel) -> Unit:
    stages = least_stages(unit.sram_blocks, unit.tcam_blocks, largest)
    if least_stages(unit.sram_blocks, unit.tcam_blocks, usual) <= usual.stages or stages > largest.stages:
        return unit
    whole_stages = math.ceil(usual.stages * stages / largest.stages)
    return replace(
        unit,
        sram_blocks=min(unit.sram_blocks, whole_stages * usual.sram_blocks_per_stage),
        tcam_blocks=min(unit.tcam_blocks, whole_stages * usual.tcam_blocks_per_stage),
        # Repeating it would need a large switch each time.
        repeatable=False,
    )


def _scaled_array(array: ArrayNeed, usual: SwitchModel, largest: SwitchModel) -> ArrayNeed:
    if usual.sram_blocks_per_stage < array.sram_blocks <= largest.sram_blocks_per_stage:
        return replace(array, sram_blocks=usual.sram_blocks_per_stage)
    return array
