"""One run: tenants edit, operators drain, packets flow and things fail; then all is healed, and judged."""

import hashlib
import itertools
import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from tasuki.errors import ConflictError, UnavailableError
from tasuki.fabric import Fabric, Reason, Refusal
from tasuki.place import Network
from tasuki.rollout import (
    DEFAULT_POLICY,
    Build,
    Compiled,
    CompileJob,
    Receipt,
    Requester,
    Situation,
    Stage,
    State,
    Submission,
    intent,
    maintenance_progress,
    reconciler,
    waiting_for,
)
from tasuki.rollout.model.state import Maintenance
from tasuki.rollout.operations.deadlines import OVERDUE
from tasuki.rollout.registers import keeping
from tasuki.wire.p4runtime.externs import BankKey
from tests.simulator import tenants
from tests.simulator.control import Leader, LeaderGoneError, Store
from tests.simulator.histories import Death, LossReport, Write
from tests.simulator.nodes import Wiring
from tests.simulator.promises import ALL_OR_NOTHING, DURABLE, NO_DROPS, PROGRESS, Promises, expect
from tests.simulator.tenants import Setting
from tests.simulator.timed_wiring import TimedWiring

TICK_S = 0.1
TURNS_PER_TICK = 3
SETTLE_S = 90.0
FLOWS_PER_PORT = 4
STILL_S = 12.0
"""Longer than any timer after which the leader tries something again."""


@dataclass(frozen=True)
class Weather:
    """Chances in each tick."""

    edits: float = 0.15
    maintenance: float = 0.03
    control_faults: float = 0.0
    node_faults: float = 0.0
    pauses: float = 0.0
    storm_s: float = 8.0

    @classmethod
    def of(cls, seed: int) -> "Weather":
        """Half of all seeds spare the data plane, and must then lose no packet and no register write."""
        return cls(control_faults=0.06, node_faults=(0, 0.02, 0, 0.1)[seed % 4])

    @classmethod
    def with_pauses(cls, seed: int) -> "Weather":
        """Tenants also pause their rollouts, for long enough that copies must move meanwhile."""
        return replace(cls.of(seed), pauses=0.05, maintenance=0.06, storm_s=12.0)


def is_decided(situation: Situation, request: Maintenance) -> bool:
    """Once the faults have ended, a drain that only its deadline has blocked is stuck."""
    progress = maintenance_progress(situation, request)
    codes = {
        reason.code for reasons in (*progress.blocked.values(), progress.links_blocked) for reason in reasons
    }
    return progress.state != "draining" and OVERDUE not in codes


