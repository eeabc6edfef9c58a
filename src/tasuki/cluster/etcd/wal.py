"""How far an etcd member's Raft log reaches, read from its disk.

etcd will not say without a quorum, and that is when we need to know. The format of its write-ahead log
is the same from 3.4 to 3.6: frames of a 64-bit length and a protobuf record, with a running CRC.
"""

import mmap
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import google_crc32c

_ENTRY, _CRC, _SNAPSHOT = 2, 4, 5
_RECORD_TYPE, _RECORD_CRC = 1, 2
_ENTRY_TERM, _ENTRY_INDEX = 2, 3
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
    """A log that cannot be read counts as empty. etcd will not start on it either."""
    try:
        return _last_position(data)
    except (IndexError, KeyError, OSError):
        return LogPosition()


def _last_position(data: Path) -> LogPosition:
    snapshot = LogPosition()
    for path in reversed(log_files(data)):
        entry = None
        for kind, payload in _last_records(path):
            if kind == _ENTRY:
                fields = _numbers(payload)
                entry = LogPosition(fields[_ENTRY_TERM], fields[_ENTRY_INDEX])
            elif kind == _SNAPSHOT:
                fields = _numbers(payload)
                snapshot = max(snapshot, LogPosition(fields[_SNAPSHOT_TERM], fields[_SNAPSHOT_INDEX]))
        if entry:
            return max(entry, snapshot)
    return snapshot


def _last_records(path: Path) -> Iterator[tuple[int, bytes]]:
    """Stops at a torn record, as etcd does when it starts."""
    crc = None
    for frame in _last_frames(path):
        try:
            numbers, payload = _parse(frame)
            kind, recorded_crc = numbers[_RECORD_TYPE], numbers[_RECORD_CRC]
        except (IndexError, KeyError):
            return
        if crc is not None and kind != _CRC and google_crc32c.extend(crc, payload) != recorded_crc:
            return
        crc = recorded_crc
        yield kind, payload


def _last_frames(path: Path) -> list[bytes]:
    if path.stat().st_size == 0:
        return []
    spans: deque[tuple[int, int]] = deque(maxlen=_CHECKED_RECORDS)
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        at = 0
        while length := int.from_bytes(content[at : at + 7], "little"):
            spans.append((at + 8, at + 8 + length))
            at += 8 + length + -length % 8
        return [content[start:end] for start, end in spans]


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
