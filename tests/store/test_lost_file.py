"""A process that has SQLite's file open notices when that is deleted, replaced or damaged."""

import os
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest

from tasuki.errors import DamagedError, UnavailableError
from tasuki.store import open_store
from tasuki.store.backends.interface import StoreWrite
from tests.support.known_issues import expect_once_mended, known_issue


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


async def crash_after(tmp_path, *values):
    """Return a copy of the files of a store that is still open, and has had one write for each value."""
    running, crashed = tmp_path / "running", tmp_path / "crashed"
    running.mkdir(parents=True)
    async with open_store(f"sqlite:{running / 'store.db'}") as store:
        head = None
        for number, value in enumerate(values):
            head = await store.swap("head", head, b"%d" % number, StoreWrite({f"key{number}": value}))
        shutil.copytree(running, crashed, ignore=shutil.ignore_patterns("*-shm"))
    return crashed


def harm_file(file, harm):
    content = file.read_bytes()
    if harm == "flipped":
        file.write_bytes(content.replace(b"precious", b"Precious"))
    elif harm == "cut":
        file.write_bytes(content[: content.index(b"precious")])
    elif harm == "deleted":
        file.unlink()


def inspect(folder):
    with closing(sqlite3.connect(folder / "store.db")) as database:
        assert database.execute("PRAGMA integrity_check").fetchone() == ("ok",)


@pytest.mark.parametrize("is_inspected", [False, True])
@pytest.mark.parametrize("harm", ["flipped", "cut", "deleted"])
@pytest.mark.parametrize("file", ["store.db-wal", "store.db-mark"])
@pytest.mark.parametrize("earlier_writes", [1, 12])
async def test_one_damaged_log_loses_no_commit(tmp_path, earlier_writes, file, harm, is_inspected):
    values = [*(os.urandom(200_000) for _ in range(earlier_writes)), b"precious", b"last"]
    crashed = await crash_after(tmp_path, *values)
    assert (crashed / "store.db-mark").stat().st_size < 3 << 19
    harm_file(crashed / file, harm)
    if is_inspected:
        inspect(crashed)
    async with open_store(f"sqlite:{crashed / 'store.db'}") as store:
        assert [await store.get(f"key{number}") for number in range(len(values))] == values


@pytest.mark.parametrize("is_inspected", [False, True])
@pytest.mark.parametrize("harm", ["flipped", "cut", "deleted"])
async def test_two_damaged_logs_lose_no_commit_in_silence(tmp_path, harm, is_inspected):
    crashed = await crash_after(tmp_path, b"early", b"precious")
    harm_file(crashed / "store.db-wal", harm)
    harm_file(crashed / "store.db-mark", "flipped")
    if is_inspected:
        inspect(crashed)
    url = f"sqlite:{crashed / 'store.db'}"
    for _ in range(2):
        async with open_store(url) as store:
            with pytest.raises(DamagedError, match="are gone"):
                await store.get("key1")
    (crashed / "store.db-damaged").unlink()
    async with open_store(url) as store:
        assert (await store.get("key0"), await store.get("key1")) == (b"early", None)


async def test_the_changes_of_one_store_are_not_made_in_another(tmp_path):
    ours, theirs = await crash_after(tmp_path / "a", b"1", b"2"), await crash_after(tmp_path / "b", b"other")
    shutil.copy(ours / "store.db-mark", theirs)
    async with open_store(f"sqlite:{theirs / 'store.db'}") as store:
        with pytest.raises(DamagedError, match="old copy"):
            await store.get("key1")


async def test_a_damaged_key_does_not_pass_for_one_that_was_never_written(tmp_path):
    await crash_after(tmp_path, b"early", b"precious")
    file = tmp_path / "running/store.db"
    content = file.read_bytes()
    in_the_index = content.rindex(b"key1")
    file.write_bytes(content[:in_the_index] + b"key3" + content[in_the_index + 4 :])
    async with open_store(f"sqlite:{file}") as store:
        with pytest.raises(DamagedError, match="restore a backup"):
            await store.get("key1")


async def test_a_log_that_is_damaged_in_a_loss_of_power_loses_no_commit(tmp_path, monkeypatch):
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
        assert await store.get("second") == b"precious"


@known_issue("The database's own file has the only copy of a change that has been checkpointed.")
async def test_a_flipped_bit_in_the_databases_own_file_loses_no_commit(tmp_path):
    await crash_after(tmp_path, b"precious", *(os.urandom(400_000) for _ in range(4)))
    harm_file(tmp_path / "running/store.db", "flipped")
    async with open_store(f"sqlite:{tmp_path / 'running/store.db'}") as store:
        expect_once_mended(await store.get("key0") == b"precious")


@known_issue("A checkpoint that a reader holds up copies only some pages, and only the log has the others.")
async def test_a_damaged_log_loses_no_commit_while_another_program_reads(tmp_path):
    running, crashed = tmp_path / "running", tmp_path / "crashed"
    running.mkdir()
    async with open_store(f"sqlite:{running / 'store.db'}") as store:
        head, written = None, {}

        async def write(numbers):
            nonlocal head
            for number in numbers:
                puts = {f"key{number % 7}": os.urandom(100_000 + 10_000 * number)}
                head = await store.swap("head", head, b"%d" % number, StoreWrite(puts))
                written.update(puts)

        await write(range(12))
        with closing(sqlite3.connect(running / "store.db")) as reader:
            reader.execute("BEGIN")
            reader.execute("SELECT count(*) FROM pairs").fetchall()
            await write(range(12, 20))
            shutil.copytree(running, crashed, ignore=shutil.ignore_patterns("*-shm"))
    harm_file(crashed / "store.db-wal", "deleted")
    found = None
    async with open_store(f"sqlite:{crashed / 'store.db'}") as store:
        with suppress(DamagedError):
            found = {key: await store.get(key) for key in written}
    assert found in (None, written)
    expect_once_mended(found == written)
