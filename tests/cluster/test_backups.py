"""Damage is found and healed, and never spreads to a backup."""

import sqlite3
from contextlib import closing

import pytest

from tasuki.digests import digest
from tests.cluster.test_up import tasuki
from tests.support.cluster import body, running_rig


@pytest.fixture
def rig(tmp_path):
    with running_rig(tmp_path / "state") as running:
        running.deploy("app", 100)
        yield running


def store(rig, *arguments):
    return tasuki("store", *arguments, "--state", rig.cluster.state.path)


def flip_one_byte(rig, blob):
    with closing(sqlite3.connect(rig.cluster.state.sqlite_file, timeout=30)) as database, database:
        key = f"blobs/{blob}/0"
        value = bytearray(database.execute("SELECT value FROM pairs WHERE key = ?", (key,)).fetchone()[0])
        value[len(value) // 2] ^= 1
        database.execute("UPDATE pairs SET value = ? WHERE key = ?", (value, key))


def test_a_damaged_store_replaces_no_good_backup_and_is_repaired_from_one(rig, tmp_path):
    good, salvaged = tmp_path / "good", tmp_path / "salvaged"
    assert store(rig, "backup", good).returncode == 0
    saved = good.read_bytes()
    rig.deploy("later", 200)
    flip_one_byte(rig, digest(body(100)))

    for arguments in (["verify"], ["backup", good], ["backup", good, "--salvage"]):
        failed = store(rig, *arguments)
        assert (failed.returncode, "version 1 of app is damaged" in failed.stderr) == (1, True)
    assert good.read_bytes() == saved

    epoch = rig.client.cluster().epoch
    assert store(rig, "backup", salvaged, "--salvage").returncode == 0
    assert "nothing was restored" in store(rig, "restore", salvaged, "--yes").stderr
    assert rig.client.cluster().epoch == epoch

    assert store(rig, "verify", "--repair-from", good).returncode == 0
    assert [each.name for each in rig.client.deployments()] == ["app", "later"]
    assert rig.client.restore("app", 1).version == 2


def test_applying_the_same_deployment_again_heals_the_store(rig):
    flip_one_byte(rig, digest(body(100)))
    assert store(rig, "verify").returncode == 1
    rig.deploy("app", 100)
    assert store(rig, "verify").returncode == 0
