"""A process that has SQLite's file open notices when that is deleted, replaced or damaged."""

import os
import random
import re
import shutil
import sqlite3
from contextlib import closing, nullcontext

import pytest

from tasuki.errors import DamagedError, UnavailableError
from tasuki.store import open_store
from tasuki.store.backends import sqlite_copy
from tasuki.store.backends.interface import KeyRange, StoreWrite
from tasuki.store.backends.sqlite_file import LOG_BYTES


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
    is_the_mark = file.name.endswith("-mark")  # It has only a number, after four bytes of checksum.
    if harm == "flipped" and is_the_mark:
        file.write_bytes(content[:5] + bytes([content[5] ^ 1]) + content[6:])
    elif harm == "flipped":
        file.write_bytes(content.replace(b"precious", b"Precious"))
    elif harm == "cut":
        file.write_bytes(content[: 5 if is_the_mark else content.index(b"precious")])
    elif harm == "deleted":
        file.unlink()


def inspect(folder):
    with closing(sqlite3.connect(folder / "store.db")) as database:
        assert database.execute("PRAGMA integrity_check").fetchone() == ("ok",)


@pytest.mark.parametrize("is_inspected", [False, True])
@pytest.mark.parametrize("harm", ["flipped", "cut", "deleted"])
@pytest.mark.parametrize("file", ["store.db-wal", "store.db-copy-wal", "store.db-mark"])
@pytest.mark.parametrize("earlier_writes", [1, 12])
async def test_one_damaged_log_loses_no_commit(tmp_path, earlier_writes, file, harm, is_inspected):
    values = [*(os.urandom(200_000) for _ in range(earlier_writes)), b"precious", b"last"]
    crashed = await crash_after(tmp_path, *values)
    assert (crashed / "store.db-copy-wal").stat().st_size <= LOG_BYTES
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
    harm_file(crashed / "store.db-copy-wal", "flipped")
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


@pytest.mark.parametrize(("place", "has_a_copy"), [(0, True), (1, True), (2, True), (0, False), (1, False)])
async def test_a_damaged_key_does_not_pass_for_one_that_was_never_written(tmp_path, place, has_a_copy):
    await crash_after(tmp_path, b"early", b"precious")
    file = tmp_path / "running/store.db"
    content = file.read_bytes()
    places = [each.start() for each in re.finditer(b"key1", content)]
    assert len(places) == 3  # In the table, in its index, and beside the value's checksum.
    file.write_bytes(content[: places[place]] + b"key3" + content[places[place] + 4 :])
    if not has_a_copy:
        (tmp_path / "running/store.db-copy").unlink()
    async with open_store(f"sqlite:{file}") as store:
        with nullcontext() if has_a_copy else pytest.raises(DamagedError, match="restore a backup"):
            assert await store.get("key1") == b"precious"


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


async def test_a_flipped_bit_in_the_databases_own_file_loses_no_commit(tmp_path):
    await crash_after(tmp_path, b"precious", *(os.urandom(400_000) for _ in range(4)))
    harm_file(tmp_path / "running/store.db", "flipped")
    async with open_store(f"sqlite:{tmp_path / 'running/store.db'}") as store:
        assert await store.get("key0") == b"precious"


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
    async with open_store(f"sqlite:{crashed / 'store.db'}") as store:
        assert {key: await store.get(key) for key in written} == written


@pytest.mark.parametrize("name", ["store.db", "store.db-copy", "store.db-mark"])
@pytest.mark.parametrize("seed", range(8 * int(os.environ.get("TASUKI_FUZZ", "1"))))
async def test_a_bit_that_flips_anywhere_in_one_file_loses_no_commit(tmp_path, name, seed):
    draw = random.Random(seed)
    values = [draw.randbytes(draw.choice([10, 10, 300, 5000])) for _ in range(10)]
    await crash_after(tmp_path, *values)
    content = bytearray((file := tmp_path / "running" / name).read_bytes())
    content[draw.choice([at for at, byte in enumerate(content) if byte])] ^= 1 << draw.randrange(8)
    file.write_bytes(content)
    expected = {f"key{number}": value for number, value in enumerate(values)}
    async with open_store(f"sqlite:{tmp_path / 'running/store.db'}") as store:
        assert await store.scan(KeyRange.under("key")) == expected
        assert await store.swap("head", b"9", b"next", StoreWrite({"more": b"1"})) == b"next"


async def test_other_processes_follow_a_database_that_is_made_anew_under_them(tmp_path):
    url = f"sqlite:{tmp_path / 'store.db'}"
    async with open_store(url) as store:
        await store.swap("head", None, b"1", StoreWrite({"key": b"precious"}))
    harm_file(tmp_path / "store.db", "flipped")
    async with open_store(url) as writer, open_store(url) as reader:
        await writer.swap("head", b"1", b"2", StoreWrite({"second": b"2"}))
        assert await reader.get("key") == b"precious"
        with pytest.raises(UnavailableError, match="replaced"):
            await writer.swap("head", b"2", b"3", StoreWrite({"third": b"3"}))
        assert await writer.swap("head", b"2", b"3", StoreWrite({"third": b"3"})) == b"3"
        assert [await reader.get(key) for key in ("second", "third")] == [b"2", b"3"]


async def test_a_store_that_an_earlier_release_wrote_gets_its_copy_over_several_calls(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_copy, "_BROUGHT_UP_AT_ONCE_BYTES", 1000)
    url, values = f"sqlite:{tmp_path / 'store.db'}", {f"key{n}": b"precious" * 100 for n in range(10)}
    async with open_store(url) as store:
        head = await store.swap("head", None, b"0", StoreWrite({"key0": b"early", "keyless": b"deleted"}))
        with closing(sqlite3.connect(tmp_path / "store.db")) as earlier, earlier:
            earlier.executemany("REPLACE INTO pairs VALUES (?, ?)", values.items())
            earlier.execute("DELETE FROM pairs WHERE key = 'keyless'")
            earlier.execute("REPLACE INTO changes VALUES (0, 2)")
        for number in range(1, 20):
            head = await store.swap(
                "head", head, b"%d" % number, StoreWrite({"a": b""} if number == 1 else {})
            )
    harm_file(tmp_path / "store.db", "flipped")
    async with open_store(url) as store:
        assert await store.scan(KeyRange.under("key")) == values


async def test_an_old_database_is_brought_up_unless_its_mark_is_deleted_too(tmp_path):
    url, old = f"sqlite:{(file := tmp_path / 'store.db')}", tmp_path / "old"
    async with open_store(url) as store:
        await store.swap("head", None, b"1", StoreWrite({"key": b"old"}))
    shutil.copy(file, old)
    async with open_store(url) as store:
        await store.swap("head", b"1", b"2", StoreWrite({"key": b"new"}))
    for expected in (b"new", b"old", b"old"):
        shutil.copy(old, file)
        async with open_store(url) as store:
            assert await store.get("key") == expected
        (tmp_path / "store.db-mark").unlink(missing_ok=True)
