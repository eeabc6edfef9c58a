"""The thin I/O shell around the reconciler. It feeds events in, and executes the resulting commands.

What `situation` shows is always durable, except for the nodes' latest counts, which are saved a little later.
"""

import asyncio
import contextlib
import contextvars
import itertools
import time
import weakref
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, TypeVar

import structlog

from tasuki.control import pacing
from tasuki.control.callers import commit_guard
from tasuki.control.domain import Fleet
from tasuki.control.leading.churn import Churn
from tasuki.control.leading.documents import Documents, EditDocument
from tasuki.control.leading.repeats import Compilations, KeptCompilations
from tasuki.control.leading.slices import TimeSlices
from tasuki.control.leading.timings import EditTimings
from tasuki.control.leading.watches import Watches
from tasuki.control.persistence import ledger
from tasuki.control.persistence.blobs import Blobs
from tasuki.control.persistence.cell_room import CellRoom
from tasuki.control.pool.workers import Workers
from tasuki.control.settings import OrchestratorSettings
from tasuki.control.tenants.auditing import WriteAudit
from tasuki.control.tenants.entries import LiveEntries
from tasuki.control.tenants.saving import Checkpoints, read_cells
from tasuki.control.tenants.stored_queues import StoredQueues
from tasuki.errors import DeposedError, TooLateError, UnavailableError
from tasuki.fabric import Refusal
from tasuki.forwarding import NodeReport
from tasuki.p4runtime.idle import IdleWatch
from tasuki.place import Network
from tasuki.rollout import (
    DEFAULT_POLICY,
    CallJob,
    CompileJob,
    Damage,
    Freshness,
    MergeJob,
    Observer,
    ReadCellsJob,
    Reconciler,
    RoomJob,
    RouteBatch,
    Situation,
    SituationJob,
    State,
    SteadyClock,
    reconciler,
)
from tasuki.rollout.counts import packet_outs
from tasuki.rollout.focus import changing, nodes_at_rest
from tasuki.rollout.intent import tokens
from tasuki.rollout.view.route_jobs import Routings
from tasuki.store import LeaderTerm
from tasuki.wire.p4runtime.relay import RETURN_WITHIN_S

SLOW_STEP_S = 0.5
REPORTS_LAST_S = 0.02
LONGEST_BREATH_S = 0.005
LONGEST_READ_WAIT_S = 2.0
POLL_S = 0.02
SWEEP_EVERY_S = 3.0
REFRESH_EVERY_S = 0.5
EXPIRE_EVERY_S = 0.5

Decision = TypeVar("Decision", bound=State | Refusal)
Outcome = TypeVar("Outcome")
log = structlog.get_logger()
_edited_name = contextvars.ContextVar("edited name", default="")


class FabricChangedError(Exception):
    """The term is over, because the store has another fabric. The next term begins on the stored fabric."""


@dataclass(slots=True)
class _Ticket:
    """What the shell keeps for one of the reconciler's procedures, until that ends."""

    outcomes: asyncio.Queue[object] = field(default_factory=asyncio.Queue)
    """For a request's own task: any `MergeJob`s, and then the answer."""
    document: EditDocument | None = None
    ended: asyncio.Event = field(default_factory=asyncio.Event)
    solving: asyncio.Task[None] | None = None
    compilations: Compilations = field(default_factory=Compilations)


