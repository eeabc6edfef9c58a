"""Has workers place a chain, again and again, until the gate and a rehearsal accept a placement."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from tasuki.errors import UnavailableError
from tasuki.fabric import Refusal
from tasuki.place import (
    Chain,
    Placement,
    each_copy,
    lacks_room,
)
from tasuki.place.relayout import Relaid
from tasuki.rollout.admitting import crowding
from tasuki.rollout.admitting.candidates import Candidate, Candidates, try_out, were_all_accepted
from tasuki.rollout.admitting.place_jobs import ReleaseMove, find_placement
from tasuki.rollout.admitting.queue import Rank, SlotQueue
from tasuki.rollout.admitting.retries import PlacementSearch, Races, SearchLog, UndrainableSwitches
from tasuki.rollout.intent.layouts import lay_out_again
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import rest
from tasuki.rollout.view import arrivals, fullness
from tasuki.rollout.view.jobs import Procedure, commit, in_worker, until
from tasuki.rollout.view.situation import Situation

Decide = Callable[[Situation, Placement], State | Refusal]

_MOST_BLIND_RETRIES = 2
"""After an obstacle that blames no switch, only the seed can change."""


@dataclass(frozen=True, slots=True)
class _Placing:
    """The arguments of `Placer.place`."""

    deployment: str
    chain: Chain
    decide: Decide
    move: ReleaseMove | None
    dry: bool
    tenant: str | None
    searches: SearchLog
    at_rest: bool = False

    @property
    def stalled(self) -> str | None:
        """The deployment, if the release moves ahead of a successor, which at rest has not taken over."""
        return self.deployment if self.move and self.move.successor else None


class Placer:
    """Places chains for one leader. `now` gives the latest situation, which any wait makes stale."""

    def __init__(self, now: Callable[[], Situation]) -> None:
        self._now = now
        self._tenants_placing: set[str] = set()
        self._races = Races(now)
        self._suspects = UndrainableSwitches(now)
        # A drain moves most deployments at once, and an edit must not wait for one of those moves to end.
        self._placers = SlotQueue(now, lambda rank: max(1, now().policy.placers - (rank is Rank.MOVE)))
        # On thin links most candidates are turned back, and meanwhile hold room that obstructs the others.
        self._obstructed = SlotQueue(now, lambda _: now().policy.obstructed_searches)
        self.right_of_way = rest.RightOfWay(now)
        self.arrivals = crowding.Arrivals(now)
        self.candidates = Candidates(now)
        self.would_rather_carve: set[str] = set()

    def place(
        self,
        deployment: str,
        chain: Chain,
        decide: Decide,
        *,
        move: ReleaseMove | None = None,
        may_wait: bool = True,
        dry: bool = False,
        tenant: str | None = None,
        searches: SearchLog | None = None,
    ) -> Procedure[State | Refusal]:
        """Place a chain, and commit what `decide` makes of that placement, unless the run is `dry`.

        If it fits only once other rollouts have ended, it `may_wait` for that, ahead of later edits. A
        `tenant` who asks is held to its quota, and to one placement at a time.
        """
        placing = _Placing(deployment, chain, decide, move, dry, tenant, searches or SearchLog())
        if move is None and not dry and _needs_other_room(self._now().state, deployment, chain):
            yield from self.right_of_way.give_way()
        was_at_rest = rest.is_at_rest(self._now(), stalled=placing.stalled)
        outcome = yield from self._place_in_turn(placing)
        if not (may_wait and isinstance(outcome, Refusal)) or outcome.is_final:
            return outcome
        if deployment in self.would_rather_carve and lacks_room(outcome):
            return outcome
        if was_at_rest and rest.is_at_rest(self._now(), stalled=placing.stalled):
            return outcome

        outcome = yield from self._place_in_turn(replace(placing, dry=True, at_rest=True))
        if dry or isinstance(outcome, Refusal):
            return outcome
        deadline_s = self._now().now_s + self._now().policy.wait_for_room_s
        owner = outcome.deployments[deployment]
        planned = max(outcome.releases_of(owner), key=lambda release: release.serial).placement
        return (yield from self.right_of_way.take(deployment, self._await_room(placing, planned, deadline_s)))

    def _await_room(
        self, placing: _Placing, planned: Placement, deadline_s: float
    ) -> Procedure[State | Refusal]:
        """Take the placement that fits at rest as soon as its room is free. Failing that, place at rest."""
        deciding = partial(_decide_on, placing.decide, planned)
        awaited = rest.just_failed(self._now()) & planned.route_entries.keys()

        def is_free() -> bool:
            return all(map(self._now().up, planned.hosts())) and isinstance(deciding(self._now()), State)

        # Steady edits never let a crowded fabric rest. They may take the planned room, and free other room.
        while fullness.is_crowded(self._now()) and self._now().now_s < deadline_s:
            next_try_s = self._now().now_s + self._now().policy.place_again_when_crowded_s
            yield from rest.until_free(self._now, next_try_s, stalled=placing.stalled)
            if self._now().now_s < next_try_s:
                break
            if isinstance(sooner := (yield from self._place_in_turn(placing)), State):
                return sooner
        yield from rest.until_free(self._now, deadline_s, is_free, stalled=placing.stalled)
        if is_free():
            outcome = yield from self.candidates.accept(placing.deployment, deciding)
            if isinstance(outcome, State):
                return outcome
        yield from rest.until_free(self._now, deadline_s, stalled=placing.stalled)
        outcome = yield from self._place_in_turn(placing)
        # A switch is given up, and the fabric then counts as at rest, sooner than an edit stops waiting.
        is_final = rest.is_at_rest(self._now()) and all(map(self._now().up, awaited))
        if isinstance(outcome, Refusal) and placing.move is None and not is_final:
            raise UnavailableError(f"The room for {placing.chain.name} is not free yet. Try again shortly.")
        return outcome

    def _place_in_turn(self, placing: _Placing) -> Procedure[State | Refusal]:
        tenants = {placing.tenant} if placing.tenant else set()
        yield from until(lambda: tenants.isdisjoint(self._tenants_placing))
        self._tenants_placing |= tenants
        try:
            return (yield from self._place_until_accepted(placing))
        finally:
            self._tenants_placing -= tenants

    def _supposed(self, placing: _Placing) -> Situation:
        """Return the situation on which a dry run is made."""
        return rest.at_rest(self._now(), stalled=placing.stalled) if placing.at_rest else self._now()

    def _place_until_accepted(self, placing: _Placing) -> Procedure[State | Refusal]:
        """Place again whenever another deployment took the room first, or the rollout could not finish."""
        search = placing.searches.begin(placing.chain, is_dry=placing.dry)
        tries = iter(range(self._now().policy.most_placements))

        def go_on(*, until_obstructed: bool) -> Procedure[State | Refusal | None]:
            for _ in tries:
                outcome = yield from self._try_one_placement(placing, search)
                if outcome is not None or (until_obstructed and search.obstacle):
                    return outcome
            return None

        outcome = yield from go_on(until_obstructed=True)
        if outcome is None and search.obstacle:
            outcome = yield from self._obstructed.in_turn(self._rank(placing), go_on(until_obstructed=False))
            outcome = search.obstacle if outcome is None else outcome
        if outcome is None:
            raise UnavailableError(f"Other changes kept taking the room for {placing.chain.name}.")
        return outcome

    def _try_one_placement(
        self, placing: _Placing, search: PlacementSearch
    ) -> Procedure[State | Refusal | None]:
        """Return None if the search should go on, with what it has learnt."""
        placement: Placement | Refusal | None = search.placement
        if not isinstance(placement, Placement) or placement.hosts() & self._now().switches_to_avoid():
            placement = yield from self._ask_placer(placing, search)
        if isinstance(placement, Refusal):
            # With switches ruled out, its reasons alone would mislead, and prove nothing.
            return search.obstacle or placement
        search.placement = placement
        outcome = yield from self._offer(placing, placement)
        if isinstance(outcome, State):
            return outcome
        search.placement, search.seed = None, search.seed + 1
        if not isinstance(outcome, Obstacle):
            search.races_lost += 1
            return None
        self._suspects.note(outcome)
        search.obstacle = search.obstacle or outcome
        search.blind_retries += outcome.switches <= search.undrainable
        search.undrainable |= outcome.switches
        return search.obstacle if search.blind_retries > _MOST_BLIND_RETRIES else None

    def _offer(self, placing: _Placing, placement: Placement) -> Procedure[State | Refusal]:
        """Take a placement to the gate, after any layouts that it relies on."""
        supposed = self._supposed(placing) if placing.dry else self._now()
        if isinstance(placement, Relaid):
            laying_out = partial(lay_out_again, placement.layouts)
            state = laying_out(supposed) if placing.dry else (yield from commit(laying_out))
            if isinstance(state, Refusal):
                return state
            supposed, placement = replace(supposed, state=state), placement.placement()
        deciding = partial(_decide_on, placing.decide, placement)
        if placing.dry:
            return (yield from try_out(supposed, deciding))
        return (yield from self.candidates.accept(placing.deployment, deciding))

    def _rank(self, placing: _Placing) -> Rank:
        is_new = placing.deployment not in self._now().state.deployments
        return Rank.MOVE if placing.move else Rank.FIRST_VERSION if is_new else Rank.EDIT

    def _ask_placer(self, placing: _Placing, search: PlacementSearch) -> Procedure[Placement | Refusal]:
        """Place beside the candidates. Retry if a candidate that took the room is then rejected."""
        policy = self._now().policy
        # With one placer they take turns anyway. Waiting would only let the next placement want the same
        # room.
        is_favoured = (
            not placing.dry and search.races_lost >= policy.races_before_favour and policy.placers > 1
        )
        for is_last_try in (False, False, True):
            were_away = self._now().reprogramming()
            attempt = self._place_once(placing, search, sees_rivals=not (placing.dry or is_last_try))
            placement, rivals = yield from self._races.favour(search, attempt) if is_favoured else attempt
            is_first_of_an_edit = not (placing.move or placing.dry or search.races_lost or is_last_try)
            if (
                isinstance(placement, Placement)
                and is_first_of_an_edit
                and _has_missed_a_wave(self._now(), placing.chain, placement, were_away)
            ):
                search.races_lost += 1
            elif isinstance(placement, Placement) or (yield from were_all_accepted(rivals)):
                break
        if isinstance(placement, Placement) and not placing.dry:
            yield from self._races.stand_back()
        return placement

    def _place_once(
        self, placing: _Placing, search: PlacementSearch, *, sees_rivals: bool
    ) -> Procedure[tuple[Placement | Refusal, list[Candidate]]]:
        rank, work = self._rank(placing), self._place_now(placing, search, sees_rivals=sees_rivals)
        return (yield from self._placers.in_turn(rank, work, at_once=self._races.favoured is search))

    def _place_now(
        self, placing: _Placing, search: PlacementSearch, *, sees_rivals: bool
    ) -> Procedure[tuple[Placement | Refusal, list[Candidate]]]:
        outlook, rivals = self.candidates.outlook(placing.deployment)
        if not sees_rivals:
            outlook, rivals = self._supposed(placing), []

        def place_without_loading(switches: frozenset[str]) -> Procedure[Placement | Refusal]:
            arguments = placing.deployment, placing.chain, placing.move, switches, search.seed, placing.tenant
            finding = partial(
                find_placement,
                *arguments,
                is_filling_up=self.arrivals.would_fill_the_fabric(),
                is_in_a_crowd=arrivals.is_a_crowd_arriving(self._now()),
                may_relay=True,
            )
            return in_worker(outlook, finding)

        if search.spares_suspects and (suspects := self._suspects.recent() - search.undrainable):
            placement = yield from place_without_loading(search.undrainable | suspects)
            if isinstance(placement, Placement):
                return placement, rivals
            search.spares_suspects = False
        return (yield from place_without_loading(search.undrainable)), rivals


def _needs_other_room(state: State, deployment: str, chain: Chain) -> bool:
    known = state.deployments.get(deployment)
    target = state.release(known.target) if known else None
    return target is None or target.chain != chain


def _has_missed_a_wave(
    situation: Situation, chain: Chain, placement: Placement, were_away: frozenset[str]
) -> bool:
    """Say whether an outage has begun, during a placement, on a switch that then lacks one of its copies.

    To place again takes far less time than to wait for a second outage.
    """
    newly_loading = set(situation.switches_in(AdminState.REPROGRAMMING)) - were_away
    copies = each_copy((chain, placement)) if newly_loading else ()
    return any(
        copy.switch in newly_loading and segment.id not in situation.state.node(copy.switch).segments
        for segment, copy in copies
    )


def _decide_on(decide: Decide, placement: Placement, situation: Situation) -> State | Refusal:
    return decide(situation, placement)
