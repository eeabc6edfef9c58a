"""The sessions of a stock switch's agent. It has no thread: all its work is done in the node's turns.

A rack's session carries packets and messages, as it does to an emulated switch. Between two stock switches
only the messages use the session, and packets use the cable. Two rules put them in order again.

- A message waits for the packets before it. Its sender puts a numbered *marker* on the cable, and a probe
  with that number in the session. The receiver reads no further until that marker, or a later one, has come.
  So an answered probe also shows that the cable works.
- A packet that no rule expects waits for the messages before it, which have all been handled once the
  session waits for a later marker.

About once a second, a probe also carries its link's tally (see `tallies.py`), ahead of its number.

A marker can be lost, so its sender repeats an unanswered probe, once its own switch has sent the last marker.
If probes keep coming and their markers do not, the cable is cut, and the receiver ends the session. The
sender cannot tell: it sees only silence, and is patient for as long as the other agent's process is working.
"""

import asyncio
import contextlib
import math
import os
import secrets
import select
import time
from dataclasses import dataclass, field

import structlog

from tasuki.emulator.datapath import Upcall, frames
from tasuki.emulator.datapath.interface import SwitchDatapath
from tasuki.errors import InputError
from tasuki.forwarding import TICK_S, Message, PacketBatch
from tasuki.forwarding.machine.outboxes import PlainOutboxes
from tasuki.forwarding.messages import Bind, InBand, LeaseProbe, Ping, Pong, Rebind
from tasuki.forwarding.packets import split_records
from tasuki.stock import HEADER_BYTES, FrameKind, LinkHeader, SwitchOrder
from tasuki.stock_agent.loop import StockLoop
from tasuki.stock_agent.switch import DrivenSwitch

_COUNT_EVERY_S, _AUDIT_EVERY_S = 0.25, 1.0
_LONGEST_PROBE_GAP_S = 0.4
_MOST_MISSED_MARKERS = 5
_FADING = 0.95
"""What is left of a slow answer's weight with each later one."""
_MARKERS, _NUMBER_BYTES = 1 << 32, 4
_NEAR = 1 << 20
"""An agent's markers start at a random number, so those of an earlier process are not this near."""
_MOST_UNSENT_BYTES = _MOST_READ_BYTES = 1 << 20
_BYTES_IN_A_TURN = 2048
"""Of a backlog, for each link to a switch. Each packet takes a call, and probes cannot wait for all."""
_BEHIND_A_MARKER = InBand | Bind | Rebind | Ping | Pong | LeaseProbe
"""The messages that follow packets, and those that show a link to be alive."""
_UPCALLS = {frames.MESSAGE: Upcall.MESSAGE, frames.STREAM: Upcall.STREAM, frames.LEASE: Upcall.LEASE}

log = structlog.get_logger()


@dataclass(slots=True)
class _SocketSession:
    socket: int
    unread: bytearray = field(default_factory=bytearray)
    unsent: bytearray = field(default_factory=bytearray)
    read_bytes: int = 0
    sent_bytes: int = 0
    emptied_s: float = 0
    last_marker: int | None = None
    last_probe: int = 0
    probed_s: float | None = None
    """Since when it has waited for an answer."""
    slowest_answer_s: float = 0
    """The longest recent wait for an answer."""
    probe_gap_s: float = TICK_S
    probe_again_s: float = math.inf
    awaited_since_s: float | None = None
    """Since when it has waited for the marker of the neighbour's next probe."""
    missed_markers: int = 0
    """In how many ticks since the last marker the neighbour has sent more, while one was awaited."""
    read_bytes_at_tick: int = 0
    is_silent: bool = False
    is_stopped: bool = False
    awaits_room: bool = False
    has_ended: bool = False
    has_fenced_us: bool = False

    @property
    def is_full(self) -> bool:
        return len(self.unsent) >= _MOST_UNSENT_BYTES

    @property
    def ends_with_a_fence(self) -> bool:
        """A tenant's packet may end with the same bytes, so the fence must begin where a frame would."""
        if not self.unread.endswith(frames.FENCED):
            return False
        at, fence_at = 0, len(self.unread) - len(frames.FENCED)
        while at < fence_at:
            at += frames.HEADER.size + frames.HEADER.unpack_from(self.unread, at)[1]
        return at == fence_at

    def has_seen(self, marker: int) -> bool:
        return self.last_marker is not None and (self.last_marker - marker) % _MARKERS < _NEAR


class _SmallPieces(PlainOutboxes):
    def put_packets(self, link: int, batch: PacketBatch, /) -> None:
        for piece in batch.pieces(self._loop, _BYTES_IN_A_TURN):
            super().put_packets(link, piece)


