"""A world whose nodes are drained, moved, retired and restarted while messages wait on them for a controller.

Each segment makes a digest of each packet, and each delivery makes a packet-in. The controller comes and
goes. Racks move too, and tenants aim edits and deletions at them. No message may come twice, and none may be
lost unless its node has failed.
"""

from collections import Counter
from dataclasses import replace
from functools import partial

from msgspec import structs

from tasuki.emulator.node.cpu_ports import CpuPorts
from tasuki.errors import ConflictError
from tasuki.forwarding import NodeReport
from tasuki.forwarding.controller_queue import (
    PACKET_IN,
    ControllerQueue,
    ListenerBatch,
    Message,
    QueueReading,
    SavedQueue,
    position_key,
)
from tasuki.forwarding.cpu_port import UNREAD, Origin
from tasuki.forwarding.node import LOST_DIGESTS
from tasuki.rollout import Situation, State, reconciler
from tasuki.rollout.hardware import departures, stored_queues
from tasuki.wire.p4runtime.externs import QueueOrder
from tests.simulator import tenants
from tests.simulator.moves import MovingWorld
from tests.simulator.nodes import Process
from tests.simulator.promises import NO_DROPS, PROGRESS, Promises, expect

RACK_MOVES, CONTROLLER_COMES_OR_GOES = 0.06, 0.02
"""Chances in each tick."""
DIGEST, ROLE = "digest", ""
LISTENERS = frozenset({ROLE})


class MessagePromises(Promises):
    def __init__(self) -> None:
        super().__init__()
        self.processes: dict[str, QueuingProcess] = {}
        self.made: list[tuple[str, str]] = []
        """The deployment and the node of each message."""
        self.heard = Counter[int]()

    def delivered(self, port, frame: bytes) -> None:
        super().delivered(port, frame)
        self.processes[port.endpoint].queue(self._packet(frame).deployment, PACKET_IN)

    def check_stored(self, state: State, budget_bytes: int) -> None:
        """The crash of a switch that makes digests leaves a gap in the counts, as a copier's does."""
        super().check_stored(state, budget_bytes)
        for generation in state.generations.values():
            self._copiers[generation.deployment].update(*generation.hosts)

    def check_accounts(self, state: State, **failures: bool) -> None:
        """A lost message is no lost packet."""
        state = state.draft()
        for name, totals in state.totals.items():
            counts = {why: n for why, n in totals.counts.items() if why not in (UNREAD, *LOST_DIGESTS)}
            expect(counts == totals.counts or self.crashed, NO_DROPS, f"{name} shows {totals.counts}")
            state.totals[name] = replace(totals, counts=counts)
        super().check_accounts(state, **failures)

    def check_messages(self, state: State) -> None:
        expect(max(self.heard.values(), default=1) == 1, NO_DROPS, "a controller got a message twice")
        for number, (name, node) in enumerate(self.made):
            is_excused = name not in state.deployments or node in self.crashed
            expect(self.heard[number] or is_excused, NO_DROPS, f"a message of {name} on {node} is lost")


class QueuingProcess(Process):
    def __init__(self, *args) -> None:
        super().__init__(*args)
        self.cpu_ports = CpuPorts(self.machine.count_outside, lambda: None)
        self.promises.processes[self.name] = self
        self._reported_queues: object = None

    def queue(self, deployment: str, kind: str) -> None:
        self.cpu_ports.put(
            deployment, [Message(kind, Origin(), len(self.promises.made).to_bytes(4))], lost={}
        )
        self.promises.made.append((deployment, self.name))

    def _runner(self, binding, cells):
        runner = super()._runner(binding, cells)

        def process(*packet):
            self.queue(binding.segment.partition(":")[0], DIGEST)
            return runner.process(*packet)

        return replace(runner, process=process)

    def report(self, *, even_if_unchanged: bool = False) -> NodeReport | None:
        running = sorted(segment.partition(":")[0] for segment in self.machine.open_segments())
        queued, sealed = dict.fromkeys(running, 0) | self.cpu_ports.queued(), self.cpu_ports.sealed()
        has_changed, self._reported_queues = (queued, sealed) != self._reported_queues, (queued, sealed)
        report = super().report(even_if_unchanged=even_if_unchanged or has_changed)
        kind = "queued_digests" if self.name in self.fabric.switches else "queued_packet_ins"
        return report and structs.replace(report, sealed_queues=sealed, **{kind: queued})


