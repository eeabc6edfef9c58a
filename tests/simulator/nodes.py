"""Node processes, and the sessions between them."""

import json
import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from tasuki.emulator.device.arbitration import DeviceArbitration
from tasuki.emulator.device.routes import apply_routes, check_room, require_current, returnable, routes_after
from tasuki.fabric import Fabric
from tasuki.forwarding import NodeReport, NodeRoutes, Page, Pipeline
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.machine import Delivery, HangUp, NodeMachine, PacketBatch
from tasuki.forwarding.messages import Rebind
from tasuki.forwarding.node import LastCounts
from tasuki.forwarding.packets import split_records
from tasuki.forwarding.snapshots import OrderId
from tasuki.wire.p4runtime.externs import BankKey, DeviceConfig, Inventory, NodeChange
from tests.simulator.disks import Disk
from tests.simulator.promises import Promises, Sighting

FENCE_S = 0.9


class Cells:
    def __init__(self, switch: str, _width_bits: int, _size: int) -> None:
        self.switch = switch
        self.values: dict[str, int] = {}
        self.changed: set[str] = set()
        self.taken_up_by = None
        self.on_copy = lambda _: None

    def add_one(self, key: str) -> int:
        self.values[key] = self.values.get(key, 0) + 1
        self.changed.add(key)
        return self.values[key]

    def swap(self, key: str, value: int) -> int:
        old, self.values[key] = self.values.get(key, 0), value
        self.changed.add(key)
        return old

    def restore(self, page) -> None:
        self.apply(page.packed)

    def snapshot(self) -> bytes:
        return json.dumps(self.values, sort_keys=True).encode()

    def freeze(self):
        pages = (Page(0, 0, self.snapshot()),)
        return lambda: pages

    def take_changes(self) -> bytes:
        changes, self.changed = {key: self.values[key] for key in sorted(self.changed)}, set()
        return json.dumps(changes).encode() if changes else b""

    def apply(self, data: bytes, replace: bool = False) -> None:
        self.values = ({} if replace else self.values) | json.loads(data or b"{}")
        self.on_copy(self)


@dataclass
class Session:
    queues: dict[str, deque] = field(default_factory=dict)
    ended_by: set[str] = field(default_factory=set)
    was_fenced: bool = False


class WatchedLoop(PacketLoop):
    """Tells which VNIs it has a rule for, and how many packets have ever waited for a lease."""

    def __init__(self, budget_bytes: int, clock: Callable[[], float]) -> None:
        super().__init__(budget_bytes, clock=clock)
        self.vnis: set[int] = set()
        self.unleased_packets = 0

    def _enter(self, vni, *rest) -> None:
        before = sum(self.held(vni).values())
        super()._enter(vni, *rest)
        self.unleased_packets += sum(self.held(vni).values()) - before

    def set_ingress(self, vni, rule, /) -> None:
        super().set_ingress(vni, rule)
        (self.vnis.discard if rule is None else self.vnis.add)(vni)


