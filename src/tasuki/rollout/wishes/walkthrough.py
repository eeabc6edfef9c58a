"""Walks one rollout after another through a fabric at rest, and notes the routes that it takes on the way.

A rollout loads its early copies, flips, and loads its late ones. To load a switch, all that crosses it must
have a detour. What crosses it depends on how far the other rollouts have come by then, so each deployment is
taken in every `_Posture` that it may be in, and is charged the largest of their loads on each link.

Routes are taken from the stored schedule wherever they still fit, and are searched for only otherwise.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from tasuki.fabric import Reason, Refusal
from tasuki.place import (
    GENERATIONS,
    SINGLE_FAILURE,
    TOLERANCE_MBPS,
    Load,
    Occupancy,
    Outage,
    Placement,
    Routing,
    is_overloaded,
    most_route_entries,
)
from tasuki.rollout.model.deployment_records import Deployment, ExplicitRoutes, Release, Step
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import Derived, IndexedTable, cached_while_alive, derived_by, inverted
from tasuki.rollout.model.room import charge_for, largest_charge, wanted_by
from tasuki.rollout.model.state import NodeRecord
from tasuki.rollout.model.sums import others_of
from tasuki.rollout.routing.harms import NO_ROUTES, harm, newly_stranded
from tasuki.rollout.routing.schedule import Schedule, along, explicit_routes, usable
from tasuki.rollout.view.giving_up import said_off
from tasuki.rollout.view.route_jobs import RouteJob
from tasuki.rollout.view.situation import Situation

_ROOMY_SHARE = 0.85
"""Where backups would fill no link beyond this share, a detour is sure to be found, and is not worked out."""

_AMPLE_ENTRIES = 4
"""Entries are not counted on a switch with room for this many times the movers' largest use on any switch."""

_Hosts = tuple[tuple[str, ...], ...]
_Copies = frozenset[tuple[str, str]]
"""Pairs of a switch and the id of a segment that it holds."""


@dataclass(frozen=True, slots=True)
class Obstacle(Refusal):
    """Why a rollout could not finish, and the `switches` that another placement should leave alone."""

    switches: frozenset[str] = frozenset()
    is_at_flip: bool = False


class _Posture(NamedTuple):
    """A deployment at rest: the release that it runs, on which copies, and along which routes.

    A posture that it is in only on the way to a release, while copies take turns, has that release as its
    `goal`.
    """

    deployment: str
    release: Release
    hosts: _Hosts
    routes: Placement | Routing
    goal: Release | None = None


class _Loading(NamedTuple):
    """The switches that lack a copy, and the copies that are held before and after they are all loaded."""

    lacking: list[str]
    before: _Copies
    after: _Copies

    def with_only(self, loaded: Collection[str]) -> _Copies:
        """Return the copies that are held once some of those switches are loaded."""
        kept = {copy for copy in self.before if copy[0] not in loaded}
        return frozenset(kept.union(copy for copy in self.after if copy[0] in loaded))


@dataclass(slots=True)
class _Bookings:
    """What each deployment holds. A drain works on a copy, and adds each detour as it is found."""

    charges: dict[str, Occupancy]
    detour_entries: Counter[str] = field(default_factory=Counter)
    detoured: frozenset[str] = frozenset()
    _total: Occupancy | None = None

    @property
    def total(self) -> Occupancy:
        self._total = self._total or others_of(self.charges, None)
        return self._total

    def replacing(self, deployment: str, charge: Occupancy) -> "_Bookings":
        return _Bookings(self.charges | {deployment: charge})

    def add(self, deployment: str, routes: Placement | Routing) -> None:
        charge = self.charges[deployment]
        self.charges[deployment] = largest_charge([charge, routes], charge.route_entries)
        self._total = None

    def has_room_for(self, deployment: str, load: Load, capacity_mbps: Load) -> bool:
        own = self.charges[deployment].load
        for link, mbps in load.items():
            others_mbps = self.total.load.get(link, 0.0) - own.get(link, 0.0)
            if others_mbps + mbps > capacity_mbps[link] + TOLERANCE_MBPS:
                return False
        return True


