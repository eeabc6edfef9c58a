"""The files of a register log, and what a node's next process makes of them.

A log is a stream of records, each after its length and its checksum. A *position* counts the stream's bytes.

```
cells        a header, a frame with a checkpoint, and frames with the stream from the checkpoint's position on
cells.ring   the end of the stream, which `cells` may lack. It is mapped, and never synced.
the witness  the log's name, and the position of its end. It is one mapped page in the machine's memory.
```

    **A log is whole only if its ring goes on from `cells`, as far as the witness has seen it go.**

Nothing on a disk can show that the whole disk was set back, as by a snapshot. So the witness is on no disk.
It outlives every process, and ends with the power, whose loss leaves any mix of the ring's pages.
"""

import io
import itertools
import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec
import structlog
import zstandard

from tasuki.emulator.engine import give_ring_a_witness, read_ring, record_checksum, take_from_ring
from tasuki.emulator.node.register_log import old_cells
from tasuki.forwarding.machine.registers.log import Checkpoint, Record
from tasuki.system.private_files import create_private, sync_folder
from tasuki.system.shared_files import SharedFile
from tasuki.wire.process_probe import CELLS_FILE, RING_FILE

NAME_BYTES = 16
"""A log's name is random, and ties its ring and its witness to it."""
DRAFT, LAST_DRAFT = (f"{CELLS_FILE}.{kind}" for kind in ("draft", "last"))
RING_BYTES = 4 << 20
_MAGIC = b"tasuki cells 1\n"
_FRAME = struct.Struct("<QQ")  # Its position, and the length of its compressed content.
_RECORD_HEAD = struct.Struct("<IQ")
_RING_HEAD_BYTES = 128 << 10  # As in engine/native/ring.h. The name follows the two positions there.
_POSITIONS, _NAME = struct.Struct("=QQ"), slice(64, 64 + NAME_BYTES)
_WITNESS = struct.Struct(f"=Q{NAME_BYTES}s")
_FAST_LEVEL = -3

log = structlog.get_logger()


class LogFile:
    """A log's open file. It is a draft until it takes the place of the last."""

    def __init__(self, path: Path, file: BinaryIO) -> None:
        self._path, self._file = path, file
        self._has_new_name = False

    @classmethod
    def draft(
        cls, folder: Path, name: bytes, position: int, checkpoint: Checkpoint, file_name: str = DRAFT
    ) -> "LogFile":
        folder.mkdir(parents=True, exist_ok=True)
        draft = cls(folder / file_name, create_private(folder / file_name))
        draft.append(_MAGIC + name + frame(position, msgspec.msgpack.encode(checkpoint)))
        return draft

    def __del__(self) -> None:
        """A draft that was given up must not keep a full disk full."""
        with suppress(OSError), self._file:
            if self._path.name != CELLS_FILE:
                self._file.truncate(0)

    def append(self, frames: bytes) -> None:
        rest = memoryview(frames)
        while rest:
            rest = rest[os.write(self._file.fileno(), rest) :]

    def take_the_place(self) -> None:
        self._path, self._has_new_name = self._path.replace(self._path.with_name(CELLS_FILE)), True

    def sync(self) -> None:
        os.fdatasync(self._file.fileno())
        if self._has_new_name:
            self._has_new_name = False
            for folder in itertools.islice(self._path.parents, 3):  # The node's disk may be new as well.
                sync_folder(folder)


def frame(position: int, content: bytes) -> bytes:
    packed = zstandard.ZstdCompressor(level=_FAST_LEVEL, write_checksum=True).compress(content)
    return _FRAME.pack(position, len(packed)) + packed


def with_head(position: int, record: bytes) -> bytes:
    return _RECORD_HEAD.pack(len(record), record_checksum(position, record)) + record


def ring_in_memory() -> mmap.mmap:
    return mmap.mmap(-1, _RING_HEAD_BYTES + RING_BYTES, flags=mmap.MAP_PRIVATE)


