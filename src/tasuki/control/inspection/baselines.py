"""Lets a write set its rows' counts as of before those rows were written.

A batch's rows and their counts take two commits, and the rows count packets from the first one on. So that
commit also stores a *baseline*: what their cells held until then. If the leader dies between the two, the
repeat adds whatever the cells have counted since the baseline to the counts that it sets.

A row that the batch replaces goes on counting in the new row's cell until the write is live. Only a switch
can tell the two rows' packets apart, so each copy is asked afterwards, and the baseline is raised.
"""

import asyncio
import contextlib
from collections.abc import Iterable, Sequence
from dataclasses import replace

import msgspec

from tasuki.control.inspection.arrays import ArrayCounts, Arrays, CounterWrite, cells_of
from tasuki.control.leading.leader import Leader
from tasuki.control.pacing import Pace
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.forwarding.epochs import in_epoch, of_epoch
from tasuki.rollout.counts.counters import CopyId, is_loaded
from tasuki.wire.p4runtime.externs import ReplacedRowsOrder

_Count = tuple[int, int]


class Baseline(msgspec.Struct, frozen=True, array_like=True):
    epoch: int
    counter_writes: int
    cells: dict[str, dict[int, tuple[_Count, _Count]]]
    """By counter and cell, its sum, and the part of the sum that was in the totals."""
    replaced: dict[str, tuple[int, ...]] = {}
    """By counter, the cells whose rows the write replaces."""
    on_copies: list[tuple[CopyId, Arrays]] = []
    """What each copy had counted in the `replaced` cells."""


async def take_baseline(
    counts: ArrayCounts, writes: Iterable[CounterWrite], *, replacing: Sequence[CounterWrite] = ()
) -> Baseline:
    """Note what the cells of these writes hold. `replacing` has those whose rows replace others."""
    baseline, pace = Baseline(counts.epoch, counts.totals.counter_writes, {}), Pace()
    totals = of_epoch(counts.totals.counters, counts.epoch)
    for write in writes:
        sums, in_totals = counts.arrays.get(write.name, {}), totals.get(write.name, {})
        noted = baseline.cells.setdefault(write.name, {})
        for cell in write.cells or ():
            noted[cell] = sums.get(cell, (0, 0)), in_totals.get(cell, (0, 0))
        await pace.step()
    baseline.replaced.update({name: cells for name, cells in cells_of(replacing).items() if cells})
    for copy, arrays in counts.live.items() if replacing else ():
        held, counted = of_epoch(arrays, counts.epoch), {}
        for name in baseline.replaced.keys() & held.keys():
            counted[name] = {cell: held[name][cell] for cell in held[name].keys() & baseline.replaced[name]}
        baseline.on_copies.append((copy, counted))
        await pace.step()
    return baseline


async def add_replaced_rows(baseline: Baseline, leader: Leader, revision: int) -> None:
    """Add to a baseline what the rows that a live revision has replaced went on to count.

    They count no more after that, so all that a later reading has beyond the baseline is the new rows'.
    """
    situation, pace = leader.situation(), Pace()
    cells = {in_epoch(name, baseline.epoch): each for name, each in baseline.replaced.items()}

    async def ask(copy: CopyId) -> Arrays:
        with contextlib.suppress(NotFoundError, UnavailableError):
            if situation.up(copy.switch) and is_loaded(situation.state, copy):
                order = ReplacedRowsOrder(copy.segment, revision, cells)
                return of_epoch(await leader.fleet.close_replaced_rows(copy.switch, order), baseline.epoch)
        return {}

    answers = await asyncio.gather(*(ask(copy) for copy, _ in baseline.on_copies))
    for (_, before), answer in zip(baseline.on_copies, answers, strict=True):
        for name, finals in answer.items():
            noted, counted = baseline.cells[name], before.get(name, {})
            for cell, final in finals.items():
                if final > (then := counted.get(cell, (0, 0))):
                    (packets, size_bytes), in_totals = noted[cell]
                    noted[cell] = (packets + final[0] - then[0], size_bytes + final[1] - then[1]), in_totals
                await pace.step()


async def as_of(baseline: Baseline, counts: ArrayCounts) -> ArrayCounts:
    """Return the counts with what was counted since the baseline, in each cell that nobody has set since."""
    if baseline.epoch != counts.epoch:
        return counts
    totals, pace = of_epoch(counts.totals.counters, counts.epoch), Pace()
    # The totals also change when a pipeline goes, and that leaves the sums as they were.
    was_any_set = counts.totals.counter_writes != baseline.counter_writes
    since: dict[str, dict[int, _Count]] = {name: {} for name in baseline.cells}
    for name, cells in baseline.cells.items():
        sums, in_totals = counts.arrays.get(name, {}), totals.get(name, {})
        for cell, (then, in_totals_then) in cells.items():
            now = sums.get(cell, (0, 0))
            was_set = was_any_set and in_totals.get(cell, (0, 0)) != in_totals_then
            if now > then and not was_set:
                since[name][cell] = now[0] - then[0], now[1] - then[1]
            await pace.step()
    return replace(counts, since_baseline=since)