def _update_copies(
    copies: IndexedTable[tuple[str, str], bool], switch: str, old: NodeRecord | None, new: NodeRecord | None
) -> None:
    before, after = (node.segments if node else frozenset() for node in (old, new))
    for segment in before ^ after:
        copies.put((switch, segment), segment in after or None)


_ordered_copies: Derived[str, NodeRecord, tuple[str, str], bool] = derived_by(_update_copies)
"""Derives from the nodes the switch and the segment's id of each copy that has been ordered to load."""


@inverted
def _releases_by_switch(release: Release) -> Mapping[str, bool]:
    return dict.fromkeys((*release.placement.route_entries, *release.switches), True)


def unfinished(situation: Situation) -> Iterator[tuple[Deployment, Release]]:
    """Yield each release that has yet to take over or to get all its copies, and is expected to."""
    state = situation.state
    drained = state.under_maintenance().intersection(state.nodes.out_of_service)
    ordered = _ordered_copies(state.nodes).keys()
    for deployment in state.deployments.values():
        if state.is_held(deployment):
            yield deployment, state.target(deployment)
        coming = state.next_release(deployment)
        if coming is None:
            continue
        # A deployment that cannot leave the switches under maintenance does not hold their drain up.
        is_in_the_way = deployment.is_stuck_on(coming) and not coming.switches.isdisjoint(state.requested())
        if is_in_the_way and not state.awaits_flip(deployment):
            continue
        lacks_a_copy = not ordered >= coming.copy_ids and any(
            copy not in ordered and copy[0] not in drained for copy in coming.copy_ids
        )
        if coming.serial != deployment.serving or lacks_a_copy:
            yield deployment, coming


