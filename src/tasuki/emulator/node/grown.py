"""Answers packets that their program has made too large for a link.

Whether a packet grows is up to the program and its entries, so all that fit on arrival are let in. The switch
that has to drop one cannot answer it: it no longer has the frame as it was sent, which ICMP must quote. So an
endpoint remembers the latest frames that may yet grow too large, and the switch sends it the end of the one
that did. A program changes only the front of a frame, so the longest common ending picks the original out.
"""

from collections import deque
from dataclasses import dataclass, field

from tasuki.forwarding import Grown, MayGrow
from tasuki.forwarding.packets import Allowance, split_records
from tasuki.wire.directory import Directory
from tasuki.wire.overload import GrownPacket, send_grown

MOST_REMEMBERED_FRAMES, MOST_REMEMBERED_BYTES = 8192, 12 << 20
_SHORTEST_MATCH_SHARE = 0.25
# A host sends again what it has heard nothing of, so some may go unanswered when there are very many.
_REPORTS_PER_S = 250


class GrownReporter:
    """A switch's side."""

    def __init__(self) -> None:
        self._allowances: dict[str, Allowance] = {}

    def report(self, directory: Directory, grown: Grown, now: float) -> None:
        routes = grown.routes
        allowance = self._allowances.setdefault(routes.deployment, Allowance(_REPORTS_PER_S, 0))
        for _, frame in split_records(grown.records):
            if not allowance.spend(0, now):
                return
            # It must pass every later link too, with however many bytes are carried there.
            surplus_bytes = len(frame) - routes.tenant_mtu_bytes
            packet = GrownPacket(routes.deployment, grown.in_port, surplus_bytes, frame)
            send_grown(directory, routes.ingresses, packet)

    def forget(self, deployment: str) -> None:
        self._allowances.pop(deployment, None)


@dataclass(slots=True)
class _Lot:
    """Most lots are never looked at, so their frames are parted only when they first are."""

    batch: MayGrow
    frames: list[bytes] = field(default_factory=list)


class RecentFrames:
    """One port's latest frames that may grow too large."""

    def __init__(self) -> None:
        self._lots: deque[_Lot] = deque()
        self._frame_count = self._size_bytes = self._searches = 0

    def remember(self, batch: MayGrow) -> None:
        self._lots.append(_Lot(batch))
        self._frame_count += batch.packets
        self._size_bytes += len(batch.records)
        while self._frame_count > MOST_REMEMBERED_FRAMES or self._size_bytes > MOST_REMEMBERED_BYTES:
            oldest = self._lots.popleft().batch
            self._frame_count -= oldest.packets
            self._size_bytes -= len(oldest.records)

    def original_of(self, ending: bytes) -> bytes | None:
        """Returns the frame that ends most like this. Where several do, each has its turn."""
        best: list[bytes] = []
        common = ending[-round(len(ending) * _SHORTEST_MATCH_SHARE) :]
        longer = ending[-len(common) - 1 :]
        for lot in reversed(self._lots):
            lot.frames = lot.frames or [frame for _, frame in split_records(lot.batch.records)]
            for frame in lot.frames:
                if len(longer) > len(common) and frame.endswith(longer):
                    common, best = _common_ending(frame, ending), []
                    longer = ending[-len(common) - 1 :]
                if frame.endswith(common):
                    best.append(frame)
        self._searches += 1
        return best[self._searches % len(best)] if best else None


def _common_ending(first: bytes, second: bytes) -> bytes:
    size = min(len(first), len(second))
    difference = int.from_bytes(first[-size:], "little") ^ int.from_bytes(second[-size:], "little")
    return first[len(first) - size + (difference.bit_length() + 7) // 8 :]
