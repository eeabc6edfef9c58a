"""Carries out the guards of versions: watches each once it is live, and undoes it if it fails.

A guard is stored in the commit that acknowledges its version, and its verdict before its undo is submitted.
So it outlives its client and its leader. **It undoes only its own version:** the undo names it as its base.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from dataclasses import replace
from functools import partial

import structlog

from tasuki.control.http.access import FreshSituation, RequestContext
from tasuki.control.http.context import ServerContext
from tasuki.control.http.routes.submissions import restore_version
from tasuki.control.inspection import watching
from tasuki.control.leading.leader import Leader
from tasuki.errors import TasukiError, UnavailableError
from tasuki.rollout import Deployment, Requester, Situation, State, Version, version_key
from tasuki.rollout.model.guards import GuardRecord
from tasuki.rollout.model.indexed import mapped
from tasuki.rollout.model.predecessors import sound_predecessors
from tasuki.rollout.model.retention import owner_of_author

_LOOK_EVERY_S = 0.2
_TRY_AGAIN_AFTER_S = 1.0

log = structlog.get_logger()


@mapped
def _open_guards(version: Version) -> GuardRecord | None:
    return version.guard if version.guard and version.guard.is_open else None


async def carry_out_guards(server: ServerContext, leader: Leader) -> None:
    """Run until cancelled."""
    running: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            running, state = {key: task for key, task in running.items() if not task.done()}, leader.state
            guards = _open_guards(state.versions)
            for key in guards.keys() - running.keys():
                version, guard = state.versions[key], guards[key]
                deployment = state.deployments[version.deployment]
                serves = deployment.reachable_version or deployment.live_version or 0
                if deployment.target and serves >= version.number:
                    running[key] = tasks.create_task(_take_a_step(server, leader, deployment, version))
                elif deployment.target and serves != guard.before.version:
                    running[key] = tasks.create_task(_measure_again(leader, deployment, version, guard))


@contextlib.asynccontextmanager
async def _containing_faults(deployment: Deployment) -> AsyncIterator[None]:
    """A fault stays with its guard, which takes the same step again."""
    try:
        yield
    except Exception as error:
        if not isinstance(error, UnavailableError):
            log.exception("a guard failed", deployment=deployment.id)
        await asyncio.sleep(_TRY_AGAIN_AFTER_S)


async def _measure_again(
    leader: Leader, deployment: Deployment, version: Version, guard: GuardRecord
) -> None:
    """Another version has come to serve since the edit was sent, and the edit must be compared with it."""
    async with _containing_faults(deployment):
        if before := await watching.measure_predecessor(leader, deployment, version.number):
            guard = replace(guard, before=before, is_unseen_by_hosts=False)
            await leader.change(partial(_note, replace(version, guard=guard)))


async def _take_a_step(
    server: ServerContext, leader: Leader, deployment: Deployment, version: Version
) -> None:
    async with _containing_faults(deployment):
        if (guard := version.guard) and guard.state == "watching":
            guard = await watching.watch(leader, deployment, version.number, guard)
            version = replace(version, guard=guard)
            await leader.change(partial(_note, version))
        if guard and guard.state == "undoing":
            guard = await _undo(server, leader, deployment, version, guard)
            await leader.change(partial(_note, replace(version, guard=guard)))


async def _undo(
    server: ServerContext, leader: Leader, deployment: Deployment, version: Version, guard: GuardRecord
) -> GuardRecord:
    """Go back to what served before, as the version's author would."""
    state, number, owner = leader.state, version.number, owner_of_author(version.author)
    kept = sorted(state.versions.of(deployment.id).values(), key=lambda each: each.number)
    served = sound_predecessors(kept, number)
    later = [each.number for each in kept if each.number > number]

    def not_undone(why: str) -> GuardRecord:
        return replace(
            guard, state="not_undone", outcome=f"{guard.outcome} Version {number} was not undone{why}"
        )

    if any(each.is_rejected for each in kept if each.number == number):  # An earlier leader has undone it.
        return replace(guard, state="undone", undone_by_version=later[0])
    if later or (present := state.named(deployment.name)) is None or present.id != deployment.id:
        return not_undone(", since someone has submitted a later one, or deleted it.")
    if not served:
        return not_undone(", since no earlier version that has served is kept.")
    rights = state.tenants.get(owner)
    caller = Requester(version.author, owner if rights else None, rights)
    context = RequestContext(caller, server, leader, FreshSituation(), leader.situation().now_s, token="")
    try:
        undo = await restore_version(
            deployment.name, served[-1].number, context, base_version=number, reject=True
        )
    except UnavailableError:
        raise
    except TasukiError as error:
        return not_undone(f". {error}")
    return replace(guard, state="undone", undone_by_version=undo.version)


def _note(judged: Version, given: Situation) -> State:
    situation, key, guard = given.draft(), version_key(judged.deployment, judged.number), judged.guard
    if guard and (version := situation.state.versions.get(key)):
        situation.state.versions[key] = replace(version, guard=guard)
        if not guard.is_open:
            undo = (
                f"Version {guard.undone_by_version} is to undo the edit." if guard.undone_by_version else ""
            )
            kind = "guard_passed" if guard.state == "passed" else "guard_failed"
            message = " ".join(filter(None, (guard.outcome, undo, guard.findings)))
            situation.record(kind, message, deployment=judged.deployment, version=judged.number)
    return situation.state