class DepartingWorld(MovingWorld):
    process_type = QueuingProcess
    promises_type = MessagePromises
    has_a_controller = False

    def __init__(self, *args, **options) -> None:
        super().__init__(*args, **options)
        self._positions: dict[str, int] = {}
        for name in self.fabric.neighbours:
            self.wiring.start(name)

    def storm(self) -> None:
        super().storm()
        self.has_a_controller ^= self.rng.random() < CONTROLLER_COMES_OR_GOES
        if self.leader and self.rng.random() < RACK_MOVES:
            rack = self.rng.choice(sorted(self.fabric.endpoints))
            self._aim_at(rack)
            self.after(self.rng.uniform(0, 0.5), partial(self._move_rack, rack))

    def tick(self, happen) -> None:
        super().tick(happen)
        if self.leader:
            self._take_over_queues()
        if self.leader and self.has_a_controller:
            self._read_queues()

    def check_stored(self, state: State) -> None:
        """To allow drops is to give up the messages on a switch that does not answer."""
        super().check_stored(state)
        self.promises.crashed.update(state.may_drop() & self.promises.taken_for_dead)

    def check_accounts(self) -> None:
        super().check_accounts()
        self.expect_every_message()

    def expect_every_message(self) -> None:
        self.has_a_controller, deadline_s = True, self.now_s + 30
        while not self.leader or self.leader.state.stored_queues or self._has_queued_messages():
            expect(self.now_s < deadline_s, PROGRESS, "a queue never empties")
            self.tick(lambda: None)
        self.promises.check_messages(self.leader.state)

    def _has_queued_messages(self) -> bool:
        return any(
            each.cpu_ports.queued() or each.cpu_ports.sealed() for each in self.wiring.processes.values()
        )

    # Racks

    def _aim_at(self, rack: str) -> None:
        """Delete a deployment that has a port at a rack, or give one a port there."""
        state = self.leader.state
        if not (known := state.named(self.rng.choice(self.setting.names))):
            return
        build = state.target(known).build
        service = build.chain.service
        if any(port.endpoint == rack for port in service.ports):
            self.change(self.delete, self.leader, known.name)
        else:
            service = replace(service, ports=(service.ports[0], replace(service.ports[1], endpoint=rack)))
            chain = replace(build.chain, service=service)
            self.send_version(known.id, tenants.build_of(self.rng, chain, list(build.banks)))

    def _move_rack(self, rack: str) -> None:
        if (
            self.leader
            and rack in self.fabric.endpoints
            and not departures.ports_that_keep(self.leader.state, rack)
        ):
            self.move([rack])

    # The leader's shell, and the controller

    def _in_reach(self, node: str) -> QueuingProcess | None:
        """Return a node's process, unless a question to it is lost."""
        process = self.wiring.processes.get(node)
        answers = process and not process.paused and node not in self.out_of_reach
        return process if answers and self.rng.random() < 0.7 else None

    def _take_over_queues(self) -> None:
        for node, order in stored_queues.orders(self.leader.situation(self.now_s)).items():
            if (process := self._in_reach(node)) and (saved := process.cpu_ports.hand_over(order)):
                self.leader.ask(reconciler.ChangeIntent(partial(stored_queues.store, node=node, saved=saved)))

    def _read_queues(self) -> None:
        for process in filter(None, map(self._in_reach, sorted(self.wiring.processes))):
            for deployment in process.cpu_ports.queued():
                self._hear(
                    process.cpu_ports.serve(QueueOrder(deployment, (0, 0), LISTENERS, self._reading()))
                )
        stored = self.leader.state.stored_queues
        for name in () if self.leader.has_requests else sorted(stored, key=lambda name: stored[name].serial):
            self._read_stored(self.leader.state, name)

    def _read_stored(self, state: State, name: str) -> None:
        before = state.stored_queues[name].cursors
        queue = ControllerQueue.load(SavedQueue(name, state.stored_messages[name], before), self.now_s)
        batch = queue.serve(LISTENERS, self._reading(), (0, 0), self.now_s)

        def note(situation: Situation) -> State:
            after, losses = queue.cursors(), queue.take_losses()
            return stored_queues.note_reading(
                situation, name, before=before, after=after, waiting=len(queue), losses=losses
            )

        self.leader.ask(
            reconciler.ChangeIntent(note),
            lambda answer: isinstance(answer, ConflictError) or self._hear(batch),
        )

    def _reading(self) -> QueueReading:
        return QueueReading(ROLE, "relay", confirmed=dict(self._positions))

    def _hear(self, batch: ListenerBatch) -> None:
        for number, message in batch.messages:
            self._positions[position_key(batch.queue, message.kind)] = number
            self.promises.heard[int.from_bytes(message.data)] += 1
