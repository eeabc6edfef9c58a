"""The machines that run the cluster: their reports, their outages, and moves of nodes between them."""

import asyncio
import time
from collections import Counter
from dataclasses import replace
from functools import partial

from fastapi import APIRouter

from tasuki import api
from tasuki.api.hardware import ROTATION_PATIENCE_S
from tasuki.control import views
from tasuki.control.health import presence_of
from tasuki.control.http import operator_tokens
from tasuki.control.http.access import Context, OperatorRoute, RequestContext
from tasuki.errors import ConflictError, InputError, NotFoundError
from tasuki.fabric import Fabric
from tasuki.net.addresses import host_and_port
from tasuki.rollout import Situation, State
from tasuki.rollout.hardware import departures, machines, moves, outages
from tasuki.rollout.model.records import NodeMove
from tasuki.rollout.registers.stakes import registers_at_stake
from tasuki.software import THIS_SOFTWARE, SoftwareVersion

_ALIVE_FOR_S = 10.0
"""A machine that has not reported for this long has no say in which versions may join."""

router = APIRouter(prefix="/v1", tags=["fabric"], route_class=OperatorRoute)


@router.get("/machines")
async def list_machines(context: Context) -> list[api.Machine]:
    """Whether each machine answers, which version of Tasuki it runs, and how far its restarts have come."""
    return [_machine(context, context.situation, name) for name in sorted(context.state.machines)]


def _machine(context: RequestContext, situation: Situation, name: str) -> api.Machine:
    if name not in situation.state.machines:
        known = ", ".join(sorted(situation.state.machines))
        raise NotFoundError(f"No machine named {name} has ever reported. There are: {known}.")
    server = context.server
    presence = presence_of(name, context.leader, server.settings, server.machines_heard_s)
    return views.machine(situation, name, presence)


@router.put("/machines/{name}/off", status_code=202)
async def say_machine_is_off(name: str, context: Context) -> api.Machine:
    """Give up a silent machine's switches, once they have been silent for 60 s, until it returns."""
    if _machine(context, context.situation, name).state not in ("silent", "off"):
        raise ConflictError(f"Machine {name} is not off: it answers. `tasuki machines drain` empties one.")
    state = await context.change_once(partial(outages.say_off, machine=name, author=context.caller.name))
    situation = replace(context.situation, state=state)
    machine = _machine(context, situation, name)
    at_stake = views.reasons(registers_at_stake(situation, machine.nodes))
    return machine.model_copy(update={"registers_at_stake": at_stake})


@router.put("/fabric/move", status_code=202)
async def put_move(wanted: api.MoveRequest, context: Context) -> api.Move:
    """Begin to move nodes to other machines. Answered once the move is durable."""
    fabric = context.situation.fabric
    if unknown := [node for node in wanted.nodes if node not in fabric.neighbours]:
        raise InputError(f"The fabric has no switch or rack named {unknown[0]}.")
    nodes = [node for node in dict.fromkeys(wanted.nodes) if fabric.machines[node] != wanted.to]
    racks = [] if wanted.allow_drops else [node for node in nodes if node in fabric.endpoints]
    staying = {rack: reason for rack in racks for reason in departures.ports_that_keep(context.state, rack)}
    choices = await _machines_for(context, wanted) if nodes else []
    targets = _shared_out(fabric, [node for node in nodes if node not in staying], choices)
    move = NodeMove(targets, wanted.allow_drops, context.caller.name)
    last_device_id = max(each.device_id for each in context.directory.nodes.values())
    state = await context.change_once(partial(moves.begin, move=move, last_device_id=last_device_id))
    shown = views.move(replace(context.situation, state=state))
    return shown.model_copy(update={"staying": views.reasons(staying.values())})


async def _machines_for(context: RequestContext, wanted: api.MoveRequest) -> list[str]:
    """List the machines that may take the nodes. Every machine that runs must know them, to reach them."""
    running = {each.name: each for each in await list_machines(context) if each.state in ("up", "degraded")}
    settings = context.server.settings
    if len({settings.layout, *(each.layout for each in running.values())}) > 1:
        raise ConflictError(
            "The machines have different cluster files. `tasuki machines` shows their layouts."
        )
    able = [name for name in running if name in settings.machines_for_nodes]
    if wanted.to is not None:
        if wanted.to not in able:
            raise InputError(f"Machine {wanted.to} cannot take nodes. These run, and can: {', '.join(able)}.")
        return [wanted.to]
    left = {context.situation.fabric.machines[node] for node in wanted.nodes}
    if others := [name for name in able if name not in left]:
        return others
    raise ConflictError("No other machine runs that can take nodes. Add one with `tasuki cluster add`.")


