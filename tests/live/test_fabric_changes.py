"""The fabric changes under traffic, on one machine and on several, and no packet or register is lost."""

import os
import signal
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path

import pytest

from tasuki import api
from tasuki.cluster import Role, running_cluster, running_machine
from tasuki.cluster.etcd import find_etcd
from tasuki.fabric import Fabric, dump_fabric, load_fabric
from tasuki.workload import RMT, clos
from tests.cluster.test_up import is_alive, tasuki
from tests.support.cluster import Rig
from tests.support.fabrics import without
from tests.support.programs import samples
from tests.support.streams import Stream, patient_client, running_machines, write_cluster_file
from tests.support.waiting import eventually

MODEL = replace(RMT, stages=5, reprogram_ms=20)
NODES = Role.SWITCH, Role.ENDPOINT

pytestmark = pytest.mark.timeout(400)


def pods(count: int, **changes) -> Fabric:
    return clos(**{"pods": count, "racks": 1, "planes": 2, "spines": 2, "model": MODEL} | changes)


def run(command: str, fabric: Fabric, state, *options):
    (file := state.parent / "wanted.json").write_bytes(dump_fabric(fabric))
    return tasuki("fabric", command, file, "--state", state, *options)


def parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[1])


def apply(client, fabric: Fabric) -> None:
    client.apply_fabric(dump_fabric(fabric))
    assert client.wait_for_fabric().state == "done"
    assert load_fabric(client.fabric().model_dump_json().encode()) == fabric


def test_every_kind_of_change_on_one_machine_loses_nothing_and_outlasts_a_restart(tmp_path):
    state, first = tmp_path / "run", pods(2)
    with running_cluster(first, state) as cluster, patient_client(cluster) as client, ExitStack() as stack:
        across = stack.enter_context(closing(Stream(client, "across", 10, ("pod0-rack0", "pod1-rack0"))))
        nodes = cluster.processes(*NODES)

        planned = run("plan", pods(3), state)
        assert (planned.returncode, "+ racks: pod2-rack0" in planned.stdout) == (0, True)
        assert cluster.processes(*NODES) == nodes
        assert run("apply", pods(3), state).returncode == 0
        assert nodes.items() < cluster.processes(*NODES).items()
        added = stack.enter_context(closing(Stream(client, "added", 20, ("pod2-rack0", "pod0-rack0"))))

        wanted = pods(3, mbps=100, model=replace(MODEL, stages=6), metadata_budget_bytes=30)
        wanted = replace(without(wanted, "plane0-spine0", "plane1-spine1"), mtu_bytes=9000)
        apply(client, wanted)
        assert cluster.processes(*NODES).keys() == wanted.neighbours.keys()
        assert {each.resources["stages"].limit for each in client.switches()} == {6}
        assert cluster.processes()["pod0-leaf0"].pid != nodes["pod0-leaf0"].pid
        added.expect_nothing_lost()

        Rig(cluster, client).send(20, samples.frame(a=1, rest=bytes(8000)), endpoint="pod2-rack0")
        eventually(lambda: client.deployment("added").delivered > len(added.sent_s))
        client.delete("added")
        apply(client, pods(2, spines=3))
        apply(client, last := without(pods(2, spines=3), client.registers("across")[0].owner))
        across.expect_nothing_lost()
        audit = [event.kind for event in client.events(audited=True) if event.kind.startswith("fabric")]
        assert audit == ["fabric_requested", "fabric_changed"] * 4

    with running_cluster(first, state) as cluster, patient_client(cluster) as client:
        assert cluster.processes(*NODES).keys() == last.neighbours.keys()
        assert client.plan_fabric(dump_fabric(last)).is_unchanged


