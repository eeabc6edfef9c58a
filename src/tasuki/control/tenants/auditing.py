"""Records in the audit trail who writes to a deployment.

There may be thousands of writes a second, so one event stands for all of an author's writes in a minute.
"""

import asyncio
import contextlib
import contextvars
import math
from collections.abc import Awaitable, Callable, Iterator

from cachetools import TTLCache

from tasuki.errors import TasukiError, UnavailableError
from tasuki.rollout import Deployment, Situation, State
from tasuki.rollout.model.state import WRITE_EVENT

EVENT_COVERS_S = 60.0
_LONGEST_WAIT_S = 0.25
"""A write's answer waits no longer for its event, which a repair can hold up."""


class WriteAudit:
    def __init__(self, change: Callable[[Callable[[Situation], State]], Awaitable[State]]) -> None:
        self._change = change
        self._recent: TTLCache[tuple[str, str], asyncio.Task[None]] = TTLCache(math.inf, EVENT_COVERS_S)

    async def note(self, deployment: Deployment, author: str) -> None:
        """Record that a write has been made, unless a recent event covers it."""
        if task := self._begin(deployment, author):
            await asyncio.wait([task], timeout=_LONGEST_WAIT_S)

    @contextlib.contextmanager
    def noting_doubt(self, deployment: Deployment, author: str) -> Iterator[None]:
        """Record a write that is broken off, since it may have been made."""
        try:
            yield
        except (UnavailableError, asyncio.CancelledError):
            self._begin(deployment, author)
            raise

    def _begin(self, deployment: Deployment, author: str) -> asyncio.Task[None] | None:
        if (deployment.id, author) in self._recent:
            return None
        # The event is the leader's own, so that it outlasts the author's call and token.
        task = asyncio.create_task(self._record(deployment, author), context=contextvars.Context())
        self._recent[deployment.id, author] = task
        return task

    async def _record(self, deployment: Deployment, author: str) -> None:
        def decide(given: Situation) -> State:
            now = given.draft()
            message = f"{deployment.name} gets a write, and any more within a minute are not listed."
            now.record(
                WRITE_EVENT, message, deployment=deployment.id, version=deployment.version, author=author
            )
            return now.state

        try:
            await self._change(decide)
        except TasukiError:
            self._recent.pop((deployment.id, author), None)  # The next write tries again.
