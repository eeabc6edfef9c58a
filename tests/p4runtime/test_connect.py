"""`tasuki connect`: through changes of leader, over TLS, and as docs/reference/controllers.md shows it."""

import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import grpc
import pytest
from finsy.proto import p4r

from benchmarks.p4runtime.departures import DEPARTURES
from tasuki.client import Client
from tasuki.cluster import running_cluster, running_machine
from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.layout import drafting
from tasuki.cluster.layout.machines import Authority
from tasuki.cluster.layout.ports import PortClaims
from tests.support.cluster import FABRIC, running_rig
from tests.support.p4runtime import (
    CPU_PORT,
    DELETE,
    IDS,
    INSERT,
    Controller,
    action,
    connected,
    document,
    exact,
    frame,
)
from tests.support.waiting import PATIENCE_S, eventually

ROOT = Path(__file__).parents[2]
PAGE = (ROOT / "docs/reference/controllers.md").read_text()
ENTRY = exact("hosts", 1, action("forward", 2))


@pytest.mark.parametrize(
    ("fault", "store"), [(signal.SIGKILL, "sqlite"), (signal.SIGKILL, "etcd"), (signal.SIGSTOP, "etcd")]
)
def test_a_controller_sees_only_a_delay_when_the_leader_changes(tmp_path, fault, store):
    """A write that took effect twice, or not at all, would end as ALREADY_EXISTS or NOT_FOUND.

    A leader that is paused while it holds SQLite's lock cannot be replaced, as docs/operating/store.md says.
    """
    if store == "etcd" and find_etcd() is None:
        pytest.skip("etcd is not installed: run `make etcd`")
    with running_rig(tmp_path, store) as rig, ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        rig.client.wait_until_live("switch", rig.client.apply("switch", document(rig.vni())).version)
        address = stack.enter_context(connected(tmp_path, "switch", ["--device-id", "0"]))
        primary, backup = (stack.enter_context(Controller(address, device_id=0)) for _ in range(2))
        assert (primary.bid(9).status.code, backup.bid(3).election_id.low) == (0, 9)
        statuses, is_writing = [], True

        def keep_writing():
            while is_writing:
                statuses.extend(primary.write((INSERT, ENTRY)) + primary.write((DELETE, ENTRY)))

        writing = pool.submit(keep_writing)
        try:
            for _ in range(2):
                leader, written = rig.client.cluster().leader, len(statuses)
                eventually(lambda written=written: len(statuses) > written + 10)
                rig.cluster.signal(fault, leader)
                written = len(statuses)
                assert backup.write((INSERT, ENTRY)) == ["PERMISSION_DENIED"]
                eventually(lambda written=written: len(statuses) > written + 10)
                if fault == signal.SIGSTOP:
                    rig.cluster.signal(signal.SIGCONT, leader)
        finally:
            is_writing = False
        writing.result()
        assert set(statuses) == {"OK"}
        assert primary.read(p4r.TableEntry(table_id=IDS["hosts"])) == []
        primary.send(
            packet={"payload": frame(5), "metadata": [{"metadata_id": 1, "value": bytes([CPU_PORT])}]}
        )
        assert primary.receive().packet.payload == frame(5)


def test_a_controller_is_served_over_tls_at_the_address_of_the_api(tmp_path):
    authority = Authority()
    with ExitStack() as stack:
        ports = stack.enter_context(closing(PortClaims()))
        blueprint = drafting.blank(
            {"a": authority.certify("a", "127.0.0.1")}, "sqlite", authority=authority.pem
        )
        blueprint = drafting.with_control(blueprint, FABRIC, ["a"], ports.take, orchestrators=2)
        drafting.with_nodes(blueprint, FABRIC, ["a"], ports.take).write(tmp_path / "file")
        cluster = stack.enter_context(running_machine(tmp_path / "file", "a", tmp_path / "a"))
        trusted = cluster.state.read_info().authority
        client = stack.enter_context(Client(cluster.api, cluster.token, authority=trusted, patience_s=120))
        client.apply("switch", document(100))

        controller = stack.enter_context(Controller(stack.enter_context(connected(tmp_path / "a", "switch"))))
        controller.bid(1)
        assert controller.write((INSERT, ENTRY)) == ["OK"]
        metadata = [("authorization", f"Bearer {cluster.token}"), ("tasuki-deployment", "switch")]
        credentials = grpc.ssl_channel_credentials(authority.pem.encode())
        for url in cluster.api:
            with Controller(
                url.removeprefix("https://"), metadata=metadata, credentials=credentials
            ) as direct:
                direct.options["wait_for_ready"] = True
                assert direct.read(ENTRY) == [ENTRY]


def test_the_pages_examples_run_as_written(tmp_path):
    (commands,), (script,) = (
        re.findall(rf"```{kind}\n(.*?)```", PAGE, re.DOTALL) for kind in ("sh", "python")
    )
    with ExitStack() as stack:
        # Only the port numbers differ, since others on this machine may be using those of the page.
        hosts = {port: stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for port in (1, 2, 3)}
        shutil.copytree(ROOT / "examples" / "controller", tmp_path / "examples" / "controller")
        deployment = tmp_path / "examples" / "controller" / "deployment.yaml"
        for port, host in hosts.items():
            host.bind(("127.0.0.1", 0))
            host.settimeout(PATIENCE_S)
            deployment.write_text(
                deployment.read_text().replace(f':940{port}"', f':{host.getsockname()[1]}"')
            )
        listen = stack.enter_context(closing(PortClaims())).take()
        cluster = stack.enter_context(running_cluster(ROOT / "examples" / "fabric.json", tmp_path / "run"))

        def start(command):
            program, *arguments = shlex.split(command.replace("9559", str(listen)))
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
            process = subprocess.Popen(
                [Path(sys.executable).with_name(program), *arguments], cwd=tmp_path, **pipes
            )
            stack.enter_context(process)
            stack.callback(process.terminate)
            return process

        def send(port, source, destination):
            vxlan = cluster.directory().nodes[f"pod{port - 1}-rack0"].vxlan
            sent = bytes([2, 0, 0, 0, 0, destination, 2, 0, 0, 0, 0, source]) + bytes(52)
            hosts[port].sendto(
                b"\x08\0\0\0" + (400 + port).to_bytes(3) + b"\0" + sent, (vxlan.host, vxlan.port)
            )
            return sent

        apply, connect, control = commands.splitlines()
        assert start(apply).wait() == 0
        assert "is device 1" in start(connect).stdout.readline()
        said = (line for line in start(control).stdout if " INFO " not in line)
        assert next(said) == "ready\n"
        flooded = send(1, source=0xA, destination=0xB)
        assert next(said) == "02:00:00:00:00:0a is at port 1\n"
        assert [hosts[port].recv(2048)[8:] for port in (2, 3)] == [flooded, flooded]
        reply = send(2, source=0xB, destination=0xA)
        assert hosts[1].recv(2048)[8:] == reply
        printed = subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True)
        assert printed.stdout == "02:00:00:00:00:0a 1\n", printed.stderr


def test_the_page_lists_each_departure_that_the_differential_check_allows():
    for departure in DEPARTURES:
        assert departure.name.lower().replace("`", "") in PAGE.lower().replace("`", "")
