"""A world in which faults do not heal, and racks may be idle. The cluster must get on all the same."""

from collections import Counter
from collections.abc import Callable

from tasuki.rollout import Receipt, Release, packet_counts
from tests.simulator import tenants
from tests.simulator.paths import ReturningWorld
from tests.simulator.promises import NO_DROPS, PROGRESS, Packet, expect

RECOVERY_S = 25.0
"""Enough to find the faults, rebuild what they took, and route round them."""
BUFFERING_S = 20.0


class LastingWorld(ReturningWorld):
    @classmethod
    def of(
        cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None
    ) -> "LastingWorld":
        return cls(seed, log, tenants.ROOMY)

    def __init__(self, seed: int, log: Callable[[str], None] | None, setting: tenants.Setting) -> None:
        super().__init__(seed, log, setting)
        # The registers for whose cells flows have waited, each with what those held, and a mark of its own.
        self._out_of_reach: dict[str, dict[str, int]] = {}

    def run(self) -> None:
        self._pass(self.rng.uniform(3, 6), self.storm)
        self.settle()
        for _ in range(self.rng.randint(1, 2)):
            self._fail_for_good()
            self._pass(self.rng.uniform(0, 3), self.rng.choice([self.send_packets, lambda: None]))
        self._pass(self.rng.choice([0, 5]), lambda: None)
        self._pass(RECOVERY_S, self.send_packets)
        self._check_flows_and_counts()
        self._check_an_edit()

        self.wiring.cut.clear()
        for name in sorted(self.fabric.neighbours):
            if process := self.wiring.processes.get(name):
                process.paused = False
            else:
                self.wiring.start(name)
        self.come_to_rest()
        for register, marked in self._out_of_reach.items():
            kept = [self._values(name, register) for name in self._with_the_cells(register)]
            are_kept = kept and all(values.get(key, 0) >= marked[key] for values in kept for key in marked)
            expect(are_kept, NO_DROPS, f"flows waited for the cells of {register}, and then did without")
        self.promises.check_accounts(self.leader.state, nodes_failed=True, endpoints_died=self.endpoints_died)

    def _fail_for_good(self) -> None:
        self.note_failure()
        name, kind = (
            self.rng.choice(sorted(self.wiring.processes)),
            self.rng.choice(["kill", "pause", "cut", "cut"]),
        )
        self.note(f"! {kind} {name} for good")
        if kind == "kill":
            self.kill(name)
        elif kind == "pause":
            self.wiring.processes[name].paused = True
        else:
            neighbours = self.fabric.neighbours[name]
            for neighbour in self.rng.sample(neighbours, self.rng.randint(1, len(neighbours))):
                self.note(f"! from {neighbour}")
                self.wiring.cut.add(frozenset((name, neighbour)))

    def _check_flows_and_counts(self) -> None:
        before, first = packet_counts(self.leader.state), len(self.promises.packets)
        self._pass(3, self.send_packets)
        self._pass(5, lambda: None)
        after, sent = packet_counts(self.leader.state), self.promises.packets[first:]
        lost = [packet for packet in sent if not packet.delivered and packet.at_endpoint]
        needless = [packet for packet in lost if self._is_joined(packet, self._goal(packet))]
        expect(not needless, NO_DROPS, f"{len(needless)} were lost that had a path, such as {needless[:1]}")
        missing = Counter(packet.deployment for packet in lost)
        drops = "no_path", "switch_failure", "overtaken"
        for name, packets in missing.items():
            shown = sum(after[name][why] - before[name][why] for why in (*drops, "waiting"))
            expect(shown >= packets, NO_DROPS, f"{name} lost {packets}, and {shown} were shown in time")
        for name, packets in Counter(each.deployment for each in lost if not self._may_wait(each)).items():
            counted = sum(after[name][why] - before[name][why] for why in drops)
            expect(counted >= packets, NO_DROPS, f"{name} lost {packets} to deaths, and counted {counted}")
        if waiting := +Counter({name: counts["waiting"] for name, counts in after.items()}):
            young = (each for each in self.promises.packets if each.sent_s > self.now_s - BUFFERING_S)
            waiting -= Counter(
                each.deployment for each in young if not each.delivered and self._may_wait(each)
            )
            expect(not waiting, NO_DROPS, f"{waiting} wait for no silent node, or for too long")
            self._pass(BUFFERING_S - 5, lambda: None)
            after = packet_counts(self.leader.state)
            expect(not any(each["waiting"] for each in after.values()), NO_DROPS, "packets wait for ever")
        for name, packets in missing.items():
            counted = sum(after[name][why] - before[name][why] for why in drops) - before[name]["waiting"]
            expect(counted >= packets, NO_DROPS, f"{name} lost {packets}, and {counted} were counted in time")

    def _may_wait(self, packet: Packet) -> bool:
        """Says whether a lost packet can be waiting for a silent node or link, and not for a dead node."""
        processes = self.wiring.processes

        def is_lost_for_good(rack: str) -> bool:
            return rack not in processes or processes.keys().isdisjoint(self.fabric.neighbours[rack])

        is_any_silent = self.wiring.cut or any(each.paused for each in processes.values())
        if not is_any_silent or is_lost_for_good(packet.endpoint):
            return False
        # Nobody knows a packet's port before all its segments have run.
        return not (is_lost_for_good(self._goal(packet)) and self._is_joined(packet, packet.endpoint))

    def _release(self, packet: Packet) -> Release:
        return self.leader.state.release(self.leader.state.deployments[packet.deployment].serving)

    def _goal(self, packet: Packet) -> str:
        [goal] = [
            each.endpoint for each in self._release(packet).chain.service.ports if each.port == packet.to_port
        ]
        return goal

    def _check_an_edit(self) -> None:
        """New entries need no switch, so only a rack that may be running unheard can hold them back."""
        for name in [each.id for each in self.leader.state.deployments.values() if each.target]:
            deployment = self.leader.state.deployments[name]
            build = self.leader.state.target(deployment).build
            if not all(
                self._is_working(port.endpoint) or self._uplinks(port.endpoint)
                for port in build.chain.service.ports
            ):
                continue
            ticket = self.send_version(deployment.id, build)
            self._pass(15, lambda: None)
            now = self.leader.state.deployments[deployment.id]
            is_acknowledged = isinstance(self.leader.answers.get(ticket), Receipt)
            expect(not is_acknowledged or now.live_version == now.version, PROGRESS, f"{now} is not live")

    def _is_working(self, node: str) -> bool:
        return node in self.wiring.processes and not self.wiring.processes[node].paused

    def _uplinks(self, endpoint: str) -> bool:
        """Says whether all its switches can tell the leader that they have shut it out."""
        return all(map(self._is_working, self.fabric.neighbours[endpoint]))

    def _joined_to(self, node: str) -> set[str]:
        neighbours = filter(self._is_working, self.fabric.neighbours[node])
        return {each for each in neighbours if frozenset((node, each)) not in self.wiring.cut}

    def _is_joined(self, packet: Packet, goal: str) -> bool:
        """Says whether working switches and links join its endpoint, the `goal` and a copy of each segment.

        As in `paths.py`, they must also join a switch with each register's cells, as long as any switch has
        them.
        """
        release = self._release(packet)
        needs = [self._joined_to(goal) if self._is_working(goal) else set()]
        for segment, copies in zip(release.chain.segments, release.placement.copies, strict=True):
            needs.append({copy.switch for copy in copies if self._has_loaded(copy.switch, segment.id)})
        for start in self._joined_to(packet.endpoint):
            island, ahead = {start}, [start]
            while ahead:
                found = (self._joined_to(ahead.pop()) & self.fabric.switches.keys()) - island
                island |= found
                ahead += found
            if (
                len(island) > 1
                and all(island & one_of for one_of in needs)
                and self._has_cells(release, island)
            ):
                return True
        return False

    def _has_cells(self, release: Release, island: set[str]) -> bool:
        """Cells that are in reach will do if they hold the same as the latest, whatever their stamp."""
        for register in (each.id for segment in release.chain.segments for each in segment.registers):
            holders = self._with_the_cells(register)
            latest = [self._values(name, register) for name in holders]
            if holders and not any(self._values(name, register) in latest for name in island):
                for values in latest:
                    values["mark"] = 1
                self._out_of_reach[register] = dict(min(latest, key=lambda values: values.get("packets", 0)))
                return False
        return True

    def _values(self, switch: str, register: str) -> dict[str, int] | None:
        cells = self.wiring.processes[switch].machine.cells(register)
        return None if cells is None else cells.values
