"""One stretch of annealing at a fixed temperature. This is the specification of `_walk.c`.

Units sit in a row of *slots*, and the slots in which something runs are the segments. Moving units to
an empty slot adds a segment, and emptying one removes it. No move breaks the order of dependent units,
and a slot that gains units must pack, so every state on the way is a valid split.

A move takes one unit to another slot, with all that must follow it, and with a random part of the units that
share values with it. How readily they come along is drawn anew each time, so moves range from one table to a
whole feature. If that overfills the slot, a second and third such group may leave it. The other moves start
or stop repeating a unit: wherever it is read, or only in the slot of one reader.

This Python twin recomputes everything after each move. The C code recomputes only what changed.
"""

from collections.abc import Sequence
from typing import NamedTuple

from tasuki.fabric.cost import members
from tasuki.split.search.annealing.adjacency import Adjacency
from tasuki.split.search.annealing.prices import NO_CUT, TOTAL_RANK_BITS, CostTables, KeptSlot, Scale
from tasuki.split.search.graph import ANYWHERE, Assignment, values_on

_RELUCTANCE = 32
_RELUCTANCE_LEVELS = 6
_SIZE_LEVELS = 4
_SMALLEST_GROUP = 16
_GROUP_LEVELS = 4
_EJECTIONS = 2
_MOVE_KINDS = 8
_SEED_TRIES = 64


class Walked(NamedTuple):
    """Where the walk ended, and the best state on the way, each with its worst cut and its rank."""

    last: Assignment
    last_worst_bits: int
    last_rank: int
    best: Assignment
    best_worst_bits: int
    best_rank: int


class _Score(NamedTuple):
    cost: int
    rank: int
    worst_bits: int


def walk(adjacency: Adjacency, prices: CostTables, start: Assignment, moves: int, seed: int) -> Walked:
    dice = _Dice(seed)
    state = best = _State(adjacency, prices.kept, start)
    score = best_score = state.score(prices)
    for _ in range(moves):
        moved = _State(adjacency, prices.kept, state.assignment())
        if not moved.move(dice):
            continue
        gained = {s for now, old in zip(moved.runs, state.runs, strict=True) for s in members(now & ~old)}
        if any(map(moved.overfull, gained)):
            continue
        next_score = moved.score(prices)
        if next_score.cost - score.cost > prices.allowances[dice.draw(len(prices.allowances))]:
            continue
        if all(_packs(adjacency, moved.units_in(slot)) for slot in gained if moved.is_strained(slot, state)):
            state, score = moved, next_score
            if score.rank < best_score.rank:
                best, best_score = state, score
    last = state.assignment(), score.worst_bits, score.rank
    return Walked(*last, best.assignment(), best_score.worst_bits, best_score.rank)


class _Dice:
    """Knuth's linear congruential generator, which is short enough to write twice."""

    def __init__(self, seed: int) -> None:
        self._state = seed

    def draw(self, below: int) -> int:
        self._state = (self._state * 6364136223846793005 + 1442695040888963407) % 2**64
        return (self._state >> 32) * below >> 32


