"""One step of the planner: from what is stored and what is reported to what to store next.

It is level-triggered. It looks only at how things are, and never at how they came to be so. Recovering from
a crash is therefore the same as carrying on.
"""

from tasuki.forwarding import NodeReport, Pipeline
from tasuki.rollout.counts import accounts, counters, last_counts, losses, settlement
from tasuki.rollout.draining import switches
from tasuki.rollout.draining.claims import Claims, claim, is_a_drain_overdue
from tasuki.rollout.draining.wanted_moves import forget_what_is_unstuck
from tasuki.rollout.hardware import changes, machines, moves, outages, restarts, stored_queues
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.indexed import differences
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.plans import unsettled_deployments, unused_releases
from tasuki.rollout.model.room import releases_with_detours
from tasuki.rollout.model.state import State, link_ends
from tasuki.rollout.operations import deadlines, restoring, stopping
from tasuki.rollout.rehearsing.at_rest import unfinished
from tasuki.rollout.routing import drain_plan, ended_routes, generations, links, pace, routes
from tasuki.rollout.routing.harms import NO_ROUTES, gives_paths_back
from tasuki.rollout.routing.needs import Need
from tasuki.rollout.routing.returning_machines import awaiting_a_machine
from tasuki.rollout.routing.router import Router
from tasuki.rollout.routing.schedule import Schedule
from tasuki.rollout.routing.sweeps import sweep
from tasuki.rollout.view import arrivals, clock, giving_up
from tasuki.rollout.view.jobs import ForSlice, Procedure
from tasuki.rollout.view.situation import Situation


def step(given: Situation) -> Procedure[State]:
    """Decide the next state. It must be stored before any node hears of it."""
    if stopping.has_restarted(given) or stopping.has_lapsed(given):
        return stopping.resume(given)
    situation = given.draft()
    situation.memory.note_serial(given.state.serial, given.now_s)
    situation.memory.orders.forget_unused(situation.now_s)
    situation.memory.traffic.read(given.now_s, map(given.observed.reports.get, given.fabric.endpoints))
    clock.restart_future_timers(situation)
    yield from _take_in_reports(situation, before=given.state)
    outages.end_for_those_back(situation)
    giving_up.advance(situation)
    links.advance(situation)
    switches.take_back_loaded(situation)
    for deployment in situation.in_focus():
        yield ForSlice()
        with situation.containing_faults(deployment.id):
            generations.advance(situation, deployment)
            stopping.advance(situation, deployment)
            restoring.count_lost_packets(situation, deployment, before=given.state)
            settlement.advance(situation, deployment.id)
    # A repair may need a switch that is empty, and cannot recall one that is being loaded or is granted.
    has_failures = bool(situation.observed.down or situation.observed.troubled)
    switches.advance(situation, may_take=not has_failures)
    yield ForSlice()
    forget_what_is_unstuck(situation)
    drain_plan.advance(situation)

    # Routing is slow, and no repair, commit or count of losses should have to wait for it to be sent.
    has_news = _has_urgent_news(given, situation.state)
    needs = yield from _needs(situation, only_repairs=True)
    repairs = {name: need for name, need in needs.items() if need is Need.REPAIR}
    yield from routes.renew(situation, repairs)
    if has_failures:
        switches.advance(situation)
    if not repairs:
        with situation.containing_faults(None):
            yield from switches.grant_silent_loaders(situation)
    if not stopping.awaits_silent_nodes(situation):
        sweep(situation)
    # During a stop, repairs let the last packets out. All other work waits for the start.
    if situation.state.stop:
        deadlines.date_waits(situation)
        return situation.state
    if not restarts.awaiting_a_rack(situation):
        situation = yield from _roll_out(situation, has_news=has_news, has_laid_repairs=bool(repairs))

    yield ForSlice()
    _forget(situation)
    with situation.containing_faults(None):
        machines.advance(situation)
        changes.advance(situation)
        moves.advance(situation)
        deadlines.date_waits(situation)
    return situation.state


def _roll_out(situation: Situation, *, has_news: bool, has_laid_repairs: bool) -> Procedure[Situation]:
    """Claim switches and renew routes. Returns the draft to go on with.

    During repairs, only work that changes no other deployment's routes goes on. All other work gets a step
    now and then, and must do all that it can in that step, so it waits for its routes.
    """
    memory, is_repairing = situation.memory, _is_repairing(situation)
    if arrivals.is_a_crowd_arriving(situation):
        memory.detoured_s = situation.now_s
    gives_way = is_repairing and (_gives_way(situation, has_laid_repairs=has_laid_repairs) or has_news)
    memory.orders.is_open = gives_way or not is_repairing
    if gives_way:
        claims = Claims.UNCROSSED
    else:
        claims = Claims.ALL if _may_wait(situation, has_news=has_news) else Claims.QUICK
    if not has_laid_repairs or not gives_way:
        situation = yield from claim(situation, claims)
        switches.advance(situation)
    needs = yield from _needs_with_routes_at_hand(situation, only_flips=gives_way)
    yield from routes.renew(situation, needs)
    if claims is Claims.ALL:
        memory.giving_way_since_s = None
    return situation


