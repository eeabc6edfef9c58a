"""Reads the nodes and links of a containerlab lab, and tells its hosts from its switches.

A lab does not say which of its Linux containers forward packets. Each guess is reported in `Lab.notes`.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import msgspec

from tasuki.errors import InputError
from tasuki.p4.faults import Place, find, shown

ROLE_LABEL = "tasuki-role"
_IS_HOST_BY_ROLE = {"host": True, "switch": False, "router": False}
_SWITCH_IMAGES = re.compile(
    r"frr|bird|bmv2|p4|stratum|sonic|cumulus|switch|router|vyos|holo|quagga|openwrt|bgp", re.IGNORECASE
)
_OUTSIDE_THE_LAB = ("host", "mgmt-net", "macvlan")


@dataclass(frozen=True, slots=True)
class Lab:
    nodes: tuple[str, ...]
    links: tuple[tuple[str, str], ...]
    hosts: frozenset[str]
    notes: tuple[str, ...]


class _Node(msgspec.Struct):
    kind: str | None = None
    image: str | None = None
    group: str | None = None
    labels: dict[str, Any] | None = None


class _End(msgspec.Struct):
    node: str


class _Wire(msgspec.Struct):
    endpoints: list[str | _End] | None = None


class _Topology(msgspec.Struct):
    nodes: dict[str, _Node | None]
    links: list[_Wire] | None = None
    defaults: _Node | None = None
    kinds: dict[str, _Node | None] | None = None
    groups: dict[str, _Node | None] | None = None


def read_lab(topology: object) -> Lab:
    """Read a lab's `topology`. A Linux node is a switch if it joins another Linux node to anything else."""
    lab = msgspec.convert(topology, _Topology)
    links, neighbours = _links_within(lab), defaultdict[str, set[str]](set)
    for a, b in links:
        neighbours[a].add(b)
        neighbours[b].add(a)
    is_host: dict[str, bool | None] = {}
    for name, node in lab.nodes.items():
        with Place("node", name):
            is_host[name] = _is_host(node, lab)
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
    return Lab(tuple(lab.nodes), tuple(links), hosts, tuple(notes))


def _links_within(lab: _Topology) -> list[tuple[str, str]]:
    links = []
    for number, wire in enumerate(lab.links or ()):
        ends = [end.partition(":")[0] if isinstance(end, str) else end.node for end in wire.endpoints or ()]
        inside = [end for end in ends if end in lab.nodes or end not in _OUTSIDE_THE_LAB]
        with Place(f"links[{number}]"):
            if len(ends) > 2:
                raise InputError(f"it has {len(ends)} endpoints, and a link has two")
            for end in inside:
                find(lab.nodes, end, "node")
        if len(inside) == 2:
            links.append((inside[0], inside[1]))
    return links


def _is_host(node: _Node | None, lab: _Topology) -> bool | None:
    """Go by a node's label, kind and image. Return None for Linux with an image that tells nothing."""
    own = [node, (lab.groups or {}).get(node.group or "") if node else None]
    kind = _first(layer.kind for layer in [*own, lab.defaults] if layer)
    layers = [layer for layer in [*own, (lab.kinds or {}).get(kind), lab.defaults] if layer]
    labels: Iterable[Mapping[str, Any]] = (layer.labels or {} for layer in layers)
    if role := _first(each.get(ROLE_LABEL) for each in labels):
        if str(role).lower() not in _IS_HOST_BY_ROLE:
            raise InputError(f"its {ROLE_LABEL} is {shown(role)}, and must be host or switch")
        return _IS_HOST_BY_ROLE[role.lower()]
    may_be_linux = kind == "linux" or "$" in kind  # containerlab fills in variables from its environment.
    return None if may_be_linux and not _SWITCH_IMAGES.search(_first(n.image for n in layers)) else False


def _first(values: Iterable[str | None]) -> str:
    return next(filter(None, values), "")
