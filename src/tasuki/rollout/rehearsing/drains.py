"""Rehearses the drain of one switch: finds a detour for all that crosses it, or says who is harmed."""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import replace
from functools import cached_property

from tasuki.fabric import Reason, Refusal
from tasuki.place import (
    GENERATIONS,
    SINGLE_FAILURE,
    Load,
    Network,
    Outage,
    Placement,
    Routing,
    is_overloaded,
    most_route_entries,
)
from tasuki.rollout.model.deployment_records import ExplicitRoutes, Release, Step
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.rehearsing.at_rest import ROOMY_SHARE, Charges, FabricAtRest, HostRows, Posture
from tasuki.rollout.routing.harms import harm
from tasuki.rollout.routing.schedule import along, explicit_routes
from tasuki.rollout.view.backups import breaches_by_taking
from tasuki.rollout.view.route_jobs import RouteJob

_AMPLE_ENTRIES = 4
"""Entries are not counted on a switch with room for this many times the movers' largest use on any switch."""


class DrainRehearsal(FabricAtRest):
    """A fabric at rest, on which the drain of any switch can be rehearsed."""

    def harm_of_draining(self, switch: str) -> tuple[Reason, ...]:
        """Say why the releases that serve could not all go round a switch for a moment."""
        serving = []
        for name, postures in self._postures.items():
            if self._state.deployments[name].serving is not None:
                serving += postures[:1]
        return self._drain(switch, serving, self._room)

    def _drain(self, switch: str, postures: list[Posture], room: Charges) -> tuple[Reason, ...]:
        """Route everyone around a switch and note that as a step, or else say what harm it does."""
        if switch in self._unmovable:
            return (Reason("no_path", "Routes cross it that must stay until they have left a drained link."),)
        crossing, network = [], self._situation.network
        for posture in sorted(postures, key=lambda each: each.deployment):
            release = posture.release
            is_on_it = switch in release.placement.route_entries or switch in release.switches
            if is_on_it or isinstance(posture.routes, Routing):
                if self._is_indispensable(switch, release, posture.hosts):
                    return (Reason("no_path", "It has a segment's last copy, or is a rack's last switch."),)
                crossing.append(posture)
            outage = Outage(self._absent)
            if breaches := breaches_by_taking(network, release.chain, posture.hosts, outage, [switch]):
                return breaches
        moving = [each for each in crossing if carries_through(each.routes, switch)]

        to_route = [] if self._is_sure_to_work(switch, moving, room, crossing) else moving
        # Flows with no demand cross no link on paper, and may still be cut off.
        in_doubt = [
            each for each in crossing if not (_has_backups(each) or carries_through(each.routes, switch))
        ]
        if in_doubt and self._divides(switch):
            to_route = moving + in_doubt  # A step has all the detours, or it would still need a search.

        reasons: tuple[Reason, ...] = ()
        for stored in (*self._state.steps.get(switch, ()), ()) if to_route else ():
            found = self._detours(switch, to_route, self._holding(room, crossing), stored)
            if not isinstance(found, Refusal):
                self._steps[switch] += (found,) if found not in self._steps[switch] else ()
                return ()
            reasons = found.reasons
        return reasons

    def _is_sure_to_work(
        self, switch: str, moving: list[Posture], given: Charges, crossing: list[Posture]
    ) -> bool:
        """Say whether all that must move have a way round a switch with ample room, and need no step.

        A deployment's backups are such a way. Only the others are routed, which is seldom more than the one
        that rolls out.
        """
        if not self._have_backups_room(moving, given):
            return False
        if not (unproven := [each for each in moving if not _has_backups(each)]):
            return True
        links = [link for each in moving if _has_backups(each) for link in each.routes.spare_load]
        spare_load = _spare_load_of(moving)
        room = self._holding(given, crossing)
        found = self._detours(switch, unproven, room, ())
        if isinstance(found, Refusal) or any(each.without_bypasses for each in found):
            return False
        return self._are_roomy([*links, *(link for each in found for link in each.load)], room, spare_load)

    def _have_backups_room(self, moving: list[Posture], given: Charges) -> bool:
        """Say whether the links of their backups stay roomy if all turn to them at once.

        A light load can be too much only for a busy link. No more is held in `given` than at rest.
        """
        spare_loads = [each.routes.spare_load for each in moving if _has_backups(each)]
        if sum(_most_spare_mbps(each.routes) for each in moving) <= _light_mbps(self._situation.network):
            links = [link for load in spare_loads for link in load.keys() & self._busy_links]
        else:
            links = [link for load in spare_loads for link in load]
        return not links or self._are_roomy(links, given, _spare_load_of(moving))

    @cached_property
    def _busy_links(self) -> set[tuple[str, str]]:
        light_mbps = _light_mbps(self._situation.network)
        return {link for link, mbps in self._room.total.load.items() if mbps > light_mbps}

    def _holding(self, given: Charges, postures: list[Posture]) -> Charges:
        """Return a copy of `given`, in which these postures hold their room until they have left it."""
        room = Charges(dict(given.charges))
        for posture in postures:
            is_charged = any(posture.routes is each.routes for each in self._postures[posture.deployment])
            if not is_charged:
                room.add(posture.deployment, posture.routes)
        return room

    def _detours(self, switch: str, postures: list[Posture], room: Charges, stored: Step) -> Step | Refusal:
        """Keep the detours of a `stored` step that still fit, and then search for the others."""
        jobs = [draining(self._job(each.deployment, each.release, each.hosts), {switch}) for each in postures]
        pairs = sorted(zip(postures, jobs, strict=True), key=lambda pair: not self._usable(stored, pair[1]))
        most_entries = sum(max(each.release.placement.route_entries.values(), default=0) for each in postures)
        room.detoured, step = frozenset(each.deployment for each in postures), []
        for posture, bare_job in pairs:
            name, release = posture.deployment, posture.release
            old = posture.routes
            if not isinstance(old, Routing):
                old = self._routes_at_rest(name, release, posture.hosts)
            job = replace(bare_job, holders=old.holders)
            new = self._route(
                job, release, room, (*stored, *self._state.resting.get(name, ())) if stored else ()
            )
            # Its old routes may be on links that it has not reserved, and that a detour has just taken.
            if reasons := harm(old if is_overloaded(old) else replace(old, load={}), new):
                return Refusal(reasons)
            routes = self._with_entries(job, explicit_routes(release.chain, new), room, most_entries)
            if isinstance(routes, Refusal):
                return routes
            room.add(name, new)
            step.append(routes)
        return tuple(step)

    def _with_entries(
        self, job: RouteJob, routes: ExplicitRoutes, room: Charges, most_entries: int
    ) -> ExplicitRoutes | Refusal:
        """Count a detour's route entries on the switches that may be short. Bypasses avoid such switches.

        At rest each deployment holds one generation. The rest of what it has reserved can be borrowed, unless
        it needs the entries for new routes of its own, as does every deployment with even a backup on the
        draining switch.
        """
        fabric, free, renewed = self._situation.fabric, {}, []
        for name, charge in room.charges.items():
            if name not in room.detoured and not job.outage.draining.isdisjoint(charge.route_entries):
                renewed.append(charge.route_entries)
        for switch in {switch for route in routes.routes for switch in route.path}.union(*routes.load):
            held = room.total.route_entries.get(switch, 0) // GENERATIONS + room.detour_entries[switch]
            held += sum(entries.get(switch, 0) // GENERATIONS for entries in renewed)
            if (left := most_route_entries(fabric, switch) - held) < _AMPLE_ENTRIES * most_entries:
                free[switch] = left
        if not free:
            return routes
        routes = replace(routes, without_bypasses=frozenset(free))
        whole = replace(along(job, routes), with_backups=True).run(self._situation.network, room.charges)
        for switch, left in sorted(free.items()):
            if (count := len(whole.entries.get(switch, ()))) > left:
                message = f"A detour needs {count} route entries on {switch}, which has {max(0, left)} free."
                return Refusal((Reason("route_entries", message, count, left, subjects=(switch,)),))
            room.detour_entries[switch] += count
        return routes

    def _divides(self, switch: str) -> bool:
        """Say whether two neighbours of a switch have no path between them but through it."""
        network = self._situation.network
        beside = network.without(Outage(self._absent)).beside(switch)
        view = network.without(Outage(self._absent | {switch}))
        return len(set(map(view.island, beside))) > 1

    def _is_indispensable(self, switch: str, release: Release, hosts: HostRows) -> bool:
        """Say whether the planner would keep a switch for a release, even one whose flows are stranded."""
        if release not in self._only_uplinks:
            self._only_uplinks[release] = self._find_only_uplinks(release)
        return switch in self._only_uplinks[release] or (switch,) in hosts

    def _find_only_uplinks(self, release: Release) -> set[str]:
        fabric, only = self._situation.fabric, set[str]()
        for port in release.chain.service.ports:
            present = set(fabric.neighbours.get(port.endpoint, ())) - self._absent
            uplinks = {each for each in present if {port.endpoint, each} not in fabric.drained_links}
            if len(uplinks) == 1:
                only |= uplinks
        return only


def draining(job: RouteJob, switches: Collection[str]) -> RouteJob:
    """Return a job that also keeps off these switches. Judging harm needs no backups, which take longest."""
    hosts = tuple(tuple(host for host in row if host not in switches) for row in job.hosts)
    outage = replace(job.outage, draining=job.outage.draining.union(switches))
    return replace(job, hosts=hosts, outage=outage, pickups=(), with_backups=False, spare_sram=None)


def _spare_load_of(postures: list[Posture]) -> Load:
    spare_load: dict[tuple[str, str], float] = defaultdict(float)
    for link, mbps in (item for each in postures for item in each.routes.spare_load.items()):
        spare_load[link] += mbps
    return spare_load


@cached_while_alive
def _most_spare_mbps(routes: Placement | Routing) -> float:
    return max(routes.spare_load.values(), default=0.0)


@cached_while_alive
def _light_mbps(network: Network) -> float:
    """Return the load of which two leave any link roomy."""
    return ROOMY_SHARE * min(network.fabric.capacity_mbps.values(), default=0.0) / 2


def _has_backups(posture: Posture) -> bool:
    """Say whether all flows are known to have a way round any one switch, whatever room is on it."""
    routes = posture.routes
    if all(route.share for route in routes.routes) or (isinstance(routes, Routing) and routes.stranded):
        return False
    is_sound = all(warning.code in ("backup_capacity", SINGLE_FAILURE) for warning in routes.warnings)
    return is_sound and posture.release.chain.service.copies > 1


def carries_through(routes: Placement | Routing, switch: str) -> bool:
    """Say whether packets or register writes cross a switch while nothing fails."""
    return switch in _carriers(routes)


@cached_while_alive
def _carriers(routes: Placement | Routing) -> frozenset[str]:
    return frozenset[str]().union(*routes.load, *(route.path for route in routes.routes if route.share))
