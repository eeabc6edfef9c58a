"""What new routes would cost that the present ones do not: flows, links or registers."""

from dataclasses import replace

from tasuki.fabric import Reason
from tasuki.place import (
    TOLERANCE_MBPS,
    Routing,
    is_overloaded,
    pairs_without_an_endpoint,
    subjects_without_an_endpoint,
)
from tasuki.rollout.counts.losses import is_hit
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.room import charge_for
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import buffering
from tasuki.rollout.routing.links import is_severed
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.situation import Situation

NO_ROUTES = Routing(
    entries={}, lasting=frozenset(), carrying=frozenset(), holders={}, routes=(), load={}, spare_load={}
)


def harm(old: Routing, new: Routing, *, allow_drops: bool = False) -> tuple[Reason, ...]:
    """List what the new routes would cost that the old ones do not: flows, links or registers."""
    if not allow_drops and (stranded := newly_stranded(old, new)):
        return stranded
    if overloads := worsened_links(old, new):
        return overloads
    # Allowing drops does not allow registers to be lost, so their reasons must not look like drops.
    if unrouted := unrouted_hand_overs(new):
        return tuple(replace(reason, code="registers") for reason in unrouted) if allow_drops else unrouted
    if allow_drops and (gone := sorted(old.holders.keys() - new.holders.keys())):
        message = f"It holds the last copy of the registers {', '.join(gone)}."
        return (Reason("registers", message, subjects=tuple(gone), remedy="Make room for another copy."),)
    return ()


def avoidable_harm(situation: Situation, generation: Generation) -> tuple[Reason, ...]:
    """List what a generation's routes cost, but for the flows of racks that are down with their switches."""
    routing, release = generation.routing, situation.state.release(generation.release)
    if release and routing.stranded:
        routing = release.excusing(routing, situation.lost_with_their_switches(release))
    return harm(NO_ROUTES, routing)


@cached_while_alive
def newly_stranded(old: Routing, new: Routing) -> tuple[Reason, ...]:
    """List the pairs of ports that have a path on the old routes, and none on the new.

    A reason that names shards after its pair is only about the packets for those.
    """
    already = {reason.subjects[0]: reason.subjects[1:] for reason in old.stranded}

    def is_known(pair: str, *shards: str) -> bool:
        return pair in already and (not already[pair] or (bool(shards) and {*shards} <= {*already[pair]}))

    return tuple(reason for reason in new.stranded if not is_known(*reason.subjects))


def gives_paths_back(state: State, pending: Generation) -> bool:
    """Say whether a pending generation has a path for a flow that is stranded now, and strands no other."""
    current = state.current(pending.deployment)
    if current is None or pending.release is None:
        return False
    old, new = current.routing, pending.routing
    return bool(newly_stranded(new, old)) and not newly_stranded(old, new)


def worsened_links(old: Routing, new: Routing) -> tuple[Reason, ...]:
    """List the links that the new routes overload, and on which they put more than the old ones do."""
    worsened = []
    for warning in new.warnings:
        if warning.code == "link_capacity":
            link = warning.subjects[0], warning.subjects[1]
            if new.load[link] > old.load.get(link, 0.0) + TOLERANCE_MBPS:
                worsened.append(warning)
    return tuple(worsened)


def unrouted_hand_overs(routing: Routing) -> tuple[Reason, ...]:
    return tuple(warning for warning in routing.warnings if warning.code == "no_path")


def are_hand_overs_moot(situation: Situation, current: Generation | None) -> bool:
    """Say whether dead links leave no flow a path, so that nothing should wait for a hand-over with no route.

    New routes give a register an owner only if enough holders can hand it over: see `handovers.left_behind`.
    Otherwise its holders become its keepers, and hand the cells over once the links are back.
    """
    if current is None or current.routing.routes or current.waits:
        return False
    return bool(situation.dead_links())


