"""Stage packing as a constraint program, for the tight fits that the passes of `packing` miss."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from tasuki.fabric.needs import Needs, StageLayout, StageUse, TableNeed

if TYPE_CHECKING:
    from ortools.sat.python.cp_model import CpModel, IntVar

# CP-SAT's own measure of work, about a second each. Unlike a clock, it gives the same answer each time.
_WORK_LIMIT = 3.0


class _TableVariables:
    def __init__(self, model: "CpModel", table: TableNeed, free: Sequence[StageUse]) -> None:
        self.first = model.new_int_var(0, len(free) - 1, "")
        self.last = model.new_int_var(0, len(free) - 1, "")
        self.present = [model.new_bool_var("") for _ in free]
        self.sram = _shares(model, table.sram_blocks, self.present, [s.sram_blocks for s in free])
        self.tcam = _shares(model, table.tcam_blocks, self.present, [s.tcam_blocks for s in free])
        for stage, present in enumerate(self.present):
            model.add(self.first <= stage).only_enforce_if(present)
            model.add(self.last >= stage).only_enforce_if(present)
        model.add(sum(self.present) == self.last - self.first + 1)
        model.add(self.first <= self.last)


def pack_exactly(needs: Needs, free: Sequence[StageUse]) -> StageLayout | None:
    return _solve(needs, free)[0]


def cannot_pack(needs: Needs, free: Sequence[StageUse]) -> bool:
    """True only where it is proven."""
    return _solve(needs, free) == (None, True)


def _solve(needs: Needs, free: Sequence[StageUse]) -> tuple[StageLayout | None, bool]:
    """A layout if one is found, and whether the question is settled."""
    # Importing OR-Tools takes half a second and 100 MB, which a switch must not pay.
    from ortools.sat.python import cp_model

    model = cp_model.CpModel()
    tables = [_TableVariables(model, table, free) for table in needs.tables]
    for table, variables in zip(needs.tables, tables, strict=True):
        for earlier, gap in table.after:
            model.add(variables.first >= tables[earlier].last + gap)
    arrays = {array: [model.new_bool_var("") for _ in free] for array in needs.arrays}
    for choices in arrays.values():
        model.add_exactly_one(choices)
    for stage, room in enumerate(free):
        array_sram = sum(array.sram_blocks * choices[stage] for array, choices in arrays.items())
        model.add(sum(t.present[stage] for t in tables) <= room.tables)
        model.add(sum(t.sram[stage] for t in tables) + array_sram <= room.sram_blocks)
        model.add(sum(t.tcam[stage] for t in tables) <= room.tcam_blocks)
        model.add(sum(choices[stage] for choices in arrays.values()) <= room.arrays)

    solver = cp_model.CpSolver()
    solver.parameters.num_workers = 1
    # In OR-Tools 9.15, presolving a few of these models aborts the process. They solve faster without.
    solver.parameters.cp_model_presolve = False
    solver.parameters.linearization_level = 2
    solver.parameters.max_deterministic_time = _WORK_LIMIT
    if (status := solver.solve(model)) not in (cp_model.OPTIMAL, cp_model.FEASIBLE):
        return None, status == cp_model.INFEASIBLE
    value = solver.value
    parts = {
        table.name: tuple(
            (s, value(t.sram[s]), value(t.tcam[s])) for s in range(value(t.first), value(t.last) + 1)
        )
        for table, t in zip(needs.tables, tables, strict=True)
    }
    return StageLayout(
        parts, {a.name: list(map(value, choices)).index(1) for a, choices in arrays.items()}
    ), True


def _shares(model: "CpModel", blocks: int, present: list["IntVar"], free: list[int]) -> list["IntVar"]:
    shares = [model.new_int_var(0, min(blocks, room), "") for room in free]
    for share, here, room in zip(shares, present, free, strict=True):
        model.add(share <= min(blocks, room) * here)
    model.add(sum(shares) == blocks)
    return shares
