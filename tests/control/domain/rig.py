"""Real nodes and controllers, each in its own process, and a leader that is told what to configure.

The fabric is one line, `left - s0 - s1 - right`, and its one program runs on `s0`.
"""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import signal
import socket
from collections import defaultdict
from dataclasses import replace

from tasuki import p4
from tasuki.control.domain import Fleet, run_controller
from tasuki.emulator import run_endpoint, run_switch
from tasuki.emulator.process import serving
from tasuki.fabric import Endpoint, Fabric, Link, Port, Switch, needs_of, pack
from tasuki.forwarding import (
    Binding,
    Deliver,
    Forward,
    Ingress,
    LoadedSegment,
    NextHop,
    NodeConfig,
    NodeRoutes,
    Phase,
    Pipeline,
    Register,
    RouteEntry,
    Run,
)
from tasuki.forwarding.entries import ordered_groups
from tasuki.values.digests import digest
from tasuki.wire.directory import Address, Directory, NodeAddresses
from tasuki.workload import RMT
from tests.support.keyrings import keyring
from tests.support.waiting import until

MODEL = replace(RMT, route_entries=8, reprogram_ms=400)
NODES = ("left", "s0", "s1", "right")
CONTROLLERS = ("c0", "c1")
FABRIC = Fabric(
    "line",
    48,
    1514,
    {name: Switch(name, MODEL, name) for name in ("s0", "s1")},
    (Link("s0", "s1", 1000),),
    {"left": Endpoint("left", ("s0",)), "right": Endpoint("right", ("s1",))},
)
SEEN = Register("seen-1", "seen", 128, 4)

BLOBS: dict[str, bytes] = {}

_FORKS = multiprocessing.get_context("forkserver")
_FORKS.set_forkserver_preload(["tasuki.emulator", "tasuki.control.domain"])


def keep(content: bytes) -> str:
    BLOBS[digest(content)] = content
    return digest(content)


def program(max_size: int = 4) -> p4.Program:
    """Rewrites the source address by EtherType, counts, notes it in a wide register, and sends to port 2."""
    source, kind = p4.Field("ethernet", "source"), p4.Field("ethernet", "kind")
    ethernet = {"target": p4.FieldType(48), "source": p4.FieldType(48), "kind": p4.FieldType(16)}
    metadata = {name: p4.FieldType(9) for name in ("ingress_port", "egress_spec", "egress_port")}
    metadata |= {name: p4.FieldType(32) for name in ("instance_type", "packet_length")}
    body = (
        p4.Assign(source, p4.Param(0)),
        p4.Assign(p4.EGRESS_SPEC, p4.Const(2)),
        p4.Count("hits", p4.Const(1)),
        p4.WriteRegister("seen", p4.Const(3), p4.Op("<<", (source, p4.Const(72)))),
    )
    stamp = p4.Action("stamp", (p4.Parameter("mark", 48),), body)
    table = p4.Table("marks", (p4.Key("kind", kind, "exact"),), (stamp,), None, None, max_size)
    return p4.Program(
        headers={
            p4.STANDARD_METADATA: p4.Header(p4.STANDARD_METADATA, metadata, metadata=True),
            "ethernet": p4.Header("ethernet", ethernet),
        },
        parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("ethernet"),))}),
        ingress=p4.ControlFlow("marks", {"marks": table}),
        egress=p4.ControlFlow(),
        deparser=("ethernet",),
        arrays={"hits": p4.Array("hits", "counter", 2), "seen": p4.Array("seen", "register", 4, 128)},
    )


def segment(name: str = "marker", max_size: int = 4) -> LoadedSegment:
    layout = pack(needs_of(program(max_size)), MODEL)
    return LoadedSegment(name, keep(p4.dump_program(program(max_size))), layout)


def bank(mark: int, kinds=(0x800,)) -> str:
    rows = [
        {"table": "marks", "match": {"kind": kind}, "action_name": "stamp", "action_params": {"mark": mark}}
        for kind in kinds
    ]
    return keep(json.dumps({"table_entries": rows}).encode())


def line_routes(generation: int, bank_digest: str, deliver_to: str | None = None) -> dict[str, NodeRoutes]:
    entries = {
        "left": RouteEntry(Ingress(1, (1.0,)), {0: (NextHop("s0", 0),)}, ()),
        "s0": RouteEntry(Run(0, 1), {2: (NextHop("s1", 0),)}, ("left",)),
        "s1": RouteEntry(Forward(), {0: (NextHop("right", 0),)}, ("s0",)),
        "right": RouteEntry(Deliver(2), {}, ("s1",)),
    }
    ports = (Port(1, "left", 101), Port(2, "right", 102, deliver_to))
    return {
        node: NodeRoutes(
            "marker",
            generation,
            (entry,),
            dict.fromkeys(NODES, generation),
            {0: Binding("marker", bank_digest, (SEEN,))} if node == "s0" else {},
            tuple(port for port in ports if port.endpoint == node),
            1500,
            ordered_groups=ordered_groups({name: (each,) for name, each in entries.items()}, [0])[node],
        )
        for node, entry in entries.items()
    }


def directory_of(nodes, controllers, tls=None) -> Directory:
    """On a loopback address drawn at random, so that tests can run side by side."""
    host = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
    addresses = (Address(host, port) for port in itertools.count(10_000))
    process_probe = next(addresses)
    return Directory(
        {
            node: NodeAddresses(n, *itertools.islice(addresses, 3), process_probe=process_probe)
            for n, node in enumerate(nodes, 1)
        },
        {name: next(addresses) for name in controllers},
        {},
        keyring(os.urandom(32)),
        tls,
    )


