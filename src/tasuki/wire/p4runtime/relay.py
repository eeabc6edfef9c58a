"""Passes one controller's calls on to whichever orchestrator leads, and hides a change of leader from it.

A call whose outcome is unknown is made again under the same idempotency key, so it takes effect once. A
stream is opened again with its last bid, and with the election id of the last primary it knew of, so a
backup that reaches the new leader first is still a backup. Calls wait until the streams are back, since a
write from a controller that has not yet bid would be refused. Packet-outs are kept until a leader confirms
them, and are sent again to the next one. For packet-ins and digests, see `parcels`.

A leader keeps the place of a primary whose stream ends with its relay's connection, since that may have been
cut. So when a controller has really left, its relay ends the streams first, and the connection after them.
"""

import asyncio
import contextlib
import secrets
import ssl
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, MutableMapping, Sequence
from dataclasses import dataclass, field
from functools import partial

from finsy.proto import p4r
from grpclib.client import Stream
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.net.grpc_channel import CONNECTION_FAILURES, GrpcChannel
from tasuki.p4runtime.arbitration import PRIMARY_IS_AWAITED, election_id_of
from tasuki.wire.directory import Address
from tasuki.wire.p4runtime import calls, parcels, service, subscriptions
from tasuki.wire.p4runtime.calls import Call
from tasuki.wire.p4runtime.parcels import Positions
from tasuki.wire.p4runtime.service import Method
from tasuki.wire.peers import require_listener

PATIENCE_S = 30.0
"""For how long to try again: longer than it takes to elect a new leader."""
RETURN_WITHIN_S = 35.0
"""For how long a primary is waited for when a leader has failed it: a little longer than a relay tries."""
PROBE_EVERY_S = 1.0
PROBE_TIMEOUT_S = 3.0
TAKE_LEAVE_WITHIN_S = 1.0
_RETRY_AFTER_S = 0.1
_MOST_UNCONFIRMED, _MOST_UNCONFIRMED_BYTES = 1024, 512 << 10
_MOST_UNREAD_BYTES = 16 * parcels.WINDOW_BYTES
"""Bounds what no window does: answers to bids, and what earlier leaders have sent."""
_PLACES_FOR_PROBES = 8

Metadata = Mapping[str, str]

_leaving: set[asyncio.Task[None]] = set()
"""The tasks that end closed relays' streams.

They are kept here, since the event loop does not keep a task alive.
"""


