"""Proves that a rollout can finish, before it is acknowledged.

The gate proves that a placement fits once it is there. Getting there means draining each switch that lacks a
segment, flipping, and draining the switches of the late copies. On full links any of these steps may do harm,
and the planner would then wait for ever. So they are tried here first, one switch at a time, with the
planner's own routing and its own idea of harm. The routes that are found are the schedule, which
`schedule.py` explains.

The rehearsal starts from a fabric at rest, with every passing detour ended and every failure healed. The
planner may get through sooner. But if it does not, the fabric does come to rest, and it tries again then.

This file says what is rehearsed, and on which fabrics. `rollouts.py` does it.
"""

from collections.abc import Collection, Hashable, Iterator, Mapping
from dataclasses import dataclass, replace

from tasuki.fabric import Reason, Refusal
from tasuki.place import Outage, Routing, is_overloaded
from tasuki.rollout.hardware import changes
from tasuki.rollout.intent.pins import in_words_for
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.room import charges_of, largest_charge, releases_with_detours
from tasuki.rollout.rehearsing.at_rest import unfinished
from tasuki.rollout.rehearsing.drains import carries_through, draining
from tasuki.rollout.rehearsing.rollouts import Rehearsal
from tasuki.rollout.routing import rest
from tasuki.rollout.routing.harms import NO_ROUTES, harm
from tasuki.rollout.routing.schedule import Schedule, merged
from tasuki.rollout.view.backups import breaches_by_taking
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.route_jobs import RouteJob
from tasuki.rollout.view.situation import Situation


@dataclass(frozen=True, slots=True)
class Rehearsed:
    """What is to be stored with a grant: the schedule, and by release the ways round drains to reserve."""

    schedule: Schedule
    detours: Mapping[int, Routing]


def rehearse(
    before: Situation, draft: Situation, deployment: Deployment, release: Release, *, is_edit: bool
) -> Obstacle | Rehearsed:
    """Rehearse a deployment's new release, and the other rollouts, which it must not hold up for good.

    `before` and `draft` are without the release and with it.
    """
    granted = granted_switches(draft)
    # The reservation is rehearsed too: it may take the room that a drain on the way needs.
    detour = _reserve_detour(draft, deployment, release, granted)
    release = draft.state.releases[release.serial]
    # A failure may delay an edit, and must not refuse it. A move must serve whether or not it heals.
    dead = frozenset(() if is_edit else _failed_switches(draft))
    healed = _absences(draft, granted)
    rehearsals = {}
    for absent in dict.fromkeys((*_absences(draft, granted | dead), *healed)):
        rehearsals[absent] = Rehearsal(draft, absent)
        if obstacle := next(rehearsals[absent].roll_out(deployment, release), None):
            return obstacle
    for absent in healed:
        if spoiled := _spoiled_rollout(before, absent, draft, rehearsals[absent], besides=deployment.id):
            who, named = in_words_for(draft.state, deployment.name, [spoiled.id])
            message = f"The rollout of {who}, which is not finished, needs the same switches or links."
            remedy = "Try again once that has finished."
            return Obstacle((Reason("rollout", message, subjects=named, remedy=remedy),))
    if obstacle := _obstacle_on_the_coming_fabric(draft, deployment, release):
        return obstacle
    if release.serial == deployment.interim:
        # The version that waits behind it is rehearsed from where this one will be.
        moved = draft.draft()
        rest.suppose_moved(moved, deployment, release, release)
        afterwards = Rehearsal(moved, granted)
        if (obstacle := _obstacle_to_target(moved, afterwards, deployment)) and not _obstacle_to_target(
            before, Rehearsal(_without_cache(before), granted), deployment
        ):
            return obstacle
        schedules = [each.schedule() for each in (*rehearsals.values(), afterwards)]
    else:
        schedules = [each.schedule() for each in rehearsals.values()]
    return Rehearsed(merged(schedules), {release.serial: detour})


