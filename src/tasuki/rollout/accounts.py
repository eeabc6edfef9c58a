"""Counts that outlive the nodes that made them, and the packets that no node could count."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import replace

from tasuki.forwarding import NodeReport
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import Cells, Generation, State, Tally, Totals

NOT_DROPS = ("entered", "delivered")


def owner_of(segment: str) -> str:
    """A segment's id begins with its deployment's."""
    return segment.split(":", 1)[0]


def absorb(state: State, node: str, report: NodeReport) -> None:
    """Takes in a node's counts. What it has forgotten since the last report moves to the totals."""
    tally = state.tallies.get(node) or Tally()
    if (report.boot, report.sequence) == (tally.boot, tally.sequence):
        return
    if (report.boot, report.pipeline) != (tally.boot, tally.pipeline):
        for segment, arrays in tally.counters.items():
            _add(state, owner_of(segment), counters=arrays)
        tally = replace(tally, counters={})
    if report.boot != tally.boot:
        for deployment, counts in tally.counts.items():
            _add(state, deployment, counts=counts)
    balances = {number: balance for number, balance in tally.balances.items() if number in state.generations}
    balances.update(
        (number, p.balance) for number, p in report.generations.items() if p.balance or number in balances
    )
    counts_now = {name: counts for name, counts in report.counts.items() if name in state.deployments}
    counters = {**tally.counters, **report.idle_counters}
    state.tallies[node] = Tally(report.boot, report.sequence, report.pipeline, counts_now, balances, counters)


def _add(
    state: State,
    deployment: str,
    *,
    counts: Mapping[str, int] | None = None,
    counters: Mapping[str, Cells] | None = None,
    register_losses: int = 0,
) -> None:
    if deployment in state.deployments:
        totals = state.totals.get(deployment, Totals())
        summed = {name: add_cells([totals.counters.get(name, {}), c]) for name, c in (counters or {}).items()}
        state.totals[deployment] = Totals(
            dict(Counter(totals.counts) + Counter(counts)),
            {**totals.counters, **summed},
            totals.register_losses + register_losses,
        )


def add_cells(arrays: Iterable[Cells]) -> Cells:
    total: dict[int, tuple[int, int]] = {}
    for cells in arrays:
        for index, (packets, size_bytes) in cells.items():
            before = total.get(index, (0, 0))
            total[index] = before[0] + packets, before[1] + size_bytes
    return total


def unaccounted(state: State, closed: Generation) -> int:
    """Packets that entered a generation and were neither delivered nor dropped with a reason."""
    tallies = (state.tallies.get(node) for node in closed.routing.entries)
    return sum(tally.balances.get(closed.number, 0) for tally in tallies if tally)


def book_lost_packets(situation: Situation, closed: Generation) -> None:
    if closed.lost:
        _add(situation.state, closed.deployment, counts={"switch_failure": closed.lost})
        message = f"Up to {closed.lost} packets were lost with a failed node."
        situation.record("packets_lost", message, deployment=closed.deployment)


def book_register_losses(situation: Situation, closed: Generation) -> None:
    progress = [p for node in closed.routing.entries if (p := situation.progress(node, closed))]
    doubtful = {register for p in progress for register in p.took_over | p.incomplete}
    holders = closed.routing.holders
    doubtful.update(r for r, nodes in holders.items() if nodes and not situation.holds(nodes[0], closed))
    if doubtful:
        _add(situation.state, closed.deployment, register_losses=1)
        message = f"The latest writes may have been lost from {', '.join(sorted(doubtful))}."
        situation.record("register_writes_lost", message, deployment=closed.deployment)


def packet_counts(state: State) -> dict[str, Counter[str]]:
    """Each deployment's packets since its first version: entered, delivered, and dropped by reason."""
    counts = {name: Counter(state.totals.get(name, Totals()).counts) for name in state.deployments}
    for tally in state.tallies.values():
        for name in tally.counts.keys() & counts.keys():
            counts[name].update(tally.counts[name])
    for generation in state.generations.values():
        if generation.lost:
            counts[generation.deployment]["switch_failure"] += generation.lost
    return counts
