"""Holds the ledger's steps against a model of what versions, undos and writes do to entries.

The model is docs/reference/entries.md. It follows a wrong reading, so that one breach is told once.
"""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Container, Iterable
from dataclasses import dataclass, field, replace
from typing import TypeVar

from ..ledger import ANSWER_WITHIN_S, LEDGER, TABLES
from ..programs import WRITING_TABLES
from ..record import Note
from .evidence import Evidence, Finding
from .excuses import FENCED_WITHIN_S
from .reach import wrongly_named_ports

Cell = tuple[str, int]  # A table and a key.
Rows = dict[Cell, int]
Writes = dict[Cell, tuple[int | None, float | None]]  # A value, and its number if it was inserted.
Shown = dict[Cell, frozenset[int]]  # What packets may show. A cell that has no row shows 0.
Value = TypeVar("Value")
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
    `strands` if it, or a version before it that never served, removed a table with writes. `kept_file` has
    the files' rows that `keep_entries` took over. They are no writes until the version serves. `unranked` are
    the rows that an older version got by a modify of another file's row. Nothing says where they rank.

    Until it serves, the rows that an undo has `revived` are no writes, and the next version takes them out
    again as `withdrawn`. The writes that an undo has `spared` from its file are judged by the serving file.
    """

    rows: Rows
    file: Rows
    inserted: dict[Cell, float] = field(default_factory=dict)
    set_aside: Writes = field(default_factory=dict)
    discarded_rows: int = 0
    returned: frozenset[Cell] = frozenset()
    strands: bool = False
    kept_file: Rows | None = None
    unranked: frozenset[Cell] = frozenset()
    revived: frozenset[Cell] = frozenset()
    spared: frozenset[Cell] = frozenset()
    withdrawn: Writes = field(default_factory=dict)

    def as_held(self) -> "Outcome":
        return self if self.kept_file is None else replace(self, file=self.kept_file)

    def after(self, write: Note) -> "Outcome":
        rows, inserted = dict(self.rows), dict(self.inserted)
        for place, (how, table, key, value) in enumerate(write["changes"]):
            rows[table, key] = value
            if how == "insert":
                inserted[table, key] = write["answer"]["revision"] + place / len(write["changes"])
            if how == "delete":
                del rows[table, key]
                inserted.pop((table, key), None)
        written = {(table, key) for _, table, key, _ in write["changes"]}
        return replace(
            self, rows=rows, inserted=inserted, revived=self.revived - written, spared=self.spared - written
        )

    def following(self, write: Note, latest: "Outcome") -> "Outcome":
        """In an older version a row keeps its rank, and a new one takes that of the `latest`."""
        rows = self.after(write).rows
        ranks = {c: n for c, n in latest.inserted.items() if c not in self.rows} | self.inserted
        inserted = {cell: number for cell, number in ranks.items() if cell in rows}
        unranked = self.unranked.union(rows.keys() - self.rows.keys()).difference(inserted)
        return replace(self, rows=rows, inserted=inserted, unranked=unranked)

    def writes(self) -> Writes:
        """Every value is drawn once, so no write leaves a row as its file has it."""
        differing = (cell for cell in self.rows | self.file if self.rows.get(cell) != self.file.get(cell))
        return {cell: (self.rows.get(cell), self.inserted.get(cell)) for cell in differing}


def _of(cells: dict[Cell, Value], tables: Container[str]) -> dict[Cell, Value]:
    return {cell: value for cell, value in cells.items() if cell[0] in tables}


def _within(whole: Outcome, tables: Container[str]) -> Outcome:
    return Outcome(_of(whole.rows, tables), _of(whole.file, tables), _of(whole.inserted, tables))


def _untouched_by(file: Rows, earlier: Outcome) -> Writes:
    return {cell: each for cell, each in earlier.writes().items() if earlier.file.get(cell) == file.get(cell)}


def _uncovered(latest: Outcome, serving: Outcome) -> Outcome:
    """A file that has not served makes no write its own. The serving file stands in for it there."""
    hidden = [c for c, (v, _) in serving.writes().items() if v == latest.rows.get(c) == latest.file.get(c)]
    file = latest.file | {cell: serving.file.get(cell) for cell in hidden}
    return replace(latest, file={cell: value for cell, value in file.items() if value is not None})


def _withdrawn(held: Outcome, serving: Outcome, kept_tables: Container[str]) -> Outcome:
    """Take out the rows that a held undo has brought back, unless the serving version has the same write."""
    served = {cell for cell, (value, _) in serving.writes().items() if value == held.rows.get(cell)}
    revived = held.revived - served
    gone = {c: (held.rows.get(c), held.inserted.get(c)) for c in revived if c[0] not in kept_tables}
    rows = held.rows | {cell: held.file.get(cell) for cell in gone}
    return replace(
        held,
        rows={cell: value for cell, value in rows.items() if value is not None},
        inserted={cell: number for cell, number in held.inserted.items() if cell not in gone},
        revived=revived.difference(gone),
        withdrawn=gone,
    )


def _owed(undone: Iterable[Outcome], returned: Writes) -> Writes:
    """Return what some edits have set aside, and no undo among them has brought back for good.

    A withdrawal cancels the return before it. If that return is not among them, the withdrawn row is owed.
    """
    before_the_return: dict[Cell, Writes] = {}
    for edit in undone:
        for cell, write in edit.withdrawn.items():
            returned = returned | before_the_return.pop(cell, {cell: returned.get(cell, write)})
        before_the_return |= {c: {c: returned[c]} if c in returned else {} for c in edit.returned}
        returned = {cell: each for cell, each in returned.items() if cell not in edit.returned}
        returned |= edit.set_aside
    return returned


def _merged(rows: Rows, file: Rows, on_top: Writes, writes: Writes, returned: Iterable[Cell] = ()) -> Outcome:
    """Put some writes `on_top` of the `rows`, and account for all the `writes` that there were."""
    merged = rows | {cell: value for cell, (value, _) in on_top.items()}
    rows = {cell: value for cell, value in merged.items() if value is not None}
    inserted = {cell: number for cell, (_, number) in on_top.items() if number is not None}
    rows = dict(sorted(rows.items(), key=lambda row: inserted.get(row[0], -1)))
    gone = [cell for cell, (value, _) in writes.items() if rows.get(cell) != value]
    aside = {cell: each for cell, each in writes.items() if cell in gone or each[0] == file.get(cell)}
    differing = frozenset(cell for cell in returned if rows.get(cell) != file.get(cell))
    return Outcome(rows, file, inserted, aside, len(gone), differing)


def _ranked_anew(origin: Outcome, expected: Outcome, read: Rows) -> list[Cell]:
    """An edit that changes a rank puts its file's rows first, then other files', then inserted ones."""
    ranking = _ranking(expected.rows)
    given = [cell for cell in ranking if cell not in expected.inserted]
    inserted, earlier = ranking[len(given) :], [cell for cell in _ranking(origin.rows) if cell in given]
    had_them = set(earlier) == set(given) and origin.inserted.keys().isdisjoint(given)
    if had_them and _ranking(origin.file) == _ranking(expected.file):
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
    if had == [cell for cell in _ranking(restored.as_held().file) if cell in had]:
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
    is_paused: bool = False

    def take(self, step: Note, *, may_be_refused: bool = False) -> list[str]:
        """Follow one step, and return what is wrong with its answer and with the reading after it."""
        flaws = [f"got {step['status']} {step['answer']}"] * (not (may_be_refused or self._may_answer(step)))
        is_done = step["status"] in (200, 201, 202) and step["action"] in ("write", "edit", "undo")
        self.is_paused = {"pause": True, "resume": False}.get(step["action"], self.is_paused)
        expected, read = self._outcome(step) if is_done else self.present, _rows(step["read"]["rows"])
        ranking = _ranking(expected.rows)
        if is_done and step["action"] != "write" and not step.get("keeps"):
            origin = self._origin(step) if step["action"] == "edit" else Outcome({}, {})
            ranking = _ranked_anew(origin, expected.as_held(), read)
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
        served, is_held = step.get("served", 0), self._is_held(step)
        for number in {served, served if is_held else self.version} & self.beginnings.keys():
            self.beginnings[number] = replace(self.beginnings[number], kept_file=None)
        after = self._after_an_undo if step["action"] == "undo" else self._after_an_edit
        origin = self._origin(step)
        outcome = replace(after(step, origin, served, is_held=is_held), withdrawn=origin.withdrawn)
        if self._undoes_all_held(step):  # They have discarded nothing after all.
            for number in range(served + 1, self.version + 1):
                nothing = {"set_aside": {}, "returned": frozenset(), "withdrawn": {}}
                self.beginnings[number] = replace(self.beginnings[number], **nothing)
        elif is_held:
            again = self._discarded_again(step, origin, outcome)
            outcome = replace(outcome, discarded_rows=outcome.discarded_rows + again)
        return outcome

    def _discarded_again(self, step: Note, origin: Outcome, outcome: Outcome) -> int:
        """Count the writes that serve, and that both the held `origin` and the new version lack."""
        serving, tables = self.copies[step["served"]], TABLES[self.programs[self.version]]
        counted = origin.writes()
        if step["action"] == "edit" and step["keeps"] is not False:
            counted = _uncovered(origin, _within(serving, tables)).writes()
            counted |= _of(serving.writes(), set(TABLES[step["program"]]).difference(tables))
        return sum(c not in counted and outcome.rows.get(c) != v for c, (v, _) in serving.writes().items())

    def _is_held(self, step: Note) -> bool:
        return self.is_paused and step.get("served") in self.copies and step["served"] != self.version

    def _undoes_all_held(self, step: Note) -> bool:
        return step["action"] == "undo" and self._is_held(step) and step["to"] <= step["served"]

    def _origin(self, step: Note) -> Outcome:
        """The entries that a new version starts from."""
        if self._is_held(step) and not self._undoes_all_held(step):
            kept_tables = TABLES[step["program"]] if step.get("keeps") else ()
            return _withdrawn(self.present.as_held(), self.copies[step["served"]], kept_tables)
        origin = self.copies[step["served"]] if self._is_held(step) else self.present
        return replace(origin, revived=frozenset(), spared=frozenset(), withdrawn={})

    def _after_an_edit(self, step: Note, present: Outcome, served: int, *, is_held: bool) -> Outcome:
        tables, file, keeps = TABLES[step["program"]], _rows(step["rows"]), step["keeps"]
        if keeps is False:
            return _merged(file, file, {}, present.writes())
        old_tables = set(TABLES[self.programs[self.version]])
        is_stranded = is_held or self._strands(served)
        serving = self.copies[served] if is_stranded else Outcome({}, {})
        back = _within(serving, set(tables) - old_tables)
        last_file, present = present.file | back.file, _uncovered(present, _within(serving, old_tables))
        present = replace(present, rows=present.rows | back.rows, file=present.file | back.file)
        writes, returned, rows, kept_file = present.writes(), back.writes(), file, None
        if keeps:
            old_tables.update(TABLES[self.programs[served]] if is_stranded else ())
            rows = {cell: value for cell, value in file.items() if cell[0] not in old_tables}
            on_top = {cell: (value, present.inserted.get(cell)) for cell, value in present.rows.items()}
            kept_file = rows | _of(last_file, tables)
        else:
            overruled = present.spared & (serving.writes().keys() - _untouched_by(file, serving).keys())
            on_top = {c: each for c, each in _untouched_by(file, present).items() if c not in overruled}
            returned |= {c: each for c, each in _untouched_by(file, serving).items() if c not in on_top}
            on_top = _untouched_by(file, serving) | on_top
        merged = _merged(rows, file, _of(on_top, tables), writes, returned)
        aside = {cell: each for cell, each in merged.set_aside.items() if cell not in back.writes()}
        strands = is_stranded or not _fit(writes, step["program"])
        merged = replace(merged, revived=present.revived, spared=present.spared) if keeps else merged
        return replace(merged, set_aside=aside, strands=strands, kept_file=kept_file)

    def _after_an_undo(self, step: Note, present: Outcome, served: int, *, is_held: bool) -> Outcome:
        restored, origin, writes = self.beginnings[step["to"]], self.version, present.writes()
        if self._undoes_all_held(step):
            origin, writes = served, self._written_while_held(served) | writes
        is_stranded, returned = origin != served and (is_held or self._strands(served)), Writes()
        if is_stranded:
            lacking = set(WRITING_TABLES) - set(TABLES[self.programs[origin]])
            returned = _of(self.copies[served].writes(), lacking)
        undone = [self.beginnings[number] for number in range(step["to"] + 1, origin + 1)]
        returned = _owed([*undone, Outcome({}, {}, withdrawn=present.withdrawn)], returned)
        file = restored.as_held().file
        merged = _merged(file, file, _of(returned | writes, TABLES[step["program"]]), writes, returned)
        strands = is_stranded or not _fit(writes, step["program"])
        revived = merged.returned.difference(writes)
        spared = revived.union(c for c in writes if c in present.spared or present.file.get(c) != file.get(c))
        merged = replace(merged, revived=revived, spared=spared)
        return replace(merged, file=restored.file, strands=strands, kept_file=restored.kept_file)

    def _strands(self, served: int) -> bool:
        return self.present.strands and served in self.copies and served != self.version

    def _written_while_held(self, served: int) -> Writes:
        """A held version's last difference from its file is a write if the version that serves agrees."""
        serving, last = self.copies[served], dict[Cell, int | None]()
        for held in (self.beginnings[number] for number in range(served + 1, self.version + 1)):
            last |= {cell: value for cell, (value, _) in held.set_aside.items()}
            last = {cell: value for cell, value in last.items() if cell not in held.withdrawn}
            last |= {cell: serving.rows.get(cell) for cell in held.returned}
        latest = _withdrawn(self.present.as_held(), serving, ())
        last = {cell: value for cell, value in last.items() if cell not in latest.withdrawn}
        last |= {cell: value for cell, (value, _) in latest.writes().items()}
        return {
            cell: (value, serving.inserted.get(cell))
            for cell, value in _of(last, TABLES[self.programs[served]]).items()
            if value == serving.rows.get(cell)
        }

    def _take_change(self, step: Note) -> list[str]:
        answer, flaws = step["answer"], []
        self.answers[step["key"]] = answer
        if step["action"] == "write":
            if answer["revision"] <= self.revision:
                flaws.append(f"got revision {answer['revision']} after {self.revision}")
            self.revision = answer["revision"]
            self.serving = {number: _after(shown, step["changes"]) for number, shown in self.serving.items()}
            self.copies |= {n: self.copies[n].following(step, self.present) for n in self.serving}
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
