"""One stream's packet-outs, on their way to the rack of the CPU port.

Packet-outs are numbered. A relay is told which ones have been handled, and resends the rest to the next
leader. The endpoint skips a number that it has already seen. If its record is newer than a packet's first
offer, it cannot know, and skips that packet too. So no packet enters twice.

**A packet-out that was accepted is shown as waiting until it has entered, or has been counted as dropped**,
even if its stream ends. It waits like any buffered packet: for as long as the control plane is at fault, and
for 14 s if its rack is. One that is given up is counted before a relay may forget it. The
store is told how many have waited for 0.1 s with no relay behind them, for the next leader to count. It is
also told of a stream's first packet-out, so that `count_gaps` rises if its leader or its relay is lost.

A role's packet-outs enter in the order in which they were accepted, whichever of its primaries sent them.
"""

import asyncio
import contextlib
import contextvars
import copy
import itertools
import secrets
import time
from collections.abc import Callable, Collection
from functools import partial
from itertools import islice, takewhile
from typing import NamedTuple

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime.outbox import StreamOutbox, stream_error
from tasuki.control.p4runtime.switch import PASSING_ERRORS, TenantSwitch
from tasuki.control.pacing import Pace
from tasuki.errors import ConflictError, NotFoundError, TasukiError, UnavailableError
from tasuki.forwarding.cpu_port import MOST_PPS, Entered, Entrance
from tasuki.forwarding.machine.traffic.buffering import STALE_AFTER_S
from tasuki.forwarding.packets import ETHERNET_HEADER_BYTES
from tasuki.p4runtime.values import invalid
from tasuki.rollout import DEFAULT_POLICY, Release
from tasuki.rollout.counts.packet_outs import senders, with_unsent, without_lost
from tasuki.rollout.view.giving_up import is_gone
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.externs import NumberedPacketsOrder
from tasuki.wire.p4runtime.relay import RETURN_WITHIN_S

INTRODUCE_WITHIN_S = 0.5
_MOST_WAITING = 512
"""The most packet-outs that may wait for one stream."""
_MOST_OFFERED = 256
_MOST_LEFT_BEHIND = 4 * _MOST_WAITING
"""If more wait for a deployment, the packet-outs of a stream that ends are given up at once."""
_RETRY_AFTER_S = 0.05
_GIVE_UP_EVERY_S = 1.0
"""Each time takes a write to the store."""
_STORE_AFTER_S = 0.05
"""Most packet-outs have entered by then, and so cost no write to the store."""
_endings: set[asyncio.Task[None]] = set()
_acceptances = itertools.count()


class _WaitingPacketOut(NamedTuple):
    packet: p4r.PacketOut
    since_s: float
    role: str
    place: int
    """Its place in the order in which all streams' packet-outs were accepted."""


