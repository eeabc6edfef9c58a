"""Fabrics from other tools' topologies: the P4 tutorials', p4-utils', containerlab's, GraphML and topohub's.

Those say nothing of stages, and seldom of capacity, so every switch gets one model and, unless it is
given, every link one speed. Where a topology has no hosts, every switch gets a rack of its own.
"""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Annotated, Any
from xml.etree import ElementTree

import msgspec

from tasuki.errors import InputError
from tasuki.fabric import (
    Endpoint,
    Fabric,
    Link,
    Switch,
    SwitchModel,
    dump_fabric,
    load_fabric,
    parse_document,
)
from tasuki.p4.faults import ErrorContext, find
from tasuki.workload.containerlab import read_lab
from tasuki.workload.fabrics import BUDGET_BYTES, MTU_BYTES
from tasuki.workload.stock_labs import StockLab, read_stock_lab

TOPOHUB = "topohub:"
_LONGEST_NAME = 80
_CPU_BRIDGE = "sw-cpu"
_GO_TEMPLATE = re.compile(rb"^[^#\n]*?\{\{.*\}\}", re.MULTILINE)


@dataclass(frozen=True, slots=True)
class SourceTopology:
    """Nodes are known by their source's own keys. A link's speed is None where the source has none."""

    name: str
    labels: Mapping[str, str]
    links: tuple[tuple[str, str, float | None], ...]
    hosts: frozenset[str] = frozenset()
    domains: Mapping[str, str] = field(default_factory=dict)
    guesses: tuple[str, ...] = ()
    stock: StockLab | None = None

    @property
    def notes(self) -> list[str]:
        """Say what was guessed, and what `to_fabric` leaves out."""
        labels, between = self.labels, [(a, b) for a, b, _ in self.links]
        attached = {a for pair in between for a, b in (pair, pair[::-1]) if b not in self.hosts}
        left_out = {
            "Links between two hosts": [
                f"{labels[a]} to {labels[b]}" for a, b in between if a != b and self.hosts >= {a, b}
            ],
            "Links from a node to itself": [labels[a] for a, b in between if a == b],
            "Hosts with no link to a switch": [labels[node] for node in sorted(self.hosts - attached)],
        }
        lists = (f"{kind} are left out: {', '.join(names)}." for kind, names in left_out.items() if names)
        return [*self.guesses, *lists, *(self.stock.notes if self.stock else ())]

    def to_fabric(self, model: SwitchModel, mbps: float) -> Fabric:
        """Parallel links become one, of their joint capacity. Stock switches use only the first."""
        if self.hosts >= self.labels.keys():
            raise InputError(" ".join([f"The topology {self.name} has no switch.", *self.guesses]))
        names = _legal_names(self.labels)
        stock = self.stock.switches(names) if self.stock else {}
        switches = {
            name: Switch(name, model, self.domains.get(node, name), stock.get(name))
            for node, name in names.items()
            if node not in self.hosts
        }
        capacities: defaultdict[tuple[str, ...], float] = defaultdict(float)
        uplinks: defaultdict[str, set[str]] = defaultdict(set)
        for source, target, speed in self.links:
            ends = sorted({names[source], names[target]})
            match [end for end in ends if end in switches], [end for end in ends if end not in switches]:
                case [_, _], [] if not (stock and tuple(ends) in capacities):
                    capacities[tuple(ends)] += speed or mbps
                case [switch], [host]:
                    uplinks[host].add(switch)
        racks = uplinks or {f"{name}:rack": {name} for name in switches}
        endpoints = {name: Endpoint(name, tuple(sorted(attached))) for name, attached in racks.items()}
        links = tuple(Link(a, b, capacity) for (a, b), capacity in capacities.items())
        return load_fabric(
            dump_fabric(Fabric(self.name, BUDGET_BYTES, MTU_BYTES, switches, links, endpoints))
        )


