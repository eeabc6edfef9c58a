"""Sessions with neighbours: frames, liveness and capacity. The twin of links.c and sending.c."""

import contextlib
import fcntl
import math
import os
import select
import socket
import struct
import sys
import termios
from dataclasses import replace

from tasuki.emulator.datapath import frames
from tasuki.emulator.datapath.interface import Upcall
from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES
from tasuki.forwarding import PacketBatch
from tasuki.forwarding.packets import (
    EXCESS,
    MARKER,
    NO_TAG,
    ORIGIN_BYTES,
    RECORD_HEADER,
    record,
    split_records,
)
from tasuki.p4 import OutputQueue
from tests.emulator.datapath.twin.shared import Backlog, Bucket, Shared

_MAY_FILL_A_SOCKET_BYTES = 32 << 10
# As shares of the fence time: when a receiver speaks unasked, a sender probes, and a sender holds packets,
_VOLUNTEER, _PROBE, _TRUST = 0.11, 0.15, 0.19
# and when a probe's silence is reported, and a watched link is looked at.
SILENCE, WATCH = 1 / 6, 0.5

_SIZE_WEIGHT = 0.125
_READ_BYTES = 256 << 10
_GATHERED_BYTES = 256 << 10
_LOOK_EVERY_S, _SHORTEST_WAIT_S = 0.085, 0.001
_ENDED = select.EPOLLRDHUP | select.EPOLLHUP | select.EPOLLERR

_LAST_DATA_MS = struct.Struct("=52xI")  # `tcpi_last_data_recv` in a `tcp_info`.


