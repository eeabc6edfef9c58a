"""Keeps a switch under maintenance in service, until it has been loaded with a copy that is needed."""

from tasuki.fabric import Reason
from tasuki.rollout.draining.switches import lacks_a_segment
from tasuki.rollout.hardware.departures import Departure, may_go
from tasuki.rollout.model.plans import unsettled_deployments
from tasuki.rollout.model.room import Wanted, wanted_by
from tasuki.rollout.view.situation import Situation


def recall_for_edits(situation: Situation) -> None:
    """Have copies that cannot move loaded before a drain, if an edit needs them or the drain is blocked."""
    state = situation.state
    for deployment in unsettled_deployments(state):
        coming = state.next_release(deployment)
        if coming is None or not deployment.is_stuck_on(coming):
            continue
        for switch, segment in wanted_by(state.release(deployment.serving), coming):
            if switch not in state.under_maintenance() or not situation.in_service(switch):
                continue
            is_staying = state.node(switch).blocked and switch not in state.may_drop()
            is_needed = is_staying or (state.awaits_flip(deployment) and switch in coming.switches)
            if is_needed and segment.id not in situation.loaded(switch):
                message = f"It must first be loaded for version {coming.version} of {deployment.name}."
                situation.update_node(switch, recalled=(Reason("rollout", message),), blocked=())
                situation.memory.drains.pop(switch, None)


def recall_before_first_routes(situation: Situation) -> None:
    """Have the copies that a restore has emptied loaded on switches under maintenance too.

    Such switches stay in service until their copies have moved, and once routes cross them they may never be
    free.
    """
    state = situation.state
    for deployment in [
        each for each in unsettled_deployments(state) if state.maintenance and each.lacks_routes
    ]:
        staying = set(filter(situation.in_service, state.under_maintenance() - state.may_drop()))
        for switch, segment in wanted_by(state.release(deployment.serving), state.next_release(deployment)):
            is_lacking = switch in staying and segment.id not in situation.loaded(switch)
            if is_lacking and may_go(situation, switch, Departure.REPROGRAMMING):
                message = f"It must first be loaded for {deployment.name}."
                situation.update_node(switch, recalled=(Reason("rollout", message),), blocked=())
                situation.memory.drains.pop(switch, None)


def end_recalls(situation: Situation, wanted: Wanted) -> None:
    """Put recalled switches under maintenance again, once they have done what they were recalled for."""
    state = situation.state
    if not state.nodes.recalled:
        return
    recalled = {name: node.recalled[0].code for name, node in state.nodes.recalled.items()}
    done = {s for s in recalled if situation.in_service(s) and not lacks_a_segment(situation, s, wanted)}
    # Stranded flows may need all their recalled switches together, and none of them once they have a path.
    for_flows = {switch for switch, code in recalled.items() if code == "no_path"} - state.may_drop()
    if not any(each.routing.stranded for each in state.newest_generations().values()):
        done.update(for_flows.difference(state.nodes.out_of_service))
    elif not for_flows <= done:
        done -= for_flows
    for switch in recalled:
        allows_drops_again = recalled[switch] == "no_path" and switch not in for_flows
        if switch in done or allows_drops_again or switch not in state.requested():
            situation.update_node(switch, recalled=())