class _Orchestrator:
    """A connection to an orchestrator that may be the leader.

    Probes share it with the calls, since it may fail by itself. Calls leave places on it free for them.
    """

    def __init__(self, address: Address, tls: ssl.SSLContext | None, users: Collection[int]) -> None:
        self.lost = asyncio.Event()
        self._places = asyncio.Semaphore(calls.MOST_CALLS_ON_A_CONNECTION - _PLACES_FOR_PROBES)
        self._channel = GrpcChannel(
            address.host,
            address.port,
            tls,
            codec=calls.PlainBytes(),
            details_codec=calls.PlainDetails(),
            config=calls.WINDOWS,
            largest_headers_bytes=calls.LARGEST_TRAILERS_BYTES,
            check_peer=partial(require_listener, also_trusted=users),
        )

    def close(self) -> None:
        self.lost.set()
        self._channel.close()

    @contextlib.asynccontextmanager
    async def call(self, method: Method, metadata: Metadata) -> AsyncIterator[Stream[bytes, bytes]]:
        async with self._places, self._open(method, metadata) as stream:
            yield stream

    @contextlib.asynccontextmanager
    async def _open(self, method: Method, metadata: Metadata) -> AsyncIterator[Stream[bytes, bytes]]:
        """A failure of the connection is raised as UNAVAILABLE."""
        metadata = {**metadata, calls.RELAYED: "1"}
        try:
            if self.lost.is_set():
                raise ConnectionResetError("It no longer leads.")
            request = self._channel.request(method.path, method.cardinality, bytes, bytes, metadata=metadata)
            async with request as stream:
                yield stream
        except CONNECTION_FAILURES as error:
            raise _unavailable(f"The orchestrator did not answer: {error!r}.") from error

    async def probe(self, metadata: Metadata) -> GRPCError | None:
        """Return None if the orchestrator leads and accepts the caller.

        The deployment may be missing: the leader must see a call itself, to give its copies the same answer.
        """
        try:
            async with self._until_silent(), self._open(service.CAPABILITIES, metadata) as stream:
                await stream.send_message(b"", end=True)
                await stream.recv_message()
        except TimeoutError:
            return _unavailable("The orchestrator is silent.")
        except GRPCError as error:
            return None if error.status is Status.NOT_FOUND else error
        return None

    @contextlib.asynccontextmanager
    async def _until_silent(self) -> AsyncIterator[None]:
        """Time out, but not while the calls' bytes get through. A probe or its answer may be behind them."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def check() -> None:
            nonlocal timer
            if (left_s := self._channel.busy_s + PROBE_TIMEOUT_S - time.monotonic()) > 0:
                timer = loop.call_later(left_s, check)
            else:
                timeout.reschedule(loop.time())

        async with asyncio.timeout(None) as timeout:
            timer = loop.call_later(PROBE_TIMEOUT_S, check)
            try:
                yield
            finally:
                timer.cancel()


@dataclass(eq=False, slots=True)
class _RelayedStream:
    """A controller's stream, which outlasts the relay's streams to leaders. None in a queue marks its end.

    `unconfirmed` are its latest packet-outs, and `first_unconfirmed` is how many came before them.
    `unread_bytes` is the size of the `responses`. `taken` has the positions of all parcels that the relay has
    taken. `passed_on` has the positions that it has given to the controller and has yet to acknowledge.
    """

    bid: bytes | None = None
    standing: p4r.MasterArbitrationUpdate | None = None
    is_owed_an_answer: bool = False
    primarys_id: int | None = None
    requests: asyncio.Queue[bytes | None] = field(default_factory=lambda: asyncio.Queue(1))
    responses: asyncio.Queue[tuple[Sequence[bytes], Positions]] = field(default_factory=asyncio.Queue)
    unread_bytes: int = 0
    has_read: asyncio.Event = field(default_factory=asyncio.Event)
    is_in_place: asyncio.Event = field(default_factory=asyncio.Event)
    has_ended: bool = False
    name: str = field(default_factory=lambda: secrets.token_hex(16))
    unconfirmed: deque[bytes] = field(default_factory=deque)
    unconfirmed_bytes: int = 0
    first_unconfirmed: int = 0
    answered_bids: int = 0
    has_room: asyncio.Event = field(default_factory=asyncio.Event)
    taken: MutableMapping[str, int] = field(default_factory=parcels.new_positions)
    passed_on: dict[str, int] = field(default_factory=dict)
    has_passed_on: asyncio.Event = field(default_factory=asyncio.Event)

    def is_news(self, standing: p4r.MasterArbitrationUpdate) -> bool:
        """Say whether the controller has been told otherwise.

        A leader that awaits a primary does not know the role's config, which has not changed.
        """
        if (last := self.standing) is None:
            return True
        if (standing.status.code, standing.election_id) != (last.status.code, last.election_id):
            return True
        return standing.status.message != PRIMARY_IS_AWAITED and standing.role != last.role

    def note_standing(self, standing: p4r.MasterArbitrationUpdate) -> None:
        """An id that it has never seen a primary hold may only be awaited, and must be free to lapse."""
        if self.is_news(standing):
            self.standing = standing
        self.is_owed_an_answer = False
        if standing.status.code != Status.NOT_FOUND.value and standing.status.message != PRIMARY_IS_AWAITED:
            self.primarys_id = election_id_of(standing)

    def confirm(self, next_packet: int) -> None:
        while self.unconfirmed and self.first_unconfirmed < next_packet:
            self.unconfirmed_bytes -= len(self.unconfirmed.popleft())
            self.first_unconfirmed += 1
        self.has_room.set()

    async def next_request(self) -> bytes | None:
        """Take the controller's next message, and keep it if the next leader would have to hear it."""
        await self._wait_for_room()
        if self.has_ended or (request := await self.requests.get()) is None:
            self.has_ended = True
            return None
        kind = calls.parse(p4r.StreamMessageRequest, request).WhichOneof("update")
        if kind == "arbitration":
            self.bid, self.is_owed_an_answer = request, True
        elif kind == "packet":
            self.unconfirmed.append(request)
            self.unconfirmed_bytes += len(request)
        return request

    async def pass_on(self, responses: Sequence[bytes], positions: Positions) -> None:
        while self.unread_bytes >= _MOST_UNREAD_BYTES:
            self.has_read.clear()
            await self.has_read.wait()
        self.responses.put_nowait((responses, positions))
        self.unread_bytes += parcels.held_bytes(responses)
        parcels.advance(self.taken, positions)

    async def _wait_for_room(self) -> None:
        """Wait until another packet-out can be kept. Only a leader's confirmation makes room."""
        while len(self.unconfirmed) >= _MOST_UNCONFIRMED or self.unconfirmed_bytes >= _MOST_UNCONFIRMED_BYTES:
            self.has_room.clear()
            await self.has_room.wait()


