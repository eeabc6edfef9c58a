"""Shares the nodes' samples of a deployment among all the requests that want them at the same time.

A node keeps one sample of a deployment, and starts afresh whenever it is read. So whoever reads it hands what
it got to every tap that has asked that node, and the last such tap to close stops the sampling.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable

from tasuki.control.leading.leader import Leader
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.rollout import Deployment

_MOST_UNREAD_BYTES = 4 << 20
"""A tap that is read less often than another keeps this much from each node."""

_open_taps: defaultdict[str, set["Tap"]] = defaultdict(set)


class Tap:
    """One request's share of the samples. Only a tap `with_outputs` needs the frames that segments give."""

    def __init__(self, leader: Leader, deployment: Deployment, *, with_outputs: bool) -> None:
        self._leader, self._deployment, self._with_outputs = leader, deployment.id, with_outputs
        self._asked: set[str] = set()
        self._unread: dict[str, bytearray] = {}
        """For each node that samples for this tap, the items of a JSON array, each followed by a comma."""

    async def read(self, nodes: Iterable[str] = ()) -> dict[str, bytes]:
        """Have these nodes sample too. Return, by node, the encoded `SegmentRun`s since the last read."""
        self._asked.update(nodes)
        await asyncio.gather(*map(self._collect, filter(self._leader.situation().up, self._asked)))
        found = {node: b"[" + runs[:-1] + b"]" for node, runs in self._unread.items() if runs}
        for runs in self._unread.values():
            runs.clear()
        return found

    async def _collect(self, node: str) -> None:
        """A node that does not answer is passed over."""
        taps = [tap for tap in _open_taps.get(self._deployment, ()) if node in tap._asked]
        with contextlib.suppress(NotFoundError, UnavailableError):
            with_outputs = any(tap._with_outputs for tap in taps)
            runs = await self._leader.fleet.sample(
                node, self._deployment, goes_on=bool(taps), with_outputs=with_outputs
            )
            for tap in taps:
                if node not in tap._unread:  # These runs are from before the tap asked.
                    tap._unread[node] = bytearray()
                elif runs != b"[]" and len(tap._unread[node]) < _MOST_UNREAD_BYTES:
                    tap._unread[node] += runs[1:-1] + b","


@contextlib.asynccontextmanager
async def tapping(
    leader: Leader, deployment: Deployment, *, with_outputs: bool = False
) -> AsyncIterator[Tap]:
    tap, taps = Tap(leader, deployment, with_outputs=with_outputs), _open_taps[deployment.id]
    taps.add(tap)
    try:
        yield tap
    finally:
        taps.remove(tap)
        if not taps:
            del _open_taps[deployment.id]
        await tap.read()
