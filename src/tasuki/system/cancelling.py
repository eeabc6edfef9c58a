"""Keeps a loop that outlasts errors from outlasting its own cancellation."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

Outcome = TypeVar("Outcome")


async def unless_cancelled(work: Awaitable[Outcome]) -> Outcome:
    """Await some work. If the caller is cancelled meanwhile, that is raised, however the work ends.

    A task group that is cancelled just as a part of it fails raises only the failure. So does a `finally`
    that fails. A caller that tries again after failures would then never end.
    """
    (outcome,) = await asyncio.gather(work, return_exceptions=True)
    if isinstance(outcome, BaseException):
        try:
            raise outcome
        finally:
            del outcome  # Its traceback refers to this frame.
    return outcome
