"""The shell around a simulated leader: its store, its workers and its controllers, all slow and unreliable.

Nothing here decides anything. That is left to the real `Reconciler`, `Assignments` and `NodeHoldings`.
"""

import contextlib
import itertools
import math
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

from tasuki.control.domain import messages
from tasuki.control.domain.assignments import Assignments
from tasuki.control.domain.holdings import NodeHoldings, Wanted
from tasuki.control.persistence import ledger
from tasuki.emulator.device.arbitration import DeviceClient
from tasuki.errors import NotFoundError, TasukiError
from tasuki.forwarding import NodeConfig, NodeReport, Page, Snapshot
from tasuki.forwarding.reports import (
    NO_REPORT,
    UNAWAITED_WITHIN_S,
    decode_report,
    encode_report,
    is_awaited,
    report_patch,
)
from tasuki.rollout import (
    CellsRead,
    CompileJob,
    Observer,
    ReadCellsJob,
    Reconciler,
    RouteBatch,
    Situation,
    SituationJob,
    State,
    reconciler,
)
from tasuki.rollout.registers import stored_cells
from tasuki.wire.p4runtime.externs import DeviceConfig
from tasuki.wire.p4runtime.service import ElectionId
from tests.simulator.nodes import Process
from tests.simulator.promises import ALL_OR_NOTHING, DURABLE, NO_DROPS, PROGRESS, expect

if TYPE_CHECKING:
    from tests.simulator.world import World

UNREACHABLE_AFTER_S = 1.5
CONTROLLERS = ("c0", "c1")
MOST_TICKS_IN_AN_INSTANT = 1000


class LeaderGoneError(Exception):
    """The leader crashed, or found that it was deposed."""


class Store:
    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}
        self.epoch = 0

    @property
    def serial(self) -> int:
        return int(self.values.get("serial", 0))

    def commit(self, epoch: int, changes: dict[str, bytes | None]) -> None:
        if epoch != self.epoch:
            raise LeaderGoneError
        self.values = {key: value for key, value in (self.values | changes).items() if value is not None}


