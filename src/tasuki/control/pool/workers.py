"""An orchestrator's pool of worker processes, for jobs that are too slow or too risky for the leader.

Each kind of job has workers of its own, which are started as they are needed. So an edit's placement never
waits behind long searches, nor a repair behind placements, and one tenant never has all the splitters.

Most splitters run at a lower priority than packet forwarding. A few run at normal priority and are used
first, so that an edit is quick even on a machine that is busy with packets. Placers and routers are few, and
never run at the lower priority. The number of placers is capped so that they cannot take every core from the
nodes, whose progress edits wait for.
"""

import asyncio
import contextlib
import multiprocessing
import os
import pickle
import time
import traceback
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field, replace
from functools import cache, partial
from typing import Any, Literal, TypeVar

import structlog
from cachetools import FIFOCache

from tasuki.control.pool.mirrors import Changes, Mirror, MirrorUpdate, Sent
from tasuki.control.pool.worker import OnInterim, Worker, WorkerLostError, WorkerNotStartedError
from tasuki.errors import UnavailableError
from tasuki.fabric import Fabric
from tasuki.place import Network, NoRoom, RoomMade
from tasuki.rollout import DEFAULT_POLICY, RoomJob, RouteBatch, RouteJob, Situation, SituationJob
from tasuki.rollout.view.route_jobs import Routings
from tasuki.system import priorities
from tasuki.values.memo import Memos

CHECK_ROUTERS_EVERY_S = 5.0
"""A router that is only slow is waited for. The leader's own thread would be no quicker."""
MOST_ROUTERS = 8
SWITCHES_FOR_A_ROUTER = 20
"""On a very small fabric routes are found sooner than they could be sent."""
_CORES_FOR_A_PROMPT_SPLITTER = 8
_CORES_KEPT_FROM_PLACERS = 2
"""One core for the rest of the control plane, and one for the nodes."""
_FEWEST_READY = 4
_REHEARSERS = 4
"""This many rehearsals can be under way and still leave a worker for each placement."""
_MEMO_BYTES = {"prompt split": 512 << 20, "split": 256 << 20}
"""What a splitter's memos may take. A program of 400 tables with its rows takes about 20 MB."""
_SOLVER_LIBRARIES = ("ortools.graph.python.max_flow", "ortools.linear_solver.pywraplp")
"""Jobs import these when they first need them, which would add 0.1 s to some edit in each worker."""
_MOST_OWNERS_NOTED = 1024
_LARGE_FABRIC_SWITCHES = 200
_TAKING_OVER_S = 1.5
"""A new leader has better things to do than to start processes, for about this long."""

Result = TypeVar("Result")
Kind = Literal["split", "prompt split", "place", "route"]
_Owner = tuple[str | None, str]
"""The owner of a memo: the tenant who asks, and the deployment's id."""

log = structlog.get_logger()


@dataclass(eq=False, slots=True)
class _PoolMember:
    worker: Worker
    kind: Kind
    sent: Sent = field(default_factory=Sent)
    worked_for_s: FIFOCache[_Owner, float] = field(default_factory=lambda: FIFOCache(_MOST_OWNERS_NOTED))


@dataclass(frozen=True, slots=True)
class HeadStart:
    """A job that fills a splitter's memo for a later job."""

    member: _PoolMember
    owner: _Owner
    work: asyncio.Task[None]

    async def hand_over(self) -> None:
        """Wait for it, whatever its outcome. The owner's next job then prefers its splitter."""
        await asyncio.wait([self.work])
        self.member.worked_for_s[self.owner] = time.monotonic()


