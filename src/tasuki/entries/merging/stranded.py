"""Merges the writes of the version that serves, for an edit that starts from a later version.

A version that never served has changed nothing. So the edit is also applied straight to the version that
serves, and gets from there whatever writes the versions in between have dropped or made their own.
"""

import contextlib
import dataclasses

from msgspec.structs import replace

from tasuki.entries.comparing import Differences, Original
from tasuki.entries.edits import Mode, Serving, SetAside
from tasuki.entries.filling import parameters_of
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.merging.conversion import RowConversion
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.merging.one_space import FromServing, SpaceMerge
from tasuki.entries.merging.reviving import is_noted
from tasuki.entries.rows import Row, Rows, Steps, are_alike, rates_table, rows_in
from tasuki.p4.key_conversion import CannotFollowError, MeaningLostError

_Unfit = list[tuple[bytes, Row, CannotFollowError]]


class Stranded:
    """A second job beside the `main` one, which adds to the same result."""

    def __init__(self, serving: Serving, main: MergeTask) -> None:
        merged = main.merged
        merged.stranded = own = SetAside(serving.catalog.schema, {}, filled=merged.set_aside.filled)
        shared = dataclasses.replace(
            merged, set_aside=own, successors={}, kept_spaces=merged.kept_stranded_spaces
        )
        self._job, self._main = main.straight_from(serving, shared), main
        self._own, self._to_latest = own, Follower(self._job.origin, main.origin)
        self.spaces = self._job.old_spaces

    def merge_alone(self, space: Space) -> Steps[bool]:
        """Merge a space that the latest version lacks. Return False if it has nothing to hand on."""
        job, main = self._job, self._main
        writes, _ = yield from job.writes_and_file(space)
        job.note_what_is_inherited(space)
        hands_on = bool(writes) or space in job.merged.kept_spaces
        if writes and space not in job.new_spaces:
            self._own.writes[space] = writes
        elif hands_on:
            # The new version goes on with the latest version's log, which has none of these writes.
            yield from SpaceMerge(job, space, FromServing()).run(may_keep_its_log=False)
            if space in self._own.ranks:
                main.merged.set_aside.ranks[space] = []
            file = yield from job.new_file_rows(space)
            keys = yield from main.undoing.followed_keys(space, job.origin, writes, file)
            rows = yield from rows_in(job.merged.result.spaces, job.schema, space)
            yield from main.undoing.note_returned(space, keys.values(), rows, file)
        return hands_on

    def beside_the_latest(self, space: Space) -> Steps[FromServing]:
        """Work out what the main job needs for a space that the latest version has."""
        job, main, found = self._job, self._main, FromServing()
        if job.edit.mode is Mode.MERGE and main.edit.completed.get(space):
            yield from self._find_incomplete_rows(found, space)
        writes, before = yield from job.writes_and_file(space)
        if not writes:
            return found
        present, _ = yield from main.present_and_file(space)
        if main.origin.is_writable(space):
            yield from self._find_rows_beneath(found, space, writes, before, present)
        if space not in job.new_spaces:
            self._own.writes[space] = writes
            return found
        has_rates = [bool(rates_table(each, space)) for each in (job.origin, main.origin, job.schema)]
        if has_rates == [True, False, False]:
            self._own.writes[space] = writes
        found.added_parameters = parameters_of(job.schema, space) - parameters_of(job.origin, space)
        conversion = RowConversion(job, space, before, (yield from job.new_file_rows(space)))
        if job.edit.mode is Mode.MERGE:
            yield from self._find_overruled(found, conversion, writes, present)
        unfit = yield from self._follow(found, conversion, writes)
        if unfit and job.edit.mode is Mode.MERGE and job.origin.is_writable(space):
            yield from self._refuse(found, space, unfit)
        return found

    def _find_incomplete_rows(self, found: FromServing, space: Space) -> Steps[None]:
        served, _ = yield from self._job.present_and_file(space)
        present, _ = yield from self._main.present_and_file(space)
        for key, row in served.items():
            if self._job.step.is_full_after(row.body):
                yield
            with contextlib.suppress(CannotFollowError):
                own_key = self._to_latest.key(space, key, present)
                if is_noted(self._main.edit.completed, space, own_key, present.get(own_key)):
                    found.incomplete[own_key] = Original(self._job.follower, key, row.body, set()), row.rates

    def _find_rows_beneath(
        self, found: FromServing, space: Space, writes: Differences, before: Rows, present: Rows
    ) -> Steps[None]:
        for key, written in writes.items():
            if self._job.step.is_full_after(written.body if written else None):
                yield
            with contextlib.suppress(CannotFollowError):
                own_key = self._to_latest.key(space, key, present)
                on_top, below = (
                    row and replace(row, body=self._to_latest.body(space, own_key, row.body))
                    for row in (written, before.get(key))
                )
                if are_alike(on_top, present.get(own_key)):
                    found.beneath[own_key] = on_top, below

    def _find_overruled(
        self, found: FromServing, conversion: RowConversion, writes: Differences, present: Rows
    ) -> Steps[None]:
        """Judge by the serving file the writes that nobody has made over a held one.

        A held version that has kept the serving file may have no place for the row beneath a write.
        """
        main, space = self._main, conversion.space
        kept = main.edit.last_kept.get(space)
        has_this_file = kept is not None and kept.base.get(space) == self._job.edit.last_file.base.get(space)
        for key in writes if has_this_file or space in main.edit.spared else ():
            if self._job.step.is_full_after(None):
                yield
            with contextlib.suppress(CannotFollowError):
                own_key = self._to_latest.key(space, key, present)
                is_carried = has_this_file or is_noted(main.edit.spared, space, own_key, present.get(own_key))
                if is_carried and conversion.file_has_changed(key):
                    found.overruled.add(own_key)

    def _follow(self, found: FromServing, conversion: RowConversion, writes: Differences) -> Steps[_Unfit]:
        """Convert the writes that the new file leaves alone, and return those that cannot follow."""
        job, space, file, unfit = self._job, conversion.space, conversion.file, _Unfit()
        present = self._main.contents.spaces[space]
        for key, row in writes.items():
            if job.step.is_full_after(row.body if row else None):
                yield
            with contextlib.suppress(CannotFollowError):
                found.new_keys[self._to_latest.key(space, key, present)] = conversion.key(key)
            if job.edit.mode is Mode.KEEP or not conversion.file_has_changed(key):
                try:
                    new_key, new_row = conversion.row(key, row)
                    job.note_lost_meaning(space, row)
                    if row and found.added_parameters:
                        self._uphold(found, space, key)
                    if not (job.has_const_rows(space) and job.is_const(space, new_key)):
                        found.writes[new_key] = new_row
                    elif new_row and new_key in file:
                        found.writes[new_key] = replace(file[new_key], rates=new_row.rates)
                except MeaningLostError as error:
                    job.note_lost_meaning(space, row, error)
                except CannotFollowError as error:
                    if row:
                        unfit.append((key, row, error))
                        self._uphold(found, space, key)
        return unfit

    def _uphold(self, found: FromServing, space: Space, key: bytes) -> None:
        with contextlib.suppress(CannotFollowError):
            found.upheld.add(self._to_latest.key(space, key, self._main.contents.spaces[space]))

    def _refuse(self, found: FromServing, space: Space, unfit: _Unfit) -> Steps[None]:
        """The main job judges the writes that the latest version has. The others must be able to follow."""
        judged = (yield from self._main.writes_and_file(space))[0].keys() | found.beneath.keys()
        for key, row, error in unfit:
            if self._job.step.is_full_after(row.body):
                yield
            with contextlib.suppress(CannotFollowError):
                if self._to_latest.key(space, key, judged) in judged:
                    continue
            self._job.note_unfit_row(space, key, row, error)
