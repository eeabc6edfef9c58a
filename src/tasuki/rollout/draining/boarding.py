"""Says which generations can ride out the outage of some switches. The others get detours.

The check is for all that a generation does without at once: these switches, and those that it rides out
already. It must be whole and untroubled. Each flow must have a way, each register two members, and each link
room. The deployment's declared rate must fit a switch's buffer for as long as it lacks a further backup.

The nodes do not rely on this check. If a flow has no way after all, its switch does not become empty.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import replace
from functools import lru_cache

from tasuki.forwarding.room import MOST_BUFFERED_BYTES
from tasuki.place import TOLERANCE_MBPS, Chain, Load, OnBackups, PacketGraph, Routing
from tasuki.place.model import added
from tasuki.rollout.draining import register_outages
from tasuki.rollout.hardware import restarts
from tasuki.rollout.model.generation_records import Absence, Generation, Ride
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.records import MOVE, RESTART, RETIREMENT
from tasuki.rollout.model.room import charges_of
from tasuki.rollout.model.run_states import RunState
from tasuki.rollout.model.state import State, link_ends
from tasuki.rollout.model.sums import others_of
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.routing import riding_out
from tasuki.rollout.routing.flips import has_lost_a_part
from tasuki.rollout.view.jobs import ForSlice, Procedure
from tasuki.rollout.view.misfits import is_outdated
from tasuki.rollout.view.situation import Situation

_KEPT_WALKS = 8

Riders = Mapping[int, OnBackups]
"""By the number of each generation that can ride, where its packets will go."""


def riders(situation: Situation, switches: Collection[str]) -> Procedure[Riders]:
    """Choose the generations that can do without these switches, all at the same time."""
    found, taken = {}, Counter[tuple[str, str]]()
    for generation in situation.state.generations.on(*switches):
        yield ForSlice()
        with situation.containing_faults(generation.deployment, only_reads=True):
            if (ways := _ways_without(situation, generation, switches)) is None:
                continue
            growth = _growth(situation, generation, ways)
            is_for_long = not situation.state.requested().isdisjoint(generation.routing.lasting & {*switches})
            if _fits(situation, growth, taken, leaving_spare_room=is_for_long):
                found[generation.number] = ways
                taken.update(growth)
    return found


def board(draft: Situation, generation: Generation, switches: Collection[str], ways: OnBackups) -> None:
    """Order these switches, which are being claimed, to leave one of the `riders`."""
    earlier = generation.ride or Ride({}, {}, frozenset())
    order, absences = draft.state.next_serial(), dict(earlier.absences)
    # A granted switch that has yet to return is still empty, and keeps its order.
    for switch in sorted(generation.routing.lasting.intersection(switches) - generation.granted):
        counting = {
            each for each in draft.state.tallies[switch].counting if owner_of(each) == generation.deployment
        }
        counting.update(absences[switch].counting if switch in absences else ())
        absences[switch] = Absence(order, draft.now_s, counting=tuple(sorted(counting)))
    load = {link: max(mbps, earlier.load.get(link, 0.0)) for link, mbps in _load(draft, generation, ways)}
    ride = Ride(absences, {**earlier.load, **load}, earlier.carrying | ways.carrying)
    draft.update_generation(generation, ride=ride)


def _ways_without(
    situation: Situation, generation: Generation, switches: Collection[str]
) -> OnBackups | None:
    """Check all but the room on links."""
    state, routing = situation.state, generation.routing
    leaving, release = routing.lasting.intersection(switches), state.release(generation.release)
    if not leaving or release is None or not _is_fit(situation, generation, switches):
        return None
    if not all(_can_do_without(situation, generation, switch) for switch in leaving):
        return None
    away = leaving.union(generation.absences)
    if release.chain.service.min_copies > 1 or not _fits_a_buffer(situation, release.chain, away):
        return None
    if (writes := register_outages.added_load(situation, release.chain, generation, away)) is None:
        return None
    ways = _walks(release.chain, routing)(away)
    if ways is None or not register_outages.may_stand_in(
        release.chain, generation, ways.segments_on_standbys, away
    ):
        return None
    return replace(ways, added_load=added(ways.added_load, writes)) if writes else ways


def _can_do_without(situation: Situation, generation: Generation, switch: str) -> bool:
    """Say whether a switch leaves for a fitting reason, and will have again all that a generation has there.

    A closing needs the last counts of a switch that makes copies. A drained switch may lose its cells.
    """
    state, policy = situation.state, situation.policy
    if situation.fabric.is_stock or switch in generation.routing.copiers:
        return False
    if switch in state.requested():
        return (
            policy.rides_out_drains and switch not in generation.members and _is_a_plain_drain(state, switch)
        )
    is_to_be_loaded = policy.rides_out_reprogramming and switch not in restarts.due(situation)
    return is_to_be_loaded and riding_out.can_return(situation, generation, switch)


def _is_a_plain_drain(state: State, switch: str) -> bool:
    """Where links are so full that there is a schedule, routes that last must be the schedule's."""
    requests = {name: each for name, each in state.maintenance.items() if switch in each.switches}
    is_the_operators = requests.keys().isdisjoint((MOVE, RESTART, RETIREMENT))
    return is_the_operators and not (state.may_drop() or state.steps or state.resting)


