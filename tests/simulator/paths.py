"""A world in which several nodes fail and return while the leader comes and goes, judged packet by packet.

All failures begin before the packets that are judged, so a packet that has a path when it is sent keeps it.
"""

import math
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tasuki.forwarding.machine.traffic.buffering import STALE_AFTER_S
from tasuki.forwarding.messages import Stamp
from tasuki.rollout import Release
from tests.simulator.histories import Write, includes
from tests.simulator.promises import NO_DROPS, Packet, expect
from tests.simulator.tenants import ROOMY, Setting
from tests.simulator.world import TICK_S, Weather, World

GRACE_S = 1.0
"""How long after a failure, or a return, packets may be lost."""


@dataclass(frozen=True)
class Failure:
    node: str
    until_s: float


class ReturningWorld(World):
    def __init__(self, seed: int, log: Callable[[str], None] | None, setting: Setting) -> None:
        super().__init__(seed, Weather(maintenance=0), log, setting=setting)
        self._failures: list[Failure] = []
        self._with_a_path: list[tuple[float, Packet]] = []
        # By register, when a packet first waited for its cells: the count of all writes, and the cells' last.
        self._waited_for: dict[str, tuple[int, Write]] = {}
        # By register, its latest stamp. By switch and register, the last made while the switch was out.
        self._stamps: dict[str, Stamp] = {}
        self._missed: dict[tuple[str, str], Stamp] = {}
        # By register and generation, its two holders and their arbiter.
        self._voters: dict[tuple[str, int], tuple[str, ...]] = {}
        self._releases: list[Release] = []
        # In each of the last ticks. A rebuilt copy gives a path as a node does that returns.
        self._serving: deque[dict[str, Release | None]] = deque(maxlen=round(GRACE_S / TICK_S))

    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> World:
        """Unless a kind is named, every other seed is tight."""
        is_tight = "tight" in kind if kind else seed % 2
        return cls(seed, log, Setting.of(seed) if is_tight else ROOMY)

    def run(self) -> None:
        self._pass(self.rng.uniform(3, 8), self.storm)
        self.settle()
        self.after(self.rng.uniform(0, 8), self._lose_the_leader)
        for _ in range(self.rng.randint(1, 4)):
            self._fail()
            self._pass(self.rng.uniform(0, 1.5), self.storm)
        self._pass(GRACE_S, self.storm)
        self.wiring.long_silent.update(self.fabric.neighbours)
        self._pass(16, self._send_and_note_paths)
        self._pass(self.rng.choice([0, 25]), lambda: None)

        self.has_election = True
        self._pass(8, lambda: None)
        for name in sorted(self.fabric.neighbours.keys() - self.wiring.processes.keys()):
            self.wiring.start(name)
        self.settle()
        lost = [f"{sent_s:.1f} {packet}" for sent_s, packet in self._with_a_path if not packet.delivered]
        expect(not lost, NO_DROPS, f"{len(lost)} were lost that had a path, the first sent at {lost[:1]}")
        for register, (made, held) in self._waited_for.items():
            self._check_nothing_is_undone(register, made, held)
        self.promises.check_accounts(self.leader.state, nodes_failed=True, endpoints_died=False)

    def _pass(self, seconds: float, happen: Callable[[], None]) -> None:
        for _ in range(round(seconds / TICK_S)):
            self._note_releases()
            self.tick(happen)
            self._note_missed_writes()
            self._check_silence_drops_nothing_young()

    def _check_silence_drops_nothing_young(self) -> None:
        """Until a node is killed, a packet is dropped for lack of a path only once it is stale.

        A deletion drops its deployment's waiting packets at once, as it should.
        """
        if self.promises.killed:
            return
        dropped = Counter[str]()
        for process in self.wiring.processes.values():
            dropped.update({name: each.get("no_path", 0) for name, each in process.machine.counts().items()})
        for name in self.promises.deleted:
            del dropped[name]
        if +dropped:
            due = (
                each for each in self.promises.packets if each.sent_s < self.now_s - STALE_AFTER_S + TICK_S
            )
            young = dropped - Counter(packet.deployment for packet in due if not packet.delivered)
            expect(not young, NO_DROPS, f"silence alone has dropped {young} by {self.now_s:.1f}")

    def _note_missed_writes(self) -> None:
        machines = [process.machine for process in self.wiring.processes.values()]
        for register in self.promises.seen:
            latest = max(machine.stamp(register) for machine in machines)
            if latest > self._stamps.get(register, latest):
                out = (failure.node for failure in self._failures if self.now_s < failure.until_s)
                self._missed.update({(node, register): latest for node in out})
            self._stamps[register] = latest

    def _lose_the_leader(self) -> None:
        """Draws the leader's fate: it stays, is replaced soon, or is gone for good."""
        away_s = self.rng.choice([0, 3, math.inf, math.inf])
        if away_s:
            self.has_election = False
            self._depose()
        if away_s < math.inf:
            self.after(away_s, lambda: setattr(self, "has_election", True))

    def _fail(self) -> None:
        """Picks an endpoint, one of its switches, or any other node that carries packets."""
        ports = [port for release in self._releases for port in release.chain.service.ports]
        endpoints = [port.endpoint for port in ports] or list(self.fabric.endpoints)
        uplinks = [switch for name in endpoints for switch in self.fabric.endpoints[name].switches]
        hosts = [switch for release in self._releases for switch in sorted(release.switches)]
        name = self.rng.choice(self.rng.choice([endpoints, uplinks, hosts or uplinks]))
        if name in self.fabric.endpoints and self.rng.random() < 0.3:
            self._partition({name, *self.fabric.neighbours[name]}, self.rng.choice([4, 7, 12]))
            return
        if any(failure.node == name for failure in self._failures):
            return
        if name in self.fabric.switches and self.rng.random() < 0.3:
            self.note(f"! kill {name}")
            self.note_failure()
            self.kill(name)
            self._failures.append(Failure(name, math.inf))
            return
        seconds = self.rng.choice([2, 4, 7, 12])
        if self.rng.random() < 0.25:
            self._partition({name}, seconds)
            return
        self.fail_node(name, self.rng.choice(["pause", "pause", "isolate"]), seconds)
        self._failures.append(Failure(name, self.now_s + seconds))

    def _partition(self, side: set[str], seconds: float) -> None:
        """These nodes keep running, out of reach of all others and of the control plane."""
        self.note(f"! {' and '.join(sorted(side))} are cut off for {seconds} s")
        links = {frozenset((a, b)) for a in side for b in self.fabric.neighbours[a] if b not in side}
        self.note_failure()
        self.out_of_reach |= side
        self.wiring.cut |= links
        self.after(seconds, partial(self.out_of_reach.difference_update, side))
        self.after(seconds, partial(self.wiring.cut.difference_update, links))
        self._failures += [Failure(name, self.now_s + seconds) for name in sorted(side)]

    def _note_releases(self) -> None:
        if self.leader:
            self._releases = list(self.leader.state.releases.values())
            for number, generation in self.leader.state.generations.items():
                for register, arbiter in generation.routing.arbiters.items():
                    self._voters[register, number] = (*generation.routing.holders[register], arbiter)
            deployments = self.leader.state.deployments.values()
            self._serving.append({each.id: self.leader.state.release(each.serving) for each in deployments})

    def _send_and_note_paths(self) -> None:
        first = len(self.promises.packets)
        self.send_packets()
        out = {failure.node for failure in self._failures if self.now_s < failure.until_s + GRACE_S}
        for packet in self.promises.packets[first:]:
            releases = {serving.get(packet.deployment) for serving in self._serving}
            if all(release and self._has_path(packet, release, out) for release in releases):
                self._with_a_path.append((self.now_s, packet))
            elif all(each and self._has_path(packet, each, out, needs_cells=False) for each in releases):
                self._note_wait_for_cells(releases)

    def _note_wait_for_cells(self, releases: set[Release]) -> None:
        """A packet may be lost for the sake of cells only if those then outlast the failures."""
        for register in {register.id for release in releases for register in release.build.registers}:
            histories, processes = self.promises.histories, self.wiring.processes
            cells = (processes[name].machine.cells(register) for name in self._with_the_cells(register))
            held = list(map(histories.latest_in, cells))
            if held and all(held):
                latest = max(held, key=lambda write: write.number)
                self._waited_for.setdefault(register, (len(histories.writes), latest))

    def _check_nothing_is_undone(self, register: str, made: int, held: Write) -> None:
        """No report excuses the loss of a shown write that the awaited cells had, or of a later one."""
        histories = self.promises.histories
        for write in histories.writes:
            if write.register == register and write.shown_at < math.inf:
                is_owed = write.number > made or includes(held, write)
                is_kept = includes(histories.last_shown[register], write)
                expect(is_kept or not is_owed, NO_DROPS, f"flows waited for {register}, and it lost {write}")

    def _has_path(self, packet: Packet, release: Release, out: set[str], *, needs_cells: bool = True) -> bool:
        """Says whether working switches join both endpoints and a loaded copy of each segment.

        An empty copy does not do what the program does while the register's cells still exist somewhere. So
        they must also join a switch that has the cells, unless all switches that had them have been killed.
        """
        [goal] = [port.endpoint for port in release.chain.service.ports if port.port == packet.to_port]
        if packet.endpoint in out or goal in out:
            return False
        needs = [set(self.fabric.neighbours[goal])]
        for segment, copies in zip(release.chain.segments, release.placement.copies, strict=True):
            needs.append({copy.switch for copy in copies if self._has_loaded(copy.switch, segment.id)})
            if needs_cells and any(self._may_be_stale(register.id, out) for register in segment.registers):
                return False
            if needs_cells:
                needs += filter(None, (self._with_the_cells(register.id) for register in segment.registers))
        islands = (self._island(switch, out) for switch in self.fabric.neighbours[packet.endpoint])
        return any(all(island & one_of for one_of in needs) for island in islands)

    def _may_be_stale(self, register: str, out: set[str]) -> bool:
        """Says whether two of its three voters are out, and the third cannot know what they have decided.

        A leader does without a holder that is dead, so one of the two must be a holder that lives.
        """
        stamps = {name: process.machine.stamp(register) for name, process in self.wiring.processes.items()}
        latest = max(stamps.values())
        voters = self._voters.get((register, latest.generation), ())
        holders_left = stamps.keys() - out - set(voters[2:])
        has_won = latest.is_unpaired and any(stamps[name] == latest for name in holders_left)
        has_a_silent_holder = any(name in out and name in stamps for name in voters[:2])
        return not has_won and has_a_silent_holder and len(out.intersection(voters)) >= 2

    def _with_the_cells(self, register: str) -> set[str]:
        """Returns the living switches whose cells are of the latest epoch.

        A switch that lacks writes which were made while it was out does not count, if another switch has
        them.
        """
        stamps = {name: process.machine.stamp(register) for name, process in self.wiring.processes.items()}
        latest, found = max(stamps.values()), set()
        for name, stamp in stamps.items():
            has_missed_writes = stamp < min(latest, self._missed.get((name, register), stamp))
            if stamp[0] and stamp[0] == latest[0] and not has_missed_writes:
                found.add(name)
        return found

    def _has_loaded(self, switch: str, segment: str) -> bool:
        process = self.wiring.processes.get(switch)
        return bool(process) and any(each.id == segment for each in process.pipeline.segments)

    def _island(self, start: str, out: set[str]) -> set[str]:
        island, ahead = set(), [start]
        while ahead:
            if (name := ahead.pop()) in self.fabric.switches and name not in out and name not in island:
                island.add(name)
                ahead += self.fabric.neighbours[name]
        return island