class PacketOuts:
    """`confirm` is told the number before which all have been handled."""

    def __init__(self, switch: TenantSwitch, outbox: StreamOutbox, confirm: Callable[[int], None]) -> None:
        self.sender = secrets.token_hex(16)
        """The name under which they are numbered."""
        self.is_relayed = False
        self.is_introduced = asyncio.Event()
        """Set after the first try to make the endpoint know of this sender."""
        self._switch, self._outbox, self._confirm = switch, outbox, confirm
        self._next_number = 0
        self._fresh_from = 0
        """The packet-outs before this number may have entered."""
        self._entrance = Entrance()
        """Where they last entered."""
        self._waiting: dict[int, _WaitingPacketOut] = {}
        self._changed, self._has_sent = asyncio.Condition(), asyncio.Event()
        self._offering = asyncio.Lock()
        self._sending: asyncio.Task[None] | None = None
        self._storing: asyncio.Task[None] | None = None
        self._deaf_until_s = self._gave_up_s = 0.0
        self._held = 0
        """How many the store takes to be waiting."""
        self._is_stored = False
        """Whether the store may know of this sender."""

    def begin(self, call: calls.Call) -> None:
        """Go on with a relay's numbers, and begin to send."""
        sender, _, first = calls.header(call, calls.FIRST_PACKET).partition(" ")
        if first.isdecimal() and len(first) < 19 and len(sender) < 64:
            self.sender, self._next_number, self.is_relayed = sender, int(first), True
            repeated = calls.header(call, calls.REPEATED_PACKETS)
            is_sound = repeated.isdecimal() and len(repeated) < 9
            self._fresh_from = int(first) + (int(repeated) if is_sound else 0)
        self._switch.leader.fleet.waiting_packet_outs[self._key] = self._waiting
        self._switch.controllers.next_packet_outs[self] = self._next_in_line
        self._sending = asyncio.create_task(self._send_all(), context=contextvars.Context())
        if self.is_relayed:
            self._is_stored = self._key in senders(self._switch.leader.state, are_relayed=True)
        self._storing = asyncio.create_task(self._store_held(), context=contextvars.Context())

    # Taking

    async def take(self, packet: p4r.PacketOut, role: str | None) -> None:
        """Queue a packet-out of a `role`'s primary.

        This waits while the queue is full, so HTTP/2 slows the controller down.
        """
        try:
            if role is None:
                raise GRPCError(Status.PERMISSION_DENIED, "Only a primary controller may send packets.")
            checked = await self._checked(packet)
            self._waiting[self._next_number] = _WaitingPacketOut(
                checked, time.monotonic(), role, next(_acceptances)
            )
        except GRPCError:
            self._next_number += 1
            await self._note_handled(())
            raise
        self._next_number += 1
        self._has_sent.set()
        async with self._changed:
            self._changed.notify_all()
            await self._changed.wait_for(lambda: len(self._waiting) < _MOST_WAITING)

    async def _checked(self, packet: p4r.PacketOut) -> p4r.PacketOut:
        switch = self._switch
        if (cpu_port := self._cpu_port()) is None:
            raise GRPCError(Status.FAILED_PRECONDITION, "No version with a `cpu_port` serves.")
        release = cpu_port[0]
        pipeline = (await switch.config(release.version)).pipeline
        header = pipeline.packet_out
        most_bytes = release.chain.tenant_mtu_bytes(switch.leader.network.fabric.mtu_bytes)
        if not ETHERNET_HEADER_BYTES <= header.size_bytes + len(packet.payload) <= most_bytes:
            raise invalid(
                f"With its metadata, a packet has from {ETHERNET_HEADER_BYTES} to {most_bytes} bytes."
            )
        if pipeline.strings:
            packet = copy.copy(packet)  # An error gives the packet back as it came.
            switch.translator(pipeline).to_numbers(packet, Status.INVALID_ARGUMENT)
        return header.bare(packet)

    def _cpu_port(self) -> tuple[Release, str] | None:
        """Return the release that serves and the endpoint of its CPU port, if it has one.

        A release that a stop or a restore has interrupted still counts, so that its packet-outs are counted.
        """
        state = self._switch.leader.state
        known = state.deployments.get(self._switch.found.id)
        release = self._switch.serving or state.release(known.serving if known and known.target else None)
        port = release.chain.service.cpu_port if release else None
        return (release, port.endpoint) if release and port else None

    async def join(self) -> None:
        async with self._changed:
            await self._changed.wait_for(lambda: not self._waiting)

    async def _note_handled(self, numbers: Collection[int]) -> None:
        for number in numbers:
            del self._waiting[number]
        self._confirm(next(iter(self._waiting), self._next_number))
        async with self._changed:
            self._changed.notify_all()

    # Sending

    @property
    def _key(self) -> tuple[str, str]:
        return self._switch.found.id, self.sender

    @property
    def _is_newest_stream(self) -> bool:
        return self._switch.leader.fleet.waiting_packet_outs.get(self._key) is self._waiting

    async def send(self) -> None:
        """Raise whatever ends the sending, which goes on until `end` even if this is cancelled."""
        if self._sending:
            await asyncio.shield(self._sending)

    def _next_in_line(self) -> tuple[str, int] | None:
        """Return the role and the place of the packet-out that has waited longest here."""
        return next(((each.role, each.place) for each in self._waiting.values()), None)

    def _whose_turn_it_is(self) -> list[int]:
        """List the next packet-outs, up to any that another primary of their role has sent before."""
        lines = self._switch.controllers.next_packet_outs
        others = [
            first
            for stream, next_in_line in lines.items()
            if stream is not self and (first := next_in_line())
        ]

        def is_next(number: int) -> bool:
            own = self._waiting[number]
            return not any(role == own.role and place < own.place for role, place in others)

        return list(takewhile(is_next, islice(self._waiting, _MOST_OFFERED)))

    async def _send_all(self) -> None:
        while True:
            async with self._changed:
                await self._changed.wait_for(lambda: self._waiting)
            if not (numbers := self._whose_turn_it_is()):
                await asyncio.sleep(_RETRY_AFTER_S)
                continue
            next_turn_s = time.monotonic() + len(numbers) / MOST_PPS
            async with self._offering:
                try:
                    await self._send_once(numbers)
                except (ConflictError, UnavailableError) as error:
                    await self._give_up(self._waiting_in_vain(), str(error))
                    next_turn_s = time.monotonic() + _RETRY_AFTER_S
                except NotFoundError as error:
                    await self._give_up(numbers, str(error))
                if self._held and not self._waiting:
                    await self._count(held=0)
            await asyncio.sleep(next_turn_s - time.monotonic())

    async def _send_once(self, numbers: list[int]) -> None:
        """Offer the packets, and again for as long as the endpoint answers that its entrance has changed."""
        while cpu_port := self._cpu_port():
            switch, entrance = self._switch, self._entrance
            pipeline = await switch.pipeline_of(entrance.origin) or await switch.serving_pipeline()
            header, frames, misfits = pipeline.packet_out, {}, []
            pace = Pace()
            for number in numbers:
                await pace.step()
                packet = self._waiting[number].packet
                try:
                    frames[number] = header.to_frame(packet)
                except GRPCError as error:  # The packet was made for another version.
                    misfits.append(stream_error(p4r.StreamMessageRequest(packet=packet), error))
            entered = await self._offer(cpu_port[1], frames, entrance)
            if entered.entrance == entrance:
                self._outbox.report(misfits)
                skipped = {number for number in frames if number < entered.known_from}
                await self._give_up(skipped, "The CPU port has moved, or its rack has restarted.")
                await self._note_handled(set(numbers) - skipped)
                return
        raise NotFoundError("No version with a `cpu_port` serves.")

    async def _offer(self, endpoint: str, frames: dict[int, bytes], made_for: Entrance) -> Entered:
        """Offer frames once. They count as having perhaps entered, unless it is certain that they did not."""
        switch, fresh_from = self._switch, self._fresh_from
        order = NumberedPacketsOrder(switch.found.id, self.sender, frames, made_for, fresh_from)
        after_them = max(fresh_from, max(frames, default=-1) + 1)
        if made_for.record:  # With no record, frames cannot enter.
            self._fresh_from = after_them
        try:
            entered = await switch.leader.fleet.send_numbered_packets(endpoint, order)
        except UnavailableError:
            self._entrance = Entrance(made_for.origin)
            raise
        except (ConflictError, NotFoundError):
            self._fresh_from = fresh_from
            raise
        self._fresh_from = after_them if entered.entrance == made_for else fresh_from
        self._entrance = entered.entrance
        return entered

    async def introduce_sender(self) -> None:
        """Put a relay in each new record of the endpoint's, so that a change of leader loses no packet.

        Only its newest stream may, since an older one does not know of all the packets that have entered.
        """
        switch, introduced_in = self._switch, None
        while self.is_relayed:
            current, cpu_port = switch.leader.state.current(switch.found.id), self._cpu_port()
            if current and cpu_port and current.number != introduced_in and self._is_newest_stream:
                with contextlib.suppress(*PASSING_ERRORS):
                    async with self._offering:
                        for _ in ("to learn the entrance", "to be recorded"):
                            entered = await self._offer(cpu_port[1], {}, self._entrance)
                    introduced_in = entered.entrance.origin.generation
            self.is_introduced.set()
            await asyncio.sleep(INTRODUCE_WITHIN_S)

    # Giving up

    def _waiting_in_vain(self) -> list[int]:
        """List the packets that are to be given up, now that an offer has failed."""
        now_s = time.monotonic()
        if self._switch.leader.deaf_s() >= DEFAULT_POLICY.stall_s:  # The rack may be as well as ever.
            self._deaf_until_s = now_s
            return []
        if self._switch.leader.state.stop and not self.is_relayed:  # The leader may be about to end.
            return list(self._waiting)
        if now_s < self._gave_up_s + _GIVE_UP_EVERY_S and len(self._waiting) < _MOST_WAITING:
            return []
        if self._is_rack_beyond_waiting_for():
            return list(self._waiting)
        stale_s = now_s - STALE_AFTER_S
        stale = takewhile(lambda number: self._waiting[number].since_s < stale_s, self._waiting)
        return list(stale) if self._deaf_until_s < stale_s else []

    def _is_rack_beyond_waiting_for(self) -> bool:
        """Say whether it is dead and does not restart, or has long been down and now blocks the stream."""
        situation, cpu_port = self._switch.leader.situation(), self._cpu_port()
        if cpu_port is None:
            return False
        rack = cpu_port[1]
        down_s = situation.now_s - situation.observed.down.get(rack, situation.now_s)
        is_dead = is_gone(situation, rack) and not situation.state.node(rack).is_restarting
        if is_dead and down_s > situation.policy.rack_restarts_within_s:
            return True
        return len(self._waiting) >= _MOST_WAITING and down_s > STALE_AFTER_S

    async def _give_up(self, numbers: Collection[int], why: str) -> None:
        if not numbers:
            return
        self._gave_up_s = time.monotonic()
        # A relay that misses the confirmation sends them again.
        doubtful = sum(self.is_relayed or number < self._fresh_from for number in numbers)
        held = min(self._held, len(self._waiting) - len(numbers))
        await self._count(doubtful, pathless=len(numbers) - doubtful, held=held)
        await self._note_handled(numbers)
        lost = GRPCError(Status.UNAVAILABLE, f"{len(numbers)} packets may not have been sent. {why}")
        self._outbox.report([stream_error(p4r.StreamMessageRequest(packet=p4r.PacketOut()), lost)])

    async def _store_held(self) -> None:
        """Have the store know of this sender, and how many wait, even while an offer has no answer.

        The number falls only when none is left, so a stream that is always full costs few writes.
        """
        await self._has_sent.wait()
        while not self._is_stored:
            try:
                await self._count(held=0 if self.is_relayed else len(self._waiting))
            except TasukiError:  # They can wait without the store.
                self._is_stored, self._held = False, 0
                await asyncio.sleep(_GIVE_UP_EVERY_S)
        while not self.is_relayed:
            async with self._changed:
                await self._changed.wait_for(lambda: len(self._waiting) > self._held)
            await asyncio.sleep(_STORE_AFTER_S)
            if len(self._waiting) <= (held := self._held):
                continue
            if next(iter(self._waiting.values())).since_s <= time.monotonic() - _STORE_AFTER_S:
                try:
                    await self._count(held=len(self._waiting))
                except TasukiError:  # They can wait without the store.
                    self._held = min(self._held, held)

    async def _count(self, doubtful: int = 0, *, pathless: int = 0, held: int = 0) -> None:
        self._held, self._is_stored = held, True
        count = partial(
            with_unsent, is_relayed=self.is_relayed, doubtful=doubtful, pathless=pathless, held=held
        )
        await self._switch.leader.change(partial(count, deployment=self._switch.found.id, sender=self.sender))

    def end(self, *, may_return: bool) -> None:
        """See to what a stream has left waiting. A relay that `may_return` sends that again."""
        ending = self._end(is_resent=may_return and self.is_relayed)
        _endings.add(task := asyncio.create_task(ending, context=contextvars.Context()))
        task.add_done_callback(_endings.discard)

    async def _end(self, *, is_resent: bool) -> None:
        if self._sending is None:
            return
        fleet, shown = self._switch.leader.fleet, self._switch.leader.fleet.waiting_packet_outs
        has_room = fleet.count_waiting_packet_outs()[self._switch.found.id] <= _MOST_LEFT_BEHIND
        if has_room and not (is_resent or self._sending.done()):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(STALE_AFTER_S):
                    await self.join()
        async with self._offering:
            self._sending.cancel()
        if self._storing:
            self._storing.cancel()
        del self._switch.controllers.next_packet_outs[self]
        del self._sending, self._storing, self._confirm  # A cycle with this would pin the whole call.
        if not self._is_newest_stream:
            return  # The relay's next stream has them.
        shown[self._key] = left = list(self._waiting)
        self._waiting.clear()
        is_owed = bool(left) or self._is_stored or self._has_sent.is_set()
        if is_owed and is_resent:
            await asyncio.sleep(RETURN_WITHIN_S)
        if shown.get(self._key) is left:
            del shown[self._key]
            if is_owed:
                with contextlib.suppress(TasukiError):  # The leader's term may be over.
                    await self._store_the_end(len(left), is_lost=is_resent)

    async def _store_the_end(self, doubtful: int, *, is_lost: bool) -> None:
        """A relay that is lost takes with it what it had read from its controller."""
        if is_lost:
            end = partial(without_lost, lost=[self._key])
        else:
            end = partial(with_unsent, deployment=self._switch.found.id, sender=self.sender, is_relayed=None)
        await self._switch.leader.change(partial(end, doubtful=doubtful))