class Relay:
    """The relay for one controller's connection.

    It has its own connection to the leader, so it delays no other relay.

    Without TLS, a token goes only to this user of the machine, to root, or to one of `users`.
    """

    def __init__(
        self, orchestrators: Sequence[Address], tls: ssl.SSLContext | None, users: Collection[int] = ()
    ) -> None:
        self._addresses, self._tls, self._users = orchestrators, tls, users
        self._leader: _Orchestrator | None = None
        self._good_token: str | None = None
        self._searching = asyncio.Lock()
        self._watching: asyncio.Task[None] | None = None
        self._sessions: set[_RelayedStream] = set()
        self._has_no_sessions = asyncio.Event()
        self._streams_metadata: Metadata | None = None
        self._is_closed = False
        self.has_closed = asyncio.Event()

    def close(self) -> None:
        """Note that its controller's connection has ended, which cancels its calls.

        A call that is cancelled as its connection to the leader closes sees only the lost connection.
        """
        self._is_closed = True
        if self._leader and self._streams_metadata:
            _leaving.add(task := asyncio.create_task(self._take_leave(self._leader, self._streams_metadata)))
            task.add_done_callback(_leaving.discard)
            return
        if self._leader:
            self._lose(self._leader)
        self.has_closed.set()

    async def _take_leave(self, leader: _Orchestrator, metadata: Metadata) -> None:
        """The answer to a later call shows that the leader has read the ends of the streams."""
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TAKE_LEAVE_WITHIN_S):
                    await self._has_no_sessions.wait()
                    await leader.probe(metadata)
        finally:
            self._lose(leader)
            self.has_closed.set()

    async def admit(self, metadata: Metadata) -> None:
        """Return once a leader has accepted these credentials, which need not be the last call's."""

        async def attempt() -> None:
            async with self._at_leader(metadata) as leader:
                if metadata.get(service.AUTHORIZATION) != self._good_token and (
                    refusal := await leader.probe(metadata)
                ):
                    raise refusal
            self._good_token = metadata.get(service.AUTHORIZATION)

        await _patiently(attempt)

    async def forward(self, method: Method, call: Call, metadata: Metadata) -> None:
        first_sent_s = time.time() - calls.age_s(call)
        await self.admit(metadata)  # A stranger's message is never read.
        key = calls.header(call, calls.IDEMPOTENCY_KEY) or secrets.token_hex(16)
        metadata = {**metadata, calls.IDEMPOTENCY_KEY: key}
        if method is service.STREAM:
            await self._forward_stream(call, metadata)
        elif method is calls.WATCH_PORTS:
            await subscriptions.serve(call, partial(self._watch_ports, call, metadata))
        else:
            await self._forward_request(method, call, metadata, first_sent_s)

    async def _watch_ports(self, call: Call, metadata: Metadata, ports: subscriptions.PortNumbers) -> None:
        async def attempt() -> None:
            async with (
                self._at_leader(metadata) as leader,
                leader.call(calls.WATCH_PORTS, metadata) as upstream,
            ):
                await upstream.send_message(subscriptions.OF_EVERY_PORT, end=True)
                await ports.follow(upstream)

        await _patiently(
            attempt,
            may_repeat=lambda: not calls.is_cancelled(call),
            lasts=True,
            successes=lambda: ports.times_noted,
        )

    # Calls with one request

    async def _forward_request(
        self, method: Method, call: Call, metadata: Metadata, first_sent_s: float
    ) -> None:
        request, has_begun = await calls.receive_request(call), False

        async def attempt() -> None:
            nonlocal has_begun
            last = None
            async with self._at_leader(metadata) as leader:
                for session in list(self._sessions):
                    await session.is_in_place.wait()
                age = {calls.IDEMPOTENCY_AGE: str(max(0, round(time.time() - first_sent_s)))}
                async with leader.call(method, {**metadata, **age}) as upstream:
                    await upstream.send_message(request, end=True)
                    async for last in upstream:
                        if method.cardinality.server_streaming:
                            has_begun = True
                            await calls.send_answer(call, last)
            if last is not None and not method.cardinality.server_streaming:
                await calls.send_answer(call, last)

        # To repeat half a read would give some entries twice.
        await _patiently(attempt, may_repeat=lambda: not (has_begun or calls.is_cancelled(call)))

    # Streams

    async def _forward_stream(self, call: Call, metadata: Metadata) -> None:
        session = _RelayedStream()
        session.is_in_place.set()
        self._sessions.add(session)
        self._has_no_sessions.clear()
        self._streams_metadata = metadata
        try:
            async with asyncio.TaskGroup() as tasks:
                helpers = tasks.create_task(_hear(call, session)), tasks.create_task(_speak(call, session))
                joining = partial(self._join, session, metadata)
                await _patiently(
                    joining,
                    may_repeat=lambda: not calls.is_cancelled(call),
                    lasts=True,
                    successes=lambda: session.answered_bids,
                )
                self._forget(session)  # No call may wait for it, however long the controller takes to read.
                await session.responses.join()
                for helper in helpers:
                    helper.cancel()
        except ExceptionGroup as errors:
            raise calls.first_of(errors) from None
        finally:
            self._forget(session)

    def _forget(self, session: _RelayedStream) -> None:
        """Note that a session will never join a leader again."""
        self._sessions.discard(session)
        if not self._sessions:
            self._has_no_sessions.set()
        session.is_in_place.set()

    async def _join(self, session: _RelayedStream, metadata: Metadata) -> None:
        """Carry a session's messages to and from the present leader, until either end stops."""
        if session.has_ended and not session.unconfirmed:
            return
        metadata = {
            **metadata,
            calls.FIRST_PACKET: f"{session.name} {session.first_unconfirmed}",
            calls.REPEATED_PACKETS: str(len(session.unconfirmed)),
        }
        if session.primarys_id is not None:
            metadata = {**metadata, calls.HIGHEST_ELECTION_ID: str(session.primarys_id)}
        try:
            async with self._at_leader(metadata) as leader, leader.call(service.STREAM, metadata) as upstream:
                await upstream.send_request()
                await _exchange(session, upstream, leader.lost)
        finally:
            if session.standing:
                session.is_in_place.clear()

    # The leader

    @contextlib.asynccontextmanager
    async def _at_leader(self, metadata: Metadata) -> AsyncIterator[_Orchestrator]:
        """A leader may say UNAVAILABLE of a switch too, so it is given up only if it then fails a probe."""
        leader = await self._find_leader(metadata)
        try:
            yield leader
        except GRPCError as error:
            if _is_unavailable(error) and _is_unavailable(await leader.probe(metadata)):
                self._lose(leader)
            raise

    async def _find_leader(self, metadata: Metadata) -> _Orchestrator:
        async with self._searching:
            if self._is_closed:
                raise GRPCError(Status.CANCELLED, "The controller's connection has ended.")
            if self._leader is None:
                candidates = [_Orchestrator(each, self._tls, self._users) for each in self._addresses]
                self._leader = await _first_to_lead(candidates, metadata)
                self._good_token = metadata.get(service.AUTHORIZATION)
                self._watching = asyncio.create_task(self._watch(self._leader, metadata))
            return self._leader

    async def _watch(self, leader: _Orchestrator, metadata: Metadata) -> None:
        """A leader that is frozen or cut off ends no call by itself."""
        while True:
            await asyncio.sleep(PROBE_EVERY_S)
            if _is_unavailable(refusal := await leader.probe(metadata)):
                return self._lose(leader)
            if refusal and refusal.status is Status.UNAUTHENTICATED:
                self._good_token = None

    def _lose(self, leader: _Orchestrator) -> None:
        leader.close()
        if leader is self._leader:
            self._leader = None
            if self._watching:
                self._watching.cancel()
            for session in self._sessions:
                if session.standing:
                    session.is_in_place.clear()


