"""A controller's stream: arbitration, packet-in and packet-out, digests and idle time-outs.

Packet-ins wait at the CPU port's endpoint, and are fetched only while a controller has room for them. So one
that stops reading costs the leader a bounded queue, and what it misses is counted at the endpoint. That keeps
them for a leader that is away, so it is told when it is the controller that does not read.

Packet-ins are only lent, and those that one leader leaves unsettled are lent to the next. It cannot know
which were sent. So a relay is told which loan each belongs to, and passes over those that it has had. Any
other controller could get them twice, so for it they count as missed.

Packet-outs are numbered. A relay is told which have been dealt with, and sends the others again to the next
leader. The endpoint passes over a number that it has had, so each packet enters once.

To take a new kind of request, name its handler in `_REQUESTS`. To send a new kind of message, add a task to
`_FEEDS` that calls `Controller.offer`.
"""

import asyncio
import contextlib
import contextvars
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Hashable, Iterable, Mapping, Sequence
from functools import partial
from typing import cast

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime import notifying
from tasuki.control.p4runtime.loans import Loan, Loans
from tasuki.control.p4runtime.switch import RETURN_WITHIN_S, Switch
from tasuki.control.pacing import Pace
from tasuki.errors import ConflictError, NotFoundError, TasukiError, UnavailableError
from tasuki.forwarding.cpu_port import LONGEST_WAIT_S, MOST_PPS, Origin
from tasuki.forwarding.packets import ETHERNET_HEADER_BYTES
from tasuki.p4runtime.pipeline import Pipeline
from tasuki.p4runtime.values import invalid
from tasuki.rollout import Release, version_key
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call

MOST_QUEUED = 256
"""Of the messages that wait for one controller, of those that are no packet-ins, and of its packet-outs."""
MOST_QUEUED_BYTES = 1 << 20
_RETRY_AFTER_S = 0.05
_SEND_WITHIN_S = 2.0
_CATCH_UP_WITHIN_S = 0.25
_TIME_TO_LEAVE_S = 2.0
"""A controller that reconnects can overtake the end of its last stream, which holds its election id."""

_THE_LEADER = "the leader"
"""It holds a loan of packet-ins until they are ready for the controllers."""
_last_words: set[asyncio.Task[None]] = set()
"""They outlast their streams, and the event loop does not keep a task alive."""


