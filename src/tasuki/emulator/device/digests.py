"""Moves a switch's digests from its segments' rings to the queues, which outlast routes and reprogramming.

The rings are polled, so that a packet which makes a digest never has to wake Python.
"""

import asyncio
import time
from collections.abc import Callable, Container, Iterable, Mapping
from typing import NamedTuple

from tasuki.emulator.device.tables import DeviceTables
from tasuki.emulator.engine.digests import MOST_RECORDS, DigestRing
from tasuki.emulator.node import Node
from tasuki.forwarding import NodeRoutes
from tasuki.forwarding.controller_queue import Message
from tasuki.forwarding.cpu_port import Origin
from tasuki.forwarding.node import DIGEST_OVER_RATE

_POLL_S = 0.01
_SHARE_OF_A_CORE = 0.1
"""What a flood of digests may use, unless it takes more to collect `_PROMISED_PER_S` from one segment."""
_PROMISED_PER_S = 60_000
"""A little more than a controller may be sent. Beyond that, the rings fill, and then overflow."""
_MOST_IN_A_POLL = 4096
"""From each ring. A poll holds up the event loop, and the rest after it grows with its work."""


class _DigestSource(NamedTuple):
    deployment: str
    origin: Origin
    rings: Mapping[str, DigestRing]


class DigestCollector:
    """`merges` says of a segment and a digest's table whether repeats may be left out."""

    def __init__(self, node: Node, merges: Callable[[str, str], bool]) -> None:
        self._node, self._merges = node, merges
        self._sources: dict[str, _DigestSource] = {}  # by segment
        self._next_poll: asyncio.TimerHandle | None = None

    def follow(self, routes: Mapping[int, NodeRoutes], tables: DeviceTables) -> None:
        """Call this once the node runs exactly these routes. It first empties the rings of the old routes."""
        sources = {
            binding.segment: _DigestSource(each.deployment, Origin(version=each.version), rings)
            for _, each in sorted(routes.items(), reverse=True)  # A segment's oldest routes name its version.
            for binding in each.bindings.values()
            if (rings := tables.segments[binding.segment].engine.digests)
        }
        self._collect([segment for segment, old in self._sources.items() if sources.get(segment) != old])
        self._sources = sources
        self.close()
        if self._sources:
            self._poll()

    def collect_the_last(self, running: Container[str]) -> None:
        """Empty the rings of the segments that no longer run. A report then shows all their digests."""
        self._collect([segment for segment in self._sources if segment not in running])

    def deployments(self, running: Container[str]) -> set[str]:
        """Return the deployments that can make a digest in these segments."""
        return {source.deployment for segment, source in self._sources.items() if segment in running}

    def close(self) -> None:
        if self._next_poll:
            self._next_poll.cancel()

    def _poll(self) -> None:
        started_s = time.thread_time()
        digests = self._collect(self._sources, most=_MOST_IN_A_POLL)
        rest_s = rest_after(digests, time.thread_time() - started_s)
        self._next_poll = asyncio.get_running_loop().call_later(rest_s, self._poll)

    def _collect(self, segments: Iterable[str], *, most: int = MOST_RECORDS) -> int:
        """Return the most digests that it has taken from one segment."""
        busiest = 0
        for segment in segments:
            deployment, origin, rings = self._sources[segment]
            if not any(ring.has_news for ring in rings.values()):
                continue
            with self._node.reading_digests():
                emptied = {table: ring.empty(most=most) for table, ring in rings.items()}
            busiest = max(busiest, sum(len(records) for records, _ in emptied.values()))
            for table, (records, overwritten) in emptied.items():
                widths, merges = rings[table].widths, self._merges(segment, table)
                kept = dict.fromkeys(records) if merges else records
                messages = (Message(table, origin, each, segment, widths) for each in kept)
                lost = {DIGEST_OVER_RATE: overwritten}
                self._node.cpu_ports.put(deployment, messages, lost=lost, merges=merges)
        return busiest


def rest_after(digests: int, spent_s: float) -> float:
    """Say how long to wait after a poll. However many segments flood, other work gets half of the time."""
    to_keep_up_s = digests / _PROMISED_PER_S - spent_s
    return max(_POLL_S, spent_s, min(spent_s / _SHARE_OF_A_CORE, to_keep_up_s))
