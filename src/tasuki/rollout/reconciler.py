"""The leader as one state machine: an event goes in, and what to save, send, solve and answer comes out.

It does no I/O and has no clock. `control/leading/leader.py` drives it with sockets and a store, and the
simulator drives the same object with neither.

Its safety rests on one rule: **nobody hears of a state before it is durable.** One `Save` is under way at a
time, and nothing else is decided meanwhile. Only `Saved` puts that state in force, sends the nodes their
configs, and lets the requests in it be answered. So a new leader finds all that anyone was ever told.

The one exception is a change to nothing but the nodes' counts. No config depends on the counts, so they may
wait for a later save. Clients are shown the counts in `stored`, since a node may die with the leader.

Its liveness rests on another: **work is cut into pieces, and a call returns once its time slice is over.**
A piece is one request's decision, one deployment's share of a step, or a few nodes' configs. The caller's
thread also writes the heartbeat, so a busy leader keeps its term, and one that hangs in a piece loses it.
"""

import itertools
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

from tasuki.errors import TasukiError, TooLateError, UnavailableError
from tasuki.fabric import Refusal
from tasuki.forwarding import NodeConfig
from tasuki.place import Network, Routing
from tasuki.rollout import planner
from tasuki.rollout.admitting.admission import Admission
from tasuki.rollout.admitting.submissions import Submission
from tasuki.rollout.background.upkeep import Upkeep
from tasuki.rollout.counts import accounts
from tasuki.rollout.counts.losses import Damage
from tasuki.rollout.model.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.model.state import State
from tasuki.rollout.operations import forecast, stopping, trial
from tasuki.rollout.routing.configs import NodeConfigs, changed_nodes
from tasuki.rollout.step_timing import StepTiming
from tasuki.rollout.view.jobs import (
    ForBlobs,
    ForCommit,
    ForCondition,
    ForJob,
    ForSlice,
    Job,
    Procedure,
    Wait,
    commit,
    until,
)
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.observed import Observed
from tasuki.rollout.view.route_jobs import Routings
from tasuki.rollout.view.route_orders import Order
from tasuki.rollout.view.situation import Counted, Situation

_CONFIGS_IN_A_PIECE = 16

# What a client can ask for


@dataclass(frozen=True, slots=True)
class Submit:
    """Submits a version. Answered with a `Receipt` or a `Refusal`."""

    submission: Submission


@dataclass(frozen=True, slots=True)
class DryRun:
    """Plans a version, and stores nothing. Answered with a `Proposal` or a `Refusal`."""

    submission: Submission


@dataclass(frozen=True, slots=True)
class DryRunDrain:
    """Plans a drain, and stores nothing. Answered with a `DrainForecast`."""

    name: str
    switches: tuple[str, ...]
    allow_drops: bool
    links: tuple[tuple[str, str], ...] = ()


@dataclass(frozen=True, slots=True)
class Change:
    """A change of intent that needs no solver, such as `intent.delete`. Answered with what it decided."""

    decide: Callable[[Situation], State | Refusal]


@dataclass(frozen=True, slots=True)
class Refit:
    """A change that may take parts of the fabric away, and is tried first. Answered with a `Verdict`."""

    decide: Callable[[Situation], State | Refusal]
    is_dry_run: bool = False


@dataclass(frozen=True, slots=True)
class Stop:
    """A planned stop of the whole cluster. Answered with what the switches hold and could not be saved."""

    author: str


Request = Submit | DryRun | DryRunDrain | Change | Refit | Stop


# What goes in


@dataclass(frozen=True, slots=True)
class Asked:
    """A request. Its `ticket` is positive, and comes back on all that is done for it.

    Its `guard` is given each state in which it is to change something, and raises if its caller may not.
    """

    ticket: int
    request: Request
    guard: Callable[[State], None] | None = None


@dataclass(frozen=True, slots=True)
class Reported:
    """What the nodes have said, up to now."""

    observed: Observed


@dataclass(frozen=True, slots=True)
class Done:
    """The outcome of a `Solve`, which may be an exception."""

    ticket: int
    outcome: object


@dataclass(frozen=True, slots=True)
class BlobsSaved:
    """The blobs of one `SaveBlobs` are durable. If the store refuses them, the term is over."""

    ticket: int


@dataclass(frozen=True, slots=True)
class Saved:
    """The `Save` under way is durable. If the store refuses it the term is over, and nothing comes in."""


@dataclass(frozen=True, slots=True)
class Tick:
    """Time to work. Other events decide nothing."""


