"""Holds the merge and the record of writes against the model of one switch, with no cluster.

It takes far less time than a cluster does, and compacts each log at random, which a cluster does only
after half a minute. For a long run:

    python -m tests.entries.in_memory --seed 7 --histories 2000
"""

import argparse
import json
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from unittest import mock

from tasuki.control.compiling.builds import catalog_of
from tasuki.entries import Catalog, Contents, ContentsView, ItemKind, Space, dump_row, packed, read_write
from tasuki.entries.comparing import keys_beside
from tasuki.entries.edits import EntriesEdit, Merged, Mode, SetAside, Undo
from tasuki.entries.items import ORDER_BITS, encode
from tasuki.entries.merging import merge
from tasuki.entries.written import Recorded, WrittenRows, are_marks
from tasuki.forwarding.feeds import FeedRecord
from tasuki.writes import log
from tasuki.writes.replaying import finished, log_without, replay
from tasuki.writes.versions import JointTransaction, VersionEntries
from tests.p4runtime.entries_model import (
    ROUTES,
    RULES,
    Change,
    RefusedError,
    UnspecifiedError,
    Version,
)
from tests.p4runtime.one_switch import CHOICES, Comparison, assert_listed_as_in
from tests.support.p4runtime import DELETE, INSERT, MODIFY, document


@dataclass
class Stored:
    """What a leader has of one version."""

    number: int
    given: Catalog
    file: Catalog
    catalog: Catalog
    records: list[FeedRecord] = field(default_factory=list)
    merged: Merged | None = None
    has_served: bool = False

    def contents(self) -> Contents:
        return finished(replay(self.catalog, self.records))

    def rows(self) -> list[dict]:
        view = ContentsView(self.catalog.schema, self.contents())
        rows = (row for table in (ROUTES, RULES) for row in view.all_in(Space(ItemKind.ROW, table)))
        return [
            dump_row(row, view.schema) for row in rows if not view.schema.tables[row.table].has_const_entries
        ]


