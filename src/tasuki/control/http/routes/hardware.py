"""Changing the fabric, and the machines that run it."""

import asyncio
import time
from dataclasses import replace
from functools import partial

from fastapi import APIRouter, Request

from tasuki import api
from tasuki.addresses import host_and_port
from tasuki.control import views
from tasuki.control.http.access import LARGEST_DEPLOYMENT_BYTES, Context, OperatorRoute, RequestContext
from tasuki.control.http.openapi import FABRIC_BODY
from tasuki.errors import InputError, NotFoundError
from tasuki.fabric import load_fabric
from tasuki.rollout import Situation, State, reconciler, repeats
from tasuki.rollout.hardware import changes, machines
from tasuki.rollout.hardware.records import Home, unpack
from tasuki.software import THIS_SOFTWARE, Software

_ALIVE_FOR_S = 10.0
"""A machine that has not reported for this long has no say in which versions may join."""


class _FabricRoute(OperatorRoute):
    largest_body_bytes = LARGEST_DEPLOYMENT_BYTES


router = APIRouter(prefix="/v1", tags=["fabric"], route_class=_FabricRoute)


@router.post("/fabric/plan", openapi_extra=FABRIC_BODY)
async def plan_fabric(request: Request, context: Context) -> api.FabricPlan:
    """What changing to this fabric would do, or why it would be refused. Nothing changes."""
    return await _refit(context, await request.body(), is_dry_run=True)


@router.put("/fabric", status_code=202, openapi_extra=FABRIC_BODY)
async def put_fabric(request: Request, context: Context) -> api.FabricPlan:
    """Begin to change to this fabric. Answered once that is durable. The present one undoes a change."""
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
    homes = {name: Home(each.machine, each.device_id) for name, each in nodes.items()}
    decide = partial(changes.begin, wanted=wanted, author=context.caller.name, homes=homes)
    keyed = None if is_dry_run else context.keyed
    verdict = await context.leader.ask(reconciler.Refit(partial(repeats.once, keyed, decide), is_dry_run))
    old = unpack(topology.present) if wanted == topology.wanted else topology.wanted
    return await asyncio.to_thread(views.fabric_plan, old, wanted, verdict)


@router.get("/machines")
async def list_machines(context: Context) -> list[api.Machine]:
    """Which version of Tasuki each machine runs, and how far its restarts have come."""
    return [views.machine(context.situation, name) for name in sorted(context.state.machines)]


@router.post("/machines/{name}/plan", status_code=204)
async def plan_software(name: str, software: api.Software, context: Context) -> None:
    """Whether this version could run on this machine. If not, the answer is 412 and says why."""
    peers = {"the leader": THIS_SOFTWARE}
    for other, machine in context.state.machines.items():
        if other != name and time.monotonic() < context.server.machines_heard_s.get(other, 0) + _ALIVE_FOR_S:
            peers[f"machine {other}"] = machine.software
    Software(**dict(software)).require_fit(peers, store_schema=THIS_SOFTWARE.store_schema)


@router.put("/machines/{name}")
async def report_machine(name: str, said: api.MachineReport, context: Context) -> api.MachineOrders:
    """For supervisors, which report every second and are given their orders in return."""
    if name not in context.server.settings.machines:
        raise NotFoundError(f"The cluster has no machine named {name}.")
    chosen = {home.device_id: home.addresses for home in said.homes}
    for addresses in chosen.values():
        if addresses.keys() - {"vxlan"} != {"p4runtime", "link", "process_probe"}:
            raise InputError(
                "A node has the addresses p4runtime, link and process_probe, and a rack vxlan too."
            )
        for address in addresses.values():
            host_and_port(address)
    context.server.machines_heard_s[name] = time.monotonic()
    software = Software(**dict(said.software))
    report = machines.Report(
        software, said.edition, said.outdated, said.is_upgrading, chosen, tuple(said.secrets)
    )

    def hear(now: Situation) -> State:
        return machines.hear(now, name, report)

    situation = context.situation
    if machines.is_news(situation.state, name, report):
        situation = replace(situation, state=await context.leader.change(hear))
    return await asyncio.to_thread(views.machine_orders, situation, name, said.edition)
