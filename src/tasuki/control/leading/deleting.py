"""Deletes a deployment, and keeps for a day what brings it back.

The invariant: **the commit that deletes a deployment also keeps its records, and every write that was
answered.** Writes wait from before the log is read until that commit. Edits do not wait, so the commit checks
that the version to keep is still the one whose log was read, and otherwise the deletion begins again.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from tasuki.control.leading.leader import Leader
from tasuki.control.persistence.store_room import require_room, room_for_deleted_bytes
from tasuki.entries.items import encode
from tasuki.errors import QuotaError, UnavailableError
from tasuki.rollout import Deployment, Release, Requester, Situation, State, intent
from tasuki.rollout.intent import comebacks, trash
from tasuki.rollout.model.deletion_records import Deleted
from tasuki.rollout.model.inheritance import InheritanceChangedError
from tasuki.values.digests import digest

_LOOK_FOR_EXPIRED_EVERY_S = 60.0

Change = Callable[[Callable[[Situation], State]], Awaitable[State]]


async def delete(leader: Leader, name: str, caller: Requester, change: Change) -> None:
    while deployment := leader.state.named(name):
        async with leader.entries.being_deleted(deployment):
            with contextlib.suppress(InheritanceChangedError):
                release = _release_to_keep(leader.state, deployment)
                log = encode(leader.entries.saved_log(deployment, release))
                blobs = {digest(log): log} if _has_room(leader, deployment, len(log)) else {}
                async with leader.blobs.holding(blobs):
                    await change(
                        partial(_delete, leader, deployment, release, next(iter(blobs), None), caller)
                    )
                return
    await change(lambda now: intent.delete(now, name, caller.name))


def _release_to_keep(state: State, deployment: Deployment) -> Release:
    if (present := state.named(deployment.name)) is None or present.id != deployment.id:
        raise InheritanceChangedError(f"{deployment.name} was deleted meanwhile.")
    return comebacks.release_to_keep(state, present)


def _has_room(leader: Leader, deployment: Deployment, size_bytes: int) -> bool:
    """A deletion must free a full store, so it then keeps nothing."""
    try:
        require_room(leader.term, deployment.tenant or None, size_bytes)
    except QuotaError:
        return False
    return True


def _delete(
    leader: Leader, deployment: Deployment, read: Release, log: str | None, caller: Requester, now: Situation
) -> State:
    name = deployment.name
    if _release_to_keep(now.state, deployment).version != read.version:
        raise InheritanceChangedError(f"{name} has changed meanwhile.")
    state = intent.delete(now, name, caller.name)
    trash.forget(state, name)
    if log and (remains := comebacks.remains_of(now.state, intent.find(now.state, name), log)):
        size_bytes = leader.term.stored_bytes(remains.blobs)
        deleted = Deleted(deployment.tenant, caller.name, now.now_s, remains, size_bytes)
        trash.put(state, name, deleted, most_bytes=room_for_deleted_bytes(leader.term))
    return state


async def empty_the_trash(leader: Leader) -> None:
    """Run until cancelled."""
    while True:
        await asyncio.sleep(_LOOK_FOR_EXPIRED_EVERY_S)
        if trash.expired(leader.situation()):
            with contextlib.suppress(UnavailableError):
                await leader.change(trash.without_expired)
