"""A world that aims failures at registers, while tenants edit and undo and operators drain.

A run is one or two *episodes*, with the fabric at rest before each. An episode has a few operations, up to
three failures, and a leader that stays, is replaced or is absent. Besides the rules in `verdicts.py`:

- With no failure, no packet is lost and no flow is reordered at its port, however slow a link is.
- When one switch fails and nothing else happens, flows are back before it is, with or without a leader. The
  same holds for a domain or a machine, unless the status had warned of it.
- With no leader, flows are back once pauses and cuts have ended.
- At rest, every packet arrives.
"""

import random
from collections.abc import Callable, Hashable
from dataclasses import dataclass, replace
from functools import partial

from tasuki.place import single_failures
from tasuki.rollout import Build, intent
from tests.simulator import stateful
from tests.simulator.copies import CopyingWorld
from tests.simulator.failures import DURATIONS_S, Failure, Failures
from tests.simulator.promises import LOSS, PROGRESS, Packet, expect
from tests.simulator.verdicts import REORDER
from tests.simulator.world import TURNS_PER_TICK, Weather, World

OPERATIONS_WITHIN_S, AIM_FOR_S = 1.0, 2.5
BACK_WITHIN_S = 3.0
"""How soon flows must be back after a failure begins or ends.

It allows for a fence time or two, and for this world's slow messages.
"""
ON_ITS_WAY_S = 1.5


@dataclass(eq=False)
class Aim:
    """A failure that strikes a given number of the nodes' steps after `watch` has changed."""

    moment: str
    watch: Callable[[], Hashable]
    seen: Hashable
    steps: int


