"""All of a node's links: opens sessions, sends the machine's output, and fences silent neighbours.

Of two neighbours only the one with the lower name opens sessions, so two dials can never cross. The other
*knocks*: it dials, both hang up after the handshake, and the first dials back.
"""

import asyncio
import socket
import time
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from functools import partial
from itertools import groupby

import structlog

from tasuki.emulator.datapath import Datapath, Upcall, frames
from tasuki.emulator.node.capacity import capacity_of
from tasuki.emulator.node.challenges import LOOK_EVERY_S, Challenges
from tasuki.emulator.node.greeting import Greeting
from tasuki.emulator.node.handshake import Handshake, listen, prepare
from tasuki.emulator.node.link import NodeLink
from tasuki.emulator.node.load import MachineLoad
from tasuki.emulator.node.overload import send_notices
from tasuki.errors import InputError
from tasuki.fabric import Cabling
from tasuki.forwarding import Message, NodeMachine
from tasuki.forwarding.messages import Goodbye
from tasuki.net import tcp
from tasuki.wire.directory import Directory
from tasuki.wire.listener import Listener
from tasuki.wire.peers import Origin
from tasuki.wire.process_probe import ProcessState, ProcessStates

_CHECKS_PER_FENCE = 6
# A dial takes several turns of both processes, where a probe takes one.
_FENCES_PER_DIAL = 3
# With no word of it, a silent neighbour of a full machine most likely waits for a core too.
_FENCES_WHEN_FULL = 4
# A full machine may lose a SYN, which is sent again after 1 s.
_FENCES_FOR_A_SECOND_SYN = 2
# Its own machine says that it only waits for a core. Or else it spins, so even this dead interval must end.
_FENCES_WHEN_WORKING = 60
# Another machine, or the network to it, is only busy. TCP tries five times in this time.
_FENCES_WHEN_BUSY = 8
MOST_STRANGERS = 512  # Neighbours on other machines are among them, and all may dial at once.

_log = structlog.get_logger()