class Controller:
    """One open stream."""

    def __init__(self, switch: Switch) -> None:
        self.switch = switch
        self.highest_known: int | None = None
        self.has_bid = False
        self.is_replaced = asyncio.Event()
        self.has_left = asyncio.Event()
        self.sender, self.next_packet, self.wants_confirmations = secrets.token_hex(16), 0, False
        """The name under which its packet-outs are numbered, the next number, and whether it is a relay."""
        self.was_primary = False
        """Whether it is a relay that says so of its last stream, and so knows which packet-ins that had."""
        self._announced: Loan | None = None
        self.packets_out: asyncio.Queue[tuple[int, p4r.PacketOut | None]] = asyncio.Queue(MOST_QUEUED)
        """Each with its number. One that was rejected is None."""
        self.entrance = Origin()
        """The routes that its packet-outs last entered."""
        self._confirmation: p4r.StreamMessageResponse | None = None
        self._behind_since_s = 0.0
        self._is_owed_standing = False
        self._responses: deque[tuple[p4r.StreamMessageResponse, Loan | None]] = deque()
        self._queued_bytes = 0
        self._others = self._others_bytes = 0  # Of those, the ones that are no packet-ins.
        self._has_news = asyncio.Event()
        self._is_idle = asyncio.Event()
        self._is_idle.set()

    @property
    def has_room(self) -> bool:
        return len(self._responses) < MOST_QUEUED and self._queued_bytes < MOST_QUEUED_BYTES

    @property
    def is_catching_up(self) -> bool:
        """Whether it lacks room and has only just had nothing to read, so it may be fast enough."""
        return not self.has_room and time.monotonic() < self._behind_since_s + _CATCH_UP_WITHIN_S

    def offer(self, responses: Iterable[p4r.StreamMessageResponse], loan: Loan | None = None) -> None:
        """Queue some messages, unless the controller is too far behind. Packet-ins come with their loan.

        A backlog of those keeps the queue full even for a fast reader, so the others have room of their own.
        """
        if self.has_room if loan else self._others < MOST_QUEUED and self._others_bytes < MOST_QUEUED_BYTES:
            if not self._responses:
                self._behind_since_s = time.monotonic()
            for response in responses:
                self._responses.append((response, loan))
                self._queued_bytes += (size_bytes := response.ByteSize())
                if not loan:
                    self._others, self._others_bytes = self._others + 1, self._others_bytes + size_bytes
            self._wake()
        elif loan:
            loan.write_off(self)

    def leave_the_rest(self, *, may_return: bool) -> None:
        """Its stream has ended."""
        for loan in {loan for _, loan in self._responses if loan}:
            loan.give_back(self) if may_return and self.wants_confirmations else loan.write_off(self)

    def tell_standing(self) -> None:
        """It is sent ahead of all that waits, and as it is by then."""
        self._is_owed_standing = True
        self._wake()

    def confirm(self, next_packet: int) -> None:
        """Tell a relay that it need not send again the packet-outs before this one."""
        if self.wants_confirmations:
            self._confirmation = calls.confirmation(next_packet)
            self._wake()

    async def flush(self) -> None:
        await self._is_idle.wait()

    async def speak(self, call: Call) -> None:
        controllers = self.switch.controllers
        while True:
            if self._is_owed_standing:
                self._is_owed_standing = False
                if controllers.arbiter.is_primary(self):
                    await controllers.finish_changes()
                    await self.switch.leader.finish_abandoned_edit(self.switch.found.name)
                    await self.switch.leader.entries.save(self.switch.found.id)  # with its election id
                standing = controllers.arbiter.standing(self, self.switch.device_id)
                await calls.send(call, p4r.StreamMessageResponse(arbitration=standing))
            elif (confirmation := self._confirmation) is not None:
                self._confirmation = None
                await calls.send(call, confirmation)
            elif self._responses:
                response, loan = self._responses[0]
                if loan and loan is not self._announced and self.wants_confirmations:
                    self._announced = loan
                    await calls.send(call, calls.announcement(loan.name))
                await calls.send(call, response)
                self._responses.popleft()
                self._queued_bytes -= (size_bytes := response.ByteSize())
                if loan:
                    loan.note_sent(self)
                else:
                    self._others, self._others_bytes = self._others - 1, self._others_bytes - size_bytes
            else:
                self._is_idle.set()
                self._has_news.clear()
                await self._has_news.wait()

    def _wake(self) -> None:
        self._is_idle.clear()
        self._has_news.set()


async def serve(switch: Switch, call: Call) -> None:
    controller, streams = Controller(switch), switch.controllers.streams
    highest = calls.header(call, calls.HIGHEST_ELECTION_ID)
    if highest.isdecimal() and len(highest) < 40:
        controller.highest_known = int(highest) % (1 << 128)
    sender, _, first = calls.header(call, calls.FIRST_PACKET).partition(" ")
    if first.isdecimal() and len(first) < 19 and len(sender) < 64:
        controller.sender, controller.next_packet, controller.wants_confirmations = sender, int(first), True
        controller.was_primary = bool(calls.header(call, calls.WAS_PRIMARY))
    key = calls.header(call, calls.IDEMPOTENCY_KEY) or secrets.token_hex(16)
    if isinstance(earlier := streams.get(key), Controller):  # Its relay has given that connection up.
        earlier.is_replaced.set()
        _leave(earlier, may_return=True)
    streams[key], will_be_repeated = controller, False
    try:
        async with asyncio.TaskGroup() as tasks:
            work = [controller.speak(call), switch.watch_access(), *(feed(controller) for feed in _FEEDS)]
            helpers = [tasks.create_task(each) for each in work]
            await _hear(controller, call)
            await controller.packets_out.join()
            await controller.flush()
            for helper in helpers:
                helper.cancel()
    except ExceptionGroup as errors:
        error = calls.first_of(errors)
        will_be_repeated = controller.wants_confirmations and isinstance(error, UnavailableError)
        raise error from None
    finally:
        may_return = (
            will_be_repeated
            or controller.is_replaced.is_set()
            or calls.has_lost_its_relay(call)
            or switch.controllers.were_cut_off(time.monotonic())
        )
        _leave(controller, may_return=may_return)
        controller.leave_the_rest(may_return=may_return)
        if streams.get(key) is controller:
            del streams[key]