class Walkthrough:
    """A fabric at rest and without its `absent` switches, on which any of its rollouts can be tried."""

    def __init__(self, situation: Situation, absent: frozenset[str]) -> None:
        self._situation = situation
        self._state = state = situation.state
        self._absent = absent
        self._newest = state.newest_generations()
        self._routed: dict[tuple[int, _Hosts], Routing] = {}
        self._steps: dict[str, tuple[Step, ...]] = defaultdict(tuple)
        self._postures: dict[str, list[_Posture]] = defaultdict(list)
        self._owners: dict[int, str] = {}
        self._off_their_placement: set[str] = set()
        self._only_uplinks: dict[Release, set[str]] = {}
        self._ordered_copies = _ordered_copies(state.nodes)
        self._releases_by_switch = _releases_by_switch(state.releases)
        self._room = _Bookings({each.id: self._reserved_by(each) for each in state.deployments.values()})

        # Deployments that have a route already come first, then the rollouts by their age.
        deployments = state.deployments.values()
        for deployment in deployments:
            if serving := state.release(deployment.serving):
                self._add_posture(deployment.id, serving, self._hosts_at_rest(deployment.id, serving))
        waiting = [(each, release) for each in deployments for release in state.releases_of(each)]
        on_their_way = {coming.serial for _, coming in unfinished(situation)}
        for deployment, coming in sorted(waiting, key=lambda each: _age(each[1])):
            self._add_posture(deployment.id, coming, self._hosts_at_rest(deployment.id, coming))
            if coming.serial in on_their_way:
                for release, hosts in self._hosts_on_the_way(deployment, coming):
                    self._add_posture(deployment.id, release, hosts, goal=coming)

    def healed_routes(self, deployment: str, release: Release) -> Routing:
        return self._routes_at_rest(deployment, release, self._hosts_at_rest(deployment, release))

    def harm_of_draining(self, switch: str) -> tuple[Reason, ...]:
        """Say why the releases that serve could not all go round a switch for a moment."""
        serving = []
        for name, postures in self._postures.items():
            if self._state.deployments[name].serving is not None:
                serving += postures[:1]
        return self._drain(switch, serving, self._room)

    def schedule(self) -> Schedule:
        """Return the routes of all that has been walked through, unless no search could go wrong."""
        resting: dict[str, tuple[ExplicitRoutes, ...]] = defaultdict(tuple)
        is_tight = bool(self._steps)
        for name, postures in self._postures.items():
            for posture in postures:
                if isinstance(posture.routes, Routing) and not harm(NO_ROUTES, posture.routes):
                    resting[name] += (explicit_routes(posture.release.chain, posture.routes),)
                    is_tight = is_tight or not self._are_roomy(posture.routes.load, self._room, {})
        return Schedule(dict(self._steps), dict(resting)) if is_tight else Schedule()

    # Postures

    def _reserved_by(self, deployment: Deployment, *, idle: Release | None = None) -> Occupancy:
        """Return what a deployment holds at rest, but for a release that has no traffic yet, or any more."""
        releases = self._state.releases_of(deployment)
        parts: list[Release | Generation] = [release for release in releases if release is not idle]
        newest = self._newest.get(deployment.id)
        if newest and self._is_at_rest(newest) and not (idle and newest.release == idle.serial):
            parts.append(newest)
        rested_on = [each.routes for each in self._postures[deployment.id] if each.release is not idle]
        reserved = charge_for(*parts)
        return largest_charge([reserved, *rested_on], reserved.route_entries) if idle else reserved

    def _add_posture(self, name: str, release: Release, hosts: _Hosts, goal: Release | None = None) -> None:
        for known in self._postures[name]:
            if known.hosts == hosts and (known.release is release or known.release.placed == release.placed):
                return
        routes: Placement | Routing = release.placement
        if not self._is_as_placed(release, hosts):
            routes = self._routes_at_rest(name, release, hosts)
            if is_overloaded(routes):  # The planner will never lay these routes.
                if goal or release.serial != self._state.deployments[name].serving:
                    return
                routes = self._kept_on_a_drained_link(name, release, routes) or routes
            self._room.add(name, routes)
            self._off_their_placement.add(name)
        self._owners[release.serial] = name
        self._postures[name].append(_Posture(name, release, hosts, routes, goal))

    def _kept_on_a_drained_link(self, name: str, serving: Release, way_round: Routing) -> Routing | None:
        """Return the routes in use, if they stay until a flip because the way round a link would do harm."""
        newest = self._newest.get(name)
        if newest is None or newest.release != serving.serial or not self._uses_a_drained_link(serving):
            return None
        is_kept = newest.routing.lasting.isdisjoint(self._absent) and harm(newest.routing, way_round)
        return newest.routing if is_kept else None

    def _hosts_on_the_way(self, deployment: Deployment, coming: Release) -> Iterator[tuple[Release, _Hosts]]:
        """Yield the fewest copies that a rollout rests on before its flip, and then after it."""
        serving, early = self._loading_before_the_flip(deployment, coming)
        if serving and serving is not coming and early.lacking:
            # The flip follows the last load at once, so with just one to go it never rests on fewer copies.
            held = early.after if len(early.lacking) > 1 else early.before
            if all(hosts := self._hosts(serving, held)):
                yield serving, hosts
        if all(hosts := self._hosts(coming, early.before if serving is coming else early.after)):
            yield coming, hosts

    def _loading_before_the_flip(
        self, deployment: Deployment, coming: Release
    ) -> tuple[Release | None, _Loading]:
        serving = self._state.release(deployment.serving)
        held = self._held(serving) if serving else frozenset()
        # What is loaded of a paused release goes whenever its switch is next reprogrammed.
        if coming is self._state.next_release(deployment):
            held |= self._held(coming)
        return serving, self._loading(serving, coming, held)

    def _loading(self, serving: Release | None, coming: Release, held: _Copies) -> _Loading:
        wanted = frozenset((switch, segment.id) for switch, segment in wanted_by(serving, coming))
        new = coming.copy_ids & wanted
        lacking = sorted({switch for switch, _ in new - held} - self._absent)
        return _Loading(lacking, held, _Loading(lacking, held, wanted).with_only(lacking))

    # A rollout

    def roll_out(self, deployment: Deployment, coming: Release) -> Iterator[Obstacle]:
        """Load the early copies, flip, and load the late ones. Yield each obstacle, and go on past it."""
        name, room = deployment.id, self._room
        serving, early = self._loading_before_the_flip(deployment, coming)
        held = early.before
        if serving is not coming:
            # Nothing is lent while switches are drained, since detours round drained switches do not end.
            lending = (
                room if self._absent else room.replacing(name, self._reserved_by(deployment, idle=coming))
            )
            if obstacle := self._load_early(name, serving, coming, early, lending):
                yield obstacle
            held = early.after
            if obstacle := self._flip(name, serving, coming, held):
                yield obstacle
            if serving:
                room = room.replacing(name, self._reserved_by(deployment, idle=serving))
        if obstacle := self._load_late(name, coming, self._loading(coming, coming, held), room):
            yield obstacle

    def has_only_the_flip_left(self, deployment: Deployment, coming: Release) -> bool:
        """Say whether nothing can stop a rollout any more: its copies are ordered, and its routes whole."""
        state, serving = self._state, self._state.release(deployment.serving)
        if coming is not state.next_release(deployment):
            return False
        if not all(segment.id in state.node(copy.switch).segments for segment, copy in coming.copies()):
            return False
        is_whole = self._absent.isdisjoint(coming.switches.union(coming.placement.route_entries))
        return is_whole and not (serving and self._are_divided(serving, coming))

    def _load_early(
        self, name: str, serving: Release | None, coming: Release, loading: _Loading, room: _Bookings
    ) -> Obstacle | None:
        """The planner may take them in any order, so each must be able to go last, on the fewest copies."""
        blocked = {}
        for switch in loading.lacking:
            own = []
            if serving:
                hosts = self._hosts(serving, loading.with_only(set(loading.lacking) - {switch}))
                own = [self._posture_on(name, serving, hosts)]
            reasons = self._cut_off_by_evictions(own[0], loading) if own else ()
            if reasons := reasons or self._drain(switch, [*own, *self._others(name, coming, switch)], room):
                blocked[switch] = reasons
        return _obstacle_of(blocked)

    def _cut_off_by_evictions(self, posture: _Posture, loading: _Loading) -> tuple[Reason, ...]:
        """List the flows that a posture strands, since the copies that it has left are behind a drain."""
        if not isinstance(posture.routes, Routing) or not posture.routes.stranded:
            return ()
        name, release = posture.deployment, posture.release
        return newly_stranded(
            self._routes_at_rest(name, release, self._hosts(release, loading.before)), posture.routes
        )

    def _load_late(self, name: str, coming: Release, loading: _Loading, room: _Bookings) -> Obstacle | None:
        """Find any order that works. Each load adds copies, so none can spoil another's step."""
        waiting, loaded = loading.lacking, set[str]()
        blocked: dict[str, tuple[Reason, ...]] = {}
        while waiting:
            blocked = {}
            for switch in waiting:
                own = self._posture_on(name, coming, self._hosts(coming, loading.with_only(loaded)))
                if reasons := self._drain(switch, [own, *self._others(name, coming, switch)], room):
                    blocked[switch] = reasons
                else:
                    loaded.add(switch)
            waiting = list(blocked) if len(blocked) < len(waiting) else []
        return _obstacle_of(blocked)

    def _posture_on(self, name: str, release: Release, hosts: _Hosts) -> _Posture:
        """Return how a release rests while it has these copies. It may do without some of them.

        It may not do without copies if that would strand flows, since no drain would then seem to do it any
        harm.
        """
        for posture in self._postures[name]:
            if isinstance(posture.routes, Routing) and posture.routes.stranded and posture.hosts != hosts:
                continue
            is_of_it = posture.release is release or posture.release.placed == release.placed
            if is_of_it and all(a and set(a) <= set(b) for a, b in zip(posture.hosts, hosts, strict=True)):
                return posture._replace(release=release, hosts=hosts)
        return _Posture(name, release, hosts, self._routes_at_rest(name, release, hosts))

    def _others(self, name: str, coming: Release, switch: str) -> list[_Posture]:
        """List the postures of other deployments that may cross a switch.

        An earlier rollout ends its turns first.
        """
        serials = self._owners.keys() & self._releases_by_switch.get(switch, {}).keys()
        near = self._off_their_placement.union(map(self._owners.__getitem__, serials)) - {name}
        postures = (posture for other in sorted(near) for posture in self._postures[other])
        return [each for each in postures if each.goal is None or _age(each.goal) > _age(coming)]

    def _flip(self, name: str, serving: Release | None, coming: Release, held: _Copies) -> Obstacle | None:
        hosts = self._hosts(coming, held)
        if self._is_as_placed(coming, hosts) and not (serving and self._are_divided(serving, coming)):
            return None  # The gate has reserved room for just these routes.
        old = self._routes_at_rest(name, serving, self._hosts(serving, held)) if serving else NO_ROUTES
        # They are laid again, to see that the registers can be handed over.
        job = replace(self._job(name, coming, hosts), holders=old.holders)
        resting = self._routes_at_rest(name, coming, hosts)
        routes = explicit_routes(coming.chain, resting)
        reasons = harm(
            old, coming.excusing(self._lay(job, coming, self._room, routes), self._lost_racks(coming))
        )
        if not reasons and all(hosts):
            room, most_entries = _Bookings(self._room.charges), max(coming.placement.route_entries.values())
            counted = self._with_entries(job, routes, room, most_entries)
            reasons = counted.reasons if isinstance(counted, Refusal) else ()
        if not reasons and not all(hosts):
            reasons = (Reason("copies", "All copies of a segment are on switches under maintenance."),)
        if not reasons:
            return None
        blamed = {switch for switch, _ in coming.copy_ids - held} | self._beyond_the_cells(old, coming)
        message = f"Traffic could not flip to the new version. {reasons[0].message}"
        return Obstacle(
            (replace(reasons[0], message=message, proven=False),), frozenset(blamed), is_at_flip=True
        )

    def _beyond_the_cells(self, old: Routing, coming: Release) -> set[str]:
        """Return a release's switches that no path joins to any register owner on the `old` routes."""
        view = self._situation.network.without(Outage(self._absent))
        islands = {view.island(holders[0]) for holders in old.holders.values() if holders}
        return {
            each for each in coming.switches - self._absent if islands and view.island(each) not in islands
        }

    def _lost_racks(self, release: Release) -> frozenset[str]:
        """Return a release's racks whose switches have all failed or are said to be off.

        Nothing serves such racks.
        """
        state, racks = self._situation.state, self._situation.fabric.endpoints
        lost = (self._absent - state.requested()) | said_off(state)
        names = {port.endpoint for port in release.chain.service.ports} & racks.keys()
        return frozenset(name for name in names if lost.issuperset(racks[name].switches))

    def _are_divided(self, serving: Release, coming: Release) -> bool:
        """Say whether no path joins some of two releases' copies, so that registers might not cross."""
        view = self._situation.network.without(Outage(self._absent))
        return (
            len({view.island(switch) for switch in (serving.switches | coming.switches) - self._absent}) > 1
        )

    # A drain

    def _drain(self, switch: str, postures: list[_Posture], room: _Bookings) -> tuple[Reason, ...]:
        """Route everyone around a switch and note that as a step, or else say what harm it does."""
        crossing = []
        for posture in sorted(postures, key=lambda each: each.deployment):
            release = posture.release
            is_on_it = switch in release.placement.route_entries or switch in release.switches
            if is_on_it or isinstance(posture.routes, Routing):
                if self._is_indispensable(switch, release, posture.hosts):
                    return (Reason("no_path", "It has a segment's last copy, or is a rack's last switch."),)
                crossing.append(posture)
        moving = [each for each in crossing if carries_through(each.routes, switch)]

        # Some deployments' backups prove nothing, if other deployments' detours may take their room.
        spare_load: dict[tuple[str, str], float] = defaultdict(float)
        for link, mbps in (item for each in moving for item in each.routes.spare_load.items()):
            spare_load[link] += mbps
        backups_suffice = all(
            _has_backups(each) and self._are_roomy(each.routes.spare_load, room, spare_load)
            for each in moving
        )
        to_route = [] if backups_suffice else moving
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

    def _holding(self, given: _Bookings, postures: list[_Posture]) -> _Bookings:
        """Return a copy of `given`, in which these postures hold their room until they have left it."""
        room = _Bookings(dict(given.charges))
        for posture in postures:
            is_charged = any(posture.routes is each.routes for each in self._postures[posture.deployment])
            if not is_charged:
                room.add(posture.deployment, posture.routes)
        return room

    def _detours(
        self, switch: str, postures: list[_Posture], room: _Bookings, stored: Step
    ) -> Step | Refusal:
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
        self, job: RouteJob, routes: ExplicitRoutes, room: _Bookings, most_entries: int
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

    def _is_indispensable(self, switch: str, release: Release, hosts: _Hosts) -> bool:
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

    def _are_roomy(self, links: Collection[tuple[str, str]], room: _Bookings, more: Load) -> bool:
        """Say whether some links have ample room, even with `more` load on them."""
        capacity_mbps, taken = self._situation.fabric.capacity_mbps, room.total.load
        for link in links:
            if taken.get(link, 0.0) + more.get(link, 0.0) > _ROOMY_SHARE * capacity_mbps.get(link, 0.0):
                return False
        return True

    # Copies and routes at rest

    def _held(self, release: Release) -> _Copies:
        """Return the copies of a release that their switches have been ordered to load."""
        return frozenset(filter(self._ordered_copies.__contains__, release.copy_ids))

    def _hosts(self, release: Release, held: _Copies | None) -> _Hosts:
        """Return each segment's usable copies: the `held` copies, or else all that can be loaded."""
        if self._absent.isdisjoint(release.switches) and (held is None or release.copy_ids <= held):
            return release.hosts
        rows = []
        for segment, switches in zip(release.chain.segments, release.hosts, strict=True):
            present = (switch for switch in switches if switch not in self._absent)
            rows.append(tuple(switch for switch in present if held is None or (switch, segment.id) in held))
        return tuple(rows)

    def _hosts_at_rest(self, deployment: str, release: Release) -> _Hosts:
        """Return a release's hosts at rest.

        A stuck deployment gets no more copies, unless it is yet to start again on the copies that it had.
        """
        known = self._state.deployments[deployment]
        is_stuck = known.stuck and not known.lacks_routes
        return self._hosts(release, self._held(release) if is_stuck else None)

    def _is_as_placed(self, release: Release, hosts: _Hosts) -> bool:
        is_whole = hosts == release.hosts and release.placement.route_entries.keys().isdisjoint(self._absent)
        return is_whole and not self._uses_a_drained_link(release)

    def _uses_a_drained_link(self, release: Release) -> bool:
        drained = self._situation.fabric.drained_links
        return bool(drained) and not drained.isdisjoint(
            map(frozenset, release.placement.links(release.chain))
        )

    def _is_at_rest(self, generation: Generation) -> bool:
        return generation.missing <= self._absent and generation.routing.lasting.isdisjoint(self._absent)

    def _routes_at_rest(self, deployment: str, release: Release, hosts: _Hosts) -> Routing:
        """Return a release's routes on these copies. The routes in use will do, if they are to last."""
        newest = self._newest.get(deployment)
        is_in_use = newest is not None and (newest.release, newest.hosts) == (release.serial, hosts)
        if newest and is_in_use and self._is_at_rest(newest) and not self._uses_a_drained_link(release):
            return newest.routing
        if (release.serial, hosts) not in self._routed:
            job = self._job(deployment, release, hosts)
            known = () if self._is_as_placed(release, hosts) else self._state.resting.get(deployment, ())
            routing = self._route(job, release, self._room, known)
            if harm(NO_ROUTES, routing) and newest and newest.release == release.serial:
                # A search may miss what a passing detour has found.
                in_use = explicit_routes(release.chain, newest.routing)
                routing = self._route(job, release, self._room, (in_use,))
            self._routed[release.serial, hosts] = routing
        return self._routed[release.serial, hosts]

    def _job(self, deployment: str, release: Release, hosts: _Hosts) -> RouteJob:
        return RouteJob(
            deployment,
            release.chain,
            hosts,
            release.routes_without(self._absent),
            Outage(self._absent),
            holders={},
            with_backups=False,
            reserved=release.reserved_for_passes,
            side_paths=release.placement.side_paths,
        )

    def _usable(self, known: Sequence[ExplicitRoutes], job: RouteJob) -> list[ExplicitRoutes]:
        return usable(known, job, self._situation.fabric)

    def _route(
        self, job: RouteJob, release: Release, room: _Bookings, known: Sequence[ExplicitRoutes]
    ) -> Routing:
        """Lay the first of the `known` routes that can be used and that fits, or else search."""
        for routes in self._usable(known, job):
            if room.has_room_for(job.deployment, routes.load, self._situation.fabric.capacity_mbps):
                routing = self._lay(job, release, room, routes)
                if not routing.stranded:
                    return routing
        return self._lay(job, release, room, None)

    def _lay(
        self, job: RouteJob, release: Release, room: _Bookings, routes: ExplicitRoutes | None
    ) -> Routing:
        """Run a job, along explicit routes if there are any.

        Every edit rehearses all unfinished rollouts again. So results are kept while they fit.
        """
        remembered, fabric = self._situation.memory.detours, self._situation.fabric
        key = release, job.hosts, job.outage, tuple(job.holders.items())
        routing = remembered.get(key)
        if routing and routes and explicit_routes(release.chain, routing).routes != routes.routes:
            routing = None
        if routing and room.has_room_for(job.deployment, routing.load, fabric.capacity_mbps):
            return routing
        # A release that cannot be routed at all obstructs no other here.
        routing = NO_ROUTES
        with self._situation.containing_faults(job.deployment):
            routing = (along(job, routes) if routes else job).run(self._situation.network, room.charges)
            if not is_overloaded(routing):
                remembered[key] = routing
        return routing


