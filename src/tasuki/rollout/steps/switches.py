"""Takes switches out of service, to reprogram them or for maintenance, and brings them back.

A switch leaves only together with new routes for all that cross it, and is touched only once it has
reported that every entry on it is closed. See `Duty` for the moves.
"""

from collections.abc import Iterator, Mapping

from tasuki.fabric import Reason, Refusal
from tasuki.forwarding import LoadedSegment, Phase, Pipeline
from tasuki.rollout.facts.room import wanted_segments
from tasuki.rollout.facts.situation import Situation, in_words
from tasuki.rollout.facts.state import Deployment, Duty, Stage
from tasuki.rollout.steps import tidying
from tasuki.rollout.steps.generations import is_worse
from tasuki.rollout.steps.moves import awaited_by_maintenance
from tasuki.rollout.steps.routes import harm, install, propose, route_ahead

RETRY_S = 1.0

Wanted = Mapping[str, Mapping[str, LoadedSegment]]


def advance(situation: Situation) -> None:
    """Moves on the switches that have already begun to leave."""
    wanted, maintained = wanted_segments(situation.state), situation.state.under_maintenance()
    kept = situation.recallable() if _are_flows_waiting(situation) else frozenset()
    for switch in situation.on_duty(Duty.LOADING):
        _finish_loading(situation, switch)
    for switch in situation.on_duty(Duty.OUT):
        if switch not in maintained:
            situation.update_node(switch, duty=Duty.IN)
    to_empty = tidying.to_empty(situation)
    for switch in situation.on_duty(Duty.LEAVING):
        if switch in maintained:
            if switch not in kept and _is_empty(situation, switch):
                situation.update_node(switch, duty=Duty.OUT)
                situation.record("drained", f"{switch} is drained.", switches=(switch,))
        elif situation.state.node(switch).blocked or not (
            switch in to_empty or _lacks_a_segment(situation, switch, wanted)
        ):
            situation.update_node(switch, duty=Duty.IN)
        elif _is_empty(situation, switch):
            _start_loading(situation, switch, wanted.get(switch, {}))


def _lacks_a_segment(situation: Situation, switch: str, wanted: Wanted) -> bool:
    return situation.up(switch) and not wanted.get(switch, {}).keys() <= situation.loaded(switch)


def _is_empty(situation: Situation, switch: str) -> bool:
    for generation in situation.state.generations.values():
        if generation.stage is Stage.CLOSED or switch not in generation.routing.entries:
            continue
        if generation.stage is Stage.PENDING:
            return False
        if switch in generation.routing.lasting:
            superseded = generation is not situation.state.current(generation.deployment)
            if not (superseded and situation.reached(switch, generation, Phase.CLOSED)):
                return False
        elif situation.up(switch) and not situation.reached(switch, generation, Phase.CLOSED):
            return False
    return True


def _start_loading(situation: Situation, switch: str, segments: Mapping[str, LoadedSegment]) -> None:
    state, added = situation.state, segments.keys() - situation.loaded(switch)
    pipeline = Pipeline(state.next_serial(), tuple(segments[name] for name in sorted(segments)))
    situation.update_node(switch, duty=Duty.LOADING, pipeline=pipeline)
    if not segments:
        message = f"{switch} holds only retired segments, and is being emptied."
        situation.record("reprogramming", message, switches=(switch,))
    for deployment in state.deployments.values():
        target = state.next_release(deployment)
        if target and any(segment.id in added for segment in target.chain.segments):
            details = {"deployment": deployment.id, "version": target.version, "switches": (switch,)}
            situation.record("reprogramming", f"{switch} is empty, and is being reprogrammed.", **details)


def _finish_loading(situation: Situation, switch: str) -> None:
    """A switch that falls silent stays as it is: its order may yet be carried out."""
    if not situation.up(switch):
        if switch in situation.state.under_maintenance():
            situation.update_node(switch, duty=Duty.OUT)
        return
    report, ordered = situation.observed.reports[switch], situation.state.node(switch).pipeline
    if report.pipeline == ordered.number and not report.reprogramming:
        situation.update_node(switch, duty=Duty.IN if _may_be_awaited(situation, switch) else Duty.LEAVING)
        situation.record("reprogrammed", f"{switch} is reprogrammed.", switches=(switch,))
    elif report.rejected and not report.reprogramming and report.rejected_revision >= ordered.number:
        situation.update_node(switch, duty=Duty.LEAVING)
        _block(situation, switch, (Reason("rejected", report.rejected, subjects=(switch,)),))
        situation.record("rejected", f"{switch} rejected its pipeline: {report.rejected}", switches=(switch,))


def _may_be_awaited(situation: Situation, switch: str) -> bool:
    """If it lacks yet another segment it must be claimed anew, since parked packets cannot wait for ever."""
    return switch in situation.reprogramming() and _are_flows_waiting(situation)


def _are_flows_waiting(situation: Situation) -> bool:
    generations = situation.state.generations.values()
    return any(g.waits and g.routing.stranded for g in generations) and situation.is_reprogramming()


def claim(situation: Situation) -> Situation:
    """Starts as many more switches leaving as can safely go together. Maintenance goes first."""
    state, wanted = situation.state, wanted_segments(situation.state)
    maintained = state.under_maintenance()
    lacking = [s for s in wanted if s not in maintained and _lacks_a_segment(situation, s, wanted)]
    for switch in [name for name, node in state.nodes.items() if node.blocked]:
        if switch not in maintained and switch not in lacking:
            situation.update_node(switch, blocked=())
    freed = sorted(maintained - awaited_by_maintenance(situation))
    situation = _claim_all(situation, _due(situation, freed), allow_drops=False)
    if not situation.is_reprogramming():
        allowed = {
            s for request in state.maintenance.values() if request.allow_drops for s in request.switches
        }
        refused = [s for s in freed if s in allowed and situation.state.node(s).tried_s == situation.now_s]
        situation = _claim_all(situation, [s for s in refused if _is_in(situation, s)], allow_drops=True)
    if due := _due(situation, lacking):
        return _claim_all(situation, due, allow_drops=False)
    return _claim_all(situation, _due(situation, tidying.joining(situation)), allow_drops=False)


