"""Lets pure steps of the compiler reuse their results from a deployment's earlier versions.

A step names its subject and gives all its inputs. Its earlier result is returned only if those inputs are
equal, so a memo changes no answer. Each deployment has a memo of its own, which no other deployment can fill,
read or time. Outside `Memos.of` nothing is kept.
"""

from collections import deque
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, NamedTuple, TypeVar

Result = TypeVar("Result")

_JOBS_REMEMBERED = 3
"""A result is dropped once this many jobs have run its step without using it."""
_LEAST_BYTES = 4096


class _Kept(NamedTuple):
    inputs: object
    result: Any
    size_bytes: int


class _ResultCache:
    def __init__(self) -> None:
        self.this_job: dict[str, dict[Hashable, _Kept]] = {}
        self._by_step: dict[str, deque[dict[Hashable, _Kept]]] = {}
        self.left: _Kept | None = None
        self.recalled_bytes = 0

    @property
    def size_bytes(self) -> int:
        return self.recalled_bytes + (self.left.size_bytes if self.left else 0)

    def take(self, step: str, subject: Hashable) -> _Kept | None:
        for results in (self.this_job.setdefault(step, {}), *self._by_step.get(step, ())):
            if subject in results:
                return results.pop(subject)
        return None

    def end_job(self) -> None:
        for step, results in self.this_job.items():
            self._by_step.setdefault(step, deque(maxlen=_JOBS_REMEMBERED)).appendleft(results)
        self.this_job = {}
        kept = (each for jobs in self._by_step.values() for results in jobs for each in results.values())
        self.recalled_bytes = _LEAST_BYTES + sum(each.size_bytes for each in kept)


_in_use: ContextVar[_ResultCache | None] = ContextVar("memo", default=None)


def recall(
    step: str,
    subject: Hashable,
    inputs: object,
    work: Callable[[], Result],
    *,
    size_bytes: int | Callable[[Result], int],
) -> Result:
    """Return the memoised result of `work`.

    It must depend only on `subject` and `inputs`, and never be mutated.

    `size_bytes` estimates the memory that keeping the inputs and the result takes.
    """
    if (memo := _in_use.get()) is None:
        return work()
    kept = memo.take(step, subject)
    if kept is None or kept.inputs != inputs:
        made = work()
        kept = _Kept(inputs, made, size_bytes(made) if callable(size_bytes) else size_bytes)
    memo.this_job[step][subject] = kept
    result: Result = kept.result
    return result


def leave(inputs: object, result: object, *, size_bytes: int) -> None:
    """Leave a result that its user will mutate, for one later job. It replaces any that was left before."""
    if memo := _in_use.get():
        memo.left = _Kept(inputs, result, size_bytes)


def take_what_was_left(inputs: object) -> Any:
    """Return the result that was left for these inputs, or None. Either way none is left afterwards."""
    if (memo := _in_use.get()) is None:
        return None
    left, memo.left = memo.left, None
    return left.result if left and left.inputs == inputs else None


@contextmanager
def without_memo() -> Iterator[None]:
    """Turn the memo off, for work whose results would only displace more useful ones."""
    token = _in_use.set(None)
    try:
        yield
    finally:
        _in_use.reset(token)


class Memos:
    """One process's memos. Beyond `most_bytes`, the least recently used memos are dropped."""

    def __init__(self, most_bytes: int) -> None:
        self._most_bytes = most_bytes
        self._by_owner: dict[Hashable, _ResultCache] = {}

    @property
    def size_bytes(self) -> int:
        return sum(memo.size_bytes for memo in self._by_owner.values())

    @contextmanager
    def of(self, owner: Hashable) -> Iterator[None]:
        """Run one job with a deployment's memo. A memo that takes over a quarter of the room is not kept."""
        memo = self._by_owner.pop(owner, None) or _ResultCache()
        token = _in_use.set(memo)
        try:
            yield
        finally:
            _in_use.reset(token)
            memo.end_job()
            if memo.recalled_bytes <= self._most_bytes // 4:
                self._by_owner[owner] = memo
            while self.size_bytes > self._most_bytes:
                del self._by_owner[next(iter(self._by_owner))]