async def _hear(controller: Controller, call: Call) -> None:
    """A bad bid ends the stream. Any other bad request is answered with an error message."""
    pace = Pace()
    while (encoded := await calls.receive(call)) is not None:
        request = calls.parse(p4r.StreamMessageRequest, encoded)
        kind = request.WhichOneof("update")
        try:
            await _REQUESTS.get(kind, _unsupported)(controller, request)
        except GRPCError as error:
            if kind == "arbitration":
                raise
            controller.offer([_stream_error(request, error)])
        del request  # The next may be long in coming.
        await pace.step()


def _stream_error(request: p4r.StreamMessageRequest, error: GRPCError) -> p4r.StreamMessageResponse:
    message = p4r.StreamError(canonical_code=error.status.value, message=error.message or "")
    if request.HasField("packet"):
        message.packet_out.SetInParent()
    elif request.HasField("digest_ack"):
        message.digest_list_ack.SetInParent()
    else:
        message.other.SetInParent()
    return p4r.StreamMessageResponse(error=message)


async def _unsupported(_controller: Controller, request: p4r.StreamMessageRequest) -> None:
    if (kind := request.WhichOneof("update")) is None:
        raise invalid("The message is empty.")
    raise GRPCError(Status.UNIMPLEMENTED, f"Messages of the kind `{kind}` are not supported.")


# Arbitration


async def _bid(controller: Controller, request: p4r.StreamMessageRequest) -> None:
    switch, update = controller.switch, request.arbitration
    if controller.has_bid and update.device_id != switch.device_id:
        raise GRPCError(Status.FAILED_PRECONDITION, "A stream keeps its device id.")
    switch.require_device(update.device_id)
    if isinstance(rival := switch.controllers.arbiter.rival(controller, update), Controller):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(rival.has_left.wait(), _TIME_TO_LEAVE_S)
    if not controller.is_replaced.is_set():
        awaited = switch.controllers.arbiter.awaited_ids()
        _tell(switch.controllers.arbiter.bid(controller, update, highest_known=controller.highest_known))
        if len(switch.controllers.arbiter.awaited_ids()) < len(awaited):
            switch.controllers.note_return(time.monotonic())
        controller.has_bid = True
        switch.leader.entries.note_election_ids(switch.found.id, switch.controllers.arbiter.highest_ids())


async def _give_up_on_earlier_primaries(controller: Controller) -> None:
    """Let the highest bidder be the primary, once the one that the last leader had can no longer return."""
    switch, arbiter = controller.switch, controller.switch.controllers.arbiter
    await asyncio.sleep(switch.controllers.inherited_until_s - time.monotonic())
    if told := arbiter.give_up_inherited():
        switch.leader.entries.note_election_ids(switch.found.id, arbiter.highest_ids())
        _tell(told)


def _leave(controller: Controller, *, may_return: bool = False) -> None:
    controllers = controller.switch.controllers
    if may_return and controllers.arbiter.is_primary(controller):
        controllers.awaited_until_s = time.monotonic() + RETURN_WITHIN_S
    _tell(controllers.arbiter.leave(controller, may_return=may_return))
    controller.has_left.set()


def _tell(controllers: Iterable[Hashable]) -> None:
    for controller in controllers:
        cast(Controller, controller).tell_standing()


async def _end_when_replaced(controller: Controller) -> None:
    await controller.is_replaced.wait()
    raise GRPCError(Status.ABORTED, "A newer stream has the same idempotency key.")


# Packets


def _cpu_port_of(switch: Switch) -> tuple[Release, str] | None:
    """Return the release that serves and the endpoint of its CPU port, if it has one."""
    release = switch.serving
    port = release.chain.service.cpu_port if release else None
    return (release, port.endpoint) if release and port else None


async def _take_packet_out(controller: Controller, request: p4r.StreamMessageRequest) -> None:
    """It waits while the queue is full, and so HTTP/2 slows the controller down."""
    number, controller.next_packet = controller.next_packet, controller.next_packet + 1
    try:
        packet = await _checked(controller, request.packet)
    except GRPCError:
        await controller.packets_out.put((number, None))
        raise
    await controller.packets_out.put((number, packet))


