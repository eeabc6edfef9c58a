"""Whether routes have a flaw that the return of any switch might mend.

While a rack's other uplink or a segment's other copy is away, what is left is a single point of failure, and
only the return of that very switch helps. If that counted as a flaw, every other return would renew the
routes, or void their order, and on a busy fabric some switch returns all the time.
"""

from collections.abc import Iterable, Iterator, Set

from tasuki.place import Routing
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.view.situation import Situation


def is_flawed(situation: Situation, release: Release, routing: Routing) -> bool:
    if not release.is_flawed_on(routing, frozenset()):
        return False
    racks = {port.endpoint for port in release.chain.service.ports}
    alternatives = [situation.fabric.neighbours.get(rack, ()) for rack in racks]
    away: Set[str] = situation.state.under_maintenance()
    if not has_a_weak_standby(situation, release, routing):
        alternatives, away = [*alternatives, *release.hosts], away | situation.reprogramming()
    return release.is_flawed_on(routing, frozenset(_inevitable_failures(situation, alternatives, away)))


def has_a_weak_standby(situation: Situation, release: Release, routing: Routing) -> bool:
    """Say whether some register could have a safer standby or an arbiter, were another switch there."""
    fabric, arbitrated = situation.fabric, routing.arbiters.keys()
    return release.chain.service.copies > 1 and any(
        len(holders) < 2
        or register not in arbitrated
        or routing.cells_only.get(register) in fabric.endpoints
        or fabric.risks_shared_by(holders)
        for register, holders in routing.holders.items()
    )


def _inevitable_failures(
    situation: Situation, alternatives: Iterable[Iterable[str]], away: Set[str]
) -> Iterator[str]:
    """Label the failures that take all that is left of some switches which back each other up."""
    for switches in alternatives:
        if not away.isdisjoint(switches):
            left = set(switches) - away
            yield from (each.label for each in situation.fabric.risk_groups_of(left) if left <= each.nodes)
