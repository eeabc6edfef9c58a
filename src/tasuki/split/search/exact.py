"""The exact solver: CP-SAT chooses segments, and stage packing judges its choice.

The model knows each segment's totals and chains of stages, but not how tables share a stage, and at first
few classes of packet. So it is a relaxation, and its bound holds for the problem. Where a segment that it
chose does not pack, that set of units is forbidden and it solves again. Once every segment packs and no other
class is worse, its optimum is the problem's.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

from ortools.sat.python import cp_model

from tasuki.fabric import pack
from tasuki.fabric.exact_packing import cannot_pack
from tasuki.fabric.packing import free_room
from tasuki.split.search.classes import Watchlist
from tasuki.split.search.graph import Assignment, UnitGraph
from tasuki.split.search.problem import Solution, Value

_WORKERS = 4

_Bit = cp_model.IntVar


def solve_exactly(
    graph: UnitGraph,
    segments: int,
    known: Solution,
    *,
    clock: Callable[[], float],
    deadline_s: float,
    seed: int,
) -> Solution:
    """The fewest bytes in at most `segments`, and then the fewest segments. `known` stands until beaten."""
    model = _ExactModel(graph, segments)
    best, bound_bytes, all_proven = known, 0, True
    while (left_s := deadline_s - clock()) > 0:
        solver = cp_model.CpSolver()
        solver.parameters.max_time_in_seconds = left_s
        solver.parameters.num_workers = _WORKERS
        # Annealing has already searched the neighbourhoods, so every thread is left for the proof.
        solver.parameters.use_lns = False
        solver.parameters.random_seed = seed % 2**31
        if len(best.segments) <= segments:
            model.must_beat(best)
        status = solver.solve(model.cp)
        if status == cp_model.INFEASIBLE and all_proven:
            bound_bytes = best.worst_bytes if len(best.segments) <= segments else 0
        elif all_proven:
            bound_bytes = max(bound_bytes, int(solver.best_objective_bound) // (segments + 1))
        if status not in (cp_model.OPTIMAL, cp_model.FEASIBLE):
            break
        model.watch(model.assignment(solver))
        found = graph.solution(model.assignment(solver))
        misfits = [units for units in found.segments if not graph.fits(units)]
        conflicts = [conflict for units in misfits if (conflict := _conflict(graph, units))]
        for units, proven in conflicts:
            model.forbid(units)
            all_proven &= proven
        is_better = len(best.segments) > segments or _objective(found) < _objective(best)
        best = found if is_better and not conflicts else best
    bound_bits = min(best.worst_bits, max(0, 8 * bound_bytes - 7))
    return replace(best, lower_bound_bits=bound_bits)


def _objective(solution: Solution) -> tuple[int, int]:
    return solution.worst_bytes, len(solution.segments)


def _conflict(graph: UnitGraph, units: Sequence[int]) -> tuple[Sequence[int], bool] | None:
    """Find a small set of these units that does not pack, and whether that is proven.

    None if they all pack.
    """
    core = list(units)
    for unit in sorted(units, key=lambda unit: graph.units[unit].sram_blocks + graph.units[unit].tcam_blocks):
        if not graph.fits(fewer := [other for other in core if other != unit]):
            core = fewer
    room = free_room(graph.model)
    if cannot_pack(graph.needs(core), room):
        return core, True
    if pack(graph.needs(units), graph.model, thorough=True):
        return None
    return units, cannot_pack(graph.needs(units), room)


class _ExactModel:
    """`done[u][k]` says that unit `u` is in segment `k` or before, and `runs[u][k]` that it runs in `k`."""

    def __init__(self, graph: UnitGraph, segments: int) -> None:
        self.cp = cp_model.CpModel()
        self._graph, self._segments = graph, range(segments)
        self._true, self._false = self.cp.new_constant(1), self.cp.new_constant(0)
        self._done = [[*self._bits(segments - 1), self._true] for _ in graph.units]
        self._runs = [self._bits(segments) for _ in graph.units]
        self._repeated = [self.cp.new_bool_var("") if may else self._false for may in graph.repeatable]
        self._in_use = [self._true, *self._bits(segments - 1)]
        for unit in range(len(graph.units)):
            self._constrain_order(unit)
        self._constrain_totals()
        self._constrain_chains()
        most_bits = sum(value.bits for value in graph.problem.values) + max(0, *graph.problem.overhead_bits)
        self._worst_bytes = self.cp.new_int_var(0, most_bits, "")
        self._live = [self._live_across(cut) for cut in self._segments[:-1]]
        self._watched: set[int] = set()
        self._constrain_bytes(Watchlist(graph.classes).watched)
        self._objective = (segments + 1) * self._worst_bytes + sum(self._in_use)
        self.cp.minimize(self._objective)

    def watch(self, assignment: Assignment) -> None:
        """From now on the model knows the classes of packet that are worst on this split's cuts."""
        self._constrain_bytes(self._graph.bits_by_class(assignment).argmax(axis=1).tolist())

    def must_beat(self, solution: Solution) -> None:
        self.cp.add(
            self._objective < (len(self._segments) + 1) * solution.worst_bytes + len(solution.segments)
        )

    def forbid(self, units: Sequence[int]) -> None:
        for k in self._segments:
            self.cp.add_bool_or(~self._runs[unit][k] for unit in units)

    def assignment(self, solver: cp_model.CpSolver) -> Assignment:
        return Assignment.of(
            [[solver.value(bit) for bit in done].index(1) for done in self._done],
            {unit for unit, bit in enumerate(self._repeated) if solver.value(bit)},
        )

    def _bits(self, count: int) -> list[_Bit]:
        return [self.cp.new_bool_var("") for _ in range(count)]

    def _constrain_order(self, unit: int) -> None:
        done, runs, repeated = self._done[unit], self._runs[unit], self._repeated[unit]
        for k in self._segments:
            before = done[k - 1] if k else self._false
            self.cp.add_implication(before, done[k])
            self.cp.add(runs[k] == done[k] - before).only_enforce_if(~repeated)
            self.cp.add_bool_or(before, self._in_use[k])
            for earlier in self._graph.predecessors[unit]:
                self.cp.add_implication(done[k], self._done[earlier][k])
            for reader in self._graph.consumers[unit] if self._graph.repeatable[unit] else ():
                self.cp.add_bool_or(~repeated, ~self._runs[reader][k], runs[k])

    def _constrain_totals(self) -> None:
        model, units = self._graph.model, self._graph.units
        array_users = {array: index for index, unit in enumerate(units) for array in unit.arrays}
        for k in self._segments:
            here = [runs[k] for runs in self._runs]
            array_sram = sum(array.sram_blocks * here[user] for array, user in array_users.items())
            for needed, per_stage in (
                (
                    _weighted(here, [unit.sram_blocks for unit in units]) + array_sram,
                    model.sram_blocks_per_stage,
                ),
                (_weighted(here, [unit.tcam_blocks for unit in units]), model.tcam_blocks_per_stage),
                (_weighted(here, self._graph.spans), model.tables_per_stage),
                (sum(here[user] for user in array_users.values()), model.registers_per_stage),
            ):
                self.cp.add(needed <= per_stage * model.stages)

    def _constrain_chains(self) -> None:
        """Stages are numbered through all segments. Glue may wait for the stage past its segment's last."""
        model, units = self._graph.model, self._graph.units
        stride = model.stages + 1
        lasts: list[cp_model.LinearExpr] = []
        for index, unit in enumerate(units):
            span = self._graph.spans[index]
            first = stride * sum(1 - bit for bit in self._done[index]) + self.cp.new_int_var(
                0, model.stages - span, ""
            )
            lasts.append(first + max(0, span - 1))
            for earlier, gap in unit.after:
                chain = self.cp.add(first >= lasts[earlier] + gap * units[earlier].staged)
                chain.only_enforce_if(~self._repeated[index], ~self._repeated[earlier])

    def _live_across(self, cut: int) -> list[_Bit]:
        live = self._bits(len(self._graph.problem.values))
        for value, bit in zip(self._graph.problem.values, live, strict=True):
            self._constrain_liveness(value, bit, cut)
        return live

    def _constrain_bytes(self, classes: Sequence[int]) -> None:
        problem = self._graph.problem
        for number in sorted(set(classes) - self._watched):
            self._watched.add(number)
            weights = [value.bits * (value.classes >> number & 1) for value in problem.values]
            for cut, live in enumerate(self._live):
                overhead = problem.overhead_bits[number] * self._in_use[cut + 1]
                self.cp.add(_weighted(live, weights) + overhead <= 8 * self._worst_bytes)

    def _constrain_liveness(self, value: Value, live: _Bit, cut: int) -> None:
        written = self._any_done(value.writers, cut)
        repeated = [self._repeated[writer] for writer in value.writers]
        for needed_later in self._needs_after(value, cut):
            self.cp.add_bool_or(live, ~written, *repeated).only_enforce_if(needed_later)

    def _needs_after(self, value: Value, cut: int) -> Iterator["cp_model.LiteralT"]:
        for reader in value.readers:
            yield ~self._done[reader][cut]
            if self._graph.repeatable[reader]:
                yield from self._runs[reader][cut + 1 :]

    def _any_done(self, units: Sequence[int], cut: int) -> _Bit:
        if len(units) <= 1:
            return self._done[units[0]][cut] if units else self._true
        some = self.cp.new_bool_var("")
        self.cp.add_max_equality(some, [self._done[unit][cut] for unit in units])
        return some


def _weighted(bits: Sequence[_Bit], weights: Sequence[int]) -> cp_model.LinearExpr:
    return cp_model.LinearExpr.weighted_sum(bits, weights)
