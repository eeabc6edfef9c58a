"""How far a rollout or a maintenance has come, and what it is waiting for."""

from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Literal

from tasuki.fabric import Reason
from tasuki.place import SINGLE_FAILURE
from tasuki.rollout.draining import patience
from tasuki.rollout.draining.switches import held_by_failing_writes
from tasuki.rollout.hardware import changes, departures
from tasuki.rollout.hardware.departures import Departure, Wait
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.run_states import RunState
from tasuki.rollout.model.state import Maintenance, NodeRecord
from tasuki.rollout.operations import deadlines
from tasuki.rollout.routing.generations import kept_open_unheard
from tasuki.rollout.view.situation import Situation


@dataclass(frozen=True, slots=True)
class MaintenanceProgress:
    state: Literal["draining", "ready", "blocked"]
    drained: tuple[str, ...]
    blocked: dict[str, tuple[Reason, ...]]
    drained_links: tuple[tuple[str, str], ...] = ()
    links_blocked: tuple[Reason, ...] = ()


def maintenance_progress(situation: Situation, request: Maintenance) -> MaintenanceProgress:
    """Say how far a request has come. Its links are all drained together."""
    progress = _progress_of_switches(situation, request)
    if not request.links:
        return progress
    has_begun = situation.fabric.drained_links.issuperset(map(frozenset, request.links))
    wait = changes.waiting_for_traffic(situation) if has_begun else Wait("the leader's next term")
    if wait is None:
        return replace(progress, drained_links=request.links)
    wait = deadlines.decided(situation, wait, patience.deadline_s(situation, request))
    is_blocked = wait.reasons and progress.state != "draining"
    return replace(progress, state="blocked" if is_blocked else "draining", links_blocked=wait.reasons)


def _progress_of_switches(situation: Situation, request: Maintenance) -> MaintenanceProgress:
    """Sort a request's switches. It is `blocked` once all that can be granted has been."""
    drained, blocked, deadline_s = [], {}, patience.deadline_s(situation, request)
    for switch in request.switches:
        node = situation.state.node(switch)
        if node.admin_state is AdminState.DRAINED and not node.recalled:
            drained.append(switch)
            continue
        wait = Wait(_awaited_by(situation, switch), _why_blocked(situation, switch, request))
        if reasons := deadlines.decided(situation, wait, deadline_s).reasons:
            blocked[switch] = reasons
    if len(drained) == len(request.switches):
        return MaintenanceProgress("ready", tuple(drained), {})
    is_decided = len(drained) + len(blocked) == len(request.switches)
    return MaintenanceProgress("blocked" if is_decided else "draining", tuple(drained), blocked)


def _awaited_by(situation: Situation, switch: str) -> str:
    """Say what must happen next for a switch under maintenance to be drained."""
    admin_state = situation.admin_state(switch)
    if admin_state is AdminState.REPROGRAMMING or situation.state.node(switch).recalled:
        what = f"{switch} to be loaded with copies that are needed first"
    elif admin_state is AdminState.IN_SERVICE:
        what = f"copies and routes to leave {switch}"
    else:
        wait = departures.waiting_for(situation, switch, Departure.POWER_OFF)
        what = wait.what if wait else f"flows that may need {switch} to get a path"
    return what if situation.up(switch) else f"{what}, and {switch} does not answer"


def _why_blocked(situation: Situation, switch: str, request: Maintenance) -> tuple[Reason, ...]:
    """Give no reason while the switch can be expected to drain."""
    node = situation.state.node(switch)
    if node.recalled and not situation.up(switch):
        return node.recalled
    stored = node.blocked or node.hindered
    is_standing = node.admin_state is AdminState.IN_SERVICE or not situation.up(switch)
    if is_standing and any(_is_lasting(situation, reason, node, request) for reason in stored):
        return stored
    unheard = departures.lasting_blocks(situation, switch, Departure.POWER_OFF)
    if reasons := unheard or held_by_failing_writes(situation, switch):
        return reasons
    if node.admin_state is AdminState.DRAINING:
        return kept_open_unheard(situation, switch)
    is_late_to_drop = request.allow_drops and patience.has_run_out(situation, request)
    return patience.why_drops_wait(situation, switch) if is_late_to_drop else ()


def _is_lasting(situation: Situation, reason: Reason, node: NodeRecord, request: Maintenance) -> bool:
    """Say whether a reason is more than a rollout or a detour that will pass, or a drop that is allowed."""
    if patience.is_overruled(reason, request):
        return False
    if patience.has_run_out(situation, request):
        return True
    if not node.blocked or reason.code != "rollout":
        return bool(node.blocked)
    if situation.now_s > node.blocked_s + situation.policy.stalled_after_s:
        return True
    for name in reason.subjects:
        deployment = situation.state.named(name)
        if deployment and _waits_for_a_lost_node(situation, situation.state.target(deployment)):
            return True
    return False


