"""A cheap test of whether switches can drain together, from sets of which traffic needs one switch each."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence, Set
from typing import NamedTuple

from tasuki.fabric import Reason
from tasuki.place.redundancy import copies_to_spare, too_few_copies
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.plans import ReleasePlan, plans_of
from tasuki.rollout.view.jobs import ForSlice, Procedure
from tasuki.rollout.view.situation import Situation


class Necessity(NamedTuple):
    """Traffic needs `least` of these switches. `reason` is the refusal for a drain that leaves fewer.

    The `unloaded` switches will join them once they are reprogrammed.
    """

    switches: frozenset[str]
    reason: Reason
    least: int = 1
    unloaded: frozenset[str] = frozenset()

    def is_unmet_without(self, switch: str, away: Set[str]) -> bool:
        left = self.switches - away
        return switch in left and len(left) <= self.least


def without_prospect(unmet: Mapping[str, Sequence[Necessity]], returning: Set[str]) -> list[str]:
    """List the switches whose needs stay unmet, even once those that can go are back with their copies."""
    hopeless, hopeful = list(unmet), set(returning)
    while next_wave := [
        switch
        for switch in hopeless
        if all((need.switches & returning) or (need.unloaded & hopeful) for need in unmet[switch])
    ]:
        hopeful.update(next_wave)
        hopeless = [switch for switch in hopeless if switch not in next_wave]
    return hopeless


def needs_by_switch(
    situation: Situation, switches: Collection[str]
) -> Procedure[Mapping[str, list[Necessity]]]:
    """List for each switch the segments of which it runs a copy, and the endpoints that it serves."""
    state, needs = situation.state, defaultdict(list)
    fabric, users = situation.fabric, _serving_by_host_or_rack(plans_of(state))
    racks = fabric.endpoints.keys() & set[str]().union(*(fabric.neighbours[switch] for switch in switches))
    nearby = {name: each for node in (*switches, *racks) for name, each in users.get(node, {}).items()}
    for _, serving in sorted(nearby.items()):
        yield ForSlice()
        for need in _necessities(situation, serving):
            for switch in need.switches:
                needs[switch].append(need)
    return needs


@inverted
def _serving_by_host_or_rack(plan: ReleasePlan) -> Mapping[str, Release]:
    if (serving := plan.serving) is None or plan.deployment.lacks_routes:
        return {}
    return dict.fromkeys(
        (*serving.switches, *(port.endpoint for port in serving.chain.service.ports)), serving
    )


def _necessities(situation: Situation, serving: Release) -> list[Necessity]:
    name, least, needs = serving.chain.name, serving.chain.service.min_copies, []
    for number, segment in enumerate(serving.chain.segments):
        hosts = set()
        for copy in serving.placement.copies[number]:
            is_loading = situation.admin_state(copy.switch) is AdminState.REPROGRAMMING
            if is_loading or segment.id in situation.loaded(copy.switch):
                hosts.add(copy.switch)
        reason = too_few_copies(serving.chain, number)
        needs.append(Necessity(frozenset(hosts), reason, least, frozenset(serving.hosts[number]) - hosts))
    for port in serving.chain.service.ports:
        endpoint = port.endpoint
        message = f"It is the last switch of {endpoint}: all flows of {name} at port {port.port} need it."
        reason = Reason(
            "no_path", message, subjects=(name, endpoint), remedy="Allow drops, or move the port."
        )
        needs.append(Necessity(frozenset(situation.fabric.neighbours.get(endpoint, ())), reason))
    return needs


def outlasts_the_drains(situation: Situation, release: Release) -> bool:
    """Say whether a release has copies on switches under maintenance, and enough others of each segment."""
    requested = situation.state.requested()
    away = requested.union(situation.observed.down)
    has_enough = all(copies_to_spare(release.chain.service, hosts, away) >= 0 for hosts in release.hosts)
    return has_enough and not requested.isdisjoint(release.switches)
