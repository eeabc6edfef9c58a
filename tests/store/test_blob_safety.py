"""Garbage collection must cost neither data nor a term, though the store is damaged or slow."""

import asyncio
from itertools import pairwise

import pytest
import zstandard

from tasuki.errors import DamagedError, NotFoundError
from tasuki.store import open_store, read_store, records
from tasuki.store.backends import etcd
from tasuki.store.backends.etcd_rpc import EtcdConnection
from tasuki.store.backends.interface import KeyRange, StoreWrite
from tests.store.test_term import SILENT, blob_bytes, leading, noise, revisions
from tests.support.waiting import PATIENCE_S

DAMAGE = {
    "changed": lambda record: StoreWrite({f"{record}/1": b"rot"}),
    "cut short": lambda record: StoreWrite(deletes=[KeyRange.under(f"{record}/1")]),
    "gone": lambda record: StoreWrite(deletes=[KeyRange.under(record)]),
}


async def write_unfenced(store, write):
    last = await store.get("~")
    await store.swap("~", last, last + b".", write)


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("victim", [0, 1])
async def test_a_damaged_blob_harms_only_its_readers(store, damage, victim):
    blobs = [*revisions(2, 200_000), noise(100_000, 1), noise(100_000, 1) + b"."]
    async with leading(store) as term:
        names = await term.put_blobs(blobs)
        await write_unfenced(store, DAMAGE[damage](f"blobs/{names[victim]}"))
        before = await blob_bytes(store)
        await term.shrink_blobs([names[:2], names[2:]])
        assert await blob_bytes(store) < before - 90_000
        with pytest.raises(NotFoundError):
            await term.get_blob(names[victim])
        assert await term.get_blob(names[1 - victim]) == blobs[1 - victim]
        await term.commit({"still": b"leading"})


@pytest.mark.parametrize("damage", DAMAGE)
async def test_putting_a_damaged_blob_again_repairs_it_and_the_blobs_stored_as_differences_from_it(
    store, damage
):
    blobs = revisions(2, 200_000)
    async with leading(store) as term:
        names = await term.put_blobs(blobs)
        await term.shrink_blobs([names])
        await write_unfenced(store, DAMAGE[damage](f"blobs/{names[0]}"))
        assert (await read_store(store)).sound_blobs() == set()
        await term.put_blobs(blobs[:1])
    async with leading(store) as term:
        assert [await term.get_blob(name) for name in names] == blobs


@pytest.mark.parametrize("damage", DAMAGE)
async def test_a_damaged_or_lost_commit_is_never_passed_over(store, damage):
    async with leading(store) as term:
        await term.commit({"acknowledged": noise(200_000)})
        await term.commit({"later": b""})
    await write_unfenced(store, DAMAGE[damage](f"ledger/{1:016}.changes"))
    with pytest.raises(DamagedError, match="Restore a backup"):
        await read_store(store)


@pytest.mark.parametrize("wrong", [b"rot", zstandard.compress(b"another")], ids=["noise", "other data"])
async def test_a_wrong_difference_never_replaces_the_full_copy(store, monkeypatch, wrong):
    monkeypatch.setattr(records, "difference", lambda *_: wrong)
    async with leading(store) as term:
        names = await term.put_blobs(revisions(2))
        await term.shrink_blobs(pairwise(names))
        assert await term.get_blob(names[1]) == revisions(2)[1]


@pytest.mark.parametrize("url", ["etcd"], indirect=True)
@pytest.mark.parametrize("reader", ["leader", "backup"])
async def test_a_blob_of_many_pages_is_read_though_each_page_outlasts_the_history(
    store, url, monkeypatch, reader
):
    call, blob = EtcdConnection.call, noise(400_000, 2)

    async def slow_call(connection, method, request, **options):
        reply = await call(connection, method, request, **options)
        if getattr(reply, "more", False):
            for _ in range(3):
                await write_unfenced(store, StoreWrite())
                await store.compact()
        return reply

    async with open_store(url) as elsewhere, leading(store, timing=SILENT) as term:
        [name] = await term.put_blobs([blob])
        monkeypatch.setattr(etcd, "_PAGE_KEYS", 2)
        monkeypatch.setattr(EtcdConnection, "call", slow_call)
        if reader == "leader":
            assert await term.get_blob(name) == blob
        else:
            backup = await read_store(elsewhere)
            assert blob in map(records.decompress, backup.blobs)


async def test_a_small_put_and_a_sweep_during_a_large_put_lose_nothing_and_the_put_does_not_wait(store):
    large, has_begun, may_go_on = noise(3 << 20), asyncio.Event(), asyncio.Event()
    async with leading(store) as term:

        async def pause_after_the_first(pieces: StoreWrite, write=term._fence.write) -> None:
            await write(pieces)
            if pieces.puts and not has_begun.is_set():
                has_begun.set()
                await may_go_on.wait()

        term._fence.write = pause_after_the_first
        putting = asyncio.create_task(term.put_blobs([large]))
        await has_begun.wait()
        sweeping = asyncio.create_task(term.sweep_blobs(set))
        try:
            (small,) = await asyncio.wait_for(term.put_blobs([b"small"]), PATIENCE_S)
        finally:
            may_go_on.set()
        (name,), _ = await asyncio.gather(putting, sweeping)
        assert [await term.get_blob(each) for each in (name, small)] == [large, b"small"]
