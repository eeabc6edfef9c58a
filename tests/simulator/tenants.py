"""Random fabrics, and deployments that are only the shape of a split."""

import random
from dataclasses import replace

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

MODEL = SwitchModel("small", 2, 4, 10, 4, 2, 512, 200)
BUDGET_BYTES = 16


def draw_fabric(rng: random.Random) -> Fabric:
    """A ring with chords, or leaves and spines. Either survives the loss of any one switch."""
    names = [f"s{i:02}" for i in range(rng.randint(8, 12))]
    if rng.random() < 0.5:
        pairs = {(a, b) for a in names[:3] for b in names[3:]}
        edge = names[3:]
    else:
        pairs = {tuple(sorted((a, names[i - step]))) for i, a in enumerate(names) for step in (1, 3)}
        edge = names
    endpoints = [Endpoint(f"e{i}", tuple(rng.sample(edge, 2))) for i in range(3)]
    return Fabric(
        "simulated",
        BUDGET_BYTES,
        1514,
        {name: Switch(name, MODEL, name) for name in names},
        tuple(Link(a, b, 1000) for a, b in sorted(pairs)),
        {endpoint.name: endpoint for endpoint in endpoints},
    )


def _segment(rng: random.Random, deployment: str, registers: tuple[Register, ...]) -> ChainSegment:
    tables = (TableNeed("a", rng.randint(1, 7), 0), TableNeed("b", rng.randint(1, 7), 0, ((0, 1),)))
    arrays = tuple(ArrayNeed(register.name, 1) for register in registers)
    return ChainSegment(f"{deployment}:{rng.getrandbits(32):08x}", Needs(tables, arrays), registers)


def _build(rng: random.Random, chain: Chain, banks: list[str | None]) -> Build:
    fresh = tuple(bank or f"bank-{rng.getrandbits(32):08x}" for bank in banks)
    return Build(chain, "", "", tuple(segment.id for segment in chain.segments), fresh)


def first_build(rng: random.Random, fabric: Fabric, deployment: str, name: str) -> Build:
    first_vni = rng.getrandbits(20) * 8 + 8
    ports = tuple(Port(p, rng.choice(sorted(fabric.endpoints)), first_vni + p) for p in (1, 2))
    service = Service(ports, (Demand(1, 2, 1000, 256), Demand(2, 1, 1000, 256)))
    segments = tuple(
        _segment(rng, deployment, (Register(f"{deployment}:r{i}", f"r{i}", 32, 8),) * (rng.random() < 0.4))
        for i in range(rng.randint(1, 3))
    )
    return _build(rng, Chain(name, service, rng.randint(2, BUDGET_BYTES), segments), [None] * len(segments))


def edited(rng: random.Random, fabric: Fabric, deployment: str, build: Build) -> Build:
    """New entries, new tables, a moved port, nothing at all, or something that must be refused."""
    chain, banks = build.chain, list(build.banks)
    kind = rng.choices(["entries", "tables", "port", "nothing", "too large"], [3, 5, 1, 1, 1])[0]
    if kind == "entries":
        return _build(rng, chain, [None] * len(banks))
    if kind == "port":
        moved = replace(chain.service.ports[1], endpoint=rng.choice(sorted(fabric.endpoints)))
        chain = replace(chain, service=replace(chain.service, ports=(chain.service.ports[0], moved)))
    if kind == "too large":
        return _build(rng, replace(chain, metadata_bytes=BUDGET_BYTES + 1), [None] * len(banks))
    segments = list(chain.segments)
    for i in rng.sample(range(len(segments)), rng.randint(1, len(segments))) if kind == "tables" else ():
        segments[i], banks[i] = _segment(rng, deployment, segments[i].registers), None
    return _build(rng, replace(chain, segments=tuple(segments)), banks)
