"""Which parts of the state a backup may give.

The invariant: **a backup gives only what was asked for and acknowledged. What is true of the hardware, and
every order that the hardware has been given, comes from the state that is replaced.** A restore winds back no
machine, and no supervisor can be told that it has not heard an order.

`SOURCES` names the source of each table. A table that it lacks makes every restore fail.
"""

import enum
from dataclasses import replace

from tasuki.fabric import Fabric
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.records import MOVE, RESTART, RETIREMENT, MachineRecord
from tasuki.rollout.model.state import TABLES, Maintenance, NodeRecord, Nodes, State
from tasuki.rollout.view.giving_up import is_about_a_machine, is_going


class RestoreSource(enum.Enum):
    BACKUP = "what tenants and the operator asked for, and what was planned for that"
    REPLACED = "what is true of the hardware"
    NEITHER = "what ends with the routes, or what the nodes report afresh"
    BY_RECORD = "some records are requests, and others are about the hardware: see `with_hardware`"
    CONTINUED = "what packets have done: `restoring.py` carries the backup's records on to the present"
    LATER = "what only moves forward, so that the later of the two records holds"


SOURCES = {
    "deployments": RestoreSource.BACKUP,
    "versions": RestoreSource.BACKUP,
    "receipts": RestoreSource.BACKUP,
    "trash": RestoreSource.BACKUP,
    "carried_out": RestoreSource.BACKUP,
    "turned_down": RestoreSource.BACKUP,
    "spent_keys": RestoreSource.BACKUP,
    "releases": RestoreSource.BACKUP,
    "tenants": RestoreSource.BACKUP,
    "events": RestoreSource.BACKUP,
    "strings": RestoreSource.BACKUP,
    "string_types": RestoreSource.BACKUP,
    "steps": RestoreSource.BACKUP,
    "resting": RestoreSource.BACKUP,
    "clock_origins": RestoreSource.BACKUP,
    "topologies": RestoreSource.REPLACED,
    "operator_tokens": RestoreSource.LATER,
    "tenant_tokens": RestoreSource.LATER,
    "named_tokens": RestoreSource.LATER,
    "sign_outs": RestoreSource.LATER,
    "deleted_versions": RestoreSource.LATER,
    "hold_downs": RestoreSource.NEITHER,
    "stops": RestoreSource.NEITHER,
    "machines": RestoreSource.BY_RECORD,
    "maintenance": RestoreSource.BY_RECORD,
    "nodes": RestoreSource.BY_RECORD,
    "generations": RestoreSource.CONTINUED,
    "vni_owners": RestoreSource.CONTINUED,
    "tallies": RestoreSource.CONTINUED,
    "checkpoints": RestoreSource.CONTINUED,
    "totals": RestoreSource.CONTINUED,
    "saved_cells": RestoreSource.CONTINUED,
    "stored_queues": RestoreSource.CONTINUED,
    "stored_messages": RestoreSource.CONTINUED,
}


def with_hardware(
    saved: State, replaced: State, fabric: Fabric, *, latest: State | None, running: State
) -> State:
    """Return a backup's state with nothing left of what it says about the hardware.

    The orders of `replaced` always hold. It is also `running` unless it is an old copy of the store, and
    `latest` only if it can tell what has happened since the backup.
    """
    givers = {RestoreSource.REPLACED: replaced, RestoreSource.NEITHER: State()}
    tables = {name: getattr(givers.get(SOURCES[name], saved), name).copy() for name in TABLES}
    state = State(saved.serial, **tables)
    for cluster, token in replaced.operator_tokens.items():
        if token.number >= saved.operator_tokens.get(cluster, token).number:
            state.operator_tokens[cluster] = token
    for name, ended in replaced.sign_outs.items():
        state.sign_outs[name] = ended.joined(saved.sign_outs.get(name, ended))
    state.machines = _machines(saved, replaced, fabric)
    state.maintenance = _maintenance(saved, replaced, running, fabric)
    state.nodes = Nodes()
    for switch in state.requested():
        # The operator may have unplugged the switch. But one that has served since must be drained again.
        if _is_drained(running, switch):
            state.nodes[switch] = NodeRecord(
                admin_state=AdminState.DRAINED, recalled=running.node(switch).recalled
            )
        elif _is_drained(saved, switch) and latest is None:
            state.nodes[switch] = NodeRecord(
                admin_state=AdminState.DRAINED, recalled=saved.node(switch).recalled
            )
    for name, node in replaced.nodes.items():
        if is_going(replaced, name):
            state.nodes[name] = NodeRecord(node.boot, node.admin_state, ended_boot=node.ended_boot)
    return state


def _is_drained(state: State, switch: str) -> bool:
    return state.node(switch).admin_state is AdminState.DRAINED


def _machines(saved: State, replaced: State, fabric: Fabric) -> dict[str, MachineRecord]:
    """A dead machine never reports to a new store, and must be known all the same to be declared off."""
    with_nodes = set(fabric.machines.values())
    unheard = {
        name: MachineRecord(each.software, secrets=each.secrets, layout=each.layout)
        for name, each in saved.machines.items()
        if name in with_nodes
    }
    return unheard | replaced.machines


def _maintenance(saved: State, replaced: State, running: State, fabric: Fabric) -> dict[str, Maintenance]:
    """A restore ends no maintenance, since somebody may be at work on its switches and links.

    The word that a switch is off covers one silence, so only the `running` state can give it.
    """
    requests = {name: each for name, each in replaced.maintenance.items() if _is_the_clusters_own(name)}
    for name, request in saved.maintenance.items():
        if not (_is_the_clusters_own(name) or is_about_a_machine(name)):
            requests[name] = _fitted(request, fabric)
    return requests | running.maintenance


def _is_the_clusters_own(request_name: str) -> bool:
    return request_name in (RETIREMENT, RESTART, MOVE)


def _fitted(saved: Maintenance, fabric: Fabric) -> Maintenance:
    """Return an operator's request from the backup, for the parts that the fabric still has."""
    switches = tuple(switch for switch in saved.switches if switch in fabric.switches)
    links = tuple((a, b) for a, b in saved.links if b in fabric.neighbours.get(a, ()))
    return replace(saved, switches=switches, links=links, said_off=(), said_off_s=0.0, given_up=())
