"""Tries a version before it gets traffic. The leader gathers the inputs, and `candidates` does the work."""

import asyncio
import contextlib
import time
from collections.abc import Mapping
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec

from tasuki import api, trial
from tasuki.control.inspection import answers, candidates
from tasuki.control.inspection.candidates import CandidateVersion
from tasuki.control.inspection.sources import document_of
from tasuki.control.inspection.taps import tapping
from tasuki.control.inspection.traces import TraceInputs, serving, snapshot_of, snapshot_without_registers
from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.leader import Leader
from tasuki.entries import ContentsView
from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.fabric import Refusal
from tasuki.forwarding.sampling import SegmentRun
from tasuki.rollout import Deployment, Release
from tasuki.rollout.model.inheritance import Inheritance, inheritance_of_next

LARGEST_SAMPLE_BYTES = 16 << 20
_SAMPLING_ROUND_S = 0.1
"""A switch keeps a megabyte of samples, so it is asked for them this often."""
_COUNTS_WITHIN_S = 1.0


class Sampling(NamedTuple):
    """A sample ends at the first of these limits that it reaches."""

    most_packets: int
    longest_s: float


async def _candidate(leader: Leader, document: EditDocument) -> CandidateVersion:
    """Merged rows share items with the present entries, so they are copied while no write is half made."""
    merged, name = document.merged_rows, document.request.name
    rows = (await leader.entries.read(name, lambda _: merged.copy())).found if merged else None
    return CandidateVersion(document.request, rows, document.meter_rates)


async def run_tests(
    leader: Leader, tests: bytes, tenant: str | None, document: EditDocument
) -> Refusal | None:
    """Refuse a document that fails one of its tests, with the entries that it would start from."""
    candidate, known, live = (
        await _candidate(leader, document),
        leader.state.named(document.request.name),
        None,
    )
    if known and tenant in (None, known.tenant):
        inheritance, blobs = inheritance_of_next(leader.state, known), {}
        for name in inheritance.blobs:
            with contextlib.suppress(NotFoundError):  # The compiler does without a damaged blob too.
                blobs[name] = await leader.blobs.get(name)
        candidate = replace(candidate, inheritance=inheritance, inheritance_blobs=blobs)
    failures = await leader.workers.run(partial(candidates.failed_tests, candidate, tests), tenant)
    if not failures:
        return None
    if known and tenant in (None, known.tenant):
        # If no version serves, or its entries cannot be read, the refusal only says less.
        with contextlib.suppress(ConflictError, NotFoundError, UnavailableError):
            live = await snapshot_without_registers(leader, leader.situation(), known)
    return await leader.workers.run(partial(candidates.refusal_for, failures, candidate, live), tenant)


async def replay(
    leader: Leader, deployment: Deployment, sampling: Sampling, tenant: str | None, document: EditDocument
) -> tuple[api.Replay, trial.Sample]:
    """Run the serving version and a document on the next packets that enter."""
    live = await snapshot_of(leader, deployment)
    sample = await take_sample(leader, deployment, sampling, tenant)
    return await replay_sample(leader, live, sample, tenant, document), sample


async def take_sample(
    leader: Leader, deployment: Deployment, sampling: Sampling, tenant: str | None
) -> trial.Sample:
    """Return the next packets that enter. A replay dates them."""
    began_s = time.monotonic()
    packets = await _sample(leader, deployment, tenant, sampling.most_packets, began_s + sampling.longest_s)
    return trial.Sample(packets, 0, time.monotonic() - began_s)


async def replay_sample(
    leader: Leader, live: TraceInputs, sample: trial.Sample, tenant: str | None, document: EditDocument
) -> api.Replay:
    sample = replace(sample, began_us=live.now_us)
    replaying = partial(
        candidates.replay, await _candidate(leader, document), live, sample, leader.target_compiler
    )
    encoded = await leader.workers.run(partial(answers.encoded, replaying), tenant)
    return api.Replay.model_validate_json(encoded)


async def _sample(
    leader: Leader, deployment: Deployment, tenant: str | None, most: int, deadline_s: float
) -> list[trial.SampledPacket]:
    """Ask the hosts of the first segment, which a flip or a drain may change from one round to the next."""
    packets: list[trial.SampledPacket] = []
    room_bytes = LARGEST_SAMPLE_BYTES

    def hosts() -> set[str]:
        return {copy.switch for copy in serving(leader.situation(), deployment)[1].placement.copies[0]}

    async with tapping(leader, deployment) as tap:
        await tap.read(hosts())
        while True:
            await asyncio.sleep(min(_SAMPLING_ROUND_S, max(deadline_s - time.monotonic(), 0)))
            if runs := await tap.read(hosts()):
                more = await leader.workers.run(
                    partial(_entered, runs, most - len(packets), room_bytes), tenant
                )
                packets += more
                room_bytes -= sum(len(packet.frame) for packet in more)
            if len(packets) >= most or room_bytes <= 0 or time.monotonic() >= deadline_s:
                return packets


