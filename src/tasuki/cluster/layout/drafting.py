"""Makes blueprints: which processes a fabric needs, and on which machine and ports each runs."""

import ipaddress
import math
import secrets
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace

import msgspec

from tasuki.cluster.layout.blueprint import PORTS_OF, Blueprint, MachineSpec, Process
from tasuki.cluster.state import Role
from tasuki.errors import InputError
from tasuki.fabric import Fabric, dump_fabric
from tasuki.fabric.changes import share_out
from tasuki.wire.directory import LOOPBACK_ONLY

NODES_PER_CONTROLLER = 100
STORE_MEMBERS = 3
_LEAST_CONTROLLERS = 2  # so that one can take over from the other

TakePort = Callable[[str], int]
"""Gives a port on the named machine that nothing else has."""


def new_operator_token() -> str:
    return secrets.token_hex(24)


def blank(
    machines: Mapping[str, MachineSpec],
    store: str,
    *,
    authority: str = "",
    deliver_to_networks: Sequence[str] = LOOPBACK_ONLY,
) -> Blueprint:
    """Fresh secrets, and no processes yet."""
    if store not in ("sqlite", "etcd") and not store.startswith("etcd:"):
        raise InputError(f"The store {store!r} is none of sqlite, etcd and etcd:HOST:PORT,HOST:PORT.")
    if store == "sqlite" and len(machines) > 1:
        raise InputError("Several machines cannot share SQLite: use etcd.")
    token, secret = new_operator_token(), secrets.token_bytes(32)
    return Blueprint(machines, store, token, secret, authority, networks(deliver_to_networks), {}, {})


def networks(written: Sequence[str]) -> tuple[str, ...]:
    """Checked now, so that the operator hears of a slip and not the first tenant."""
    try:
        return tuple(str(ipaddress.ip_network(network)) for network in written)
    except ValueError as error:
        raise InputError(f"Write a network as 198.18.0.0/24: {error}.") from error


def with_control(
    blueprint: Blueprint, fabric: Fabric, machines: Sequence[str], take_port: TakePort, *, orchestrators: int
) -> Blueprint:
    """Add the control plane's missing processes, each role spread over `machines`."""
    nodes = len(fabric.switches) + len(fabric.endpoints)
    counts = {
        Role.STORE: STORE_MEMBERS if blueprint.store == "etcd" else 0,
        Role.ORCHESTRATOR: orchestrators,
        Role.CONTROLLER: max(_LEAST_CONTROLLERS, math.ceil(nodes / NODES_PER_CONTROLLER)),
    }
    surplus = blueprint.names(Role.ORCHESTRATOR)[orchestrators:]
    processes = {name: process for name, process in blueprint.processes.items() if name not in surplus}
    for role, count in counts.items():
        for number in range(len(blueprint.names(role)), count):
            _add(processes, f"{role}-{number}", role, number, machines[number % len(machines)], take_port)
    return replace(blueprint, processes=processes)


def with_nodes(
    blueprint: Blueprint, fabric: Fabric, machines: Sequence[str], take_port: TakePort
) -> Blueprint:
    """Add the fabric's missing nodes."""
    processes = dict(blueprint.processes)
    placed = {name: process.machine for name, process in processes.items() if process.role.is_node}
    for number, (name, machine) in enumerate(share_out(fabric, placed, machines).items(), len(placed) + 1):
        role = Role.SWITCH if name in fabric.switches else Role.ENDPOINT
        _add(processes, name, role, number, machine, take_port)
    return replace(blueprint, processes=processes, fabric=msgspec.json.decode(dump_fabric(fabric)))


def _add(
    processes: dict[str, Process], name: str, role: Role, number: int, machine: str, take_port: TakePort
) -> None:
    if name in processes:
        raise InputError(f"The fabric names a node {name}, which is the name of a control process.")
    processes[name] = Process(role, number, machine, {port: take_port(machine) for port in PORTS_OF[role]})
