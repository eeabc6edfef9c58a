"""Holds the ledger's steps against a model of what versions, undos and writes do to entries.

The model is docs/reference/entries.md. It follows a wrong reading, so that one breach is told once.
"""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Container, Iterable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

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


class Written(NamedTuple):
    """A value or a deletion, its number if it was inserted, and the unserved file that it was made over."""

    value: int | None
    inserted: float | None = None
    over: Rows | None = None


Writes = dict[Cell, Written]


@dataclass(frozen=True)
class Outcome:
    """A version's entries after a step, its `file`, and the last write to each row that is `written`.

    `inserted` numbers the rows that writes added, in their order. `unranked` are the rows that an older
    version got by a modify of another file's row. Nothing says where they rank. The version has `discarded`
    some writes, and has made its `own` by keeping rows or by bringing them back.
    """

    rows: Rows
    file: Rows
    inserted: dict[Cell, float] = field(default_factory=dict)
    written: Writes = field(default_factory=dict)
    discarded: Writes = field(default_factory=dict)
    own: Writes = field(default_factory=dict)
    discarded_rows: int = 0
    unranked: frozenset[Cell] = frozenset()

    def after(self, write: Note) -> "Outcome":
        rows, inserted, written = dict(self.rows), dict(self.inserted), dict(self.written)
        for place, (how, table, key, value) in enumerate(write["changes"]):
            rows[cell := (table, key)] = value
            if how == "insert":
                inserted[cell] = write["answer"]["revision"] + place / len(write["changes"])
            if how == "delete":
                del rows[cell]
                inserted.pop(cell, None)
            written[cell] = Written(rows.get(cell), inserted.get(cell))
        return replace(self, rows=rows, inserted=inserted, written=written)

    def following(self, write: Note, latest: "Outcome") -> "Outcome":
        """In an older version a row keeps its rank, and a new one takes that of the `latest`."""
        rows, written = self.after(write).rows, dict(self.written)
        ranks = {c: n for c, n in latest.inserted.items() if c not in self.rows} | self.inserted
        inserted = {cell: number for cell, number in ranks.items() if cell in rows}
        unranked = self.unranked.union(rows.keys() - self.rows.keys()).difference(inserted)
        for cell in ((table, key) for _, table, key, _ in write["changes"]):
            numbers = filter(None, (latest.inserted.get(cell), inserted.get(cell)))
            written[cell] = Written(rows.get(cell), max(numbers, default=None), latest.file)
        return replace(self, rows=rows, inserted=inserted, written=written, unranked=unranked)


def _merged(origin: Outcome, rows: Rows, file: Rows, staying: Writes, own: Writes) -> Outcome:
    """Put the origin's `staying` writes and a version's `own` on top of the `rows`. The others go."""
    written = {cell: Written(each.value, each.inserted) for cell, each in (own | staying).items()}
    merged = rows | {cell: each.value for cell, each in written.items()}
    rows = {cell: value for cell, value in merged.items() if value is not None}
    inserted = {cell: each.inserted for cell, each in written.items() if each.inserted is not None}
    rows = dict(sorted(rows.items(), key=lambda row: inserted.get(row[0], -1)))
    discarded = {cell: each for cell, each in origin.written.items() if cell not in staying}
    missed = sum(
        rows.get(cell) != each.value and (each.value is not None or cell in origin.file | (each.over or {}))
        for cell, each in discarded.items()
    )
    return Outcome(rows, file, inserted, written, discarded, own, missed)


def _after_an_edit(step: Note, origin: Outcome, old_tables: Container[str]) -> Outcome:
    tables, file, keeps = TABLES[step["program"]], _rows(step["rows"]), step["keeps"]
    staying = {
        cell: each for cell, each in origin.written.items() if cell[0] in tables and keeps is not False
    }
    if not keeps:
        for cell, each in list(staying.items()):
            beneath = origin.file, origin.file if each.over is None else each.over
            if all(file.get(cell) != earlier.get(cell) for earlier in beneath):
                del staying[cell]
        return _merged(origin, file, file, staying, {})
    rows = {cell: value for cell, value in origin.rows.items() if cell[0] in tables}
    rows |= {cell: value for cell, value in file.items() if cell[0] not in old_tables}
    own = {c: Written(rows.get(c)) for c in rows | file if c not in staying and rows.get(c) != file.get(c)}
    return _merged(origin, rows, file, staying, own)


def _after_an_undo(step: Note, origin: Outcome, file: Rows, earlier: Iterable[Writes]) -> Outcome:
    """Of the `earlier` writes, oldest first, each row's last comes back. A deletion needs a row to delete."""
    tables, returning, had_a_row = TABLES[step["program"]], Writes(), set(file)
    for writes in earlier:
        returning |= writes
        had_a_row.update(cell for cell, each in writes.items() if each.value is not None)
    staying = {cell: each for cell, each in origin.written.items() if cell[0] in tables}
    own = {c: each for c, each in returning.items() if c[0] in tables and c in had_a_row and c not in staying}
    return _merged(origin, file, file, staying, own)


