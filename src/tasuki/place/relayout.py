"""Lays a switch's residents out again, so that their scraps of room join up for a new copy.

A switch loads its whole pipeline in one outage. So a stored layout says only where the *next* load puts a
segment, and changing it costs nothing. The copies that the newcomer evicts are given layouts beside the
residents too, since they are loaded again if its rollout is called off.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field, fields, replace
from functools import lru_cache
from typing import Any

from tasuki.fabric import Needs, StageLayout, StageUse, SwitchModel, stage_use, sum_stage_use
from tasuki.fabric.packing import pack_together
from tasuki.place.model import Occupancy, Placed, Placement

Use = tuple[StageUse, ...]
Layouts = Mapping[str, Mapping[str, StageLayout]]
"""By switch, and then by segment's id."""


@dataclass(frozen=True, slots=True)
class Relaid(Placement):
    """A placement that fits once the stored copies have these `layouts`."""

    layouts: Layouts = field(default_factory=dict)

    @classmethod
    def after(cls, layouts: Layouts, placement: Placement) -> "Relaid":
        return cls(**_values_of(placement), layouts=layouts)

    def placement(self) -> Placement:
        return Placement(**_values_of(self))


def _values_of(placement: Placement) -> dict[str, Any]:
    return {each.name: getattr(placement, each.name) for each in fields(Placement)}


def make_way(
    newcomer: Needs,
    residents: Mapping[str, Needs],
    evicted: Mapping[str, Needs],
    model: SwitchModel,
    fixed: Use,
) -> tuple[StageLayout, dict[str, StageLayout]] | None:
    """Returns the newcomer's layout, and one for each of the residents and of the evicted segments."""
    if (together := _packed((newcomer, *residents.values()), model, fixed)) is None:
        return None
    layouts = dict(zip(residents, together[1:], strict=True))
    used = sum_stage_use([fixed, use_of(residents, layouts)])
    if (as_before := _packed(tuple(evicted.values()), model, used) if evicted else []) is None:
        return None
    return together[0], layouts | dict(zip(evicted, as_before, strict=True))


@lru_cache(maxsize=1024)
def _packed(segments: tuple[Needs, ...], model: SwitchModel, used: Use) -> list[StageLayout] | None:
    return pack_together(segments, model, used, thorough=False)


def use_of(segments: Mapping[str, Needs], layouts: Mapping[str, StageLayout]) -> Use:
    return stage_use((layouts[name], needs) for name, needs in segments.items())


def occupancy_with(layouts: Layouts, others: Occupancy) -> Occupancy:
    stages = {switch: use_of(others.residents[switch], each) for switch, each in layouts.items()}
    return replace(others, stages={**others.stages, **stages})


def placement_with(layouts: Layouts, placed: Placed) -> Placement:
    chain, placement = placed
    rows = (
        tuple(replace(copy, layout=layouts.get(copy.switch, {}).get(segment.id, copy.layout)) for copy in row)
        for segment, row in zip(chain.segments, placement.copies, strict=True)
    )
    return replace(placement, copies=tuple(rows))
