"""What writes, edits and undos do to the entries of `lab.Shape`, as docs/reference/entries.md has it.

It is written from the manual's sentences, which the docstrings quote, and knows nothing of logs or marks.
"""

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


KEPT, ANYWHERE = 50, -1
"""The orders of a row from another file. The manual does not say how such rows rank among themselves."""


class Row(NamedTuple):
    order: int
    value: int
    offset: int | None = None
    has_metadata: bool = False
    """A controller's session is kept with its message, and so is never the same as a file's."""


Table = dict[object, Row]


def does(row: Row | None) -> tuple | None:
    return row and row[1:]


@dataclass(frozen=True)
class Write:
    """A row or a deletion, in a `shape`. It was made `over` a version's file, if that had yet to serve."""

    shape: Shape
    row: Row | None
    over: "Version | None" = None
    restored_in: int = 0
    longer: tuple[tuple[int, Shape, Row], ...] = ()
    """The row as it was before each version that did without its offset."""
    is_unknown_to: int = 0
    """For the deletion of a row that no version had by then, the number of the next version."""


Writes = dict[tuple, Write]
"""By table, key and the key's mask."""


@dataclass(eq=False, repr=False)
class Version:
    """`tables` have its rows but for const ones. `added_offset` is its `added_params`.

    A controller's version has no file, and inherits that of `file_of`.
    """

    shape: Shape
    file: dict[str, Table]
    added_offset: int | None = None
    file_of: "Version | None" = None
    number: int = 0
    tables: dict[str, Table] = field(default_factory=dict)
    written: Writes = field(default_factory=dict)
    discarded: Writes = field(default_factory=dict)
    own: Writes = field(default_factory=dict)
    """The rows that it has written itself, by keeping them or by bringing them back."""
    completed: Writes = field(default_factory=dict)
    """Each write to which it has given an offset back."""
    ranks: dict[str, Table] = field(default_factory=dict)
    has_served: bool = False
    withdraws_after: int | None = None
    """Only for a restore from a backup, or an undo of one."""

    def __repr__(self) -> str:
        return f"{self.shape} with {self.file} and the offset {self.added_offset}"

    def again(self) -> "Version":
        return Version(self.shape, self.file, self.added_offset, self.file_of)

    def cell(self, table: str, key) -> tuple:
        return table, key, self.shape.route_mask if table == ROUTES else None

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

    def inherit(self, origin: "Version") -> None:
        self.file_of = origin = origin.file_of or origin
        self.file = {}
        for table, rows in origin.file.items():
            found = {k: self.converted(origin.shape, table, k, row, may_drop=True) for k, row in rows.items()}
            self.file[table] = dict([each for each in found.items() if each[1]][: self.capacity(table)])

    def row_beneath(self, table: str, key, write: Write) -> Row | None:
        source = self.file_of or self
        return source.file[table].get(key) if source.has_the_key(write.shape, table, key) else None

    def has_again(self, table: str, key, rows: Table) -> bool:
        """Say whether it has a row whose deletion cannot follow. A const entry is such a row."""
        is_const = table == ROUTES and self.shape.has_const_routes
        const = list(CONST_ROUTES)[self.shape.has_second_key :]  # Their priorities count down to a route's 1.
        return key in ([(a, ANY) for a in const] if is_const else rows)

    def put(self, table: str, key, row: Row | None) -> None:
        self.tables[table] = {k: each for k, each in (self.tables[table] | {key: row}).items() if each}

    def saved(self) -> "Version":
        """Return it as a backup or a deletion keeps it: with its rows as packets meet them."""
        copy = self.again()
        copy.tables = {table: dict(rows) for table, rows in self.tables.items()}
        copy.written = dict(self.written)
        return copy

    def saved_writes(self, *, restored_in: int) -> Writes:
        return {
            self.cell(table, key): Write(self.shape, self.tables[table].get(key), None, restored_in)
            for (table, key, _), write in self.written.items()
            if self.has_the_key(write.shape, table, key)
            and (key in self.tables[table] or key in self.file[table])
        }

    def route_for(self, a: int, b: int) -> int:
        if self.shape.has_const_routes:
            return CONST_ROUTES.get(a, 0)
        row = self.tables[ROUTES].get((a, b)) or self.tables[ROUTES].get((a, ANY)) or Row(0, 0)
        return row.value + (row.offset or 0)

    def rules_for(self, a: int) -> set[int]:
        hits = [row for (value, mask), row in self.tables[RULES].items() if a & mask == value]
        return {row.value for row in hits if not any(outranks(other, row) for other in hits)} or {0}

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


