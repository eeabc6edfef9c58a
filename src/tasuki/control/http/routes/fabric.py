"""Switches, endpoints and links."""

import asyncio
from collections.abc import Collection

from fastapi import APIRouter

from tasuki import api
from tasuki.control import inspection, views
from tasuki.control.http.access import Context, GuardedRoute, OperatorRoute, RequestContext
from tasuki.control.views.capacity import TenantHoldings
from tasuki.errors import NotFoundError

router = APIRouter(prefix="/v1", tags=["fabric"], route_class=GuardedRoute)
operator_router = APIRouter(prefix="/v1", tags=["fabric"], route_class=OperatorRoute)


def _usable_endpoints(context: RequestContext) -> Collection[str]:
    allowed = context.state.tenants[context.tenant].endpoints if context.tenant else None
    return context.situation.fabric.endpoints if allowed is None else allowed


@router.get("/endpoints")
async def list_endpoints(context: Context) -> list[api.Endpoint]:
    """The endpoints at which the caller may have ports."""
    return [
        views.endpoint(context.situation, context.directory, name)
        for name in sorted(_usable_endpoints(context))
    ]


@router.get("/endpoints/{name}")
async def get_endpoint(name: str, context: Context) -> api.Endpoint:
    """Where its hosts send their packets."""
    if name not in _usable_endpoints(context):
        raise NotFoundError(f"There is no endpoint named {name}.")
    return views.endpoint(context.situation, context.directory, name)


@operator_router.get("/fabric")
async def get_fabric(context: Context) -> api.Fabric:
    """The topology. While it is changing, this has the parts of both the old one and the new."""
    return await asyncio.to_thread(views.fabric, context.situation.fabric)


@operator_router.get("/fabric/status")
async def get_fabric_status(context: Context) -> api.FabricStatus:
    """States and use for a live map, at a small part of the cost of listing the switches."""
    return views.fabric_status(context.situation)


@operator_router.get("/capacity")
async def get_capacity(context: Context) -> api.Capacity:
    """Use by resource, domain and tenant, what still fits, and what each large failure would strand."""
    return await context.leader.workers.run(TenantHoldings.of(context.situation).report, None)


@operator_router.get("/switches")
async def list_switches(context: Context) -> list[api.Switch]:
    """Every switch, with its state, use and limits."""
    return await asyncio.to_thread(views.switches, context.situation, context.directory)


@operator_router.get("/switches/{name}")
async def get_switch(name: str, context: Context) -> api.SwitchDetail:
    """One switch, stage by stage."""
    return views.switch(context.situation, context.directory, name)


@operator_router.post("/captures")
async def capture_link(wanted: api.CaptureRequest, context: Context) -> list[api.CapturedPacket]:
    """The packets that cross a link from now on, each with its deployment and version."""
    return await inspection.capture(context.leader, wanted)
