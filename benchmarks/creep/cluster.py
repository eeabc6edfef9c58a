"""The real reconciler over instant nodes, on one core, with the clock of a machine that has cores to spare.

The leader's processor time moves the clock. A worker's job runs at once, in a process of its own, and its
outcome arrives after the processor time that it took. So jobs overlap as if each had a core.
"""

import heapq
import pickle
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from itertools import count

from benchmarks.creep.nodes import InstantNodes
from benchmarks.creep.workers import Worker
from tasuki.control.persistence import ledger
from tasuki.control.pool.workers import MOST_ROUTERS
from tasuki.fabric import Fabric, Reason, Refusal
from tasuki.forwarding import NodeConfig, NodeReport
from tasuki.place import Network, Placement
from tasuki.rollout import (
    DEFAULT_POLICY,
    Build,
    Compiled,
    CompileJob,
    Draft,
    MergeJob,
    Observer,
    Policy,
    Receipt,
    Reconciler,
    Requester,
    RouteBatch,
    Situation,
    State,
    Submission,
    intent,
    reconciler,
)
from tasuki.rollout.admitting.place_jobs import place_job
from tasuki.rollout.model.indexed import differences
from tasuki.rollout.model.plans import unsettled
from tasuki.rollout.view.jobs import Job
from tasuki.writes import Writer

SAVE_S = 0.009
"""What a commit to etcd takes."""
ROUND_TRIP_S = 0.01
"""From the leader to a node, and back."""


