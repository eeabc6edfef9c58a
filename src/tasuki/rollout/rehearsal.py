"""Proves that a rollout can finish, before it is acknowledged.

The gate proves that a placement fits once it is there. Getting there means draining each switch that lacks a
segment, flipping, and draining those of the late copies. On full links any of those may do harm, and the
planner would then wait for ever. So they are tried here first, one switch at a time, with the planner's own
routing and its own idea of harm.

The rehearsal starts from a fabric at rest, with every passing detour ended and every failure healed. The
planner may get through sooner. But if it does not, the fabric does come to rest, and it tries again then.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from copy import copy as shallow_copy
from dataclasses import dataclass, replace

from tasuki.fabric import Reason, Refusal
from tasuki.place import TOLERANCE_MBPS, Load, Occupancy, Outage, Placement, Routing, is_overloaded
from tasuki.rollout import rest
from tasuki.rollout.jobs import RouteJob
from tasuki.rollout.lifecycle import AdminState
from tasuki.rollout.room import Sum, charge_for, charges_of, largest_charge, others_of, wanted_by
from tasuki.rollout.routes import NO_ROUTES, harm
from tasuki.rollout.situation import Memory, Situation
from tasuki.rollout.state import Deployment, Generation, Release

_ROOMY_SHARE = 0.85
"""Where backups would fill no link beyond this share, a detour is sure to be found, and is not worked out."""

_DETOURS = ""
"""Stands in for a deployment's id where the detours of several are charged."""

_Hosts = tuple[tuple[str, ...], ...]
_Copies = set[tuple[str, str]]
"""Pairs of a switch and the id of a segment that it holds."""


@dataclass(frozen=True, slots=True)
class Obstacle(Refusal):
    """Why a rollout could not finish, and the `switches` that another placement should leave alone."""

    switches: frozenset[str] = frozenset()
    is_at_flip: bool = False


def rehearse(
    before: Situation, draft: Situation, deployment: Deployment, release: Release, *, is_edit: bool
) -> Obstacle | Routing:
    """Give what would stop a new release's rollout, or else the way round drained switches to reserve for it.

    `before` and `draft` are without the release and with it.
    """
    # The reservation is rehearsed too: it may take the room that a drain on the way needs.
    detour = _reserve_detour(draft, deployment, release, granted_switches(draft))
    release = draft.state.releases[release.serial]
    # A failure may delay an edit, and must not refuse it. A move must serve whether or not it heals.
    dead = frozenset(() if is_edit else draft.observed.down.keys() & draft.fabric.switches.keys())
    obstacle = _find_obstacle(before, draft, deployment, release, dead=dead)
    if obstacle is None and release.serial == deployment.interim:
        obstacle = _obstacle_to_paused(before, draft, deployment, release)
    return obstacle or detour


def _obstacle_to_paused(
    before: Situation, after: Situation, deployment: Deployment, interim: Release
) -> Obstacle | None:
    """Find what would keep a paused version from taking over, only because the serving one has moved."""

    def first_obstacle(situation: Situation) -> Obstacle | None:
        rehearsal = _Rehearsal(situation, granted_switches(situation), others_flipped=False)
        paused = situation.state.deployments[deployment.id]
        return next(rehearsal.roll_out(paused, situation.state.target(paused)), None)

    moved = after.draft()
    rest.suppose_moved(moved, deployment, interim, interim)
    obstacle = first_obstacle(moved)
    return obstacle if obstacle and not first_obstacle(before) else None


def grants(situation: Situation) -> frozenset[str | int]:
    """Name what is granted only if it spoils no rollout: drains by their switches, and reserved detours."""
    detours = (serial for serial, release in situation.state.releases.items() if release.detour_load)
    return frozenset((*granted_switches(situation), *detours))


