"""A table of the state that keeps what has been derived from it, until it changes."""

from functools import cached_property
from typing import Any, Self, TypeVar

Key = TypeVar("Key")
Record = TypeVar("Record")


class Stamp:
    """Stands for the contents of a table, as a key of caches."""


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
