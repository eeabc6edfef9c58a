"""Merges one space row by row: puts its writes on the new file, and sets the rest aside."""

import contextlib
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.edits import Mode, Successors, Undo
from tasuki.entries.following import Follower
from tasuki.entries.items import FIRST_WRITTEN_ORDER, Space
from tasuki.entries.merging import layout, ranking, shortcuts
from tasuki.entries.merging.conversion import EarlierFile, RecordedWrite, RowConversion
from tasuki.entries.merging.job import MOST_MISFITS_NAMED, MergeTask
from tasuki.entries.rows import Row, Rows, Steps, are_alike, is_a_meter, rates_table, rows_in
from tasuki.entries.written import WRITTEN, HeldWrite, RowMark
from tasuki.p4.key_conversion import CannotFollowError, MeaningLostError


class _Staying(msgspec.Struct, gc=False):
    """A write that the new version is to have, and its `row` there."""

    write: RecordedWrite
    row: Row | None
    age: int = 0
    """0 for a write of the origin. One that comes back has more, the earlier it was discarded."""
    is_untrimmed: bool = False
    """Whether an undo has given it rates or arguments back."""


class SpaceMerge:
    """`_staying`, `_rows` and `_marks` are by the new version's keys. Only written rows have a mark."""

    def __init__(self, job: MergeTask, space: Space) -> None:
        self._job, self._space, self._mode = job, space, job.mode_in(space)
        self._is_gone = space not in job.new_spaces
        self._present, self._rows = Rows(), Rows()
        self._staying: dict[bytes, _Staying] = {}
        self._marks: dict[bytes, RowMark] = {}
        self._discarded: list[RecordedWrite] = []
        self._kept: dict[bytes, bytes] = {}
        """The new key of each of the origin's rows that stays, by its key there."""
        self._files: dict[int, EarlierFile] = {}
        """The last file under 0, and those of held versions under their numbers."""
        self._untrimmed: dict[bytes, list[tuple[int, Follower, Row]]] = {}
        """For an undo, each row as it was before a version trimmed it, by that version, oldest first."""
        self._conversion = RowConversion(job, space, {}, {})

    def run(self, *, may_keep_its_log: bool) -> Steps[None]:
        job, space, mode = self._job, self._space, self._mode
        if space in job.old_spaces:
            self._present = yield from rows_in(job.contents.spaces, job.origin, space)
        if not self._is_gone:
            file = yield from job.new_file_rows(space)
            self._conversion = RowConversion(job, space, file, (yield from self._const_rows()))
            yield from self._find_untrimmed_rows()
        for number, each in {0: job.edit.last_file, **job.edit.held_files}.items():
            self._files[number] = yield from self._earlier_file(each)

        writes = yield from self._writes()
        yield from self._sort_out(writes)
        if not self._is_gone:
            self._rows = dict(self._conversion.file)
            if mode is Mode.KEEP:
                yield from self._keep_unwritten_rows(writes)
            if mode is Mode.UNDO and job.edit.undo:
                yield from self._bring_back(job.edit.undo)
            yield from self._put_on_top()
            if mode is Mode.KEEP:
                yield from self._write_what_differs()
        yield from self._set_aside()
        yield from self._lay_out(may_keep_its_log=may_keep_its_log)

    # What it starts from

    def _const_rows(self) -> Steps[Rows]:
        job, space = self._job, self._space
        if not job.has_const_rows(space):
            return {}
        given = yield from rows_in(job.edit.given.base, job.schema, space)
        return {key: row for key, row in given.items() if job.is_const(space, key)}

    def _earlier_file(self, file: Catalog) -> Steps[EarlierFile]:
        has_rows = file.schema.can_hold(self._space)
        return EarlierFile(
            file.schema, (yield from rows_in(file.base, file.schema, self._space)) if has_rows else {}
        )

    def _writes(self) -> Steps[list[RecordedWrite]]:
        """List each row's last write: first those with a row, in the order of the rows."""
        job, space, present = self._job, self._space, self._present
        marks = (yield from job.recorded.written_keys(space)) if space in job.old_spaces else {}
        writes: dict[bytes, RecordedWrite] = {}
        for key in (*present, *sorted(marks.keys() - present.keys())) if marks else ():
            if job.step.is_full_after(None):
                yield
            # Of a const entry, only rates can be written.
            if key in marks and (job.origin.is_writable(space) or (key in present and present[key].rates)):
                writes[key] = RecordedWrite(job.follower, key, present.get(key), marks[key], 0, key)
        for held in (yield from job.recorded.held_writes(space)):
            if job.step.is_full_after(None):
                yield
            writes[held.key_in_log] = self._as_it_was_made(held)
        return list(writes.values())

    def _as_it_was_made(self, held: HeldWrite) -> RecordedWrite:
        """Take a held write in its own shape, unless the origin's copy has parts that that shape lacks.

        Rates that were written alone go on the origin's copy too, unless the new file changes that row.
        """
        job, (key, original, schema) = self._job, held
        row, copy = original.row, self._present.get(key)
        if row and copy:
            # An insert into either version ranks as an insert. A place in the held file means nothing here.
            order = max(row.order, copy.order) if row.order >= FIRST_WRITTEN_ORDER else copy.order
            copied = RecordedWrite(
                job.follower, key, replace(copy, order=order), WRITTEN, original.version, key
            )
            is_changed = self._mode is Mode.MERGE and self._conversion.file_has_changed(
                copied, self._files[0]
            )
            if (original.is_only_rated and not is_changed) or job.follower_from(job.origin, to=schema).trims(
                self._space, copy
            ):
                return copied
            row = replace(row, order=order)
        return RecordedWrite(
            job.follower_from(schema), original.key, row, WRITTEN, max(0, original.version), key
        )

    # Which writes stay

    def _sort_out(self, writes: list[RecordedWrite]) -> Steps[None]:
        job = self._job
        for write in writes:
            if job.step.is_full_after(write.row.body if write.row else None):
                yield
            if self._is_gone or self._gives_way(write) or not self._follows(write):
                self._discarded.append(write)
            if len(job.merged.misfits) >= MOST_MISFITS_NAMED:
                return

    def _gives_way(self, write: RecordedWrite) -> bool:
        """A file does not change a row that it leaves as it was beneath the write."""
        undo, has_changed = self._job.edit.undo, self._conversion.file_has_changed
        if self._mode is Mode.MERGE:
            beneath = self._files.get(write.held_version)  # If that version is forgotten, the write stays.
            is_new = has_changed(write, self._files[0])
            return is_new and beneath is not None and (not write.held_version or has_changed(write, beneath))
        return self._mode is Mode.REPLACE or bool(undo and write.mark.restored_in > undo.withdraws_after)

    def _follows(self, write: RecordedWrite) -> bool:
        job, space, follower = self._job, self._space, write.row_follower
        try:
            new_key = self._conversion.key(follower, write.key)
            staying = self._converted(write, new_key)
            if (rival := self._staying.get(new_key)) and rival.row:
                raise CannotFollowError("the table's keys cannot tell it from another row")
        except MeaningLostError as error:
            if write.row:
                job.merged.lost_meanings.setdefault(space.name, str(error))
            return False
        except CannotFollowError as error:
            if write.row and self._mode is not Mode.UNDO and follower.origin.is_writable(space):
                job.note_unfit_row(follower.origin, space, write.key, write.row, error)
            return False
        if write.row and write.row.rates and (why := follower.why_rates_are_lost(space)):
            job.merged.lost_meanings.setdefault(space.name, why)
        const = self._conversion.const_rows.get(new_key)
        if const and not (staying.row and staying.row.rates):
            return False
        if const and write.row and write.row.body != const.body:
            self._discarded.append(write)
        self._staying[new_key] = staying
        return True

    def _converted(self, write: RecordedWrite, new_key: bytes, age: int = 0) -> _Staying:
        """An undo gives a row the rates and arguments that it has lost since, unless it was written again."""
        for number, follower, whole in self._untrimmed.get(new_key, ()):
            with contextlib.suppress(CannotFollowError):
                if write.row and 0 < write.mark.trimmed_in <= number:
                    whole = Row(write.row.order, whole.body, whole.rates, write.row.cell)
                    return _Staying(
                        write, self._conversion.row(follower, new_key, whole), age, is_untrimmed=True
                    )
        return _Staying(write, self._conversion.row(write.row_follower, new_key, write.row), age)

    def _keep_unwritten_rows(self, writes: list[RecordedWrite]) -> Steps[None]:
        """Start from the origin's other rows. The new version's own document fills only what is new."""
        job, space, conversion = self._job, self._space, self._conversion
        given = yield from rows_in(job.edit.given.base, job.schema, space)
        if job.is_in_both(space):
            cells = given.items() if is_a_meter(space) else ()
            given = {k: row for k, row in cells if items.numbers_in(k)[-1] >= job.origin.capacity(space)}
        self._rows, written = given, {write.key_in_origin for write in writes}
        taken = {key for key, staying in self._staying.items() if staying.row}
        for key, row in self._present.items() if job.origin.is_writable(space) else ():
            if job.step.is_full_after(row.body):
                yield
            if key in written or len(job.merged.misfits) >= MOST_MISFITS_NAMED:
                continue
            try:
                if (new_key := conversion.key(job.follower.of_writes, key)) in taken:
                    raise CannotFollowError("the table's keys cannot tell it from another row")
                self._rows[new_key] = conversion.row(job.follower.of_writes, new_key, row) or row
                self._kept[key] = new_key
                taken.add(new_key)
                if row.rates and (why := job.follower.why_rates_are_lost(space)):
                    job.merged.lost_meanings.setdefault(space.name, why)
            except MeaningLostError as error:
                job.merged.lost_meanings.setdefault(space.name, str(error))
            except CannotFollowError as error:
                job.note_unfit_row(job.origin, space, key, row, error)

    # Undoing

    def _bring_back(self, undo: Undo) -> Steps[None]:
        """Add each row's last discarded write. One that cannot follow still hides the earlier ones."""
        job, conversion = self._job, self._conversion
        settled = set(self._staying)
        for write in self._discarded:
            with contextlib.suppress(CannotFollowError):
                if not self._gives_way(write):
                    settled.add(conversion.key(write.follower, write.key))
        deletions: dict[bytes, _Staying] = {}
        for age, write in self._earlier_writes(undo):
            if job.step.is_full_after(write.row.body if write.row else None):
                yield
            with contextlib.suppress(CannotFollowError):
                if (new_key := conversion.key(write.row_follower, write.key)) in deletions and write.row:
                    self._staying[new_key] = deletions.pop(new_key)
                if new_key in settled:
                    continue
                settled.add(new_key)
                staying = self._converted(write, new_key, age)
                # A deletion comes back only if there is a row for it to delete.
                if new_key not in conversion.const_rows or (staying.row and staying.row.rates):
                    (self._staying if write.row or new_key in conversion.file else deletions)[new_key] = (
                        staying
                    )

    def _earlier_writes(self, undo: Undo) -> Iterator[tuple[int, RecordedWrite]]:
        space = self._space
        for age, (number, each) in enumerate(self._job.earlier_rows, 1):
            follower, marks = self._job.follower_from(each.schema), each.marks.get(space, {})
            for key, row in each.writes.get(space, {}).items():
                mark = marks.get(key, WRITTEN)
                if number == undo.number or mark.restored_in <= undo.withdraws_after:
                    yield age, RecordedWrite(follower, key, row, mark)

    def _find_untrimmed_rows(self) -> Steps[None]:
        job = self._job
        for number, each in reversed(job.earlier_rows):
            follower = job.follower_from(each.schema)
            for key, whole in each.untrimmed.get(self._space, {}).items():
                if job.step.is_full_after(None):
                    yield
                with contextlib.suppress(CannotFollowError):
                    new_key = self._conversion.key(follower, key)
                    self._untrimmed.setdefault(new_key, []).append((number, follower, whole))

    # The new rows

    def _put_on_top(self) -> Steps[None]:
        job, space, rows = self._job, self._space, self._rows
        rows |= self._conversion.const_rows
        self._leave_out_what_has_no_room()
        for key, staying in self._staying.items():
            if job.step.is_full_after(None):
                yield
            write, row, mark = staying.write, staying.row, self._mark_for(staying)
            if staying.age:
                job.merged.restored_rows += not are_alike(row, rows.get(key))
                job.merged.own_rows.rows.add(space, key, row := row and replace(row, cell=None), mark)
            elif row and write.row and staying.is_untrimmed:
                job.merged.restored_rows += bool(row.rates and not write.row.rates)
                job.merged.own_rows.rows.untrimmed.setdefault(space, {})[key] = row
            if row and write.key_in_origin is not None:
                self._kept[write.key_in_origin] = key
            if row:
                rows[key] = row
            else:
                rows.pop(key, None)
            self._marks[key] = mark

    def _leave_out_what_has_no_room(self) -> None:
        """An undo does without the rows that were discarded first, and then those that were written last."""
        job, rows, staying = self._job, self._rows, self._staying
        added = [key for key, each in staying.items() if each.row and key not in rows]
        count = len(rows) + len(added) - sum(key in rows for key, each in staying.items() if not each.row)
        if (surplus := count - job.capacity(self._space)) <= 0 or not (added or self._kept):
            return
        if self._mode is not Mode.UNDO:
            job.note_overfull(self._space, count)
            return
        added.sort(key=lambda key: (staying[key].age, (staying[key].row or rows[key]).order))
        self._discarded += [each.write for each in map(staying.pop, added[-surplus:]) if not each.age]

    def _mark_for(self, staying: _Staying) -> RowMark:
        """Return a write's mark in the new version. What it loses on its way there is set aside."""
        job, space, write = self._job, self._space, staying.write
        mark = write.mark
        if write.row and write.follower.trims(space, write.row):
            job.set_aside_in(write.follower.origin).untrimmed.setdefault(space, {})[write.key] = write.row
            mark = replace(mark, trimmed_in=mark.trimmed_in or job.edit.number)
            if write.row.rates and not (staying.age or (staying.row and staying.row.rates)):
                job.merged.discarded[space.name] += 1
        if staying.age and job.merged.set_aside.is_a_restore:
            mark = replace(mark, restored_in=job.edit.number)
        return mark

    def _write_what_differs(self) -> Steps[None]:
        """Record as written whatever a version that keeps the entries has otherwise than its file."""
        job, rows, file = self._job, self._rows, self._conversion.file
        for key in (*rows, *(key for key in file if key not in rows)):
            if job.step.is_full_after(None):
                yield
            is_own = key not in self._marks and key not in self._conversion.const_rows
            if is_own and not are_alike(rows.get(key), file.get(key)):
                self._marks[key] = WRITTEN
                job.merged.own_rows.rows.add(self._space, key, rows.get(key), WRITTEN)

    def _set_aside(self) -> Steps[None]:
        job, space = self._job, self._space
        inherits = self._mode is Mode.KEEP and job.edit.file is not job.edit.given
        for write in self._discarded:
            if job.step.is_full_after(None):
                yield
            if inherits and write.row is None and self._conversion.row_beneath(write, self._files[0]):
                job.carry_deletion(space, write.follower.origin, write.key)
            job.set_aside_in(write.follower.origin).add(space, write.key, write.row, write.mark)
            if self._is_missed(write):
                job.merged.discarded[space.name] += 1

    def _is_missed(self, write: RecordedWrite) -> bool:
        """Say whether a discarded write is counted. It is not if the new version is as it would make it."""
        conversion, rows = self._conversion, self._rows
        if write.row is None:
            files = (self._files.get(number) for number in {0, write.held_version})
            hid_a_row = any(each and conversion.row_beneath(write, each) for each in files)
            return hid_a_row and conversion.has_again(write, rows)
        if not rows:
            return True
        try:
            key = conversion.key(write.follower, write.key)
            row = conversion.row(write.follower, key, write.row)
        except CannotFollowError:
            return True
        const = conversion.const_rows.get(key)
        is_whole = row and row.rates == write.row.rates and (const is None or const.body == write.row.body)
        return not (is_whole and are_alike(row, rows.get(key)))

    def _lay_out(self, *, may_keep_its_log: bool) -> Steps[None]:
        job, space, rows, present = self._job, self._space, self._rows, self._present
        if self._is_gone:
            return layout.leave_out(job, space)
        successors, is_rekeyed = Successors(), job.follower.is_rekeyed(space)
        if is_rekeyed or rates_table(job.schema, space):
            successors = yield from layout.successors_of(self._conversion, present, self._kept, rows)
        if is_rekeyed:
            job.merged.successors[space.name] = successors
        if job.edit.mode is Mode.REPLACE or job.merged.misfits:
            return None
        if self._mode is not Mode.REPLACE:
            yield from ranking.rank(self._conversion, rows, present, self._files[0])
        if rates_table(job.schema, space):
            yield from layout.keep_buckets(job, rows, present, successors)
        hidden = self._conversion.file.keys() - rows.keys()
        if may_keep_its_log and job.schema.is_writable(space) and rows == present:
            shortcuts.keep_as_it_is(job, space)
            return (yield from layout.correct_marks(job, space, self._marks, hidden))
        return (yield from layout.cut_off(job, space, rows, self._marks, hidden))
