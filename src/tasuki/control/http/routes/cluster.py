"""The cluster's health, history and metrics."""

import asyncio
import itertools
import math
import time
from collections import Counter
from typing import Annotated, get_args

from fastapi import APIRouter, Query, Request, Response
from fastapi.responses import PlainTextResponse
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, Metric

from tasuki import api
from tasuki.control import views
from tasuki.control.health import first_expiry_s
from tasuki.control.http import access, metrics, page_sessions
from tasuki.control.http.access import Context, GuardedRoute, OperatorRoute, RequestContext
from tasuki.control.http.context import ServerContext
from tasuki.control.http.routes.deployments import list_deployments
from tasuki.control.http.routes.fabric import list_switches
from tasuki.control.http.routes.machines import list_machines
from tasuki.control.http.routes.maintenance import list_maintenance
from tasuki.control.leading.cells_for_backups import store_all_registers
from tasuki.control.pacing import Pace
from tasuki.errors import ConflictError, UnavailableError
from tasuki.rollout import DEFAULT_POLICY, KEPT_EVENTS, Situation, reconciler, waiting_for
from tasuki.rollout.intent import repeats, tenancy
from tasuki.rollout.intent.fairness import DeploymentQuota
from tasuki.rollout.model.run_states import RunState
from tasuki.rollout.model.state import KEPT_WRITE_EVENTS
from tasuki.rollout.operations import stopping

_STOP_WITHOUT_CONTROLLERS_S = 10.0
_STOP_ANSWERS_WITHIN_S = DEFAULT_POLICY.answer_within_s

router = APIRouter(prefix="/v1", tags=["cluster"], route_class=GuardedRoute)
operator_router = APIRouter(prefix="/v1", tags=["cluster"], route_class=OperatorRoute)
open_router = APIRouter(tags=["cluster"])


@operator_router.get("/cluster")
async def get_cluster(context: Context) -> api.Cluster:
    """Who leads, and how many switches are in each state."""
    situation, leader, fabric = context.situation, context.leader, context.situation.fabric
    states = Counter(views.switch_state(situation, name) for name in fabric.switches)
    change = views.fabric_change(situation)
    return api.Cluster(
        fabric=fabric.name,
        budget_bytes=fabric.metadata_budget_bytes,
        leader=context.server.settings.name,
        epoch=leader.term.epoch,
        now_s=situation.now_s,
        orchestrators={name: str(address) for name, address in context.directory.orchestrators.items()},
        controllers=tuple(map(api.Controller.model_validate, leader.fleet.controllers())),
        frozen=leader.frozen,
        stopped=situation.state.stop is not None,
        switches={state: states[state] for state in get_args(api.SwitchState)},
        endpoints_down=tuple(name for name in fabric.endpoints if not situation.up(name)),
        failures=tuple(context.server.health.failures.values()) if context.server.health else (),
        machines_down=tuple(m for m in await list_machines(context) if m.state in ("silent", "off")),
        fabric_change=change if change.state != "done" else None,
        upgrading=tuple(name for name, machine in situation.state.machines.items() if machine.is_upgrading),
    )


@operator_router.post("/cluster/stop", status_code=204)
async def stop_cluster(context: Context, lease_s: Annotated[int | None, Query(ge=1, le=3600)] = None) -> None:
    """End all traffic, and save every counter and register. Once answered, all machines may be shut down.

    It waits for every packet that a node in reach has queued or buffered. If that takes over 120 s the answer
    is 503, and the stop goes on. If a node out of reach has something that is not saved, the answer is 412
    and names it. Traffic stays stopped. With `lease_s`, it starts again about that long after the answer,
    unless a request with no lease has stopped it too.
    """
    if not repeats.earlier(context.state, context.keyed):
        if unsaved := await _stop_while_nodes_are_heard(context, lease_s):
            raise ConflictError(f"The cluster is stopped, but this could not be saved: {'; '.join(unsaved)}.")
        await context.change_once(lambda now: now.state)
    elif not context.state.stop:
        raise ConflictError("The cluster was stopped, but has since been started again.")