def outranks(one: Row, other: Row) -> bool:
    return one.order < other.order and (one.order != ANYWHERE or other.order >= FIRST_INSERTED)


class RefusedError(Exception):
    pass


@dataclass
class Change:
    """Gives a new `version` its rows. "Every edit starts from the version that serves", the `origin`.

    `keeps` is as `keep_entries`. An undo `restores` a version, after which the `undone` ones have served.
    """

    origin: Version
    version: Version
    keeps: bool | None = None
    restores: Version | None = None
    undone: list[Version] = field(default_factory=list)
    backup: Version | None = None
    discarded: int = 0
    restored: int = 0

    @property
    def orphans_rows(self) -> bool:
        """Whether it "removes a table that has written rows", and does not ask for that itself."""
        has_rows = any(table == RULES and each.row for (table, *_), each in self.origin.written.items())
        is_guarded = self.keeps is not False and not self.restores
        return has_rows and is_guarded and not self.version.capacity(RULES)

    def make(self) -> None:
        version, restores = self.version, self.restores
        version.written, version.discarded, version.own, version.completed = {}, {}, {}, {}
        self.discarded = self.restored = 0
        if restores:
            redoes = not restores.has_served and restores.withdraws_after is not None
            if redoes or any(each.withdraws_after is not None for each in self.undone):
                version.withdraws_after = restores.withdraws_after if redoes else restores.number
        for table in KEYS:
            self._merge(table)
        if self.backup:
            self._take_the_backups_rows(self.backup)
        version.ranks = {table: dict(rows) for table, rows in version.tables.items()}

    def _merge(self, table: str) -> None:
        """The manual: "A deployment's rows are its file with the written rows on top." """
        version, staying, settled = self.version, {}, set()
        writes = {cell: each for cell, each in self.origin.written.items() if cell[0] == table}
        for (_, key, _), write in writes.items():
            if not self._gives_way(table, key, write):
                settled.update([key] if version.has_the_key(write.shape, table, key) else [])
                if followed := self._followed(table, key, write):
                    staying[key] = followed
                elif write.row and not self.restores and (table != RULES or version.capacity(table)):
                    raise RefusedError
        rows = self._kept_rows(table) if self.keeps else dict(version.file[table])
        returning = self._returning(table, settled) if self.restores else {}
        self._make_room(table, rows, staying, returning)
        for key, write in (staying | {key: write for key, (_, write) in returning.items()}).items():
            self.restored += key in returning and does(write.row) != does(rows.get(key))
            rows[key], version.written[version.cell(table, key)] = write.row, write
            version.own |= {version.cell(table, key): write} if key in returning else {}
        rows = {key: row for key, row in rows.items() if row}
        for key in {*rows, *version.file[table]} if self.keeps else ():
            if key not in staying and does(rows.get(key)) != does(version.file[table].get(key)):
                cell = version.cell(table, key)
                version.written[cell] = version.own[cell] = Write(version.shape, rows.get(key))
        version.tables[table] = rows = rows if self.keeps else self._ranked(table, rows)
        for key, row in rows.items():
            if write := version.written.get(cell := version.cell(table, key)):
                version.written[cell] = replace(write, row=row)
        for cell, write in writes.items():
            if not (cell[1] in staying and version.has_the_key(write.shape, table, cell[1])):
                version.discarded[cell] = write
                self.discarded += self._is_missed(table, cell[1], write)
                if (
                    self.keeps
                    and version.file_of
                    and not write.row
                    and version.row_beneath(table, cell[1], write)
                ):
                    version.written[cell] = replace(write, over=None)  # Its file still has the deleted row.

    def _gives_way(self, table: str, key, write: Write) -> bool:
        """The manual: an edit "discards those that its file changes, or all of them"."""
        if self.restores:
            return self._is_withdrawn(write)
        if self.keeps is None:
            return all(
                self._file_has_changed(table, key, write, each) for each in (self.origin, write.over) if each
            )
        return not self.keeps

    def _is_withdrawn(self, write: Write) -> bool:
        """The manual: "An undo of a restore takes the rows out that came with it." """
        return self.version.withdraws_after is not None and write.restored_in > self.version.withdraws_after

    def _file_has_changed(self, table: str, key, write: Write, earlier: Version) -> bool:
        version, before = self.version, earlier.row_beneath(table, key, write)
        if not version.has_the_key(write.shape, table, key):
            return before is not None
        converted = before and version.converted(
            (earlier.file_of or earlier).shape, table, key, before, may_drop=False
        )
        return bool(before and not converted) or does(converted) != does(version.file[table].get(key))

    def _followed(self, table: str, key, write: Write) -> Write | None:
        """The manual: "Rows follow their table." An undo does without an argument, and gives one back."""
        version, restores = self.version, self.restores
        if write.row is None:
            can_follow = version.has_the_key(write.shape, table, key)
            if (
                restores
                and not restores.has_served
                and 0 < write.is_unknown_to <= restores.number
                and key in restores.ranks[table] | restores.file[table]
            ):
                raise UnspecifiedError
            return replace(write, shape=version.shape, over=None) if can_follow else None
        whole = restores and self._with_its_offset(table, key, write)
        if not (
            row := whole or version.converted(write.shape, table, key, write.row, may_drop=bool(restores))
        ):
            return None
        longer = write.longer
        if write.row.offset is not None and row.offset is None:
            longer += ((version.number, write.shape, write.row),)
        followed = Write(version.shape, row._replace(order=write.row.order), None, write.restored_in, longer)
        version.completed |= {version.cell(table, key): followed} if whole else {}
        return followed

    def _with_its_offset(self, table: str, key, write: Write) -> Row | None:
        restores = self.restores
        forms = [(shape, row) for number, shape, row in write.longer if number > restores.number]
        after = restores.completed.get(restores.cell(table, key))
        if after and not restores.has_served and write.longer and write.longer[0][0] <= restores.number:
            forms.insert(0, (after.shape, after.row))
        rows = (self.version.converted(shape, table, key, row, may_drop=True) for shape, row in forms)
        return next(filter(None, rows), None)

    def _kept_rows(self, table: str) -> Table:
        """The manual: with `keep_entries: true` its own `entries` "fill only what is new"."""
        origin, version = self.origin, self.version
        is_new = not origin.capacity(table) or (
            table == SESSIONS and version.shape.clones and not origin.shape.clones
        )
        rows = dict(version.file[table]) if is_new and not version.file_of else {}
        for key, row in origin.tables[table].items() if table != RULES or version.capacity(table) else ():
            if origin.cell(table, key) not in origin.written:
                if not (converted := version.converted(origin.shape, table, key, row, may_drop=False)):
                    raise RefusedError
                rows[key] = converted
        return rows

    def _returning(self, table: str, settled: set) -> dict[object, tuple[int, Write]]:
        """The manual: an undo "brings back those discarded since, unless they were written again later"."""
        version, restores, earlier = self.version, self.restores, dict[object, list[tuple[int, Write]]]()
        layers = [
            {c: w for c, w in each.discarded.items() if not self._is_withdrawn(w)} for each in self.undone
        ]
        for age, writes in enumerate([*reversed(layers), {} if restores.has_served else restores.own], 1):
            for (own_table, key, _), write in writes.items():
                if own_table == table and key not in settled and version.has_the_key(write.shape, table, key):
                    earlier.setdefault(key, []).append((age, write))
        returning = {}
        for key, ((age, last), *_) in earlier.items():
            has_a_row = key in version.file[table] or any(each.row for _, each in earlier[key])
            if has_a_row and (followed := self._followed(table, key, last)):
                if version.withdraws_after is not None:
                    followed = replace(followed, restored_in=version.number)
                returning[key] = age, followed
        return returning

    def _make_room(self, table: str, rows: Table, staying: dict, returning: dict) -> None:
        """More rows than a table has room for get an edit refused. "An undo discards what does not fit." """
        aged = {key: (0, write) for key, write in staying.items()} | returning
        count = sum(map(bool, (rows | {key: write.row for key, (_, write) in aged.items()}).values()))
        added = [
            (age, write.row.order, key) for key, (age, write) in aged.items() if write.row and key not in rows
        ]
        added.sort(key=lambda each: each[:2])
        if (surplus := count - self.version.capacity(table)) > 0:
            if not self.restores:
                raise RefusedError
            if any(order < FIRST_INSERTED for _, order, _ in added[-surplus - 1 :]) and len(added) > surplus:
                raise UnspecifiedError
            for age, _, key in added[-surplus:]:
                (returning if age else staying).pop(key)

    def _is_missed(self, table: str, key, write: Write) -> bool:
        """The manual: "Discarded rows are counted", unless the new version is as they would make it."""
        version, rows = self.version, self.version.tables[table]
        if write.row is None:
            hid_a_row = any(each.row_beneath(table, key, write) for each in (self.origin, write.over) if each)
            return hid_a_row and version.has_again(table, key, rows)
        row = version.converted(write.shape, table, key, write.row, may_drop=bool(self.restores))
        return not row or does(row) != does(rows.get(key))

    def _ranked(self, table: str, rows: Table) -> Table:
        """The manual: the file's rows "come first, in its order", then other files', then inserted ones.

        An undo has the restored version's order. An edit that neither adds nor moves a row keeps the order.
        """

        def not_inserted(origin: Shape, found: Table) -> Table:
            fitting = {key: row for key, row in found.items() if self.version.has_the_key(origin, table, key)}
            return {key: row for key, row in fitting.items() if row.order < FIRST_INSERTED}

        ranks = file = self.version.file[table]
        given, source = not_inserted(self.version.shape, rows), self.origin.file_of or self.origin
        if self.restores:
            had = not_inserted(self.restores.shape, self.restores.ranks[table])
            in_the_files_order = had.keys() <= file.keys() and not any(
                a != b and file[a].order < file[b].order and not outranks(had[a], had[b])
                for a in had
                for b in had
            )
            ranks = file if in_the_files_order else had
            if not in_the_files_order and given.keys() - had.keys():
                return rows | {key: row._replace(order=ANYWHERE) for key, row in given.items()}
        elif self.keeps is None and list(not_inserted(source.shape, source.file[table])) == list(file):
            present = not_inserted(self.origin.shape, self.origin.tables[table])
            ranks = present if present.keys() >= given.keys() else file
        return rows | {
            key: row._replace(order=ranks[key].order if key in ranks else KEPT) for key, row in given.items()
        }

    def _take_the_backups_rows(self, backup: Version) -> None:
        """The manual: "A restore discards the written rows, and has the backup's." """
        version = self.version
        version.tables, version.withdraws_after = (
            {table: dict(rows) for table, rows in backup.tables.items()},
            -1,
        )
        version.written = version.own = backup.saved_writes(restored_in=version.number)
        version.own = dict(version.own)


