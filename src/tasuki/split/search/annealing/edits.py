"""Turns the last version's split into a valid one of the edited program, changing as little as it can.

Old segment `i` is at *place* `2i + 1`, and new units go to the places between. A place then becomes
one slot, or several if it no longer fits a switch.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

from tasuki.split.search.annealing.prices import CHANGE_RANK, NO_CUT, STATEFUL_CHANGE_RANK, KeptSlot
from tasuki.split.search.graph import (
    ANYWHERE,
    Assignment,
    UnitGraph,
    first_of,
    occupied_segments,
    union_of,
    units_in,
    values_on,
)
from tasuki.split.search.orders import parts_that_fit
from tasuki.split.search.problem import Start


@dataclass(frozen=True, slots=True)
class Mended:
    """The last split, repaired for the edited program.

    `assignment` refers to the slots of `kept`. The split is `intact` if no unit was added or moved.
    """

    assignment: Assignment
    kept: tuple[KeptSlot, ...]
    intact: bool


def mend(graph: UnitGraph, start: Start) -> Mended:
    """Keep units running where they ran. Where that no longer packs, run each only once."""
    old_runs, repeated = _where_units_ran(graph, start)
    was = _old_segments(graph, start, old_runs)
    # A walk does not pack a segment again that has only lost units, and a quick look may then miss its fit.
    for segment in was:
        graph.fits(segment.units, thorough=True, packed=start.packed)
    # Where the last unit follows all others, it must not keep new tables from going behind the old ones.
    has_grown = any(unit.staged and not runs for unit, runs in zip(graph.units, old_runs, strict=True))
    is_free = has_grown and not graph.units[-1].staged
    place_of = _places(graph, [*old_runs[:-1], 0] if is_free else old_runs, 2 * len(was))

    old_reruns = [runs & runs - 1 if graph.repeatable[unit] else 0 for unit, runs in enumerate(old_runs)]
    no_reruns = [0] * len(old_runs)
    for reruns, anywhere in ((old_reruns, repeated), (no_reruns, repeated), (no_reruns, set())):
        assignment, kept = _in_slots(graph, was, place_of, reruns, anywhere)
        runs = graph.runs(assignment)
        occupied = occupied_segments(runs)
        if all(graph.fits(units_in(slot, runs)) for slot in occupied):
            break
    old_segments = [units_in(number, old_runs) for number in range(len(was))]
    return Mended(assignment, kept, intact=[units_in(slot, runs) for slot in occupied] == old_segments)


def changed_slots(
    graph: UnitGraph, state: Assignment, kept: Sequence[KeptSlot], *, counting_cuts: bool
) -> set[int]:
    """Find the segments that have other units than before the edit or, if that counts, other cuts."""
    runs = graph.runs(state)
    slots = occupied_segments(runs)
    changed = {slot for slot in slots if units_in(slot, runs) != kept[slot].units}
    if counting_cuts:
        live_cuts = graph.live_cuts(runs)
        cuts = [NO_CUT, *(values_on(slot, live_cuts) for slot in slots[:-1]), NO_CUT]
        for slot, both_cuts in zip(slots, pairwise(cuts), strict=True):
            if both_cuts != (kept[slot].values_in, kept[slot].values_out):
                changed.add(slot)
    return changed


def _in_slots(
    graph: UnitGraph,
    was: Sequence[KeptSlot],
    place_of: Sequence[int],
    old_reruns: Sequence[int],
    repeated: set[int],
) -> tuple[Assignment, tuple[KeptSlot, ...]]:
    """Make one slot of each place, or as many as it takes to hold its units."""
    slot_of, reruns = [0] * len(graph.units), [0] * len(graph.units)
    kept: list[KeptSlot] = []
    for place in range(2 * len(was) + 1):
        is_old = place % 2 == 1
        blocks = [b for b in graph.blocks if place_of[b[0]] == place and b[0] not in repeated]
        ran_again = units_in(place // 2, old_reruns) if is_old else ()
        copies = tuple(unit for unit in ran_again if place_of[unit] < place and unit not in repeated)
        for unit in copies:
            reruns[unit] |= 1 << len(kept)
        for number, part in enumerate(parts_that_fit(graph, [copies] * bool(copies) + blocks, repeated)):
            for unit in set(part).difference(copies):
                slot_of[unit] = len(kept)
            kept.append(was[place // 2] if is_old and not number else KeptSlot(rank=CHANGE_RANK))
    for unit in sorted(repeated, reverse=True):
        slot_of[unit], reruns[unit] = min(slot_of[reader] for reader in graph.consumers[unit]), ANYWHERE
    return Assignment(tuple(slot_of), tuple(reruns)), tuple(kept)


def _where_units_ran(graph: UnitGraph, start: Start) -> tuple[list[int], set[int]]:
    """Return each unit's old segments (empty for a new unit), and the units that were repeated."""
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
        elif graph.repeatable[index] and unit.name in start.repeated:
            repeated.add(index)
    return runs, repeated


def _places(graph: UnitGraph, old_runs: Sequence[int], last_place: int) -> list[int]:
    """Place the units.

    An old unit stays unless it must now follow a later one, and a new unit goes as late as it can.
    """
    place_of = [0] * len(graph.units)
    for block in graph.blocks:
        old_places = [2 * first_of(old_runs[u]) + 1 for u in block]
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


def _old_segments(graph: UnitGraph, start: Start, old_runs: Sequence[int]) -> list[KeptSlot]:
    live_cuts = _old_live_cuts(graph, start, old_runs)
    cuts = [NO_CUT, *(values_on(cut, live_cuts) for cut in range(len(start.carried))), NO_CUT]
    segments = []
    for number, names in enumerate(start.segments):
        units = units_in(number, old_runs)
        if start.edited.intersection(names):
            segments.append(KeptSlot())
        else:
            rank = STATEFUL_CHANGE_RANK if any(graph.units[unit].arrays for unit in units) else CHANGE_RANK
            segments.append(KeptSlot(units, cuts[number], cuts[number + 1], rank=rank))
    return segments


def _old_live_cuts(graph: UnitGraph, start: Start, old_runs: Sequence[int]) -> list[int]:
    """A value that a new unit reads may have lasted longer than its old readers show: to the output, say.

    If it is there from the start and was on no cut, it rode all the way in its header.
    """
    live_cuts = graph.live_cuts(old_runs)
    for number, value in enumerate(graph.problem.values):
        written_in = union_of(old_runs, value.writers)
        if value.writers and not written_in:
            live_cuts[number] = 0
        elif written_in.bit_count() <= 1 and not all(old_runs[reader] for reader in value.readers):
            ends = [cut + 1 for cut, names in enumerate(start.carried) if value.name in names]
            end = max(ends, default=0 if value.writers else len(start.carried))
            live_cuts[number] = (1 << end) - 1 & -(written_in or 1)
    return live_cuts