class Rig:
    def __init__(self, tls=None):
        self.directory = directory_of(NODES, CONTROLLERS, tls)
        self._processes = {}

    def __enter__(self):
        for name in (*NODES, *CONTROLLERS):
            self.start(name)
        return self

    def __exit__(self, *_):
        for name in list(self._processes):
            self.kill(name)

    def start(self, name):
        if name in CONTROLLERS:
            run, arguments = run_controller, (name, self.directory)
        else:
            run = run_switch if name in FABRIC.switches else run_endpoint
            arguments = (name, FABRIC, self.directory)
        self._processes[name] = _FORKS.Process(target=run, args=arguments, daemon=True)
        self._processes[name].start()

    def kill(self, name):
        process = self._processes.pop(name)
        process.kill()
        process.join()

    def exit_code(self, name):
        return self._processes[name].exitcode

    def pause(self, name):
        os.kill(self._processes[name].pid, signal.SIGSTOP)

    def resume(self, name):
        os.kill(self._processes[name].pid, signal.SIGCONT)


class ControllersOnly(Rig):
    def start(self, name):
        if name in CONTROLLERS:
            super().start(name)


@contextlib.asynccontextmanager
async def nodes_in_this_process(**options):
    async with contextlib.AsyncExitStack() as stack:
        running = stack.enter_context(ControllersOnly())
        for node in NODES:
            await stack.enter_async_context(serving(node, FABRIC, running.directory, **options))
        yield running


class Leader:
    """`history` has all that each node's `on_report` was given."""

    def __init__(self, directory, epoch=1, **options):
        self.history = defaultdict(list)
        self.configs = {}
        self.fetched = []
        self.deaths = set()
        self.fleet = Fleet(
            FABRIC,
            directory,
            epoch=epoch,
            blob=self._blob,
            on_report=self._note,
            on_death=lambda node, _: self.deaths.add(node),
            **options,
        )

    async def __aenter__(self):
        self._running = asyncio.create_task(self.fleet.run())
        return self

    async def __aexit__(self, *_):
        self._running.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._running

    def __getitem__(self, node):
        return self.history[node][-1] if self.history[node] else None

    async def _blob(self, name):
        self.fetched.append(name)
        return BLOBS[name]

    def _note(self, node, report):
        self.history[node].append(report)

    async def settled(self):
        """Every controller has its own share, and every node has reported.

        Both must hold at once, since a node that starts late goes to whichever controller reaches it first.
        """
        await until(
            lambda: (
                all(each.nodes == 2 for each in self.fleet.controllers())
                and all(self[node] for node in NODES)
            )
        )
        return self

    def send(self, node, **changes):
        last = self.configs.get(node) or NodeConfig(self[node].boot, self[node].revision)
        self.configs[node] = replace(last, **{"revision": last.revision + 1, **changes})
        self.fleet.configure({node: self.configs[node]})

    async def outcome(self, node):
        """Why the node rejected its latest config, or None once it has applied it."""
        revision = self.configs[node].revision

        def rejected():
            return (self[node].rejected or "").startswith(f"Revision {revision}:")

        await until(lambda: self[node] and (self[node].revision == revision or rejected()))
        return self[node].rejected

    async def configure(self, node, **changes):
        self.send(node, **changes)
        return await self.outcome(node)

    async def reach(self, generation, phase):
        def reached(report):
            return (
                report and generation in report.generations and report.generations[generation].phase >= phase
            )

        await until(lambda: all(reached(self[node]) for node in NODES))

    async def deploy(self, generation, bank_digest, deliver_to=None, *, loaded=None):
        """Loads the program if need be, and makes the generation live beside those before it."""
        assert await self.configure("s0", reprogram=Pipeline(1, (loaded or segment(),))) is None
        for node, routes in line_routes(generation, bank_digest, deliver_to).items():
            earlier = self.configs[node].routes if node in self.configs else ()
            self.send(node, routes=(*earlier, routes))
        await self.reach(generation, Phase.READY)
        for node in NODES:
            self.send(node, commits={"marker": tuple(each.generation for each in self.configs[node].routes)})
        await self.reach(generation, Phase.AWAKE)


class Hosts:
    """Sends into port 1, and keeps the mark of each packet that leaves by port 2."""

    def __init__(self, directory):
        vxlan = directory.nodes["left"].vxlan
        self._ingress = (vxlan.host, vxlan.port)
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(("127.0.0.1", 0))
        self.address = "{}:{}".format(*self._socket.getsockname())
        self.marks = []

    def __enter__(self):
        asyncio.get_running_loop().add_reader(self._socket, self._receive)
        return self

    def __exit__(self, *_):
        asyncio.get_running_loop().remove_reader(self._socket)
        self._socket.close()

    def _receive(self):
        self.marks.append(int.from_bytes(self._socket.recv(2048)[14:20], "big"))

    def send(self, packets=1):
        for _ in range(packets):
            header = b"\x08\0\0\0" + (101).to_bytes(3, "big") + b"\0"
            self._socket.sendto(header + bytes(12) + b"\x08\x00" + bytes(50), self._ingress)

    async def pass_through(self, packets=1):
        expected = len(self.marks) + packets
        self.send(packets)
        await until(lambda: len(self.marks) == expected)
        return self.marks[-packets:]
