"""Switches, links and endpoints."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Literal, NamedTuple

from tasuki.fabric.needs import StageUse


@dataclass(frozen=True, slots=True)
class SwitchModel:
    """The limits of one kind of switch. With 0 stages it only forwards."""

    name: str
    stages: int
    tables_per_stage: int
    sram_blocks_per_stage: int
    tcam_blocks_per_stage: int
    registers_per_stage: int
    route_entries: int
    reprogram_ms: int

    @property
    def per_stage(self) -> StageUse:
        """What one stage holds."""
        return StageUse(
            self.tables_per_stage,
            self.sram_blocks_per_stage,
            self.tcam_blocks_per_stage,
            self.registers_per_stage,
        )

    @property
    def totals(self) -> StageUse:
        """What all stages hold together."""
        return StageUse(*(self.stages * amount for amount in self.per_stage))

    def covers(self, other: "SwitchModel") -> bool:
        """Whether every segment that fits the other model fits this one too."""
        resources = zip(self.per_stage, other.per_stage, strict=True)
        return self.stages >= other.stages and all(more >= less for more, less in resources)


@dataclass(frozen=True, slots=True)
class StockSwitch:
    """Where a `simple_switch_grpc` listens, and which of its ports leads to each neighbouring switch."""

    address: str
    device_id: int
    ports: tuple[tuple[str, int], ...]


@dataclass(frozen=True, slots=True)
class Switch:
    """One that is not `stock` is emulated."""

    name: str
    model: SwitchModel
    domain: str
    stock: StockSwitch | None = None


@dataclass(frozen=True, slots=True)
class Link:
    a: str
    b: str
    mbps: float


@dataclass(frozen=True, slots=True)
class Endpoint:
    """A rack of hosts, attached to one or more switches. It carries no transit traffic."""

    name: str
    switches: tuple[str, ...]


@dataclass(frozen=True, slots=True)
class Cabling:
    """All that one node knows of the fabric. `endpoints` says which of it and its neighbours are endpoints.

    `mbps` has each neighbour, with the speed of the link to it. An uplink has no speed.
    """

    metadata_budget_bytes: int
    mtu_bytes: int
    mbps: Mapping[str, float | None]
    endpoints: frozenset[str]


RiskKind = Literal["machine", "domain", "switch", "rack"]


class RiskGroup(NamedTuple):
    """The nodes that one failure takes out together. Only a machine or a rack has endpoints among them."""

    kind: RiskKind
    name: str
    nodes: frozenset[str]

    @property
    def label(self) -> str:
        return f"{self.kind} {self.name}"

    def is_outlasted_by(self, rack: str, switches: Collection[str]) -> bool:
        """Say whether this failure leaves a rack alive, and with one of its switches."""
        return rack not in self.nodes and not self.nodes.issuperset(switches)


@dataclass(frozen=True)
class Fabric:
    """Switches and endpoints share one name space, and both are called nodes.

    No new route may cross one of the `drained_links`. The `slowed_links` may still be given more than their
    speed. `machines` names the machine that runs each node. Only the planner's fabric has any of these three,
    and a fabric file does not. Tenants may not grow into the last `reserve_percent` of the switches' room.
    """

    name: str
    metadata_budget_bytes: int
    mtu_bytes: int
    switches: Mapping[str, Switch]
    links: tuple[Link, ...]
    endpoints: Mapping[str, Endpoint]
    drained_links: frozenset[frozenset[str]] = frozenset()
    slowed_links: frozenset[frozenset[str]] = frozenset()
    machines: Mapping[str, str] = field(default_factory=dict, compare=False)
    reserve_percent: float | None = None
    has_interim_models: bool = False
    """Some switches are given less than they have, during a change. A lack of room then proves nothing."""

    @cached_property
    def is_stock(self) -> bool:
        """Whether its switches are stock ones. Either all are, or none is."""
        return any(switch.stock for switch in self.switches.values())

    def on_machines(self, machines: Mapping[str, str]) -> "Fabric":
        """Return the same fabric, with its nodes on these machines."""
        return replace(self, machines={node: machines[node] for node in self.neighbours if node in machines})

    @cached_property
    def risk_groups(self) -> Mapping[str, tuple[RiskGroup, ...]]:
        """Each node's machine, its domain and the switch itself, in that order.

        A machine or a domain that has every switch is left out, since nothing could outlast its failure.
        So is a domain of one switch.
        """
        members: dict[tuple[RiskKind, str], set[str]] = defaultdict(set)
        for node, machine in self.machines.items():
            members["machine", machine].add(node)
        for switch in self.switches.values():
            members["domain", switch.domain].add(switch.name)
        found: dict[str, list[RiskGroup]] = {node: [] for node in (*self.switches, *self.endpoints)}
        for (kind, name), nodes in members.items():
            if not nodes >= self.switches.keys() and (kind == "machine" or len(nodes) > 1):
                group = RiskGroup(kind, name, frozenset(nodes))
                for node in nodes:
                    found[node].append(group)
        for name in self.switches:
            found[name].append(RiskGroup("switch", name, frozenset([name])))
        return {node: tuple(groups) for node, groups in found.items()}

    def risk_groups_of(self, nodes: Iterable[str]) -> list[RiskGroup]:
        """List, once each, the failures that would take out any of these nodes."""
        return list(dict.fromkeys(group for node in nodes for group in self.risk_groups[node]))

    def risks_shared_by(self, nodes: Collection[str]) -> list[RiskGroup]:
        """List the failures that would take out all of these nodes at once.

        A machine that has every switch counts if some rack would outlast it.
        """
        of_one = (*self._machines_with_every_switch, *self.risk_groups.get(next(iter(nodes), ""), ()))
        return [group for group in of_one if nodes and group.nodes.issuperset(nodes)]

    @cached_property
    def _machines_with_every_switch(self) -> tuple[RiskGroup, ...]:
        names = {machine for node, machine in self.machines.items() if node in self.switches}
        nodes = frozenset(node for node, machine in self.machines.items() if machine in names)
        is_outlasted = len(names) == 1 and len(nodes) < len(self.machines)
        return (RiskGroup("machine", min(names), nodes),) if is_outlasted else ()

    def cabling(self, node: str) -> Cabling:
        mbps = {neighbour: self.capacity_mbps.get((node, neighbour)) for neighbour in self.neighbours[node]}
        endpoints = frozenset(name for name in (node, *mbps) if name in self.endpoints)
        return Cabling(self.metadata_budget_bytes, self.mtu_bytes, mbps, endpoints)

    @cached_property
    def neighbours(self) -> Mapping[str, tuple[str, ...]]:
        """The nodes that each node has a link to, endpoints' uplinks included."""
        found: dict[str, list[str]] = {name: [] for name in (*self.switches, *self.endpoints)}
        uplinks = [(e.name, switch) for e in self.endpoints.values() for switch in e.switches]
        for a, b in [(link.a, link.b) for link in self.links] + uplinks:
            found[a].append(b)
            found[b].append(a)
        return {name: tuple(others) for name, others in found.items()}

    @cached_property
    def capacity_mbps(self) -> Mapping[tuple[str, str], float]:
        """Each direction of each link between switches. Uplinks are not limited, and not listed."""
        return {pair: link.mbps for link in self.links for pair in ((link.a, link.b), (link.b, link.a))}

    @cached_property
    def cut_switches(self) -> frozenset[str]:
        """The switches whose loss would disconnect the other switches: the graph's articulation points."""
        import rustworkx  # Switch processes load this module too, and have no use for the library.

        graph: rustworkx.PyGraph[str, None] = rustworkx.PyGraph()
        index = {name: graph.add_node(name) for name in self.switches}
        usable = [link for link in self.links if frozenset((link.a, link.b)) not in self.drained_links]
        graph.add_edges_from_no_data([(index[link.a], index[link.b]) for link in usable])
        return frozenset(graph[i] for i in rustworkx.articulation_points(graph))