class Process:
    """One boot of one node."""

    def __init__(self, name: str, boot: str, fabric: Fabric, promises: Promises) -> None:
        self.name, self.boot, self.fabric, self.promises = name, boot, fabric, promises
        self.disk = Disk()
        self.machine = NodeMachine(
            name,
            fabric,
            segments=self._runner,
            new_cells=self._new_cells,
            new_loop=self._new_loop,
            empty_sockets=self._empty_sockets,
            log=self.disk,
            lease_clock=self._now_s,
        )
        self.machine.await_ports(None)
        self.sessions: dict[str, Session] = {}
        self.silent_since_s: dict[str, float] = {}
        self.datagrams: list[bytes] = []
        self.paused = self.was_paused = False
        self.has_left = False
        """It is about to restart, and takes neither datagrams nor sessions."""
        self.stirred = True
        self.pipeline, self.stages = Pipeline(), ()
        self.arbiter = DeviceArbitration(device_id=1)
        self.routes: dict[int, NodeRoutes] = {}
        self.banks: frozenset[BankKey] = frozenset()
        self.loading: float | None = None  # Until when.
        self.revision = self._sequence = 0
        self._booted_s = promises.histories.now_s
        self._last_report: tuple = ()
        self.inherited_counts: tuple[LastCounts, ...] = ()

    def recover(self, disk: Disk) -> None:
        self.machine.recover(disk.checkpoint, disk.records, is_log_whole=disk.is_whole)
        self.disk.compact(self.machine.freeze(is_final=True)())

    def _now_s(self) -> float:
        return self.promises.histories.now_s

    def _new_cells(self, width_bits: int, size: int) -> Cells:
        cells = Cells(self.name, width_bits, size)
        cells.on_copy = self.promises.histories.note_copy
        return cells

    def _new_loop(self, budget_bytes: int) -> WatchedLoop:
        self.loop = WatchedLoop(budget_bytes, self._now_s)
        return self.loop

    def _empty_sockets(self, _vnis) -> bool:
        self.read_datagrams()
        return True

    def read_datagrams(self) -> None:
        while self.datagrams and not self.has_left:
            self.promises.entered(self.datagrams[0], self.sighting(), self.loop.vnis)
            self.machine.enter(self.datagrams.pop(0))
            self.stirred = True

    def _runner(self, binding, cells):
        self.promises.check_loaded(self.name, self.pipeline, binding)
        return self.promises.runner(self, binding, cells)

    def inventory(self) -> Inventory:
        held, unloaded = frozenset(self.routes), returnable(self.machine, self.pipeline)
        return Inventory(self.boot, self.revision, self.pipeline.number, held, self.banks, unloaded)

    def reprogram(self, config: DeviceConfig, now_s: float) -> None:
        require_current(self.name, self.boot, self.revision, config)
        switch = self.fabric.switches[self.name]
        self.stages = self.promises.check_pipeline(switch, config.pipeline)
        self.machine.reset()
        self.pipeline, self.routes, self.banks = config.pipeline, {}, frozenset()
        self.loading, self.stirred = now_s + switch.model.reprogram_ms / 1000, True

    def apply(self, change: NodeChange) -> None:
        require_current(self.name, self.boot, self.revision, change)
        switch = self.fabric.switches.get(self.name)
        neighbours, returning = self.fabric.neighbours[self.name], returnable(self.machine, self.pipeline)
        routes = routes_after(change, self.routes, self.name, neighbours, returning)
        self.banks = self.banks - change.remove_banks | frozenset(change.add_banks)
        self.promises.check_routes(switch, list(routes.values()), self.banks)
        check_room(self.name, switch and switch.model, routes.values(), self.stages)
        apply_routes(self.machine, change, self.routes, routes)
        self.routes, self.revision, self.stirred = routes, change.revision, True
        self.inherited_counts = ()

    def report(self, *, even_if_unchanged: bool = False) -> NodeReport | None:
        if not self.stirred and not even_if_unchanged:
            return None
        self.stirred = False
        machine = self.machine
        content = self.revision, bool(self.loading), machine.progress(), machine.counts(), machine.probed()
        content += machine.strays(), machine.last_transfer(), machine.holdings(), machine.waiting_packets()
        content += (self.has_left,)
        if content == self._last_report and not even_if_unchanged:
            return None
        self._last_report, self._sequence = content, self._sequence + 1
        return NodeReport(
            self.boot,
            self._sequence,
            self.revision,
            pipeline=self.pipeline.number,
            reprogramming=bool(self.loading),
            stages=() if self.loading else self.stages,
            generations=content[2],
            counts=content[3],
            probed=content[4],
            strays=content[5],
            last_transfer=content[6],
            registers=content[7],
            waiting=content[8],
            has_left=self.has_left,
            once_admitted=self.machine.once_admitted(),
            last_counts=self.inherited_counts,
            uptime_s=self.promises.histories.now_s - self._booted_s,
        )

    def last_counts(self) -> tuple[LastCounts, ...]:
        """A packet counts as delivered only once it has been sent."""
        traffic, counts = self.machine._traffic, self.machine.counts()
        for unsent in (each for each in traffic.for_hosts if isinstance(each, Delivery)):
            counts[unsent.deployment]["delivered"] -= unsent.count
        return *self.inherited_counts, LastCounts(self.boot, counts, self.machine.strays())

    def use_cells(self, register: str, generation: int, *, writes: bool) -> None:
        """Reads or writes a register for a controller, as `Node.use_cells` and `Node.write_once` do."""
        machine, histories = self.machine, self.promises.histories
        cells = machine.cells(register)
        if cells is None or not machine.owns(register, generation):
            return
        if writes and not machine.awaits_standby(register, generation):
            write = histories.write(register, cells)
            machine.note_order(register, generation, OrderId(write.number))
        read, self.stirred = histories.begin_read(register, cells), True
        machine.when_safe(register, generation, lambda is_safe: is_safe and histories.answer(read))

    def sighting(self) -> Sighting:
        return Sighting(self.boot, self._sequence)

    def leave(self, neighbour: str) -> None:
        if session := self.sessions.pop(neighbour, None):
            session.ended_by.add(self.name)
        self.silent_since_s.pop(neighbour, None)
        self.stirred = True


