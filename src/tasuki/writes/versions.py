"""The versions that a write must fit, and the one transaction that it makes on all their entries."""

import contextlib
from collections import Counter
from collections.abc import Generator, Iterable, Iterator, Sequence
from dataclasses import dataclass

from msgspec import structs

from tasuki.entries import (
    MOST_UPDATES,
    Changes,
    CheckedUpdate,
    Code,
    Contents,
    ItemKind,
    Rejection,
    Schema,
    Space,
    Transaction,
    Verb,
)
from tasuki.entries.contents import MOST_BYTES, MOST_BYTES_IN_A_WRITE
from tasuki.entries.following import Follower
from tasuki.entries.groups import MOST_GROUPS_BYTES, TOO_MANY_GROUPS, too_many_stock_members
from tasuki.entries.items import (
    SESSION_SPACES,
    ItemChange,
    WorkSlice,
    body_in,
    encode,
    order_in,
    own_calls_in,
    sources_in,
    values_of,
)
from tasuki.entries.partial import completed, has_more_than_an_action
from tasuki.entries.rows import rates_table, row_in
from tasuki.entries.runs import UpdateRun
from tasuki.entries.written import (
    SCHEMAS,
    WRITTEN,
    Original,
    key_without_a_place,
    marks_of,
    note_of,
    original_in,
    originals_of,
)
from tasuki.p4.key_conversion import CannotFollowError
from tasuki.writes.two_banks import TwoBanks, take_room

_ITEMS_IN_A_STEP = 500
_MOST_ITEMS = 2 * MOST_UPDATES
_TOO_MANY = Rejection(
    Code.RESOURCE_EXHAUSTED, f"a write may change {_MOST_ITEMS} entries, counting those that follow a group"
)
_TOO_LARGE = Rejection(
    Code.RESOURCE_EXHAUSTED,
    f"a write may change {MOST_BYTES_IN_A_WRITE >> 20} MiB, counting the rows that follow a group",
)
_MOST_WORK_BYTES = 16 * MOST_BYTES_IN_A_WRITE
"""The most bytes of all the values that a write makes, including any that it overwrites or rolls back."""
_USUAL_GROWTH = 2
"""A switch has a whole word for each number, of which the log has only the bytes that it needs."""

_Step = tuple[Space, bytes, bytes | None, bytes | None]


@dataclass(frozen=True, slots=True, eq=False)
class VersionEntries:
    """A version's schema and its lineage's entries. `label` names it in a message."""

    label: str
    schema: Schema
    lineage: int
    contents: Contents
    is_older: bool = True
    """An older version does without an argument that it has no parameter for. A coming one would lose it."""
    number: int = 0
    serves: bool = False
    is_stock: bool = False


