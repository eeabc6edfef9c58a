"""All of a node's links: opening sessions, moving the machine's output onto them, and fencing the silent.

Of two neighbours only the one with the lower name opens sessions, so two dials can never cross. The other
*knocks*: it dials, both hang up after the handshake, and the first dials back.
"""

import asyncio
import functools
import socket
import time
from collections.abc import Callable

import structlog

from tasuki.emulator.node.capacity import Capacity, TokenBucket
from tasuki.emulator.node.handshake import Handshake, listen, prepare
from tasuki.emulator.node.link import SESSION_ERRORS, Link
from tasuki.emulator.node.poller import Poller
from tasuki.fabric import Fabric
from tasuki.forwarding import NodeMachine, Outbox
from tasuki.wire.directory import Directory
from tasuki.wire.listener import Listener
from tasuki.wire.peers import Origin
from tasuki.wire.process_probe import ProcessState, ProcessStates

_CHECKS_PER_FENCE = 6
_WATCHES_PER_FENCE = 2
# A dial takes several turns of both processes, where a probe takes one.
_FENCES_PER_DIAL = 3
# With no word of it, a silent neighbour of a full machine most likely waits for a core too.
_FENCES_WHEN_FULL = 4
# Its own machine says that it only waits for a core. Or else it spins, so even this dead interval must end.
_FENCES_WHEN_WORKING = 60
MOST_STRANGERS = 512  # Neighbours on other machines are among them, and all may dial at once.
_SHORTEST_WAIT_S = 0.001

_log = structlog.get_logger()