def _failed_switches(situation: Situation) -> set[str]:
    """Return the switches that no detour can use: those that are down, or that broken links have isolated."""
    return situation.isolated_switches() | (situation.observed.down.keys() & situation.fabric.switches.keys())


def _obstacle_on_the_coming_fabric(
    draft: Situation, deployment: Deployment, release: Release
) -> Obstacle | None:
    """Rehearse a release without the links that are to go, since their own rehearsal did not know of it."""
    if not changes.is_ahead_of_the_planner(draft.state):
        return None
    coming = changes.foreseen(draft)
    rehearsal = Rehearsal(coming, granted_switches(coming))
    return next(rehearsal.roll_out(deployment, coming.state.releases[release.serial]), None)


def _absences(situation: Situation, absent: frozenset[str]) -> list[frozenset[str]]:
    """List two sets: the switches that are away, and those that stay away once drops are no longer allowed.

    While flows are cut off they hinder no drain, but they may return at any moment.
    """
    return list(dict.fromkeys((absent, absent - situation.state.may_drop())))


def _obstacle_to_target(
    situation: Situation, rehearsal: Rehearsal, deployment: Deployment
) -> Obstacle | None:
    latest = situation.state.deployments[deployment.id]
    return next(rehearsal.roll_out(latest, situation.state.target(latest)), None)


def _without_cache(given: Situation) -> Situation:
    """Forget the detours that were found for another fabric. They might fail here, for no better reason."""
    return replace(given, memory=Memory(faults=given.memory.faults))


def grants(situation: Situation) -> frozenset[Hashable]:
    """Name what is granted only if it spoils no rollout: drains, reserved detours and changes of fabric."""
    state = situation.state
    detours = (
        serial for serial, release in releases_with_detours(state.releases).items() if release.detour_load
    )
    wanted = [state.topology.change.wanted] if state.topology and state.topology.change else []
    return frozenset((*granted_switches(situation), *detours, *changes.links_asked_for(state), *wanted))


def _reserve_detour(
    draft: Situation, deployment: Deployment, release: Release, granted: frozenset[str]
) -> Routing:
    """Reserve a release's way round drained switches, if it needs and has one, so that no other takes it."""
    if granted.isdisjoint(release.carrying):
        return NO_ROUTES
    detour = Rehearsal(draft, granted).healed_routes(deployment.id, release)
    if is_overloaded(detour):
        detour = NO_ROUTES
    draft.state.releases[release.serial] = release.with_detour(detour)
    return detour


def rehearse_drain(
    situation: Situation, switches: Collection[str], *, allow_drops: bool = False
) -> Refusal | Rehearsed:
    """Say what granting these switches for maintenance would cost later, though it costs nothing now.

    A rollout may need them, and so may flows that a failure has hit, once that has healed. Flows that another
    drain is allowed to cut off may need them too, once that drain has ended. If the grant costs nothing,
    return the schedule and detours that must be stored with it.
    """
    if reasons := harm_on_the_coming_fabric(situation, switches, allow_drops=allow_drops):
        return Refusal(reasons)
    granted, draft = granted_switches(situation).union(switches), situation.draft()
    detours = {}
    for deployment, release in _at_stake(situation):
        detour = _reserve_detour(draft, deployment, draft.state.releases[release.serial], granted)
        if detour.routes or release.detour_routes:
            detours[release.serial] = detour
    schedules = []
    for absent in _absences(situation, granted):
        absent_before, after = absent.difference(switches), Rehearsal(draft, absent)
        if spoiled := _spoiled_rollout(situation, absent_before, draft, after, besides=None):
            return Refusal((_needed_by(situation, spoiled),))
        damaged = list(_damaged(draft)) if absent != absent_before else []
        before = Rehearsal(situation, absent_before) if damaged else after
        for deployment, serving in damaged:
            old, new = (each.healed_routes(deployment.id, serving) for each in (before, after))
            if reasons := harm(old, new, allow_drops=allow_drops):
                return Refusal(reasons)
        schedules.append(after.schedule())
    return Rehearsed(merged(schedules), detours)


