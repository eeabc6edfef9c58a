"""Captures packets on a link. A packet's tag identifies its deployment and where its carried values end."""

from dataclasses import dataclass

from tasuki import api
from tasuki.control.inspection.splits import split_of
from tasuki.control.leading.leader import Leader
from tasuki.errors import NotFoundError
from tasuki.fabric import TAG_BYTES
from tasuki.forwarding import Ingress, NextHop, Run
from tasuki.rollout import Generation, State
from tasuki.split import Split


@dataclass(frozen=True, slots=True)
class _Meaning:
    deployment: str | None = None
    version: int | None = None
    carried_bytes: int = 0


async def capture(leader: Leader, wanted: api.CaptureRequest) -> list[api.CapturedPacket]:
    """Capture a link's packets.

    Tags are reused, so a tag whose meaning changed during the capture is not decoded.
    """
    ends = wanted.node, wanted.neighbour
    if wanted.neighbour not in leader.network.fabric.neighbours.get(wanted.node, ()):
        raise NotFoundError(f"There is no link between {wanted.node} and {wanted.neighbour}.")
    before = await _meanings(leader, leader.state, ends)
    packets = await leader.fleet.capture(*ends, seconds=wanted.duration_s, most_packets=wanted.most_packets)
    after = await _meanings(leader, leader.state, ends)
    meanings = {
        key: meaning for key, meaning in (before | after).items() if before.get(key, meaning) == meaning
    }
    found = []
    for packet in packets:
        sender, receiver = ends if packet.sent else reversed(ends)
        meaning = meanings.get((receiver, int.from_bytes(packet.data[:TAG_BYTES])), _Meaning())
        found.append(
            api.CapturedPacket(
                time_s=packet.time_s,
                sender=sender,
                receiver=receiver,
                data=packet.data.hex(),
                deployment=meaning.deployment,
                version=meaning.version,
                carried_bytes=meaning.carried_bytes,
            )
        )
    return found


async def _meanings(leader: Leader, state: State, ends: tuple[str, str]) -> dict[tuple[str, int], _Meaning]:
    """Return what each tag on a link means, keyed by the receiving node and the tag."""
    meanings = {}
    with leader.blobs.reading(state):
        for generation in state.generations.values():
            release = state.release(generation.release)
            if release and all(end in generation.routing.entries for end in ends):
                split = await split_of(leader, release)
                for hop, carried_bytes in _carried_into(generation, split).items():
                    tag = generation.first_tags[hop.node] + hop.entry
                    meanings[hop.node, tag] = _Meaning(release.chain.name, release.version, carried_bytes)
    return meanings


def _carried_into(generation: Generation, split: Split) -> dict[NextHop, int]:
    """For each entry that packets can reach, what the last segment before it hands on."""
    entries = generation.routing.entries
    reached = {
        NextHop(node, index): 0
        for node, held in entries.items()
        for index, entry in enumerate(held)
        if isinstance(entry.action, Ingress)
    }
    waiting = list(reached)
    while waiting:
        hop = waiting.pop()
        entry = entries[hop.node][hop.entry]
        leaving = (
            split.segments[entry.action.segment].carried_bytes
            if isinstance(entry.action, Run)
            else reached[hop]
        )
        for following in {each for group in entry.groups.values() for each in group} - reached.keys():
            reached[following] = leaving
            waiting.append(following)
    return reached