class Leader:
    """`crash_rate` is its chance of dying at each point where that could matter.

    While it `is_slow`, saves and jobs take time. While it `is_stalled`, it only listens.
    """

    is_stalled = False

    def __init__(self, world: "World") -> None:
        self.world, self.rng, self.store = world, world.rng, world.store
        self.epoch = self.store.epoch = self.store.epoch + 1
        self._skew_s = world.leaders_skew_s
        state = ledger.load_state(self.store.values)
        world.check_stored(state)
        self.reconciler = Reconciler(
            world.network,
            state,
            world.now_s + self._skew_s,
            splitters=2,
            policy=world.policy,
        )
        self.crash_rate = 0.0
        self.is_slow = False
        self.deleted: set[str] = set()
        self.answers: dict[int, object] = {}
        self._observer = Observer(world.fabric.neighbours)
        self._has_news, self._next_tick_s = False, 0.0
        self._last_reports: dict[str, NodeReport] = {}
        self._is_urgent = True
        self._storing: set[int] = set()
        self._tickets = itertools.count(1)
        self._askers: dict[int, Callable[[object], None]] = {}
        self._under_way: list[tuple[float, Callable[[], reconciler.Input]]] = []
        self._assignments = Assignments(world.fabric, CONTROLLERS, self._tell)
        self._controllers: dict[str, Controller] = {}
        for name in CONTROLLERS:
            self._connect(name)

    @property
    def state(self) -> State:
        return self.reconciler.state

    @property
    def has_requests(self) -> bool:
        return bool(self._askers)

    def situation(self, now_s: float) -> Situation:
        return Situation(
            self.reconciler.network,
            self.state,
            self._observer.observed(),
            now_s + self._skew_s,
            self.world.policy,
            counted=self.reconciler.counted,
        )

    # The reconciler

    def ask(self, request: reconciler.Request, judge: Callable[[object], None] | None = None) -> int:
        ticket = next(self._tickets)
        self._askers[ticket] = judge or _expect_a_decision
        self._handle(reconciler.Asked(ticket, request))
        return ticket

    def work(self) -> None:
        """Runs it until it has nothing more to do at this instant."""
        now_s = self.world.now_s
        for _ in range(MOST_TICKS_IN_AN_INSTANT):
            if self.is_stalled:
                return
            due = [finish for at_s, finish in self._under_way if at_s <= now_s]
            self._under_way = [each for each in self._under_way if each[0] > now_s]
            for finish in due:
                self._handle(finish())
            if not (self._has_news or self._has_due_work() or self._next_tick_s <= now_s):
                return
            self._has_news = False
            self._handle(reconciler.Reported(self._observer.observed()))
            is_deposed = self.epoch != self.store.epoch
            expect(is_deposed or not self.reconciler.frozen, DURABLE, "a node has seen what was never stored")
            self._tick()
            self._stand_in_for_standbys()
        expect(False, PROGRESS, "the reconciler spins")

    def _stand_in_for_standbys(self) -> None:
        """Stores the first copy of each register that has lost its standby, as `Checkpoints` does."""
        for current in filter(None, map(self.state.current, self.state.deployments)):
            if not current.keepers or current.number in self._storing:
                continue
            found = {}
            for register, holders in stored_cells.to_store(self.situation(self.world.now_s), current).items():
                read = self._read_cells(register, holders)
                if register in current.keepers and read.answered.issuperset(holders):
                    found[register] = read
            if found:
                self._storing.add(current.number)
                store = partial(stored_cells.store_cells, read_in=current, found=found)
                self.ask(
                    reconciler.ChangeIntent(store), lambda _, done=current.number: self._storing.remove(done)
                )

    def wake(self) -> None:
        """Wakes a leader that was deposed while it was paused. It carries on as if it still led."""
        self._askers = dict.fromkeys(self._askers, lambda answer: None)  # Its clients have long gone.
        with contextlib.suppress(LeaderGoneError):
            self.work()

    def _has_due_work(self) -> bool:
        return any(at_s <= self.world.now_s for at_s, _ in self._under_way)

    def _tick(self) -> None:
        in_force = self.state
        copy = in_force.draft()
        self._handle(reconciler.Tick())
        expect(in_force == copy, ALL_OR_NOTHING, "the state changed before it was stored")

    def _handle(self, event: reconciler.Input) -> None:
        for output in self.reconciler.handle(event, self.world.now_s + self._skew_s):
            self.carry_out(output)
        self._next_tick_s = self.reconciler.next_tick_s - self._skew_s

    def carry_out(self, output: reconciler.Output) -> None:
        match output:
            case reconciler.Save(before, after):
                self._after(self._save_s(), lambda: self._save(before, after))
            case reconciler.SaveBlobs(ticket):
                self._after(0, lambda: reconciler.BlobsSaved(ticket))
            case reconciler.Solve(ticket, job):
                is_planning = (isinstance(job, RouteBatch) and not job.is_ordered) or (
                    isinstance(job, SituationJob) and job.is_the_planners
                )
                is_slow = self.is_slow and not is_planning
                takes_s = self.rng.uniform(-0.1, 0.3) if is_slow else 0
                self._after(takes_s, lambda: reconciler.Done(ticket, self._solve(job)))
            case reconciler.Send(configs, is_urgent):
                self._is_urgent = is_urgent or not self.world.puts_off_routine
                self.send(configs)
            case reconciler.Answer(ticket, outcome) if ticket > 0:
                self.answers[ticket] = outcome
                self._askers.pop(ticket)(outcome)
            case reconciler.Fault(error):
                self.contain(error)

    def contain(self, error: Exception) -> None:
        raise error

    def _after(self, seconds: float, finish: Callable[[], reconciler.Input]) -> None:
        self._under_way.append((self.world.now_s + seconds, finish))

    def _save_s(self) -> float:
        return 0.05 if self.is_slow and self.rng.random() < 0.1 else 0

    def _save(self, before: State, after: State) -> reconciler.Saved:
        self._maybe_crash()
        self.save(ledger.changes(before, after))
        self.world.check_stored(after)
        self._maybe_crash()
        return reconciler.Saved()

    def save(self, changes: dict[str, bytes | None]) -> None:
        self.store.commit(self.epoch, changes)

    def _maybe_crash(self) -> None:
        if self.rng.random() < self.crash_rate:
            raise LeaderGoneError

    def _read_cells(self, register: str, holders: tuple[str, ...]) -> CellsRead:
        machines = {}
        for name in holders:
            process = self.world.wiring.processes.get(name)
            is_hidden = self.world.is_strict and name in self.world.out_of_reach
            if process and not process.paused and not is_hidden and process.machine.cells(register):
                machines[name] = process.machine
        if not machines:
            return CellsRead()
        latest = max(machines.values(), key=lambda machine: machine.stamp(register))
        may_change = any(machine.may_write(register) for machine in machines.values())
        marks = b"" if may_change else latest.marks(register)
        pages = (Page(0, 0, latest.cells(register).snapshot()),)
        snapshot = Snapshot(latest.stamp(register), pages, marks, latest.orders(register), may_change)
        return CellsRead(snapshot, frozenset(machines), may_change)

    def _solve(self, job) -> object:
        if isinstance(job, ReadCellsJob):
            return {register: self._read_cells(register, each) for register, each in job.holders.items()}
        try:
            return (
                self.world.compile(job) if isinstance(job, CompileJob) else job.run(self.reconciler.network)
            )
        except TasukiError as error:
            return error

    # The controllers

    def send(self, configs: dict[str, NodeConfig]) -> None:
        for config in configs.values():
            expect(config.revision <= self.store.serial, DURABLE, "a node is told what is not stored")
        self._assignments.configure(configs, is_urgent=self._is_urgent)

    def drive_nodes(self) -> None:
        """A dead leader's controllers may go on doing this."""
        for controller in self._controllers.values():
            controller.drive_nodes()

    def listen(self) -> None:
        for name, controller in self._controllers.items():
            if self.world.now_s < controller.delayed_until_s:
                continue
            self._assignments.heard(name, self.world.now_s)
            for queue in controller.reports.values():
                while queue and self.rng.random() < 0.7:
                    message, report = queue.popleft()
                    if self._assignments.heeds(message):
                        self._hear(message.node, report and self.heard(report))
                        if message.is_dead:
                            self._observer.hear_of_death(message.node, message.has_cells)

    def heard(self, report: NodeReport) -> NodeReport:
        return report

    def _hear(self, node: str, report: NodeReport | None) -> None:
        last = self._last_reports.get(node)
        is_older = last and report and last.boot == report.boot and last.sequence > report.sequence
        expect(not is_older, NO_DROPS, f"the counts of {node} go back")
        if report:
            self._last_reports[node] = report
        self._has_news |= self._observer.hear(node, report, self.world.now_s + self._skew_s, self.state)

    def fail_a_controller(self) -> None:
        """Fails a controller.

        Its nodes move to the other controller, whose reports may still be in flight when they move back.
        """
        if len(self._controllers) < len(CONTROLLERS):
            return
        name = self.rng.choice(CONTROLLERS)
        self.world.note(f"! {name} is lost")
        del self._controllers[name]
        self._assignments.lose(name)
        [other] = self._controllers.values()
        away_s = self.rng.uniform(0.2, 1.5)
        self.world.after(away_s - 0.2, lambda: other.delay_reports(0.4))
        self.world.after(away_s, lambda: self is self.world.leader and self._connect(name))

    def _connect(self, name: str) -> None:
        self._controllers[name] = Controller(self.world, self.epoch)
        self._assignments.join(name, self.world.now_s)

    def _tell(self, controller: str, message: messages.FromLeader) -> None:
        self._controllers[controller].obey(message)