def _find_obstacle(
    before: Situation, after: Situation, deployment: Deployment, release: Release, *, dead: frozenset[str]
) -> Obstacle | None:
    """Rehearse a deployment's new release, and the other rollouts, which it must not hold up for good.

    `before` and `after` are without the release and with it. The `dead` switches are not expected back.
    """
    absent = dead | granted_switches(after)
    rehearsals = _rehearsals(after, absent)
    tried = _distinct(rehearsals, deployment)
    if cutting_off := absent & after.state.may_drop():
        # While flows are cut off they hinder no drain, but they may return at any moment.
        tried = [*tried, *_distinct(_rehearsals(after, absent - cutting_off), deployment)]
    if dead:
        # They may yet return, and with them the flows that they strand now.
        absent = granted_switches(after)
        rehearsals = _rehearsals(after, absent)
        tried = [*tried, *_distinct(rehearsals, deployment)]
    for rehearsal in tried:
        if obstacle := next(rehearsal.roll_out(after.state.deployments[deployment.id], release), None):
            return obstacle
    if _spoiled_rollout(before, absent, after, rehearsals, besides=deployment.id):
        message = "Another deployment's rollout, which is not finished, needs the same switches or links."
        return Obstacle((Reason("rollout", message, remedy="Try again once that has finished."),))
    return None


def _reserve_detour(
    draft: Situation, deployment: Deployment, release: Release, granted: frozenset[str]
) -> Routing:
    """Reserve a release's way round drained switches, if it needs and has one, or others may take it."""
    if granted.isdisjoint(release.carrying):
        return NO_ROUTES
    detour = _Rehearsal(draft, granted, others_flipped=False).healed_routes(deployment.id, release)
    if is_overloaded(detour):
        detour = NO_ROUTES
    draft.state.releases[release.serial] = release.with_detour(detour)
    return detour


def rehearse_drain(
    situation: Situation, switches: Collection[str], *, allow_drops: bool = False
) -> Refusal | dict[int, Routing]:
    """Say what granting these switches for maintenance would cost later, though it costs nothing now.

    A rollout may need them, and so may flows that a failure has hit, once that has healed. If it costs
    nothing, give by the serials of their releases the detours that must be reserved for that to stay so.
    """
    granted, draft = granted_switches(situation).union(switches), situation.draft()
    detours = {}
    for deployment, release in _at_stake(situation):
        detour = _reserve_detour(draft, deployment, draft.state.releases[release.serial], granted)
        if detour.routes or release.detour_routes:
            detours[release.serial] = detour
    rehearsals, granted_before = _rehearsals(draft, granted), granted.difference(switches)
    if spoiled := _spoiled_rollout(situation, granted_before, draft, rehearsals, besides=None):
        return Refusal((_needed_by(situation, spoiled),))
    before = _Rehearsal(situation, granted_before, others_flipped=False)
    for deployment, serving in _damaged(draft):
        old, new = (each.healed_routes(deployment.id, serving) for each in (before, rehearsals[0]))
        if reasons := harm(old, new, allow_drops=allow_drops):
            return Refusal(reasons)
    if reasons := _harm_once_leave_ends(situation, granted_before, granted):
        return Refusal(reasons)
    return detours


def _harm_once_leave_ends(
    situation: Situation, granted_before: frozenset[str], granted: frozenset[str]
) -> tuple[Reason, ...]:
    """List what new drains with no leave to drop would cost, once those that have such leave have ended.

    Until then the flows that they would cut off may be stranded anyway.
    """
    with_leave = situation.state.may_drop()
    if granted.isdisjoint(with_leave) or granted - granted_before <= with_leave:
        return ()
    before = _Rehearsal(situation, granted_before - with_leave, others_flipped=False)
    after = _Rehearsal(situation, granted - with_leave, others_flipped=False)
    for deployment, serving in _damaged(situation):
        old, new = (each.healed_routes(deployment.id, serving) for each in (before, after))
        if reasons := harm(old, new):
            return reasons
    return ()


def sift(switches: list[str], jobs: list[RouteJob], situation: Situation) -> dict[str, tuple[Reason, ...]]:
    """Drain one switch after another from the present routes, and return those that would do harm.

    Only the traffic that crosses each is routed, and with no backups. So a large wave is found at a small
    part of the cost of trying real ones.
    """
    charges, newest = charges_of(situation.state), situation.state.newest_generations()
    routes = {job.deployment: newest[job.deployment].routing for job in jobs}
    gone: frozenset[str] = frozenset()
    rejected = {}
    for switch in switches:
        trial_charges, detours = dict(charges), {}
        for job in [job for job in jobs if _carries_through(routes[job.deployment], switch)]:
            name = job.deployment
            with situation.containing_faults(name):
                detours[name] = _draining(job, gone | {switch}).run(situation.network, trial_charges)
                if reasons := harm(routes[name], detours[name]):
                    rejected[switch] = reasons
                    break
                trial_charges[name] = largest_charge(
                    [charges[name], detours[name]], charges[name].route_entries
                )
        else:
            gone, charges, routes = gone | {switch}, trial_charges, routes | detours
    return rejected


