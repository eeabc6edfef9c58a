"""One run: tenants edit, operators drain, packets flow and things fail; then all is healed, and judged."""

import contextlib
import hashlib
import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from tasuki.errors import ConflictError
from tasuki.fabric import Fabric, Refusal
from tasuki.place import Network, Placement, place
from tasuki.rollout import (
    Build,
    Move,
    Situation,
    State,
    intent,
    maintenance_progress,
    occupancy,
    switches_to_avoid,
    waiting_for,
    wanted_moves,
)
from tests.simulator import tenants
from tests.simulator.control import Leader, LeaderGoneError, Store
from tests.simulator.nodes import Wiring
from tests.simulator.promises import ALL_OR_NOTHING, NO_DROPS, PROGRESS, Promises, expect

TICK_S = 0.1
TURNS_PER_TICK = 3
SETTLE_S = 90.0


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


class World:
    leader_type = Leader

    def __init__(
        self,
        seed: int,
        weather: Weather | None = None,
        log: Callable[[str], None] | None = None,
        fabric: Fabric | None = None,
    ) -> None:
        self.rng, self.weather, self._log = random.Random(seed), weather or Weather.of(seed), log
        self.fabric = fabric or tenants.draw_fabric(self.rng)
        self.network, self.store, self.promises = Network(self.fabric), Store(), Promises()
        self.wiring = Wiring(self.rng, self.fabric, self.promises)
        self.leader: Leader | None = None
        self.deposed: Leader | None = None
        self.has_election = True
        self.now_s = 100.0
        self.out_of_reach: set[str] = set()
        self.nodes_failed = self.endpoints_died = False
        self.history = hashlib.sha256()
        self._later: list[tuple[float, Callable[[], None]]] = []
        self._logged = 0

    def run(self) -> None:
        end_s = self.now_s + self.weather.storm_s
        while self.now_s < end_s:
            self.tick(self.storm)
        self.settle()
        sent = len(self.promises.packets)
        self.tick(self.send_packets)
        self.settle()
        expect(
            all(p.delivered for p in self.promises.packets[sent:]), NO_DROPS, "a healed fabric still drops"
        )
        self.promises.check_accounts(
            self.leader.state, nodes_failed=self.nodes_failed, endpoints_died=self.endpoints_died
        )

    def settle(self) -> None:
        deadline_s, quiet = self.now_s + SETTLE_S, 0
        while quiet < 8:
            self.tick(lambda: None)
            quiet = 0 if self._unfinished() else quiet + 1
            expect(self.now_s < deadline_s, PROGRESS, f"still waiting for {self._unfinished()}")

    def _unfinished(self) -> object:
        if self._later or self.leader is None:
            return "faults to end"
        situation = self.leader.situation(self.now_s)
        state = situation.state
        if any(
            session.queues[p.name] for p in self.wiring.processes.values() for session in p.sessions.values()
        ):
            return "links to empty"
        waits = {name: what for name, d in state.deployments.items() if (what := waiting_for(situation, d))}
        return waits or state.shunned or len(state.generations) > len(state.deployments)

    def tick(self, happen: Callable[[], None]) -> None:
        self.now_s += TICK_S
        due, self._later = (
            [a for a in self._later if a[0] <= self.now_s],
            [a for a in self._later if a[0] > self.now_s],
        )
        if self.leader is None and self.has_election and self.rng.random() < 0.3:
            self.leader = self.leader_type(self.rng, self.network, self.store, self.wiring, self.promises)
        for action in [*(action for _, action in due), happen, self._move_copies]:
            self._attempt(action)
        for turn in range(TURNS_PER_TICK):
            self.wiring.turn(self.now_s, tick=not turn)
            if self.deposed and self.rng.random() < 0.2:
                self.deposed.write_to_nodes(self.now_s, self.out_of_reach)
            if leader := self.leader:
                leader.write_to_nodes(self.now_s, self.out_of_reach)
                leader.listen(self.now_s, self.out_of_reach)
                if leader.news or not turn:
                    self._attempt(partial(leader.plan, self.now_s))

    def _attempt(self, action: Callable[[], None]) -> None:
        try:
            action()
        except LeaderGoneError:
            self._depose()
        for serial, event in self.leader.state.events.items() if self.leader else ():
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
        if self.leader:
            self.leader.crash_rate = self.weather.control_faults / 8
        for chance, happening in (
            (self.weather.edits, self._edit),
            (self.weather.maintenance, self._maintain),
            (self.weather.control_faults, self._fail_control),
            (self.weather.node_faults, self._fail_node),
        ):
            if self.rng.random() < chance:
                happening()
        if self.weather.pauses and self.rng.random() < self.weather.pauses:
            self._set_paused(self.rng.choice("abc"), paused=True)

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
                port = self.rng.choice(
                    [p for p in min(places, key=repr) if all(p in ports for ports in places)]
                )
                if process := self.wiring.processes.get(port.endpoint):
                    process.datagrams.append(self.promises.datagram(name, port, self.rng.choice((1, 2))))

    def _edit(self) -> None:
        if self.leader is None:
            return
        situation, name = self.leader.situation(self.now_s), self.rng.choice("abc")
        known = situation.state.named(name)
        if known and self.rng.random() < 0.05:
            self.promises.acknowledged.pop(known.id, None)
            self.leader.publish(intent.delete(situation, name, "tenant"))
            return
        deployment = known.id if known else f"{name}@{self.rng.getrandbits(16):x}"
        if known:
            build = tenants.edited(
                self.rng, self.fabric, deployment, situation.state.releases[known.target].build
            )
        else:
            build = tenants.first_build(self.rng, self.fabric, deployment, name)
        self.promises.propose(build)
        placement = self.propose(situation, deployment, build, switches_to_avoid(situation))
        if isinstance(placement, Placement):
            edit = intent.Edit(deployment, name, "", "tenant", known.version + 1 if known else 1, "")
            self.after(self.rng.uniform(0, 0.4), partial(self._acknowledge, edit, build, placement))

    def _set_paused(self, name: str, *, paused: bool) -> None:
        if paused:
            self.after(self.rng.uniform(1, 12), partial(self._set_paused, name, paused=False))
        known = self.leader and self.leader.state.named(name)
        if not paused and (self.leader is None or (known and known.paused)):
            self.after(0.2, partial(self._set_paused, name, paused=False))
        if known and known.paused != paused:
            self.leader.publish(
                intent.pause(self.leader.situation(self.now_s), name, "tenant", paused=paused)
            )

    def propose(
        self, situation: Situation, name: str, build: Build, avoid: frozenset[str], move: Move | None = None
    ) -> Placement | Refusal:
        state, known = situation.state, situation.state.deployments.get(name)
        return place(
            self.network,
            build.chain,
            occupancy(situation, besides=name),
            previous=known and intent.placed(move.old if move else state.release(known.target)),
            successor=move and intent.placed(move.successor),
            serving=known and intent.placed(state.release(known.serving)),
            avoid=avoid,
        )

    def decide(
        self, situation: Situation, edit: intent.Edit, build: Build, placement: Placement
    ) -> State | Refusal:
        return intent.acknowledge(situation, edit, build, placement)

    def _acknowledge(self, edit: intent.Edit, build: Build, placement: Placement) -> None:
        if leader := self.leader:
            before = leader.state.draft()
            with contextlib.suppress(ConflictError):
                decision = self.decide(leader.situation(self.now_s), edit, build, placement)
                expect(leader.state == before, ALL_OR_NOTHING, "the state changed before it was stored")
                leader.publish(
                    decision, partial(self.promises.stored[edit.deployment].update, {edit.version: build})
                )
                if isinstance(decision, State):
                    self.promises.acknowledged[edit.deployment] = edit.version

    def _move_copies(self) -> None:
        if leader := self.leader:
            for name, move in wanted_moves(leader.situation(self.now_s)).items():
                situation, old = leader.situation(self.now_s), move.old
                outcome = self.propose(situation, name, old.build, move.avoid, move)
                if isinstance(outcome, Placement):
                    outcome = intent.rearrange(situation, old, old.build, outcome, "Copies move.")
                leader.publish(
                    intent.note_stuck(situation, old, outcome) if isinstance(outcome, Refusal) else outcome
                )

    def _maintain(self) -> None:
        if self.leader and not self.leader.state.maintenance:
            switches = tuple(self.rng.sample(sorted(self.fabric.switches), self.rng.randint(1, 3)))
            self.after(self.rng.uniform(1, 4), self._power_cycle_and_return)
            situation = self.leader.situation(self.now_s)
            self.leader.publish(
                intent.request_maintenance(situation, "m", switches, "operator", allow_drops=False)
            )

    def _power_cycle_and_return(self) -> None:
        """A drained switch may be powered off at once, and that is no failure."""
        if self.leader is None:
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
            self.leader.publish(intent.end_maintenance(self.leader.situation(self.now_s), "m", "operator"))

    # Faults

    def _depose(self) -> None:
        self.note("! the leader is gone")
        self.deposed, self.leader = self.leader or self.deposed, None

    def _fail_control(self) -> None:
        kind = self.rng.choice(["crash", "wake the deposed", "lose touch"])
        if kind == "crash":
            self._depose()
        elif kind == "wake the deposed" and self.deposed and self.leader:
            with contextlib.suppress(LeaderGoneError):
                self.deposed.plan(self.now_s)
        else:
            # It looks dead after a while, though it forwards as before. That must cost no packet.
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

    def fail_node(self, name: str, kind: str, seconds: float) -> None:
        self.note(f"! {kind} {name} for {seconds} s")
        self.nodes_failed = True
        if kind == "kill":
            self.promises.taken_for_dead.add(name)
            self.endpoints_died |= name in self.fabric.endpoints
            self.wiring.kill(name)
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
