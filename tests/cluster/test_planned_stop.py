"""A planned stop loses no counter and no register, and invents no loss."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import httpx
import pytest

from tasuki.client import Client
from tasuki.cluster import RunningCluster, StateFolder
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.requests import Upgrade, ask
from tasuki.cluster.service import ask_for_a_stop
from tasuki.cluster.state import Role
from tasuki.errors import ConflictError
from tasuki.fabric import dump_fabric
from tasuki.software import THIS_SOFTWARE
from tests.cluster.test_old_state import FRAME, mark_of
from tests.cluster.test_up import descendants
from tests.support.cluster import FABRIC, RACKS, Rig, body, running_rig
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.waiting import eventually

TASUKI = [sys.executable, "-m", "tasuki"]


def held_by(rig, name):
    """Wait until it serves, and return all that it has counted and remembered."""
    eventually(lambda: rig.client.registers(name))
    shown = rig.client.deployment(name)
    seen = sum(cell.packets for cell in rig.client.counters(name).arrays.get("ingress.seen", ()))
    cells = rig.client.registers(name)[0].cells
    return seen, cells, shown.entered, shown.delivered, shown.drops, shown.register_losses


def test_a_stop_and_a_start_keep_counts_and_registers_and_a_paused_version(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        rig.deploy("held", 200, mark=5)
        rig.client.pause("held")
        rig.client.apply("held", body(200, mark=6, size=32))
        rig.send(100, FRAME, count=20)
        rig.send(200, FRAME)
        eventually(lambda: held_by(rig, "app")[0] == 20 and held_by(rig, "held")[0] == 1)
    for _ in range(2):
        with running_rig(tmp_path) as rig:
            assert held_by(rig, "app") == (20, {3: 7}, 20, 20, {}, 0)
            assert held_by(rig, "held") == (1, {3: 5}, 1, 1, {}, 0)
            assert rig.client.deployment("held").live_version == 1


def test_a_stop_delivers_the_packets_that_are_buffered_for_a_paused_owner(tmp_path):
    def is_hit():
        rig.send(100, FRAME)
        return rig.client.deployment("app").stranded

    with running_rig(tmp_path) as rig, ThreadPoolExecutor() as pool:
        rig.deploy("app", 100, copies=1)
        owner = eventually(lambda: rig.client.registers("app")[0].owner)
        rig.cluster.signal(signal.SIGSTOP, owner)
        eventually(is_hit)
        rig.send(100, FRAME, count=200)
        stop = pool.submit(rig.client.stop_cluster)
        eventually(lambda: rig.client.cluster().stopped)
        rig.cluster.signal(signal.SIGCONT, owner)
        stop.result()
    with running_rig(tmp_path) as rig:
        seen, cells, entered, delivered, drops, _ = held_by(rig, "app")
        assert seen >= delivered >= 200
        assert entered <= delivered + sum(drops.values())
        assert cells == {3: 7}


@pytest.mark.parametrize(
    "restart", [True, pytest.param(False, marks=known_issue("Only a leader closes routes, and none starts."))]
)
def test_a_stop_with_no_leader_delivers_the_packets_that_are_buffered_for_a_paused_owner(tmp_path, restart):
    def is_hit():
        rig.send(100, FRAME)
        return rig.client.deployment("app").stranded

    with running_rig(tmp_path, restart=restart) as rig:
        rig.deploy("app", 100, copies=1)
        rig.cluster.signal(signal.SIGSTOP, eventually(lambda: rig.client.registers("app")[0].owner))
        eventually(is_hit)
        rig.send(100, FRAME, count=200)
        eventually(lambda: rig.client.deployment("app").entered > 200)
        for name in rig.cluster.processes("orchestrator"):
            rig.cluster.stop(name)
    with running_rig(tmp_path) as rig:
        expect_once_mended(held_by(rig, "app")[3] >= 200)


def test_the_standby_has_the_saved_registers_too(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        rig.send(100, FRAME)
        eventually(lambda: rig.client.registers("app")[0].cells)
    with running_rig(tmp_path) as rig:
        eventually(lambda: rig.client.registers("app") and not rig.client.deployment("app").waiting_for)
        owner = rig.client.registers("app")[0].owner
        rig.cluster.stop(owner)

        def has_a_new_owner():
            [register] = rig.client.registers("app")
            assert register.owner is None or register.cells == {3: 7}
            return register.owner not in (None, owner)

        eventually(has_a_new_owner)


def test_a_stop_under_traffic_accounts_for_every_packet_though_its_leader_dies(tmp_path):
    with running_rig(tmp_path) as rig, ThreadPoolExecutor() as pool:
        rig.deploy("app", 100)
        rig.send(100, FRAME)
        eventually(lambda: held_by(rig, "app")[0])
        sending = pool.submit(lambda: [rig.send(100, FRAME, count=5) for _ in range(100)])
        rig.client.stop_cluster()
        sending.result()
        rig.cluster.signal(signal.SIGKILL, rig.client.cluster().leader)
        stopped = rig.client.deployment("app")
        assert (stopped.state, stopped.waiting_for) == ("rolling_out", "the cluster to start again")
        # Nothing moves now, so the books must balance at once, with no time for a later count to mend them.
        counted = rig.client.counters("app").arrays["ingress.seen"][0].packets
        assert (stopped.delivered, stopped.register_losses) == (counted, 0)
        assert Counter(stopped.drops) == Counter(no_path=stopped.entered - stopped.delivered)

        rig.client.start_cluster()
        rig.client.wait_until_live("app", 1)
        assert held_by(rig, "app")[1] == {3: 7}
        # What came just before the start may have been kept, and enters ahead of this longer frame.
        rig.send(100, FRAME + b"!")
        eventually(lambda: rig.client.counters("app").arrays["ingress.seen"][0].size_bytes % len(FRAME))
        seen = held_by(rig, "app")[0]
        eventually(lambda: min(held_by(rig, "app")[2:4]) >= seen)

        def is_accounted_for():
            _, _, entered, delivered, drops, register_losses = held_by(rig, "app")
            assert (delivered, register_losses) == (seen, 0)
            return Counter(drops) == Counter(no_path=entered - delivered)  # What came after the stop.

        eventually(is_accounted_for)
        rig.send(100, FRAME)
        eventually(lambda: held_by(rig, "app")[0] == seen + 1)


def test_a_stop_counts_what_a_rack_keeps_for_a_port_that_has_not_opened(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        rig.client.stop_cluster()
        rig.cluster.stop(RACKS[0])
        eventually(lambda: rig.client.endpoint(RACKS[0]).state == "down")
        rig.cluster.start(RACKS[0])
        eventually(lambda: rig.client.endpoint(RACKS[0]).state == "up")
        rig.send(100, FRAME, count=5)
    with running_rig(tmp_path) as rig:
        assert held_by(rig, "app")[2:5] == (5, 0, {"no_path": 5})


def test_a_cluster_comes_up_again_although_others_have_taken_some_of_its_ports(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        before = rig.cluster.directory()
    taken = [before.orchestrators["orchestrator-0"], before.nodes["pod0-leaf0"].link]
    with ExitStack() as strangers:
        for address in taken:
            strangers.enter_context(socket.create_server((address.host, address.port)))
        with running_rig(tmp_path) as rig:
            assert mark_of(rig, "app", 100) == 7
            assert rig.cluster.directory().nodes[RACKS[0]].vxlan == before.nodes[RACKS[0]].vxlan


def test_a_changed_cluster_comes_up_again_although_its_supervisors_port_is_taken(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        rig.client.apply_fabric(
            dump_fabric(replace(FABRIC, metadata_budget_bytes=FABRIC.metadata_budget_bytes + 1))
        )
        eventually(lambda: Blueprint.read(rig.cluster.state.blueprint_file).probe_ports)
        taken = rig.cluster.directory().nodes[RACKS[0]].process_probe
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger:
        stranger.bind((taken.host, taken.port))
        with running_rig(tmp_path) as rig:
            assert mark_of(rig, "app", 100) == 7


async def test_a_stop_is_waited_for_as_long_as_its_leader_works_at_it():
    probes, is_saved = [], asyncio.Event()

    async def leader(request):
        if request.url.path != "/readyz":
            await is_saved.wait()
            return httpx.Response(204)
        probes.append(request)
        if len(probes) == 12:  # They come once a second.
            is_saved.set()
        return httpx.Response(200)

    async with httpx.AsyncClient(transport=httpx.MockTransport(leader)) as client:
        assert await ask_for_a_stop(client, ["http://leader"], lambda: "token", patience_s=10) is None


async def test_a_stop_goes_on_with_the_token_that_a_rotation_brings_meanwhile():
    tokens = ["old"]

    def leader(request):
        tokens.append("new")
        return httpx.Response(204 if request.headers["Authorization"] == "Bearer new" else 401)

    async with httpx.AsyncClient(transport=httpx.MockTransport(leader)) as client:
        assert await ask_for_a_stop(client, ["http://leader"], lambda: tokens[-1], patience_s=10) is None


@contextmanager
def with_a_written_register(folder: Path, *, restart: bool = True) -> Iterator[tuple[subprocess.Popen, Rig]]:
    """Run `tasuki up` with one orchestrator, and end it by a signal."""
    (fabric := folder / "fabric.json").write_bytes(dump_fabric(FABRIC))
    state, options = folder / "state", [] if restart else ["--no-restart"]
    with subprocess.Popen([*TASUKI, "up", fabric, "--state", state, *options]) as supervisor:
        try:
            eventually((state / "cluster.json").exists)
            with Client.from_state(state) as client:
                rig = Rig(RunningCluster(state), client)
                rig.deploy("app", 100)
                rig.send(100, FRAME)
                eventually(lambda: client.registers("app")[0].cells)
                yield supervisor, rig
        finally:
            supervisor.terminate()


def test_a_signal_while_the_only_orchestrator_restarts_makes_a_planned_stop(tmp_path):
    def orchestrator():
        return next(each for each in state.read_info().processes if each.name == "orchestrator-0")

    state, killed = StateFolder(tmp_path / "state"), set()
    with with_a_written_register(tmp_path) as (supervisor, _):
        for _ in range(6):  # Each time it is started again later, and at last after over a second.
            eventually(lambda: orchestrator().running and orchestrator().pid not in killed)
            killed.add(pid := orchestrator().pid)
            os.kill(pid, signal.SIGKILL)
        eventually(lambda: not orchestrator().running or orchestrator().pid not in killed)
    assert supervisor.returncode == 0
    with running_rig(state.path) as rig:
        assert held_by(rig, "app")[:2] == (1, {3: 7})


def test_a_stop_with_every_orchestrator_kept_down_says_that_nothing_is_saved(tmp_path):
    with with_a_written_register(tmp_path, restart=False) as (supervisor, rig):
        rig.cluster.stop("orchestrator-0")
    assert supervisor.returncode == 1


@pytest.mark.parametrize("role", [Role.SWITCH, Role.CONTROLLER])
def test_a_signal_wakes_paused_processes_before_it_gives_their_registers_up(tmp_path, role):
    with with_a_written_register(tmp_path) as (supervisor, rig):
        rig.cluster.signal(signal.SIGSTOP, *rig.cluster.processes(role))
    assert supervisor.returncode == 0
    with running_rig(tmp_path / "state") as rig:
        assert held_by(rig, "app")[:5] == (1, {3: 7}, 1, 1, {})


def test_a_request_waits_while_the_supervisor_becomes_another_version(tmp_path):
    with with_a_written_register(tmp_path) as (_, rig):
        rig.cluster.stop(RACKS[0])
        ask(StateFolder(tmp_path / "state"), Upgrade(THIS_SOFTWARE, sys.executable))
        rig.cluster.start(RACKS[0])


def test_the_state_folder_is_held_throughout_an_upgrade(tmp_path):
    state = StateFolder(tmp_path / "state")
    with with_a_written_register(tmp_path) as (supervisor, rig):
        ask(state, Upgrade(THIS_SOFTWARE, sys.executable))
        eventually(lambda: b"--take-over" in Path(f"/proc/{supervisor.pid}/cmdline").read_bytes())
        supervisor.send_signal(signal.SIGSTOP)
        try:
            with pytest.raises(ConflictError, match="already running"), state.held():
                pass
        finally:
            supervisor.send_signal(signal.SIGCONT)
        rig.cluster.stop("controller-0")  # The next version answers.
        rig.cluster.start("controller-0")
    with state.held():  # No child has kept the lock.
        pass


def test_a_signal_just_after_an_upgrade_has_begun_makes_a_planned_stop(tmp_path):
    state = tmp_path / "state"
    with with_a_written_register(tmp_path) as (supervisor, _):
        subprocess.run([*TASUKI, "upgrade", "--no-wait", "--state", state], check=True)
    assert supervisor.returncode == 0
    with running_rig(state) as rig:
        assert held_by(rig, "app")[:2] == (1, {3: 7})


@pytest.mark.parametrize("mishap", ["signal", "death"])
def test_a_cluster_that_carries_traffic_before_it_counts_as_up_loses_no_register(tmp_path, mishap):
    def late_orchestrator():
        with suppress(OSError):
            for pid in descendants(supervisor.pid):
                if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0orchestrator-1\0"):
                    return pid
        return None

    with with_a_written_register(tmp_path):
        state = StateFolder(tmp_path / "state")
    command = [*TASUKI, "up", tmp_path / "fabric.json", "--state", state.path, "--orchestrators", "2"]
    with subprocess.Popen(command) as supervisor:
        try:
            os.kill(late := eventually(late_orchestrator), signal.SIGSTOP)
            blueprint = Blueprint.read(state.blueprint_file)
            with Client(blueprint.api_urls()[:1], blueprint.operator_token, patience_s=120) as client:
                eventually(lambda: client.deployment("app").serving)
                eventually(lambda: held_by(Rig(None, client), "app")[:2] == (1, {3: 7}))
            if mishap == "death":
                os.kill(late, signal.SIGKILL)
                eventually(lambda: state.info_file.exists() or supervisor.poll() is not None)
        finally:
            supervisor.terminate()
    assert supervisor.returncode == 0
    with running_rig(state.path) as rig:
        assert held_by(rig, "app")[:2] == (1, {3: 7})
        assert rig.client.deployment("app").register_losses == 0
