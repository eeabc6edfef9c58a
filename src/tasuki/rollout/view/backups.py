"""Applies the rules of `place/redundancy.py` to the deployments that serve."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Set

from tasuki.fabric import Reason
from tasuki.place import Chain, Network, Outage, Placement, each_copy, redundancy
from tasuki.place.redundancy import CopiesInView, HostRows
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.indexed import cached_while_alive, mapped
from tasuki.rollout.model.plans import ReleasePlan, plans_of
from tasuki.rollout.view.situation import Situation, in_words


@mapped
def guarded_plans(plan: ReleasePlan) -> ReleasePlan | None:
    """Keep the plans of the deployments that `breaches_by_taking` can find any for."""
    return plan if any(redundancy.is_guarded(each.chain) for each in plan.releases) else None


def breaches_by_taking(
    network: Network, chain: Chain, hosts: HostRows, outage: Outage, switches: Collection[str]
) -> tuple[Reason, ...]:
    """Say why a deployment on these hosts cannot spare some switches, beside all that is out already."""
    if not redundancy.is_guarded(chain):
        return ()
    before, after = (
        CopiesInView(network.without(Outage(away, outage.links)), chain, hosts)
        for away in (outage.nodes | outage.draining, outage.nodes.union(outage.draining, switches))
    )
    return redundancy.breaches(before, after)


def copies_in_reach(network: Network, release: Release, away: frozenset[str]) -> list[set[str]]:
    return CopiesInView(network.without(Outage(away)), release.chain, release.hosts).copies_in_reach()


def last_backups(situation: Situation) -> tuple[frozenset[str], frozenset[str]]:
    """Return the switches whose outage would cost some deployment a backup, and those that cost a copy."""
    away = situation.state.requested().union(situation.observed.down)
    serving = [release for release in _serving(situation) if release.chain.service.copies > 1]
    groups = set[frozenset[str]]().union(*(_alternatives(release, situation.network) for release in serving))
    rows = (row for release in serving for row in release.hosts)
    hosts = redundancy.last_two(rows, away).union(*(_cuts(release, situation.network) for release in serving))
    return redundancy.last_two(groups, away) | hosts, hosts


def alternatives_by_switch(
    situation: Situation, switches: Collection[str]
) -> Mapping[str, set[frozenset[str]]]:
    """Give the sets of backups that each switch is in, for the deployments whose routes cross any of them."""
    state, found = situation.state, defaultdict(set)
    releases = filter(None, {state.release(each.release) for each in state.generations.on(*switches)})
    for group in set[frozenset[str]]().union(*(_alternatives(each, situation.network) for each in releases)):
        for switch in group.intersection(switches):
            found[switch].add(group)
    return found


def all_alternatives(situation: Situation) -> Mapping[str, list[frozenset[str]]]:
    """Give the sets of backups that each switch is in, for all that serve, less those that stay away."""
    away, found = situation.state.requested().union(situation.observed.down), defaultdict(list)
    releases = (each for plan in plans_of(situation.state).values() if plan.serving for each in plan.releases)
    for group in set[frozenset[str]]().union(*(_alternatives(each, situation.network) for each in releases)):
        for switch in (left := group - away):
            found[switch].append(left)
    return found


def should_await_a_return(groups: Collection[frozenset[str]], away: Set[str], returning: Set[str]) -> bool:
    """Say whether a switch in these sets would take a last backup now, and not once others are back."""
    return any(redundancy.awaits_a_return(group, away, returning) for group in groups)


def spent_by(situation: Situation, chain: Chain, placement: Placement) -> tuple[Reason, ...]:
    """Warn if a placement must reprogram switches whose outage leaves some segment one copy."""
    _, hosts = last_backups(situation)
    copies = each_copy((chain, placement))
    loading = {copy.switch for segment, copy in copies if segment.id not in situation.loaded(copy.switch)}
    if not (spent := sorted(loading & hosts)):
        return ()
    message = (
        f"For lack of idle switches it reprograms {in_words(spent)}."
        " Some segments have one copy meanwhile, so one failure could stop them."
    )
    return (Reason("one_copy", message, subjects=tuple(spent), remedy="Add or free switches."),)


def _serving(situation: Situation) -> Iterator[Release]:
    state = situation.state
    return filter(None, (state.release(each.serving) for each in state.deployments.values()))


@cached_while_alive
def _alternatives(release: Release, network: Network) -> set[frozenset[str]]:
    return redundancy.alternatives(network, release.chain, release.hosts)


@cached_while_alive
def _cuts(release: Release, network: Network) -> set[str]:
    return redundancy.cut_switches_to_last_two(network, *release.placed)
