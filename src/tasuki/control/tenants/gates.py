"""A readers-writer lock: many tasks may share it, or one may hold it exclusively."""

import asyncio
import contextlib
import weakref
from collections.abc import AsyncIterator


class _Gate:
    def __init__(self) -> None:
        self.entrance = asyncio.Lock()
        self.inside = 0
        self.has_emptied = asyncio.Event()


class NamedLocks:
    """A readers-writer lock for each name.

    New readers wait behind a waiting writer, so the lock is not reentrant.
    """

    def __init__(self) -> None:
        self._gates: weakref.WeakValueDictionary[str, _Gate] = weakref.WeakValueDictionary()

    @contextlib.asynccontextmanager
    async def shared(self, name: str) -> AsyncIterator[None]:
        gate = self._gates.setdefault(name, _Gate())
        async with gate.entrance:
            gate.inside += 1
        try:
            yield
        finally:
            gate.inside -= 1
            if not gate.inside:
                gate.has_emptied.set()

    @contextlib.asynccontextmanager
    async def alone(self, name: str) -> AsyncIterator[None]:
        gate = self._gates.setdefault(name, _Gate())
        async with gate.entrance:
            if gate.inside:
                gate.has_emptied.clear()
                await gate.has_emptied.wait()
            yield