def needless_harm(situation: Situation, current: Generation, proposal: Generation) -> tuple[Reason, ...]:
    """List what a proposal would cost although the present routes are working.

    New routes cannot include a node that is out of reach, although it may be forwarding as well as ever.
    """
    if proposal.release is None:
        return ()
    old, new = current.routing, proposal.routing
    reasons = newly_stranded(old, new)
    if reasons and proposal.invited and _has_dead_links(situation, current):
        # The losses are counted only once these routes have closed, and an invitation costs no packet.
        chain = situation.state.releases[proposal.release].chain
        only_invited = set(pairs_without_an_endpoint(chain, proposal.invited))
        reasons = tuple(reason for reason in reasons if reason not in only_invited)
    if reasons:
        # A severed rack does not hear of the new routes, so whatever still flows there goes on.
        release = situation.state.releases[proposal.release]
        unaffected = pairs_at(release, severed_racks(situation, release))
        unaffected |= new_pairs_at_lost_racks(situation, situation.state.release(current.release), release)
        reasons = tuple(reason for reason in reasons if reason.subjects not in unaffected)
    for register, holders in old.holders.items():
        unheard = set(holders) - situation.observed.dead_and_empty
        if not (any(map(situation.up, holders)) or all(is_severed(situation, each) for each in unheard)):
            message = f"The switches that hold the register {register} are out of reach."
            reasons += (Reason("no_path", message, subjects=holders),)
    overloads: tuple[Reason, ...] = ()
    if not buffering.may_be_buffering(situation, current.deployment):
        overloads = _worsened_beyond_reservation(situation, current, proposal)
        # Reprogrammings alone can divide a small fabric, and the cells must then wait for a way across.
        # But stranded flows do not wait for a failed node to open that way, unless drops are allowed.
        may_wait = situation.reprogramming() or situation.state.may_drop() or not newly_stranded(new, old)
        if may_wait and not are_hand_overs_moot(situation, current):
            # A hand-over that the present routes lack as well is no reason to drop packets that could be
            # buffered.
            excused = unrouted_hand_overs(old) if proposal.waits and not current.waits else ()
            reasons += tuple(each for each in unrouted_hand_overs(new) if each not in excused)
    if not (reasons or overloads) or not buffering.is_dropping(situation, current):
        return reasons + overloads
    # Any path is better than none after a failure. But flows that a drain was allowed to cut off wait for
    # room.
    return overloads if current.has_leave_to_drop and not is_hit(situation, current) else ()


def severed_racks(situation: Situation, release: Release) -> frozenset[str]:
    """Return its racks that are severed together with all their switches."""
    racks, neighbours = _racks_of(release), situation.fabric.neighbours
    hidden = (rack for rack in racks & neighbours.keys() if not any(map(situation.up, neighbours[rack])))
    return frozenset(rack for rack in hidden if is_severed(situation, rack))


def new_pairs_at_lost_racks(
    situation: Situation, serving: Release | None, coming: Release
) -> set[tuple[str, ...]]:
    """Return the pairs of ports that a flip adds at racks which are down. They take no flow's path.

    If the flip may renumber a port, a new pair may be an old flow. Silence is then not enough, since only the
    control plane may miss the rack.
    """
    only_adds = serving is None or not _may_renumber_a_port(serving, coming)
    granted = situation.state.under_maintenance().intersection(situation.switches_in(AdminState.DRAINED))
    long_ago_s = situation.now_s - situation.policy.short_absence_s

    def is_lost(node: str) -> bool:
        is_long_down = situation.observed.down.get(node, situation.now_s) < long_ago_s
        return is_long_down and (only_adds or is_gone(situation, node) or is_severed(situation, node))

    neighbours = situation.fabric.neighbours
    lost = (
        rack
        for rack in _racks_of(coming) & neighbours.keys()
        if is_lost(rack) or all(map(is_lost, set(neighbours[rack]) - granted or (rack,)))
    )
    pairs = pairs_at(coming, frozenset(lost))
    return pairs - pairs_at(serving, _racks_of(serving)) if pairs and serving else pairs


def _may_renumber_a_port(serving: Release, coming: Release) -> bool:
    """Say whether a port with a new number has the rack or the VNI of a port whose number is removed."""
    old, new = ({port.port: port for port in each.chain.service.ports} for each in (serving, coming))
    return any(
        old[removed].endpoint == new[added].endpoint or old[removed].vni == new[added].vni
        for removed in old.keys() - new.keys()
        for added in new.keys() - old.keys()
    )


def _racks_of(release: Release) -> frozenset[str]:
    return frozenset(port.endpoint for port in release.chain.service.ports)


def pairs_at(release: Release, racks: frozenset[str]) -> set[tuple[str, ...]]:
    """Return the pairs of ports with an end at one of these racks, as the subjects of their reasons."""
    return subjects_without_an_endpoint(release.chain, racks)


def _has_dead_links(situation: Situation, current: Generation) -> bool:
    """Say whether a node in reach has lost a neighbour that carries packets, so that the failure is real."""
    carrying = current.carrying
    heard = (situation.heard(node, current) for node in carrying)
    return any(progress and not progress.down.isdisjoint(carrying) for progress in heard)


def _worsened_beyond_reservation(
    situation: Situation, current: Generation, proposal: Generation
) -> tuple[Reason, ...]:
    """List the links that a proposal worsens. Routes that overload others may return to their own room.

    Two deployments that a failure has driven onto each other's links would otherwise wait for each other.
    """
    worsened = worsened_links(current.routing, proposal.routing)
    release = situation.state.release(proposal.release)
    if release is None or not is_overloaded(current.routing):
        return worsened
    beyond = []
    for reason in worsened:
        link = reason.subjects[0], reason.subjects[1]
        if proposal.routing.load[link] > charge_for(release).load.get(link, 0.0) + TOLERANCE_MBPS:
            beyond.append(reason)
    return tuple(beyond)
