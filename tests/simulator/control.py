"""Leaders, their store, and the slow, lossy way between them and the nodes."""

import random
from collections import deque
from collections.abc import Callable

from tasuki.control import ledger
from tasuki.control.publisher import Publisher
from tasuki.fabric import Refusal
from tasuki.forwarding import NodeConfig
from tasuki.place import Network
from tasuki.rollout import (
    Observer,
    Situation,
    State,
    node_configs,
    route_here,
    step,
    store_is_behind,
)
from tests.simulator.nodes import Wiring
from tests.simulator.promises import DURABLE, Promises, expect

UNREACHABLE_AFTER_S = 1.5


class LeaderGoneError(Exception):
    """It crashed, or found that it was deposed."""


class Store:
    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}
        self.epoch = 0

    def commit(self, epoch: int, changes: dict[str, bytes | None]) -> None:
        if epoch != self.epoch:
            raise LeaderGoneError
        self.values = {key: value for key, value in (self.values | changes).items() if value is not None}


class Leader:
    """`crash_rate` is its chance of dying at each point where that could matter."""

    def __init__(
        self, rng: random.Random, network: Network, store: Store, wiring: Wiring, promises: Promises
    ) -> None:
        self.rng, self.network, self.store, self.wiring, self.promises = rng, network, store, wiring, promises
        self.epoch = store.epoch = store.epoch + 1
        self.publisher = Publisher(network.fabric, ledger.load_state(store.values))
        promises.check_stored(self.state, network.fabric.metadata_budget_bytes)
        self.crash_rate = self._now_s = 0.0
        self.news = False
        self._observer = Observer(network.fabric.neighbours)
        self._configs: dict[str, NodeConfig] = {}
        self._unsent: dict[str, None] = {}
        self._boots: dict[str, str] = {}
        self._reports = {name: deque() for name in network.fabric.neighbours}
        self._silent_since_s: dict[str, float] = {}

    @property
    def state(self) -> State:
        return self.publisher.state

    def situation(self, now_s: float) -> Situation:
        self._now_s = now_s
        return Situation(self.network, self.state, self._observer.observed(), now_s, route_here)

    def plan(self, now_s: float) -> None:
        self.news = False
        if self._observer.has_heard_of_all:
            situation = self.situation(now_s)
            if self.epoch == self.store.epoch:
                expect(not store_is_behind(situation), DURABLE, "a node has seen what was never stored")
            self.publish(step(situation))

    def publish(self, state: State | Refusal, when_stored: Callable[[], None] = lambda: None) -> None:
        if isinstance(state, Refusal):
            return
        if changes := self.publisher.to_save(state, self._now_s):
            self._maybe_crash()
            self.save(changes)
            when_stored()
            self.promises.check_stored(state, self.network.fabric.metadata_budget_bytes)
            self._maybe_crash()
        nodes = self.publisher.adopt(state, self._now_s, has_heard_of_all=self._observer.has_heard_of_all)
        configs = self.configs(sorted(nodes))
        self._configs |= configs
        self._unsent |= dict.fromkeys(configs)

    def save(self, changes: dict[str, bytes | None]) -> None:
        self.store.commit(self.epoch, changes)

    def configs(self, nodes: list[str]) -> dict[str, NodeConfig]:
        return node_configs(self.network.fabric, self.state, nodes)

    def _maybe_crash(self) -> None:
        if self.rng.random() < self.crash_rate:
            raise LeaderGoneError

    def write_to_nodes(self, now_s: float, out_of_reach: set[str]) -> None:
        """A dead leader's controllers may go on doing this."""
        for name in list(self._unsent):
            process = self.wiring.processes.get(name)
            if process and not process.paused and name not in out_of_reach and self.rng.random() < 0.7:
                del self._unsent[name]
                process.obey(self.epoch, self._configs[name], now_s)

    def listen(self, now_s: float, out_of_reach: set[str]) -> None:
        for name, queue in self._reports.items():
            process = self.wiring.processes.get(name)
            if process is None or process.paused or name in out_of_reach:
                since_s = self._silent_since_s.setdefault(name, now_s)
                if (process is None or now_s > since_s + UNREACHABLE_AFTER_S) and self._boots.get(name) != "":
                    self._boots[name] = ""
                    queue.clear()
                    queue.append(None)
                    self.promises.taken_for_dead.add(name)
            else:
                self._silent_since_s.pop(name, None)
                if report := process.report(even_if_unchanged=self._boots.get(name) != process.boot):
                    self._boots[name] = process.boot
                    queue.append(self.heard(report))
            while queue and self.rng.random() < 0.7:
                self.news |= self._observer.hear(name, queue.popleft(), now_s)

    def heard(self, report):
        return report
