"""A world whose operator also changes the fabric, drains links, and upgrades the machines' switches.

Machines do just what they are told, at once: a retired node is killed, a drained link is cut, and a switch is
restarted. None of that counts as a failure, so on a seed with no faults it must lose no packet or write.
"""

import random
from dataclasses import replace
from functools import partial

from tasuki.control.persistence import ledger
from tasuki.errors import ConflictError, InputError
from tasuki.fabric import Endpoint, Fabric, Link, Switch
from tasuki.fabric.changes import limits_of, links_of
from tasuki.place import Network
from tasuki.rollout import State, intent, maintenance_progress, reconciler
from tasuki.rollout.hardware import changes, machines
from tasuki.rollout.model.records import HomeRecord, unpack
from tasuki.rollout.operations import deadlines
from tasuki.rollout.operations.rehearsed_changes import ChangeVerdict
from tasuki.software import THIS_SOFTWARE
from tests.simulator import tenants
from tests.simulator.control import Leader, LeaderGoneError
from tests.simulator.nodes import Process
from tests.simulator.world import World

MACHINES = ("m0", "m1")
CHANGES, LINK_DRAINS, UPGRADES = 0.05, 0.015, 0.015
"""Chances in each tick."""


def changed(rng: random.Random, fabric: Fabric) -> Fabric:
    """Makes one to three random changes. The result is valid, and may break any deployment."""
    for _ in range(rng.randint(1, 3)):
        edit = rng.choice([_add_switch, _retire_switch, _relink, _resize, _remodel, _rehome, _set_limits])
        fabric = edit(rng, fabric)
    return fabric


def _add_switch(rng: random.Random, fabric: Fabric) -> Fabric:
    name = min({f"s{number:02}" for number in range(99)} - fabric.switches.keys())
    links = [Link(name, other, 1000) for other in rng.sample(sorted(fabric.switches), 3)]
    switches = {**fabric.switches, name: Switch(name, rng.choice(tenants.MIXED_MODELS), name)}
    return replace(fabric, switches=switches, links=(*fabric.links, *links))


def _retire_switch(rng: random.Random, fabric: Fabric) -> Fabric:
    if len(fabric.switches) <= 5:
        return fabric
    gone = rng.choice(sorted(fabric.switches))
    switches = {name: switch for name, switch in fabric.switches.items() if name != gone}
    endpoints = {}
    for name, endpoint in fabric.endpoints.items():
        uplinks = [rng.choice(sorted(switches)) if each == gone else each for each in endpoint.switches]
        endpoints[name] = Endpoint(name, tuple(dict.fromkeys(uplinks)))
    links = tuple(link for link in fabric.links if gone not in (link.a, link.b))
    return replace(fabric, switches=switches, links=links, endpoints=endpoints)


def _relink(rng: random.Random, fabric: Fabric) -> Fabric:
    a, b = rng.sample(sorted(fabric.switches), 2)
    added = () if (a, b) in fabric.capacity_mbps else (Link(a, b, 1000),)
    return replace(fabric, links=(*(link for link in fabric.links if rng.random() < 0.9), *added))


def _resize(rng: random.Random, fabric: Fabric) -> Fabric:
    links = [replace(k, mbps=rng.choice((1, 3, 5, 1000))) if rng.random() < 0.3 else k for k in fabric.links]
    return replace(fabric, links=tuple(links))


def _remodel(rng: random.Random, fabric: Fabric) -> Fabric:
    switches, model = dict(fabric.switches), rng.choice(tenants.MIXED_MODELS)
    for name in rng.sample(sorted(switches), rng.choice((1, 2, len(switches)))):
        switches[name] = replace(switches[name], model=model)
    return replace(fabric, switches=switches)


def _rehome(rng: random.Random, fabric: Fabric) -> Fabric:
    """Adds a rack, retires one, or gives one other switches."""
    endpoints, name = dict(fabric.endpoints), f"e{rng.randrange(5)}"
    if name in endpoints and len(endpoints) > 1 and rng.random() < 0.5:
        del endpoints[name]
    else:
        endpoints[name] = Endpoint(name, tuple(rng.sample(sorted(fabric.switches), 2)))
    return replace(fabric, endpoints=endpoints)


