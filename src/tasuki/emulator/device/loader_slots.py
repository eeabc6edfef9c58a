"""Limits how many loaders one machine has at once, so that a burst of them cannot exhaust its memory.

A slot is a lock on one byte of a file that all switches inherit. The kernel frees it if its switch dies.
Waiting for one only makes an outage longer. See journal/decisions/loaders-share-the-memory.md.
"""

import contextlib
import fcntl
import os
import secrets
import time

_NODE_BYTES, _LOADER_BYTES = 15 << 20, 16 << 20
_FEWEST = 64
_TRIES_AT_ONCE, _RETRY_S = 16, 0.25
_FIRST_SLOT = 1 << 22
"""Above every process id. A switch that waits locks the byte of its own id, to tell the others."""


class LoaderSlots:
    """Shared by the processes that are forked after it is made. Each may hold one slot."""

    def __init__(self, count: int) -> None:
        self._count = count
        self._file = os.memfd_create("loader-slots")

    def take(self) -> int:
        """Block until a slot is free, and return it."""
        while (slot := self._try_to_take()) is None:
            fcntl.lockf(self._file, fcntl.LOCK_EX, 1, os.getpid())
            time.sleep(_RETRY_S)
        fcntl.lockf(self._file, fcntl.LOCK_UN, 1, os.getpid())
        return slot

    def _try_to_take(self) -> int | None:
        for _ in range(_TRIES_AT_ONCE):
            slot = _FIRST_SLOT + secrets.randbelow(self._count)
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, slot)
                return slot
        return None

    def are_awaited(self) -> bool:
        try:
            os.lockf(self._file, os.F_TEST, _FIRST_SLOT)
        except PermissionError:
            return True
        return False

    def give_back(self, slot: int) -> None:
        fcntl.lockf(self._file, fcntl.LOCK_UN, 1, slot)


def loaders_that_fit(nodes: int) -> int:
    """Give loaders a third of the memory that this many nodes leave. The control plane needs the rest."""
    spare_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") - nodes * _NODE_BYTES
    return max(_FEWEST, spare_bytes // 3 // _LOADER_BYTES)
