"""SQLite's store beside other files on a small disk.

It mounts a file system, so give it a namespace: unshare -rm python -m tests.store.shared_disk FOLDER CASE
"""

import asyncio
import contextlib
import os
import subprocess
import sys
from pathlib import Path

from tasuki.emulator.node.register_log.files import RING_BYTES
from tasuki.store import open_store
from tasuki.store.backends.interface import KeyRange, StoreWrite


def mount(disk: Path, size: str) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk], check=True)


def fill(file: Path) -> None:
    with contextlib.suppress(OSError), file.open("ab", buffering=0) as opened:
        while True:
            opened.write(bytes(1 << 16))


async def a_file_keeps_growing(disk: Path) -> None:
    mount(disk, "64m")
    async with open_store(f"sqlite:{disk / 'store.db'}") as store:
        await store.compact()
        head, written = None, {}
        for number in range(600):
            fill(disk / "other")
            puts = {f"key{number}": os.urandom(400_000)} if number % 100 == 99 else {}
            head = await store.swap("head", head, b"%d" % number, StoreWrite(puts))
            written |= puts
        assert {key: await store.get(key) for key in written} == written


async def a_file_takes_whatever_comes_free(disk: Path) -> None:
    """It is so quick that it gets all that the reserve lends. So here the store has none."""
    mount(disk, "64m")
    async with open_store(f"sqlite:{disk / 'store.db'}") as store:
        head = await store.swap("head", None, b"first", StoreWrite({"first": b""}))
        head = await store.swap("head", head, b"second", StoreWrite({"second": b""}))
        for number in range(300):
            fill(disk / "other")
            puts = {f"key{number % 5}": os.urandom(200_000)} if number % 3 else {}
            head = await store.swap("head", head, b"%d" % number, StoreWrite(puts))
            await store.compact()


async def the_store_needs_the_copys_room(disk: Path) -> None:
    mount(disk, "40m")
    url, keys = f"sqlite:{disk / 'store.db'}", [f"key{number}" for number in range(64)]
    async with open_store(url) as store, open_store(url) as follower:
        head = None
        for key in keys:
            head = await store.swap("head", head, key.encode(), StoreWrite({key: os.urandom(500_000)}))
            assert await follower.get("head") == head
        assert not (disk / "store.db-copy").exists()
        head = await store.swap("head", head, b"emptied", StoreWrite(deletes=[KeyRange.under("key")]))
        await store.compact()
        await store.swap("head", head, b"last", StoreWrite({"last": b"precious"}))
    (disk / "store.db").write_bytes(b"damaged" * 1000)
    async with open_store(url) as store:
        assert await store.get("last") == b"precious"


async def registers_need_the_last_room(disk: Path) -> None:
    mount(disk, "16m")
    async with open_store(f"sqlite:{disk / 'store.db'}") as store:
        await store.compact()
        (disk / "rings").write_bytes(bytes(3 * RING_BYTES))


_CASES = (
    a_file_keeps_growing,
    a_file_takes_whatever_comes_free,
    the_store_needs_the_copys_room,
    registers_need_the_last_room,
)
CASES = {each.__name__: each for each in _CASES}

if __name__ == "__main__":
    asyncio.run(CASES[sys.argv[2]](Path(sys.argv[1])))
