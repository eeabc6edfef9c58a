"""Adds and removes machines, and moves the control plane's processes between them.

A blueprint's **layout** is its machines, and where the control plane runs. Each change makes a cluster file
with the next number, which every machine is then given. They need not agree meanwhile. An added machine is
only ignored by the machines that do not know it, and a process that has moved only seems to be down.

Where the nodes run is no part of the layout. The leader keeps that: see `rollout/hardware/moves.py`.
"""

import hashlib
import itertools
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace

from tasuki.cluster.layout import rotation
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.state import Role
from tasuki.errors import ConflictError, InputError

# Making the next file


def with_machine(blueprint: Blueprint, name: str, host: str, *, runs_nodes: bool = True) -> Blueprint:
    """Add a machine with nothing to run yet. No authority's key is kept, so it gets its own authority."""
    from tasuki.cluster.layout.machines import Authority

    if name in blueprint.machines or not name or "/" in name:
        raise InputError(f"Give the machine a name of its own, with no slash. Taken: {_listed(blueprint)}.")
    if blueprint.store == "sqlite":
        raise ConflictError(
            "Several machines cannot share SQLite. Restore a backup into a cluster with etcd."
        )
    authority, blueprint = Authority(), _next_layout(blueprint)
    blueprint = replace(
        blueprint,
        machines={**blueprint.machines, name: authority.certify(name, host)},
        authority=blueprint.authority + authority.pem,
        removed_machines=tuple(each for each in blueprint.removed_machines if each != name),
    )
    probe = {name: next(_unused_ports(blueprint, name))} if runs_nodes else {}
    blueprint = _labelled(replace(blueprint, probe_ports={**blueprint.probe_ports, **probe}))
    return replace(blueprint, added_in={**blueprint.added_in, name: blueprint.layout})


def with_control_moved(blueprint: Blueprint, names: Sequence[str], to: str) -> Blueprint:
    """Move processes of the control plane to a machine."""
    control = [name for name, process in blueprint.processes.items() if not process.role.is_node]
    if unknown := [name for name in names if name not in control]:
        raise InputError(f"The control plane has no {unknown[0]}, only {', '.join(control)}.")
    return _labelled(_moved(_next_layout(blueprint), names, to))


def without_machine(
    blueprint: Blueprint, name: str, *, control_to: str | None = None, away: Collection[str] = ()
) -> Blueprint:
    """Remove a machine that runs no node. Its part of the control plane goes where there is least of it.

    It goes to a machine that is `away` only if there is no other.
    """
    _require_machine(blueprint, name)
    _require_no_nodes(blueprint, name)
    others = [each for each in blueprint.machines if each != name]
    if not others or control_to == name:
        raise InputError(f"The control plane needs another machine than {name}.")
    processes = blueprint.processes.values()
    members = Counter(each.machine for each in processes if each.role is Role.STORE)
    load = Counter(each.machine for each in processes)
    heir = control_to or min(others, key=lambda each: (each in away, members[each], load[each]))
    changed = _moved(_next_layout(blueprint), list(blueprint.share(name)), heir)
    return _labelled(
        replace(
            changed,
            machines={each: changed.machines[each] for each in others},
            probe_ports={each: port for each, port in changed.probe_ports.items() if each != name},
            removed_machines=(*changed.removed_machines, name),
        )
    )


def machines_with_a_quorum(blueprint: Blueprint) -> list[str]:
    """List any machine that has two of the store's three members, so that the store cannot outlive it."""
    members = Counter(blueprint.processes[name].machine for name in blueprint.names(Role.STORE))
    return [machine for machine, count in members.items() if count > 1]


def _next_layout(blueprint: Blueprint) -> Blueprint:
    if not blueprint.authority:
        raise ConflictError(
            "This cluster runs on loopback. Only one from `tasuki cluster init` has machines."
        )
    if blueprint.also_accepted:
        raise ConflictError("A rotation has yet to end. `tasuki machines` shows how far it has come.")
    return replace(blueprint, probe_ports=blueprint.all_probe_ports())


def _labelled(blueprint: Blueprint) -> Blueprint:
    """Note a new layout's label, which tells it from any other that was made from the same one."""
    control = {name: each for name, each in blueprint.processes.items() if not each.role.is_node}
    digest = hashlib.sha256(repr((blueprint.authority, list(blueprint.machines), control)).encode())
    return replace(
        blueprint, layouts=(*blueprint.layouts, f"{len(blueprint.layouts) + 1}-{digest.hexdigest()[:8]}")
    )


