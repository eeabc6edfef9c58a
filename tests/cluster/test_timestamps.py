"""The times that a program keeps in a register stay true through an upgrade and a reboot."""

import asyncio
import json
import shutil
import time
from pathlib import Path

import pytest

from tasuki.cluster import running_machine
from tasuki.p4.metering.buckets import TIME_BITS, TIME_POSITION
from tasuki.store import Backup, read_backup, write_backup
from tests.cluster.test_backups import store
from tests.support import externs
from tests.support.cluster import FABRIC, Rig, running_rig
from tests.support.p4runtime import document
from tests.support.streams import patient_client, running_machines, write_cluster_file
from tests.support.waiting import eventually


def expect_packets_to_read(clock_ns, rig: Rig, name: str, vni: int) -> None:
    """A meter's cell keeps the timestamp of its last packet."""
    rates = {"cir": 1, "cburst": 1, "pir": 1, "pburst": 1}
    entries = {
        "table_entries": [externs.host(1)],
        "meter_entries": [{"meter": "ingress.cell_rates", "index": 1, "config": rates}],
    }
    body = document(vni, entries=entries, **externs.KEYS)
    rig.client.wait_until_live(name, rig.client.apply(name, body).version)
    before_us = clock_ns() // 1000 - 10**6
    rig.send(vni, externs.frame(1, cell=1))
    [cells] = eventually(
        lambda: [r.cells for r in rig.client.registers(name) if "cell_rates" in r.name and r.cells]
    )
    assert ((cells[1] >> TIME_POSITION) - before_us) % (1 << TIME_BITS) <= clock_ns() // 1000 - before_us


def make_an_earlier_releases(folder: Path) -> None:
    blueprint = json.loads((folder / "blueprint.json").read_bytes())
    del blueprint["clock_origin_us"]
    (folder / "blueprint.json").write_text(json.dumps(blueprint))
    for file in folder.glob("store.db*"):  # This release's store has recorded an origin.
        file.unlink()


@pytest.fixture
def backup_counting_from_the_boot(tmp_path) -> Path:
    with running_rig(tmp_path / "upgraded"):
        pass
    make_an_earlier_releases(tmp_path / "upgraded")
    with running_rig(tmp_path / "upgraded") as rig:
        rig.deploy("app", 100)
    store(rig, "backup", tmp_path / "file").check_returncode()
    return tmp_path / "file"


def test_timestamps_follow_the_time_of_day_but_go_on_from_the_boot_in_an_earlier_releases_folder(tmp_path):
    with running_rig(tmp_path) as rig:
        expect_packets_to_read(time.time_ns, rig, "new", 100)
    make_an_earlier_releases(tmp_path)
    with running_rig(tmp_path) as rig:
        expect_packets_to_read(time.monotonic_ns, rig, "old", 200)


@pytest.mark.parametrize("names_its_origin", [True, False])
def test_a_restore_to_a_fresh_folder_keeps_the_clock(
    tmp_path, backup_counting_from_the_boot, names_its_origin
):
    old = read_backup(file := backup_counting_from_the_boot)
    if not names_its_origin:
        values = {key: value for key, value in old.values.items() if not key.startswith("clock_origins/")}
        asyncio.run(
            write_backup(Backup(old.epoch, values, old.blobs, old.differences, old.last_commit), file)
        )
    with running_rig(tmp_path / "fresh") as rig:
        pass
    store(rig, "restore", file, "--yes").check_returncode()
    with running_rig(tmp_path / "fresh") as rig:
        expect_packets_to_read(time.monotonic_ns, rig, "restored", 200)


def test_a_restore_to_a_running_cluster_keeps_the_clock(tmp_path, backup_counting_from_the_boot):
    with running_rig(tmp_path / "fresh") as rig:
        expect_packets_to_read(time.time_ns, rig, "replaced", 300)
        store(rig, "restore", backup_counting_from_the_boot, "--yes").check_returncode()
        expect_packets_to_read(time.monotonic_ns, rig, "restored", 200)


def test_a_restore_to_several_machines_keeps_the_clock(tmp_path, backup_counting_from_the_boot):
    (folder := tmp_path / "machines").mkdir()
    with running_machines(FABRIC, folder) as (machines, client):
        rig = Rig(machines["a"], client)
        store(rig, "restore", backup_counting_from_the_boot, "--yes").check_returncode()
        expect_packets_to_read(time.monotonic_ns, rig, "restored", 200)


def test_an_earlier_releases_machine_with_a_cluster_file_goes_on_from_its_boot_too(tmp_path):
    write_cluster_file(FABRIC, file := tmp_path / "file", machines="a")
    (folder := tmp_path / "a").mkdir(mode=0o700)
    shutil.copy(file, folder / "blueprint.json")
    make_an_earlier_releases(folder)
    with running_machine(file, "a", folder) as machine, patient_client(machine) as client:
        expect_packets_to_read(time.monotonic_ns, Rig(machine, client), "old", 100)
