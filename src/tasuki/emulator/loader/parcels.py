"""A *parcel* is a pickled value in a memory file. Its descriptor passes between processes, and not its bytes.

Several switches may read one parcel at once, so nobody reads from its shared offset.
"""

import os
import pickle
import socket
from array import array
from collections.abc import Sequence
from dataclasses import dataclass, replace
from io import FileIO
from mmap import mmap
from typing import Any, Generic, TypeVar

from tasuki.emulator.engine.memory import WORD_BYTES, room_to_wrap

T = TypeVar("T")

_LENGTH_BYTES = 8
_LONGEST_NOTE_BYTES = 4096
_MOST_FILES = 2


@dataclass(frozen=True, slots=True)
class WithWords(Generic[T]):
    """A loader's result, and `count` words that go straight into their `room_to_wrap` in the switch.

    Pickled, a bank of a million rows was copied five times more, which took as long as laying it out.
    """

    result: T
    count: int
    words: "array[int] | mmap | None"


def pack(value: object) -> FileIO:
    if isinstance(value, WithWords):
        return of_pickle(pickle.dumps(replace(value, words=None)), value.words)
    return of_pickle(pickle.dumps(value))


def of_pickle(pickled: bytes, words: "array[int] | mmap | None" = None) -> FileIO:
    parcel = FileIO(os.memfd_create("parcel"), "r+")
    with open(parcel.fileno(), "wb", closefd=False) as writer:
        writer.writelines((len(pickled).to_bytes(_LENGTH_BYTES), pickled, words or b""))
    return parcel


def unpack(parcel: FileIO) -> Any:
    pickled = bytearray(int.from_bytes(os.pread(parcel.fileno(), _LENGTH_BYTES, 0)))
    _read_into(memoryview(pickled), parcel, _LENGTH_BYTES)
    if not isinstance(value := pickle.loads(pickled), WithWords):
        return value
    words = room_to_wrap(value.count)
    _read_into(memoryview(words)[: value.count * WORD_BYTES], parcel, _LENGTH_BYTES + len(pickled))
    return replace(value, words=words)


def size_bytes(parcel: FileIO) -> int:
    return os.fstat(parcel.fileno()).st_size


def _read_into(unread: memoryview, parcel: FileIO, offset: int) -> None:
    while unread:
        if not (count := os.preadv(parcel.fileno(), [unread], offset)):
            raise EOFError
        unread, offset = unread[count:], offset + count


def send(sock: socket.socket, note: bytes, files: Sequence[FileIO | socket.socket]) -> None:
    """Send one message. Its `note` is short, and not empty."""
    socket.send_fds(sock, [note], [each.fileno() for each in files])


def receive(sock: socket.socket, count: int) -> tuple[bytes, list[int]]:
    """Return a message's note and its `count` descriptors. Raises `EOFError` if the sender has gone."""
    note, descriptors, _, _ = socket.recv_fds(sock, _LONGEST_NOTE_BYTES, _MOST_FILES)
    if not note:
        raise EOFError
    if len(descriptors) != count:
        for descriptor in descriptors:
            os.close(descriptor)
        raise OSError("This process may open no more files.")
    return note, descriptors


def socket_pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