def ring_on_disk(folder: Path, name: bytes, position: int) -> mmap.mmap:
    """Return an empty ring. Its blocks are allotted now, since a full disk kills a mapping's writer."""
    with create_private(folder / RING_FILE) as file:
        os.posix_fallocate(file.fileno(), 0, _RING_HEAD_BYTES + RING_BYTES)
    with (folder / RING_FILE).open("r+b") as file:
        ring = mmap.mmap(file.fileno(), 0)
    ring.madvise(mmap.MADV_RANDOM)  # Reading ahead would give an idle ring all its pages.
    take_from_ring(ring, position)
    ring[_NAME] = name
    witness = witness_of(folder)
    try:
        with os.fdopen(witness.draft(), "r+b", buffering=0) as file:
            file.write(_WITNESS.pack(position, name))
            give_ring_a_witness(ring, file.fileno())
        witness.publish()
    except OSError as error:
        log.error("a crash will be reported as a loss of registers' writes", error=str(error))
        witness.remove()
    return ring


def witness_of(folder: Path) -> SharedFile:
    return SharedFile(folder, "witness")


def end_of(ring: mmap.mmap) -> int:
    end: int = _POSITIONS.unpack_from(ring)[0]
    return end


def remove(folder: Path) -> None:
    (folder / CELLS_FILE).unlink(missing_ok=True)
    remove_all_but_the_log(folder)


def remove_all_but_the_log(folder: Path) -> None:
    for name in (DRAFT, LAST_DRAFT, RING_FILE):
        (folder / name).unlink(missing_ok=True)
    witness_of(folder).remove()


def read(folder: Path) -> tuple[Checkpoint, list[Record], bool]:
    """Return what is sound of a log, and whether that is all that was ever appended."""
    try:
        content = (folder / CELLS_FILE).read_bytes()
        if not content.startswith(_MAGIC):
            return old_cells.checkpoint_of(content), [], False
        file = io.BytesIO(content[len(_MAGIC) :])
        name, frames = file.read(NAME_BYTES), _frames(file)
        start, packed = next(frames, (0, b""))
        checkpoint = msgspec.msgpack.decode(packed, type=Checkpoint)
    except (OSError, zstandard.ZstdError, msgspec.DecodeError) as error:
        if not isinstance(error, FileNotFoundError):
            log.error("the registers on the disk cannot be read", error=str(error))
        return (), [], False
    stream = bytearray()

    def add(position: int, more: bytes) -> bool:
        if has_no_gap := position <= start + len(stream):
            stream.extend(more[start + len(stream) - position :])
        return has_no_gap

    for position, more in frames:
        if not add(position, more):
            break
    in_the_ring = _read_ring(folder, name)
    is_whole = (
        in_the_ring is not None and add(*in_the_ring) and _is_witnessed(folder, name, start + len(stream))
    )
    records: list[Record] = []
    try:
        records.extend(_records(start, memoryview(stream)))
    except (struct.error, ValueError, msgspec.DecodeError):
        is_whole = False
    return checkpoint, records, is_whole


def _frames(file: BinaryIO) -> Iterator[tuple[int, bytes]]:
    """Yield each frame's position and content, up to the first that is cut short or damaged."""
    with suppress(struct.error, zstandard.ZstdError, OverflowError, MemoryError):
        while True:
            position, length = _FRAME.unpack(file.read(_FRAME.size))
            yield position, zstandard.decompress(file.read(length))


def _read_ring(folder: Path, name: bytes) -> tuple[int, bytes] | None:
    with suppress(OSError):
        ring = (folder / RING_FILE).read_bytes()
        if len(ring) == _RING_HEAD_BYTES + RING_BYTES and ring[_NAME] == name:
            appended, taken = _POSITIONS.unpack_from(ring)
            if taken <= appended <= taken + RING_BYTES:
                return read_ring(ring)
    return None


def _is_witnessed(folder: Path, name: bytes, end: int) -> bool:
    if (descriptor := witness_of(folder).open()) is None:
        return False
    with os.fdopen(descriptor, "rb") as file:
        seen_end, seen_name = _WITNESS.unpack(file.read(_WITNESS.size).ljust(_WITNESS.size))
    return bool(seen_name == name and seen_end <= end)


def _records(position: int, stream: memoryview) -> Iterator[Record]:
    """Yield the records up to the first that is cut short or damaged, and raise an error at that one."""
    decoder = msgspec.msgpack.Decoder(Record)
    while stream:
        length, checksum = _RECORD_HEAD.unpack_from(stream)
        end = _RECORD_HEAD.size + length
        if record_checksum(position, record := stream[_RECORD_HEAD.size : end]) != checksum:
            raise ValueError("A record of the register log is damaged.")
        yield decoder.decode(record)
        position, stream = position + end, stream[end:]
