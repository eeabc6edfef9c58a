"""Fences a deposed leader, by chaining all the writes of one term with compare-and-swap.

One key, the head, names the leader and counts its writes. Every write swaps the head from the value
that the last write left to a value never used before. Hence:

- Once anyone else has swapped the head, no write of this term can succeed, however long it was delayed.
- A write whose outcome is unknown can be sent again. It takes effect once, and the answer says so.
- A delayed duplicate cannot undo a later write, because the head that it expects is gone.

Clocks decide only when to give up, never what is written.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, replace
from typing import NoReturn, Self, TypeVar

import msgspec

from tasuki.errors import DeposedError, UnavailableError
from tasuki.store.backends.interface import KeyRange, Store, StoreWrite, Usage

T = TypeVar("T")

HEAD_KEY = "head"
_RETRY_PAUSE_S = 0.05


@dataclass(frozen=True, slots=True)
class Head:
    """The value of the head key.

    `address` is None once the leader has resigned. `nonce` tells apart two bidders for one epoch.

    A leader that `needs_relief` cannot do its work, and asks another orchestrator to take the lead. `cluster`
    names the store's cluster, if several clusters could reach the store.
    """

    epoch: int
    name: str
    address: str | None
    nonce: str
    writes: int = 0
    needs_relief: bool = False
    cluster: str = ""

    def encode(self) -> bytes:
        return msgspec.json.encode(self)

    @classmethod
    def decode(cls, value: bytes) -> Self:
        return msgspec.json.decode(value, type=cls)


class Fence:
    """Each method raises `DeposedError` once the term is over."""

    def __init__(self, store: Store, head: Head, *, give_up_s: float) -> None:
        self.epoch = head.epoch
        self.ended = asyncio.Event()
        self.needs_relief = False
        self.written_bytes = 0
        self._store = store
        self._head = head
        self._give_up_s = give_up_s
        self._turn = asyncio.Lock()
        self._why_ended = ""
        self._written_at_s = time.monotonic()
        self._attempts: set[asyncio.Timeout] = set()

    async def write(self, write: StoreWrite) -> None:
        async with self._turn:
            head = replace(self._head, writes=self._head.writes + 1, needs_relief=self.needs_relief)
            await self._advance(head, write)
            self.written_bytes += sum(map(len, write.puts.values()))

    async def scan(self, keys: KeyRange, *, keys_only: bool = False) -> dict[str, bytes]:
        return await self._persist(lambda: self._store.scan(keys, keys_only=keys_only))

    async def scan_several(self, ranges: Sequence[KeyRange]) -> dict[str, bytes]:
        return await self._persist(lambda: self._store.scan_several(ranges))

    async def usage(self) -> Usage:
        return await self._persist(self._store.usage)

    async def confirm(self) -> None:
        value = await self._persist(lambda: self._store.get(HEAD_KEY))
        if value is None or Head.decode(value).nonce != self._head.nonce:
            self._fail("another has taken the lead")

    async def resign(self) -> None:
        async with self._turn:
            await self._advance(replace(self._head, address=None, writes=self._head.writes + 1), StoreWrite())
            self.end("it resigned")

    def end(self, why: str) -> None:
        self._why_ended = self._why_ended or why
        self.ended.set()

    def abandon(self, why: str) -> None:
        """End the term, and with it the calls that are waiting for the store. Their outcome is unknown."""
        self.end(why)
        while self._attempts:
            self._attempts.pop().reschedule(0)

    @property
    def quiet_s(self) -> float:
        """How long ago the last write landed."""
        return time.monotonic() - self._written_at_s

    def is_out_of_touch(self, *, for_s: float) -> bool:
        """Say whether a write is waiting for the store, and no write has succeeded for `for_s`."""
        return self._turn.locked() and self.quiet_s >= for_s

    def check(self) -> None:
        if self.ended.is_set():
            self._fail(self._why_ended)

    async def _advance(self, head: Head, write: StoreWrite) -> None:
        old, new = self._head.encode(), head.encode()
        try:
            found = await self._persist(lambda: self._store.swap(HEAD_KEY, old, new, write))
        except asyncio.CancelledError:
            # If this write took effect, a later write with the same count would mistake its answer for its
            # own.
            self.end("a write was abandoned")
            raise
        if found != new:
            self._fail("another has taken the lead")
        self._head, self._written_at_s = head, time.monotonic()

    async def _persist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        give_up_at = None
        while True:
            self.check()
            try:
                return await self._unless_abandoned(attempt)
            except UnavailableError as error:
                give_up_at = give_up_at or time.monotonic() + self._give_up_s
                if time.monotonic() >= give_up_at:
                    self._fail(f"the store is out of reach ({error})")
            await asyncio.sleep(_RETRY_PAUSE_S)

    async def _unless_abandoned(self, attempt: Callable[[], Awaitable[T]]) -> T:
        try:
            async with asyncio.timeout(None) as interruption:
                self._attempts.add(interruption)
                return await attempt()
        except TimeoutError:
            self.check()
            raise
        finally:
            self._attempts.discard(interruption)

    def _fail(self, why: str) -> NoReturn:
        self.end(why)
        raise DeposedError(f"Term {self.epoch} of {self._head.name} is over: {self._why_ended}.")
