"""A backup replaces no file that is better than itself."""

import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from tasuki.control import recovery
from tasuki.control.persistence import ledger, schema
from tasuki.forwarding import Page, Snapshot
from tasuki.store import Backup, read_backup, write_backup
from tests.cluster.test_backups import store
from tests.cluster.test_planned_stop import with_a_written_register
from tests.support.waiting import eventually


async def test_two_writers_of_one_file_leave_one_whole_backup(tmp_path):
    backups = [Backup(epoch=epoch, values={"key": bytes(1 << 20)}, blobs=[]) for epoch in (1, 2)]
    await asyncio.gather(*(write_backup(each, tmp_path / "file") for each in backups))
    assert read_backup(tmp_path / "file") in backups
    assert [each.name for each in tmp_path.iterdir()] == ["file"]


def test_backups_to_one_file_at_once_all_succeed(tmp_path):
    with with_a_written_register(tmp_path) as (_, rig), ThreadPoolExecutor() as pool:
        outcomes = list(pool.map(lambda _: store(rig, "backup", tmp_path / "file"), range(3)))
    assert [(each.returncode, each.stderr) for each in outcomes] == [(0, "")] * 3
    assert recovery.state_of(read_backup(tmp_path / "file")).saved_cells


def test_a_backup_with_no_leader_keeps_the_cells_of_the_file_that_it_replaces(tmp_path):
    with with_a_written_register(tmp_path, restart=False) as (_, rig):
        store(rig, "backup", file := tmp_path / "file").check_returncode()
        assert (cells := recovery.state_of(read_backup(file)).saved_cells)
        rig.cluster.stop("orchestrator-0")
    second = store(rig, "backup", file)
    assert (second.returncode, "stored earlier" in second.stderr) == (0, True)
    assert recovery.state_of(read_backup(file)).saved_cells == cells


def test_a_backup_with_no_leader_replaces_no_file_whose_cells_the_store_lacks(tmp_path):
    with with_a_written_register(tmp_path, restart=False) as (_, rig):
        rig.cluster.stop("orchestrator-0")
    store(rig, "backup", file := tmp_path / "file").check_returncode()
    without = recovery.state_of(copy := read_backup(file))
    [register] = {register for each in without.generations.values() for register in each.routing.holders}
    state = without.draft()
    state.saved_cells[register] = Snapshot(pages=(Page(0, 1, b"cells"),))
    better = replace(copy, values=schema.applied(copy.values, ledger.changes(without, state)))
    asyncio.run(write_backup(better, file))
    assert "was not replaced" in store(rig, "backup", file).stderr
    assert read_backup(file) == better


def test_a_backup_that_reaches_only_the_standby_warns(tmp_path):
    with with_a_written_register(tmp_path) as (_, rig):
        store(rig, "backup", file := tmp_path / "file").check_returncode()
        before = recovery.state_of(read_backup(file))
        [routing] = (before.current(each).routing for each in before.deployments)
        [(register, (owner, _))] = routing.holders.items()
        silent = owner, routing.arbiters[register]
        rig.cluster.signal(signal.SIGSTOP, *silent)
        try:
            eventually(lambda: rig.client.cluster().switches.get("down") == 2)
            done = store(rig, "backup", file)
        finally:
            rig.cluster.signal(signal.SIGCONT, *silent)
    assert "could not all be stored" in done.stderr
    old, new = before.saved_cells[register], recovery.state_of(read_backup(file)).saved_cells[register]
    assert new.pages == old.pages and new.stamp >= old.stamp
