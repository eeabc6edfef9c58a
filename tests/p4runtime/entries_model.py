"""What writes, edits and undos do to the entries of `lab.Shape`, as docs/reference/entries.md has it."""

import copy
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from tests.support.p4runtime import DELETE, INSERT
from tests.support.programs import lab
from tests.support.programs.lab import CONST_ROUTES, OLD_RULE, Shape

ROUTES, RULES, SESSIONS = "routes", "rules", "sessions"
ANY, SOME_B, WHOLE = None, 3, -1
KEYS = {
    ROUTES: [(1, ANY), (2, ANY), (3, ANY), (1, SOME_B), (300, ANY)],
    RULES: [(0, 0), (1, 1), (2, 2), (3, 3), (1, WHOLE)],
    SESSIONS: [1],
}
"""A route's key is `a` and `b`. A rule's is its value and its mask, and rules overlap."""
FIRST_INSERTED = 100
"""The order of an inserted row is at least this."""


class Row(NamedTuple):
    order: int
    value: int
    offset: int | None = None
    has_metadata: bool = False
    """A controller's session is kept with its message, and so is never the same as a file's."""


Table = dict[object, Row]
Writes = dict[object, Row | None]


def does(row: Row | None) -> tuple | None:
    return row and row[1:]


@dataclass
class Version:
    """`tables` have its rows but for const ones. `added_offset` is its `added_params`.

    `file` has the rows of the last file as this version would hold them, and `set_aside` the writes that it
    did not keep, each with the shape that it was made to. A controller's version has an `inherited` file.
    """

    shape: Shape
    file: dict[str, Table]
    tables: dict[str, Table] = field(default_factory=dict)
    added_offset: int | None = None
    set_aside: tuple[Shape, dict[str, Writes]] | None = None
    inherited: "Version | None" = None
    returned: dict[str, set] = field(default_factory=dict)
    """For an undo, the rows that had been set aside and are written rows again."""
    trimmed: Table = field(default_factory=dict)
    """For an undo, the written routes as they were before it did without their offsets."""
    returned_with_offsets: Table = field(default_factory=dict)
    """For an undo, the routes that it brought back without their written offsets, as they were."""
    kept_file: dict[str, Table] = field(default_factory=dict)
    """The earlier files' rows that it has kept. They stand in for its own file until it serves."""
    kept_from: dict[str, Table] = field(default_factory=dict)
    """The same rows, as their own version had them."""
    filled: dict[object, tuple] = field(default_factory=dict)
    """What the routes do whose offsets nobody has written, until it serves."""
    were_filled: dict[object, tuple] = field(default_factory=dict)
    """The same for the routes that it has set aside."""
    revived: dict[tuple, tuple | None] = field(default_factory=dict)
    """By table and key, what the rows do that only an undo has brought back, until it serves."""
    spared: dict[tuple, tuple | None] = field(default_factory=dict)
    """The same for all the writes that only an undo has put on top of its file."""
    completed: dict[object, tuple] = field(default_factory=dict)
    """What the routes do whose offsets only an undo has given back, until it serves."""
    withdrawn: dict[str, Writes] = field(default_factory=dict)
    """The revived rows that it has done without."""
    number: int = 0
    passes_over: int = 0

    def capacity(self, table: str) -> int:
        sizes = {ROUTES: 8 * (not self.shape.has_const_routes), SESSIONS: 1}
        return sizes.get(table, self.shape.rules_size)

    def keys(self, table: str) -> list:
        return [key for key in KEYS[table] if self.has_the_key(self.shape, table, key)]

    def has_the_key(self, origin: Shape, table: str, key) -> bool:
        shape = self.shape
        if table != ROUTES:
            return bool(self.capacity(table))
        a, b = key
        fits = (
            a < 1 << shape.key_bits
            and a & (shape.route_mask or a) == a
            and (b is ANY or shape.has_second_key)
        )
        return fits and shape.route_mask == origin.route_mask and not shape.has_const_routes

    def converted(self, origin: Shape, table: str, key, row: Row, *, may_drop: bool) -> Row | None:
        """Return a row of another version as this one would have it, if it can."""
        shape = self.shape
        if not self.has_the_key(origin, table, key):
            return None
        if row.value == OLD_RULE:
            return row if shape.has_old_rule else None
        if table != SESSIONS and row.value >= 1 << shape.value_bits:
            return None
        if table != ROUTES or shape.has_offset == origin.has_offset:
            return row
        if shape.has_offset:
            return None if self.added_offset is None else row._replace(offset=self.added_offset)
        return row._replace(offset=None) if may_drop else None

    def inherit(self, origin: "Version", *, needs_room: bool = True) -> None:
        self.inherited = origin = origin.inherited or origin
        for table, rows in origin.file.items():
            found = {k: self.converted(origin.shape, table, k, row, may_drop=True) for k, row in rows.items()}
            room = self.capacity(table) if needs_room else None
            self.file[table] = dict([each for each in found.items() if each[1]][:room])

    def has_again(self, table: str, key, rows: Table) -> bool:
        """Say whether it has a row whose deletion cannot follow. A const entry is such a row."""
        is_const = table == ROUTES and self.shape.has_const_routes
        const = list(CONST_ROUTES)[self.shape.has_second_key :]  # Their priorities count down to a route's 1.
        return key in ([(a, ANY) for a in const] if is_const else rows)

    @property
    def with_offsets(self) -> Table:
        """The routes that it has trimmed or set aside, whose offsets were written."""
        aside = self.set_aside[1][ROUTES] if self.set_aside and self.set_aside[0].has_offset else {}
        return {
            k: row for k, row in aside.items() if row and self.were_filled.get(k) != does(row)
        } | self.trimmed

    def is_ranked(self, table: str) -> bool:
        return table == RULES or (table == ROUTES and self.shape.has_second_key)

    def writes(self, table: str, serving: "Version | None" = None) -> Writes:
        """While it is held, a rank is a write only if the `serving` version has ranks too."""
        rows, file = self.tables[table], self.file[table]
        is_ranked = self.is_ranked(table) and (serving or self).is_ranked(table)
        writes: Writes = dict.fromkeys(file.keys() - rows.keys())
        for key, row in rows.items():
            if _is_written(row, file.get(key), is_ranked):
                writes[key] = row
        return writes

    def route_for(self, a: int, b: int) -> int:
        if self.shape.has_const_routes:
            return CONST_ROUTES.get(a, 0)
        row = self.tables[ROUTES].get((a, b)) or self.tables[ROUTES].get((a, ANY)) or Row(0, 0)
        return row.value + (row.offset or 0)

    def rules_for(self, a: int) -> set[int]:
        """Two rows of one order, as two files' can be in an older version, may win either way."""
        hits = [row for (value, mask), row in self.tables[RULES].items() if a & mask == value]
        return {row.value for row in hits if row.order == min(hits).order} or {0}

    def spelt(self, table: str, key, row: Row) -> dict:
        """Return a row as it is written and listed."""
        if table == RULES:
            return lab.rule(key[0], row.value, mask=key[1] & (1 << self.shape.key_bits) - 1)
        (a, b), spelt = key, lab.route(key[0], row.value)
        if self.shape.has_second_key:
            spelt |= {"match": {"a": a, "b": [b, 0xFF] if b else [0, 0]}, "priority": 2 if b else 1}
        if self.shape.has_offset:
            spelt["action_params"]["offset"] = row.offset
        return spelt