def _take_in_reports(situation: Situation, before: State) -> Procedure[None]:
    observed, restarted = situation.observed, []
    stamp, arrival = situation.memory.taken_in or (None, 0)
    reporters = sorted(
        observed.reported_since(arrival) if stamp is before.tallies.stamp else observed.reports
    )
    for node in reporters:
        yield ForSlice()
        report = observed.reports[node]
        tally, known = before.tallies.get(node), before.nodes.get(node)
        if tally and known and tally.sequence == report.sequence and tally.boot == report.boot == known.boot:
            continue
        accounts.absorb_report(situation, node)
        if report.boot != before.node(node).boot:
            if before.node(node).boot:
                restarted.append(node)
            _admit_boot(situation, node, report)
    accounts.date_silences(situation, before, reporters)
    _date_absences(situation, reporters)
    counters.book_deaths(situation)
    accounts.book_dead_queues(situation)
    stored_queues.forget_finished(situation.state)
    losses.date_reports(situation, before, reporters)
    situation.memory.taken_in = situation.state.tallies.stamp, observed.arrivals
    if restarted:
        switches.reload(situation, restarted)


def _date_absences(situation: Situation, reporters: list[str]) -> None:
    """Store when each switch was first missed, so that no new leader begins the wait for it again."""
    state, observed = situation.state, situation.observed
    for name in sorted(observed.down.keys() & situation.fabric.switches.keys() & state.nodes.keys()):
        stored_s, missed_s = state.nodes[name].missed_s, observed.down[name]
        is_inherited = stored_s is not None and stored_s < missed_s and name not in observed.reports
        if stored_s != missed_s and not is_inherited:
            situation.update_node(name, missed_s=missed_s)
    for name in reporters:
        if state.node(name).missed_s is not None and situation.up(name):
            situation.update_node(name, missed_s=None)


def _admit_boot(situation: Situation, name: str, report: NodeReport) -> None:
    """Store a node's new boot. Only a config that names it counts, and a deposed leader cannot store one."""
    state, before = situation.state, situation.state.node(name)
    on_disk = frozenset(number for holding in report.registers.values() for number in holding.standings)
    situation.update_node(
        name, boot=report.boot, pipeline=Pipeline(), blocked=(), on_disk=on_disk, rode_out=frozenset()
    )
    has_lost_counts = before.boot and before.boot not in state.tallies[name].recovered_boots
    for generation in state.generations.on(name):
        if generation.stage is Stage.PENDING and name in generation.routing.entries:
            del state.generations[generation.number]
        elif name in generation.routing.copiers or name in situation.endpoints_of(generation):
            is_short = has_lost_counts and not last_counts.has_run_since(
                situation, name, generation.number, generation.committed_after
            )
            restarted = generation.restarted | {name} if is_short else generation.restarted
            situation.update_generation(generation, invited=generation.invited - {name}, restarted=restarted)
    for link in list(state.hold_downs):
        if name in link_ends(link):
            del state.hold_downs[link]
    if before.boot and before.admin_state is not AdminState.DRAINED:
        away_s = situation.observed.back.get(name)
        gap = f" after at least {away_s:.1f} s" if away_s else ""
        is_endpoint = name in situation.fabric.endpoints
        fate = "has waited for it" if before.is_restarting else "was lost"
        loss = f"What its hosts sent meanwhile {fate}." if is_endpoint else "It is empty."
        situation.record("restarted", f"{name} has restarted{gap}. {loss}", switches=(name,))


def _has_urgent_news(before: Situation, after: State) -> bool:
    """Say whether the step has committed a generation, or closed one that a failure had hit."""
    for number, new in differences(before.state.generations, after.generations).items():
        if (old := before.state.generations.get(number)) is None:
            continue
        stage = new.stage if new else None
        if old.stage is Stage.PENDING and stage is Stage.COMMITTED:
            return True
        if old.stage is Stage.COMMITTED and stage is not Stage.COMMITTED and losses.is_hit(before, old):
            return True
    return False


def _needs(situation: Situation, *, only_repairs: bool = False) -> Procedure[dict[str, Need]]:
    """Find the deployments that need new routes, and might get them.

    The deployments with the oldest routes go first.
    """
    state = situation.state
    waiting = arrivals.awaiting_routes(situation) | restarts.awaiting_a_rack(situation)
    waiting |= awaiting_a_machine(situation)
    needs = {}
    for deployment in sorted(
        situation.in_focus(), key=lambda each: getattr(state.newest(each.id), "number", 0)
    ):
        if deployment.id in waiting:
            continue
        yield ForSlice()
        need = None
        with situation.containing_faults(deployment.id, only_reads=True):
            if only_repairs and not routes.may_need_repair(situation, deployment):
                continue
            need = routes.need_for_routes(situation, deployment)
            if need is None and not state.pending(deployment.id):
                situation.memory.routes.pop(deployment.id, None)
            elif not routes.is_worth_trying(situation, deployment):
                need = None
        if need:
            needs[deployment.id] = need
    return needs


