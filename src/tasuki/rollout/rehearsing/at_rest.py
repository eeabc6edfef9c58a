"""The fabric on which a rehearsal runs: at rest, with every passing detour ended.

What crosses a switch depends on how far the other rollouts have come by then, so each deployment is taken in
every `Posture` that it may be in, and is charged the largest of their loads on each link.

Routes are taken from the stored schedule wherever they still fit, and are searched for only otherwise.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from tasuki.place import (
    TOLERANCE_MBPS,
    Load,
    Occupancy,
    Outage,
    Placement,
    Routing,
    is_overloaded,
)
from tasuki.rollout.model.deployment_records import Deployment, ExplicitRoutes, Release, Step
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import Derived, IndexedTable, derived_by, inverted
from tasuki.rollout.model.plans import plans_of
from tasuki.rollout.model.room import charge_for, largest_charge, wanted_by
from tasuki.rollout.model.state import NodeRecord
from tasuki.rollout.model.sums import others_of
from tasuki.rollout.routing.harms import NO_ROUTES, harm
from tasuki.rollout.routing.schedule import Schedule, along, explicit_routes, usable
from tasuki.rollout.view.backups import guarded_plans
from tasuki.rollout.view.route_jobs import RouteJob
from tasuki.rollout.view.situation import Situation

ROOMY_SHARE = 0.85
"""Where backups would fill no link beyond this share, a detour is sure to be found, and is not worked out."""


HostRows = tuple[tuple[str, ...], ...]


CopyIds = frozenset[tuple[str, str]]
"""Pairs of a switch and the id of a segment that it holds."""


class Posture(NamedTuple):
    """A deployment at rest: the release that it runs, on which copies, and along which routes.

    A posture that it is in only on the way to a release, while copies take turns, has that release as its
    `goal`.
    """

    deployment: str
    release: Release
    hosts: HostRows
    routes: Placement | Routing
    goal: Release | None = None


class Loading(NamedTuple):
    """The switches that lack a copy, and the copies that are held before and after they are all loaded."""

    lacking: list[str]
    before: CopyIds
    after: CopyIds

    def with_only(self, loaded: Collection[str]) -> CopyIds:
        """Return the copies that are held once some of those switches are loaded."""
        kept = {copy for copy in self.before if copy[0] not in loaded}
        return frozenset(kept.union(copy for copy in self.after if copy[0] in loaded))


@dataclass(slots=True)
class Charges:
    """What each deployment holds. A drain works on a copy, and adds each detour as it is found."""

    charges: dict[str, Occupancy]
    detour_entries: Counter[str] = field(default_factory=Counter)
    detoured: frozenset[str] = frozenset()
    _total: Occupancy | None = None

    @property
    def total(self) -> Occupancy:
        self._total = self._total or others_of(self.charges, None)
        return self._total

    def replacing(self, deployment: str, charge: Occupancy) -> "Charges":
        return Charges(self.charges | {deployment: charge})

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


class FabricAtRest:
    """A fabric at rest and without its `absent` switches, with the postures of all deployments."""

    def __init__(self, situation: Situation, absent: frozenset[str]) -> None:
        self._situation = situation
        self._state = state = situation.state
        self._absent = absent
        self._newest = state.newest_generations()
        self._routed: dict[tuple[int, HostRows], Routing] = {}
        self._steps: dict[str, tuple[Step, ...]] = defaultdict(tuple)
        self._postures: dict[str, list[Posture]] = defaultdict(list)
        self._owners: dict[int, str] = {}
        self._off_their_placement: set[str] = set()
        self._unmovable: frozenset[str] = frozenset()
        """The nodes of routes that must stay until a flip, since no new ones may use their drained link."""
        self._guarded = guarded_plans(plans_of(state)).keys()
        self._only_uplinks: dict[Release, set[str]] = {}
        self._ordered_copies = _ordered_copies(state.nodes)
        self._releases_by_switch = _releases_by_switch(state.releases)
        self._room = Charges({each.id: self._reserved_by(each) for each in state.deployments.values()})

        # Deployments that have a route already come first, then the rollouts by their age.
        deployments = state.deployments.values()
        for deployment in deployments:
            if serving := state.release(deployment.serving):
                self._add_posture(deployment.id, serving, self._hosts_at_rest(deployment.id, serving))
        waiting = [(each, release) for each in deployments for release in state.releases_of(each)]
        on_their_way = {coming.serial for _, coming in unfinished(situation)}
        for deployment, coming in sorted(waiting, key=lambda each: age_of(each[1])):
            self._add_posture(deployment.id, coming, self._hosts_at_rest(deployment.id, coming))
            if coming.serial in on_their_way:
                for release, hosts in self._hosts_on_the_way(deployment, coming):
                    self._add_posture(deployment.id, release, hosts, goal=coming)

    def healed_routes(self, deployment: str, release: Release) -> Routing:
        return self._routes_at_rest(deployment, release, self._hosts_at_rest(deployment, release))

    def schedule(self) -> Schedule:
        """Return the routes of all that has been rehearsed, unless no search could go wrong."""
        resting: dict[str, tuple[ExplicitRoutes, ...]] = defaultdict(tuple)
        is_tight = bool(self._steps)
        for name, postures in self._postures.items():
            for posture in postures:
                if isinstance(posture.routes, Routing) and not harm(NO_ROUTES, posture.routes):
                    resting[name] += (explicit_routes(posture.release.chain, posture.routes),)
                    is_tight = is_tight or not self._are_roomy(posture.routes.load, self._room, {})
        return Schedule(dict(self._steps), dict(resting)) if is_tight else Schedule()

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

    def _add_posture(self, name: str, release: Release, hosts: HostRows, goal: Release | None = None) -> None:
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
            elif routes.stranded and (kept := self._kept_on_a_drained_link(name, release, routes)):
                routes = kept
                self._unmovable |= kept.lasting
            self._room.add(name, routes)
            self._off_their_placement.add(name)
        self._owners[release.serial] = name
        self._postures[name].append(Posture(name, release, hosts, routes, goal))

    def _kept_on_a_drained_link(self, name: str, serving: Release, way_round: Routing) -> Routing | None:
        """Return the routes in use, if they stay until a flip because the way round a link would do harm."""
        newest = self._newest.get(name)
        if newest is None or newest.release != serving.serial or not self._uses_a_drained_link(serving):
            return None
        is_kept = newest.routing.lasting.isdisjoint(self._absent) and harm(newest.routing, way_round)
        return newest.routing if is_kept else None

    def _hosts_on_the_way(
        self, deployment: Deployment, coming: Release
    ) -> Iterator[tuple[Release, HostRows]]:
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
    ) -> tuple[Release | None, Loading]:
        serving = self._state.release(deployment.serving)
        held = self._held(serving) if serving else frozenset()
        # What is loaded of a paused release goes whenever its switch is next reprogrammed.
        if coming is self._state.next_release(deployment):
            held |= self._held(coming)
        return serving, self._loading(serving, coming, held)

    def _loading(self, serving: Release | None, coming: Release, held: CopyIds) -> Loading:
        wanted = frozenset((switch, segment.id) for switch, segment in wanted_by(serving, coming))
        new = coming.copy_ids & wanted
        lacking = sorted({switch for switch, _ in new - held} - self._absent)
        return Loading(lacking, held, Loading(lacking, held, wanted).with_only(lacking))

    def _are_roomy(self, links: Collection[tuple[str, str]], room: Charges, more: Load) -> bool:
        """Say whether some links have ample room, even with `more` load on them."""
        capacity_mbps, taken = self._situation.fabric.capacity_mbps, room.total.load
        for link in links:
            if taken.get(link, 0.0) + more.get(link, 0.0) > ROOMY_SHARE * capacity_mbps.get(link, 0.0):
                return False
        return True

    def _held(self, release: Release) -> CopyIds:
        """Return the copies of a release that their switches have been ordered to load."""
        return frozenset(filter(self._ordered_copies.__contains__, release.copy_ids))

    def _hosts(self, release: Release, held: CopyIds | None) -> HostRows:
        """Return each segment's usable copies: the `held` copies, or else all that can be loaded."""
        if self._absent.isdisjoint(release.switches) and (held is None or release.copy_ids <= held):
            return release.hosts
        rows = []
        for segment, switches in zip(release.chain.segments, release.hosts, strict=True):
            present = (switch for switch in switches if switch not in self._absent)
            rows.append(tuple(switch for switch in present if held is None or (switch, segment.id) in held))
        return tuple(rows)

    def _hosts_at_rest(self, deployment: str, release: Release) -> HostRows:
        """Return a release's hosts at rest.

        A stuck deployment gets no more copies, unless it is yet to start again on the copies that it had.
        """
        known = self._state.deployments[deployment]
        is_stuck = known.stuck and not known.lacks_routes
        return self._hosts(release, self._held(release) if is_stuck else None)

    def _is_as_placed(self, release: Release, hosts: HostRows) -> bool:
        is_whole = hosts == release.hosts and release.placement.route_entries.keys().isdisjoint(self._absent)
        return is_whole and not self._uses_a_drained_link(release)

    def _uses_a_drained_link(self, release: Release) -> bool:
        drained = self._situation.fabric.drained_links
        return bool(drained) and not drained.isdisjoint(
            map(frozenset, release.placement.links(release.chain))
        )

    def _is_at_rest(self, generation: Generation) -> bool:
        return generation.missing <= self._absent and generation.routing.lasting.isdisjoint(self._absent)

    def _routes_at_rest(self, deployment: str, release: Release, hosts: HostRows) -> Routing:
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

    def _job(self, deployment: str, release: Release, hosts: HostRows) -> RouteJob:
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
        self, job: RouteJob, release: Release, room: Charges, known: Sequence[ExplicitRoutes]
    ) -> Routing:
        """Lay the first of the `known` routes that can be used and that fits, or else search."""
        for routes in self._usable(known, job):
            if room.has_room_for(job.deployment, routes.load, self._situation.fabric.capacity_mbps):
                routing = self._lay(job, release, room, routes)
                if not routing.stranded:
                    return routing
        return self._lay(job, release, room, None)

    def _lay(self, job: RouteJob, release: Release, room: Charges, routes: ExplicitRoutes | None) -> Routing:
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


def age_of(release: Release) -> tuple[bool, int]:
    """Order releases, the oldest first. Candidates count downwards from -1, and are later than any stored."""
    return release.serial < 0, abs(release.serial)
