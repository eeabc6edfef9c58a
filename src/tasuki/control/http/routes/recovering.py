"""Bringing a deployment back, after its deletion or from a backup.

It goes as a controller's saved config does: the document is acknowledged with the rollout paused, the rows
are written, and the rollout is resumed. So **no packet meets the version without its rows**. A request that
is cut short leaves it paused, and its repeat begins again. A pause that somebody has asked for stands.
"""

import itertools
from dataclasses import replace
from functools import partial

import msgspec
from fastapi import APIRouter, Request

from tasuki import api
from tasuki.control.http.access import Context, GuardedRoute, RequestContext, SubmissionRoute
from tasuki.control.http.routes.submissions import Name, submit_version
from tasuki.control.leading.parcels import Parcel
from tasuki.entries import Code, Update, Verb
from tasuki.entries.comparing import Differences
from tasuki.entries.edits import Returned, SetAside
from tasuki.entries.items import encode
from tasuki.entries.rewriting import updates_for
from tasuki.errors import ConflictError
from tasuki.rollout import Deployment, Situation, State, intent
from tasuki.rollout.intent import repeats, trash
from tasuki.rollout.model.deployment_records import Remains
from tasuki.rollout.model.state import version_key
from tasuki.values.digests import digest
from tasuki.writes import Write


class _OperatorsSubmissionRoute(SubmissionRoute):
    for_tenants = False


router = APIRouter(prefix="/v1/deleted", tags=["deployments"], route_class=GuardedRoute)
operator_router = APIRouter(
    prefix="/v1/restored", tags=["deployments"], route_class=_OperatorsSubmissionRoute
)

_UPDATES_IN_A_WRITE = 2000


