"""Holds the ledger's steps against a model of what versions, undos and writes do to entries.

The model is docs/entries.md. It follows a wrong reading, so that one breach is told once.
"""

import itertools
import math
from bisect import bisect
from collections import defaultdict
from dataclasses import dataclass, field, replace

from ..ledger import ANSWER_WITHIN_S, LEDGER, TABLES
from ..programs import WRITING_TABLES
from ..record import Note
from .evidence import Evidence, Finding
from .excuses import FENCED_WITHIN_S
from .reach import wrongly_named_ports

Cell = tuple[str, int]  # A table and a key.
Rows = dict[Cell, int]
Shown = dict[Cell, frozenset[int]]  # What packets may show. A cell that has no row shows 0.
NO_ROW = frozenset([0])
REFUSED, WRONG = 409, 422


def _rows(listed: list[list]) -> Rows:
    return {(table, key): value for table, key, value in listed}


def _shown(rows: Rows) -> Shown:
    return {cell: frozenset([value]) for cell, value in rows.items()}


def _ranking(rows: Rows | Shown) -> list[Cell]:
    """The rows that tie, earliest first. A modify keeps a row's place, as it does in a dictionary."""
    return [cell for cell in rows if cell[0] == "ranked"]


def _fit(rows: Rows, program: str) -> bool:
    return all(table in TABLES[program] for table, _ in rows)


@dataclass(frozen=True)
class Outcome:
    """The entries after a step, and the `file` that the writes are a difference from.

    `inserted` numbers the rows that writes added, in their order. `set_aside` has the writes that an edit did
    not keep as writes, each with that number. `returned` are the cells whose writes it brought back. It
    `strands` if it, or a version before it that never served, removed a table with writes.
    """

    rows: Rows
    file: Rows
    inserted: dict[Cell, float] = field(default_factory=dict)
    set_aside: dict[Cell, tuple[int | None, float | None]] = field(default_factory=dict)
    discarded_rows: int = 0
    returned: frozenset[Cell] = frozenset()
    strands: bool = False

    def writes(self) -> dict[Cell, tuple[int | None, float | None]]:
        """Every value is drawn once, so no write leaves a row as its file has it."""
        differing = (cell for cell in self.rows | self.file if self.rows.get(cell) != self.file.get(cell))
        return {cell: (self.rows.get(cell), self.inserted.get(cell)) for cell in differing}


