"""Merges one space row by row: finds its writes, puts them on the new file, and sets the rest aside."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.comparing import (
    Differences,
    Original,
    differs_from_file,
    has_ranks,
    kept_order,
    originals_of,
    written_rows,
)
from tasuki.entries.edits import Mode, Successors
from tasuki.entries.filling import Filled, filled_in, note_filled, parameters_of
from tasuki.entries.items import FIRST_WRITTEN_ORDER, Space
from tasuki.entries.merging import layout, ranking, shortcuts
from tasuki.entries.merging.conversion import RowConversion, has_again
from tasuki.entries.merging.held_writes import keys_written_while_held
from tasuki.entries.merging.job import MOST_MISFITS_NAMED, MergeTask
from tasuki.entries.merging.layout import Followed
from tasuki.entries.merging.reviving import is_noted, note_row
from tasuki.entries.merging.trimming import Trimming
from tasuki.entries.rows import Row, Rows, Steps, are_alike, is_a_meter, item_spaces, rates_table, rows_in
from tasuki.p4.key_conversion import CannotFollowError, MeaningLostError


@dataclass(slots=True)
class FromServing:
    """What the version that serves has to say about one space, if the edit starts from a later version."""

    writes: Differences = field(default_factory=dict)
    """Its writes that the new version would keep, by their new keys."""
    added_parameters: set[str] = field(default_factory=set)
    """The parameters that those writes get from `added_params`."""
    beneath: dict[bytes, tuple[Row | None, Row | None]] = field(default_factory=dict)
    """Each of its writes that the origin has too, with the row that its own file has in that place."""
    new_keys: dict[bytes, bytes] = field(default_factory=dict)
    """The keys that the origin's rows get straight from it. The way through the origin may lose bits."""
    incomplete: dict[bytes, tuple[Original, p4.MeterConfig | None]] = field(default_factory=dict)
    """Its own body and rates for each of the origin's rows that only a held undo has completed."""
    upheld: set[bytes] = field(default_factory=set)
    """The origin's writes that must stay whatever its file had, since `writes` lacks them or an argument."""
    overruled: set[bytes] = field(default_factory=set)
    """The origin's writes that give way, since the new file has changed the serving file's row."""