async def _first_to_lead(candidates: Sequence[_Orchestrator], metadata: Metadata) -> _Orchestrator:
    """Ask all at once, so that a silent one costs no time."""

    async def ask(candidate: _Orchestrator) -> _Orchestrator | GRPCError:
        return await candidate.probe(metadata) or candidate

    probes, answer = [asyncio.create_task(ask(candidate)) for candidate in candidates], None
    troubles = []
    try:
        for next_answer in asyncio.as_completed(probes):
            answer = await next_answer
            if isinstance(answer, _Orchestrator):
                return answer
            if not _is_unavailable(answer):
                raise answer
            troubles.append(answer.message or "")
        raise _unavailable(f"No orchestrator leads at present. {' '.join(troubles)}")
    finally:
        for probe, candidate in zip(probes, candidates, strict=True):
            probe.cancel()
            if candidate is not answer:
                candidate.close()


async def _patiently(
    attempt: Callable[[], Awaitable[object]],
    *,
    may_repeat: Callable[[], bool] = lambda: True,
    lasts: bool = False,
    successes: Callable[[], int] = lambda: 0,
) -> None:
    """Repeat what ends in UNAVAILABLE, for `PATIENCE_S`.

    For a call that `lasts`, as a stream does, that time begins anew after each long attempt, and after each
    one in which the count of its `successes` rose.
    """
    failing_since_s = None
    while True:
        began_s, successes_before = time.monotonic(), successes()
        try:
            await attempt()
            return
        except GRPCError as error:
            now_s = time.monotonic()
            has_served = successes() > successes_before or now_s - began_s > 3 * PROBE_TIMEOUT_S
            if failing_since_s is None or (lasts and has_served):
                failing_since_s = now_s
            if not _is_unavailable(error) or not may_repeat() or now_s > failing_since_s + PATIENCE_S:
                raise
        await asyncio.sleep(_RETRY_AFTER_S)