def _draining(job: RouteJob, switches: frozenset[str]) -> RouteJob:
    """Return a job that also keeps off these switches. Judging harm needs no backups, which take longest."""
    hosts = tuple(tuple(host for host in row if host not in switches) for row in job.hosts)
    outage = replace(job.outage, draining=job.outage.draining | switches)
    return replace(job, hosts=hosts, outage=outage, pickups=(), with_backups=False)


def is_anything_at_stake(situation: Situation) -> bool:
    """Say whether `rehearse_drain` has anything to look at."""
    return any(_at_stake(situation))


def _at_stake(situation: Situation) -> Iterator[tuple[Deployment, Release]]:
    """Yield the releases whose present routes do not show what a drain will cost them."""
    yield from _damaged(situation)
    yield from _unfinished(situation)
    for deployment in situation.state.deployments.values():
        serving = situation.state.release(deployment.serving)
        if serving and serving.detour_routes:
            yield deployment, serving


def _damaged(situation: Situation) -> Iterator[tuple[Deployment, Release]]:
    """Yield the releases whose routes are missing, strand flows or overload links: a drain seems no worse."""
    state = situation.state
    for deployment in filter(state.lacks_routes, state.deployments.values()):
        if serving := state.release(deployment.serving):
            yield deployment, serving
    for name, newest in state.newest_generations().items():
        if harm(NO_ROUTES, newest.routing) and (release := state.release(newest.release)):
            yield state.deployments[name], release


def _needed_by(situation: Situation, deployment: Deployment) -> Reason:
    """Explain a drain that waits for a rollout. One that is paused, and cannot move, may take long."""
    state, name = situation.state, deployment.name
    if deployment.paused and state.is_held(deployment) and deployment.stuck:
        message = f"Version {deployment.version} of {name}, which is paused, could not go live without it."
        return Reason("paused", message, subjects=(name,), remedy=f"Resume the rollout of {name}.")
    return Reason("rollout", f"The rollout of {name} needs it until that has finished.", subjects=(name,))


def _spoiled_rollout(
    before: Situation,
    absent_before: frozenset[str],
    after: Situation,
    rehearsals: list["_Rehearsal"],
    *,
    besides: str | None,
) -> Deployment | None:
    """Find a rollout that meets an obstacle in the rehearsals of `after`, which it did not meet `before`."""
    for deployment, coming in _unfinished(after):
        if deployment.id == besides or rehearsals[0].has_only_the_flip_left(deployment, coming):
            continue
        failing = set[str]().union(*_failing_steps(rehearsals, deployment, coming))
        if failing:
            # That it fails anyway is no excuse if it does so only until other rollouts have ended.
            for given in (before, _with_others_finished(before, deployment)):
                # The detours that were just found for `after` would fail here too, for no better reason.
                earlier = replace(given, memory=Memory(faults=given.memory.faults))
                as_it_was = earlier.state.releases[coming.serial]
                steps = _failing_steps(_rehearsals(earlier, absent_before), deployment, as_it_was)
                if not all(failing <= each for each in steps):
                    return deployment
    return None


def _with_others_finished(given: Situation, deployment: Deployment) -> Situation:
    """Return a draft in which the others' rollouts that can end have, and have let go of their old room."""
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


def _unfinished(situation: Situation) -> Iterator[tuple[Deployment, Release]]:
    """Yield each release that has yet to take over or to get all its copies, and is expected to."""
    state = situation.state
    for deployment in state.deployments.values():
        if state.is_held(deployment):
            yield deployment, state.target(deployment)
        coming = state.next_release(deployment)
        if coming is None:
            continue
        # One that cannot leave the switches under maintenance does not hold those up.
        is_in_the_way = deployment.is_stuck_on(coming) and not coming.switches.isdisjoint(state.requested())
        if is_in_the_way and not state.awaits_flip(deployment):
            continue
        has_late_copies = any(copy.late for _, copy in coming.copies())
        if coming.serial != deployment.serving or has_late_copies:
            yield deployment, coming