async def _checked(controller: Controller, packet: p4r.PacketOut) -> p4r.PacketOut:
    switch = controller.switch
    if not switch.controllers.arbiter.is_primary(controller):
        raise GRPCError(Status.PERMISSION_DENIED, "Only a primary controller may send packets.")
    if (cpu_port := _cpu_port_of(switch)) is None:
        raise GRPCError(Status.FAILED_PRECONDITION, "No version with a `cpu_port` serves.")
    release = cpu_port[0]
    header = (await switch.config(release.version)).pipeline.packet_out
    most_bytes = release.chain.tenant_mtu_bytes(switch.leader.network.fabric.mtu_bytes)
    if not ETHERNET_HEADER_BYTES <= header.size_bytes + len(packet.payload) <= most_bytes:
        raise invalid(f"With its metadata, a packet has from {ETHERNET_HEADER_BYTES} to {most_bytes} bytes.")
    return header.bare(packet)


async def _pipeline_of(switch: Switch, origin: Origin) -> Pipeline:
    """Return that of some routes, which an edit may have made newer or older than the one that serves."""
    state = switch.leader.state
    generations = state.generations.by_deployment.get(switch.found.id, ())
    release = next(
        (state.release(each.release) for each in generations if each.number == origin.generation), None
    )
    version = release.version if release else origin.version
    if version_key(switch.found.id, version) not in state.versions:
        version = (switch.serving or state.target(switch.deployment)).version
    return (await switch.config(version)).pipeline


async def _send_packets_out(controller: Controller) -> None:
    queue = controller.packets_out
    while True:
        taken = [await queue.get()]
        taken += [queue.get_nowait() for _ in range(queue.qsize())]
        packets = {number: packet for number, packet in taken if packet is not None}
        next_turn_s = time.monotonic() + len(packets) / MOST_PPS
        try:
            await _send_patiently(controller, packets)
        except (ConflictError, NotFoundError, UnavailableError) as error:
            lost = GRPCError(Status.UNAVAILABLE, f"{len(packets)} packets may not have been sent. {error}")
            controller.offer([_stream_error(p4r.StreamMessageRequest(packet=p4r.PacketOut()), lost)])
        controller.confirm(taken[-1][0] + 1)
        for _ in taken:
            queue.task_done()
        await asyncio.sleep(next_turn_s - time.monotonic())


async def _send_patiently(controller: Controller, packets: dict[int, p4r.PacketOut]) -> None:
    """Try for a while, since a new leader may not reach the endpoint yet, and an old one no longer does."""
    switch, deadline_s = controller.switch, time.monotonic() + _SEND_WITHIN_S
    while packets:
        if (cpu_port := _cpu_port_of(switch)) is None:
            raise NotFoundError("No version with a `cpu_port` serves.")
        header, frames, misfits = (await _pipeline_of(switch, controller.entrance)).packet_out, {}, []
        pace = Pace()
        for number, packet in packets.items():
            await pace.step()
            try:
                frames[number] = header.to_frame(packet)
            except GRPCError as error:  # It was made for another version.
                misfits.append(_stream_error(p4r.StreamMessageRequest(packet=packet), error))
        try:
            present = await switch.leader.fleet.send_numbered_packets(
                cpu_port[1], switch.found.id, controller.sender, frames, controller.entrance
            )
        except (ConflictError, UnavailableError):
            if time.monotonic() > deadline_s:
                raise
            await asyncio.sleep(_RETRY_AFTER_S)
            continue
        if present is None:
            controller.offer(misfits)
            return
        controller.entrance = present


async def _fetch_packets_in(switch: Switch) -> None:
    """An edit may move the CPU port. Its old endpoint is asked for as long as packets can wait there."""
    wanted_until_s: dict[str, float] = {}

    async def fetch_from(endpoint: str) -> None:
        expects_a_reader = False
        try:
            while time.monotonic() < wanted_until_s[endpoint]:
                await switch.controllers.outlast_doubt()
                await switch.controllers.wait_for_other_roles()
                if _may_fetch(switch):
                    expects_a_reader = True
                    await _fetch_once(switch, endpoint)
                    continue
                if expects_a_reader and not any(each.is_catching_up for each in _receivers(switch)):
                    expects_a_reader = not await _say_unread(switch, endpoint)
                await asyncio.sleep(_RETRY_AFTER_S)
        finally:
            if expects_a_reader and not switch.controllers.were_cut_off(time.monotonic()):
                _say_unread_if_the_term_lasts(switch, endpoint)
        del wanted_until_s[endpoint]

    async with asyncio.TaskGroup() as tasks:
        while True:
            for endpoint in _cpu_endpoints(switch):
                if endpoint not in wanted_until_s:
                    tasks.create_task(fetch_from(endpoint))
                wanted_until_s[endpoint] = time.monotonic() + 2 * LONGEST_WAIT_S
            await asyncio.sleep(_RETRY_AFTER_S)


