"""Workloads by name, from a moment's test to Kestrel Fabric's size."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from random import Random

from tasuki.fabric import Fabric
from tasuki.workload.fabrics import RMT, clos, mixed, wan
from tasuki.workload.families import DEFAULT_FAMILY
from tasuki.workload.planting import Planting
from tasuki.workload.sizing import Sizing

_SLOW = replace(RMT, reprogram_ms=1000)


@dataclass(frozen=True, slots=True)
class Preset:
    """`tables` is the least and the most of one program. `pps` is all deployments' demand together.

    A `planting` takes the place of `deployments` and `pps`. The fabric then gets as many deployments as fill
    it so far, and its links are sized round a placement of them all.
    With a `fill`, it gets as many as take that share of all SRAM, each with its part of `pps`.
    """

    fabric: Callable[[Random], Fabric]
    deployments: int
    tables: tuple[int, int]
    pps: float
    edits: int
    planting: Planting | None = None
    busy_editors: int = 0
    """This many tenants make half of the edits. With 0, all tenants take turns."""
    fill: float | None = None
    sizing: Sizing = field(default_factory=Sizing)
    family: str = DEFAULT_FAMILY
    most_ports: int | None = None
    """With a `fill`, this makes tenants unequal: most have few tables and ports, and a few have many."""


def _medium(_: Random) -> Fabric:
    return clos(pods=8, racks=5, planes=4, spines=4, model=_SLOW)


def _kestrel(_: Random) -> Fabric:
    return clos(pods=30, racks=16, planes=4, spines=30, model=_SLOW)


def _planted(topology: Callable[[Random], Fabric]) -> Preset:
    """Four switch models, with stages and links half full."""
    return Preset(lambda random: mixed(topology(random), random), 0, (40, 140), 0, 200, Planting())


def _full(fabric: Callable[[Random], Fabric], *, edits: int = 300) -> Preset:
    """SRAM is 80% full, and links have room to spare."""
    return Preset(fabric, 100, (50, 150), 100_000, edits, fill=0.8)


def _full_clos(_: Random) -> Fabric:
    return clos(pods=12, racks=9, planes=4, spines=10, model=_SLOW)


def _shared(fill: float) -> Preset:
    """Small programs, so that most switches hold segments of several tenants."""
    return replace(_full(_full_clos), fill=fill, sizing=Sizing(7, 1.3), family="tangled")


PRESETS: Mapping[str, Preset] = {
    "tiny": Preset(lambda _: clos(), 2, (30, 50), 2_000, 4),
    "small": Preset(lambda _: clos(pods=4, racks=3, spines=4, model=_SLOW), 5, (50, 120), 20_000, 30),
    "medium": Preset(_medium, 14, (50, 300), 300_000, 84),
    "mixed": Preset(lambda random: mixed(_medium(random), random), 10, (50, 300), 200_000, 60),
    "wan": Preset(lambda random: wan(30, random, model=_SLOW), 8, (50, 200), 100_000, 48),
    "planted-clos": _planted(lambda _: clos(pods=6, racks=4, planes=3, spines=3)),
    "planted-wan": _planted(lambda random: wan(36, random)),
    "full-small": _full(lambda _: clos(pods=6, racks=2, spines=2, model=_SLOW), edits=50),
    "full-clos": _full(_full_clos),
    "full-shared": _shared(0.8),
    "full-packed": _shared(0.86),
    "full-unequal": replace(_shared(0.8), tables=(14, 700), most_ports=48),
    "full-mixed": _full(lambda random: mixed(_medium(random), random)),
    "full-wan": _full(lambda random: wan(40, random, model=_SLOW)),
    "kestrel": Preset(_kestrel, 60, (50, 400), 3_000_000, 360),
    "crowd": Preset(_kestrel, 600, (20, 40), 3_000_000, 1000, busy_editors=5),
    "giant": Preset(
        lambda _: clos(pods=100, racks=20, planes=8, spines=25, model=_SLOW), 240, (50, 400), 12_000_000, 360
    ),
}
