"""A controller's stream: arbitration and packet-out. For what it is sent, see `listening` and `notifying`.

Packet-outs are numbered. A relay is told which ones have been handled, and resends the rest to the next
leader. The endpoint skips a number that it has already seen. If its record is newer than a packet's first
offer, it cannot know, and skips that packet too. So no packet enters twice.

A packet-out waits like any buffered packet: for as long as the control plane is at fault, and for 14 s if its
rack is. One that is given up or skipped is counted as of unknown fate before a relay may forget it.

To take a new kind of request, name its handler in `_REQUESTS`. To send a new kind of message, add a task to
`_FEEDS` that calls `Outbox.offer`.
"""

import asyncio
import contextlib
import copy
import secrets
import time
from collections.abc import Awaitable, Callable, Hashable, Iterable, Mapping, Sequence
from functools import partial
from typing import cast

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime import notifying
from tasuki.control.p4runtime.listening import Listening, set_listener
from tasuki.control.p4runtime.outbox import Outbox
from tasuki.control.p4runtime.switch import PASSING_ERRORS, RETURN_WITHIN_S, Switch
from tasuki.control.pacing import Pace
from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.forwarding.cpu_port import MOST_PPS, Entered, Entrance
from tasuki.forwarding.machine.traffic.buffering import STALE_AFTER_S
from tasuki.forwarding.packets import ETHERNET_HEADER_BYTES
from tasuki.p4runtime.arbitration import election_id_of
from tasuki.p4runtime.pipeline import by_id
from tasuki.p4runtime.values import invalid
from tasuki.rollout import DEFAULT_POLICY, Release
from tasuki.rollout.counts.accounts import with_unsent_packet_outs
from tasuki.wire.p4runtime import calls, parcels, relay
from tasuki.wire.p4runtime.calls import Call
from tasuki.wire.p4runtime.externs import NumberedPacketsOrder

_MOST_PACKETS_OUT = 256
"""The most packet-outs that may be queued for one stream."""
_RETRY_AFTER_S = 0.05
_INTRODUCE_WITHIN_S = 0.5
_TIME_TO_LEAVE_S = 2.0
"""A controller that reconnects can overtake the end of its last stream, which holds its election id."""
_TIME_TO_REJOIN_S = relay.PROBE_EVERY_S + relay.PROBE_TIMEOUT_S
"""How long a primary's relay may take to find a leader that is in its reach."""
_GIVE_UP_EVERY_S = 0.5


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
        self.packets_out: asyncio.Queue[tuple[int, p4r.PacketOut | None]] = asyncio.Queue(_MOST_PACKETS_OUT)
        """The queued packet-outs with their numbers. A rejected packet is None."""
        self.entrance = Entrance()
        """Where its packet-outs last entered."""
        self.fresh_from = 0
        """The packet-outs before this number may have entered."""
        self.offering = asyncio.Lock()
        self.is_introduced = asyncio.Event()
        """Set after the first try to make the endpoint know of this sender."""
        self._confirmation: p4r.StreamMessageResponse | None = None
        self._is_owed_standing = False
        self.outbox = Outbox(self._wake)
        self.listening: Listening | None = None
        self.failure: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()
        """An error in reading the nodes' queues for this controller. It ends the stream."""
        self._has_news = asyncio.Event()
        self._is_idle = asyncio.Event()
        self._is_idle.set()

    def follow_standing(self, *, may_return: bool = False) -> None:
        """Have packet-ins and digests read for it exactly while it is a primary whose role gets them."""
        arbiter = self.switch.controllers.arbiter
        role = arbiter.role_led_by(self)
        if role is not None and role in arbiter.receivers():
            self.listening = self.listening or Listening(
                self.switch, role, self.sender, self.outbox, self._fail
            )
        elif self.listening:
            self.listening.end(may_return=may_return)
            self.listening = None
        elif role is not None:
            set_listener(self.switch, role, listens=False)

    def _fail(self, error: BaseException) -> None:
        if not self.failure.done():
            self.failure.set_result(error)

    def tell_standing(self) -> None:
        """Send the controller its arbitration status, as of the time of sending, ahead of all else."""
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
                    if self.wants_confirmations:
                        with contextlib.suppress(TimeoutError):
                            async with asyncio.timeout(_INTRODUCE_WITHIN_S):
                                await self.is_introduced.wait()
                    await controllers.finish_changes()
                    await self.switch.leader.finish_abandoned_edit(self.switch.found.name)
                    await self.switch.leader.entries.save(self.switch.found.id)  # with its election id
                standing = controllers.arbiter.standing(self, self.switch.device_id)
                await calls.send(call, p4r.StreamMessageResponse(arbitration=standing))
            elif (confirmation := self._confirmation) is not None:
                self._confirmation = None
                await calls.send(call, confirmation)
            elif self.outbox:
                await self.outbox.send_next(partial(calls.send, call))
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
        repeated = calls.header(call, calls.REPEATED_PACKETS)
        controller.fresh_from = int(first) + (
            int(repeated) if repeated.isdecimal() and len(repeated) < 9 else 0
        )
    key = calls.header(call, calls.IDEMPOTENCY_KEY) or secrets.token_hex(16)
    if isinstance(earlier := streams.get(key), Controller):  # The relay has given up the earlier connection.
        earlier.is_replaced.set()
        _leave(earlier, may_return=True, keeps_listening=True)
    streams[key], is_interrupted = controller, False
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
        is_interrupted = isinstance(error, UnavailableError)
        raise error from None
    finally:
        may_return = (
            (is_interrupted and controller.wants_confirmations)
            or controller.is_replaced.is_set()
            or calls.has_lost_its_relay(call)
            or switch.controllers.were_cut_off(time.monotonic())
        )
        _leave(controller, may_return=may_return, keeps_listening=may_return or is_interrupted)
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
            controller.outbox.offer([_stream_error(request, error)])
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