class Workers:
    """`preload` names modules for the fork server to import once, instead of each worker."""

    def __init__(
        self, fabric: Fabric, *, preload: list[str], splitters: int | None = None, routers: int | None = None
    ) -> None:
        cores = len(os.sched_getaffinity(0))
        worthwhile = min(MOST_ROUTERS, cores // 2, len(fabric.switches) // SWITCHES_FOR_A_ROUTER)
        self.splitters = max(2, splitters or cores)
        self._prompt_splitters = min(self.splitters, cores // _CORES_FOR_A_PROMPT_SPLITTER)
        self._routers = routers or (worthwhile if worthwhile > 1 else 0)
        spare_cores = max(1, cores - _CORES_KEPT_FROM_PLACERS)
        self.placers = min(DEFAULT_POLICY.placers + _REHEARSERS, self.splitters, spare_cores)
        self._is_large = len(fabric.switches) >= _LARGE_FABRIC_SWITCHES
        # `replace` makes a copy without the fabric's cached indexes.
        self._fabric = pickle.dumps(replace(fabric))
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload([__name__, *_SOLVER_LIBRARIES, *preload])
        self._members: set[_PoolMember] = set()
        self._alive: Counter[Kind] = Counter()
        self._idle: dict[Kind, list[_PoolMember]] = defaultdict(list)
        self._tasks: set[asyncio.Task[Any]] = set()
        self._splitting = {is_urgent: asyncio.Semaphore(self.splitters) for is_urgent in (False, True)}
        self._routing = asyncio.Semaphore(self._routers)
        self._ordering = asyncio.Semaphore(max(1, self._routers))
        self._ordered_routes = self._busy_routers = 0
        self._placing = asyncio.Semaphore(self.placers)
        self._shares: dict[tuple[str, bool], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(max(1, self.splitters // 4))
        )
        self._prompt_tenants: set[str] = set()
        self._askers_ahead: set[str] = set()
        self._is_closed = False
        self._has_failed_to_start = False
        self._start_up_to("prompt split", self._prompt_splitters)
        self._start_up_to("split", min(_FEWEST_READY, self.splitters) - self._prompt_splitters)
        self._start_up_to("place", min(_FEWEST_READY, self.placers))

    def prepare_to_lead(self) -> None:
        """Start the routers. On a large fabric start all other workers too, for bursts."""
        self.start_routers()
        if self._is_large:
            self._background(self._start_all_later())

    def start_routers(self) -> None:
        """Start the missing routers. Only a leader needs routers."""
        self._start_up_to("route", self._routers)

    @property
    def idle_splitters(self) -> int:
        return len(self._idle["split"]) + len(self._idle["prompt split"])

    @property
    def idle_routers(self) -> int:
        return len(self._idle["route"])

    async def can_be_started(self) -> bool:
        """Say whether new workers can be had. If a start has failed, that takes another try."""
        if self._has_failed_to_start:
            probe = Worker(self._context, _do_not_set_up)
            with contextlib.closing(probe), contextlib.suppress(WorkerLostError):
                await probe.run(os.getpid)
                self._has_failed_to_start = False
        return not self._has_failed_to_start

    def close(self) -> None:
        """End every job, and fail all later jobs.

        Their callers may be requests, which outlive the workers.
        """
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        for member in self._members:
            member.worker.close()

    # Jobs

    async def run(
        self,
        job: Callable[[], Result],
        tenant: str | None,
        *,
        is_long: bool = False,
        is_urgent: bool = False,
        deployment: str | None = None,
        on_interim: OnInterim | None = None,
    ) -> Result:
        """Run a picklable job in a splitter. A tenant gets a quarter at most; None is the operator.

        The job gets a splitter of normal priority if one is idle, unless the job `is_long` or the tenant
        already uses such a splitter. Jobs that packets wait for are urgent, and have turns of their own. A
        job that names a `deployment` has the tenant's memo of it, and prefers a splitter that holds the memo.
        """
        owner = None if deployment is None or is_long else (tenant, deployment)
        if owner:
            job = partial(_with_memo, owner, job)

        async def split() -> Result:
            self._dismiss_dead_splitters()
            self._start_up_to("prompt split", self._prompt_splitters)
            if is_long or not self._idle["prompt split"] or tenant in self._prompt_tenants:
                return await self._run_on(self._take_for(owner, "split"), job, on_interim)
            tenants = {tenant} if tenant else set()
            self._prompt_tenants |= tenants
            try:
                return await self._run_on(self._take_for(owner, "prompt split"), job, on_interim)
            finally:
                self._prompt_tenants -= tenants

        share = [] if tenant is None else [self._shares[tenant, is_urgent]]
        return await self._in_turn("split", [*share, self._splitting[is_urgent]], split)

    def head_start(self, job: Callable[[], None], tenant: str | None, deployment: str) -> HeadStart | None:
        """Begin a job that only fills a memo, if it leaves a splitter idle.

        A tenant has one at a time, and the operator one for each deployment.
        """
        kind: Kind = "prompt split" if self._prompt_splitters else "split"
        owner, asker = (tenant, deployment), tenant or deployment
        if self._is_closed or asker in self._askers_ahead or len(self._idle[kind]) <= 1:
            return None
        member = self._take_for(owner, kind)
        work = self._background(self._run_on(member, partial(_with_memo, owner, job)))
        self._askers_ahead.add(asker)
        work.add_done_callback(lambda _: self._askers_ahead.remove(asker))
        return HeadStart(member, owner, work)

    async def work_on(self, job: SituationJob) -> Any:
        """Run a job in a placer, on its mirror of the situation."""

        async def place() -> Any:
            return await self._run_on_mirror(self._take("place"), job)

        return await (place() if job.is_the_planners else self._in_turn("place", [self._placing], place))

    def refresh_a_mirror(self, situation: Situation) -> None:
        """Update the mirror of the longest idle placer, so that a burst finds no placer far behind."""
        placers = self._idle["place"]
        if len(placers) > 1 and placers[0].sent.serial != situation.state.serial:
            job = SituationJob(situation.outline(), _do_nothing)
            self._background(self._run_on_mirror(placers.pop(0), job))

    async def make_room(self, job: RoomJob, tenant: str | None) -> RoomMade | NoRoom:
        """Search for moves that make room.

        The search may take seconds, so it runs in a splitter, where no edit's placement waits for it.
        """
        return await self.run(partial(_make_room, job), tenant, is_long=True)

    async def route(self, batch: RouteBatch) -> Routings | None:
        """Divide a batch among the routers. Return None if no router is idle or soon will be.

        Each router takes the next portion when it has finished one. If it dies or stalls, its portion is left
        out of the result. Ordered batches queue apart, so that a repair waits behind one of them at most.
        """
        async with self._ordering if batch.is_ordered else contextlib.nullcontext():
            self.start_routers()
            worth_awaiting = self._busy_routers if batch.is_ordered else self._ordered_routes
            count = min(self.idle_routers + worth_awaiting, self._routers, len(batch.jobs))
            if not count:
                return None
            portions = deque(batch.portions_for(count))
            answers = await asyncio.gather(*(self._route_portions(portions) for _ in range(count)))
        return {name: routing for answer in answers for name, routing in answer.items()}

    async def _route_portions(self, portions: deque[RouteBatch]) -> Routings:
        routings: Routings = {}
        while portions:
            portion = portions.popleft()
            try:
                routings |= await self._unless_stalled(self._background(self._route_in_turn(portion)))
            except Exception as error:
                log.warning("routers failed", jobs_left=len(portion.jobs), exc_info=error)
                break
        return routings

    async def _unless_stalled(self, routing: asyncio.Task[Routings]) -> Routings:
        while not routing.done():
            await asyncio.wait([routing], timeout=CHECK_ROUTERS_EVERY_S)
            routers = (member.worker for member in self._members if member.kind == "route")
            if not routing.done() and any(router.is_stalled for router in routers):
                raise TimeoutError("A router has stalled.")
        return routing.result()

    async def _route_in_turn(self, batch: RouteBatch) -> Routings:
        async with self._routing:
            member = self._take("route")
            self._ordered_routes += batch.is_ordered
            self._busy_routers += 1
            try:
                changes = member.sent.update_charges_to(batch.charges)
                return await self._run_on(member, partial(_route, changes, batch.jobs))
            except Exception:
                member.sent.forget()
                raise
            finally:
                self._ordered_routes -= batch.is_ordered
                self._busy_routers -= 1

    async def _in_turn(
        self, name: str, turns: list[asyncio.Semaphore], work: Callable[[], Awaitable[Result]]
    ) -> Result:
        async def timed() -> Result:
            began_s = time.monotonic()
            result = await work()
            log.info("solved", job=name, took_s=round(time.monotonic() - began_s, 3))
            return result

        with contextlib.ExitStack() as taken:
            for turn in turns:
                await turn.acquire()
                taken.callback(turn.release)
            job, held = self._background(timed()), taken.pop_all()
        # The worker and the turns stay taken until the job has ended, even if its caller gives up.
        job.add_done_callback(lambda _: held.close())
        if self._is_closed:
            job.cancel()
        await asyncio.wait([job])
        if job.cancelled():
            raise UnavailableError("The leader's workers were replaced. Nothing has changed. Send it again.")
        return job.result()

    async def _run_on_mirror(self, member: _PoolMember, job: SituationJob) -> Any:
        try:
            update = member.sent.update_to(job.outline)
            outcome, faults = await self._run_on(member, partial(_work_on, update, job.work))
        except Exception:
            member.sent.forget()
            raise
        for deployment, fault in faults:
            log.error("a fault was contained", deployment=deployment, exception=fault)
        return outcome

    async def _run_on(
        self, member: _PoolMember, job: Callable[[], Result], on_interim: OnInterim | None = None
    ) -> Result:
        try:
            return await member.worker.run(job, on_interim)
        except WorkerLostError as error:
            self._has_failed_to_start |= isinstance(error, WorkerNotStartedError)
            log.warning("worker lost", job=member.kind, why=repr(error.__cause__))
            self._dismiss(member)
            raise
        except asyncio.CancelledError:
            self._dismiss(member)
            raise
        finally:
            if member in self._members:
                self._idle[member.kind].append(member)

    # Members

    def _take(self, kind: Kind) -> _PoolMember:
        """Take the worker that became idle last, whose caches are the warmest, or else start a new one."""
        return self._idle[kind].pop() if self._idle[kind] else self._new_member(kind)

    def _take_for(self, owner: _Owner | None, kind: Kind) -> _PoolMember:
        """Take the idle splitter that worked for this owner last, or else the one with the fewest memos."""
        if owner is None:
            return self._take(kind)
        if idle := self._idle[kind]:
            member = max(idle, key=lambda each: (each.worked_for_s.get(owner, 0.0), -len(each.worked_for_s)))
            idle.remove(member)
        else:
            member = self._new_member(kind)
        member.worked_for_s[owner] = time.monotonic()
        return member

    def _new_member(self, kind: Kind) -> _PoolMember:
        member = _PoolMember(Worker(self._context, partial(_set_up, self._fabric, kind)), kind)
        self._members.add(member)
        self._alive[kind] += 1
        return member

    def _dismiss(self, member: _PoolMember) -> None:
        member.worker.close()
        self._members.remove(member)
        self._alive[member.kind] -= 1

    def _dismiss_dead_splitters(self) -> None:
        """A splitter that died while it was idle must not fail the next job."""
        for idle in (self._idle["prompt split"], self._idle["split"]):
            for member in [member for member in idle if member.worker.has_died]:
                idle.remove(member)
                self._dismiss(member)

    def _start_up_to(self, kind: Kind, count: int) -> None:
        first_job = _prepare if kind in ("place", "route") else os.getpid
        for _ in range(0 if self._is_closed else count - self._alive[kind]):
            self._background(self._run_on(self._new_member(kind), first_job))

    async def _start_all_later(self) -> None:
        await asyncio.sleep(_TAKING_OVER_S)
        self._start_up_to("place", self.placers + 1)  # The extra worker is for the planner.
        self._start_up_to("split", self.splitters - self._prompt_splitters)

    def _background(self, work: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        # Retrieve the exception, since the task's caller may be gone.
        task.add_done_callback(lambda done: done.cancelled() or done.exception())
        return task


# In a worker

_pickled_fabric = b""
_memos = Memos(0)


def _set_up(fabric: bytes, kind: Kind) -> None:
    global _pickled_fabric, _memos
    _pickled_fabric, _memos = fabric, Memos(_MEMO_BYTES.get(kind, 0))
    if kind == "split":
        priorities.become_solver()


def _with_memo(owner: _Owner, job: Callable[[], Result]) -> Result:
    with _memos.of(owner):
        return job()


def _do_not_set_up() -> None:
    return


@cache
def _network() -> Network:
    return Network(pickle.loads(_pickled_fabric))


@cache
def _mirror() -> Mirror:
    return Mirror(_network())


def _prepare() -> None:
    _network()


def _work_on(
    update: MirrorUpdate, work: Callable[[Situation], Result]
) -> tuple[Result, list[tuple[str | None, str]]]:
    situation = _mirror().after(update)
    outcome = work(situation)
    faults = [(name, "".join(traceback.format_exception(error))) for name, error in situation.memory.faults]
    return outcome, faults


def _do_nothing(_situation: Situation) -> None:
    return


def _make_room(job: RoomJob) -> RoomMade | NoRoom:
    return job.run(_network())


def _route(changes: Changes, jobs: tuple[RouteJob, ...]) -> Routings:
    return RouteBatch(_mirror().charges_after(changes), jobs).run(_network())