def _set_limits(rng: random.Random, fabric: Fabric) -> Fabric:
    budget_bytes = rng.randint(tenants.BUDGET_BYTES // 2, tenants.BUDGET_BYTES)
    return replace(fabric, metadata_budget_bytes=budget_bytes, mtu_bytes=rng.choice((200, 1400, 9000)))


class RefittingLeader(Leader):
    """Its term begins on the stored fabric, and ends when that changes."""

    def __init__(self, world: "RefittingWorld") -> None:
        if topology := ledger.topology_of(world.store.values):
            world.fabric = topology.planned(world.fabric.machines)
            world.network, world.cabled = Network(world.fabric), topology.cabled()
            for process in world.wiring.processes.values():
                world.recable(process)
        super().__init__(world)

    def work(self) -> None:
        super().work()
        if self.reconciler.is_superseded:
            raise LeaderGoneError


class RefittingWorld(World):
    leader_type = RefittingLeader
    process_type = Process

    def __init__(self, *args, **options) -> None:
        super().__init__(*args, **options)
        self.cabled = self.fabric
        self.homes = {name: HomeRecord(self.rng.choice(MACHINES), 1) for name in self.fabric.neighbours}
        self.editions = dict.fromkeys(MACHINES, 0)
        self.inherited: set[str] = set()
        """The boots that an upgrade is to replace."""
        self._undoing_to = b""
        self._unplugged: set[frozenset[str]] = set()
        self.wiring.start = self._start

    def storm(self) -> None:
        super().storm()
        for chance, happening in (
            (CHANGES, self._change_fabric),
            (LINK_DRAINS, self._drain_a_link),
            (UPGRADES, self._upgrade),
        ):
            if self.leader and self.rng.random() < chance:
                happening()

    def tick(self, happen) -> None:
        super().tick(happen)
        for process in self.wiring.processes.values() if self._unplugged else ():
            for session in (s for n, s in process.sessions.items() if {process.name, n} in self._unplugged):
                session.queues[process.name].clear()  # What is sent into an unplugged link never arrives.
        for machine in MACHINES:
            if self.leader and self.rng.random() < 0.5:
                self._attempt(partial(self._report, machine))
        if self.leader and not self.leader.has_requests:
            self._attempt(self._undo_if_blocked)

    def check_stored(self, state: State) -> None:
        """Links and the budget are judged as the nodes have them, and not as the planner does."""
        planned = self.fabric
        self.fabric = state.topology.cabled() if state.topology else planned
        try:
            super().check_stored(state)
        finally:
            self.fabric = planned

    # The operator

    def refit(self, decide) -> int:
        return self.leader.ask(reconciler.Refit(decide), self._judge_verdict)

    def apply(self, wanted: Fabric) -> int:
        homes = {name: self.homes[name] for name in self.fabric.neighbours}
        return self.refit(
            partial(
                changes.begin, wanted=wanted, author="operator", homes=homes, wait_of=deadlines.of_the_change
            )
        )

    def _judge_verdict(self, answer: object) -> None:
        self.note(f"the operator is told: {answer}")
        if not isinstance(answer, ChangeVerdict | ConflictError | InputError):
            raise answer

    def _change_fabric(self) -> None:
        topology = changes.topology_of(self.leader.situation(self.now_s))
        if topology.change is None:
            self.apply(changed(self.rng, unpack(topology.present)))
        elif self.rng.random() < 0.2:
            self.apply(unpack(topology.present))

    def _undo_if_blocked(self) -> None:
        """Edits and drains may have taken the room since it was tried. An undo is not undone in its turn."""
        situation = self.leader.situation(self.now_s)
        topology, wait = situation.state.topology, changes.waiting_for(situation)
        if wait and wait.reasons and topology.change.wanted != self._undoing_to and self.rng.random() < 0.02:
            self._undoing_to = topology.present
            self.apply(unpack(topology.present))

    def _drain_a_link(self) -> None:
        if "link" not in self.leader.state.maintenance:
            links = [self.rng.choice(sorted(links_of(self.fabric)))]
            options = {"name": "link", "switches": (), "author": "operator", "allow_drops": False}
            self.refit(partial(intent.request_maintenance, links=links, **options))
            self.after(self.rng.uniform(1, 5), self._unplug)

    def _unplug(self) -> None:
        if self.leader is None or self.leader.has_requests:
            self.after(0.2, self._unplug)
        elif request := self.leader.state.maintenance.get("link"):
            drained = maintenance_progress(self.leader.situation(self.now_s), request).drained_links
            self.note(f"! {drained} are unplugged")
            self.wiring.cut |= set(map(frozenset, drained))
            self.after(0.5, partial(self._plug_in, set(map(frozenset, drained))))

    def _plug_in(self, links: set[frozenset[str]]) -> None:
        self.wiring.cut -= links
        if self.leader is None or "link" in self.leader.state.maintenance:
            self.after(0.2, partial(self._plug_in, set()))
            if self.leader:
                self.change(intent.end_maintenance, "link", "operator")

    def _upgrade(self) -> None:
        machine = self.rng.choice(MACHINES)
        self.note(f"! {machine} is upgraded")
        self.inherited.update(each.boot for each in self._nodes_of(machine))

    def _return(self) -> None:
        if self.leader is None or "m" in self.leader.state.maintenance:
            self.after(0.2, self._return)
            if self.leader:
                self.change(intent.end_maintenance, "m", "operator")

    def _fail_node(self) -> None:
        name = self.rng.choice(sorted(self.fabric.neighbours))
        if name in self.wiring.processes:
            kind = self.rng.choice(
                ["kill", "pause", "cut", "isolate"] if self.fabric.neighbours[name] else ["kill"]
            )
            self.fail_node(name, kind, self.rng.choice([0.3, 1.5, 3, 10]))

    def _in_motion(self) -> object:
        """A change or an upgrade must end, or say why it cannot."""
        if motion := super()._in_motion():
            return motion
        situation = self.leader.situation(self.now_s)
        state = situation.state
        if any(changes.lasting_blocks(situation, sorted(state.requested()))):
            return None
        if state.topology and state.topology.change:
            wait = changes.waiting_for(situation)
            return None if wait and wait.reasons else f"the change, and {wait}"
        return next(filter(None, (machines.waiting_for(situation, name) for name in state.machines)), None)

    # The machines

    def _nodes_of(self, machine: str) -> list[Process]:
        """Lists the processes that a machine restarts when told to."""
        processes = self.wiring.processes.values()
        return [p for p in processes if p.name in p.fabric.switches and self.homes[p.name].machine == machine]

    def _start(self, name: str) -> None:
        if name in self.wiring.fabric.neighbours:
            boot = f"{self.rng.getrandbits(48):x}"
            self.wiring.processes[name] = self.process_type(name, boot, self.wiring.fabric, self.promises)
            self.wiring.inherit(name)
            self.recable(self.wiring.processes[name])

    def recable(self, process: Process) -> None:
        """It keeps the model that it was started with."""
        if process.name in self.cabled.neighbours:
            own = {name: each for name, each in process.fabric.switches.items() if name == process.name}
            process.fabric = replace(self.cabled, switches={**self.cabled.switches, **own})
            process.machine.recable(self.cabled.cabling(process.name))

    def _report(self, machine: str) -> None:
        situation = self.leader.situation(self.now_s)
        topology = situation.state.topology
        homeless = [home for home in topology.homes.values() if not home.addresses] if topology else []
        if topology and not homeless and topology.edition != self.editions[machine]:
            self.editions[machine] = topology.edition
            self.homes |= topology.homes
            self._install(topology.installed())
        for name, boot in machines.orders(situation, machine).items():
            if any(each.boot == boot for each in self._nodes_of(machine)):
                self._restart(name)
        outdated = {each.name: each.boot for each in self._nodes_of(machine) if self._is_outdated(each)}
        addresses = {home.device_id: {"link": "here"} for home in homeless if home.machine == machine}
        is_upgrading = not self.inherited.isdisjoint(outdated.values())
        report = machines.SupervisorReport(
            THIS_SOFTWARE, self.editions[machine], outdated, is_upgrading, addresses
        )
        if machines.is_news(situation.state, machine, report):
            self.change(machines.hear, machine, report)

    def _restart(self, name: str) -> None:
        self.note(f"! {name} is restarted")
        self.wiring.kill(name)
        self.wiring.start(name)

    def _is_outdated(self, process: Process) -> bool:
        has, wanted = (fabric.switches[process.name].model for fabric in (process.fabric, self.wiring.fabric))
        return process.boot in self.inherited or limits_of(has) != limits_of(wanted)

    def _install(self, fabric: Fabric) -> None:
        before, self.wiring.fabric = self.wiring.fabric, fabric
        for name in sorted(self.wiring.processes.keys() - fabric.neighbours.keys()):
            self.wiring.kill(name)
        for name in sorted(fabric.neighbours.keys() - before.neighbours.keys()):
            self.wiring.start(name)
        self.wiring.cut -= self._unplugged
        self._unplugged = set(map(frozenset, links_of(before) - links_of(fabric))) | self._unplugged
        self._unplugged -= set(map(frozenset, links_of(fabric)))
        self.wiring.cut |= self._unplugged