@dataclass
class Model:
    version: int = 0
    revision: int = 0
    present: Outcome = field(default_factory=lambda: Outcome({}, {}))
    programs: dict[int, str] = field(default_factory=dict)
    beginnings: dict[int, Outcome] = field(default_factory=dict)
    serving: dict[int, Shown] = field(default_factory=dict)  # Each version that packets may still meet.
    copies: dict[int, Rows] = field(default_factory=dict)  # Each version's rows, with all later writes.
    answers: dict[str, Note] = field(default_factory=dict)

    def take(self, step: Note, *, may_be_refused: bool = False) -> list[str]:
        """Follow one step, and return what is wrong with its answer and with the reading after it."""
        flaws = [f"got {step['status']} {step['answer']}"] * (not (may_be_refused or self._may_answer(step)))
        is_done = step["status"] in (200, 201, 202) and step["action"] in ("write", "edit", "undo")
        expected, read = self._outcome(step) if is_done else self.present, _rows(step["read"]["rows"])
        ranking = self._ranked(
            expected, read, is_an_edit=is_done and step["action"] != "write" and not step.get("keeps")
        )
        if expected.rows != read or _ranking(read) != ranking:
            flaws.append(f"left {read}, and not {expected.rows}")
        self.present = replace(expected, rows=read)
        if is_done:
            flaws += self._take_change(step)
        if (step["read"]["version"], step["read"]["revision"]) != (self.version, self.revision):
            flaws.append(f"left {step['read']}, and not version {self.version}, revision {self.revision}")
            self.version, self.revision = step["read"]["version"], step["read"]["revision"]
        self.serving = {n: shown for n, shown in self.serving.items() if n >= (step["live_version"] or 0)}
        return flaws

    def _ranked(self, expected: Outcome, read: Rows, *, is_an_edit: bool) -> list[Cell]:
        """An edit that changes a rank puts its file's rows first, then other files', then inserted ones."""
        ranking = _ranking(expected.rows)
        if not is_an_edit:
            return ranking
        given = [cell for cell in ranking if cell not in expected.inserted]
        inserted, earlier = (
            ranking[len(given) :],
            [cell for cell in _ranking(self.present.rows) if cell in given],
        )
        had_them = set(earlier) == set(given) and self.present.inserted.keys().isdisjoint(given)
        if had_them and _ranking(self.present.file) == _ranking(expected.file):
            return earlier + inserted
        own = [cell for cell in given if cell in expected.file]
        others = [cell for cell in _ranking(read) if cell in given and cell not in own]
        return own + others + inserted

    def _may_answer(self, step: Note) -> bool:
        status, rows = 200 if _named_ports(step) else step["status"], self.present.rows
        if step["action"] == "repeat":
            return status in (200, 201) and _unnamed(step["answer"]) == _unnamed(self.answers[step["key"]])
        if step["action"] == "look":
            return step["is_as_submitted"]
        if step["action"] == "write":
            if any((how == "insert") == ((table, key) in rows) for how, table, key, _ in step["changes"]):
                return status in (REFUSED, WRONG)
            written = _rows([change[1:] for change in step["changes"]])
            if not all(_fit(written, self.programs[number]) for number in self.serving):
                return status in (200, REFUSED, WRONG)
        return status in (200, 201, 204)

    def _outcome(self, step: Note) -> Outcome:
        if step["action"] != "write":
            return self._after_an_edit(step)
        rows, inserted = dict(self.present.rows), dict(self.present.inserted)
        for place, (how, table, key, value) in enumerate(step["changes"]):
            rows[table, key] = value
            if how == "insert":
                inserted[table, key] = step["answer"]["revision"] + place / len(step["changes"])
            if how == "delete":
                del rows[table, key]
                inserted.pop((table, key), None)
        return replace(self.present, rows=rows, inserted=inserted)

    def _after_an_edit(self, step: Note) -> Outcome:
        present, tables, writes = self.present, TABLES[step["program"]], self.present.writes()
        file = self.beginnings[step["to"]].file if step["action"] == "undo" else _rows(step["rows"])
        rows, on_top, served = file, {}, step.get("served")
        is_stranded = present.strands and served in self.copies and served != self.version
        stranded, returned = Outcome({}, {}), frozenset[Cell]()
        if is_stranded and step["action"] == "edit" and step["keeps"] is not False:
            stranded = self._stranded_in(served, tables)
            present = replace(present, rows=present.rows | stranded.rows, file=present.file | stranded.file)
            writes, returned = present.writes(), frozenset(stranded.writes())
        if step["action"] == "undo":
            for number in range(step["to"] + 1, self.version + 1):
                undone = self.beginnings[number]
                on_top = {
                    c: each for c, each in on_top.items() if c not in undone.returned
                } | undone.set_aside
            returned = frozenset(on_top)
            on_top |= writes
        elif step["keeps"]:
            old_tables = {*TABLES[self.programs[self.version]], *(table for table, _ in returned)}
            rows = {cell: value for cell, value in file.items() if cell[0] not in old_tables}
            on_top = {cell: (value, present.inserted.get(cell)) for cell, value in present.rows.items()}
        elif step["keeps"] is None:
            on_top = {cell: each for cell, each in writes.items() if present.file.get(cell) == file.get(cell)}
        on_top = {cell: each for cell, each in on_top.items() if cell[0] in tables}
        merged = rows | {cell: value for cell, (value, _) in on_top.items()}
        rows = {cell: value for cell, value in merged.items() if value is not None}
        inserted = {cell: number for cell, (_, number) in on_top.items() if number is not None}
        rows = dict(sorted(rows.items(), key=lambda row: inserted.get(row[0], -1)))
        gone = [cell for cell, (value, _) in writes.items() if rows.get(cell) != value]
        aside = {cell: each for cell, each in writes.items() if cell in gone or each[0] == file.get(cell)}
        aside = {cell: aside[cell] for cell in aside.keys() - stranded.writes().keys()}
        returned = frozenset(cell for cell in returned if rows.get(cell) != file.get(cell))
        strands = step.get("keeps") is not False and (is_stranded or not _fit(writes, step["program"]))
        return Outcome(rows, file, inserted, aside, len(gone), returned, strands)

    def _stranded_in(self, served: int, tables: tuple[str, ...]) -> Outcome:
        """Return those of the `tables` that the latest version lacks, and the serving one has writes to."""
        whole = Outcome(self.copies[served], self.beginnings[served].file)
        back = {t for t, _ in whole.writes() if t in tables and t not in TABLES[self.programs[self.version]]}
        return Outcome(
            *({c: v for c, v in each.items() if c[0] in back} for each in (whole.rows, whole.file))
        )

    def _take_change(self, step: Note) -> list[str]:
        answer, flaws = step["answer"], []
        self.answers[step["key"]] = answer
        if step["action"] == "write":
            if answer["revision"] <= self.revision:
                flaws.append(f"got revision {answer['revision']} after {self.revision}")
            self.revision = answer["revision"]
            self.serving = {number: _after(shown, step["changes"]) for number, shown in self.serving.items()}
            for number, (how, table, key, value) in itertools.product(self.serving, step["changes"]):
                self.copies[number][table, key] = value
                if how == "delete":
                    del self.copies[number][table, key]
            return flaws
        if self.present.discarded_rows != answer["discarded_rows"]:
            flaws.append(f"discarded {self.present.discarded_rows} rows, and got {answer}")
        if step["read"]["revision"] < self.revision:
            flaws.append(f"left revision {step['read']['revision']} after {self.revision}")
        self.version, self.revision = self.version + 1, step["read"]["revision"]
        self.programs[self.version], self.beginnings[self.version] = step["program"], replace(self.present)
        self.serving[self.version] = _shown(self.present.rows)
        self.copies[self.version] = dict(self.present.rows)
        return flaws