Input = Asked | Reported | Done | BlobsSaved | Saved | Tick


# What comes out


@dataclass(frozen=True, slots=True)
class Save:
    """Store the difference between two states, all or nothing."""

    before: State
    after: State


@dataclass(frozen=True, slots=True)
class SaveBlobs:
    """Store these, and keep them at least until the ticket is answered."""

    ticket: int
    blobs: Mapping[str, bytes]


@dataclass(frozen=True, slots=True)
class Send:
    """Send configs to nodes.

    While a link is cut, every config `is_urgent`: a switch may not hear of a commit from its neighbours.
    """

    configs: Mapping[str, NodeConfig]
    is_urgent: bool = True


@dataclass(frozen=True, slots=True)
class Solve:
    """Run a job in a worker, within a tenant's share of the workers. A tenant of None is the operator."""

    ticket: int
    job: Job
    tenant: str | None


@dataclass(frozen=True, slots=True)
class Answer:
    """The end of a ticket. `outcome` may be an exception. The reconciler's own work has negative tickets."""

    ticket: int
    outcome: object


@dataclass(frozen=True, slots=True)
class Planned:
    """A step of the planner is in force. It saw what was known at `began_s`, when `hit` were damaged.

    The counts that were known at `counted_s` are stored.
    """

    began_s: float
    hit: frozenset[int]
    counted_s: float = 0.0


@dataclass(frozen=True, slots=True)
class Fault:
    """A bug, which has stopped one procedure or the work for one deployment, and nothing else."""

    error: Exception
    deployment: str | None = None


Output = Save | SaveBlobs | Send | Solve | Answer | Planned | Fault


@dataclass(slots=True)
class _Write:
    """A state on its way to the store, and the procedures that go on once it is there."""

    state: State
    outcomes: dict[int, object] = field(default_factory=dict)
    planned: Planned | None = None
    counted: Counted | None = None
    """The reports whose counts it takes in, if it does."""


def _never() -> bool:
    return False


