"""Real nodes on real sockets, in one event loop, with a host at each end."""

import asyncio
import contextlib
import random
import socket
import struct
from collections import Counter
from dataclasses import replace
from typing import NamedTuple

from tasuki import p4
from tasuki.emulator.engine import Segment
from tasuki.emulator.node import Node
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tasuki.forwarding import Phase
from tasuki.wire.directory import Address, DefaultSenders, Directory, NodeAddresses
from tests.support.graphs import COUNT, VNI
from tests.support.keyrings import keyring
from tests.support.network import datagram
from tests.support.waiting import until

# Far longer than a busy test machine stalls. Tests of fencing choose their own.
PATIENT_FENCE_S = 20

_PACKET = struct.Struct("!IIII")


def directory_of(fabric, *, one_machine, keys=None):
    """Each rig has loopback addresses of its own, so that tests can run side by side."""
    subnet, nodes = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2)), {}
    process_probe = Address(f"{subnet}.1", 23000)
    for i, name in enumerate(fabric.neighbours, 1):
        host = f"{subnet}.{1 if one_machine else i}"
        vxlan = Address(host, 22000 + i) if name in fabric.endpoints else None
        nodes[name] = NodeAddresses(
            i, Address(host, 20000 + i), Address(host, 21000 + i), vxlan, process_probe
        )
    return Directory(
        nodes, {}, {}, keys or keyring(), default_senders=DefaultSenders(hosts=("198.18.0.0/24",))
    )


class Packet(NamedTuple):
    """The program writes the generation whose bank it ran, and how many packets of the flow it has seen."""

    flow: int
    number: int
    generation: int = 0
    count: int = 0

    def frame(self, size_bytes=64):
        return _PACKET.pack(*self).ljust(size_bytes, b"\0")


def counting_segment(binding, cells, *, carried_bytes=0, rings=None):
    """With a list of `rings`, each count is also a digest, whose ring is added to that list."""
    flow, generation, count = (p4.Field("packet", name) for name in ("flow", "generation", "count"))
    metadata = {name: p4.FieldType(9) for name in ("ingress_port", "egress_spec", "egress_port")}
    metadata |= {name: p4.FieldType(32) for name in ("instance_type", "packet_length")}
    headers = (
        p4.Header(p4.STANDARD_METADATA, metadata, metadata=True),
        p4.Header("packet", {name: p4.FieldType(32) for name in Packet._fields}),
        p4.Header(CARRIED_HEADER_PREFIX, {f"byte{i}": p4.FieldType(8) for i in range(carried_bytes or 1)}),
    )
    body = (
        p4.Assign(generation, p4.Const(int(binding.bank.removeprefix("bank")))),
        p4.ReadRegister(count, COUNT.name, flow),
        p4.Assign(count, p4.Op("+", (count, p4.Const(1)))),
        p4.WriteRegister(COUNT.name, flow, count),
        p4.Assign(p4.EGRESS_SPEC, p4.Const(2)),
        *[p4.SetValid(CARRIED_HEADER_PREFIX)] * bool(carried_bytes),
        *[p4.Learn("counted", (count,))] * (rings is not None),
    )
    table = p4.Table("all", (), (p4.Action("count", (), body),), p4.Call("count"), None)
    segment = Segment(
        p4.Program(
            headers={header.name: header for header in headers},
            parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("packet"),))}),
            ingress=p4.ControlFlow("all", {"all": table}),
            egress=p4.ControlFlow(),
            deparser=(CARRIED_HEADER_PREFIX, "packet"),
            arrays={COUNT.name: p4.Array(COUNT.name, "register", COUNT.size, COUNT.width_bits)},
        )
    )
    if rings is not None:
        rings += segment.digests.values()
    return segment.bind(segment.load_bank(p4.Entries()), cells)


