"""Records in the audit trail who writes to a deployment, and what.

There may be thousands of writes a second, so only an author's first few in a minute get an event.
"""

import asyncio
import contextlib
import contextvars
import math
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

import msgspec
from cachetools import TTLCache

from tasuki.errors import TasukiError, UnavailableError
from tasuki.rollout import Deployment, Situation, State
from tasuki.rollout.model.state import WRITE_EVENT

EVENTS_COVER_S = 60.0
MOST_LISTED_DOCUMENTS = 5
"""Few people write more by hand in a minute."""
_LONGEST_WAIT_S = 0.25
"""A write's answer waits no longer for its event, which a repair can hold up."""
_LONGEST_READ_BYTES = 16 << 10
_LONGEST_DESCRIPTION = 400


class Described(NamedTuple):
    """`words` is called only for a write that is listed, which the first `most_listed` in a minute are."""

    words: Callable[[], str]
    most_listed: int


def document(body: bytes) -> Described:
    return Described(partial(_rows_in, body), MOST_LISTED_DOCUMENTS)


def batch(updates: int) -> Described:
    return Described(partial("over P4Runtime, with updates: {:,}".format, updates), 1)


def _rows_in(body: bytes) -> str:
    with contextlib.suppress(msgspec.DecodeError):  # A write that is broken off has not been checked.
        if len(body) <= _LONGEST_READ_BYTES:
            verbs = msgspec.json.decode(body, type=dict[str, list[dict[str, Any]] | None])
            words = "; ".join(_row(verb, row) for verb, rows in verbs.items() for row in rows or ())
            return f"to {words[:_LONGEST_DESCRIPTION]}{'…' * (len(words) > _LONGEST_DESCRIPTION)}"
    return f"of {len(body):,} bytes"


def _row(verb: str, row: dict[str, Any]) -> str:
    parts = (row.get(key) for key in ("table", "match", "action_name", "action_params"))
    return " ".join(
        [verb, *(p if isinstance(p, str) else msgspec.json.encode(p).decode() for p in parts if p)]
    )


class WriteAudit:
    def __init__(self, change: Callable[[Callable[[Situation], State]], Awaitable[State]]) -> None:
        self._change = change
        self._recent: TTLCache[tuple[str, str, int], list[str]] = TTLCache(math.inf, EVENTS_COVER_S)
        self._recording: set[asyncio.Task[None]] = set()

    async def note(self, deployment: Deployment, author: str, write: Described) -> None:
        """Record that a write has been made, unless a recent event covers it."""
        if task := self._begin(deployment, author, write, "gets"):
            await asyncio.wait([task], timeout=_LONGEST_WAIT_S)

    @contextlib.contextmanager
    def noting_doubt(self, deployment: Deployment, author: str, write: Described) -> Iterator[None]:
        """Record a write that is broken off, since it may have been made."""
        try:
            yield
        except (UnavailableError, asyncio.CancelledError):
            self._begin(deployment, author, write, "may have got")
            raise

    def _begin(
        self, deployment: Deployment, author: str, write: Described, verb: str
    ) -> asyncio.Task[None] | None:
        listed = self._recent.setdefault((deployment.id, author, write.most_listed), [])
        if len(listed) >= write.most_listed:
            return None
        listed.append(message := f"{deployment.name} {verb} a write {write.words()}.")
        ending = " Any more within a minute are not listed." * (len(listed) == write.most_listed)

        def decide(given: Situation) -> State:
            now, version = given.draft(), deployment.version
            now.record(
                WRITE_EVENT, message + ending, deployment=deployment.id, version=version, author=author
            )
            return now.state

        async def record() -> None:
            try:
                await self._change(decide)
            except TasukiError:
                listed.remove(message)  # The next write tries again.

        # The event is the leader's own, so that it outlasts the author's call and token.
        task = asyncio.create_task(record(), context=contextvars.Context())
        self._recording.add(task)
        task.add_done_callback(self._recording.discard)
        return task
