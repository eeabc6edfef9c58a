"""What is stored of a program's counters, so that a crash takes only counts that nobody saw, and says so.

A copy of a segment counts from when it was loaded, and its counts only rise. While no route can run it, its
switch reports them, and they are in the switch's *tally*. While it is `counting`, the leader stores them in a
*checkpoint*: now and then, and before it shows them. When the pipeline goes, the higher of the two moves to
the deployment's totals. If the switch's process has ended, its next one first brings the very last counts.
"""

from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import replace
from typing import NamedTuple

from msgspec import structs

from tasuki.errors import ConflictError
from tasuki.forwarding.epochs import epoch_and_counter, in_epoch, of_epoch
from tasuki.forwarding.node import LastCounts
from tasuki.rollout.counts.last_counts import is_successor_due
from tasuki.rollout.model.count_records import Arrays, Cells, Checkpoint, Tally, Totals
from tasuki.rollout.model.state import State, TimelineEvent
from tasuki.rollout.model.totals import add_cells, add_to_totals, owner_of, uncleared
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.situation import Situation

Doomed = Mapping[str, Set[int]]
"""Some cells that are to be forgotten, by their counter."""


class CopyId(NamedTuple):
    """A segment on a switch, with the boot and the pipeline that its counters have counted since."""

    switch: str
    segment: str
    boot: str
    pipeline: int


def counting_copies(state: State) -> Iterator[CopyId]:
    """Yield the copies whose counters may be ahead of what is stored."""
    for switch, tally in state.tallies.items():
        for segment in tally.counting:
            yield CopyId(switch, segment, tally.boot, tally.pipeline)


def last_known(state: State, deployment: str) -> Iterator[tuple[tuple[str, str], Arrays]]:
    """Yield the stored counts of each of a deployment's copies, by switch and segment."""
    for switch, tally in state.tallies.items():
        for segment in _segments(state, switch, tally):
            if owner_of(segment) == deployment:
                yield (switch, segment), _stored(state, switch, segment)


def is_overruled(state: State, copy: CopyId) -> bool:
    """Say whether some cells of a copy were set while it was silent, and it has not been read since."""
    checkpoint = state.checkpoints.get(copy.switch)
    return checkpoint is not None and copy.segment in checkpoint.overruled


def take_checkpoints(given: Situation, read: Mapping[CopyId, Arrays]) -> State:
    """Store all that these copies have counted.

    Cancel a copy's counts in cells that were set while it was silent.
    """
    state = given.draft().state
    for copy, arrays in read.items():
        if not is_loaded(state, copy):
            continue
        _raise_checkpoint(state, copy, arrays)
        checkpoint = state.checkpoints.get(copy.switch, Checkpoint())
        if (assumed := checkpoint.overruled.get(copy.segment)) is None:
            continue
        others = {segment: each for segment, each in checkpoint.overruled.items() if segment != copy.segment}
        state.checkpoints[copy.switch] = replace(checkpoint, overruled=others)
        if corrections := _differences(assumed, _stored(state, copy.switch, copy.segment)):
            add_to_totals(state, owner_of(copy.segment), counters=corrections)
            message = (
                f"Counts on {copy.switch} may have been lost, from entries that were inserted without it."
            )
            _book_loss(state, owner_of(copy.segment), copy.switch, message, given.now_s)
    return state