class Links:
    def __init__(
        self,
        name: str,
        fabric: Fabric,
        directory: Directory,
        machine: NodeMachine,
        poller: Poller,
        *,
        pump: Callable[[], None],
        fence_s: float,
        catch_up_s: float,
    ) -> None:
        """`pump` is called after events that did not come through the poller."""
        self.in_service = True
        self.by_neighbour: dict[str, Link] = {}
        self._name, self._machine, self._poller, self._pump = name, machine, poller, pump
        self._fence_s, self._catch_up_s = fence_s, catch_up_s
        self._loop = asyncio.get_running_loop()
        self._process_states = ProcessStates(directory)
        self.add_links(fabric, directory)
        self._dials: dict[str, asyncio.Task[None]] = {}
        self._asked: set[Link] = set()
        self._next_check: asyncio.TimerHandle | None = None
        self._next_watch: asyncio.TimerHandle | None = None
        self._next_credit: asyncio.TimerHandle | None = None
        sockets = listen(directory.nodes[name].link)
        self._listener = Listener(sockets, self._answer, most_strangers=MOST_STRANGERS)

    def add_links(self, fabric: Fabric, directory: Directory) -> None:
        self._handshake = Handshake(self._name, fabric.neighbours[self._name], directory)
        self._process_states.directory = directory
        for neighbour in fabric.neighbours[self._name]:
            if neighbour not in self.by_neighbour:
                mbps = fabric.capacity_mbps.get((self._name, neighbour))
                capacity = (
                    Capacity() if mbps is None else TokenBucket(mbps, self._catch_up_s, time.monotonic())
                )
                link = Link(neighbour, self._machine, self._poller, capacity, self._fence_s)
                self.by_neighbour[neighbour] = link

    def close(self) -> None:
        self._listener.close()
        self._process_states.close()
        for pending in (self._next_check, self._next_watch, self._next_credit):
            if pending:
                pending.cancel()
        for neighbour in self.by_neighbour:
            self.hang_up(neighbour)

    def hang_up(self, neighbour: str) -> None:
        """Closes the link, and leaves the machine alone."""
        if dial := self._dials.pop(neighbour, None):
            dial.cancel()
        self.by_neighbour[neighbour].end()

    def flush(self) -> None:
        if self._machine.waiting:
            now = time.monotonic()
            for neighbour, outbox in list(self._machine.waiting.items()):
                self._flush(self.by_neighbour[neighbour], outbox, now)
        if self._asked:
            self._asked = {link for link in self._asked if link.silent_s is not None}
            if self._asked and not self._next_check:
                self._next_check = self._loop.call_later(self._fence_s / _CHECKS_PER_FENCE, self._check)
            elif not self._asked and self._next_check:
                self._next_check.cancel()
                self._next_check = None
        if not self._next_watch and self._machine.awaited:
            self._next_watch = self._loop.call_later(self._fence_s / _WATCHES_PER_FENCE, self._watch)

    def _flush(self, link: Link, outbox: Outbox, now: float) -> None:
        if link.session is None:
            self._dial(link)
            return
        try:
            wait_s = link.flush(link.session, outbox, now)
        except SESSION_ERRORS as error:
            self._fail(link, error)
            return
        if wait_s and not self._next_credit:
            self._next_credit = self._loop.call_later(max(wait_s, _SHORTEST_WAIT_S), self._on_credit)
        if link.silent_s is not None:
            self._asked.add(link)

    def _on_credit(self) -> None:
        self._next_credit = None
        self._pump()

    def _serve(self, link: Link, session: socket.socket, events: int, now: float) -> bool:
        try:
            return link.serve(session, events, now)
        except SESSION_ERRORS as error:
            self._fail(link, error)
            return False

    def _fail(self, link: Link, reason: object) -> None:
        _log.debug("session ended", neighbour=link.neighbour, reason=str(reason))
        self.hang_up(link.neighbour)
        self._machine.end_session(link.neighbour)

    # Fencing

    def _watch(self) -> None:
        """Probes the idle links whose silence matters. One end's probe serves both."""
        self._next_watch = None
        lately = time.monotonic() - self._fence_s / _WATCHES_PER_FENCE / 2
        for neighbour in self._machine.awaited:
            link = self.by_neighbour[neighbour]
            if link.session and link.heard_at < lately:
                self._probe(link, link.session)
        self._pump()

    def _check(self) -> None:
        """Silence is counted in checks, not read off the clock: a process that was not running made none."""
        self._next_check = None
        check_s = self._fence_s / _CHECKS_PER_FENCE
        for link in list(self._asked):
            if link.silent_s is not None:
                link.silent_s += check_s
                if link.silent_s + check_s / 2 > self._fence_s * self._dead_interval(link):
                    self._fence(link)
        self._pump()

    def _dead_interval(self, link: Link) -> int:
        """In fence times."""
        process_state = self._process_states.of(link.neighbour)
        if process_state is ProcessState.WORKING:
            return _FENCES_WHEN_WORKING
        full = process_state is ProcessState.UNKNOWN and self._poller.pace.is_machine_full(time.monotonic())
        return (_FENCES_WHEN_FULL if full else 1) * (1 if link.session else _FENCES_PER_DIAL)

    def _fence(self, link: Link) -> None:
        self._poller.poll()  # The answer may be waiting.
        if link.silent_s:
            _log.warning("fenced a silent neighbour", neighbour=link.neighbour)
            self._fail(link, "silence")

    def _probe(self, link: Link, session: socket.socket) -> None:
        try:
            link.probe(session, time.monotonic())
        except SESSION_ERRORS as error:
            self._fail(link, error)
        self._asked.add(link)

    # Opening sessions

    def _dial(self, link: Link) -> None:
        if link.neighbour not in self._dials:
            link.silent_s = 0
            self._dials[link.neighbour] = self._loop.create_task(self._keep_dialling(link))
            self._asked.add(link)

    async def _keep_dialling(self, link: Link) -> None:
        while link.session is None:
            queued = self._queued(link)
            try:
                connection = await self._handshake.dial(link.neighbour)
            except OSError as error:
                # A failure says nothing about a generation that was installed after the dial began.
                if self._queued(link) > queued:
                    continue
                self._fail(link, error)
                break
            if self._name < link.neighbour:
                self._begin(link, connection)
            else:
                connection.close()
                await asyncio.sleep(self._fence_s / _CHECKS_PER_FENCE)
        self._pump()

    def _queued(self, link: Link) -> int:
        outbox = self._machine.waiting.get(link.neighbour)
        return len(outbox.items) if outbox else 0

    async def _answer(self, connection: socket.socket, _origin: Origin) -> None:
        with connection:
            if not self.in_service:
                return
            link = self.by_neighbour[await self._handshake.answer(connection)]
            if not self.in_service:
                return
            if link.neighbour < self._name:
                self._begin(link, socket.socket(fileno=connection.detach()))
            elif link.session:
                self._probe(link, link.session)  # If the session is stale, a later knock finds it gone.
            else:
                self._dial(link)
        self._pump()

    def _begin(self, link: Link, session: socket.socket) -> None:
        if link.session:
            self._fail(link, "the neighbour opened another session")
        self.hang_up(link.neighbour)
        session.setblocking(False)
        prepare(session)
        link.begin(session)
        self._poller.add(session.fileno(), functools.partial(self._serve, link, session))
