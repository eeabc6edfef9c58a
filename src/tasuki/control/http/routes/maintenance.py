"""Taking switches out of service, and putting them back."""

from dataclasses import replace
from typing import Annotated

from fastapi import APIRouter, Path

from tasuki import api
from tasuki.control import inspection, views
from tasuki.control.http.access import OperatorRoute, Visiting
from tasuki.rollout import intent

router = APIRouter(prefix="/v1/maintenance", tags=["maintenance"], route_class=OperatorRoute)

Name = Annotated[str, Path(max_length=200)]


@router.get("")
async def list_maintenance(visit: Visiting) -> list[api.Maintenance]:
    """All that has been asked for and not yet ended."""
    return [views.maintenance(visit.situation, name) for name in sorted(visit.state.maintenance)]


@router.put("/{name}", status_code=202)
async def put_maintenance(name: Name, wanted: api.MaintenanceRequest, visit: Visiting) -> api.Maintenance:
    """Begin to drain these switches. Answered once the request is durable."""
    switches, author = tuple(wanted.switches), visit.caller.name
    state = await visit.office.leader.change(
        lambda now: intent.request_maintenance(now, name, switches, author, allow_drops=wanted.allow_drops)
    )
    return views.maintenance(replace(visit.situation, state=state), name)


@router.post("/{name}/plan")
async def plan_maintenance(
    name: Name, wanted: api.MaintenanceRequest, visit: Visiting
) -> api.MaintenancePlan:
    """Which of these switches could be drained, and whom that would move. Nothing changes."""
    return await inspection.plan_maintenance(visit.office.solvers, visit.situation, name, wanted)


@router.get("/{name}")
async def get_maintenance(name: str, visit: Visiting) -> api.Maintenance:
    """Which switches may be powered off, and why others may not."""
    return views.maintenance(visit.situation, name)


@router.delete("/{name}", status_code=204)
async def end_maintenance(name: str, visit: Visiting) -> None:
    """The switches return to service."""
    await visit.office.leader.change(lambda now: intent.end_maintenance(now, name, visit.caller.name))