def _is_fit(situation: Situation, generation: Generation, switches: Collection[str]) -> bool:
    """Say whether a generation serves and is whole, and no successor crosses these switches."""
    state, routing = situation.state, generation.routing
    deployment, pending = state.deployments[generation.deployment], state.pending(generation.deployment)
    if generation is not state.current(deployment.id) or deployment.run_state is not RunState.RUNNING:
        return False
    if pending and not (pending.loading and pending.routing.lasting.isdisjoint(switches)):
        return False
    lacks_paths = routing.stranded or generation.waits or generation.silent_waits or generation.invited
    if lacks_paths or generation.keepers or generation.borrows_from or is_outdated(state, generation):
        return False
    if generation.number in situation.observed.troubled or deployment.id in situation.observed.failing:
        return False
    if any(link_ends(link) <= routing.lasting for link in state.hold_downs):
        return False
    if restarts.has_kept_a_rack_waiting(situation, generation):
        return False
    return not (
        has_lost_a_part(situation, generation) or riding_out.needs_fresh_routes(situation, generation)
    )


def _fits_a_buffer(situation: Situation, chain: Chain, away: Collection[str]) -> bool:
    """One failure may leave all its packets waiting on one switch, until the outage ends or backups come."""
    longest_s = situation.policy.fresh_backups_after_s
    if situation.state.requested().isdisjoint(away):
        outages_ms = (situation.fabric.switches[switch].model.reprogram_ms for switch in away)
        longest_s = min(longest_s, max(outages_ms) / 1000 + situation.policy.flows_return_within_s)
    mbps = sum(row.mbps(chain.reserved_bytes) for row in chain.service.demand)
    return mbps * 1e6 / 8 * longest_s <= MOST_BUFFERED_BYTES


@cached_while_alive
def _walks(chain: Chain, routing: Routing) -> Callable[[frozenset[str]], OnBackups | None]:
    return lru_cache(_KEPT_WALKS)(PacketGraph(chain, routing).without)


def _load(
    situation: Situation, generation: Generation, ways: OnBackups
) -> list[tuple[tuple[str, str], float]]:
    """List the load of each link between two switches that gets more than usual."""
    usual, links = generation.routing.load, situation.fabric.capacity_mbps
    return [(link, usual.get(link, 0.0) + mbps) for link, mbps in ways.added_load.items() if link in links]


def _growth(situation: Situation, generation: Generation, ways: OnBackups) -> Load:
    """Return what a ride takes of links beyond all that its deployment is charged for."""
    charged = charges_of(situation.state)[generation.deployment].load if ways.added_load else {}
    growth = ((link, mbps - charged.get(link, 0.0)) for link, mbps in _load(situation, generation, ways))
    return {link: mbps for link, mbps in growth if mbps > TOLERANCE_MBPS}


def _fits(situation: Situation, growth: Load, taken: Load, *, leaving_spare_room: bool) -> bool:
    """A drain leaves the room that is kept for backups, so that fresh routes are likely to be found."""
    if not growth:
        return True
    charged, capacity_mbps = others_of(charges_of(situation.state), None), situation.fabric.capacity_mbps
    for link, mbps in growth.items():
        others = charged.load.get(link, 0.0) + taken.get(link, 0.0)
        spare = charged.spare_load.get(link, 0.0) if leaving_spare_room else 0.0
        if others + spare + mbps > capacity_mbps[link] + TOLERANCE_MBPS:
            return False
    return True
