"""What a worker does to place an edit or a move on a situation."""

from collections import Counter
from collections.abc import Set
from dataclasses import dataclass, replace

from tasuki.fabric import Refusal
from tasuki.place import (
    Chain,
    Network,
    Occupancy,
    Outage,
    Placement,
    each_copy,
    lacks_a_spare,
    lacks_room,
)
from tasuki.place.redundancy import CopiesInView, copies_to_spare, is_guarded
from tasuki.place.transit import backbone
from tasuki.rollout import intent
from tasuki.rollout.intent import layouts
from tasuki.rollout.intent.fairness import quota_of
from tasuki.rollout.intent.growth import reserve_faults
from tasuki.rollout.intent.pins import pin_faults, pins_in_the_way
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.model.room import stale_switches, wanted_segments
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import spares
from tasuki.rollout.view import backups, frequent_editors, fullness
from tasuki.rollout.view.jobs import PlaceJob
from tasuki.rollout.view.misfits import misfits
from tasuki.rollout.view.occupancies import occupancy
from tasuki.rollout.view.situation import Situation


@dataclass(frozen=True, slots=True)
class ReleaseMove:
    """A release to place again, off some switches. A `successor` that is paused or stalled waits behind it.

    Its copies stay where they can, unless it is placed `afresh`, or `loosely` to shorten its routes.
    `without_spares`, only the copies that `min_copies` needs are replaced.
    """

    old: Release
    avoid: frozenset[str]
    successor: Release | None = None
    afresh: bool = False
    loosely: bool = False
    without_spares: bool = False
    drained: frozenset[str] = frozenset()
    """The switches that it leaves for a maintenance."""


def find_placement(
    deployment: str,
    chain: Chain,
    move: ReleaseMove | None,
    undrainable: frozenset[str],
    seed: int,
    tenant: str | None,
    situation: Situation,
    *,
    is_filling_up: bool = False,
    is_in_a_crowd: bool = False,
    may_relay: bool = False,
) -> Placement | Refusal:
    """Place an edit or a move, and give up one precaution after another if it does not fit.

    If it `may_relay`, the placement may be `Relaid`.
    """
    if move is None and (reasons := reserve_faults(situation, deployment, chain)):
        return Refusal(reasons)
    job, network = place_job(situation, deployment, chain, move, undrainable, seed), situation.network
    if may_relay and fullness.is_crowded(situation) and job.successor is None:
        residents = layouts.residents(situation.state, besides=deployment)
        job = replace(job, occupancy=replace(job.occupancy, residents=residents))
    if is_filling_up:
        job = replace(job, occupancy=replace(job.occupancy, is_filling_up=True))
    if is_in_a_crowd and job.serving is None and situation.state.generations:
        job = replace(job, occupancy=_beside_a_crowd(situation, job.occupancy))
    placement = _run_in_reach(job, network)
    earlier_hosts = {copy.switch for placed in (job.previous, job.serving) for _, copy in each_copy(placed)}
    if isinstance(placement, Refusal) and move is None and earlier_hosts & situation.switches_to_avoid():
        # An edit moves its copies off absent switches only if there is room.
        job = replace(job, avoid=job.avoid & undrainable)
        placement = job.run(network)
    if isinstance(placement, Refusal) and move and (keeping := _keeping_loaded_copies(situation, job, move)):
        other = keeping.run(network)
        placement = other if isinstance(other, Placement) else placement
    is_cornered = move and not move.successor and any(spares.cornered(situation, move.old))
    if isinstance(placement, Refusal) and is_cornered and is_guarded(chain) and not job.without_spares:
        # The drain waits for its `min_copies`, which are a backup already. Its other copies can follow.
        fewer = replace(job, without_spares=True).run(network)
        placement = fewer if isinstance(fewer, Placement) else placement
    # A cut switch of the fabric may still separate none of this deployment's flows. The rehearsal will tell.
    doubtful = job.occupancy.pinned & situation.fabric.cut_switches
    doubtful -= undrainable.union(situation.state.requested(), situation.observed.down)
    if isinstance(placement, Refusal) and doubtful and not placement.is_final:
        job = replace(job, occupancy=replace(job.occupancy, pinned=job.occupancy.pinned - doubtful))
        placement = job.run(network)
    if isinstance(placement, Refusal) and lacks_room(placement) and not placement.is_final:
        return Refusal((*placement.reasons, *pins_in_the_way(situation, chain)))
    if (
        isinstance(placement, Placement)
        and move is None
        and (reasons := pin_faults(situation, deployment, chain, placement, is_held=False))
    ):
        return Refusal(reasons)
    quota = quota_of(situation, tenant, deployment)
    if quota and isinstance(placement, Placement) and quota.overdrawn_link(placement):
        # Only now, since a quota touches every link, and would slow down and skew every placement.
        spread = replace(job, occupancy=quota.confine(job.occupancy)).run(network)
        return spread if isinstance(spread, Placement) else placement
    return placement


