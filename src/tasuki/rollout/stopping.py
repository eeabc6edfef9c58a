"""A planned stop of the whole cluster, which loses no counter and no register and invents no loss.

Every deployment gets a generation with no routes, as if it were deleted. Its last real one then closes in
order, so each packet in flight is delivered and counted, and each switch reports its final counters. The
holders of its registers become the keepers of the empty generation, and are let go once the cells are stored.
What could not be stored stays in their custody. So it is handed over if they are still there at the start,
and is booked as lost if they are not, however the stop ended.

Each deployment later starts again with the release that served, from its saved cells. That happens when the
operator says so, or once every node in reach has been restarted.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial

from tasuki.forwarding import NO_DEPLOYMENT, Phase
from tasuki.place import TOLERANCE_MBPS
from tasuki.rollout import accounts, custody, generations, losses
from tasuki.rollout.counters import counting_copies
from tasuki.rollout.jobs import CellsRead, ForJob, Procedure, ReadCellsJob, commit, until
from tasuki.rollout.room import charge_for
from tasuki.rollout.routes import NO_ROUTES, keep_room_of_detour
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import Deployment, Generation, Stage, State, Tally


def stop(now: Callable[[], Situation], author: str) -> Procedure[list[str]]:
    """Bring all traffic to rest, and save what the switches hold. Returns what could not be saved, in words.

    It goes on for as long as it makes progress. To repeat it does no harm, and saves what has been missed.
    """
    yield from until(lambda: now().observed.is_complete and not _all_boots_are_new(now()))
    may_have_strays = _has_unopened_port(now())
    yield from commit(lambda situation: _end_all_routes(situation, author))
    yield from _wait_for_rest(now)
    if may_have_strays:
        yield from _sleep(now, now().policy.strays_reported_within_s)
    yield from commit(_save_counts)
    yield from _save_registers(now)
    return _unsaved(now())


def _all_boots_are_new(situation: Situation) -> bool:
    """Say whether no node in reach has its boot stored yet. A stop would then at once be taken for over."""
    in_reach = [(name, each) for name, each in situation.observed.reports.items() if situation.up(name)]
    return bool(in_reach) and all(situation.state.node(name).boot != each.boot for name, each in in_reach)


def _has_unopened_port(situation: Situation) -> bool:
    """Say whether a rack may be keeping packets for a port. With no routes to close, it is not waited for."""
    state = situation.state
    for deployment in state.deployments.values():
        serving, current = state.release(deployment.serving), state.current(deployment.id)
        for port in serving.chain.service.host_ports if serving else ():
            progress = situation.progress(port.endpoint, current) if current else None
            if situation.up(port.endpoint) and (progress is None or progress.phase < Phase.AWAKE):
                return True
    return False


def _wait_for_rest(now: Callable[[], Situation]) -> Procedure[None]:
    """Wait until every node in reach has closed its routes.

    Give up once none has done so for a while, and no packet has come out of them either.
    """
    while unclosed := _count_unclosed(now()):
        has_moved_on = partial(_has_moved_on, now, unclosed, _count_out(now()))
        deadline_s = now().now_s + now().policy.stop_waits_s
        yield from until(partial(_is_over, now, has_moved_on, deadline_s))
        if not has_moved_on():
            return


def _has_moved_on(now: Callable[[], Situation], unclosed: int, out: int) -> bool:
    return _count_unclosed(now()) < unclosed or _count_out(now()) > out


def _is_over(now: Callable[[], Situation], has_moved_on: Callable[[], bool], deadline_s: float) -> bool:
    return has_moved_on() or now().now_s > deadline_s


def _save_registers(now: Callable[[], Situation]) -> Procedure[None]:
    """Store each deployment's registers by themselves, so that an interruption loses only the rest.

    Keep trying for a while, since a controller may be changing hands.
    """
    deadline_s = now().now_s + now().policy.stop_waits_s
    while unsaved := _with_keepers(now().state):
        for empty in unsaved:
            if (yield from _save_one_deployment(now, empty)):
                deadline_s = now().now_s + now().policy.stop_waits_s
        if now().now_s > deadline_s or not _with_keepers(now().state):
            return
        yield from _sleep(now, now().policy.tick_s)


def _save_one_deployment(now: Callable[[], Situation], empty: Generation) -> Procedure[bool]:
    """Returns whether any register's keepers could be let go."""
    holders = {}
    for register in empty.keepers:
        holders[register] = tuple(filter(now().up, custody.with_latest_writes(now(), empty, register)))
    found: Mapping[str, CellsRead] = yield ForJob(ReadCellsJob(holders))
    state = yield from commit(lambda situation: _save_cells(situation, empty.number, found))
    after = state.generations.get(empty.number)
    return after is None or len(after.keepers) < len(empty.keepers)


def _save_cells(given: Situation, number: int, found: Mapping[str, CellsRead]) -> State:
    """Store the best copy of each register. Its keepers may go only if that has the last writes of all."""
    situation = given.draft()
    state, empty = situation.state, situation.state.generations.get(number)
    if empty is None or not state.is_stopped or empty is not state.current(empty.deployment):
        return given.state
    whole = []
    for register in empty.keepers.keys() & found.keys():
        pages, answered = found[register].pages, found[register].answered
        has_all = answered.issuperset(custody.with_latest_writes(situation, empty, register))
        is_whole = has_all and not found[register].may_change
        if pages and (is_whole or pages != state.saved_cells.get(register)):
            state.saved_cells[register] = pages
        if is_whole:
            whole.append(register)
    custody.leave_to_the_store(situation, empty, whole)
    return state