class Wiring:
    """Moves what nodes send, late and in any order between links. `cut` links lose everything.

    A silent neighbour is sent a first batch, as if it had been heard lately, unless it is `long_silent`.
    """

    def __init__(self, rng: random.Random, fabric: Fabric, promises: Promises) -> None:
        self.rng, self.fabric, self.promises = rng, fabric, promises
        self.processes: dict[str, Process] = {}
        self.cut: set[frozenset[str]] = set()
        self._ticked_s = 0.0
        self.long_silent: set[str] = set()
        self.after_reading: Callable[[], None] | None = None
        """Is called between each node's reading and its sending. It may kill or pause any node."""
        self.kept_counts_percent = 60
        """How many processes leave their counts to the next. The others die as with their machine."""
        self._last_counts: dict[str, tuple[LastCounts, ...]] = {}
        self.disks: dict[str, Disk] = {}
        """Of the nodes whose process has ended, and that have kept theirs."""
        for name in fabric.neighbours:
            self.start(name)

    @property
    def has_queues(self) -> bool:
        processes = self.processes.values()
        return any(session.queues[each.name] for each in processes for session in each.sessions.values())

    def start(self, name: str) -> None:
        self.processes[name] = Process(name, f"{self.rng.getrandbits(48):x}", self.fabric, self.promises)
        self.inherit(name)

    def inherit(self, name: str) -> None:
        """Gives a new process the counts and the disk that its node's last process has left."""
        self.processes[name].inherited_counts = self._last_counts.pop(name, ())
        if disk := self.disks.pop(name, None):
            self.processes[name].recover(disk)

    def leave_cells(self, name: str) -> None:
        """Does what SIGTERM does before the process ends."""
        if checkpoint := self.processes[name].machine.freeze(is_final=True)():
            self.disks[name] = Disk(checkpoint)

    def terminate(self, name: str) -> None:
        self.leave_cells(name)
        self.kill(name)

    def kill(self, name: str) -> None:
        """The node loses its disk too, unless the caller keeps that in `disks`."""
        process = self.processes.pop(name)
        if int(process.boot, 16) % 100 >= self.kept_counts_percent:
            self.promises.boots_without_counts.add(process.boot)
            self.promises.lost_their_counts.add(name)
        else:
            self._last_counts[name] = process.last_counts()
        self.promises.killed_boots.add(process.boot)
        for neighbour in list(process.sessions):
            process.leave(neighbour)

    def turn(self, now_s: float, *, tick: bool, only: set[str] | None = None) -> None:
        processes = [each for name, each in self.processes.items() if only is None or name in only]
        elapsed_s = max(0.0, now_s - self._ticked_s)
        if tick:
            self._ticked_s = now_s
        for process in self.rng.sample(processes, len(processes)):
            if not self._runs(process):
                process.was_paused = True
                continue
            self.fence_itself(process)
            if process.loading and now_s >= process.loading:
                process.loading, process.stirred = None, True
            if tick and process.machine.needs_tick:
                process.machine.tick()
            if tick and process.machine.needs_retry:
                process.machine.retry(elapsed_s)
            if process.machine.needs_turn:
                process.machine.next_turn()
            self._receive(process)
            if self.after_reading:
                self.after_reading()
                if not self._runs(process):
                    continue
            while not process.machine.settled or process.stirred or process.machine.waiting:
                self.act(process)
                self._send(process, now_s)
                if process.machine.settled:
                    break
            if tick:
                self._probe(process, now_s)

    def is_awake(self, process: Process) -> bool:
        """Says whether a node runs, and has dealt with the end of any pause."""
        return self._runs(process)

    def _runs(self, process: Process) -> bool:
        return not process.paused and self.processes.get(process.name) is process

    def _answers(self, process: Process, neighbour: str) -> bool:
        """A node that wakes answers nothing before its first turn. What it said earlier earns no trust."""
        peer = self.processes.get(neighbour)
        return not (peer and (peer.paused or peer.was_paused)) and not (
            self.cut and frozenset((process.name, neighbour)) in self.cut
        )

    def fence_itself(self, process: Process) -> None:
        """As the datapath does when it wakes from a pause, if some neighbour has fenced it meanwhile."""
        was_paused, process.was_paused = process.was_paused, False
        has_fenced = (each.was_fenced for each in process.sessions.values())
        for neighbour in list(process.sessions) if was_paused and any(has_fenced) else ():
            self._end(process, neighbour)

    def _receive(self, process: Process) -> None:
        process.read_datagrams()
        for neighbour, session in list(process.sessions.items()):
            queue = session.queues[process.name]
            if not (queue or session.ended_by) or frozenset((process.name, neighbour)) in self.cut:
                continue
            unread_is_lost = session.ended_by and self.rng.random() < 0.5
            while queue and not unread_is_lost and self.rng.random() < 0.9:
                item, process.stirred = queue.popleft(), True
                if isinstance(item, PacketBatch):
                    self.promises.arrived(item.records, process.sighting())
                    process.machine.receive_packets(neighbour, item.records)
                else:
                    process.machine.receive(neighbour, item)
                    if isinstance(item, Rebind) and item.generation not in process.machine.progress():
                        self.act(process)  # A real link stands still until the machine's answer is acted on.
                        break
            if session.ended_by and (unread_is_lost or not queue):
                self._end(process, neighbour)

    def act(self, process: Process) -> None:
        for notice in process.machine.advance():
            process.stirred = True
            if isinstance(notice, HangUp):
                process.leave(notice.neighbour)
            elif isinstance(notice, Delivery):
                for _, frame in split_records(notice.records):
                    self.promises.delivered(notice.port, frame)
        process.machine.export()

    def _send(self, process: Process, now_s: float) -> None:
        for neighbour in list(process.machine.waiting):
            if not self._answers(process, neighbour):
                first_silence = neighbour not in process.silent_since_s and neighbour not in self.long_silent
                process.silent_since_s.setdefault(neighbour, now_s)
                if not first_silence or neighbour not in process.sessions:
                    continue
            elif neighbour not in process.sessions and not self._dial(process, neighbour):
                self._end(process, neighbour)
                continue
            process.sessions[neighbour].queues[neighbour].extend(self._take(process, neighbour))

    def _take(self, process: Process, neighbour: str) -> list:
        return process.machine.take(neighbour, float("inf"))

    def _dial(self, process: Process, neighbour: str) -> bool:
        peer = self.processes.get(neighbour)
        if peer is None or peer.loading or peer.has_left or process.has_left:
            return False
        self.act(peer)
        if process.name in peer.sessions:
            self._end(peer, process.name)
        session = Session({process.name: deque(), neighbour: deque()})
        process.sessions[neighbour] = peer.sessions[process.name] = session
        return True

    def _probe(self, process: Process, now_s: float) -> None:
        for neighbour in sorted(process.machine.awaited.union(process.silent_since_s)):
            if self._answers(process, neighbour):
                process.silent_since_s.pop(neighbour, None)
                process.machine.suspect(neighbour, is_suspect=False)
            elif now_s > process.silent_since_s.setdefault(neighbour, now_s) + FENCE_S:
                if session := process.sessions.get(neighbour):
                    session.was_fenced = True
                self._end(process, neighbour)
            elif now_s > process.silent_since_s[neighbour] + FENCE_S / 3 and neighbour in process.sessions:
                process.machine.suspect(neighbour, is_suspect=True)

    @staticmethod
    def _end(process: Process, neighbour: str) -> None:
        process.leave(neighbour)
        process.machine.end_session(neighbour)
