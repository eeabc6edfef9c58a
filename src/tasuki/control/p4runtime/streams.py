"""A controller's stream: arbitration. See also `packet_outs`, `listening` and `notifying`.

To take a new kind of request, name its handler in `_REQUESTS`. To send a new kind of message, add a task to
`_FEEDS` that gives it to the `StreamOutbox`.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Hashable, Iterable, Mapping
from functools import partial
from typing import cast

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime import notifying
from tasuki.control.p4runtime.listening import Listening, set_listener
from tasuki.control.p4runtime.outbox import StreamOutbox, stream_error
from tasuki.control.p4runtime.packet_outs import INTRODUCE_WITHIN_S, PacketOuts
from tasuki.control.p4runtime.switch import TenantSwitch
from tasuki.control.pacing import Pace
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.p4runtime.arbitration import election_id_of
from tasuki.p4runtime.pipeline import by_id
from tasuki.p4runtime.values import invalid
from tasuki.system.timeouts import within
from tasuki.wire.p4runtime import calls, parcels, relay
from tasuki.wire.p4runtime.calls import Call
from tasuki.wire.p4runtime.relay import RETURN_WITHIN_S

_RETRY_AFTER_S = 0.05
_TIME_TO_LEAVE_S = 2.0
"""A controller that reconnects can overtake the end of its last stream, which holds its election id."""
_TIME_TO_REJOIN_S = relay.PROBE_EVERY_S + relay.PROBE_TIMEOUT_S
"""How long a primary's relay may take to find a leader that is in its reach."""
_GIVE_UP_EVERY_S = 0.5


class ControllerStream:
    """One open stream."""

    def __init__(self, switch: TenantSwitch) -> None:
        self.switch = switch
        self.highest_known: int | None = None
        self.has_bid = False
        self.is_replaced = asyncio.Event()
        self.has_left = asyncio.Event()
        self._confirmation: p4r.StreamMessageResponse | None = None
        self._is_owed_standing = False
        self.outbox = StreamOutbox(self._wake)
        self.packet_outs = PacketOuts(switch, self.outbox, self._confirm)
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
                self.switch, role, self.packet_outs.sender, self.outbox, self._fail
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

    def _confirm(self, next_packet: int) -> None:
        """Tell a relay that it need not send again the packet-outs before this one."""
        if self.packet_outs.is_relayed:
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
                    if self.packet_outs.is_relayed:
                        with contextlib.suppress(TimeoutError):
                            async with asyncio.timeout(INTRODUCE_WITHIN_S):
                                await self.packet_outs.is_introduced.wait()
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


async def serve(switch: TenantSwitch, call: Call) -> None:
    controller, streams = ControllerStream(switch), switch.controllers.streams
    highest = calls.header(call, calls.HIGHEST_ELECTION_ID)
    if highest.isdecimal() and len(highest) < 40:
        controller.highest_known = int(highest) % (1 << 128)
    key = calls.header(call, calls.IDEMPOTENCY_KEY) or secrets.token_hex(16)
    if isinstance(
        earlier := streams.get(key), ControllerStream
    ):  # The relay has given up the earlier connection.
        earlier.is_replaced.set()
        _leave(earlier, may_return=True, keeps_listening=True)
    streams[key], is_interrupted = controller, False
    controller.packet_outs.begin(call)
    try:
        async with asyncio.TaskGroup() as tasks:
            work = [controller.speak(call), switch.watch_access(), *(feed(controller) for feed in _FEEDS)]
            helpers = [tasks.create_task(each) for each in work]
            await _hear(controller, call)
            controller.outbox.lift_window()
            await controller.packet_outs.join()
            await controller.flush()
            for helper in helpers:
                helper.cancel()
    except ExceptionGroup as errors:
        error = calls.first_of(errors)
        is_interrupted = isinstance(error, UnavailableError)
        raise error from None
    finally:
        may_return = (
            (is_interrupted and controller.packet_outs.is_relayed)
            or controller.is_replaced.is_set()
            or calls.has_lost_its_relay(call)
            or switch.controllers.were_cut_off(time.monotonic())
        )
        _leave(controller, may_return=may_return, keeps_listening=may_return or is_interrupted)
        controller.packet_outs.end(may_return=may_return)
        if streams.get(key) is controller:
            del streams[key]


async def _hear(controller: ControllerStream, call: Call) -> None:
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
            controller.outbox.report([stream_error(request, error)])
        del request  # The next may be long in coming.
        await pace.step()


async def _take_other(controller: ControllerStream, request: p4r.StreamMessageRequest) -> None:
    if (positions := parcels.acknowledged_in(request)) is None:
        await _unsupported(controller, request)
    else:
        controller.outbox.acknowledge(positions)