def _waits_for_a_lost_node(situation: Situation, release: Release) -> bool:
    """Say whether a release needs a node that has been down for so long that it is given up."""
    given_up_s = situation.now_s - situation.policy.rebuild_after_s
    needed = release.switches.union(port.endpoint for port in release.chain.service.ports)
    return any(situation.observed.down.get(node, situation.now_s) < given_up_s for node in needed)


def hosts_of(situation: Situation, deployment: Deployment) -> list[str]:
    """List every switch that could run a part of the deployment for a packet that enters now."""
    release = situation.state.release(deployment.target if deployment.serving is None else deployment.serving)
    return sorted(release.switches) if release else []


def warnings_of_routes(situation: Situation, shown: Deployment) -> list[Reason]:
    """Give the placement's warnings, but name the single failures that would stop its present routes."""
    state = situation.state
    target, current = state.target(shown), state.current(shown.id)
    if current is None or current.release != target.serial:
        return list(target.placement.warnings)
    planned = [each for each in target.placement.warnings if each.code != SINGLE_FAILURE]
    return planned + [each for each in current.routing.warnings if each.code == SINGLE_FAILURE]


def lost_copies(situation: Situation, deployment: Deployment) -> int:
    """Count the serving copies that a failure has taken. A copy that is away by plan is not lost.

    A spare that was given up for a drain is lost from the end of that drain until it is rebuilt.
    """
    if deployment.lacks_routes:
        return 0
    serving, lost = situation.state.release(deployment.serving), 0
    isolated = situation.isolated_switches()
    for segment, copy in serving.copies() if serving else ():
        is_usable = situation.up(copy.switch) and copy.switch not in isolated
        is_lost = not is_usable or _lacks_by_failure(situation, copy.switch, segment.id)
        lost += is_lost and situation.admin_state(copy.switch) is AdminState.IN_SERVICE
    if serving and not situation.state.requested():
        lost += sum(max(0, serving.chain.service.copies - len(hosts)) for hosts in serving.hosts)
    return lost


def _lacks_by_failure(situation: Situation, switch: str, segment: str) -> bool:
    """Say whether a switch lacks a segment, other than by an order, as when an edit has replaced it there."""
    node, report = situation.state.node(switch), situation.observed.reports[switch]
    has_its_pipeline = report.pipeline and (report.boot, report.pipeline) == (node.boot, node.pipeline.number)
    return not has_its_pipeline and segment not in situation.loaded(switch)


def waiting_for(situation: Situation, deployment: Deployment, *, naming_others: bool = True) -> str | None:
    """Say what a rollout is waiting for, and None once the latest version is live on all its copies.

    What blocks a drain may be another tenant, and is left out unless `naming_others`.
    """
    target = situation.state.release(deployment.target)
    if target is None:
        return "its routes to close"
    if deployment.run_state is RunState.CLOSING:
        return "its last packets to arrive, in a planned stop"
    if deployment.run_state is RunState.SAVING:
        return "its registers and counts to be saved, in a planned stop"
    if situation.state.stop:
        return "the cluster to start again"
    if situation.state.is_held(deployment):
        return "someone to resume it" if deployment.paused else "the version that serves to move"
    if lacking := _lacking(situation, target, naming_others=naming_others):
        return lacking
    if situation.state.pending(deployment.id):
        return "its routes to be installed"
    if deployment.is_interrupted:
        return "its routes to be installed again"
    if deployment.serving != deployment.target:
        if len(situation.state.generations_of(deployment.id)) > 1:
            return "earlier routes to close"
        return "a path with room for all its flows" if deployment.stuck else "routes for all its flows"
    if deployment.live_version == deployment.version:
        return None
    if deployment.reachable_version == deployment.version:
        return f"the racks of ports out of reach: {', '.join(map(str, deployment.unreachable_ports))}"
    return "every ingress to flip"


def _lacking(situation: Situation, target: Release, *, naming_others: bool) -> str | None:
    """Name the switches that lack a copy, and what must happen to them."""
    if sum(map(len, situation.hosts(target))) == sum(map(len, target.placement.copies)):
        return None
    groups: dict[str, set[str]] = defaultdict(set)
    for segment, copy in target.copies():
        node = situation.state.node(copy.switch)
        if not situation.up(copy.switch):
            groups["to come back"].add(copy.switch)
        elif segment.id not in situation.loaded(copy.switch):
            what = "to be reprogrammed" if node.admin_state is AdminState.REPROGRAMMING else "to drain"
            why = f" ({node.blocked[0].message})" if node.blocked and naming_others else ""
            groups[what + why].add(copy.switch)
    return "; ".join(f"{', '.join(sorted(switches))} {what}" for what, switches in groups.items()) or None
