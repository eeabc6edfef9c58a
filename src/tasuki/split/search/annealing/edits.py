"""Turns the last version's split into a valid one of the edited program, changing as little as it can.

Old segment `i` is at *place* `2i + 1`, and new units go to the places between. A place then becomes
one slot, or several if it no longer fits a switch.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from tasuki.split.search.annealing.prices import CHANGE_RANK, NO_CUT, STATEFUL_CHANGE_RANK, Kept
from tasuki.split.search.graph import ANYWHERE, Assignment, Graph, union_of, values_on
from tasuki.split.search.orders import parts_that_fit, with_repeats
from tasuki.split.search.problem import Start

_Block = tuple[int, ...]


@dataclass(frozen=True, slots=True)
class Mended:
    """`assignment` is to the slots of `kept`. It is `intact` if no unit has come or moved."""

    assignment: Assignment
    kept: tuple[Kept, ...]
    intact: bool


def mend(graph: Graph, start: Start) -> Mended:
    old_runs, repeated = _where_units_ran(graph, start)
    if not all(graph.fits(with_repeats(graph, block, repeated)) for block in _blocks_using(graph, repeated)):
        repeated = set()

    # Where the last unit follows all others, it must not keep new tables from going behind the old ones.
    has_grown = any(unit.staged and not runs for unit, runs in zip(graph.units, old_runs, strict=True))
    is_free = has_grown and not graph.units[-1].staged
    place_of = _places(graph, [*old_runs[:-1], 0] if is_free else old_runs, 2 * len(start.segments))
    was = _old_segments(graph, start, old_runs, repeated)
    slot_of = [0] * len(graph.units)
    kept: list[Kept] = []
    old_slots = []
    for place in range(2 * len(was) + 1):
        if place % 2:
            old_slots.append(len(kept))
        blocks = [b for b in graph.blocks if place_of[b[0]] == place and b[0] not in repeated]
        for number, part in enumerate(parts_that_fit(graph, blocks, repeated)):
            for unit in part:
                slot_of[unit] = len(kept)
            kept.append(was[place // 2] if place % 2 and not number else Kept(rank=CHANGE_RANK))
    for unit in sorted(repeated, reverse=True):
        slot_of[unit] = min(slot_of[reader] for reader in graph.consumers[unit])

    homes = list(slot_of)
    for unit in repeated:
        read_in = union_of(old_runs, graph.consumers[unit])
        was_carried = graph.units[unit].name not in start.repeated and old_runs[unit] != read_in
        old_home = old_slots[old_runs[unit].bit_length() - 1]
        homes[unit] = max(slot_of[unit], old_home) if was_carried else ANYWHERE

    assignment = Assignment(tuple(slot_of), tuple(homes))
    runs = graph.runs(assignment)
    occupied = [slot for slot in range(len(kept)) if any(where >> slot & 1 for where in runs)]
    intact = len(occupied) == len(was) and all(
        old == sum(1 << number for number, slot in enumerate(occupied) if now >> slot & 1)
        for old, now in zip(old_runs, runs, strict=True)
    )
    return Mended(assignment, tuple(kept), intact)


def _where_units_ran(graph: Graph, start: Start) -> tuple[list[int], set[int]]:
    """Each unit's old segments, which are none if it is new, and the units that were repeated."""
    index_of = {unit.name: index for index, unit in enumerate(graph.units)}
    runs = [0] * len(graph.units)
    for number, names in enumerate(start.segments):
        for name in index_of.keys() & names:
            runs[index_of[name]] |= 1 << number
    repeated = set()
    for index, unit in reversed(list(enumerate(graph.units))):
        if graph.repeatable[index] and not runs[index] and unit.name not in start.edited:
            runs[index] = union_of(runs, graph.consumers[index])
            repeated.add(index)
        elif graph.repeatable[index] and (unit.name in start.repeated or runs[index].bit_count() > 1):
            repeated.add(index)
    return runs, repeated


def _places(graph: Graph, old_runs: Sequence[int], last_place: int) -> list[int]:
    """Old units stay, unless they must now follow a later one. New ones go as late as they can."""
    place_of = [0] * len(graph.units)
    for block in graph.blocks:
        old_places = [2 * (old_runs[u] & -old_runs[u]).bit_length() - 1 for u in block]
        place = max(0, *old_places, *(place_of[a] for unit in block for a in graph.predecessors[unit]))
        for unit in block:
            place_of[unit] = place
    needed_at: dict[int, int] = {}
    for block in reversed(graph.blocks):
        place = place_of[block[0]]
        if not any(old_runs[unit] for unit in block):
            latest = min((needed_at[unit] for unit in block if unit in needed_at), default=last_place)
            place = max(place, latest - latest % 2)
        for unit in block:
            place_of[unit] = place
            for earlier in graph.predecessors[unit]:
                needed_at[earlier] = min(place, needed_at.get(earlier, place))
    return place_of


def _old_segments(graph: Graph, start: Start, old_runs: Sequence[int], repeated: set[int]) -> list[Kept]:
    live_cuts = _old_live_cuts(graph, start, old_runs, repeated)
    cuts = [NO_CUT, *(values_on(cut, live_cuts) for cut in range(len(start.carried))), NO_CUT]
    segments = []
    for number, names in enumerate(start.segments):
        units = tuple(unit for unit, runs in enumerate(old_runs) if runs >> number & 1)
        if start.edited.intersection(names):
            segments.append(Kept())
        else:
            rank = STATEFUL_CHANGE_RANK if any(graph.units[unit].arrays for unit in units) else CHANGE_RANK
            segments.append(Kept(units, cuts[number], cuts[number + 1], rank=rank))
    return segments


def _old_live_cuts(graph: Graph, start: Start, old_runs: Sequence[int], repeated: set[int]) -> list[range]:
    """A value that a new unit reads may have lasted longer than its old readers show: to the output, say.

    If it is there from the start and was on no cut, it rode all the way in its header.
    """
    live_cuts = graph.live_cuts(old_runs)
    for number, (value, live) in enumerate(zip(graph.problem.values, live_cuts, strict=True)):
        if value.writers and not union_of(old_runs, value.writers):
            live_cuts[number] = range(0)
        elif repeated.isdisjoint(value.writers) and not all(old_runs[reader] for reader in value.readers):
            ends = [cut + 1 for cut, names in enumerate(start.carried) if value.name in names]
            live_cuts[number] = range(
                live.start, max(ends, default=0 if value.writers else len(start.carried))
            )
    return live_cuts


def _blocks_using(graph: Graph, repeated: set[int]) -> list[_Block]:
    readers = {reader for unit in repeated for reader in graph.consumers[unit]} - repeated
    return [block for block in graph.blocks if readers.intersection(block)]
