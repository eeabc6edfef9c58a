"""Forwarding machines joined in memory by ordered queues, with segments that only sign their packets.

A packet is `frame(flow, number)`. Each segment that runs appends a `Step`, so what is delivered shows
which segments and banks it met, and the count that their registers had for its flow.
"""

import math
import struct
from collections import defaultdict, deque
from typing import NamedTuple

import msgspec

from tasuki.forwarding import Changed, Delivery, HangUp, NodeMachine, PacketBatch
from tasuki.forwarding.packets import record, split_records

_HEADER = struct.Struct("!6xIHHQ")
_encode = msgspec.msgpack.encode


class Step(NamedTuple):
    segment: str
    bank: str
    counts: dict[str, int]


class Packet(NamedTuple):
    flow: int
    out_port: int
    number: int
    steps: list[Step]


_decode_steps = msgspec.msgpack.Decoder(list[Step]).decode


def frame(flow, number, *, out_port=2, steps=()):
    return _HEADER.pack(flow, out_port, 0xFFFF, number) + _encode(list(steps))


def read_frame(data):
    flow, out_port, _, number = _HEADER.unpack_from(data)
    return Packet(flow, out_port, number, _decode_steps(data[_HEADER.size :]))


def datagram(vni, data):
    return struct.pack("!II", 1 << 27, vni << 8) + data


class DictCells:
    def __init__(self, _width_bits, _size):
        self.values, self._changed = {}, set()

    def increment(self, index):
        self.values[index] = self.values.get(index, 0) + 1
        self._changed.add(index)
        return self.values[index]

    def restore(self, page):
        self.apply(page.packed)

    def snapshot(self):
        return _encode(self.values)

    def take_changes(self):
        changed, self._changed = sorted(self._changed), set()
        return _encode({index: self.values[index] for index in changed}) if changed else b""

    def apply(self, data, *, replace=False):
        self.values = ({} if replace else self.values) | (msgspec.msgpack.decode(data) if data else {})


class ListedDigests:
    def __init__(self):
        self.made, self._withheld, self._sorted = [], set(), 0

    def take_new(self, *, withhold, until=None):
        new = range(self._sorted, len(self.made) if until is None else until)
        self._sorted = new.stop
        self._withheld.update(new if withhold else ())
        return new

    def let_out(self, numbers):
        self._withheld.difference_update(numbers)

    def shown(self):
        return [digest for number, digest in enumerate(self.made) if number not in self._withheld]


class SigningSegment:
    """Counts each flow in each of its registers. The last segment sends a packet to its `out_port`."""

    def __init__(self, binding, cells, *, last, digests=None):
        self._binding, self._cells, self._last = binding, cells, last
        self._digests = digests or ListedDigests()

    waiting_copies = 0
    reads_queues = False

    def meet(self, revision, _stamps):
        return revision

    def take_up_registers(self):
        pass

    def process(self, _port, data):
        packet = read_frame(data)
        counts = {name: cells.increment(packet.flow) for name, cells in self._cells.items()}
        self._digests.made.append(counts)
        steps = [*packet.steps, Step(self._binding.segment, self._binding.bank, counts)]
        return packet.out_port if self._last else 0, data[: _HEADER.size] + _encode(steps), 0


