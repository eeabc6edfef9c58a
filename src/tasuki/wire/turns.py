"""Round-robin parsing among connections, so that the event loop stays responsive with many of them."""

import asyncio
import time
import weakref
from collections import deque
from collections.abc import Callable

_ROUND_S = 0.002
"""How much of each round of the event loop they get, all together."""

_Turn = Callable[[], None]

_lines: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, deque[_Turn]] = weakref.WeakKeyDictionary()
"""An event loop has a line just while `_serve` is due or running."""


def wait_for_turn(take_turn: _Turn) -> None:
    """Queue a function to be called in turn. It must be short, and may queue itself again."""
    loop = asyncio.get_running_loop()
    if loop not in _lines:
        _lines[loop] = deque()
        loop.call_soon(_serve, loop)
    _lines[loop].append(take_turn)


def _serve(loop: asyncio.AbstractEventLoop) -> None:
    line, end_s = _lines[loop], time.monotonic() + _ROUND_S
    try:
        line.popleft()()
        while line and time.monotonic() < end_s:
            line.popleft()()
    finally:
        if line:
            loop.call_soon(_serve, loop)
        else:
            del _lines[loop]
