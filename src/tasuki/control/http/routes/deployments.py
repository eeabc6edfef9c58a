"""Reading, pausing and deleting deployments."""

from functools import partial
from typing import Annotated

from fastapi import APIRouter, Query, Request, Response
from fastapi.responses import StreamingResponse

from tasuki import api
from tasuki.control import views
from tasuki.control.compiling.file_rows import list_chunks
from tasuki.control.compiling.pipeline_configs import with_owned_rows
from tasuki.control.http.access import Context, GuardedRoute, RequestContext, hold_until
from tasuki.control.http.polls import LONGEST_POLL_S
from tasuki.control.leading import deleting
from tasuki.control.leading.files import Files
from tasuki.entries.large_files import as_sent
from tasuki.rollout import Deployment, Situation, intent
from tasuki.rollout.intent import repeats, tenancy

router = APIRouter(prefix="/v1/deployments", tags=["deployments"], route_class=GuardedRoute)

AllowStale = Annotated[bool, Query(description="Answer even with no controller. See `counts_age_s`.")]
UntilLive = Annotated[
    int, Query(ge=0, description="Answer once this version is live at every reachable port, or after 1 s.")
]


def _view(context: RequestContext, deployment: Deployment) -> api.Deployment:
    return views.deployment(context.situation, deployment, context.packet_counts(), context.tenant)


@router.get("/{name}")
async def get_deployment(
    name: str, request: Request, context: Context, allow_stale: AllowStale = False, until_live: UntilLive = 0
) -> api.Deployment:
    """How far its latest version has come, and what has become of its packets."""
    polls, found = context.server.polls, context.find(name)
    has_ended = partial(_is_live_or_gone, found.id, until_live or found.version)
    if until_live:
        await hold_until(request, context, has_ended)
    elif polls.can_wait(context.situation, found):
        await hold_until(request, context, has_ended, at_most_s=LONGEST_POLL_S)
    if not (until_live and allow_stale):  # That caller wants the version, and counts say how old they are.
        context = await context.with_fresh_counts(allow_stale=allow_stale, deployment=found.id)
    polls.note_answer(found := context.find(name))
    return _view(context, found)


def _is_live_or_gone(deployment: str, version: int, situation: Situation) -> bool:
    now = situation.state.deployments.get(deployment)
    if now is None or now.target is None:
        return True
    return (now.reachable_version or now.live_version or 0) >= version and not now.is_interrupted


@router.get("")
async def list_deployments(context: Context, allow_stale: AllowStale = False) -> list[api.Deployment]:
    """The deployments that the caller may see, by name."""
    context = await context.with_fresh_counts(allow_stale=allow_stale)
    return [
        _view(context, deployment) for deployment in tenancy.deployments_of(context.state, context.tenant)
    ]


@router.delete("/{name}", status_code=204)
async def delete_deployment(name: str, context: Context) -> None:
    """Answered once it is durable. Packets that are under way still arrive. See `/v1/deleted`."""
    if not repeats.earlier(context.leader.state, context.keyed):
        await deleting.delete(context.leader, context.full_name(name), context.caller, context.change_once)


@router.put("/{name}/history", status_code=204)
async def keep_versions(name: str, wanted: api.HistoryRequest, context: Context) -> None:
    """Set how many versions it keeps. A lower number forgets the oldest at once."""
    name, author = context.full_name(name), context.caller.name
    await context.change_once(
        partial(intent.keep_versions, name=name, author=author, count=wanted.kept_versions)
    )


@router.get("/{name}/versions")
async def list_versions(name: str, context: Context) -> list[api.Version]:
    """The versions that can be restored, oldest first."""
    deployment = context.find(name)
    *earlier, latest = views.versions(context.state, deployment)
    entries = context.leader.entries
    now = {
        "writes": entries.write_count(deployment.id),
        "is_being_edited": context.leader.is_being_edited(deployment.name),
        "has_only_its_file": entries.has_only_its_file(deployment, deployment.version),
    }
    return [*earlier, latest.model_copy(update=now)]


@router.get("/{name}/drift")
async def get_drift(name: str, context: Context) -> dict[str, api.Drift]:
    """The tables and action profiles in which the entries differ from the last file that was applied."""
    return views.drift(await Files(context.leader, context.find(name), context.tenant).drift())


@router.get("/{name}/versions/{number}", response_model=api.DeploymentRequest)
async def get_version(
    name: str,
    number: int,
    context: Context,
    with_kept_settings: Annotated[
        bool, Query(description="Add the settings that it kept of the version before.")
    ] = False,
    file: Annotated[
        bool, Query(description="For a version that a controller made, give the last file that was applied.")
    ] = False,
) -> Response:
    """A version's document, exactly as it was submitted. A controller's has the rows of any owned tables."""
    version = context.find_version(name, number)
    document = version.file if file else version.document if with_kept_settings else version.submitted
    stored = await context.leader.blobs.get_with_texts(document)
    if document != version.file and not with_kept_settings:
        last_file = await context.leader.blobs.get_with_texts(version.file)
        adding = partial(with_owned_rows, stored.document, last_file.document)
        if (whole := await context.leader.workers.run(adding, context.tenant)) != stored.document:
            stored = last_file._replace(document=whole)
    if not stored.texts:
        return Response(stored.document, media_type="application/json")
    return StreamingResponse(as_sent(stored), media_type="application/json")


@router.get("/{name}/versions/{number}/chunks")
async def get_chunks(name: str, number: int, context: Context) -> api.RowChunks:
    """The chunks that hold the rows of a version with many rows. An edit need not send them again."""
    version = context.find_version(name, number)
    listing = partial(list_chunks, await context.leader.blobs.get(version.file))
    found = await context.leader.workers.run(listing, context.tenant)
    return found if version.file == version.submitted else found.model_copy(update={"digest": ""})


@router.get("/{name}/routes")
async def get_routes(name: str, context: Context) -> api.Routes:
    """The routes that its packets take now, and their backups."""
    return views.routes(context.state, context.find(name))


@router.post("/{name}/pause", status_code=204)
async def pause_rollout(name: str, context: Context) -> None:
    """Stay on the version that serves. New ones are acknowledged, and wait."""
    await _set_paused(context, name, paused=True)


@router.post("/{name}/resume", status_code=204)
async def resume_rollout(name: str, context: Context) -> None:
    """Roll out the latest version. It waits for edits that are under way, which count on the pause."""
    resume = partial(_set_paused, context, name, paused=False)
    known = context.state.named(context.full_name(name))
    await (context.leader.in_edit_turn(known.name, resume) if known else resume())


async def _set_paused(context: RequestContext, name: str, *, paused: bool) -> None:
    author = context.caller.name
    await context.change_once(lambda now: intent.pause(now, context.full_name(name), author, paused=paused))
