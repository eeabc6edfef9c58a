"""Begins the outage of a release's switches while the release is still being rehearsed and stored.

This is done only if all the switches that it lacks are *idle*: no route crosses them, and no stored release
has a copy there. So if the release is refused after all, no tenant can notice. Those switches then hold only
retired segments, and are emptied like any stale switch. No packet can meet a segment before a generation of a
stored release leads to it.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping

from tasuki.fabric import Refusal
from tasuki.forwarding import LoadedSegment
from tasuki.rollout.hardware import reprogramming
from tasuki.rollout.hardware.departures import Departure, may_go
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.room import releases_by_host, stale_switches, wanted_by
from tasuki.rollout.model.state import State
from tasuki.rollout.routing.phases import note_moments
from tasuki.rollout.view.situation import Situation, in_words

Orders = Mapping[str, Mapping[str, LoadedSegment]]
"""By switch, the segments of its next pipeline."""


def is_allowed(situation: Situation, deployment: Deployment) -> bool:
    return deployment.serving is not None and not deployment.paused and _is_quiet(situation)


def possible_orders(situation: Situation, deployment: Deployment, release: Release) -> Orders:
    """Return the segments to load on each switch for an unstored release, if all can begin at once."""
    if not is_allowed(situation, deployment):
        return {}
    segments: dict[str, dict[str, LoadedSegment]] = defaultdict(dict)
    for switch, segment in wanted_by(None, release):
        segments[switch][segment.id] = segment
    orders = {
        name: each
        for name, each in segments.items()
        if not situation.state.node(name).segments.issuperset(each)
    }
    return orders if all(_is_idle(situation, switch) for switch in orders) else {}


def give_orders(deployment: Deployment, release: Release, given: Situation) -> State | Refusal:
    """Return the state in which the switches of `possible_orders` are being reprogrammed, if still idle."""
    if not (orders := possible_orders(given, deployment, release)):
        return Refusal(())
    situation = given.draft()
    for switch, segments in sorted(orders.items()):
        situation.transition(switch, Cause.CLAIMED)
        reprogramming.order_pipeline(situation, switch, segments, Cause.EMPTY_FOR_LOADING)
    message = f"Nothing crosses {in_words(orders)}, so reprogramming begins ahead of an acknowledgement."
    situation.record("reprogramming", message, switches=tuple(sorted(orders)))
    return situation.state


def under_way(situation: Situation, release: Release) -> frozenset[str]:
    """Return the switches that are being loaded for a release which is not stored yet."""
    state = situation.state
    loading = stale_switches(state, among=set(situation.switches_in(AdminState.REPROGRAMMING)))
    copies = ((segment.id, copy.switch) for segment, copy in release.copies() if copy.switch in loading)
    return frozenset(switch for segment, switch in copies if segment in state.node(switch).segments)


def add_to_timeline(draft: Situation, deployment: Deployment, orders: Collection[str]) -> None:
    """Give a version that is being acknowledged the reprogrammings that were begun for it."""
    began_s = min(draft.state.node(switch).ordered_s for switch in orders)
    note_moments(draft, deployment.id, deployment.version, loading_s=began_s)
    details = {"deployment": deployment.id, "version": deployment.version, "switches": tuple(sorted(orders))}
    draft.record("reprogramming", f"Reprogramming has begun on {in_words(orders)}.", **details)


def _is_idle(situation: Situation, switch: str) -> bool:
    state = situation.state
    is_available = situation.in_service(switch) and state.node(switch).is_usual
    is_spoken_for = switch in releases_by_host(state.releases) or switch in state.requested()
    is_spoken_for |= any(switch in each.absences for each in state.generations.on(switch))
    return is_available and not is_spoken_for and may_go(situation, switch, Departure.REPROGRAMMING)


def _is_quiet(situation: Situation) -> bool:
    """Say whether nothing is under way for which the planner might need an idle switch, or every switch."""
    state, observed, memory = situation.state, situation.observed, situation.memory
    if state.stop or state.may_drop() or (state.topology and state.topology.change):
        return False
    if not observed.is_complete or observed.troubled or memory.awaiting_rest or memory.routes:
        return False
    return not any(generation.routing.stranded for generation in state.generations.unusual)
