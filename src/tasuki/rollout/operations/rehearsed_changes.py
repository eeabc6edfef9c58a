"""Rehearses a change of the fabric on a copy of the state, before anything is stored.

The deployments that are in the way are moved by the real placer, through the real gate. Each is
then routed on what will be left, without the switches that are away now. It runs in a worker, and may be out
of date when it ends. A change that no longer fits by then waits and says why, and still breaks nothing.

A change must also not leave an acknowledged version with no way to go live. The unfinished rollouts are
rehearsed with the change, rollouts that began meanwhile are rehearsed when the change is stored, and later
rollouts before their own acknowledgement.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

from tasuki.errors import ConflictError
from tasuki.fabric import Fabric, Reason, Refusal
from tasuki.place import Network, Outage, Placement, Routing, first_limits, lacks_room
from tasuki.place.network import NetworkView
from tasuki.place.redundancy import CopiesInView, breaches
from tasuki.rollout import intent
from tasuki.rollout.admitting.admission import Admission
from tasuki.rollout.admitting.place_jobs import ReleaseMove
from tasuki.rollout.draining.wanted_moves import wanted_moves
from tasuki.rollout.hardware import changes, restarts
from tasuki.rollout.intent.tenancy import OPERATOR
from tasuki.rollout.model.count_records import Tallies
from tasuki.rollout.model.deployment_records import Build, Deployment, Release
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.indexed import IndexedTable, TableToken
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.model.records import RETIREMENT
from tasuki.rollout.model.room import charges_of
from tasuki.rollout.model.state import State
from tasuki.rollout.operations import forecast
from tasuki.rollout.registers import handovers
from tasuki.rollout.rehearsing import rehearsal
from tasuki.rollout.rehearsing.at_rest import unfinished
from tasuki.rollout.rehearsing.rollouts import Rehearsal
from tasuki.rollout.routing import rest
from tasuki.rollout.routing.harms import NO_ROUTES, harm, unrouted_hand_overs
from tasuki.rollout.view.jobs import (
    CallJob,
    Compiled,
    CompileJob,
    ForJob,
    ForSlice,
    Outcome,
    Procedure,
    commit,
    run_here,
    until,
)
from tasuki.rollout.view.misfits import misfits
from tasuki.rollout.view.observed import Observed
from tasuki.rollout.view.route_jobs import RouteJob
from tasuki.rollout.view.situation import Situation
from tasuki.split import Limits

_MOST_REHEARSALS = 4
_MOST_RESTARTS_TRIED = 100
"""Each may need every deployment routed. The switches that matter most are tried."""

_Splits = Sequence[tuple[CompileJob, Compiled | Refusal]]
"""The results of the splits that a rehearsal has asked for. Its worker cannot read their programs."""


@dataclass(frozen=True, slots=True)
class ChangeVerdict:
    """Who would be `moved`, and the flaws that their new placements would have. With `reasons` it fails.

    `to_split` are the deployments that lacked room on smaller switches, with limits for another split. A
    rehearsal that `awaits` a split has not ended, and is to be repeated with its outcome.
    """

    moved: tuple[str, ...] = ()
    warnings: tuple[Reason, ...] = ()
    reasons: tuple[Reason, ...] = ()
    to_split: Mapping[str, Limits] = field(default_factory=dict)
    awaits: CompileJob | None = None


def rehearse_and_commit(
    now: Callable[[], Situation],
    admission: Admission,
    decide: Callable[[Situation], State | Refusal],
    *,
    dry: bool,
) -> Procedure[ChangeVerdict]:
    """Try what `decide` does to the fabric, and store that unless it fails or the run is `dry`.

    If only a rollout stands in the way, it waits a while for that to finish.
    """
    deadline_s = now().now_s + now().policy.stalled_after_s

    def is_wait_over(names: tuple[str, ...]) -> bool:
        return now().now_s > deadline_s or all(each.name not in names for each, _ in unfinished(now()))

    for _ in range(_MOST_REHEARSALS):
        verdict = yield from _rehearse_once(now, admission, decide, dry=dry)
        if [reason.code for reason in verdict.reasons] != ["rollout"]:
            break
        yield from until(partial(is_wait_over, verdict.reasons[0].subjects))
        if now().now_s > deadline_s:
            break
    return verdict


def _rehearse_once(
    now: Callable[[], Situation],
    admission: Admission,
    decide: Callable[[Situation], State | Refusal],
    *,
    dry: bool,
) -> Procedure[ChangeVerdict]:
    before = now()
    asked = decide(before)
    if isinstance(asked, Refusal):
        # What stands in the way may be a version that has just been replaced, or deleted.
        deadline_s = before.now_s + before.policy.wait_for_flips_s
        yield from until(lambda: not _has_releases_on_their_way_out(now().state) or now().now_s > deadline_s)
        before = now()
        asked = decide(before)
    if isinstance(asked, Refusal):
        return ChangeVerdict(reasons=asked.reasons)
    if asked.changed_tables(before.state) <= {"carried_out", "spent_keys"}:
        return ChangeVerdict()
    needed = _for_a_worker(replace(before, state=asked))
    attempt = partial(_rehearse, replace(before.fabric), needed, before.observed, before.now_s, before.policy)
    builds: dict[str, Build] = {}
    verdict: ChangeVerdict = yield ForJob(CallJob(partial(attempt, builds)))
    while unsplit := {name: limits for name, limits in verdict.to_split.items() if name not in builds}:
        for name, limits in unsplit.items():
            deployment = needed.deployments[name]
            compiled = yield from admission.fitter.split_again(None, deployment, limits)
            builds[name] = (
                compiled.build if isinstance(compiled, Compiled) else needed.target(deployment).build
            )
        verdict = yield ForJob(CallJob(partial(attempt, builds)))
    splits: _Splits = ()
    while job := verdict.awaits:
        splits = yield from _with_split(admission, splits, job)
        verdict = yield ForJob(CallJob(partial(attempt, builds, splits)))
    if dry or verdict.reasons:
        return verdict

    def decide_on_the_same_fabric(situation: Situation) -> State | Refusal:
        if _links_and_fabric(situation.state) != _links_and_fabric(before.state):
            raise ConflictError("The fabric changed while this was being tried. Ask again.")
        decided, untried = decide(situation), situation.state.releases.keys() - before.state.releases.keys()
        if isinstance(decided, Refusal):
            return decided
        changed = replace(situation, state=decided)
        granted_since = rehearsal.granted_switches(situation) - rehearsal.granted_switches(before)
        if reasons := rehearsal.harm_on_the_coming_fabric(changed, granted_since):
            return Refusal(reasons)
        if not untried:
            return decided
        coming = changes.foreseen(changed)
        return rehearsal.rehearse_change(situation, coming, untried) or decided

    outcome = yield from commit(decide_on_the_same_fabric)
    return ChangeVerdict(reasons=outcome.reasons) if isinstance(outcome, Refusal) else verdict


def without_links(
    present: Situation,
    admission: Admission,
    maintenance: str,
    links: Collection[tuple[str, str]],
    foretell: Callable[[Situation], Procedure[Outcome]],
) -> Procedure[Outcome]:
    """Make a forecast on the fabric that is left once a maintenance has these links.

    No placer has that fabric.
    """
    asked = intent.request_maintenance(present, maintenance, (), OPERATOR, allow_drops=False, links=links)
    draft = _for_a_worker(replace(present, state=asked)), present.observed, present.now_s, present.policy
    splits: _Splits = ()
    while True:
        job = CallJob(partial(_foretell, foretell, splits, present.fabric.machines, *draft))
        outcome: Outcome | CompileJob = yield ForJob(job)
        if not isinstance(outcome, CompileJob):
            return outcome
        splits = yield from _with_split(admission, splits, outcome)


def _foretell(
    foretell: Callable[[Situation], Procedure[Outcome]],
    splits: _Splits,
    machines: Mapping[str, str],
    state: State,
    observed: Observed,
    now_s: float,
    policy: Policy,
) -> Outcome | CompileJob:
    draft = _under_way(machines, state, observed, now_s, policy)
    return _run_with(splits, foretell(draft), draft.network)


def _for_a_worker(situation: Situation) -> State:
    """Return a state that names its fabric, and lacks what no rehearsal reads."""
    state = replace(
        situation.state,
        events=IndexedTable(),
        receipts=IndexedTable(),
        tallies=Tallies(),
        totals=IndexedTable(),
    )
    state.carried_out, state.turned_down, state.spent_keys = IndexedTable(), IndexedTable(), IndexedTable()
    state.set_topology(changes.topology_of(situation))
    return state


def _with_split(admission: Admission, splits: _Splits, job: CompileJob) -> Procedure[_Splits]:
    split = yield from admission.fitter.compile(job, None)
    return (*splits, (job, replace(split, blobs={}) if isinstance(split, Compiled) else split))


def _has_releases_on_their_way_out(state: State) -> bool:
    running = {each.release for each in state.generations.values() if each.stage is not Stage.CLOSED}
    staying = {deployment.target for deployment in state.deployments.values()}
    return not running <= staying | {None}


def _links_and_fabric(state: State) -> object:
    links = {link for request in state.maintenance.values() for link in request.links}
    return links, state.topology and (state.topology.revision, state.topology.change)


def _rehearse(
    present: Fabric,
    state: State,
    observed: Observed,
    now_s: float,
    policy: Policy,
    builds: Mapping[str, Build],
    splits: _Splits = (),
) -> ChangeVerdict:
    before = Situation(Network(present), state, observed, now_s, policy)
    draft = _under_way(present.machines, state, observed, now_s, policy)
    verdict = _move_misfits(draft, builds)
    if verdict.reasons:
        return verdict
    reasons = list(_needed_for_ever(draft))
    for deployment in state.deployments.values():
        if state.current(deployment.id):
            reasons += _about(deployment, _harm_to(deployment.id, before, draft)[:1])
    if not reasons and (refusal := rehearsal.rehearse_change(before, draft, state.releases.keys())):
        reasons += refusal.reasons
    # An undo restarts only the switches that have already restarted, and must not be refused on account of
    # other switches.
    is_new = state.topology and state.topology.change and not state.topology.is_under_way
    if reasons or not is_new:
        return replace(verdict, reasons=tuple(reasons))
    outcome = _run_with(splits, _cannot_restart(draft), draft.network)
    return (
        ChangeVerdict(awaits=outcome)
        if isinstance(outcome, CompileJob)
        else replace(verdict, reasons=outcome)
    )


def _run_with(splits: _Splits, procedure: Procedure[Outcome], network: Network) -> Outcome | CompileJob:
    """Run a procedure here, until it ends or asks for a split that is not among these."""
    outcome = None
    while True:
        try:
            wait: Any = procedure.send(outcome)
        except StopIteration as stop:
            result: Outcome = stop.value
            return result
        if isinstance(wait, ForSlice):
            outcome = None
        elif not isinstance(job := wait.job, CompileJob):
            outcome = job.run(network)
        elif (outcome := next((split for asked, split in splits if asked == job), None)) is None:
            return job


def _cannot_restart(draft: Situation) -> Procedure[tuple[Reason, ...]]:
    """Say why a switch that changes its model could never be drained. It can wait for a maintenance."""
    remodelled = set(changes.topology_of(draft).difference.remodelled) - draft.state.under_maintenance()
    reasons = (yield from _cannot_drain(draft, remodelled)) if remodelled else ()
    if reasons and draft.state.maintenance.keys() - {RETIREMENT}:
        return (yield from _cannot_drain(_with_switches_returned(draft), remodelled))
    return reasons


def _with_switches_returned(given: Situation) -> Situation:
    """Return a draft in which every maintenance has ended, but that of the switches which are retired."""
    draft = given.draft()
    state = draft.state
    state.maintenance = {name: each for name, each in state.maintenance.items() if name == RETIREMENT}
    returned = given.state.requested() - state.requested()
    for switch in returned.intersection(draft.switches_in(AdminState.DRAINING, AdminState.DRAINED)):
        draft.transition(switch, Cause.RELEASED)
    down = {name: since_s for name, since_s in given.observed.down.items() if name not in returned}
    return replace(draft, observed=replace(given.observed, down=down, pipelines=TableToken()))


def _cannot_drain(draft: Situation, remodelled: set[str]) -> Procedure[tuple[Reason, ...]]:
    """Say why one of these switches could not be drained at rest, even with its copies moved."""
    calm, granted = rest.at_rest(draft), rehearsal.granted_switches(draft)
    at_rest = Rehearsal(calm, granted)
    for switch in _most_needed_first(calm.state, remodelled)[:_MOST_RESTARTS_TRIED]:
        if not at_rest.harm_of_draining(switch):
            continue
        vacated, _, stuck = yield from forecast.suppose_vacated(calm, "trial of a restart", (switch,))
        if harms := Rehearsal(vacated, granted).harm_of_draining(switch):
            message = f"{switch} must restart to change its model, and cannot be drained. {harms[0].message}"
            remedy = "Add room beside it first, in a change of its own."
            reasons = [Reason(harms[0].code, message, subjects=(switch,), remedy=remedy)]
            for name, why in stuck.items():
                reasons.append(replace(why[0], message=f"{name} cannot move. {why[0].message}"))
            return tuple(reasons)
    return ()


def _most_needed_first(state: State, switches: set[str]) -> list[str]:
    """Order switches: the hosts of only copies first, and then by the traffic that they carry."""
    only_hosts, carried_mbps = set[str](), defaultdict[str, float](float)
    for release in state.releases.values():
        only_hosts.update(copies[0].switch for copies in release.placement.copies if len(copies) == 1)
        for (switch, _), mbps in release.placement.load.items():
            carried_mbps[switch] += mbps
    return sorted(switches, key=lambda name: (name not in only_hosts, -carried_mbps[name], name))


def _harm_to(deployment: str, before: Situation, draft: Situation) -> tuple[Reason, ...]:
    """List what a deployment would lose by the change. A failure's cost does not count."""
    state = before.state
    old, new = (each.state.next_release(each.state.deployments[deployment]) for each in (before, draft))
    if old is None or new is None:
        return ()
    away = state.under_maintenance().intersection(state.nodes.out_of_service).union(before.observed.down)
    gone = away | misfits(draft).retired_switches
    sources = handovers.sources(before, state.current(deployment), new)
    holders = {
        name: row for name, each in sources.items() if (row := tuple(s for s in each if s not in gone))
    }
    new_routes = _routes_without(gone, draft, deployment, new, holders)
    if harm(NO_ROUTES, new_routes):
        old_routes = _routes_without(away, before, deployment, old, {})
        # What a slowed link carries now is no excuse for it.
        slowed = draft.fabric.slowed_links
        load = {link: mbps for link, mbps in old_routes.load.items() if frozenset(link) not in slowed}
        if reasons := harm(replace(old_routes, load=load), new_routes):
            remedy = "Drain the switch that holds the register first."
            unrouted = unrouted_hand_overs(new_routes)
            return tuple(replace(each, remedy=remedy) if each in unrouted else each for each in reasons)
    return breaches(
        CopiesInView(before.network.without(Outage(away)), old.chain, old.hosts),
        CopiesInView(draft.network.without(Outage(gone)), new.chain, new.hosts),
    )


