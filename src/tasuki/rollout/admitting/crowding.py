"""What the leader does differently once few switches are idle. `place/scraps.py` does the sums."""

import math
from collections.abc import Callable
from dataclasses import replace

from tasuki.place import Chain, first_limits
from tasuki.place.hosts import Site, idle_share_is_low
from tasuki.place.hosts.room import KEPT_IDLE_SHARE
from tasuki.place.scraps import hosts_wanted, plan_carving
from tasuki.rollout import intent
from tasuki.rollout.admitting.queue import Rank, SlotQueue
from tasuki.rollout.intent import layouts
from tasuki.rollout.model.room import wanted_segments
from tasuki.rollout.view.fullness import idle_switches, is_crowded
from tasuki.rollout.view.jobs import Outcome, Procedure, until
from tasuki.rollout.view.occupancies import occupancy
from tasuki.rollout.view.situation import Situation
from tasuki.split import Carving

_FEWEST_IN_A_BURST = 4


def lacks_idle_switches(situation: Situation) -> bool:
    return is_crowded(situation) and idle_share(situation) < KEPT_IDLE_SHARE


def idle_share(situation: Situation) -> float:
    return len(idle_switches(situation)) / max(1, len(situation.network.census.whole_switches))


def undoes_carving(situation: Situation, old: Chain, new: Chain) -> bool:
    """Say whether a better split joins pieces, and so takes idle switches, to save next to no bytes."""
    mtu_bytes = situation.fabric.mtu_bytes
    saved_bytes = new.tenant_mtu_bytes(mtu_bytes) - old.tenant_mtu_bytes(mtu_bytes)
    saves_little = saved_bytes <= situation.policy.bytes_for_idle_switches
    return saves_little and len(new.segments) < len(old.segments) and is_crowded(situation)


class Arrivals:
    """Lets only a few first versions be placed at a time, once the ones under way might crowd the fabric.

    Otherwise all of a burst would be cut for an empty fabric, and the last would find no idle switch.
    The longest chains go first, although they take longest to split: small programs fill scraps at no cost,
    where a large one would be cut into dozens of pieces, and carry many bytes.
    """

    def __init__(self, now: Callable[[], Situation]) -> None:
        self._now = now
        self._queue = SlotQueue(
            now, lambda _: now().policy.arrivals_when_crowded if self.would_fill_the_fabric() else math.inf
        )
        self._chains: list[Chain] = []

    def in_turn(self, chain: Chain, placing: Procedure[Outcome]) -> Procedure[Outcome]:
        self._chains.append(chain)
        try:
            policy, newcomers = self._now().policy, self._now().memory.newcomers
            if self.would_fill_the_fabric():
                deadline_s = self._now().now_s + 2 * policy.first_search_s
                yield from until(
                    lambda: len(self._chains) >= newcomers.total() or self._now().now_s > deadline_s
                )
            ahead_s = len(chain.segments) * policy.head_start_s
            return (yield from self._queue.in_turn(Rank.FIRST_VERSION, placing, ahead_s=ahead_s))
        finally:
            self._chains.remove(chain)

    def would_fill_the_fabric(self) -> bool:
        """Say whether the first versions that wait would leave too few switches idle.

        Versions that are still being split are assumed to be like the versions that have been split.
        """
        situation = self._now()
        programmable = situation.network.census.switches
        if not self._chains or situation.memory.newcomers.total() < _FEWEST_IN_A_BURST:
            return False
        wanted = hosts_wanted(self._chains, situation.memory.newcomers.total())
        return idle_share_is_low(programmable - len(wanted_segments(situation.state)) - wanted, programmable)


def find_carving(
    deployment: str, chain: Chain, leaving: frozenset[str], spares_idle_switches: bool, situation: Situation
) -> Carving | None:
    """Say how to carve a deployment's chain for the room that there is. It runs in a worker."""
    network, avoid = situation.network, situation.switches_to_avoid() | leaving
    known = situation.state.deployments.get(deployment)
    serving = intent.placed(situation.state.release(known.serving if known else None))
    residents = layouts.residents(situation.state, besides=deployment)
    room = replace(occupancy(situation, besides=deployment), residents=residents)
    site = Site(network, chain, room, serving=serving, avoid=avoid)
    model = first_limits(network, chain.service, avoid).model
    return plan_carving(site, model, spares_idle_switches=spares_idle_switches)