def _with_keepers(state: State) -> list[Generation]:
    """List the empty generations whose registers are yet to be saved, those with the fewest cells first."""

    def count_cells(empty: Generation) -> int:
        serving = state.release(state.deployments[empty.deployment].serving)
        segments = serving.chain.segments if serving else ()
        return sum(register.size for segment in segments for register in segment.registers)

    stopped = _closing(state) if state.is_stopped else ()
    return sorted((each for each in stopped if each.release is None and each.keepers), key=count_cells)


def _unsaved(situation: Situation) -> list[str]:
    state, unsaved = situation.state, []
    for empty in _with_keepers(state):
        for register in sorted(empty.keepers):
            switches = ", ".join(sorted(custody.with_latest_writes(situation, empty, register)))
            unsaved.append(f"the register {register} on {switches}")
    counting = {copy.switch for copy in counting_copies(state)} | _silent_racks(situation)
    if silent := counting - situation.observed.dead:
        unsaved.append(f"the latest counts on {', '.join(sorted(silent))}")
    return unsaved


def _silent_racks(situation: Situation) -> set[str]:
    """Return the racks out of reach that have routes, and have not given their final counts for them."""
    state, silent = situation.state, set()
    for generation in state.generations.values():
        for rack in situation.endpoints_of(generation):
            if not situation.up(rack) and generation.number not in state.tallies.get(rack, Tally()).closed:
                silent.add(rack)
    return silent


def _sleep(now: Callable[[], Situation], duration_s: float) -> Procedure[None]:
    end_s = now().now_s + duration_s
    yield from until(lambda: now().now_s >= end_s)


def resume(given: Situation, author: str | None = None) -> State:
    """Let the planner go on."""
    situation = given.draft()
    if situation.state.is_stopped:
        for name in situation.state.nodes:
            situation.update_node(name, stopped=False)
        situation.record("started", "The cluster starts again.", author=author)
    return situation.state


def has_restarted(situation: Situation) -> bool:
    """Say whether some nodes are in reach, and each of them has booted since the stop."""
    in_reach = [name for name in situation.observed.reports if situation.up(name)]
    for name in in_reach:
        node = situation.state.node(name)
        if node.stopped and node.boot == situation.observed.reports[name].boot:
            return False
    return bool(in_reach)


def without_routes(state: State, deployment: Deployment) -> Deployment:
    """Return a deployment whose routes are being taken away, and that is to come back with what it served.

    A way round a dead switch may be the only one at the start too. So it keeps the room that it has now,
    unless that was only borrowed.
    """
    current, load = state.current(deployment.id), deployment.load_at_stop
    if current and (release := state.release(current.release)):
        reserved, running = charge_for(release).load, {} if current.borrows_from else current.routing.load
        load = {link: mbps for link, mbps in running.items() if mbps > reserved.get(link, 0) + TOLERANCE_MBPS}
    return replace(deployment, is_starting=deployment.serving is not None, stuck=(), load_at_stop=load)


def _end_all_routes(given: Situation, author: str) -> State:
    situation = given.draft()
    state = situation.state
    if not state.is_stopped:
        situation.record("stopped", "The cluster is stopped, and carries no traffic.", author=author)
    for name in situation.fabric.neighbours:
        situation.update_node(name, stopped=True)
    for deployment in list(state.deployments.values()):
        if pending := state.pending(deployment.id):
            del state.generations[pending.number]
        current = state.current(deployment.id)
        if current and current.release is not None:
            keep_room_of_detour(state, current, is_stopping=True)
            state.deployments[deployment.id] = without_routes(state, deployment)
            number = state.next_serial()
            state.generations[number] = Generation(
                number, deployment.id, None, NO_ROUTES, {}, (), frozenset(), situation.now_s, Stage.COMMITTED
            )
            custody.pass_on(situation, current, state.generations[number], state.release(current.release))
    return state


def _closing(state: State) -> list[Generation]:
    """List the generations that are still on their switches, oldest first."""
    return [each for each in state.generations.values() if each.stage is Stage.COMMITTED]


def _count_unclosed(situation: Situation) -> int:
    """Count the shares of generations that nodes in reach have yet to close, and those that still count."""
    reports = situation.observed.reports
    unclosed = sum(situation.up(node) for node, report in reports.items() if report.counting)
    for generation in _closing(situation.state):
        in_reach = filter(situation.up, generation.routing.entries)
        unclosed += sum(not situation.reached(node, generation, Phase.CLOSED) for node in in_reach)
    return unclosed


def _count_out(situation: Situation) -> int:
    """Count the packets that have ended inside the routes. One that comes after the stop never does."""
    out = 0
    for node, report in situation.observed.reports.items():
        for deployment, counts in report.counts.items():
            if node in situation.fabric.switches and deployment != NO_DEPLOYMENT:
                out += sum(counts.values())
            else:
                out += counts.get("delivered", 0) + counts.get("program", 0)
    return out


def _save_counts(given: Situation) -> State:
    """Store the final counts, and let the closed generations go."""
    situation = given.draft()
    state = situation.state
    for node, report in situation.observed.reports.items():
        accounts.absorb(state, node, report, situation.observed.before_restart.get(node), situation.now_s)
    losses.date_reports(situation, given.state, situation.observed.reports)
    if accounts.have_tallies_moved(given.state, state):
        # Without an event, counts alone might not be stored at once.
        situation.record("stopped", "The final counts are saved.")
    for deployment in list(state.deployments.values()):
        generations.advance(situation, deployment)
    return state
