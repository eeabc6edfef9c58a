"""The reconciler itself: takes in events, and does one round of work after another."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial

from tasuki.forwarding import NodeConfig
from tasuki.place import Network, Routing
from tasuki.rollout import planner
from tasuki.rollout.admitting.admission import Admission
from tasuki.rollout.background.upkeep import Upkeep
from tasuki.rollout.counts import accounts
from tasuki.rollout.counts.losses import Damage
from tasuki.rollout.model.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.model.state import State
from tasuki.rollout.operations import forecast, rehearsed_changes, stopping
from tasuki.rollout.reconciler.events import (
    Asked,
    BlobsSaved,
    ChangeIntent,
    Done,
    DryRun,
    DryRunDrain,
    Fault,
    Input,
    Output,
    Planned,
    Refit,
    Reported,
    Request,
    Saved,
    Send,
    Stop,
    Submit,
    Tick,
    Withdrawn,
)
from tasuki.rollout.reconciler.procedures import Procedures
from tasuki.rollout.reconciler.saving import StateSaver, StateWrite, counted_from
from tasuki.rollout.routing.configs import NodeConfigs, changed_nodes
from tasuki.rollout.step_timing import StepTiming
from tasuki.rollout.view.jobs import (
    ForJob,
    Procedure,
    commit,
    until,
)
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.observed import Observed
from tasuki.rollout.view.route_jobs import Routings
from tasuki.rollout.view.route_orders import RouteOrder
from tasuki.rollout.view.situation import Counted, Situation

_CONFIGS_IN_A_PIECE = 16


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
        self.policy = policy = policy.for_outage(network.longest_outage_s)
        self._saving = StateSaver(state, now_s, policy)
        self.frozen: str | None = None
        self._fabric_revision = _fabric_revision(state)
        self._now_s = now_s
        self._observed = Observed()
        self._memory = Memory(term_began_s=now_s)
        self._situation = Situation(network, state, self._observed, now_s, policy, self._memory)
        self._admission = Admission(self.situation, splitters)
        self._upkeep = Upkeep(self.situation, self._admission, splitters)
        self._configs = NodeConfigs(network.fabric)
        self._outputs: list[Output] = []
        self._logged_faults: set[tuple[str | None, str]] = set()

        self._is_slice_over: Callable[[], bool] = _never
        self._round: Iterator[None] | None = None
        self._announcement: Iterator[None] | None = None
        self._procedures = Procedures(
            policy, self._memory, self._outputs.append, lambda: self._is_slice_over()
        )
        self._has_told_all = False
        self._has_new_events = False
        self._has_put_off = False
        self._timing = StepTiming(policy)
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
    def state(self) -> State:
        return self._saving.state

    @property
    def stored(self) -> State:
        """What a new leader would find. It differs from `state` only in the nodes' latest counts."""
        return self._saving.stored

    @property
    def counted(self) -> Counted:
        """What the counts in `stored` lack."""
        return self._saving.counts_stored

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
        return bool(self._announcement or self._procedures.owes_an_outcome)

    @property
    def next_tick_s(self) -> float:
        if self._round or self._announcement:
            return self._now_s
        if self._procedures.runnable or self._has_new_events or self._may_commit():
            return self._now_s
        soon_s = self._now_s + self.policy.tick_s
        return min(soon_s, self._timing.due_s(self.situation())) if self._may_plan() else soon_s

    def handle(self, event: Input, now_s: float, is_slice_over: Callable[[], bool] = _never) -> list[Output]:
        """Take in one event, and return what is to be done, in order.

        `is_slice_over` is asked after each piece of work. Once it holds, the rest is left to later ticks.
        """
        self._is_slice_over = is_slice_over
        if now_s > self._now_s + self.policy.stall_s:  # The leader was paused, and reports are still unread.
            self._saving.note_a_pause(now_s)
        self._now_s = self._memory.clock_s = now_s
        self._has_new_events |= self._calls_for_a_round(event)
        match event:
            case Asked(request=request):
                self._procedures.start_request(event, self._serve(request), now_s)
            case Withdrawn(ticket):
                self._procedures.withdraw(ticket)
            case Reported(observed):
                self._observed = observed
                self.frozen = _why_frozen(self.situation())
            case Done(ticket, outcome):
                self._procedures.note_outcome(ticket, outcome)
            case BlobsSaved(ticket):
                self._procedures.note_saved_blobs(ticket)
            case Saved():
                before = self.state
                self._begin_announcing(before, self._saving.finish(now_s))
            case Tick() if self._announcement:
                self._announcement = self._advance(self._announcement)
            case Tick():
                self._round = self._advance(self._round or self._work())
        self._report_faults()
        outputs = self._outputs.copy()
        self._outputs.clear()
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
                if links:
                    return rehearsed_changes.without_links(
                        self.situation(), self._admission, name, links, foretell
                    )
                return foretell(self.situation())
            case ChangeIntent(decide):
                return commit(decide)
            case Refit(decide, is_dry_run):
                return rehearsed_changes.rehearse_and_commit(
                    self.situation, self._admission, decide, dry=is_dry_run
                )
            case Stop(author, lease_s):
                return stopping.stop(self.situation, author, lease_s)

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
        self._has_new_events, was_saving = False, self._saving.under_way is not None
        self._give_way_to_repairs()
        self._give_way_to_commits()
        is_step_due = self._may_plan() and self._timing.due_s(self.situation()) <= self._now_s
        if is_step_due and not self.state.stop:
            with self.situation().containing_faults(None, only_reads=True):
                for procedure in self._upkeep.due():
                    self._procedures.start_own(procedure)
                    yield
        yield from self._run_procedures()
        self._procedures.turn_away_overdue_requests(self._now_s)
        self._save_counts_during_a_step()
        # A decision may take long, and these outputs should not wait for it. But it is put off only once.
        is_planners_turn = is_step_due and self._timing.is_planners_turn
        self._has_put_off = bool(self._outputs) and not self._has_put_off
        if self._has_put_off:
            self._has_new_events = True
        elif self._may_commit() and not (is_planners_turn or was_saving):
            yield from self._commit_waiting()
        elif is_step_due and self._may_plan():
            self._procedures.step_ticket = self._procedures.start_own(self._plan())
            yield from self._run_procedures()
        for order in self._memory.orders.take_unsent():
            self._procedures.start_own_at_once(self._fetch(order))

    def _fetch(self, order: RouteOrder) -> Procedure[None]:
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
        ticket = self._procedures.step_ticket
        has_anything_failed = self._observed.down or self._observed.troubled
        if (
            ticket is None
            or self._hit_before_step
            or not (has_anything_failed and Damage(self.situation()).hit)
        ):
            return
        self._drop_step(ticket)

    def _give_way_to_commits(self) -> None:
        """Drop a step that repairs nothing, if requests have long been waiting for it to end."""
        ticket = self._procedures.step_ticket
        if ticket is None or ticket in self._procedures.runnable or self._hit_before_step:
            return
        if self._procedures.ready_to_commit() and self._timing.has_step_overstayed(self._now_s):
            self._drop_step(ticket)
            self._timing.note_overstay()
            self._put_off_claims(was_slow=True)

    def _put_off_claims(self, *, was_slow: bool) -> None:
        """Put off claims after a slow step, but never twice in a row, or slow steps would claim nothing."""
        self._memory.are_claims_put_off = was_slow and not self._memory.are_claims_put_off

    def _drop_step(self, ticket: int) -> None:
        self._procedures.cancel(ticket)
        self._timing.note_dropped_step()

    def _may_commit(self) -> bool:
        return bool(self._procedures.ready_to_commit()) and self._may_write()

    def _may_write(self) -> bool:
        return (
            self._saving.under_way is None and self._procedures.step_ticket is None and not self.is_superseded
        )

    def _may_plan(self) -> bool:
        return self._may_write() and self._observed.is_complete and not self.frozen

    def _run_procedures(self) -> Iterator[None]:
        if (yield from self._procedures.run()):
            self._has_new_events = True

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
        until_s, reports = self._saving.date_of_reports_s(self._now_s), situation
        with self._memory.undone_on_failure():
            state = yield from planner.step(situation)
            yield from until(lambda: self._saving.under_way is None)
        took_s = self._now_s - situation.now_s
        self._timing.note_finished_step(situation, took_s)
        rest_s, was_slow = self.policy.steps_between_retries * took_s, took_s >= self.policy.slow_step_s
        self._memory.put_off_drains(situation.now_s, rest_s, was_slow=was_slow)
        self._put_off_claims(was_slow=was_slow)
        if self.state is not situation.state:
            state = accounts.with_latest_counts(state, self._observed)  # Some counts were saved meanwhile.
            until_s, reports = self._saving.date_of_reports_s(self._now_s), self.situation()
        if not self.frozen:
            counted = counted_from(reports, state, until_s)
            self._begin_write(StateWrite(state, planned=Planned(situation.now_s, hit), counted=counted))

    def _save_counts_during_a_step(self) -> None:
        """Keep the counts that clients are shown from ageing during a long step."""
        if self._procedures.step_ticket is None or self._saving.under_way or self.frozen:
            return
        is_long = self._timing.has_step_lasted(self._now_s, self.policy.tick_s)
        is_due = is_long and self._saving.are_counts_due(self._now_s)
        if is_due and (save := self._saving.begin_for_counts(self.situation())):
            self._outputs.append(save)

    def _commit_waiting(self) -> Iterator[None]:
        """Decide the requests that wait, each on the state that the last one left, and save them as one.

        If deciding takes long, the later requests are left to the next save.
        """
        write, until_s = StateWrite(self.state), self._now_s + self.policy.slow_step_s
        for ticket in self._procedures.ready_to_commit():
            situation = replace(self.situation(), state=write.state)
            write.outcomes[ticket] = outcome = self._procedures.decide(ticket, situation, frozen=self.frozen)
            if isinstance(outcome, State):
                write.state = outcome
            yield
            if self._now_s > until_s:
                break
        self._timing.note_commits(self.situation(), len(write.outcomes))
        self._begin_write(write)

    def _begin_write(self, write: StateWrite) -> None:
        before = self.state
        if save := self._saving.begin(write, self._now_s):
            self._outputs.append(save)
        else:
            self._begin_announcing(before, write)

    def _begin_announcing(self, before: State, write: StateWrite) -> None:
        self._announcement = self._advance(self._announce(before, write))

    def _announce(self, before: State, write: StateWrite) -> Iterator[None]:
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
            self._outputs.append(replace(write.planned, counted_s=self._saving.counted_s))
        for ticket, outcome in write.outcomes.items():
            self._procedures.note_outcome(ticket, outcome)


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