class RegisterWorld(World):
    def __init__(self, seed: int, log: Callable[[str], None] | None = None) -> None:
        fabric = stateful.draw_fabric(random.Random(f"fabric {seed}"))
        self.domains = stateful.groups({name: switch.domain for name, switch in fabric.switches.items()})
        self.machines = stateful.groups(fabric.machines)
        super().__init__(seed, Weather(), log, fabric, stateful.SETTING)
        self.failures = Failures(self)
        self.control_cut: frozenset[str] = frozenset()
        self.wiring.after_reading = self._take_aim
        self._aims: list[Aim] = []
        self._struck: list[tuple[Failure, float, float]] = []  # In this episode, with its start and end.
        self._later_failures = 0
        self._at_rest = self.stored  # Before this episode.
        self._is_leader_doomed = False

    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> World:
        """In one seed of five, programs also make copies and passes."""
        return (CopyingRegisterWorld if seed % 5 == 4 else RegisterWorld)(seed, log)

    def run(self) -> None:
        self.note(f"domains: {_in_words(self.domains)}")
        self.note(f"machines: {_in_words(self.machines)}")
        self.note(f"links: {_in_words(map(frozenset, ((k.a, k.b) for k in self.fabric.links)))}")
        self.note(f"racks: {_in_words({name, *e.switches} for name, e in self.fabric.endpoints.items())}")
        try:
            self._deploy()
            for _ in range(self.rng.choice((1, 1, 1, 2))):
                self._run_episode()
        finally:
            self.promises.check_histories(self.stored)  # A wrong answer matters more than what it led to.
        self.check_accounts()

    def _deploy(self) -> None:
        while self.leader is None:
            self.tick(lambda: None)
        for name in self.setting.names[: self.rng.choice((1, 1, 2))]:
            self.send_version(name, stateful.first_build(self.rng, self.fabric, name, name))
        self.settle()

    def _run_episode(self) -> None:
        failures, operations = self.rng.choice((0, 1, 1, 1, 1, 2, 2, 3)), self.rng.choice((0, 1, 1, 2, 3))
        operations = operations or int(not failures)
        leader = self.rng.choice(("stays", "stays", "is replaced", "is absent"))
        self.note(f"? an episode: {operations} operations, {failures} failures, and the leader {leader}")
        self.promises.histories.failures, self._struck, self._at_rest = (), [], self.stored
        first = len(self.promises.packets)
        self._pass(0.3)
        if self.rng.random() < 0.06:
            self._give_up_holders()
        else:
            self._plan(failures, operations, leader)
            while self._aims or self._later_failures or self.failures.active:
                self._pass(self.tick_s)
                if len(self._struck) == 1 and not operations and self.failures.active:
                    self._check_flows_beside_one_failure()
            self._pass(1.0 if failures else 2.5)
            if leader == "is absent" and not operations and not any(f.kills for f, *_ in self._struck):
                self._check_flows_return_with_no_leader()
        self._rest()
        if not self.promises.histories.failures:
            self._check_nothing_lost_or_reordered(self.promises.packets[first:])

    def _plan(self, failures: int, operations: int, leader: str) -> None:
        self._is_leader_doomed, self.has_election = leader != "stays", leader != "is absent"
        self.leader.is_slow = True
        for _ in range(operations):
            self.after(self.rng.uniform(0, OPERATIONS_WITHIN_S), self._operate)
        if not failures:
            self.after(self.rng.uniform(0, 2), self._doom_the_leader)
        if operations and self.rng.random() < 0.4:
            self.after(
                self.rng.uniform(0, 1.5), self.rng.choice([self._crawl, self._crawl, self._cut_control])
            )
        self._later_failures = failures
        moments = self.failures.moments()
        for number in range(failures):
            if (operations or number) and self.rng.random() < 0.75:
                moment = self.rng.choice([*list(moments)[: None if number else -1], "a flip", "a hand-over"])
                aim = Aim(moment, moments[moment], moments[moment](), int(self.rng.expovariate(1 / 25)))
                self._aims.append(aim)
                self.after(AIM_FOR_S * (number + 1), partial(self._miss, aim))
            else:
                self.after(self.rng.uniform(0, 1.5 * (number + 1)), self._strike)

    def _pass(self, seconds: float) -> None:
        for _ in range(round(seconds / self.tick_s)):
            self.tick(self._use)

    def _use(self) -> None:
        """Hosts send, now and then in a burst, and a controller reads or writes a register."""
        for _ in range(self.rng.choice((1, 1, 1, 2, 2, 8))):
            self.send_packets()
        if self.rng.random() < 0.3:
            self.use_a_register()

    def _rest(self) -> None:
        self.has_election, self._is_leader_doomed = True, False
        self._return()
        self.settle()
        first = len(self.promises.packets)
        for _ in range(4):
            self.send_packets()
        self.settle()
        self._expect_delivered(self.promises.packets[first:], PROGRESS, "all is healed and at rest")

    # Operations

    def _operate(self) -> None:
        known = list(self.leader.state.deployments.values()) if self.leader else []
        if not (known := [each for each in known if each.target]):
            return
        deployment, state = self.rng.choice(known), self.leader.state
        operation = self.rng.choice(("edit", "edit", "edit", "undo", "drain", "drain", "new tenant", "pause"))
        self.note(f"? {operation}, for {deployment.id}")
        earlier = self.promises.stored[deployment.id].get(deployment.version - 1)
        if operation == "drain":
            self._drain(deployment.id)
        elif operation == "undo" and earlier:
            self.send_version(deployment.id, replace(earlier))
        elif (
            operation == "new tenant" and (name := "abc"[len(state.deployments) % 3]) not in state.deployments
        ):
            self.send_version(name, stateful.first_build(self.rng, self.fabric, name, name))
        else:
            build: Build = state.target(deployment).build
            self.send_version(deployment.id, stateful.edited(self.rng, self.fabric, deployment.id, build))
            if operation in ("undo", "pause"):
                follow = partial(self._undo, deployment.id, build) if operation == "undo" else self._pause
                self.after(self.rng.uniform(0.2, 1.2), follow)

    def _undo(self, deployment: str, build: Build) -> None:
        if self.leader:
            self.send_version(deployment, replace(build))

    def _pause(self) -> None:
        self.pause_a_rollout(self.rng.choice(self.setting.names), self.rng.uniform(0.5, 2))

    def _drain(self, deployment: str) -> None:
        current = self.leader.state.current(deployment)
        if current and current.routing.holders and not self.leader.state.maintenance:
            holder = self.rng.choice(self.rng.choice(list(current.routing.holders.values())))
            domain = next(each for each in self.domains if holder in each)
            switches = tuple(sorted(domain)) if self.rng.random() < 0.3 else (holder,)
            self.after(self.rng.uniform(1, 3), self._power_cycle_and_return)
            self.change(intent.request_maintenance, "m", switches, "operator", allow_drops=False)

    def _crawl(self) -> None:
        links = {frozenset((link.a, link.b)) for link in self.fabric.links if self.rng.random() < 0.25}
        seconds = self.rng.choice((0.5, 1.5, 3))
        self.note(f"~ these links crawl for {seconds} s: {_in_words(links)}")
        self.wiring.crawling |= links
        self.after(seconds, self.wiring.crawling.clear)

    def _cut_control(self) -> None:
        nodes, seconds = self.rng.choice([*self.domains, *self.machines]), self.rng.choice((1, 2.5, 4))
        self.note(f"~ only the leader loses {' '.join(sorted(nodes))}, for {seconds} s")
        self.failures.cut_control(nodes)
        self.after(seconds, partial(self.failures.cut_control, frozenset()))

    # Failures

    def _take_aim(self) -> None:
        for aim in list(self._aims):
            if aim.seen is not None and aim.watch() == aim.seen:
                continue
            aim.seen, aim.steps = None, aim.steps - 1
            if aim.steps < 0:
                self.note(f"! just after {aim.moment}:")
                self._miss(aim)

    def _miss(self, aim: Aim) -> None:
        """A failure strikes in the end even if its moment never comes."""
        if aim in self._aims:
            self._aims.remove(aim)
            self._strike()

    def _strike(self) -> None:
        failure, seconds = self.failures.draw(), self.rng.choice(DURATIONS_S)
        self._later_failures -= 1
        self._struck.append((failure, self.now_s, self.now_s + seconds))
        self._doom_the_leader()
        self.failures.begin(failure, seconds)

    def _doom_the_leader(self) -> None:
        if self._is_leader_doomed:
            self._is_leader_doomed = False
            self._depose()

    def _give_up_holders(self) -> None:
        """The operator says that silent switches are off. They are not, and they return."""
        failure = self.failures.draw_silence()
        self.failures.begin(failure, None)
        self._pass(3)
        end_s = self.now_s + self.policy.give_up_a_holder_after_s
        while self.now_s < end_s:
            self.now_s += 5
            self._pass(self.tick_s)
        switches = tuple(sorted(failure.nodes & self.fabric.switches.keys()))
        self.note(f"! the operator gives up {' '.join(switches)}")
        deaths = [self.give_up(name) for name in switches]
        self.change(intent.request_maintenance, "m", switches, "operator", allow_drops=True)
        self._pass(4)
        if self.rng.random() < 0.5:
            self.has_election = False
            self._depose()
        self.failures.end(failure)
        for death in deaths:
            death.returned_s = self.now_s
        self._pass(4)

    # Checks

    def _check_flows_beside_one_failure(self) -> None:
        [(failure, began_s, ends_s)] = self._struck
        if ends_s <= self.now_s + self.tick_s * 1.5 and failure.hidden <= failure.nodes:
            sent = self._sent_between(began_s + BACK_WITHIN_S, ends_s - ON_ITS_WAY_S)
            protected = [packet for packet in sent if self._must_outlast(packet, failure)]
            self._expect_delivered(protected, PROGRESS, f"the only failure is {failure}")

    def _must_outlast(self, packet: Packet, failure: Failure) -> bool:
        """Says whether a packet's flow must survive a failure.

        Every flow must survive one switch. A flow with demand must also survive a risk group that the status
        did not warn of.
        """
        if self.promises.has_one_copy(packet.deployment) or packet.is_copy:
            return False
        if failure.scope == "switch":
            return failure.nodes <= self.fabric.switches.keys()
        if failure.scope == "any side" or failure.kind == "cut between two":
            return False
        generation = self._at_rest.current(packet.deployment)
        ports = self._at_rest.release(generation.release).chain.service.ports
        is_hairpin = any((port.port, port.vni) == (packet.to_port, packet.vni) for port in ports)
        groups = self.fabric.risk_groups_of(failure.nodes)
        labels = {group.label for group in groups if group.nodes <= failure.nodes}
        is_warned_of = not labels.isdisjoint(single_failures(generation.routing.warnings))
        return not (is_hairpin or is_warned_of or any(port.endpoint in failure.nodes for port in ports))

    def _check_flows_return_with_no_leader(self) -> None:
        self._pass(BACK_WITHIN_S + ON_ITS_WAY_S)
        sent = self._sent_between(self.now_s - ON_ITS_WAY_S - 1, self.now_s - ON_ITS_WAY_S)
        # Copies can fill a link, and that is no failure. Only a deployment's own queue excuses its packets.
        # A packet joins that queue once in each of its passes.
        for _ in range(max((packet.passes for packet in sent if not packet.delivered), default=0)):
            missing = {packet.deployment for packet in sent if not packet.delivered}
            for _ in range(min(map(self.wiring.longest_queue_turns, missing), default=0) // TURNS_PER_TICK):
                self.tick(lambda: None)
        self._expect_delivered(sent, PROGRESS, "there is no leader, but every node and link works again")

    def _check_nothing_lost_or_reordered(self, packets: list[Packet]) -> None:
        self._expect_delivered(packets, LOSS, "nothing has failed")
        last: dict[Hashable, Packet] = {}
        for packet in self.promises.arrivals[-len(packets) :] if packets else ():
            way = packet.flow, packet.to_port, packet.passes
            earlier, last[way] = last.get(way, packet), packet
            how = f"nothing has failed, and packet {packet.serial} left its port after {earlier.serial}"
            expect(earlier.serial <= packet.serial, REORDER, how)

    def _sent_between(self, from_s: float, to_s: float) -> list[Packet]:
        return [packet for packet in self.promises.packets if from_s <= packet.sent_s <= to_s]

    def _expect_delivered(self, packets: list[Packet], promise: str, although: str) -> None:
        if missing := [packet for packet in packets if not packet.delivered]:
            first = missing[0]
            which = f"the first is {first.serial} of {first.deployment}, sent at {first.sent_s:.1f}"
            how = f"{len(missing)} of {len(packets)} packets have not arrived at {self.now_s:.1f}"
            expect(False, promise, f"{although}, yet {how}; {which} from {first.endpoint}")


class CopyingRegisterWorld(RegisterWorld, CopyingWorld):
    """Programs also make copies of packets, and send them round for further passes."""


def _in_words(groups) -> str:
    return ", ".join(sorted("+".join(sorted(group)) for group in groups))