def serve_alone(name, fabric, directory, routes, fence_s, installed, ready):
    """The life of a node in a process of its own, which a test can freeze."""

    async def serve():
        node = Node(
            name, fabric, directory, segments=counting_segment, on_change=lambda: None, fence_s=fence_s
        )
        await node.start()
        node.install(routes)
        installed.set()
        await until(lambda: node.progress()[routes.generation].phase >= Phase.READY)
        ready.set()
        await asyncio.Event().wait()

    asyncio.run(serve())


class Rig:
    def __init__(
        self,
        fabric,
        *,
        segments=counting_segment,
        one_machine=True,
        elsewhere=(),
        keys=None,
        senders_file=None,
        disks=None,
        shared_rings=True,
        **options,
    ):
        self.fabric = fabric
        self.directory = replace(
            directory_of(fabric, one_machine=one_machine, keys=keys),
            senders_file=senders_file,
            shared_rings=shared_rings,
        )
        options = {"fence_s": PATIENT_FENCE_S, "segments": segments, "on_change": lambda: None} | options
        names = [name for name in fabric.neighbours if name not in elsewhere]
        self._new_node = lambda name: Node(
            name, fabric, self.directory, disk=disks and disks / name, **options
        )
        self.nodes = {name: self._new_node(name) for name in names}
        self.host = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.host.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.host.bind(("127.0.0.1", 0))
        self.deliver_to = f"127.0.0.1:{self.host.getsockname()[1]}"
        self.received, self.sent, self._committed = [], 0, ()

    async def start(self):
        for node in self.nodes.values():
            await node.start()
        asyncio.get_running_loop().add_reader(self.host, self._receive)

    async def start_late(self, name, **options):
        node = self.nodes[name] = self._new_node(name)
        await node.start(**options)
        return node

    def close(self):
        asyncio.get_running_loop().remove_reader(self.host)
        self.host.close()
        for node in self.nodes.values():
            node.close()

    def kill(self, name):
        self.nodes.pop(name).close()

    async def missed(self, name):
        """Waits until a dead node's neighbours know. Routes that came sooner would be reported cut."""
        links = [self.nodes[each]._links.by_neighbour[name] for each in self.fabric.neighbours[name]]
        await until(lambda: not any(link.session for link in links))

    @contextlib.contextmanager
    def stopped(self, *names):
        """Keeps these nodes' datapaths from running, as if they had no core."""
        with contextlib.ExitStack() as turns:
            for name in names:
                turns.enter_context(self.nodes[name].exclusive())
            yield

    def install(self, routes):
        for name in routes.keys() & self.nodes.keys():
            self.nodes[name].install(routes[name])

    async def flip(self, routes, is_ready_elsewhere=lambda: True):
        """Installs a generation, and commits it by one write once every node is ready, as a leader does."""
        generation = routes["west"].generation
        self.install(routes)
        await self.reach(generation, Phase.READY)
        await until(is_ready_elsewhere)
        self._committed += (generation,)
        self.nodes["east"].commit("tenant", self._committed)
        await self.reach(generation, Phase.AWAKE)

    async def reach(self, generation, phase):
        await until(lambda: all(p.phase >= phase for p in self.progress(generation).values()))

    def progress(self, generation):
        return {n: p[generation] for n, node in self.nodes.items() if generation in (p := node.progress())}

    def counts(self, deployment="tenant"):
        return sum((Counter(node.counts().get(deployment, {})) for node in self.nodes.values()), Counter())

    def send_datagram(self, data):
        address = self.directory.nodes["west"].vxlan
        self.host.sendto(data, (address.host, address.port))

    def send(self, data):
        self.send_datagram(datagram(VNI, data))
        self.sent += 1

    async def traffic(self, packets):
        for _ in range(packets):
            self.send(Packet(self.sent % 8, self.sent).frame())
            await asyncio.sleep(0.0005)

    async def all_delivered(self):
        await until(lambda: len(self.received) >= self.sent)
        return [Packet(*_PACKET.unpack_from(data, 8)) for data in self.received]

    def _receive(self):
        try:
            while True:
                self.received.append(self.host.recv(65535))
        except BlockingIOError:
            pass