class Leader:
    """One term of one orchestrator as the leader."""

    def __init__(
        self,
        term: LeaderTerm,
        network: Network,
        settings: OrchestratorSettings,
        workers: Workers,
        state: State,
        stored: Mapping[str, bytes],
        *,
        absent_controllers: Collection[str] = (),
        reports_due_s: float = 0.0,
    ) -> None:
        """Nothing is placed until every node has been heard of, or `reports_due_s` have passed."""
        self.term = term
        self.idle_watches: dict[str, dict[str, IdleWatch]] = {}
        """By deployment and table. Each is told of every generation, however briefly that lasts."""
        self._clock = SteadyClock()
        self.network = network
        self.workers = workers
        self.blobs = Blobs(term)
        self._observer = Observer(network.fabric.neighbours)
        self.fleet = Fleet(
            network.fabric,
            settings.directory,
            epoch=term.epoch,
            blob=self.blobs.get,
            cached_blob=self.blobs.cached,
            on_report=self._hear,
            on_death=self._observer.hear_of_death,
            on_fed=lambda node, fed: self.entries.hear(node, fed),
            cabled=state.topology.cabled() if state.topology else None,
            added=network.fabric.neighbours.keys() & state.topology.homes if state.topology else (),
            absent=absent_controllers,
        )
        self.began_s = time.monotonic()
        self._cell_room = CellRoom(term)
        self.checkpoints = Checkpoints(self.fleet, self.situation, self.change, self._cell_room)
        self.stored_queues = StoredQueues(self.fleet, self.situation, self.change)
        self.informed = asyncio.Event()
        self._may_place, self._reports_due_s = asyncio.Event(), self.began_s + reports_due_s
        self.timings = EditTimings()
        self.churn = Churn()
        self.watches = Watches()
        self.target_compiler = settings.target_compiler
        self.documents = Documents(
            term, self.blobs, workers, self.target_compiler, lambda: self.state, self.situation
        )
        # A placement that waited in line for a worker would be made on room that others have taken since.
        policy = replace(DEFAULT_POLICY, placers=min(DEFAULT_POLICY.placers, workers.placers))
        self._reconciler = Reconciler(
            network, state, self._now_s(), splitters=workers.splitters, policy=policy
        )
        self._observe()
        self._freshness = Freshness(
            time.monotonic(), self.fleet.heard_until_s, self._damage, stored_age_s=self._stored_age_s
        )
        self._tried_to_repair: frozenset[int] = frozenset()
        self._inbox: list[reconciler.Input] = []
        self._woken = asyncio.Event()
        self._slices = TimeSlices()
        self._routing_here = {is_ordered: asyncio.Lock() for is_ordered in (False, True)}
        self._tickets: dict[int, _Ticket] = {}
        self._ticket_numbers = itertools.count(1)
        self._tasks = asyncio.TaskGroup()
        self._has_ended = False
        self._edit_turns: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._key_turns: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._edits_being_read: list[str] = []
        self._edits: set[asyncio.Task[Any]] = set()
        self._abandoned_edits: dict[str, asyncio.Task[Any]] = {}
        self.write_audit = WriteAudit(self.change)
        self._for_repeats = KeptCompilations(self._reconciler.policy.repeat_within_s)
        self.entries: LiveEntries = LiveEntries(
            term, stored, self.situation(), blobs=self.blobs, workers=workers, send=self.fleet.feed
        )

    # Reading

    @property
    def state(self) -> State:
        return self._reconciler.state

    @property
    def stored(self) -> State:
        """The state in force, but with only those counts that no crash can take back."""
        return self._reconciler.stored

    @property
    def frozen(self) -> str | None:
        """Why nothing may change, if the store has fallen behind the nodes."""
        return self._reconciler.frozen

    @property
    def is_busy(self) -> bool:
        """Whether a request or a rollout is under way."""
        return bool(self._tickets or changing(self.situation()))

    def situation(self) -> Situation:
        """Return the state in force, with reports at least as late as any that the reconciler has seen.

        Gathering the reports takes time in proportion to the fabric, so concurrent requests share one
        gathering.
        """
        if time.monotonic() > self._observed_s + REPORTS_LAST_S:
            self._observe()
        counted = self._reconciler.counted
        return Situation(self.network, self.state, self._observed, self._now_s(), counted=counted)

    @property
    def now_s(self) -> float:
        """The leader's time, which never goes back."""
        return self._now_s()

    def _now_s(self) -> float:
        return self._clock.read(time.time(), time.monotonic())

    def _observe(self) -> None:
        self._observed, self._observed_s = self._observer.observed(), time.monotonic()

    async def catch_up(self, *, allow_stale: bool = False, deployment: str | None = None) -> None:
        """Wait until the counts may be shown, which is at once unless `Freshness` knows them to be old."""
        deadline_s = time.monotonic() + LONGEST_READ_WAIT_S
        while self._freshness.is_behind(
            now_s := time.monotonic(), allow_stale=allow_stale, deployment=deployment
        ):
            if now_s > deadline_s:
                raise UnavailableError("The leader's counts are not yet up to date.")
            await asyncio.sleep(POLL_S)

    def deaf_s(self) -> float:
        """Say for how long some nodes' reports have been stuck in a controller, or have had no controller."""
        return self._freshness.deaf_s(time.monotonic())

    def _stored_age_s(self) -> float:
        """Return the stored counts' age. It is 0 for a frozen leader, which will store nothing newer."""
        return 0.0 if self.frozen else self._now_s() - self._reconciler.counted.until_s

    # Asking

    async def ask(self, request: reconciler.Request) -> Any:
        """Return the reconciler's answer. A caller who gives up does not cut the work short."""
        _, ticket = self._begin(request)
        return await _next_outcome(ticket)

    async def admit(
        self,
        request: reconciler.Submit | reconciler.DryRun,
        merge: Callable[[MergeJob], Awaitable[tuple[object, EditDocument]]],
    ) -> Any:
        """Return the answer to a version, and `merge` for it meanwhile. A caller who gives up withdraws it.

        A merge runs in the caller's task, under the caller's token, and no deadline cuts it off halfway.
        """
        number, ticket = self._begin(request)

        async def merge_and_keep_document(job: MergeJob) -> object:
            outcome, document = await merge(job)
            if not ticket.ended.is_set():
                ticket.compilations.give_up()
                ticket.document, ticket.compilations = document, self._for_repeats.take(_edit_of(document))
            return outcome

        try:
            while isinstance(outcome := await _next_outcome(ticket), MergeJob):
                await self._report(number, partial(merge_and_keep_document, outcome))
        except asyncio.CancelledError:
            self._post(reconciler.Withdrawn(number))
            raise
        return outcome

    def _begin(self, request: reconciler.Request) -> tuple[int, _Ticket]:
        if self._has_ended:
            raise DeposedError("This orchestrator no longer leads.")
        guard = None
        if isinstance(request, reconciler.Stop):  # Once begun, a stop must not be left half done.
            commit_guard()(self.state)
        else:
            guard = commit_guard()
        number = next(self._ticket_numbers)
        self._tickets[number] = ticket = _Ticket()
        self._post(reconciler.Asked(number, request, guard))
        return number, ticket

    async def in_edit_turn(self, name: str, edit: Callable[[], Coroutine[Any, Any, Outcome]]) -> Outcome:
        """Run an edit after the deployment's earlier ones. Once begun, it outlasts a caller who gives up.

        An edit that has the turn already runs at once.
        """
        if _edited_name.get() == name:
            return await edit()
        turn = self._edit_turns.setdefault(name, asyncio.Lock())
        await turn.acquire()

        def end(task: asyncio.Task[Outcome]) -> None:
            self._edits.discard(task)
            self._abandoned_edits.pop(name, None)
            turn.release()
            if not task.cancelled():
                task.exception()  # Retrieve the exception, since the caller may be gone.

        context = contextvars.copy_context()
        context.run(pacing.is_an_edit.set, True)
        context.run(_edited_name.set, name)
        task = asyncio.create_task(edit(), context=context)
        self._edits.add(task)
        task.add_done_callback(end)
        try:
            return await asyncio.shield(task)
        finally:
            if not task.done():
                self._abandoned_edits[name] = task

    @contextlib.contextmanager
    def reading_an_edit(self, name: str) -> Iterator[None]:
        """Count an edit as under way before it asks for its turn."""
        self._edits_being_read.append(name)
        try:
            yield
        finally:
            self._edits_being_read.remove(name)

    def is_being_edited(self, name: str) -> bool:
        """Say whether an edit has arrived that is neither acknowledged nor turned down yet."""
        turn = self._edit_turns.get(name)
        return name in self._edits_being_read or bool(turn and turn.locked())

    def turn_of_key(self, key: str) -> asyncio.Lock:
        """Return what makes a request wait while another with its idempotency key is under way."""
        return self._key_turns.setdefault(key, asyncio.Lock())

    async def finish_abandoned_edit(self, name: str) -> None:
        """Wait for the edit of a deployment that goes on though its caller has given up, if there is one."""
        if task := self._abandoned_edits.get(name):
            await asyncio.wait([task])

    async def change(self, decide: Callable[[Situation], Decision]) -> Decision:
        """Return once the decided state is durable."""
        decision: Decision = await self.ask(reconciler.ChangeIntent(decide))
        return decision

    async def store_expiries(self) -> None:
        """Store the end of each named token that has expired. A frozen leader cannot."""
        if tokens.outdated(self.state, self.now_s) and not self.frozen:
            await self.change(tokens.expire)

    # The loop

    async def run(self) -> None:
        """Run until cancelled, or until the store shows that the term is over."""
        self.workers.prepare_to_lead()
        try:
            async with self._tasks:
                self._tasks.create_task(self.fleet.run())
                self._tasks.create_task(self._sweep())
                self._tasks.create_task(self._expire_tokens())
                self._tasks.create_task(self._report_lost_senders(self.state))
                self._tasks.create_task(self.stored_queues.take_over())
                self._tasks.create_task(self._refresh_mirrors())
                self._tasks.create_task(self.checkpoints.keep_up())
                self._tasks.create_task(self.checkpoints.stand_in_for_standbys())
                self._tasks.create_task(self.checkpoints.follow_returns())
                self._tasks.create_task(self.entries.run(on_caught_up=self._woken.set))
                while True:
                    await self._turn()
        finally:
            self._has_ended = True
            for ticket in self._tickets.values():
                ticket.outcomes.put_nowait(DeposedError("This orchestrator no longer leads."))
                ticket.ended.set()
                ticket.compilations.give_up()
            self._for_repeats.forget_all()

    async def _turn(self) -> None:
        machine = self._reconciler
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(max(0.0, machine.next_tick_s - self._now_s())):
                await self._woken.wait()
        self._woken.clear()
        if self.fleet.ahead or self.entries.is_behind:
            self._observer.hear_of_later_leader()
        self._observe()
        self.entries.follow(self.situation())
        self._observer.hear_of_writes(self.entries.lagging, self.entries.failing, self.entries.outlived)
        self._observe()
        events, self._inbox = [*self._inbox, reconciler.Reported(self._observed)], []
        was_frozen, was_stored = machine.frozen, machine.stored
        is_slice_over = self._slices.begin()
        for event in events:
            self._carry_out(machine.handle(event, self._now_s(), is_slice_over))
        if machine.stored is not was_stored:
            self.watches.review()
            await asyncio.sleep(0)  # The event loop writes the configs out only between two tasks.
        self.entries.frozen = machine.frozen
        if self._observed.is_complete or time.monotonic() >= self._reports_due_s:
            self._may_place.set()
        if machine.frozen and not was_frozen:
            await self.term.confirm()  # A deposed leader sees the same, and ends here.
            log.error("frozen: the store is behind the nodes", why=machine.frozen)

        began_s = time.monotonic()
        self._carry_out(machine.handle(reconciler.Tick(), self._now_s(), is_slice_over))
        if machine.is_superseded and not machine.owes_news_of_a_decision:
            raise FabricChangedError
        # A request or a save takes many turns of the event loop, and must not wait for a tick at each.
        await asyncio.sleep(min(time.monotonic() - began_s, LONGEST_BREATH_S))

    def _update_idle_watches(self) -> None:
        for watched, watches in list(self.idle_watches.items()):
            if watched not in self.state.deployments:
                del self.idle_watches[watched]
            for watch in watches.values():
                watch.follow({each.number for each in self.state.generations_of(watched)})

    def _carry_out(self, outputs: list[reconciler.Output]) -> None:
        self._update_idle_watches()
        if any(isinstance(output, reconciler.Send | reconciler.Answer) for output in outputs):
            # No node or client may hear of a state before the writer does.
            self.entries.follow(self.situation())
        for output in outputs:
            match output:
                case reconciler.Save(before, after):
                    self._tasks.create_task(self._save(before, after))
                case reconciler.Send(configs, is_urgent):
                    at_rest = () if self.informed.is_set() else nodes_at_rest(self.situation())
                    self.fleet.configure(configs, is_urgent=is_urgent, at_rest=at_rest)
                case reconciler.SaveBlobs(number, blobs):
                    self._tasks.create_task(
                        self._save_blobs(number, self._tickets.setdefault(number, _Ticket()), blobs)
                    )
                case reconciler.Solve(number, MergeJob() as job):
                    self._tickets[number].outcomes.put_nowait(job)
                case reconciler.Solve(number):
                    solving = self._tasks.create_task(self._report(number, partial(self._solve, output)))
                    if number in self._tickets:
                        self._tickets[number].solving = solving
                case reconciler.Answer(number, outcome):
                    self._end(self._tickets.pop(number, _Ticket()), outcome)
                case reconciler.Planned(began_s, hit, counted_s):
                    self._tried_to_repair, now_s, took_s = hit, time.monotonic(), self._now_s() - began_s
                    self._freshness.note_step(now_s - (self._now_s() - counted_s), now_s, self._damage())
                    if took_s > SLOW_STEP_S:
                        log.warning("slow step", took_s=round(took_s, 2))
                    self.informed.set()
                case reconciler.Fault(error, deployment):
                    log.error("a fault was contained", deployment=deployment, exc_info=error)

    def _end(self, ticket: _Ticket, outcome: object) -> None:
        ticket.outcomes.put_nowait(outcome)
        ticket.ended.set()
        if ticket.solving:
            ticket.solving.cancel()  # The request has timed out, and its job may still be queued.
        if ticket.document and isinstance(outcome, TooLateError):
            self._for_repeats.keep(_edit_of(ticket.document), ticket.compilations)
        else:
            ticket.compilations.give_up()

    def _post(self, event: reconciler.Input) -> None:
        pacing.give_way()
        self._inbox.append(event)
        self._woken.set()

    def _hear(self, node: str, report: NodeReport | None) -> None:
        is_news = self._observer.hear(node, report, self._now_s(), self.state)
        can_wait = report is not None and self._reconciler.is_mid_decision
        if is_news and not can_wait:
            self._woken.set()

    def _damage(self, deployment: str | None = None) -> Damage:
        return Damage(self.situation(), self._tried_to_repair, of=deployment)

    # Saving and solving

    async def _save(self, before: State, after: State) -> None:
        await self.term.commit(ledger.changes(before, after))
        self._post(reconciler.Saved())
        self.timings.note_change(before, after)
        self.churn.note_change(before, after)
        new_serials = itertools.takewhile(lambda serial: serial > before.serial, reversed(after.events))
        for event in map(after.events.__getitem__, sorted(new_serials)):
            log.info(event.message, kind=event.kind, deployment=event.deployment, author=event.author)

    async def _report(self, number: int, work: Callable[[], Awaitable[object]]) -> None:
        try:
            outcome = await work()
        except Exception as error:
            outcome = error
        self._post(reconciler.Done(number, outcome))

    async def _save_blobs(self, number: int, ticket: _Ticket, blobs: Mapping[str, bytes]) -> None:
        async with self.blobs.holding(blobs):
            self._post(reconciler.BlobsSaved(number))
            await ticket.ended.wait()

    async def _solve(self, order: reconciler.Solve) -> object:
        match order.job:
            case CallJob(function):
                return await self.workers.run(function, None)
            case SituationJob():
                return await self.workers.work_on(order.job)
            case RoomJob():
                return await self.workers.make_room(order.job, order.tenant)
            case RouteBatch():
                routings = await self.workers.route(order.job) or {}
                left_out = tuple(job for job in order.job.jobs if job.deployment not in routings)
                return routings | await self._route_here(order.ticket, replace(order.job, jobs=left_out))
            case ReadCellsJob(holders):
                found = await read_cells(self.fleet, holders)
                return self._cell_room.admit_for_a_stop(self.state, found)
            case MergeJob():
                raise RuntimeError("A merge is for its request's own task. See `admit`.")
            case CompileJob():
                ticket = self._tickets.get(order.ticket, _Ticket())
                compiled = await self.documents.compile(
                    order.job, ticket.document, order.tenant, ticket.compilations
                )
                await self._may_place.wait()
                return compiled

    async def _route_here(self, ticket: int, batch: RouteBatch) -> Routings:
        """Route in a thread. Stop if the step is dropped, since the repair that drops it needs the GIL.

        Each busy thread delays every turn of the event loop, so orders share one thread, and steps another.
        """
        routings: Routings = {}
        for job in batch.jobs:
            async with self._routing_here[batch.is_ordered]:
                if self._reconciler.is_under_way(ticket):
                    routings |= await asyncio.to_thread(RouteBatch(batch.charges, (job,)).run, self.network)
        return routings

    async def _refresh_mirrors(self) -> None:
        while True:
            await asyncio.sleep(REFRESH_EVERY_S)
            self.workers.refresh_a_mirror(self.situation())

    async def _report_lost_senders(self, inherited: State) -> None:
        """Give up earlier leaders' streams of packet-outs: at once, or when no relay can bring them back."""
        direct, relayed = (packet_outs.senders(inherited, are_relayed=each) for each in (False, True))
        del inherited
        for senders, wait_s in ((direct, 0), (relayed, RETURN_WITHIN_S)):
            await asyncio.sleep(wait_s if senders else 0)
            if lost := senders - self.fleet.waiting_packet_outs.keys():
                with contextlib.suppress(UnavailableError):  # The next leader finds them again.
                    await self.change(partial(packet_outs.without_lost, lost=lost))

    async def _expire_tokens(self) -> None:
        while True:
            await asyncio.sleep(EXPIRE_EVERY_S)
            with contextlib.suppress(
                UnavailableError
            ):  # The next round, or the next leader, finds them again.
                await self.store_expiries()

    async def _sweep(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_EVERY_S)
            await self.blobs.sweep(lambda: self.state)


def _edit_of(document: EditDocument) -> tuple[str, str]:
    return document.request.name, document.request.digest


async def _next_outcome(ticket: _Ticket) -> object:
    if isinstance(outcome := await ticket.outcomes.get(), Exception):
        raise outcome
    return outcome
