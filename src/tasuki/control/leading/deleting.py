"""Deletes a deployment, and keeps for a day what brings it back.

The invariant: **the commit that deletes a deployment also names its latest version's document, and every
write that was answered.** Writes wait from before the rows are read until that commit. Edits do not wait, so
the commit checks that the version is still the one that was read, and otherwise the deletion begins again.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from tasuki.control.leading.files import Files
from tasuki.control.leading.leader import Leader
from tasuki.control.persistence.store_room import require_room, room_for_deleted_bytes
from tasuki.entries.items import encode
from tasuki.errors import InputError, NotFoundError, QuotaError, UnavailableError
from tasuki.rollout import Deployment, Requester, Situation, State, intent, version_key
from tasuki.rollout.intent import trash
from tasuki.rollout.model.deployment_records import Deleted, Remains
from tasuki.rollout.model.inheritance import InheritanceChangedError
from tasuki.values.digests import digest

_LOOK_FOR_EXPIRED_EVERY_S = 60.0

Change = Callable[[Callable[[Situation], State]], Awaitable[State]]


async def delete(leader: Leader, name: str, caller: Requester, change: Change) -> None:
    while deployment := leader.state.named(name):
        async with leader.entries.being_deleted(deployment):
            with contextlib.suppress(InheritanceChangedError):
                rows = await _rows_to_keep(leader, deployment, caller.tenant)
                async with leader.blobs.holding({digest(rows): rows} if rows else {}):
                    await change(partial(_delete, leader, deployment, rows, caller.name))
                return
    await change(lambda now: intent.delete(now, name, caller.name))


def remains_of(state: State, deployment: Deployment, written_rows: bytes) -> Remains:
    latest = state.versions[version_key(deployment.id, deployment.version)]
    return Remains(
        latest.number,
        latest.document,
        latest.row_texts,
        digest(written_rows) if written_rows else "",
        state.strings.get(deployment.id, {}),
        state.string_types.get(deployment.id, {}),
        deployment.kept_versions,
    )


async def _rows_to_keep(leader: Leader, deployment: Deployment, tenant: str | None) -> bytes | None:
    """A deletion must free a full store, and end a damaged deployment. It then keeps nothing."""
    try:
        rows = await _written_rows(leader, deployment, tenant)
    except (InputError, NotFoundError):
        return None
    try:
        require_room(leader.term, deployment.tenant or None, len(rows))
    except QuotaError:
        return None
    return rows


async def _written_rows(leader: Leader, deployment: Deployment, tenant: str | None) -> bytes:
    latest = leader.state.versions.get(version_key(deployment.id, deployment.version))
    if latest is None or leader.entries.has_only_its_file(deployment, latest.number):
        return b""
    file = await Files(leader, deployment, tenant).given_by(
        *await leader.blobs.get_with_texts(latest.document)
    )
    return encode(await leader.entries.written_rows(deployment, file))


def _delete(leader: Leader, read: Deployment, rows: bytes | None, author: str, now: Situation) -> State:
    deployment = intent.find(now.state, read.name)
    if (deployment.id, deployment.version) != (read.id, read.version):
        raise InheritanceChangedError(f"{read.name} has changed meanwhile.")
    state = intent.delete(now, read.name, author)
    if trash.is_being_brought_back(state, deployment):  # It may lack rows that the earlier deletion has.
        return state
    trash.forget(state, read.name)
    if rows is not None:
        remains = remains_of(now.state, deployment, rows)
        deleted = Deleted(read.tenant, author, now.now_s, remains, leader.term.stored_bytes(remains.blobs))
        trash.put(state, read.name, deleted, most_bytes=room_for_deleted_bytes(leader.term))
    return state


async def empty_the_trash(leader: Leader) -> None:
    """Run until cancelled."""
    while True:
        await asyncio.sleep(_LOOK_FOR_EXPIRED_EVERY_S)
        if trash.expired(leader.situation()):
            with contextlib.suppress(UnavailableError):
                await leader.change(trash.without_expired)
