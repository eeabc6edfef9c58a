"""The rollout planner: a pure function from what is stored and what is reported to what to store next.

It keeps nothing between calls, so recovering from a crash is the same as carrying on. The caller must
store the result before it tells any node of it.
"""

from collections.abc import Iterator
from itertools import islice

from tasuki.forwarding import Pipeline
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Duty, Generation, Stage, State, link_ends, link_name
from tasuki.rollout.steps import accounts, dead_ends, generations, repairs, switches

SHUN_S = 5.0
SHUN_WHEN_NEEDED_S = 0.5
RENEWALS_IN_A_STEP = 12


def step(given: Situation) -> State:
    situation = given.draft()
    for node, report in situation.observed.reports.items():
        if report.boot != situation.state.node(node).boot:
            _admit(situation, node, report.boot)
        accounts.absorb(situation.state, node, report, situation.observed.before_restart.get(node))
    accounts.date_reports(situation, before=given.state)
    _shun_broken_links(situation)
    for deployment in list(situation.state.deployments.values()):
        generations.advance(situation, deployment)
    switches.advance(situation)
    # Routing is slow, and no repair, commit or count of losses should have to wait for it to be sent.
    has_news = _has_committed(given.state, situation.state) or repairs.has_closed_one(given, situation.state)
    if not repairs.repair(situation) and not has_news:
        situation = switches.claim(situation)
        switches.advance(situation)
        _renew_some(situation)
    _forget(situation.state)
    return situation.state


def _has_committed(before: State, after: State) -> bool:
    pending = (number for number, g in before.generations.items() if g.stage is Stage.PENDING)
    return any(
        number in after.generations and after.generations[number].stage is not Stage.PENDING
        for number in pending
    )


def _renew_some(situation: Situation) -> None:
    """Those whose routes are oldest go first. The rest wait a step, so that every step is short."""
    state = situation.state
    enough = len(state.generations) + RENEWALS_IN_A_STEP
    newest = {generation.deployment: number for number, generation in state.generations.items()}
    in_turn = sorted(state.deployments.values(), key=lambda d: newest.get(d.id, 0))
    due = (deployment for deployment in in_turn if generations.is_due(situation, deployment))
    while batch := list(islice(due, enough - len(state.generations))):
        generations.renew(situation, batch)


def store_is_behind(situation: Situation) -> str | None:
    """A node that has seen a revision which the store has not. Nothing may then be planned."""
    reports = situation.observed.reports
    return next((node for node, report in reports.items() if report.revision > situation.state.serial), None)


def _admit(situation: Situation, name: str, boot: str) -> None:
    """Stores a node's new boot. Only a config that names it counts, and a deposed leader cannot store one."""
    state, before = situation.state, situation.state.node(name)
    duty = Duty.LEAVING if before.duty is Duty.LOADING else before.duty
    situation.update_node(name, boot=boot, duty=duty, pipeline=Pipeline(), blocked=())
    for generation in list(state.generations.values()):
        if generation.stage is Stage.PENDING and name in generation.routing.entries:
            del state.generations[generation.number]
    for link in [link for link in state.shunned if name in link_ends(link)]:
        del state.shunned[link]
    if before.boot and duty is not Duty.OUT:
        since_s = situation.observed.back.get(name)
        gap = f" after at least {since_s:.1f} s" if since_s else ""
        lost = (
            "What its hosts sent meanwhile was lost."
            if name in situation.fabric.endpoints
            else "It is empty."
        )
        situation.record("restarted", f"{name} has restarted{gap}. {lost}", switches=(name,))


def _shun_broken_links(situation: Situation) -> None:
    """New routes keep off a link that broke between two live nodes, and try it again after a while."""
    state = situation.state
    needed = _needed_links(situation) if state.shunned else ()
    for link, until_s in list(state.shunned.items()):
        if until_s - (SHUN_S - SHUN_WHEN_NEEDED_S) * (link in needed) <= situation.now_s:
            del state.shunned[link]
    broken: set[str] = set()
    restored: set[str] = set()
    for deployment in state.deployments if situation.observed.troubled else ():
        for generation in filter(None, (state.current(deployment), state.pending(deployment))):
            broken.update(_broken_links(situation, generation))
            restored.update(_restored_links(situation, generation))
    for link in sorted(broken - restored):
        state.shunned.setdefault(link, situation.now_s + SHUN_S)
    for link in restored:
        state.shunned.pop(link, None)


def _restored_links(situation: Situation, generation: Generation) -> Iterator[str]:
    """The links that broke, and by the word of both ends carry packets again."""
    for node in generation.routing.entries:
        progress = situation.heard(node, generation)
        for neighbour in progress.restored if progress else ():
            far_end = situation.heard(neighbour, generation)
            if far_end and node in far_end.restored:
                yield link_name(node, neighbour)


def _broken_links(situation: Situation, generation: Generation) -> Iterator[str]:
    for node in generation.routing.entries:
        progress = situation.progress(node, generation)
        for neighbour in sorted(progress.down) if progress and progress.cut else ():
            restarted = generation.stage is Stage.COMMITTED and not situation.holds(neighbour, generation)
            if situation.up(neighbour) and not restarted:
                yield link_name(node, neighbour)


def _needed_links(situation: Situation) -> set[str]:
    """The shunned links that may be all that keeps a flow stranded, or packets parked."""
    state = situation.state
    if any(dead_ends.are_parked(situation, deployment) for deployment in state.deployments):
        return set(state.shunned)
    currents = filter(None, map(state.current, state.deployments))
    return {name for current in currents if current.routing.stranded for name in current.missing}


def _forget(state: State) -> None:
    """Drops the deleted deployments that have left the fabric, and the releases that nothing runs."""
    for deployment in list(state.deployments.values()):
        remaining = state.generations_of(deployment.id) if deployment.target is None else None
        if remaining is not None and all(
            g.release is None and g.stage is not Stage.PENDING for g in remaining
        ):
            del state.deployments[deployment.id]
            state.totals.pop(deployment.id, None)
            for generation in remaining:
                del state.generations[generation.number]
            state.versions = {k: v for k, v in state.versions.items() if v.deployment != deployment.id}
    used = {serial for d in state.deployments.values() for serial in (d.target, d.interim, d.serving)}
    used.update(generation.release for generation in state.generations.values())
    for serial in state.releases.keys() - used:
        del state.releases[serial]
