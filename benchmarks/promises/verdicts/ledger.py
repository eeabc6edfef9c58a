"""Holds the ledger's steps against a model of what versions, undos and writes do to entries.

The model is docs/entries.md. Where that leaves a choice, it allows each outcome, and follows the one that was
read. It also follows a wrong reading, so that one breach is told once.
"""

import math
from bisect import bisect
from collections import defaultdict
from dataclasses import dataclass, field, replace

from ..ledger import ANSWER_WITHIN_S, LEDGER, TABLES
from ..programs import WRITING_TABLES
from ..record import Note
from .evidence import Evidence, Finding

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
    """The entries after a step. `writes` counts those since a document gave them, where that is certain."""

    rows: Rows
    writes: int | None
    discarded_writes: int | None = 0


@dataclass
class Model:
    version: int = 0
    revision: int = 0
    present: Outcome = field(default_factory=lambda: Outcome({}, 0))
    programs: dict[int, str] = field(default_factory=dict)
    beginnings: dict[int, Outcome] = field(default_factory=dict)
    serving: dict[int, Shown] = field(default_factory=dict)  # Each version that packets may still meet.
    answers: dict[str, Note] = field(default_factory=dict)

    def take(self, step: Note, *, may_be_refused: bool = False) -> list[str]:
        """Follow one step, and return what is wrong with its answer and with the reading after it."""
        flaws = [f"got {step['status']} {step['answer']}"] * (not (may_be_refused or self._may_answer(step)))
        is_done = step["status"] in (200, 201) and step["action"] in ("write", "edit", "undo")
        allowed, read = self._outcomes(step) if is_done else [self.present], _rows(step["read"]["rows"])
        found = [
            outcome
            for outcome in allowed
            if outcome.rows == read and _ranking(outcome.rows) == _ranking(read)
        ]
        if not found:
            flaws.append(f"left {read}, and not {allowed[0].rows}")
        self.present = found[0] if len(found) == 1 else Outcome(read, None, None)
        if is_done:
            flaws += self._take_change(step)
        if (step["read"]["version"], step["read"]["revision"]) != (self.version, self.revision):
            flaws.append(f"left {step['read']}, and not version {self.version}, revision {self.revision}")
            self.version, self.revision = step["read"]["version"], step["read"]["revision"]
        self.serving = {n: shown for n, shown in self.serving.items() if n >= (step["live_version"] or 0)}
        return flaws

    def _may_answer(self, step: Note) -> bool:
        status, rows = step["status"], self.present.rows
        if step["action"] == "repeat":
            return status in (200, 201) and step["answer"] == self.answers[step["key"]]
        if step["action"] == "look":
            return step["is_as_submitted"]
        if step["action"] == "write":
            if any((how == "insert") == ((table, key) in rows) for how, table, key, _ in step["changes"]):
                return status in (REFUSED, WRONG)
            written = _rows([change[1:] for change in step["changes"]])
            if not all(_fit(written, self.programs[number]) for number in self.serving):
                return status in (200, REFUSED, WRONG)
        if step["action"] == "edit" and step["keeps"] and not _fit(rows, step["program"]):
            return status == REFUSED
        return status in (200, 201, 204)

    def _outcomes(self, step: Note) -> list[Outcome]:
        rows, writes = dict(self.present.rows), self.present.writes
        if step["action"] == "write":
            for how, table, key, value in step["changes"]:
                rows[table, key] = value
                if how == "delete":
                    del rows[table, key]
            return [Outcome(rows, None if writes is None else writes + 1)]
        if step["action"] == "edit" and step["keeps"]:
            old_tables = TABLES[self.programs[self.version]]
            own = {cell: value for cell, value in _rows(step["rows"]).items() if cell[0] not in old_tables}
            return [Outcome(rows | own, writes)]
        if step["action"] == "edit":
            return [Outcome(_rows(step["rows"]), 0, writes)]
        beginning = self.beginnings[step["to"]]
        restored = Outcome(beginning.rows, 0 if beginning.writes == 0 else None, writes)
        if writes == 0 or not _fit(rows, step["program"]):
            return [restored]
        # As with `keep_entries`, the restored version may fill the tables that the latest lacks.
        old_tables = TABLES[self.programs[self.version]]
        own = {cell: value for cell, value in beginning.rows.items() if cell[0] not in old_tables}
        kept = [Outcome(rows, writes)] + [Outcome(rows | own, writes)] * bool(own)
        return kept + [restored] * (writes is None)

    def _take_change(self, step: Note) -> list[str]:
        answer, flaws = step["answer"], []
        self.answers[step["key"]] = answer
        if step["action"] == "write":
            if answer["revision"] <= self.revision:
                flaws.append(f"got revision {answer['revision']} after {self.revision}")
            self.revision = answer["revision"]
            self.serving = {number: _after(shown, step["changes"]) for number, shown in self.serving.items()}
            return flaws
        if self.present.discarded_writes not in (None, answer["discarded_writes"]):
            flaws.append(f"discarded {self.present.discarded_writes} writes, and got {answer}")
        if step["read"]["revision"] < self.revision:
            flaws.append(f"left revision {step['read']['revision']} after {self.revision}")
        self.version, self.revision = self.version + 1, step["read"]["revision"]
        self.programs[self.version], self.beginnings[self.version] = step["program"], replace(self.present)
        self.serving[self.version] = _shown(self.present.rows)
        return flaws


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
    for index, step in enumerate(steps):
        for packet in step["packets"]:
            for arrival in (each for each in arrivals[packet["serial"]] if not each["is_icmp"]):
                cases += 1
                allowed = [each for state in states[index : bisect(began, arrival["at"])] for each in state]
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
