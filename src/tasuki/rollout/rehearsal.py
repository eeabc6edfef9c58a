"""Proves that a rollout can finish, before it is acknowledged.

The gate proves that a placement fits once it is there. Getting there means draining each switch that lacks a
segment, flipping, and draining those of the late copies. On full links any of those may do harm, and the
planner would then wait for ever. So they are tried here first, one switch at a time, with the planner's own
routing and its own idea of harm.

The rehearsal starts from a fabric at rest, with every passing detour ended and every failure healed. The
planner may get through sooner. But if it does not, the fabric does come to rest, and it tries again then.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace

from tasuki.fabric import Reason, Refusal
from tasuki.place import Occupancy, Outage, Placement, Routing
from tasuki.rollout.jobs import RouteJob
from tasuki.rollout.lifecycle import AdminState
from tasuki.rollout.room import charge_for, largest_charge, others_of, wanted_by
from tasuki.rollout.routes import NO_ROUTES, harm
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import Deployment, Generation, Release

_ROOMY_SHARE = 0.7
"""Where loads and backups together stay below this share of each link, a detour is sure to be found."""

_Hosts = tuple[tuple[str, ...], ...]
_Copies = set[tuple[str, str]]
"""Pairs of a switch and the id of a segment that it holds."""


@dataclass(frozen=True, slots=True)
class Obstacle(Refusal):
    """Why a rollout could not finish, and the `switches` that another placement should leave alone."""

    switches: frozenset[str] = frozenset()


def find_obstacle(
    before: Situation, after: Situation, deployment: Deployment, release: Release, *, dead: frozenset[str]
) -> Obstacle | None:
    """Rehearse a deployment's new release, and the other rollouts, which it must not hold up for good.

    `before` and `after` are without the release and with it. The `dead` switches are not expected back.
    """
    absent = dead | _granted(after)
    rehearsals = _rehearsals(after, absent)
    for obstacle in _outcomes(rehearsals, after.state.deployments[deployment.id], release):
        if obstacle:
            return obstacle
    # A dead switch may yet return, and no other's edit may have been spoiled by then.
    if dead:
        absent = _granted(after)
        rehearsals = _rehearsals(after, absent)
    if _spoiled_rollout(before, absent, after, rehearsals, besides=deployment.id):
        message = "Another deployment's rollout, which is not finished, needs the same switches or links."
        return Obstacle((Reason("rollout", message, remedy="Try again once that has finished."),))
    return None


def lasting_harm(
    situation: Situation, switches: Collection[str], *, allow_drops: bool = False
) -> tuple[Reason, ...]:
    """Say what granting these switches for maintenance would cost later, though it costs nothing now.

    A rollout may need them, and so may flows that a failure has stranded, once that has healed.
    """
    state = situation.state
    stranded = []
    for name, newest in state.newest_generations().items():
        if newest.routing.stranded and (release := state.release(newest.release)):
            stranded.append((state.deployments[name], release))
    if not stranded and not any(_unfinished(situation)):
        return ()
    granted = _granted(situation) - set(switches)
    rehearsals = _rehearsals(situation, granted.union(switches))
    if spoiled := _spoiled_rollout(situation, granted, situation, rehearsals, besides=None):
        return (_needed_by(situation, spoiled),)
    before = _Rehearsal(situation, granted, others_flipped=False)
    for deployment, serving in stranded:
        old, new = (each.healed_routes(deployment, serving) for each in (before, rehearsals[0]))
        if reasons := harm(old, new, allow_drops=allow_drops):
            return reasons
    return ()


def _needed_by(situation: Situation, deployment: Deployment) -> Reason:
    """Explain a drain that waits for a rollout. One that is paused, and cannot move, may take long."""
    state, name = situation.state, deployment.name
    if state.is_held(deployment) and deployment.stuck:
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
    """Find a rollout that could finish `before`, and fails one of the rehearsals of `after`."""
    for deployment, coming in _unfinished(after):
        if deployment.id == besides or not any(_outcomes(rehearsals, deployment, coming)):
            continue
        if not all(_outcomes(_rehearsals(before, absent_before), deployment, coming)):
            return deployment
    return None


def _unfinished(situation: Situation) -> Iterator[tuple[Deployment, Release]]:
    """Yield each release that has yet to take over or to get all its copies, and is expected to."""
    state = situation.state
    for deployment in state.deployments.values():
        if state.is_held(deployment):
            yield deployment, state.target(deployment)
        coming = state.next_release(deployment)
        if coming is None or (deployment.is_stuck_on(coming) and not state.awaits_flip(deployment)):
            continue
        has_late_copies = any(copy.late for _, copy in coming.copies())
        if coming.serial != deployment.serving or has_late_copies:
            yield deployment, coming


def _granted(situation: Situation) -> frozenset[str]:
    """Return the switches that are drained for maintenance, or about to be."""
    leaving = situation.switches_in(AdminState.DRAINING, AdminState.DRAINED)
    return situation.state.under_maintenance().intersection(leaving)


def _rehearsals(situation: Situation, absent: frozenset[str]) -> list["_Rehearsal"]:
    """Set up the two extremes, since other rollouts may flip before this one or after it."""
    return [_Rehearsal(situation, absent, others_flipped=flipped) for flipped in (False, True)]


def _outcomes(
    rehearsals: list["_Rehearsal"], deployment: Deployment, coming: Release
) -> Iterator[Obstacle | None]:
    """Try a rollout in both, unless no other rollout is under way to tell them apart."""
    first, second = rehearsals
    yield first.roll_out(deployment, coming)
    if first.others(deployment.id) != second.others(deployment.id):
        yield second.roll_out(deployment, coming)


class _Rehearsal:
    """A fabric at rest and without its `absent` switches, on which any one rollout can be tried."""

    def __init__(self, situation: Situation, absent: frozenset[str], *, others_flipped: bool) -> None:
        self._situation = situation
        state = self._state = situation.state
        self._absent = absent
        self._newest = state.newest_generations()
        self._at_rest: dict[tuple[int, _Hosts], Routing] = {}
        self._is_roomy: dict[int, bool] = {}
        self._running: dict[str, Release] = {}
        self._charges: dict[str, Occupancy] = {}
        for deployment in state.deployments.values():
            if release := state.release(deployment.target if others_flipped else deployment.serving):
                self._running[deployment.id] = release
            releases, newest = state.releases_of(deployment), self._newest.get(deployment.id)
            detours = [newest] if newest and self._is_at_rest(newest) else []
            self._charges[deployment.id] = charge_for(*releases, *detours)
        self._total = others_of(dict(self._charges), None)
        # Any of them may be the first to take its detour, so none is made to leave room for another's.
        self._charges |= {name: self._with_lasting_detour(name, each) for name, each in self._running.items()}

    def _is_at_rest(self, generation: Generation) -> bool:
        return generation.missing <= self._absent and generation.routing.lasting.isdisjoint(self._absent)

    def _with_lasting_detour(self, deployment: str, release: Release) -> Occupancy:
        """Add to a charge the way round the absent switches, where links are so full that it may matter."""
        charge, placement = self._charges[deployment], release.placement
        if self._absent.isdisjoint(placement.route_entries) or self._has_room_to_spare(placement):
            return charge
        hosts = self._hosts(release, self._held_at_rest(deployment, release))
        return largest_charge(
            [charge, self._routes_at_rest(deployment, release, hosts)], charge.route_entries
        )

    def roll_out(self, deployment: Deployment, coming: Release) -> Obstacle | None:
        """Load the early copies, flip, and load the late ones."""
        serving = self._state.release(deployment.serving)
        held = self._held(coming) | (self._held(serving) if serving else set())
        if serving is not coming:
            obstacle = self._load(deployment.id, serving, coming, held)
            obstacle = obstacle or self._flip(deployment.id, serving, coming, held)
            if obstacle:
                return obstacle
        return self._load(deployment.id, coming, coming, held)

    def others(self, deployment: str) -> dict[str, Release]:
        """Return the releases that the other deployments run."""
        return {name: release for name, release in self._running.items() if name != deployment}

    def healed_routes(self, deployment: Deployment, serving: Release) -> Routing:
        hosts = self._hosts(serving, self._held_at_rest(deployment.id, serving))
        return self._routes_at_rest(deployment.id, serving, hosts)

    def _held_at_rest(self, deployment: str, release: Release) -> _Copies | None:
        """Return the copies of a release that will never have them all, and None for any other."""
        return self._held(release) if self._state.deployments[deployment].stuck else None

    def _held(self, release: Release) -> _Copies:
        """Return those of a release's copies that their switches have been ordered to load."""
        held = set()
        for segment, copy in release.copies():
            if any(each.id == segment.id for each in self._state.node(copy.switch).pipeline.segments):
                held.add((copy.switch, segment.id))
        return held

    def _load(
        self, deployment: str, serving: Release | None, coming: Release, held: _Copies
    ) -> Obstacle | None:
        """Drain and load the switches that lack a copy, in any order that works, and add those to `held`."""
        wanted = {(switch, segment.id) for switch, segment in wanted_by(serving, coming)}
        new = {(copy.switch, segment.id) for segment, copy in coming.copies()} & wanted
        waiting = sorted({switch for switch, _ in new - held} - self._absent)
        while waiting:
            blocked = {}
            for switch in waiting:
                if reasons := self._drain(switch, deployment, serving, held):
                    blocked[switch] = reasons
                else:
                    held -= {copy for copy in held if copy[0] == switch}
                    held |= {copy for copy in wanted if copy[0] == switch}
            if len(blocked) == len(waiting):
                reasons = tuple(_undrainable(switch, why[0]) for switch, why in blocked.items())
                return Obstacle(reasons, frozenset(blocked))
            waiting = list(blocked)
        return None

    def _drain(self, switch: str, subject: str, serving: Release | None, held: _Copies) -> tuple[Reason, ...]:
        """Route everyone around a switch, in the planner's order, and say what harm that does."""
        running = self.others(subject)
        if serving:
            running[subject] = serving
        charges = dict(self._charges)
        for name, release in sorted(running.items()):
            if not self._may_cross(name, release, switch):
                continue
            hosts = self._hosts(release, held if name == subject else self._held_at_rest(name, release))
            if self._has_ample_backups(name, release, hosts, switch):
                continue
            old = self._routes_at_rest(name, release, hosts)
            if switch not in old.lasting:
                continue
            others = tuple(tuple(host for host in row if host != switch) for row in hosts)
            outage = Outage(self._absent, draining=frozenset([switch]))
            job = RouteJob(name, release.chain, others, release.placement.routes, outage, old.holders)
            new = job.run(self._situation.network, charges)
            if reasons := harm(old, new):
                return reasons
            charges[name] = largest_charge([charges[name], old, new], charges[name].route_entries)
        return ()

    def _flip(
        self, deployment: str, serving: Release | None, coming: Release, held: _Copies
    ) -> Obstacle | None:
        hosts = self._hosts(coming, held)
        is_as_placed = hosts == _all_hosts(coming) and self._absent.isdisjoint(coming.placement.route_entries)
        if is_as_placed and self._has_room_to_spare(coming.placement):
            return None
        old = self._routes_at_rest(deployment, serving, self._hosts(serving, held)) if serving else NO_ROUTES
        job = RouteJob(
            deployment, coming.chain, hosts, coming.placement.routes, Outage(self._absent), old.holders
        )
        reasons = harm(old, job.run(self._situation.network, self._charges))
        if not reasons and not all(hosts):
            reasons = (
                Reason("copies", "All copies of one of its segments are on switches under maintenance."),
            )
        if not reasons:
            return None
        lacking = {copy.switch for segment, copy in coming.copies() if (copy.switch, segment.id) not in held}
        message = f"Traffic could not flip to the new version. {reasons[0].message}"
        return Obstacle((replace(reasons[0], message=message, proven=False),), frozenset(lacking))

    def _hosts(self, release: Release, held: _Copies | None) -> _Hosts:
        """Return each segment's usable copies: those that are `held`, or else all that can be loaded."""
        rows = []
        for segment, switches in zip(release.chain.segments, _all_hosts(release), strict=True):
            present = (switch for switch in switches if switch not in self._absent)
            rows.append(tuple(switch for switch in present if held is None or (switch, segment.id) in held))
        return tuple(rows)

    def _may_cross(self, deployment: str, release: Release, switch: str) -> bool:
        if switch in release.placement.route_entries or switch in release.switches:
            return True
        newest = self._newest.get(deployment)
        if newest and newest.release == release.serial and switch in newest.routing.lasting:
            return True
        is_detoured = not self._absent.isdisjoint(release.placement.route_entries)
        return is_detoured and not self._has_room_to_spare(release.placement)

    def _has_ample_backups(self, deployment: str, release: Release, hosts: _Hosts, switch: str) -> bool:
        """Say whether a deployment can plainly do without a switch, so that it need not be routed."""
        newest = self._newest.get(deployment)
        routes: Placement | Routing
        if hosts == _all_hosts(release) and self._absent.isdisjoint(release.placement.route_entries):
            routes = release.placement
        elif newest and (newest.release, newest.hosts) == (release.serial, hosts):
            routes = newest.routing
        else:
            return False
        if routes.warnings or release.chain.service.copies < 2 or (switch,) in hosts:
            return False
        for port in release.chain.service.ports:
            if set(self._situation.fabric.neighbours.get(port.endpoint, ())) - self._absent == {switch}:
                return False
        return self._has_room_to_spare(routes)

    def _has_room_to_spare(self, routes: Placement | Routing) -> bool:
        if id(routes) not in self._is_roomy:
            capacity_mbps, total = self._situation.fabric.capacity_mbps, self._total
            self._is_roomy[id(routes)] = all(
                total.load.get(link, 0.0) + total.spare_load.get(link, 0.0)
                <= _ROOMY_SHARE * capacity_mbps.get(link, 0.0)
                for link in (*routes.load, *routes.spare_load)
            )
        return self._is_roomy[id(routes)]

    def _routes_at_rest(self, deployment: str, release: Release, hosts: _Hosts) -> Routing:
        newest = self._newest.get(deployment)
        if newest and (newest.release, newest.hosts) == (release.serial, hosts) and self._is_at_rest(newest):
            return newest.routing
        if (release.serial, hosts) not in self._at_rest:
            job = RouteJob(
                deployment, release.chain, hosts, release.placement.routes, Outage(self._absent), {}
            )
            self._at_rest[release.serial, hosts] = job.run(self._situation.network, self._charges)
        return self._at_rest[release.serial, hosts]


def _all_hosts(release: Release) -> _Hosts:
    return tuple(tuple(copy.switch for copy in copies) for copies in release.placement.copies)


def _undrainable(switch: str, why: Reason) -> Reason:
    """Explain a drain that would do harm, without naming whom it would harm: that may be another tenant."""
    if why.code == "link_capacity":
        message = f"{switch} would have to be reprogrammed, and its traffic has no detour. {why.message}"
        return replace(why, message=message, subjects=(switch, *why.subjects))
    message = f"{switch} would have to be reprogrammed, and some of its traffic has no other path."
    return Reason("no_path", message, subjects=(switch,), remedy="Add a link or a switch beside it.")
