"""`tasuki up`: from a fabric or a cluster file to the blueprint that this machine runs."""

import importlib
import ipaddress
import socket
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial
from secrets import token_hex

import msgspec
import structlog

from tasuki import api
from tasuki.cluster import clock_origin
from tasuki.cluster.layout import drafting, membership
from tasuki.cluster.layout.blueprint import LOCAL_MACHINE, PLAIN_PEER_PORT, Blueprint, MachineSpec
from tasuki.cluster.layout.ports import LOOPBACK, PortClaims, is_free, take_first
from tasuki.cluster.processes.messages import InheritedProcesses
from tasuki.cluster.processes.roles import NodeRunner
from tasuki.cluster.service import ClusterService, Conduct, members_of
from tasuki.cluster.state import Role, StateFolder
from tasuki.errors import ConflictError, InputError
from tasuki.fabric import Fabric, load_fabric

log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Choices:
    """What the operator asks of a cluster on one machine. What is None stays as it was in an old folder."""

    store: str | None = None
    orchestrators: int | None = None
    vxlan_host: str | None = None
    deliver_to_networks: tuple[str, ...] | None = None
    exact_timing: bool | None = None
    shared_rings: bool | None = None


def up_alone(fabric: Fabric, state: StateFolder, conduct: Conduct, choices: Choices) -> None:
    """Run a whole cluster on loopback, which only the endpoints' VXLAN may leave."""
    with state.held(), closing(PortClaims()) as ports:
        if state.blueprint_file.exists():
            blueprint = with_free_ports(_resume(state, choices.store), ports)
            if (kept := load_fabric(blueprint.fabric)) != fabric:
                log.warning("the cluster resumes with its own fabric: change that with `tasuki fabric apply`")
                fabric = kept
        else:
            blueprint = drafting.blank({LOCAL_MACHINE: MachineSpec(LOOPBACK)}, choices.store or "sqlite")
        blueprint = replace(blueprint, clock_origin_us=clock_origin.of_a_folder(state), start=token_hex(16))
        if blueprint.store == "etcd":
            blueprint = with_store_tls(blueprint, ports)
        blueprint = _as_chosen(blueprint, choices)
        count = choices.orchestrators or len(blueprint.names(Role.ORCHESTRATOR)) or 1
        blueprint = drafting.with_control(blueprint, fabric, [LOCAL_MACHINE], ports.take, orchestrators=count)
        blueprint = drafting.with_nodes(blueprint, fabric, [LOCAL_MACHINE], ports.take)
        ClusterService(LOCAL_MACHINE, state, conduct, ports.take).run(blueprint)


def up_as(machine: str, blueprint: Blueprint, state: StateFolder, conduct: Conduct) -> None:
    """Run one machine's share of a cluster file. Its fabric and secrets may have changed since."""
    if machine not in blueprint.machines:
        raise InputError(f"The cluster file has no machine {machine}, only {', '.join(blueprint.machines)}.")
    with state.held():
        if state.blueprint_file.exists():
            last = Blueprint.read(state.blueprint_file)
            if last.id != blueprint.id:
                raise ConflictError(f"{state.path} holds the state of another cluster.")
            blueprint = membership.resumed(blueprint, last)
        if state.removal_file.exists() and state.removal_file.read_text() not in blueprint.layouts:
            raise ConflictError(f"Machine {machine} {api.REMOVED_MACHINE}")
        blueprint = replace(blueprint, clock_origin_us=clock_origin.of_a_folder(state))
        ClusterService(machine, state, conduct, _later_ports(blueprint, machine)).run(blueprint)


def up_again(state: StateFolder, conduct: Conduct) -> None:
    """Carry on where an earlier version of this very process left off (see `upgrade`)."""
    inheritance = msgspec.json.decode(state.inheritance_file.read_bytes(), type=InheritedProcesses)
    with state.held(is_running=True, inherited_lock=inheritance.lock), closing(PortClaims()) as ports:
        blueprint, machine = Blueprint.read(state.blueprint_file), inheritance.machine
        for process in blueprint.processes.values() if blueprint.is_alone else ():
            for port in (*process.ports.values(), *blueprint.probe_ports.values()):
                ports.reclaim(port)
        take_port = ports.take if blueprint.is_alone else _later_ports(blueprint, machine)
        ClusterService(machine, state, conduct, take_port).run(
            _with_running_store_tls(blueprint, state), inheritance
        )