def _routes_without(
    away: frozenset[str],
    situation: Situation,
    deployment: str,
    release: Release,
    holders: Mapping[str, tuple[str, ...]],
) -> Routing:
    """Route a release, with the hand-over of its registers from their present `holders`."""
    hosts = tuple(tuple(host for host in row if host not in away) for row in release.hosts)
    job = RouteJob(
        deployment, release.chain, hosts, release.placement.routes, Outage(away), holders, with_backups=False
    )
    return job.run(situation.network, charges_of(situation.state))


def _under_way(
    machines: Mapping[str, str], state: State, observed: Observed, now_s: float, policy: Policy
) -> Situation:
    """Return a draft in which the planner has the new fabric in hand, and the added nodes are up."""
    topology = state.topology
    if topology is None:
        raise RuntimeError("There is no change to try.")
    draft = Situation(Network(topology.installed()), state.draft(), observed, now_s, policy)
    changes.follow_drained_links(draft)
    if topology.change:
        restarts.follow_hard_cases(draft)
    if topology.change and not topology.is_under_way:
        changes.start_moving(draft, topology.change)
    return replace(draft, network=Network(changes.topology_of(draft).planned(machines)))


def _move_misfits(draft: Situation, builds: Mapping[str, Build]) -> ChangeVerdict:
    """Move misfit releases one at a time.

    A release that finds no room is retried once another has freed some.

    The deployments in `builds` have been split again.
    """
    moved, warnings, to_split = set(), list[Reason](), {}
    failures: dict[str, list[Reason]] = {}
    while found := _next_misfit(draft, skipping=failures):
        deployment, move, why = found
        is_target = move.old.serial == deployment.target
        new = _place(draft, deployment, move, builds.get(deployment.id) if is_target else None)
        if isinstance(new, Refusal):
            failures[deployment.id] = [why, *_about(deployment, new.reasons)]
            if is_target and lacks_room(new) and misfits(draft).full_switches:
                to_split[deployment.id] = first_limits(draft.network, move.old.chain.service, move.avoid)
        elif still := misfits(draft).of(new):
            failures[deployment.id] = [replace(still, message=f"{still.message} It has no other way.")]
        else:
            had = {warning.code for warning in move.old.placement.warnings}
            warnings += _about(deployment, tuple(w for w in new.placement.warnings if w.code not in had)[:1])
            _suppose_moved(draft, deployment, move.old, new)
            moved.add(deployment.name)
            failures, to_split = {}, {}
    reasons = tuple(reason for each in failures.values() for reason in each)
    return ChangeVerdict(tuple(sorted(moved)), tuple(warnings), reasons, to_split)


