"""A planned stop of the whole cluster, which loses no counter and no register and invents no loss.

Every deployment gets a generation with no routes, as if it were deleted. Its last real one then closes in
order, so each packet in flight is delivered and counted, and each switch reports its final counters. The
planner stands still meanwhile, so the closed generation stays on its switches until its registers are saved.

Each deployment later starts again with the release that served, from its saved cells. That happens when the
operator says so, or once every node in reach has been restarted.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace

from tasuki.forwarding import Phase, Preset
from tasuki.rollout import accounts, generations, losses
from tasuki.rollout.jobs import ForJob, Procedure, ReadCellsJob, commit, until
from tasuki.rollout.routes import NO_ROUTES, holders_of
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import Deployment, Generation, Stage, State


def stop(now: Callable[[], Situation], author: str) -> Procedure[State]:
    """Bring all traffic to rest, and save what the switches hold. To repeat this does no harm."""
    yield from until(lambda: now().observed.is_complete)
    yield from commit(lambda situation: _end_all_routes(situation, author))
    deadline_s = now().now_s + now().policy.stop_waits_s
    yield from until(lambda: _is_at_rest(now()) or now().now_s > deadline_s)
    cells = yield from _read_registers(now)
    return (yield from commit(lambda situation: _save(situation, cells)))


def _read_registers(now: Callable[[], Situation]) -> Procedure[dict[str, Preset]]:
    """Read each register from a holder. Keep trying for a while, since a controller may be changing hands."""
    cells: dict[str, Preset] = {}
    deadline_s = now().now_s + now().policy.stop_waits_s
    while True:
        unread = {register: nodes for register, nodes in _holders(now()).items() if register not in cells}
        cells |= yield ForJob(ReadCellsJob(unread))
        if unread.keys() <= cells.keys() or now().now_s > deadline_s:
            return cells
        yield from _sleep(now, now().policy.tick_s)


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


def without_routes(deployment: Deployment) -> Deployment:
    """Return a deployment whose routes are being taken away, and that is to come back with what it served."""
    return replace(deployment, is_starting=deployment.serving is not None, stuck=())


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
            number = state.next_serial()
            state.generations[number] = Generation(
                number, deployment.id, None, NO_ROUTES, {}, (), frozenset(), situation.now_s, Stage.COMMITTED
            )
            state.deployments[deployment.id] = without_routes(deployment)
    return state


def _closing(state: State) -> list[Generation]:
    """List the generations that are still on their switches, oldest first."""
    return [each for each in state.generations.values() if each.stage is Stage.COMMITTED]


def _is_at_rest(situation: Situation) -> bool:
    for generation in _closing(situation.state):
        in_reach = filter(situation.up, generation.routing.entries)
        if not all(situation.reached(node, generation, Phase.CLOSED) for node in in_reach):
            return False
    return True


def _holders(situation: Situation) -> dict[str, tuple[str, ...]]:
    """Find the switches that have each register, the one with the latest writes first."""
    holders: dict[str, tuple[str, ...]] = {}
    for generation in _closing(situation.state):
        holders |= holders_of(situation, generation)
    return holders


def _save(given: Situation, cells: Mapping[str, Preset]) -> State:
    """Store the registers and the final counts, and let the closed generations go."""
    situation = given.draft()
    state = situation.state
    for node, report in situation.observed.reports.items():
        accounts.absorb(state, node, report, situation.observed.before_restart.get(node))
    losses.date_reports(situation, given.state, situation.observed.reports)
    for generation in _closing(state):
        accounts.book_lost_registers(situation, generation, generation.routing.holders.keys() - cells.keys())
    state.saved_cells.update(cells)
    for deployment in list(state.deployments.values()):
        generations.advance(situation, deployment)
    return state