def _ranked_anew(origin: Outcome, expected: Outcome, read: Rows, *, keeps: bool) -> list[Cell]:
    """An edit that changes a rank puts its file's rows first, then other files', then inserted ones."""
    ranking = _ranking(expected.rows)
    given = [cell for cell in ranking if cell not in expected.inserted]
    inserted, earlier = ranking[len(given) :], [cell for cell in _ranking(origin.rows) if cell in given]
    had_them = set(earlier) == set(given) and origin.inserted.keys().isdisjoint(given)
    if keeps or (had_them and _ranking(origin.file) == _ranking(expected.file)):
        earlier = [cell for cell in earlier if cell not in origin.unranked]
        for place, cell in enumerate(_ranking(read)):
            if cell in origin.unranked and cell in given:
                earlier.insert(place, cell)
        return earlier + inserted
    own = [cell for cell in given if cell in expected.file]
    others = [cell for cell in _ranking(read) if cell in given and cell not in own]
    return own + others + inserted


def _ranked_as(restored: Outcome, ranking: list[Cell], inserted: Container[Cell]) -> list[Cell]:
    """An undo goes back to the restored version's order, where that was not its file's."""
    had = [cell for cell in _ranking(restored.rows) if cell not in restored.inserted]
    if had == [cell for cell in _ranking(restored.file) if cell in had]:
        return ranking
    first = [cell for cell in had if cell in ranking and cell not in inserted]
    return first + [cell for cell in ranking if cell not in first]


@dataclass
class Model:
    version: int = 0
    revision: int = 0
    present: Outcome = field(default_factory=lambda: Outcome({}, {}))
    programs: dict[int, str] = field(default_factory=dict)
    beginnings: dict[int, Outcome] = field(default_factory=dict)
    serving: dict[int, Shown] = field(default_factory=dict)  # Each version that packets may still meet.
    copies: dict[int, Outcome] = field(default_factory=dict)  # Each version's rows, with all later writes.
    answers: dict[str, Note] = field(default_factory=dict)
    origins: set[int] = field(default_factory=set)  # The versions that later ones have started from.

    def take(self, step: Note, *, may_be_refused: bool = False) -> list[str]:
        """Follow one step, and return what is wrong with its answer and with the reading after it."""
        flaws = [f"got {step['status']} {step['answer']}"] * (not (may_be_refused or self._may_answer(step)))
        is_done = step["status"] in (200, 201, 202) and step["action"] in ("write", "edit", "undo")
        expected, read = self._outcome(step) if is_done else self.present, _rows(step["read"]["rows"])
        ranking = _ranking(expected.rows)
        if is_done and step["action"] != "write":
            origin = (
                self._origin(step)
                if step["action"] == "edit" and step["keeps"] is not False
                else Outcome({}, {})
            )
            ranking = _ranked_anew(origin, expected, read, keeps=bool(step.get("keeps")))
        if is_done and step["action"] == "undo":
            ranking = _ranked_as(self.beginnings[step["to"]], ranking, expected.inserted)
        if expected.rows != read or _ranking(read) != ranking:
            flaws.append(f"left {read}, and not {expected.rows}, ranked as {ranking}")
        self.present = replace(expected, rows=read)
        if is_done:
            flaws += self._take_change(step)
        if (step["read"]["version"], step["read"]["revision"]) != (self.version, self.revision):
            flaws.append(f"left {step['read']}, and not version {self.version}, revision {self.revision}")
            self.version, self.revision = step["read"]["version"], step["read"]["revision"]
        self.serving = {n: shown for n, shown in self.serving.items() if n >= (step["live_version"] or 0)}
        return flaws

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
        if step["action"] == "write":
            return self.present.after(step)
        self.origins.add(number := self._origin_number(step))
        if step["action"] == "edit":
            return _after_an_edit(step, self._origin(step), TABLES[self.programs[number]] if number else ())
        restored = self.beginnings[step["to"]]
        undone = (self.beginnings[each].discarded for each in sorted(self.origins) if each > step["to"])
        own = {} if step["to"] in self.origins else restored.own
        return _after_an_undo(step, self._origin(step), restored.file, [own, *undone])

    def _origin_number(self, step: Note) -> int:
        """Every version starts from the one that serves, or from the latest if none has yet."""
        return step.get("served") or self.version

    def _origin(self, step: Note) -> Outcome:
        number = self._origin_number(step)
        return self.present if number == self.version else self.copies[number]

    def _take_change(self, step: Note) -> list[str]:
        answer, flaws = step["answer"], []
        self.answers[step["key"]] = answer
        if step["action"] == "write":
            if answer["revision"] <= self.revision:
                flaws.append(f"got revision {answer['revision']} after {self.revision}")
            self.revision = answer["revision"]
            self.serving = {number: _after(shown, step["changes"]) for number, shown in self.serving.items()}
            older = self.serving.keys() - {self.version}
            self.copies |= {n: self.copies[n].following(step, self.present) for n in older}
            self.copies[self.version] = self.present
            return flaws
        if self.present.discarded_rows != answer["discarded_rows"]:
            flaws.append(f"discarded {self.present.discarded_rows} rows, and got {answer}")
        if step["read"]["revision"] < self.revision:
            flaws.append(f"left revision {step['read']['revision']} after {self.revision}")
        self.version, self.revision = self.version + 1, step["read"]["revision"]
        self.programs[self.version], self.beginnings[self.version] = step["program"], replace(self.present)
        self.serving[self.version] = _shown(self.present.rows)
        self.copies[self.version] = self.present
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
