"""Faults, drawn from a seed. A phase runs one or more lanes side by side, each a fault after another."""

import contextlib
import itertools
import math
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from benchmarks.registers.stages import Stages

from . import detours, operations
from .cluster import Api, Processes
from .machines import CONTROL_MACHINES, NODE_MACHINES
from .record import Recorder
from .workload import QUIET_RACK

PHASES = {
    "calm": (),
    "control": ("control", "drains"),
    "leader": ("leader",),
    "paused-leader": ("paused-leader",),
    "switches": ("switches",),
    "together": ("control", "nodes", "drains"),
    "leaderless": ("leaderless",),
    "returning": ("returning",),
    "nodes": ("nodes", "drains"),
    "operations": ("operations", "drains"),
    "refits": ("refits", "control", "nodes"),
    "stops": ("stops",),
    "power": ("power",),
    "lasting": ("lasting", "drains"),
    "detours": ("detours",),
    "detoured-drains": ("detoured-drains",),
    "members": ("members",),
    "mass": ("mass",),
    "overload": ("control",),
    "control-cuts": ("control-cuts", "drains"),
    "cuts": ("cuts",),
    "given-up": ("given-up",),
    "lost": ("lost",),
}
DEFAULT_PHASES = ["control", "switches", "together", "leaderless", "returning", "refits", "operations"]
DEFAULT_PHASES += ["stops", "power", "lasting", "overload"]
MACHINES_PHASES = ["control-cuts", "cuts", "given-up", "lost"]
LASTING_S = 75  # Longer than a rollout or a drain may take, and than anything waits for a silent node.
DRAIN_WITHIN_S = 60
SAID_OFF_AFTER_S, GIVEN_UP_AFTER_S, AWAY_S = 15, 60, 100
MOST_AT_ONCE = 80
DETOUR_VICTIMS = ("switch", "switch", "backup", "backup", "member", "rack", "leader", "loader", "proxy")


