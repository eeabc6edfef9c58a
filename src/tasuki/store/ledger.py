"""A map from names to bytes, changed atomically however large the change.

Commit *n* is the record `ledger/n.changes`. Now and then the whole map after commit *n* is saved as
`ledger/n.whole`, and everything before that is deleted. A record appears in one step, so a commit does.
If room is short, a commit that replaces large values is saved only as `ledger/n.whole`.

A commit of many megabytes can be *staged*, so that other commits need not wait for it. Its values are first
committed a few at a time, under keys that no reader sees. One small commit then renames them all.
"""

import asyncio
import itertools
import math
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace

import msgspec
from zstandard import ZstdError

from tasuki.errors import DamagedError
from tasuki.store import records
from tasuki.store.backends.interface import KeyRange, StoreWrite
from tasuki.store.fence import Fence

Changes = Mapping[str, bytes | None]
_Recorded = Mapping[str, bytes | bool | None]
"""True moves a key's staged value to it."""

PREFIX = "ledger/"
_STAGED = "staged:"
_STAGED_AT_ONCE_BYTES = 2 << 20
_RECORD_OVERHEAD_BYTES = 256
_LEAST_LOG_BYTES = 512 << 10
_ENCODED_AT_ONCE_BYTES = 1 << 20
_LONG_MAP = b"\xdf"
_REMEDY = "Restore a backup into an empty state folder."


@dataclass
class ReplayedLedger:
    """The map after commit `number`, and the room that its records take."""

    values: dict[str, bytes] = field(default_factory=dict)
    number: int = 0
    whole_bytes: int = 0
    log_bytes: int = 0
    recorded_bytes: int = 0
    """The size before compression of all values in those records."""
    replaced_bytes: int = 0
    """The part of `recorded_bytes` that later commits have replaced or deleted."""

    def apply(self, changes: _Recorded) -> None:
        for key, value in changes.items():
            self.replaced_bytes += len(self.values.get(key, b""))
            if value is None:
                self.values.pop(key, None)
            elif isinstance(value, bool):
                self.values[key] = self.values.pop(_STAGED + key)
            else:
                self.values[key] = value
                self.recorded_bytes += len(value)

    def start_log(self, whole_bytes: int) -> None:
        """Count the room anew from a checkpoint of this size."""
        self.whole_bytes, self.log_bytes = whole_bytes, 0
        self.recorded_bytes, self.replaced_bytes = self.recorded_bytes - self.replaced_bytes, 0

    @property
    def garbage_bytes(self) -> int:
        """Estimate the room that a checkpoint would free."""
        return (self.whole_bytes + self.log_bytes) * self.replaced_bytes // max(self.recorded_bytes, 1)

    def committed(self) -> dict[str, bytes]:
        return {key: value for key, value in self.values.items() if not key.startswith(_STAGED)}


def replay(found: Mapping[str, bytes]) -> ReplayedLedger:
    """Apply the ledger's records in order, from its last checkpoint on.

    Raise if a record is damaged or missing.
    """
    names = list(found)
    checkpoints = [index for index, name in enumerate(names) if name.endswith(".whole")]
    state = ReplayedLedger()
    for name in names[max(checkpoints, default=0) :]:
        number, _, kind = name.removeprefix(PREFIX).partition(".")
        if kind == "whole":
            state.whole_bytes = len(found[name])
        elif int(number) == state.number + 1:
            state.log_bytes += len(found[name]) + _RECORD_OVERHEAD_BYTES
        else:
            raise DamagedError(f"The store lacks commit {state.number + 1}. {_REMEDY}")
        state.number = int(number)
        state.apply(_unpack(name, found[name]))
    state.values = state.committed()
    return state


def _leftovers(pieces: Iterable[str], found: Mapping[str, bytes]) -> Iterator[KeyRange]:
    """Yield the records that were never finished, and those that the last checkpoint has replaced."""
    names = set(map(records.name_of, pieces))
    yield from map(records.keys_of, sorted(names - found.keys()))
    checkpoint = max((name for name in found if name.endswith(".whole")), default=None)
    if checkpoint and min(names) < checkpoint:
        yield KeyRange(PREFIX, checkpoint)


def _unpack(name: str, packed: bytes) -> _Recorded:
    try:
        return msgspec.msgpack.decode(records.decompress(packed), type=dict[str, bytes | bool | None])
    except (ZstdError, msgspec.DecodeError) as error:
        raise DamagedError(f"The store's record {name} is damaged. {_REMEDY}") from error


