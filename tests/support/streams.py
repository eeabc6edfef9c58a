"""Deployments that count their packets in a register, under steady traffic that shows any loss of either."""

import itertools
import json
import random
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

from tasuki import p4
from tasuki.client import Client
from tasuki.cluster import RunningCluster, running_machine
from tasuki.cluster.layout.machines import draft_cluster
from tasuki.fabric import Fabric
from tasuki.net.addresses import host_and_port
from tasuki.p4 import Assign, Const, op
from tests.support import cluster
from tests.support.programs import samples
from tests.support.waiting import eventually

PPS = 100
_VXLAN_BYTES = 8


def counting_program() -> p4.Program:
    """A program that is too deep for one switch.

    Each packet leaves with the number of packets that have passed.
    """
    plain = cluster.program()
    finish = samples.step(
        "finish",
        p4.ReadRegister(samples.OUT, "ingress.passed", Const(0)),
        Assign(samples.OUT, op("+", samples.OUT, 1)),
        p4.WriteRegister("ingress.passed", Const(0), samples.OUT),
        Assign(samples.SUM, cluster.VALUES[-1]),
        Assign(p4.EGRESS_SPEC, Const(2)),
    )
    ingress = replace(plain.ingress, nodes={**plain.ingress.nodes, "finish": finish})
    return replace(
        plain, ingress=ingress, arrays={"ingress.passed": p4.Array("ingress.passed", "register", 1, 64)}
    )


class Stream:
    """`sent_s` has the time of each packet, and `counts` the register's value in each that has arrived."""

    def __init__(self, client: Client, name: str, vni: int, racks: tuple[str, str], **keys) -> None:
        self.name, self.racks = name, racks
        self.sent_s: list[float] = []
        self.counts: dict[int, int] = {}
        self._client, self._vni = client, vni
        self._host = socket.socket(type=socket.SOCK_DGRAM)
        self._host.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self._host.bind(("127.0.0.1", 0))
        self._host.settimeout(0.1)
        request = cluster.deployment(vni, deliver_to="{}:{}".format(*self._host.getsockname()), **keys)
        request["program"] = json.loads(p4.dump_program(counting_program()))
        request["ports"][0]["endpoint"], request["ports"][1]["endpoint"] = racks
        self.body = json.dumps(request).encode()
        client.wait_until_live(name, client.apply(name, self.body).version)
        self._vxlan = host_and_port(client.endpoint(racks[0]).vxlan)
        self._is_sending = self._is_receiving = True
        self._sender, self._receiver = (threading.Thread(target=work) for work in (self._send, self._receive))
        self._sender.start()
        self._receiver.start()

    def close(self) -> None:
        self._is_sending = self._is_receiving = False
        self._sender.join()
        self._receiver.join()
        self._host.close()

    def stop_sending(self) -> None:
        """Waits for packets to get through, and returns once the last one has arrived."""
        first = len(self.sent_s)
        eventually(lambda: any(number in self.counts for number in range(first, len(self.sent_s))))
        self._is_sending = False
        self._sender.join()
        eventually(lambda: len(self.sent_s) - 1 in self.counts)

    def lost_s(self) -> list[float]:
        """When each packet was sent that has not arrived."""
        return [sent_s for number, sent_s in enumerate(self.sent_s) if number not in self.counts]

    def expect_nothing_lost(self) -> None:
        self.stop_sending()
        eventually(lambda: not self.lost_s() or self._client.deployment(self.name).drops)
        shown = self._client.deployment(self.name)
        assert (shown.drops, shown.register_losses) == ({}, 0)
        assert sorted(self.counts.values()) == list(range(1, len(self.sent_s) + 1))

    def _send(self) -> None:
        header, began_s = b"\x08\0\0\0" + self._vni.to_bytes(3) + b"\0", time.monotonic()
        for number in itertools.count():
            time.sleep(max(0, began_s + number / PPS - time.monotonic()))
            if not self._is_sending:
                return
            self.sent_s.append(time.time())
            self._host.sendto(header + samples.frame(a=1, rest=bytes(41) + number.to_bytes(4)), self._vxlan)

    def _receive(self) -> None:
        while self._is_receiving:
            try:
                frame = self._host.recv(2048)[_VXLAN_BYTES:]
            except TimeoutError:
                continue
            self.counts[int.from_bytes(frame[-4:])] = int.from_bytes(frame[5:13])


def write_cluster_file(fabric: Fabric, file: Path, machines: str = "abc") -> None:
    """Each machine gets an address of loopback that no other test is likely to have."""
    network = f"127.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(0, 255)}"
    hosts = {name: f"{network}.{number}" for number, name in enumerate(machines, 1)}
    draft_cluster(fabric, hosts, control_hosts={}, first_port=7400).write(file)


@contextmanager
def running_machines(fabric: Fabric, folder: Path) -> Iterator[tuple[dict[str, RunningCluster], Client]]:
    """Three machines, each with a store member, an orchestrator and a share of the nodes."""
    write_cluster_file(fabric, folder / "file")
    with ExitStack() as stack:
        machines = {
            name: stack.enter_context(running_machine(folder / "file", name, folder / name)) for name in "abc"
        }
        client = stack.enter_context(patient_client(machines["a"]))
        eventually(lambda: len(client.machines()) == len(machines))
        yield machines, client


def patient_client(machine: RunningCluster) -> Client:
    authority = machine.state.read_info().authority
    return Client(machine.api, machine.token, authority=authority and Path(authority), patience_s=120)