def _next_misfit(
    draft: Situation, skipping: dict[str, list[Reason]]
) -> tuple[Deployment, ReleaseMove, Reason] | None:
    for name, move in wanted_moves(draft).items():
        if name not in skipping and (why := misfits(draft).of(move.old)):
            return draft.state.deployments[name], move, why
    return None


def _place(
    draft: Situation, deployment: Deployment, move: ReleaseMove, build: Build | None
) -> Release | Refusal:
    build = build or move.old.build

    def decide(situation: Situation, placement: Placement) -> State | Refusal:
        return intent.rearrange(situation, move.old, build, placement, "")

    placing = Admission(lambda: draft, 1).placer.place(
        deployment.id, build.chain, decide, move=move, dry=True, may_wait=False
    )
    outcome = run_here(placing, draft.network)
    return outcome if isinstance(outcome, Refusal) else outcome.releases[max(outcome.releases)]


def _suppose_moved(draft: Situation, deployment: Deployment, old: Release, new: Release) -> None:
    """Edit the draft as if the rollout of a new release had ended, and left the old one's room."""
    is_to_serve = old is draft.state.next_release(deployment)
    rest.suppose_moved(draft, deployment, old, new)
    for generation in draft.state.generations_of(deployment.id) if is_to_serve else ():
        del draft.state.generations[generation.number]


