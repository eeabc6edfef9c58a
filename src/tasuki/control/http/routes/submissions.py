"""New versions, and dry runs of them."""

import asyncio
import contextlib
import pathlib
import secrets
import time
from collections import Counter
from collections.abc import Callable, Coroutine
from dataclasses import replace
from functools import partial
from typing import Annotated, Any, TypeVar

from fastapi import APIRouter, Header, Path, Query, Request, Response

from tasuki import api
from tasuki.control import inspection, views
from tasuki.control.compiling.request import check_deliveries, read_several
from tasuki.control.http.access import (
    Context,
    DeploymentRoute,
    RequestContext,
    SubmissionRoute,
    sent_deployment,
)
from tasuki.control.http.openapi import DEPLOYMENT_BODY, PLANS_BODY
from tasuki.control.inspection import watching
from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.submitting import Submitted, dry_run, submit
from tasuki.errors import ConflictError, InputError, NotFoundError
from tasuki.fabric import Refusal, check_endpoints
from tasuki.net import frames
from tasuki.rollout import Proposal, Submission, intent, reconciler, version_key
from tasuki.rollout.model.deployment_records import EntriesChange, Receipt
from tasuki.rollout.model.guards import GuardRecord
from tasuki.values.digests import digest, digest_of_file

router = APIRouter(prefix="/v1/deployments", tags=["deployments"], route_class=DeploymentRoute)
plans_router = APIRouter(prefix="/v1/plans", tags=["deployments"], route_class=SubmissionRoute)

LONGEST_KEY = 255
LONGEST_MESSAGE = 500

Found = TypeVar("Found")
Name = Annotated[str, Path(json_schema_extra={"pattern": api.NAME_PATTERN})]
IdempotencyKey = Annotated[
    str | None,
    Header(max_length=LONGEST_KEY, description="The same key and body get the same acknowledgement."),
]
BaseVersion = Annotated[
    int | None, Query(ge=0, description="Answer 412 unless this is the latest version. 0 means none.")
]
RowsOf = Annotated[
    int | None, Query(ge=1, description="The version whose chunks are named among the `table_entries`.")
]
Body = bytes | pathlib.Path


@router.put(
    "/{name}",
    openapi_extra=DEPLOYMENT_BODY,
    responses={201: {"model": api.Acknowledgement, "description": "The first version is acknowledged."}},
)
async def put_deployment(
    name: Name,
    request: Request,
    response: Response,
    context: Context,
    idempotency_key: IdempotencyKey = None,
    base_version: BaseVersion = None,
    message: Annotated[str, Query(max_length=LONGEST_MESSAGE, description="Why, for the history.")] = "",
    rows_of: RowsOf = None,
    undo_if_drops: Annotated[
        float | None, Query(ge=0, lt=100, description="Guard it: by how many points its drops may rise.")
    ] = None,
    undo_if_traffic_falls: Annotated[
        float, Query(gt=0, le=100, description="If guarded, by what percentage its deliveries may fall.")
    ] = api.USUAL_FALL_PERCENT,
    watch_s: Annotated[
        float, Query(ge=0.5, le=3600, description="If guarded, for how long.")
    ] = api.USUAL_WATCH_S,
) -> api.Acknowledgement:
    """Split and place a new version. A success is the acknowledgement: the version is durable."""
    body = await sent_deployment(request)
    guard = None if undo_if_drops is None else GuardRecord(undo_if_drops, undo_if_traffic_falls, watch_s)
    acknowledgement = answer_to_a_copy(context, name, idempotency_key) or await submit_version(
        context, name, body, idempotency_key, base_version, message=message, rows_of=rows_of, guard=guard
    )
    response.status_code = 201 if acknowledgement.version == 1 else 200
    return acknowledgement


@router.post("/{name}/versions/{number}/restore")
async def restore_version(
    name: str,
    number: int,
    context: Context,
    idempotency_key: IdempotencyKey = None,
    base_version: BaseVersion = None,
    reject: Annotated[bool, Query(description="Mark the latest version as bad, as a guard does.")] = False,
) -> api.Acknowledgement:
    """Submit an earlier version again, under a new number."""
    if acknowledgement := answer_to_a_copy(context, name, idempotency_key):
        return acknowledgement
    deployment = context.find(name)
    version = context.state.versions.get(version_key(deployment.id, number))
    if version is not None:
        body = await context.leader.blobs.get(version.document)
        message = f"Back to version {number}{', by a guard' if reject else ''}."
        return await submit_version(
            context,
            name,
            body,
            idempotency_key,
            base_version,
            message=message,
            restores=number,
            rejects=reject,
            of=deployment.id,
        )
    # Restoring the oldest kept version evicts that version, and the request must still be safe to repeat.
    key = scoped_key(context, idempotency_key) if 0 < number < deployment.version else None
    receipt = intent.earlier_answer(context.state, deployment.name, key, document=None, restores=number)
    if receipt is None:
        raise NotFoundError(f"{deployment.name} has no version {number}, or no longer keeps it.")
    return api.Acknowledgement.model_validate(receipt)