class Link:
    def __init__(self, shared: Shared, number: int, credit: Bucket, reserve_bytes: float) -> None:
        self._shared, self._number = shared, number
        self.set_speed(credit, reserve_bytes)
        self.watched = self.tapped = False
        self._socket = -1
        self.waiting_since, self.due_at, self.look_at = 0.0, math.inf, math.inf
        self.close_session()

    def set_speed(self, credit: Bucket, reserve_bytes: float) -> None:
        self.credit, self._reserve_bytes = credit, reserve_bytes
        self._inflow = replace(credit)  # The neighbour's credit, as far as what arrives shows it.

    def open_session(self, socket: int) -> None:
        self.close_session()
        self._socket = socket
        self._heard_at = self._trusted_at = self._spoke_at = self._shared.now
        self._is_local = _is_local(socket)
        self._shared.watch(socket, select.EPOLLIN | select.EPOLLRDHUP, self._serve)

    def close_session(self) -> None:
        if self._socket >= 0:
            self._shared.unwatch(self._socket)
        self._socket = -1
        self._heard_at = self._trusted_at = self._spoke_at = -math.inf
        self._probed_at = math.inf
        self._unread, self.unsent = bytearray(), bytearray()
        self.read_bytes = 0
        self._stale_bytes = 0  # So much of the session had come when this node last woke from a pause.
        self._backlog = Backlog(self._shared)
        self._blocked = False  # A message has gone to Python, and no packet may overtake it.
        self._stalled = False  # Nothing is read until Python has caught up.
        self._silent = False  # Python has been told of a probe with no answer.
        self.waiting = False  # Its outbox could not be emptied, so it keeps all the credit that it earns.
        self.has_stopped_sending = False
        self.sent_bytes = 0
        self._sent_packet_bytes = self._received_packet_bytes = self._backlog_in_bytes = 0.0

    def end_session(self) -> None:
        """Its packets take their backups at once, unless they would overtake any in its outbox."""
        if self._socket < 0:
            return
        if not self._queued_bytes:
            self._shared.dead_links.append(self._number)
        self.close_session()
        self._tell(Upcall.ENDED)

    @property
    def _queued_bytes(self) -> int:
        return self._shared.outboxes.packet_bytes(self._number)

    def _tell(self, kind: Upcall, body: bytes = b"") -> None:
        self._shared.upcall(kind, self._number, body)

    def _set_interest(self) -> None:
        wanted = (0 if self._stalled else select.EPOLLIN) | (select.EPOLLOUT if self.unsent else 0)
        self._shared.epoll.modify(self._socket, wanted | select.EPOLLRDHUP)

    # Liveness

    def probe(self) -> None:
        if self._socket >= 0 and self._probed_at == math.inf:
            self._probed_at = self._shared.now
            self._write_frame(frames.PROBE, b"")

    def has_fenced_us(self, unread_for_s: float) -> bool:
        """Whether the neighbour has ended the session because this node was silent."""
        if self._socket < 0 or not self._has_ended():
            return False
        return self._ends_with_a_fence() and _since_last_data_s(self._socket) >= unread_for_s

    def _ends_with_a_fence(self) -> bool:
        """Discards what is unread. A backlog counts too, since `FENCED` finds no room in a full socket."""
        try:
            unread = os.read(self._socket, _MAY_FILL_A_SOCKET_BYTES)
        except OSError:
            return False
        return len(unread) == _MAY_FILL_A_SOCKET_BYTES or unread.endswith(frames.FENCED)

    def distrust_unread(self) -> None:
        """Takes what came while this node stood still for no sign that the neighbour is running now.

        The answer to the next probe counts however late it is read, or a starved node would never send.
        """
        has_asked_again = self._probed_at < math.inf and self._stale_bytes >= max(self.read_bytes, 1)
        if not has_asked_again and (size := self.unread_bytes()):
            self._stale_bytes = self.read_bytes + size

    def unread_bytes(self) -> int:
        if self._socket < 0:
            return 0
        return int.from_bytes(fcntl.ioctl(self._socket, termios.FIONREAD, bytes(4)), sys.byteorder)

    def probe_if_idle(self) -> None:
        if self.watched and self._quiet() > WATCH / 2:
            self.probe()

    @property
    def silence_at(self) -> float:
        """When the probe that is under way is to be reported."""
        return math.inf if self._silent else self._probed_at + SILENCE * self._shared.fence_s

    def report_silence(self) -> None:
        if self.silence_at <= self._shared.now:
            self._silent = True
            self._tell(Upcall.SILENT)

    def _quiet(self) -> float:
        """Returns how long ago the neighbour was heard, in fence times."""
        return (self._shared.now - self._heard_at) / self._shared.fence_s

    def _unconfirmed(self) -> float:
        """Returns how long ago the link was taken to carry packets to the neighbour, in fence times."""
        return (self._shared.now - self._trusted_at) / self._shared.fence_s

    # Queues

    def queue_behind(self) -> OutputQueue:
        """Returns what was ahead, at the neighbour, of the packets that were last read."""
        return _queue_of(self._backlog_in_bytes, self._received_packet_bytes, self._inflow.per_s)

    def queue_ahead(self) -> OutputQueue:
        spent_bytes = self.credit.depth - replace(self.credit).refill(self._shared.now)
        return _queue_of(spent_bytes + self._queued_bytes, self._sent_packet_bytes, self.credit.per_s)

    # Writing

    def write(self, data: bytes) -> None:
        """Keeps what the socket has no room for. Raises OSError if the session has died."""
        sent = 0
        if not self.unsent:
            with contextlib.suppress(BlockingIOError):
                sent = os.write(self._socket, data)
        self.unsent += data[sent:]
        self._spoke_at = self._shared.now
        self._set_interest()

    def _write_frame(self, kind: int, body: bytes) -> bool:
        """Says whether it went. A failure needs no handling here, as epoll reports the session's end next."""
        try:
            self.write(frames.HEADER.pack(kind, len(body)) + body)
        except OSError:
            return False
        return True

    def _write_unsent(self) -> None:
        with contextlib.suppress(OSError):
            del self.unsent[: os.write(self._socket, self.unsent)]
        self._set_interest()

    def usable_credit(self) -> float:
        """Earns credit, and probes a link that will soon be too quiet. Returns what packets may take now."""
        self.credit.refill(self._shared.now, keep_all=self.waiting)
        if self._unconfirmed() > _PROBE or self.unsent:
            self.probe()
        return self.credit.level if self._unconfirmed() < _TRUST else 0

    def spare_bytes(self) -> float:
        return min(self.credit.level, self.credit.depth) - self._reserve_bytes

    @property
    def _may_write(self) -> bool:
        return self._socket >= 0 and not (self.has_stopped_sending or self.unsent)

    def _write_or_stop(self, items) -> bool:
        """After a failure the session takes nothing more, and epoll reports its end."""
        encoded, charged_bytes = frames.encode(items)
        self.credit.level -= charged_bytes
        self.sent_bytes += len(encoded)
        try:
            self.write(encoded)
        except OSError:
            self.has_stopped_sending = True
            return False
        if self.tapped:
            self._tell(Upcall.SENT, b"".join(item.records for item in items if isinstance(item, PacketBatch)))
        return True

    def send_outlet(self, records: bytearray, origins: bytearray) -> None:
        usable_bytes, shared = self.usable_credit(), self._shared
        self._shed_excess(records, origins)
        if not records:
            return
        self._sent_packet_bytes = _mean_size(self._sent_packet_bytes, records)
        batch = PacketBatch(bytes(records), bytes(origins))
        may_go = self._may_write and self._number not in shared.outboxes.waiting
        may_go &= usable_bytes >= len(records) - batch.packets * frames.LENGTH_BYTES
        marked = may_go and batch._replace(records=shared.loop.with_markers(self._number, *batch))
        if not (marked and self._write_or_stop([marked])):
            shared.outboxes.put_packets(self._number, batch)

    def send_outbox(self) -> None:
        outboxes, now = self._shared.outboxes, self._shared.now
        if self._number in outboxes.waiting and not self.waiting_since:
            self.waiting_since, self.look_at = now, now + _LOOK_EVERY_S * (self._socket >= 0)
        if self._number in outboxes.waiting and self._socket >= 0 and not self.has_stopped_sending:
            is_trusted = self.usable_credit() > 0
            while self._may_write:
                credit_bytes = min(self.credit.level, _GATHERED_BYTES)
                if not (items := outboxes.take(self._number, credit_bytes * is_trusted, credit_bytes)):
                    break
                self._write_or_stop(items)
        self.waiting, self.due_at = self._number in outboxes.waiting and self._socket >= 0, math.inf
        if self._number not in outboxes.waiting:
            self.waiting_since, self.look_at = 0.0, math.inf
        elif self._may_write and self.credit.level <= 0 and self.credit.per_s:
            self.due_at = now + max((1 - self.credit.level) / self.credit.per_s, _SHORTEST_WAIT_S)

    def show_outbox_to_python(self) -> None:
        if self.look_at <= self._shared.now:
            self.look_at = self._shared.now + _LOOK_EVERY_S
            self._shared.wants_python = True

    def _shed_excess(self, records: bytearray, origins: bytearray) -> None:
        """Drops the newest packets beyond their demand, until the rest leave the link's reserve untouched."""
        each_origin = (origins[at : at + ORIGIN_BYTES] for at in range(0, len(origins), ORIGIN_BYTES))
        packets = list(zip(split_records(records), each_origin, strict=True))
        room_bytes = self.spare_bytes() - self._queued_bytes
        room_bytes -= sum(RECORD_HEADER.size + len(p) for (tag, p), _ in packets if not tag & EXCESS)
        shed = bytearray()
        del records[:], origins[:]
        for (tag, packet), origin in packets:
            if tag & EXCESS:
                room_bytes -= RECORD_HEADER.size + len(packet)
                if room_bytes < 0:
                    shed += origin
                    continue
            records += record(tag, packet)
            origins += origin
        if shed:
            self._tell(Upcall.SHED, bytes(shed))

    # Reading

    def _serve(self, events: int) -> None:
        if events & _ENDED or (self._quiet() > WATCH and self._has_ended()):
            # This node may have been fenced while it was not running, so what is unread is stale.
            self.end_session()
            return
        if events & select.EPOLLOUT and self.unsent:
            self._write_unsent()
        if events & select.EPOLLIN and not self._stalled:
            self._read()

    def _has_ended(self) -> bool:
        """Asks again, since the node may have stood still after it was given a socket's events."""
        poller = select.poll()
        poller.register(self._socket, select.POLLRDHUP)
        return bool(poller.poll(0))

    def _read(self) -> None:
        try:
            data = os.read(self._socket, _READ_BYTES)
        except OSError:
            return
        if not data:
            return
        self._unread += data
        self.read_bytes += len(data)
        self._backlog_in_bytes = self._inflow.depth - self._inflow.refill(self._shared.now)
        self._shared.loop.is_behind |= len(data) == _READ_BYTES
        self._backlog.note(is_behind=len(data) == _READ_BYTES)
        if self._silent:
            self._tell(Upcall.HEARD)
        if self.read_bytes > self._stale_bytes:
            self._heard_at = self._shared.now
        if self._is_local or self._unconfirmed() < _TRUST:
            self._trusted_at = self._heard_at
        self._probed_at, self._silent = math.inf, False
        self._take_frames()

    def resume(self) -> None:
        """Goes on with what waited behind the messages that Python has taken, and so has handled by now."""
        if self._shared.untaken[self._number]:
            return
        was_stalled, self._blocked, self._stalled = self._stalled, False, False
        if was_stalled:  # The answer to a probe may be behind what waits.
            if self._silent:
                self._tell(Upcall.HEARD)
            self._probed_at, self._silent = math.inf, False
            self._take_frames()

    def _take_frames(self) -> None:
        may_volunteer = self._shared.now - self._spoke_at > _VOLUNTEER * self._shared.fence_s
        answers = False
        while len(self._unread) >= frames.HEADER.size:
            try:
                kind, body = frames.split_frame(self._unread)
            except InputError:
                self.end_session()
                return
            would_overtake = self._blocked and kind in (frames.PACKETS, frames.STREAM, frames.LEASE)
            self._stalled = would_overtake or self._shared.has_given_python_enough(self._number)
            if self._stalled or body is None:
                break
            del self._unread[: frames.HEADER.size + len(body)]
            self._take_frame(kind, body)
            answers |= kind == frames.PROBE or (may_volunteer and kind != frames.ALIVE)
        self._set_interest()
        if answers:
            self._write_frame(frames.ALIVE, b"")

    def _take_frame(self, kind: int, body: bytes) -> None:
        if kind == frames.PACKETS:
            self._received_packet_bytes = _mean_size(self._received_packet_bytes, body)
            self._inflow.level = max(self._inflow.level - len(body), 0)
            self._shared.loop.process(self._number, body)
            self._shared.moved = True
            if self.tapped:
                self._tell(Upcall.RECEIVED, body)
        elif kind == frames.MESSAGE:
            self._shared.leave_to_python(Upcall.MESSAGE, self._number, body)
            self._blocked = True
        elif kind == frames.STREAM:
            self._shared.leave_to_python(Upcall.STREAM, self._number, body)
        elif kind == frames.LEASE:
            self._shared.leave_to_python(Upcall.LEASE, self._number, body)
        elif kind == frames.ALIVE:
            self._trusted_at = self._heard_at


def _is_local(descriptor: int) -> bool:
    with socket.socket(fileno=os.dup(descriptor)) as copy:
        return copy.family == socket.AF_UNIX


def _since_last_data_s(descriptor: int) -> float:
    """Returns how long ago a TCP socket last received data, and 0 for any other socket."""
    with socket.socket(fileno=os.dup(descriptor)) as copy, contextlib.suppress(OSError):
        info = copy.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_MS.size)
        return int(_LAST_DATA_MS.unpack(info)[0]) / 1000
    return 0


def _mean_size(mean_bytes: float, records: bytes | bytearray) -> float:
    """Returns a running mean of the packets' sizes, which has taken in the first of a batch."""
    tag, packet = next(split_records(records), (NO_TAG, b""))
    if tag in (NO_TAG, MARKER):
        return mean_bytes
    return mean_bytes + (len(packet) + TAG_BYTES - mean_bytes) * (_SIZE_WEIGHT if mean_bytes else 1)


def _queue_of(backlog_bytes: float, packet_bytes: float, bytes_per_s: float) -> OutputQueue:
    if not packet_bytes:
        return OutputQueue()
    return OutputQueue(int(backlog_bytes / packet_bytes), int(backlog_bytes / bytes_per_s * 1e6))