def set_counters(
    given: Situation,
    deployment: str,
    wanted: Arrays,
    read: Mapping[CopyId, Arrays],
    silent: tuple[CopyId, ...],
) -> State:
    """Correct a deployment's totals, so that some cells add up to what is wanted. `read` is what copies held.

    A correction may be negative. So what it cancels is stored too, lest a crash take that away. The `silent`
    copies are taken to hold what is stored of them, and are put right when they answer.
    """
    state = given.draft().state
    parts = dict(last_known(state, deployment))
    for copy, arrays in read.items():
        if is_loaded(state, copy):
            _raise_checkpoint(state, copy, _held_among(wanted, arrays))
            parts[copy.switch, copy.segment] = arrays
    for copy in silent:
        if is_loaded(state, copy):
            _overrule(state, copy, _narrowed_to(wanted, parts.get((copy.switch, copy.segment), {})))
    counted = [state.totals.get(deployment, Totals()).counters, *parts.values()]
    held = [_held_among(wanted, part) for part in counted]
    present = {name: add_cells(part.get(name, {}) for part in held) for name in wanted}
    add_to_totals(state, deployment, counters=_differences(wanted, present))
    if totals := state.totals.get(deployment):
        state.totals[deployment] = replace(totals, counter_writes=totals.counter_writes + 1)
    serving_epoch = known.counter_epoch if (known := state.deployments.get(deployment)) else 0
    if ahead := [name for name in wanted if epoch_and_counter(name)[0] > serving_epoch]:
        # `carry_set_counts_over` must also find the cells that needed no correction.
        add_to_totals(state, deployment, counters={n: dict.fromkeys(wanted[n], (0, 0)) for n in ahead})
    return state


def carry_set_counts_over(
    given: Situation, deployment: str, epochs: Iterable[int], *, to_epoch: int
) -> State:
    """Set in one epoch the cells that a controller has set in others, in which no packet was counted."""
    wanted: dict[str, dict[int, tuple[int, int]]] = {}
    for epoch in epochs:
        for counter, cells in of_epoch(given.state.totals.get(deployment, Totals()).counters, epoch).items():
            wanted.setdefault(in_epoch(counter, to_epoch), {}).update(cells)
    return set_counters(given, deployment, wanted, {}, ()) if wanted else given.state


def adopt_counts(given: Situation, deployment: str, before: State, after: State) -> State:
    """Take over a change of a deployment's stored counts that was worked out aside, from an earlier state.

    Its time does not depend on the number of cells. Raises ConflictError if those counts have changed since.
    """
    if _all_stored(given.state, deployment) != _all_stored(before, deployment):
        raise ConflictError("The stored counts changed meanwhile.")
    state = given.draft().state
    if deployment in state.deployments and deployment in after.totals:
        totals = state.totals.get(deployment, Totals())
        state.totals[deployment] = replace(
            totals, counters=after.totals[deployment].counters, counter_writes=totals.counter_writes + 1
        )
    for switch, new in after.checkpoints.items():
        counters, overruled = _of(deployment, new.counters), _of(deployment, new.overruled)
        if (counters or overruled) and new is not before.checkpoints.get(switch):
            old = state.checkpoints.get(switch, Checkpoint())
            state.checkpoints[switch] = Checkpoint(
                {**old.counters, **counters}, {**old.overruled, **overruled}
            )
    return state


def _all_stored(state: State, deployment: str) -> object:
    """Return all that a change of a deployment's counts rests on. What is unchanged compares at once."""
    by_switch = {}
    for switch, tally in state.tallies.items():
        checkpoint = state.checkpoints.get(switch, Checkpoint())
        parts = [
            _of(deployment, each) for each in (tally.counters, checkpoint.counters, checkpoint.overruled)
        ]
        if any(parts) or any(owner_of(segment) == deployment for segment in state.node(switch).segments):
            by_switch[switch] = tally.boot, tally.pipeline, parts
    epoch = known.counter_epoch if (known := state.deployments.get(deployment)) else None
    return epoch, state.totals.get(deployment, Totals()).counters, by_switch


def _of(deployment: str, by_segment: Mapping[str, Arrays]) -> dict[str, Arrays]:
    return {segment: arrays for segment, arrays in by_segment.items() if owner_of(segment) == deployment}


def begin_epoch(situation: Situation, deployment: str, epoch: int) -> None:
    """Drop what is stored of a deployment's earlier epochs, now that a version of this one serves."""
    state = situation.state
    if epoch <= state.deployments[deployment].counter_epoch:
        return
    situation.update_deployment(state.deployments[deployment], counter_epoch=epoch)
    if totals := state.totals.get(deployment):
        state.totals[deployment] = replace(totals, counters=uncleared(state, deployment, totals.counters))
    for switch, checkpoint in list(state.checkpoints.items()):
        if own := _of(deployment, checkpoint.counters):
            kept = {segment: uncleared(state, deployment, arrays) for segment, arrays in own.items()}
            state.checkpoints[switch] = replace(checkpoint, counters={**checkpoint.counters, **kept})


