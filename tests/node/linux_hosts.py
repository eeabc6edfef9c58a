"""Two Linux hosts with vxlan devices, and TCP between them while the route flips. Prints what they saw.

It changes interfaces, so give it a network namespace: unshare -rn python -m tests.node.linux_hosts
"""

import asyncio
import contextlib
import dataclasses
import json
import subprocess
import sys
import time
from pathlib import Path

from tasuki.fabric import Port
from tasuki.forwarding import Deliver, Forward, Ingress, Phase
from tasuki.logs import configure_logging
from tasuki.wire.directory import Address
from tests.node.rig import Rig
from tests.support.graphs import VNI, Graph, square

PORTS = (Port(1, "west", VNI, "10.1.1.2:4789"), Port(2, "east", VNI + 1, "10.1.2.2:4789"))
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


def shell(script, pid=None):
    enter = ["nsenter", "-t", str(pid), "-n"] if pid else []
    return subprocess.run([*enter, "sh", "-ec", script], check=True, capture_output=True, text=True).stdout


@contextlib.contextmanager
def host(port):
    """Gives the pid that holds the host's namespace. The veth computes checksums, as a real card would."""
    n, pipes = port.port, {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; cat"], **pipes) as holder:
        holder.stdout.readline()
        shell(f"""ip link add rack{n} mtu 1600 up type veth peer name eth0 mtu 1600 netns {holder.pid}
                  ip address add 10.1.{n}.1/24 dev rack{n}""")
        setup = f"""ip address add 10.1.{n}.2/24 dev eth0; ip link set eth0 up; ethtool -K eth0 tx off
                    ip link add tenant mtu 1500 up type vxlan id {port.vni} remote 10.1.{n}.1 dstport 4789
                    ip address add 192.168.0.{n}/24 dev tenant; ethtool -K tenant tx off"""
        shell(setup, holder.pid)
        yield holder.pid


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


def tcp_counters(pid):
    files = (Path(f"/proc/{pid}/net/{name}").read_text() for name in ("snmp", "netstat"))
    rows = [line.split() for text in files for line in text.splitlines() if line.startswith("Tcp")]
    return dict(zip(rows[0] + rows[2], rows[1] + rows[3], strict=True))


async def python_on(pid, source):
    command = ("nsenter", "-t", str(pid), "-n", sys.executable, "-c", source)
    return await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


async def transfer(west, east):
    rig = Rig(square())
    for port in PORTS:
        addresses = rig.directory.nodes[port.endpoint]
        vxlan = Address(f"10.1.{port.port}.1", 4789)
        rig.directory.nodes[port.endpoint] = dataclasses.replace(addresses, vxlan=vxlan)
    await rig.start()
    await rig.flip(both_ways(1))
    sink = await python_on(east, SINK)
    await sink.stdout.readline()
    source = await python_on(west, SOURCE)
    while rig.counts()["delivered"] < 2000:  # noqa: ASYNC110
        await asyncio.sleep(0.05)
    before = tcp_counters(west) | {"TCPOFOQueue": tcp_counters(east)["TCPOFOQueue"]}
    started = time.monotonic()
    for generation in range(2, 2 + FLIPS):
        await rig.flip(both_ways(generation))
        await rig.reach(generation - 1, Phase.CLOSED)
        await asyncio.sleep(0.1)
    after = tcp_counters(west) | {"TCPOFOQueue": tcp_counters(east)["TCPOFOQueue"]}
    seconds = time.monotonic() - started
    sent, received = (await source.communicate(b"\n"))[0], (await sink.communicate())[0]
    return {
        "sent": int(sent),
        "received": int(received),
        "route": shell("ip route get 192.168.0.2", west),
        "counts": rig.counts(),
        "flipping_s": round(seconds, 2),
        "while_flipping": {
            name: int(after[name]) - int(before[name]) for name in ("RetransSegs", "TCPOFOQueue")
        },
    }


if __name__ == "__main__":
    configure_logging("hosts")
    shell("ip link set lo up")
    with host(PORTS[0]) as west_pid, host(PORTS[1]) as east_pid:
        print(json.dumps(asyncio.run(asyncio.wait_for(transfer(west_pid, east_pid), 120))))
