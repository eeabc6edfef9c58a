"""A deployment's totals: its counts from boots, pipelines and generations that are gone."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import replace

from tasuki.forwarding import NO_DEPLOYMENT
from tasuki.forwarding.epochs import since_epoch
from tasuki.forwarding.node import UNKNOWN_FATE
from tasuki.rollout.model.count_records import Arrays, Cells, Totals
from tasuki.rollout.model.state import State


def owner_of(segment: str) -> str:
    """Return the id of a segment's deployment, with which the segment's own id begins."""
    return segment.split(":", 1)[0]


def is_kept(state: State, deployment: str) -> bool:
    return deployment in state.deployments or deployment == NO_DEPLOYMENT


def uncleared(state: State, deployment: str, arrays: Arrays) -> Arrays:
    """Leave out the counts that a version which serves has cleared."""
    known = state.deployments.get(deployment)
    return since_epoch(arrays, known.counter_epoch) if known and known.counter_epoch else arrays


def add_to_totals(
    state: State,
    deployment: str,
    *,
    counts: Mapping[str, int] | None = None,
    counters: Mapping[str, Cells] | None = None,
    register_losses: int = 0,
    counter_losses: int = 0,
    count_gaps: int = 0,
) -> None:
    if not is_kept(state, deployment):
        return
    totals = state.totals.get(deployment, Totals())
    arrays = dict(totals.counters)
    for name, cells in uncleared(state, deployment, counters or {}).items():
        arrays[name] = add_cells([arrays.get(name, {}), cells])
    summed = Counter(totals.counts) + Counter(counts)
    state.totals[deployment] = replace(
        totals,
        counts=dict(summed),
        counters=arrays,
        register_losses=totals.register_losses + register_losses,
        counter_losses=totals.counter_losses + counter_losses,
        count_gaps=totals.count_gaps + count_gaps,
    )


def add_unknown_fates(state: State, deployment: str, packets: int) -> None:
    """Count packets that may be lost. They are among the drops, so that no drop is missing there."""
    add_to_totals(state, deployment, counts={"switch_failure": packets, UNKNOWN_FATE: packets})


def add_cells(arrays: Iterable[Cells]) -> Cells:
    total: dict[int, tuple[int, int]] = {}
    for cells in arrays:
        if not total:
            total.update(cells)
            continue
        for index, (packets, size_bytes) in cells.items():
            before = total.get(index, (0, 0))
            total[index] = before[0] + packets, before[1] + size_bytes
    return total
