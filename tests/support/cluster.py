"""A small fabric, and a program that is too deep for one of its switches."""

import json
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import httpx

from tasuki import api, p4
from tasuki.client import Client
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.fabric import Fabric
from tasuki.p4 import Assign, Const, Field, Param, op
from tasuki.workload import RMT, clos
from tests.support.programs import samples

FABRIC = clos(pods=1, racks=3, planes=2, spines=2, model=replace(RMT, stages=5, reprogram_ms=20))
RACKS = tuple(FABRIC.endpoints)
DEPTH = 6
VALUES = [Field("m", f"step{i}") for i in range(DEPTH)]


def program(*, size: int = 64) -> p4.Program:
    """Each table looks up the last one's result. The final one is shown, counted and remembered."""
    tables = [
        p4.Table(
            f"step{i}",
            (p4.Key("key", key, "exact"),),
            (p4.Action("set", (p4.Parameter("to", 16),), (Assign(VALUES[i], Param(0)),)),),
            p4.Call("set", (0,)),
            f"step{i + 1}" if i + 1 < DEPTH else "finish",
            max_size=size,
        )
        for i, key in enumerate([samples.A, *VALUES[:-1]])
    ]
    finish = samples.step(
        "finish",
        Assign(samples.OUT, VALUES[-1]),
        Assign(p4.EGRESS_SPEC, op("?", samples.B, p4.DROP_PORT, 2)),
        p4.Count("ingress.seen", Const(1)),
        p4.WriteRegister("ingress.latest", Const(3), VALUES[-1]),
    )
    plain = samples.program([*tables, finish])
    metadata = samples.header("m", metadata=True, **{value.name: 16 for value in VALUES})
    arrays = p4.Array("ingress.seen", "counter", 4), p4.Array("ingress.latest", "register", 4, 16)
    return replace(
        plain,
        headers=plain.headers | {"m": metadata},
        parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))}),
        arrays={array.name: array for array in arrays},
    )


def entries(mark: int) -> dict:
    """A frame whose `a` is 1 goes through the values 1001, 1002 and so on, and comes out with `mark`."""
    keys = [1, *range(1001, 1000 + DEPTH)]
    rows = [
        {"table": f"step{i}", "match": {"key": key}, "action_name": "set", "action_params": {"to": to}}
        for i, (key, to) in enumerate(zip(keys, [*keys[1:], mark], strict=True))
    ]
    return {"table_entries": rows}


def deployment(vni: int, *, mark: int = 7, size: int = 64, deliver_to: str | None = None, **keys) -> dict:
    ports = [
        {"port": 1, "endpoint": RACKS[0], "vni": vni},
        {"port": 2, "endpoint": RACKS[1], "vni": vni + 1, "deliver_to": deliver_to},
    ]
    return {
        "program": json.loads(p4.dump_program(program(size=size))),
        "entries": entries(mark),
        "ports": ports,
        "demand": [{"from": 1, "to": 2, "pps": 100, "packet_bytes": 64}],
    } | keys


def body(vni: int, **keys) -> bytes:
    return json.dumps(deployment(vni, **keys)).encode()


@dataclass
class Rig:
    cluster: RunningCluster
    client: Client
    next_vni: int = 1000

    @property
    def leader(self) -> str:
        status = self.client.cluster()
        return f"http://{status.orchestrators[status.leader]}"

    def http(self, token: str | None = None) -> httpx.Client:
        """Plain HTTP to the leader, as the operator unless another token is given."""
        headers = {"Authorization": f"Bearer {token or self.cluster.token}"}
        return httpx.Client(base_url=self.leader, headers=headers, timeout=120, trust_env=False, verify=False)

    def connect(self) -> socket.socket:
        address = httpx.URL(self.leader)
        return socket.create_connection((address.host, address.port), timeout=60)

    def vni(self) -> int:
        """Returns the first of ten unused VNIs."""
        self.next_vni += 10
        return self.next_vni

    def deploy(self, name: str, vni: int, **keys) -> api.Deployment:
        return self.client.wait_until_live(name, self.client.apply(name, body(vni, **keys)).version)

    def add_tenant(self, name: str, vni: int, **rights) -> str:
        wanted = api.TenantRequest(vnis=[api.VniRange(first=vni, last=vni + 9)], **rights)
        return self.client.put_tenant(name, wanted).token

    def send(self, vni: int, frame: bytes, count: int = 1, *, endpoint: str = RACKS[0]) -> None:
        host, port = self.client.endpoint(endpoint).vxlan.split(":")
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in range(count):
                sender.sendto(b"\x08\0\0\0" + vni.to_bytes(3) + b"\0" + frame, (host, int(port)))

    def clear(self) -> None:
        self.client.start_cluster()
        for maintenance in self.client.all_maintenance():
            self.client.undrain(maintenance.name)
        for each in self.client.deployments():
            self.client.delete(each.name)
        for tenant in self.client.tenants():
            self.client.remove_tenant(tenant.name)


@contextmanager
def running_rig(
    state: Path, store: str = "sqlite", *, fabric: Fabric = FABRIC, restart: bool = True
) -> Iterator[Rig]:
    with (
        running_cluster(fabric, state, store=store, orchestrators=2, restart=restart) as cluster,
        Client.from_state(state) as client,
    ):
        yield Rig(cluster, client)
