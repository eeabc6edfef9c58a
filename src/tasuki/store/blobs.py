"""Immutable data, named by its content."""

import asyncio
from collections.abc import Callable, Sequence, Set

from tasuki.digests import digest
from tasuki.errors import NotFoundError
from tasuki.store import records
from tasuki.store.backends.interface import MAX_OPERATIONS, KeyRange, Write
from tasuki.store.fence import Fence

PREFIX = "blobs/"


class Blobs:
    """Only the leader writes, so it can know which blobs exist without asking."""

    def __init__(self, fence: Fence, whole: set[str], partial: set[str]) -> None:
        self._fence = fence
        self._whole = whole
        self._partial = partial
        self._put_since_sweep: set[str] = set()
        self._turn = asyncio.Lock()

    @classmethod
    async def read(cls, fence: Fence) -> "Blobs":
        keys = await fence.scan(KeyRange.under(PREFIX), keys_only=True)
        found = {records.name_of(key).removeprefix(PREFIX) for key in keys}
        whole = {name for name in found if records.is_whole(PREFIX + name, keys)}
        return cls(fence, whole, found - whole)

    async def put(self, blobs: Sequence[bytes]) -> list[str]:
        names = await asyncio.to_thread(lambda: [digest(blob) for blob in blobs])
        async with self._turn:
            self._fence.check()
            missing = {name: blob for name, blob in zip(names, blobs, strict=True) if name not in self._whole}
            packed = {PREFIX + name: await records.compress(blob) for name, blob in missing.items()}
            for write in records.writes_for(packed):
                await self._fence.write(write)
            self._whole.update(names)
            self._put_since_sweep.update(names)
        return names

    async def get(self, name: str) -> bytes:
        found = records.assemble(await self._fence.scan(records.keys_of(PREFIX + name)))
        if not found:
            await self._fence.confirm()  # a later leader may have swept it, and then that is the news
            raise NotFoundError(f"The store holds no blob {name}.")
        return await asyncio.to_thread(records.decompress, found[PREFIX + name])

    async def sweep(self, keep: Callable[[], Set[str]]) -> None:
        async with self._turn:
            spared, self._put_since_sweep = self._put_since_sweep, set()
            while doomed := list((self._whole | self._partial) - spared - set(keep()))[:MAX_OPERATIONS]:
                await self._fence.write(Write(deletes=[records.keys_of(PREFIX + name) for name in doomed]))
                self._whole.difference_update(doomed)
                self._partial.difference_update(doomed)