def forget_cells(
    given: Situation, *, deployment: str, totals: Doomed, copies: Mapping[CopyId, Doomed]
) -> State:
    """Drop some cells from a deployment's totals, and from what is stored of its copies."""
    state = given.draft().state
    if totals and (earlier := state.totals.get(deployment)):
        state.totals[deployment] = replace(earlier, counters=_without(earlier.counters, totals))
    for copy, doomed in copies.items():
        if not is_loaded(state, copy):
            continue
        tally = state.tallies[copy.switch]
        state.tallies[copy.switch] = structs.replace(tally, counters=_purged(tally.counters, copy, doomed))
        if checkpoint := state.checkpoints.get(copy.switch):
            state.checkpoints[copy.switch] = Checkpoint(
                _purged(checkpoint.counters, copy, doomed), _purged(checkpoint.overruled, copy, doomed)
            )
    return state


def _purged(segments: Mapping[str, Arrays], copy: CopyId, doomed: Doomed) -> Mapping[str, Arrays]:
    if copy.segment not in segments:
        return segments
    return {**segments, copy.segment: _without(segments[copy.segment], doomed)}


def _without(arrays: Arrays, doomed: Doomed) -> Arrays:
    kept = dict(arrays)
    for name in arrays.keys() & doomed.keys():
        kept[name] = {cell: arrays[name][cell] for cell in arrays[name].keys() - doomed[name]}
    return kept


def take_last_counters(state: State, switch: str, last: LastCounts) -> None:
    """Store what the copies on a switch had counted when its process ended. They then lack nothing.

    A copy that had cells set without it still lacks what it counted in those cells afterwards.
    """
    tally = state.tallies[switch]
    if last.pipeline != tally.pipeline:
        return
    copies = [CopyId(switch, segment, tally.boot, tally.pipeline) for segment in tally.counting]
    for copy in copies:
        _raise_checkpoint(state, copy, last.counters.get(copy.segment, {}))
    lacking = tuple(copy.segment for copy in copies if is_overruled(state, copy))
    state.tallies[switch] = structs.replace(tally, counting=lacking)


def write_off(given: Situation, copies: Iterable[CopyId]) -> State:
    """Give up the last counts of dead copies, before any cell is set. They would be added to what is set."""
    state = given.draft().state
    for copy in copies:
        if not is_loaded(state, copy) or copy.segment not in (tally := state.tallies[copy.switch]).counting:
            continue
        if not tally.is_loss_booked:
            _book_lost_copies(
                state, copy.switch, structs.replace(tally, counting=(copy.segment,)), given.now_s
            )
        others = tuple(segment for segment in tally.counting if segment != copy.segment)
        state.tallies[copy.switch] = structs.replace(tally, counting=others)
    return state


def retire_pipeline(state: State, switch: str, now_s: float) -> None:
    """Move the counts of a pipeline that has gone to the totals. Book the copies that were still counting."""
    tally = state.tallies.get(switch) or Tally()
    for segment in _segments(state, switch, tally):
        add_to_totals(state, owner_of(segment), counters=_stored(state, switch, segment))
    state.checkpoints.put(switch, None)
    if not tally.is_loss_booked:
        _book_lost_copies(state, switch, tally, now_s)


def book_deaths(situation: Situation) -> None:
    """Book the copies that were counting on switches which are gone. Those may never restart."""
    state = situation.state
    for switch in sorted({*situation.observed.down, *situation.observed.dead}):
        tally = state.tallies.get(switch)
        is_lost = is_gone(situation, switch) and not is_successor_due(situation, switch)
        if tally and tally.counting and not tally.is_loss_booked and is_lost:
            _book_lost_copies(state, switch, tally, situation.now_s)
            state.tallies[switch] = structs.replace(tally, is_loss_booked=True)


