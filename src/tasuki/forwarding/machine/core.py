"""A node's whole state machine. docs/design/forwarding.md gives the ideas.

The caller feeds a machine events, calls `advance`, and moves what is `waiting` to the neighbours with `take`,
until it is `settled`. What waits for a neighbour with no session belongs to the next session: dial the
neighbour, and call `end_session` if that fails.

The class is built in layers, each of which uses only those before it: `inspection.py`, `sessions.py`,
`lifecycle.py` and `reception.py`. This last one has packets, ports and time.
"""

import math
from collections.abc import Callable, Container, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, cast

from tasuki.fabric import TAG_BYTES, Cabling, Fabric
from tasuki.forwarding.cpu_port import Origin, PacketsIn
from tasuki.forwarding.entries import Register
from tasuki.forwarding.fast_path import FastPath
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.outboxes import Outboxes, PlainOutboxes
from tasuki.forwarding.machine.reception import Reception
from tasuki.forwarding.machine.registers import NO_LOG, NewCells, NodeRegisters, RegisterCopies, WriteAheadLog
from tasuki.forwarding.machine.sessions import HangUp, Invited
from tasuki.forwarding.machine.traffic import (
    Delivery,
    Grown,
    MayGrow,
    NodeTraffic,
    Outgrown,
    Rewritten,
    TooBig,
)
from tasuki.forwarding.machine.vertex import Digests
from tasuki.forwarding.messages import (
    Message,
)
from tasuki.forwarding.node import Binding
from tasuki.forwarding.packets import LARGEST_PACKET_BYTES, Loop, Records, SegmentRunner
from tasuki.forwarding.sampling import SegmentRun
from tasuki.forwarding.snapshots import Snapshot


@dataclass(frozen=True, slots=True)
class Changed:
    """Some generation's progress has changed in more than its counts."""


Notice = Delivery | TooBig | MayGrow | Rewritten | Grown | Outgrown | PacketsIn | HangUp | Changed | Invited


