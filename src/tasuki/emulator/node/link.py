"""One link: its session, whether the neighbour is alive, and how much it may carry.

Packets go only to a neighbour heard from within a fifth of the fence time, so a neighbour that freezes
takes at most that much traffic with it. A busy link stays trusted by a few bytes from the receiver now and
then. An idle one costs nothing, and one round trip when it is next used.
"""

import math
import mmap
import select
import socket
import time
from collections.abc import Callable

from tasuki.emulator.node import frames
from tasuki.emulator.node.capacity import Backlog, Capacity
from tasuki.emulator.node.poller import Poller
from tasuki.errors import InputError
from tasuki.forwarding import Batch, NodeMachine, Outbox
from tasuki.forwarding.packets import Records

FENCE_S = 0.9

# As shares of the fence time: when a receiver speaks unasked, a sender probes, and a sender holds packets.
_VOLUNTEER, _PROBE, _TRUST = 0.11, 0.15, 0.19
_ENDED = select.EPOLLRDHUP | select.EPOLLHUP | select.EPOLLERR

# Shared by all links of a process. Mapped, so that only the pages that traffic touches take memory.
_BUFFER = memoryview(mmap.mmap(-1, 1 << 20, flags=mmap.MAP_PRIVATE))

SESSION_ERRORS = (OSError, InputError)
Tap = Callable[[bool, Records], None]


class Link:
    """Methods that use the session raise OSError or InputError when it must end."""

    def __init__(
        self, neighbour: str, machine: NodeMachine, poller: Poller, capacity: Capacity, fence_s: float
    ) -> None:
        self.neighbour = neighbour
        self.session: socket.socket | None = None
        self.taps: list[Tap] = []
        # How long this process has watched a probe or a dial go unanswered, or None if there is none.
        self.silent_s: float | None = None
        self._machine = machine
        self._poller = poller
        self._capacity = capacity
        self._fence_s = fence_s
        self._reader = frames.FrameReader()
        self._unsent = bytearray()
        self._stalled = False
        self._backlog = Backlog()
        self.heard_at = self._spoke_at = -math.inf

    def begin(self, session: socket.socket) -> None:
        self.session, self.silent_s, self._stalled = session, None, False
        self._backlog = Backlog()
        self.heard_at = self._spoke_at = time.monotonic()

    def end(self) -> None:
        if self.session:
            self._poller.discard(self.session.fileno())
            self.session.close()
        self.session = self.silent_s = None
        self._reader, self._unsent = frames.FrameReader(), bytearray()

    def serve(self, session: socket.socket, events: int, now: float) -> bool:
        """Says whether more may be waiting to be read."""
        if events & _ENDED:
            # This node may have been fenced while it was not running, so what is unread is stale.
            raise ConnectionResetError("the neighbour ended the session")
        if events & select.EPOLLOUT:
            del self._unsent[: _send(session, self._unsent)]
            self._poller.watch_writable(session.fileno(), bool(self._unsent))
        if not events & select.EPOLLIN:
            return False
        size = session.recv_into(_BUFFER)
        self._poller.pace.note_read(size)
        self.heard_at, self.silent_s = now, None
        answer = now - self._spoke_at > _VOLUNTEER * self._fence_s
        asked = False
        for kind, body in self._reader.feed(_BUFFER[:size]):
            if kind == frames.PACKETS:
                self._machine.receive_packets(self.neighbour, body)
                for tap in self.taps:
                    tap(False, body)
            elif kind == frames.MESSAGE:
                self._machine.receive(self.neighbour, frames.decode_message(body))
            asked |= kind == frames.PROBE or (answer and kind != frames.ALIVE)
        if asked:
            self._write(session, frames.ALIVE_FRAME, now)
        return size == len(_BUFFER)

    def flush(self, session: socket.socket, outbox: Outbox, now: float) -> float:
        """Sends what may be sent. Gives how long until capacity allows more, or 0 if it is no obstacle."""
        capacity, quiet = self._capacity, (now - self.heard_at) / self._fence_s
        credit_bytes = capacity.credit_bytes(now, stalled=self._stalled)
        keep_bytes = min(max(credit_bytes, 0) + capacity.queue_bytes, self._backlog.most_bytes(now))
        if outbox.packet_bytes > keep_bytes:
            self._machine.shed(self.neighbour, keep_bytes)
        if quiet > _PROBE:
            self.probe(session, now)
        # A little at a time, so that a backlog stays where it can still be shed or take a backup.
        credit_bytes = credit_bytes if quiet < _TRUST else 0
        while outbox.items and not self._unsent:
            if not (items := self._machine.take(self.neighbour, min(credit_bytes, len(_BUFFER)))):
                break
            data, charged_bytes = frames.encode(items)
            self._write(session, data, now)
            capacity.spend(charged_bytes)
            credit_bytes -= charged_bytes
            for tap in self.taps:
                tap(True, b"".join(item.records for item in items if isinstance(item, Batch)))
        self._stalled = bool(outbox.items)
        wait_s = capacity.wait_s() if self._stalled else 0
        self._backlog.note(0 if wait_s else outbox.packet_bytes, now)
        return wait_s

    def probe(self, session: socket.socket, now: float) -> None:
        if self.silent_s is None:
            self.silent_s = 0
            self._write(session, frames.PROBE_FRAME, now)

    def _write(self, session: socket.socket, data: bytes, now: float) -> None:
        self._spoke_at = now
        if self._unsent:
            self._unsent += data
        elif (sent := _send(session, data)) < len(data):
            self._unsent += memoryview(data)[sent:]
            self._poller.watch_writable(session.fileno(), True)


def _send(session: socket.socket, data: bytes | bytearray) -> int:
    try:
        return session.send(data)
    except BlockingIOError:
        return 0
