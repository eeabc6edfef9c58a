"""A copy of the ledger and the blobs at one instant, as a file that suits either kind of store."""

import os
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

import msgspec
import zstandard

from tasuki.errors import InputError
from tasuki.store import blobs, ledger, records
from tasuki.store.backends.interface import KeyRange, Store
from tasuki.store.election import bid
from tasuki.store.fence import HEAD_KEY, Head

_MAGIC = b"tasuki backup 1\n"


@dataclass(frozen=True, slots=True)
class Backup:
    """The blobs stay compressed. `differences` are those that have a base among `blobs`, after its digest."""

    epoch: int
    values: dict[str, bytes]
    blobs: list[bytes]
    differences: tuple[tuple[str, bytes], ...] = ()


async def back_up(store: Store, path: Path) -> Backup:
    """The leader carries on meanwhile."""
    found, head = await _records_at_one_instant(store), await store.get(HEAD_KEY)
    if head is None:
        raise InputError("The store has never had a leader, so there is nothing to back up.")
    stored = [(blobs.name_and_base(name)[1], packed) for name, packed in _under(blobs.PREFIX, found).items()]
    backup = Backup(
        epoch=Head.decode(head).epoch,
        values=ledger.replay(_under(ledger.PREFIX, found)).values,
        blobs=[packed for base, packed in stored if not base],
        differences=tuple((base, packed) for base, packed in stored if base),
    )
    _save(path, _MAGIC + await records.compress(msgspec.msgpack.encode(backup)))
    return backup


async def restore(store: Store, path: Path) -> Backup:
    """Depose the leader, replace the whole ledger in one commit, and resign."""
    backup, term = _load(path), None
    while term is None:
        term = await bid(store, await store.get(HEAD_KEY), "restore", "", above_epoch=backup.epoch)
    try:
        for packed in backup.blobs:
            await term.put_blobs([records.decompress(packed)])
        for base, packed in backup.differences:
            [name] = await term.put_blobs([records.decompress(packed, await term.get_blob(base))])
            await term.shrink_blobs([(base, name)])
        await term.commit({**dict.fromkeys(await term.load()), **backup.values})
    finally:
        await term.resign()
    return backup


async def _records_at_one_instant(store: Store) -> dict[str, bytes]:
    """One long scan would outlast the store's history. But a listing is quick, and a record never changes.

    If one is deleted before it has been read, the next listing leaves only what is new to read.
    """
    found: dict[str, bytes] = {}
    while True:
        keys = await store.scan(KeyRange.under(""), keys_only=True)
        by_record = groupby(keys, records.name_of)
        listed = {name: list(pieces) for name, pieces in by_record if records.is_whole(name, keys)}
        for name, pieces in listed.items():
            if name not in found:
                found |= await _read_record(store, pieces)
        if all(name in found for name in listed):
            return {name: found[name] for name in listed}


async def _read_record(store: Store, keys: list[str]) -> dict[str, bytes]:
    """Piece by piece, since even one record may be a long scan. Empty if it has been deleted."""
    pieces: dict[str, bytes] = {}
    for key in keys:
        pieces |= await store.scan(KeyRange(key, key + "\0"))
    return records.assemble(pieces) if len(pieces) == len(keys) else {}


def _under(prefix: str, pairs: dict[str, bytes]) -> dict[str, bytes]:
    return {key: value for key, value in pairs.items() if key.startswith(prefix)}


def _save(path: Path, content: bytes) -> None:
    """A backup that fails halfway must not replace a good one."""
    draft = path.with_name(f"{path.name}.partial")
    draft.touch(mode=0o600)
    with draft.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)


def _load(path: Path) -> Backup:
    content = path.read_bytes()
    if not content.startswith(_MAGIC):
        raise InputError(f"{path} is not a backup of a Tasuki store.")
    try:
        return msgspec.msgpack.decode(records.decompress(content.removeprefix(_MAGIC)), type=Backup)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise InputError(f"The backup {path} is damaged: {error}.") from error
