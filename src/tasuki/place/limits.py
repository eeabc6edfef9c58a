"""What to ask of the splitter: the roomiest limits first, then those that a tight fabric may call for."""

from collections.abc import Iterator
from dataclasses import replace
from functools import lru_cache

from tasuki.fabric import TAG_BYTES, Service, StageUse, SwitchModel, free_room
from tasuki.place.model import Occupancy, Outage
from tasuki.place.network import Network
from tasuki.split.result import Limits

_SEGMENTS_TO_PLAN_FOR = (2, 6, 16, 48)


def split_limits(
    network: Network, service: Service, occupancy: Occupancy, avoid: frozenset[str]
) -> Iterator[Limits]:
    """Yields at least one. Each is worth trying if the split for those before it could not be placed."""
    budget_bytes = network.fabric.metadata_budget_bytes - TAG_BYTES
    switches = [
        switch
        for name, switch in network.fabric.switches.items()
        if name not in avoid and switch.model.stages
    ]
    models = (
        _by_size(
            [
                model
                for model in network.models
                if sum(switch.model == model for switch in switches) >= service.copies
            ]
        )
        or _by_size(list(network.models))[:1]
    )
    most, *fewer = _segment_limits(network, service)
    yield from (Limits(model, budget_bytes, most) for model in models)
    yield from (Limits(models[0], budget_bytes, count) for count in fewer)

    open_switches = [switch for switch in switches if switch.name not in occupancy.pinned]
    rooms = _by_size([_free_window(s.model, occupancy.stages.get(s.name, ())) for s in open_switches])
    counts = [min(len(rooms), service.copies * segments) for segments in _SEGMENTS_TO_PLAN_FOR]
    for model in dict.fromkeys(_common(rooms[:count]) for count in counts if count):
        if (
            model.stages
            and model.tables_per_stage
            and all(_shape(model) != _shape(known) for known in models)
        ):
            yield Limits(model, budget_bytes, most)
    one_each = len(open_switches) // service.copies
    if 0 < one_each < min(filter(None, (most, *fewer, *_SEGMENTS_TO_PLAN_FOR[-1:]))):
        yield Limits(models[0], budget_bytes, one_each)


def _segment_limits(network: Network, service: Service) -> list[int | None]:
    """Each segment takes a visit. Fewer segments leave visits for reaching their hosts from the ports."""
    if service.max_hops is None or not service.demand:
        return [None]
    view, endpoints = network.without(Outage()), {port.port: port.endpoint for port in service.ports}
    visits = max(view.hops(endpoints[d.from_port], endpoints[d.to_port]) - 1 for d in service.demand)
    between = service.max_hops - visits + 1
    counts = [service.max_hops, between, (between + 1) // 2, (between + 2) // 3]
    return list(dict.fromkeys(max(1, count) for count in counts))


def _shape(model: SwitchModel) -> tuple[int, int, int, int, int]:
    per_stage = model.tables_per_stage, model.sram_blocks_per_stage, model.tcam_blocks_per_stage
    return model.stages, *per_stage, model.registers_per_stage


def _size(model: SwitchModel) -> float:
    """Stages count most, since they bound chains of tables as well as memory."""
    stages, tables, sram_blocks, tcam_blocks, arrays = _shape(model)
    return float(stages * (tables * sram_blocks * (tcam_blocks + 1) * (arrays + 1)) ** 0.2)


def _by_size(models: list[SwitchModel]) -> list[SwitchModel]:
    return sorted(models, key=_size, reverse=True)


def _shaped(
    model: SwitchModel, stages: int, tables: int, sram_blocks: int, tcam_blocks: int, arrays: int
) -> SwitchModel:
    return replace(
        model,
        name="free room",
        stages=stages,
        tables_per_stage=tables,
        sram_blocks_per_stage=sram_blocks,
        tcam_blocks_per_stage=tcam_blocks,
        registers_per_stage=arrays,
    )


def _common(models: list[SwitchModel]) -> SwitchModel:
    """A model whose segments fit each of these."""
    return _shaped(models[0], *map(min, zip(*map(_shape, models), strict=True)))


@lru_cache(maxsize=4096)
def _free_window(model: SwitchModel, used: tuple[StageUse, ...]) -> SwitchModel:
    """The largest run of like stages that is free in a switch, as a model of its own."""
    free = free_room(model, used)
    windows = []
    for first in range(min(len(free), len(used) + 1)):
        least: tuple[int, ...] = free[first]
        for last in range(first, len(free)):
            least = tuple(map(min, least, free[last]))
            windows.append(_shaped(model, last - first + 1, *least))
    return max(windows, key=_size)