async def _take_other(controller: Controller, request: p4r.StreamMessageRequest) -> None:
    if (positions := parcels.acknowledged_in(request)) is None:
        await _unsupported(controller, request)
    else:
        controller.outbox.acknowledge(positions)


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
    if election_id_of(update) != controller.highest_known:
        await _let_the_holder_return(switch, update)
    if isinstance(rival := switch.controllers.arbiter.rival(controller, update), Controller):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(rival.has_left.wait(), _TIME_TO_LEAVE_S)
    if not controller.is_replaced.is_set():
        _tell(switch.controllers.arbiter.bid(controller, update, highest_known=controller.highest_known))
        controller.has_bid = True
        _note_elections(switch)


async def _let_the_holder_return(switch: Switch, update: p4r.MasterArbitrationUpdate) -> None:
    """Delay a new stream's bid for an awaited id. It may be the restarted primary's, or a rival's."""
    while (until_s := switch.controllers.arbiter.holder_awaited_until_s(update)) is not None:
        if time.monotonic() >= until_s - RETURN_WITHIN_S + _TIME_TO_REJOIN_S:
            return
        await asyncio.sleep(_RETRY_AFTER_S)


def _note_elections(switch: Switch) -> None:
    arbiter = switch.controllers.arbiter
    with contextlib.suppress(NotFoundError):
        switch.leader.entries.note_election_ids(
            switch.found.id, arbiter.highest_ids(), arbiter.vacant_roles(), arbiter.configs()
        )


async def _give_up_on_earlier_primaries(controller: Controller) -> None:
    """Open a role to its other controllers, once its awaited primary can no longer return."""
    switch, arbiter = controller.switch, controller.switch.controllers.arbiter
    while True:
        now_s = time.monotonic()
        told = arbiter.give_up_inherited() if now_s >= switch.controllers.inherited_until_s else []
        if told := told + arbiter.give_up_awaited(now_s):
            _note_elections(switch)
            _tell(told)
        await asyncio.sleep(_GIVE_UP_EVERY_S)


def _leave(controller: Controller, *, may_return: bool, keeps_listening: bool) -> None:
    controllers = controller.switch.controllers
    was_primary = controllers.arbiter.is_primary(controller)
    if may_return and was_primary:
        controllers.awaited_until_s = time.monotonic() + RETURN_WITHIN_S
    _tell(controllers.arbiter.leave(controller, may_return=may_return, until_s=controllers.awaited_until_s))
    if was_primary and not keeps_listening:
        _note_elections(controller.switch)
    controller.outbox.close()
    controller.follow_standing(may_return=keeps_listening)
    controller.has_left.set()


