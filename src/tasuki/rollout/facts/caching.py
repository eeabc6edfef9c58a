"""Releases and generations never change, so what follows from them is cached for as long as they exist."""

import weakref
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

Subjects = TypeVarTuple("Subjects")
Result = TypeVar("Result")


def cached_while_alive(function: Callable[[*Subjects], Result]) -> Callable[[*Subjects], Result]:
    """By the identity of the arguments. The result must not refer to them, or they would never go."""
    results: dict[tuple[int, ...], tuple[Result, object]] = {}

    def cached(*subjects: *Subjects) -> Result:
        key = tuple(map(id, subjects))
        if key not in results:
            watches = [weakref.ref(s, lambda _: results.pop(key, None)) for s in subjects if s is not None]
            results[key] = function(*subjects), watches
        return results[key][0]

    return cached
