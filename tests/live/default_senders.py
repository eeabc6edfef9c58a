"""Sends to an endpoint off loopback from several addresses, and prints those whose packets were delivered.

It adds addresses to the loopback interface, so it must run in a network namespace of its own.
"""

import json
import socket
import subprocess
import tempfile
from pathlib import Path

from tasuki import api
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.errors import ConflictError
from tasuki.net.addresses import host_and_port
from tests.support import cluster
from tests.support.hosts import FABRIC_IP, UP_OPTIONS, prepare_machine
from tests.support.network import datagram
from tests.support.waiting import PATIENCE_S

OWN_HOST, OTHER_HOST, STRANGER = "198.18.0.11", "198.18.0.12", "198.19.0.1"
SOURCES = STRANGER, OTHER_HOST, FABRIC_IP, OWN_HOST
TENANTS_VNI, OPERATORS_VNI, SECOND_TENANTS_VNI = 10, 20, 30


def delivered_sources(client: Client, name: str, vni: int, last: str = OWN_HOST) -> list[str]:
    """All packets are of one flow, so none can follow the one that is sent `last`."""
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind((OWN_HOST, 0))
        receiver.settimeout(PATIENCE_S)
        request = cluster.deployment(vni, deliver_to="{}:{}".format(*receiver.getsockname()))
        client.wait_until_live(name, client.apply(name, json.dumps(request).encode()).version)
        endpoint = host_and_port(client.endpoint(request["ports"][0]["endpoint"]).vxlan)
        for source in sorted(SOURCES, key=last.__eq__):
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.bind((source, 0))
                sender.sendto(datagram(vni, bytes(200) + socket.inet_aton(source)), endpoint)
        return [*iter(lambda: socket.inet_ntoa(receiver.recv(2048)[-4:]), last), last]


def as_tenants_are_added(operator: Client) -> dict[str, object]:
    def add(name: str, vni: int) -> api.NewTenant:
        return operator.put_tenant(name, api.TenantRequest(vnis=[api.VniRange(first=vni, last=vni + 9)]))

    add("acme", TENANTS_VNI)
    vnis = {"acme.app": TENANTS_VNI, "app": OPERATORS_VNI}
    seen: dict[str, object] = {name: delivered_sources(operator, name, vni) for name, vni in vnis.items()}
    operator.delete("app")
    try:
        add("beta", SECOND_TENANTS_VNI)
    except ConflictError as error:
        seen["refusal"] = str(error)
    operator.change_tenant("acme", api.TenantRequest(senders=[f"{OWN_HOST}/32"]))
    seen["warnings"] = add("beta", SECOND_TENANTS_VNI).warnings
    seen["beta.app"] = delivered_sources(operator, "beta.app", SECOND_TENANTS_VNI, last=FABRIC_IP)
    seen["acme.app beside beta"] = delivered_sources(operator, "acme.app", TENANTS_VNI)
    return seen


if __name__ == "__main__":
    prepare_machine()
    for address in (OWN_HOST, OTHER_HOST, STRANGER):
        subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
    with (
        tempfile.TemporaryDirectory() as state,
        running_cluster(cluster.FABRIC, Path(state), options=UP_OPTIONS),
        Client.from_state(Path(state)) as operator,
    ):
        print(json.dumps(as_tenants_are_added(operator)))