def rehearse_taking_over(state: StateFolder) -> None:
    """Raise if `up_again`, or a process that it starts, could not get going here. Change nothing."""
    blueprint = Blueprint.read(state.blueprint_file)
    members_of(blueprint, state.read_info().machine, state)
    NodeRunner(state).prepare()
    for module in ("cluster.processes.fork_server", "control.domain", "control.orchestrator"):
        importlib.import_module(f"tasuki.{module}")


def _later_ports(blueprint: Blueprint, machine: str) -> Callable[[], int]:
    """Give a machine's added nodes free ports after those which it has. Machines of one host take turns."""
    host = blueprint.machines[machine].host
    last = max(port for process in blueprint.processes.values() for port in process.ports.values())
    last = max([last, *blueprint.probe_ports.values()])
    sharing = sorted(name for name, each in blueprint.machines.items() if each.host == host)
    own = range(sharing.index(machine), 1 << 16, len(sharing))
    return partial(take_first, (port for port in own if port > last and is_free(port, host)))


def with_store_tls(blueprint: Blueprint, ports: PortClaims) -> Blueprint:
    """The certificate is made afresh at each start, since all who must know it start then too."""
    from tasuki.cluster.etcd import upgrade
    from tasuki.cluster.layout.machines import Authority

    authority = Authority()
    machines = {LOCAL_MACHINE: authority.certify(LOCAL_MACHINE, LOOPBACK)}
    blueprint = replace(blueprint, machines=machines, store_authority=authority.pem)
    return blueprint if blueprint.local_store_tls else upgrade.begin(blueprint, ports.take)


def _with_running_store_tls(blueprint: Blueprint, state: StateFolder) -> Blueprint:
    """An earlier version kept the store's certificate in its files alone, where no rotation found it."""
    tls = blueprint.store_tls(state)
    if tls is None or blueprint.authority or blueprint.store_authority:
        return blueprint
    machines = {LOCAL_MACHINE: MachineSpec(LOOPBACK, tls.certificate.read_text(), tls.key.read_text())}
    return replace(blueprint, machines=machines, store_authority=tls.authority.read_text())


def with_free_ports(blueprint: Blueprint, ports: PortClaims) -> Blueprint:
    """Replace the ports that something else has taken since the cluster stopped, and keep all the others."""
    taken = []
    for name, process in blueprint.processes.items():
        taken += [(name, kind, port) for kind, port in process.ports.items() if not ports.reclaim(port)]
    processes = dict(blueprint.processes)
    for name, kind, port in taken:
        if kind in ("peer", PLAIN_PEER_PORT):
            raise ConflictError(
                f"Something else has port {port}. {name} cannot do without it, since etcd keeps its members' "
                "addresses in its own log. Free the port, or restore a backup into a new state folder."
            )
        processes[name] = replace(processes[name], ports={**processes[name].ports, kind: ports.take()})
        if kind in ("api", "vxlan"):
            log.warning(
                "a port was taken, and has moved", name=name, old=port, new=processes[name].ports[kind]
            )
    # Nothing runs that knows the supervisor's own port, so that goes back to the first node's.
    return replace(blueprint, processes=processes, probe_ports={})


def _as_chosen(blueprint: Blueprint, choices: Choices) -> Blueprint:
    blueprint = replace(
        blueprint,
        vxlan_host=choices.vxlan_host or blueprint.vxlan_host,
        deliver_to_networks=drafting.networks(choices.deliver_to_networks or blueprint.deliver_to_networks),
        exact_timing=blueprint.exact_timing if choices.exact_timing is None else choices.exact_timing,
        shared_rings=blueprint.shared_rings if choices.shared_rings is None else choices.shared_rings,
    )
    if blueprint.vxlan_host:
        _check_own_address(blueprint.vxlan_host)
    return blueprint


def _check_own_address(host: str) -> None:
    """Raise unless `host` is this machine's, since every endpoint would otherwise keep dying at its start."""
    try:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.bind((str(ipaddress.IPv4Address(host)), 0))
    except (OSError, ValueError) as error:
        raise InputError(
            f"Endpoints cannot listen on {host}, which is not an IPv4 address of this machine."
        ) from error


def _resume(state: StateFolder, store: str | None) -> Blueprint:
    blueprint = Blueprint.read(state.blueprint_file)
    if list(blueprint.machines) != [LOCAL_MACHINE]:
        raise ConflictError(f"{state.path} belongs to a cluster of several machines: use --cluster.")
    if store not in (None, blueprint.store):
        raise ConflictError(
            f"The cluster in {state.path} uses {blueprint.store}, and cannot change to {store}."
        )
    return blueprint