def _tell(controllers: Iterable[Hashable]) -> None:
    for controller in cast(Iterable[Controller], controllers):
        controller.follow_standing()
        controller.tell_standing()


async def _end_when_replaced(controller: Controller) -> None:
    await controller.is_replaced.wait()
    raise GRPCError(Status.ABORTED, "A newer stream has the same idempotency key.")


async def _end_when_reading_fails(controller: Controller) -> None:
    raise await controller.failure


# Packet-outs


def _cpu_port_of(switch: Switch) -> tuple[Release, str] | None:
    """Return the release that serves and the endpoint of its CPU port, if it has one."""
    release = switch.serving
    port = release.chain.service.cpu_port if release else None
    return (release, port.endpoint) if release and port else None


async def _take_packet_out(controller: Controller, request: p4r.StreamMessageRequest) -> None:
    """Queue a packet-out. This waits while the queue is full, so HTTP/2 slows the controller down."""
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
    pipeline = (await switch.config(release.version)).pipeline
    header = pipeline.packet_out
    most_bytes = release.chain.tenant_mtu_bytes(switch.leader.network.fabric.mtu_bytes)
    if not ETHERNET_HEADER_BYTES <= header.size_bytes + len(packet.payload) <= most_bytes:
        raise invalid(f"With its metadata, a packet has from {ETHERNET_HEADER_BYTES} to {most_bytes} bytes.")
    if pipeline.strings:
        packet = copy.copy(packet)  # An error gives the packet back as it came.
        switch.translator(pipeline).to_numbers(packet, Status.INVALID_ARGUMENT)
    return header.bare(packet)


async def _send_packets_out(controller: Controller) -> None:
    queue = controller.packets_out
    while True:
        taken = [await queue.get()]
        taken += [queue.get_nowait() for _ in range(queue.qsize())]
        packets = {number: packet for number, packet in taken if packet is not None}
        next_turn_s = time.monotonic() + len(packets) / MOST_PPS
        try:
            async with controller.offering:
                await _send_patiently(controller, packets)
        except (ConflictError, UnavailableError) as error:
            await _give_up(controller, len(packets), str(error))
        except NotFoundError as error:
            _report_doubt(controller, len(packets), str(error))
        controller.confirm(taken[-1][0] + 1)
        for _ in taken:
            queue.task_done()
        await asyncio.sleep(next_turn_s - time.monotonic())


async def _send_patiently(controller: Controller, packets: dict[int, p4r.PacketOut]) -> None:
    """Try until the packets have entered, or have waited in vain."""
    switch, waiting_since_s = controller.switch, time.monotonic()
    while packets:
        if (cpu_port := _cpu_port_of(switch)) is None:
            raise NotFoundError("No version with a `cpu_port` serves.")
        entrance = controller.entrance
        header, frames, misfits = (await switch.pipeline_of(entrance.origin)).packet_out, {}, []
        pace = Pace()
        for number, packet in packets.items():
            await pace.step()
            try:
                frames[number] = header.to_frame(packet)
            except GRPCError as error:  # The packet was made for another version.
                misfits.append(_stream_error(p4r.StreamMessageRequest(packet=packet), error))
        try:
            entered = await _offer(controller, cpu_port[1], frames, entrance)
        except (ConflictError, UnavailableError):
            if switch.leader.deaf_s() >= DEFAULT_POLICY.stall_s:  # The rack may be as well as ever.
                waiting_since_s = time.monotonic()
            elif time.monotonic() > waiting_since_s + STALE_AFTER_S or _lacks_room(controller, cpu_port[1]):
                raise
            await asyncio.sleep(_RETRY_AFTER_S)
            continue
        if entered.entrance == entrance:
            controller.outbox.offer(misfits)
            if skipped := sum(number < entered.known_from for number in frames):
                await _give_up(controller, skipped, "The CPU port has moved, or its rack has restarted.")
            return


