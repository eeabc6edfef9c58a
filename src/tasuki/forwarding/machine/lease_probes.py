"""Takes a lease's probe along the way that its lane's next packet would take. See `forwarding/leases.py`.

A switch keeps nothing of a probe, which carries its own way back. It passes every queue, on a link or for a
core, since a queue is no failure and must not end a lease. It ends at the last segment, since only that knows
a packet's port, and one lost rack must not stop the flows to the others.

Where packets may take several ways, the probe is divided into *parts*, and the rack needs them all. A way
that is known to be lost gets no part, since the packets for the others still have a path.

An entry that could only buffer a packet *denies* the lease. That is faster than silence, and tells the rack
that the way is not merely slow. No safety depends on it.
"""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from tasuki.forwarding.entries import NextHop
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.messages import LeaseProbe, LeaseReply
from tasuki.p4 import PASS_PORT


class LeaseProbes:
    def __init__(self, traffic: NodeTraffic, stops_packets: Callable[[Vertex], bool]) -> None:
        self._traffic, self._stops_packets = traffic, stops_packets

    def hear(self, neighbour: str, generation: NodeGeneration, probe: LeaseProbe) -> None:
        vertex = self._traffic.vertices.get(probe.tag)
        if vertex is None or vertex.generation is not generation:
            return
        is_from_its_rack, links = not probe.way_back, self._traffic.links
        probe = replace(probe, way_back=(*probe.way_back, links.numbers[neighbour]))
        if probe.ends_here:
            self._answer(generation, probe, is_granted=True)
        elif vertex.closed or (generation.awake and self._stops_packets(vertex)):
            self._answer(generation, probe, is_granted=False)
        elif vertex.gate and vertex.gate.is_overdue and vertex not in self._traffic.holds.deferring:
            return
        elif groups := _groups_to_segments(vertex):
            if not pass_on(probe, vertex, groups, self._traffic):
                self._answer(generation, probe, is_granted=False)
        elif is_from_its_rack and (hops := vertex.ways_to_switches(links.endpoints)):
            # A leaf may have lost all other switches. Any of them may answer.
            for hop in hops:
                self._traffic.send(hop.node, replace(probe, tag=generation.tag_of(hop), ends_here=True))
        else:
            self._answer(generation, probe, is_granted=True)

    def pass_back(self, generation: NodeGeneration, reply: LeaseReply) -> None:
        *rest, link = reply.way_back
        if (neighbour := self._traffic.links.neighbours.get(link)) and neighbour not in generation.dead:
            self._traffic.send(neighbour, replace(reply, way_back=tuple(rest)))

    def _answer(self, generation: NodeGeneration, probe: LeaseProbe, *, is_granted: bool) -> None:
        about = probe.generation, probe.ingress_tag, probe.group, probe.sent_s, probe.weight, probe.way_back
        self.pass_back(generation, LeaseReply(*about, is_granted))


def pass_on(probe: LeaseProbe, vertex: Vertex, groups: Sequence[int], traffic: NodeTraffic) -> bool:
    """Sends a part of a probe to each hop that these groups take. Says whether there is any."""
    generation = vertex.generation
    hops = list(dict.fromkeys(filter(None, (_hop_of(vertex, group) for group in groups))))
    if not hops:
        return False
    weight, left_over = divmod(probe.weight, len(hops))
    for index, hop in enumerate(hops):
        part = replace(probe, tag=generation.tag_of(hop), weight=weight + (index < left_over))
        if hop.node not in generation.unbound:
            traffic.send(hop.node, part)
    return True


def _hop_of(vertex: Vertex, group: int) -> NextHop | None:
    """A group that awaits a barrier, as when a switch leaves for an outage, is probed by the hop to come."""
    is_moving = vertex.groups[group].is_moving
    return next(iter(vertex.ways(group)), None) if is_moving else vertex.next_hop(group)


def _groups_to_segments(vertex: Vertex) -> list[int]:
    """Lists the groups by which its packets may come to another segment, unless they are dropped."""
    groups = vertex.own_groups_on_duty()
    if vertex.is_last_segment and vertex.duty is not Duty.PASS:
        return [PASS_PORT] if PASS_PORT in groups else []
    return groups
