"""A program's counters, by their names in its source.

A counter is the sum of what all copies of its segment have ever counted, and a write to a counter only adds a
correction to that sum. Reads and writes both need every copy that is counting and not known to be dead.

The invariant: a sum is made only of stored counts. A reading first stores whatever the copies have counted
beyond those. So no crash of a switch, a machine or the leader takes back a count that anybody has seen.
"""

import asyncio
import contextlib
import contextvars
import time
from collections import defaultdict
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import TypeVar

import msgspec

from tasuki.control.leading.leader import Leader
from tasuki.control.pacing import Pace
from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.forwarding.epochs import in_epoch, of_epoch
from tasuki.rollout import AdminState, Deployment, Situation, State, Totals, owner_of
from tasuki.rollout.counts.counters import (
    CopyId,
    adopt_counts,
    counting_copies,
    is_overruled,
    last_known,
    set_counters,
    take_checkpoints,
    write_off,
)
from tasuki.rollout.intent import repeats
from tasuki.rollout.view.giving_up import is_gone

MOST_ATTEMPTS = 20
LONGEST_WAIT_FOR_A_COPY_S = 3.0
_RETRY_AFTER_S = 0.02
_ASK_COPIES_AGAIN_AFTER_S = 0.2
_CELLS_IN_A_STEP = 2000
_CELL_AS_JSON = b'{"index":%d,"packets":%d,"bytes":%d}'

Answer = TypeVar("Answer")
Decide = Callable[[Situation], State]
Arrays = Mapping[str, Mapping[int, tuple[int, int]]]


@dataclass(frozen=True, slots=True)
class CounterWrite:
    """Sets the packets and the bytes of some cells. With no `cells`, the whole array is cleared."""

    name: str
    cells: Sequence[int] | None
    count: tuple[int, int] = (0, 0)


@dataclass(frozen=True, slots=True)
class ArrayCounts:
    """`arrays` has the sums of one `epoch`, and `live` what each copy that could be reached held.

    The sums lack the latest counts of the `silent` copies, which may yet come back with them. Only the
    `awaited` switches hold anything up: the others have been given up, and their counts reported as lost.

    If the epoch does not serve yet, `serving` has the sums of the one that does.
    """

    arrays: Arrays
    live: Mapping[CopyId, Arrays]
    unreachable: tuple[str, ...]
    silent: tuple[CopyId, ...]
    awaited: tuple[str, ...]
    epoch: int = 0
    serving: Arrays = field(default_factory=dict)
    totals: Totals = field(default_factory=Totals)
    """The stored totals that are part of the sums."""
    dead: tuple[CopyId, ...] = ()
    """The copies whose process has ended, and whose last counts may yet come from its successor."""
    since_baseline: Arrays = field(default_factory=dict)
    """What some cells have counted since an earlier try of a write. It is added to the written counts."""

    def require_whole(self) -> None:
        if self.awaited:
            switches = ", ".join(self.awaited)
            raise UnavailableError(f"The counters are not known while {switches} cannot be reached.")


async def read_counters(
    leader: Leader, deployment: Deployment, rows_of: Callable[[Arrays], Awaitable[object]] | None = None
) -> AsyncIterator[bytes]:
    """Read now, and return the JSON of an `api.Counters` in chunks, since it may have millions of cells."""
    counts = await serving_counts(leader, deployment)
    rows = await rows_of(counts.arrays) if rows_of else {}
    return _as_json(counts, leader.state.totals.get(deployment.id, Totals()).counter_losses, rows)


async def serving_counts(leader: Leader, deployment: Deployment) -> ArrayCounts:
    while True:
        epoch = leader.state.deployments.get(deployment.id, deployment).counter_epoch
        counts = await read_counts(leader, deployment, epoch=epoch)
        if epoch == leader.state.deployments.get(deployment.id, deployment).counter_epoch:
            return counts


async def _as_json(counts: ArrayCounts, losses: int, rows: object) -> AsyncIterator[bytes]:
    yield b'{"arrays":{'
    before_array, pace = b"", Pace()
    for name, cells in sorted(counts.arrays.items()):
        opening = before_chunk = b"%s%s:[" % (before_array, msgspec.json.encode(name))
        for indexes in _in_chunks(sorted(cells)):
            shown = [_CELL_AS_JSON % (index, *cells[index]) for index in indexes if any(cells[index])]
            if shown:
                yield before_chunk + b",".join(shown)
                before_chunk = b","
            await pace.step()
        if before_chunk != opening:
            yield b"]"
            before_array = b","
    yield b"}," + msgspec.json.encode({"unreachable": counts.unreachable, "losses": losses, "rows": rows})[1:]


def _in_chunks(indexes: Iterable[int]) -> Iterator[list[int]]:
    remaining = iter(indexes)
    while chunk := list(islice(remaining, _CELLS_IN_A_STEP)):
        yield chunk