def _lacks_room(controller: Controller, rack: str) -> bool:
    """Say whether packets for a rack that has long been down fill the queue, and so block the stream."""
    situation = controller.switch.leader.situation()
    down_s = situation.now_s - situation.observed.down.get(rack, situation.now_s)
    return controller.packets_out.full() and down_s > STALE_AFTER_S


async def _offer(
    controller: Controller, endpoint: str, frames: dict[int, bytes], made_for: Entrance
) -> Entered:
    """Offer frames once. They count as having perhaps entered, unless it is certain that they have not."""
    switch, fresh_from = controller.switch, controller.fresh_from
    order = NumberedPacketsOrder(switch.found.id, controller.sender, frames, made_for, fresh_from)
    after_them = max(frames, default=-1) + 1
    try:
        entered = await switch.leader.fleet.send_numbered_packets(endpoint, order)
    except UnavailableError:
        if made_for.record:
            controller.fresh_from = max(controller.fresh_from, after_them)
        # With no record, later frames cannot enter until the endpoint has answered again, and so stay fresh.
        controller.entrance = Entrance(made_for.origin)
        raise
    if entered.entrance == made_for:
        controller.fresh_from = max(controller.fresh_from, after_them)
    controller.entrance = entered.entrance
    return entered


async def _introduce_sender(controller: Controller) -> None:
    """Put a relay in each new record of the endpoint's, so that a change of leader alone loses no packet."""
    switch, introduced_in = controller.switch, None
    while controller.wants_confirmations:
        current, cpu_port = switch.leader.state.current(switch.found.id), _cpu_port_of(switch)
        if current and cpu_port and current.number != introduced_in:
            with contextlib.suppress(*PASSING_ERRORS):
                async with controller.offering:
                    for _ in ("to learn the entrance", "to be recorded"):
                        entered = await _offer(controller, cpu_port[1], {}, controller.entrance)
                introduced_in = entered.entrance.origin.generation
        controller.is_introduced.set()
        await asyncio.sleep(_INTRODUCE_WITHIN_S)


async def _give_up(controller: Controller, count: int, why: str) -> None:
    switch = controller.switch
    await switch.leader.change(partial(with_unsent_packet_outs, deployment=switch.found.id, packets=count))
    _report_doubt(controller, count, why)


def _report_doubt(controller: Controller, count: int, why: str) -> None:
    lost = GRPCError(Status.UNAVAILABLE, f"{count} packets may not have been sent. {why}")
    controller.outbox.offer([_stream_error(p4r.StreamMessageRequest(packet=p4r.PacketOut()), lost)])


# Idle time-outs and digests


async def _notify_of_idle_rows(controller: Controller) -> None:
    """Send idle time-outs. One sweep of the tables serves the primaries of all roles."""
    switch = controller.switch

    def offer(responses: Sequence[p4r.StreamMessageResponse]) -> None:
        for receiver in switch.controllers.arbiter.receivers().values():
            cast(Controller, receiver).outbox.offer(responses)

    await switch.controllers.share(partial(notifying.watch_idle_rows, switch, offer))


async def _take_digest_ack(controller: Controller, request: p4r.StreamMessageRequest) -> None:
    switch, ack = controller.switch, request.digest_ack
    if not switch.controllers.arbiter.is_primary(controller):
        raise GRPCError(Status.PERMISSION_DENIED, "Only a primary controller may acknowledge digests.")
    if ack.digest_id not in (await switch.serving_pipeline()).digests:
        by_id((await switch.config()).pipeline.digests, ack.digest_id, "digest")
    if controller.listening:
        controller.listening.reader.gatherer.acknowledge(ack.digest_id, ack.list_id)


_REQUESTS: Mapping[str | None, Callable[[Controller, p4r.StreamMessageRequest], Awaitable[None]]] = {
    "arbitration": _bid,
    "packet": _take_packet_out,
    "digest_ack": _take_digest_ack,
    "other": _take_other,
}
_FEEDS = (
    _end_when_replaced,
    _end_when_reading_fails,
    _give_up_on_earlier_primaries,
    _introduce_sender,
    _send_packets_out,
    _notify_of_idle_rows,
)
"""The tasks that run for as long as a stream is open."""
