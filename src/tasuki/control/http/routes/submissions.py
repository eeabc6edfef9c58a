"""New versions, and dry runs of them."""

import asyncio
import time
from typing import Annotated

from fastapi import APIRouter, Header, Path, Query, Request, Response

from tasuki import api
from tasuki.control import admission, views
from tasuki.control.http.access import SubmissionRoute, Visit, Visiting
from tasuki.control.http.openapi import DEPLOYMENT_BODY
from tasuki.errors import NotFoundError
from tasuki.fabric import Refusal
from tasuki.rollout import intent, version_key

router = APIRouter(prefix="/v1/deployments", tags=["deployments"], route_class=SubmissionRoute)

Name = Annotated[str, Path(json_schema_extra={"pattern": api.NAME_PATTERN})]
IdempotencyKey = Annotated[
    str | None, Header(max_length=255, description="The same key and body get the same acknowledgement.")
]
BaseVersion = Annotated[
    int | None, Query(ge=0, description="Answer 412 unless this is the latest version. 0 means none.")
]


@router.put(
    "/{name}",
    openapi_extra=DEPLOYMENT_BODY,
    responses={201: {"model": api.Acknowledgement, "description": "The first version is acknowledged."}},
)
async def put_deployment(
    name: Name,
    request: Request,
    response: Response,
    visit: Visiting,
    idempotency_key: IdempotencyKey = None,
    base_version: BaseVersion = None,
) -> api.Acknowledgement:
    """Split and place a new version. A success is the acknowledgement: the version is durable."""
    acknowledgement = await _submit(visit, name, await request.body(), idempotency_key, base_version)
    response.status_code = 201 if acknowledgement.version == 1 else 200
    return acknowledgement


@router.post("/{name}/versions/{number}/restore")
async def restore_version(
    name: str,
    number: int,
    visit: Visiting,
    idempotency_key: IdempotencyKey = None,
    base_version: BaseVersion = None,
) -> api.Acknowledgement:
    """Submit an earlier version again, under a new number."""
    deployment = visit.find(name)
    version = visit.state.versions.get(version_key(deployment.id, number))
    if version is not None:
        body = await visit.office.leader.blobs.get(version.document)
        return await _submit(visit, name, body, idempotency_key, base_version, restores=number)
    # To restore the oldest version that is kept pushes it out, and the request must still be safe to repeat.
    key = _own_key(visit, idempotency_key) if 0 < number < deployment.version else None
    receipt = intent.earlier_answer(visit.state, deployment.name, key, document=None, restores=number)
    if receipt is None:
        raise NotFoundError(f"{deployment.name} has no version {number}, or no longer keeps it.")
    return api.Acknowledgement(version=receipt.version, metadata_bytes=receipt.metadata_bytes)


@router.post("/{name}/plan", openapi_extra=DEPLOYMENT_BODY)
async def plan_deployment(name: Name, request: Request, visit: Visiting) -> api.Plan:
    """What submitting this would do, or every reason why it would be refused. Nothing changes."""
    wanted = await _read(visit, name, await request.body())
    outcome = await visit.office.admission.dry_run(wanted, visit.caller)
    return await asyncio.to_thread(views.plan, visit.situation, wanted.name, outcome, visit.tenant)


async def _read(visit: Visit, name: str, body: bytes) -> admission.Request:
    return await visit.office.solvers.read(visit.full_name(name), body, visit.tenant)


def _own_key(visit: Visit, key: str | None) -> str | None:
    """Receipts outlive a tenant, and its name may be given to another."""
    return f"{visit.state.tenants[visit.tenant].created_s}/{key}" if key and visit.tenant else key


async def _submit(
    visit: Visit,
    name: str,
    body: bytes,
    key: str | None,
    base_version: int | None,
    *,
    restores: int | None = None,
) -> api.Acknowledgement:
    wanted, office, caller = await _read(visit, name, body), visit.office, visit.caller
    outcome = await office.admission.submit(
        wanted,
        body,
        caller,
        idempotency_key=_own_key(visit, key),
        base_version=base_version,
        restores=restores,
    )
    if isinstance(outcome, Refusal):
        reasons = views.reasons(outcome.reasons)
        refusal = api.Refusal(at_s=time.time(), deployment=wanted.name, author=caller.name, reasons=reasons)
        visit.desk.note_refusal(caller.tenant, refusal)
        raise api.RefusedError(f"{wanted.name} is refused. {reasons[0].message}", reasons)
    return api.Acknowledgement(version=outcome.version, metadata_bytes=outcome.metadata_bytes)
