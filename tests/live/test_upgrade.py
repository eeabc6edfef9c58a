"""One version of Tasuki replaces another under traffic. The new one is a copy with other numbers in it."""

import os
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

import tasuki
from tasuki import api
from tasuki.cluster import running_cluster
from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.state import Role
from tasuki.software import PROTOCOL, SCHEMA
from tests.live.test_fabric_changes import pods
from tests.support.fabrics import without
from tests.support.streams import Stream, patient_client, running_machines
from tests.support.waiting import eventually

pytestmark = pytest.mark.timeout(400)

needs_etcd = pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")


class Version:
    """Another installed Tasuki. If its `schema` is a later one, it has a migration more."""

    def __init__(self, folder: Path, version: str, *, protocols=(PROTOCOL, PROTOCOL), schema=SCHEMA) -> None:
        self.folder = folder / version
        package = shutil.copytree(Path(tasuki.__file__).parent, self.folder / "tasuki")
        numbers = {"OLDEST_PROTOCOL": protocols[0], "PROTOCOL": protocols[1], "SCHEMA": schema}
        _assign(package / "__init__.py", {"__version__": version})
        _assign(package / "software.py", numbers)
        with (package / "control" / "persistence" / "schema.py").open("a") as file:
            file.write(f"_MIGRATIONS += ([],) * {schema - SCHEMA}\n")

    def start(self, *arguments) -> subprocess.Popen:
        command = [sys.executable, "-P", "-m", "tasuki", *map(str, arguments)]
        environment = os.environ | {"PYTHONPATH": str(self.folder)}
        return subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def run(self, *arguments) -> tuple[int, str]:
        with self.start(*arguments) as process:
            printed = process.communicate()[0]
        return process.returncode, printed

    def runs(self, pid: int) -> bool:
        return f"PYTHONPATH={self.folder}" in Path(f"/proc/{pid}/environ").read_text().split("\0")


def _assign(file: Path, values: dict) -> None:
    for name, value in values.items():
        file.write_text(re.sub(rf"^{name} = .*", f"{name} = {value!r}", file.read_text(), flags=re.MULTILINE))


def expect_registers_whole(client, stream: Stream) -> None:
    """A packet that was lost after it had been counted leaves a gap. A register that lost a write repeats."""
    stream.stop_sending()
    counts = sorted(stream.counts.values())
    assert len(set(counts)) == len(counts)
    assert client.deployment(stream.name).register_losses == 0


@needs_etcd
def test_machines_take_turns_and_no_packet_is_lost(tmp_path):
    new = Version(tmp_path, "99.0", protocols=(PROTOCOL, PROTOCOL + 1), schema=SCHEMA + 1)
    with running_machines(pods(3), tmp_path) as (machines, client), ExitStack() as stack:
        racks = [f"pod{pod}-rack0" for pod in range(3)]
        streams = []
        for number, copies in enumerate((2, 2, 1)):
            ends = racks[number], racks[number - 1]
            streams.append(
                stack.enter_context(
                    closing(Stream(client, f"s{number}", 10 * number + 10, ends, copies=copies))
                )
            )

        upgraded = set()
        for name, machine in machines.items():
            assert new.run("upgrade", "--state", machine.state.path)[0] == 0
            upgraded.add(name)
            assert all(process.running and new.runs(process.pid) for process in machine.processes().values())
            versions = {each.name: each.version for each in client.machines()}
            assert versions == {each: "99.0" if each in upgraded else tasuki.__version__ for each in machines}

        for stream in streams:
            stream.expect_nothing_lost()
        assert [event.kind for event in client.events(audited=True)].count("upgraded") == len(machines)


def test_one_machine_is_upgraded_and_goes_back_with_no_loss(tmp_path):
    state, new, old = tmp_path / "run", Version(tmp_path, "99.0"), Version(tmp_path, "98.0")
    with (
        running_cluster(pods(2), state) as cluster,
        patient_client(cluster) as client,
        closing(Stream(client, "across", 10, ("pod0-rack0", "pod1-rack0"))) as stream,
    ):
        cluster.stop("controller-1")
        assert new.run("upgrade", "--state", state)[0] == 0
        assert [name for name, each in cluster.processes().items() if not each.running] == ["controller-1"]
        assert new.runs(cluster.processes()["pod0-leaf0"].pid)

        assert old.run("upgrade", "--state", state)[0] == 0
        assert old.runs(cluster.processes()["pod0-leaf0"].pid)
        stream.expect_nothing_lost()


