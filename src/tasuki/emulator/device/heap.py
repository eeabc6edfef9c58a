"""Returns free memory of the C heap to the system. The calls are glibc's, and are skipped elsewhere."""

import asyncio
import ctypes

_M_ARENA_MAX = -8
_REQUEST_FREED_S = 1.0
_libc = ctypes.CDLL(None)


def use_one_heap() -> None:
    """Makes all threads share one heap, since `shrink_soon` cannot trim a thread's own heap."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_ARENA_MAX, 1)


def shrink_soon() -> None:
    """Gives back the pages that the request now being served has passed through."""
    if hasattr(_libc, "malloc_trim"):
        asyncio.get_running_loop().call_later(_REQUEST_FREED_S, _libc.malloc_trim, 0)
