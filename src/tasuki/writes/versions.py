"""The versions that a write must fit, and the one transaction that it makes on all their entries."""

from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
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
from tasuki.entries.contents import MOST_BYTES
from tasuki.entries.groups import MOST_GROUPS_BYTES, TOO_MANY_GROUPS
from tasuki.entries.items import SESSION_SPACES, Step, body_in, order_in, own_calls_in, sources_in
from tasuki.p4 import RATES_PREFIX

_ITEMS_IN_A_STEP = 500
_MOST_ITEMS = 2 * MOST_UPDATES
_TOO_MANY = Rejection(
    Code.RESOURCE_EXHAUSTED, f"a write may change {_MOST_ITEMS} entries, counting those that follow a group"
)
_TOO_LARGE = Rejection(
    Code.RESOURCE_EXHAUSTED,
    f"a write may change {MOST_BYTES >> 20} MiB, counting the rows that follow a group",
)
_MOST_WORK_BYTES = 16 * MOST_BYTES
"""Of all the values that a write makes, with those that it overwrites or takes back itself."""
_USUAL_GROWTH = 2
"""A switch has a whole word for each number, of which the log has only the bytes that it needs."""

_Step = tuple[Space, bytes, bytes | None, bytes | None]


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
    Each lineage keeps its own rows: they follow its own members and groups, keep one that is deleted, and do
    not share a cell of a direct meter.

    `size_bytes` is what its changes take in the log and on a switch, and `unlogged_bytes` the part of that
    which the log does not show: lists of calls, and the padding of rows.
    """

    def __init__(self, latest: Version, others: Sequence[Version], banks: Sequence[TwoBanks] = ()) -> None:
        self._sizes_before = {each: each.size for each in banks}
        self._latest, self._others = latest, others
        self._own = Transaction(latest.contents)
        self._transactions = {version.lineage: Transaction(version.contents) for version in others}
        self._transactions[latest.lineage] = self._own
        self._differs: dict[tuple[Version, Space], bool] = {}
        self._step = Step(_ITEMS_IN_A_STEP)
        self._folded_items = self._work_bytes = 0
        self.size_bytes = self.unlogged_bytes = 0

    def apply(self, update: CheckedUpdate, order: int) -> Generator[None, None, Rejection | None]:
        """Carry out one update everywhere, or else nowhere. It yields after each `Step`."""
        if self._work_bytes > _MOST_WORK_BYTES:
            return _TOO_LARGE
        own, sizes_before = self._own, (self.size_bytes, self.unlogged_bytes)
        marks = [len(transaction.steps) for transaction in self._transactions.values()]
        done = len(own.steps)
        rows_before = {b: b.rows_for(update.key) for b in self._sizes_before if b.space == update.space}
        rejection = own.apply(update, self._latest.schema, order)
        if rejection is None and update.space in SESSION_SPACES:
            self._log_in_both_pipelines(update)
        rejection = rejection or self._repeat(own.steps[done:], update, order)
        if self._step.is_full_after(update.body) or len(own.stale) > _ITEMS_IN_A_STEP:
            yield
        while rejection is None:
            steps, done = own.steps[done:], len(own.steps)
            rejection = self._require_fit(steps) or self._weigh(steps)
            if rejection or not own.stale:
                break
            if self._step.is_full_after(*own.steps[-1][2:]):
                yield
            is_too_many = self._folded_items + done + len(own.stale) > _MOST_ITEMS
            rejection = _TOO_MANY if is_too_many else own.refresh_next()
        if own.steps and self._step.is_full_after(*own.steps[-1][2:]):
            yield
        if self._others and not rejection:
            rejection = yield from self._refresh_others()
        if rows_before and not rejection:
            rejection = _take_room(rows_before, update.key)
        for transaction, mark in zip(self._transactions.values(), marks, strict=True):
            if rejection:
                yield from transaction.roll_back(mark)
                self.size_bytes, self.unlogged_bytes = sizes_before
            elif (overwritten := transaction.fold(mark)) and transaction is own:
                self._folded_items += len(overwritten)
                for space, value in overwritten:
                    self._count(space, value, -1)
        return rejection

    def _weigh(self, steps: Sequence[_Step]) -> Rejection | None:
        """Count what some steps have written. Reject them if the write, or the groups, are then too large."""
        has_grown = False
        for space, key, old, value in steps:
            self.size_bytes += len(key)
            if value is not None:
                self._work_bytes += len(value)
                calls = self._count(space, value, 1)
                has_grown |= calls > 0 and (old is None or calls > own_calls_in(space.kind, old))
        for version in (self._latest, *self._others) if has_grown else ():
            if version.contents.groups_bytes(version.schema) > MOST_GROUPS_BYTES:
                return Rejection(Code.RESOURCE_EXHAUSTED, TOO_MANY_GROUPS)
        return _TOO_LARGE if self.size_bytes > MOST_BYTES else None

    def _count(self, space: Space, value: bytes, times: int) -> int:
        """Add a value to the sizes, or take it off. Return how many calls its list has."""
        call_bytes = self._latest.schema.call_bytes.get(space, 0)
        calls = own_calls_in(space.kind, value) if call_bytes else 0
        unlogged_bytes = calls * call_bytes + self._padding_bytes(space, value)
        self.unlogged_bytes += times * unlogged_bytes
        self.size_bytes += times * (len(value) + unlogged_bytes)
        return calls

    def _padding_bytes(self, space: Space, value: bytes) -> int:
        """Return by how much a row is larger on a switch than is usual for a value of its size."""
        if space.kind not in (Kind.ROW, Kind.DEFAULT):
            return 0
        widest = max(each.schema.row_bytes.get(space.name, 0) for each in (self._latest, *self._others))
        return max(0, widest - _USUAL_GROWTH * len(value))

    def roll_back(self) -> Iterator[None]:
        """Take all back, in steps. It may be begun again if it is left at one."""
        self.size_bytes = self.unlogged_bytes = 0
        for transaction in self._transactions.values():
            yield from transaction.roll_back()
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

    def _with_own_rates(self, update: CheckedUpdate) -> dict[Transaction, Schema]:
        """Find the other lineages in which a row has the same direct meter. Each gives it a free cell."""
        found: dict[Transaction, Schema] = {}
        latest, name = self._latest.schema, update.space.name
        rates = latest.tables[name].rates_table if update.space.kind is Kind.ROW else None
        for version in self._others if rates else ():
            schema = version.schema
            has_them = name in schema.tables and schema.tables[name].rates_table == rates
            if has_them and version.lineage != self._latest.lineage and schema.has_the_rows_of(latest, name):
                found.setdefault(self._transactions[version.lineage], schema)
        return found

    def _refresh_others(self) -> Generator[None, None, Rejection | None]:
        for transaction in self._transactions.values():
            while transaction.stale:
                done = len(transaction.steps)
                if done + len(transaction.stale) > _MOST_ITEMS or self._work_bytes > _MOST_WORK_BYTES:
                    return _TOO_MANY
                if rejection := transaction.refresh_next() or self._weigh(transaction.steps[done:]):
                    return rejection
                if self._step.is_full_after(transaction.steps[-1][3]):
                    yield
        return None

    def _copy(
        self, transaction: Transaction, space: Space, key: bytes, value: bytes | None
    ) -> Rejection | None:
        """Give another lineage an item, and any member or group that it names and that lineage lacks."""
        contents = transaction.contents
        if value is None:
            if not contents.is_in_use(space, key):
                transaction.put(space, key, None)
            return None
        for source in sources_in(body_in(value)):
            if contents.get(source.space, source.key) is None:
                lacking = self._own.contents.get(source.space, source.key)
                if rejection := self._copy(transaction, source.space, source.key, lacking):
                    return rejection
                if rejection := self._require_fit([(source.space, source.key, None, lacking)]):
                    return rejection
        return transaction.set(space, key, order_in(contents.get(space, key) or value), body_in(value))

    def _repeat(self, steps: Iterable[_Step], update: CheckedUpdate, order: int) -> Rejection | None:
        """Do an update's own steps to the other lineages. What follows from them is each one's own matter."""
        if not self._others:
            return None
        own_rates = self._with_own_rates(update)
        for transaction, schema in own_rates.items():
            has_the_row = not update.sets_only_rates or transaction.contents.get(update.space, update.key)
            if has_the_row and (rejection := transaction.apply_rates(update, schema, order)):
                return rejection
        for space, key, _, value in steps:
            have_done_it = own_rates if space != update.space else {}
            passed_over = self._with_other_rows(space) if value is None else {}
            if (version := passed_over.get(self._latest.lineage)) is not None:
                why = f"it does not fit {version.label}: the table has other keys, or const entries"
                return Rejection(Code.FAILED_PRECONDITION, why)
            for lineage, transaction in self._transactions.items():
                is_done = transaction is self._own or transaction in have_done_it or lineage in passed_over
                if not is_done and (rejection := self._copy(transaction, space, key, value)):
                    return rejection
        return None

    def _require_fit(self, steps: Iterable[_Step]) -> Rejection | None:
        """Reject the latest lineage's steps if another version has such an item, and could not hold it."""
        for space, key, _, value in steps if self._others else ():
            for version in self._others:
                if (
                    value
                    and not self._has_cells_of_its_own(version, space)
                    and version.contents.get(space, key)
                    and (rejection := self._why_unfit(version, space, key, value))
                ):
                    return rejection
        return None

    def _has_cells_of_its_own(self, version: Version, space: Space) -> bool:
        """Say whether a space has a direct meter's rates, which another lineage has put in other cells."""
        if version.lineage == self._latest.lineage or not space.name.startswith(RATES_PREFIX):
            return False
        schemas = version.schema, self._latest.schema
        return all(any(t.rates_table == space.name for t in each.tables.values()) for each in schemas)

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
