"""A queue for each tenant's requests, so that a burst from one is served in turn and delays no other."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import AsyncIterator

from fastapi import HTTPException

SERVED_AT_ONCE = 8
MOST_UNDER_WAY = 1024


class TenantQueues:
    """Reads have a queue of their own, so that a tenant can watch while its edits are being solved."""

    def __init__(self) -> None:
        self._under_way: Counter[str] = Counter()
        self._turns: dict[tuple[str, bool], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(SERVED_AT_ONCE)
        )

    @contextlib.asynccontextmanager
    async def turn(self, tenant: str | None, *, is_read: bool) -> AsyncIterator[contextlib.AsyncExitStack]:
        """Wait for the tenant's turn, which ends early if the result is closed. The operator is None."""
        if tenant is None:
            yield contextlib.AsyncExitStack()
            return
        if self._under_way[tenant] >= MOST_UNDER_WAY:
            detail = f"A tenant may have {MOST_UNDER_WAY} requests under way. Try again in a second."
            raise HTTPException(429, detail, {"Retry-After": "1"})
        self._under_way[tenant] += 1
        try:
            async with contextlib.AsyncExitStack() as turn:
                await turn.enter_async_context(self._turns[tenant, is_read])
                yield turn
        finally:
            self._under_way[tenant] -= 1