def _book_lost_copies(state: State, switch: str, tally: Tally, now_s: float) -> None:
    for deployment in sorted({owner_of(segment) for segment in tally.counting} & state.deployments.keys()):
        _book_loss(state, deployment, switch, f"The latest counts on {switch} may have been lost.", now_s)


def _book_loss(state: State, deployment: str, switch: str, message: str, now_s: float) -> None:
    add_to_totals(state, deployment, counter_losses=1)
    state.record(TimelineEvent(now_s, "counts_lost", message, deployment=deployment, switches=(switch,)))


def is_loaded(state: State, copy: CopyId) -> bool:
    tally = state.tallies.get(copy.switch)
    return tally is not None and (tally.boot, tally.pipeline) == (copy.boot, copy.pipeline)


def _segments(state: State, switch: str, tally: Tally) -> list[str]:
    checkpoint = state.checkpoints.get(switch)
    return list({**tally.counters, **checkpoint.counters} if checkpoint else tally.counters)


def _stored(state: State, switch: str, segment: str) -> Arrays:
    """Return a copy's highest stored counts. Cells that are overruled stay as they were taken to be."""
    reported, checkpoint = state.tallies[switch].counters.get(segment, {}), state.checkpoints.get(switch)
    if checkpoint is None:
        return reported
    arrays = _highest(reported, checkpoint.counters.get(segment, {}))
    for name, assumed in checkpoint.overruled.get(segment, {}).items():
        arrays[name] = {**arrays.get(name, {}), **assumed}
    return arrays


def _raise_checkpoint(state: State, copy: CopyId, arrays: Arrays) -> None:
    checkpoint = state.checkpoints.get(copy.switch, Checkpoint())
    earlier = checkpoint.counters.get(copy.segment, {})
    if (highest := _highest(earlier, uncleared(state, owner_of(copy.segment), arrays))) != earlier:
        state.checkpoints[copy.switch] = replace(
            checkpoint, counters={**checkpoint.counters, copy.segment: highest}
        )


def _overrule(state: State, copy: CopyId, assumed: Arrays) -> None:
    checkpoint = state.checkpoints.get(copy.switch, Checkpoint())
    arrays = dict(checkpoint.overruled.get(copy.segment, {}))
    for name, cells in assumed.items():
        arrays[name] = {**arrays.get(name, {}), **cells}
    state.checkpoints[copy.switch] = replace(
        checkpoint, overruled={**checkpoint.overruled, copy.segment: arrays}
    )


def _highest(earlier: Arrays, later: Arrays) -> dict[str, Cells]:
    arrays = dict(earlier)
    for name, cells in later.items():
        known = earlier.get(name, {})
        if higher := {cell: count for cell, count in cells.items() if count > known.get(cell, (0, 0))}:
            arrays[name] = {**known, **higher}
    return arrays


def _held_among(wanted: Arrays, arrays: Arrays) -> dict[str, Cells]:
    """Return those cells of `arrays` that are `wanted`."""
    found: dict[str, Cells] = {}
    for name in wanted.keys() & arrays.keys():
        held, cells = arrays[name], wanted[name]
        is_all = held.keys() <= cells.keys()
        found[name] = held if is_all else {cell: held[cell] for cell in cells if cell in held}
    return found


def _narrowed_to(wanted: Arrays, arrays: Arrays) -> dict[str, Cells]:
    """Return what `arrays` has in each cell that is `wanted`, even if that is 0."""
    narrowed: dict[str, Cells] = {}
    for name, cells in wanted.items():
        held = arrays.get(name, {})
        narrowed[name] = {cell: held.get(cell, (0, 0)) for cell in cells}
    return narrowed


def _differences(wanted: Arrays, present: Arrays) -> dict[str, Cells]:
    """Return what must be added to the cells that are `present` to make them as `wanted`."""
    differences: dict[str, dict[int, tuple[int, int]]] = {}
    for name, cells in wanted.items():
        held, lacking = present.get(name, {}), {}
        for cell, count in cells.items():
            if (had := held.get(cell, (0, 0))) != count:
                lacking[cell] = count[0] - had[0], count[1] - had[1]
        if lacking:
            differences[name] = lacking
    return dict(differences)