async def _stop_while_nodes_are_heard(context: RequestContext, lease_s: int | None) -> list[str]:
    """With no controller, no node is heard or known to be out of reach, and a stop would never end."""
    stop = asyncio.create_task(context.leader.ask(reconciler.Stop(context.caller.name, lease_s)))
    deadline_s = time.monotonic() + _STOP_ANSWERS_WITHIN_S
    try:
        while not (await asyncio.wait([stop], timeout=1))[0]:
            if time.monotonic() > deadline_s:
                raise UnavailableError(_why_not_stopped(context.leader.situation()))
            if (deaf_s := context.leader.deaf_s()) > _STOP_WITHOUT_CONTROLLERS_S:
                raise ConflictError(
                    f"No controller has answered for {deaf_s:.0f} s, so registers and the latest counts"
                    " are not known to be saved. The stop goes on once one answers."
                )
        unsaved: list[str] = stop.result()
        return unsaved
    finally:
        stop.cancel()


def _why_not_stopped(situation: Situation) -> str:
    waits = [
        f"{each.name} is waiting for {waiting_for(situation, each)}"
        for each in situation.state.deployments.values()
        if each.run_state in (RunState.CLOSING, RunState.SAVING)
    ]
    why = "; ".join(waits) or "the leader is waiting for the nodes' reports"
    return f"The stop has not ended, and not all is saved: {why}. It goes on. Ask again before shutting down."


@operator_router.post("/cluster/start", status_code=204)
async def start_cluster(context: Context) -> None:
    """Carry traffic again after a stop. A cluster whose nodes have all restarted does so by itself."""
    await context.change_once(lambda now: stopping.resume(now, context.caller.name))


@operator_router.post("/cluster/registers")
async def store_registers(context: Context) -> list[str]:
    """Copy every register into the store, as `tasuki store backup` and `restore` first do. Traffic goes on.

    The answer names the deployments that have a register which could not be stored.
    """
    return await store_all_registers(context.leader)


@router.get("/caller")
async def get_caller(context: Context) -> api.Caller:
    """The token's owner and rights."""
    tenant = views.tenant(context.state, context.tenant) if context.tenant else None
    return api.Caller(name=context.caller.name, tenant=tenant, role=context.caller.role)


@router.get("/quotas")
async def list_quotas(context: Context) -> list[api.Quota]:
    """What a tenant has of each of its limits. The operator gets every tenant's."""
    found, situation, pace = [], context.situation, Pace()
    for tenant in [context.tenant] if context.tenant else sorted(situation.state.tenants):
        for name, right, used, limit in DeploymentQuota(situation, tenant, deployment="").uses():
            found.append(api.Quota(tenant=tenant, name=name, right=right, used=used, limit=limit))
        await pace.step()
    return found


@router.get("/events")
async def list_events(
    context: Context,
    deployment: str | None = None,
    version: Annotated[int | None, Query(description="Only those of this version.")] = None,
    after: Annotated[int, Query(ge=0, description="Only those with a higher `serial`.")] = 0,
    limit: Annotated[
        int, Query(ge=1, le=KEPT_EVENTS + KEPT_WRITE_EVENTS, description="Only the latest so many.")
    ] = 200,
    audited: Annotated[bool, Query(description="Only what someone asked for.")] = False,
    since_s: Annotated[float, Query(ge=0, description="Only those at or after this time.")] = 0,
    until_s: Annotated[float | None, Query(ge=0, description="Only those before this time.")] = None,
    kind: Annotated[list[str] | None, Query(description="Only those of this kind. Repeat it.")] = None,
    severity: Annotated[api.Severity, Query(description="Only those at least this severe.")] = "info",
    folded: Annotated[bool, Query(description="Give repeats as one event, with a `count`.")] = False,
) -> list[api.Event]:
    """The timeline, oldest first. `limit` counts what is left after filtering and folding."""
    wanted = views.EventFilter(
        after=after,
        name=deployment and context.full_name(deployment),
        version=version,
        audited=audited,
        since_s=since_s,
        until_s=math.inf if until_s is None else until_s,
        kinds=frozenset(kind or ()),
        severity=severity,
    )
    found = views.events(context.state, context.tenant, wanted, folded=folded)
    return list(itertools.islice(found, limit))[::-1]


