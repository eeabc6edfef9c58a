"""One packet's way, worked out from the very routes, segments and entries that the nodes were given."""

from bisect import bisect_right
from dataclasses import dataclass
from functools import partial
from typing import Any

from tasuki import api, p4
from tasuki.control.inspection.arrays import read_registers
from tasuki.control.inspection.splits import split_of
from tasuki.control.leader import Leader
from tasuki.entries import View
from tasuki.errors import ConflictError, InputError
from tasuki.forwarding import Deliver, Hop, Ingress, Run
from tasuki.forwarding.flows import flow_hash, share_bounds
from tasuki.rollout import Deployment, Generation, Situation
from tasuki.split import Split


@dataclass(frozen=True, slots=True)
class Snapshot:
    """All that decides a packet's way."""

    version: int
    generation: Generation
    split: Split
    banks: tuple[bytes, ...]
    written: View | None
    """The present entries, unless they are just what the banks hold."""
    registers: dict[str, dict[int, int]]
    down: frozenset[str]
    tenant_mtu_bytes: int


async def trace(
    leader: Leader, situation: Situation, deployment: Deployment, packet: api.TraceRequest, tenant: str | None
) -> api.Trace:
    current = situation.state.current(deployment.id)
    release = situation.state.release(current.release) if current else None
    if current is None or release is None:
        raise ConflictError(f"{deployment.name} carries no packets yet. Wait until it is live.")
    if packet.port not in (ports := [port.port for port in release.chain.service.ports]):
        raise InputError(f"{deployment.name} has no port {packet.port}, only {', '.join(map(str, ports))}.")
    with leader.blobs.reading(situation.state):
        split = await split_of(leader, release)
        banks = tuple([await leader.blobs.get(bank) for bank in release.build.banks])
    written = None
    if leader.entries.has_writes(deployment.id):
        written = (await leader.entries.read(deployment.name, View.copy, of=release)).found
    snapshot = Snapshot(
        release.version,
        current,
        split,
        banks,
        written,
        {each.name: each.cells for each in await read_registers(leader, situation, deployment)},
        frozenset(situation.observed.down),
        situation.fabric.mtu_bytes - release.chain.metadata_bytes,
    )
    return await leader.workers.run(partial(follow, snapshot, packet.port, packet.frame_bytes()), tenant)


def follow(snapshot: Snapshot, port: int, frame: bytes) -> api.Trace:
    """The steps of `forwarding.packets`, by the reference interpreter. It runs in a solver process."""
    generation = snapshot.generation
    hops: list[api.Hop] = []

    def ending(**how: Any) -> api.Trace:
        return api.Trace(version=snapshot.version, generation=generation.number, hops=tuple(hops), **how)

    at, state, carried = _entrance(generation, port), p4.State(snapshot.registers), ""
    while at is not None:
        entry = generation.routing.entries[at.node][at.entry]
        hop = api.Hop(
            node=at.node, tag=generation.first_tags[at.node] + at.entry if hops else None, carried=carried
        )
        group: int | None = 0
        match entry.action:
            case Ingress(shares=shares):
                group = bisect_right(share_bounds(shares), flow_hash(frame))
            case Run() as run:
                hop, group, frame = _run(snapshot, state, run, hop, frame)
        hops.append(hop)
        carried = hop.carried
        if isinstance(entry.action, Deliver):
            return ending(out_port=entry.action.port, frame=frame.hex())
        if isinstance(entry.action, Ingress) and len(frame) > snapshot.tenant_mtu_bytes:
            return ending(drop="too_big")
        if group is None:
            return ending(drop="program")
        if group == p4.PASS_PORT and group not in entry.groups:
            return ending(drop="too_many_passes")
        if group not in entry.groups:
            return ending(drop="no_such_port" if isinstance(entry.action, Run) else "no_path")
        at = next((each for each in entry.groups[group] if each.node not in snapshot.down), None)
    return ending(drop="no_path")


def _entrance(generation: Generation, port: int) -> Hop | None:
    for node, entries in generation.routing.entries.items():
        for index, entry in enumerate(entries):
            if isinstance(entry.action, Ingress) and entry.action.port == port:
                return Hop(node, index)
    return None


def _run(
    snapshot: Snapshot, state: p4.State, run: Run, hop: api.Hop, frame: bytes
) -> tuple[api.Hop, int | None, bytes]:
    """Gives the visit, the output port and the packet as it leaves."""
    segment = snapshot.split.segments[run.segment]
    program = p4.load_segment(segment.program)
    if snapshot.written:
        entries = snapshot.written.entries(segment.tables)
    else:
        entries = p4.load_entries(snapshot.banks[run.segment], program)
    interpreter = p4.Interpreter(program, entries, state=state)
    outcome = interpreter.process(run.in_port, frame, trace=True)
    tables = program.tables()
    lookups = [_lookup(tables[step.node], step) for step in outcome.trace if step.node in segment.tables]
    details = {
        "segment": run.segment,
        "lookups": tuple(lookups),
        "carried": outcome.frame[: segment.carried_bytes].hex(),
        "values": _handed_on(snapshot.split, run.segment, outcome.frame) if outcome.port is not None else {},
    }
    return hop.model_copy(update=details), outcome.port, outcome.frame


def _handed_on(split: Split, index: int, packet: bytes) -> dict[str, int]:
    """Values are packed, coded and parked, so the next segment is asked what it makes of them."""
    if not split.segments[index].carried:
        return {}
    steps = (
        p4.Interpreter(p4.load_segment(split.segments[index + 1].program))
        .process(0, packet, trace=True)
        .trace
    )
    fields = steps[0].values if steps else {}
    return {v.name: fields.get(v.received_as, 0) for v in split.segments[index].carried if v.received_as}


def _lookup(table: p4.Table, step: p4.Step) -> api.Lookup:
    parameters = [each.name for each in table.action(step.call.action).parameters] if step.call else []
    return api.Lookup(
        table=table.name,
        hit=step.hit,
        key={key.name: value for key, value in zip(table.keys, step.key, strict=True)},
        action=step.call.action if step.call else None,
        arguments=dict(zip(parameters, step.call.arguments if step.call else (), strict=True)),
    )