async def _unsupported(_controller: ControllerStream, request: p4r.StreamMessageRequest) -> None:
    if (kind := request.WhichOneof("update")) is None:
        raise invalid("The message is empty.")
    raise GRPCError(Status.UNIMPLEMENTED, f"Messages of the kind `{kind}` are not supported.")


# Arbitration


async def _bid(controller: ControllerStream, request: p4r.StreamMessageRequest) -> None:
    switch, update = controller.switch, request.arbitration
    if controller.has_bid and update.device_id != switch.device_id:
        raise GRPCError(Status.FAILED_PRECONDITION, "A stream keeps its device id.")
    switch.require_device(update.device_id)
    if election_id_of(update) != controller.highest_known:
        await _let_the_holder_return(switch, update)
    if isinstance(rival := switch.controllers.arbiter.rival(controller, update), ControllerStream):
        with contextlib.suppress(TimeoutError):
            await within(rival.has_left.wait(), _TIME_TO_LEAVE_S)
    if not controller.is_replaced.is_set():
        _tell(switch.controllers.arbiter.bid(controller, update, highest_known=controller.highest_known))
        controller.has_bid = True
        _note_elections(switch)


async def _let_the_holder_return(switch: TenantSwitch, update: p4r.MasterArbitrationUpdate) -> None:
    """Delay a new stream's bid for an awaited id. It may be the restarted primary's, or a rival's."""
    while (until_s := switch.controllers.arbiter.holder_awaited_until_s(update)) is not None:
        if time.monotonic() >= until_s - RETURN_WITHIN_S + _TIME_TO_REJOIN_S:
            return
        await asyncio.sleep(_RETRY_AFTER_S)


def _note_elections(switch: TenantSwitch) -> None:
    arbiter = switch.controllers.arbiter
    with contextlib.suppress(NotFoundError):
        switch.leader.entries.note_election_ids(
            switch.found.id, arbiter.highest_ids(), arbiter.vacant_roles(), arbiter.configs()
        )


async def _give_up_on_earlier_primaries(controller: ControllerStream) -> None:
    """Open a role to its other controllers, once its awaited primary can no longer return."""
    switch, arbiter = controller.switch, controller.switch.controllers.arbiter
    while True:
        now_s = time.monotonic()
        told = arbiter.give_up_inherited() if now_s >= switch.controllers.inherited_until_s else []
        if told := told + arbiter.give_up_awaited(now_s):
            _note_elections(switch)
            _tell(told)
        await asyncio.sleep(_GIVE_UP_EVERY_S)


def _leave(controller: ControllerStream, *, may_return: bool, keeps_listening: bool) -> None:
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
    for controller in cast(Iterable[ControllerStream], controllers):
        controller.follow_standing()
        controller.tell_standing()


async def _end_when_replaced(controller: ControllerStream) -> None:
    await controller.is_replaced.wait()
    raise GRPCError(Status.ABORTED, "A newer stream has the same idempotency key.")


async def _end_when_reading_fails(controller: ControllerStream) -> None:
    raise await controller.failure


# Idle time-outs and digests


async def _notify_of_idle_rows(controller: ControllerStream) -> None:
    """Send idle time-outs. One sweep of the tables serves the primaries of all roles."""
    switch = controller.switch

    def outboxes() -> dict[str, StreamOutbox]:
        receivers = switch.controllers.arbiter.receivers()
        return {role: cast(ControllerStream, primary).outbox for role, primary in receivers.items()}

    await switch.controllers.share(partial(notifying.watch_idle_rows, switch, outboxes))


async def _take_digest_ack(controller: ControllerStream, request: p4r.StreamMessageRequest) -> None:
    switch, ack = controller.switch, request.digest_ack
    if not switch.controllers.arbiter.is_primary(controller):
        raise GRPCError(Status.PERMISSION_DENIED, "Only a primary controller may acknowledge digests.")
    if ack.digest_id not in (await switch.serving_pipeline()).digests:
        by_id((await switch.config()).pipeline.digests, ack.digest_id, "digest")
    if controller.listening:
        controller.listening.reader.gatherer.acknowledge(ack.digest_id, ack.list_id)


_REQUESTS: Mapping[str | None, Callable[[ControllerStream, p4r.StreamMessageRequest], Awaitable[None]]] = {
    "arbitration": _bid,
    "packet": lambda controller, request: controller.packet_outs.take(
        request.packet, controller.switch.controllers.arbiter.role_led_by(controller)
    ),
    "digest_ack": _take_digest_ack,
    "other": _take_other,
}
_FEEDS = (
    _end_when_replaced,
    _end_when_reading_fails,
    _give_up_on_earlier_primaries,
    lambda controller: controller.packet_outs.introduce_sender(),
    lambda controller: controller.packet_outs.send(),
    _notify_of_idle_rows,
)
"""The tasks that run for as long as a stream is open."""