class SpaceMerge:
    def __init__(self, job: MergeTask, space: Space, from_serving: FromServing) -> None:
        self._job, self._space, self._from_serving = job, space, from_serving
        self._edit, self._mode, self._own = job.edit, job.mode_in(space), job.merged.set_aside
        self._originals: dict[bytes, Original] = {}
        self._written_while_held: list[bytes] = []

    # Writes that are no plain difference from the last file

    def find_hidden_writes(self) -> Steps[None]:
        job, space, held = self._job, self._space, self._edit.held
        if space not in job.old_spaces:
            return
        if any(space in each.writes for each in held) and job.origin.is_writable(space):
            present = yield from rows_in(job.contents.spaces, job.origin, space)
            keys = yield from keys_written_while_held(held, job.origin, present, space)
            shown, _ = yield from job.writes_and_file(space)
            self._written_while_held = [key for key in keys if key not in shown]
        if space in job.new_spaces and (trimmed := job.completing.trimmed_rows(space, job.origin)):
            # A file's row may equal a trimmed one that was deleted. Only a written row gets arguments back.
            present, before = yield from job.present_and_file(space)
            writes = yield from written_rows(present, before, job.origin, space)
            rows = {key: present[key] for key in (*writes, *self._written_while_held) if key in present}
            is_guarded = (
                self._mode is Mode.MERGE and self._edit.is_held
            )  # Only a held undo has given them up.
            needed, optional = (trimmed, []) if is_guarded else ([], trimmed)
            self._originals = yield from originals_of(rows, needed, optional, job.follower, space)
        if saved := [each.rows_of(space) for each in self._edit.saved if space in each.writes]:
            present, _ = yield from job.present_and_file(space)
            needed, optional = ([], saved) if self._mode is Mode.UNDO else (saved, [])
            self._originals |= yield from originals_of(present, needed, optional, job.follower, space)

    @property
    def has_hidden_writes(self) -> bool:
        from_serving = self._from_serving
        return any((self._originals, self._written_while_held, from_serving.writes, from_serving.beneath))

    def _uncover_writes(self, present: Rows, before: Rows) -> Steps[list[bytes]]:
        """A file that has not served makes no write its own. The serving file stands in for it there.

        Return the keys of those writes. The held version has set them aside, and now they have returned.
        """
        uncovered = []
        for key, (written, beneath) in self._from_serving.beneath.items():
            if self._job.step.is_full_after(None):
                yield
            if not are_alike(present.get(key), before.get(key)):
                continue
            uncovered.append(key)
            if written and written.order >= FIRST_WRITTEN_ORDER > present[key].order:
                present[key] = replace(present[key], order=written.order)
            if beneath:
                before[key] = beneath
            else:
                before.pop(key, None)
        return uncovered

    def _take_back_what_an_undo_completed(self, present: Rows) -> Steps[Rows]:
        """Return the rows that have lost their rates by that, as they were."""
        rated = Rows()
        for key, (original, rates) in self._from_serving.incomplete.items():
            if self._job.step.is_full_after(None):
                yield
            self._originals[key] = original
            if present[key].rates and not rates:
                rated[key], present[key] = present[key], Row(present[key].order, present[key].body)
        return rated

    # The merge

    def run(self, *, may_keep_its_log: bool) -> Steps[None]:
        job, space, mode = self._job, self._space, self._mode
        present, before = yield from job.present_and_file(space)
        if withdrawn := job.withdrawn(space):
            self._own.withdrawn[space] = withdrawn
        if space in job.old_spaces and has_ranks(job.origin, space):
            as_read = (yield from rows_in(job.contents.spaces, job.origin, space)) if withdrawn else present
            if order := (yield from kept_order(as_read, before)):
                self._own.ranks[space] = order
        uncovered = yield from self._uncover_writes(present, before)
        unrated = yield from self._take_back_what_an_undo_completed(present)
        writes = yield from written_rows(present, before, job.origin, space, job.served_schema)
        writes |= {key: present.get(key) for key in (*self._originals, *self._written_while_held)}
        if self._edit.serving:
            job.judged[space] = writes
        if space not in job.new_spaces:
            yield from self._set_aside(RowConversion(job, space, before, {}), writes, {}, {})
            job.merged.cut_off.update(item_spaces(job.origin, space) if writes else ())
            return

        file = yield from job.new_file_rows(space)
        conversion = RowConversion(job, space, before, file, (yield from self._const_rows()))
        rows = yield from self._rows_beneath_the_writes(conversion, present)
        keeps_all = mode is Mode.KEEP and job.origin.is_writable(space)
        followed = yield from self._follow(conversion, writes | present if keeps_all else writes)
        yield from self._note_what_an_undo_gave(conversion, followed, present)
        if mode is not Mode.REPLACE:
            yield from self._put_on_top(conversion, rows, followed)
        if mode is Mode.UNDO and (withdrawn or job.undoing.touches(space)):
            written = {key for key, _ in followed.values()}
            yield from job.undoing.bring_back(space, rows, file, written, conversion.row)
        yield from self._add_writes_that_serve(rows, file)
        # A held version that keeps the entries keeps their file too, beside which a deletion leaves no trace.
        hides_deletions = mode is Mode.KEEP and self._edit.is_held
        returned = (
            followed[key][0]
            for key in uncovered
            if key in followed and (followed[key][1] or not hides_deletions)
        )
        yield from job.undoing.note_returned(space, returned, rows, file)
        yield from self._set_aside(conversion, writes, followed, rows)
        if unrated and rates_table(job.schema, space):  # A later undo is to give those rates back after all.
            self._own.writes.setdefault(space, {}).update(unrated)
            self._own.trimmed.setdefault(space, {}).update(dict.fromkeys(unrated, True))
        yield from self._lay_out(conversion, rows, present, followed, may_keep_its_log=may_keep_its_log)

    def _const_rows(self) -> Steps[Rows]:
        job, space = self._job, self._space
        if not job.has_const_rows(space):
            return {}
        given = yield from rows_in(self._edit.given.base, job.schema, space)
        return {key: row for key, row in given.items() if job.is_const(space, key)}

    def _rows_beneath_the_writes(self, conversion: RowConversion, present: Rows) -> Steps[Rows]:
        rows = (yield from self._rows_of_what_is_new()) if self._mode is Mode.KEEP else dict(conversion.file)
        if self._mode in (Mode.MERGE, Mode.UNDO):
            yield from ranking.keep_insertion_orders(conversion, rows, present)
        rows |= conversion.const_rows
        return rows

    def _rows_of_what_is_new(self) -> Steps[Rows]:
        """Return the rows that a version which keeps the present entries takes from its own document."""
        job, space = self._job, self._space
        rows = yield from rows_in(self._edit.given.base, job.schema, space)
        if not job.is_in_both(space):
            return rows
        cells = rows.items() if is_a_meter(space) else ()
        return {key: row for key, row in cells if items.numbers_in(key)[-1] >= job.origin.capacity(space)}

    def _follow(self, conversion: RowConversion, layer: Mapping[bytes, Row | None]) -> Steps[Followed]:
        """Convert the rows that go on top. Those that cannot follow are left out, and may be misfits."""
        job, space = self._job, self._space
        followed: dict[bytes, tuple[bytes, Row | None]] = {}
        if self._mode is Mode.REPLACE and not conversion.file:
            return followed
        taken: dict[bytes, Row | None] = {}
        were_filled, are_filled = self._edit.filled.get(space, {}), Filled()
        self._own.filled.pop(space, None)
        parameters = parameters_of(job.schema, space)
        added = parameters - parameters_of(job.origin, space) if layer else set()
        for key, row in layer.items():
            if job.step.is_full_after(row.body if row else None):
                yield
            try:
                original = self._originals.get(key)
                filled = (
                    original.filled if original else filled_in(were_filled, key, row.body) if row else set()
                )
                new_key, new_row = conversion.row(key, row, filled, original)
                job.note_lost_meaning(space, row)
                new_key = self._from_serving.new_keys.get(key, new_key)
                if taken.get(new_key) and new_row:
                    raise CannotFollowError("the table's keys cannot tell it from another row")
                if not taken.get(new_key):
                    followed[key], taken[new_key] = (new_key, new_row), new_row
                unwritten = parameters - parameters_of(original.follower.origin, space) if original else added
                if new_row and (names := unwritten | (filled & parameters)):
                    note_filled(are_filled, names, new_key, new_row.body)
            except MeaningLostError as error:
                job.note_lost_meaning(space, row, error)
            except CannotFollowError as error:
                if row and self._must_follow(conversion, key):
                    job.note_unfit_row(space, key, row, error)
                    if len(job.merged.misfits) >= MOST_MISFITS_NAMED:
                        break
        if are_filled and self._mode is not Mode.REPLACE:
            self._own.filled[space] = are_filled
        return followed

    def _must_follow(self, conversion: RowConversion, key: bytes) -> bool:
        if not self._job.origin.is_writable(self._space) or self._mode in (Mode.REPLACE, Mode.UNDO):
            return False
        if key in self._from_serving.overruled:
            return False
        return self._mode is Mode.KEEP or not self._gives_way(conversion, key)

    def _gives_way(self, conversion: RowConversion, key: bytes) -> bool:
        return key not in self._from_serving.upheld and conversion.file_has_changed(key)

    def _note_what_an_undo_gave(
        self, conversion: RowConversion, followed: Followed, present: Rows
    ) -> Steps[None]:
        space, mode = self._space, self._mode
        for key in followed if mode in (Mode.KEEP, Mode.UNDO) else ():
            if self._job.step.is_full_after(None):
                yield
            if mode is Mode.KEEP and key in self._edit.revived.get(space, ()):
                note_row(self._own.revived, space, *followed[key])
            is_completed = mode is Mode.UNDO and key in self._originals
            spares_it = is_completed or (mode is Mode.UNDO and conversion.file_has_changed(key))
            if spares_it or is_noted(self._edit.spared, space, key, present.get(key)):
                note_row(self._own.spared, space, *followed[key])
            if is_completed or is_noted(self._edit.completed, space, key, present.get(key)):
                note_row(self._own.completed, space, *followed[key])

    def _put_on_top(self, conversion: RowConversion, rows: Rows, followed: Followed) -> Steps[None]:
        job, mode, added = self._job, self._mode, []
        for key, (new_key, row) in followed.items():
            if job.step.is_full_after(None):
                yield
            is_in_a_file = key in conversion.before or new_key in conversion.file
            if mode is Mode.MERGE and is_in_a_file and self._gives_way(conversion, key):
                continue
            if key in self._from_serving.overruled:
                continue
            if row is None:
                rows.pop(new_key, None)
                continue
            if new_key not in rows:
                added.append(new_key)
            rows[new_key] = row
        capacity = job.capacity(self._space)
        if len(rows) > capacity and added and mode is not Mode.UNDO:
            job.note_overfull(self._space, rows)
        elif len(rows) > capacity:  # The rows that were written last go.
            for key in sorted(added, key=lambda key: rows[key].order)[capacity - len(rows) :]:
                del rows[key]

    def _add_writes_that_serve(self, rows: Rows, file: Rows) -> Steps[None]:
        """Put the serving version's writes on the rows that have none on top. Others get only their rates."""
        job, space = self._job, self._space
        returned, is_ranked = [], has_ranks(job.schema, space)
        for key, row in self._from_serving.writes.items():
            if job.step.is_full_after(None):
                yield
            is_written = differs_from_file(rows.get(key), file.get(key), is_ranked=is_ranked)
            if self._mode is Mode.MERGE and not is_written:
                rows.pop(key, None)
                rows.update({key: row} if row else {})
                if row and (added := self._from_serving.added_parameters):
                    note_filled(self._own.filled.setdefault(space, {}), added, key, row.body)
            elif row and row.rates and key in rows and not rates_table(job.origin, space):
                rows[key] = replace(rows[key], rates=row.rates)
            else:
                continue
            returned.append(key)
        if returned and len(rows) > job.capacity(space):
            job.note_overfull(space, rows)
        yield from job.undoing.note_returned(space, returned, rows, file)

    def _set_aside(
        self, conversion: RowConversion, writes: Differences, followed: Followed, rows: Rows
    ) -> Steps[None]:
        """Keep for an undo each write that is discarded or trimmed, or that the new file makes too."""
        job, space, file = self._job, self._space, conversion.file
        aside, trimmed, discarded = Differences(), dict[bytes, bool](), 0
        trimming = Trimming(job.origin, job.schema, space) if followed else None
        filled = self._edit.filled.get(space, {})
        is_ranked = space in job.new_spaces and has_ranks(job.schema, space)
        for key, written in writes.items():
            if job.step.is_full_after(None):
                yield
            if key in followed:
                new_key, row = followed[key]
                is_whole = written is None or row is None or written.rates == row.rates
                const = conversion.const_rows.get(new_key)
                is_whole &= const is None or (written is not None and written.body == const.body)
                kept = rows.get(new_key)
                if row and kept and not row.rates and kept is not file.get(new_key):
                    kept = replace(kept, rates=None)  # Any that it has have just come back.
                is_there = are_alike(row, kept)
                stays = is_whole and is_there
                differs = differs_from_file(rows.get(new_key), file.get(new_key), is_ranked=is_ranked)
                if (
                    is_there
                    and written
                    and trimming
                    and trimming.trims(written, filled_in(filled, key, written.body))
                ):
                    trimmed[key] = differs
                elif stays and differs:
                    continue
            else:
                stays = written is None and not has_again(job, space, key, rows)
            aside[key] = written
            discarded += not stays
        if aside:
            self._own.writes[space] = aside
        if aside and filled:
            self._own.were_filled[space] = filled
        if trimmed:
            self._own.trimmed[space] = trimmed
        if discarded:
            job.merged.discarded[space.name] += discarded

    def _lay_out(
        self,
        conversion: RowConversion,
        rows: Rows,
        present: Rows,
        followed: Followed,
        *,
        may_keep_its_log: bool,
    ) -> Steps[None]:
        job, space = self._job, self._space
        successors, is_rekeyed = Successors(), job.follower.is_rekeyed(space)
        if is_rekeyed or rates_table(job.schema, space):
            successors = yield from layout.successors_of(conversion, present, followed, rows)
        if is_rekeyed:
            job.merged.successors[space.name] = successors
        if self._edit.mode is Mode.REPLACE or job.merged.misfits:
            return
        if self._mode is not Mode.REPLACE:
            yield from ranking.rank(conversion, rows, present)
        if rates_table(job.schema, space):
            yield from layout.keep_buckets(job, rows, present, successors)
        if may_keep_its_log and job.schema.is_writable(space) and rows == present:
            shortcuts.keep_as_it_is(job, space)
        else:
            yield from layout.cut_off(job, space, rows)
