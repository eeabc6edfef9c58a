"""Which copies of a release new routes may use."""

from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation, as_stored
from tasuki.rollout.registers.handovers import Hosts
from tasuki.rollout.registers.quorums import is_the_tenants, needed
from tasuki.rollout.routing import early_routes
from tasuki.rollout.routing.returned_hosts import without_returned_hosts
from tasuki.rollout.view.situation import Situation


def usable_hosts(
    situation: Situation, current: Generation | None, release: Release, back: frozenset[str] = frozenset()
) -> Hosts:
    """Return the copies that could take traffic, now or once some switches are `back` from loading.

    A segment whose cells are out of reach has no usable copy.
    """
    hosts = early_routes.hosts(situation, release, back) if back else situation.hosts(release)
    hosts = without_returned_hosts(situation, release, hosts)
    if not situation.observed.down:
        return hosts
    rows = []
    for segment, row in zip(release.chain.segments, hosts, strict=True):
        registers = [
            each.id for each in segment.registers if _may_be_out_of_reach(situation, current, each.id)
        ]
        sets = (each for register in registers for each in needed(situation, current, register))
        is_in_reach = all(any(map(situation.up, each)) for each in sets)
        rows.append(row if is_in_reach else ())
    return tuple(rows)


def _may_be_out_of_reach(situation: Situation, current: Generation | None, register: str) -> bool:
    members = (member for replicas in as_stored(current, register) for member in replicas.members)
    return is_the_tenants(register) and not all(map(situation.up, members))