async def wait_for_counts(
    leader: Leader, deployment: Deployment, *, of: Sequence[CounterWrite] | None = None
) -> ArrayCounts:
    """As `read_counts`, but give silent copies a moment to answer, or to prove dead."""
    deadline_s = time.monotonic() + LONGEST_WAIT_FOR_A_COPY_S
    while True:
        counts = await read_counts(leader, deployment, of=of)
        if not counts.awaited or time.monotonic() >= deadline_s:
            return counts
        await asyncio.sleep(_ASK_COPIES_AGAIN_AFTER_S)


def latest_epoch(state: State, deployment: Deployment) -> int:
    """Return the epoch of the latest version, which is the one that a controller reads and writes."""
    present = state.deployments.get(deployment.id, deployment)
    target = state.release(present.target)
    return target.build.counter_epoch if target else present.counter_epoch


async def read_counts(
    leader: Leader,
    deployment: Deployment,
    *,
    of: Sequence[CounterWrite] | None = None,
    epoch: int | None = None,
) -> ArrayCounts:
    """Store what each copy holds now, and add up all that is stored of the copies and of earlier pipelines.

    A reprogramming moves a copy's counts into the totals, so a read that overlaps a reprogramming is retried.
    With `of`, it reads only the cells that those writes would set, and takes no longer for a large table.
    """
    epoch = latest_epoch(leader.state, deployment) if epoch is None else epoch
    serving_epoch = leader.state.deployments.get(deployment.id, deployment).counter_epoch
    cells = None if of is None else cells_of(of)
    only = None if cells is None else _in_epoch(cells, epoch) | _in_epoch(cells, serving_epoch)
    for _ in range(MOST_ATTEMPTS):
        await leader.checkpoints.take(
            [c for c in _copies(leader.state, deployment) if is_overruled(leader.state, c)]
        )
        async with leader.checkpoints.reading.shared(deployment.id):
            before = leader.situation()
            copies = _copies(before.state, deployment)
            read = await asyncio.gather(*(_read_copy(leader, before, copy, only) for copy in copies))
            live = {
                copy: arrays
                for copy, arrays in zip(copies, read, strict=True)
                if arrays is not None and not is_overruled(before.state, copy)
            }
            if unstored := await _unstored(leader.stored, deployment, live):
                # The commit is the leader's own. A call that has committed would outlive its token.
                storing = leader.change(partial(take_checkpoints, read=unstored))
                await asyncio.create_task(storing, context=contextvars.Context())
            stored = leader.stored
        if _copies(leader.state, deployment) == copies:
            break
    else:
        raise UnavailableError(f"The switches of {deployment.name} keep changing.")
    latest = dict(last_known(stored, deployment.id))
    # Another reading may have stored higher counts meanwhile, and a write must cancel just what is summed.
    live = {copy: latest.get((copy.switch, copy.segment), {}) for copy in live}
    totals = stored.totals.get(deployment.id, Totals())
    unreachable = {copy.switch for copy in copies if copy not in live}
    missing = [
        copy
        for copy in counting_copies(before.state)
        if owner_of(copy.segment) == deployment.id and copy not in live
    ]
    unreachable.update(copy.switch for copy in missing)
    silent = tuple(copy for copy in missing if copy.switch not in before.observed.dead)
    awaited = tuple(sorted({copy.switch for copy in silent if not is_gone(before, copy.switch)}))
    sums = await _summed([totals.counters, *latest.values()], only)
    serving = of_epoch(sums, serving_epoch) if serving_epoch < epoch else {}
    dead = tuple(copy for copy in missing if copy not in silent)
    return ArrayCounts(
        of_epoch(sums, epoch), live, tuple(sorted(unreachable)), silent, awaited, epoch, serving, totals, dead
    )


async def _unstored(
    stored: State, deployment: Deployment, live: Mapping[CopyId, Arrays]
) -> Mapping[CopyId, Arrays]:
    """Return the cells in which the copies are ahead of the store."""
    known, pace = dict(last_known(stored, deployment.id)), Pace()
    ahead: dict[CopyId, dict[str, dict[int, tuple[int, int]]]] = {}
    for copy, arrays in live.items():
        for name, cells in arrays.items():
            had = known.get((copy.switch, copy.segment), {}).get(name, {})
            for indexes in _in_chunks(cells):
                if risen := {at: cells[at] for at in indexes if cells[at] > had.get(at, (0, 0))}:
                    ahead.setdefault(copy, {}).setdefault(name, {}).update(risen)
                await pace.step()
    return ahead


def _in_epoch(by_counter: Mapping[str, Answer], epoch: int) -> dict[str, Answer]:
    return {in_epoch(counter, epoch): each for counter, each in by_counter.items()}