class Reconciler:
    """One leader's term. Call `handle` with each event, and with a `Tick` by `next_tick_s` at the latest.

    The time that it is given must never go back (see `clock.py`).

    `state` is the state in force, and never changes in place. `frozen`, if set, says why nothing may change.
    """

    def __init__(
        self,
        network: Network,
        state: State,
        now_s: float,
        *,
        splitters: int,
        policy: Policy = DEFAULT_POLICY,
    ) -> None:
        self.network = network
        self.policy = policy
        self.state = self._durable = state
        self.frozen: str | None = None
        self._fabric_revision = _fabric_revision(state)
        self._now_s = now_s
        self._observed = Observed()
        self._memory = Memory()
        self._situation = Situation(network, state, self._observed, now_s, policy, self._memory)
        self._admission = Admission(self.situation, splitters)
        self._upkeep = Upkeep(self.situation, self._admission, splitters)
        self._configs = NodeConfigs(network.fabric)
        self._outputs: list[Output] = []
        self._logged_faults: set[tuple[str | None, str]] = set()

        # Each procedure waits for a `Done`, for a `Saved`, or in one of the three queues.
        self._procedures: dict[int, Procedure[Any]] = {}
        self._runnable: dict[int, object] = {}
        self._sleeping: dict[int, ForCondition] = {}
        self._committing: dict[int, ForCommit] = {}
        self._guards: dict[int, Callable[[State], None]] = {}
        self._unsaved_blobs: Counter[int] = Counter()
        self._deadlines_s: dict[int, float] = {}
        self._own_tickets = itertools.count(-1, -1)

        self._is_slice_over: Callable[[], bool] = _never
        self._round: Iterator[None] | None = None
        self._announcement: Iterator[None] | None = None
        self._decided: set[int] = set()  # The tickets that have yet to hear the outcome of their commit.

        self._write: _Write | None = None
        self._counts_saved_s = self._counted_s = -float("inf")
        # The reports whose counts are in `stored`, and the reports whose counts are in `state`.
        self._counts_stored = self._counts_in_force = Counted(now_s)
        self._reports_trusted_s = now_s
        self._has_told_all = False
        self._has_new_events = False
        self._has_put_off = False
        self._timing = StepTiming(policy)
        self._step_ticket: int | None = None
        self._hit_before_step: frozenset[int] = frozenset()

    def situation(self) -> Situation:
        """Return the present situation. It is cached, since every waiting procedure asks at every turn."""
        last = self._situation
        if not (last.state is self.state and last.observed is self._observed and last.now_s == self._now_s):
            self._situation = Situation(
                self.network, self.state, self._observed, self._now_s, self.policy, self._memory
            )
        return self._situation

    @property
    def stored(self) -> State:
        """What a new leader would find. It differs from `state` only in the nodes' latest counts."""
        return self._durable

    @property
    def counted(self) -> Counted:
        """What the counts in `stored` lack."""
        return self._counts_stored

    @property
    def is_idle(self) -> bool:
        """Whether no request, move or step is under way."""
        return not self._procedures

    def is_under_way(self, ticket: int) -> bool:
        """Say whether anything still waits for what is done for a ticket."""
        return ticket in self._procedures

    @property
    def is_superseded(self) -> bool:
        """Whether the stored fabric differs from this reconciler's.

        It then decides nothing, and the term must end.
        """
        return _fabric_revision(self.state) != self._fabric_revision

    @property
    def is_mid_decision(self) -> bool:
        """Whether a save or a step is under way. Good news can then wait for the event that ends it."""
        return not self._may_write()

    @property
    def owes_news_of_a_decision(self) -> bool:
        """Whether nodes or requests have yet to hear of something that is decided."""
        return bool(self._announcement or self._decided)

    @property
    def next_tick_s(self) -> float:
        if self._round or self._announcement:
            return self._now_s
        if self._runnable or self._has_new_events or (self._ready_to_commit() and self._may_write()):
            return self._now_s
        soon_s = self._now_s + self.policy.tick_s
        return min(soon_s, self._timing.due_s(self.situation())) if self._may_plan() else soon_s

    def handle(self, event: Input, now_s: float, is_slice_over: Callable[[], bool] = _never) -> list[Output]:
        """Take in one event, and return what is to be done, in order.

        `is_slice_over` is asked after each piece of work. Once it holds, the rest is left to later ticks.
        """
        self._is_slice_over = is_slice_over
        if now_s > self._now_s + self.policy.stall_s:  # The leader was paused, and reports are still unread.
            self._reports_trusted_s = now_s + self.policy.tick_s
        self._now_s = self._memory.clock_s = now_s
        self._has_new_events |= self._calls_for_a_round(event)
        match event:
            case Asked(ticket, request, guard):
                if guard:
                    self._guards[ticket] = guard
                self._start(ticket, self._serve(request))
                self._set_deadline(ticket, request)
            case Reported(observed):
                self._observed = observed
                self.frozen = _why_frozen(self.situation())
            case Done(ticket, outcome) if ticket in self._procedures:
                self._runnable[ticket] = outcome
            case BlobsSaved(ticket):
                self._unsaved_blobs -= Counter([ticket])
            case Saved():
                self._finish_write(is_saved=True)
            case Tick() if self._announcement:
                self._announcement = self._advance(self._announcement)
            case Tick():
                self._round = self._advance(self._round or self._work())
        self._report_faults()
        outputs, self._outputs = self._outputs, []
        return outputs

    def _calls_for_a_round(self, event: Input) -> bool:
        """Reports come before every tick. If each asked for another round, a long round would never rest."""
        if isinstance(event, Reported) and self._round:
            return event.observed.pressing_news != self._observed.pressing_news
        return not isinstance(event, Tick)

    def _serve(self, request: Request) -> Procedure[object]:
        match request:
            case Submit(submission):
                return self._admission.submit(submission)
            case DryRun(submission):
                return self._admission.dry_run(submission)
            case DryRunDrain(name, switches, allow_drops, links):
                foretell = partial(
                    forecast.forecast_drain, name=name, names=switches, allow_drops=allow_drops
                )
                if links and switches:
                    return trial.without_links(self.situation(), self._admission, name, links, foretell)
                return foretell(self.situation())
            case Change(decide):
                return commit(decide)
            case Refit(decide, is_dry_run):
                return trial.try_and_commit(self.situation, self._admission, decide, dry=is_dry_run)
            case Stop(author):
                return stopping.stop(self.situation, author)

    def _advance(self, pieces: Iterator[None]) -> Iterator[None] | None:
        """Do pieces of work until the slice is over, and return any that are left."""
        for _ in pieces:
            if self._is_slice_over():
                return pieces
        return None

    def _work(self) -> Iterator[None]:
        """Do one round: run what can run, then either decide the requests that wait or begin a step.

        Events come in between its pieces. A round that began during a save decides nothing, since the
        procedures in that save must go on first.
        """
        self._has_new_events, was_saving = False, self._write is not None
        self._give_way_to_repairs()
        self._give_way_to_commits()
        is_step_due = self._may_plan() and self._timing.due_s(self.situation()) <= self._now_s
        if is_step_due and not self.state.stop:
            with self.situation().containing_faults(None):
                for procedure in self._upkeep.due():
                    self._start(next(self._own_tickets), procedure)
                    yield
        yield from self._run_procedures()
        self._turn_away_overdue_requests()
        self._save_counts_during_a_step()
        # A decision may take long, and these outputs should not wait for it. But it is put off only once.
        is_planners_turn = is_step_due and self._timing.is_planners_turn
        self._has_put_off = bool(self._outputs) and not self._has_put_off
        if self._has_put_off:
            self._has_new_events = True
        elif self._ready_to_commit() and self._may_write() and not (is_planners_turn or was_saving):
            yield from self._commit_waiting()
        elif is_step_due and self._may_plan():
            self._step_ticket = next(self._own_tickets)
            self._start(self._step_ticket, self._plan())
            yield from self._run_procedures()
        for order in self._memory.orders.take_unsent():
            self._procedures[ticket := next(self._own_tickets)] = self._fetch(order)
            self._resume(ticket, None)

    def _fetch(self, order: Order) -> Procedure[None]:
        try:
            answers: Routings = yield ForJob(order.batch)
            if isinstance(answer := answers.get(order.job.deployment), Routing):
                order.routing = answer
        finally:
            order.answered_s = self._now_s
            self._timing.note_routes()

    def _give_way_to_repairs(self) -> None:
        """Drop a step that began with nothing to repair and has not ended yet, if something has failed.

        The planner is level-triggered, so the next step does all that this step would have done.
        """
        ticket, has_anything_failed = self._step_ticket, self._observed.down or self._observed.troubled
        if (
            ticket is None
            or self._hit_before_step
            or not (has_anything_failed and Damage(self.situation()).hit)
        ):
            return
        self._drop_step(ticket)

    def _give_way_to_commits(self) -> None:
        """Drop a step that repairs nothing, if requests have long been waiting for it to end."""
        ticket = self._step_ticket
        if ticket is None or ticket in self._runnable or self._hit_before_step or not self._ready_to_commit():
            return
        if self._timing.has_step_overstayed(self._now_s):
            self._drop_step(ticket)
            self._timing.note_overstay()
            self._put_off_claims(was_slow=True)

    def _put_off_claims(self, *, was_slow: bool) -> None:
        """Put off claims after a slow step, but never twice in a row, or slow steps would claim nothing."""
        self._memory.are_claims_put_off = was_slow and not self._memory.are_claims_put_off

    def _drop_step(self, ticket: int) -> None:
        self._procedures.pop(ticket).close()
        self._runnable.pop(ticket, None)
        self._sleeping.pop(ticket, None)
        self._step_ticket = None
        self._timing.note_dropped_step()

    def _set_deadline(self, ticket: int, request: Request) -> None:
        """Set a request's deadline. A stop has no deadline, since it cannot be left half done."""
        if not isinstance(request, Stop):
            arrived_s = request.submission.arrived_s if isinstance(request, Submit | DryRun) else None
            self._deadlines_s[ticket] = (arrived_s or self._now_s) + self.policy.answer_within_s

    def _turn_away_overdue_requests(self) -> None:
        """End each request whose time is up, so that nothing is applied after its client has gone.

        A request whose decision is already being saved goes on, and gets its real answer.
        """
        for ticket, deadline_s in list(self._deadlines_s.items()):
            if self._now_s > deadline_s and ticket not in self._decided:
                self._runnable.pop(ticket, None)
                self._sleeping.pop(ticket, None)
                self._committing.pop(ticket, None)
                self._procedures[ticket].close()
                self._end(ticket, too_late(self.policy))

    def _ready_to_commit(self) -> list[int]:
        """List the tickets that wait for a commit, and whose state would name no blob that is not durable."""
        return [ticket for ticket in self._committing if ticket not in self._unsaved_blobs]

    def _may_write(self) -> bool:
        return self._write is None and self._step_ticket is None and not self.is_superseded

    def _may_plan(self) -> bool:
        return self._may_write() and self._observed.is_complete and not self.frozen

    # Procedures

    def _start(self, ticket: int, procedure: Procedure[object]) -> None:
        self._procedures[ticket] = procedure
        self._runnable[ticket] = None

    def _run_procedures(self) -> Iterator[None]:
        """Resume the procedures whose outcome has come, and then any that can wake, in order of arrival."""
        runnable, self._runnable = self._runnable, {}
        for ticket, outcome in runnable.items():
            self._decided.discard(ticket)
            self._resume(ticket, outcome)
            yield
        for ticket, wait in list(self._sleeping.items()):
            yield
            try:
                outcome = None
                if not wait.holds():
                    continue
            except Exception as error:
                outcome = error
            del self._sleeping[ticket]
            self._resume(ticket, outcome)
            # The procedure may have ended, and so unblocked a procedure that began to wait earlier.
            self._has_new_events = True

    def _resume(self, ticket: int, outcome: object) -> None:
        procedure = self._procedures[ticket]
        try:
            wait = procedure.throw(outcome) if isinstance(outcome, Exception) else procedure.send(outcome)
            while isinstance(wait, ForSlice) and not self._is_slice_over():
                wait = procedure.send(None)
        except StopIteration as stop:
            self._end(ticket, stop.value)
        except Exception as error:
            if ticket < 0 or not isinstance(error, TasukiError):
                self._memory.faults.append((None, error))
            self._end(ticket, error)
        else:
            self._begin_wait(ticket, wait)

    def _begin_wait(self, ticket: int, wait: Wait) -> None:
        match wait:
            case ForJob(job, tenant):
                self._outputs.append(Solve(ticket, job, tenant))
            case ForBlobs(blobs):
                self._outputs.append(SaveBlobs(ticket, blobs))
                self._unsaved_blobs[ticket] += 1
                self._resume(ticket, None)
            case ForCondition():
                self._sleeping[ticket] = wait
            case ForCommit():
                self._committing[ticket] = wait
            case ForSlice():
                self._runnable[ticket] = None

    def _end(self, ticket: int, outcome: object) -> None:
        del self._procedures[ticket]
        self._guards.pop(ticket, None)
        self._deadlines_s.pop(ticket, None)
        if ticket == self._step_ticket:
            self._step_ticket = None
        else:
            self._outputs.append(Answer(ticket, outcome))

    def _report_faults(self) -> None:
        """Report each fault once, since a step that meets a fault will meet it again."""
        for deployment, error in self._memory.faults:
            if (deployment, repr(error)) not in self._logged_faults:
                self._logged_faults.add((deployment, repr(error)))
                self._outputs.append(Fault(error, deployment))
        self._memory.faults.clear()

    # Deciding, saving, and only then sending

    def _plan(self) -> Procedure[None]:
        """Take one step of the planner. No other decision is made until it is in force."""
        situation = self.situation()
        situation = replace(situation, focus=self._timing.note_step(situation))
        hit = self._hit_before_step = Damage(situation).hit
        until_s, reports = self._date_of_reports_s(), situation
        with self._memory.undone_on_failure():
            state = yield from planner.step(situation)
            yield from until(lambda: self._write is None)
        took_s = self._now_s - situation.now_s
        self._timing.note_finished_step(situation, took_s)
        rest_s, was_slow = self.policy.steps_between_retries * took_s, took_s >= self.policy.slow_step_s
        self._memory.put_off_drains(situation.now_s, rest_s, was_slow=was_slow)
        self._put_off_claims(was_slow=was_slow)
        if self.state is not situation.state:
            state = accounts.with_latest_counts(state, self._observed)  # Some counts were saved meanwhile.
            until_s, reports = self._date_of_reports_s(), self.situation()
        if not self.frozen:
            counted = self._counted_from(reports, state, until_s)
            self._begin_write(_Write(state, planned=Planned(situation.now_s, hit), counted=counted))

    def _counted_from(self, reports: Situation, state: State, until_s: float) -> Counted:
        """Keep the reports from which a state takes its counts. The age of the counts follows from them."""
        return Counted(until_s, basis=replace(reports, state=state, memory=Memory()))

    def _save_counts_during_a_step(self) -> None:
        """Keep the counts that clients are shown from ageing during a long step.

        This takes no serial, since the step is giving serials out.
        """
        if self._step_ticket is None or self._write or self.frozen or not self._are_counts_due():
            return
        if not self._timing.has_step_lasted(self._now_s, self.policy.tick_s):
            return
        state = accounts.with_latest_counts(self.state, self._observed)
        counted = self._counted_from(self.situation(), state, self._date_of_reports_s())
        if accounts.have_tallies_moved(self._durable, state):
            self._write = _Write(state, counted=counted)
            self._outputs.append(Save(self._durable, state))
        else:
            self._counts_stored = self._counts_in_force = counted

    def _date_of_reports_s(self) -> float:
        return self._now_s if self._now_s >= self._reports_trusted_s else self._counts_in_force.until_s

    def _are_counts_due(self) -> bool:
        return not 0 <= self._now_s - self._counts_saved_s < self.policy.save_counts_every_s

    def _commit_waiting(self) -> Iterator[None]:
        """Decide the requests that wait, each on the state that the last one left, and save them as one.

        If deciding takes long, the later requests are left to the next save.
        """
        write, until_s = _Write(self.state), self._now_s + self.policy.slow_step_s
        for ticket in self._ready_to_commit():
            wait = self._committing.pop(ticket)
            self._decided.add(ticket)
            try:
                if self.frozen:
                    raise UnavailableError(self.frozen)
                if guard := self._guards.get(ticket):
                    guard(write.state)
                decision = wait.decide(replace(self.situation(), state=write.state))
            except Exception as error:
                write.outcomes[ticket] = error
            else:
                write.outcomes[ticket] = decision
                if isinstance(decision, State):
                    write.state = decision
            yield
            if self._now_s > until_s:
                break
        self._timing.note_commits(self.situation(), len(write.outcomes))
        self._begin_write(write)

    def _begin_write(self, write: _Write) -> None:
        self._write = write
        changed = write.state.changed_tables(self._durable)
        has_counts = bool(changed) and accounts.have_tallies_moved(self._durable, write.state)
        is_to_be_saved = bool(changed - {"tallies"}) or (has_counts and self._are_counts_due())
        if write.planned and (is_to_be_saved or not has_counts):
            self._counted_s = write.planned.began_s
        if is_to_be_saved:
            write.state = replace(write.state, serial=write.state.serial + 1)
            self._outputs.append(Save(self._durable, write.state))
        else:
            # Serials that only discarded trials took are given back: the store knows nothing of them.
            write.state = replace(write.state, serial=self._durable.serial)
            self._finish_write(is_saved=False, has_unsaved_counts=has_counts)

    def _finish_write(self, *, is_saved: bool, has_unsaved_counts: bool = False) -> None:
        """Put the state in force, tell the nodes, and let the procedures that waited for it go on."""
        write, self._write = self._write, None
        if write is None:
            raise RuntimeError("No save is under way.")
        before, self.state = self.state, write.state
        if write.counted and write.counted.until_s >= self._counts_in_force.until_s:
            self._counts_in_force = write.counted
        if not has_unsaved_counts:
            self._counts_stored = self._counts_in_force
        if is_saved:
            self._durable, self._counts_saved_s = write.state, self._now_s
        self._announcement = self._advance(self._announce(before, write))

    def _announce(self, before: State, write: _Write) -> Iterator[None]:
        """Send the configs of the state in force, all together. No round goes on until they are sent."""
        configs: dict[str, NodeConfig] = {}
        may_tell = self._observed.is_complete and not self.frozen
        if may_tell:
            fabric = self.network.fabric
            nodes = sorted(changed_nodes(before, self.state) if self._has_told_all else fabric.neighbours)
            yield from self._configs.prepare(self.state, nodes)
            for first in range(0, len(nodes), _CONFIGS_IN_A_PIECE):
                configs.update(self._configs.of(self.state, nodes[first : first + _CONFIGS_IN_A_PIECE]))
                yield
        self._has_told_all = may_tell and not self.frozen
        if configs and self._has_told_all:
            self._outputs.append(Send(configs, is_urgent=bool(self._observed.troubled)))
        if write.planned:
            self._outputs.append(replace(write.planned, counted_s=self._counted_s))
        self._runnable.update(write.outcomes)


def too_late(policy: Policy) -> TooLateError:
    """Return the answer to a request whose time is up."""
    return TooLateError(
        f"The request could not be decided within {policy.answer_within_s:.0f} s, and will not be applied."
    )


def _fabric_revision(state: State) -> int:
    return state.topology.revision if state.topology else 0


def _why_frozen(situation: Situation) -> str | None:
    """Say which node has seen more than the store holds. A store from an old backup must undo nothing."""
    if situation.observed.latest_revision <= situation.state.serial and not situation.observed.is_outranked:
        return None
    ahead = [
        name for name, each in situation.observed.reports.items() if each.revision > situation.state.serial
    ]
    if not ahead and not situation.observed.is_outranked:
        return None
    witness = ahead[0] if ahead else "A node or a controller"
    return f"{witness} has seen a later state than the store holds. Nothing may change."