class World:
    KINDS = ("roomy", "tight", "paused", "tight-paused", "forked", "tight-forked")
    is_strict = True
    """Links have rates, each port has several flows, controllers use registers, and registers are held to
    `verdicts.py`. Scenarios that are written by hand do without, since they count on their timing."""
    puts_off_routine = True
    """Routine writes and unawaited reports take as long as they may. Otherwise they go at once."""
    leader_type = Leader
    promises_type = Promises
    policy = DEFAULT_POLICY
    tick_s = TICK_S
    sizes = (8, 12)
    """The fewest and the most switches of a fabric that is drawn."""
    leaders_skew_s = 0.0
    """How far the next leader's clock is ahead of the nodes' clock."""
    overtaken_banks = 0
    """How many writes have gone ahead of a large bank."""

    def __init__(
        self,
        seed: int,
        weather: Weather | None = None,
        log: Callable[[str], None] | None = None,
        fabric: Fabric | None = None,
        setting: Setting = tenants.ROOMY,
    ) -> None:
        self.rng, self.weather, self._log = random.Random(seed), weather or Weather.of(seed), log
        self.setting = setting
        self.fabric = fabric or tenants.draw_fabric(self.rng, setting, self.sizes)
        self.network, self.store, self.promises = Network(self.fabric), Store(), self.promises_type()
        self.wiring = (TimedWiring if self.is_strict else Wiring)(self.rng, self.fabric, self.promises)
        self.promises.is_strict = self.is_strict
        self.promises.histories.trace = log and (lambda text: log(f"{self.now_s:.1f} {text}"))
        self.stored = State()
        """The last state that has become durable."""
        self.leader: Leader | None = None
        self.deposed: Leader | None = None
        self.has_election = True
        self.now_s = 100.0
        self.out_of_reach: set[str] = set()
        self.nodes_failed = self.endpoints_died = False
        self.history = hashlib.sha256()
        self._later: list[tuple[float, Callable[[], None]]] = []
        self._logged = 0
        self.documents: dict[str, tuple[str, Build]] = {}
        self.refusals = 0

    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> "World":
        """Unless a kind is named, five seeds in eight are tight, and two have pauses."""
        turns = ("roomy", "tight", "tight", "paused", "roomy", "tight", "tight", "tight-paused")
        kind = kind or turns[seed // 4 % len(turns)]
        weather = Weather.with_pauses(seed) if "paused" in kind else Weather.of(seed)
        setting = Setting.of(seed) if "tight" in kind else tenants.ROOMY
        return cls(
            seed, weather, log, setting=replace(setting, has_forks=True) if "forked" in kind else setting
        )

    def run(self) -> None:
        end_s = self.now_s + self.weather.storm_s
        while self.now_s < end_s:
            self.tick(self.storm)
        self.come_to_rest()
        self._return()
        self.settle()
        sent = len(self.promises.packets)
        self.tick(self.send_packets)
        self.settle()
        expect(
            all(p.delivered for p in self.promises.packets[sent:]), NO_DROPS, "a healed fabric still drops"
        )
        self.come_to_rest()
        self.check_accounts()

    def check_accounts(self) -> None:
        self.promises.check_accounts(
            self.leader.state, nodes_failed=self.nodes_failed, endpoints_died=self.endpoints_died
        )

    def settle(self, unfinished: Callable[[], object] | None = None) -> None:
        """Waits until every version is live on all its copies, and no routes are on their way."""
        unfinished = unfinished or self._unfinished
        deadline_s, quiet = self.now_s + SETTLE_S, 0
        while quiet < 8:
            self.tick(lambda: None)
            quiet = 0 if unfinished() else quiet + 1
            expect(self.now_s < deadline_s, PROGRESS, f"still waiting for {unfinished()}")

    def come_to_rest(self) -> None:
        """Waits until every edit is live, every drain is ready or blocked, and nothing moves any more."""
        deadline_s = self.now_s + SETTLE_S
        while True:
            self.settle(self._undecided)
            before, end_s = self.leader.state, self.now_s + STILL_S
            while self.now_s < end_s and self._is_as(before):
                self.now_s += 1 - self.tick_s  # Only the leader's timers are running.
                self.tick(lambda: None)
            if self._is_as(before):
                return self._check_rest(before)
            expect(self.now_s < deadline_s + SETTLE_S, PROGRESS, "it never comes to rest")

    def _check_rest(self, state: State) -> None:
        """With every fault healed, only `allow_drops` can explain a flow with no path."""
        for generation in () if state.may_drop() else state.generations.values():
            expect(not generation.routing.stranded, NO_DROPS, f"at rest: {generation.routing.stranded[:1]}")

    def _is_as(self, before: State) -> bool:
        return bool(self.leader) and self.leader.state.changed_tables(before) <= {"tallies"}

    def _in_motion(self) -> object:
        if self._later or self.leader is None:
            return "faults to end"
        if self.wiring.has_queues:
            return "links to empty"
        return not self.leader.reconciler.is_idle and "requests and moves to end"

    def _unfinished(self) -> object:
        if motion := self._in_motion():
            return motion
        situation = self.leader.situation(self.now_s)
        state = situation.state
        waits = {name: what for name, d in state.deployments.items() if (what := waiting_for(situation, d))}
        return waits or state.hold_downs or len(state.generations) > len(state.deployments)

    def _undecided(self) -> object:
        """While a drain lasts, a deployment may have to do without a copy, or stay where it is."""
        if motion := self._in_motion():
            return motion
        situation = self.leader.situation(self.now_s)
        if not (request := situation.state.maintenance.get("m")):
            return self._unfinished()
        if not is_decided(situation, request):
            return "the drain"
        behind = [
            d for d in situation.state.deployments.values() if d.live_version != d.version or not d.target
        ]
        return {deployment.id: waiting_for(situation, deployment) for deployment in behind}

    def tick(self, happen: Callable[[], None]) -> None:
        self.now_s += self.tick_s
        self.promises.histories.now_s = self.now_s
        due, self._later = (
            [a for a in self._later if a[0] <= self.now_s],
            [a for a in self._later if a[0] > self.now_s],
        )
        if self.leader is None and self.has_election and self.rng.random() < 0.3:
            self.leader = self.leader_type(self)
        for action in [*(action for _, action in due), happen]:
            self._attempt(action)
        for turn in range(TURNS_PER_TICK):
            self.wiring.turn(self.now_s, tick=not turn)
            if self.deposed and self.rng.random() < 0.2:
                self.deposed.drive_nodes()
            if leader := self.leader:
                leader.drive_nodes()
                leader.listen()
                self._attempt(leader.work)

    def _attempt(self, action: Callable[[], None]) -> None:
        try:
            action()
        except LeaderGoneError:
            self._depose()
        events = self.leader.state.events if self.leader else {}
        for serial, event in events.items() if next(reversed(events), 0) > self._logged else ():
            if serial > self._logged:
                self._logged = serial
                self.note(f"{event.deployment or ''} {event.message} {' '.join(event.switches)}")

    def note(self, text: str) -> None:
        self.history.update(line := f"{self.now_s:.1f} {text}".encode())
        if self._log:
            self._log(line.decode())

    def after(self, seconds: float, action: Callable[[], None]) -> None:
        self._later.append((self.now_s + seconds, action))

    def storm(self) -> None:
        self.send_packets()
        if self.is_strict and self.rng.random() < 0.2:
            self.use_a_register()
        if self.leader:
            self.leader.crash_rate = self.weather.control_faults / 8
            self.leader.is_slow = True
        for chance, happening in (
            (self.weather.edits, self._edit),
            (self.weather.maintenance, self._maintain),
            (self.weather.control_faults * 4 / 3, self._fail_control),
            (self.weather.node_faults, self._fail_node),
        ):
            if self.rng.random() < chance:
                happening()
        if self.weather.pauses and self.rng.random() < self.weather.pauses:
            self.pause_a_rollout(self.rng.choice(self.setting.names), self.rng.uniform(1, 12))

    # Clients

    def send_packets(self) -> None:
        """A port sends only while it is in the same place in every version that could take its packets."""
        for name, live in self.promises.live.items():
            if name in self.promises.acknowledged:
                places = {
                    b.chain.service.ports
                    for version, b in self.promises.stored[name].items()
                    if version >= live
                }
                if not (ports := [p for p in min(places, key=repr) if all(p in each for each in places)]):
                    continue
                port = self.rng.choice(ports)
                if process := self.wiring.processes.get(port.endpoint):
                    source = self.rng.randrange(FLOWS_PER_PORT) if self.is_strict else 0
                    datagram = self.promises.datagram(name, port, self.rng.choice((1, 2)), source)
                    process.datagrams.append(datagram)

    def use_a_register(self) -> None:
        """A controller asks a holder of any committed generation, since its request may have been slow."""
        committed = [each for each in self.stored.generations.values() if each.stage is Stage.COMMITTED]
        uses = [
            (g.number, r, name) for g in committed for r, row in g.routing.holders.items() for name in row
        ]
        for generation, register, name in self.rng.sample(uses, min(len(uses), 2)):
            if (process := self.wiring.processes.get(name)) and self.wiring.is_awake(process):
                process.use_cells(register, generation, writes=self.rng.random() < 0.3)

    def _edit(self) -> None:
        if self.leader is None:
            return
        state, name = self.leader.state, self.rng.choice(self.setting.names)
        known = state.named(name)
        if known and self.rng.random() < 0.05:
            self.change(self.delete, self.leader, name)
        elif known:
            build = tenants.edited(self.rng, self.fabric, known.id, state.target(known).build, self.setting)
            self.send_version(known.id, build)
        else:
            deployment = f"{name}@{self.rng.getrandbits(16):x}"
            self.send_version(
                deployment, tenants.first_build(self.rng, self.fabric, deployment, name, self.setting)
            )

    def send_version(
        self, deployment: str, build: Build, judge: Callable[[object], None] | None = None
    ) -> int:
        """Submits a version, and gives the ticket of its answer."""
        document, chain = self.new_document(deployment, build), build.chain
        fresh_id = f"{deployment}+" if deployment in self.leader.state.deployments else deployment
        submission = Submission(chain.name, chain.service, document, Requester("tenant"), fresh_id)
        return self.leader.ask(
            reconciler.Submit(submission), judge or partial(self._judge_answer, self.leader, document)
        )

    def new_document(self, deployment: str, build: Build) -> str:
        self.promises.propose(build)
        self.documents[document := str(len(self.documents))] = deployment, build
        return document

    def preparing_s(self, key: BankKey) -> float | None:
        """Say how long a switch takes to prepare a bank, if that is large."""
        return None

    def compile(self, job: CompileJob) -> Compiled | Refusal:
        """A document here is already split, and in one way only."""
        deployment, build = self.documents[job.document]
        if deployment != job.deployment:
            raise ConflictError("Its segments are named for another deployment of that name.")
        if not job.may_keep_split:
            return Refusal((Reason("unsupported", "It has no other split.", proven=True),))
        return Compiled(build, {})

    def _judge_answer(self, leader: Leader, document: str, answer: object) -> None:
        deployment, build = self.documents[document]
        if isinstance(answer, Receipt):
            stored = self.promises.stored[deployment].get(answer.version)
            expect(stored is build, DURABLE, f"{deployment} {answer.version} is acknowledged, and not stored")
            if deployment not in leader.deleted:
                self.promises.acknowledged[deployment] = answer.version
        elif isinstance(answer, Refusal | ConflictError | UnavailableError):
            self.note(f"{deployment} is not admitted: {answer}")
            self.refusals += isinstance(answer, Refusal)
            is_stored = any(stored is build for stored in self.promises.stored[deployment].values())
            expect(not is_stored, ALL_OR_NOTHING, f"{deployment} is refused, and stored")
        else:
            raise answer

    def check_stored(self, state: State) -> None:
        """Called with each state that has become durable."""
        for version in state.versions.values():
            self.promises.stored[version.deployment].setdefault(
                version.number, self.documents[version.document][1]
            )
        if (
            off := state.given_up()
        ):  # By the operator's word they have crashed, with racks that have no others.
            racks = (name for name, rack in self.fabric.endpoints.items() if off.issuperset(rack.switches))
            self.promises.crashed.update(off, racks)
        self.promises.check_stored(state, self.fabric.metadata_budget_bytes)
        self.promises.note_leave_to_drop(state)
        if not self.nodes_failed:
            self.promises.check_links(state, self.fabric)
        self._note_news(state)
        self.stored = state

    def _note_news(self, state: State) -> None:
        """Records each loss that the leader reports, and traces the holders of each flip."""
        histories, last = self.promises.histories, next(reversed(self.stored.events), 0)
        for serial in itertools.takewhile(last.__lt__, reversed(state.events)):
            if (event := state.events[serial]).kind == "register_writes_lost":
                builds = (build for versions in self.promises.stored.values() for build in versions.values())
                registers = {register.id for build in builds for register in build.registers}
                for register in filter(event.message.__contains__, registers):
                    histories.reports[register].append(LossReport(self.now_s, self._kept(register)))
        for number, generation in state.generations.items() if histories.trace else ():
            before = self.stored.generations.get(number)
            if not before or before.stage is not generation.stage:
                parts = [f"= generation {number} of {generation.deployment}: {generation.stage.name.lower()}"]
                parts += [f"{name} on {'+'.join(row)}" for name, row in generation.routing.holders.items()]
                parts += [f"{name}'s arbiter is {each}" for name, each in generation.routing.arbiters.items()]
                histories.trace("; ".join(parts))

    def _kept(self, register: str) -> dict[str, Write | None]:
        """Returns the last write on each living switch that the leader names as a member or a keeper."""
        current = self.stored.current(register.partition(":")[0])
        names = {switch for switch, kept in keeping.keepers_of(self.stored).items() if register in kept}
        names.update(current.routing.holders.get(register, ()) if current else ())
        names.add(current and current.routing.arbiters.get(register))
        machines = {
            name: self.wiring.processes[name].machine for name in names & self.wiring.processes.keys()
        }
        return {
            name: self.promises.histories.latest_in(machines[name].cells(register))
            for name in sorted(machines)
        }

    def change(self, decide: Callable[..., State | Refusal], *args, **options) -> int:
        return self.leader.ask(reconciler.ChangeIntent(lambda situation: decide(situation, *args, **options)))

    def delete(self, situation: Situation, leader: Leader, name: str) -> State:
        deployment = intent.find(situation.state, name).id
        if leader is self.leader:
            self.promises.acknowledged.pop(deployment, None)
            self.promises.deleted.add(deployment)
            leader.deleted.add(deployment)
        return intent.delete(situation, name, "tenant")

    def pause_a_rollout(self, name: str, seconds: float) -> None:
        self.after(seconds, partial(self._set_paused, name, paused=False))
        self._set_paused(name, paused=True)

    def _set_paused(self, name: str, *, paused: bool) -> None:
        known = self.leader and self.leader.state.named(name)
        if not paused and (self.leader is None or (known and known.paused)):
            self.after(0.2, partial(self._set_paused, name, paused=False))
        if known and known.paused != paused:
            self.change(intent.pause, name, "tenant", paused=paused)

    def _maintain(self) -> None:
        if self.leader is None:
            return
        if request := self.leader.state.maintenance.get("m"):
            if request.allow_drops and self.rng.random() < 0.3:
                self.change(intent.request_maintenance, "m", request.switches, "operator", allow_drops=False)
            return
        switches = self.switches_to_drain()
        allow_drops = self.setting.allows_drops and self.rng.random() < 0.7
        if allow_drops and self.rng.random() < 0.5:
            switches = self.rng.choice(list(self.fabric.endpoints.values())).switches
        if self.rng.random() >= self.setting.lasting_drains:
            self.after(self.rng.uniform(1, 4), self._power_cycle_and_return)
        self.change(intent.request_maintenance, "m", switches, "operator", allow_drops=allow_drops)

    def switches_to_drain(self) -> tuple[str, ...]:
        return tuple(self.rng.sample(sorted(self.fabric.switches), self.rng.randint(1, 3)))

    def _power_cycle_and_return(self) -> None:
        """A drained switch may be powered off at once, and that is no failure."""
        if self.leader is None or self.leader.has_requests:
            self.after(0.2, self._power_cycle_and_return)
            return
        situation = self.leader.situation(self.now_s)
        if request := situation.state.maintenance.get("m"):
            for switch in maintenance_progress(situation, request).drained:
                if switch in self.wiring.processes:
                    self.wiring.kill(switch)
                    self.wiring.start(switch)
            self.after(0.2, self._return)

    def _return(self) -> None:
        if self.leader is None or self.leader.state.maintenance:
            self.after(0.2, self._return)
        if self.leader and self.leader.state.maintenance:
            self.change(intent.end_maintenance, "m", "operator")

    # Faults

    def _depose(self) -> None:
        self.note("! the leader is gone")
        self.deposed, self.leader = self.leader or self.deposed, None

    def _fail_control(self) -> None:
        kind = self.rng.choice(["crash", "wake the deposed", "lose touch", "lose a controller"])
        if kind == "crash":
            self._depose()
        elif kind == "wake the deposed" and self.deposed and self.leader:
            self.deposed.wake()
        elif kind == "lose a controller" and self.leader:
            self.leader.fail_a_controller()
        else:
            # The node looks dead after a while, though it forwards as before. That must cost no packet.
            name = self.rng.choice(sorted(self.fabric.neighbours))
            if name not in self.out_of_reach:
                self.note(f"! {name} is out of reach")
                self.out_of_reach.add(name)
                self.after(self.rng.uniform(0, 4), partial(self.out_of_reach.discard, name))

    def _fail_node(self) -> None:
        name = self.rng.choice(sorted(self.wiring.processes))
        kind, seconds = (
            self.rng.choice(["kill", "pause", "cut", "isolate"]),
            self.rng.choice([0.3, 1.5, 3, 10]),
        )
        self.fail_node(name, kind, seconds)

    def note_failure(self) -> None:
        """To be called once for each failure of the data plane, as it begins."""
        self.nodes_failed = True
        self.promises.histories.note_failure()

    def kill(self, name: str) -> None:
        """Kills a node as a failure does. To power off a drained switch excuses nothing, and is not this."""
        self.promises.taken_for_dead.add(name)
        self.promises.crashed.add(name)
        self.promises.killed.add(name)
        self.endpoints_died |= name in self.fabric.endpoints
        self.promises.histories.note_death(name, self.wiring.processes[name].machine.cells)
        self.wiring.kill(name)

    def give_up(self, name: str) -> Death:
        """Records the operator's decision that a switch's cells are not to be waited for."""
        return self.promises.histories.note_death(
            name, self.wiring.processes[name].machine.cells, is_given_up=True
        )

    def fail_node(self, name: str, kind: str, seconds: float) -> None:
        self.note(f"! {kind} {name} for {seconds} s")
        self.note_failure()
        if kind == "kill":
            self.kill(name)
            self.after(seconds, lambda: name in self.wiring.processes or self.wiring.start(name))
        elif kind == "pause":
            process = self.wiring.processes[name]
            process.paused = True
            self.after(seconds, partial(setattr, process, "paused", False))
        else:
            neighbours = self.fabric.neighbours[name]
            links = {
                frozenset((name, n))
                for n in (neighbours if kind == "isolate" else [self.rng.choice(neighbours)])
            }
            self.wiring.cut |= links
            self.after(seconds, partial(self.wiring.cut.difference_update, links))