def read_topology(source: str, *, stock: bool = False) -> SourceTopology:
    """`topohub:KEY`, a `.graphml` file, or else a file of the P4 tutorials, p4-utils or containerlab.

    With `stock`, the fabric is to have the lab's own switches.
    """
    path = Path(source)
    is_graphml = path.suffix.lower() in (".graphml", ".xml")
    if stock and (is_graphml or source.startswith(TOPOHUB)):
        raise InputError(f"{source} is not a lab's file, so it has no addresses of stock switches.")
    if source.startswith(TOPOHUB):
        return _from_topohub(source.removeprefix(TOPOHUB))
    if not path.is_file():
        raise InputError(
            f"There is no file {source}. For topohub's, write {TOPOHUB}topozoo/Abilene or the like."
        )
    if is_graphml:
        return _from_graphml(path)
    text = path.read_bytes()
    try:
        topology = _from_document(document := parse_document(text, str(path)), path)
        return _with_stock_lab(topology, document, path) if stock else topology
    except InputError as error:
        if not (action := _GO_TEMPLATE.search(text)):
            raise
        line = text.count(b"\n", 0, action.end()) + 1
        raise InputError(f"{error} Line {line} is of a Go template, which must be filled in first.") from None


def _from_document(document: Mapping[str, Any], path: Path) -> SourceTopology:
    try:
        match document:
            case {"topology": {"nodes": _} as lab}:
                return _from_containerlab(str(document.get("name") or path.stem), lab)
            case {"topology": {"links": _} as network} | ({"hosts": _} as network):
                return _from_mininet(path.stem, msgspec.convert(network, _Mininet, strict=False))
            case {"nodes": _}:
                return _from_saved_network(path.stem, msgspec.convert(document, _SavedNetwork, strict=False))
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path} has a topology that cannot be read: {error}.") from error
    raise InputError(
        f"{path} has no `topology` of containerlab or p4-utils, and no `hosts` of the P4 tutorials."
    )


def _with_stock_lab(topology: SourceTopology, document: Mapping[str, Any], path: Path) -> SourceTopology:
    switches = [node for node in topology.labels if node not in topology.hosts]
    try:
        return replace(topology, stock=read_stock_lab(document, switches))
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path} cannot be read as a lab of stock switches: {error}.") from error


def _from_topohub(key: str) -> SourceTopology:
    import topohub

    try:
        graph = topohub.get(key)
    except KeyError:
        raise InputError(
            f"topohub has no {key!r}. Its keys look like topozoo/Abilene and sndlib/polska."
        ) from None
    labels = {str(node["id"]): str(node.get("name") or node["id"]) for node in graph["nodes"]}
    return SourceTopology(
        key, labels, tuple((str(e["source"]), str(e["target"]), None) for e in graph["edges"])
    )


def _from_graphml(path: Path) -> SourceTopology:
    """Reads the Topology Zoo's `label` and `LinkSpeedRaw`, and our own `role`, `domain` and `mbps`."""
    try:
        root = ElementTree.parse(path).getroot()
    except (ElementTree.ParseError, OSError, ValueError, LookupError) as error:
        raise InputError(f"{path} is not GraphML that can be read: {error}.") from error
    if len(graphs := root.findall("{*}graph")) != 1:
        raise InputError(f"{path} has {len(graphs)} graphs, and a topology is one.")
    keys, edges = root.findall("{*}key"), graphs[0].findall(".//{*}edge")
    ends = [(edge.get("source", ""), edge.get("target", "")) for edge in edges]
    linked = {end for pair in ends for end in pair}
    nodes: dict[str, dict[str, str]] = {}
    for node in graphs[0].iterfind(".//{*}node"):
        if not (name := node.get("id")) or name in nodes:
            raise InputError(f"{path}: each node needs an id of its own, and one has {name!r}.")
        if name in linked or node.find("{*}graph") is None:  # A drawing's group of nodes is no switch.
            nodes[name] = _graphml_data(node, "node", keys)
    if unknown := linked - nodes.keys():
        raise InputError(f"{path}: an edge ends at {min(unknown)!r}, which is no node.")
    number = {name: str(index) for index, name in enumerate(nodes)}
    return SourceTopology(
        path.stem,
        {number[name]: data.get("label") or name for name, data in nodes.items()},
        tuple(
            (number[a], number[b], _speed_mbps(_graphml_data(edge, "edge", keys)))
            for (a, b), edge in zip(ends, edges, strict=True)
        ),
        frozenset(number[name] for name, data in nodes.items() if data.get("role", "").lower() == "host"),
        {number[name]: data["domain"] for name, data in nodes.items() if data.get("domain")},
    )


