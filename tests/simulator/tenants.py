"""Random fabrics, and deployments that are only the shape of a split."""

import random
from dataclasses import dataclass, replace

from tasuki.fabric import (
    ArrayNeed,
    Demand,
    Endpoint,
    Fabric,
    Link,
    Needs,
    Port,
    Service,
    Switch,
    SwitchModel,
    TableNeed,
)
from tasuki.forwarding import Register
from tasuki.place import Chain, ChainSegment
from tasuki.rollout import Build
from tasuki.shards import Forks

MODEL = SwitchModel("small", 2, 4, 10, 4, 2, 512, 200)
BUDGET_BYTES = 16


MIXED_MODELS = (
    MODEL,
    MODEL,
    replace(MODEL, name="large", stages=4, reprogram_ms=500),
    replace(MODEL, name="slight", sram_blocks_per_stage=5, reprogram_ms=100),
    replace(MODEL, name="plain", stages=0),
)


@dataclass(frozen=True)
class Setting:
    """What is tight or odd about a fabric and its tenants. Each port sends about 2.1 Mbit/s."""

    link_mbps: tuple[float, ...] = (1000,)
    """The speeds from which each link's is drawn."""
    models: tuple[SwitchModel, ...] = (MODEL,)
    is_wan: bool = False
    blocks: tuple[int, int] = (1, 7)
    """The least and the most that a table takes. A stage of the usual model has 10."""
    copies: tuple[int, ...] = (2,)
    names: str = "abc"
    allows_drops: bool = False
    has_forks: bool = False
    """Whether each chain ends with steered shards, and the segment that they lead to."""
    stateful_share: float = 0.4
    """The share of segments that have a register."""
    unordered_share: float = 0.0
    """The share of segments whose two tables may be in any stages."""
    lasting_drains: float = 0.0
    """The share of drains that are still in force when the faults end."""

    @classmethod
    def of(cls, seed: int) -> "Setting":
        rng = random.Random(f"setting {seed}")
        has_full_switches = rng.random() < 0.4
        return cls(
            link_mbps=rng.choice([(1000,), (3,), (5,), (3, 5, 10), (2.5, 7, 1000)]),
            models=MIXED_MODELS if rng.random() < 0.4 else (MODEL,),
            is_wan=rng.random() < 0.4,
            blocks=(5, 9) if has_full_switches else (1, 7),
            copies=rng.choice([(2,), (2,), (1,), (1, 2)]),
            names="abcd" if has_full_switches else "abc",
            allows_drops=rng.random() < 0.3,
            lasting_drains=0.5,
        )


ROOMY = Setting()


def draw_fabric(rng: random.Random, setting: Setting = ROOMY, sizes: tuple[int, int] = (8, 12)) -> Fabric:
    """A ring with chords or leaves and spines, which survive any one switch's loss, or else a WAN."""
    names = [f"s{i:02}" for i in range(rng.randint(*sizes))]
    edge, uplinks = names, [2, 2, 2]
    if setting.is_wan:
        pairs = {(rng.choice(names[max(0, i - 3) : i]), name) for i, name in enumerate(names) if i}
        pairs |= {tuple(sorted(rng.sample(names, 2))) for _ in range(len(names) * 2 // 3)}
        uplinks = [rng.choice((1, 2, 2)) for _ in uplinks]
    elif rng.random() < 0.5:
        pairs = {(a, b) for a in names[:3] for b in names[3:]}
        edge = names[3:]
    else:
        pairs = {tuple(sorted((a, names[i - step]))) for i, a in enumerate(names) for step in (1, 3)}
    endpoints = [Endpoint(f"e{i}", tuple(rng.sample(edge, count))) for i, count in enumerate(uplinks)]
    return Fabric(
        "simulated",
        BUDGET_BYTES,
        1514,
        {name: Switch(name, rng.choice(setting.models), name) for name in names},
        tuple(Link(a, b, rng.choice(setting.link_mbps)) for a, b in sorted(pairs)),
        {endpoint.name: endpoint for endpoint in endpoints},
    )


def draw_segment(
    rng: random.Random, deployment: str, registers: tuple[Register, ...], setting: Setting
) -> ChainSegment:
    first, second = rng.randint(*setting.blocks), rng.randint(*setting.blocks)
    is_unordered = setting.unordered_share and rng.random() < setting.unordered_share
    tables = (TableNeed("a", first, 0), TableNeed("b", second, 0, () if is_unordered else ((0, 1),)))
    arrays = tuple(ArrayNeed(register.name, 1) for register in registers)
    return ChainSegment(f"{deployment}:{rng.getrandbits(32):08x}", Needs(tables, arrays), registers)


def build_of(rng: random.Random, chain: Chain, banks: list[str | None]) -> Build:
    fresh = tuple(bank or f"bank-{rng.getrandbits(32):08x}" for bank in banks)
    return Build(chain, "", "", tuple(segment.id for segment in chain.segments), fresh)


def first_build(
    rng: random.Random, fabric: Fabric, deployment: str, name: str, setting: Setting = ROOMY
) -> Build:
    first_vni = rng.getrandbits(20) * 8 + 8
    ports = tuple(Port(p, rng.choice(sorted(fabric.endpoints)), first_vni + p) for p in (1, 2))
    service = Service(
        ports, (Demand(1, 2, 1000, 256), Demand(2, 1, 1000, 256)), copies=rng.choice(setting.copies)
    )
    segments = tuple(
        draw_segment(
            rng,
            deployment,
            (Register(f"{deployment}:r{i}", f"r{i}", 32, 8),) * (rng.random() < setting.stateful_share),
            setting,
        )
        for i in range(rng.randint(1, 3))
    )
    forks = Forks(((len(segments), rng.randint(2, 3)),) if setting.has_forks else ())
    for _, count in forks.spans:
        segments += tuple(draw_segment(rng, deployment, (), setting) for _ in range(count + 1))
    chain = Chain(name, service, rng.randint(2, BUDGET_BYTES), segments, forks=forks)
    return build_of(rng, chain, [None] * len(segments))


def edited(
    rng: random.Random, fabric: Fabric, deployment: str, build: Build, setting: Setting = ROOMY
) -> Build:
    """New entries, new tables, a moved port, nothing at all, or something that must be refused."""
    chain, banks = build.chain, list(build.banks)
    kind = rng.choices(["entries", "tables", "port", "nothing", "too large"], [3, 5, 1, 1, 1])[0]
    if kind == "entries":
        return build_of(rng, chain, [None] * len(banks))
    if kind == "port":
        moved = replace(chain.service.ports[1], endpoint=rng.choice(sorted(fabric.endpoints)))
        chain = replace(chain, service=replace(chain.service, ports=(chain.service.ports[0], moved)))
    if kind == "too large":
        return build_of(rng, replace(chain, metadata_bytes=BUDGET_BYTES + 1), [None] * len(banks))
    segments = list(chain.segments)
    for i in rng.sample(range(len(segments)), rng.randint(1, len(segments))) if kind == "tables" else ():
        segments[i], banks[i] = draw_segment(rng, deployment, segments[i].registers, setting), None
    return build_of(rng, replace(chain, segments=tuple(segments)), banks)
