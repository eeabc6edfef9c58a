"""Immutable data, named by its content.

A blob is put as the record `blobs/NAME`. If it resembles another, one write may later replace that record
with `blobs/NAME.BASE`, which holds only how it differs from BASE. A base is never itself a difference, and is
not deleted while a difference from it exists. So whatever the store lists, it can read.

Differences grow as versions drift from their base. So once a base is no longer wanted for itself, a later
blob takes its place.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from dataclasses import dataclass, field, replace

import structlog
from zstandard import ZstdError

from tasuki.errors import NotFoundError
from tasuki.store import records
from tasuki.store.backends.interface import MAX_OPERATIONS, KeyRange, StoreWrite
from tasuki.store.fence import Fence
from tasuki.values.digests import digest

PREFIX = "blobs/"
_SMALL_BYTES = 1 << 20
_MEASURED_AT_ONCE = 16
_LARGEST_DIFFERENCE_SHARE = 0.25
"""A blob whose difference exceeds this share is stored whole, and becomes the base of later blobs."""

log = structlog.get_logger()


@dataclass(slots=True)
class _PutGroup:
    """All the puts that wait for the same turn. They share its writes."""

    contents: dict[str, bytes] = field(default_factory=dict)
    compressed: dict[str, bytes] = field(default_factory=dict)
    suspects: set[str] = field(default_factory=set)
    stored: asyncio.Task[None] | None = None


class StoredBlobs:
    """The stored blobs. Only the leader writes them, so it knows which exist without asking the store."""

    def __init__(self, fence: Fence, keys: Mapping[str, bytes]) -> None:
        found = set(map(records.name_of, keys))
        whole = dict(name_and_base(record) for record in found if records.is_whole(record, keys))
        self._fence = fence
        self._whole = set(whole)
        self._partial = {name_and_base(record)[0] for record in found} - self._whole
        self._base_of = {name: base for name, base in whole.items() if base}
        pieces = Counter(map(records.name_of, keys))
        self._sizes = {
            name_and_base(record)[0]: records.least_size(count) for record, count in pieces.items()
        }
        self._unmeasured = {records.last_piece(record, count): count for record, count in pieces.items()}
        self._unlike: set[tuple[str, str]] = set()
        self._put_since_sweep: set[str] = set()
        self._next_group: _PutGroup | None = None
        self._turn = asyncio.Lock()
        self._collecting = asyncio.Lock()

    @classmethod
    async def read(cls, fence: Fence) -> "StoredBlobs":
        return cls(fence, await fence.scan(KeyRange.under(PREFIX), keys_only=True))

    async def measure_inherited(self) -> None:
        """Learn the exact sizes of earlier terms' blobs. Their keys tell all but each one's last piece."""
        while self._unmeasured:
            batch = dict(
                self._unmeasured.popitem() for _ in range(min(_MEASURED_AT_ONCE, len(self._unmeasured)))
            )
            async with self._collecting:
                found = await self._fence.scan_several([KeyRange.under(key) for key in batch])
            for key in batch.keys() & found.keys():
                name, _ = name_and_base(records.name_of(key))
                self._sizes[name] = records.least_size(batch[key]) + len(found[key])

    async def put(self, blobs: Sequence[bytes]) -> list[str]:
        """Store blobs. A blob that already exists is read back, so that a put repairs it if it is damaged."""
        names = await records.work_on(blobs, lambda: [digest(blob) for blob in blobs])
        contents = dict(zip(names, blobs, strict=True))
        suspects = await self._not_seen_intact(
            {name: contents[name] for name in self._whole.intersection(names)}
        )
        compressed = await _compress_all({name: contents[name] for name in contents.keys() - self._whole})
        for name in [name for name, packed in compressed.items() if len(packed) >= _SMALL_BYTES]:
            await self._put_out_of_turn(name, compressed[name])
        if (group := self._next_group) is None:
            group = self._next_group = _PutGroup()
        group.contents |= contents
        group.compressed |= compressed
        group.suspects.update(suspects)
        group.stored = group.stored or asyncio.create_task(self._store(group))
        await asyncio.shield(group.stored)
        return names

    async def _store(self, group: _PutGroup) -> None:
        async with self._turn:
            self._next_group = None
            self._fence.check()
            await self._delete(await self._unreadable(group.suspects))  # Another put may have healed them.
            missing = [name for name in group.contents if name not in self._whole]
            uncompressed = {name: group.contents[name] for name in missing if name not in group.compressed}
            compressed = group.compressed | await _compress_all(uncompressed)
            for write in records.writes_for({PREFIX + name: compressed[name] for name in missing}):
                await self._fence.write(write)
            self._whole.update(group.contents)
            self._sizes.update((name, len(compressed[name])) for name in missing)
            self._put_since_sweep.update(group.contents)

    async def _put_out_of_turn(self, name: str, packed: bytes) -> None:
        """A large blob takes many writes, and other tenants' puts go in between."""
        async with self._collecting:
            if name not in self._whole:
                for write in records.writes_for({PREFIX + name: packed}):
                    await self._fence.write(write)
                self._whole.add(name)
                self._sizes[name] = len(packed)
            self._put_since_sweep.add(name)

    async def get(self, name: str) -> bytes:
        """Read a blob.

        A damaged blob counts as missing, and a blob whose base changed meanwhile is read again.
        """
        while True:
            base, packed = await self._fetch(name)
            try:
                base_content = await self.get(base) if base else b""
            except NotFoundError:
                if self._base_of.get(name, base) == base:
                    raise
            else:
                return await asyncio.to_thread(_unpack, name, packed, base_content)

    def stored_bytes(self, names: Set[str]) -> int:
        """Sum the sizes of these blobs and their bases."""
        bases = {self._base_of[name] for name in names if name in self._base_of}
        return sum(self._sizes.get(name, 0) for name in bases.union(names))

    @property
    def total_bytes(self) -> int:
        return sum(self._sizes.values())

    def holds(self, name: str) -> bool:
        return name in self._whole

    async def shrink(self, successions: Iterable[tuple[str, str]]) -> None:
        """Store blobs as differences. Puts need not wait, since a blob exists throughout its replacement."""
        async with self._collecting:
            earlier_unlike, self._unlike = self._unlike, set()
            for name, base in self._better_bases(list(successions)):
                if name == base or not {name, base} <= self._whole:
                    continue
                if (name, base) in earlier_unlike or not await self._store_difference(name, base):
                    self._unlike.add((name, base))

    async def sweep(self, keep: Callable[[], Set[str]]) -> None:
        async with self._collecting, self._turn:
            spared, self._put_since_sweep = self._put_since_sweep, set()
            while doomed := list(self._deletable() - spared - set(keep()))[:MAX_OPERATIONS]:
                await self._delete(doomed)

    async def _delete(self, names: Sequence[str]) -> None:
        for start in range(0, len(names), MAX_OPERATIONS):
            batch = names[start : start + MAX_OPERATIONS]
            await self._fence.write(StoreWrite(deletes=[_keys_of(name) for name in batch]))
            self._whole.difference_update(batch)
            self._partial.difference_update(batch)
            for name in batch:
                self._sizes.pop(name, None)
            self._base_of = {name: base for name, base in self._base_of.items() if name in self._whole}

    async def _not_seen_intact(self, contents: Mapping[str, bytes]) -> list[str]:
        """Read small blobs back many at a time, since an edit leaves most of its segments as they were."""
        small = [name for name, blob in contents.items() if len(blob) < _SMALL_BYTES]
        found: dict[str, bytes] = {}
        for start in range(0, len(small), MAX_OPERATIONS):
            ranges = [_keys_of(name) for name in small[start : start + MAX_OPERATIONS]]
            found |= records.assemble(await self._fence.scan_several(ranges))
        intact = await asyncio.to_thread(_intact_among, found) if found else set()
        return await self._unreadable(contents.keys() - intact)

    async def _unreadable(self, names: Collection[str]) -> list[str]:
        readable = await asyncio.gather(*map(self._is_readable, names))
        return [name for name, is_readable in zip(names, readable, strict=True) if not is_readable]

    async def _is_readable(self, name: str) -> bool:
        try:
            await self.get(name)
        except NotFoundError:
            return False
        return True

    def _better_bases(self, successions: Sequence[tuple[str, str]]) -> Iterator[tuple[str, str]]:
        """Yield blobs, each with a base to try for it.

        Each pair depends on the outcome of the earlier pairs.
        """
        wanted = {name for succession in successions for name in succession}
        for name, later in reversed(successions):
            base = self._base_of.get(later, later)
            if self._base_of.get(name, name) not in wanted and base in wanted:
                yield name, base
        bases = set(self._base_of.values())
        for earlier, name in successions:
            base = self._base_of.get(earlier, earlier)
            if name not in self._base_of and name not in bases and base in wanted:
                yield name, base
                if name in self._base_of:
                    bases.add(base)

    def _deletable(self) -> set[str]:
        return (self._whole | self._partial).difference(self._base_of.values())

    async def _fetch(self, name: str) -> tuple[str, bytes]:
        """Return a blob's base, if it has one, and its record."""
        found = records.assemble(await self._fence.scan(_keys_of(name)))
        for record, packed in found.items():
            if name_and_base(record)[0] == name:
                return name_and_base(record)[1], packed
        await self._fence.confirm()  # a later leader may have swept it, and then that is the news
        raise NotFoundError(f"The store holds no blob {name}.")

    async def _store_difference(self, name: str, base: str) -> bool:
        """Store a blob as a difference. The old record is deleted only once the new record is verified."""
        try:
            content, base_content = await self.get(name), await self.get(base)
            difference = await asyncio.to_thread(records.difference, content, base_content)
            await asyncio.to_thread(_unpack, name, difference, base_content)
        except (NotFoundError, ZstdError) as error:
            # The next leader would fail in the same place, so this must not end the term.
            log.error("a blob cannot be stored as a difference", blob=name, base=base, why=str(error))
            return False
        if len(difference) > _LARGEST_DIFFERENCE_SHARE * len(await records.compress(content)):
            return False
        old_record = _record(name, self._base_of.get(name, ""))
        *writes, last = records.writes_for({_record(name, base): difference})
        for write in (*writes, replace(last, deletes=[records.keys_of(old_record)])):
            await self._fence.write(write)
        self._base_of[name], self._sizes[name] = base, len(difference)
        return True


