"""Keeps what has been derived from the state, for as long as what it was derived from is unchanged."""

import weakref
from collections.abc import Callable, Mapping
from functools import cached_property
from typing import Any, Self, TypeVar, TypeVarTuple

Key = TypeVar("Key")
Record = TypeVar("Record")
Result = TypeVar("Result")
Subjects = TypeVarTuple("Subjects")


def cached_while_alive(function: Callable[[*Subjects], Result]) -> Callable[[*Subjects], Result]:
    """Cache by the identity of the arguments. The result must not refer to them, or they would never go."""
    results: dict[tuple[int, ...], tuple[Result, object]] = {}

    def cached(*subjects: *Subjects) -> Result:
        key = tuple(map(id, subjects))
        if key not in results:
            watches = [weakref.ref(s, lambda _: results.pop(key, None)) for s in subjects if s is not None]
            results[key] = function(*subjects), watches
        return results[key][0]

    return cached


@cached_while_alive
def difference(these: frozenset[str], but_not: frozenset[str]) -> frozenset[str]:
    """Subtract one long-lived set from another."""
    return frozenset(name for name in these if name not in but_not)


class Stamp:
    """Stands for the contents of a table, as a key of caches."""


@cached_while_alive
def known_while(_first: Stamp, _second: Stamp) -> dict[object, Any]:
    """Give a place for what follows from the contents that two stamps stand for."""
    return {}


class IndexedTable(dict[Key, Record]):
    """A dictionary whose subclasses' cached properties are forgotten at every change.

    Each step of the planner asks the same few questions about every deployment. Answering each by a walk of
    the table would take time with the square of the fabric's size.
    """

    @cached_property
    def stamp(self) -> Stamp:
        """The same for a table and its copies, until one of them changes."""
        return Stamp()

    def __setitem__(self, key: Key, record: Record) -> None:
        vars(self).clear()
        super().__setitem__(key, record)

    def __delitem__(self, key: Key) -> None:
        vars(self).clear()
        super().__delitem__(key)

    def copy(self) -> Self:
        """Copy the records, and share the indexes for as long as they hold."""
        copied = type(self)(self)
        vars(copied).update(vars(self), stamp=self.stamp)
        return copied

    def setdefault(self, key: Key, record: Any = None) -> Any:
        if key not in self:
            self[key] = record
        return self[key]

    def _refuse(self, *_: object, **__: object) -> Any:
        raise TypeError("An indexed table changes only by setting and deleting one key.")

    pop = popitem = clear = update = __ior__ = _refuse


def differ(first: Mapping[Any, Any], second: Mapping[Any, Any]) -> bool:
    """Compare two tables, at no cost if one is an untouched copy of the other."""
    if isinstance(first, IndexedTable) and isinstance(second, IndexedTable) and first.stamp is second.stamp:
        return False
    return first != second
