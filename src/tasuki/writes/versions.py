"""The versions that a write must fit, and the one transaction that it makes on all their entries."""

from collections.abc import Generator, Iterable, Mapping, Sequence
from dataclasses import dataclass

from tasuki.entries import (
    MOST_UPDATES,
    Changes,
    CheckedUpdate,
    Code,
    Contents,
    Kind,
    Rejection,
    Schema,
    Space,
    Transaction,
)
from tasuki.entries.items import SESSION_SPACES, body_in, order_in, value_of

_ITEMS_IN_A_STEP = 500
_MOST_ITEMS = 2 * MOST_UPDATES
_TOO_MANY = Rejection(
    Code.RESOURCE_EXHAUSTED, f"a write may change {_MOST_ITEMS} entries, counting those that follow a group"
)


@dataclass(frozen=True, slots=True, eq=False)
class Version:
    """A version's schema and its lineage's entries. `label` names it in a message."""

    label: str
    schema: Schema
    lineage: int
    contents: Contents


@dataclass(slots=True, eq=False)
class TwoBanks:
    """A table of a segment that two lineages share. Its switches hold the `size` distinct rows of both."""

    space: Space
    capacity: int
    one: Contents
    other: Contents
    size: int = 0

    def count(self) -> Generator[None, None, None]:
        self.size = len(self.one.spaces[self.space])
        for number, key in enumerate(self.other.spaces[self.space], 1):
            self.size += self.rows_for(key) - (key in self.one.spaces[self.space])
            if not number % _ITEMS_IN_A_STEP:
                yield

    def rows_for(self, key: bytes) -> int:
        values = self.one.get(self.space, key), self.other.get(self.space, key)
        return len({body_in(value) for value in values if value is not None})


class JointTransaction:
    """An update is judged by the latest version's entries. What it does there is then done to the others'.

    So an insert replaces a row that only an older version has, and a delete passes over one that it lacks.
    """

    def __init__(self, latest: Version, others: Sequence[Version], banks: Sequence[TwoBanks] = ()) -> None:
        self._sizes_before = {each: each.size for each in banks}
        self._latest, self._others = latest, others
        self._own = Transaction(latest.contents)
        self._transactions = {version.lineage: Transaction(version.contents) for version in others}
        self._transactions[latest.lineage] = self._own
        self._differs: dict[tuple[Version, Space], bool] = {}

    def apply(self, update: CheckedUpdate, order: int) -> Generator[None, None, Rejection | None]:
        """Carry out one update everywhere, or else nowhere. It yields after every so many items."""
        own = self._own
        marks = [len(transaction.steps) for transaction in self._transactions.values()]
        done = len(own.steps)
        rows_before = {b: b.rows_for(update.key) for b in self._sizes_before if b.space == update.space}
        rejection = own.apply(update, self._latest.schema, order)
        if rejection is None and update.space in SESSION_SPACES:
            self._log_in_both_pipelines(update)
        while rejection is None:
            rejection = self._repeat(own.steps[done:]) if self._others else None
            done = len(own.steps)
            if not done % _ITEMS_IN_A_STEP:
                yield
            if rejection or not own.stale:
                break
            rejection = own.refresh_next() if done + len(own.stale) <= _MOST_ITEMS else _TOO_MANY
        if rows_before and not rejection:
            rejection = _take_room(rows_before, update.key)
        if rejection:
            for transaction, mark in zip(self._transactions.values(), marks, strict=True):
                transaction.roll_back(mark)
        return rejection

    def roll_back(self) -> None:
        for transaction in self._transactions.values():
            transaction.roll_back()
        for banks, size in self._sizes_before.items():
            banks.size = size

    def changes(self) -> dict[int, Changes]:
        """Return what has changed, by lineage."""
        return {lineage: each.changes() for lineage, each in self._transactions.items() if each.steps}

    def _log_in_both_pipelines(self, update: CheckedUpdate) -> None:
        """Write a session to the pipeline that makes no clones too, since it may in another version."""
        value = self._own.contents.get(update.space, update.key)
        for space in SESSION_SPACES:
            if space not in self._latest.schema.session_spaces:
                self._own.put(space, update.key, value)

    def _repeat(self, steps: Iterable[tuple[Space, bytes, bytes | None, bytes | None]]) -> Rejection | None:
        for space, key, _, value in steps:
            passed_over = self._with_other_rows(space) if value is None else {}
            if (version := passed_over.get(self._latest.lineage)) is not None:
                why = f"it does not fit {version.label}: the table has other keys, or const entries"
                return Rejection(Code.FAILED_PRECONDITION, why)
            for lineage, transaction in self._transactions.items():
                if transaction is not self._own and lineage not in passed_over:
                    old = transaction.contents.get(space, key)
                    in_old_order = value_of(order_in(old), body_in(value)) if old and value else value
                    transaction.put(space, key, in_old_order)
            for version in self._others:
                if value is not None and (rejection := self._why_unfit(version, space, key, value)):
                    return rejection
        return None

    def _with_other_rows(self, space: Space) -> dict[int, Version]:
        """Find, by lineage, the versions in which a row's key would name some other row, or a const one."""
        found = {}
        for version in self._others if space.kind is Kind.ROW and space not in SESSION_SPACES else ():
            schema = version.schema
            if space.name in schema.tables and not schema.has_the_rows_of(self._latest.schema, space.name):
                found[version.lineage] = version
        return found

    def _why_unfit(self, version: Version, space: Space, key: bytes, value: bytes) -> Rejection | None:
        origin, schema = self._latest.schema, version.schema
        if space in SESSION_SPACES:
            if not schema.session_spaces:
                return Rejection(
                    Code.FAILED_PRECONDITION, f"it does not fit {version.label}: it has no clones"
                )
            if space not in origin.session_spaces or space not in schema.session_spaces:
                return None
        if (version, space) not in self._differs:
            self._differs[version, space] = not schema.allows_all_of(origin, space)
        if self._differs[version, space] and (why := schema.why_unfit(origin, space, key, body_in(value))):
            return Rejection(Code.FAILED_PRECONDITION, f"it does not fit {version.label}: {why}")
        if len(version.contents.spaces[space]) > schema.capacity(space):
            return Rejection(Code.RESOURCE_EXHAUSTED, f"{space} is full in {version.label}")
        return None


def _take_room(rows_before: Mapping[TwoBanks, int], key: bytes) -> Rejection | None:
    """Count what an update has added to the tables that hold two banks, unless one has no room for it."""
    growth = {banks: banks.rows_for(key) - before for banks, before in rows_before.items()}
    for banks, more in growth.items():
        if more > 0 and banks.size + more > banks.capacity:
            why = f"{banks.space} is full while it holds the rows of two versions, until the rollout ends"
            return Rejection(Code.RESOURCE_EXHAUSTED, why)
    for banks, more in growth.items():
        banks.size += more
    return None