def _entered(encoded: Mapping[str, bytes], most: int, room_bytes: int) -> list[trial.SampledPacket]:
    """Interleave the packets that the switches saw enter, so that a cut keeps each switch's share."""
    placed = []
    for runs in encoded.values():
        decoded = msgspec.json.decode(runs, type=list[SegmentRun])
        own = [trial.SampledPacket(run.port, run.frame) for run in decoded if run.frame]
        placed += [(number / len(own), packet) for number, packet in enumerate(own)]
    packets = []
    for _, packet in sorted(placed)[:most]:
        if room_bytes > 0:
            packets.append(packet)
            room_bytes -= len(packet.frame)
    return packets


async def trace_document(
    leader: Leader,
    known: Deployment | None,
    document: EditDocument,
    packet: api.TraceRequest,
    tenant: str | None,
) -> bytes:
    """Trace a document that has not been submitted, and return an `api.Trace` as JSON."""
    candidate = await _candidate(leader, document)
    live, number = (await _live(leader, known), known.highest_version + 1) if known else (None, 1)
    tracing = partial(candidates.trace_candidate, candidate, number, live, packet.port, packet.frame_bytes())
    return await leader.workers.run(partial(answers.encoded, tracing), tenant)


async def trace_waiting(
    leader: Leader, deployment: Deployment, release: Release, packet: api.TraceRequest, tenant: str | None
) -> bytes:
    """Trace a version that is acknowledged and does not serve yet, and return an `api.Trace` as JSON."""
    name, number = deployment.name, release.version
    if (document := await document_of(leader, leader.state, deployment, number)) is None:
        raise NotFoundError(f"{name} no longer keeps version {number}.")
    entries = (await leader.entries.read(name, ContentsView.copy, of=release)).found
    live = await _live(leader, deployment)
    if (
        live and live.inheritance.counter_epoch != release.build.counter_epoch
    ):  # The version clears the arrays.
        live = replace(live, registers={}, inheritance=Inheritance())
    elif live:
        given = release.build.given_presets
        blobs = {**live.inheritance_blobs, **({given: await leader.blobs.get(given)} if given else {})}
        live = replace(
            live, inheritance=replace(live.inheritance, restored_presets=given), inheritance_blobs=blobs
        )
    tracing = partial(
        candidates.trace_waiting, name, document, entries, number, live, packet.port, packet.frame_bytes()
    )
    return await leader.workers.run(partial(answers.encoded, tracing), tenant)


async def _live(leader: Leader, deployment: Deployment) -> TraceInputs | None:
    """Take a snapshot of the serving version, or return None if no version serves."""
    with contextlib.suppress(ConflictError):
        return await snapshot_of(leader, deployment)
    return None


async def read_verdicts(leader: Leader, deployment: Deployment) -> api.Verdicts:
    """Ask the endpoints and the hosts for their counts, all at once. Their reports are seconds apart.

    The switches between them are asked too, for what they have lost. A reading is whole without them.
    """
    situation, counts = leader.situation(), {}
    generation, release = serving(situation, deployment)
    nodes = {*release.switches, *(port.endpoint for port in release.chain.service.ports)}
    in_reach = sorted(filter(situation.up, nodes))
    now = situation.state.deployments.get(deployment.id, deployment)
    is_live = release.version in (now.live_version, now.reachable_version)

    async def ask(node: str) -> None:
        with contextlib.suppress(NotFoundError, UnavailableError, TimeoutError):
            async with asyncio.timeout(_COUNTS_WITHIN_S):
                counts[node] = await leader.fleet.packet_counts(node, deployment.id)

    await asyncio.gather(*map(ask, filter(situation.up, nodes | generation.routing.entries.keys())))
    is_steady = is_live and serving(leader.situation(), deployment)[0].number == generation.number
    own = [counts[node] for node in in_reach if node in counts]
    return api.Verdicts(
        version=release.version if is_steady and counts.keys() >= set(in_reach) else None,
        generation=generation.number,
        nodes=tuple(in_reach),
        packets=sum(each.get(kind, 0) for each in own for kind in ("entered", "replicated")),
        dropped=sum(each.get(reason, 0) for each in own for reason in api.OWN_DROPS),
        delivered=sum(each.get("delivered", 0) for each in own),
        lost=sum(each.get(reason, 0) for each in counts.values() for reason in api.FAILURE_DROPS),
    )
