"""Turns demand into flows of uneven rates and sizes. Every machine works out the same flows."""

import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from tasuki.emulator.traffic.tenants import MARK_BYTES, FlowSample, TrafficTenant
from tasuki.fabric import Demand, Port

SIZES = 3
"""A flow's frames come as recorded, in the demand's mean size, or large."""

LARGEST_FRAME_BYTES = 1400
_LARGE_TO_MEAN = 4
_SHARE_OF_MEAN_SIZE = 0.4


@dataclass(frozen=True, slots=True)
class Flow:
    """`number` is unique in the run, and `sample` is its place in every version's vectors."""

    number: int
    tenant: str
    sample: int
    port: Port
    pps: float
    frame: bytes
    padding_bytes: tuple[int, ...]
    size_shares: tuple[float, ...]


def make_flows(tenants: Sequence[TrafficTenant]) -> list[Flow]:
    """Returns all tenants' flows, in the order of their numbers."""
    flows: list[Flow] = []
    for tenant in sorted(tenants, key=lambda tenant: tenant.name):
        flows += _flows_of(tenant, len(flows))
    return flows


def _flows_of(tenant: TrafficTenant, first_number: int) -> Iterator[Flow]:
    samples, ports = tenant.vectors.samples, {port.port: port for port in tenant.service.ports}
    pps: dict[int, float] = {}
    mean_bytes: dict[int, int] = {}
    for demand in tenant.service.demand:
        for index, share in _shares(tenant, demand).items():
            pps[index] = pps.get(index, 0) + share * demand.pps
            mean_bytes[index] = demand.packet_bytes if tenant.paddable else 0
    for number, index in enumerate(sorted(pps), first_number):
        frame = samples[index].frame
        paddings, shares = _sizes(len(frame), mean_bytes[index])
        yield Flow(
            number, tenant.name, index, ports[samples[index].port], pps[index], frame, paddings, shares
        )


def _shares(tenant: TrafficTenant, demand: Demand) -> dict[int, float]:
    """Shares a demand among its samples by Zipf's law. Samples that the program drops rank last."""
    entering = {
        index: sample
        for index, sample in enumerate(tenant.vectors.samples)
        if sample.port == demand.from_port and _keeps_mark(sample)
    }
    ranked = [index for index, sample in entering.items() if sample.out and sample.out_port == demand.to_port]
    random.Random(f"{tenant.name} {demand.from_port} {demand.to_port}").shuffle(ranked)
    ranked += [index for index, sample in entering.items() if sample.out is None]
    total = sum(1 / rank for rank in range(1, len(ranked) + 1))
    return {index: 1 / rank / total for rank, index in enumerate(ranked, 1)}


def _keeps_mark(sample: FlowSample) -> bool:
    mark = sample.frame[-MARK_BYTES:]
    return len(mark) == MARK_BYTES and (sample.out is None or sample.out.endswith(mark))


def _sizes(recorded_bytes: int, mean_bytes: int) -> tuple[tuple[int, ...], tuple[float, ...]]:
    """The padding of each size, and shares of them that come to the mean."""
    to_mean = max(0, mean_bytes - recorded_bytes)
    to_large = min(_LARGE_TO_MEAN * mean_bytes, LARGEST_FRAME_BYTES) - recorded_bytes
    if not 0 < to_mean < to_large:
        return (to_mean,) * SIZES, (0, 1, 0)
    large = (1 - _SHARE_OF_MEAN_SIZE) * to_mean / to_large
    return (0, to_mean, to_large), (1 - _SHARE_OF_MEAN_SIZE - large, _SHARE_OF_MEAN_SIZE, large)
