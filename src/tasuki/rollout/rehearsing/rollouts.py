"""Rehearses one rollout after another on a fabric at rest, and notes the routes that it takes on the way.

A rollout loads its early copies, flips, and loads its late ones. To load a switch, all that crosses it must
have a detour, which `drains.py` finds.
"""

from collections.abc import Iterator
from dataclasses import replace

from tasuki.fabric import Reason, Refusal
from tasuki.place import (
    Outage,
    Routing,
)
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.rehearsing.at_rest import Charges, CopyIds, HostRows, Loading, Posture, age_of
from tasuki.rollout.rehearsing.drains import DrainRehearsal
from tasuki.rollout.routing.harms import NO_ROUTES, harm, newly_stranded
from tasuki.rollout.routing.schedule import explicit_routes
from tasuki.rollout.view.giving_up import said_off


class Rehearsal(DrainRehearsal):
    """A fabric at rest and without its `absent` switches, on which any rollout can be rehearsed."""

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
        self, name: str, serving: Release | None, coming: Release, loading: Loading, room: Charges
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

    def _cut_off_by_evictions(self, posture: Posture, loading: Loading) -> tuple[Reason, ...]:
        """List the flows that a posture strands, since the copies that it has left are behind a drain."""
        if not isinstance(posture.routes, Routing) or not posture.routes.stranded:
            return ()
        name, release = posture.deployment, posture.release
        return newly_stranded(
            self._routes_at_rest(name, release, self._hosts(release, loading.before)), posture.routes
        )

    def _load_late(self, name: str, coming: Release, loading: Loading, room: Charges) -> Obstacle | None:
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

    def _posture_on(self, name: str, release: Release, hosts: HostRows) -> Posture:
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
        return Posture(name, release, hosts, self._routes_at_rest(name, release, hosts))

    def _others(self, name: str, coming: Release, switch: str) -> list[Posture]:
        """List the postures of other deployments that may cross a switch, or need it as a backup.

        An earlier rollout ends its turns first.
        """
        serials = self._owners.keys() & self._releases_by_switch.get(switch, {}).keys()
        near = self._off_their_placement.union(map(self._owners.__getitem__, serials), self._guarded) - {name}
        postures = (posture for other in sorted(near) for posture in self._postures[other])
        return [each for each in postures if each.goal is None or age_of(each.goal) > age_of(coming)]

    def _flip(self, name: str, serving: Release | None, coming: Release, held: CopyIds) -> Obstacle | None:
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
            room, most_entries = Charges(self._room.charges), max(coming.placement.route_entries.values())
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


def _obstacle_of(blocked: dict[str, tuple[Reason, ...]]) -> Obstacle | None:
    reasons = tuple(_undrainable(switch, why[0]) for switch, why in blocked.items())
    return Obstacle(reasons, frozenset(blocked)) if blocked else None


def _undrainable(switch: str, why: Reason) -> Reason:
    """Explain a drain that would do harm, without naming whom it would harm: that may be another tenant."""
    if why.code in ("link_capacity", "route_entries"):
        message = f"{switch} would have to be reprogrammed, and its traffic has no detour. {why.message}"
        return replace(why, message=message, subjects=(switch, *why.subjects))
    if why.code == "copies":
        message = f"{switch} would have to be reprogrammed, and a deployment's min_copies cannot spare it."
        return Reason("copies", message, subjects=(switch,), remedy="Add a link or a switch beside it.")
    message = f"{switch} would have to be reprogrammed, and some of its traffic has no other path."
    return Reason("no_path", message, subjects=(switch,), remedy="Add a link or a switch beside it.")