class JointTransaction:
    """Validates each update against the latest version's entries, and then applies it to the other versions'.

    So an insert replaces a row that only an older version has, and a delete ignores a row that an older
    version lacks. Each lineage keeps its own rows: they follow its own members and groups, keep a member or
    group that is deleted, and do not share a cell of a direct meter. A lineage's items are in the shape of
    its newest version, and the update is converted to that shape.

    `size_bytes` is what its changes take in the log and on a switch, and `unlogged_bytes` the part of that
    which the log does not show: lists of calls, and the padding of rows.
    """

    def __init__(
        self,
        latest: VersionEntries,
        others: Sequence[VersionEntries],
        banks: Sequence[TwoBanks] = (),
    ) -> None:
        self._sizes_before = {each: each.size for each in banks}
        self._latest, self._others = latest, others
        self._own = Transaction(latest.contents)
        self._transactions = {version.lineage: Transaction(version.contents) for version in others}
        self._transactions[latest.lineage] = self._own
        self._newest: dict[int, VersionEntries] = {}
        for version in others:
            if version.lineage != latest.lineage:
                self._newest.setdefault(version.lineage, version)
        self._followers = {
            version: (
                Follower(
                    latest.schema,
                    version.schema,
                    drops_arguments=version.is_older,
                    keeps_unknown_members=version.is_older,
                    is_written=True,
                ),
                Follower(version.schema, latest.schema),
            )
            for version in self._newest.values()
        }
        self._differs: dict[tuple[VersionEntries, Space], bool] = {}
        self._serving = next((each for each in others if each.serves), None)
        self._step = WorkSlice(_ITEMS_IN_A_STEP)
        self._folded_items = self._work_bytes = 0
        self.size_bytes = self.unlogged_bytes = 0
        self.inserted_in_runs: list[tuple[Space, int, int]] = []
        """The space, the number of rows and the `size_bytes` of each run of inserts."""

    @property
    def latest_contents(self) -> Contents:
        return self._own.contents

    def apply(self, update: CheckedUpdate, order: int) -> Generator[None, None, Rejection | None]:
        """Carry out one update everywhere, or else nowhere. It yields after each `WorkSlice`."""
        if (owned := self._why_owned(update.space)) or self._work_bytes > _MOST_WORK_BYTES:
            return owned or _TOO_LARGE
        update = completed(update, self._own.contents, self._latest.schema)
        own, sizes_before = self._own, (self.size_bytes, self.unlogged_bytes)
        marks = [len(transaction.steps) for transaction in self._transactions.values()]
        done = len(own.steps)
        keys = {b: self._key_in_banks(b, update) for b in self._sizes_before if b.space == update.space}
        rows_before = {banks: banks.rows_for(key) for banks, key in keys.items()}
        rejection = own.apply(update, self._latest.schema, order)
        if rejection is None and update.space in SESSION_SPACES:
            self._log_in_both_pipelines(update)
        rejection = rejection or self._repeat(own.steps[done:], update, order)
        if self._step.is_full_after(update.body) or len(own.stale) > _ITEMS_IN_A_STEP:
            yield
        while rejection is None:
            steps, done = own.steps[done:], len(own.steps)
            rejection = self._require_fit(steps, self._latest) or self._weigh(steps)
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
            rejection = take_room(rows_before, keys)
        if not rejection:
            self._record(update)
        for transaction, mark in zip(self._transactions.values(), marks, strict=True):
            if rejection:
                yield from transaction.roll_back(mark)
                self.size_bytes, self.unlogged_bytes = sizes_before
            elif (overwritten := transaction.fold(mark)) and transaction is own:
                self._take_off(overwritten)
        return rejection

    def _take_off(self, overwritten: Iterable[tuple[Space, bytes]]) -> None:
        """Stop counting the values that later updates of the write have replaced. No note was counted."""
        for space, value in overwritten:
            if space.kind is not ItemKind.NOTE:
                self._folded_items += 1
                self._count(space, value, -1)

    def apply_run(self, run: UpdateRun, first_order: int) -> bool:
        """Apply a whole run at once, if `apply` is sure to reject none of its updates.

        Otherwise change nothing, and return False.
        """
        space, keys, contents = run.space, run.keys, self._own.contents
        if self._newest or not contents.is_plain(space) or not self._is_plain_everywhere(space):
            return False
        if self._why_owned(space):
            return False
        if is_an_insert := run.verb is Verb.INSERT:
            values = values_of(range(first_order, first_order + len(keys)), run.bodies)
        else:
            olds = list(map(contents.spaces[space].get, keys))
            if not all(olds) or len(set(keys)) < len(keys):
                return False
            if run.keeps and any(map(has_more_than_an_action, filter(None, olds))):
                return False
            values = values_of(map(order_in, filter(None, olds)), run.bodies)
        schemas = [version.schema for version in (self._latest, *self._others)]
        widest = max(schema.row_bytes[space.name] for schema in schemas)
        lengths = Counter(map(len, values))
        values_bytes = sum(length * count for length, count in lengths.items())
        padding_bytes = sum(
            max(0, widest - _USUAL_GROWTH * length) * count for length, count in lengths.items()
        )
        items_bytes = sum(map(len, keys)) + values_bytes
        size_bytes = items_bytes + padding_bytes
        if (
            len(contents.spaces[space]) + is_an_insert * len(keys) > min(s.capacity(space) for s in schemas)
            or contents.size_bytes + size_bytes > MOST_BYTES
            or self.size_bytes + size_bytes > MOST_BYTES_IN_A_WRITE
            or self._work_bytes + values_bytes > _MOST_WORK_BYTES
        ):
            return False
        if not is_an_insert:
            self._own.put_all(space, keys, values, olds)
        elif self._own.insert_all(space, keys, values, items_bytes):
            self.inserted_in_runs.append((space, len(keys), size_bytes))
        else:
            return False
        if marks := contents.spaces.get(marks_of(space)):
            for key in filter(marks.__contains__, keys):
                self._own.put(marks_of(space), key, None)
        self.size_bytes += size_bytes
        self.unlogged_bytes += padding_bytes
        self._work_bytes += values_bytes
        return True

    def _why_owned(self, space: Space) -> Rejection | None:
        """Every version gets a write, so none may own its table."""
        for version in (self._latest, *self._others):
            if version.schema.is_owned(space):
                whose = "" if version is self._latest else f" of {version.label}"
                why = f"the table is among the `owned_tables`{whose}, so only its file may change it"
                return Rejection(Code.PERMISSION_DENIED, why)
        return None

    def _is_plain_everywhere(self, space: Space) -> bool:
        """Say whether a row that the latest version allows needs nothing but room, in any of its lineage."""
        latest = self._latest.schema
        if rates_table(latest, space) or any(banks.space == space for banks in self._sizes_before):
            return False
        return all(version.schema.allows_all_of(latest, space) for version in self._others)

    def _weigh(self, steps: Sequence[_Step]) -> Rejection | None:
        """Count what some steps have written. Reject them if the write, or the groups, are then too large."""
        has_grown = has_groups = False
        for space, key, old, value in steps:
            self.size_bytes += len(key)
            if value is not None:
                self._work_bytes += len(value)
                calls = self._count(space, value, 1)
                has_grown |= calls > 0 and (old is None or calls > own_calls_in(space.kind, old))
                has_groups |= calls > 0
        for version in (self._latest, *self._others) if has_groups and self._latest.is_stock else ():
            for name, members in version.contents.members_by_table(version.schema).items():
                if why := too_many_stock_members(name, members, version.schema.tables[name].max_size):
                    return Rejection(Code.RESOURCE_EXHAUSTED, f"the {why}")
        for version in (self._latest, *self._others) if has_grown else ():
            if version.contents.groups_bytes(version.schema) > MOST_GROUPS_BYTES:
                return Rejection(Code.RESOURCE_EXHAUSTED, TOO_MANY_GROUPS)
        return _TOO_LARGE if self.size_bytes > MOST_BYTES_IN_A_WRITE else None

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
        if space.kind not in (ItemKind.ROW, ItemKind.DEFAULT):
            return 0
        widest = max(each.schema.row_bytes.get(space.name, 0) for each in (self._latest, *self._others))
        return max(0, widest - _USUAL_GROWTH * len(value))

    def roll_back(self) -> Iterator[None]:
        """Roll everything back, in steps. If it is interrupted between steps, it may be started again."""
        self.size_bytes = self.unlogged_bytes = 0
        for transaction in self._transactions.values():
            yield from transaction.roll_back()
        for banks, size in self._sizes_before.items():
            banks.size = size

    def changes(self) -> dict[int, Changes]:
        """Return what has changed, by lineage."""
        return {lineage: each.changes() for lineage, each in self._transactions.items() if each.steps}

    def written_among(self, space: Space, changes: list[ItemChange]) -> list[ItemChange]:
        """Leave out the latest version's rows that have changed only with their member or group."""
        marks = self._own.is_only_refreshed
        return [each for each in changes if not marks.get((space, each.key))] if marks else changes

    def _log_in_both_pipelines(self, update: CheckedUpdate) -> None:
        """Write a session to the pipeline that makes no clones too, since it may in another version."""
        value = self._own.contents.get(update.space, update.key)
        for space in SESSION_SPACES:
            if space not in self._latest.schema.session_spaces:
                self._own.put(space, update.key, value)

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

    def _key_in(self, version: VersionEntries, space: Space, key: bytes) -> bytes:
        """Return the key that names the same item in another lineage, and there names no other."""
        there, back = self._followers[version]
        found = there.key(space, key, version.contents.spaces[space])
        if any(each != key and self._own.contents.get(space, each) for each in back.spellings(space, found)):
            raise CannotFollowError("the table's keys cannot tell it from another row")
        return found

    def _key_in_banks(self, banks: TwoBanks, update: CheckedUpdate) -> bytes:
        for version in self._newest.values():
            if version.contents is banks.one:
                with contextlib.suppress(CannotFollowError):
                    return self._key_in(version, update.space, update.key)
        return update.key

    def _repeat(self, steps: Sequence[_Step], update: CheckedUpdate, order: int) -> Rejection | None:
        """Apply an update's own steps to the other lineages. Each lineage derives the consequences itself."""
        for version in self._newest.values():
            rates = rates_table(version.schema, update.space)
            has_own_rates = rates is not None and rates_table(self._latest.schema, update.space) is not None
            try:
                for space, key, _, value in steps:
                    is_its_own = has_own_rates and space != update.space
                    if not is_its_own and (rejection := self._copy(version, space, key, value)):
                        return rejection
            except CannotFollowError as error:
                return _does_not_fit(version, str(error))
            if has_own_rates and (rejection := self._repeat_rates(version, update, order)):
                return rejection
        return None

    def _repeat_rates(self, version: VersionEntries, update: CheckedUpdate, order: int) -> Rejection | None:
        """Give a row its rates in another lineage, which has its own cells for them."""
        try:
            key = self._key_in(version, update.space, update.key)
        except CannotFollowError:
            return None
        if update.meter_config and (why := self._followers[version][0].why_rates_are_lost(update.space)):
            return _does_not_fit(version, why)
        has_the_row = version.contents.get(update.space, key) is not None
        if has_the_row != (update.verb is Verb.DELETE):
            transaction = self._transactions[version.lineage]
            return transaction.apply_rates(structs.replace(update, key=key), version.schema, order)
        return None

    def _copy(
        self, version: VersionEntries, space: Space, key: bytes, value: bytes | None
    ) -> Rejection | None:
        """Give another lineage an item, and any member or group that it names and that lineage lacks."""
        transaction, contents = self._transactions[version.lineage], version.contents
        if value is None:
            with contextlib.suppress(CannotFollowError):  # Then that lineage has no such item.
                key = self._key_in(version, space, key)
                if version.schema.is_writable(space) and not contents.is_in_use(space, key):
                    transaction.put(space, key, None)
            return None
        if space in SESSION_SPACES and not version.schema.session_spaces:
            raise CannotFollowError("it has no clones")
        follower, own_key, key = self._followers[version][0], key, self._key_in(version, space, key)
        if contents.get(space, key) is None and not follower.keeps_state(space, own_key, key):
            raise CannotFollowError("its direct counter or meter would be another row's there")
        body = follower.body(space, key, body_in(value))
        for source in sources_in(body):
            if contents.get(source.space, source.key) is None:
                lacking = self._own.contents.get(source.space, source.key)
                if rejection := self._copy(version, source.space, source.key, lacking):
                    return rejection
        rejection = transaction.set(space, key, order_in(contents.get(space, key) or value), body)
        return rejection or self._require_fit([(space, key, None, contents.get(space, key))], version)

    def _record(self, update: CheckedUpdate) -> None:
        """Complete the record of a write that has been carried out: see `entries/written.py`."""
        space, keys = update.space, {self._latest.lineage: update.key}
        for lineage, version in self._newest.items():
            with contextlib.suppress(CannotFollowError):
                keys[lineage] = self._key_in(version, space, update.key)
        had_a_mark = update.key in self._own.contents.spaces.get(marks_of(space), ())
        mark = note_of(WRITTEN) if update.sets_only_rates else None  # The log gets no item of such a row.
        for lineage, key in keys.items():
            transaction = self._transactions[lineage]
            if mark != transaction.contents.spaces.get(marks_of(space), {}).get(key):
                transaction.put(marks_of(space), key, mark)
        if (serving := self._serving) is None:
            return
        if serving.lineage != self._latest.lineage:
            self._keep_original(serving, update, keys.get(serving.lineage), had_a_mark=had_a_mark)
        elif not serving.schema.can_hold(space):
            self._keep_original(serving, update, None, had_a_mark=had_a_mark)

    def _keep_original(
        self, serving: VersionEntries, update: CheckedUpdate, key: bytes | None, *, had_a_mark: bool
    ) -> None:
        """Record a write as it was made, beside its copy under `key` in the version that serves."""
        latest, space, transaction = self._latest, update.space, self._transactions[serving.lineage]
        row = row_in(latest.contents.spaces, latest.schema, space, update.key)
        if row is None and key is not None and serving.contents.is_in_use(space, key):
            return  # The member or group stays there, for the rows that name it.
        if serving.contents.get(SCHEMAS, encode(latest.number)) is None:
            transaction.put(SCHEMAS, encode(latest.number), note_of(latest.schema))
        key = key_without_a_place(latest.number, update.key) if key is None else key
        original = Original(latest.number, update.key, row, update.sets_only_rates)
        if note := serving.contents.get(originals_of(space), key):
            earlier = original_in(note)
            hides_no_row = earlier.hides_no_row and earlier.version == latest.number
            is_only_rated = original.is_only_rated and earlier.is_only_rated
        else:
            hides_no_row, is_only_rated = (
                update.verb is Verb.INSERT and not had_a_mark,
                original.is_only_rated,
            )
        # Rows that come and go behind a pause leave nothing that compaction could not forget.
        original = structs.replace(original, is_only_rated=is_only_rated, hides_no_row=hides_no_row)
        transaction.put(originals_of(space), key, None if row is None and hides_no_row else note_of(original))

    def _require_fit(self, steps: Iterable[_Step], newest: VersionEntries) -> Rejection | None:
        """Reject a lineage's steps if one of the versions that share it could not hold their items."""
        for space, key, _, value in steps if self._others else ():
            for version in self._others:
                must_hold_it = value is not None and version.lineage == newest.lineage
                if must_hold_it and (rejection := self._why_unfit(version, newest, space, key, value or b"")):
                    return rejection
        return None

    def _why_unfit(
        self, version: VersionEntries, newest: VersionEntries, space: Space, key: bytes, value: bytes
    ) -> Rejection | None:
        origin, schema = newest.schema, version.schema
        if space in SESSION_SPACES:
            if not schema.session_spaces:
                return _does_not_fit(version, "it has no clones")
            if space not in origin.session_spaces or space not in schema.session_spaces:
                return None
        if (version, space) not in self._differs:
            self._differs[version, space] = not schema.allows_all_of(origin, space)
        if self._differs[version, space] and (why := schema.why_unfit(origin, space, key, body_in(value))):
            return _does_not_fit(version, why)
        if len(version.contents.spaces[space]) > schema.capacity(space):
            return Rejection(Code.RESOURCE_EXHAUSTED, f"{space} is full in {version.label}")
        return None


def _does_not_fit(version: VersionEntries, why: str) -> Rejection:
    return Rejection(Code.FAILED_PRECONDITION, f"it does not fit {version.label}: {why}")
