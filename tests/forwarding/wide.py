"""The routes of `outages.py` with many ports, on machines that read many messages at once, as nodes do."""

import graphlib
import random
from dataclasses import replace

from tasuki.fabric import Port
from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Ingress, PacketBatch, Purpose, Run
from tasuki.forwarding.terms import ReplicaSet
from tests.forwarding.outages import FLOWS, RACKS, Outages, node_of, parse
from tests.support.graphs import COUNT, VNI, Graph
from tests.support.network import frame

_TAGS_OF_A_GENERATION = 10_000


def wide_routes(text, ports, streams=(), generation=1):
    """Ports from 1 are at `west`, and as many more at `east`. Each has entries of its own.

    The entries of every third port have the opposite order of hops to some ports, as ECMP would give them.
    """
    graph, groups = Graph(generation, registers=(COUNT,) if streams else ()), parse(text)
    later = {name: [hop for group in of_entry for hop in group] for name, of_entry in groups.items()}
    hops, is_before_the_segment = {}, {}
    for name in graphlib.TopologicalSorter(later).static_order():
        is_before_the_segment[name] = name.isupper() or any(map(is_before_the_segment.get, later[name]))
        for port in range(ports):
            onward = [tuple(hops[each, port] for each in group) for group in groups[name]]
            if name in RACKS:
                action = (
                    Ingress(1 + port, (1 / len(onward),) * len(onward))
                    if onward
                    else Deliver(1 + ports + port)
                )
                hops[name, port] = graph.add(RACKS[name], action, dict(enumerate(onward)))
            elif name.islower():
                hops[name, port] = graph.add(node_of(name), Forward(), {0: onward[0]})
            else:
                by_port = {
                    1 + ports + out: tuple(hops[each, out] for each in groups[name][0])[:: _order(port, out)]
                    for out in range(ports)
                }
                by_port |= dict(zip([TO_STANDBY], onward[1:], strict=False))
                hops[name, port] = graph.add(node_of(name), Run(0, 1 + port, standby=name == "Q"), by_port)
    for path, purpose in zip(streams, (Purpose.WRITES, Purpose.WITNESS), strict=False):
        graph.stream(path, purpose, arbiter="w")
    graph.earlier_holders = tuple(ReplicaSet(("p", "q"), number, "w") for number in range(1, generation))
    all_ports = [Port(1 + n, "west" if n < ports else "east", VNI + n) for n in range(2 * ports)]
    return {
        node: replace(
            routes,
            ports=tuple(port for port in all_ports if port.endpoint == node),
            first_tags=dict.fromkeys(routes.first_tags, (generation - 1) * _TAGS_OF_A_GENERATION),
        )
        for node, routes in graph.routes().items()
    }


def _order(in_port, out_port):
    return -1 if in_port % 3 == 2 and out_port % 2 else 1


class WideOutages(Outages):
    """Each flow has two ports of its own. A machine's turn runs out of time at the rate `hurry`."""

    def __init__(self, text, ports, seed=0, streams=(), *, hurry=0.0):
        self.ports, self._hurry, self._clock = ports, hurry, random.Random(seed)
        super().__init__(text, seed, streams, routes=wide_routes(text, ports, streams))

    def is_out_of_time(self):
        return self._clock.random() < self._hurry

    def step(self, sender, receiver):
        queue = self.queues[sender, receiver]
        if isinstance(queue[0], PacketBatch) or self.rng.random() < self._hurry:
            super().step(sender, receiver)
            return
        messages = []
        while queue and not isinstance(queue[0], PacketBatch):
            self.judge(sender, receiver, queue[0])
            messages.append(queue.popleft())
        if not queue:
            del self.queues[sender, receiver]
        self.nodes[receiver].receive(sender, *messages)
        self.pump(receiver)

    def send_of(self, flow):
        self.send_between(self.rng.randrange(self.ports), self.rng.randrange(self.ports), FLOWS.index(flow))

    def send_between(self, source, target, way=0):
        flow = (source * self.ports + target) * len(FLOWS) + way
        self.send("west", VNI + source, frame(flow, self.sent, out_port=1 + self.ports + target))
        self.sent += 1

    def _first_links(self, entry):
        links = super()._first_links(entry)
        for last in self.groups[entry][0][-1:] if entry.isupper() else ():
            links |= {(node_of(entry), node_of(last)), *self._first_links(last)}
        return links
