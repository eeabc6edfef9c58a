"""Generated fabrics."""

from cmath import phase
from dataclasses import replace
from random import Random

from tasuki.fabric import Endpoint, Fabric, Link, Switch, SwitchModel

BUDGET_BYTES = 48
MTU_BYTES = 1514
RMT = SwitchModel(
    "rmt12",
    stages=12,
    tables_per_stage=16,
    sram_blocks_per_stage=80,
    tcam_blocks_per_stage=24,
    registers_per_stage=4,
    route_entries=16384,
    reprogram_ms=200,
)
"""A switch with the published resources of one Tofino 1 pipeline."""


def clos(
    *,
    pods: int = 2,
    racks: int = 2,
    planes: int = 2,
    spines: int = 2,
    mbps: float = 1000.0,
    model: SwitchModel = RMT,
    metadata_budget_bytes: int = BUDGET_BYTES,
) -> Fabric:
    """A three-tier Clos, with `racks` in each pod and `spines` in each plane.

    Rack `pod0-rack1` hangs off `pod0-leaf2` and `pod0-leaf3`. Each leaf is joined to its pod's
    `pod0-agg0`, `pod0-agg1` and so on, and agg *n* of each pod to `plane{n}-spine0`, and so on.
    """
    cores = [[f"plane{plane}-spine{spine}" for spine in range(spines)] for plane in range(planes)]
    names = [name for plane in cores for name in plane]
    links: list[Link] = []
    endpoints: list[Endpoint] = []
    for pod in range(pods):
        leaves = [f"pod{pod}-leaf{leaf}" for leaf in range(2 * racks)]
        aggs = [f"pod{pod}-agg{plane}" for plane in range(planes)]
        names += aggs + leaves
        for agg, plane in zip(aggs, cores, strict=True):
            links += [Link(agg, other, mbps) for other in leaves + plane]
        endpoints += [Endpoint(f"pod{pod}-rack{r}", (leaves[2 * r], leaves[2 * r + 1])) for r in range(racks)]
    switches = {name: Switch(name, model, name.partition("-")[0]) for name in names}
    return Fabric(
        "clos", metadata_budget_bytes, MTU_BYTES, switches, tuple(links), {e.name: e for e in endpoints}
    )


def mixed(fabric: Fabric, random: Random) -> Fabric:
    """The same topology, bought over the years: switches are small or large, and some only forward."""
    (model,) = {switch.model for switch in fabric.switches.values()}
    models = (
        model,
        replace(
            model,
            name="small",
            stages=model.stages // 2,
            tcam_blocks_per_stage=model.tcam_blocks_per_stage // 2,
        ),
        replace(model, name="large", stages=model.stages * 5 // 3, reprogram_ms=2 * model.reprogram_ms),
        replace(model, name="fixed", stages=0),
    )
    drawn = random.choices(models, weights=(4, 2, 2, 2), k=len(fabric.switches))
    switches = {s.name: replace(s, model=m) for s, m in zip(fabric.switches.values(), drawn, strict=True)}
    return replace(fabric, name=f"mixed-{fabric.name}", switches=switches)


def wan(sites: int, random: Random, *, mbps: float = 1000.0, model: SwitchModel = RMT) -> Fabric:
    """Cities on a map, each with two routers and a rack. Paths are long, and there are few of them.

    Each set of routers, `a` and `b`, forms a ring. A city's `a` also reaches the nearest city that is not
    next to it on the ring, at half the capacity.
    """
    spots = sorted((complex(random.uniform(-2, 2), random.uniform(-1, 1)) for _ in range(sites)), key=phase)
    capacities: dict[tuple[str, ...], float] = {}
    for site, spot in enumerate(spots):
        following = (site + 1) % sites
        capacities[f"city{site}-a", f"city{site}-b"] = 4 * mbps
        capacities |= {tuple(sorted((f"city{site}-{s}", f"city{following}-{s}"))): mbps for s in "ab"}
        far = [
            (abs(spots[other] - spot), other)
            for other in range(sites)
            if 1 < (other - site) % sites < sites - 1
        ]
        if far:
            capacities[f"city{site}-a", f"city{min(far)[1]}-b"] = mbps / 2
    switches = [Switch(f"city{site}-{side}", model, f"city{site}") for site in range(sites) for side in "ab"]
    racks = [Endpoint(f"city{site}-rack", (f"city{site}-a", f"city{site}-b")) for site in range(sites)]
    links = tuple(Link(a, b, capacity) for (a, b), capacity in capacities.items())
    return Fabric(
        "wan", BUDGET_BYTES, MTU_BYTES, {s.name: s for s in switches}, links, {r.name: r for r in racks}
    )


def ring(size: int, *, mbps: float = 1000.0, model: SwitchModel = RMT) -> Fabric:
    """A ring of switches, with a rack on every pair of them. There are two paths between any two racks."""
    names = [f"ring{number}" for number in range(size)]
    switches = {name: Switch(name, model, name) for name in names}
    links = tuple(Link(names[number - 1], name, mbps) for number, name in enumerate(names))
    racks = [Endpoint(f"rack{n // 2}", (names[n], names[n + 1])) for n in range(0, size - 1, 2)]
    return Fabric("ring", BUDGET_BYTES, MTU_BYTES, switches, links, {rack.name: rack for rack in racks})


def sparse_wan(size: int, random: Random, *, mbps: float = 1000.0, model: SwitchModel = RMT) -> Fabric:
    """A long random tree with a few more links, so it has bridges and switches that it cannot do without.

    A third of the switches have a rack, which is attached to that switch and to its parent in the tree.
    """
    names = [f"node{number}" for number in range(size)]
    parents = {child: random.randrange(max(0, child - 4), child) for child in range(1, size)}
    pairs = {(parent, child) for child, parent in parents.items()}
    for _ in range(size // 3):
        first, second = sorted(random.sample(range(size), 2))
        pairs.add((first, second))
    links = tuple(Link(names[a], names[b], mbps) for a, b in sorted(pairs))
    switches = {name: Switch(name, model, name) for name in names}
    sites = sorted(random.sample(list(parents), max(2, size // 3)))
    racks = [Endpoint(f"rack{site}", (names[site], names[parents[site]])) for site in sites]
    return Fabric("sparse-wan", BUDGET_BYTES, MTU_BYTES, switches, links, {r.name: r for r in racks})


def single_homed(fabric: Fabric) -> Fabric:
    """The same fabric, with each rack attached only to its first switch."""
    racks = {name: Endpoint(name, rack.switches[:1]) for name, rack in fabric.endpoints.items()}
    return replace(fabric, name=f"single-homed-{fabric.name}", endpoints=racks)
