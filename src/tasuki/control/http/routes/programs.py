"""Looking inside a deployment."""

import asyncio
from functools import partial
from typing import Annotated

from fastapi import APIRouter, Query, Response
from fastapi.responses import PlainTextResponse, StreamingResponse
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from tasuki import api
from tasuki.control import inspection
from tasuki.control.http import metrics
from tasuki.control.http.access import Context, GuardedRoute, RequestContext
from tasuki.control.http.routes.entries import list_tables
from tasuki.control.inspection import counted_rows
from tasuki.errors import NotFoundError
from tasuki.rollout import Deployment, Release

router = APIRouter(prefix="/v1/deployments/{name}", tags=["programs"], route_class=GuardedRoute)


@router.get("/explanation")
async def explain(
    name: str,
    context: Context,
    version: Annotated[int | None, Query(description="By default the latest.")] = None,
) -> api.Explanation:
    """A version's segments and their hosts, what crosses each cut, and what would save bytes."""
    deployment = context.find(name)
    release = _release_of(context, deployment, deployment.version if version is None else version)
    return await inspection.explain(context.leader, context.situation, deployment, release, context.tenant)


def _release_of(context: RequestContext, deployment: Deployment, version: int) -> Release:
    releases = {release.version: release for release in context.state.releases_of(deployment)}
    if version not in releases:
        raise NotFoundError(
            f"Version {version} of {deployment.name} neither serves nor waits to. "
            f"These do: {', '.join(map(str, releases))}."
        )
    return releases[version]


@router.get("/graph", response_model=api.Graph)
async def get_graph(name: str, context: Context) -> Response:
    """The latest version's tables, the segments that they are in, and what flows between them."""
    encoded = await inspection.graph(context.leader, context.situation, context.find(name), context.tenant)
    return Response(encoded, media_type="application/json")


@router.get("/counters", response_model=api.Counters)
async def read_counters(
    name: str,
    context: Context,
    with_rows: Annotated[bool, Query(description="Also word the rows of direct counters.")] = False,
) -> Response:
    """The program's own counters, read from the switches now."""
    leader, deployment = context.leader, context.find(name)
    wording = partial(counted_rows.rows_of, leader, deployment, context.tenant) if with_rows else None
    chunks = await inspection.read_counters(leader, deployment, wording)
    return StreamingResponse(chunks, media_type="application/json")


@router.get("/registers")
async def read_registers(
    name: str,
    context: Context,
    register: Annotated[str | None, Query(description="Only this one.")] = None,
    start: Annotated[int, Query(ge=0, le=1 << 32, description="Only the cells from this index on.")] = 0,
) -> list[api.Register]:
    """The registers of the version that serves, read from their owners now. Large ones come in parts."""
    return await inspection.read_registers(context.leader, context.find(name), only=register, start=start)


@router.post("/trace", response_model=api.Trace)
async def trace_packet(
    name: str,
    packet: api.TraceRequest,
    context: Context,
    version: Annotated[
        int | None, Query(description="One that waits, instead of the one that serves.")
    ] = None,
) -> Response:
    """One packet's way over the routes, entries and registers of this moment. Nothing is sent."""
    leader, deployment = context.leader, context.find(name)
    serving = context.state.release(deployment.serving)
    if version is None or (serving and serving.version == version):
        encoded = await inspection.trace(leader, deployment, packet, context.tenant)
    else:
        release = _release_of(context, deployment, version)
        encoded = await inspection.trace_waiting(leader, deployment, release, packet, context.tenant)
    return Response(encoded, media_type="application/json")


@router.post("/packets", status_code=204)
async def send_packet(name: str, packet: api.TraceRequest, context: Context) -> None:
    """Send one real packet in by a port, as if from a host. It counts as beyond the port's demand."""
    await inspection.send_packet(context.leader, context.situation, context.find(name), packet)


@router.post("/drop-samples", response_model=api.DropSamples)
async def sample_drops(name: str, wanted: api.DropSampleRequest, context: Context) -> Response:
    """Watch the live traffic for a while, and show packets that the program dropped, and why."""
    encoded = await inspection.sample_drops(context.leader, context.find(name), wanted, context.tenant)
    return Response(encoded, media_type="application/json")


@router.post("/captures", response_model=api.OwnCapture)
async def capture_packets(name: str, wanted: api.OwnCaptureRequest, context: Context) -> Response:
    """Its packets that enter from now on, each with the frames that leave, or why it is dropped."""
    encoded = await inspection.capture_own(context.leader, context.find(name), wanted, context.tenant)
    return Response(encoded, media_type="application/json")


@router.get("/metrics", response_class=PlainTextResponse)
async def get_program_metrics(name: str, context: Context) -> Response:
    """The program's busiest counters, read from the switches now, and its tables' use, as Prometheus text."""
    leader, deployment = context.leader, context.find(name)
    counted = await counted_rows.busiest_cells(leader, deployment, context.tenant)
    tables = await list_tables(name, context)
    found = metrics.of_program(deployment.name, counted, tables)
    return Response(await asyncio.to_thread(metrics.render, found), media_type=CONTENT_TYPE_PLAIN_0_0_4)


@router.get("/verdicts")
async def read_verdicts(name: str, context: Context) -> api.Verdicts:
    """How many packets have entered and how many the program has dropped, read from the nodes now."""
    return await inspection.read_verdicts(context.leader, context.find(name))