def _expect_a_decision(answer: object) -> None:
    """Raises any error in an answer, except that the request's subject may have been deleted."""
    if isinstance(answer, Exception) and not isinstance(answer, NotFoundError):
        raise answer


class Controller:
    """One controller's connection to one leader. `reports` are on their way up, by node."""

    def __init__(self, world: "World", epoch: int) -> None:
        self.reports: dict[str, deque[tuple[messages.ReportPatch, NodeReport | None]]] = {}
        self.delayed_until_s = 0.0
        self._world, self._epoch = world, epoch
        self._drivers: dict[str, Driver] = {}

    def obey(self, message: messages.FromLeader) -> None:
        match message:
            case messages.Configure():
                self._drivers[message.node].configure(message)
            case messages.AssignNode(assignment, nodes):
                for node in nodes:
                    queue = self.reports.setdefault(node, deque())
                    self._drivers[node] = Driver(
                        self._world, node, ElectionId(self._epoch, assignment), queue
                    )
            case messages.ReleaseNodes(nodes):
                for node in nodes:
                    del self._drivers[node]

    def delay_reports(self, seconds: float) -> None:
        self.delayed_until_s = self._world.now_s + seconds

    def drive_nodes(self) -> None:
        for driver in self._drivers.values():
            driver.turn()


