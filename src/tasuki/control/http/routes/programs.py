"""Looking inside a deployment."""

from fastapi import APIRouter

from tasuki import api
from tasuki.control import inspection
from tasuki.control.http.access import GuardedRoute, Visiting

router = APIRouter(prefix="/v1/deployments/{name}", tags=["programs"], route_class=GuardedRoute)


@router.get("/explanation")
async def explain(name: str, visit: Visiting) -> api.Explanation:
    """The latest version's segments and their hosts, what crosses each cut, and what would save bytes."""
    return await inspection.explain(visit.office, visit.situation, visit.find(name))


@router.get("/graph")
async def get_graph(name: str, visit: Visiting) -> api.Graph:
    """The latest version's tables, the segments that they are in, and what flows between them."""
    return await inspection.graph(visit.office, visit.situation, visit.find(name), visit.tenant)


@router.get("/counters")
async def read_counters(name: str, visit: Visiting) -> api.Counters:
    """The program's own counters, read from the switches now."""
    return await inspection.read_counters(visit.office.leader, visit.find(name))


@router.get("/registers")
async def read_registers(name: str, visit: Visiting) -> list[api.Register]:
    """The registers of the version that serves, read from their owners now."""
    return await inspection.read_registers(visit.office.leader, visit.situation, visit.find(name))


@router.post("/trace")
async def trace_packet(name: str, packet: api.TraceRequest, visit: Visiting) -> api.Trace:
    """One packet's way over the routes, entries and registers of this moment. Nothing is sent."""
    return await inspection.trace(visit.office, visit.situation, visit.find(name), packet, visit.tenant)