class UnspecifiedError(Exception):
    """The manual does not say which files' rows an undo has no room for, or when a deletion is forgotten."""


@dataclass
class Model:
    """`versions` has every version, under its number less one."""

    latest: Version
    serving: Version
    versions: list[Version] = field(default_factory=list)
    is_paused: bool = False

    def change_to(self, version: Version, keeps: bool | None = None) -> Change:
        version.number = len(self.versions) + 1
        return Change(self.serving, version, keeps)

    def undo_to(self, number: int) -> Change:
        restored, undone = (
            self.versions[number - 1],
            [each for each in self.versions[number:] if each.has_served],
        )
        return replace(self.change_to(restored.again()), restores=restored, undone=undone)

    def acknowledge(self, version: Version) -> None:
        self.latest, version.number = version, len(self.versions) + 1
        self.versions.append(version)
        if not self.is_paused:
            self.flip()

    def flip(self) -> None:
        self.serving, self.latest.has_served = self.latest, True

    def can_write(self, verb: int, table: str, key: object, row: Row) -> bool:
        """The manual: a write "goes to the coming version and to those that still serve". It must fit all."""
        latest, serving = self.latest, self.serving
        if (verb == INSERT) == (key in latest.tables[table]):
            return False
        has_room = all(len({*each.tables[table], key}) <= each.capacity(table) for each in (latest, serving))
        return verb == DELETE or bool(
            has_room and serving.converted(latest.shape, table, key, row, may_drop=True)
        )

    def write(self, table: str, key: object, row: Row | None) -> None:
        """The manual: "A row is written once you insert, modify or delete it, even to what the file has." """
        latest, serving = self.latest, self.serving
        row = row and row._replace(order=latest.tables[table].get(key, row).order)
        is_known = any(each.row_beneath(table, key, Write(latest.shape, None)) for each in self.versions)
        latest.put(table, key, row)
        latest.written[latest.cell(table, key)] = write = Write(
            latest.shape, row, is_unknown_to=0 if row or is_known else latest.number + 1
        )
        if serving is latest:
            return
        if row:
            copy, older = (
                serving.converted(latest.shape, table, key, row, may_drop=True),
                serving.tables[table].get(key),
            )
            is_inserted = row.order >= FIRST_INSERTED
            serving.put(
                table,
                key,
                copy._replace(order=older.order if older else row.order if is_inserted else ANYWHERE),
            )
            order = max(row.order if is_inserted else ANYWHERE, serving.tables[table][key].order)
            write = (
                Write(serving.shape, copy) if serving.shape.has_offset > latest.shape.has_offset else write
            )
            write = replace(write, row=write.row._replace(order=order))
        elif serving.has_the_key(latest.shape, table, key):
            serving.put(table, key, None)
        serving.written[latest.cell(table, key)] = replace(write, over=latest)
