"""A process that has SQLite's file open notices when that is deleted or replaced."""

import os
import shutil

import pytest

from tasuki.errors import DamagedError, UnavailableError
from tasuki.store import open_store
from tasuki.store.backends.interface import StoreWrite


@pytest.mark.parametrize("lost", ["store.db*", "store.db", "store.db-wal"])
async def test_nothing_is_acknowledged_into_a_deleted_file(tmp_path, lost):
    async with open_store(f"sqlite:{tmp_path / 'store.db'}") as store:
        await store.swap("head", None, b"1", StoreWrite())
        for file in tmp_path.glob(lost):
            file.unlink()
        with pytest.raises(UnavailableError, match="deleted or replaced"):
            await store.swap("head", b"1", b"2", StoreWrite())


async def test_a_lost_file_is_made_anew_only_by_a_restore_and_is_then_followed(tmp_path):
    url = f"sqlite:{tmp_path / 'store.db'}"
    async with open_store(url) as store, open_store(url) as other:
        await store.swap("head", None, b"lost", StoreWrite())
        await other.get("head")
        for file in tmp_path.glob("store.db*"):
            file.unlink()
        for _ in range(2):
            with pytest.raises(UnavailableError):
                await store.get("head")
        assert not list(tmp_path.iterdir())
        async with open_store(url) as restoring:
            await restoring.swap("head", None, b"restored", StoreWrite())
            with pytest.raises(UnavailableError):
                await other.get("head")
            assert await store.swap("head", b"lost", b"next", StoreWrite()) == b"restored"
            await restoring.swap("head", b"restored", b"later", StoreWrite())
        assert await other.get("head") == b"later"


@pytest.mark.parametrize("harm", ["none", "flipped", "cut", "deleted"])
async def test_a_damaged_log_loses_no_commit_in_silence(tmp_path, harm):
    running, crashed = tmp_path / "running", tmp_path / "crashed"
    running.mkdir()
    async with open_store(f"sqlite:{running / 'store.db'}") as store:
        await store.swap("head", None, b"1", StoreWrite({"first": b"early"}))
        await store.swap("head", b"1", b"2", StoreWrite({"second": b"precious"}))
        shutil.copytree(running, crashed, ignore=shutil.ignore_patterns("*-shm"))
    url, log = f"sqlite:{crashed / 'store.db'}", crashed / "store.db-wal"
    content = log.read_bytes()
    if harm == "flipped":
        log.write_bytes(content.replace(b"precious", b"Precious"))
    elif harm == "cut":
        log.write_bytes(content[:-1])
    elif harm == "deleted":
        log.unlink()

    for _ in range(0 if harm == "none" else 2):
        async with open_store(url) as store:
            with pytest.raises(DamagedError, match="are gone"):
                await store.get("second")
    (crashed / "store.db-damaged").unlink(missing_ok=True)
    async with open_store(url) as store:
        assert await store.get("second") == (b"precious" if harm == "none" else None)


async def test_a_log_that_is_damaged_in_a_loss_of_power_loses_no_commit_in_silence(tmp_path, monkeypatch):
    """The mark is then as it was when it was last synced, or at best as it was one commit earlier."""
    running, crashed = tmp_path / "running", tmp_path / "crashed"
    mark, synced = running / "store.db-mark", []
    running.mkdir()
    async with open_store(f"sqlite:{running / 'store.db'}") as store:
        await store.swap("head", None, b"1", StoreWrite({"first": b"early"}))
        synced.append(mark.read_bytes())
        for name in ("fsync", "fdatasync"):
            monkeypatch.setattr(os, name, lambda _: synced.append(mark.read_bytes()))
        await store.swap("head", b"1", b"2", StoreWrite({"second": b"precious"}))
        shutil.copytree(running, crashed, ignore=shutil.ignore_patterns("*-shm"))
    (crashed / mark.name).write_bytes(synced[-1])
    log = crashed / "store.db-wal"
    log.write_bytes(log.read_bytes().replace(b"precious", b"Precious"))
    async with open_store(f"sqlite:{crashed / 'store.db'}") as store:
        with pytest.raises(DamagedError, match="are gone"):
            await store.get("second")