def _moved(blueprint: Blueprint, names: Sequence[str], to: str) -> Blueprint:
    _require_machine(blueprint, to)
    names = [name for name in dict.fromkeys(names) if blueprint.processes[name].machine != to]
    members = [name for name in names if blueprint.processes[name].role is Role.STORE]
    if len(members) > 1:
        raise InputError(f"Store members move one at a time. First run `tasuki cluster move {members[0]}`.")
    processes, ports = dict(blueprint.processes), _unused_ports(blueprint, to)
    for name in names:
        processes[name] = replace(
            processes[name], machine=to, ports=dict(zip(processes[name].ports, ports, strict=False))
        )
    former = tuple(map(blueprint.seat, members))
    return replace(
        blueprint,
        processes=processes,
        former_peers=(*blueprint.former_peers, *(seat.url("peer") for seat in former)),
        former_seats=blueprint.former_seats + former,
    )


def _unused_ports(blueprint: Blueprint, machine: str) -> Iterator[int]:
    """Count down from the cluster's first port. Machines give the ports above it to nodes, at any time."""
    ports = [port for each in blueprint.processes.values() for port in each.ports.values()]
    former = [int(url.rpartition(":")[2]) for url in blueprint.former_peers]
    for port in itertools.count(min(*ports, *former, *blueprint.probe_ports.values()) - 1, -1):
        if port < 1:
            raise InputError(f"No port is left for machine {machine} below the cluster's first.")
        yield port


def _require_machine(blueprint: Blueprint, name: str) -> None:
    if name not in blueprint.machines:
        raise InputError(f"The cluster has no machine {name}, only {_listed(blueprint)}.")


def _require_no_nodes(blueprint: Blueprint, machine: str) -> None:
    if nodes := [name for name, process in blueprint.share(machine).items() if process.role.is_node]:
        raise ConflictError(
            f"Machine {machine} still has {nodes[0]}. Empty it first, with `tasuki machines drain {machine}`."
        )


def _listed(blueprint: Blueprint) -> str:
    return ", ".join(blueprint.machines)


# Taking one on


def with_later_layout(blueprint: Blueprint, other: Blueprint) -> Blueprint:
    """Return a blueprint with its own nodes, and whichever of the two layouts is the later."""
    if other.layout in blueprint.layouts:
        return blueprint
    if other.id != blueprint.id or blueprint.layout not in other.layouts:
        raise ConflictError(
            f"That file's layout was not made from this machine's, which is {blueprint.layout}."
        )
    if other.labels() != blueprint.labels():
        raise ConflictError("That file has other secrets too. Let the rotation end on this machine first.")
    for machine in blueprint.machines.keys() - other.machines.keys():
        _require_no_nodes(blueprint, machine)
    control = {name: each for name, each in other.processes.items() if not each.role.is_node}
    return replace(other, fabric=blueprint.fabric, processes={**blueprint.processes, **control})


def resumed(from_file: Blueprint, last: Blueprint) -> Blueprint:
    """Return what a machine starts with, given a cluster file and the blueprint that it last ran.

    A file with a later layout was made while the machine was away. It starts from that as an empty machine
    would, and the leader tells it of any nodes that have moved since.
    """
    if from_file.layout in last.layouts:
        return rotation.resumed(_with_layout_and_nodes_of(last, from_file), last)
    if last.layout not in from_file.layouts:
        raise ConflictError(f"That file's layout was not made from this machine's, which is {last.layout}.")
    is_usable = last.labels() == from_file.labels() and all(
        each.machine in from_file.machines for each in last.processes.values() if each.role.is_node
    )
    return with_later_layout(last, from_file) if is_usable else from_file


def _with_layout_and_nodes_of(last: Blueprint, from_file: Blueprint) -> Blueprint:
    if from_file.layout != last.layout and from_file.secrets_number > last.secrets_number:
        raise ConflictError(rotation.OF_ANOTHER_LAYOUT)
    kept = "fabric", "processes", "probe_ports", "layouts", "removed_machines", "former_peers", "former_seats"
    return replace(from_file, **{name: getattr(last, name) for name in (*kept, "added_in")})