def _shared_out(fabric: Fabric, nodes: list[str], choices: list[str]) -> dict[str, str]:
    """Give each domain's moving nodes to the machine that has fewest, the largest domain first."""
    domains: dict[str, list[str]] = {}
    for node in nodes:
        switch = fabric.endpoints[node].switches[0] if node in fabric.endpoints else node
        domains.setdefault(fabric.switches[switch].domain, []).append(node)
    load, targets = Counter(fabric.machines[node] for node in fabric.neighbours), dict[str, str]()
    for domain in sorted(domains.values(), key=len, reverse=True):
        machine = min(choices, key=load.__getitem__)
        load[machine] += len(domain)
        targets |= dict.fromkeys(domain, machine)
    return targets


@router.get("/fabric/move")
async def get_move(context: Context) -> api.Move:
    """Which nodes have yet to move, and what they wait for."""
    return views.move(context.situation)


@router.delete("/fabric/move", status_code=204)
async def cancel_move(context: Context) -> None:
    """The nodes that have yet to move stay where they are."""
    await context.change_once(partial(moves.cancel, author=context.caller.name))


# For supervisors


def _require_not_removed(context: RequestContext, name: str) -> None:
    if name in context.server.settings.removed_machines:
        raise ConflictError(f"Machine {name} {api.REMOVED_MACHINE}")


@router.post("/machines/{name}/plan", status_code=204)
async def plan_software(name: str, software: api.Software, context: Context) -> None:
    """Whether this version could run on this machine. If not, the answer is 412 and says why."""
    _require_not_removed(context, name)
    peers = {"the leader": THIS_SOFTWARE}
    for other, machine in context.state.machines.items():
        if other != name and time.monotonic() < context.server.machines_heard_s.get(other, 0) + _ALIVE_FOR_S:
            peers[f"machine {other}"] = machine.software
    SoftwareVersion(**dict(software)).require_fit(peers, store_schema=THIS_SOFTWARE.store_schema)


@router.put("/machines/{name}")
async def report_machine(name: str, said: api.MachineReport, context: Context) -> api.MachineOrders:
    """For supervisors, which report every second and are given their orders in return."""
    _require_not_removed(context, name)
    if machines.is_earlier(said.layout, than=(added_in := context.server.settings.added_in.get(name, "1"))):
        raise ConflictError(f"An earlier machine named {name} {api.REMOVED_MACHINE}")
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
    context.server.machines_secrets[name] = said.known_secrets
    software = SoftwareVersion(**dict(said.software))
    report = machines.SupervisorReport(
        software,
        said.edition,
        said.outdated,
        said.is_upgrading,
        chosen,
        tuple(said.secrets),
        said.layout,
        context.server.settings.removed_machines,
        added_in,
    )

    def hear(now: Situation) -> State:
        return machines.hear(now, name, report)

    situation = context.situation
    if machines.is_news(situation.state, name, report):
        situation = replace(situation, state=await context.leader.change(hear))
    orders = await asyncio.to_thread(views.machine_orders, situation, name, said.edition)
    known = _known_to_all(context, name) if len(said.known_secrets) > 1 else ()
    oldest = operator_tokens.stored_oldest(situation.state, context.directory.keyring.keys)
    return orders.model_copy(update={"known_secrets": known, "oldest_token": oldest.number})


def _known_to_all(context: RequestContext, reporter: str) -> tuple[str, ...]:
    """Return the labels of the secrets that all machines have, but for those that have long been silent."""
    server, settings = context.server, context.server.settings
    labels = set(server.machines_secrets[reporter])
    for name, control in settings.machines.items():
        unheard_s = presence_of(name, context.leader, settings, server.machines_heard_s).silent_s
        if (unheard_s or 0) < ROTATION_PATIENCE_S or settings.name in control:
            labels.intersection_update(server.machines_secrets.get(name, ()))
    return tuple(sorted(labels))
