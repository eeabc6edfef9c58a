"""Caches what is derived from the state, for as long as its inputs are unchanged.

A table remembers which keys were set, so the `differences` between two of its versions cost no walk of it.
`mapped` and `inverted` build on that. They derive one table from another, and redo only what has changed
since the version that they were last given. That decides the order of their keys, so sort where it matters.
"""

import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cached_property, partial
from typing import Any, Self, TypeVar, TypeVarTuple

Key = TypeVar("Key")
Record = TypeVar("Record")
Result = TypeVar("Result")
Subject = TypeVar("Subject")
Subjects = TypeVarTuple("Subjects")

_KEPT_WRITES = 1 << 13


def cached_while_alive(function: Callable[[*Subjects], Result]) -> Callable[[*Subjects], Result]:
    """Cache by the identity of the arguments. The result must not refer to them, or they would never go."""
    results: dict[tuple[int, ...], tuple[Result, object]] = {}

    def cached(*subjects: *Subjects) -> Result:
        key = tuple(map(id, subjects))
        if (known := results.get(key)) is None:
            forget = partial(results.pop, key)  # A weak reference passes itself, as the default.
            watches = [weakref.ref(each, forget) for each in subjects if each is not None]
            known = results[key] = function(*subjects), watches
        return known[0]

    return cached


@cached_while_alive
def difference(these: frozenset[str], but_not: frozenset[str]) -> frozenset[str]:
    """Subtract one long-lived set from another."""
    return frozenset(name for name in these if name not in but_not)


class TableToken:
    """Stands for the contents of a table, as a key of caches."""


@cached_while_alive
def known_while(_first: TableToken, _second: TableToken) -> dict[object, Any]:
    """Give a place for what follows from the contents that two stamps stand for."""
    return {}


_Write = tuple[int, Any, "_Write | None"]
"""Its depth, a key that was set or deleted, and the write before. Copies share their earlier writes."""


class IndexedTable(dict[Key, Record]):
    """A dictionary whose subclasses' cached properties are forgotten at every change.

    Each step of the planner asks the same few questions about every deployment. Answering each by a walk of
    the table would take time with the square of the fabric's size.
    """

    is_sealed = False

    @cached_property
    def stamp(self) -> TableToken:
        """A token that a table and its copies share, until one of them changes."""
        return TableToken()

    @cached_property
    def last_write(self) -> _Write:
        return 0, TableToken(), None

    def __setitem__(self, key: Key, record: Record) -> None:
        self._note_write(key)
        super().__setitem__(key, record)

    def __delitem__(self, key: Key) -> None:
        self._note_write(key)
        super().__delitem__(key)

    def _note_write(self, key: Key) -> None:
        if self.is_sealed:
            raise TypeError("A sealed table never changes. Change a copy.")
        cached = self.__dict__
        last: _Write | None = cached.get("last_write")
        cached.clear()
        if last and last[0] < _KEPT_WRITES:
            cached["last_write"] = last[0] + 1, key, last

    def __reduce__(self) -> tuple[type[Self], tuple[dict[Key, Record]]]:
        return type(self), (dict(self),)

    def copy(self) -> Self:
        """Copy the records, and share the indexes for as long as they hold."""
        copied = type(self)(self)
        copied.__dict__.update(self.__dict__, stamp=self.stamp, last_write=self.last_write, is_sealed=False)
        if self.is_sealed:
            copied.__dict__["_sealed_copy"] = self
        return copied

    def sealed(self) -> Self:
        """Forbid any further change, so that the table can be its own `snapshot`."""
        self.is_sealed = True
        self.__dict__.pop("_sealed_copy", None)
        return self

    @property
    def snapshot(self) -> Self:
        """The same contents in a table that never changes. It is made only once for them."""
        return self if self.is_sealed else self._sealed_copy

    @cached_property
    def _sealed_copy(self) -> Self:
        return self.copy().sealed()

    def put(self, key: Key, record: Record | None) -> None:
        """Set a record, or delete it for None. Setting the same record again is no change."""
        if record is None and key in self:
            del self[key]
        elif record is not None and self.get(key) is not record:
            self[key] = record

    def setdefault(self, key: Key, record: Any = None) -> Any:
        if key not in self:
            self[key] = record
        return self[key]

    def _refuse(self, *_: object, **__: object) -> Any:
        raise TypeError("An indexed table changes only by setting and deleting one key.")

    pop = popitem = clear = update = __ior__ = _refuse