@pytest.mark.parametrize("only", [["pod0"], ["pod1"], ["pod0", "pod1"]], ids=["sending", "receiving", "both"])
def test_a_racks_only_switch_restarts_once_the_operator_allows_drops_and_its_registers_move_first(
    tmp_path, only
):
    state, new = tmp_path / "run", Version(tmp_path, "99.0")
    leaves = [f"{pod}-leaf0" for pod in only]
    with (
        running_cluster(without(pods(2), *(f"{pod}-leaf1" for pod in only)), state) as cluster,
        patient_client(cluster) as client,
        closing(Stream(client, "across", 10, ("pod0-rack0", "pod1-rack0"))) as stream,
    ):
        code, printed = new.run("upgrade", "--state", state)
        assert (code, any(leaf in printed for leaf in leaves)) == (3, True)
        assert client.deployment("across").drops == {}

        client.drain("leave", api.MaintenanceRequest(switches=leaves, allow_drops=True))
        eventually(lambda: not client.cluster().upgrading)
        assert all(new.runs(process.pid) for process in cluster.processes().values())
        client.undrain("leave")
        eventually(lambda: client.all_maintenance() == [] and not client.deployment("across").stranded)
        expect_registers_whole(client, stream)
        eventually(lambda: client.deployment("across").drops == {"no_path": len(stream.lost_s())})


@needs_etcd
def test_a_version_that_cannot_work_with_its_peers_says_so_and_changes_nothing(tmp_path):
    alien = Version(tmp_path, "99.0", protocols=(PROTOCOL + 1, PROTOCOL + 1))
    with running_machines(pods(1), tmp_path) as (machines, client):
        before = machines["c"].processes()
        code, printed = alien.run("upgrade", "--state", tmp_path / "c")
        assert (code, "Go by way of a version that speaks both" in printed) == (1, True)
        assert "make a planned stop" in printed
        code, printed = alien.run(
            "up", "--cluster", tmp_path / "file", "--machine", "c", "--state", tmp_path / "d"
        )
        assert (code, "Go by way of a version that speaks both" in printed) == (1, True)
        assert machines["c"].processes() == before
        assert {each.version for each in client.machines()} == {tasuki.__version__}


def test_a_version_that_runs_only_in_the_operators_environment_is_refused_and_ends_nothing(
    tmp_path, monkeypatch
):
    new = Version(tmp_path, "99.0")
    with (new.folder / "tasuki" / "cluster" / "service.py").open("a") as file:
        file.write('os.environ["ONLY_THE_OPERATOR_HAS_IT"]\n')
    with running_cluster(pods(1), tmp_path / "run") as cluster:
        before = cluster.processes()
        monkeypatch.setenv("ONLY_THE_OPERATOR_HAS_IT", "")
        code, printed = new.run("upgrade", "--no-wait", "--state", tmp_path / "run")
        assert (code, "nothing has changed" in printed, "ONLY_THE_OPERATOR" in printed) == (1, True, True)
        assert cluster.processes() == before
        cluster.stop("controller-0")  # The supervisor still answers.


def test_a_version_that_cannot_read_the_store_says_so_and_stops(tmp_path):
    state, new, old = (
        tmp_path / "run",
        Version(tmp_path, "99.0", schema=SCHEMA + 1),
        Version(tmp_path, "98.0"),
    )
    with running_cluster(pods(1), state) as cluster:
        assert new.run("upgrade", "--state", state)[0] == 0
        before = cluster.processes()
        code, printed = old.run("upgrade", "--state", state)
        assert (code, f"The store has schema {SCHEMA + 1}" in printed) == (1, True)
        assert cluster.processes() == before
    code, printed = old.run("up", state / "fabric.json", "--state", state)
    assert (code, f"The store has schema {SCHEMA + 1}" in printed) == (1, True)


def test_an_upgrade_goes_no_further_than_the_first_orchestrator_that_does_not_come_back(tmp_path):
    state, new, cure = tmp_path / "run", Version(tmp_path, "99.0"), tmp_path / "cure"
    with (new.folder / "tasuki" / "control" / "orchestrator.py").open("a") as file:
        file.write(f"if not __import__('os').path.exists({str(cure)!r}):\n    del _run\n")
    with running_cluster(pods(1), state, orchestrators=2) as cluster, patient_client(cluster) as client:
        before = cluster.processes(Role.ORCHESTRATOR)
        assert new.run("upgrade", "--no-wait", "--state", state)[0] == 0
        eventually(lambda: cluster.processes(Role.ORCHESTRATOR) != before)
        [broken] = [name for name, now in cluster.processes(Role.ORCHESTRATOR).items() if now != before[name]]
        eventually(lambda: cluster.state.log_file(broken).read_text().count("NameError") >= 3)
        assert client.machines()[0].waiting_for == "orchestrator-0, orchestrator-1 to restart"
        assert sum(now == before[name] for name, now in cluster.processes(Role.ORCHESTRATOR).items()) == 1
        cure.touch()
        eventually(lambda: client.machines()[0].waiting_for is None)
