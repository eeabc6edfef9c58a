"""A world in which a whole machine falls silent, while tenants edit and write. It returns at the end.

Edits and writes must get on at every port in reach, and everywhere once the machine is given up.
The operator is often wrong: the machine is only cut off, and its hosts go on sending.
"""

import random
from collections.abc import Callable

from tasuki.rollout import Deployment, intent
from tasuki.workload import clos
from tests.simulator import tenants
from tests.simulator.promises import PROGRESS, expect
from tests.simulator.world import Weather
from tests.simulator.writes import WritingWorld

GETS_ON_WITHIN_S = 25.0
"""Enough to rebuild the machine's copies, and to finish the rollouts that needed them."""
FENCED_WITHIN_S = 3.0
"""A machine that returns has its first configs by then."""


class SilentWorld(WritingWorld):
    writes_where_reachable = True

    @classmethod
    def of(
        cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None
    ) -> "SilentWorld":
        rng = random.Random(f"fabric {seed}")
        pods, racks = rng.choice([(3, 1), (3, 2), (4, 1)])
        fabric = clos(pods=pods, racks=racks, planes=2, spines=1, mbps=1000, model=tenants.MODEL)
        weather = Weather(edits=0.08, maintenance=0, control_faults=rng.choice((0, 0.02)))
        return cls(seed, weather, log, fabric, tenants.Setting(names="ab", blocks=(1, 5)))

    def run(self) -> None:
        self.settle()
        for _ in range(3):
            self._edit()
        self.settle()
        self._pass(self.rng.uniform(0, 2), self.storm)
        machine = self._lose_a_machine()
        self._pass(4, self.storm)
        self._expect_to_get_on(
            lambda each: each.version if self._moves_a_port_there(each) else each.reachable_version
        )
        if self.rng.random() < 0.7:
            self._give_up(machine)
            self.writes_where_reachable = False
            self._pass(3, self.storm)
            self._expect_to_get_on(lambda each: not each.unreachable_ports and each.live_version)
        self._bring_back(machine)
        self._pass(2, self.storm)
        self._return()
        self.settle()
        still_named = [each for each in self.leader.state.deployments.values() if each.unreachable_ports]
        expect(not still_named, PROGRESS, f"all ports are in reach of {still_named}")
        self.check_accounts()

    def _pass(self, seconds: float, happen: Callable[[], None]) -> None:
        for _ in range(round(seconds / self.tick_s)):
            self.tick(happen)

    def _await_a_leader(self) -> None:
        while not (self.leader and self.leader.situation(self.now_s).observed.is_complete):
            self.tick(self.send_packets)
        self.leader.crash_rate = 0

    def _fail_control(self) -> None:
        self._depose()

    def _lose_a_machine(self) -> set[str]:
        """Fails a machine that runs one pod. It loses its power, or only its network."""
        fabric = self.fabric
        domains = {name: switch.domain for name, switch in fabric.switches.items()}
        domains |= {name: domains[rack.switches[0]] for name, rack in fabric.endpoints.items()}
        racks = [port.endpoint for each in self.stored.releases.values() for port in each.chain.service.ports]
        lost = domains[self.rng.choice(racks or sorted(fabric.endpoints))]
        machine, has_power = {name for name in domains if domains[name] == lost}, self.rng.random() < 0.6
        self.note(f"! {'cut off' if has_power else 'power off'} {' '.join(sorted(machine))}")
        self.note_failure()
        self._lost_s = self.now_s
        self.out_of_reach |= machine
        self.wiring.cut |= {frozenset((a, b)) for a in machine for b in set(fabric.neighbours[a]) - machine}
        for name in () if has_power else sorted(machine):
            self.kill(name)
        return machine

    def _moves_a_port_there(self, deployment: Deployment) -> bool:
        """Such an edit waits for the machine, or for the operator: its flip would end flows that work."""
        serving, target = self.leader.state.release(deployment.serving), self.leader.state.target(deployment)
        ports = serving.chain.service.ports if serving else ()
        working = {port.port for port in ports if port.endpoint not in self.out_of_reach}
        return any(p.port in working and p.endpoint in self.out_of_reach for p in target.chain.service.ports)

    def _expect_to_get_on(self, version_of: Callable[[Deployment], object]) -> None:
        def behind() -> object:
            edited = [each for each in self.leader.state.deployments.values() if each.target]
            return [each for each in edited if version_of(each) != each.version] or self.leader.asked

        self._await_a_leader()
        deadline_s = self.now_s + GETS_ON_WITHIN_S
        while behind():
            expect(self.now_s < deadline_s, PROGRESS, f"a silent machine holds back {behind()}")
            self.tick(self.send_packets)

    def _give_up(self, machine: set[str]) -> None:
        switches = tuple(sorted(machine & self.fabric.switches.keys()))
        self.note(f"! the operator gives up {' '.join(switches)}")
        for name in sorted(self.wiring.processes.keys() & set(switches)):
            self.give_up(name)
        self.change(intent.request_maintenance, "m", switches, "operator", allow_drops=True)
        self._pass(2, self.send_packets)
        for _ in range(round(self.policy.give_up_a_holder_after_s)):
            self.now_s += 1 - self.tick_s
            if self.now_s >= self._lost_s + self.policy.give_up_a_holder_after_s:
                self.promises.given_up_racks = machine & self.fabric.endpoints.keys()
            self.tick(self.send_packets)

    def _bring_back(self, machine: set[str]) -> None:
        self.note("! the machine is back")
        self.wiring.cut.clear()
        for name in sorted(machine - self.wiring.processes.keys()):
            self.wiring.start(name)
        self._pass(
            self.rng.choice((0, 2)), self.send_packets
        )  # Its links may be back before its controllers.
        self.out_of_reach.clear()
        for death in self.promises.histories.deaths:
            if death.is_given_up:
                death.returned_s = self.now_s
        self._pass(FENCED_WITHIN_S, self.send_packets)
        self.promises.given_up_racks = set()
