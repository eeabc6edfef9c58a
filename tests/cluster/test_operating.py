"""The procedures of docs/operating, judged by whether a tenant's packets get through."""

import json
import os
import signal
import socket
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tasuki import p4
from tasuki.client import Client
from tasuki.cluster import Role, running_cluster, running_machine
from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.layout import drafting
from tasuki.cluster.layout.machines import Authority
from tasuki.cluster.layout.ports import LOOPBACK, PortClaims
from tasuki.errors import UnavailableError
from tasuki.wire.process_probe import ProcessState, ProcessStates
from tasuki.workload import clos
from tests.cluster.test_up import tasuki
from tests.control.domain.rig import program
from tests.support.waiting import eventually

ONE_POD, TWO_PODS = (clos(pods=pods, racks=1, planes=1, spines=1) for pods in (1, 2))
MARK = 0xABCDEF

pytestmark = pytest.mark.timeout(240)


class Tenant:
    """Its program marks each packet on the way from one endpoint to another."""

    def __init__(self, name, vni, source, target):
        self.name, self.vni, self.source, self.target = name, vni, source, target
        self.host = socket.socket(type=socket.SOCK_DGRAM)
        self.host.bind((LOOPBACK, 0))

    def close(self):
        self.host.close()

    def deploy(self, cluster):
        row = {
            "table": "marks",
            "match": {"kind": 0x800},
            "action_name": "stamp",
            "action_params": {"mark": MARK},
        }
        deliver_to = "{}:{}".format(*self.host.getsockname())
        request = {
            "program": json.loads(p4.dump_program(program())),
            "entries": {"table_entries": [row]},
            "ports": [
                {"port": 1, "endpoint": self.source, "vni": self.vni},
                {"port": 2, "endpoint": self.target, "vni": self.vni + 1, "deliver_to": deliver_to},
            ],
            "demand": [{"from": 1, "to": 2, "pps": 100, "packet_bytes": 64}],
        }
        authority = cluster.state.read_info().authority
        with Client(cluster.api, cluster.token, authority=authority, patience_s=120) as client:
            client.wait_until_live(self.name, client.apply(self.name, json.dumps(request).encode()).version)

    def gets_through(self, cluster, timeout_s=30):
        vxlan = cluster.directory().nodes[self.source].vxlan
        header = b"\x08\0\0\0" + self.vni.to_bytes(3) + b"\0"
        self.host.sendto(header + bytes(12) + b"\x08\x00" + bytes(50), (vxlan.host, vxlan.port))
        self.host.settimeout(timeout_s)
        try:
            return int.from_bytes(self.host.recv(2048)[14:20]) == MARK
        except TimeoutError:
            return False


def test_a_backup_brings_a_deployment_to_life_in_a_fresh_cluster(tmp_path):
    with closing(Tenant("kept", 100, "pod0-rack0", "pod0-rack0")) as tenant:
        with running_cluster(ONE_POD, tmp_path / "lost") as cluster:
            tenant.deploy(cluster)
            assert tasuki("store", "backup", tmp_path / "file", "--state", tmp_path / "lost").returncode == 0
        with running_cluster(ONE_POD, tmp_path / "fresh") as cluster:
            restored = tasuki("store", "restore", tmp_path / "file", "--state", tmp_path / "fresh", "--yes")
            assert restored.returncode == 0
            while not tenant.gets_through(cluster, timeout_s=0.2):
                pass


def is_listening(url: str) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((urlsplit(url).hostname, urlsplit(url).port)) == 0


@pytest.fixture
def cluster_file(tmp_path):
    """Each machine is called at an address of its own, but calls from 127.0.0.1. Machine c has no nodes."""
    if find_etcd() is None:
        pytest.skip("etcd is not installed: run `make etcd`")
    authority = Authority()
    machines = {name: authority.certify(name, f"127.0.0.{n}") for n, name in enumerate("abc", 2)}
    with closing(PortClaims()) as ports:
        blueprint = drafting.blank(machines, "etcd", authority=authority.pem)
        blueprint = drafting.with_control(blueprint, TWO_PODS, ["b", "c"], ports.take, orchestrators=2)
        drafting.with_nodes(blueprint, TWO_PODS, ["a", "b"], ports.take).write(tmp_path / "file")
        yield tmp_path / "file"


def start_machines(stack: ExitStack, file: Path) -> list:
    return [stack.enter_context(running_machine(file, name, file.parent / name)) for name in "abc"]


def test_several_machines_run_one_cluster_over_tls(cluster_file):
    with ExitStack() as stack:
        a, b, _ = start_machines(stack, cluster_file)
        assert ("pod0-rack0" in a.processes()) != ("pod1-rack0" in a.processes())
        tenant = stack.enter_context(closing(Tenant("across", 100, "pod0-rack0", "pod1-rack0")))
        tenant.deploy(b)
        assert tenant.gets_through(a)
        with Client.from_state(a.state.path) as trusting, Client(a.api, a.token, patience_s=0) as wary:
            assert trusting.deployment("across").state == "live"
            eventually(lambda: all(map(is_listening, a.api)))  # The one that does not lead may be late.
            with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
                wary.deployments()
        with closing(ProcessStates(a.directory())) as process_states:
            name, switch = b.processes(Role.SWITCH).popitem()
            os.kill(switch.pid, signal.SIGSTOP)
            eventually(lambda: process_states.of(name) is ProcessState.STOPPED)