class Network:
    """Nothing moves but by `step`, so the caller chooses every interleaving.

    `queues[a, b]` is what a has sent and b has not read. `delivered` gets (port, packet), and `changed`
    the nodes whose progress has changed. A node in `paused` reads nothing, and its neighbours hold their
    packets for it, until it is resumed or they `cut` it off.
    """

    def __init__(self, fabric):
        self.fabric = fabric
        self.queues = {}
        self.delivered = []
        self.changed = {}
        self.digests = {}
        self.paused = set()
        self.down = set()
        self.severed = set()
        self._last_segments = set()
        self.nodes = {name: self._boot(name) for name in fabric.neighbours}

    def install(self, name, routes):
        for entry in routes.entries:
            segment = getattr(entry.action, "segment", None)
            if segment is not None and 0 not in entry.groups:
                self._last_segments.add(routes.bindings[segment])
        self.nodes[name].install(routes)
        self.pump(name)

    def remove(self, name, generation):
        self.nodes[name].remove(generation)
        self.pump(name)

    def commit(self, name, deployment, generations):
        self.nodes[name].commit(deployment, generations)
        self.pump(name)

    def send(self, endpoint, vni, data):
        self.nodes[endpoint].enter(record(0, datagram(vni, data)))
        self.pump(endpoint)

    def tick(self, name):
        self.nodes[name].tick()
        self.pump(name)

    def retry(self, name):
        self.nodes[name].retry()
        self.pump(name)

    def take_down(self, name):
        """As for reprogramming. `bring_up` undoes it."""
        self.down.add(name)
        self.nodes[name].reset()
        self.pump(name)

    def kill(self, name):
        """The node loses everything, and stays down until `bring_up`."""
        self.down.add(name)
        self.paused.discard(name)
        self.nodes[name] = self._boot(name)
        for neighbour in self.fabric.neighbours[name]:
            self.cut(name, neighbour)

    def bring_up(self, name):
        self.down.discard(name)

    def resume(self, name):
        self.paused.discard(name)
        for node in (name, *self.fabric.neighbours[name]):
            self.pump(node)

    def cut(self, a, b):
        """Ends the session between two neighbours, and loses what was in flight."""
        for here, there in ((a, b), (b, a)):
            self.queues.pop((here, there), None)
            self.nodes[here].end_session(there)
        self.pump(a)
        self.pump(b)

    def sever(self, a, b):
        """Cuts a link, which takes no new session until `severed` is cleared."""
        self.severed.add(frozenset((a, b)))
        self.cut(a, b)

    def busy_links(self):
        return [link for link in self.queues if link[1] not in self.paused]

    def step(self, sender, receiver):
        """The receiver reads one batch or message."""
        queue = self.queues[sender, receiver]
        item = queue.popleft()
        if not queue:
            del self.queues[sender, receiver]
        if isinstance(item, PacketBatch):
            self.nodes[receiver].receive_packets(sender, item.records)
        else:
            self.nodes[receiver].receive(sender, item)
        self.pump(receiver)

    def run(self, rng=None, *, steps=math.inf):
        """Steps until all is quiet, or for `steps`. With `rng`, in a random order."""
        while steps > 0 and (links := self.busy_links()):
            self.step(*(rng.choice(links) if rng else links[0]))
            steps -= 1

    def pump(self, name):
        """Carries out what a machine has to say. Call it after using one directly."""
        node = self.nodes[name]
        while name not in self.paused:
            for notice in node.advance():
                self._heed(name, notice)
            node.export()
            for neighbour in list(node.waiting):
                if (
                    neighbour in self.down
                    or name in self.down
                    or frozenset((name, neighbour)) in self.severed
                ):
                    node.end_session(neighbour)
                elif items := node.take(neighbour, 0 if neighbour in self.paused else math.inf):
                    self.queues.setdefault((name, neighbour), deque()).extend(items)
            node.next_turn()
            if node.settled:
                return

    def counts(self, deployment):
        totals = defaultdict(int)
        for node in self.nodes.values():
            for reason, count in node.counts().get(deployment, {}).items():
                totals[reason] += count
        for name in self.nodes:
            self.pump(name)
        return dict(totals)

    def _heed(self, name, notice):
        if isinstance(notice, Delivery):
            self.delivered += [(notice.port, read_frame(data)) for _, data in split_records(notice.records)]
        elif isinstance(notice, Changed):
            self.changed[name] = None
        elif isinstance(notice, HangUp):
            self.queues.pop((name, notice.neighbour), None)
            self.queues.pop((notice.neighbour, name), None)
            self.nodes[notice.neighbour].end_session(name)
            self.pump(notice.neighbour)

    def _boot(self, name):
        digests = self.digests[name] = ListedDigests()

        def segments(binding, cells):
            return SigningSegment(binding, cells, last=binding in self._last_segments, digests=digests)

        return NodeMachine(
            name,
            self.fabric,
            segments=segments,
            new_cells=DictCells,
            digests=lambda _: [digests],
            is_out_of_time=self.is_out_of_time,
        )

    def is_out_of_time(self):
        return False


def unsent_packet_bytes(machine, neighbour):
    return machine._traffic.links.outboxes.packet_bytes(machine.link_numbers[neighbour])
