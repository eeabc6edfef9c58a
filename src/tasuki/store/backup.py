"""A copy of the ledger and the blobs at one instant, as a file that suits either kind of store.

A copy does not trust the names of its blobs: it works them out from their content. So a damaged blob is a
missing one, and a caller that knows which blobs the ledger needs can tell whether the copy is complete.
"""

import asyncio
import os
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping, Set
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import groupby
from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard

from tasuki.errors import DamagedError, InputError, NotFoundError, QuotaError, UnavailableError
from tasuki.store import blobs, ledger, records
from tasuki.store.backends.interface import KeyRange, Store
from tasuki.store.election import DEFAULT_TIMING, belongs_to_another, bid
from tasuki.store.fence import HEAD_KEY, Head
from tasuki.store.term import LeaderTerm
from tasuki.values.digests import digest

_MAGIC = b"tasuki backup 1\n"

T = TypeVar("T")
Values = Mapping[str, bytes]


@dataclass(frozen=True, slots=True)
class Backup:
    """A backup, whose blobs stay compressed.

    `differences` pairs the digest of a base in `blobs` with a difference from it. `clock_origin_us` is the
    time of day from which the timestamps in its registers count. Backups from before 0.6.0 do not say.
    """

    epoch: int
    values: dict[str, bytes]
    blobs: list[bytes]
    differences: tuple[tuple[str, bytes], ...] = ()
    last_commit: int = 0
    clock_origin_us: int | None = None

    def contents(self) -> Iterator[tuple[str, bytes]]:
        """Yield each blob that can be read, after the digest of its base if it has one."""
        return ((base, content) for base, _, content in self.readable_blobs())

    def readable_blobs(self) -> Iterator[tuple[str, bytes, bytes]]:
        """As `contents`, with each blob's compressed form before its content."""
        bases = {base for base, _ in self.differences}
        kept: dict[str, bytes] = {}
        for packed in self.blobs:
            with suppress(zstandard.ZstdError):
                content = records.decompress(packed)
                if (name := digest(content)) in bases:
                    kept[name] = content
                yield "", packed, content
        for base, packed in self.differences:
            with suppress(zstandard.ZstdError, KeyError):
                yield base, packed, records.decompress(packed, kept[base])

    def sound_blobs(self) -> set[str]:
        """Return the digests of what the copy really holds, worked out from the content."""
        return {digest(content) for _, content in self.contents()}


class BackupBlobs:
    """A backup's blobs by digest, as a `LeaderTerm` gives a store's. `added` has the new ones, compressed."""

    def __init__(self, backup: Backup) -> None:
        self._backup = backup
        self.added: dict[str, bytes] = {}

    @cached_property
    def _packed(self) -> dict[str, bytes]:
        return {digest(content): records.compress_now(content) for _, content in self._backup.contents()}

    async def get_blob(self, digest: str) -> bytes:
        if (packed := self.added.get(digest) or self._packed.get(digest)) is None:
            raise NotFoundError(f"The backup has no blob {digest}.")
        return records.decompress(packed)

    async def put_blobs(self, blobs: Iterable[bytes]) -> list[str]:
        packed = [(digest(content), records.compress_now(content)) for content in blobs]
        self.added.update(packed)
        return [name for name, _ in packed]


async def read_store(store: Store) -> Backup:
    """Copy the store, while the leader carries on."""
    found, head = await _records_at_one_instant(store), await _patiently(partial(store.get, HEAD_KEY))
    if head is None:
        raise InputError("The store has never had a leader, so it holds nothing.")
    stored = [(blobs.name_and_base(name)[1], packed) for name, packed in _under(blobs.PREFIX, found).items()]
    replayed = ledger.replay(_under(ledger.PREFIX, found))
    return Backup(
        epoch=Head.decode(head).epoch,
        values=replayed.values,
        blobs=[packed for base, packed in stored if not base],
        differences=tuple((base, packed) for base, packed in stored if base),
        last_commit=replayed.number,
    )