class Ledger:
    def __init__(self, fence: Fence, state: ReplayedLedger) -> None:
        self._fence = fence
        self._state = state
        self.checkpointed_s = -math.inf
        """When the last checkpoint ended, by the monotonic clock. It is infinite during one."""
        self.room_bytes = math.inf
        """The most that all its records together can take."""
        self.outgoing_bytes = 0
        """What a checkpoint under way takes beyond `stored_bytes`, until it deletes the old records."""
        self._turn, self._staging, self._checkpointing = asyncio.Lock(), asyncio.Lock(), asyncio.Lock()

    @classmethod
    async def read(cls, fence: Fence) -> "Ledger":
        """Also delete what a leader left that died in a commit. Its room is on no account."""
        pieces = await fence.scan(KeyRange.under(PREFIX))
        found = records.assemble(pieces)
        state = await asyncio.to_thread(replay, found)
        for leftover in _leftovers(pieces, found):
            await fence.write(StoreWrite(deletes=[leftover]))
        return cls(fence, state)

    @property
    def last_commit(self) -> int:
        return self._state.number

    async def values(self) -> dict[str, bytes]:
        async with self._turn:
            return self._state.committed()

    async def commit_in_stages(self, changes: Changes) -> None:
        stages, size_bytes = [dict[str, bytes]()], 0
        for key, value in changes.items():
            if value is not None:
                if size_bytes >= _STAGED_AT_ONCE_BYTES:
                    stages.append({})
                    size_bytes = 0
                stages[-1][key] = value
                size_bytes += len(value)
        async with self._staging:
            for stage in stages[:-1]:
                await self.commit({_STAGED + key: value for key, value in stage.items()})
            await self.commit({**changes, **dict.fromkeys(itertools.chain(*stages[:-1]), True)})

    async def commit(self, changes: _Recorded) -> None:
        async with self._turn:
            packed = await records.compress(msgspec.msgpack.encode(changes))
            is_tight = self._would_crowd_its_checkpoint(changes, len(packed))
            if is_tight and await self._commit_as_a_checkpoint(changes):
                return
            size = await self._save(_name(self._state.number + 1, "changes"), packed)
            self._state.apply(changes)
            self._state.number += 1
            self._state.log_bytes += size + _RECORD_OVERHEAD_BYTES

    def _would_crowd_its_checkpoint(self, changes: _Recorded, size_bytes: int) -> bool:
        """Say whether large old values, their replacements and a checkpoint would leave little to spare."""
        peak_bytes = self.stored_bytes + size_bytes + self.checkpoint_bytes
        if size_bytes < _LEAST_LOG_BYTES or self.room_bytes - peak_bytes >= size_bytes:
            return False
        return sum(len(self._state.values.get(key, b"")) for key in changes) >= _LEAST_LOG_BYTES

    async def _commit_as_a_checkpoint(self, changes: _Recorded) -> bool:
        """Save the whole map as it is after a commit, in place of that commit. Return whether it fitted."""
        async with self._checkpointing:
            after = replace(self._state, values=dict(self._state.values), number=self._state.number + 1)
            after.apply(changes)
            packed = await records.compress_pieces(_encoded(after.values))
            if self.stored_bytes + len(packed) > self.room_bytes:
                return False
            after.start_log(len(packed))
            self.outgoing_bytes = len(packed)
            await self._save_whole(after.number, packed)
            self._state, self.outgoing_bytes = after, 0
            return True

    @property
    def checkpoint_bytes(self) -> int:
        """Estimate the room that the next checkpoint needs, beside the records that it replaces."""
        return self._state.whole_bytes + self._state.log_bytes - self._state.garbage_bytes

    @property
    def stored_bytes(self) -> int:
        return self._state.whole_bytes + self._state.log_bytes

    async def checkpoint_if_due(
        self, *, most_garbage_bytes: float = math.inf, free_bytes: float = math.inf
    ) -> None:
        """Due once the log or the garbage outweighs the map, so at most half of all writing is checkpoints.

        A store that is small for its map gets more of them. Commits go on meanwhile. A checkpoint that would
        not fit is not begun, since its pieces would leave no room even for a deletion.
        """
        state, needed_bytes = self._state, self.checkpoint_bytes
        is_log_long = state.log_bytes >= max(_LEAST_LOG_BYTES, state.whole_bytes)
        is_wasteful = state.garbage_bytes >= max(_LEAST_LOG_BYTES, min(needed_bytes, most_garbage_bytes))
        if not (is_log_long or is_wasteful) or needed_bytes > free_bytes or self._checkpointing.locked():
            return
        async with self._checkpointing:
            self.checkpointed_s, number = math.inf, state.number
            self.outgoing_bytes = self.stored_bytes
            state.start_log(needed_bytes)
            packed = await records.compress_pieces(_encoded(dict(state.values)))
            await self._save_whole(number, packed)
            state.whole_bytes, self.outgoing_bytes = len(packed), 0

    async def _save_whole(self, number: int, packed: bytes) -> None:
        name = _name(number, "whole")
        await self._save(name, packed)
        await self._fence.write(StoreWrite(deletes=[KeyRange(PREFIX, name)]))
        self.checkpointed_s = time.monotonic()

    async def _save(self, name: str, packed: bytes) -> int:
        for write in records.writes_for({name: packed}):
            await self._fence.write(write)
        return len(packed)


def _encoded(values: Mapping[str, bytes]) -> Iterator[bytearray]:
    """Yield a map's MessagePack in pieces. Encoding millions of rows at once would stall the leader."""
    encoder, piece = msgspec.msgpack.Encoder(), bytearray(_LONG_MAP + len(values).to_bytes(4))
    for each in itertools.chain.from_iterable(values.items()):
        encoder.encode_into(each, piece, -1)
        if len(piece) >= _ENCODED_AT_ONCE_BYTES:
            yield piece
            piece = bytearray()
    yield piece


def _name(number: int, kind: str) -> str:
    return f"{PREFIX}{number:016}.{kind}"
