"""A round is some edits, undos or drains, with faults aimed at their flips, and a wait for rest."""

import contextlib
import itertools
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from benchmarks.promises.cluster import Api
from benchmarks.promises.machines import Machines
from benchmarks.promises.record import Note, Recorder

from . import hosts
from .stages import Stages, is_changing
from .tenants import PODS, TENANTS, Tenant

CONTROL = "control"
REST_WITHIN_S = 60
AIM_FOR_S = 2.5  # A fault whose moment has not come by then strikes all the same.
FAULTS = {"pause": 9, "kill": 2, "isolate": 2, "halves": 1, "pair": 2, "one-way": 2, "pause the leader": 1}
"""Each kind, and its share."""
CUTS = ("isolate", "halves", "pair", "one-way")
_ROLES = ("owner", "owner", "owner", "standby", "standby", "arbiter", "carrier")
_HOLDS_S = ((0.05, 0.8), (0.8, 1.3), (0.8, 1.3), (1.3, 3), (1.3, 3), (3, 6))  # The fence time is 0.9 s.


@dataclass
class Rounds:
    api: Api
    machines: Machines
    stages: Stages
    recorder: Recorder
    rng: random.Random
    kinds: list[str]
    deliver_to: str
    faults: int = 0
    _programs: dict[str, Note] = field(default_factory=dict)
    _sizes: dict[str, dict[str, int]] = field(default_factory=dict)
    _versions: dict[str, list[int]] = field(default_factory=dict)
    _marks: Iterator[int] = field(default_factory=partial(itertools.count, 1))
    _victims: set[str] = field(default_factory=set)

    def deploy(self) -> None:
        for tenant in TENANTS:
            self._programs[tenant.name] = tenant.compile(self.recorder.folder)
            self._sizes[tenant.name], self._versions[tenant.name] = {}, []
            self._edit(tenant, ())
        deadline = time.time() + REST_WITHIN_S
        while unrest := self._unrest(self.api.get("/v1/deployments")):
            if time.time() > deadline:
                raise TimeoutError(f"the first versions did not go live: {unrest}")
            time.sleep(0.2)

    def play(self, changes: int) -> bool:
        """Play one round, with no rest between its changes. Say whether the cluster then came to rest."""
        began = time.time()
        for _ in range(changes):
            self._change_under_faults()
        mended = time.time()
        unrest, rows = self._rest()
        times = {"began": began, "mended": mended, "ended": time.time()}
        self.recorder.note("round", unrest=unrest, rows={row["name"]: row for row in rows}, **times)
        return not unrest

    def _change_under_faults(self) -> None:
        tenant, change = self.rng.choice(TENANTS), self.rng.choice(["edit", "edit", "undo", "drain", "drain"])
        kinds = self.rng.choices(self.kinds, [FAULTS[kind] for kind in self.kinds], k=self._fault_count())
        cuts = [kind for kind in kinds if kind in CUTS]
        kinds = [kind for kind in kinds if kind not in CUTS] + cuts[:1]
        self._victims.clear()
        self.recorder.note("change", tenant=tenant.name, change=change, at=time.time())
        with ThreadPoolExecutor(4) as pool:
            faults = [pool.submit(self._fault, k, tenant, random.Random(self.rng.random())) for k in kinds]
            time.sleep(0.15)  # Cuts are being prepared.
            with self._changing(change, tenant):
                for fault in faults:
                    fault.result()
        self.faults += len(faults)

    def _fault_count(self) -> int:
        return self.rng.choices([0, 1, 2, 3], [1, 8, 8, 3])[0]

    # Changes

    @contextlib.contextmanager
    def _changing(self, change: str, tenant: Tenant) -> Iterator[None]:
        if change == "drain":
            switch = self._member(tenant, self.rng.choice(["owner", "owner", "standby", "arbiter"]), self.rng)
            with self._drained(switch.replace("rack-", "leaf-") + "1" * switch.startswith("rack")):
                yield
            return
        if change == "undo":
            number = self.rng.choice(self._versions[tenant.name][-3:-1] or [1])
            self._submit(tenant, "POST", f"/versions/{number}/restore", None)
        else:
            self._edit(tenant, self.rng.sample(["Run.front", "Run.back"], self.rng.randint(1, 2)))
        yield

    def _edit(self, tenant: Tenant, tables: list[str] | tuple[()]) -> None:
        mark, sizes = next(self._marks), self._sizes[tenant.name]
        sizes.update(dict.fromkeys(tables, 16 + mark))
        body = tenant.body(self._programs[tenant.name], sizes, mark, self.deliver_to)
        self._submit(tenant, "PUT", "", body)

    def _submit(self, tenant: Tenant, method: str, below: str, body: Note | None) -> None:
        key = f"{self.rng.getrandbits(64):x}"
        answer = self.api.call(method, f"/v1/deployments/{tenant.name}{below}", body, key=key)
        self.recorder.note(
            "edit", name=tenant.name, status=answer.status, answer=answer.document, **answer.times
        )
        if answer.status in (200, 201):
            self._versions[tenant.name].append(answer.document["version"])
        elif not self._versions[tenant.name]:
            raise RuntimeError(f"{tenant.name} was not deployed: {answer.document}")

    @contextlib.contextmanager
    def _drained(self, switch: str) -> Iterator[None]:
        path = "/v1/maintenance/check"
        put = self.api.call("PUT", path, {"switches": [switch]})
        yield
        deadline = time.time() + REST_WITHIN_S
        while (seen := self.api.get(path))["state"] == "draining" and time.time() < deadline:
            time.sleep(0.1)
        self.recorder.note("drain", switch=switch, at=put.began, until=time.time(), seen=seen)
        self.api.call("DELETE", path)

    # Faults

    def _fault(self, kind: str, tenant: Tenant, rng: random.Random) -> None:
        aim = partial(self._await_a_flip, tenant, rng)
        hold_s, role = rng.uniform(*rng.choice(_HOLDS_S)), rng.choice(_ROLES)
        if kind in CUTS:
            ways, resets = self._ways(kind, tenant, role, rng), rng.random() < 0.2
            strike, mend = self.machines.prepare_cut(ways, resets=resets), self.machines.heal
            said = {"ways": ways, "resets": resets}
            aim()
        else:
            aim()
            is_the_leader = kind == "pause the leader"
            node = (
                self.machines.named("orchestrator")[0] if is_the_leader else self._member(tenant, role, rng)
            )
            if node in self._victims:
                node = rng.choice([n for n in self.machines.named("switch") if n not in self._victims])
            self._victims.add(node)
            if node.startswith("rack") or (is_the_leader and not node.startswith("orchestrator")):
                kind = "pause"  # A killed rack could not count what it lost.
            strike, mend = self._signals(node, is_fatal=kind == "kill")
            said = {"node": node}
        at = time.time()
        strike()
        struck, generations = time.time(), self.stages.generations
        time.sleep(hold_s)
        mend()
        times = {"at": at, "struck": struck, "until": time.time()}
        self.recorder.note("fault", how=kind, generations=generations, **said | times)

    def _signals(self, node: str, *, is_fatal: bool) -> tuple[Callable[[], None], Callable[[], None]]:
        send = partial(self.machines.signal, [node])
        if is_fatal:
            return partial(send, signal.SIGKILL), partial(self.machines.start, [node], wipe=False)
        return partial(send, signal.SIGSTOP), partial(send, signal.SIGCONT)

    def _await_a_flip(self, tenant: Tenant, rng: random.Random) -> None:
        """Wait until new routes are installed or committed, for the first time or a later one."""

        def marks() -> set[tuple[int, str]]:
            return {(each["number"], each["stage"]) for each in self.stages.of(tenant.name)}

        seen, deadline = marks(), time.time() + AIM_FOR_S
        for _ in range(rng.choice([1, 2, 2, 2, 3, 4, 4])):
            with self.stages.changed:
                self.stages.changed.wait_for(lambda: marks() - seen, deadline - time.time())
                seen.update(marks())
            deadline = max(deadline, time.time() + 1)
        time.sleep(rng.choice([0, 0, rng.uniform(0, 0.01), rng.uniform(0, 0.05)]))

    def _member(self, tenant: Tenant, role: str, rng: random.Random) -> str:
        """Draw a node with this role, in the old routes or the new."""
        generation = rng.choice(self.stages.of(tenant.name)[-2:])
        found = [members[role] for members in generation["registers"].values() if members.get(role)]
        return rng.choice(found or generation["carrying"] or self.machines.named("switch"))

    def _ways(self, kind: str, tenant: Tenant, role: str, rng: random.Random) -> list[tuple[str, str]]:
        """Return the sources and targets between which nothing is to pass."""
        near = self.machines.machine_of(self._member(tenant, role, rng))
        others = [pod for pod in PODS if pod != near]
        rng.shuffle(others)
        standby = self.machines.machine_of(self._member(tenant, "standby", rng))
        others.sort(key=lambda pod: pod != standby)
        side = [near, others.pop()] if kind == "halves" else [near]
        if kind == "pair" or (kind == "one-way" and rng.random() < 0.5):
            others = others[:1]
        else:
            (side if rng.random() < 0.3 else others).append(CONTROL)
        outwards, inwards = list(itertools.product(side, others)), list(itertools.product(others, side))
        return rng.choice([outwards, inwards]) if kind == "one-way" else outwards + inwards

    # Rest

    def _rest(self) -> tuple[list[str], list[Note]]:
        """Wait until nothing is down or under way, and every flow has carried a packet since."""
        deadline, calm_since = time.time() + REST_WITHIN_S, time.time()
        while True:
            time.sleep(0.2)
            rows = self.api.get("/v1/deployments?allow_stale=true")
            if unrest := self._unrest(rows):
                calm_since = time.time()
            elif silent := hosts.silent_flows(self.recorder.folder, calm_since):
                unrest = [f"no packets arrive in {silent}"]
            if not unrest or time.time() > deadline:
                return unrest, rows

    def _unrest(self, rows: list[Note]) -> list[str]:
        cluster = self.api.get("/v1/cluster")
        unrest = [f"nodes are down: {cluster}"] * bool(
            cluster["switches"].get("down") or cluster["endpoints_down"]
        )
        for row in rows:
            if row["live_version"] != row["version"] or row["lost_copies"] or row["stranded"]:
                unrest.append(f"{row['name']} waits for {row['waiting_for']}: {row['stranded']}")
            if is_changing(self.stages.of(row["name"])):
                unrest.append(f"{row['name']} is still in a flip: {row['waiting_for']}")
        return unrest


def read_registers(api: Api, recorder: Recorder, stop: threading.Event) -> None:
    for tenant in itertools.cycle(TENANTS):
        if stop.wait(0.2):
            return
        answer = api.call("GET", f"/v1/deployments/{tenant.name}/registers")
        for array in answer.document if answer.status == 200 else ():
            if array["owner"]:
                read = {"register": array["name"].rpartition(".")[2], "cells": array["cells"]}
                recorder.note("reading", name=tenant.name, **read | answer.times)