@dataclass(frozen=True)
class Saboteur:
    api: Api
    processes: Processes
    recorder: Recorder
    rng: random.Random
    claimed: set[str]  # Shared by the lanes, so that no two of them hold one node.
    claiming: threading.Lock

    def run(self, lane: str, stop: threading.Event) -> None:
        """Goes through the lane's faults in a shuffled order, so that even a short run meets most."""
        faults = self._lanes()[lane]
        self.rng.shuffle(faults)
        for fault in itertools.cycle(faults):
            if stop.wait(self.rng.uniform(1, 4)):
                return
            fault()
            if lane in ("mass", "operations", "lasting", "given-up", "lost"):
                return

    def _lanes(self) -> dict[str, list[Callable[[], None]]]:
        return {
            "leader": [lambda: self._leader("kill")],
            "paused-leader": [self._pause_the_leader_for_long],
            "control": [
                lambda: self._leader("kill"),
                lambda: self._leader("pause"),
                lambda: self._one("controller", "kill"),
                lambda: self._one("controller", "pause"),
                lambda: self._one("store", "kill"),
                lambda: self._one("store", "pause"),
                self._wipe_store,
                self._blackout,
            ],
            "switches": [
                lambda: self._switches("kill", 1, 15),
                lambda: self._switches("wipe", 1, 3),
                lambda: self._switches("pause", 1, 5),
            ],
            "nodes": [
                lambda: self._switches("wipe", 1, 0.2),
                lambda: self._switches("kill", 2, 4),
                lambda: self._switches("pause", 1, self.rng.uniform(0.5, 5)),
                lambda: self._endpoint("kill"),
                lambda: self._endpoint("pause"),
            ],
            "leaderless": [lambda: self._pauses_with_no_leader(8), lambda: self._pauses_with_no_leader(25)],
            "returning": [
                lambda: self._return_to_no_leader("endpoint"),
                lambda: self._return_to_no_leader("switch"),
            ],
            "operations": [self._operate],
            "refits": [self._refit],
            "drains": [self._drain],
            "detours": [partial(self._spoil_a_reprogramming, victim) for victim in DETOUR_VICTIMS],
            "members": [
                partial(self._spoil_a_reprogramming, victim, detours.has_registers)
                for victim in ("switch", "member", "member", "backup")
            ],
            "detoured-drains": [partial(self._spoil_a_drain, victim) for victim in (*DETOUR_VICTIMS, "", "")],
            "mass": [self._mass],
            "stops": [self._stop, self._halt, self._stop_with_a_rack_out],
            "power": [self._lose_power],
            "lasting": [self._lasting],
            "given-up": [lambda: self._give_up_a_machine(is_lost=False)],
            "lost": [lambda: self._give_up_a_machine(is_lost=True)],
            "control-cuts": [
                lambda: self._cut_leader(CONTROL_MACHINES + NODE_MACHINES, resets=False),
                lambda: self._cut_leader(CONTROL_MACHINES + NODE_MACHINES, resets=True),
                lambda: self._cut_leader(CONTROL_MACHINES, resets=False),
                lambda: self._cut_leader(NODE_MACHINES, resets=False),
                lambda: self._cut_control_from_nodes(resets=False),
                lambda: self._cut_control_from_nodes(resets=True),
            ],
            "cuts": [
                lambda: self._cut_nodes(CONTROL_MACHINES + NODE_MACHINES, resets=False),
                lambda: self._cut_nodes(CONTROL_MACHINES + NODE_MACHINES, resets=True),
                lambda: self._cut_nodes(NODE_MACHINES, resets=False),
            ],
        }

    def _fail(self, role: str, how: str, names: list[str], hold_s: float) -> None:
        at = time.time()
        self.processes.signal(names, signal.SIGSTOP if how == "pause" else signal.SIGKILL)
        struck = time.time()
        time.sleep(hold_s)
        try:
            if how == "pause":
                self.processes.signal(names, signal.SIGCONT)
            else:
                self.processes.start(names, wipe=how == "wipe")
        finally:
            self.recorder.note(
                "fault", role=role, how=how, names=names, at=at, struck=struck, until=time.time()
            )

    def _one(self, role: str, how: str) -> None:
        self._fail(role, how, [self.rng.choice(self.processes.named(role))], self.rng.uniform(1, 6))

    def _leader(self, how: str) -> None:
        """Waits a little for a rollout to be under way. A killed leader stays dead until it is replaced."""
        for _ in range(50):
            if any(row["live_version"] != row["version"] for row in self.api.get("/v1/deployments")):
                break
            time.sleep(0.1)
        hold_s = 10 if how == "kill" else self.rng.uniform(1, 6)
        with self._succession() as leader:
            self._fail("leader", how, [leader], hold_s)

    def _pause_the_leader_for_long(self) -> None:
        """The pause outlasts the time in which a successor is due."""
        with self._succession() as leader:
            self._fail("leader", "pause", [leader], 12)

    @contextlib.contextmanager
    def _succession(self) -> Iterator[str]:
        """Yields the leader. Notes when another first leads, and when that one last did not."""
        leader, at, ended = self.api.get("/v1/cluster")["leader"], time.time(), threading.Event()

        def ask(api: Api) -> tuple[float, float]:
            refused = at
            while not ended.wait(0.02):
                asked = time.time()
                if api.leads_as() not in (None, leader):
                    ended.set()
                    return time.time(), refused
                refused = asked
            return math.inf, refused

        with ThreadPoolExecutor() as pool:
            asking = pool.map(ask, self.api.pinned())
            try:
                yield leader
            finally:
                ended.set()
            succeeded, refused = min(asking)
        self.recorder.note("succession", at=at, refused=refused, succeeded=succeeded)

    def _wipe_store(self) -> None:
        """Always the same member, since only one bad disk at a time is promised to be harmless."""
        self._fail("store", "wipe", self.processes.named("store")[:1], self.rng.uniform(0.2, 3))

    def _blackout(self) -> None:
        self._fail("control", "kill", self.processes.named("store", "orchestrator", "controller"), 2)

    def _pauses_with_no_leader(self, hold_s: float) -> None:
        """While every orchestrator is dead, a rack's switches and then its endpoint pause, in turn."""
        endpoint = self.rng.choice(self._routes()["ports"])["endpoint"]
        switches = self._uplinks(endpoint)
        with ThreadPoolExecutor(1) as pool:
            outage = pool.submit(self._fail, "control", "kill", self.processes.named("orchestrator"), hold_s)
            for switch in self.rng.sample(switches, len(switches)):
                time.sleep(0.3)
                self._fail("switch", "pause", [switch], self.rng.uniform(1.2, 2))
            time.sleep(2)
            self._fail("endpoint", "pause", [endpoint], self.rng.uniform(1.2, 2))
            outage.result()

    def _return_to_no_leader(self, role: str) -> None:
        """A rack, or all its switches, is paused while routes are laid, and wakes with no leader."""
        endpoint = self.rng.choice(self._routes()["ports"])["endpoint"]
        names = [endpoint] if role == "endpoint" else self._uplinks(endpoint)
        led_s = self.rng.uniform(1, 8)
        with ThreadPoolExecutor(1) as pool:
            pause = pool.submit(self._fail, role, "pause", names, led_s + 1)
            time.sleep(led_s)
            self._fail("control", "kill", self.processes.named("orchestrator", "controller"), 8)
            pause.result()
        time.sleep(8)

    def _refit(self) -> None:
        """One host is retired and added again, and three others restart twice with another model."""
        with self._claim(sorted(self._hosts()), 4) as names:
            operations.refit(self.api, self.recorder, names[:1], names[1:])

    def _operate(self) -> None:
        operations.rotate(self.api, self.recorder, self.processes.state)
        self._refit()
        operations.upgrade(self.processes, self.recorder)

    def _stop(self) -> None:
        operations.stop_and_start(self.api, self.processes, self.recorder)
        time.sleep(20)

    def _halt(self) -> None:
        operations.halt_and_resume(self.api, self.recorder, self.rng.uniform(2, 10))
        time.sleep(15)

    def _stop_with_a_rack_out(self) -> None:
        """The quiet rack is cut off by a drain, which must cost the other racks nothing."""
        with self._drained(self._uplinks(QUIET_RACK), allow_drops=True):
            self._stop()

    def _lose_power(self) -> None:
        """Every process is killed at once, and so is `tasuki up`, which is then run again."""
        nodes, at = self.processes.named("switch", "endpoint"), time.time()
        self.processes.lose_power()
        struck = time.time()
        time.sleep(2)
        self.processes.up()
        times = {"at": at, "struck": struck, "until": time.time()}
        self.recorder.note("fault", role="control", how="kill", names=[], **times)
        self.recorder.note("fault", role="machine", how="kill", names=nodes, **times)
        time.sleep(25)

    def _lasting(self) -> None:
        """Two faults outlast every wait: one of a host, and one of the quiet rack. All else must go on."""
        how, leaves = self.rng.choice(["kill", "pause"]), self._uplinks(QUIET_RACK)
        with (
            ThreadPoolExecutor(2) as pool,
            self._claim(sorted(self._hosts()), 1) as hosts,
            self._claim(leaves, len(leaves)) as leaves,
        ):
            rack = [QUIET_RACK, *leaves[:1]] if how == "kill" else [QUIET_RACK]
            faults = [("endpoint", how, rack), ("switch", self.rng.choice(["kill", "pause"]), hosts)]
            list(pool.map(lambda fault: self._fail(*fault, LASTING_S), faults))

    def _cut_leader(self, others: tuple[str, ...], *, resets: bool) -> None:
        with self._succession() as leader:
            machine = self.processes.machine_of(leader)
            self._cut(machine, others, resets, role="control", how="cut", names=[machine])

    def _cut_control_from_nodes(self, *, resets: bool) -> None:
        """A machine's nodes keep their links, so this excuses no loss."""
        machine = self.rng.choice(NODE_MACHINES)
        self._cut(machine, CONTROL_MACHINES, resets, role="control", how="cut", names=[machine])

    def _cut_nodes(self, others: tuple[str, ...], *, resets: bool) -> None:
        """The nodes run on, and are judged as if they were paused."""
        machine = self.rng.choice(NODE_MACHINES)
        self._cut(
            machine, others, resets, role="machine", how="pause", names=self.processes.nodes_on(machine)
        )
        time.sleep(15)

    def _cut(self, machine: str, others: tuple[str, ...], resets: bool, **fault: object) -> None:
        at = time.time()
        self.processes.cut(machine, others, resets=resets)
        struck = time.time()
        time.sleep(self.rng.uniform(3, 20))
        self.processes.heal()
        cut = {
            "machine": machine,
            "from": others,
            "resets": resets,
            "nodes": self.processes.nodes_on(machine),
        }
        self.recorder.note("fault", cut=cut, at=at, struck=struck, until=time.time(), **fault)

    def _give_up_a_machine(self, *, is_lost: bool) -> None:
        """The operator says that a silent machine is off.

        One that `is_lost` is, for good, and an empty machine takes its address. Any other has run on all the
        while, and its cut heals.
        """
        machine, everyone = self.rng.choice(NODE_MACHINES), CONTROL_MACHINES + NODE_MACHINES
        operations.call_a_running_machine_off(self.api, self.recorder, machine)
        nodes, at = self.processes.nodes_on(machine), time.time()
        self.processes.cut(machine, everyone, resets=False)
        if is_lost:
            self.processes.destroy(machine)
        struck = time.time()
        time.sleep(SAID_OFF_AFTER_S)
        word = self.api.call("PUT", f"/v1/machines/{machine}/off")
        time.sleep(max(0, at + AWAY_S - time.time()))
        self.processes.heal()
        if is_lost:
            self.processes.replace(machine)
        self.recorder.note(
            "fault",
            role="machine",
            how="kill" if is_lost else "pause",
            names=nodes,
            cut={"machine": machine, "from": everyone, "resets": False, "nodes": nodes},
            given_up=at + GIVEN_UP_AFTER_S,
            at=at,
            struck=struck,
            until=time.time(),
        )
        if word.status != 202:
            raise RuntimeError(f"the word that {machine} is off got {word.status}: {word.document}")
        time.sleep(20)

    def _uplinks(self, endpoint: str) -> list[str]:
        return self.api.get(f"/v1/endpoints/{endpoint}")["switches"]

    def _switches(self, how: str, count: int, hold_s: float) -> None:
        busy = sorted(
            {name for route in self._routes()["routes"] if route["share"] for name in route["path"]}
        )
        hosts = sorted(self._hosts().intersection(busy))
        with self._claim(hosts if hosts and self.rng.random() < 0.7 else busy, count) as names:
            self._fail("switch", how, names, hold_s)

    def _endpoint(self, how: str) -> None:
        self._fail("endpoint", how, [self.rng.choice(self._routes()["ports"])["endpoint"]], 2)

    def _mass(self) -> None:
        with self._claim(self.processes.named("switch"), self._many()) as names:
            self._fail("switch", "kill", names, 35)

    def _drain(self) -> None:
        """Powers off whatever is said to be drained, the moment that it is said."""
        pool = sorted(self._hosts() | set(self.rng.sample(self.processes.named("switch"), self._many())))
        with (
            self._claim(pool, self.rng.randint(1, min(12, self._many()))) as names,
            self._drained(names, allow_drops=False) as drained,
        ):
            self._fail("drained", "wipe", drained, 2)
        time.sleep(4)

    def _spoil_a_reprogramming(self, victim: str, is_wanted: detours.Aim = lambda *_: True) -> None:
        with detours.following(self.processes, self.recorder) as stages:
            self._spoil_a_detour(stages, victim, self.rng.choice(detours.STEPS), is_wanted)

    def _spoil_a_drain(self, victim: str) -> None:
        """Drains a switch that carries packets, and powers it off at once, unless it is the victim."""
        carrying = {name for route in self._routes()["routes"] if route["share"] for name in route["path"]}
        switch = self.rng.choice(sorted(carrying.intersection(self.processes.named("switch"))))
        with detours.following(self.processes, self.recorder) as stages, ThreadPoolExecutor(1) as pool:
            step = self.rng.choice(detours.STEPS[:-1])
            fault = pool.submit(self._spoil_a_detour, stages, victim, step, lambda _, out: out == switch)
            with self._drained([switch], allow_drops=False) as drained:
                if drained and victim != "switch":
                    self._fail("drained", "wipe", drained, 1)
            fault.result()

    def _spoil_a_detour(self, stages: Stages, victim: str, step: str, is_wanted: detours.Aim) -> None:
        leader, racks = self.api.get("/v1/cluster")["leader"], self.processes.named("endpoint")
        how, hold_s = self.rng.choice(["kill", "pause"]), self.rng.choice([0.3, 1.2, 2, 4])
        if not (found := detours.await_step(stages, step, self.rng, is_wanted)):
            return
        generation, switch = found
        members = detours.members_of(generation) if victim == "member" else ()
        staying = sorted(set(members or generation["carrying"]) - {switch, *racks})
        if victim in ("backup", "member") and not staying:
            return
        self.recorder.note("aim", victim=victim, step=step, switch=switch, detour=generation, at=time.time())
        if victim in ("switch", "backup", "member"):
            self._fail("switch", how, [switch if victim == "switch" else self.rng.choice(staying)], hold_s)
        elif victim == "rack":
            ends = [name for name in generation["carrying"] if name in racks]
            self._fail("endpoint", how, [self.rng.choice(ends or racks)], hold_s)
        elif victim == "leader":
            self._fail("leader", how, [leader], hold_s)
        elif victim:
            at, is_loader = time.time(), victim == "loader"
            struck = detours.loaders(self.processes) if is_loader else detours.proxies(self.processes, leader)
            detours.strike(struck, how, hold_s)
            times = {"at": at, "struck": at, "until": time.time()}
            self.recorder.note("fault", role=victim, how=how, names=[], processes=len(struck), **times)

    @contextlib.contextmanager
    def _drained(self, names: list[str], *, allow_drops: bool) -> Iterator[list[str]]:
        """Yields those that are said to be drained, once the drain has ended or its time is up."""
        path = f"/v1/maintenance/check-{self.rng.getrandbits(32):x}"
        put = self.api.call("PUT", path, {"switches": names, "allow_drops": allow_drops})
        while (seen := self.api.call("GET", path)).document.get("state") == "draining":
            if time.time() > put.ended + DRAIN_WITHIN_S:
                break
            time.sleep(0.1)
        yield seen.document.get("drained", [])
        gone = self.api.call("DELETE", path)
        times = {"at": put.began, "ready": seen.ended, "until": gone.ended}
        answers = {"statuses": [put.status, seen.status], "state": seen.document.get("state")}
        self.recorder.note("drain", names=names, allow_drops=allow_drops, **answers | times)

    def _many(self) -> int:
        return max(1, min(MOST_AT_ONCE, len(self.processes.named("switch")) // 15))

    def _hosts(self) -> set[str]:
        return {host for row in self.api.get("/v1/deployments") for host in row["hosts"]}

    def _routes(self) -> dict[str, list]:
        names = [row["name"] for row in self.api.get("/v1/deployments") if "scratch" not in row["name"]]
        return self.api.get(f"/v1/deployments/{self.rng.choice(names)}/routes")

    @contextlib.contextmanager
    def _claim(self, pool: list[str], count: int) -> Iterator[list[str]]:
        with self.claiming:
            free = [name for name in pool if name not in self.claimed]
            names = self.rng.sample(free, min(count, len(free)))
            self.claimed.update(names)
        try:
            yield names
        finally:
            self.claimed.difference_update(names)