def _is_in(situation: Situation, switch: str) -> bool:
    return situation.state.node(switch).duty is Duty.IN


def _due(situation: Situation, switches: list[str]) -> list[str]:
    return [
        s
        for s in switches
        if _is_in(situation, s) and situation.now_s >= situation.state.node(s).tried_s + RETRY_S
    ]


def _claim_all(situation: Situation, switches: list[str], *, allow_drops: bool) -> Situation:
    """Cheap checks pick a set, and routing has the last word on it."""
    if not switches:
        return situation
    if allow_drops:
        return _claim_or_halve(situation, switches, allow_drops=True)
    away = {*situation.on_duty(Duty.LEAVING, Duty.LOADING, Duty.OUT), *situation.observed.down}
    needs, chosen = needs_by_switch(situation), []
    for switch in switches:
        last = [(what, group) for what, group in needs.get(switch, ()) if group - away == {switch}]
        if not last:
            chosen.append(switch)
            away.add(switch)
        elif not all(any(_will_return(situation, other, chosen) for other in group) for _, group in last):
            _block(situation, switch, tuple(what for what, _ in last))
    return _claim_or_halve(situation, chosen, allow_drops=False) if chosen else situation


def _will_return(situation: Situation, switch: str, chosen: list[str]) -> bool:
    leaving = switch in chosen or situation.state.node(switch).duty in (Duty.LEAVING, Duty.LOADING)
    return leaving and situation.up(switch) and switch not in situation.state.under_maintenance()


def needs_by_switch(situation: Situation) -> dict[str, list[tuple[Reason, frozenset[str]]]]:
    """For each switch, the groups that it is in and of which traffic needs one member."""
    needs: dict[str, list[tuple[Reason, frozenset[str]]]] = {}
    for deployment in situation.state.deployments.values():
        for reason, group in _groups(situation, deployment):
            for switch in group:
                needs.setdefault(switch, []).append((reason, group))
    return needs


def _groups(situation: Situation, deployment: Deployment) -> Iterator[tuple[Reason, frozenset[str]]]:
    serving, name = situation.state.release(deployment.serving), deployment.name
    if serving is None:
        return
    for number, (segment, copies) in enumerate(
        zip(serving.chain.segments, serving.placement.copies, strict=True)
    ):
        message = f"It runs the last copy of segment {number} of {name}, which all its flows need."
        group = frozenset(
            c.switch
            for c in copies
            if segment.id in situation.loaded(c.switch) or situation.state.node(c.switch).duty is Duty.LOADING
        )
        yield Reason("copies", message, subjects=(name,), remedy="Make room for another copy."), group
    for port in serving.chain.service.ports:
        message = (
            f"It is the last switch of {port.endpoint}: all flows of {name} at port {port.port} need it."
        )
        reason = Reason(
            "no_path", message, subjects=(name, port.endpoint), remedy="Allow drops, or move the port."
        )
        yield reason, frozenset(situation.fabric.endpoints[port.endpoint].switches)


def _block(situation: Situation, switch: str, reasons: tuple[Reason, ...]) -> None:
    node = situation.state.node(switch)
    since_s = node.blocked_s if node.blocked else situation.now_s
    situation.update_node(switch, blocked=reasons, blocked_s=since_s, tried_s=situation.now_s)


def _claim_or_halve(situation: Situation, switches: list[str], *, allow_drops: bool) -> Situation:
    trial = situation.draft()
    for switch in switches:
        trial.update_node(switch, duty=Duty.LEAVING, blocked=())
    reasons = _route_around(trial, frozenset(switches), allow_drops=allow_drops)
    if not reasons:
        trial.record("draining", f"Draining begins on {in_words(switches)}.", switches=tuple(switches))
        return trial
    if len(switches) == 1:
        _block(situation, switches[0], reasons)
        return situation
    for half in (switches[: len(switches) // 2], switches[len(switches) // 2 :]):
        situation = _claim_or_halve(situation, half, allow_drops=allow_drops)
    return situation


def _route_around(trial: Situation, switches: frozenset[str], *, allow_drops: bool) -> tuple[Reason, ...]:
    """Gives each deployment that crosses these switches its next generation, or says who cannot leave."""
    state = trial.state
    crossing = [
        (deployment, current, before)
        for deployment in state.deployments.values()
        if (current := state.current(deployment.id))
        and not (before := state.pending(deployment.id) or current).routing.lasting.isdisjoint(switches)
    ]
    trial = route_ahead(trial, [deployment for deployment, _, _ in crossing])
    for deployment, current, before in crossing:
        after = propose(trial, deployment)
        if isinstance(after, Refusal):
            return after.reasons
        if reasons := harm(deployment, before.routing, after.routing, allow_drops=allow_drops):
            return reasons
        if not allow_drops and is_worse(trial, current, after):
            message = f"{deployment.name} cannot move until a node that is out of reach answers again."
            return (Reason("no_path", message, subjects=(deployment.name,)),)
        install(state, after)
        if (release := state.release(after.release)) and (crossed := before.routing.carrying & switches):
            details = {
                "deployment": deployment.id,
                "version": release.version,
                "switches": tuple(sorted(crossed)),
            }
            trial.record("detoured", f"Traffic detours around {in_words(crossed)}.", **details)
    return ()
