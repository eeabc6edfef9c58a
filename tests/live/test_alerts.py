"""A failed part of each kind shows everywhere, and a real Prometheus raises its alert over TLS."""

import shutil
import subprocess
from contextlib import ExitStack, closing

import httpx
import pytest

from tasuki.client import Client
from tasuki.cluster import running_machine
from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.layout import drafting
from tasuki.cluster.layout.machines import Authority
from tasuki.cluster.layout.ports import LOOPBACK, PortClaims
from tests.cluster.test_up import tasuki
from tests.support.cluster import FABRIC, RACKS, body
from tests.support.waiting import eventually

pytestmark = pytest.mark.skipif(
    not (shutil.which("prometheus") and find_etcd()), reason="needs Prometheus and etcd"
)


def start_cluster(stack, ports, folder):
    authority = Authority()
    blueprint = drafting.blank({"a": authority.certify("a", LOOPBACK)}, "etcd", authority=authority.pem)
    blueprint = drafting.with_control(blueprint, FABRIC, ["a"], ports.take, orchestrators=2)
    drafting.with_nodes(blueprint, FABRIC, ["a"], ports.take).write(folder / "file")
    return stack.enter_context(running_machine(folder / "file", "a", folder / "state"))


def start_prometheus(stack, address, folder):
    assert tasuki("prometheus", folder / "monitoring", "--state", folder / "state").returncode == 0
    options = [f"--config.file={folder}/monitoring/prometheus.yml", f"--storage.tsdb.path={folder}/data"]
    command = ["prometheus", *options, f"--web.listen-address={address}"]
    stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate)


def firing(address):
    try:
        alerts = httpx.get(f"http://{address}/api/v1/alerts", trust_env=False).raise_for_status().json()
    except httpx.HTTPError:
        return set()
    labels = (alert["labels"] for alert in alerts["data"]["alerts"] if alert["state"] == "firing")
    return {(each["alertname"], each.get("name")) for each in labels}


def test_every_failed_part_shows_in_status_events_and_alerts(tmp_path):
    with ExitStack() as stack:
        ports = stack.enter_context(closing(PortClaims()))
        cluster = start_cluster(stack, ports, tmp_path)
        client = stack.enter_context(Client.from_state(tmp_path / "state"))
        start_prometheus(stack, address := f"{LOOPBACK}:{ports.take()}", tmp_path)
        mbps = 1.9 * max(FABRIC.capacity_mbps.values())
        demand = [{"from": 1, "to": 2, "pps": mbps * 125, "packet_bytes": 996}]
        client.wait_until_live("app", client.apply("app", body(100, demand=demand)).version)

        (standby,) = client.cluster().orchestrators.keys() - {client.cluster().leader}
        expected = {
            ("TasukiStoreMemberIsDown", "store-1"),
            ("TasukiOrchestratorIsDown", standby),
            ("TasukiControllerIsDown", "controller-0"),
            ("TasukiSwitchIsDown", "pod0-leaf5"),
            ("TasukiEndpointIsDown", RACKS[2]),
        }
        names = [name for _, name in expected]
        for name in names:
            cluster.stop(name)
        eventually(lambda: firing(address) >= {*expected, ("TasukiLinkIsFull", None)})
        status = tasuki("status", "--state", tmp_path / "state").stdout
        events = " ".join(event.message for event in client.events() if event.kind == "failed")
        assert [name for name in names if name not in status or name not in events] == []

        for name in names:
            cluster.start(name)
        eventually(lambda: not client.cluster().failures)
        eventually(lambda: any(event.kind == "recovered" for event in client.events()))
