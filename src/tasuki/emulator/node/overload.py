"""Whom a node tells when it cannot keep up. `tasuki.wire.overload` carries the notices."""

import time
from collections.abc import Sequence

from tasuki.forwarding import NodeRoutes
from tasuki.wire.directory import Directory
from tasuki.wire.overload import Severity, send_notice, tell_relay

# A node that is behind wants a whole core. If it gets less than this, others are in its way.
_STARVED_BELOW_CORES = 0.75


class Overload:
    def __init__(self, node: str) -> None:
        self._node = node
        self._reported_at, self._cpu_s = time.monotonic(), time.process_time()

    def report(
        self, directory: Directory, arrivals: Sequence[tuple[NodeRoutes, int]], stood_s: float
    ) -> None:
        """Tells the deployments that load this node, and every other too if its machine is what is full."""
        send_notices(directory, heaviest(arrivals), stood_s)
        now, cpu_s = time.monotonic(), time.process_time()
        if cpu_s - self._cpu_s < _STARVED_BELOW_CORES * (now - self._reported_at):
            tell_relay(directory, self._node, stood_s)
        self._reported_at, self._cpu_s = now, cpu_s


def heaviest(arrivals: Sequence[tuple[NodeRoutes, int]]) -> list[NodeRoutes]:
    """Returns the generations that bring a node at least half of an equal share of its packets."""
    total = sum(packets for _, packets in arrivals)
    return [routes for routes, packets in arrivals if 2 * packets * len(arrivals) >= total]


def send_notices(
    directory: Directory,
    generations: Sequence[NodeRoutes],
    stood_s: float,
    severity: Severity = Severity.STANDING,
) -> None:
    for routes in generations:
        send_notice(directory, routes.ingresses, routes.deployment, severity, stood_s)
