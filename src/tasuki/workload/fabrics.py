"""Generated fabrics."""

from tasuki.fabric import Endpoint, Fabric, Link, Switch, SwitchModel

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
    metadata_budget_bytes: int = 48,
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
    return Fabric("clos", metadata_budget_bytes, 1514, switches, tuple(links), {e.name: e for e in endpoints})