class _State:
    def __init__(self, adjacency: Adjacency, kept: Sequence[KeptSlot], assignment: Assignment) -> None:
        self._adjacency = adjacency
        self._graph = adjacency.graph
        self._kept, self._slots = kept, len(kept)
        self._slot_of = list(assignment.segment_of)
        self._reruns = list(assignment.reruns)
        self.runs = self._graph.runs(assignment)

    def assignment(self) -> Assignment:
        return Assignment(tuple(self._slot_of), tuple(self._reruns))

    def _is_repeated(self, unit: int) -> bool:
        return self._reruns[unit] == ANYWHERE

    def _join(self, group: list[int], unit: int, target: int) -> None:
        self._slot_of[unit] = target
        group.append(unit)

    def units_in(self, slot: int) -> tuple[int, ...]:
        return tuple(unit for unit, runs in enumerate(self.runs) if runs >> slot & 1)

    def overfull(self, slot: int) -> bool:
        model, units = self._graph.model, self.units_in(slot)
        return (
            sum(self._adjacency.total_sram[unit] for unit in units)
            > model.stages * model.sram_blocks_per_stage
            or sum(self._graph.units[u].tcam_blocks for u in units)
            > model.stages * model.tcam_blocks_per_stage
        )

    def is_strained(self, slot: int, before: "_State") -> bool:
        """Whether the slot has gained a table, or glue that may link two of its tables."""
        stayed = set(self.units_in(slot)) & set(before.units_in(slot))
        gained, adjacency = set(self.units_in(slot)) - stayed, self._adjacency
        is_fed = any(stayed.intersection(adjacency.predecessors[unit]) for unit in gained)
        feeds = any(stayed.intersection(adjacency.successors[unit]) for unit in gained)
        return any(adjacency.span[unit] for unit in gained) or (is_fed and feeds)

    def score(self, prices: CostTables) -> _Score:
        live_cuts = self._graph.live_cuts(self.runs)
        last = max(self.runs).bit_length() - 1
        by_class = self._graph.classes.cut_bits(self.runs, range(last + 1))
        bits = [*by_class[:, prices.classes].max(axis=1).tolist(), 0]
        cost = rank = 0
        values_in: tuple[int, ...] = NO_CUT
        cuts = []
        for slot, kept in enumerate(prices.kept):
            units = self.units_in(slot)
            values_out = NO_CUT if slot == last else values_on(slot, live_cuts)
            recut = bool(units) and (values_in, values_out) != (kept.values_in, kept.values_out)
            if changes := recut + (units != kept.units):
                cost, rank = cost + changes * kept.cost, rank + kept.rank
            if units:
                cost += _read(prices.size_cost, len(units)) + _read(prices.cut_cost, bits[slot])
                cuts.append(bits[slot])
                values_in = values_out
        cost += _read(prices.count_cost, len(cuts))
        rank += _read(prices.worst_rank, max(cuts)) + _read(prices.count_rank, len(cuts))
        return _Score(cost, (rank << TOTAL_RANK_BITS) + sum(cuts), max(cuts))

    def move(self, dice: _Dice) -> bool:
        """Makes one random move. If that fails, this state is to be thrown away."""
        unit = self._choose_seed(dice)
        source, kind = self._slot_of[unit], dice.draw(_MOVE_KINDS)
        if kind == 0:
            return self._toggle_input(unit, dice)
        if self._is_repeated(unit):
            self._set_reruns(unit, 0)
            return True
        if kind == 1 and self._graph.repeatable[unit]:
            self._add_reruns(unit, ANYWHERE, dice)
            return True
        if self._kept[source].cost or not self._shift(unit, self._choose_target(unit, dice), dice):
            return False
        for _ in range(_EJECTIONS):
            if not self.overfull(crowded := self._slot_of[unit]):
                break
            while self._slot_of[unit := dice.draw(len(self._slot_of))] != crowded:
                pass
            if not self._shift(unit, source if dice.draw(2) else self._choose_target(unit, dice), dice):
                return False
        return True

    def _choose_seed(self, dice: _Dice) -> int:
        """Draw a unit whose last run is in a slot that is not closed, unless there are hardly any."""
        seeds = self._adjacency.seeds
        for _ in range(1 + _SEED_TRIES):
            unit = seeds[dice.draw(len(seeds))]
            if not self._kept[self.runs[unit].bit_length() - 1].cost:
                break
        return unit

    def _choose_target(self, unit: int, dice: _Dice) -> int:
        """The slot of a linked unit, any slot, or the segment before or behind."""
        kind, links = dice.draw(6), self._adjacency.links[unit]
        if kind < 3 and links:
            return self._slot_of[links[dice.draw(len(links))][0]]
        if kind < 4:
            return dice.draw(self._slots)
        step = -1 if kind == 4 else 1
        slots = range(self._slot_of[unit] + step, -1 if step < 0 else self._slots, step)
        return next((slot for slot in slots if self.units_in(slot)), slots.start)

    def _shift(self, seed: int, target: int, dice: _Dice) -> bool:
        adjacency, model, slot_of = self._adjacency, self._graph.model, self._slot_of
        reluctance = _RELUCTANCE << dice.draw(_RELUCTANCE_LEVELS)
        # Large groups take longest and mostly fail, so most moves give up well short of a whole switch.
        sram_left = model.stages * model.sram_blocks_per_stage >> dice.draw(_SIZE_LEVELS)
        most_units = _SMALLEST_GROUP << 2 * dice.draw(_GROUP_LEVELS)
        source = slot_of[seed]
        if target == source or not 0 <= target < self._slots or self._kept[target].cost:
            return False
        direction = 1 if target > source else -1
        group: list[int] = []
        self._join(group, seed, target)
        for unit in group:
            if (sram_left := sram_left - adjacency.total_sram[unit]) < 0 or len(group) > most_units:
                return False
            for other in (adjacency.successors if direction > 0 else adjacency.predecessors)[unit]:
                if (target - slot_of[other]) * direction > 0:
                    self._join(group, other, target)
            for other, weight in adjacency.links[unit] if not self._is_repeated(unit) else ():
                on_the_way = slot_of[other] in range(source, target, direction)
                if on_the_way and not self._is_repeated(other) and dice.draw(reluctance) < weight:
                    self._join(group, other, target)
        if direction < 0 and dice.draw(2):
            self._pull_glue(group, target)
        self.runs = self._graph.runs(self.assignment())
        return True

    def _pull_glue(self, group: list[int], target: int) -> None:
        """Glue comes forward too if it now can, so that a header's edit moves with its table."""
        adjacency, slot_of = self._adjacency, self._slot_of
        for unit in group:
            for later in adjacency.successors[unit]:
                is_free = all(slot_of[earlier] <= target for earlier in adjacency.predecessors[later])
                if is_free and not adjacency.span[later] and slot_of[later] > target:
                    self._join(group, later, target)

    def _toggle_input(self, reader: int, dice: _Dice) -> bool:
        """Start or stop running one of the reader's inputs again in the reader's last slot."""
        unit, here = self._random_input(reader, dice), 1 << self.runs[reader].bit_length() - 1
        if unit == reader or not self._graph.repeatable[unit] or self.runs[unit] == here:
            return False
        if self.runs[unit] & here:
            self._set_reruns(unit, self._reruns[unit] & ~here)
        else:
            self._add_reruns(unit, here, dice)
        return True

    def _add_reruns(self, unit: int, reruns: int, dice: _Dice) -> None:
        """Repeating a unit may only pay once what it reads is repeated too."""
        while True:
            if self._graph.repeatable[unit] and not self._is_repeated(unit):
                self._set_reruns(unit, self._reruns[unit] | reruns)
            if dice.draw(2):
                return
            unit = self._random_input(unit, dice)

    def _random_input(self, unit: int, dice: _Dice) -> int:
        inputs = self._adjacency.predecessors[unit]
        return inputs[dice.draw(len(inputs))] if inputs else unit

    def _set_reruns(self, unit: int, reruns: int) -> None:
        """Set where a unit is repeated.

        A unit that ran wherever it was read first moves to its latest slot.
        """
        if self._is_repeated(unit):
            self._slot_of[unit] = min(self._slot_of[later] for later in self._adjacency.successors[unit])
            reruns &= self.runs[unit]
        self._reruns[unit] = reruns
        self.runs = self._graph.runs(self.assignment())