def _named_ports(step: Note) -> list[int]:
    return step["answer"].get("unreachable_ports", []) if step["status"] == 202 else []


def _unnamed(answer: Note) -> Note:
    """A repeat names the ports that are out of reach by then."""
    return {key: value for key, value in answer.items() if key != "unreachable_ports"}


def _after(shown: Shown, changes: list[list]) -> Shown:
    """In an older version an insert replaces a row. A modify of a row that it lacks may do either."""
    shown = dict(shown)
    for how, table, key, value in changes:
        may_stay_absent = NO_ROW & shown.get((table, key), NO_ROW) if how == "modify" else frozenset()
        shown[table, key] = may_stay_absent | {value}
        if how == "delete":
            del shown[table, key]
    return shown


def entries_follow_their_rules(seen: Evidence) -> Finding:
    """After each write, edit, undo, pause, dry run and repeat, the answer and the entries are the model's."""
    model, breaches, steps = Model(), [], seen.record.notes["ledger"]
    for step in steps:
        which = f"{step['action']} at {seen.record.when(step['began'])}"
        flaws = model.take(step, may_be_refused=seen.is_refused_for_a_drained_rack(step))
        flaws += wrongly_named_ports(seen, step, step.get("racks", []))
        breaches += [f"{which} {flaw}" for flaw in flaws]
    return Finding(len(steps), breaches, f"{model.version} versions")


def _arrivals(seen: Evidence) -> defaultdict[int, list[Note]]:
    arrivals = defaultdict(list)
    for arrival in seen.record.notes["ledger_arrival"]:
        arrivals[arrival["serial"]].append(arrival)
    return arrivals


def packets_meet_the_entries(seen: Evidence) -> Finding:
    """A packet shows the rows of one version that may serve, with every write answered before it was sent."""
    model, states, steps = Model(), [], seen.record.notes["ledger"]
    for step in steps:
        model.take(step)
        states.append([(shown, number == model.version) for number, shown in model.serving.items()])
    began, arrivals, breaches, cases = [step["began"] for step in steps], _arrivals(seen), [], 0
    floors = [0]  # The oldest state that a packet may meet, after so many steps.
    first_missed = None  # Of the writes that were answered without the packets' port, since one had it.
    for index, step in enumerate(steps):
        if 1 in _named_ports(step):
            first_missed = first_missed or index
        elif step["action"] == "write" and step["status"] in (200, 202):
            first_missed = None
        oldest = first_missed - 1 if first_missed else index
        floors.append(oldest)
        for cut in seen.excuses.wrongly_given_up(step["ends"]) if "ends" in step else ():
            if cut["given_up"] < step["ended"] < cut["until"] + FENCED_WITHIN_S:
                oldest = floors[sum(each["ended"] < cut["at"] for each in steps)]
        for packet in step["packets"]:
            for arrival in (each for each in arrivals[packet["serial"]] if not each["is_icmp"]):
                cases += 1
                allowed = [each for state in states[oldest : bisect(began, arrival["at"])] for each in state]
                if not any(_explains(*each, packet["key"], arrival) for each in allowed):
                    met = f"{[arrival[table] for table in WRITING_TABLES]} for key {packet['key']}"
                    breaches.append(f"after the {step['action']} at {seen.record.when(step['began'])}: {met}")
    return Finding(cases, breaches)


