"""Samples of the packets that a deployment's program drops, and test packets to provoke them."""

import asyncio
from collections import Counter
from collections.abc import Mapping
from functools import partial
from itertools import islice

import msgspec

from tasuki import api, p4
from tasuki.control.compiling.request import read_request
from tasuki.control.inspection.narration import Narrator
from tasuki.control.inspection.sources import sessions_left_out
from tasuki.control.inspection.taps import tapping
from tasuki.control.inspection.traces import (
    MOST_COPIES,
    TraceInputs,
    answer_from_snapshot,
    most_passes,
    port_of,
    serving,
)
from tasuki.control.leading.leader import Leader
from tasuki.forwarding.sampling import DroppedPacket, SegmentRun, dropped_packets
from tasuki.rollout import Deployment, Situation
from tasuki.trial import copies_of


async def sample_drops(
    leader: Leader, deployment: Deployment, wanted: api.DropSampleRequest, tenant: str | None
) -> bytes:
    """Have the hosts sample for a while, and explain the commonest drops: `api.DropSamples` as JSON."""
    async with tapping(leader, deployment) as tap:
        await tap.read(serving(leader.situation(), deployment)[1].switches)
        await asyncio.sleep(wanted.duration_s)
        encoded = await tap.read()
    sampled, dropped = await leader.workers.run(partial(_commonest, encoded, wanted.most_packets), tenant)
    if not dropped:
        return api.DropSamples(sampled=sampled, drops=()).model_dump_json().encode()
    explaining = partial(_explained_samples, sampled, dropped=dropped)
    return await answer_from_snapshot(leader, deployment, explaining, tenant)


async def send_packet(
    leader: Leader, situation: Situation, deployment: Deployment, packet: api.TraceRequest
) -> None:
    """Have a port's endpoint take a frame as if one of its hosts had sent it."""
    port = port_of(situation, deployment, packet.port)
    vni = None if port.is_cpu else port.vni
    await leader.fleet.send_packets_out(port.endpoint, deployment.id, [packet.frame_bytes()], vni=vni)


def _commonest(encoded: Mapping[str, bytes], most: int) -> tuple[int, list[tuple[DroppedPacket, int]]]:
    """Count the packets that were seen to enter, and list dropped ones with how often each came."""
    runs = {switch: msgspec.json.decode(each, type=list[SegmentRun]) for switch, each in encoded.items()}
    sampled = sum(run.frame is not None for of_switch in runs.values() for run in of_switch)
    return sampled, Counter(dropped_packets(runs)).most_common(most)


def _explained_samples(
    sampled: int, snapshot: TraceInputs, dropped: list[tuple[DroppedPacket, int]]
) -> api.DropSamples:
    return api.DropSamples(sampled=sampled, drops=_explain(snapshot, dropped))


def _explain(snapshot: TraceInputs, dropped: list[tuple[DroppedPacket, int]]) -> tuple[api.DropSample, ...]:
    """Run each packet through the source, for its headers and the statement that drops it."""
    narrator = None
    if snapshot.document is not None:
        request = read_request(snapshot.name, snapshot.document)
        narrator = Narrator(request, without=sessions_left_out(snapshot.split))
    samples = []
    for packet, count in dropped:
        sample = api.DropSample(
            port=packet.port,
            frame=packet.frame.hex(),
            reason=packet.reason,
            switch=packet.switch,
            packets=count,
        )
        samples.append(_narrated(sample, packet, narrator, snapshot) if narrator else sample)
    return tuple(samples)


def _narrated(
    sample: api.DropSample, packet: DroppedPacket, narrator: Narrator, snapshot: TraceInputs
) -> api.DropSample:
    entries = snapshot.entries.entries(narrator.program.tables())
    source = p4.Interpreter(narrator.program, entries, state=snapshot.new_state())
    headers = source.parsed_headers(packet.port, packet.frame)
    copies = islice(
        copies_of(source, packet.port, packet.frame, most_passes(snapshot.generation)), MOST_COPIES
    )
    ending = next((passes[-1] for passes in copies if passes[-1].dropped), None)
    dropped_by = narrator.why_dropped(ending) if ending and packet.reason == "program" else None
    return sample.model_copy(update={"headers": headers, "dropped_by": dropped_by})