def differences(old: Mapping[Key, Record], new: Mapping[Key, Record]) -> dict[Key, Record | None]:
    """Return the records of `new` that are not the same objects in `old`, and None for each deleted key."""
    if isinstance(old, IndexedTable) and isinstance(new, IndexedTable):
        if old.last_write is new.last_write:
            return {}
        written = _written_between(old.last_write, new.last_write, most=len(new) + len(old))
        if written is not None:
            return {key: new.get(key) for key in written if old.get(key) is not new.get(key)}
    found: dict[Key, Record | None] = {key: each for key, each in new.items() if old.get(key) is not each}
    return found | dict.fromkeys(old.keys() - new.keys())


def _written_between(first: _Write, second: _Write, *, most: int) -> Iterable[Any] | None:
    """List the keys written since two tables parted, oldest first. None if that is unknown, or long ago."""
    keys: list[Any] = []
    while first is not second:
        if first[0] > second[0]:
            first, second = second, first
        _, key, earlier = second
        if earlier is None or len(keys) > most:
            return None
        keys.append(key)
        second = earlier
    return keys[::-1]


def differ(first: Mapping[Any, Any], second: Mapping[Any, Any]) -> bool:
    """Compare two tables by value."""
    if isinstance(first, IndexedTable):
        return any(first.get(key) != record for key, record in differences(first, second).items())
    return first != second


Derived = Callable[[IndexedTable[Key, Record]], IndexedTable[Subject, Result]]


def derived_by(
    update: Callable[[IndexedTable[Subject, Result], Key, Record | None, Record | None], None],
) -> Derived[Key, Record, Subject, Result]:
    """`update` is given the derived table, and a key with its old and new record. Any thread may ask."""
    last = IndexedTable[Key, Record](), IndexedTable[Subject, Result]()

    def derive(table: IndexedTable[Key, Record]) -> IndexedTable[Subject, Result]:
        nonlocal last
        old, derived = last
        if old.stamp is not table.stamp:
            if changes := differences(old, table):
                derived = derived.copy()
            for key, record in changes.items():
                update(derived, key, old.get(key), record)
            last = table.snapshot, derived.sealed()
        return derived

    return derive


def mapped(function: Callable[[Record], Result | None]) -> Derived[Any, Record, Any, Result]:
    """Derive the table of a function's results, by the same keys. Results that are None are left out."""

    last = IndexedTable[Any, Record](), IndexedTable[Any, Result]().sealed()

    def derive(table: IndexedTable[Any, Record]) -> IndexedTable[Any, Result]:
        nonlocal last
        old, results = last
        if old.stamp is not table.stamp:
            for key, record in differences(old, table).items():
                result = None if record is None else function(record)
                if result is not (known := results.get(key)) and result != known:
                    results = results.copy() if results.is_sealed else results
                    results.put(key, result)
            last = table.snapshot, results.sealed()
        return results

    return derive


def inverted(
    function: Callable[[Record], Mapping[Subject, Result]],
) -> Derived[Any, Record, Subject, Mapping[Any, Result]]:
    """Derive, for each subject that a function names, its values there by the keys of their records."""

    def update(
        index: IndexedTable[Subject, Mapping[Any, Result]], key: Any, old: Record | None, new: Record | None
    ) -> None:
        before, after = {} if old is None else function(old), {} if new is None else function(new)
        if after is before:
            return
        for subject in before.keys() - after.keys():
            others = dict(index[subject])
            del others[key]
            index.put(subject, others or None)
        for subject, value in after.items():
            if subject not in before or before[subject] is not value:
                index[subject] = {**index.get(subject, {}), key: value}

    return derived_by(update)


def keys_where(holds: Callable[..., bool]) -> Callable[..., frozenset[Any]]:
    """Derive from several tables the keys whose records meet a condition. A missing record is None."""
    last: tuple[Sequence[Mapping[Any, Any]], frozenset[Any]] = (), frozenset()

    def derive(*tables: IndexedTable[Any, Any]) -> frozenset[Any]:
        nonlocal last
        olds, found = last
        if changed := set[Any]().union(*map(differences, olds or [{}] * len(tables), tables)):
            found = (found - changed).union(
                key for key in changed if holds(*(table.get(key) for table in tables))
            )
            last = [table.snapshot for table in tables], found
        return found

    return derive
