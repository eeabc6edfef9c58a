"""Captures one deployment's packets as they enter, each with what becomes of it.

It uses the nodes' samples, which are taken by deployment. So no other tenant's packet is ever copied.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import filterfalse, islice
from typing import NamedTuple

import msgspec

from tasuki import api
from tasuki.control.inspection import answers
from tasuki.control.inspection.taps import tapping
from tasuki.control.inspection.traces import serving
from tasuki.control.leading.leader import Leader
from tasuki.forwarding.sampling import DELIVERY, SegmentRun, ways_of
from tasuki.rollout import Deployment

_ROUND_S = 0.1
_MOST_GATHERED_BYTES = 32 << 20
_AN_ENTRY = b'"frame":"'


class _Round(NamedTuple):
    time_s: float
    by_switch: Mapping[str, bytes]


class _Served(NamedTuple):
    version: int
    last_segment: int
    lost_ports: frozenset[int]
    """The routes drop what goes to these ports, until their endpoints answer again."""


async def capture_own(
    leader: Leader, deployment: Deployment, wanted: api.OwnCaptureRequest, tenant: str | None
) -> bytes:
    """Return an `api.OwnCapture` as JSON. A last round sees the packets of the one before it leave."""
    rounds, served = list[_Round](), dict[int, _Served]()
    entered = size_bytes = 0
    deadline_s = time.monotonic() + wanted.duration_s
    async with tapping(leader, deployment, with_outputs=True) as tap:
        # The racks begin first, or they would miss the deliveries of the first packets.
        await tap.read(
            port.endpoint for port in serving(leader.situation(), deployment)[1].chain.service.ports
        )
        while True:
            generation, release = serving(situation := leader.situation(), deployment)
            ports, away = release.chain.service.ports, set(filterfalse(situation.up, generation.invited))
            lost_ports = frozenset(port.port for port in ports if port.endpoint in away)
            served[generation.number] = _Served(release.version, len(release.chain.segments) - 1, lost_ports)
            racks = (port.endpoint for port in ports)
            gathered = await tap.read(release.switches.union(racks))
            rounds.append(_Round(time.time(), gathered))
            entered += sum(each.count(_AN_ENTRY) for each in gathered.values())
            size_bytes += sum(map(len, gathered.values()))
            has_enough = wanted.port is None and entered >= wanted.most_packets
            is_last = has_enough or size_bytes > _MOST_GATHERED_BYTES or time.monotonic() >= deadline_s
            await asyncio.sleep(_ROUND_S)
            if is_last:
                break
        last = await tap.read()
    following = partial(_followed, [*rounds, _Round(time.time(), last)], served, wanted)
    return await leader.workers.run(partial(answers.encoded, following), tenant)


def _followed(
    rounds: Sequence[_Round], served: Mapping[int, _Served], wanted: api.OwnCaptureRequest
) -> api.OwnCapture:
    runs, times_s = list[SegmentRun](), dict[int, float]()
    for each in rounds:
        decoded = (msgspec.json.decode(encoded, type=list[SegmentRun]) for encoded in each.by_switch.values())
        own = [run for of_switch in decoded for run in of_switch if run.generation in served]
        runs += (run for run in own if run.frame is None or each is not rounds[-1])
        times_s |= dict.fromkeys(map(id, runs[len(times_s) :]), each.time_s)
    delivered = Counter((run.port, run.digest) for run in runs if run.step == DELIVERY)
    ways = ways_of([run for run in runs if run.step != DELIVERY])
    packets = (_packet(way, times_s[id(way[0])], served[way[0].generation], delivered) for way in ways)
    chosen = (p for p in packets if wanted.port in (None, p.port, *(copy.port for copy in p.left)))
    return api.OwnCapture(packets=tuple(islice(chosen, wanted.most_packets)))


def _packet(
    way: Sequence[SegmentRun], time_s: float, served: _Served, delivered: Counter[tuple[int, bytes]]
) -> api.OwnPacket:
    """A frame has left only if its port's endpoint saw it. Each delivery is used up by one frame."""
    left, lacks_a_path = [], any(run.lacks_a_path for run in way)
    for run in (run for run in way if run.step[1] == served.last_segment):
        for (port, frame), digest in zip(run.left, run.outputs, strict=False):
            if delivered[port, digest]:
                delivered[port, digest] -= 1
                left.append(api.LeavingFrame(port=port, frame=frame.hex()))
            elif port in served.lost_ports:
                lacks_a_path = True
    return api.OwnPacket(
        time_s=time_s,
        version=served.version,
        port=way[0].port,
        frame=(way[0].frame or b"").hex(),
        left=tuple(left),
        dropped=next((run.drop for run in way if run.drop), "no_path" if lacks_a_path else None),
    )