def granted_switches(situation: Situation) -> frozenset[str]:
    """Return the switches that are drained for maintenance, or about to be."""
    leaving = situation.switches_in(AdminState.DRAINING, AdminState.DRAINED)
    return situation.state.under_maintenance().intersection(leaving)


def _rehearsals(situation: Situation, absent: frozenset[str]) -> list["_Rehearsal"]:
    """Set up the two extremes, since other rollouts may flip before this one or after it."""
    return [_Rehearsal(situation, absent, others_flipped=flipped) for flipped in (False, True)]


def _distinct(rehearsals: list["_Rehearsal"], deployment: Deployment) -> list["_Rehearsal"]:
    """Keep only one of the two, if no other rollout is under way to tell them apart."""
    first, second = rehearsals
    return [first] if first.others(deployment.id) == second.others(deployment.id) else rehearsals


def _failing_steps(rehearsals: list["_Rehearsal"], deployment: Deployment, coming: Release) -> list[set[str]]:
    """Name for each rehearsal the switches that cannot be drained, and the flip if that cannot be made."""
    found = []
    for rehearsal in _distinct(rehearsals, deployment):
        steps: set[str] = set()
        for obstacle in rehearsal.roll_out(deployment, coming):
            steps |= {"the flip"} if obstacle.is_at_flip else obstacle.switches
        found.append(steps)
    return found