@router.post("/{name}/plan", openapi_extra=DEPLOYMENT_BODY)
async def plan_deployment(
    name: Name,
    request: Request,
    context: Context,
    replay: Annotated[bool, Query(description="Also run both versions on a sample of its packets.")] = False,
    replay_packets: Annotated[
        int, Query(ge=1, le=api.MOST_REPLAYED_PACKETS, description="The sample ends with so many packets.")
    ] = api.MOST_REPLAYED_PACKETS,
    replay_s: Annotated[
        float, Query(gt=0, le=api.LONGEST_SAMPLING_S, description="Or it ends after so many seconds.")
    ] = api.USUAL_SAMPLING_S,
    rows_of: RowsOf = None,
) -> api.Plan:
    """What submitting this deployment would do, or why it would be refused. Nothing changes."""
    sampling = inspection.Sampling(replay_packets, replay_s) if replay else None
    return await _plan(context, name, await sent_deployment(request), [], sampling, rows_of)


@plans_router.post("", openapi_extra=PLANS_BODY)
async def plan_deployments(request: Request, context: Context) -> list[api.Plan]:
    """What submitting these deployments would do, one after another. Nothing changes."""
    names, bodies = await context.leader.workers.run(
        partial(read_several, await request.body()), context.tenant
    )
    [(name, count)] = Counter(map(context.full_name, names)).most_common(1)
    if count > 1:
        raise InputError(f"The deployment {name} is given {count} times.")
    plans, earlier = [], list[Proposal]()
    for name, body in zip(names, bodies, strict=True):
        # Each deployment gets as long as a request of its own would.
        plans.append(
            await _plan(replace(context, arrived_s=context.leader.situation().now_s), name, body, earlier)
        )
    return plans


async def _plan(
    context: RequestContext,
    name: str,
    body: Body,
    earlier: list[Proposal],
    sampling: inspection.Sampling | None = None,
    rows_of: int | None = None,
) -> api.Plan:
    """Plan a version as if the `earlier` ones were live, and add it to `earlier` if it fits."""
    leader, situation, tenant = context.leader, context.situation, context.tenant
    wanted, document = await read_document(context, name, body, is_sent=True, rows_of=rows_of)
    wanted, known = replace(wanted, after=tuple(earlier)), context.state.named(wanted.name)
    if sampling and known and known.serving is not None and tenant in (None, known.tenant):
        replaying = partial(inspection.replay, leader, known, sampling, tenant)
        tried, replayed = await _dry_run_beside(replaying, context, wanted, document)
    else:
        tried, replayed = await dry_run(leader, wanted, document), None
    if isinstance(tried.outcome, Proposal):
        earlier.append(tried.outcome)
    taken_s = 0.0 if replayed else leader.situation().now_s - context.arrived_s  # A replay waits for packets.
    plan = await asyncio.to_thread(
        views.plan, situation, wanted.name, wanted.service, tried.outcome, tenant, taken_s
    )
    more: dict[str, object] = {"discarded": tried.discarded, "drift": views.drift(tried.drift)}
    if replayed and plan.after:
        too_big = sum(len(each.frame) > plan.after.tenant_mtu_bytes for each in replayed[1].packets)
        more["replay"] = replayed[0].model_copy(update={"too_big": too_big})
    if known and plan.before and plan.after and plan.after.metadata_bytes > plan.before.metadata_bytes:
        with contextlib.suppress(NotFoundError):  # Another edit has replaced the version meanwhile.
            more["grown_values"] = await inspection.grown_values(
                leader, situation, known, tried.outcome, document.body, tenant
            )
    return plan.model_copy(update=more)


async def _dry_run_beside(
    work: Callable[[EditDocument], Coroutine[Any, Any, Found]],
    context: RequestContext,
    wanted: Submission,
    document: EditDocument,
) -> tuple[Submitted, Found | None]:
    """Do some work on a document that has passed its tests, while it is split. A refusal ends the work."""
    begun: list[asyncio.Task[Found]] = []

    async def begin(with_entries: EditDocument) -> object:
        refusal = await document.trial(with_entries) if document.trial else None
        if refusal is None:
            begun.append(asyncio.create_task(work(with_entries)))
        return refusal

    try:
        tried = await dry_run(context.leader, wanted, replace(document, trial=begin))
        return tried, None if isinstance(tried.outcome, Refusal) else await begun[0]
    finally:
        for task in begun:
            task.cancel()
        await asyncio.gather(*begun, return_exceptions=True)


