"""`tasuki up` and `tasuki node`, as scripts rely on them."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from tasuki.cluster import Role, RunningCluster, StateFolder, running_cluster
from tasuki.control import recovery
from tasuki.fabric import dump_fabric
from tasuki.store import read_backup
from tasuki.workload import clos
from tests.support.waiting import eventually

FABRIC = clos(pods=1, racks=1, planes=1, spines=1)
SWITCH = next(iter(FABRIC.switches))
TASUKI = (sys.executable, "-m", "tasuki")

pytestmark = pytest.mark.timeout(180)


def tasuki(*arguments):
    return subprocess.run([*TASUKI, *map(str, arguments)], capture_output=True, text=True)


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def descendants(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for listed in lists for child in listed.read_text().split()]
    return children + [descendant for child in children for descendant in descendants(child)]


def test_a_dead_process_is_restarted_and_a_stopped_one_is_not(tmp_path):
    with running_cluster(FABRIC, tmp_path / ("long" * 30)) as cluster:
        before = cluster.processes()
        assert {process.role for process in before.values()} == set(Role) - {Role.STORE}
        cluster.stop("controller-0")
        cluster.signal(signal.SIGKILL, SWITCH)
        eventually(lambda: cluster.processes()[SWITCH].pid != before[SWITCH].pid)
        assert [name for name, process in cluster.processes().items() if not process.running] == [
            "controller-0"
        ]


def test_without_restarts_a_process_waits_for_node_start_and_an_old_folder_resumes(tmp_path):
    with running_cluster(FABRIC, tmp_path, restart=False) as cluster:
        token, directory, first = cluster.token, cluster.directory(), cluster.processes()[SWITCH].pid
        assert "already running" in tasuki("up", tmp_path / "fabric.json", "--state", tmp_path).stderr
        cluster.signal(signal.SIGKILL, SWITCH)
        misspelt = tasuki("node", "start", f"{SWITCH}x", "--state", tmp_path)
        assert (misspelt.returncode, f"Did you mean {SWITCH}?" in misspelt.stderr) == (1, True)
        assert cluster.processes()[SWITCH].pid == first
        assert tasuki("node", "start", SWITCH, "--state", tmp_path, "--wipe").returncode == 0
        assert is_alive(cluster.processes()[SWITCH].pid)
    assert not cluster.state.info_file.exists()
    with running_cluster(FABRIC, tmp_path) as cluster:
        assert (cluster.token, cluster.directory()) == (token, directory)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_the_supervisor_even_if_paused(tmp_path, number):
    (tmp_path / "fabric.json").write_bytes(dump_fabric(FABRIC))
    with subprocess.Popen([*TASUKI, "up", tmp_path / "fabric.json", "--state", tmp_path]) as supervisor:
        try:
            eventually(lambda: (tmp_path / "cluster.json").exists() or supervisor.poll() is not None)
            pids = descendants(supervisor.pid)
            RunningCluster(tmp_path).signal(signal.SIGSTOP, SWITCH, "orchestrator-0")
        finally:
            os.kill(supervisor.pid, number)
    # A planned stop wakes its only leader, and so can save all.
    assert supervisor.returncode == (0 if number == signal.SIGINT else -number)
    eventually(lambda: not any(map(is_alive, pids)))


def test_two_signals_at_once_make_one_planned_stop(tmp_path):
    (tmp_path / "fabric.json").write_bytes(dump_fabric(FABRIC))
    with subprocess.Popen([*TASUKI, "up", tmp_path / "fabric.json", "--state", tmp_path]) as supervisor:
        try:
            eventually(lambda: (tmp_path / "cluster.json").exists() or supervisor.poll() is not None)
        finally:
            for number in (signal.SIGSTOP, signal.SIGINT, signal.SIGTERM, signal.SIGCONT):
                os.kill(supervisor.pid, number)
    assert supervisor.returncode == 0
    tasuki("store", "backup", tmp_path / "backup", "--state", tmp_path).check_returncode()
    assert recovery.state_of(read_backup(tmp_path / "backup")).stop


def test_a_folder_is_taken_only_once_the_last_supervisors_processes_have_ended(tmp_path, monkeypatch):
    """The fork server ends them when its input closes, which this puts off until the folder is awaited."""
    (tmp_path / "fabric.json").write_bytes(dump_fabric(FABRIC))
    with subprocess.Popen([*TASUKI, "up", tmp_path / "fabric.json", "--state", tmp_path]) as supervisor:
        try:
            eventually(lambda: (tmp_path / "cluster.json").exists() or supervisor.poll() is not None)
            switch = RunningCluster(tmp_path).processes()[SWITCH].pid
            fork_server = int(Path(f"/proc/{switch}/stat").read_text().rpartition(") ")[2].split()[1])
            orders = Path(f"/proc/{fork_server}/fd/0").open("wb")  # noqa: SIM115
        finally:
            supervisor.kill()
    with orders, monkeypatch.context() as patch:
        patch.setattr(time, "sleep", lambda _: orders.close())
        with StateFolder(tmp_path).held():
            assert orders.closed
    eventually(lambda: not is_alive(switch))


def has_semaphores(pid):
    """Each is a file in /dev/shm, which would outlast a kill."""
    return "/sem." in Path(f"/proc/{pid}/maps").read_text()


def test_orchestrators_leave_no_files_whether_killed_or_stopped(tmp_path, monkeypatch):
    with tempfile.TemporaryDirectory() as temporary:  # tmp_path is too long for a socket
        monkeypatch.setenv("TMPDIR", temporary)
        with running_cluster(FABRIC, tmp_path, orchestrators=2) as cluster:
            pids = [cluster.processes()[f"orchestrator-{number}"].pid for number in (0, 1)]
            eventually(lambda: len(list(Path(temporary).glob("*/pymp-*"))) == 2)
            assert not any(map(has_semaphores, pids))
            cluster.stop("orchestrator-0")
            fork_server = int(Path(f"/proc/{pids[1]}/stat").read_text().rpartition(") ")[2].split()[1])
            os.kill(fork_server, signal.SIGTERM)  # as a service manager would, along with the supervisor
        assert not any(map(Path.is_dir, Path(temporary).iterdir()))


def test_where_endpoints_listen_is_kept_when_a_folder_resumes(tmp_path):
    for options in (("--vxlan-host", "127.0.0.2"), ()):
        with running_cluster(FABRIC, tmp_path, options=options) as cluster:
            endpoint = cluster.directory().nodes[next(iter(FABRIC.endpoints))]
            assert (endpoint.vxlan.host, endpoint.link.host) == ("127.0.0.2", "127.0.0.1")


@pytest.mark.parametrize("option", [("--vxlan-host", "192.0.2.1"), ("--deliver-to", "10.0.0.1/8")])
def test_an_address_that_cannot_work_is_refused_at_once(tmp_path, option):
    (tmp_path / "fabric.json").write_bytes(dump_fabric(FABRIC))
    refused = tasuki("up", tmp_path / "fabric.json", "--state", tmp_path / "run", *option)
    assert refused.returncode == 1
    assert option[1] in refused.stderr


def test_cluster_json_is_written_again_once_it_can_be(tmp_path):
    with running_cluster(clos(pods=1, racks=1, planes=1, spines=1), tmp_path) as cluster:
        before, obstacle = cluster.state.read_info(), tmp_path / ".cluster.json.partial"
        obstacle.mkdir()
        cluster.stop("controller-0")
        cluster.start("controller-0")
        assert cluster.state.read_info() == before
        obstacle.rmdir()
        eventually(lambda: cluster.state.read_info() != before)
