"""Whom a node tells when it cannot keep up. `tasuki.wire.overload` carries the notices."""

import time
from collections.abc import Sequence

from tasuki.forwarding import NO_DEPLOYMENT, NodeMachine, NodeRoutes
from tasuki.forwarding.machine.traffic import MOST_HELD_BYTES
from tasuki.wire.directory import Directory
from tasuki.wire.overload import Severity, send_notice, tell_relay

# A node that is behind wants a whole core. If it gets less than this, others are in its way.
_STARVED_BELOW_CORES = 0.75
# How long deferred packets must have waited before their endpoints are told, and how often they then are.
_STANDING_S, _TELL_EVERY_S = 0.1, 0.08


class Overload:
    def __init__(self, node: str) -> None:
        self._node = node
        self._reported_at, self._cpu_s = time.monotonic(), time.process_time()
        self._deferred_since: dict[str, float] = {}
        self._told_of_deferred_at = 0.0

    def report(self, directory: Directory, work: Sequence[tuple[NodeRoutes, float]], stood_s: float) -> None:
        """A link is behind. Limits the deployments that take this node's time, and everyone's excess."""
        blamed = {routes.generation for routes in heaviest(work)}
        for routes, _ in work:
            severity = Severity.STANDING if routes.generation in blamed else Severity.EXCESS
            send_notices(directory, [routes], stood_s, severity)
        self._report_starving(directory, stood_s)

    def report_intake(self, directory: Directory, deployment: str, stood_s: float) -> None:
        """A socket for hosts is behind. That limits its own deployment, here, and never another's."""
        if deployment != NO_DEPLOYMENT:
            send_notice(directory, [self._node], deployment, Severity.STANDING, stood_s)
            self._report_starving(directory, stood_s)

    def report_deferred(self, directory: Directory, machine: NodeMachine, now: float) -> None:
        """Tells the deployments whose segments cannot keep up with their packets."""
        sizes_bytes = machine.deferred_bytes()
        self._deferred_since = {name: self._deferred_since.get(name, now) for name in sizes_bytes}
        if now - self._told_of_deferred_at < _TELL_EVERY_S:
            return
        for deployment, size_bytes in sizes_bytes.items():
            if (stood_s := now - self._deferred_since[deployment]) >= _STANDING_S:
                severity = Severity.FULL if size_bytes > MOST_HELD_BYTES / 2 else Severity.STANDING
                send_notices(directory, machine.routes_of(deployment), stood_s, severity)
                self._told_of_deferred_at = now

    def _report_starving(self, directory: Directory, stood_s: float) -> None:
        """Tells every deployment, if it is this node's machine that is full."""
        now, cpu_s = time.monotonic(), time.process_time()
        if cpu_s - self._cpu_s < _STARVED_BELOW_CORES * (now - self._reported_at):
            tell_relay(directory, self._node, stood_s)
        self._reported_at, self._cpu_s = now, cpu_s


def heaviest(work: Sequence[tuple[NodeRoutes, float]]) -> list[NodeRoutes]:
    """Returns the generations that take at least half of an equal share of a node's time."""
    total_s = sum(work_s for _, work_s in work)
    return [routes for routes, work_s in work if 2 * work_s * len(work) >= total_s]


def send_notices(
    directory: Directory,
    generations: Sequence[NodeRoutes],
    stood_s: float,
    severity: Severity = Severity.STANDING,
) -> None:
    for routes in generations:
        send_notice(directory, routes.ingresses, routes.deployment, severity, stood_s)