class _Rehearsal:
    """A fabric at rest and without its `absent` switches, on which any one rollout can be tried."""

    def __init__(self, situation: Situation, absent: frozenset[str], *, others_flipped: bool) -> None:
        self._situation = situation
        self._state = state = situation.state
        self._absent = absent
        self._newest = state.newest_generations()
        self._routed: dict[tuple[int, _Hosts], Routing] = {}
        self._running: dict[str, Release] = {}
        self._charges: dict[str, Occupancy] = {}
        for deployment in state.deployments.values():
            if release := state.release(deployment.target if others_flipped else deployment.serving):
                self._running[deployment.id] = release
            newest = self._newest.get(deployment.id)
            lasting = [newest] if newest and self._is_at_rest(newest) else []
            self._charges[deployment.id] = charge_for(*state.releases_of(deployment), *lasting)
        self._total = others_of(self._charges, None)

        # Any of them may be the first to take its detour, so none is made to leave room for another's.
        self._detours = {
            name: self._detour(name, release)
            for name, release in self._running.items()
            if not absent.isdisjoint(release.placement.route_entries)
        }
        for name, detour in self._detours.items():
            charge = self._charges[name]
            self._charges[name] = largest_charge([charge, detour], charge.route_entries)
        self._total = others_of(self._charges, None)

    def others(self, deployment: str) -> dict[str, Release]:
        """Return the releases that the other deployments run."""
        return {name: release for name, release in self._running.items() if name != deployment}

    def healed_routes(self, deployment: str, release: Release) -> Routing:
        return self._routes_at_rest(deployment, release, self._hosts_at_rest(deployment, release))

    # A rollout

    def roll_out(self, deployment: Deployment, coming: Release) -> Iterator[Obstacle]:
        """Load the early copies, flip, and load the late ones. Yield each obstacle, and go on past it."""
        serving = self._state.release(deployment.serving)
        held = self._held(serving) if serving else set()
        # What is loaded of a paused release goes whenever its switch is next reprogrammed.
        if coming is self._state.next_release(deployment):
            held |= self._held(coming)
        if serving is not coming:
            lending = self if self._absent else self._without(deployment, coming)
            if obstacle := lending._load(deployment.id, serving, coming, held):
                yield obstacle
            if obstacle := self._flip(deployment.id, serving, coming, held):
                yield obstacle
        flipped = self if serving is coming else self._without(deployment, serving)
        if obstacle := flipped._load(deployment.id, coming, coming, held):
            yield obstacle

    def _without(self, deployment: Deployment, idle: Release | None) -> "_Rehearsal":
        """Return this rehearsal, with the room free of a release that carries no traffic yet, or any more."""
        if idle is None:
            return self
        parts: list[Release | Generation] = [r for r in self._state.releases_of(deployment) if r is not idle]
        newest = self._newest.get(deployment.id)
        if newest and newest.release != idle.serial and self._is_at_rest(newest):
            parts.append(newest)
        full, left = self._charges[deployment.id], charge_for(*parts)
        if deployment.id in self._detours and self._running[deployment.id] is not idle:
            left = largest_charge([left, self._detours[deployment.id]], left.route_entries)
        freed = {link: left.load.get(link, 0.0) - mbps for link, mbps in full.load.items()}
        other = shallow_copy(self)
        other._charges = self._charges | {deployment.id: left}
        other._total = replace(self._total, load=Sum([self._total.load, freed]))
        return other

    def has_only_the_flip_left(self, deployment: Deployment, coming: Release) -> bool:
        """Say whether nothing can stop a rollout any more: its copies are ordered, and its routes whole."""
        state, serving = self._state, self._state.release(deployment.serving)
        if coming is not state.next_release(deployment):
            return False
        if not all(segment.id in state.node(copy.switch).segments for segment, copy in coming.copies()):
            return False
        is_whole = self._absent.isdisjoint(coming.switches.union(coming.placement.route_entries))
        return is_whole and not (serving and self._are_divided(serving, coming))

    def _load(
        self, deployment: str, serving: Release | None, coming: Release, held: _Copies
    ) -> Obstacle | None:
        """Drain and load the switches that lack a copy, in any order that works, and add those to `held`."""
        wanted = {(switch, segment.id) for switch, segment in wanted_by(serving, coming)}
        new = {(copy.switch, segment.id) for segment, copy in coming.copies()} & wanted
        lacking = sorted({switch for switch, _ in new - held} - self._absent)
        at_first, waiting = set(held), lacking
        blocked: dict[str, tuple[Reason, ...]] = {}
        while waiting:
            blocked = {}
            for switch in waiting:
                if reasons := self._drain(switch, deployment, serving, held):
                    blocked[switch] = reasons
                else:
                    held -= _on(switch, held)
                    held |= _on(switch, wanted)
            waiting = list(blocked) if len(blocked) < len(waiting) else []

        # The planner may take them in another order, so each must be able to go last too.
        if serving and not blocked and self._hosts(serving, held) != self._hosts(serving, at_first):
            for switch in lacking:
                all_others = held - _on(switch, held) | _on(switch, at_first)
                if reasons := self._drain(switch, deployment, serving, all_others):
                    blocked[switch] = reasons
        for switch in blocked:
            held |= _on(switch, wanted)
        reasons = tuple(_undrainable(switch, why[0]) for switch, why in blocked.items())
        return Obstacle(reasons, frozenset(blocked)) if blocked else None

    def _flip(
        self, deployment: str, serving: Release | None, coming: Release, held: _Copies
    ) -> Obstacle | None:
        hosts = self._hosts(coming, held)
        if self._is_as_placed(coming, hosts) and not (serving and self._are_divided(serving, coming)):
            return None  # The gate has reserved room for just these routes.
        old = self._routes_at_rest(deployment, serving, self._hosts(serving, held)) if serving else NO_ROUTES
        reasons = harm(old, self._route(deployment, coming, hosts, after=old))
        if not reasons and not all(hosts):
            reasons = (Reason("copies", "All copies of a segment are on switches under maintenance."),)
        if not reasons:
            return None
        lacking = {copy.switch for segment, copy in coming.copies() if (copy.switch, segment.id) not in held}
        message = f"Traffic could not flip to the new version. {reasons[0].message}"
        return Obstacle(
            (replace(reasons[0], message=message, proven=False),), frozenset(lacking), is_at_flip=True
        )

    def _are_divided(self, serving: Release, coming: Release) -> bool:
        """Say whether the absent switches part two releases' copies, so that registers might not cross."""
        if not self._absent:
            return False
        view = self._situation.network.without(Outage(self._absent))
        return (
            len({view.island(switch) for switch in (serving.switches | coming.switches) - self._absent}) > 1
        )

    # A drain

    def _drain(self, switch: str, subject: str, serving: Release | None, held: _Copies) -> tuple[Reason, ...]:
        """Route everyone around a switch, in the planner's order, and say what harm that does."""
        crossing = {}
        for name, release in self.others(subject).items():
            is_on_it = switch in release.placement.route_entries or switch in release.switches
            if is_on_it or name in self._detours:
                crossing[name] = release, self._hosts_at_rest(name, release)
        if serving:
            crossing[subject] = serving, self._hosts(serving, held)
        routes = {name: self._known_routes(name, *crossing[name]) for name in crossing}
        moving = {name: each for name, each in routes.items() if _carries_through(each, switch)}

        # The backups of some prove nothing, if the detours of others may take their room.
        backups_suffice = all(
            _has_backups(crossing[name][0], each) and self._has_room(each, moving.values())
            for name, each in moving.items()
        )
        added: dict[tuple[str, str], float] = defaultdict(float)
        # On only some of its copies, the subject may well hold more than it has reserved.
        unreserved = {}
        for link, mbps in routes[subject].load.items() if subject in routes else ():
            unreserved[link] = max(0.0, mbps - self._charges[subject].load.get(link, 0.0))
        for name, (release, hosts) in sorted(crossing.items()):
            if self._is_indispensable(switch, release, hosts):
                return (Reason("no_path", "It has a segment's last copy, or is a rack's last switch."),)
            is_unaffected = name not in moving and (
                _has_backups(release, routes[name]) or not self._divides(switch)
            )
            if is_unaffected or (name in moving and backups_suffice):
                continue
            old = self._routes_at_rest(name, release, hosts)
            beside = added if name == subject else Sum([dict(added), unreserved])
            new = self._route(name, release, hosts, after=old, draining=switch, beside=beside)
            # Its old routes may be on links that it has not reserved, and that a detour has just taken.
            if reasons := harm(old if is_overloaded(old) else replace(old, load={}), new):
                return reasons
            for link, mbps in new.load.items():
                held_mbps = self._charges[name].load.get(link, 0.0)
                held_mbps += unreserved.get(link, 0.0) if name == subject else 0.0
                added[link] += max(0.0, mbps - held_mbps)
        return ()

    def _divides(self, switch: str) -> bool:
        """Say whether two neighbours of a switch have no path between them but through it."""
        network = self._situation.network
        beside = network.without(Outage(self._absent)).beside(switch)
        view = network.without(Outage(self._absent | {switch}))
        return len(set(map(view.island, beside))) > 1

    def _is_indispensable(self, switch: str, release: Release, hosts: _Hosts) -> bool:
        """Say whether the planner would keep a switch for a release, even one whose flows are stranded."""
        neighbours = self._situation.fabric.neighbours
        uplinks = [
            set(neighbours.get(port.endpoint, ())) - self._absent for port in release.chain.service.ports
        ]
        return (switch,) in hosts or {switch} in uplinks

    def _has_room(self, routes: Placement | Routing, moving: Collection[Placement | Routing]) -> bool:
        """Say whether a deployment's backups have ample room, beside those of all that must be `moving`."""
        capacity_mbps = self._situation.fabric.capacity_mbps
        for link in routes.spare_load:
            detoured_mbps = sum(each.spare_load.get(link, 0.0) for each in moving)
            if self._total.load.get(link, 0.0) + detoured_mbps > _ROOMY_SHARE * capacity_mbps.get(link, 0.0):
                return False
        return True

    # Copies and routes at rest

    def _held(self, release: Release) -> _Copies:
        """Return those of a release's copies that their switches have been ordered to load."""
        held = set()
        for segment, copy in release.copies():
            if segment.id in self._state.node(copy.switch).segments:
                held.add((copy.switch, segment.id))
        return held

    def _hosts(self, release: Release, held: _Copies | None) -> _Hosts:
        """Return each segment's usable copies: those that are `held`, or else all that can be loaded."""
        rows = []
        for segment, switches in zip(release.chain.segments, _all_hosts(release), strict=True):
            present = (switch for switch in switches if switch not in self._absent)
            rows.append(tuple(switch for switch in present if held is None or (switch, segment.id) in held))
        return tuple(rows)

    def _hosts_at_rest(self, deployment: str, release: Release) -> _Hosts:
        is_stuck = self._state.deployments[deployment].stuck
        return self._hosts(release, self._held(release) if is_stuck else None)

    def _is_as_placed(self, release: Release, hosts: _Hosts) -> bool:
        return hosts == _all_hosts(release) and self._absent.isdisjoint(release.placement.route_entries)

    def _is_at_rest(self, generation: Generation) -> bool:
        return generation.missing <= self._absent and generation.routing.lasting.isdisjoint(self._absent)

    def _detour(self, deployment: str, release: Release) -> Routing:
        """Return a way round the absent switches. One that is in use will do, if it is sound."""
        newest = self._newest.get(deployment)
        if newest and newest.release == release.serial and newest.routing.lasting.isdisjoint(self._absent):
            is_sound = not harm(NO_ROUTES, newest.routing)
            if is_sound:
                return newest.routing
        return self.healed_routes(deployment, release)

    def _known_routes(self, deployment: str, release: Release, hosts: _Hosts) -> Placement | Routing:
        """Return what is enough to judge backups by, and route the deployment only if nothing else is."""
        if self._is_as_placed(release, hosts):
            return release.placement
        if release is self._running.get(deployment) and hosts == self._hosts_at_rest(deployment, release):
            return self._detours.get(deployment) or self.healed_routes(deployment, release)
        return self._routes_at_rest(deployment, release, hosts)

    def _routes_at_rest(self, deployment: str, release: Release, hosts: _Hosts) -> Routing:
        """Return a release's routes on these copies."""
        newest = self._newest.get(deployment)
        if newest and (newest.release, newest.hosts) == (release.serial, hosts) and self._is_at_rest(newest):
            return newest.routing
        if (release.serial, hosts) not in self._routed:
            self._routed[release.serial, hosts] = self._route(deployment, release, hosts, after=NO_ROUTES)
        return self._routed[release.serial, hosts]

    def _route(
        self,
        deployment: str,
        release: Release,
        hosts: _Hosts,
        *,
        after: Routing,
        draining: str | None = None,
        beside: Load = NO_ROUTES.load,
    ) -> Routing:
        """Route a release `beside` others' detours.

        Every edit rehearses all unfinished rollouts again. So routes are kept while they fit.
        """
        remembered = self._situation.memory.detours
        key = release, hosts, self._absent, draining, tuple(after.holders.items())
        routing = remembered.get(key)
        if routing and self._fits(deployment, routing.load, beside):
            return routing
        paths = release.routes_without(self._absent)
        job = RouteJob(
            deployment,
            release.chain,
            hosts,
            paths,
            Outage(self._absent),
            after.holders,
            reserved=release.reserved_for_passes,
        )
        job = _draining(job, frozenset([draining] if draining else []))
        # One that cannot be routed at all stands in nobody's way here.
        routing = NO_ROUTES
        with self._situation.containing_faults(deployment):
            routing = job.run(self._situation.network, {**self._charges, _DETOURS: Occupancy(load=beside)})
            if not is_overloaded(routing):
                remembered[key] = routing
        return routing

    def _fits(self, deployment: str, load: Load, beside: Load) -> bool:
        capacity_mbps, own = self._situation.fabric.capacity_mbps, self._charges[deployment].load
        for link, mbps in load.items():
            others_mbps = self._total.load.get(link, 0.0) - own.get(link, 0.0) + beside.get(link, 0.0)
            if others_mbps + mbps > capacity_mbps[link] + TOLERANCE_MBPS:
                return False
        return True