async def write_counters(
    leader: Leader,
    deployment: Deployment,
    counts: ArrayCounts,
    writes: Sequence[CounterWrite],
    *,
    request: str = "",
) -> None:
    """Durably set some cells, as of when `counts` were read, unless a `request` of this name has set them."""

    def decide(now: Situation) -> State:
        return set_counters(now, deployment.id, changes, counts.live, counts.silent)

    keyed = repeats.Keyed(deployment.tenant or deployment.name, f"{deployment.id} {request}", request)
    change_once = partial(repeats.once, keyed if request else None)
    if counts.dead:
        await leader.change(partial(write_off, copies=counts.dead))
    changes = _in_epoch(await cells_to_change(counts, writes), counts.epoch)
    if sum(map(len, changes.values())) > _CELLS_IN_A_STEP:
        await _change_aside(leader, deployment, decide, change_once)
    elif changes:
        await leader.change(partial(change_once, decide))


async def _change_aside(
    leader: Leader, deployment: Deployment, decide: Decide, change_once: Callable[[Decide, Situation], State]
) -> None:
    """Work out a change of many counts in a thread, so that the leader's step only has to take it over.

    No checkpoint or later write gets in between, so only a failure or a reprogramming makes it start again.
    """
    async with leader.checkpoints.reading.alone(deployment.id):
        for _ in range(MOST_ATTEMPTS):
            given = leader.situation()
            decided = await asyncio.to_thread(decide, given)
            adopt = partial(adopt_counts, deployment=deployment.id, before=given.state, after=decided)
            with contextlib.suppress(ConflictError):
                await leader.change(partial(change_once, adopt))
                return
    raise UnavailableError(f"The switches of {deployment.name} keep changing.")


async def cells_to_change(counts: ArrayCounts, writes: Sequence[CounterWrite]) -> Arrays:
    """Return the cells that do not have the counts which these writes give them.

    A cell that has ever counted may be ahead on the silent copies, and is set even if it seems right. So is a
    cell that the serving epoch has counted in, since an edit may yet go back from a saved config to that.
    """
    wanted: dict[str, dict[int, tuple[int, int]]] = defaultdict(dict)
    pace = Pace()
    for write in writes:
        known = (
            cell for each in (counts.arrays, counts.serving, wanted) for cell in each.get(write.name, ())
        )
        cells = list(known) if write.cells is None else write.cells
        wanted[write.name].update(dict.fromkeys(cells, write.count))
        await pace.step()
    for name, counted in counts.since_baseline.items():
        for indexes in _in_chunks(counted.keys() & wanted[name].keys()):
            for cell in indexes:
                packets, size_bytes = wanted[name][cell]
                wanted[name][cell] = packets + counted[cell][0], size_bytes + counted[cell][1]
            await pace.step()
    changes: dict[str, dict[int, tuple[int, int]]] = {}
    for name, cells_wanted in wanted.items():
        present = counts.arrays.get(name, {})
        doubtful, serving = present if counts.silent else {}, counts.serving.get(name, {})
        for indexes in _in_chunks(cells_wanted):
            for cell in indexes:
                if present.get(cell, (0, 0)) != cells_wanted[cell] or cell in doubtful or cell in serving:
                    changes.setdefault(name, {})[cell] = cells_wanted[cell]
            await pace.step()
    return changes


def cells_of(writes: Sequence[CounterWrite]) -> dict[str, tuple[int, ...] | None]:
    listed: dict[str, set[int]] = defaultdict(set)
    for write in writes:
        listed[write.name].update(write.cells or ())
    whole = {write.name for write in writes if write.cells is None}
    return {name: None if name in whole else tuple(cells) for name, cells in listed.items()}


def _copies(state: State, deployment: Deployment) -> list[CopyId]:
    return [
        CopyId(switch, segment.id, tally.boot, tally.pipeline)
        for switch, node in state.nodes.items()
        for segment in node.pipeline.segments
        if owner_of(segment.id) == deployment.id and (tally := state.tallies.get(switch))
    ]


async def _read_copy(
    leader: Leader, situation: Situation, copy: CopyId, only: Mapping[str, tuple[int, ...] | None] | None
) -> Arrays | None:
    switch, segment = copy.switch, copy.segment
    if not situation.up(switch) or segment not in situation.loaded(switch):
        return None
    if situation.state.node(switch).admin_state is AdminState.REPROGRAMMING:
        # The copy's tally is of the old pipeline, but the switch would answer for the new pipeline.
        return None
    try:
        return await leader.fleet.read_counters(switch, segment, only)
    except (NotFoundError, UnavailableError):
        return None


async def _summed(parts: list[Arrays], only: Mapping[str, tuple[int, ...] | None] | None) -> Arrays:
    """Add up all cells of some parts, or `only` some of them."""
    sums: dict[str, dict[int, tuple[int, int]]] = {}
    pace = Pace()
    for arrays in parts:
        for name in arrays if only is None else only:
            cells, total = arrays.get(name, {}), sums.setdefault(name, {})
            wanted = None if only is None else only[name]
            for indexes in _in_chunks(cells if wanted is None else wanted):
                for index in indexes:
                    if count := cells.get(index):
                        had = total.get(index)
                        total[index] = (had[0] + count[0], had[1] + count[1]) if had else count
                await pace.step()
    return sums