def _is_written(row: Row | None, in_the_file: Row | None, is_ranked: bool) -> bool:
    return does(row) != does(in_the_file) or bool(is_ranked and row and row.order >= FIRST_INSERTED)


class RefusedError(Exception):
    pass


@dataclass
class Change:
    """One edit of `latest` into `version`, which gets its tables. `keeps` is as `keep_entries`."""

    latest: Version
    version: Version
    keeps: bool | None = None
    undone: list[Version] | None = None
    discarded: int = 0
    restored: int = 0
    serving: Version | None = None
    """Only if a pause holds the latest version back."""
    written_while_held: frozenset[tuple[str, object]] = frozenset()
    written_offsets: dict[object, int] = field(default_factory=dict)
    last_file: dict[str, Table] | None = None
    """The latest version's, before the serving file has stood in for any of its rows."""
    uncovered: set[tuple[str, object]] = field(default_factory=set)
    """The table and the key of each write that a held file had made its own, and that returns."""
    judged: dict[str, Writes] = field(default_factory=dict)
    """The latest version's writes, once the change is made."""

    @property
    def stranded(self) -> Writes:
        """The serving version's written rules, if a version that has not served took their table away."""
        return self.serving.writes(RULES) if self.serving and not self.latest.capacity(RULES) else {}

    def _uncover_writes(self) -> None:
        """Where a held file has a write that serves, put the serving file's row in its place."""
        serving, latest, self.last_file = self.serving, copy.deepcopy(self.latest), self.latest.file
        for table in KEYS:
            for key, row in serving.writes(table).items():
                given = row, serving.file[table].get(key)
                new = [
                    each and latest.converted(serving.shape, table, key, each, may_drop=False)
                    for each in given
                ]
                follows = latest.has_the_key(serving.shape, table, key) and [*map(bool, new)] == [
                    *map(bool, given)
                ]
                file = latest.file[table]
                if follows and does(new[0]) == does(latest.tables[table].get(key)) == does(file.get(key)):
                    self.uncovered.add((table, key))
                    if row and row.order >= FIRST_INSERTED > latest.tables[table][key].order:
                        latest.tables[table][key] = new[0]
                    latest.file[table] = {k: each for k, each in (file | {key: new[1]}).items() if each}
        self.latest = latest

    def _withdraw(self) -> None:
        """Take out the rows that only a held undo has given, unless all entries are kept."""
        latest, version, serving = copy.deepcopy(self.latest), self.version, self.serving
        version.withdrawn, version.revived, version.spared = {table: {} for table in KEYS}, {}, {}
        version.completed = {}
        for key, offset in self.written_offsets.items():
            if (row := latest.tables[ROUTES].get(key)) and row.offset == offset:
                latest.filled.pop(key, None)
                latest.completed.pop(key, None)
        noted, latest.revived = latest.revived, {}
        for (table, key), did in noted.items() if serving else ():
            row, writes = latest.tables[table].get(key), serving.writes(table)
            copied = row and serving.converted(latest.shape, table, key, row, may_drop=True)
            follows = copied if row else serving.has_the_key(latest.shape, table, key)
            if does(row) != did or (follows and key in writes and does(writes[key]) == does(copied)):
                continue
            if self.keeps and (table != RULES or version.capacity(table)):
                latest.revived[table, key] = did
                continue
            version.withdrawn[table][key] = row
            rows = latest.tables[table] | {key: latest.file[table].get(key)}
            latest.tables[table] = {key: row for key, row in rows.items() if row}
        self.latest = latest

    def _was_spared(self, table: str, key) -> bool:
        did = self.latest.spared.get((table, key), ())
        return bool(self.serving) and did == does(self.latest.tables[table].get(key))

    def _was_completed(self, table: str, key) -> bool:
        did = self.latest.completed.get(key, ())
        return bool(self.serving) and table == ROUTES and did == does(self.latest.tables[table].get(key))

    def _note_what_an_undo_gave(self, table: str, key, row: Row | None) -> None:
        if (table, key) in self.latest.revived:
            self.version.revived[table, key] = does(row)
        is_undo, whole = (
            self.undone is not None,
            self._untrimmed(table, key, self.latest.tables[table].get(key)),
        )
        is_spared = self._was_spared(table, key) or (
            is_undo and (whole or self._file_has_changed(table, key))
        )
        if is_spared and (self.keeps or is_undo):
            self.version.spared[table, key] = does(row)
        if (self.keeps or is_undo) and ((is_undo and whole) or self._was_completed(table, key)):
            self.version.completed[key] = does(row)

    def _is_overruled(self, table: str, key) -> bool:
        """A write that nobody made over a held file is judged by the file that serves."""
        latest, serving = self.latest, self.serving
        if not (serving and key in serving.writes(table) and latest.has_the_key(serving.shape, table, key)):
            return False
        is_carried = self._was_spared(table, key) or latest.kept_from.get(table) == serving.file[table]
        return is_carried and Change(serving, self.version)._file_has_changed(table, key)

    def _is_upheld(self, table: str, key) -> bool:
        """A write that the serving file leaves alone cannot come from there if it lacks something."""
        serving, version = self.serving, self.version
        if not (serving and (row := serving.writes(table).get(key))):
            return False
        direct = Change(serving, version)
        gains_offset = table == ROUTES and version.shape.has_offset > serving.shape.has_offset
        is_the_same_row = self.latest.has_the_key(serving.shape, table, key)
        is_lacking = gains_offset or not direct._converted(table, key, row)
        return is_the_same_row and is_lacking and not direct._file_has_changed(table, key)

    def make(self) -> None:
        if self.serving:
            self.latest = replace(self.latest, file=self.latest.file | self.latest.kept_file)
        self._withdraw()
        self.version.returned_with_offsets = {}
        self.version.were_filled = self.latest.filled if self.serving else {}
        if self.serving and self.keeps is not False and self.undone is None:
            self._uncover_writes()
        latest, version = self.latest, self.version
        kept = {t: dict([*rows.items()][: version.capacity(t)]) for t, rows in version.kept_file.items()}
        own_file, version.file, version.filled = version.file, version.file | kept, {}
        aside = {table: self._merge(table) for table in KEYS}
        keeps_rules = self.keeps and self.serving and not latest.capacity(RULES)
        if (
            (self.stranded or keeps_rules)
            and version.capacity(RULES)
            and self.keeps is not False
            and self.undone is None
        ):
            from_serving = Change(self.serving, version, self.keeps)
            from_serving._merge(RULES)
            self.discarded += from_serving.discarded
            version.returned[RULES] = self.stranded.keys() & version.writes(RULES).keys()
            self.judged[RULES] = self.stranded
        for table in KEYS if self.serving else ():
            self._count_again(table)
        version.file = own_file
        self.version.set_aside = self.latest.shape, aside
        trims = self.keeps is not False and latest.shape.has_offset > version.shape.has_offset
        version.trimmed = {
            key: row
            for key, row in latest.writes(ROUTES).items()
            if row
            and trims
            and version.were_filled.get(key) != does(row)
            and does(version.tables[ROUTES].get(key)) == does(row._replace(offset=None))
        }
        if version.passes_over and not version.shape.has_offset:
            version.trimmed |= self._written_with_offsets()

    def _count_again(self, table: str) -> None:
        """A write that serves is discarded by each held version that lacks it."""
        serving, version, rows = self.serving, self.version, self.version.tables[table]
        for key, row in serving.writes(table).items():
            is_the_same_row = table == RULES or self.latest.has_the_key(serving.shape, table, key)
            if is_the_same_row and key in self.judged[table]:
                continue
            if row:
                new = version.converted(serving.shape, table, key, row, may_drop=self.undone is not None)
                self.discarded += new is None or does(new) != does(rows.get(key))
            else:
                self.discarded += version.has_again(table, key, rows)

    def _untrimmed(self, table: str, key, row: Row | None, undone: list[Version] | None = None) -> Row | None:
        """Return a written row with the offset that an undo took from it. The serving version may have it."""
        earlier, is_withdrawn = [], key in self.version.withdrawn[ROUTES]
        for place, each in reversed([*enumerate(self.undone or ())]):
            if undone is None or place < len(undone):
                earlier += [{} if is_withdrawn else each.returned_with_offsets, each.with_offsets]
            is_withdrawn &= key not in each.returned[ROUTES]
            is_withdrawn |= key in each.withdrawn[ROUTES]
        if undone is None and self.serving and self.serving.shape.has_offset and self.keeps is not False:
            earlier.append(self.serving.writes(ROUTES))
        if undone is None and self.version.passes_over:
            earlier.insert(0, self._written_with_offsets())
        for trimmed in earlier if table == ROUTES else ():
            if (whole := trimmed.get(key)) and does(whole._replace(offset=None)) == does(row):
                return row._replace(offset=whole.offset)
        return None

    def _written_with_offsets(self) -> Table:
        """Return the routes that serve, with the offsets that were written to a held version."""
        rows = self.latest.tables[ROUTES]
        return {k: rows[k]._replace(offset=offset) for k, offset in self.written_offsets.items() if k in rows}

    def _converted(self, table: str, key, row: Row) -> Row | None:
        return self.version.converted(self.latest.shape, table, key, row, may_drop=self.undone is not None)

    def _followed(self, table: str, key, row: Row) -> Row | None:
        version, serving = self.version, self.serving
        is_filled = table == ROUTES and serving and self.latest.filled.get(key) == does(row)
        is_default = self.keeps is None and self.undone is None
        is_written = key in self.judged.get(table, ())
        if is_default and self._was_completed(table, key) and key in serving.tables[table]:
            row, is_filled = serving.tables[table][key]._replace(order=row.order), False
            new = version.converted(serving.shape, table, key, row, may_drop=False)
        elif is_written and (whole := self._untrimmed(table, key, row)):
            row, shape = whole, replace(self.latest.shape, has_offset=True)
            new = version.converted(shape, table, key, row, may_drop=not is_default)
        elif not is_filled:
            new = self._converted(table, key, row)
        elif new := version.converted(self.latest.shape, table, key, row, may_drop=True):
            new = new._replace(offset=version.added_offset or new.offset)
        if new and new.offset and (is_filled or row.offset is None):
            version.filled[key] = does(new)
        return new

    def _file_has_changed(self, table: str, key) -> bool:
        before, after = self.latest.file[table].get(key), self.version.file[table].get(key)
        if before is None:
            return after is not None and self.version.has_the_key(self.latest.shape, table, key)
        converted = self._converted(table, key, before)
        return converted is None or does(converted) != does(after)

    def _merge(self, table: str) -> Writes:
        latest, version, file = self.latest, self.version, self.version.file[table]
        writes, is_undo = latest.writes(table, self.serving), self.undone is not None
        writes |= {key: latest.tables[table].get(key) for own, key in self.written_while_held if own == table}
        self.judged[table] = writes
        is_gone = table == RULES and not version.capacity(table)
        rows, on_top, followed = dict(file), writes, {}
        if self.keeps:
            is_new = not latest.capacity(table) or (
                table == SESSIONS and version.shape.clones and not latest.shape.clones
            )
            rows, on_top = rows if is_new and not version.inherited else {}, writes | latest.tables[table]
            if not is_new:
                last = replace(latest, inherited=None, file=self.last_file or latest.file)
                (kept := replace(version, file={})).inherit(last, needs_room=False)
                version.kept_file[table] = kept.file[table]
                version.kept_from[table] = (latest.kept_from if self.serving else {}).get(
                    table, last.file[table]
                )
        elif self.keeps is None:
            for key, row in latest.tables[table].items():
                if row.order >= FIRST_INSERTED and not (key in writes or self._file_has_changed(table, key)):
                    rows[key] = rows[key]._replace(order=row.order)
        for key, row in on_top.items():
            gives_way = self.keeps is False or (
                self.keeps is None
                and not is_undo
                and not self._is_upheld(table, key)
                and (self._file_has_changed(table, key) or self._is_overruled(table, key))
            )
            new = row and self._followed(table, key, row)
            if new if row else version.has_the_key(latest.shape, table, key):
                followed[key] = new
                self._note_what_an_undo_gave(table, key, new)
                if not gives_way:
                    rows[key] = new
            elif row and not (gives_way or is_undo or is_gone):
                raise RefusedError
        rows = {key: row for key, row in rows.items() if row}
        returned = self._keep_what_serves(table, rows)
        while len(rows) > version.capacity(table):
            if not is_undo:
                raise RefusedError
            del rows[max(rows.keys() - file.keys(), key=lambda key: rows[key].order)]
        returned |= self._uncovered_writes(table, followed, rows)
        self._bring_back(table, rows, set(followed))
        version.returned[table] |= returned
        version.tables[table] = rows if self.keeps else self._ranked(table, rows)

        aside, still_written = {}, version.writes(table)
        for key, row in writes.items():
            stays = row is None and not version.has_again(table, key, rows)
            stays = does(followed[key]) == does(rows.get(key)) if key in followed else stays
            self.discarded += not stays
            if not stays or key not in followed or key not in still_written:
                aside[key] = row
        return aside

    def _uncovered_writes(self, table: str, followed: Writes, rows: Table) -> set:
        file, is_ranked = self.version.file[table], self.version.is_ranked(table)
        keys = (key for key in followed if (table, key) in self.uncovered)
        return {key for key in keys if _is_written(rows.get(key), file.get(key), is_ranked)}

    def _keep_what_serves(self, table: str, rows: Table) -> set:
        """A file that never served has discarded no write, and has made none its own."""
        serving, version, returned = self.serving, self.version, set()
        is_default = self.keeps is None and self.undone is None
        if not (is_default and serving):
            return returned
        direct, file, is_ranked = Change(serving, version), version.file[table], version.is_ranked(table)
        for key, row in (
            serving.writes(table).items() if table != RULES or self.latest.capacity(table) else ()
        ):
            new = row and direct._converted(table, key, row)
            can_follow = new if row else version.has_the_key(serving.shape, table, key)
            is_free = not _is_written(rows.get(key), file.get(key), is_ranked)
            if direct._file_has_changed(table, key):
                continue
            has_the_table = table != RULES or version.capacity(table)
            if row and not new and has_the_table and key not in self.latest.writes(table):
                raise RefusedError
            if can_follow and is_free:
                new = row and direct._followed(table, key, row)
                rows.pop(key, None)
                rows.update({key: new} if new else {})
                returned.update([key] if _is_written(new, file.get(key), is_ranked) else [])
        return returned

    def _bring_back(self, table: str, rows: Table, decided: set) -> None:
        version, met = self.version, set()
        for shape, aside, were_filled, earlier in self._owed(table) if self.undone is not None else ():
            for key, written in sorted(aside.items(), key=lambda item: item[1].order if item[1] else -1):
                row = self._untrimmed(table, key, written, earlier) or written
                own_shape = shape if row is written else replace(shape, has_offset=True)
                new = row and version.converted(own_shape, table, key, row, may_drop=True)
                has_room = key in rows or len(rows) < version.capacity(table)
                if not (new if row else version.has_the_key(shape, table, key)):
                    continue
                met.add(key)
                if key not in decided and (has_room or not row):
                    if new and new.offset and (row.offset is None or were_filled.get(key) == does(row)):
                        new = new._replace(offset=version.added_offset or new.offset)
                        version.filled[key] = does(new)
                    if new and row.offset and not new.offset and were_filled.get(key) != does(row):
                        version.returned_with_offsets[key] = row
                    decided.add(key)
                    self.restored += does(new) != does(rows.pop(key, None))
                    rows.update({key: new} if new else {})
                    if _is_written(new, version.file[table].get(key), version.is_ranked(table)):
                        version.revived[table, key] = version.spared[table, key] = does(new)
        is_ranked = version.is_ranked(table)
        version.returned[table] = {
            key for key in met if _is_written(rows.get(key), version.file[table].get(key), is_ranked)
        }

    def _owed(self, table: str) -> Iterator[tuple[Shape, Writes, dict, list[Version]]]:
        """Yield what the undone edits have set aside, and no undo has brought back for good."""

        def fitting(shape: Shape, keys) -> list:
            return [key for key in keys if self.version.has_the_key(shape, table, key)]

        shape, own, returned = self.latest.shape, self.version.withdrawn[table], set()
        withdrawn = {key: (shape, own[key]) for key in fitting(shape, own)}
        for place, undone in reversed([*enumerate(self.undone)]):
            shape, aside = undone.set_aside
            standing = {
                key for key in fitting(undone.shape, undone.returned[table]) if not withdrawn.pop(key, None)
            }
            blocked = returned | withdrawn.keys()
            yield (
                shape,
                {key: row for key, row in aside[table].items() if key not in blocked},
                undone.were_filled,
                self.undone[:place],
            )
            returned, own = returned | standing, undone.withdrawn[table]
            withdrawn |= {key: (shape, own[key]) for key in fitting(shape, own) if key not in returned}
        if table == RULES and self.stranded:
            blocked = returned | withdrawn.keys()
            yield self.serving.shape, {k: row for k, row in self.stranded.items() if k not in blocked}, {}, []
        for shape in dict.fromkeys(shape for shape, _ in withdrawn.values()):
            yield shape, {key: row for key, (own, row) in withdrawn.items() if own == shape}, {}, self.undone

    def _ranked(self, table: str, rows: Table) -> Table:
        """Rank the file's rows, then those that other files gave, and then the inserted ones."""
        ranks, given = self.version.file[table], [k for k, row in rows.items() if row.order < FIRST_INSERTED]
        present = {k: row for k, row in self.latest.tables[table].items() if row.order < FIRST_INSERTED}
        if (
            self.keeps is None
            and list(self.latest.file[table]) == list(ranks)
            and present.keys() >= set(given)
        ):
            ranks = present
        if self.undone is not None:  # The rows rank as they did in the restored version.
            had = {k: row for k, row in self.version.tables[table].items() if row.order < FIRST_INSERTED}
            file = self.version.file[table]
            is_as_its_file = sorted(had, key=lambda key: had[key].order) == [
                key for key in file if key in had
            ]
            ranks = file if is_as_its_file else had
        strays = sorted((key for key in given if key not in ranks), key=lambda key: rows[key].order)
        first = 1 + max((row.order for row in ranks.values()), default=-1)
        orders = {key: row.order for key, row in ranks.items()} | {k: n for n, k in enumerate(strays, first)}
        return rows | {key: rows[key]._replace(order=orders[key]) for key in given}