async def read_ledger(store: Store) -> dict[str, bytes]:
    """Read the ledger alone, while the leader carries on. It is empty if there has never been one."""
    return ledger.replay(await _records_at_one_instant(store, ledger.PREFIX)).values


async def write_backup(backup: Backup, path: Path) -> None:
    """Replace the file atomically, and only after the new content has been read back."""
    path = await asyncio.to_thread(path.resolve)  # A symbolic link stays, and its target is replaced.
    descriptor, name = tempfile.mkstemp(".partial", f"{path.name}.", path.parent)
    draft = Path(name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(_MAGIC + await records.compress(msgspec.msgpack.encode(backup)))
            file.flush()
            os.fsync(file.fileno())
        if read_backup(draft) != backup:
            raise DamagedError(f"{draft} does not hold what was written to it.")
        await asyncio.to_thread(draft.replace, path)
    finally:
        await asyncio.to_thread(draft.unlink, missing_ok=True)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def read_backup(path: Path) -> Backup:
    content = path.read_bytes()
    if not content.startswith(_MAGIC):
        raise InputError(f"{path} is not a backup of a Tasuki store.")
    try:
        return msgspec.msgpack.decode(records.decompress(content.removeprefix(_MAGIC)), type=Backup)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise DamagedError(f"The backup {path} is damaged: {error}.") from error


async def restore(
    store: Store,
    backup: Backup,
    ledger_after: Callable[[Values], Values] | None = None,
    *,
    cluster: str = "",
    above_epoch: int = 0,
) -> tuple[Values, Values]:
    """Depose the leader, replace the whole ledger in one commit, and resign. Return the old and new ledger.

    The new ledger is the backup's, or what `ledger_after` gives when it is shown the one to be replaced.
    That is tried out first, so that a restore which cannot go on leaves the leader in place.
    The store becomes the `cluster`'s, whose next leader outranks `above_epoch` even if the store was lost.
    """
    present = await read_ledger(store)
    planned = await asyncio.to_thread(ledger_after, present) if ledger_after else backup.values
    await require_room(store, backup, present, planned)
    contents = backup.contents()
    # Until the commit it stays the other cluster's, or a second try would keep what was that one's.
    is_moved = bool(cluster) and await _patiently(partial(belongs_to_another, store, cluster))
    above_epoch = max(above_epoch, backup.epoch)
    async with _leading(store, cluster="" if is_moved else cluster, above_epoch=above_epoch) as term:
        # In a thread, or the heartbeat would stall on a large blob, and an orchestrator take the lead back.
        while blob := await asyncio.to_thread(next, contents, None):
            base, content = blob
            [name] = await term.put_blobs([content])
            if base:
                await term.shrink_blobs([(base, name)])
        replaced = await term.load()
        values = await asyncio.to_thread(ledger_after, replaced) if ledger_after else backup.values
        await term.commit(_changes(replaced, values))
    if is_moved:
        async with _leading(store, cluster=cluster):
            pass
    return replaced, values


async def require_room(store: Store, backup: Backup, present: Values, restored: Values) -> None:
    """Raise unless the store can take all that a restore writes, beside all that it holds now.

    Nothing may be deleted before the commit, and a store that is full of live keys elects no leader.
    """
    keys = await _patiently(partial(store.scan, KeyRange.under(blobs.PREFIX), keys_only=True))
    whole = (name for name in map(records.name_of, keys) if records.is_whole(name, keys))
    held = {blobs.name_and_base(name)[0] for name in whole}
    sizes = await asyncio.to_thread(_blob_sizes, backup)
    added = [size for name, size in sizes.items() if name not in held]
    blobs_bytes = sum(kept for _, kept in added) + max((full - kept for full, kept in added), default=0)
    commit = await records.compress(msgspec.msgpack.encode(_changes(present, restored)))
    await _require_room_for(store, blobs_bytes + len(commit), "restore")


async def _require_room_for(store: Store, needed_bytes: int, operation: str) -> None:
    await _patiently(store.settle)
    usage = await _patiently(store.usage)
    if needed_bytes > (free_bytes := usage.fillable_bytes - usage.used_bytes):
        raise QuotaError(
            f"The {operation} needs {-(-needed_bytes >> 20)} MiB beside what the store holds, and the store "
            f"has {max(0, free_bytes) >> 20} MiB free, so nothing was changed. Give the store more room, or "
            "delete deployments with `tasuki delete --purge`."
        )


def _blob_sizes(backup: Backup) -> dict[str, tuple[int, int]]:
    """Return the room that each blob takes when it is put, and once it is stored as in the backup."""
    sizes = {}
    for base, packed, content in backup.readable_blobs():
        sizes[digest(content)] = len(records.compress_now(content) if base else packed), len(packed)
    return sizes


def _changes(replaced: Values, restored: Values) -> dict[str, bytes | None]:
    """The store may have no room for a second copy of what stays the same."""
    changes = {**dict.fromkeys(replaced), **restored}
    return {key: value for key, value in changes.items() if value != replaced.get(key)}


async def repair(store: Store, backup: Backup, damaged: Set[str]) -> None:
    """Restore the damaged blobs that the backup holds, and leave the ledger as it is."""
    sizes = await asyncio.to_thread(_blob_sizes, backup)
    await _require_room_for(store, sum(sizes[name][0] for name in damaged & sizes.keys()), "repair")
    async with _leading(store) as term:
        for _, content in backup.contents():
            if digest(content) in damaged:
                await term.put_blobs([content])


@asynccontextmanager
async def _leading(store: Store, *, cluster: str = "", above_epoch: int = 0) -> AsyncIterator[LeaderTerm]:
    async def try_to_lead() -> LeaderTerm | None:
        seen = await store.get(HEAD_KEY)
        return await bid(store, seen, "restore", "", above_epoch=above_epoch, cluster=cluster)

    term = None
    while term is None:
        term = await _patiently(try_to_lead)
    try:
        yield term
    finally:
        await term.resign()


async def _records_at_one_instant(store: Store, prefix: str = "") -> dict[str, bytes]:
    """Read a consistent set of records: first list their keys, then read each.

    One long scan would outlast the store's history. But a listing is quick, and a record never changes.

    As soon as a record turns out to be deleted, the keys are listed again, and only the new records are read.
    So a reader that is slower than the writer starts afresh just after a checkpoint, when the log is short.
    """
    found: dict[str, bytes] = {}
    while True:
        keys = await _patiently(partial(store.scan, KeyRange.under(prefix), keys_only=True))
        by_record = groupby(keys, records.name_of)
        listed = {name: list(pieces) for name, pieces in by_record if records.is_whole(name, keys)}
        for name, pieces in listed.items():
            if name not in found:
                found |= await _read_record(store, pieces)
            if name not in found:
                break
        else:
            return {name: found[name] for name in listed}


async def _read_record(store: Store, keys: list[str]) -> dict[str, bytes]:
    """Piece by piece, since even one record may be a long scan. Empty if it has been deleted."""
    pieces: dict[str, bytes] = {}
    for key in keys:
        pieces |= await _patiently(partial(store.scan, KeyRange(key, key + "\0")))
    return records.assemble(pieces) if len(pieces) == len(keys) else {}


async def _patiently(attempt: Callable[[], Awaitable[T]]) -> T:
    """A store's own deadlines are short, and count on a caller that tries again, as a leader does."""
    give_up_at_s = None
    while True:
        try:
            return await attempt()
        except UnavailableError:
            give_up_at_s = give_up_at_s or time.monotonic() + DEFAULT_TIMING.give_up_s
            if time.monotonic() >= give_up_at_s:
                raise
        await asyncio.sleep(DEFAULT_TIMING.poll_s)


def _under(prefix: str, pairs: dict[str, bytes]) -> dict[str, bytes]:
    return {key: value for key, value in pairs.items() if key.startswith(prefix)}