def _cpu_endpoints(switch: Switch) -> set[str]:
    state = switch.leader.state
    releases = (state.release(each.release) for each in state.generations_of(switch.found.id))
    ports = (release.chain.service.cpu_port for release in releases if release)
    return {port.endpoint for port in ports if port}


def _may_fetch(switch: Switch) -> bool:
    """Each role's primary gets every packet. Only one that stays behind is passed over."""
    receivers = _receivers(switch)
    return any(each.has_room for each in receivers) and not any(each.is_catching_up for each in receivers)


async def _say_unread(switch: Switch, endpoint: str) -> bool:
    """Return whether the endpoint has heard it."""
    try:
        await switch.leader.fleet.leave_packets_in_unread(endpoint, switch.found.id)
    except TasukiError:
        return False
    return True


def _say_unread_if_the_term_lasts(switch: Switch, endpoint: str) -> None:
    """Streams also end with their term, and their controllers then read on from the next leader."""

    async def wait_and_say() -> None:
        try:
            await asyncio.wait_for(switch.leader.term.lost(), LONGEST_WAIT_S)
        except TimeoutError:
            await _say_unread(switch, endpoint)

    _last_words.add(task := asyncio.create_task(wait_and_say(), context=contextvars.Context()))
    task.add_done_callback(_last_words.discard)


async def _fetch_once(switch: Switch, endpoint: str) -> None:
    fleet, name = switch.leader.fleet, calls.loan_name(endpoint, switch.leader.term.epoch)
    loans = switch.controllers.loans.setdefault(endpoint, Loans(partial(fleet.settle_packets_in, endpoint)))
    try:
        lent_as, frames = await fleet.fetch_packets_in(endpoint, switch.found.id, name, loans.held())
    except (ConflictError, NotFoundError, UnavailableError):
        await asyncio.sleep(_RETRY_AFTER_S)
        return
    if not frames:
        return
    loan = loans.add(lent_as, len(frames), [_THE_LEADER])  # It is renewed while headers are worked out.
    try:
        headers = {origin: (await _pipeline_of(switch, origin)).packet_in for origin in dict(frames)}
        responses, pace = [], Pace()
        for origin, frame in frames:
            responses.append(p4r.StreamMessageResponse(packet=headers[origin].to_packet_in(frame)))
            await pace.step()
        receivers = _receivers(switch)
        loan.pass_on(_THE_LEADER, receivers)
        for receiver in receivers:
            if lent_as == name or receiver.was_primary:
                receiver.offer(responses, loan)
            else:
                loan.write_off(receiver)
    finally:
        loan.give_back(_THE_LEADER)


# What every role's primary gets


def _receivers(switch: Switch) -> list[Controller]:
    return cast(list[Controller], switch.controllers.arbiter.receivers())


def _offer(switch: Switch, responses: Sequence[p4r.StreamMessageResponse]) -> None:
    for receiver in _receivers(switch):
        receiver.offer(responses)


async def _share_news(controller: Controller) -> None:
    """What has been fetched is gone from its switch. So no one stream's end may cut the fetching short."""
    switch = controller.switch

    async def bring_news() -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(_fetch_packets_in(switch))
                tasks.create_task(notifying.watch(switch, partial(_offer, switch)))
        except ExceptionGroup as errors:
            raise calls.first_of(errors) from None

    await switch.controllers.share(bring_news)


async def _take_digest_ack(controller: Controller, request: p4r.StreamMessageRequest) -> None:
    controllers, ack = controller.switch.controllers, request.digest_ack
    if not controllers.arbiter.is_primary(controller):
        raise GRPCError(Status.PERMISSION_DENIED, "Only a primary controller may acknowledge digests.")
    if lists := controllers.digest_lists.get(ack.digest_id):
        lists.acknowledge(ack.list_id)


_REQUESTS: Mapping[str | None, Callable[[Controller, p4r.StreamMessageRequest], Awaitable[None]]] = {
    "arbitration": _bid,
    "packet": _take_packet_out,
    "digest_ack": _take_digest_ack,
}
_FEEDS = (_end_when_replaced, _give_up_on_earlier_primaries, _send_packets_out, _share_news)
"""These run for as long as a stream does."""