@dataclass
class Model:
    """`versions` has each one as it was acknowledged."""

    latest: Version
    serving: Version
    versions: list[Version] = field(default_factory=list)
    is_paused: bool = False
    served: set[int] = field(default_factory=set)
    written_while_held: set[tuple[str, object]] = field(default_factory=set)
    """The table and the key of each write since the serving version began that has left a held file's row."""
    written_offsets: dict[object, int] = field(default_factory=dict)
    """The offsets that writes have given since then, if the serving version has no such parameter."""

    def change_to(
        self, version: Version, keeps: bool | None = None, undone: list[Version] | None = None
    ) -> Change:
        """An undo of all the versions that are held starts from the one that serves."""
        latest, written, version.passes_over = self.latest, frozenset(), 0
        if undone is not None and self.is_paused and len(undone) >= self.held > 0:
            latest, undone = self.serving, undone[: -self.held]
            version.passes_over, written = self.held, frozenset(self.written_while_held)
        if undone is not None and version.number in self.served | {self.serving.number}:
            version.kept_file, version.kept_from = {}, {}
        return Change(
            latest,
            version,
            keeps,
            undone,
            serving=None if latest is self.serving else self.serving,
            written_while_held=written,
            written_offsets=dict(self.written_offsets) if self.held else {},
        )

    @property
    def held(self) -> int:
        return self.latest.number - self.serving.number

    def acknowledge(self, version: Version) -> None:
        for passed_over in self.versions[len(self.versions) - version.passes_over :]:
            passed_over.set_aside = passed_over.shape, {table: {} for table in KEYS}
            passed_over.withdrawn = {table: {} for table in KEYS}
            passed_over.returned_with_offsets = {}
            passed_over.returned = {table: set() for table in KEYS}
        if not self.held:
            self.written_while_held.clear()
            self.written_offsets.clear()
        self.served.add(self.serving.number)
        self.latest, version.number = version, len(self.versions) + 1
        self.versions.append(copy.deepcopy(version))
        if not self.is_paused:
            self.serving = version

    def after(self, verb: int, table: str, key: object, row: Row) -> list[Table] | None:
        """Return a table in the latest version and in the one that serves after an update, or None."""
        latest, serving = self.latest, self.serving
        rows, older = dict(latest.tables[table]), dict(serving.tables[table])
        if (verb == INSERT) == (key in rows):
            return None
        if verb == DELETE:
            del rows[key]
            if serving.has_the_key(latest.shape, table, key):
                older.pop(key, None)
            return [rows, older]
        rows[key] = row = row._replace(order=rows.get(key, row).order)
        converted = serving.converted(latest.shape, table, key, row, may_drop=True)
        if converted is None:
            return None
        older[key] = converted._replace(order=older.get(key, row).order)
        fits = len(rows) <= latest.capacity(table) and len(older) <= serving.capacity(table)
        return [rows, older] if fits else None
