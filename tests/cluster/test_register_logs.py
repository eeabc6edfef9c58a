"""Registers outlast their nodes' processes, however those end: each node logs them on its disk."""

import lzma
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from tasuki.cluster import StateFolder, running_machine
from tasuki.cluster.state import Role
from tests.cluster.test_backups import store
from tests.cluster.test_old_state import FRAME
from tests.cluster.test_planned_stop import with_a_written_register
from tests.support.cluster import FABRIC, Rig, running_rig
from tests.support.streams import patient_client, running_machines
from tests.support.waiting import eventually

OF_0_6_0 = Path(__file__).parent / "registers_of_0.6.0"


def cells_and_losses(rig: Rig, name: str = "app") -> tuple[dict[int, int], int]:
    eventually(lambda: any(each.owner for each in rig.client.registers(name)))
    return rig.client.registers(name)[0].cells, rig.client.deployment(name).register_losses


def stopped_with_no_leader(folder: Path) -> Path:
    with with_a_written_register(folder, restart=False) as (_, rig):
        rig.cluster.stop("orchestrator-0")
    return folder / "state"


@pytest.mark.parametrize("missing", ["orchestrator-0", "controller-0"])
def test_a_stop_without_the_control_plane_keeps_every_register(tmp_path, missing):
    with with_a_written_register(tmp_path, restart=False) as (_, rig):
        rig.deploy("single", 200, mark=5, copies=1)
        rig.send(200, FRAME)
        eventually(lambda: rig.client.registers("single")[0].cells)
        rig.cluster.stop(missing)
    with running_rig(tmp_path / "state") as rig:
        assert cells_and_losses(rig) == ({3: 7}, 0)
        assert cells_and_losses(rig, "single") == ({3: 5}, 0)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_a_stop_that_is_cut_short_keeps_every_register(tmp_path, number):
    with with_a_written_register(tmp_path) as (supervisor, rig):
        rig.cluster.signal(signal.SIGSTOP, *rig.cluster.processes(Role.SWITCH, Role.ORCHESTRATOR))
        eventually(lambda: supervisor.send_signal(number) or supervisor.poll() is not None)
    with running_rig(tmp_path / "state") as rig:
        assert cells_and_losses(rig) == ({3: 7}, 0)


@pytest.mark.parametrize("copies", [1, 2])
def test_holders_that_are_terminated_while_a_leader_watches_keep_every_register(tmp_path, copies):
    with running_rig(tmp_path / "state", restart=False) as rig:
        rig.deploy("app", 100, copies=copies)
        rig.send(100, FRAME)
        eventually(lambda: rig.client.registers("app")[0].cells)
        hosts = rig.client.deployment("app").hosts
        rig.cluster.signal(signal.SIGTERM, *hosts)
        eventually(lambda: rig.client.deployment("app").stranded)
        for host in hosts:
            rig.cluster.start(host)
        assert cells_and_losses(rig) == ({3: 7}, 0)


def test_an_old_disk_does_not_undo_later_writes(tmp_path):
    state = stopped_with_no_leader(tmp_path)
    shutil.copytree(state / "disks", tmp_path / "old")
    with running_rig(state) as rig:
        rig.deploy("app", 100, mark=9)
        rig.send(100, FRAME)
        eventually(lambda: cells_and_losses(rig) == ({3: 9}, 0))
    shutil.copytree(tmp_path / "old", state / "disks", dirs_exist_ok=True)
    with running_rig(state) as rig:
        assert cells_and_losses(rig) == ({3: 9}, 0)


@pytest.mark.parametrize("roles", [list(Role), [Role.SWITCH]], ids=["every process", "every switch"])
def test_killing_processes_at_one_instant_keeps_every_register(tmp_path, roles):
    with with_a_written_register(tmp_path) as (supervisor, rig):
        if Role.ORCHESTRATOR not in roles:
            rig.cluster.signal(signal.SIGKILL, *rig.cluster.processes(*roles))
            eventually(lambda: any(each.kind == "restarted" for each in rig.client.events()))
            assert cells_and_losses(rig) == ({3: 7}, 0)
            return
        kill_everything(supervisor, rig)
    with running_rig(tmp_path / "state") as rig:
        assert cells_and_losses(rig) == ({3: 7}, 0)
        rig.client.delete("app")
        eventually(lambda: not list(tmp_path.glob("state/disks/*/cells*")))


