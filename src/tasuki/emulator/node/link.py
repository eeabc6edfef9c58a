"""One link as Python sees it: its session, and the outbox of what the datapath could not send by itself.

Packets go only to a neighbour heard from within a fifth of the fence time, so a neighbour that freezes loses
at most that much traffic. The datapath enforces that rule, and reports how much may be sent.
"""

import contextlib
import fcntl
import socket
import sys
import termios
from collections.abc import Callable

from tasuki.emulator.datapath import Datapath, frames
from tasuki.emulator.node.capacity import MOST_QUEUED_BYTES, Backlog, Capacity, Complaint, LinkState
from tasuki.forwarding import Batch, Message, NodeMachine, Outbox
from tasuki.forwarding.messages import Goodbye

FENCE_S = 0.9

# A little at a time, so that a backlog stays where it can still be shed or take a backup.
_MOST_WRITTEN_BYTES = 1 << 20
# All links share one timer, so a slow one must not set it far ahead.
_LONGEST_WAIT_S = 0.02

Tap = Callable[[bool, bytes], None]
"""Is given whether this node sent some records, and the records."""


class Link:
    """All methods need the datapath's lock."""

    def __init__(self, neighbour: str, machine: NodeMachine, datapath: Datapath, capacity: Capacity) -> None:
        self.neighbour = neighbour
        self.number = machine.link_numbers[neighbour]
        self.session: socket.socket | None = None
        self.taps: list[Tap] = []
        self.watched = self.has_said_goodbye = self.has_heard_goodbye = False
        self._machine = machine
        self._datapath = datapath
        self._capacity = capacity
        self._backlog, self._state = Backlog(), LinkState()
        datapath.add_link(self.number, capacity.bytes_per_s, capacity.depth_bytes, capacity.reserve_bytes)

    @property
    def is_remote(self) -> bool:
        """Whether it has a session, and that leads to another machine."""
        return self.session is not None and self.session.family != socket.AF_UNIX

    def resize(self, capacity: Capacity) -> None:
        if capacity != self._capacity:
            self._capacity = capacity
            self._datapath.add_link(
                self.number, capacity.bytes_per_s, capacity.depth_bytes, capacity.reserve_bytes
            )

    def begin(self, session: socket.socket) -> None:
        self.session, self._backlog = session, Backlog()
        self.has_said_goodbye = self.has_heard_goodbye = False
        self._datapath.set_session(self.number, session.fileno())

    def say(self, message: frames.SessionMessage) -> None:
        """Sends a message about the session itself, ahead of all that is in the outbox."""
        if self.session and not self.has_said_goodbye:
            with contextlib.suppress(OSError):
                self._datapath.write(self.number, *frames.encode([message]))

    def say_goodbye(self) -> None:
        """Sends nothing more on this session. Packets stay in the outbox, to be buffered when it ends."""
        if self.session and not self.has_said_goodbye:
            self._datapath.set_queue(self.number, True, 0)
            self.say(Goodbye())
            self.has_said_goodbye = True

    def announce_fence(self) -> None:
        """Leaves word of why the session is about to end, for the neighbour to find if it wakes."""
        if self.session:
            with contextlib.suppress(OSError):
                self._datapath.write(self.number, frames.FENCED, 0)

    def end(self) -> None:
        if self.session:
            self._datapath.set_session(self.number, -1)
            self.session.close()
            self.session = None

    def update_attention(self) -> None:
        """To be called when `watched` or `taps` has changed."""
        self._datapath.set_attention(self.number, self.watched, bool(self.taps))

    def show(self, records: bytes, *, sent: bool) -> None:
        for tap in self.taps:
            tap(sent, records)

    def backlog(self) -> tuple[int, int]:
        """Returns how many bytes of its session are unread, and how many have been read."""
        unread = fcntl.ioctl(self.session, termios.FIONREAD, bytes(4)) if self.session else b""
        return int.from_bytes(unread, sys.byteorder), self._datapath.read_bytes(self.number)

    def flush(self, outbox: Outbox) -> float:
        """Sends what may be sent, and raises OSError if the session has died.

        Returns how long until capacity allows more, or 0 if it is no obstacle.
        """
        if self.has_said_goodbye:
            self._datapath.set_queue(self.number, True, outbox.packet_bytes)
            return 0
        credit_bytes, usable_bytes, has_room = self._datapath.allowance(self.number)
        sent_bytes = self._state.sent_bytes
        while has_room and (items := self._take(credit_bytes, usable_bytes)):
            encoded, charged_bytes = frames.encode(items)
            self._datapath.write(self.number, encoded, charged_bytes)
            sent_bytes += len(encoded)
            if self.taps:
                self.show(b"".join(item.records for item in items if isinstance(item, Batch)), sent=True)
            if not outbox:
                break
            credit_bytes, usable_bytes, has_room = self._datapath.allowance(self.number)
        self._datapath.set_queue(self.number, bool(outbox), outbox.packet_bytes)
        self._state = LinkState(sent_bytes, max(-credit_bytes, 0), is_socket_full=not has_room)
        wait_s = max(1 - credit_bytes, 0) / self._capacity.bytes_per_s if outbox else 0
        return min(wait_s, _LONGEST_WAIT_S)

    def spare_bytes(self) -> float:
        """Returns the credit that excess may use."""
        credit_bytes, _, _ = self._datapath.allowance(self.number)
        return min(credit_bytes, self._capacity.depth_bytes) - self._capacity.reserve_bytes

    def bound(self, outbox: Outbox, now: float) -> list[Complaint]:
        """Keeps the outbox within its memory. Returns the deployments that are to send less."""
        if outbox.size_bytes > MOST_QUEUED_BYTES:
            self._machine.shed(self.neighbour, MOST_QUEUED_BYTES)
        return self._backlog.look(outbox, self._capacity, now, self._state)

    def _take(self, credit_bytes: float, usable_bytes: float) -> list[Batch | Message]:
        return self._machine.take(self.neighbour, usable_bytes, min(credit_bytes, _MOST_WRITTEN_BYTES))
