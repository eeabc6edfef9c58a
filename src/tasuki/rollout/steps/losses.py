"""What a failure has cost, from the links that it cut, without waiting for the generation to close.

Nothing crosses a dead link, so the counts at its live ends are final at once, whenever each was reported.
"""

from collections import defaultdict
from collections.abc import Mapping, Set

from tasuki.rollout.facts.caching import cached_while_alive
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Generation


def lost_at_dead_links(situation: Situation, generation: Generation) -> int | None:
    """All that went into the dead links, and neither came out nor was dropped there with a reason.

    None while a live end has yet to report. Also if an endpoint is silent, since packets enter there unseen.
    """
    nodes = generation.routing.entries.keys()
    live = {node: progress for node in nodes if (progress := situation.heard(node, generation))}
    silent = nodes - live.keys()
    if not silent.isdisjoint(situation.fabric.endpoints):
        return None
    neighbours = _neighbours(generation)
    dead_links = [(node, other) for node in silent for other in neighbours.get(node, ())]
    dead_links += [(node, other) for node, progress in live.items() for other in progress.severed]
    if any(other in live and node not in live[other].severed for node, other in dead_links):
        return None
    sent = sum(packets for progress in live.values() for packets in progress.severed.values())
    for node, progress in live.items():
        # Both ends of a link that has come back report the same figure.
        sent += sum(packets for other, packets in progress.restored.items() if node < other)
    return max(0, sent + sum(_last_balance(situation, node, generation) for node in silent))


@cached_while_alive
def _neighbours(generation: Generation) -> Mapping[str, Set[str]]:
    neighbours = defaultdict(set)
    for node, entries in generation.routing.entries.items():
        for source in {source for entry in entries for source in entry.sources}:
            neighbours[node].add(source)
            neighbours[source].add(node)
    return neighbours


def _last_balance(situation: Situation, node: str, generation: Generation) -> int:
    """From the same report as the drops that are shown for it."""
    for report in (situation.observed.reports.get(node), situation.observed.before_restart.get(node)):
        if report and (progress := report.generations.get(generation.number)):
            return progress.balance
    return situation.state.tallies[node].balances.get(generation.number, 0)