class InMemory(Comparison):
    """Draws as `Comparison` does. `_stored` has each version under its number less one."""

    def __init__(self, random: Random) -> None:
        self._prepare(random, draws_shards=False)
        first = self._first_version()
        file = self._catalog_of(first)
        self._stored, self._revision = [Stored(1, file, file, file, has_served=True)], 0

    def run_a_short_history(self, steps: int) -> None:
        self._choices = {name: CHOICES[name] for name in self.random.sample(list(CHOICES), 3)}
        self._tables = self.random.choice([[ROUTES], [RULES], [ROUTES, RULES]])
        weights = {self.write: 40, self.edit: 22, self.undo: 18, self.pause_or_resume: 10, self.commit: 4}
        self._run(weights | {self.compact: 10}, steps)

    def compare(self) -> None:
        for version in {self.model.latest, self.model.serving}:
            self._stored[version.number - 1].has_served = version.has_served
            assert_listed_as_in(version, self._stored[version.number - 1].rows())

    @property
    def _serving(self) -> Stored:
        return self._stored[self.model.serving.number - 1]

    def write(self) -> None:
        if (drawn := self._draw_write()) is None:
            return
        (verb, table, key, row), latest = drawn, self._stored[-1]
        section = {INSERT: "insert", MODIFY: "modify", DELETE: "delete"}[verb]
        body = json.dumps({section: [self.model.latest.spelt(table, key, row)]}).encode()
        own, *others = (
            VersionEntries(
                "", each.catalog.schema, each.number, each.contents(), number=each.number, serves=True
            )
            for each in (latest, *[self._serving] * (self._serving is not latest))
        )
        transaction, self._revision = JointTransaction(own, others), self._revision + 1
        (update,) = read_write(body, own.schema)
        is_made = finished(transaction.apply(update, self._revision << ORDER_BITS)) is None
        assert is_made == self.model.can_write(verb, table, key, row)
        if is_made:
            self.model.write(table, key, None if verb == DELETE else row)
            for number, changes in transaction.changes().items():
                self._stored[number - 1].records.append(log.record_of(self._revision, changes))

    def compact(self) -> None:
        self.history.append("compact")
        others = [each.file for each in self._stored]
        for merged in (each.merged for each in self._stored if each.merged):
            others += map(WrittenRows.as_keys, (*merged.set_aside.rows, merged.own_rows.rows))
        for each in (self._serving, self._stored[-1]):
            each.records = log.compact(each.records, finished(keys_beside(each.catalog, others)))

    def edit(self) -> None:
        version, keeps = self._draw_edit()
        file, mode = (
            self._catalog_of(version),
            {None: Mode.MERGE, True: Mode.KEEP, False: Mode.REPLACE}[keeps],
        )
        self._merge(self.model.change_to(version, keeps), mode, file, file)

    def commit(self) -> None:
        version = Version(self._draw_shape(), {table: {} for table in self.model.latest.file})
        self.history.append(f"reconcile {version.shape}")
        given = self._catalog_of(version)
        version.inherit(self.model.serving)
        self._merge(self.model.change_to(version, keeps=True), Mode.KEEP, given, self._serving.file)

    def undo(self) -> None:
        restored = self.random.choice(self._stored[-6:])
        self.history.append(f"undo to {restored.number} of {len(self._stored)}")
        later = (each for each in reversed(self._stored[restored.number :]) if each.has_served)
        undone = [(each.number, SetAside.decode(encode(each.merged.set_aside))) for each in later]
        own_rows, ranks = (
            (restored.merged.own_rows, restored.merged.ranks) if restored.merged else (None, None)
        )
        undo = Undo(restored.number, undone, None if restored.has_served else own_rows, ranks)
        with suppress(UnspecifiedError):
            self._merge(self.model.undo_to(restored.number), Mode.UNDO, restored.given, restored.file, undo)

    def pause_or_resume(self) -> None:
        self.model.is_paused = not self.model.is_paused
        self.history.append(f"paused={self.model.is_paused}")
        if not self.model.is_paused:
            self.model.flip()

    def _catalog_of(self, version: Version) -> Catalog:
        return Catalog.decode(catalog_of("switch", document(1, **self._keys_of(version))))

    def _merge(
        self, change: Change, mode: Mode, given: Catalog, file: Catalog, undo: Undo | None = None
    ) -> None:
        origin, number = self._serving, len(self._stored) + 1
        held = {each.number: each.file for each in self._stored[origin.number :]}
        edit = EntriesEdit(
            mode, given, file, origin.file, number, undo, origin.merged and origin.merged.ranks, held
        )
        recorded = Recorded(
            origin.number, origin.catalog, origin.contents(), [r.changes for r in origin.records]
        )
        merged = finished(merge(recorded, edit))
        try:
            change.make()
        except RefusedError:
            assert merged.misfits
            return
        assert not merged.misfits, merged.misfits
        counts = merged.discarded.total(), merged.restored_rows
        assert counts == (change.discarded, change.restored), (counts, change.discarded, change.restored)
        stored = Stored(number, given, file, given, merged=merged)
        if mode is not Mode.REPLACE:
            logged = {space for each in origin.records for space in each.changes}
            notes = {space for space in logged if space.kind is ItemKind.NOTE and not are_marks(space)}
            self._revision += 1
            stored.catalog = merged.catalog
            stored.records = finished(log_without(origin.records, merged.cut_off | notes, merged.patched))
            stored.records.append(log.record_of(self._revision, merged.rewritten))
        self._stored.append(stored)
        self.model.acknowledge(change.version)


def run_history(seed: int, steps: int) -> None:
    try:
        # Every other history takes the shortcuts for large tables.
        with mock.patch.object(packed, "FEWEST_PACKED_ROWS", packed.FEWEST_PACKED_ROWS if seed % 2 else 1):
            InMemory(Random(seed)).run_a_short_history(steps)
    except Exception as error:
        error.add_note(f"The seed was {seed}.")
        raise


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--histories", type=int, default=1000)
    parser.add_argument("--steps", type=int, default=25)
    options = parser.parse_args()
    for seed in range(options.seed, options.seed + options.histories):
        run_history(seed, options.steps)
    print(f"The merge and the model agree after each step of {options.histories} histories.")


if __name__ == "__main__":
    main()
