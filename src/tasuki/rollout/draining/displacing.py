"""Finds room for a cornered segment's copy in the place of other deployments' spares.

Such a deployment first gets a release without that spare, which takes one generation and no outage. It keeps
its `min_copies`, and gets the spare back as soon as there is room. Its last spare is taken only for a drain
with `allow_drops`, and a register's standby never.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Set
from dataclasses import replace
from itertools import combinations

import numpy as np

from tasuki.fabric import StageUse, pack, stage_use
from tasuki.fabric.packing import could_fit, free_room
from tasuki.place import ChainSegment, Placement
from tasuki.place.hosts import HostRoom, Site
from tasuki.place.redundancy import copies_to_spare, last_two
from tasuki.rollout.admitting.making_room import MoveForRoom, RoomPlan
from tasuki.rollout.admitting.place_jobs import ReleaseMove, find_placement, place_job
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.plans import plans_of
from tasuki.rollout.model.room import releases_by_host
from tasuki.rollout.routing import rest, spares
from tasuki.rollout.view.jobs import Compiled
from tasuki.rollout.view.situation import Situation

_MOST_FROM_A_SWITCH = 4
"""No more deployments than this give up their spares for one copy."""
_ROOMIEST_TRIED = 8


def find_plan(deployment: str, move: ReleaseMove, given: Situation) -> RoomPlan | None:
    """Return the releases that give up spares, and the move's placement after that. It runs in a worker."""
    situation, chain = given.draft(), move.old.chain
    job = place_job(given, deployment, chain, move)
    site = Site(given.network, chain, job.occupancy, serving=job.serving, avoid=job.avoid)
    room, moves, taken = HostRoom(site), [], set[str]()
    allow_drops = not move.old.switches.isdisjoint(given.state.may_drop())
    needs = [segment for segment, lacking in spares.cornered(given, move.old) for _ in range(lacking)]
    for segment in sorted(needs, key=lambda each: -each.needs.totals().sram_blocks):
        if switch := _free_host(site, room, segment, taken):
            taken.add(switch)
            continue
        for switch, yielding in _choices(situation, site, segment, taken, allow_drops=allow_drops):
            if found := _without_spares_on(switch, yielding, situation):
                break
        else:
            return None
        taken.add(switch)
        for each in found:
            owner, old = situation.state.deployments[each.deployment], yielding[each.deployment]
            rest.suppose_moved(situation, owner, old, replace(old, placement=each.placement))
            taken |= old.switches  # They hold last copies now.
        moves += found
    placement = find_placement(deployment, chain, move, frozenset(), 0, None, situation)
    return RoomPlan(tuple(moves), placement) if isinstance(placement, Placement) else None


def _free_host(site: Site, room: HostRoom, segment: ChainSegment, taken: Set[str]) -> str | None:
    fullness = np.where(site.network.mask(taken), np.inf, room.fullness(segment))
    roomiest = np.argsort(fullness, kind="stable")[: min(_ROOMIEST_TRIED, (fullness <= 1).sum())]
    switches = (site.network.switches[number] for number in roomiest)
    return next(
        (each for each in switches if room.offer(segment, each, may_be_late=False, may_evict=False)), None
    )


def _choices(
    situation: Situation, site: Site, segment: ChainSegment, taken: Set[str], *, allow_drops: bool
) -> Iterator[tuple[str, Mapping[str, Release]]]:
    """Yield switches with the releases that would have to leave them, the fewest releases first."""
    able, by_host = _able_to_yield(situation, taken), releases_by_host(situation.state.releases)
    in_use = {release.serial for plan in plans_of(situation.state).values() for release in plan.releases}
    usable = site.suitable[segment.id] & ~site.network.mask(site.occupancy.busy | taken)
    for count in range(1, _MOST_FROM_A_SWITCH + 1):
        for switch in (site.network.switches[number] for number in np.flatnonzero(usable)):
            residents = [each for each in by_host.get(switch, {}).values() if each.serial in in_use]
            yielding = [
                each
                for each in residents
                if each in able and _has_only_spares(situation, each, switch, may_take_the_last=allow_drops)
            ]
            for leaving in combinations(yielding, count):
                used, model = _use_of(switch, set(residents).difference(leaving)), site.model(switch)
                if could_fit(segment.needs, model, free_room(model, used)) and pack(
                    segment.needs, model, used
                ):
                    yield switch, {able[each]: each for each in leaving}
                    break


def _able_to_yield(situation: Situation, to_be_loaded: Set[str]) -> dict[Release, str]:
    """Give the releases at rest with their deployments, but for those that another plan will change."""
    plans = plans_of(situation.state)
    releases = Counter(each.chain.name for plan in plans.values() for each in plan.releases)
    unloaded = set(to_be_loaded)
    for release in (each for plan in plans.values() if not plan.is_settled for each in plan.releases):
        unloaded.update(switch for switch, name in release.copy_ids if name not in situation.loaded(switch))
    return {
        plan.serving: name
        for name, plan in plans.items()
        if plan.serving
        and releases[plan.serving.chain.name] == 1
        and not (plan.deployment.paused or plan.deployment.stuck)
        and unloaded.isdisjoint(plan.serving.switches)
        and spares.loses_only_spares(situation, name)
    }


def _has_only_spares(situation: Situation, release: Release, switch: str, *, may_take_the_last: bool) -> bool:
    """Say whether a release could do without all that it has on a switch."""
    away = situation.state.requested().union(situation.observed.down)
    return all(
        not segment.registers
        and copies_to_spare(release.chain.service, hosts, away | {switch}) >= 0
        and (may_take_the_last or switch not in last_two([hosts], away))
        for segment, hosts in zip(release.chain.segments, release.hosts, strict=True)
        if switch in hosts
    )


def _use_of(switch: str, releases: Set[Release]) -> tuple[StageUse, ...]:
    copies = (each for release in releases for each in release.copies())
    return stage_use({s.id: (copy.layout, s.needs) for s, copy in copies if copy.switch == switch}.values())


def _without_spares_on(
    switch: str, releases: Mapping[str, Release], situation: Situation
) -> list[MoveForRoom]:
    """Route each release on the copies that it keeps. Return nothing if one would need a new copy."""
    moves = []
    for name, old in releases.items():
        move = ReleaseMove(old, situation.switches_to_avoid() | {switch}, without_spares=True)
        placement = find_placement(name, old.chain, move, frozenset(), 0, None, situation)
        if (
            not isinstance(placement, Placement)
            or not replace(old, placement=placement).copy_ids <= old.copy_ids
        ):
            return []
        moves.append(MoveForRoom(name, old.version, old.build, Compiled(old.build, {}), placement))
    return moves