async def _hear(call: Call, session: _RelayedStream) -> None:
    while (request := await calls.receive(call)) is not None:
        await session.requests.put(request)
    await session.requests.put(None)


async def _speak(call: Call, session: _RelayedStream) -> None:
    while True:
        responses, positions = await session.responses.get()
        for response in responses:
            await calls.send(call, response)
        session.unread_bytes -= parcels.held_bytes(responses)
        session.has_read.set()
        if positions:
            session.passed_on.update(positions)
            session.has_passed_on.set()
        session.responses.task_done()


async def _exchange(session: _RelayedStream, upstream: Stream[bytes, bytes], lost: asyncio.Event) -> None:
    """The answer to a repeated bid, and an awaited primary's return, are passed on only if they are news."""
    is_resuming, packets_to_repeat = session.standing is not None, list(session.unconfirmed)

    turn = asyncio.Lock()  # A long message is sent in pieces, and no other may come between them.

    async def send_requests() -> None:
        async with turn:
            bids = [] if session.bid is None else [session.bid]
            for message in (parcels.acknowledgement(session.taken), *bids, *packets_to_repeat):
                await upstream.send_message(message)
        while (request := await session.next_request()) is not None:
            async with turn:
                await upstream.send_message(request)
        await turn.acquire()  # Nothing may follow the end.
        await upstream.end()

    async def acknowledge() -> None:
        while await session.has_passed_on.wait():
            async with turn:
                session.has_passed_on.clear()
                positions, session.passed_on = session.passed_on, {}
                await upstream.send_message(parcels.acknowledgement(positions))

    async def fail_with_the_leader() -> None:
        await lost.wait()
        raise _unavailable("The leader is lost.")

    try:
        async with asyncio.TaskGroup() as tasks:
            helpers = [
                tasks.create_task(each()) for each in (send_requests, acknowledge, fail_with_the_leader)
            ]
            async for encoded in upstream:
                response = p4r.StreamMessageResponse.FromString(encoded)
                if (next_packet := calls.confirmed_in(response)) is not None:
                    session.confirm(next_packet)
                    continue
                if response.HasField("arbitration"):
                    is_news = (
                        not is_resuming or session.is_owed_an_answer or session.is_news(response.arbitration)
                    )
                    session.note_standing(response.arbitration)
                    is_resuming = response.arbitration.status.message == PRIMARY_IS_AWAITED
                    session.answered_bids += 1
                    session.is_in_place.set()
                    if not is_news:
                        continue
                await session.pass_on(*(parcels.parcel_in(response) or ([encoded], {})))
            for helper in helpers:
                helper.cancel()
    except ExceptionGroup as errors:
        raise calls.first_of(errors) from None
    if not session.has_ended:
        await upstream.end()


def _unavailable(message: str) -> GRPCError:
    return GRPCError(Status.UNAVAILABLE, message)


def _is_unavailable(error: GRPCError | None) -> bool:
    return error is not None and error.status is Status.UNAVAILABLE
