"""A running node: the forwarding machine on the event loop, and the datapath on a thread beside it.

The two take turns. In its turn, Python takes the datapath's lock, feeds the new events to the machine, does
its own work, carries out the machine's output, and releases the lock so that packets move again.

**A turn is short, whatever tenants and neighbours send.** The datapath hands over only so much at once, and
leaves the rest in its sockets. After `LONGEST_TURN_S` of processor time the node asks for no more, and the
machine puts off the entries that it has yet to examine. The next turn goes on, once packets and timers have
had theirs.
"""

import asyncio
import contextlib
import functools
import os
import sys
import time
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import TypeVar, cast

from tasuki.emulator.datapath import DROPPED, GATED, NewDatapath, Upcall, native_datapath
from tasuki.emulator.engine import Cells, note_progress
from tasuki.emulator.engine.buckets import BucketCells
from tasuki.emulator.engine.digests import DigestRing
from tasuki.emulator.node.capacity import CATCH_UP_S
from tasuki.emulator.node.cpu_ports import CpuPorts
from tasuki.emulator.node.grown import GrownTracer
from tasuki.emulator.node.hosts import Hosts
from tasuki.emulator.node.link import FENCE_S
from tasuki.emulator.node.links import NodeLinks
from tasuki.emulator.node.load import MachineLoad
from tasuki.emulator.node.overload import Overload
from tasuki.emulator.node.register_log import RegisterLog
from tasuki.errors import ConflictError, InputError, NotFoundError
from tasuki.fabric import TAG_BYTES, Cabling, Fabric
from tasuki.forwarding import (
    NOT_DROPS,
    TICK_S,
    Binding,
    Changed,
    Delivery,
    Grown,
    HangUp,
    Invited,
    NodeMachine,
    NodeRoutes,
    Outgrown,
    Progress,
    Register,
    Rewritten,
    SenderRule,
    Snapshot,
)
from tasuki.forwarding.cpu_port import Entered, PacketsIn
from tasuki.forwarding.kept_counts import KeptCounts
from tasuki.forwarding.machine import Notice
from tasuki.forwarding.machine.registers import NO_LOG
from tasuki.forwarding.node import RETRY_S
from tasuki.forwarding.packets import (
    EXCESS,
    MARKER,
    NO_TAG,
    SegmentRunner,
    record,
    split_records,
    vxlan_header,
)
from tasuki.forwarding.sampling import SegmentRun
from tasuki.forwarding.snapshots import OrderId
from tasuki.forwarding.terms import Holding, Stamp
from tasuki.wire.directory import Directory, NodeAddresses
from tasuki.wire.p4runtime.externs import NumberedPacketsOrder
from tasuki.wire.process_probe import LONGEST_STAY_S

LONGEST_TURN_S = 0.02
# To find a register's changes takes time with its size. Exports between ticks may have this share of a core.
_EXPORTING_SHARE = 0.1
_LONGEST_WAIT_FOR_A_RECEIPT_S = 2.0
_GOODBYE_POLL_S = _REST_S = 0.002
_LONGEST_FLUSH_S = 1.0
_LONGEST_SAMPLING_S = 15.0

Answer = TypeVar("Answer")