@router.get("/rollouts")
async def list_rollouts(
    context: Context,
    deployment: str | None = None,
    limit: Annotated[int, Query(ge=1, le=KEPT_EVENTS, description="Only the latest so many.")] = 50,
) -> list[api.Rollout]:
    """Each version's waves of switches, oldest first, as far back as the timeline goes."""
    shown = (
        [context.find(deployment)] if deployment else tenancy.deployments_of(context.state, context.tenant)
    )
    return views.rollouts(context.situation, shown, limit)


@router.get("/drops")
async def list_drops(context: Context) -> list[api.Drops]:
    """Dropped packets, by deployment and reason."""
    context = await context.with_fresh_counts()
    return views.drops(context.situation, context.packet_counts(), context.tenant)


@router.get("/refusals")
async def list_refusals(context: Context) -> list[api.Refusal]:
    """This leader's latest refusals, oldest first. A refusal changes nothing, so none is stored."""
    return context.server.refusals(context.caller)


@open_router.get("/healthz")
async def check_health() -> dict[str, bool]:
    """Liveness check: succeeds while this orchestrator's process is up."""
    return {"up": True}


@open_router.get("/readyz")
async def check_readiness(request: Request) -> dict[str, bool]:
    """Readiness check: succeeds if this orchestrator leads, and has heard from every node."""
    leader = await access.confirmed_leader(request)
    state = leader.state  # A restore forgets the nodes' boots, and keeps their tallies.
    booted = (state.node(name).boot or name in state.tallies for name in leader.network.fabric.neighbours)
    if not (leader.situation().observed.is_complete and all(booted)):
        raise UnavailableError("Some nodes have not been heard from yet.")
    return {"ready": True}


@open_router.get("/metrics", response_class=PlainTextResponse)
async def get_metrics(
    request: Request,
    local: Annotated[bool, Query(description="Do not redirect: for scraping every orchestrator.")] = False,
) -> Response:
    """Prometheus text. A tenant gets its own deployments' series, and no others."""
    server: ServerContext = request.app.state.server
    if local and server.leader is None and await access.is_operator_to_a_follower(request):
        found = _own_metrics(server, leads=False)
    else:
        context = await access.admit(request)
        if local and context.tenant is None and not page_sessions.is_session(context.token):
            server.refused_by_leader[context.token] = False  # For when this leader is deposed.
        async with context.lasting(), server.queues.turn(context.queue(), is_read=True):
            found = await _leaders_metrics(context)
    return Response(await asyncio.to_thread(metrics.render, found), media_type=CONTENT_TYPE_PLAIN_0_0_4)


async def _leaders_metrics(context: RequestContext) -> list[Metric]:
    budget_bytes = context.situation.fabric.metadata_budget_bytes
    # The alerts need these metrics most of all when no controller is left.
    context = await context.with_fresh_counts(allow_stale=True)
    drops = views.drops(context.situation, context.packet_counts(), context.tenant)
    deployments = await list_deployments(context, allow_stale=True)
    found = list(metrics.of_deployments(deployments, drops, budget_bytes))
    if context.tenant is None:
        found += _own_metrics(context.server, leads=True)
        found += metrics.of_links(views.link_loads(context.situation))
        found += metrics.of_admission(views.charged_shares(context.situation), _undecided_s(context))
        found += metrics.of_slow_paths(context.situation.observed.reports.values())
        found += context.leader.timings.collect()
        found += context.leader.churn.collect()
        found += metrics.of_fabric(
            await get_cluster(context), await list_switches(context), await list_maintenance(context)
        )
    return found


def _undecided_s(context: RequestContext) -> float:
    now_s = context.situation.now_s
    return now_s - min([now_s, *context.server.undecided_since_s])


def _own_metrics(server: ServerContext, *, leads: bool) -> list[Metric]:
    expiry_s = first_expiry_s(server.settings.certificate_files)
    return list(metrics.of_orchestrator(server.metrics, leads=leads, certificates_end_s=expiry_s))
