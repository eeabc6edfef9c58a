"""Taking switches out of service, and putting them back."""

from dataclasses import replace
from typing import Annotated

from fastapi import APIRouter, Path

from tasuki import api
from tasuki.control import views
from tasuki.control.http.access import Context, OperatorRoute
from tasuki.rollout import intent, reconciler

router = APIRouter(prefix="/v1/maintenance", tags=["maintenance"], route_class=OperatorRoute)

Name = Annotated[str, Path(max_length=200)]


@router.get("")
async def list_maintenance(context: Context) -> list[api.Maintenance]:
    """All that has been asked for and not yet ended."""
    return [views.maintenance(context.situation, name) for name in sorted(context.state.maintenance)]


@router.put("/{name}", status_code=202)
async def put_maintenance(name: Name, wanted: api.MaintenanceRequest, context: Context) -> api.Maintenance:
    """Begin to drain these switches. Answered once the request is durable."""
    switches, author = tuple(wanted.switches), context.caller.name
    state = await context.leader.change(
        lambda now: intent.request_maintenance(now, name, switches, author, allow_drops=wanted.allow_drops)
    )
    return views.maintenance(replace(context.situation, state=state), name)


@router.post("/{name}/plan")
async def plan_maintenance(
    name: Name, wanted: api.MaintenanceRequest, context: Context
) -> api.MaintenancePlan:
    """Which of these switches could be drained, and whom that would move. Nothing changes."""
    request = reconciler.DryRunDrain(name, tuple(dict.fromkeys(wanted.switches)), wanted.allow_drops)
    return views.maintenance_plan(await context.leader.ask(request))


@router.get("/{name}")
async def get_maintenance(name: str, context: Context) -> api.Maintenance:
    """Which switches may be powered off, and why others may not."""
    return views.maintenance(context.situation, name)


@router.delete("/{name}", status_code=204)
async def end_maintenance(name: str, context: Context) -> None:
    """The switches return to service."""
    await context.leader.change(lambda now: intent.end_maintenance(now, name, context.caller.name))