def _may_wait(situation: Situation, *, has_news: bool) -> bool:
    """Say whether a step may do slow work. Commits and flips go first, for a tick at most."""
    memory, state = situation.memory, situation.state
    is_awaited = has_news or any(
        _is_awaited(state, each) for each in state.deployments.keys() & memory.orders
    )
    if is_awaited and situation.now_s < memory.could_wait_s + situation.policy.tick_s:
        return False
    memory.could_wait_s = situation.now_s
    has_paused = situation.now_s >= memory.slow_to_fail_s + situation.policy.pause_after_a_slow_claim_s
    return has_paused and not memory.are_claims_put_off


def _needs_with_routes_at_hand(situation: Situation, *, only_flips: bool) -> Procedure[dict[str, Need]]:
    """Order routes for the deployments that need them.

    Flips go first, and then the detours that switches wait for, of which the largest take longest to find.
    """
    state, policy, under_way = situation.state, situation.policy, situation.memory.orders.under_way()
    ready: dict[str, Need] = {}
    needs = yield from _needs(situation)
    situation.memory.put_off = pace.waiting_to_flip(situation).union(needs)
    needs = pace.with_a_turn(situation, needs)
    crossing = state.generations.on(*situation.claimed_for_loading())
    in_the_way = {
        each.deployment: len(each.routing.entries) for each in crossing if each.stage is Stage.COMMITTED
    }
    for name in sorted(needs, key=lambda each: (not _is_awaited(state, each), -in_the_way.get(each, 0))):
        need = needs[name]
        is_pressing = need is Need.DRAIN or name in in_the_way or _is_awaited(state, name)
        most = policy.renewals_in_a_step if is_pressing else policy.unawaited_renewals_in_a_step
        most = max(most, most * len(needs) // policy.backlog_for_larger_steps)
        if only_flips and (need is Need.REPAIR or not _is_awaited(state, name)):
            continue
        is_new = name not in situation.memory.orders
        if name in under_way or len(ready) >= most or (is_new and len(under_way) >= most):
            continue
        if need is not Need.REPAIR and (yield from Router.order(situation, [state.deployments[name]])):
            under_way.add(name)
        else:
            ready[name] = need
    return ready


def _is_awaited(state: State, name: str) -> bool:
    deployment = state.deployments[name]
    return deployment.serving != deployment.target or deployment.is_interrupted


def _gives_way(situation: Situation, *, has_laid_repairs: bool) -> bool:
    """Say whether other work waits for repairs. It gets a step now and then, even if they never end."""
    memory = situation.memory
    if memory.giving_way_since_s is None:
        memory.giving_way_since_s = situation.now_s
    # Each new leader begins that wait afresh, and may not last for as long.
    policy = situation.policy
    wait_s = policy.retry_drain_s if is_a_drain_overdue(situation) else policy.right_of_way_s
    return has_laid_repairs or situation.now_s < memory.giving_way_since_s + wait_s


def _is_repairing(situation: Situation) -> bool:
    """Say whether other work should wait, for damaged generations to close or stranded flows to get a path.

    A claim would replace the new routes with later ones, and any routing delays the steps that follow.
    """
    state = situation.state
    repairs = [successor for _, successor in losses.Damage(situation).under_repair()]
    for generation in state.generations.unusual:
        if generation.stage is Stage.PENDING and gives_paths_back(state, generation):
            repairs.append(generation)
    return any(situation.now_s < repair.created_s + situation.policy.right_of_way_s for repair in repairs)


def _forget(situation: Situation) -> None:
    """Drop the deleted deployments that have left the fabric, unused releases, past detours and schedules."""
    state = situation.state
    for deployment in [each for each in unsettled_deployments(state) if each.target is None]:
        remaining = state.generations_of(deployment.id)
        if any(each.release is not None or each.stage is Stage.PENDING for each in remaining):
            continue
        if any(ended_routes.admitting_racks(situation, each) for each in remaining):
            continue
        if state.awaits_arrays_of(deployment):
            continue
        del state.deployments[deployment.id]
        for generation in remaining:
            del state.generations[generation.number]
        state.totals.put(deployment.id, None)
        state.strings.pop(deployment.id, None)
        state.string_types.pop(deployment.id, None)
        generations.forget_saved_cells(state, deployment)
        for key in state.versions.of(deployment.id):
            del state.versions[key]
        situation.memory.routes.pop(deployment.id, None)
        situation.memory.moves.pop(deployment.id, None)
        situation.memory.too_early.pop(deployment.id, None)
    for serial in unused_releases(state):
        del state.releases[serial]
    for release in releases_with_detours(state.releases).values():
        if state.requested().isdisjoint(release.carrying):
            state.releases[release.serial] = release.with_detour(NO_ROUTES)
    if (state.steps or state.resting) and not any(unfinished(situation)):
        Schedule().put_into(state)