@router.post("/{name}/plan/explanation", openapi_extra=DEPLOYMENT_BODY)
async def explain_document(name: Name, request: Request, context: Context) -> api.Explanation:
    """How this deployment would be cut if it were submitted now.

    Its tests are not run, and nothing changes.
    """
    wanted, document = await read_document(context, name, await sent_deployment(request), is_sent=True)
    proposal = await _unless_refused(
        context, replace(wanted, accepts_loss=True), replace(document, trial=None)
    )
    known = context.state.named(wanted.name)
    number = known.highest_version + 1 if known else 1
    return await inspection.explain_proposal(
        context.leader, context.situation, proposal, document.body, number, context.tenant
    )


@router.post("/{name}/plan/trace", openapi_extra=DEPLOYMENT_BODY, response_model=api.Trace)
async def trace_document(
    name: Name,
    request: Request,
    context: Context,
    port: Annotated[int, Query(ge=0, le=510, description="Where the packet enters.")],
    frame: Annotated[str, Query(description="An Ethernet frame, in hex.")],
) -> Response:
    """Trace one packet through a deployment that has not been submitted.

    It uses the entries and registers that the deployment would start from. Nothing changes.
    """
    packet = api.TraceRequest(port=port, frame=frames.from_hex(frame).hex())
    wanted, document = await read_document(context, name, await sent_deployment(request), is_sent=True)
    known = wanted.own_deployment(context.leader.state)
    document = await _unless_refused(context, wanted, replace(document, trial=_stop_before_splitting))
    encoded = await inspection.trace_document(context.leader, known, document, packet, context.tenant)
    return Response(encoded, media_type="application/json")


async def _stop_before_splitting(with_entries: EditDocument) -> EditDocument:
    return with_entries


async def verify(context: RequestContext, name: str, body: bytes) -> None:
    """Raise what committing this body with cleared arrays would raise, and change nothing."""
    wanted, document = await read_document(context, name, body, is_sent=False)
    await _unless_refused(context, replace(wanted, clears_arrays=True), document)


async def _unless_refused(context: RequestContext, wanted: Submission, document: EditDocument) -> Any:
    """Return the outcome of a dry run. A refusal is raised."""
    outcome = (await dry_run(context.leader, wanted, document)).outcome
    if isinstance(outcome, Refusal):
        reasons = views.reasons(outcome.reasons)
        raise api.RefusedError(f"{wanted.name} would be refused. {reasons[0].message}", reasons)
    return outcome


async def read_document(
    context: RequestContext, name: str, body: Body, *, is_sent: bool, rows_of: int | None = None
) -> tuple[Submission, EditDocument]:
    """Parse a document, and check the addresses in it. All other checks are the reconciler's.

    A document that `is_sent` comes from the caller, and must pass its tests. Any other was made from a stored
    version: an undo or a controller's write is never held up by a test that later writes have outdated.
    """
    leader = context.leader
    earlier = await leader.blobs.get_with_texts(context.find_version(name, rows_of).file) if rows_of else None
    name, caller = context.full_name(name), context.caller
    policy = context.situation.policy
    try:
        async with asyncio.timeout(policy.answer_within_s):
            if is_sent or isinstance(body, pathlib.Path):
                document = await leader.documents.read_sent(name, body, caller.tenant, earlier)
            else:
                document = await leader.documents.read(name, body, caller.tenant)
    except TimeoutError:
        raise reconciler.too_late(policy) from None
    service = document.request.service
    check_endpoints(service, context.situation.fabric)
    receivers = context.server.settings.deliver_to_networks
    if caller.rights and caller.rights.receivers is not None:
        receivers = caller.rights.receivers
    check_deliveries(service, receivers, context.directory)
    if is_sent and (tests := document.request.tests):
        document = replace(
            document, trial=partial(inspection.run_tests, context.leader, tests, caller.tenant)
        )
    fresh_id = f"{name}@{secrets.token_hex(4)}"
    wanted = Submission(name, service, document.request.digest, caller, fresh_id, arrived_s=context.arrived_s)
    entries = EntriesChange(row_texts=tuple(document.request.row_texts))
    return replace(wanted, entries=entries, accepts_loss=document.request.accepts_loss), document


def scoped_key(context: RequestContext, key: str | None) -> str | None:
    """Scope an idempotency key to its tenant, since receipts outlive a tenant and its name may be reused."""
    return f"{context.state.tenants[context.tenant].created_s}/{key}" if key and context.tenant else key


def _receipt(context: RequestContext, full_name: str, key: str | None) -> Receipt | None:
    own_key = scoped_key(context, key)
    return context.leader.state.receipts.get(intent.receipt_key(full_name, own_key)) if own_key else None


