"""Switches, endpoints and links."""

import asyncio
from collections.abc import Collection

from fastapi import APIRouter

from tasuki import api
from tasuki.control import inspection, views
from tasuki.control.http.access import GuardedRoute, OperatorRoute, Visit, Visiting
from tasuki.errors import NotFoundError

router = APIRouter(prefix="/v1", tags=["fabric"], route_class=GuardedRoute)
operator_router = APIRouter(prefix="/v1", tags=["fabric"], route_class=OperatorRoute)


def _usable_endpoints(visit: Visit) -> Collection[str]:
    allowed = visit.state.tenants[visit.tenant].endpoints if visit.tenant else None
    return visit.situation.fabric.endpoints if allowed is None else allowed


@router.get("/endpoints")
async def list_endpoints(visit: Visiting) -> list[api.Endpoint]:
    """Those at which the caller may have ports."""
    return [
        views.endpoint(visit.situation, visit.directory, name) for name in sorted(_usable_endpoints(visit))
    ]


@router.get("/endpoints/{name}")
async def get_endpoint(name: str, visit: Visiting) -> api.Endpoint:
    """Where its hosts send their packets."""
    if name not in _usable_endpoints(visit):
        raise NotFoundError(f"There is no endpoint named {name}.")
    return views.endpoint(visit.situation, visit.directory, name)


@operator_router.get("/fabric")
async def get_fabric(visit: Visiting) -> api.Fabric:
    """The topology. It changes only with `tasuki fabric apply`."""
    return await asyncio.to_thread(views.fabric, visit.situation.fabric)


@operator_router.get("/fabric/status")
async def get_fabric_status(visit: Visiting) -> api.FabricStatus:
    """States and use for a live map, at a small part of the cost of listing the switches."""
    return views.fabric_status(visit.situation)


@operator_router.get("/switches")
async def list_switches(visit: Visiting) -> list[api.Switch]:
    """Every switch, with its state, use and limits."""
    return await asyncio.to_thread(views.switches, visit.situation, visit.directory)


@operator_router.get("/switches/{name}")
async def get_switch(name: str, visit: Visiting) -> api.SwitchDetail:
    """One switch, stage by stage."""
    return views.switch(visit.situation, visit.directory, name)


@operator_router.post("/captures")
async def capture_link(wanted: api.CaptureRequest, visit: Visiting) -> list[api.CapturedPacket]:
    """The packets that cross a link from now on, each with its deployment and version."""
    return await inspection.capture(visit.office.leader, wanted)