def harm_on_the_coming_fabric(
    given: Situation, switches: Collection[str], *, allow_drops: bool = False
) -> tuple[Reason, ...]:
    """Say what a drain would cost once the planner has lost the links that it has been asked to give up."""
    if not switches or not changes.is_ahead_of_the_planner(given.state):
        return ()
    coming, rerouted = changes.foreseen(given), []
    state, lost_links = coming.state, coming.fabric.drained_links | coming.fabric.slowed_links
    for name, newest in given.state.newest_generations().items():
        release = state.release(newest.release)
        if release and any(link <= newest.routing.lasting for link in lost_links):
            rerouted.append((name, release))
            for generation in state.generations_of(name):
                del state.generations[generation.number]

    absent_before = granted_switches(coming).difference(switches)
    after = Rehearsal(coming, absent_before.union(switches))
    if spoiled := _spoiled_rollout(coming, absent_before, coming, after, besides=None):
        return (_needed_by(given, spoiled),)
    for serving in filter(None, (state.release(each.serving) for each in state.deployments.values())):
        outage = Outage(absent_before)
        breaches = breaches_by_taking(coming.network, serving.chain, serving.hosts, outage, switches)
        if breaches and not allow_drops:
            return breaches
    before = Rehearsal(coming, absent_before) if rerouted else after
    for name, release in rerouted:
        old, new = (each.healed_routes(name, release) for each in (before, after))
        if reasons := harm(old, new, allow_drops=allow_drops):
            return tuple(replace(each, message=f"Links are about to go. {each.message}") for each in reasons)
    return ()


def rehearse_change(before: Situation, after: Situation, releases: Collection[int]) -> Refusal | None:
    """Say whether one of these releases could no longer be rolled out, once links or switches have gone."""
    absent = granted_switches(after)
    if not any(coming.serial in releases for _, coming in unfinished(after)):
        return None
    rehearsal = Rehearsal(after, absent)
    spoiled = _spoiled_rollout(before, absent, after, rehearsal, besides=None, among=releases)
    if spoiled is None:
        return None
    name = spoiled.name
    if spoiled.paused and after.state.is_held(spoiled):
        message = f"Version {spoiled.version} of {name}, which is paused, could then not go live."
        return Refusal(
            (Reason("paused", message, subjects=(name,), remedy=f"Resume the rollout of {name}."),)
        )
    message = f"The rollout of {name} could then not finish."
    return Refusal((Reason("rollout", message, subjects=(name,), remedy="Try again once it has finished."),))


def sift(switches: list[str], jobs: list[RouteJob], situation: Situation) -> dict[str, tuple[Reason, ...]]:
    """Drain one switch after another from the present routes, and return the switches that would do harm.

    Only the traffic that crosses each is routed, and with no backups. So a large wave is found at a small
    part of the cost of trying real ones.
    """
    charges, newest = dict(charges_of(situation.state)), situation.state.newest_generations()
    routes = {job.deployment: newest[job.deployment].routing for job in jobs}
    gone: frozenset[str] = frozenset()
    rejected = {}
    for switch in switches:
        new_charges, detours = dict(charges), {}
        for job in [job for job in jobs if carries_through(routes[job.deployment], switch)]:
            name = job.deployment
            with situation.containing_faults(name):
                detours[name] = draining(job, gone | {switch}).run(situation.network, new_charges)
                if reasons := harm(routes[name], detours[name]):
                    rejected[switch] = reasons
                    break
                new_charges[name] = largest_charge(
                    [charges[name], detours[name]], charges[name].route_entries
                )
        else:
            gone, charges, routes = gone | {switch}, new_charges, routes | detours
    return rejected


def is_anything_at_stake(situation: Situation) -> bool:
    """Say whether `rehearse_drain` has anything to look at."""
    return any(_at_stake(situation)) or changes.is_ahead_of_the_planner(situation.state)