def draining(job: RouteJob, switches: Collection[str]) -> RouteJob:
    """Return a job that also keeps off these switches. Judging harm needs no backups, which take longest."""
    hosts = tuple(tuple(host for host in row if host not in switches) for row in job.hosts)
    outage = replace(job.outage, draining=job.outage.draining.union(switches))
    return replace(job, hosts=hosts, outage=outage, pickups=(), with_backups=False, spare_sram=None)


def _age(release: Release) -> tuple[bool, int]:
    """Order releases, the oldest first. Candidates count downwards from -1, and are later than any stored."""
    return release.serial < 0, abs(release.serial)


def _has_backups(posture: _Posture) -> bool:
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


def _obstacle_of(blocked: dict[str, tuple[Reason, ...]]) -> Obstacle | None:
    reasons = tuple(_undrainable(switch, why[0]) for switch, why in blocked.items())
    return Obstacle(reasons, frozenset(blocked)) if blocked else None


def _undrainable(switch: str, why: Reason) -> Reason:
    """Explain a drain that would do harm, without naming whom it would harm: that may be another tenant."""
    if why.code in ("link_capacity", "route_entries"):
        message = f"{switch} would have to be reprogrammed, and its traffic has no detour. {why.message}"
        return replace(why, message=message, subjects=(switch, *why.subjects))
    message = f"{switch} would have to be reprogrammed, and some of its traffic has no other path."
    return Reason("no_path", message, subjects=(switch,), remedy="Add a link or a switch beside it.")
