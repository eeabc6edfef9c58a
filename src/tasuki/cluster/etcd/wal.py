"""How far an etcd member's Raft log reaches, read from its disk.

etcd reports its log position only while it has a quorum, and we need the position when it has none. The
format of its write-ahead log is the same from 3.4 to 3.6: frames of a 64-bit length and a protobuf record,
with a running CRC.
"""

import errno
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import google_crc32c

_ENTRY, _STATE, _CRC, _SNAPSHOT = 2, 3, 4, 5
_RECORD_TYPE, _RECORD_CRC = 1, 2
_ENTRY_TERM, _ENTRY_INDEX = 2, 3
_STATE_COMMIT = 3
_SNAPSHOT_INDEX, _SNAPSHOT_TERM = 1, 2
_CHECKED_RECORDS = 1024
"""A power loss tears only what one fsync would have saved, which is far fewer records than this."""


@dataclass(frozen=True, order=True, slots=True)
class LogPosition:
    """The last entry. Raft orders logs as these compare."""

    term: int = 0
    index: int = 0


def log_files(data: Path) -> list[Path]:
    return sorted((data / "member" / "wal").glob("*.wal"))


def log_position(data: Path) -> LogPosition:
    """A log that is garbage, or that its disk cannot read, counts as empty. etcd will not start on it either.

    Any other `OSError` is raised. The log may be whole, and the only one that has some write.
    """
    try:
        return _last_position(data)
    except (IndexError, KeyError):
        return LogPosition()
    except OSError as error:
        if error.errno == errno.EIO:
            return LogPosition()
        raise


def committed_position(data: Path) -> LogPosition:
    """Return the last entry that the log itself shows to be committed. A few later ones may be, too."""
    terms, committed = {}, LogPosition()
    for path in log_files(data):
        for kind, payload in _whole_records(_frames(path)):
            if kind == _ENTRY:
                fields = _numbers(payload)
                terms[fields[_ENTRY_INDEX]] = fields[_ENTRY_TERM]
            elif kind == _SNAPSHOT:
                fields = _numbers(payload)
                committed = max(committed, LogPosition(fields[_SNAPSHOT_TERM], fields[_SNAPSHOT_INDEX]))
            elif kind == _STATE and (index := _numbers(payload).get(_STATE_COMMIT)) in terms:
                committed = max(committed, LogPosition(terms[index], index))
    return committed


def is_log_damaged(data: Path) -> bool:
    """Say whether a record is broken that lies too far from the end for a power loss to have torn it."""
    for path in log_files(data):
        frames = _frames(path)
        if sum(1 for _ in _whole_records(frames)) < len(frames) - _CHECKED_RECORDS:
            return True
    return False


def _last_position(data: Path) -> LogPosition:
    snapshot = LogPosition()
    for path in reversed(log_files(data)):
        entry = None
        for kind, payload in _whole_records(_frames(path, last=_CHECKED_RECORDS)):
            if kind == _ENTRY:
                fields = _numbers(payload)
                entry = LogPosition(fields[_ENTRY_TERM], fields[_ENTRY_INDEX])
            elif kind == _SNAPSHOT:
                fields = _numbers(payload)
                snapshot = max(snapshot, LogPosition(fields[_SNAPSHOT_TERM], fields[_SNAPSHOT_INDEX]))
        if entry:
            return max(entry, snapshot)
    return snapshot


def _whole_records(frames: list[bytes]) -> Iterator[tuple[int, bytes]]:
    """Stops at a torn record, as etcd does when it starts."""
    crc = None
    for frame in frames:
        try:
            numbers, payload = _parse(frame)
            kind, recorded_crc = numbers[_RECORD_TYPE], numbers[_RECORD_CRC]
        except (IndexError, KeyError):
            return
        if crc is not None and kind != _CRC and google_crc32c.extend(crc, payload) != recorded_crc:
            return
        crc = recorded_crc
        yield kind, payload


def _frames(path: Path, *, last: int | None = None) -> list[bytes]:
    """The file is not mapped into memory, since a disk's failure would then kill this process with SIGBUS."""
    frames: deque[bytes] = deque(maxlen=last)
    size_bytes = path.stat().st_size
    with path.open("rb") as file:
        while length := int.from_bytes(file.read(8)[:7], "little"):
            frames.append(file.read(min(length + -length % 8, size_bytes))[:length])
    return list(frames)


def _numbers(message: bytes) -> dict[int, int]:
    return _parse(message)[0]


def _parse(message: bytes) -> tuple[dict[int, int], bytes]:
    """The integer fields of a protobuf message, and its one field of bytes."""
    numbers, payload, at = {}, b"", 0
    while at < len(message):
        tag, at = _varint(message, at)
        value, at = _varint(message, at)
        if tag & 7 == 0:
            numbers[tag >> 3] = value
        else:
            payload, at = message[at : at + value], at + value
    return numbers, payload


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte, at = message[at], at + 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value, at
        shift += 7
