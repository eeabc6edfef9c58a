"""Lets the repeat of a write set its rows' counts as of before those rows were written.

A batch's rows and their counts take two commits, and the rows count packets from the first one on. So that
commit also stores a *baseline*: what their cells held until then. If the leader dies between the two, the
repeat adds whatever the cells have counted since the baseline to the counts that it sets.
"""

from collections.abc import Iterable
from dataclasses import replace

import msgspec

from tasuki.control.inspection.arrays import CounterWrite, Counts
from tasuki.control.pacing import Pace
from tasuki.forwarding.epochs import of_epoch

_Count = tuple[int, int]


class Baseline(msgspec.Struct, frozen=True, array_like=True):
    epoch: int
    counter_writes: int
    cells: dict[str, dict[int, tuple[_Count, _Count]]]
    """By counter and cell, its sum, and the part of the sum that was in the totals."""


async def take_baseline(counts: Counts, writes: Iterable[CounterWrite]) -> Baseline:
    """Note what the cells of these writes hold."""
    baseline, pace = Baseline(counts.epoch, counts.totals.counter_writes, {}), Pace()
    totals = of_epoch(counts.totals.counters, counts.epoch)
    for write in writes:
        sums, in_totals = counts.arrays.get(write.name, {}), totals.get(write.name, {})
        noted = baseline.cells.setdefault(write.name, {})
        for cell in write.cells or ():
            noted[cell] = sums.get(cell, (0, 0)), in_totals.get(cell, (0, 0))
        await pace.step()
    return baseline


async def as_of(baseline: Baseline, counts: Counts) -> Counts:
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