def _has_backups(release: Release, routes: Placement | Routing) -> bool:
    """Say whether all flows are known to have a way round any one switch, whatever room is on it."""
    if all(route.share for route in routes.routes) or (isinstance(routes, Routing) and routes.stranded):
        return False
    is_sound = all(warning.code == "backup_capacity" for warning in routes.warnings)
    return is_sound and release.chain.service.copies > 1


def _on(switch: str, copies: _Copies) -> _Copies:
    return {copy for copy in copies if copy[0] == switch}


def _carries_through(routes: Placement | Routing, switch: str) -> bool:
    """Say whether packets or register writes cross a switch while nothing fails."""
    on_a_link = any(switch in link for link in routes.load)
    return on_a_link or any(route.share and switch in route.path for route in routes.routes)


def _all_hosts(release: Release) -> _Hosts:
    return tuple(tuple(copy.switch for copy in copies) for copies in release.placement.copies)


def _undrainable(switch: str, why: Reason) -> Reason:
    """Explain a drain that would do harm, without naming whom it would harm: that may be another tenant."""
    if why.code == "link_capacity":
        message = f"{switch} would have to be reprogrammed, and its traffic has no detour. {why.message}"
        return replace(why, message=message, subjects=(switch, *why.subjects))
    message = f"{switch} would have to be reprogrammed, and some of its traffic has no other path."
    return Reason("no_path", message, subjects=(switch,), remedy="Add a link or a switch beside it.")