def _at_stake(situation: Situation) -> Iterator[tuple[Deployment, Release]]:
    """Yield the releases whose present routes do not show what a drain will cost them."""
    yield from _damaged(situation)
    yield from unfinished(situation)
    for deployment in situation.state.deployments.values():
        serving = situation.state.release(deployment.serving)
        if serving and serving.detour_routes:
            yield deployment, serving


def _damaged(situation: Situation) -> Iterator[tuple[Deployment, Release]]:
    """Yield the releases whose routes are missing, strand flows or overload links: a drain seems no worse."""
    state = situation.state
    for deployment in state.deployments.values():
        if deployment.lacks_routes and (serving := state.release(deployment.serving)):
            yield deployment, serving
    for name, newest in state.newest_generations().items():
        if harm(NO_ROUTES, newest.routing) and (release := state.release(newest.release)):
            yield state.deployments[name], release


def _needed_by(situation: Situation, deployment: Deployment) -> Reason:
    """Explain a drain that waits for a rollout. A rollout that is paused, and cannot move, may take long."""
    state, name = situation.state, deployment.name
    if deployment.paused and state.is_held(deployment) and deployment.stuck:
        message = f"Version {deployment.version} of {name}, which is paused, could not go live without it."
        return Reason("paused", message, subjects=(name,), remedy=f"Resume the rollout of {name}.")
    return Reason("rollout", f"The rollout of {name} needs it until that has finished.", subjects=(name,))


def _spoiled_rollout(
    before: Situation,
    absent_before: frozenset[str],
    after: Situation,
    rehearsal: Rehearsal,
    *,
    besides: str | None,
    among: Collection[int] | None = None,
) -> Deployment | None:
    """Walk through the unfinished rollouts, and find one that meets an obstacle which it did not `before`.

    A rollout whose stored schedule is still valid met no obstacle before, so only a failure can excuse one
    now.
    """
    for deployment, coming in unfinished(after):
        if deployment.id == besides or rehearsal.has_only_the_flip_left(deployment, coming):
            continue
        if among is not None and coming.serial not in among:
            continue
        if not (failing := _failing_steps(rehearsal, deployment, coming)):
            continue
        # That it fails anyway is no excuse if it does so only until other rollouts have ended.
        for earlier in (before, _with_others_finished(before, deployment)):
            as_it_was = Rehearsal(_without_cache(earlier), absent_before)
            owner, release = earlier.state.deployments[deployment.id], earlier.state.releases[coming.serial]
            if not failing <= _failing_steps(as_it_was, owner, release):
                return deployment
    return None


def _failing_steps(rehearsal: Rehearsal, deployment: Deployment, coming: Release) -> set[str]:
    """Name the switches that cannot be drained, and the flip if that cannot be made."""
    steps: set[str] = set()
    for obstacle in rehearsal.roll_out(deployment, coming):
        steps |= {"the flip"} if obstacle.is_at_flip else obstacle.switches
    return steps


def _with_others_finished(given: Situation, deployment: Deployment) -> Situation:
    """Return a draft in which all other rollouts that can end have ended, and released their old room."""
    draft = given.draft()
    for other in given.state.deployments.values():
        is_rolling_out = other.serving != other.target and not (other.stuck or given.state.is_held(other))
        if other.id != deployment.id and is_rolling_out:
            draft.update_deployment(other, serving=other.target, interim=None)
        if other.id != deployment.id and other.stuck:
            draft.update_deployment(other, stuck=())  # A drain that waits has its missing copies loaded.
        for generation in given.state.generations_of(other.id):
            if other.id != deployment.id and (is_rolling_out or rest.is_between_routes(given, other)):
                del draft.state.generations[generation.number]
    return draft


def granted_switches(situation: Situation) -> frozenset[str]:
    """Return the switches that are drained for maintenance, or about to be."""
    leaving = situation.switches_in(AdminState.DRAINING, AdminState.DRAINED)
    return situation.state.under_maintenance().intersection(leaving)