class Node:
    """A switch's or an endpoint's data plane. Use it on its event loop only, and only after `start`.

    `on_change` is called soon after any generation's progress changes in more than its counts, and
    `on_traffic` once the counts may differ from those that `counts` last returned. A switch that has dropped
    nothing calls `on_passing` instead.
    """

    def __init__(
        self,
        name: str,
        fabric: Fabric,
        directory: Directory,
        *,
        segments: Callable[[Binding, Mapping[str, Cells]], SegmentRunner],
        on_change: Callable[[], None],
        on_traffic: Callable[[], None] = lambda: None,
        on_passing: Callable[[], None] = lambda: None,
        digests: Callable[[Binding], Iterable[DigestRing]] = lambda _: (),
        fence_s: float = FENCE_S,
        catch_up_s: float = CATCH_UP_S,
        may_batch: bool = True,
        new_datapath: NewDatapath = native_datapath,
        kept_counts: KeptCounts | None = None,
        disk: Path | None = None,
    ) -> None:
        self.name = name
        self.has_left = self._is_leaving = False
        self._cabling, self._directory = fabric.cabling(name), directory
        self._on_change, self._on_traffic, self._on_passing = on_change, on_traffic, on_passing
        self._fence_s, self._catch_up_s, self._may_batch = fence_s, catch_up_s, may_batch
        self._load = load = MachineLoad(time.monotonic())
        self._datapath, packet_loop, outboxes, fast_path = new_datapath(
            fabric.metadata_budget_bytes, fence_s, lambda: load.export_interval_s(time.monotonic())
        )
        self._kept_counts = kept_counts or KeptCounts()
        self._datapath.lock()
        packet_loop.keep_counts_in(self._kept_counts)
        self._datapath.unlock(0)
        self._log = RegisterLog(disk, lambda: load.export_interval_s(time.monotonic())) if disk else None
        self._machine = NodeMachine(
            name,
            fabric,
            segments=segments,
            new_cells=Cells,
            new_buckets=BucketCells,
            new_loop=lambda _: packet_loop,
            spare_bytes=self._spare_bytes,
            digests=digests,
            fast_path=fast_path,
            outboxes=outboxes,
            empty_sockets=self._empty_sockets,
            log=self._log or NO_LOG,
            lease_clock=time.monotonic,
            is_out_of_time=self._is_out_of_time,
        )
        self._overload = Overload(name)
        self._grown = GrownTracer(name, directory, self._machine, self.exclusive)
        self.cpu_ports = CpuPorts(self._count_unfetched, on_traffic)
        self._hosts: Hosts | None = None
        self._senders: tuple[SenderRule, ...] = ()
        self._senders_in_force: tuple[SenderRule, ...] = ()
        self._lock_depth = self.turns = 0
        self.has_announced_traffic = self._has_announced_drops = self._is_closed = False
        self._next_turn: asyncio.Handle | None = None
        self._turn_ends_at = self._resting_until = 0.0
        self._has_more_upcalls = self._is_reconfiguring = self._have_routes_changed = False
        self._next_tick: asyncio.TimerHandle | None = None
        self._next_export: asyncio.TimerHandle | None = None
        self._next_retry: asyncio.TimerHandle | None = None
        self._sampling_ends: dict[str, asyncio.TimerHandle] = {}

    async def start(self, *, awaits_ports: bool = False) -> None:
        """An endpoint that `awaits_ports` keeps all that it reads, from the start to its first config."""
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._datapath.doorbell(), self._answer_doorbell)
        with self._locked():
            if self._log:
                self._log.start(self._machine, self.exclusive)
            if awaits_ports:
                self._machine.await_ports(None)
            self._links = NodeLinks(
                self.name,
                self._cabling,
                self._directory,
                self._machine,
                self._datapath,
                turn=self.exclusive,
                load=self._load,
                fence_s=self._fence_s,
                catch_up_s=self._catch_up_s,
            )
            if self._directory.nodes[self.name].vxlan:
                load = self._load if self._may_batch else None
                self._hosts = Hosts(
                    self.name, self._directory, self._machine, self._datapath, self.exclusive, load
                )
                self._senders = self._senders_in_force = self._hosts.sender_rules

    def close(self) -> None:
        """Stops at once, as a crash would."""
        self._is_closed = True
        self._loop.remove_reader(self._datapath.doorbell())
        self._datapath.stop()
        timers = (self._next_turn, self._next_tick, self._next_export, self._next_retry)
        for pending in (*timers, *self._sampling_ends.values()):
            if pending:
                pending.cancel()
        with self._locked():
            self._links.close()
            self._grown.close()
            if self._log:
                self._log.close()
            if self._hosts:
                self._hosts.close()

    def finish_log(self) -> None:
        """Syncs every register. The caller holds a turn, and ends the process within it."""
        if self._log:
            self._log.finish()

    async def leave(self) -> None:
        """Returns once the node has handled the last packet from each neighbour.

        The neighbours keep any later packets.

        An endpoint first leaves its hosts' sockets to its successor, and sends on what it has read.
        """
        if self._hosts:
            await self._leave_hosts(self._hosts)
        self._is_leaving = True
        machine, deadline_s = self._machine, time.monotonic() + _LONGEST_FLUSH_S
        while not self.has_left:
            with self.exclusive():
                has_sent_all = not (machine.waiting or machine.needs_turn or machine.buffers_packets)
                if has_sent_all or time.monotonic() > deadline_s:
                    deadline_s = 0
                    self.has_left = self._links.say_goodbye() and machine.deliver_all()
            await asyncio.sleep(_GOODBYE_POLL_S)
        if self._hosts:
            self._hosts.bequeath_large_frames()

    async def _leave_hosts(self, hosts: Hosts) -> None:
        """Serves on while it buffers packets, which would end with this process, and then stops reading."""
        deadline_s = time.monotonic() + LONGEST_STAY_S
        while True:
            with self.exclusive():
                if not self._machine.buffers_packets or time.monotonic() > deadline_s:
                    self._is_leaving = True
                    hosts.leave()
                    self._machine.send_backlogs()
                    return
            await asyncio.sleep(_GOODBYE_POLL_S)

    def exclusive(self) -> "Node":
        """Takes a turn, during which no packet moves. Turns may be nested, and must not await."""
        return self  # Every message takes a turn, so a generator would cost too much.

    def __enter__(self) -> None:
        self._lock()
        try:
            if self._lock_depth == 1 and not self._is_closed:
                self._take_upcalls()
        except BaseException:
            self._unlock()
            raise

    def __exit__(self, *_: object) -> None:
        try:
            if self._is_reconfiguring:
                note_progress()
            elif not self._is_closed:
                self._carry_out()
        finally:
            self._unlock()

    # From the controller

    @contextlib.contextmanager
    def reconfiguring(self) -> Iterator[None]:
        """Takes one turn for all of a config. What follows from its parts is done once, and not for each."""
        with self.exclusive():
            self._is_reconfiguring = True
            try:
                yield
            finally:
                self._is_reconfiguring = False
                self._follow_ports()

    def prepare(self, checked: Iterable[NodeRoutes]) -> None:
        """Readies routes for `install`. It needs no turn, and may run on any thread."""
        self._machine.prepare(checked)

    async def prepare_log(self, coming: Iterable[NodeRoutes]) -> None:
        """Readies the disk if some routes have a register to log. A disk that stalls holds up only this."""
        if self._log and any(routes.has_a_tenants_register for routes in coming):
            await self._log.prepare()

    def recable(self, cabling: Cabling, added: Mapping[str, NodeAddresses]) -> None:
        """Takes on its part of a fabric that has changed, while traffic flows."""
        moved = self._directory.learn(added)
        with self.exclusive():
            self._machine.recable(cabling)
            self._links.recable(cabling, moved)

    def install(self, routes: NodeRoutes) -> None:
        """Raises InputError, and changes nothing, if the routes cannot be followed here."""
        with self.exclusive():
            self._machine.install(routes)
            self._grown.expect(routes)
            self._note_routes()

    def remove(self, generation: int) -> None:
        with self.exclusive():
            self._machine.remove(generation)
            self._note_routes()

    def commit(
        self, deployment: str, generations: tuple[int, ...], invited: frozenset[str] = frozenset()
    ) -> None:
        with self.exclusive():
            self._follow_ports()
            if self._machine.origin_of_cpu_port(deployment) is None:
                self.cpu_ports.forget_senders(deployment)
            self._machine.commit(deployment, generations, invited)

    def confirm_invitations(self, revision: int, invited: Mapping[int, frozenset[str]]) -> None:
        with self.exclusive():
            self._machine.confirm_invitations(revision, invited)
            self._note_routes()

    def lose_controller(self) -> None:
        if not self._is_closed:
            with self.exclusive():
                self._machine.lose_controller()

    def leave_generations(self, orders: Mapping[int, int]) -> None:
        with self.exclusive():
            self._machine.leave_generations(orders)

    def unloaded(self) -> list[NodeRoutes]:
        return self._machine.unloaded()

    def note_closed(self, generations: frozenset[int]) -> None:
        with self.exclusive():
            self._machine.note_closed(generations)

    def sweep(self, deployment: str, number: int) -> None:
        with self.exclusive():
            self._machine.sweep(deployment, number)

    def transfer_vnis(self, transfers: Mapping[int, int]) -> None:
        with self.exclusive():
            self._follow_ports()
            self._machine.transfer_vnis(transfers)

    def _empty_sockets(self, vnis: Container[int]) -> bool:
        return self._hosts is None or self._hosts.empty_sockets(vnis)

    def await_ports(self, ports: Mapping[int, str] | None) -> None:
        with self.exclusive():
            self._follow_ports()
            self._machine.await_ports(ports)

    def probe(self, neighbours: frozenset[str]) -> None:
        with self.exclusive():
            self._machine.probe(neighbours)

    def keep_registers(self, register_ids: frozenset[str]) -> None:
        self._machine.keep_registers(register_ids)

    def restore_cells(self, register: Register, generation: int, part: Snapshot) -> None:
        self._machine.restore_cells(register, generation, part)

    def forget(self, deployment: str) -> None:
        self._machine.forget(deployment)
        self.cpu_ports.forget(deployment)

    def restrict_senders(self, rules: tuple[SenderRule, ...]) -> None:
        """Says who may send on which VNIs. Raises InputError if the rules cannot be followed here."""
        before, after = self._senders_in_force, tuple(dict.fromkeys(self._machine.invited_senders() + rules))
        if self._hosts and after != before:
            with self.exclusive():
                self._hosts.restrict_senders(after)
            self._senders_in_force = after
        self._senders = rules

    def take_down(self) -> None:
        """Ends every session, refuses new ones, and forgets the routes. Counts survive."""
        with self.exclusive():
            self._links.in_service = False
            self._machine.reset()
            self._note_routes()

    def bring_up(self) -> None:
        self._links.in_service = True

    # From tenants' controllers

    def enter(self, deployment: str, frames: list[bytes], vni: int | None) -> None:
        """Takes frames from the control plane, as excess: by a VNI's port, or else by the CPU port."""
        with self.exclusive():
            if vni is None:
                has_entered = self._machine.enter_by_cpu_port(deployment, frames)
            else:
                routes = self._machine.routes_by_vni().get(vni)
                if has_entered := routes is not None and routes.deployment == deployment:
                    self._machine.enter(b"".join(record(EXCESS, vxlan_header(vni) + each) for each in frames))
            if not has_entered:
                raise ConflictError(f"That port is not at {self.name} at present.")

    def enter_numbered(self, order: NumberedPacketsOrder) -> Entered:
        """Takes a controller's packets once."""
        with self.exclusive():
            if self._is_leaving or (origin := self._machine.origin_of_cpu_port(order.deployment)) is None:
                raise ConflictError(f"The CPU port is not at {self.name} at present.")
            return self.cpu_ports.enter_once(
                order, origin, functools.partial(self.enter, order.deployment, vni=None)
            )

    def sample(self, deployment: str, *, goes_on: bool) -> list[SegmentRun]:
        """Returns the samples so far. Unless it is told again, sampling that goes on ends by itself."""
        if ending := self._sampling_ends.pop(deployment, None):
            ending.cancel()
        if goes_on:
            stop = functools.partial(self.sample, deployment, goes_on=False)
            self._sampling_ends[deployment] = self._loop.call_later(_LONGEST_SAMPLING_S, stop)
        with self.exclusive():
            return self._machine.sample(deployment, goes_on=goes_on)

    @contextlib.contextmanager
    def reading_digests(self) -> Iterator[None]:
        """Takes a turn in which the rings show no digest whose packet's writes could still be lost."""
        with self.exclusive():
            self._machine.withhold_digests()
            yield

    async def use_cells(self, register_id: str, generation: int, use: Callable[[Cells], Answer]) -> Answer:
        """Takes a turn with a register's cells, and returns once the standby has them as they then are.

        Raises ConflictError unless packets would use these cells now, or if the standby may never get them.
        """
        outcome: asyncio.Future[bool] = self._loop.create_future()
        with self.exclusive():
            cells = self.cells(register_id)
            if cells is None or not self._machine.owns(register_id, generation):
                raise ConflictError(f"{self.name} does not own {register_id} at present.")
            answer = use(cells)
            self._machine.when_safe(register_id, generation, outcome.set_result)
        if not outcome.done():
            await asyncio.wait([outcome], timeout=_LONGEST_WAIT_FOR_A_RECEIPT_S)
        if not (outcome.done() and outcome.result()):
            raise ConflictError(f"{self.name} cannot reach the standby of {register_id} at present.")
        return answer

    async def write_once(
        self,
        register_id: str,
        generation: int,
        order: OrderId,
        write: Callable[[Cells], None],
        settled: Iterable[int] = (),
    ) -> None:
        """Writes as `use_cells` does, unless this or an earlier owner has had the same order.

        Returns once the disk has the write. `settled` names earlier orders that are settled by now. While
        the standby has yet to get the cells, or the disk fails, the write is not made, since it could
        otherwise be reported as failed and still take effect.
        """

        def carry_out(cells: Cells) -> None:
            if self._machine.awaits_standby(register_id, generation):
                raise ConflictError(f"{self.name} has no standby for {register_id} at present.")
            if self._log and self._log.is_failing:
                raise ConflictError(f"{self.name} cannot write {register_id} to its disk.")
            if not self._machine.has_carried_out(register_id, order.name):
                write(cells)
            self._machine.note_order(register_id, generation, order, settled)

        if self._machine.awaits_standby(register_id, generation):
            await self.use_cells(register_id, generation, lambda _: None)
        await self.use_cells(register_id, generation, carry_out)
        if self._log and not await self._log.sync():
            raise ConflictError(f"{self.name} cannot write {register_id} to its disk.")

    def _count_unfetched(self, deployment: str, reason: str, packets: int) -> None:
        self._machine.count_outside(deployment, reason, packets)
        self._on_traffic()

    # For reports

    def progress(self) -> dict[int, Progress]:
        with self.exclusive():
            return self._machine.progress()

    def holdings(self) -> dict[str, Holding]:
        return self._machine.holdings()

    def probed(self) -> dict[str, bool]:
        return self._machine.probed()

    def waiting_packets(self) -> dict[str, int]:
        with self._locked():
            return self._machine.waiting_packets()

    def slow_path_packets(self) -> dict[str, int]:
        return self._machine.slow_path_packets()

    def sent_bytes(self) -> dict[str, int]:
        return {name: link.sent_bytes() for name, link in self._links.by_neighbour.items()}

    def strays(self) -> dict[int, int]:
        return self._machine.strays()

    def last_transfer(self) -> int:
        return self._machine.last_transfer()

    def once_admitted(self) -> dict[int, Mapping[str, int]]:
        return self._machine.once_admitted()

    def counts(self) -> dict[str, dict[str, int]]:
        with self.exclusive():
            self.has_announced_traffic = self._has_announced_drops = False
            return self._read_counts()

    def counts_of(self, deployment: str) -> dict[str, int]:
        """Returns counts outside a report. Reading them hides that they moved, so a report must follow."""
        with self.exclusive():
            self._on_traffic()
            return self._read_counts().get(deployment, {})

    def count_drops(self) -> int:
        """Returns how many packets it has dropped in all, or has found no port for.

        Unlike `counts`, this asks for no `on_traffic`.
        """
        with self.exclusive():
            rows = self._read_counts().values()
        drops = sum(packets for row in rows for reason, packets in row.items() if reason not in NOT_DROPS)
        return drops + self._machine.stray_arrivals

    def open_segments(self) -> set[str]:
        """The segments that an entry which has not closed can run."""
        return self._machine.open_segments()

    def runner(self, generation: int, segment: int) -> SegmentRunner | None:
        return self._machine.runner(generation, segment)

    def cells(self, register_id: str) -> Cells | None:
        return cast(Cells | None, self._machine.cells(register_id))

    def marks(self, register_id: str) -> bytes:
        return self._machine.marks(register_id)

    def orders(self, register_id: str) -> tuple[OrderId, ...]:
        return self._machine.orders(register_id)

    def may_write(self, register_id: str) -> bool:
        return self._machine.may_write(register_id)

    def stamp(self, register_id: str) -> Stamp:
        with self.exclusive():
            return self._machine.stamp(register_id)

    @contextlib.contextmanager
    def tap(self, neighbour: str, callback: Callable[[bool, bytes], None]) -> Iterator[None]:
        """Shows each packet on a link, its entry's tag in front, and whether this node sent it."""
        if (link := self._links.by_neighbour.get(neighbour)) is None:
            raise NotFoundError(f"{self.name} has no link to {neighbour}.")

        def show(sent: bool, records: bytes) -> None:
            for tag, packet in split_records(records):
                if tag not in (NO_TAG, MARKER):
                    callback(sent, (tag & ~EXCESS).to_bytes(TAG_BYTES, "big") + packet)

        with self.exclusive():
            link.taps.append(show)
            link.update_attention()
        try:
            yield
        finally:
            with self.exclusive():
                link.taps.remove(show)
                link.update_attention()

    def _read_counts(self) -> dict[str, dict[str, int]]:
        if self._hosts:
            self._hosts.collect_counts()
        return self._machine.counts()

    def _note_routes(self) -> None:
        self._have_routes_changed = True
        if not self._is_reconfiguring:
            self._follow_ports()

    def _follow_ports(self) -> None:
        """Must come before any port opens, and before its strays are judged."""
        if not self._have_routes_changed:
            return
        self._have_routes_changed = False
        self._grown.forget_unrouted()
        if self._hosts:
            self._hosts.follow_ports()

    def _open_invited_ports(self, generation: int) -> None:
        """Guards the ports of an invitation before any packet can move, or else declines it after all."""
        try:
            self.restrict_senders(self._senders)
        except InputError:
            self._machine.remove(generation)
        self._note_routes()

    # Turns

    @contextlib.contextmanager
    def _locked(self) -> Iterator[None]:
        self._lock()
        try:
            yield
        finally:
            self._unlock()

    def _lock(self) -> None:
        if not self._lock_depth:
            self._datapath.lock()
            self.turns += 1
            self._turn_ends_at = time.thread_time() + LONGEST_TURN_S
        self._lock_depth += 1

    def _unlock(self) -> None:
        self._lock_depth -= 1
        if not self._lock_depth:
            self._datapath.unlock(self._awaited_activity())

    def _is_out_of_time(self) -> bool:
        return time.thread_time() > self._turn_ends_at

    def _awaited_activity(self) -> int:
        """Packets wake Python only if no timer is running that will look at them anyway."""
        awaited = 0 if self._has_announced_drops else DROPPED
        if self._machine.reports_passing_packets and not self.has_announced_traffic:
            awaited |= Upcall.MOVED
        if self._machine.holds_registers and not self._next_tick:
            awaited |= Upcall.SEGMENT_RAN
        return awaited if self._next_export else awaited | GATED

    def _spare_bytes(self, neighbour: str) -> float:
        return self._links.by_neighbour[neighbour].spare_bytes()

    def _answer_doorbell(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self._datapath.doorbell())
        with self.exclusive():
            pass

    def _take_upcalls(self) -> None:
        self._has_more_upcalls = False
        while not self._has_more_upcalls and (upcalls := self._datapath.take_upcalls()):
            for (kind, subject), alike in groupby(upcalls, itemgetter(0, 1)):
                if kind == Upcall.MESSAGE:
                    self._links.receive(subject, map(itemgetter(2), alike))
                else:
                    for upcall in alike:
                        self._handle(*upcall)
                note_progress()
            # Held-up links go on next, so their packets must find the rules that the messages lead to.
            if not self._machine.settled:
                self._carry_out()
            self._has_more_upcalls = self._is_out_of_time()

    def _handle(self, kind: int, subject: int, body: bytes) -> None:
        if kind <= Upcall.SEGMENT_RAN:
            self._machine.note_traffic(ran=kind == Upcall.SEGMENT_RAN, dropped=bool(subject))
        elif kind == Upcall.UNSTEADY:
            self._machine.reclaim(subject)
        elif kind == Upcall.OVERLOADED:
            self._report_overload(body, subject / 1000)
        elif kind == Upcall.UNREACHABLE and self._hosts:
            self._hosts.count_unreachable(subject, int.from_bytes(body, sys.byteorder))
        else:
            self._links.handle(kind, subject, body)

    def _report_overload(self, intake: bytes, stood_s: float) -> None:
        if intake and self._hosts:
            deployment = self._hosts.deployment_at(int.from_bytes(intake, sys.byteorder))
            self._overload.report_intake(self._directory, deployment, stood_s)
        else:
            stood_s = self._overload.judge_links(self._links.backlogs, stood_s, time.monotonic())
            self._overload.report(self._directory, self._machine.take_work(), stood_s)

    def _carry_out(self) -> None:
        """Does whatever the machine has to say, and sets the timers that it needs."""
        while True:
            for notice in self._machine.advance():
                self._act_on(notice)
            if not self._next_export and self._machine.has_unexported_packets:
                self._export()
            self._links.flush()
            if self._machine.settled:
                break
        if self._hosts:
            self._hosts.follow_deliveries()
        self._announce_traffic()
        self._overload.report_full_holds(self._directory, self._machine, time.monotonic())
        if (self._has_more_upcalls or self._machine.needs_turn) and not self._next_turn:
            self._next_turn = self._loop.call_soon(self._go_on)
        if not self._next_tick and self._machine.needs_tick:
            self._tick_later()
        if not self._next_retry and self._machine.needs_retry:
            self._next_retry = self._loop.call_later(RETRY_S, self._retry)

    def _announce_traffic(self) -> None:
        """An endpoint's kernel drops packets unseen, so any of its traffic may have been dropped."""
        if not self._machine.counts_moved:
            return
        if (self._hosts or self._machine.has_dropped) and not self._has_announced_drops:
            self.has_announced_traffic = self._has_announced_drops = True
            self._on_traffic()
            if self._hosts:
                self._hosts.note_traffic()
        elif not self.has_announced_traffic:
            self.has_announced_traffic = True
            self._on_passing()

    def _act_on(self, notice: Notice) -> None:
        if isinstance(notice, Changed):
            self._loop.call_soon(self._on_change)
        elif isinstance(notice, HangUp):
            self._links.hang_up(notice.neighbour)
        elif isinstance(notice, Invited):
            self._open_invited_ports(notice.generation)
        elif isinstance(notice, Grown):
            self._grown.report(notice, time.monotonic())
        elif isinstance(notice, Outgrown):
            self._loop.call_soon(self._grown.report_outgrown, notice)  # No packet need wait for the search.
        elif isinstance(notice, Rewritten):
            self._grown.remember(notice)
        elif isinstance(notice, PacketsIn):
            with self._kept_counts.delivering(notice.deployment, notice.count):
                self.cpu_ports.put_packets(notice)
        elif isinstance(notice, Delivery) and self._hosts:
            with self._kept_counts.delivering(notice.deployment, notice.count):
                self._hosts.send(notice)
        elif self._hosts:
            self._hosts.send(notice)

    def _go_on(self) -> None:
        """Goes on with long work. While links are behind, that gets half of the time at most."""
        with self.exclusive():
            started_s = time.thread_time()
            if time.monotonic() < self._resting_until and self._datapath.is_behind():
                self._next_turn = self._loop.call_later(_REST_S, self._go_on)
                return
            self._next_turn = None
            self._machine.next_turn()
            self._carry_out()
            now, spent_s = time.monotonic(), time.thread_time() - started_s
            is_long = self._is_out_of_time() or self._machine.deferred_bytes()
            self._resting_until = now + (spent_s if is_long else 0)
            self._overload.report_deferred(self._directory, self._machine, now)

    def _export(self) -> None:
        started_s = time.thread_time()
        self._machine.export()
        spent_s = time.thread_time() - started_s
        rest_s = max(self._load.export_interval_s(time.monotonic()), spent_s / _EXPORTING_SHARE)
        self._next_export = self._loop.call_later(min(rest_s, TICK_S), self._end_rest_from_exports)

    def _end_rest_from_exports(self) -> None:
        with self.exclusive():
            self._next_export = None

    def _retry(self) -> None:
        with self.exclusive():
            self._next_retry = None
            self._machine.retry()

    def _tick(self) -> None:
        with self.exclusive():
            # While segments run it goes on ticking, which spares the wake-up that would start it again.
            is_busy = self._machine.needs_tick
            self._machine.tick()
            self._next_tick = None
            if is_busy:
                self._tick_later()

    def _tick_later(self) -> None:
        self._next_tick = self._loop.call_later(TICK_S, self._tick)
