"""Reads the nodes and links of a containerlab lab, and tells its hosts from its switches.

A lab does not say which of its Linux containers forward packets. Each guess is reported in `LabFile.notes`.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.p4.faults import ErrorContext, find, shown

ROLE_LABEL = "tasuki-role"
_IS_HOST_BY_ROLE = {"host": True, "switch": False, "router": False}
_SWITCH_IMAGES = re.compile(
    r"frr|bird|bmv2|p4|stratum|sonic|cumulus|switch|router|vyos|holo|quagga|openwrt|bgp", re.IGNORECASE
)
_OUTSIDE_THE_LAB = ("host", "mgmt-net", "macvlan")


class LabNode(msgspec.Struct, rename={"mgmt_ipv4": "mgmt-ipv4", "older_mgmt_ipv4": "mgmt_ipv4"}):
    kind: str | None = None
    image: str | None = None
    group: str | None = None
    labels: dict[str, Any] | None = None
    entrypoint: Any = None
    cmd: Any = None
    exec: list[Any] | None = None
    ports: list[Any] | None = None
    mgmt_ipv4: str | None = None
    older_mgmt_ipv4: str | None = None

    @property
    def may_be_linux(self) -> bool:
        """containerlab fills in variables from its environment."""
        return self.kind == "linux" or "$" in (self.kind or "")


@dataclass(frozen=True, slots=True)
class LabFile:
    """Each node has what it inherits. `interfaces` has those at the ends of each link."""

    nodes: Mapping[str, LabNode]
    links: tuple[tuple[str, str], ...]
    interfaces: tuple[tuple[str, str], ...]
    hosts: frozenset[str]
    notes: tuple[str, ...]


class _LabLinkEnd(msgspec.Struct):
    node: str
    interface: Any = ""


class _Wire(msgspec.Struct):
    endpoints: list[str | _LabLinkEnd] | None = None


class _Topology(msgspec.Struct):
    nodes: dict[str, LabNode | None]
    links: list[_Wire] | None = None
    defaults: LabNode | None = None
    kinds: dict[str, LabNode | None] | None = None
    groups: dict[str, LabNode | None] | None = None


def read_lab(topology: object) -> LabFile:
    """Read a lab's `topology`. A Linux node is a switch if it joins another Linux node to anything else."""
    lab = msgspec.convert(topology, _Topology)
    nodes = {name: _with_inherited(node, lab) for name, node in lab.nodes.items()}
    wires, neighbours = _wires_within(lab), defaultdict[str, set[str]](set)
    links = [(a.node, b.node) for a, b in wires]
    for a, b in links:
        neighbours[a].add(b)
        neighbours[b].add(a)
    is_host: dict[str, bool | None] = {}
    for name, node in nodes.items():
        with ErrorContext("node", name):
            is_host[name] = _is_host(node)
    unknown = [name for name in lab.nodes if is_host[name] is None]
    routers = [
        name
        for name in unknown
        if len(neighbours[name]) > 1 and any(is_host[each] is not False for each in neighbours[name])
    ]
    guessed_hosts = [name for name in unknown if name not in routers]
    guesses = {"hosts": guessed_hosts, "switches": routers}
    notes = [f"Linux nodes taken for {role}: {', '.join(names)}." for role, names in guesses.items() if names]
    if unknown:
        notes.append(
            f"If that is wrong, give a node the label `{ROLE_LABEL}: host` or `{ROLE_LABEL}: switch`."
        )
    if outward := len(lab.links or ()) - len(links):
        notes.append(f"Links that leave the lab are left out: {outward}.")
    hosts = frozenset([*guessed_hosts, *filter(is_host.get, is_host)])
    interfaces = tuple((str(a.interface), str(b.interface)) for a, b in wires)
    return LabFile(nodes, tuple(links), interfaces, hosts, tuple(notes))


def _wires_within(lab: _Topology) -> list[tuple[_LabLinkEnd, _LabLinkEnd]]:
    wires = []
    for number, wire in enumerate(lab.links or ()):
        ends = [
            _LabLinkEnd(*end.split(":", 1)) if isinstance(end, str) else end for end in wire.endpoints or ()
        ]
        inside = [end for end in ends if end.node in lab.nodes or end.node not in _OUTSIDE_THE_LAB]
        with ErrorContext(f"links[{number}]"):
            if len(ends) > 2:
                raise InputError(f"it has {len(ends)} endpoints, and a link has two")
            for end in inside:
                find(lab.nodes, end.node, "node")
        if len(inside) == 2:
            wires.append((inside[0], inside[1]))
    return wires


def _with_inherited(node: LabNode | None, lab: _Topology) -> LabNode:
    """A node's own settings come first, then its group's, its kind's and the defaults."""
    own = [node, (lab.groups or {}).get(node.group or "") if node else None]
    kind = _first(layer.kind for layer in [*own, lab.defaults] if layer)
    layers = [layer for layer in [*own, (lab.kinds or {}).get(kind), lab.defaults] if layer]
    settings = {key: _first(getattr(layer, key) for layer in layers) for key in LabNode.__struct_fields__}
    settings["labels"] = {ROLE_LABEL: _first((layer.labels or {}).get(ROLE_LABEL) for layer in layers)}
    settings["exec"] = [command for layer in layers for command in layer.exec or ()]
    return LabNode(**settings | {"kind": kind})


def _is_host(node: LabNode) -> bool | None:
    """Go by a node's label, kind and image. Return None for Linux with an image that tells nothing."""
    if role := (node.labels or {}).get(ROLE_LABEL):
        if str(role).lower() not in _IS_HOST_BY_ROLE:
            raise InputError(f"its {ROLE_LABEL} is {shown(role)}, and must be host or switch")
        return _IS_HOST_BY_ROLE[role.lower()]
    return None if node.may_be_linux and not _SWITCH_IMAGES.search(node.image or "") else False


def _first(values: Iterable[Any]) -> Any:
    return next(filter(None, values), None)
