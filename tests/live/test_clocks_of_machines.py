"""Each machine's monotonic clock starts at its own boot. A time namespace stands in for that."""

import itertools
import shutil
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace

import pytest

from tasuki import api
from tasuki.cluster import running_machine
from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.layout.blueprint import Blueprint
from tests.support import externs
from tests.support.cluster import FABRIC, Rig
from tests.support.p4runtime import document
from tests.support.streams import patient_client, write_cluster_file
from tests.support.waiting import eventually

A_DAY_AHEAD = ["unshare", "--map-root-user", "--time", "--monotonic", "86400"]
VNI = 100

pytestmark = pytest.mark.timeout(300)


def test_a_trace_sees_a_meter_refill_although_its_switch_has_another_clock(tmp_path):
    if not (find_etcd() and shutil.which("unshare")):
        pytest.skip("etcd or unshare is not installed")
    if subprocess.run([*A_DAY_AHEAD, "true"], check=False).returncode:
        pytest.skip("time namespaces are not allowed")
    write_cluster_file(FABRIC, file := tmp_path / "file", "ab")
    blueprint, free_ports, processes = Blueprint.read(file), itertools.count(7800), {}
    for name, process in blueprint.processes.items():
        ports = {kind: next(free_ports) for kind in process.ports}
        processes[name] = replace(process, machine="b" if process.role.is_node else "a", ports=ports)
    replace(blueprint, processes=processes).write(file)
    up = ["up", "--cluster", file, "--machine", "b", "--state", tmp_path / "b", "--stop-with-stdin"]
    with ExitStack() as stack:
        command = [*A_DAY_AHEAD, sys.executable, "-P", "-m", "tasuki", *up]
        stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
        control = stack.enter_context(running_machine(file, "a", tmp_path / "a"))
        client = stack.enter_context(patient_client(control))
        eventually(lambda: len(client.machines()) == 2)
        rates = {"cir": 1, "cburst": 1, "pir": 1, "pburst": 1}
        entries = {
            "table_entries": [externs.host(1)],
            "meter_entries": [{"meter": "ingress.cell_rates", "index": 1, "config": rates}],
        }
        body = document(VNI, entries=entries, **externs.KEYS)
        client.wait_until_live("app", client.apply("app", body).version)
        frame = externs.frame(1, cell=1)
        Rig(control, client).send(VNI, frame)
        eventually(lambda: any(each.cells for each in client.registers("app") if "cell_rates" in each.name))

        def colour() -> int:
            traced = client.trace("app", api.TraceRequest(port=1, frame=frame.hex()))
            return externs.findings_in(bytes.fromhex(traced.frame)).cell_colour

        eventually(lambda: colour() == externs.GREEN)
