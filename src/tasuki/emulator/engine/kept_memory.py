"""Words that outlive their process, in one sparse file in memory.

The file is a sequence of *regions*, each on pages of its own. A region has a header with its size and a
label, and then its words. No address is used twice, and a region that is gone leaves a hole. So there is no
directory that a crash could leave half written: a region exists exactly while its header has the magic word.
"""

import contextlib
import mmap
import os
import struct
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

WORD_BYTES = 8

Label = tuple[Any, ...]

# No count and no row's id has the top bit, so no word of a region without a header can pass for one.
_MAGIC, _NO_MAGIC = b"tasuki\xff\xff", bytes(8)
_HEADER = struct.Struct("=8sQQ")  # The magic word, the number of words, and the size of the label.
_WINDOW_BYTES = 64 << 20
"""Each mapping takes a descriptor, so small regions share one."""


class Region:
    """Zeroed words in this process's own memory. A page costs nothing until it is written."""

    def __init__(self, word_count: int) -> None:
        private = mmap.mmap(-1, max(word_count, 1) * WORD_BYTES, flags=mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # A kernel may be built without huge pages.
            private.madvise(mmap.MADV_NOHUGEPAGE)
        self.words = memoryview(private).cast("Q")

    def written(self) -> Iterator[range]:
        """Yield the spans outside which all words are 0. Each starts at an even word."""
        yield range(len(self.words))

    def disown(self) -> None:
        """Keep the words from any later process. This one may go on reading them."""


NewRegion = Callable[[int], Region]


class _FileRegion(Region):
    """Unlike private memory, a file gets a page for each one that is read. So holes are never read."""

    def __init__(self, descriptor: int, window: mmap.mmap, window_at: int, header_at: int) -> None:
        self._descriptor, self._window, self._header_at = descriptor, window, header_at
        _, word_count, label_bytes = _HEADER.unpack_from(window, header_at)
        start = header_at + _header_bytes(label_bytes)
        self.words = memoryview(window)[start : start + word_count * WORD_BYTES].cast("Q")
        self._words_at = window_at + start

    def written(self) -> Iterator[range]:
        at, end = self._words_at, self._words_at + self.words.nbytes
        while (start := _next_data(self._descriptor, at)) is not None and start < end:
            at = min(os.lseek(self._descriptor, start, os.SEEK_HOLE), end)
            yield range((start - self._words_at) // WORD_BYTES, (at - self._words_at) // WORD_BYTES)

    def disown(self) -> None:
        self._window[self._header_at : self._header_at + len(_MAGIC)] = _NO_MAGIC


class KeptMemory:
    """Takes over an empty file, or makes one with no name. A region is freed once nothing refers to it.

    A process dies if it writes a new page of a mapped file whose file system is full. So a region of a given
    file gets all its pages at once, or raises `OSError`. A file with no name has no such limit.
    """

    def __init__(self, descriptor: int | None = None) -> None:
        self.descriptor = os.memfd_create("tasuki-counts") if descriptor is None else descriptor
        self._may_fill_up = descriptor is not None
        self._lock = threading.Lock()
        self._file_bytes = 0
        self._window, self._window_at = self._map(_WINDOW_BYTES)
        self._used_bytes = 0
        weakref.finalize(self, os.close, self.descriptor)

    def region(self, label: Label, word_count: int) -> Region:
        encoded = msgspec.msgpack.encode(label)
        size_bytes = _region_bytes(word_count, len(encoded))
        window, window_at, at = self._find_room(size_bytes)
        if self._may_fill_up:
            os.posix_fallocate(self.descriptor, window_at + at, size_bytes)
        header = _HEADER.pack(_NO_MAGIC, word_count, len(encoded)) + encoded
        window[at : at + len(header)] = header
        window[at : at + len(_MAGIC)] = _MAGIC
        region = _FileRegion(self.descriptor, window, window_at, at)
        weakref.finalize(region, self._free, window, at, size_bytes).atexit = False
        return region

    def _find_room(self, size_bytes: int) -> tuple[mmap.mmap, int, int]:
        with self._lock:
            if size_bytes > _WINDOW_BYTES // 16:
                return *self._map(size_bytes), 0
            if self._used_bytes + size_bytes > _WINDOW_BYTES:
                (self._window, self._window_at), self._used_bytes = self._map(_WINDOW_BYTES), 0
            self._used_bytes += size_bytes
            return self._window, self._window_at, self._used_bytes - size_bytes

    def _map(self, size_bytes: int) -> tuple[mmap.mmap, int]:
        at, self._file_bytes = self._file_bytes, self._file_bytes + size_bytes
        os.ftruncate(self.descriptor, self._file_bytes)
        window = mmap.mmap(self.descriptor, size_bytes, offset=at)
        window.madvise(mmap.MADV_DONTFORK)  # A fork that dropped a region would free its parent's words.
        return window, at

    def _free(self, window: mmap.mmap, at: int, size_bytes: int) -> None:
        """It is a method so that the descriptor stays open for as long as any region."""
        window.madvise(mmap.MADV_REMOVE, at, size_bytes)


def regions_in(descriptor: int) -> Iterator[tuple[Label, Region]]:
    """Yield the regions of a `KeptMemory`, for reading. Its process must have stopped counting."""
    at = 0
    while (header_at := _next_data(descriptor, at)) is not None:
        magic, word_count, label_bytes = _HEADER.unpack(os.pread(descriptor, _HEADER.size, header_at))
        size_bytes = _region_bytes(word_count, label_bytes) if magic == _MAGIC else mmap.PAGESIZE
        if magic == _MAGIC:
            window = mmap.mmap(descriptor, size_bytes, offset=header_at, prot=mmap.PROT_READ)
            label = msgspec.msgpack.decode(window[_HEADER.size : _HEADER.size + label_bytes])
            yield tuple(label), _FileRegion(descriptor, window, header_at, 0)
        at = header_at + size_bytes


def _next_data(descriptor: int, at: int) -> int | None:
    try:
        return os.lseek(descriptor, at, os.SEEK_DATA)
    except OSError:  # Only a hole is left.
        return None


def _header_bytes(label_bytes: int) -> int:
    return _rounded_up(_HEADER.size + label_bytes, 64)


def _region_bytes(word_count: int, label_bytes: int) -> int:
    return _rounded_up(_header_bytes(label_bytes) + word_count * WORD_BYTES, mmap.PAGESIZE)


def _rounded_up(size: int, unit: int) -> int:
    return -(-size // unit) * unit