def _beside_a_crowd(situation: Situation, room: Occupancy) -> Occupancy:
    """Steer a first version to the switches that its crowd will load anyway, and off crossed switches."""
    state, wanted = situation.state, wanted_segments(situation.state)
    joinable = {
        switch
        for switch in room.busy & wanted.keys()
        if situation.in_service(switch) and not state.node(switch).segments.issuperset(wanted[switch])
    }
    return replace(
        room,
        busy=frozenset(situation.switches_in(AdminState.REPROGRAMMING)),
        disturbed=frozenset(),
        away=situation.reprogramming() | joinable,
        alternatives=backups.all_alternatives(situation),
        detour_nodes=_detour_nodes(state, beside=joinable),
    )


def _detour_nodes(state: State, *, beside: Set[str] = frozenset()) -> Counter[str]:
    """Add up, by node, the size of the routes that cross it. Those that cross `beside` leave anyway."""
    nodes = Counter[str]()
    for generation in state.newest_generations().values():
        if (lasting := generation.routing.lasting).isdisjoint(beside):
            nodes.update(dict.fromkeys(lasting, len(lasting)))
    return nodes


def _run_in_reach(job: PlaceJob, network: Network) -> Placement | Refusal:
    """Replace the copies that drained links cut off. With no room for that, keep them if enough are left."""
    cut_off, has_enough = set[str](), True
    for chain, placement in filter(None, (job.previous, job.serving) if network.fabric.drained_links else ()):
        hosts = [[copy.switch for copy in copies] for copies in placement.copies]
        in_reach = CopiesInView(network.without(Outage()), chain, hosts).copies_in_reach()
        cut_off.update(*(set(row) - left for row, left in zip(hosts, in_reach, strict=True) if left))
        has_enough &= all(copies_to_spare(job.chain.service, left) >= 0 for left in in_reach if left)
    if cut_off:
        found = replace(job, avoid=job.avoid | cut_off).run(network)
        if isinstance(found, Placement) or not has_enough:
            return found
    return job.run(network)


def _keeping_loaded_copies(situation: Situation, job: PlaceJob, move: ReleaseMove) -> PlaceJob | None:
    """Return a job that takes from switches which cannot be drained only the copies that they never loaded.

    A release that went live without its spares may need those switches for the copies that it has.
    """
    old, state = move.old, situation.state
    if move.successor or job.serving != old.placed or misfits(situation).of(old):
        return None
    blocked = set(filter(situation.up, job.avoid.intersection(state.nodes.blocked)))
    blocked -= situation.switches_to_avoid()
    rows = []
    for segment, copies in zip(old.chain.segments, old.placement.copies, strict=True):
        lacking = {switch for switch in blocked if segment.id not in situation.loaded(switch)}
        rows.append(tuple(copy for copy in copies if copy.switch not in lacking))
    loaded = replace(old.placement, copies=tuple(rows))
    if not all(rows) or loaded.copies == old.placement.copies or blocked.isdisjoint(loaded.hosts()):
        return None
    return replace(
        job,
        occupancy=replace(job.occupancy, pinned=job.occupancy.pinned | blocked),
        previous=None,
        serving=(old.chain, loaded),
        avoid=job.avoid - blocked,
        loosely=True,  # Otherwise the placement would stay as it is.
    )