def _needed_for_ever(draft: Situation) -> Iterator[Reason]:
    """Yield the switches that must restart to change their model, and that traffic can never leave."""
    topology = changes.topology_of(draft)
    remodelled = set(topology.difference.remodelled) - draft.state.under_maintenance()
    if not remodelled:
        return
    drained = [link for link in draft.fabric.drained_links if topology.wanted.neighbours.keys() >= link]
    left = Network(replace(topology.wanted, drained_links=frozenset(drained)))
    suspects = set(left.fabric.cut_switches)
    for name in left.fabric.endpoints:
        if len(uplinks := left.without(Outage()).beside(name)) == 1:
            suspects |= uplinks
    for switch in sorted(suspects & remodelled):
        for name in _cut_off(draft.state, left.without(Outage(frozenset([switch])))):
            message = f"{switch} must restart to change its model, and {name} has no path without it."
            remedy = f"Add a switch beside it, or first run `tasuki drain {switch} --allow-drops`."
            yield Reason("no_path", message, subjects=(name, switch), remedy=remedy)


def _cut_off(state: State, view: NetworkView) -> Iterator[str]:
    """Yield the deployments whose ports do not all reach one connected part of a network."""
    for deployment in state.deployments.values():
        if release := state.next_release(deployment):
            uplinks = [view.beside(port.endpoint) for port in release.chain.service.ports]
            if not set.intersection(*({view.island(name) for name in names} for names in uplinks)):
                yield deployment.name


def _about(deployment: Deployment, reasons: tuple[Reason, ...]) -> list[Reason]:
    return [replace(reason, message=f"{deployment.name}: {reason.message}") for reason in reasons]
