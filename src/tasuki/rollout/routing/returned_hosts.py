"""Keeps new routes from evicting the packets on a host that has returned, having missed an edit.

Such a switch still has routes that were closed without it, and may buffer packets in them. It must give those
routes up as soon as newer ones need room there for their own banks: see `configs.py`. So it is no host again
until its packets have been picked up.
"""

from tasuki.forwarding import Phase
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.view.situation import Situation


def without_returned_hosts(
    situation: Situation, release: Release, hosts: tuple[tuple[str, ...], ...]
) -> tuple[tuple[str, ...], ...]:
    """Leave those switches out of each segment's hosts, unless the segment has no other."""
    returned = set()
    for old in situation.state.generations_of(owner_of(release.chain.segments[0].id)):
        begun = situation.state.release(old.release) if old.stage is Stage.CLOSED else None
        if begun and begun.build.banks != release.build.banks:
            for switch in old.unheard & begun.switches:
                if (progress := situation.heard(switch, old)) and progress.phase < Phase.CLOSED:
                    returned.add(switch)
    if not returned:
        return hosts
    return tuple(tuple(switch for switch in row if switch not in returned) or row for row in hosts)