class Driver:
    """One controller's session with one node."""

    def __init__(self, world: "World", node: str, bid: ElectionId, reports: deque) -> None:
        self._world, self._node, self._bid, self._reports = world, node, bid, reports
        self._wanted: Wanted | None = None
        self._reported, self._unawaited, self._report_due_s = NO_REPORT, None, math.inf
        self._is_written = False
        self._process: Process | None = None
        self._client = DeviceClient(self, secrets=(b"secret",))
        self._holdings: NodeHoldings | None = None
        self._silent_since_s: float | None = None
        self._said_dead: bool | None = None
        self._preparing: dict[float, Callable[[], None]] = {}

    def configure(self, config: messages.Configure) -> None:
        self._wanted = Wanted.after(self._wanted, config, self._world.now_s)

    def turn(self) -> None:
        process = self._world.wiring.processes.get(self._node)
        is_hidden = self._node in self._world.out_of_reach
        if process is None or process.paused or is_hidden:
            self._hear_nothing(is_dead=process is None and not (is_hidden and self._world.is_strict))
            return
        self._silent_since_s, self._said_dead = None, None
        is_new_session = process is not self._process
        if is_new_session:
            self._process, self._holdings, self._is_written = process, None, False
            self._reported = NO_REPORT
            process.arbiter.bid(self._client, self._bid)
        if process.arbiter.primary is not self._client:
            return
        if self._wanted and self._wanted.due_s <= self._world.now_s:
            self._wanted.begin_write()
            self._is_written = False
        for at_s in [each for each in self._preparing if each <= self._world.now_s]:
            self._preparing.pop(at_s)()
            self._is_written = False
        if self._wanted and not (self._is_written or process.loading) and self._world.rng.random() < 0.7:
            self._write(process, self._wanted)
        if report := process.report(even_if_unchanged=is_new_session) or self._unawaited:
            self._pass_on(process, report)

    def _pass_on(self, process: Process, report: NodeReport) -> None:
        """Sends a report through the real encoding. Like a node, it delays what the leader does not await."""
        last, now_s = self._reported, self._world.now_s
        patch = report_patch(last, report)
        self._unawaited, self._report_due_s = report, min(self._report_due_s, now_s + UNAWAITED_WITHIN_S)
        is_due = "counts" in patch or now_s >= self._report_due_s or not self._world.puts_off_routine
        if is_due or is_awaited(last, patch, process.routes):
            self._reported = decode_report(last, encode_report(last, patch))
            expect(self._reported == report, NO_DROPS, f"a report of {self._node} is garbled")
            self._unawaited, self._report_due_s = None, math.inf
            self._report(self._reported)

    def _hear_nothing(self, *, is_dead: bool) -> None:
        now_s = self._world.now_s
        self._silent_since_s = self._silent_since_s or now_s
        if (is_dead or now_s > self._silent_since_s + UNREACHABLE_AFTER_S) and is_dead != self._said_dead:
            if self._process and self._process.arbiter.primary is self._client:
                self._process.machine.lose_controller()
            self._process, self._said_dead = None, is_dead
            self._reports.clear()
            self._report(None, is_dead=is_dead)
            self._world.promises.taken_for_dead.add(self._node)

    def _report(self, report: NodeReport | None, *, is_dead: bool = False) -> None:
        has_cells = is_dead and bool(self._world.wiring.disks.get(self._node))
        message = messages.ReportPatch(self._node, self._bid.assignment, None, is_dead, has_cells)
        self._reports.append((message, report))

    def _write(self, process: Process, wanted: Wanted) -> None:
        config = wanted.config
        holdings = self._holdings = self._holdings or NodeHoldings(process.inventory())
        if holdings.accepts(config):
            if pipeline := holdings.pipeline_to_load(config):
                holdings.note_loading(pipeline)
                process.reprogram(DeviceConfig(config.boot, config.revision, pipeline, {}), self._world.now_s)
                holdings.note_loaded(config, pipeline, process.inventory().unloaded)
                return
            self._prepare_large_banks(holdings, wanted)
            contents = {key.digest: b"" for key in holdings.banks_to_add(wanted)}
            for order in holdings.cells_to_restore(wanted):
                process.machine.restore_cells(order.register, order.generation, order.part)
            process.apply(change := holdings.change(wanted, contents))
            holdings.note_written(wanted, change)
            if change.is_urgent or change.sweeps:
                self._report_due_s = self._world.now_s
        self._is_written = True

    def _prepare_large_banks(self, holdings: NodeHoldings, wanted: Wanted) -> None:
        world, preparation = self._world, holdings.preparation
        world.overtaken_banks += bool(preparation.under_way)
        for key in sorted(holdings.banks_to_add(wanted), key=repr):
            takes_s = world.preparing_s(key)
            if takes_s is not None and (keys := holdings.begin_preparing(wanted, {key})):
                self._preparing[world.now_s + takes_s] = partial(preparation.end, keys, are_ready=True)