@router.get("")
async def list_deleted(context: Context) -> list[api.DeletedDeployment]:
    """The deletions that can be undone, oldest first."""
    return [
        api.DeletedDeployment(
            name=name,
            version=each.remains.version,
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
async def undo_deletion(name: str, context: Context) -> api.Acknowledgement:
    """Deploy its last version again, with its rows. Registers and counters begin afresh."""
    name = context.full_name(name)

    async def in_turn() -> api.Acknowledgement:
        now = context.leader.situation()
        remains, known = trash.find(now, context.tenant, name).remains, now.state.named(name)
        if known and not trash.is_being_brought_back(now.state, known):
            raise ConflictError(f"Another deployment is named {name} by now.")
        return await _bring_back(context, name, remains, "after its deletion", leaves_the_trash=True)

    return _answer_to_a_repeat(context, name) or await context.leader.in_edit_turn(name, in_turn)


@operator_router.put("/{name}")
async def restore_deployment(name: Name, request: Request, context: Context) -> api.Acknowledgement:
    """For `tasuki store restore --only`: replace one deployment's program and rows with a backup's."""
    leader = context.leader

    async def in_turn() -> api.Acknowledgement:
        parcel = await leader.workers.run(partial(Parcel.decode, await request.body()), None)
        async with leader.blobs.holding(parcel.blobs):
            return await _bring_back(context, name, parcel.remains, "from a backup")

    return _answer_to_a_repeat(context, name) or await leader.in_edit_turn(name, in_turn)


def _answer_to_a_repeat(context: RequestContext, name: str) -> api.Acknowledgement | None:
    if not (earlier := repeats.earlier(context.leader.state, context.keyed)):
        return None
    release = context.leader.state.target(intent.find(context.leader.state, name))
    return api.Acknowledgement(
        version=release.version,
        metadata_bytes=release.chain.metadata_bytes,
        restored_rows=earlier.restored_rows,
        warnings=_warnings_of_a_pause(context.leader.state, name),
    )


def _warnings_of_a_pause(state: State, name: str) -> tuple[api.Reason, ...]:
    if not ((deployment := state.named(name)) and deployment.paused):
        return ()
    message = (
        f"Its rollout stays paused, so it goes live only after `tasuki rollout resume {name}`."
        " Like any write, the written rows are in the version that serves already."
    )
    return (api.Reason(code="paused", message=message, subjects=(name,)),)


async def _bring_back(
    context: RequestContext, name: str, remains: Remains, whence: str, *, leaves_the_trash: bool = False
) -> api.Acknowledgement:
    leader, author = context.leader, context.caller.name
    body = await leader.blobs.get(remains.document)
    written = SetAside.decode(await leader.blobs.get(remains.written_rows)) if remains.written_rows else None
    if known := leader.state.named(name):
        _require_same_strings(leader.state, known, remains)
        body = await leader.workers.run(partial(_replacing_the_entries, body), context.tenant)
    message = f"Version {remains.version}, brought back {whence}."
    acknowledged = await submit_version(
        context, name, body, None, None, message=message, pauses=True, was_stored=True
    )
    deployment = intent.find(leader.state, name)
    if remains.strings:
        await leader.change(partial(_with_strings, deployment, remains))
    if known and written:
        await _note_for_an_undo(context, deployment, written, is_whole=False)
    count = await _write_again(context, deployment, acknowledged.version, written) if written else 0
    if known and written:
        await _note_for_an_undo(context, deployment, written, is_whole=True)

    def finish(now: Situation) -> State:
        if (found := intent.find(now.state, name)).id != deployment.id:
            raise ConflictError(f"{name} was deleted meanwhile.")
        situation = now.draft()
        if found.is_paused_by_an_edit:
            situation = replace(now, state=intent.pause(now, name, author, paused=False))
        situation.update_deployment(found, kept_versions=max(found.kept_versions, remains.kept_versions))
        if leaves_the_trash:
            trash.forget(situation.state, name)
        words = f"{name} is brought back {whence}, with written rows: {count:,}."
        situation.record("brought_back", words, deployment=found.id, version=found.version, author=author)
        return repeats.remember(situation.state, context.keyed, restored_rows=count)

    await leader.change(finish)
    warnings = acknowledged.warnings + _warnings_of_a_pause(leader.state, name)
    return acknowledged.model_copy(update={"restored_rows": count, "warnings": warnings})


def _replacing_the_entries(body: bytes) -> bytes:
    return msgspec.json.encode(
        msgspec.json.decode(body, type=dict[str, msgspec.Raw]) | {"keep_entries": False}
    )


def _require_same_strings(state: State, known: Deployment, remains: Remains) -> None:
    """Rows have numbers for a controller's strings. The version that serves must read them alike."""
    present = state.strings.get(known.id, {})
    if present and any(
        not held.items() <= present.get(kind, {}).items() for kind, held in remains.strings.items()
    ):
        raise ConflictError(
            f"The strings in the rows of {known.name} have other numbers now. Delete it first."
        )


def _with_strings(deployment: Deployment, remains: Remains, now: Situation) -> State:
    state = now.state.draft()
    if deployment.id in state.deployments and not state.strings.get(deployment.id):
        state.strings[deployment.id], state.string_types[deployment.id] = (
            remains.strings,
            remains.string_types,
        )
    return state


async def _note_for_an_undo(
    context: RequestContext, deployment: Deployment, written: SetAside, *, is_whole: bool
) -> None:
    """Say that these rows come with the latest version. As writes they would win over what it replaces."""
    leader, key = context.leader, version_key(deployment.id, deployment.version)
    earlier = leader.state.versions[key].set_aside
    own = SetAside.decode(await leader.blobs.get(earlier)) if earlier else SetAside(written.schema, {})
    own.from_a_backup = SetAside(written.schema, written.writes, is_whole=is_whole)
    own.returned = Returned(written.schema, {space: list(rows) for space, rows in written.writes.items()})
    own.writes = {**dict.fromkeys(written.writes, Differences()), **own.writes}
    blob = encode(own)

    def decide(now: Situation) -> State:
        state = now.state.draft()
        if key in state.versions:
            state.versions[key] = replace(state.versions[key], set_aside=digest(blob))
        return state

    async with leader.blobs.holding({digest(blob): blob}):
        await leader.change(decide)


async def _write_again(
    context: RequestContext, deployment: Deployment, version: int, written: SetAside
) -> int:
    """Return how many rows were written. One that a controller has written meanwhile stays as it is."""
    entries, count = context.leader.entries, 0
    updates = updates_for(written, await entries.base(deployment, version))

    async def confirm(_: object) -> None:
        """The request has the deployment's turn, so no edit can come in between."""

    while some := list(itertools.islice(updates, _UPDATES_IN_A_WRITE)):
        how = Write((), atomic=False, where_reachable=True)
        outcome = await entries.write(deployment.name, some, how, confirm, context.tenant)
        for index, rejection in outcome.rejections.items():
            if not _is_done_already(some[index], rejection.code):
                raise ConflictError(
                    f"A row of {deployment.name} cannot be written again: {rejection.message}."
                    f" Version {version} lacks rows, so its rollout is paused."
                )
        count += len(some)
    return count


def _is_done_already(update: Update, code: Code) -> bool:
    return (update.verb, code) in ((Verb.INSERT, Code.ALREADY_EXISTS), (Verb.DELETE, Code.NOT_FOUND))