class NodeLinks:
    """Methods need the datapath's lock. Timers and tasks take it with `turn`."""

    def __init__(
        self,
        name: str,
        cabling: Cabling,
        directory: Directory,
        machine: NodeMachine,
        datapath: Datapath,
        *,
        turn: Callable[[], AbstractContextManager[None]],
        load: MachineLoad,
        fence_s: float,
        catch_up_s: float,
    ) -> None:
        self.in_service = True
        self.by_neighbour: dict[str, NodeLink] = {}
        self._by_number: dict[int, NodeLink] = {}
        self._name, self._machine, self._datapath = name, machine, datapath
        self._turn, self._load = turn, load
        self._fence_s, self._catch_up_s = fence_s, catch_up_s
        self._loop = asyncio.get_running_loop()
        self._process_states = ProcessStates(directory)
        self._directory = directory
        if directory.shared_rings:
            datapath.share_rings()
        self.recable(cabling, set())
        self._dials: dict[str, asyncio.Task[None]] = {}
        # How much waited for a neighbour with no session, at the end of the last turn.
        self._waiting_bytes: dict[str, int] = {}
        # The neighbours whose kernel has not answered the present dial.
        self._unconnected: set[str] = set()
        self._watched: frozenset[str] = frozenset()
        # For how many checks this process has watched a probe or a dial go unanswered.
        self._silent_checks: dict[NodeLink, int] = {}
        self._greetings: dict[NodeLink, Greeting] = {}
        self._next_check: asyncio.TimerHandle | None = None
        self._challenges = Challenges(name, directory.keyring)
        self._next_look: asyncio.TimerHandle | None = None
        sockets = listen(directory.nodes[name].link)
        self._listener = Listener(sockets, self._answer, most_strangers=MOST_STRANGERS)

    def recable(self, cabling: Cabling, moved: set[str]) -> None:
        """Takes on new links and speeds. A link that has gone is empty by now, and takes no new session."""
        self._handshake = Handshake(self._name, cabling.mbps, self._directory)
        for neighbour, mbps in cabling.mbps.items():
            capacity = capacity_of(mbps, self._catch_up_s)
            if link := self.by_neighbour.get(neighbour):
                link.resize(capacity)
                if link.session and neighbour in moved:
                    self._fail(link, "the neighbour has moved to another machine")
            else:
                link = NodeLink(neighbour, self._machine, self._datapath, capacity)
                self.by_neighbour[neighbour] = self._by_number[link.number] = link

    def close(self) -> None:
        self._listener.close()
        self._process_states.close()
        for pending in (self._next_check, self._next_look):
            if pending:
                pending.cancel()
        for neighbour in self.by_neighbour:
            self.hang_up(neighbour)

    def say_goodbye(self) -> bool:
        """Takes no new session. Says whether each neighbour has answered, and so has sent its last packet."""
        self.in_service = False
        links = [link for link in self.by_neighbour.values() if link.session]
        for link in links:
            link.say_goodbye()
        return all(link.has_heard_goodbye for link in links)

    def hang_up(self, neighbour: str) -> None:
        """Closes the link, and leaves the machine alone."""
        if dial := self._dials.pop(neighbour, None):
            dial.cancel()
        link = self.by_neighbour[neighbour]
        link.end()
        self._challenges.forget(link)
        self._end_silence(link)

    def backlogs(self) -> dict[str, tuple[int, int]]:
        """Returns, by neighbour, how many bytes of its session are unread, and how many have been read."""
        return {name: link.backlog() for name, link in self.by_neighbour.items()}

    # From the datapath

    def receive(self, number: int, bodies: Iterable[bytes]) -> None:
        """Takes the `MESSAGE` upcalls that a link has had in a row."""
        if (link := self._by_number[number]).session:
            self._receive(link, frames.decode_message, bodies)

    def handle(self, kind: int, number: int, body: bytes) -> None:
        """Takes any other upcall about a link."""
        link = self._by_number[number]
        if kind == Upcall.SHED:
            self._machine.count_excess(link.neighbour, body)
        elif kind in (Upcall.SENT, Upcall.RECEIVED):
            link.show(body, sent=kind == Upcall.SENT)
        elif link.session is None:
            return  # An earlier upcall of the same list has ended it.
        elif kind == Upcall.STREAM:
            self._receive(link, frames.decode_stream, [body])
        elif kind == Upcall.LEASE:
            self._receive(link, frames.decode_lease, [body])
        elif kind == Upcall.ENDED:
            self._fail(link, "the neighbour ended the session, or garbled it")
        elif kind == Upcall.SILENT:
            self._silent_checks[link] = 1
            self._dead_interval(link)  # This asks the neighbour's machine, which needs time to answer.
        elif kind == Upcall.HEARD:
            self._end_silence(link)
            self._machine.suspect(link.neighbour, is_suspect=False)

    def _receive(
        self,
        link: NodeLink,
        decode: Callable[[bytes], Message | frames.SessionMessage],
        bodies: Iterable[bytes],
    ) -> None:
        messages: list[Message] = []
        try:
            for body, repeats in groupby(bodies):
                if isinstance(message := decode(body), frames.SessionMessage):
                    self._machine.receive(link.neighbour, *messages)
                    messages.clear()
                    self._hear_of_session(link, message)
                else:
                    messages += [message] * len(list(repeats))
            self._machine.receive(link.neighbour, *messages)
        except InputError as error:
            self._fail(link, error)

    def _hear_of_session(self, link: NodeLink, message: frames.SessionMessage) -> None:
        if isinstance(message, Goodbye):
            link.has_heard_goodbye = True
            link.say_goodbye()
        else:
            self._challenges.hear(link, message)

    def _fail(self, link: NodeLink, reason: object) -> None:
        _log.debug("session ended", neighbour=link.neighbour, reason=str(reason))
        self.hang_up(link.neighbour)
        self._machine.end_session(link.neighbour)

    # From the machine

    def flush(self) -> None:
        """Sends what the outboxes hold, as far as it may go. Dials and limits senders for the rest."""
        if self._datapath.flush():
            self._machine.note_sent()
        for neighbour in self._machine.waiting:
            if (link := self.by_neighbour[neighbour]).session is None:
                self._dial(link)
            for deployment, severity, stood_s in link.bound(time.monotonic()):
                send_notices(self._directory, self._machine.routes_of(deployment), stood_s, severity)
        self._follow_awaited()
        if self._silent_checks and not self._next_check:
            self._next_check = self._loop.call_later(self._fence_s / _CHECKS_PER_FENCE, self._check)

    # Fencing

    def _follow_awaited(self) -> None:
        """Has the datapath probe the idle links whose silence matters."""
        if (awaited := self._machine.awaited) is self._watched:
            return
        for neighbour in awaited ^ self._watched:
            link = self.by_neighbour[neighbour]
            link.watched = neighbour in awaited
            link.update_attention()
        self._watched = awaited

    def _check(self) -> None:
        """Silence is counted in checks, not read off the clock: a process that was not running made none."""
        with self._turn():
            self._datapath.poll()  # An answer may be waiting for a thread that has had no core.
        with self._turn():
            self._next_check = None
            for link in list(self._silent_checks):
                self._silent_checks[link] += 1
                if link.is_remote and link not in self._greetings:
                    self._greetings[link] = Greeting(self._handshake, link.neighbour)
                fence_checks = _CHECKS_PER_FENCE * self._dead_interval(link)
                if self._silent_checks[link] >= fence_checks:
                    if link.session:  # A dial to a lost machine fails every second while it is away.
                        _log.warning("fenced a silent neighbour", neighbour=link.neighbour)
                    link.announce_fence()
                    self._fail(link, "silence")
                elif link.session and 3 * self._silent_checks[link] >= fence_checks:
                    self._machine.suspect(link.neighbour, is_suspect=True)

    def _end_silence(self, link: NodeLink) -> None:
        self._silent_checks.pop(link, None)
        if greeting := self._greetings.pop(link, None):
            greeting.cancel()

    def _dead_interval(self, link: NodeLink) -> int:
        """Returns how long a link's neighbour may be silent, in fence times."""
        process_state = self._process_states.of(link.neighbour)
        # However busy its process is, its kernel would answer.
        is_unacknowledged = link.session and tcp.is_unacknowledged(link.session)
        if process_state is ProcessState.WORKING and not is_unacknowledged:
            return _FENCES_WHEN_WORKING
        if link.is_remote and self._is_only_busy(link, process_state):
            return _FENCES_WHEN_BUSY
        if is_unacknowledged:
            return 1
        full = process_state is ProcessState.UNKNOWN and self._load.is_full(time.monotonic())
        # A kernel accepts a connection with no turn of its process, so that takes no longer than a probe.
        if not link.session and link.neighbour in self._unconnected:
            return _FENCES_FOR_A_SECOND_SYN if full else 1
        return (_FENCES_WHEN_FULL if full else 1) * (1 if link.session else _FENCES_PER_DIAL)

    def _is_only_busy(self, link: NodeLink, process_state: ProcessState) -> bool:
        """Says whether a neighbour on another machine is in reach, and nothing shows it stopped or hung."""
        if process_state >= ProcessState.STOPPED:
            return False
        if self._process_states.is_behind_congestion(link.neighbour):
            return True
        greeting = self._greetings.get(link)
        if greeting is None or not greeting.has_reached_the_kernel:
            return False
        # A supervisor that is silent while its kernel answers is short of a core, as its nodes will be.
        is_asleep = process_state is ProcessState.UNKNOWN and self._process_states.has_answered(
            link.neighbour
        )
        return greeting.has_reached_the_process or not is_asleep

    def follow_secrets(self) -> None:
        """Ends the sessions of neighbours that prove no new secret once the old one has ended."""
        if self._next_look:
            self._next_look.cancel()
        self._next_look = self._loop.call_later(LOOK_EVERY_S, self.follow_secrets)
        if self._challenges.are_due():
            with self._turn():
                for link in self._challenges.look(self.by_neighbour.values()):
                    _log.warning("a neighbour did not prove the new secret", neighbour=link.neighbour)
                    link.announce_fence()
                    self._fail(link, "no proof")

    # Opening sessions

    def _dial(self, link: NodeLink) -> None:
        self._waiting_bytes[link.neighbour] = sum(self._machine.waiting_bytes(link.neighbour).values())
        if link.neighbour not in self._dials:
            self._silent_checks[link] = 0
            self._unconnected.add(link.neighbour)
            self._dials[link.neighbour] = self._loop.create_task(self._keep_dialling(link))

    async def _keep_dialling(self, link: NodeLink) -> None:
        on_connect = partial(self._unconnected.discard, link.neighbour)
        while link.session is None:
            queued = self._waiting_bytes[link.neighbour]
            try:
                connection = await self._handshake.dial(link.neighbour, on_connect)
            except OSError as error:
                # A failure says nothing about a generation that was installed after the dial began.
                if self._waiting_bytes[link.neighbour] > queued:
                    continue
                with self._turn():
                    self._fail(link, error)
                return
            if self._name < link.neighbour:
                with self._turn():
                    self._begin(link, connection)
                return
            connection.close()
            await asyncio.sleep(self._fence_s / _CHECKS_PER_FENCE)

    async def _answer(self, connection: socket.socket, _origin: Origin) -> None:
        with connection:
            if not self.in_service:
                return
            link = self.by_neighbour[await self._handshake.answer(connection)]
            if not self.in_service:
                return
            with self._turn():
                if link.neighbour < self._name:
                    self._begin(link, socket.socket(fileno=connection.detach()))
                elif link.session:
                    self._datapath.probe(link.number)  # If the session is stale, a later knock finds it gone.
                else:
                    self._dial(link)

    def _begin(self, link: NodeLink, session: socket.socket) -> None:
        if link.session:
            self._fail(link, "the neighbour opened another session")
        self.hang_up(link.neighbour)
        session.setblocking(False)
        prepare(session)
        link.begin(session)
        if not self._next_look:  # Until its first session, a node has no reason to wake for secrets.
            self._next_look = self._loop.call_later(LOOK_EVERY_S, self.follow_secrets)
