"""Decides what a program's counters hold after a restore.

    **Counts go on from the store that is replaced. The backup adds only what that store has not got.**

So it gives the cells that have been forgotten since, with their row, their epoch or their deployment. If the
store has not been through what the backup holds, each cell has the higher of the two counts.
"""

from collections.abc import Mapping, Set
from dataclasses import replace

from msgspec import structs

from tasuki.rollout.counts import counters
from tasuki.rollout.model.count_records import Arrays, Cells, Checkpoint, Totals
from tasuki.rollout.model.state import State, TimelineEvent
from tasuki.rollout.model.totals import add_cells, add_to_totals, owner_of, uncleared


def take_out(state: State) -> None:
    """Remove a backup's counts, which the later ones include."""
    for switch, tally in list(state.tallies.items()):
        state.tallies[switch] = structs.replace(tally, counters={}, counting=())
        state.checkpoints.put(switch, None)
    for name, totals in list(state.totals.items()):
        state.totals[name] = replace(totals, counters={})


def go_on(state: State, saved: State, latest: State, *, followed: Set[str], now_s: float) -> None:
    """Give `state` the latest counts. It has a tally of the same boot for each of the `latest` ones.

    `followed` are the deployments of which `latest` knows all that the backup, `saved`, does.
    """

    def kept(by_segment: Mapping[str, Arrays]) -> dict[str, Arrays]:
        return {each: arrays for each, arrays in by_segment.items() if owner_of(each) in state.deployments}

    for switch, later in latest.tallies.items():
        state.tallies[switch] = structs.replace(
            state.tallies[switch],
            pipeline=later.pipeline,
            counters=kept(later.counters),
            counting=later.counting,
            is_loss_booked=later.is_loss_booked,
        )
        if checkpoint := latest.checkpoints.get(switch):
            state.checkpoints[switch] = Checkpoint(kept(checkpoint.counters), kept(checkpoint.overruled))
    for name in sorted(state.deployments):
        if (totals := latest.totals.get(name)) and totals.counters:
            add_to_totals(state, name, counters=totals.counters)
        if lacking := _lacking(_sums(saved, name), _sums(state, name), is_followed=name in followed):
            add_to_totals(state, name, counters=lacking)
        present = latest.deployments.get(name)
        if present and (lacking or present.counter_epoch != state.deployments[name].counter_epoch):
            add_to_totals(state, name, counter_losses=1)
            message = "Counts that were made after the backup may have been lost."
            state.record(TimelineEvent(now_s, "counts_lost", message, deployment=name))


def _sums(state: State, deployment: str) -> Arrays:
    parts = [state.totals.get(deployment, Totals()).counters]
    parts += (arrays for _, arrays in counters.last_known(state, deployment))
    names = {name for part in parts for name in uncleared(state, deployment, part)}
    return {name: add_cells(part.get(name, {}) for part in parts) for name in sorted(names)}


def _lacking(in_backup: Arrays, present: Arrays, *, is_followed: bool) -> dict[str, Cells]:
    """Return what to add to the present cells. A lower count that followed was set by a controller."""
    lacking: dict[str, dict[int, tuple[int, int]]] = {}
    for name, cells in in_backup.items():
        held = present.get(name, {})
        for cell, count in cells.items():
            if count > (had := held.get(cell, (0, 0))) and not (is_followed and cell in held):
                lacking.setdefault(name, {})[cell] = count[0] - had[0], count[1] - had[1]
    return dict(lacking)
