"""A copy of the ledger and the blobs at one instant, as a file that suits either kind of store."""

import os
from dataclasses import dataclass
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
    """The blobs stay compressed."""

    epoch: int
    values: dict[str, bytes]
    blobs: list[bytes]


async def back_up(store: Store, path: Path) -> Backup:
    """The leader carries on meanwhile."""
    pairs = await store.scan(KeyRange.under(""))
    if HEAD_KEY not in pairs:
        raise InputError("The store has never had a leader, so there is nothing to back up.")
    backup = Backup(
        epoch=Head.decode(pairs[HEAD_KEY]).epoch,
        values=ledger.replay(_under(ledger.PREFIX, pairs)).values,
        blobs=list(records.assemble(_under(blobs.PREFIX, pairs)).values()),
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
        await term.commit({**dict.fromkeys(await term.load()), **backup.values})
    finally:
        await term.resign()
    return backup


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