def answer_to_a_copy(context: RequestContext, name: str, key: str | None) -> api.Acknowledgement | None:
    """Return what this very request was answered before. It might not pass the checks of today."""
    receipt = _receipt(context, context.full_name(name), key)
    is_a_copy = receipt and context.keyed and receipt.copy == context.keyed.request
    return api.Acknowledgement.model_validate(receipt) if is_a_copy else None


async def _digest_for_receipt(
    context: RequestContext, wanted: Submission, body: Body, key: str | None
) -> str:
    """Return that of the stored form. A receipt from before 0.5.0 has that of the body as it was sent."""
    receipt = _receipt(context, wanted.name, key)
    if receipt is None or receipt.document == wanted.document:
        return wanted.document
    return await asyncio.to_thread(
        lambda: digest_of_file(body) if isinstance(body, pathlib.Path) else digest(body)
    )


async def _guarded(
    context: RequestContext, wanted: Submission, document: EditDocument, guard: GuardRecord
) -> tuple[Submission, EditDocument]:
    """Measure the version that serves, and add the check of checksums. A first version gets no guard."""
    leader, tenant = context.leader, context.tenant
    if (known := wanted.own_deployment(leader.state)) is None:
        return wanted, document
    if known.paused:
        raise ConflictError(
            f"The rollout of {known.name} is paused, so a new version could not be watched. Nothing was sent."
        )
    keeps_its_ports = wanted.service == leader.state.target(known).chain.service
    began_s = leader.now_s
    before, sample = await watching.measure_before(leader, known, context.packet_counts()[known.id], tenant)
    # Only the measuring is left out of the time limit. The waits before it count.
    wanted = replace(wanted, arrived_s=(wanted.arrived_s or began_s) + leader.now_s - began_s)
    replay = None
    if sample.packets:
        tried = await dry_run(leader, wanted, replace(document, trial=_stop_before_splitting))
        if isinstance(tried.outcome, EditDocument):
            replay = await watching.replay_edit(leader, known, sample, tenant, tried.outcome)

    async def try_out(with_entries: EditDocument) -> object:
        refusal = await document.trial(with_entries) if document.trial else None
        return refusal or (watching.refusal_for_checksums(replay, guard) if replay else None)

    is_unseen = replay is not None and replay.live_version == before.version and not replay.changed
    guard = replace(guard, before=before, is_unseen_by_hosts=is_unseen and keeps_its_ports)
    return replace(wanted, guard=guard), replace(document, trial=try_out)


async def submit_version(
    context: RequestContext,
    name: str,
    body: Body,
    key: str | None,
    base_version: int | None,
    *,
    message: str,
    restores: int | None = None,
    rejects: bool = False,
    of: str | None = None,
    sent: str | None = None,
    pauses: bool = False,
    clears_arrays: bool = False,
    has_a_file: bool = True,
    amends: bool = False,
    rows_of: int | None = None,
    guard: GuardRecord | None = None,
) -> api.Acknowledgement:
    """Return once the version is durable. A refusal is raised.

    If the body was made from a deployment's own, `of` is that deployment's id, and `sent` may be the digest
    of what the caller sent instead.
    """
    with context.leader.reading_an_edit(context.full_name(name)):
        wanted, document = await read_document(context, name, body, is_sent=of is None, rows_of=rows_of)
        if guard:
            wanted, document = await _guarded(context, wanted, document, guard)
    wanted = replace(
        wanted,
        idempotency_key=scoped_key(context, key),
        base_version=base_version,
        restores=restores,
        rejects=rejects,
        message=message,
        sent=sent or await _digest_for_receipt(context, wanted, body, key),
        copy=context.keyed.request if context.keyed else "",
        pauses=pauses,
        clears_arrays=clears_arrays,
        has_a_file=has_a_file,
        amends=amends,
        accepts_loss=wanted.accepts_loss or amends,
    )
    return await acknowledge(context, wanted, document, of=of)


async def acknowledge(
    context: RequestContext, wanted: Submission, document: EditDocument, *, of: str | None = None
) -> api.Acknowledgement:
    """Submit a version that has been read, and return once it is durable. A refusal is raised."""
    caller = context.caller
    context.server.undecided_since_s.append(since_s := wanted.arrived_s or context.arrived_s)
    try:
        outcome = (await submit(context.leader, wanted, document, of=of)).outcome
    finally:
        context.server.undecided_since_s.remove(since_s)
    if isinstance(outcome, Refusal):
        reasons = views.reasons(outcome.reasons)
        refusal = api.Refusal(at_s=time.time(), deployment=wanted.name, author=caller.name, reasons=reasons)
        context.server.note_refusal(caller, refusal)
        raise api.RefusedError(f"{wanted.name} is refused. {reasons[0].message}", reasons)
    return api.Acknowledgement.model_validate(outcome)