class NodeMachine(Reception):
    def __init__(
        self,
        name: str,
        fabric: Fabric,
        *,
        segments: Callable[[Binding, Mapping[str, Any]], SegmentRunner],
        new_cells: NewCells,
        new_buckets: NewCells | None = None,
        new_loop: Callable[[int], Loop] = PacketLoop,
        spare_bytes: Callable[[str], float] = lambda _: math.inf,
        digests: Callable[[Binding], Iterable[Digests]] = lambda _: (),
        fast_path: FastPath | None = None,
        outboxes: Outboxes | None = None,
        empty_sockets: Callable[[Container[int]], bool] = lambda _: True,
        log: WriteAheadLog = NO_LOG,
        lease_clock: Callable[[], float] | None = None,
        is_out_of_time: Callable[[], bool] = lambda: False,
    ) -> None:
        """`segments` is given a binding's cells by array name. `new_buckets` makes the cells of meters.

        `spare_bytes` says how much excess a neighbour's link could take now. `empty_sockets` gives the loop
        all that hosts have sent so far on some VNIs, and says whether it could. Whoever gives it `outboxes`
        sends what is in them, and calls `note_sent` instead of `take`. With a `lease_clock`, a rack's packets
        wait for leases. It must be the loop's clock, and go on while the process is paused. Once the
        caller's turn `is_out_of_time`, work that can wait is left for `next_turn`.
        """
        loop = new_loop(fabric.metadata_budget_bytes)
        traffic = NodeTraffic(name, loop, outboxes or PlainOutboxes(loop), spare_bytes)
        copies = RegisterCopies(new_cells, new_buckets or new_cells, traffic.marks, log)
        registers = NodeRegisters(traffic, copies, fast_path)
        parts = traffic, copies, registers, segments, digests, empty_sockets, lease_clock
        super().__init__(name, *parts, has_a_fast_path=fast_path is not None, is_out_of_time=is_out_of_time)
        self._budget_bytes = fabric.metadata_budget_bytes
        self._add_links(fabric.cabling(name))

    def recable(self, cabling: Cabling) -> None:
        """Takes on new links, and a new budget and MTU. Generations that it holds keep the MTU they had."""
        self._add_links(cabling)

    def _add_links(self, cabling: Cabling) -> None:
        self._traffic.links.endpoints = cabling.endpoints
        self.reports_passing_packets |= any(each in cabling.endpoints for each in (self._name, *cabling.mbps))
        for neighbour, mbps in cabling.mbps.items():
            most_bytes = cabling.mtu_bytes - TAG_BYTES if mbps else LARGEST_PACKET_BYTES
            self._traffic.links.add(neighbour, most_bytes, mbps)
        if cabling.metadata_budget_bytes != self._budget_bytes:
            self._budget_bytes = cabling.metadata_budget_bytes
            self._traffic.loop.set_budget(self._budget_bytes)

    # From the controller

    def lose_controller(self) -> None:
        """Stops trusting the leader's word that a port has no path, since word of a new path may not come."""
        self._traffic.ports.await_new_routes()

    def sweep(self, deployment: str, number: int) -> None:
        """Drops, as `no_path`, a deployment's buffered packets that are stale."""
        self._traffic.sweep(deployment, number)

    def await_ports(self, ports: Mapping[int, str] | None) -> None:
        """Has an endpoint keep strays. `ports` has its VNIs' deployments, or is None until a config comes."""
        if self._name in self._traffic.links.endpoints:
            self._traffic.ports.announce(ports)
            for vni in self._uncommitted_vnis().difference(ports or ()):
                if packets := self._traffic.ports.strays.start_afresh(vni):
                    self._traffic.ports.count_strays(None, packets)
            self._traffic.loop.keep_strays(self._traffic.ports.strays.wanted_bytes)

    def _uncommitted_vnis(self) -> set[int]:
        dormant = (each for each in self._generations.values() if not each.awake)
        return {vertex.vni for each in dormant for vertex in each.vertices if vertex.vni is not None}

    def bar_strays(self, has_other_senders: Callable[[int], bool]) -> None:
        """Keeps out the strays of each VNI whose senders were not checked as they are from now on."""
        self._traffic.sort_output()
        for vni in filter(has_other_senders, self._traffic.ports.strays.lots):
            self._traffic.ports.strays.bar(vni)

    def keep_registers(self, register_ids: frozenset[str]) -> None:
        """Keeps these registers' cells even if no generation names them, and drops other unnamed cells."""
        self._registers.keep(register_ids)

    def restore_cells(self, register: Register, generation: int, part: Snapshot) -> None:
        self._copies.restore(register, generation, part)

    # From neighbours and hosts

    def receive_packets(self, neighbour: str, records: Records) -> None:
        self._traffic.loop.process(self._traffic.links.numbers[neighbour], records)
        self.note_traffic(ran=True)

    def enter(self, datagrams: Records) -> None:
        self._enter_strays()
        self._traffic.loop.enter(datagrams)
        self.note_traffic(ran=False)

    def _enter_strays(self) -> None:
        """A port that has just opened must number what it has kept before anything that comes later."""
        if self._has_opened_ports:
            self._has_opened_ports = False
            self._traffic.ports.enter_strays()

    def origin_of_cpu_port(self, deployment: str) -> Origin | None:
        """Says which routes a controller's packets would enter."""
        return self._traffic.ports.origin_of_cpu_port(deployment)

    def enter_by_cpu_port(self, deployment: str, frames: list[bytes]) -> bool:
        """Takes packets from a tenant's controller. Returns False if its CPU port is not here at present."""
        return self._traffic.ports.enter_by_cpu_port(deployment, frames)

    def sample(self, deployment: str, *, goes_on: bool) -> list[SegmentRun]:
        """Returns what a deployment's segments have been seen to do here, and starts afresh or stops."""
        self._traffic.sort_output()
        return self._traffic.samples.take(deployment, goes_on=goes_on)

    def note_traffic(self, *, ran: bool, dropped: bool = False) -> None:
        """Packets have passed through the loop. `ran` says that they may have written to registers."""
        self._traffic.books.uncounted = True
        self._traffic.books.unstamped |= ran
        self._traffic.books.has_dropped |= dropped

    # Time and turns

    def tick(self) -> None:
        """To be called every few tens of milliseconds while `needs_tick`. Safety never depends on it."""
        self._registers.tick()
        self._traffic.books.unstamped = False
        self._closing.tick()
        self._dead_ends.tick()
        self._renewals.renew()

    def export(self) -> None:
        """To be called while `has_unexported_packets`, as often as is worth the time. Else a tick does it."""
        if self._registers.gates.needs_export:
            self._closing.account()

    def reclaim(self, holder: int) -> None:
        """The fast path can serve a holder no longer."""
        if vertex := self._traffic.vertices.get(holder):
            self._registers.offload.reclaim(vertex.generation.routes.deployment)

    def withhold_digests(self) -> None:
        """Withholds the digests of packets that wait at a gate. Call it before reading any digest."""
        if any(vertex.gate and vertex.digests for vertex in self._traffic.vertices.values()):
            self._closing.account()

    def send_backlogs(self) -> None:
        """Sends on what leases and windows keep at an endpoint that is about to end, and would lose it."""
        self._renewals.waive()

    def deliver_all(self) -> bool:
        """Delivers all that an endpoint holds, after its last packet.

        Call it until it says that nothing is held.
        """
        self._closing.account()
        return self._closing.deliveries.give_up_order()

    def next_turn(self) -> None:
        """Goes on with long work. To be called while `needs_turn`, with a look at the links between."""
        self._closing.next_turn()

    # Outputs

    def advance(self) -> list[Notice]:
        traffic, closing = self._traffic, self._closing
        traffic.sort_output()
        for vertex in traffic.holds.deferring:
            if vertex not in closing.to_examine:
                closing.releasing[vertex] = None
        if closing.settled:
            self._registers.offload.offload_holders()
        if self.settled:
            self._renewals.renew()
            return []
        # The ports of an invitation are guarded only once its notice has been acted on.
        if not self._notices:
            self._enter_strays()
        while not closing.settled:
            closing.settle()
            self._outages.move_on()
            self._awaited = None
        self._renewals.renew()
        notices: list[Notice] = [*self._notices, *traffic.for_hosts, *[Changed()] * closing.changed]
        self._notices, closing.changed = [], False
        traffic.for_hosts.clear()
        return notices

    @property
    def waiting(self) -> list[str]:
        """The neighbours for which something waits."""
        links = self._traffic.links
        return [links.neighbours[link] for link in links.outboxes.waiting]

    def waiting_bytes(self, neighbour: str) -> dict[str, int]:
        """Returns how much waits for a neighbour, for each deployment that has anything."""
        return self._traffic.links.outboxes.sizes_bytes(self._traffic.links.numbers[neighbour])

    def take(
        self, neighbour: str, packet_credit_bytes: float, link_credit_bytes: float = math.inf
    ) -> list[PacketBatch | Message]:
        """What to send now. With no credit, only messages that are ahead of their deployment's packets."""
        outboxes, link = (
            cast(PlainOutboxes, self._traffic.links.outboxes),
            self._traffic.links.numbers[neighbour],
        )
        if items := outboxes.take(link, packet_credit_bytes, link_credit_bytes):
            self.note_sent()
        return items

    def note_sent(self) -> None:
        """Packets have left an outbox, so an entry may have sent its last."""
        self._closing.examine(self._closing.behind_packets)

    def shed(self, neighbour: str, keep_bytes: float) -> None:
        """Drops the newest packets of a link's longest queues, as `link_overload`."""
        self._traffic.shed(neighbour, keep_bytes)
        self.note_sent()

    def count_excess(self, neighbour: str, origins: bytes) -> None:
        """Packets beyond their demand have been taken out of a link's outlet, and dropped."""
        self._traffic.books.count_unsent(neighbour, PacketBatch(b"", origins), "over_demand")

    @property
    def settled(self) -> bool:
        has_news = self._closing.changed or self._traffic.for_hosts or self._notices
        return self._closing.settled and not (has_news or self._has_opened_ports)

    @property
    def has_unexported_packets(self) -> bool:
        return any(gate.unstamped for gate in self._traffic.busy_gates)

    @property
    def buffers_packets(self) -> bool:
        """Whether any packets wait here for a hop, or behind packets that do."""
        return self._traffic.buffer.has_packets

    @property
    def needs_turn(self) -> bool:
        return bool(self._closing.releasing or self._closing.put_off)

    @property
    def needs_tick(self) -> bool:
        return bool(
            self._closing.waits.needs_tick
            or self._closing.deliveries.needs_tick
            or self._closing.barriers.needs_tick
            or self._closing.leaves.emptying
            or self._registers.gates.needs_tick
            or self._dead_ends.needs_tick
            or self._renewals.needs_tick
            or any(self._closing.firm_refusal_ticks.values())
            or (self._traffic.books.unstamped and self.holds_registers)
        )