def test_killing_every_process_keeps_a_register_with_one_copy(tmp_path):
    with with_a_written_register(tmp_path) as (supervisor, rig):
        rig.deploy("single", 200, mark=5, copies=1)
        rig.send(200, FRAME)
        eventually(lambda: rig.client.deployment("single").delivered)
        kill_everything(supervisor, rig)
    with running_rig(tmp_path / "state") as rig:
        assert cells_and_losses(rig, "single") == ({3: 5}, 0)


def kill_everything(supervisor: subprocess.Popen, rig: Rig) -> None:
    pids = [*(each.pid for each in rig.cluster.processes().values() if each.running), supervisor.pid]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, number)
    supervisor.wait()


def test_the_disks_and_the_store_of_0_6_0_keep_their_registers(tmp_path):
    """0.6.0 had stored a 7 for a backup. A 9 was written later, and then it was terminated with no leader."""
    for name, expected in ("whole", ({3: 9}, 0)), ("without disks", ({3: 7}, 1)):
        (state := tmp_path / name).mkdir()
        (state / "store.db").write_bytes(lzma.decompress((OF_0_6_0 / "store.db.xz").read_bytes()))
        shutil.copy(OF_0_6_0 / "blueprint.json", state)
        if name == "whole":
            shutil.copytree(OF_0_6_0 / "disks", state / "disks")
        with running_rig(state) as rig:
            assert cells_and_losses(rig) == expected


def test_one_damaged_disk_loses_no_write(tmp_path):
    with with_a_written_register(tmp_path, restart=False) as (_, rig):
        owner = rig.client.registers("app")[0].owner
        rig.cluster.stop("orchestrator-0")
    file = StateFolder(tmp_path / "state").disk(owner) / "cells"
    file.write_bytes(file.read_bytes()[:-1])
    with running_rig(tmp_path / "state") as rig:
        assert cells_and_losses(rig) == ({3: 7}, 0)


def test_the_loss_of_every_disk_is_reported(tmp_path):
    state = stopped_with_no_leader(tmp_path)
    shutil.rmtree(state / "disks")
    with running_rig(state) as rig:
        assert cells_and_losses(rig) == ({}, 1)


def test_machines_that_are_shut_down_with_no_stop_keep_every_register(tmp_path):
    with running_machines(FABRIC, tmp_path) as (machines, client):
        rig = Rig(machines["a"], client)
        rig.deploy("app", 100)
        rig.send(100, FRAME)
        eventually(lambda: client.registers("app")[0].cells)
    with ExitStack() as stack:
        machines = [stack.enter_context(running_machine(tmp_path / "file", m, tmp_path / m)) for m in "abc"]
        rig = Rig(machines[0], stack.enter_context(patient_client(machines[0])))
        assert cells_and_losses(rig) == ({3: 7}, 0)


@pytest.mark.parametrize(
    ("restores", "is_edited", "cells"), [(1, False, {3: 7}), (2, False, {3: 7}), (1, True, {})]
)
def test_a_restore_keeps_the_left_cells_of_an_unchanged_deployment(tmp_path, restores, is_edited, cells):
    with with_a_written_register(tmp_path, restart=False) as (_, rig):
        rig.deploy("later", 200)
        store(rig, "backup", tmp_path / "file").check_returncode()
        if is_edited:
            rig.deploy("later", 200, mark=9)
        rig.send(200, FRAME)
        eventually(lambda: rig.client.registers("later")[0].cells)
        rig.cluster.stop("orchestrator-0")
    for _ in range(restores):
        store(rig, "restore", tmp_path / "file", "--yes").check_returncode()
    with running_rig(tmp_path / "state") as rig:
        assert cells_and_losses(rig, "later")[0] == cells