class Cluster:
    """`spent_s` has the processor time of the leader and of each kind of worker. `counts` has their work."""

    def __init__(self, fabric: Fabric, policy: Policy = DEFAULT_POLICY) -> None:
        self.network, self.now_s = Network(fabric), 100.0
        self.spent_s: dict[str, float] = defaultdict(float)
        self.counts = Counter[str]()
        self.most_under_way = 0
        """The most deployments that have been between two generations at once."""
        self.nodes = InstantNodes(fabric, self.later, self._hear)
        self._reconciler = Reconciler(self.network, State(), self.now_s, splitters=1, policy=policy)
        self._observer = Observer(fabric.neighbours)
        self._writer = Writer({}, self._reconciler.situation())
        self._serials = count(1)
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._inbox: list[reconciler.Input] = []
        self._is_woken = False
        self._workers: dict[str, list[Worker]] = defaultdict(list)
        self._submitted: dict[int, Build] = {}
        self.answers: dict[int, object] = {}
        for name in fabric.neighbours:
            self.nodes.start(name)
        self.wait(policy.tick_s)

    @property
    def state(self) -> State:
        return self._reconciler.state

    def close(self) -> None:
        for pool in self._workers.values():
            for worker in pool:
                worker.close()

    # Asking

    def begin_edit(self, build: Build) -> int:
        """Submit a version, and return the ticket of its answer."""
        name, ticket = build.chain.name, next(self._serials)
        self._submitted[ticket] = build
        submission = Submission(
            name, build.chain.service, "", Requester("tenant"), name, arrived_s=self.now_s
        )
        self._post(reconciler.Asked(ticket, reconciler.Submit(submission)))
        return ticket

    def submit(self, build: Build) -> bool:
        return isinstance(self._answer(self.begin_edit(build)), Receipt)

    def rearrange(self, build: Build) -> bool:
        name = build.chain.name
        old = self.state.target(self.state.deployments[name])
        found = place_job(self._reconciler.situation(), name, build.chain, None).run(self.network)
        return isinstance(found, Placement) and isinstance(
            self.change(lambda now: intent.rearrange(now, old, build, found, "A better split.")), State
        )

    def change(self, decide: Callable[[Situation], State | Refusal]) -> object:
        self._post(reconciler.Asked(ticket := next(self._serials), reconciler.ChangeIntent(decide)))
        return self._answer(ticket)

    def _answer(self, ticket: int) -> object:
        self.run_until(lambda: ticket in self.answers)
        return self.answers.pop(ticket)

    # The clock

    def later(self, delay_s: float, call: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (self.now_s + delay_s, next(self._serials), call))

    def wait(self, seconds: float) -> None:
        end_s = self.now_s + seconds
        self.run_until(lambda: self.now_s >= end_s)

    def run_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            with self._as_leader():
                tick_s = self._reconciler.next_tick_s
            if not self._is_woken:
                self.now_s = max(self.now_s, min(tick_s, self._agenda[0][0]) if self._agenda else tick_s)
            while self._agenda and self._agenda[0][0] <= self.now_s:
                heapq.heappop(self._agenda)[2]()
            if self._is_woken or self.now_s >= tick_s:
                self._turn()

    @contextmanager
    def _as_leader(self) -> Iterator[None]:
        began_s = time.thread_time()
        yield
        took_s = time.thread_time() - began_s
        self.spent_s["leader"] += took_s
        self.now_s += took_s

    # The leader's shell

    def _post(self, event: reconciler.Input) -> None:
        self._inbox.append(event)
        self._is_woken = True

    def _hear(self, name: str, report: NodeReport | None) -> None:
        with self._as_leader():
            self._is_woken |= self._observer.hear(name, report, self.now_s, self.state)

    def _turn(self) -> None:
        events, self._inbox, self._is_woken = self._inbox, [], False
        with self._as_leader():
            observed = self._observer.observed()
            self._writer.follow(Situation(self.network, self.state, observed, self.now_s))
            events += [reconciler.Reported(observed), reconciler.Tick()]
        for event in events:
            with self._as_leader():
                outputs = self._reconciler.handle(event, self.now_s)
            for output in outputs:
                self._carry_out(output)

    def _carry_out(self, output: reconciler.Output) -> None:
        match output:
            case reconciler.Save(before, after):
                self._save(before, after)
            case reconciler.SaveBlobs(ticket):
                self.later(SAVE_S, partial(self._post, reconciler.BlobsSaved(ticket)))
            case reconciler.Solve(ticket, job):
                outcome, took_s = self._solve(ticket, job)
                self.later(took_s, partial(self._post, reconciler.Done(ticket, outcome)))
            case reconciler.Send(configs):
                self.counts["configs"] += len(configs)
                self.later(ROUND_TRIP_S, partial(self._deliver, configs, self.state))
            case reconciler.Answer(ticket, outcome) if ticket > 0:
                self.answers[ticket] = outcome
            case reconciler.Planned():
                self.counts["steps"] += 1
            case reconciler.Fault(error):
                raise error

    def _save(self, before: State, after: State) -> None:
        with self._as_leader():
            changes = ledger.changes(before, after)
        self.counts.update(saves=1, saved_bytes=sum(map(len, filter(None, changes.values()))))
        laid = differences(before.generations, after.generations).keys() - before.generations.keys()
        self.counts["generations"] += len(laid)
        under_way = sum(len(plan.generations) > 1 for plan in unsettled(after))
        self.most_under_way = max(self.most_under_way, under_way)
        for event in filter(None, map(after.events.get, range(before.serial + 1, after.serial + 1))):
            self.counts["detours"] += event.kind == "detoured"
            self.counts["shortenings"] += "so that routes take" in event.message
        self.later(SAVE_S, partial(self._post, reconciler.Saved()))

    def _deliver(self, configs: Mapping[str, NodeConfig], state: State) -> None:
        for name, config in configs.items():
            self.nodes.obey(name, config, state)

    # Workers

    def _solve(self, ticket: int, job: Job) -> tuple[object, float]:
        """Return a job's outcome, and after how long that comes."""
        match job:
            case MergeJob(submitted):
                return submitted, 0.0
            case CompileJob(takes_a_draft=True) if ticket in self._submitted:
                return Draft(self._submitted[ticket], {}), 0.0
            case CompileJob():
                build = self._submitted.pop(ticket, None)
                no_other = Refusal((Reason("unsupported", "Splits are made beforehand.", proven=True),))
                return Compiled(build, {}) if build else no_other, 0.0
            case RouteBatch():
                done = [self._work("routers", each) for each in job.portions_for(MOST_ROUTERS)]
                routings = {name: routing for answer, _ in done for name, routing in answer.items()}
                return routings, max(took_s for _, took_s in done)
        return self._work("placers", job)

    def _work(self, kind: str, job: Job) -> tuple[object, float]:
        worker = self._take_worker(kind)
        with self._as_leader():
            request = worker.request_for(job)
        reply, took_s = worker.run(request)
        self.spent_s[kind] += took_s
        self.counts[f"jobs of {kind}"] += 1
        worker.free_s = max(worker.free_s, self.now_s) + took_s
        with self._as_leader():
            return pickle.loads(reply), worker.free_s - self.now_s

    def _take_worker(self, kind: str) -> Worker:
        pool = self._workers[kind]
        if idle := [each for each in pool if each.free_s <= self.now_s]:
            return max(idle, key=lambda each: each.free_s)
        if len(pool) < MOST_ROUTERS:
            pool.append(Worker(self.network))
        return min(pool, key=lambda each: each.free_s)