class StockDatapath(SwitchDatapath):
    """A link's speed is whatever the lab gives it."""

    def __init__(self, switch: DrivenSwitch, loop: StockLoop, bell: int, fence_s: float) -> None:
        self._switch, self._loop, self._bell, self._fence_s = switch, loop, bell, fence_s
        self.outboxes = _SmallPieces(loop)
        loop.backlogged_links = self.outboxes.waiting
        self._events = asyncio.get_running_loop()
        self._sessions: dict[int, _SocketSession] = {}
        self._watched: set[int] = set()
        self._upcalls: list[tuple[int, int, bytes]] = []
        self._marker = secrets.randbelow(_MARKERS)
        self._counted_s = self._audited_s = 0.0
        self._next_tick = self._events.call_later(TICK_S, self._tick)
        # uvloop would stop watching a socket that is reset, and tell nobody.
        self._sockets = select.epoll()
        self._sockets.register(switch.fileno(), select.EPOLLIN)
        self._events.add_reader(self._sockets.fileno(), self.poll)

    def doorbell(self) -> int:
        return self._bell

    def stop(self) -> None:
        self._next_tick.cancel()
        self._events.remove_reader(self._sockets.fileno())

    def lock(self) -> None:
        self._loop.begin_turn()
        self._loop.collect()

    def unlock(self, _wake_on: int, /) -> None:
        self._loop.end_turn()
        self._switch.send()
        if self._loop.outlets or self._loop.has_moved:
            self._ring()

    def take_upcalls(self) -> list[tuple[int, int, bytes]]:
        for link in self._loop.arrivals.keys() - self._sessions.keys():
            self._discard_arrivals(link)
        for link, session in self._sessions.items():
            try:
                is_held_up = self._serve(link, session)
            except InputError:
                session.has_ended, is_held_up = True, False
            if session.has_ended and not is_held_up:
                session.unread.clear()
                self._upcalls.append((Upcall.ENDED, link, b""))
        if self._loop.has_moved:
            self._loop.has_moved = False
            self._upcalls.append((Upcall.MOVED, self._loop.has_dropped, b""))
        upcalls, self._upcalls = self._upcalls, []
        return upcalls

    def poll(self) -> None:
        ready = dict(self._sockets.poll(0))
        if self._switch.fileno() in ready:
            self._switch.exchange()
        for session in self._sessions.values():
            if session.socket in ready:
                self._read(session)
                self._send(session)
                self._ring()

    def is_behind(self) -> bool:
        return False

    # Links

    def add_link(
        self, _link: int, _bytes_per_s: float, _depth_bytes: float, _reserve_bytes: float, /
    ) -> None:
        """No link is paced."""

    def set_session(self, link: int, socket: int, /) -> None:
        if ended := self._sessions.pop(link, None):
            self._sockets.unregister(ended.socket)
            self._loop.set_usable(link, False)
            self._loop.settle()
        self._discard_arrivals(link)
        self._loop.tallies.pop(link, None)
        if socket >= 0:
            self._sessions[link] = _SocketSession(socket)
            self._sockets.register(socket, select.EPOLLIN)
            self._loop.set_usable(link, True)

    def set_attention(self, link: int, watched: bool, _tapped: bool, /) -> None:
        self._watched = self._watched | {link} if watched else self._watched - {link}

    def stop_sending(self, link: int, /) -> None:
        self._sessions[link].is_stopped = True
        self._loop.set_usable(link, False)

    def spare_bytes(self, _link: int, /) -> float:
        return math.inf

    def link_state(self, link: int, /) -> tuple[int, float, bool, float]:
        session = self._sessions.get(link)
        return (session.sent_bytes, 0, session.is_full, session.emptied_s) if session else (0, 0, False, 0)

    def backlog(self, link: int, /) -> tuple[int, int]:
        session = self._sessions.get(link)
        return (len(session.unread), session.read_bytes - len(session.unread)) if session else (0, 0)

    def share_rings(self) -> None:
        """It offers no ring, so its racks send their packets in the session."""

    def write(self, link: int, data: bytes, _charged_bytes: float, /) -> None:
        session = self._sessions[link]
        if link in self._loop.ports and data != frames.FENCED:
            self._probe(link, session)
        session.unsent += data
        self._send(session)

    def flush(self) -> bool:
        """Packets wait while their neighbour is silent."""
        has_sent = False
        for link in self.outboxes.waiting.keys() & self._sessions.keys():
            session, is_cabled = self._sessions[link], link in self._loop.ports
            if session.is_stopped or (session.is_full and not is_cabled):
                continue
            credit_bytes = 0 if session.is_silent else _BYTES_IN_A_TURN if is_cabled else math.inf
            items = self.outboxes.take(link, credit_bytes, math.inf)
            if is_cabled:
                self._write_to_a_switch(link, session, items)
            else:
                session.unsent += frames.encode(items)[0]
            self._send(session)
            if link not in self.outboxes.waiting:
                session.emptied_s = time.monotonic()
            elif credit_bytes:
                self._ring()
            if any(isinstance(item, PacketBatch) for item in items):
                self._loop.busy_links.add(link)
                has_sent = True
        return has_sent

    def _write_to_a_switch(
        self, link: int, session: _SocketSession, items: list[PacketBatch | Message]
    ) -> None:
        is_marked = False
        for item in items:
            if isinstance(item, PacketBatch):
                for _, frame in split_records(item.records):
                    self._switch.inject(header := LinkHeader.of(frame), frame[HEADER_BYTES:])
                    self._loop.tallies[link].count_sent(header.generation, 1)
                is_marked = False
                continue
            if isinstance(item, _BEHIND_A_MARKER) and not is_marked:
                self._probe(link, session)
                is_marked = True
            session.unsent += frames.encode([item])[0]

    def probe(self, link: int, /) -> None:
        if session := self._sessions.get(link):
            self._probe(link, session)
            self._send(session)

    def _probe(self, link: int, session: _SocketSession, tally: bytes = b"") -> None:
        session.probed_s = session.probed_s or time.monotonic()
        if (port := self._loop.ports.get(link)) is None:
            session.unsent += frames.PROBE_FRAME
            return
        session.probe_again_s = min(session.probe_again_s, time.monotonic() + session.probe_gap_s)
        self._marker = session.last_probe = (self._marker + 1) % _MARKERS
        self._switch.order(
            LinkHeader(revision=self._marker, kind=FrameKind.MARKER, order=SwitchOrder.SEND, port=port)
        )
        body = tally + self._marker.to_bytes(_NUMBER_BYTES)
        session.unsent += frames.HEADER.pack(frames.PROBE, len(body)) + body

    # Sockets

    def _ring(self) -> None:
        os.eventfd_write(self._bell, 1)

    def _read(self, session: _SocketSession) -> None:
        try:
            data = os.read(session.socket, _MOST_READ_BYTES)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        session.unread += data
        session.read_bytes += len(data)
        session.has_ended |= not data
        if session.ends_with_a_fence:  # Later packets have taken a backup, so what is unread would be late.
            session.has_ended = session.has_fenced_us = True
            session.unread.clear()

    def _send(self, session: _SocketSession) -> None:
        """A session that has died is found so when it is read."""
        with contextlib.suppress(OSError):
            size_bytes = os.write(session.socket, session.unsent) if session.unsent else 0
            session.sent_bytes += size_bytes
            del session.unsent[:size_bytes]
        if session.awaits_room != bool(session.unsent):
            session.awaits_room = bool(session.unsent)
            self._sockets.modify(session.socket, select.EPOLLIN | select.EPOLLOUT * session.awaits_room)

    # What neighbours send

    def _serve(self, link: int, session: _SocketSession) -> bool:
        """Go as far as the session can. Say whether it waits for the machine to handle a message."""
        has_message, is_cabled = False, link in self._loop.ports
        if session.has_fenced_us:
            return False
        self._take_arrivals(link, session)
        while len(session.unread) >= frames.HEADER.size:
            kind, body = frames.split_frame(session.unread)
            if body is None or (has_message and kind not in _UPCALLS):
                break
            number = body[-_NUMBER_BYTES:]
            if kind == frames.PROBE and is_cabled and not self._await(link, session, int.from_bytes(number)):
                break
            del session.unread[: frames.HEADER.size + len(body)]
            if kind == frames.ALIVE or not is_cabled:
                self._hear(
                    link, session, is_answer=not is_cabled or int.from_bytes(number) == session.last_probe
                )
            if kind == frames.PROBE:
                session.unsent += frames.HEADER.pack(frames.ALIVE, len(number)) + number
                self._send(session)
                if tally := body[:-_NUMBER_BYTES]:
                    self._loop.audit_link(link, tally)
            elif kind == frames.PACKETS:
                self._loop.process(link, body)
            elif kind != frames.ALIVE:
                self._loop.settle()
                self._upcalls.append((_UPCALLS[kind], link, body))
                has_message = True
        return has_message

    def _take_arrivals(self, link: int, session: _SocketSession) -> None:
        arrivals = self._loop.arrivals[link]
        while arrivals and (
            arrivals[0][0].kind != FrameKind.DATA or self._loop.expects(link, arrivals[0][0])
        ):
            if arrivals[0][0].kind == FrameKind.MARKER:
                session.last_marker, session.missed_markers = arrivals[0][0].revision, 0
            self._loop.take_arrival(link)

    def _await(self, link: int, session: _SocketSession, marker: int) -> bool:
        """Say whether a marker has come. A packet ahead of it that no rule expects by now is dropped."""
        while not session.has_seen(marker) and self._loop.arrivals[link]:
            if self._loop.arrivals[link][0][0].kind == FrameKind.DATA:
                self._loop.take_arrival(link)
            self._take_arrivals(link, session)
        if session.has_seen(marker):
            session.awaited_since_s = None
            return True
        session.awaited_since_s = session.awaited_since_s or time.monotonic()
        return False

    def _discard_arrivals(self, link: int) -> None:
        while self._loop.arrivals[link]:
            self._loop.take_arrival(link, is_discarded=True)

    def _hear(self, link: int, session: _SocketSession, *, is_answer: bool) -> None:
        """Until the last probe `is_answer`ed, its marker may be lost, and the messages behind it held up."""
        if session.probed_s:
            waited_s = time.monotonic() - session.probed_s
            session.slowest_answer_s = max(waited_s, _FADING * session.slowest_answer_s)
        session.probed_s = None if is_answer else time.monotonic()
        if is_answer:
            session.probe_gap_s = TICK_S
        session.probe_again_s = math.inf if is_answer else time.monotonic() + session.probe_gap_s
        if session.is_silent:
            session.is_silent = False
            self._loop.set_silent(link, False)
            self._upcalls.append((Upcall.HEARD, link, b""))

    # Time

    def _tick(self) -> None:
        self._next_tick = self._events.call_later(TICK_S, self._tick)
        now_s = time.monotonic()
        self._probe_again(now_s)
        for link, session in self._sessions.items():
            # A silent link's packets go by the agent, which a machine that answers late has no time for.
            patience_s = min(max(self._fence_s / 6, 3 * session.slowest_answer_s), self._fence_s)
            if now_s > (session.probed_s or now_s) + patience_s and not session.is_silent:
                session.is_silent = True
                self._loop.set_silent(link, True)
                self._upcalls.append((Upcall.SILENT, link, b""))
            self._end_if_cut(link, session, now_s)
        self._fetch(now_s)
        self._switch.send()
        if self._upcalls or self._loop.has_moved:
            self._ring()

    def _probe_again(self, now_s: float) -> None:
        """A late answer most often means a switch that lacks a core, and each marker adds to its work."""
        late = {link: session for link, session in self._sessions.items() if now_s > session.probe_again_s}
        if late:
            self._switch.flush([self._loop.ports[link] for link in late])
        for link, session in late.items():
            session.probe_gap_s = min(2 * session.probe_gap_s, _LONGEST_PROBE_GAP_S)
            session.probe_again_s = math.inf
            self.probe(link)

    def _end_if_cut(self, link: int, session: _SocketSession, now_s: float) -> None:
        has_more = session.read_bytes > session.read_bytes_at_tick
        session.read_bytes_at_tick = session.read_bytes
        if session.awaited_since_s is None or not has_more:
            return
        self._switch.flush(())  # A switch that is behind may still have the marker.
        session.missed_markers += 1
        if session.missed_markers >= _MOST_MISSED_MARKERS and now_s > session.awaited_since_s + self._fence_s:
            self._loop.collect()
            if not self._loop.arrivals[link]:
                log.warning("a cable loses all markers", port=self._loop.ports[link])
                session.has_ended = True
            self._ring()

    def _fetch(self, now_s: float) -> None:
        """A link that has carried packets is probed. An idle one is not, unless it is watched."""
        if now_s > self._counted_s + _COUNT_EVERY_S:
            self._counted_s = now_s
            self._loop.fetch_counts()
            if now_s > self._audited_s + _AUDIT_EVERY_S:
                self._audited_s = now_s
                self._audit()
            for link in self._watched | self._loop.busy_links:
                if self._is_answered(link):
                    self.probe(link)
            self._loop.busy_links.clear()
        for segment in self._loop.running_segments:
            segment.fetch_digests()

    def _audit(self) -> None:
        self._loop.audit_queues()
        for link, tally in self._loop.tallies.items():
            if tally.has_news and self._is_answered(link):
                self._probe(link, self._sessions[link], self._loop.tally_for(link))
                self._send(self._sessions[link])

    def _is_answered(self, link: int) -> bool:
        return link in self._sessions and self._sessions[link].probe_again_s == math.inf
