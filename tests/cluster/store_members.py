"""Three etcd members under a real supervisor, with TLS, and nothing else of a cluster."""

import asyncio
from contextlib import closing, contextmanager
from dataclasses import replace

import pytest

from tasuki.cluster import Role, running_machine
from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.layout import drafting
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.layout.machines import Authority
from tasuki.cluster.layout.ports import LOOPBACK, PortClaims
from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tasuki.workload import clos

MEMBERS = ("store-0", "store-1", "store-2")


@contextmanager
def members_file(folder, homes=("here", "here", "here"), spare=()):
    """`homes` are the members' machines. The rest of the cluster is given to a machine that never starts."""
    if find_etcd() is None:
        pytest.skip("etcd is not installed: run `make etcd`")
    authority = Authority()
    machines = {name: authority.certify(name, LOOPBACK) for name in (*homes, *spare, "absent")}
    with closing(PortClaims()) as ports:
        blueprint = drafting.blank(machines, "etcd", authority=authority.pem)
        blueprint = drafting.with_control(blueprint, clos(), ["absent"], ports.take, orchestrators=1)
        members = {
            name: replace(blueprint.processes[name], machine=home)
            for name, home in zip(blueprint.names(Role.STORE), homes, strict=True)
        }
        replace(blueprint, processes={**blueprint.processes, **members}).write(folder / "members.cluster")
        yield folder / "members.cluster"


def running_members(file):
    return running_machine(file, "here", file.parent / "state", restart=False)


async def once_available(attempt):
    while True:
        try:
            return await attempt()
        except UnavailableError:
            await asyncio.sleep(0.05)


def connect(cluster, member):
    blueprint = Blueprint.read(cluster.state.blueprint_file)
    return closing(
        EtcdConnection(str(blueprint.address(member, "client")), blueprint.store_tls(cluster.state))
    )


async def read_from(cluster, member, key):
    with connect(cluster, member) as connection:
        request = messages.RangeRequest(key=f"tasuki/{key}".encode())
        reply = await once_available(lambda: connection.call("KV/Range", request, timeout_s=1))
    return reply.kvs[0].value if reply.kvs else None
