"""Changing the fabric, and the machines that run it."""

import asyncio
from functools import partial

from fastapi import APIRouter, Request

from tasuki import api
from tasuki.control import views
from tasuki.control.http.access import LARGEST_SUBMISSION_BYTES, Context, OperatorRoute, RequestContext
from tasuki.control.http.openapi import FABRIC_BODY
from tasuki.errors import InputError
from tasuki.fabric import load_fabric
from tasuki.rollout import reconciler
from tasuki.rollout.hardware import changes
from tasuki.rollout.intent import repeats
from tasuki.rollout.model.records import HomeRecord, unpack
from tasuki.rollout.operations import deadlines


class _FabricRoute(OperatorRoute):
    largest_body_bytes = LARGEST_SUBMISSION_BYTES


router = APIRouter(prefix="/v1", tags=["fabric"], route_class=_FabricRoute)


@router.post("/fabric/plan", openapi_extra=FABRIC_BODY)
async def plan_fabric(request: Request, context: Context) -> api.FabricPlan:
    """What changing to this fabric would do, or why it would be refused. Nothing changes."""
    return await _refit(context, await request.body(), is_dry_run=True)


@router.put("/fabric", status_code=202, openapi_extra=FABRIC_BODY)
async def put_fabric(request: Request, context: Context) -> api.FabricPlan:
    """Begin to change to this fabric.

    Answered once the change is durable. Sending the present fabric undoes a change that is under way.
    """
    plan = await _refit(context, await request.body(), is_dry_run=False)
    if plan.reasons:
        raise api.RefusedError(f"The new fabric is refused. {plan.reasons[0].message}", plan.reasons)
    return plan


@router.get("/fabric/change")
async def get_fabric_change(context: Context) -> api.FabricChange:
    """How far the latest change has come, and what it waits for."""
    return views.fabric_change(context.situation)


async def _refit(context: RequestContext, body: bytes, *, is_dry_run: bool) -> api.FabricPlan:
    wanted = await asyncio.to_thread(load_fabric, body)
    directory, topology = context.directory, changes.topology_of(context.situation)
    control = {
        *directory.controllers,
        *directory.orchestrators,
        *context.server.settings.store_members.values(),
    }
    if taken := sorted(control.intersection(wanted.neighbours)):
        raise InputError(f"The fabric names a node {taken[0]}, which is the name of a control process.")
    nodes = {name: directory.nodes[name] for name in context.situation.fabric.neighbours}
    homes = {name: HomeRecord(each.machine, each.device_id) for name, each in nodes.items()}
    decide = partial(
        changes.begin, wanted=wanted, author=context.caller.name, homes=homes, wait_of=deadlines.of_the_change
    )
    keyed = None if is_dry_run else context.keyed
    verdict = await context.leader.ask(reconciler.Refit(partial(repeats.once, keyed, decide), is_dry_run))
    old = unpack(topology.present) if wanted == topology.wanted else topology.wanted
    return await asyncio.to_thread(views.fabric_plan, old, wanted, verdict)
