"""Polices each port of an endpoint: marks traffic beyond its demand, and limits it under overload.

A packet beyond its port's demand is only marked, so it may still use capacity that is idle. Nothing is shed
here until some node on the deployment's routes says that it cannot keep up. Each step with a notice lowers
the port's limit a little, and the limit rises again, ever faster, while no notice comes. Excess is limited at
once, and so is every other deployment's excess if the node's whole machine is short of cores. Traffic within
its demand is limited only if the node's queue has stood for long in spite of that, is deep and is not being
worked off, or has no more memory. A port that floods a link is limited as soon as the link's queue is deep.

A lack of memory is no proof of an overload, since a stall of a second can cause it. So unless that lack
lasts, its limit goes as fast as it came, however long the backlog takes to be worked off.
"""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

from tasuki.emulator.datapath import Rate, TrafficClass
from tasuki.forwarding import NodeRoutes
from tasuki.forwarding.node import PortDemand

STEP_S = 0.1
"""A limit is lowered or raised once in this time."""
LONG_OVERLOAD_S = 4.0
"""How long a queue must stand before traffic within its demand is first limited."""
LASTING_OVERLOAD_S = 0.4
"""Shorter overloads come from excess that tests its limit, or from a stall.

They never lower the limit on traffic within demand.
"""
DROP_REASONS = {TrafficClass.WITHIN_DEMAND: "fabric_overload", TrafficClass.BEYOND_DEMAND: "over_demand"}

# Hosts are processes too, and one that runs late sends a burst.
_DEMAND_BURST_S, _SMALLEST_BURST_PACKETS = 1.0, 16
# With no slack, a host that sends just its demand would never earn that burst back.
_DEMAND_SLACK = 1.02
_LIMIT_BURST_S = 0.05
_LOWERED_TO, _SLASHED_TO, _RESTORED_TO, _RAISED_BY = 0.92, 0.6, 0.98, 0.0002
_LOWEST_LIMIT_PPS = 200
# One packet may cost a second of processor time, or a megabyte of register writes.
_LOWEST_SLASHED_PPS = 1
_LIFTED_AFTER_STEPS = 20
# After so many steps with no notice, a limit on traffic within demand is out of date, and rises fast.
_QUIET_STEPS, _HURRIED_BY = 8, 1.5
_ROOMY_STEPS = 2  # Likewise with no notice of full memory, for a limit that has had no other cause.
_SHARE_OF_A_FLOOD = 0.6
_UNLIMITED = Rate(1e18, 1e18)


@dataclass(slots=True)
class Limit:
    """The packets a second that one class of one port may bring in. `pps` is None while there is no limit."""

    pps: float | None = None
    admitted_pps: float = 0
    has_shed: bool = False  # since the last step
    _steps_raised: int = 0
    _steps_unused: int = 0
    # What has been let in since the queue began to stand, and over how long.
    _overload_packets: float = 0
    _overload_s: float = 0

    @property
    def rate(self) -> Rate:
        if self.pps is None:
            return _UNLIMITED
        return Rate(self.pps, max(self.pps * _LIMIT_BURST_S, _SMALLEST_BURST_PACKETS))

    def lower(self, stood_s: float = STEP_S, share: float = _LOWERED_TO) -> None:
        present_pps = self.pps if self.pps and self.has_shed else self.admitted_pps
        if not present_pps:
            return
        elapsed_s = STEP_S if self._overload_s else stood_s + STEP_S  # A notice is about a step old.
        self._overload_packets += present_pps * elapsed_s
        self._overload_s += elapsed_s
        lowest_pps = _LOWEST_SLASHED_PPS if share == _SLASHED_TO else _LOWEST_LIMIT_PPS
        lowered_pps = max(min(present_pps, self.pps or present_pps) * share, lowest_pps)
        self.pps = min(lowered_pps, self.pps or lowered_pps)
        self._steps_raised = self._steps_unused = 0

    def relax(self, *, is_hurried: bool = False) -> None:
        """Raises a limit that is in the way, and lifts one that has long been idle.

        A queue that has come and gone has carried all that was let in meanwhile, and no more could have been.
        So the limit, which fell far lower to drain the queue, returns at once to just under that rate.
        """
        if self.pps is None:
            return
        if self._overload_s:
            self.pps = max(self.pps, _RESTORED_TO * self._overload_packets / self._overload_s)
            self._overload_packets = self._overload_s = 0
        elif self.has_shed:
            self._steps_raised, self._steps_unused = self._steps_raised + 1, 0
            self.pps *= _HURRIED_BY if is_hurried else 1 + _RAISED_BY * self._steps_raised**2
        elif self._steps_unused < _LIFTED_AFTER_STEPS:
            self._steps_unused += 1
        else:
            self.pps = None


