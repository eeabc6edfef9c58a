"""Keeps the work that was done for an edit whose time ran out, for its repeat."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, TypeVar

Outcome = TypeVar("Outcome")
Drafted = TypeVar("Drafted")

_MOST_KEPT = 32


class Compilations:
    """The compiling that is done for one edit. If its time runs out, it is kept for the repeat.

    Each compilation is a function of its `inputs` alone. An unfinished compilation goes on, and keeps its
    place in the queue.
    """

    def __init__(self) -> None:
        self._begun: list[tuple[object, asyncio.Task[Any]]] = []

    async def outcome(
        self, inputs: object, work: Callable[[], Coroutine[Any, Any, Outcome]], draft: asyncio.Future[Drafted]
    ) -> Outcome | Drafted:
        """Return what the work for these inputs gives, or else the `draft` if that comes first."""
        self._begun = [(known, task) for known, task in self._begun if not _has_failed(task)]
        task = next((task for known, task in self._begun if known == inputs), None)
        if task is None:
            task = asyncio.create_task(work())
            task.add_done_callback(_has_failed)  # Retrieve the task's error, since its caller may be gone.
            self._begun.append((inputs, task))
        await asyncio.wait([task, draft], return_when=asyncio.FIRST_COMPLETED)
        outcome: Outcome | Drafted = task.result() if task.done() else draft.result()
        return outcome

    def give_up(self) -> None:
        for _, task in self._begun:
            task.cancel()
        self._begun = []


def _has_failed(task: asyncio.Task[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)


class KeptCompilations:
    """Keeps the compilations of the last few edits that timed out, each for a while."""

    def __init__(self, for_s: float) -> None:
        self._for_s = for_s
        self._kept: dict[Hashable, tuple[Compilations, asyncio.TimerHandle]] = {}

    def keep(self, edit: Hashable, compilations: Compilations) -> None:
        self._forget(edit)
        if len(self._kept) >= _MOST_KEPT:
            self._forget(next(iter(self._kept)))
        self._kept[edit] = (
            compilations,
            asyncio.get_running_loop().call_later(self._for_s, self._forget, edit),
        )

    def take(self, edit: Hashable) -> Compilations:
        if edit not in self._kept:
            return Compilations()
        compilations, expiry = self._kept.pop(edit)
        expiry.cancel()
        return compilations

    def forget_all(self) -> None:
        for edit in list(self._kept):
            self._forget(edit)

    def _forget(self, edit: Hashable) -> None:
        self.take(edit).give_up()
