"""Tells a standby early that it is cut off from its owner and its arbiter, so that it can refuse packets.

Such a standby will not run its packets. If it learned so only when the silent links were fenced, its refusal
would reach the ingress over 1 s after the failure. The packets that had come meanwhile would be stuck, and
overtaken. So a stream's relay passes on that its source is silent. The arbiter does not, since it can vote.
"""

from tasuki.forwarding.entries import Forward, Import, Purpose
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.messages import Silence


def review_stream(stream: Vertex, traffic: NodeTraffic) -> None:
    """Has a stream's relay tell its next hop of any change. No word outlasts the session that carried it."""
    if not stream.generation.dead.isdisjoint(stream.entry.sources):
        stream.has_heard_of_silence = False
    if not isinstance(stream.entry.action, Forward):
        return
    hops = stream.live_hops()
    if (stands := bool(hops) and _is_silent(stream, traffic)) != stream.has_told_of_silence:
        stream.has_told_of_silence = stands
        for hop in hops:
            traffic.send(hop.node, Silence(stream.generation.number, hop.entry, stands))


def is_cut_off(standby: Vertex, traffic: NodeTraffic) -> bool:
    """Says whether a standby needs a vote to run, and each stream that may bring one is silent."""
    if standby.duty is not Duty.HOLD or standby.gate is None:
        return False
    streams = [each for each in standby.generation.streams if _joins_the_holders_of(standby, each)]
    return bool(streams) and all(_is_silent(each, traffic) for each in streams)


def _joins_the_holders_of(standby: Vertex, other: Vertex) -> bool:
    action = other.entry.action
    is_from_the_owner = isinstance(action, Import) and action.purpose in (Purpose.WRITES, Purpose.WITNESS)
    return is_from_the_owner and other.registers == standby.registers


def _is_silent(stream: Vertex, traffic: NodeTraffic) -> bool:
    suspects, failed = traffic.links.suspects, stream.generation.failed
    return stream.has_heard_of_silence or any(
        each in suspects or each in failed for each in stream.entry.sources
    )
