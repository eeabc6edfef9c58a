"""Bringing a deployment back, after its deletion or from a backup.

Either is one edit, with one commit: see `leading/comebacks.py`. So it is whole or has changed nothing, no
packet meets the version without its rows, and a repeat gets the first answer. Whoever asks, the edit must be
within the present rights of the tenant that owns the name.
"""

from dataclasses import replace
from functools import partial
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request

from tasuki import api
from tasuki.control.http.access import Context, GuardedRoute, RequestContext, SubmissionRoute
from tasuki.control.http.routes.submissions import (
    IdempotencyKey,
    Name,
    acknowledge,
    answer_to_a_copy,
    read_document,
    scoped_key,
)
from tasuki.control.leading import last_arrays
from tasuki.control.leading.parcels import Parcel
from tasuki.control.persistence.store_room import require_room, require_room_for_version
from tasuki.errors import ConflictError, ForbiddenError
from tasuki.fabric import Reason
from tasuki.fabric.refusal import DATA_LOSS
from tasuki.rollout.intent import tenancy, trash
from tasuki.rollout.model.deletion_records import Comeback, Remains, SavedArrays

_HOW_TO_ACCEPT = "To give that up, run `tasuki store restore` with `--accept-loss`."


class _OperatorsSubmissionRoute(SubmissionRoute):
    for_tenants = False
    largest_body_bytes = 256 << 20


router = APIRouter(prefix="/v1/deleted", tags=["deployments"], route_class=GuardedRoute)
operator_router = APIRouter(
    prefix="/v1/restored", tags=["deployments"], route_class=_OperatorsSubmissionRoute
)


@router.get("")
async def list_deleted(context: Context) -> list[api.DeletedDeployment]:
    """The deletions that can be undone, oldest first."""
    return [
        api.DeletedDeployment(
            name=name,
            version=each.remains.version.number,
            author=each.author,
            deleted_s=each.deleted_s,
            expires_s=each.deleted_s + trash.KEPT_FOR_S,
        )
        for name, each in trash.visible(context.situation, context.tenant).items()
    ]


@router.delete("/{name}", status_code=204)
async def purge_deleted(name: str, context: Context) -> None:
    """Forget a deleted deployment now, which frees its room in the store."""
    name, author = context.full_name(name), context.caller.name
    await context.change_once(partial(trash.purge, tenant=context.tenant, name=name, author=author))


@router.post("/{name}/restore")
async def undo_deletion(
    name: str, context: Context, idempotency_key: IdempotencyKey = None
) -> api.Acknowledgement:
    """Deploy it again as it was, with its rows, registers and counters."""
    name = context.full_name(name)

    async def in_turn() -> api.Acknowledgement:
        if answer := answer_to_a_copy(context, name, idempotency_key):
            return answer
        await last_arrays.until_saved(context.leader, name)
        now = context.leader.situation()
        deleted = trash.find(now, context.tenant, name)
        if now.state.named(name):
            raise ConflictError(f"Another deployment is named {name} by now.")
        return await _bring_back(context, name, Comeback(deleted.remains, deleted.deleted_s), idempotency_key)

    return await context.leader.in_edit_turn(name, in_turn)


@operator_router.put("/{name}")
async def restore_deployment(
    name: Name,
    request: Request,
    context: Context,
    idempotency_key: IdempotencyKey = None,
    accept_loss: Annotated[
        bool, Query(description="Give up cells that the backup has no place for.")
    ] = False,
) -> api.Acknowledgement:
    """For `tasuki store restore --only`: replace one deployment's program and rows with a backup's."""
    leader = context.leader

    async def in_turn() -> api.Acknowledgement:
        if answer := answer_to_a_copy(context, name, idempotency_key):
            return answer
        parcel = await leader.workers.run(partial(Parcel.decode, await request.body()), None)
        require_room_for_version(leader.term, leader.state, None, parcel.blobs)
        async with leader.blobs.holding(parcel.blobs):
            comeback = Comeback(parcel.remains)
            return await _bring_back(context, name, comeback, idempotency_key, accepts_loss=accept_loss)

    try:
        return await leader.in_edit_turn(name, in_turn)
    except api.RefusedError as refusal:
        remedy = {"remedy": _HOW_TO_ACCEPT}
        reasons = [
            each.model_copy(update=remedy) if each.code == DATA_LOSS else each for each in refusal.reasons
        ]
        raise api.RefusedError(str(refusal), reasons) from None


async def _bring_back(
    context: RequestContext, name: str, comeback: Comeback, key: str | None, *, accepts_loss: bool = False
) -> api.Acknowledgement:
    """The caller has the deployment's turn."""
    leader, remains, version = context.leader, comeback.remains, comeback.remains.version
    owner = tenancy.tenant_of(leader.state, name)
    as_owner = replace(context.caller, tenant=owner or None, rights=leader.state.tenants.get(owner))
    body = await leader.blobs.get(version.document)
    wanted, document = await read_document(replace(context, caller=as_owner), name, body, is_sent=False)
    if remains.deployment.tenant and not owner:
        tenancy.require_no_tenants_vnis(leader.state, wanted.service)
    if not remains.catalog:  # Before schema 8, only the document had them.
        remains = replace(
            remains, deployment=replace(remains.deployment, kept_names=document.request.kept_names)
        )

    known = leader.state.named(name)
    if known is None and remains.arrays:
        saved = await leader.blobs.get(remains.arrays)
        require_room(leader.term, owner or None, len(saved), in_the_ledger=True)
        comeback = replace(comeback, arrays=msgspec.msgpack.decode(saved, type=SavedArrays))
    pauses = known is None and remains.deployment.paused and remains.deployment.serving is None
    is_held = pauses or bool(known and known.paused and not known.is_paused_by_an_edit)
    request = context.keyed.request if context.keyed else ""
    wanted = replace(
        wanted,
        comeback=replace(comeback, remains=remains, warnings=_warnings(name, remains, is_held=is_held)),
        idempotency_key=scoped_key(context, key),
        sent=request,
        copy=request,
        message=f"Version {version.number}, brought back {comeback.source}.",
        as_submitted=version.as_submitted,
        pauses=pauses,
        accepts_loss=accepts_loss,
    )
    try:
        return await acknowledge(context, wanted, document)
    except ForbiddenError as error:
        if context.tenant or not owner:
            raise
        raise ForbiddenError(f"The rights of {owner} no longer allow {name}. It is told: {error}") from None


def _warnings(name: str, remains: Remains, *, is_held: bool) -> tuple[Reason, ...]:
    warnings = []
    if (kept := remains.version.number) < (latest := remains.deployment.version):
        message = (
            f"This is version {kept}, which served. A pause held version {latest} back, which is left out."
        )
        warnings.append(Reason("held_version_left_out", message, subjects=(name,)))
    if is_held:
        message = f"Its rollout stays paused, so it goes live only after `tasuki rollout resume {name}`."
        warnings.append(Reason("paused", message, subjects=(name,)))
    return tuple(warnings)
