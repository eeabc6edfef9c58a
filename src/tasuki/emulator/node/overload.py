"""Decides which endpoints an overloaded node notifies. `tasuki.wire.overload` carries the notices.

A notice says for how long a queue has been standing. From `LONG_OVERLOAD_S` on, a notice also limits traffic
that is within its demand. A node reports that long a time only if the queue's `Trend` shows an overload.
"""

import time
from collections.abc import Callable, Mapping, Sequence

from cachetools import LRUCache

from tasuki.emulator.node.intake import MOST_STEERED_PORTS
from tasuki.emulator.node.policing import LONG_OVERLOAD_S, STEP_S
from tasuki.emulator.node.trend import WINDOW_S, Trend
from tasuki.forwarding import NO_DEPLOYMENT, NodeMachine, NodeRoutes
from tasuki.forwarding.machine.traffic.holds import MOST_HELD_BYTES
from tasuki.wire.directory import Directory
from tasuki.wire.overload import NoticeSeverity, send_notice, tell_relay

# A node that is behind wants a whole core. If it gets less than this, others are in its way.
_STARVED_BELOW_CORES = 0.75
# How long deferred packets must have waited before their endpoints are told, and how often they then are.
_STANDING_S, _TELL_EVERY_S = 0.1, 0.08
# Of a longer time between two reports, the rest was a stall.
_LONGEST_TURN_S = 0.5


class Overload:
    def __init__(self, node: str) -> None:
        self._node = node
        self._reported_at, self._cpu_s = time.monotonic(), time.process_time()
        self._deferred_since: dict[str, float] = {}
        self._told_of_deferred_at = self._told_of_holds_at = self._links_behind_at = 0.0
        self._deferred_trends: dict[str, Trend] = {}
        self._link_trends: dict[str, Trend] = {}
        # By deployment, when its socket for hosts was last behind, and for how long.
        self._intakes: LRUCache[str, tuple[float, float]] = LRUCache(MOST_STEERED_PORTS)

    def judge_links(
        self, measure: Callable[[], Mapping[str, tuple[int, int]]], stood_s: float, now: float
    ) -> float:
        """Returns what to report of a link that is behind. `measure` gives each's unread and read bytes."""
        if max(stood_s, WINDOW_S) < now - self._links_behind_at:  # They have caught up meanwhile.
            self._link_trends = {}
        self._links_behind_at, trends = now, self._link_trends
        if not trends or any(now - trend.measured_at >= WINDOW_S for trend in trends.values()):
            self._link_trends = {}
            for neighbour, (unread_bytes, read_bytes) in measure().items():
                if unread_bytes:
                    trend = trends.get(neighbour) or Trend(now, unread_bytes, read_bytes)
                    trend.measure(now, unread_bytes, read_bytes)
                    self._link_trends[neighbour] = trend
        return _as_judged(stood_s, is_overload=any(each.is_overload for each in self._link_trends.values()))

    def judge_intake(self, deployment: str, stood_s: float, now: float) -> float:
        """Returns for how long a socket for hosts has been behind while this process ran."""
        behind_at, behind_s = self._intakes.get(deployment, (now, _STANDING_S))
        behind_s = min(stood_s, behind_s + min(now - behind_at, _LONGEST_TURN_S))
        self._intakes[deployment] = now, behind_s
        return behind_s

    def report(self, directory: Directory, work: Sequence[tuple[NodeRoutes, float]], stood_s: float) -> None:
        """A link is behind. Limits the deployments that take this node's time, and everyone's excess."""
        blamed = {routes.generation for routes in heaviest(work)}
        for routes, _ in work:
            severity = NoticeSeverity.STANDING if routes.generation in blamed else NoticeSeverity.EXCESS
            send_notices(directory, [routes], stood_s, severity)
        self._report_starving(directory, stood_s)

    def report_intake(self, directory: Directory, deployment: str, stood_s: float) -> None:
        """A socket for hosts is behind. That limits its own deployment, here, and never another's."""
        if deployment != NO_DEPLOYMENT:
            stood_s = self.judge_intake(deployment, stood_s, time.monotonic())
            send_notice(directory, [self._node], deployment, NoticeSeverity.STANDING, stood_s)
            self._report_starving(directory, stood_s)

    def report_deferred(self, directory: Directory, machine: NodeMachine, now: float) -> None:
        """Tells the deployments whose segments cannot keep up with their packets."""
        sizes_bytes = machine.deferred_bytes()
        self._deferred_since = {name: self._deferred_since.get(name, now) for name in sizes_bytes}
        trends = self._deferred_trends
        self._deferred_trends = {
            name: trends.get(name) or Trend(now, size) for name, size in sizes_bytes.items()
        }
        if now - self._told_of_deferred_at < _TELL_EVERY_S:
            return
        for deployment, size_bytes in sizes_bytes.items():
            (trend := self._deferred_trends[deployment]).measure(now, size_bytes)
            stood_s = _as_judged(now - self._deferred_since[deployment], is_overload=trend.is_overload)
            if stood_s >= _STANDING_S:
                severity = (
                    NoticeSeverity.FULL if size_bytes > MOST_HELD_BYTES / 2 else NoticeSeverity.STANDING
                )
                send_notices(directory, machine.routes_of(deployment), stood_s, severity)
                self._told_of_deferred_at = now

    def report_full_holds(self, directory: Directory, machine: NodeMachine, now: float) -> None:
        """Has packets shed where they enter, before they overflow a hold. A slow flip can fill one."""
        if now - self._told_of_holds_at >= _TELL_EVERY_S:
            for deployment in machine.nearly_full_holds():
                send_notices(directory, machine.routes_of(deployment), _STANDING_S, NoticeSeverity.FULL)
                self._told_of_holds_at = now

    def _report_starving(self, directory: Directory, stood_s: float) -> None:
        """Tells every deployment, if it is this node's machine that is full."""
        now, cpu_s = time.monotonic(), time.process_time()
        if cpu_s - self._cpu_s < _STARVED_BELOW_CORES * (now - self._reported_at):
            tell_relay(directory, self._node, stood_s)
        self._reported_at, self._cpu_s = now, cpu_s


def _as_judged(stood_s: float, *, is_overload: bool) -> float:
    return stood_s if is_overload else min(stood_s, LONG_OVERLOAD_S - STEP_S)


def heaviest(work: Sequence[tuple[NodeRoutes, float]]) -> list[NodeRoutes]:
    """Returns the generations that take at least half of an equal share of a node's time."""
    total_s = sum(work_s for _, work_s in work)
    return [routes for routes, work_s in work if 2 * work_s * len(work) >= total_s]


def send_notices(
    directory: Directory,
    generations: Sequence[NodeRoutes],
    stood_s: float,
    severity: NoticeSeverity = NoticeSeverity.STANDING,
) -> None:
    for routes in generations:
        send_notice(directory, routes.ingresses, routes.deployment, severity, stood_s)
