"""What the leader does differently once few switches are idle. `place/scraps.py` does the sums."""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from statistics import fmean

from tasuki.place import Chain, first_limits
from tasuki.place.hosts import Site, idle_share_is_low
from tasuki.place.hosts.room import KEPT_IDLE_SHARE
from tasuki.place.scraps import fills_a_switch, plan_carving
from tasuki.rollout import intent
from tasuki.rollout.jobs import Outcome, Procedure
from tasuki.rollout.occupancies import occupancy
from tasuki.rollout.queue import Queue, Rank
from tasuki.rollout.room import wanted_segments
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import Deployment, Release
from tasuki.split import Carving

_FEWEST_IN_A_BURST = 4
_HOSTS_PER_COPY = 0.8


def is_crowded(situation: Situation) -> bool:
    """Say whether few switches are idle."""
    programmable = situation.network.census.switches
    return idle_share_is_low(programmable - len(wanted_segments(situation.state)), programmable)


def lacks_idle_switches(situation: Situation) -> bool:
    in_use, programmable = len(wanted_segments(situation.state)), situation.network.census.switches
    return in_use > (1 - KEPT_IDLE_SHARE) * programmable and is_crowded(situation)


def drains_exceed_idle_switches(situation: Situation) -> bool:
    """Say whether more switches in use are asked for than others are idle, and nothing needs repair."""
    requested = situation.state.requested()
    if not requested or situation.observed.down.keys() - requested or not is_crowded(situation):
        return False
    idle = idle_switches(situation)
    spare = [name for name in idle - requested if situation.fabric.switches[name].model.stages]
    return len(requested - idle) > len(spare)


def twins(situation: Situation) -> dict[str, set[str]]:
    """Return for each switch those that cannot be reprogrammed with it: together they hold some segment."""
    found = defaultdict(set)
    for release in situation.state.releases.values():
        for one, other in (copies for copies in release.placement.copies if len(copies) == 2):
            found[one.switch].add(other.switch)
            found[other.switch].add(one.switch)
    return found


def idle_switches(situation: Situation) -> frozenset[str]:
    return frozenset(situation.fabric.switches).difference(wanted_segments(situation.state))


def undoes_carving(situation: Situation, old: Chain, new: Chain) -> bool:
    """Say whether a better split joins pieces, and so takes idle switches, to save next to no bytes."""
    mtu_bytes = situation.fabric.mtu_bytes
    saved_bytes = new.tenant_mtu_bytes(mtu_bytes) - old.tenant_mtu_bytes(mtu_bytes)
    saves_little = saved_bytes <= situation.policy.bytes_for_idle_switches
    return saves_little and len(new.segments) < len(old.segments) and is_crowded(situation)


@dataclass(frozen=True, slots=True)
class Sparse:
    """The switches that hold one segment of a release and nothing else, and that it leaves partly empty."""

    deployment: Deployment
    release: Release
    switches: frozenset[str]


class Compaction:
    """Chooses the switches that the background work tries to empty next."""

    def __init__(self) -> None:
        self._last_s = -math.inf
        self._tried_s: dict[str, float] = {}

    def next_due(self, situation: Situation) -> Sparse | None:
        """Return the hosts of the smallest segment that has not been tried lately."""
        state, policy, now_s = situation.state, situation.policy, situation.now_s
        if situation.observed.down or 0 <= now_s - self._last_s < policy.compact_every_s:
            return None
        self._last_s, wanted = now_s, wanted_segments(state)
        # Pieces take many switches out of service for a moment, and edits would wait for those.
        edited_s = max((version.acknowledged_s for version in state.versions.values()), default=-math.inf)
        is_urgent = len(wanted) > (1 - KEPT_IDLE_SHARE / 3) * situation.network.census.switches
        if not is_urgent and 0 <= now_s - edited_s < policy.compact_after_edits_s:
            return None
        self._tried_s = {
            name: at_s for name, at_s in self._tried_s.items() if at_s > now_s - policy.compact_again_after_s
        }
        found = {}
        for deployment in state.deployments.values():
            release = state.release(deployment.target)
            if release is None or deployment.paused or deployment.serving != deployment.target:
                continue
            for segment, copies in zip(release.chain.segments, release.placement.copies, strict=True):
                alone = frozenset(copy.switch for copy in copies if len(wanted.get(copy.switch, ())) == 1)
                if not alone or segment.id in self._tried_s:
                    continue
                if not fills_a_switch(segment, situation.fabric.switches[min(alone)].model):
                    found[segment.needs.totals().sram_blocks, segment.id] = Sparse(deployment, release, alone)
        if not found:
            return None
        _, segment_id = smallest = min(found)
        self._tried_s[segment_id] = now_s
        return found[smallest]


class Arrivals:
    """Lets only a few first versions be placed at a time, once those under way might crowd the fabric.

    Otherwise all of a burst would be cut for an empty fabric, and the last would find no idle switch.
    """

    def __init__(self, now: Callable[[], Situation]) -> None:
        self._now = now
        self._copies: list[int] = []
        self._queue = Queue(
            now, lambda _: now().policy.arrivals_when_crowded if self.would_fill_the_fabric() else math.inf
        )

    def in_turn(self, chain: Chain, placing: Procedure[Outcome]) -> Procedure[Outcome]:
        self._copies.append(copies := len(chain.segments) * chain.service.copies)
        try:
            return (yield from self._queue.in_turn(Rank.FIRST_VERSION, placing))
        finally:
            self._copies.remove(copies)

    def would_fill_the_fabric(self) -> bool:
        """Say whether the first versions that wait would leave too few switches idle.

        Those that are still being split are taken to be like those that have been.
        """
        situation = self._now()
        programmable = situation.network.census.switches
        if not self._copies or situation.memory.newcomers.total() < _FEWEST_IN_A_BURST:
            return False
        wanted = _HOSTS_PER_COPY * fmean(self._copies) * situation.memory.newcomers.total()
        return idle_share_is_low(
            programmable - len(wanted_segments(situation.state)) - int(wanted), programmable
        )


def find_carving(
    deployment: str, chain: Chain, leaving: frozenset[str], spares_idle_switches: bool, situation: Situation
) -> Carving | None:
    """Say how to carve a deployment's chain for the room that there is. It runs in a worker."""
    network, avoid = situation.network, situation.switches_to_avoid() | leaving
    known = situation.state.deployments.get(deployment)
    serving = intent.placed(situation.state.release(known.serving if known else None))
    site = Site(network, chain, occupancy(situation, besides=deployment), serving=serving, avoid=avoid)
    model = first_limits(network, chain.service, avoid).model
    return plan_carving(site, model, spares_idle_switches=spares_idle_switches)
