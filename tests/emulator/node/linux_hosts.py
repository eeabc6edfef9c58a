"""Two Linux hosts with vxlan devices, and TCP between them while the route flips. Prints what they saw.

It changes interfaces, so give it a network namespace: unshare -rn python -m tests.emulator.node.linux_hosts
"""

import asyncio
import dataclasses
import json
import subprocess
import time

from tasuki.fabric import Port
from tasuki.forwarding import Deliver, Forward, Ingress, Phase
from tasuki.system.logs import configure_logging
from tasuki.wire.directory import Address
from tests.emulator.node.rig import Rig
from tests.support.graphs import VNI, Graph, square
from tests.support.hosts import FABRIC_IP, deliver_to, linux_host, prepare_machine

PORTS = (Port(1, "west", VNI, deliver_to(1)), Port(2, "east", VNI + 1, deliver_to(2)))
FIRST_VXLAN_PORT = 7000
FLIPS = 6

SINK = """
import socket
server = socket.create_server(("", 5000))
print(flush=True)
print(len(server.accept()[0].makefile("rb").read()))
"""
SOURCE = """
import select, socket, sys
sent, peer = 0, socket.create_connection(("192.168.0.2", 5000))
while not select.select([sys.stdin], [], [], 0.002)[0]:
    peer.sendall(bytes(10_000))
    sent += 10_000
print(sent)
"""


def host(port):
    n = port.port
    return linux_host(
        n, vni=port.vni, vxlan=f"{FABRIC_IP}:{FIRST_VXLAN_PORT + n}", address=f"192.168.0.{n}/24"
    )


def both_ways(generation):
    """Odd generations take the short way, and even ones the long."""
    graph, path = Graph(generation), "ab" if generation % 2 else "cabd"
    for start, end, switches in ((*PORTS, path), (*PORTS[::-1], path[::-1])):
        hop = graph.add(end.endpoint, Deliver(end.port))
        for switch in reversed(switches):
            hop = graph.add(switch, Forward(), {0: (hop,)})
        graph.add(start.endpoint, Ingress(start.port, (1.0,)), {0: (hop,)})
    return {
        name: dataclasses.replace(routes, ports=tuple(port for port in PORTS if port.endpoint == name))
        for name, routes in graph.routes().items()
    }


async def python_on(host, source):
    command = host.python("-c", source)
    return await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


async def transfer(west, east):
    rig = Rig(square())
    for port in PORTS:
        addresses = rig.directory.nodes[port.endpoint]
        vxlan = Address(FABRIC_IP, FIRST_VXLAN_PORT + port.port)
        rig.directory.nodes[port.endpoint] = dataclasses.replace(addresses, vxlan=vxlan)
    await rig.start()
    await rig.flip(both_ways(1))
    sink = await python_on(east, SINK)
    await sink.stdout.readline()
    source = await python_on(west, SOURCE)
    while rig.counts()["delivered"] < 2000:  # noqa: ASYNC110
        await asyncio.sleep(0.05)
    before = west.tcp_counters() | {"TCPOFOQueue": east.tcp_counters()["TCPOFOQueue"]}
    started = time.monotonic()
    for generation in range(2, 2 + FLIPS):
        await rig.flip(both_ways(generation))
        await rig.reach(generation - 1, Phase.CLOSED)
        await asyncio.sleep(0.1)
    after = west.tcp_counters() | {"TCPOFOQueue": east.tcp_counters()["TCPOFOQueue"]}
    seconds = time.monotonic() - started
    sent, received = (await source.communicate(b"\n"))[0], (await sink.communicate())[0]
    return {
        "sent": int(sent),
        "received": int(received),
        "route": west.shell("ip route get 192.168.0.2"),
        "counts": rig.counts(),
        "flipping_s": round(seconds, 2),
        "while_flipping": {name: after[name] - before[name] for name in ("RetransSegs", "TCPOFOQueue")},
    }


if __name__ == "__main__":
    configure_logging("hosts")
    prepare_machine()
    with host(PORTS[0]) as west, host(PORTS[1]) as east:
        print(json.dumps(asyncio.run(asyncio.wait_for(transfer(west, east), 120))))
