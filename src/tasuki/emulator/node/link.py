"""One link as Python sees it: its session, and how much waits for it.

Packets go only to a neighbour heard from within a fifth of the fence time, so a neighbour that freezes loses
at most that much traffic. The datapath enforces that rule, and keeps the rest in the link's outbox.
"""

import contextlib
import socket
from collections.abc import Callable

from tasuki.emulator.datapath import Datapath, frames
from tasuki.emulator.node.capacity import MOST_QUEUED_BYTES, Backlog, Complaint, LinkState, SpareCapacity
from tasuki.forwarding import NodeMachine
from tasuki.forwarding.messages import Goodbye

FENCE_S = 0.9

Tap = Callable[[bool, bytes], None]
"""Is given whether this node sent some records, and the records."""


class NodeLink:
    """All methods need the datapath's lock."""

    def __init__(
        self, neighbour: str, machine: NodeMachine, datapath: Datapath, capacity: SpareCapacity
    ) -> None:
        self.neighbour = neighbour
        self.number = machine.link_numbers[neighbour]
        self.session: socket.socket | None = None
        self.taps: list[Tap] = []
        self.watched = self.has_said_goodbye = self.has_heard_goodbye = False
        self._machine = machine
        self._datapath = datapath
        self._capacity = capacity
        self._backlog, self._waiting_since = Backlog(), 0.0
        datapath.add_link(self.number, capacity.bytes_per_s, capacity.depth_bytes, capacity.reserve_bytes)

    @property
    def is_remote(self) -> bool:
        """Whether it has a session, and that leads to another machine."""
        return self.session is not None and self.session.family != socket.AF_UNIX

    def resize(self, capacity: SpareCapacity) -> None:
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
            self._datapath.stop_sending(self.number)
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
        return self._datapath.backlog(self.number)

    def sent_bytes(self) -> int:
        return self._datapath.link_state(self.number)[0]

    def spare_bytes(self) -> float:
        """Returns the credit that excess may use."""
        return self._datapath.spare_bytes(self.number)

    def bound(self, now: float) -> list[Complaint]:
        """Keeps the outbox within its memory. Returns the deployments that are to send less."""
        sent_bytes, debt_bytes, is_socket_full, waiting_since = self._datapath.link_state(self.number)
        if waiting_since != self._waiting_since:  # It has been empty meanwhile.
            self._backlog, self._waiting_since = Backlog(), waiting_since
        if not self._backlog.is_due(now):
            return []
        if sum(self._machine.waiting_bytes(self.neighbour).values()) > MOST_QUEUED_BYTES:
            self._machine.shed(self.neighbour, MOST_QUEUED_BYTES)
        state = LinkState(sent_bytes, debt_bytes, is_socket_full)
        return self._backlog.look(self._machine.waiting_bytes(self.neighbour), self._capacity, now, state)
