"""Probes a rack's busy lanes, and takes the answers. `forwarding/leases.py` says why.

Packets with no lease wait in the packet loop, which lets them go by itself when the lease is back. They come
into the machine's buffer only when something is to be decided about them: at a denial, a flip or a sweep.
"""

from collections.abc import Callable, Iterable, Iterator

from tasuki.forwarding.entries import Ingress
from tasuki.forwarding.leases import WHOLE_PROBE, PortLeases
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.lease_probes import pass_on
from tasuki.forwarding.machine.traffic import NodeTraffic, NoRoute
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import LeaseProbe, LeaseReply


class Renewals:
    """With no `clock` there are no leases, and every lane is open.

    If the node `has_a_fast_path`, that renews the leases of each port whose packets are all in the loop.
    """

    def __init__(
        self,
        traffic: NodeTraffic,
        clock: Callable[[], float] | None,
        examine: Callable[[Iterable[Vertex]], None],
        *,
        has_a_fast_path: bool,
    ) -> None:
        self._traffic, self._clock, self._examine = traffic, clock, examine
        self._has_a_fast_path = has_a_fast_path
        self._ports: dict[Vertex, PortLeases] = {}

    @property
    def needs_tick(self) -> bool:
        return any(leases.is_busy or leases.denied for _, leases in self._left_to_the_machine())

    def add(self, generation: NodeGeneration) -> None:
        for vertex in generation.vertices:
            if self._clock and isinstance(action := vertex.entry.action, Ingress):
                lanes = max(len(action.shares), len(vertex.entry.groups))
                self._ports[vertex] = vertex.leases = PortLeases(lanes, self._clock)

    def remove(self, generation: NodeGeneration) -> None:
        for vertex in generation.vertices:
            self._ports.pop(vertex, None)

    def waive(self) -> None:
        """Does without leases from now on, and sends on the packets that wait for one."""
        entrances, self._ports, self._clock = list(self._ports), {}, None
        for entrance in entrances:
            entrance.leases = None
            if entrance.is_open:
                self._traffic.open(entrance)
        self._traffic.sort_output()
        self._examine(entrances)

    def renew(self) -> None:
        """Sends the probes that are due."""
        traffic = self._traffic
        for entrance, leases in self._left_to_the_machine():
            if traffic.buffer.places_of(entrance) or traffic.ports.awaiting_a_lease(entrance):
                leases.note_packets()
            if leases.is_busy:
                self._probe(entrance, leases)
            elif leases.denied:
                leases.denied.clear()  # The next packet is no news for the leader.
                traffic.open(entrance)

    def hear(self, generation: NodeGeneration, reply: LeaseReply) -> bool:
        """Says whether the leader has something to learn."""
        traffic, group = self._traffic, reply.group
        entrance = traffic.vertices.get(reply.ingress_tag)
        leases = entrance.leases if entrance and entrance.generation is generation else None
        if not (entrance and leases and leases.is_awaited(group, reply.sent_s)):
            return False
        traffic.sort_output()
        held, was_denied = leases.holds(group), group in leases.denied
        if reply.is_granted:
            leases.grant(group, reply.sent_s, reply.weight)
        else:
            leases.deny(group, reply.sent_s)
        has_news = was_denied != (group in leases.denied)
        if entrance.is_open and (has_news or held != leases.holds(group)):
            traffic.open(entrance)
            self._examine([entrance])
            while not self._has_a_fast_path and traffic.loop.release_held():
                pass
            traffic.sort_output()
        return has_news and NoRoute(entrance, group) in traffic.buffer

    def _left_to_the_machine(self) -> Iterator[tuple[Vertex, PortLeases]]:
        for entrance, leases in self._ports.items():
            is_in_the_loop = entrance.vni is not None and not (entrance.generation.buffered or leases.denied)
            if entrance.is_open and entrance.has_input and not (self._has_a_fast_path and is_in_the_loop):
                yield entrance, leases

    def _probe(self, entrance: Vertex, leases: PortLeases) -> None:
        tag = entrance.tag
        for group in entrance.entry.groups:
            if (sent_s := leases.start_probe(group)) is not None:
                probe = LeaseProbe(entrance.generation.number, tag, group, sent_s, WHOLE_PROBE, (), tag)
                pass_on(probe, entrance, [group], self._traffic)