def _read(scale: Scale, index: int) -> int:
    return int(scale[min(index, len(scale) - 1)])


def _packs(adjacency: Adjacency, units: Sequence[int]) -> bool:
    """One forward pass, longest chain first. `fabric.pack` starts the same way, and then tries harder."""
    model = adjacency.graph.model
    chain = dict.fromkeys(units, 0)
    for unit in reversed(units):
        chain[unit] += max(0, adjacency.span[unit] - 1)
        for earlier, gap in adjacency.after[unit]:
            if earlier in chain:
                chain[earlier] = max(chain[earlier], chain[unit] + gap)
    room = _SegmentRoom(adjacency)
    if max(chain.values()) > model.stages or not all(
        room.take_array(a) for u in units for a in adjacency.arrays[u]
    ):
        return False
    last_stage: dict[int, int] = {}
    for unit in sorted(units, key=lambda unit: -chain[unit]):
        earliest = max((last_stage[a] + gap for a, gap in adjacency.after[unit] if a in chain), default=0)
        table = adjacency.graph.units[unit]
        last = room.take_table(earliest, table.sram_blocks, table.tcam_blocks) if table.staged else earliest
        if last is None:
            return False
        last_stage[unit] = last
    return True


class _SegmentRoom:
    def __init__(self, adjacency: Adjacency) -> None:
        model = adjacency.graph.model
        self._tables = [model.tables_per_stage] * model.stages
        self._sram = [model.sram_blocks_per_stage] * model.stages
        self._tcam = [model.tcam_blocks_per_stage] * model.stages
        self._arrays = [model.registers_per_stage] * model.stages

    def take_array(self, sram: int) -> bool:
        for stage in reversed(range(len(self._arrays))):
            if self._arrays[stage] and self._sram[stage] >= sram:
                self._arrays[stage] -= 1
                self._sram[stage] -= sram
                return True
        return False

    def take_table(self, earliest: int, sram: int, tcam: int) -> int | None:
        """The table's last stage, if it fits."""
        started = False
        for stage in range(earliest, len(self._tables)):
            sram_here, tcam_here = min(sram, self._sram[stage]), min(tcam, self._tcam[stage])
            if started and not self._tables[stage]:
                return None
            if started or (self._tables[stage] and (sram_here or tcam_here or not (sram or tcam))):
                started = True
                self._tables[stage] -= 1
                self._sram[stage] -= sram_here
                self._tcam[stage] -= tcam_here
                sram, tcam = sram - sram_here, tcam - tcam_here
                if not (sram or tcam):
                    return stage
        return None