def _explains(shown: Shown, is_latest: bool, key: int, arrival: Note) -> bool:
    """Nothing says where a row ranks that an insert has replaced, so in an older version any may win."""
    ranked = [shown[cell] for cell in _ranking(shown)]
    winners = ranked[:1] if is_latest and ranked else [*ranked, NO_ROW]
    if not any(arrival["ranked"] in values for values in winners):
        return False
    return all(arrival[table] in shown.get((table, key), NO_ROW) for table in ("rows", "extra"))


def full_frames_pass(seen: Evidence) -> Finding:
    """A frame within the MTU shown arrives. One that is too large, or grows so, is answered with ICMP."""
    steps, arrivals, breaches, cases = seen.record.notes["ledger"], _arrivals(seen), [], 0
    answers = {"short": [[False]], "full": [[False]], "grown": [[False], [True]], "oversize": [[True]]}
    for step in steps:
        start = step["status_read"]["asked"]
        for packet in step["packets"]:
            got = [arrival["is_icmp"] for arrival in arrivals[packet["serial"]]]
            end = min((arrival["at"] for arrival in arrivals[packet["serial"]]), default=packet["at"])
            if packet["size"] != "short" and _mtu_may_fall(seen, start, end):
                continue
            if not got and seen.excuses.may_lose_of(LEDGER, packet["at"], packet["at"] + ANSWER_WITHIN_S):
                continue
            cases += 1
            if got not in answers[packet["size"]]:
                fate = ["got ICMP" if is_icmp else "arrived" for is_icmp in got] or "vanished"
                mtu = f"with an MTU of {step['tenant_mtu_bytes']}"
                breaches.append(
                    f"a {packet['size']} frame of {seen.record.when(packet['at'])}, {mtu}: {fate}"
                )
    return Finding(cases, breaches)


def _mtu_may_fall(seen: Evidence, start: float, end: float) -> bool:
    """Whether a version was submitted in this span, or the fabric was being changed."""
    notes = seen.record.notes
    spans = [(s["began"], s["ended"]) for s in notes["ledger"] if s["action"] in ("edit", "undo")]
    spans += [(o["at"], o["until"]) for o in notes["operation"] if o["what"] == "fabric"]
    return any(since < end and start < until for since, until in spans)


def bytes_never_rise_unasked(seen: Evidence) -> Finding:
    """No drain, failure or move raises the bytes of a version beyond those with which it was acknowledged."""
    breaches, cases = [], 0
    for life in seen.lives:
        said = {write["answer"]["version"]: write["answer"]["metadata_bytes"] for write in life.versions}
        for row in (row for row in life.readings if row["live_version"] == row["version"]):
            cases += 1
            if row["metadata_bytes"] > said.get(row["version"], math.inf):
                rise = f"from {said[row['version']]} bytes to {row['metadata_bytes']}"
                breaches.append(
                    f"{life.name}: version {row['version']} went {rise} by {seen.record.when(row['ended'])}"
                )
                break
    return Finding(cases, breaches)


def deletions_last(seen: Evidence) -> Finding:
    """No undo or edit that raced a deletion brings the deployment back, and its repeat spares a successor."""
    races, breaches = seen.record.notes["race"], []
    for race in races:
        when = seen.record.when(race["began"])
        if race["what"] == "deletion" and race["found"] != 404:
            breaches.append(
                f"at {when} an edit, an undo and a deletion got {race['statuses']}, and it exists"
            )
        if race["what"] == "repeat" and race["found"] != 200:
            breaches.append(f"at {when} a repeated deletion removed the deployment's successor")
    return Finding(len(races), breaches)
