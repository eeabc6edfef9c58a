"""Generates deployments that are known to fit a fabric together, by placing each as it is drawn.

The hosts and primary paths are drawn at random, with no help from the search that is to be tested. Link
capacities, `route_entries` and `max_hops` are then set from what that *planted* placement uses. So however
tight the result is, any refusal of it is a wrong one.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from math import ceil
from random import Random
from statistics import median

from tasuki.fabric import (
    Demand,
    Fabric,
    Link,
    Port,
    Service,
    StageUse,
    Switch,
    SwitchModel,
    pack,
    stage_use,
    sum_stage_use,
)
from tasuki.place import (
    Chain,
    Copy,
    Network,
    Occupancy,
    Outage,
    Placed,
    Placement,
    Route,
    gate,
    route,
)
from tasuki.place.network import NetworkView

_UNLIMITED = 1e9
_MOST_MISSES = 12
"""Drawn deployments that find no room, after which the fabric counts as full."""

_WANDER_HOPS = 2.5
"""How much further than the nearest switch with room a host may be drawn."""

DrawChain = Callable[[str, Service, SwitchModel, Random], Chain | None]
"""Draws a program of the given name, and splits it for the model. None if that cannot be done."""


@dataclass(frozen=True, slots=True)
class Planting:
    """How tight to make things. Each `fill` is the share that the planted placement uses.

    `fill` is of the fabric's scarcest resource, `link_fill` of the busier links, and `entries_fill` of each
    model's `route_entries` on its busiest switch. `spare_hops` is what `max_hops` allows beyond the planted
    routes. With None there is no limit. Where it is `live`, no copy goes where a running cluster could not
    load it without dropping traffic, and the switches that only copies pin count as a resource too.
    """

    fill: float = 0.5
    link_fill: float = 0.5
    entries_fill: float | None = None
    spare_hops: int | None = None
    copies: tuple[int, ...] = (2,)
    ports: tuple[int, int] = (2, 4)
    pps: float = 2000.0
    live: bool = True


@dataclass(frozen=True, slots=True)
class Planted:
    """A fabric, and deployments with one way in which they all fit it."""

    fabric: Fabric
    deployments: tuple[Placed, ...]


def plant(fabric: Fabric, planting: Planting, draw_chain: DrawChain, random: Random) -> Planted:
    """Adds deployments until the fabric is as full as asked for, and then fits its limits round them."""
    planter = _Planter(fabric, planting, random)
    deployments: list[Placed] = []
    misses = 0
    while misses < _MOST_MISSES:
        number = len(deployments)
        service = _draw_service(fabric, planting, 1000 * (number + 1), random)
        chain = draw_chain(f"tenant-{number:02}", service, planter.draw_model(), random)
        placed = planter.add(chain) if chain else None
        if placed:
            deployments.append(placed)
        else:
            misses += 1
    fabric = _with_tight_links(fabric, deployments, planting.link_fill)
    if planting.entries_fill:
        fabric = _with_few_route_entries(fabric, deployments, planting.entries_fill)
    return Planted(fabric, tuple(deployments))


def _draw_service(fabric: Fabric, planting: Planting, first_vni: int, random: Random) -> Service:
    """Each port sends to one other. Ports share racks only where there are too few racks."""
    racks = random.sample(list(fabric.endpoints), len(fabric.endpoints))
    numbers = range(1, random.randint(*planting.ports) + 1)
    ports = tuple(Port(number, racks[number % len(racks)], first_vni + number) for number in numbers)
    pps = planting.pps * random.lognormvariate(0, 0.6) / len(ports)
    demand = []
    for source in numbers:
        target = random.choice([number for number in numbers if number != source])
        demand.append(Demand(source, target, ceil(pps), random.choice((128, 256, 384))))
    return Service(ports, tuple(demand), copies=random.choice(planting.copies))


class _Planter:
    """Finds a drawn deployment any place, on a fabric whose links have no limit."""

    def __init__(self, fabric: Fabric, planting: Planting, random: Random) -> None:
        links = tuple(replace(link, mbps=_UNLIMITED) for link in fabric.links)
        self._fabric = replace(fabric, links=links)
        self._network = Network(self._fabric)
        self._view = self._network.without(Outage())
        self._planting = planting
        self._random = random
        self._stages: dict[str, tuple[StageUse, ...]] = {}
        programmable = [switch for switch in fabric.switches.values() if switch.model.stages]
        self._hosts = loadable_switches(fabric) if planting.live else programmable
        self._pinned: set[str] = set()

    def draw_model(self) -> SwitchModel:
        return self._random.choice(self._hosts).model

    def add(self, chain: Chain) -> Placed | None:
        """Places the chain and books its room, unless it finds no room or would exceed the fill."""
        stages = dict(self._stages)
        copies = self._draw_copies(chain, stages)
        if copies is None or self._fill(stages) > self._planting.fill:
            return None
        hosts = tuple(tuple(copy.switch for copy in row) for row in copies)
        pinned = set(self._pinned)
        if self._planting.live and chain.service.copies == 1:
            pinned.update(row[0] for row in hosts)
        if len(pinned) > self._planting.fill * len(self._hosts):
            return None
        primary = draw_routes(self._view, chain, hosts, self._random)
        if self._planting.spare_hops is not None:
            max_hops = max(len(each.path) for each in primary) + self._planting.spare_hops
            chain = replace(chain, service=replace(chain.service, max_hops=max_hops))
        routing = route(self._network, chain, hosts, primary, Occupancy(), outage=Outage(), holders={})
        placement = Placement.of(self._fabric, copies, routing)
        if gate(self._fabric, chain, placement, Occupancy(stages=self._stages)):
            return None
        self._stages = stages
        self._pinned = pinned
        return chain, placement

    def _draw_copies(
        self, chain: Chain, stages: dict[str, tuple[StageUse, ...]]
    ) -> tuple[tuple[Copy, ...], ...] | None:
        """Puts each segment somewhere near the one before, and adds what it takes to `stages`."""
        rows = []
        near = chain.service.ports[0].endpoint
        for segment in chain.segments:
            hops = {s.name: self._view.hops(s.name, near) for s in self._hosts if s.name not in self._pinned}
            row: list[Copy] = []
            for switch in sorted(hops, key=lambda name: hops[name] + _WANDER_HOPS * self._random.random()):
                used = stages.get(switch, ())
                if layout := pack(segment.needs, self._fabric.switches[switch].model, used):
                    row.append(Copy(switch, layout))
                    stages[switch] = sum_stage_use([used, stage_use([(layout, segment.needs)])])
                if len(row) == chain.service.copies:
                    break
            else:
                return None
            rows.append(tuple(row))
            near = row[0].switch
        return tuple(rows)

    def _fill(self, stages: dict[str, tuple[StageUse, ...]]) -> float:
        """The largest share of any resource that is in use, over the switches that may hold copies."""
        used, capacity = [0] * len(StageUse()), [0] * len(StageUse())
        for switch in self._hosts:
            for resource, per_stage in enumerate(switch.model.per_stage):
                capacity[resource] += switch.model.stages * per_stage
                used[resource] += sum(stage[resource] for stage in stages.get(switch.name, ()))
        return max(taken / max(1, limit) for taken, limit in zip(used, capacity, strict=True))


def loadable_switches(fabric: Fabric) -> list[Switch]:
    """Lists the switches with stages that a running cluster can reprogram without dropping traffic."""
    only_uplinks = {rack.switches[0] for rack in fabric.endpoints.values() if len(rack.switches) == 1}
    barred = only_uplinks | fabric.cut_switches
    return [s for s in fabric.switches.values() if s.model.stages and s.name not in barred]


def draw_routes(
    view: NetworkView, chain: Chain, hosts: Sequence[Sequence[str]], random: Random
) -> tuple[Route, ...]:
    """One route for each demand, through any copies, but through the owner where there are registers."""
    endpoints = {port.port: port.endpoint for port in chain.service.ports}
    routes = []
    heads: dict[int, tuple[list[str], list[int]]] = {}
    for demand in chain.service.demand:
        # Only the last segment knows where a packet goes, so a port's routes are the same up to there.
        if demand.from_port not in heads:
            nodes, runs = heads[demand.from_port] = [endpoints[demand.from_port]], list[int]()
            for segment, row in zip(chain.segments, hosts, strict=True):
                nodes += _walk(view, random, nodes[-1], row[0] if segment.registers else random.choice(row))
                runs.append(len(nodes) - 2)
        nodes, runs = heads[demand.from_port]
        nodes = [*nodes, *_walk(view, random, nodes[-1], endpoints[demand.to_port])]
        routes.append(Route(demand.from_port, demand.to_port, 1.0, tuple(nodes[1:-1]), tuple(runs)))
    return tuple(routes)


def _walk(view: NetworkView, random: Random, start: str, goal: str) -> list[str]:
    """The nodes after `start` on a random shortest path of one link or more."""
    distances, index = view.distances(goal), view.network.index
    nodes = [start]
    while goal not in view.network.fabric.neighbours[nodes[-1]]:
        choices = sorted(view.beside(nodes[-1]))
        random.shuffle(choices)
        nodes.append(min(choices, key=lambda switch: distances[index[switch]]))
    return [*nodes[1:], goal]


def _with_tight_links(fabric: Fabric, deployments: Sequence[Placed], link_fill: float) -> Fabric:
    """Sizes each link for its planted load. The idler half are all sized for the median load."""
    load: dict[tuple[str, str], float] = defaultdict(float)
    for _, placement in deployments:
        for ends, mbps in placement.load.items():
            load[ends] += mbps
    least_mbps = median(list(load.values()) or [1.0])
    links = []
    for link in fabric.links:
        mbps = max(least_mbps, load[link.a, link.b], load[link.b, link.a]) / link_fill
        links.append(Link(link.a, link.b, ceil(1000 * mbps) / 1000))
    return replace(fabric, links=tuple(links))


def _with_few_route_entries(fabric: Fabric, deployments: Sequence[Placed], entries_fill: float) -> Fabric:
    """Sizes each model's `route_entries` for its busiest switch."""
    entries: dict[str, int] = defaultdict(int)
    for _, placement in deployments:
        for name, count in placement.route_entries.items():
            entries[name] += count
    most: dict[SwitchModel, int] = defaultdict(lambda: 1)
    for name, switch in fabric.switches.items():
        most[switch.model] = max(most[switch.model], entries[name])
    models = {
        model: replace(model, route_entries=ceil(count / entries_fill)) for model, count in most.items()
    }
    switches = {name: replace(s, model=models[s.model]) for name, s in fabric.switches.items()}
    return replace(fabric, switches=switches)
