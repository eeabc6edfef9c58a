"""Sets of switches to take out together. Each is about a fifteenth of the fabric: 80 of 1,200."""

from collections.abc import Collection, Iterable
from random import Random

import rustworkx

from tasuki.fabric import Fabric

_ONE_IN = 15


def draw_maintenance(fabric: Fabric, used_endpoints: Collection[str], random: Random) -> dict[str, list[str]]:
    """By name. Only `cuts-off-racks` leaves a rack without a path to the others."""
    count = max(2, len(fabric.switches) // _ONE_IN)
    shuffled = random.sample(list(fabric.switches), len(fabric.switches))
    used = random.sample(sorted(used_endpoints), len(used_endpoints))
    rank = {domain: random.random() for domain in sorted({s.domain for s in fabric.switches.values()})}
    orders = {
        "random": shuffled,
        "core": sorted(shuffled, key=lambda name: -len(fabric.neighbours[name])),
        "domains": sorted(shuffled, key=lambda name: rank[fabric.switches[name].domain]),
        "tenants-racks": [switch for name in used for switch in fabric.endpoints[name].switches],
    }
    cases = {name: _first_dispensable(fabric, order, count) for name, order in orders.items()}
    return cases | {"cuts-off-racks": list(fabric.endpoints[used[0]].switches)}


def _first_dispensable(fabric: Fabric, candidates: Iterable[str], count: int) -> list[str]:
    """Passes over any switch that is a rack's last, or without which the rest would fall apart."""
    graph: rustworkx.PyGraph[str, None] = rustworkx.PyGraph()
    index = {name: graph.add_node(name) for name in fabric.switches}
    graph.add_edges_from_no_data([(index[link.a], index[link.b]) for link in fabric.links])
    chosen: set[str] = set()
    for name in candidates:
        racks = [fabric.endpoints[other] for other in fabric.neighbours[name] if other in fabric.endpoints]
        is_last = any(set(rack.switches) <= {*chosen, name} for rack in racks)
        if name in chosen or is_last or index[name] in rustworkx.articulation_points(graph):
            continue
        graph.remove_node(index[name])
        chosen.add(name)
        if len(chosen) == count:
            break
    return sorted(chosen)