def _graphml_data(element: ElementTree.Element, kind: str, keys: list[ElementTree.Element]) -> dict[str, str]:
    """Return a node's or an edge's attributes as text.

    A key with no name goes by its id. Several keys may have one name, as NetworkX writes one for each type.
    """
    names, found = {}, {}
    for key in (each for each in keys if each.get("for", "all") in (kind, "all")):
        name = names[key.get("id")] = key.get("attr.name") or key.get("id", "")
        if default := key.findtext("{*}default", "").strip():
            found[name] = default
    for data in element.iterfind("{*}data"):
        if data.get("key") in names:
            found[names[data.get("key")]] = (data.text or "").strip()
    return found


def _speed_mbps(edge: Mapping[str, str]) -> float | None:
    try:
        return float(edge.get("mbps") or 0) or float(edge.get("LinkSpeedRaw") or 0) / 1e6 or None
    except ValueError as error:
        raise InputError(f"A link's speed is not a number: {error}.") from error


def _from_containerlab(name: str, topology: object) -> SourceTopology:
    lab = read_lab(topology)
    links = tuple((a, b, None) for a, b in lab.links)
    return SourceTopology(name, {node: node for node in lab.nodes}, links, lab.hosts, guesses=lab.notes)


class _LinkOptions(msgspec.Struct):
    bw: float | None = None
    """In Mbit/s."""


class _Mininet(msgspec.Struct):
    """The tutorials' topology.json, or the `topology` of p4-utils' p4app.json. Older ones only list names."""

    hosts: dict[str, Any] | list[str]
    switches: dict[str, Any] | list[str]
    links: list[Annotated[list[Any], msgspec.Meta(min_length=2)]]
    routers: dict[str, Any] | list[str] = []
    default: _LinkOptions = msgspec.field(default_factory=_LinkOptions)
    default_bw: float | None = None


def _from_mininet(name: str, network: _Mininet) -> SourceTopology:
    """A link's ends are followed by its delay and speed in the tutorials, and by its options in p4-utils."""
    labels = {node: node for node in (*network.hosts, *network.switches, *network.routers)}
    links = []
    for number, (source, target, *rest) in enumerate(network.links):
        with ErrorContext(f"links[{number}]"):
            options = rest[0] if rest and isinstance(rest[0], dict) else {"bw": rest[1]} if rest[1:] else {}
            speed = msgspec.convert(options, _LinkOptions, strict=False).bw
            ends = _node_at(source, labels), _node_at(target, labels)
        links.append((*ends, speed or network.default.bw or network.default_bw))
    return SourceTopology(name, labels, tuple(links), frozenset(network.hosts))


def _node_at(end: object, labels: Mapping[str, str]) -> str:
    """The tutorials write a switch with its port, as s1-p2."""
    return find(labels, str(end) if str(end) in labels else re.sub(r"-p\d+$", "", str(end)), "host or switch")


class _SavedNode(msgspec.Struct):
    id: str
    is_host: bool = msgspec.field(default=False, name="isHost")


class _SavedLink(_LinkOptions, kw_only=True):
    source: str
    target: str


class _SavedNetwork(msgspec.Struct):
    """The topology.json that p4-utils writes of a running network. Later ones call their links edges."""

    nodes: list[_SavedNode]
    links: list[_SavedLink] = []
    edges: list[_SavedLink] = []


def _from_saved_network(name: str, network: _SavedNetwork) -> SourceTopology:
    """The bridge by which controllers reach the CPU ports is left out."""
    labels = {node.id: node.id for node in network.nodes if node.id != _CPU_BRIDGE}
    links = tuple(
        (find(labels, link.source, "node"), find(labels, link.target, "node"), link.bw)
        for link in (*network.links, *network.edges)
        if _CPU_BRIDGE not in (link.source, link.target)
    )
    return SourceTopology(name, labels, links, frozenset(node.id for node in network.nodes if node.is_host))


def _legal_names(labels: Mapping[str, str]) -> dict[str, str]:
    """Labels that would clash are numbered, after a colon, which no other name has."""
    stems = {
        node: re.sub(r"[^A-Za-z0-9_.]+", "-", unicodedata.normalize("NFC", label)).strip("-.")[:_LONGEST_NAME]
        or "node"
        for node, label in labels.items()
    }
    uses = Counter(stems.values())
    return {node: stem if uses[stem] == 1 else f"{stem}:{n}" for n, (node, stem) in enumerate(stems.items())}
