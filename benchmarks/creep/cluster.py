"""The real placer, gate and planner, over nodes that do at once what they are told and carry no packets."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import count

from tasuki.control import ledger
from tasuki.control.admission.shortening import SHORTEN_EVERY_S, release_at_rest, shortening
from tasuki.fabric import Fabric, Refusal
from tasuki.forwarding import NodeConfig, NodeReport, Phase, Progress
from tasuki.place import Network, Placement, place
from tasuki.rollout import (
    Build,
    Observer,
    Situation,
    State,
    changed_nodes,
    intent,
    node_configs,
    occupancy,
    step,
    switches_to_avoid,
    wanted_moves,
)


class Cluster:
    """Its clock stands still during a rollout, and moves only in `wait`."""

    def __init__(self, fabric: Fabric) -> None:
        self.network, self.state, self.now_s = Network(fabric), State(), 100.0
        self.reprogrammings = self.detours = self.shortenings = 0
        self._observer = Observer(fabric.neighbours)
        self._serials, self._looks = count(1), count()
        self._reports: dict[str, NodeReport] = {}
        self._loading: list[str] = []
        for name in fabric.neighbours:
            self.start(name)
        self.settle()

    @property
    def situation(self) -> Situation:
        return Situation(self.network, self.state, self._observer.observed(), self.now_s)

    def start(self, name: str) -> None:
        self._report(name, NodeReport(f"boot {next(self._serials)}", 0))

    def kill(self, name: str) -> None:
        del self._reports[name]
        self._observer.hear(name, None, self.now_s)

    def submit(self, build: Build) -> bool:
        name, known = build.chain.name, self.state.named(build.chain.name)
        edit = intent.Edit(name, name, "", "tenant", known.version + 1 if known else 1, "")
        return self._commit(
            self._place(build, None), partial(intent.acknowledge, self.situation, edit, build)
        )

    def rearrange(self, build: Build, avoid: frozenset[str] | None = None) -> bool:
        old = self.state.target(self.state.deployments[build.chain.name])
        return self._commit(
            self._place(build, avoid), partial(intent.rearrange, self.situation, old, build, why="It moves.")
        )

    def wait(self, seconds: float) -> None:
        self.settle()
        self.now_s += seconds
        if self.now_s % SHORTEN_EVERY_S < seconds:
            self._shorten_next()
        for move in wanted_moves(self.situation).values():
            if not self.rearrange(move.old.build, move.avoid):
                self.publish(intent.note_stuck(self.situation, move.old, Refusal(())))
        self.settle()

    def settle(self) -> None:
        """Switches finish loading only once nothing else moves."""
        while True:
            before = self.state
            self.publish(step(self.situation))
            if ledger.changed_tables(before, self.state):
                continue
            if not self._loading:
                return
            while self._loading:
                self._report(name := self._loading.pop(), replace(self._reports[name], reprogramming=False))

    def publish(self, state: State) -> None:
        before, self.state = self.state, state
        self.detours += sum(e.kind == "detoured" for n, e in state.events.items() if n > before.serial)
        nodes = sorted(changed_nodes(before, state) & self._reports.keys())
        for name, config in node_configs(self.network.fabric, state, nodes).items():
            self._obey(name, config)

    def _place(
        self, build: Build, avoid: frozenset[str] | None, *, loosely: bool = False
    ) -> Placement | Refusal:
        situation, known = self.situation, self.state.named(build.chain.name)
        return place(
            self.network,
            build.chain,
            occupancy(situation, besides=build.chain.name),
            previous=known and intent.placed(self.state.release(known.target)),
            serving=known and intent.placed(self.state.release(known.serving)),
            avoid=switches_to_avoid(situation) if avoid is None else avoid,
            loosely=loosely,
        )

    def _commit(self, found: Placement | Refusal, decide: Callable[[Placement], State | Refusal]) -> bool:
        outcome = found if isinstance(found, Refusal) else decide(found)
        if isinstance(outcome, State):
            self.publish(outcome)
        return isinstance(outcome, State)

    def _shorten_next(self) -> None:
        names = sorted(self.state.deployments)
        if old := release_at_rest(self.situation, names[next(self._looks) % len(names)]):
            found = self._place(old.build, None, loosely=True)
            if isinstance(found, Placement) and (why := shortening(old, found)):
                self.shortenings += self._commit(
                    found, partial(intent.rearrange, self.situation, old, old.build, why=why)
                )

    def _obey(self, name: str, config: NodeConfig) -> None:
        last, progress = self._reports[name], {}
        pipeline = config.reprogram.number if config.reprogram else last.pipeline
        if pipeline != last.pipeline:
            self.reprogrammings += 1
            self._loading.append(name)
        for routes in config.routes:
            commits = config.commits[routes.deployment]
            if routes.generation not in commits:
                progress[routes.generation] = Progress(Phase.READY)
            elif routes.generation in last.generations and pipeline == last.pipeline:
                lasting = self.state.generations[routes.generation].routing.lasting
                is_open = routes.generation == commits[-1] and name in lasting
                progress[routes.generation] = Progress(Phase.AWAKE if is_open else Phase.CLOSED)
        self._report(
            name,
            NodeReport(
                last.boot, 0, pipeline=pipeline, reprogramming=name in self._loading, generations=progress
            ),
        )

    def _report(self, name: str, report: NodeReport) -> None:
        self._reports[name] = report
        self._observer.hear(name, report, self.now_s)
