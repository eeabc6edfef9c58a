"""What a node's machine shows of its counts, routes and registers. Nothing here changes a generation."""

from collections.abc import Callable, Iterable, Mapping

from tasuki.fabric import Port
from tasuki.forwarding.entries import Run
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.registers import NodeRegisters, RegisterCopies, TrackedCells
from tasuki.forwarding.machine.registers.log import Checkpoint, Record
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.node import NodeRoutes, PortDemand, Progress
from tasuki.forwarding.packets import SegmentRunner
from tasuki.forwarding.snapshots import OrderId
from tasuki.forwarding.terms import UNUSED, Holding, Stamp


class Inspection:
    """The part of `NodeMachine` that reports and controllers use."""

    def __init__(
        self, name: str, traffic: NodeTraffic, copies: RegisterCopies, registers: NodeRegisters
    ) -> None:
        self._name, self._traffic, self._copies, self._registers = name, traffic, copies, registers
        self._generations = traffic.generations

    @property
    def link_numbers(self) -> Mapping[str, int]:
        """Each neighbour's link, which is also the number of its outlet."""
        return self._traffic.links.numbers

    @property
    def deliveries(self) -> Mapping[int, Port]:
        """The outlets whose packets are counted as delivered, and need only be sent to a port's host."""
        return self._traffic.rules.deliveries

    @property
    def holds_registers(self) -> bool:
        return bool(self._copies.by_id)

    @property
    def counts_moved(self) -> bool:
        """Whether `counts` may have changed since it was last called."""
        return self._traffic.books.uncounted

    @property
    def has_dropped(self) -> bool:
        """Whether it has dropped a packet since `counts` was last called."""
        return self._traffic.books.has_dropped

    def progress(self) -> dict[int, Progress]:
        self._registers.account()
        has_successor = self._traffic.ports.has_successor
        return {
            number: self._registers.progress(number, each.progress(has_successor))
            for number, each in self._generations.items()
        }

    def holdings(self) -> dict[str, Holding]:
        return self._registers.holdings()

    def counts(self) -> dict[str, dict[str, int]]:
        self._registers.account()
        self._traffic.books.uncounted = self._traffic.books.has_dropped = False
        return {deployment: dict(counts) for deployment, counts in self._traffic.books.counts.items()}

    def waiting_packets(self) -> dict[str, int]:
        """Counts, by deployment, the packets that wait here for a route, a lease, their turn or cells."""
        waiting = self._traffic.buffer.packets.copy()
        for generation in self._generations.values():
            if (deployment := generation.routes.deployment) in self._traffic.holds.size_bytes:
                waiting[deployment] += sum(
                    each.packets for vertex in generation.vertices for each in vertex.held
                )
        for entrance in self._traffic.rules.entrances.values():
            waiting[entrance.generation.routes.deployment] += self._traffic.ports.awaiting_a_lease(entrance)
        return dict(+waiting)

    def slow_path_packets(self) -> dict[str, int]:
        return dict(self._traffic.slow_path_packets)

    def strays(self) -> dict[int, int]:
        return self._traffic.ports.strays.uncounted()

    def last_transfer(self) -> int:
        return self._traffic.ports.last_transfer

    @property
    def stray_arrivals(self) -> int:
        return self._traffic.ports.strays.arrivals

    def count_outside(self, deployment: str, reason: str, packets: int) -> None:
        """For drops before a packet has entered a generation, or after it has left."""
        self._traffic.books.count_outside(deployment, reason, packets)

    def count_lost(self, tag: int, reason: str, packets: int) -> None:
        """For packets that had come to an entry, and were lost where the loop could not count them."""
        self._traffic.books.count_out(tag, reason, packets)

    def routes_by_vni(self) -> dict[int, NodeRoutes]:
        """Returns the newest installed routes that have each of this endpoint's ports."""
        return {
            port.vni: generation.routes
            for _, generation in sorted(self._generations.items())
            for port in generation.routes.ports
            if port.endpoint == self._name and not port.is_cpu
        }

    def demand_of(self, generation: int, vni: int) -> PortDemand:
        return self._generations[generation].demand_by_vni[vni]

    def routes_of(self, deployment: str) -> list[NodeRoutes]:
        return [generation.routes for generation in self._generations_of(deployment)]

    def _generations_of(self, deployment: str) -> list[NodeGeneration]:
        return [g for g in self._generations.values() if g.routes.deployment == deployment]

    def take_work(self) -> list[tuple[NodeRoutes, float]]:
        """Returns each generation that has had packets here since the last call, and their time."""
        self._registers.account()
        work = []
        for generation in self._generations.values():
            if generation.recent_work_s:
                work.append((generation.routes, generation.recent_work_s))
                generation.recent_work_s = 0
        return work

    def deferred_bytes(self) -> dict[str, int]:
        """Returns what is held for each deployment that has packets waiting for processor time."""
        deployments = {vertex.generation.routes.deployment for vertex in self._traffic.holds.deferring}
        return {deployment: self._traffic.holds.size_bytes[deployment] for deployment in deployments}

    def nearly_full_holds(self) -> list[str]:
        """Returns the deployments whose held packets will soon overflow, if more come."""
        return self._traffic.holds.nearly_full()

    def open_segments(self) -> set[str]:
        return {
            generation.routes.bindings[action.segment].segment
            for generation in self._generations.values()
            if generation.runners and not generation.is_sealed
            for vertex in generation.vertices
            if isinstance(action := vertex.entry.action, Run) and not vertex.closed
        }

    def unloaded(self) -> list[NodeRoutes]:
        """Returns the shares that this switch had left when it was reprogrammed, and has yet to install."""
        return [generation.routes for generation in self._generations.values() if generation.is_unloaded]

    def runner(self, number: int, segment: int) -> SegmentRunner | None:
        """Returns what runs a segment of a generation here, if anything does."""
        generation = self._generations.get(number)
        return generation.runners.get(segment) if generation else None

    # Registers

    def cells(self, register_id: str) -> TrackedCells | None:
        copy = self._copies.by_id.get(register_id)
        return copy.cells if copy else None

    def stamp(self, register_id: str) -> Stamp:
        self._registers.offload.reclaim_register(register_id)
        copy = self._copies.by_id.get(register_id)
        return copy.stamp if copy else UNUSED

    def marks(self, register_id: str) -> bytes:
        return self._copies.by_id[register_id].marks

    def orders(self, register_id: str) -> tuple[OrderId, ...]:
        return tuple(self._copies.by_id[register_id].orders)

    def freeze(self, *, is_final: bool = False) -> Callable[[], Checkpoint]:
        """Copies the registers just as the log has them now. Any thread may call the result, to pack them.

        After a checkpoint that `is_final`, the node must not run again.
        """
        self._registers.offload.reclaim_all()
        self._registers.account()
        return self._copies.freeze(is_final=is_final)

    def recover(self, checkpoint: Checkpoint, records: Iterable[Record], *, is_log_whole: bool) -> None:
        """Takes up the copies of this node's last process, and keeps them until the first config."""
        self._copies.recover(checkpoint, records, is_log_whole=is_log_whole)
        self._registers.keep_all()

    def may_write(self, register_id: str) -> bool:
        """Says whether packets of the committed generations could yet be run on a register's cells here."""
        return self._registers.may_write(register_id)

    def owns(self, register_id: str, generation: int) -> bool:
        """Says whether a packet of this generation would use these cells here, now."""
        return self._registers.serving(register_id, generation) is not None

    def has_carried_out(self, register_id: str, name: int) -> bool:
        """Says whether a register that this node `owns` has had an order, here or at an earlier owner."""
        return name in self._copies.by_id[register_id].orders

    def note_order(
        self, register_id: str, generation: int, order: OrderId, settled: Iterable[int] = ()
    ) -> None:
        """Passes on, as a packet's, what an order has just written to cells that this node `owns`.

        The `settled` orders are earlier ones.
        """
        earlier = (
            OrderId(name, is_settled=True) for name in settled if self.has_carried_out(register_id, name)
        )
        self._registers.publish(register_id, generation, {register_id: (*earlier, order)})

    def awaits_standby(self, register_id: str, generation: int) -> bool:
        """Says whether this node's standby has yet to get a register's cells."""
        holder = self._registers.serving(register_id, generation)
        return holder is not None and holder.awaits_first_receipt

    def when_safe(self, register_id: str, generation: int, on_outcome: Callable[[bool], None]) -> None:
        """Says in time whether cells that this node `owns` will outlast it, as they are now."""
        self._registers.publish(register_id, generation, on_outcome=on_outcome)