class Heard(NamedTuple):
    """What one step's notices say to a port: the arguments of `Policer.step`."""

    stood_s: float
    excess_s: float
    is_full: bool
    flood_bytes_per_s: float


@dataclass(slots=True)
class Policer:
    """One port's policer. `limits` is by `TrafficClass`."""

    deployment: str
    packets: Rate
    bytes_: Rate
    limits: tuple[Limit, Limit] = field(default_factory=lambda: (Limit(), Limit()))
    mtu_bytes: int = 0
    _quiet_steps: int = 0
    _steps_since_full: int = 0
    _limited_steps: int = 0
    _is_only_for_memory: bool = False  # Of the limit on traffic within demand.

    @property
    def is_limiting(self) -> bool:
        return any(limit.pps is not None for limit in self.limits)

    def with_demand_of(self, other: "Policer") -> "Policer":
        return replace(self, packets=other.packets, bytes_=other.bytes_, mtu_bytes=other.mtu_bytes)

    def heeds(self, heard: Heard) -> bool:
        """Says whether a step could move a limit."""
        has_excess = self.limits[TrafficClass.BEYOND_DEMAND].admitted_pps > 0
        is_severe = heard.is_full or heard.flood_bytes_per_s > 0 or heard.stood_s >= LONG_OVERLOAD_S
        return self.is_limiting or has_excess or is_severe

    def step(
        self, stood_s: float, excess_s: float = 0, *, is_full: bool = False, flood_bytes_per_s: float = 0
    ) -> None:
        """Moves the limits, by the longest that notices of each severity say a queue has stood, or 0."""
        within, beyond = self.limits
        has_notice = stood_s or excess_s or is_full or flood_bytes_per_s
        self._quiet_steps = 0 if has_notice else self._quiet_steps + 1
        if (longest_s := max(stood_s, excess_s)) >= LASTING_OVERLOAD_S or is_full:
            beyond.lower(longest_s, _SLASHED_TO)  # It must be out of the way before the overload is long.
        elif longest_s:
            beyond.lower(longest_s)
        else:
            beyond.relax()
        self._limit_demand(stood_s, is_full=is_full, is_flood=self._may_be_sending(flood_bytes_per_s))
        within.has_shed = beyond.has_shed = False

    def _limit_demand(self, stood_s: float, *, is_full: bool, is_flood: bool) -> None:
        within, _ = self.limits
        self._steps_since_full = 0 if is_full else self._steps_since_full + 1
        self._limited_steps = 0 if within.pps is None else self._limited_steps + 1
        if is_flood or max(stood_s, is_full * self._limited_steps * STEP_S) >= LONG_OVERLOAD_S:
            self._is_only_for_memory = False
        elif within.pps is None:
            self._is_only_for_memory = True
        if is_full or is_flood:
            within.lower(share=_SLASHED_TO)
        elif stood_s >= LASTING_OVERLOAD_S and not self._is_only_for_memory:
            within.lower(stood_s)
        else:
            has_room_again = self._is_only_for_memory and self._steps_since_full > _ROOMY_STEPS
            within.relax(is_hurried=has_room_again or self._quiet_steps > _QUIET_STEPS)

    def _may_be_sending(self, flood_bytes_per_s: float) -> bool:
        """A flood that comes faster than the port lets packets in is the backlog of a stall, and will end."""
        within, _ = self.limits
        most_bytes_per_s = min(self.bytes_.per_s, within.admitted_pps * self.mtu_bytes)
        is_fast_enough = most_bytes_per_s >= _SHARE_OF_A_FLOOD * flood_bytes_per_s
        return flood_bytes_per_s > 0 and (is_fast_enough or within.has_shed)


def policer_of(routes: NodeRoutes, demand: PortDemand) -> Policer:
    """Returns a policer with no limits, for a port of these routes."""
    pps, bytes_per_s = demand.pps, demand.bytes_per_s
    least_packets = _SMALLEST_BURST_PACKETS if pps else 0
    packets = Rate(pps * _DEMAND_SLACK, max(pps * _DEMAND_BURST_S, least_packets))
    burst_bytes = max(bytes_per_s * _DEMAND_BURST_S, least_packets * routes.tenant_mtu_bytes)
    bytes_ = Rate(bytes_per_s * _DEMAND_SLACK, burst_bytes)
    return Policer(routes.deployment, packets, bytes_, mtu_bytes=routes.tenant_mtu_bytes)