def test_a_change_that_would_break_a_deployment_is_refused_and_a_link_can_be_drained(tmp_path):
    state, fabric = tmp_path / "run", pods(2, spines=1)
    with (
        running_cluster(fabric, state) as cluster,
        patient_client(cluster) as client,
        closing(Stream(client, "across", 10, ("pod0-rack0", "pod1-rack0"))) as across,
    ):
        before = cluster.processes(), client.events(audited=True), client.fabric()
        for words, broken in {
            "pod1-rack0, which the new fabric lacks": without(fabric, "pod1-rack0"),
            "budget is 1": replace(fabric, metadata_budget_bytes=1),
            "new MTU is 64": replace(fabric, mtu_bytes=64),
            "no_path": without(fabric, "plane0-spine0", "plane1-spine0"),
            "link_capacity": pods(2, spines=1, mbps=0.001),
            "stages": pods(2, spines=1, model=replace(MODEL, stages=0)),
        }.items():
            refused = run("apply", broken, state)
            assert (refused.returncode, words in refused.stdout) == (3, True), refused
        links = [api.LinkEnds(a=f"plane{n}-spine0", b=f"pod0-agg{n}") for n in (0, 1)]
        with pytest.raises(api.RefusedError, match="cannot be drained"):
            client.drain("both", api.MaintenanceRequest(links=links))
        assert (cluster.processes(), client.events(audited=True), client.fabric()) == before

        for link in links:
            drained = tasuki("drain", "--link", f"{link.a},{link.b}", "--name", "optics", "--state", state)
            assert (drained.returncode, "May be unplugged" in drained.stdout) == (0, True), drained
            assert not client.capture(api.CaptureRequest(node=link.a, neighbour=link.b, duration_s=0.3))
        client.undrain("optics")
        across.expect_nothing_lost()


def test_a_change_is_finished_after_its_whole_machine_has_crashed(tmp_path):
    first, wanted = pods(2), without(pods(3, model=replace(MODEL, stages=6)), "plane0-spine0")
    with running_cluster(first, tmp_path) as cluster, patient_client(cluster) as client:
        Stream(client, "across", 10, ("pod0-rack0", "pod1-rack0")).close()
        cluster.signal(signal.SIGSTOP, "pod0-leaf0")  # It keeps the change from ending.
        client.apply_fabric(dump_fabric(wanted))
        eventually(lambda: client.fabric_change().state != "starting")
        pids = [process.pid for process in cluster.processes().values()]
        os.kill(parent_of(parent_of(pids[0])), signal.SIGKILL)
        eventually(lambda: not any(map(is_alive, pids)))
    with running_cluster(first, tmp_path) as cluster, patient_client(cluster) as client:
        assert client.wait_for_fabric().state == "done"
        assert cluster.processes(*NODES).keys() == wanted.neighbours.keys()
        with closing(Stream(client, "added", 20, ("pod2-rack0", "pod0-rack0"))) as added:
            added.expect_nothing_lost()
        assert client.deployment("across").state == "live"


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
def test_a_change_on_several_machines_survives_the_death_of_each_leader(tmp_path):
    wanted = without(pods(3, spines=3, model=replace(MODEL, stages=6)), "plane0-spine0", "plane0-spine1")
    with running_machines(pods(2), tmp_path) as (machines, client), ExitStack() as stack:
        across = stack.enter_context(closing(Stream(client, "across", 10, ("pod0-rack0", "pod1-rack0"))))
        client.apply_fabric(dump_fabric(wanted))
        steps = set()
        while (step := client.fabric_change().state) != "done":
            if step not in steps:
                steps.add(step)
                leader = client.cluster().leader
                next(each for each in machines.values() if leader in each.processes()).signal(
                    signal.SIGKILL, leader
                )
        assert "starting" in steps
        assert {name for each in machines.values() for name in each.processes(*NODES)} == {*wanted.neighbours}
        added = stack.enter_context(closing(Stream(client, "added", 20, ("pod2-rack0", "pod1-rack0"))))
        added.expect_nothing_lost()
        across.expect_nothing_lost()


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
def test_an_empty_machine_with_the_first_cluster_file_catches_up(tmp_path):
    write_cluster_file(pods(1), file := tmp_path / "file")
    wanted = replace(without(pods(3, model=replace(MODEL, stages=6)), "plane1-spine0"), mtu_bytes=9000)
    with (
        running_machine(file, "a", tmp_path / "a") as a,
        running_machine(file, "b", tmp_path / "b"),
        patient_client(a) as client,
    ):
        with running_machine(file, "c", tmp_path / "c") as c:
            apply(client, wanted)
            share = c.processes().keys()
        with running_machine(file, "c", tmp_path / "empty") as c:
            eventually(lambda: c.processes().keys() == share)
            eventually(lambda: client.cluster().switches["in_service"] == len(wanted.switches))
            eventually(lambda: not any(each.waiting_for for each in client.machines()))
            with closing(Stream(client, "across", 10, ("pod1-rack0", "pod2-rack0"))) as across:
                across.expect_nothing_lost()