def place_move(deployment: str, move: ReleaseMove, situation: Situation) -> Placement | Refusal:
    """Place a release again, with one try."""
    return place_job(situation, deployment, move.old.chain, move).run(situation.network)


def place_job(
    situation: Situation,
    deployment: str,
    chain: Chain,
    move: ReleaseMove | None,
    undrainable: frozenset[str] = frozenset(),
    seed: int = 0,
) -> PlaceJob:
    """Describe the room for an edit or a move. Switches that are `undrainable` keep just what they hold."""
    state = situation.state
    known = state.deployments.get(deployment)
    serving = state.release(known.serving if known else None)
    previous = move.old if move else state.release(known.target if known else None)
    avoid = set(move.avoid if move else situation.switches_to_avoid())
    for release in filter(None, (previous, serving)):
        for segment, copy in release.copies():
            if copy.switch in undrainable and segment.id not in situation.loaded(copy.switch):
                avoid.add(copy.switch)
    if move and move.afresh:
        previous = None
    if known and known.paused and move and move.successor:
        situation = situation.draft()  # The paused release has no traffic, so it pins none of its switches.
        situation.update_deployment(known, target=known.serving)
    with_ways, hosts = backups.last_backups(situation)
    # The shortest routes run on the switches that the flows cross anyway.
    last_backups = (hosts,) if move and move.loosely else (with_ways, hosts)
    room = replace(occupancy(situation, besides=deployment), last_backups=last_backups)
    if not frequent_editors.is_edited_often(situation, known):
        room = replace(room, busy=room.busy | frequent_editors.kept_switches(situation))
    if serving:
        room = replace(room, detour_nodes=_detour_nodes(state))
    if serving and fullness.is_crowded(situation):
        unloaded = frozenset(each for each in serving.copy_ids if each[1] not in state.node(each[0]).segments)
        room = replace(
            room,
            away=situation.reprogramming(),
            alternatives=backups.all_alternatives(situation),
            unloaded=unloaded,
        )
    if spares.is_room_scarce(situation):
        twins = fullness.twins(situation)  # These hold last copies, once the drain is granted.
        undrainable = undrainable.union(*(twins.get(switch, ()) for switch in state.requested()))
    if serving and backbone(situation.network):
        room = replace(room, loaded=_loaded_on_free_switches(situation, chain))
    return PlaceJob(
        chain,
        replace(room, pinned=room.pinned | undrainable, hops_per_s=_hops_per_s(situation.policy, move)),
        previous=intent.placed(previous),
        serving=intent.placed(serving),
        successor=intent.placed(move.successor if move else None),
        avoid=frozenset(avoid),
        seed=seed,
        loosely=bool(move and move.loosely),
        without_spares=move.without_spares if move else bool(previous and lacks_a_spare(previous.placed)),
    )


def _loaded_on_free_switches(situation: Situation, chain: Chain) -> dict[str, list[str]]:
    """Find the switches that hold a segment for no release: ahead of its edit, or since it retired."""
    state, stale = situation.state, sorted(stale_switches(situation.state))
    return {
        segment.id: [switch for switch in stale if segment.id in state.node(switch).segments]
        for segment in chain.segments
    }


def _hops_per_s(policy: Policy, move: ReleaseMove | None) -> float:
    if move is None:
        return policy.edit_hops_per_s
    return 0.0 if move.loosely else policy.move_hops_per_s