def name_and_base(record: str) -> tuple[str, str]:
    """The base is empty for a blob that is stored in full."""
    name, _, base = record.removeprefix(PREFIX).partition(".")
    return name, base


def _record(name: str, base: str) -> str:
    return f"{PREFIX}{name}.{base}" if base else PREFIX + name


def _unpack(name: str, packed: bytes, base: bytes) -> bytes:
    """Return a blob's content, and raise unless it has the digest by which the blob is named."""
    with suppress(ZstdError):
        content = records.decompress(packed, base)
        if digest(content) == name:
            return content
    raise NotFoundError(f"The blob {name} is damaged.")


def _intact_among(found: Mapping[str, bytes]) -> set[str]:
    """Return the blobs that these records hold in full and undamaged."""
    intact = set()
    for record, packed in found.items():
        name, base = name_and_base(record)
        with suppress(NotFoundError):
            if not base:
                _unpack(name, packed, b"")
                intact.add(name)
    return intact


async def _compress_all(contents: Mapping[str, bytes]) -> dict[str, bytes]:
    return await records.work_on(
        contents.values(), lambda: {name: records.compress_now(blob) for name, blob in contents.items()}
    )


def _keys_of(name: str) -> KeyRange:
    """Return the keys of a blob, stored whole or as a difference. No digest is a prefix of another."""
    return KeyRange.under(PREFIX + name)
