"""A `Scene` whose nodes have native datapaths and compiled segments.

The test holds every lock and carries each frame, so it still chooses every interleaving. That includes how
long a datapath works before its node's Python gets a turn.
"""

import contextlib
import functools
import socket
import struct
from collections import Counter, defaultdict, deque

from tasuki.emulator.datapath import Upcall, frames
from tasuki.emulator.datapath.fast_path import NativeFastPath, Pacing
from tasuki.emulator.datapath.outboxes import NativeOutboxes
from tasuki.emulator.engine import Cells, NativeLoop
from tasuki.emulator.node.capacity import capacity_of
from tasuki.emulator.node.link import NodeLink
from tasuki.forwarding import Delivery, HangUp, NodeMachine
from tasuki.forwarding.machine.registers.log import NO_LOG
from tasuki.forwarding.packets import split_records
from tests.emulator.datapath import far_end
from tests.emulator.node.rig import Packet, counting_segment
from tests.forwarding.test_machine import Scene
from tests.support.graphs import VNI

FLOWS = 4
UNTIMED = Pacing(tick_s=1e6, least_rest_s=0, longest_rest_s=0)
ALWAYS_TICKING = UNTIMED._replace(tick_s=0)
_NUMBERED = struct.Struct("!IIIII")
_NONBLOCKING_STREAM = socket.SOCK_STREAM | socket.SOCK_NONBLOCK


class WiredScene(Scene):
    """After a frame, Python's turn is put off with the chance `laziness`. `heard` counts its messages.

    With no `pacing`, nothing is offloaded. `logs` has the register logs of the nodes that keep one.
    """

    def __init__(self, first, seed=0, *, laziness=0.0, has_digests=False, pacing=UNTIMED, logs=None):
        self.logs = logs or {}
        self._pacing, self.rings = pacing, defaultdict(list)
        self.datapaths, self.links, self.heard = {}, {}, Counter()
        self._far_ends, self._laziness, self._has_digests = {}, laziness, has_digests
        super().__init__(first, seed)

    def close(self):
        for link in list(self._far_ends):
            self._unplug(*link)
        for datapath in self.datapaths.values():
            datapath.unlock(0)
            datapath.stop()

    def traffic(self, packets):
        for _ in range(packets):
            self.send_one(self.rng.randrange(FLOWS))
            self.run(self.rng, steps=self.rng.randrange(16))

    def send_one(self, flow=0):
        """A frame's first 12 bytes name its flow, so its number goes after the packet's fields."""
        self.send("west", VNI, _NUMBERED.pack(*Packet(flow, 0), self.sent).ljust(64, b"\0"))
        self.sent += 1

    def run(self, rng=None, **limit):
        super().run(rng, **limit)
        while not limit and self._give_python_its_turns():
            super().run(rng)

    def step(self, sender, receiver):
        queue = self.queues[sender, receiver]
        self._far_ends[receiver, sender].sendall(queue.popleft())
        if not queue:
            del self.queues[sender, receiver]
        self.poll(receiver)
        if self.rng.random() >= self._laziness:
            self.pump(receiver)

    def poll(self, name):
        """Has a datapath serve one round, and queues the frames that it has sent."""
        self.datapaths[name].poll()
        for neighbour in self.links[name]:
            stream = bytearray()
            with contextlib.suppress(BlockingIOError):
                while end := self._far_ends.get((name, neighbour)):
                    stream += end.recv(1 << 16)
            while stream:
                size = frames.HEADER.size + len(frames.split_frame(stream)[1])
                self.queues.setdefault((name, neighbour), deque()).append(bytes(stream[:size]))
                del stream[:size]

    def pump(self, name):
        if name not in self.paused:
            self._take_upcalls(name)
            self._carry_out(name)
            while self._take_upcalls(name):
                self._carry_out(name)

    def cut(self, a, b):
        for name in (a, b):  # A datapath tells of a session's end behind that session's messages.
            while self._take_upcalls(name):
                self._carry_out(name)
        self._unplug(a, b)
        super().cut(a, b)

    def _give_python_its_turns(self):
        for name in self.nodes:
            self.pump(name)
        return self.busy_links()

    def _take_upcalls(self, name):
        node, upcalls = self.nodes[name], self.datapaths[name].take_upcalls()
        links = {link.number: link for link in self.links[name].values()}
        for kind, subject, body in upcalls:
            if kind <= Upcall.SEGMENT_RAN:
                node.note_traffic(ran=kind == Upcall.SEGMENT_RAN)
            elif kind == Upcall.UNSTEADY:
                node.reclaim(subject)
            elif links[subject].session:
                message = (frames.decode_message if kind == Upcall.MESSAGE else frames.decode_stream)(body)
                self.heard[type(message)] += 1
                node.receive(links[subject].neighbour, message)
        return bool(upcalls)

    def _carry_out(self, name):
        node = self.nodes[name]
        while True:
            for notice in node.advance():
                self._heed(name, notice)
            node.export()
            while node.waiting:
                self._flush(name, next(iter(node.waiting)))
            node.next_turn()
            if node.settled and not node.waiting:
                break
        self.poll(name)

    def _flush(self, name, neighbour):
        if self.down & {name, neighbour} or frozenset((name, neighbour)) in self.severed:
            self.nodes[name].end_session(neighbour)
            return
        for here, there in ((name, neighbour), (neighbour, name)):
            if (here, there) not in self._far_ends:
                near, self._far_ends[here, there] = socket.socketpair(type=_NONBLOCKING_STREAM)
                self.links[here][there].begin(near)
                if far_end.uses_rings:
                    self._far_ends[here, there] = far_end.RingEnd(self._far_ends[here, there])
                    self.datapaths[here].poll()
        if self.datapaths[name].flush():
            self.nodes[name].note_sent()

    def _unplug(self, a, b):
        for here, there in ((a, b), (b, a)):
            if end := self._far_ends.pop((here, there), None):
                self.links[here][there].end()
                end.close()

    def _heed(self, name, notice):
        if isinstance(notice, Delivery):
            for _, data in split_records(notice.records):
                *fields, number = _NUMBERED.unpack_from(data)
                self.delivered.append((notice.port, Packet(*fields)._replace(number=number)))
        elif isinstance(notice, HangUp):
            self.cut(name, notice.neighbour)

    def _boot(self, name):
        for neighbour in self.fabric.neighbours[name]:
            self._unplug(name, neighbour)
        loop = NativeLoop(self.fabric.metadata_budget_bytes)
        datapath = loop.start_datapath(1e6)
        datapath.lock()
        if far_end.uses_rings:
            datapath.share_rings()
        machine = NodeMachine(
            name,
            self.fabric,
            segments=functools.partial(
                counting_segment, rings=self.rings[name] if self._has_digests else None
            ),
            new_cells=Cells,
            new_loop=lambda _: loop,
            digests=lambda _: self.rings[name],
            fast_path=self._pacing and NativeFastPath(datapath, self._pacing),
            outboxes=NativeOutboxes(datapath),
            log=self.logs.get(name, NO_LOG),
        )
        new_link = functools.partial(
            NodeLink, machine=machine, datapath=datapath, capacity=capacity_of(1000, 1)
        )
        self.datapaths[name] = datapath
        self.links[name] = {neighbour: new_link(neighbour) for neighbour in self.fabric.neighbours[name]}
        return machine
