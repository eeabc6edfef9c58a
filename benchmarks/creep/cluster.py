"""The real reconciler, over nodes that do at once what they are told and carry no packets."""

from collections import deque
from collections.abc import Callable
from dataclasses import replace
from itertools import count

from tasuki.fabric import Fabric, Reason, Refusal
from tasuki.forwarding import NodeConfig, NodeReport, Phase, Progress
from tasuki.place import Network, Placement
from tasuki.rollout import (
    Build,
    Caller,
    Compiled,
    CompileJob,
    Observer,
    Receipt,
    Reconciler,
    Situation,
    State,
    Submission,
    intent,
    reconciler,
)
from tasuki.rollout.admission import place_job


class Cluster:
    """Its clock moves only when nothing else does."""

    def __init__(self, fabric: Fabric) -> None:
        self.network, self.now_s = Network(fabric), 100.0
        self.reprogrammings = self.detours = self.shortenings = 0
        self._reconciler = Reconciler(self.network, State(), self.now_s, epoch=0, splitters=1)
        self._observer = Observer(fabric.neighbours)
        self._serials = count(1)
        self._inbox: deque[reconciler.Input] = deque()
        self._submitted: dict[int, Build] = {}
        self._answers: dict[int, object] = {}
        self._reports: dict[str, NodeReport] = {}
        self._loading: list[str] = []
        for name in fabric.neighbours:
            self.start(name)
        self.settle()

    @property
    def state(self) -> State:
        return self._reconciler.state

    def start(self, name: str) -> None:
        self._report(name, NodeReport(f"boot {next(self._serials)}", 0))

    def kill(self, name: str) -> None:
        del self._reports[name]
        self._observer.hear(name, None, self.now_s)

    def submit(self, build: Build) -> bool:
        name, ticket = build.chain.name, next(self._serials)
        self._submitted[ticket] = build
        submission = Submission(name, build.chain.service, "", Caller("tenant"), name)
        return isinstance(self._ask(ticket, reconciler.Submit(submission)), Receipt)

    def rearrange(self, build: Build) -> bool:
        name = build.chain.name
        old = self.state.target(self.state.deployments[name])
        found = place_job(self._reconciler.situation(), name, build.chain, None).run(self.network)
        return isinstance(found, Placement) and isinstance(
            self.change(lambda now: intent.rearrange(now, old, build, found, "A better split.")), State
        )

    def change(self, decide: Callable[[Situation], State | Refusal]) -> object:
        return self._ask(next(self._serials), reconciler.Change(decide))

    def wait(self, seconds: float) -> None:
        self.settle()
        self.now_s += seconds
        self.settle()

    def settle(self) -> None:
        """Switches finish loading only once nothing else moves."""
        while True:
            before = self.state
            self.now_s += self._reconciler.policy.tick_s
            self._work()
            if self.state.changed_tables(before):
                continue
            if not self._loading:
                return
            while self._loading:
                self._report(name := self._loading.pop(), replace(self._reports[name], reprogramming=False))

    def _ask(self, ticket: int, request: reconciler.Request) -> object:
        self._inbox.append(reconciler.Asked(ticket, request))
        self._work()
        while ticket not in self._answers:
            self.settle()
        return self._answers.pop(ticket)

    def _work(self) -> None:
        while True:
            self._inbox += [reconciler.Reported(self._observer.observed()), reconciler.Tick()]
            while self._inbox:
                for output in self._reconciler.handle(self._inbox.popleft(), self.now_s):
                    self._carry_out(output)
            if self._reconciler.next_tick_s > self.now_s:
                return

    def _carry_out(self, output: reconciler.Output) -> None:
        match output:
            case reconciler.Save(before, after):
                events = [event for serial, event in after.events.items() if serial > before.serial]
                self.detours += sum(event.kind == "detoured" for event in events)
                self.shortenings += sum("so that routes take" in event.message for event in events)
                self._inbox.append(reconciler.Saved())
            case reconciler.SaveBlobs(ticket):
                self._inbox.append(reconciler.Done(ticket, None))
            case reconciler.Solve(ticket, CompileJob()):
                build = self._submitted.pop(ticket, None)
                no_other = Refusal((Reason("unsupported", "Splits are made beforehand.", proven=True),))
                self._inbox.append(reconciler.Done(ticket, Compiled(build, {}) if build else no_other))
            case reconciler.Solve(ticket, job):
                self._inbox.append(reconciler.Done(ticket, job.run(self.network)))
            case reconciler.Send(configs):
                for name in configs.keys() & self._reports.keys():
                    self._obey(name, configs[name])
            case reconciler.Answer(ticket, outcome) if ticket > 0:
                self._answers[ticket] = outcome
            case reconciler.Fault(error):
                raise error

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
