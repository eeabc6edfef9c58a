"""Turns one table into a unit, and into the terms that it leaves in fields."""

from collections.abc import Mapping

from msgspec import structs

from tasuki import p4
from tasuki.split.dataflow.actions import EXITED, ActionRun, Fields, Results, SummedEffects
from tasuki.split.dataflow.model import TableStep, Unit
from tasuki.split.dataflow.terms import UNBOUNDED, Term, all_bits
from tasuki.values.records import Record

_Outcome = tuple[frozenset[tuple[p4.Field, Term]], str | None]


class AppliedTable(Record, frozen=True):
    """For a packet that reaches the table: what it changes, and where it goes next.

    Of `branches`, the first whose fact holds is taken. A table that is all glue has no unit.
    """

    unit: Unit | None
    changes: Mapping[p4.Field, Term]
    branches: tuple[tuple[Term, str | None], ...]


def apply_table(
    table: p4.Table, at: Fields, ledger: SummedEffects, *, number: int, guard: Term, in_egress: bool
) -> AppliedTable:
    """Runs the actions again until no result has had to widen. Widths only grow, so that ends."""
    ones: dict[tuple[p4.Field, int], int] = {}
    while True:
        results = Results(at.terms, number, table.name, guard.support, ones)
        applying = _Applying(table, at, ledger, results)
        if not results.stale:
            return applying.finish(guard, in_egress)


class _Applying:
    """Actions that do the same share an *outcome*, and the table yields the outcome's number."""

    def __init__(self, table: p4.Table, at: Fields, ledger: SummedEffects, results: Results) -> None:
        self._at, self._terms, self._results, self._ledger = at, at.terms, results, ledger
        arguments = None
        if not table.keys and table.default and table.const_default and not p4.arrays(table):
            arguments = [at.terms.const(value) for value in table.default.arguments]
            table = structs.replace(table, actions=(table.action(table.default.action),))
        self._table = table
        self._meter: tuple[Term, Term] | None = None
        if table.direct_meter:
            target = table.direct_meter.target
            before = at.seen(target)
            ones = all_bits(at.program.bits(target))
            if not table.direct_meter.gives_row_id:
                ones &= before.ones | 3
            self._meter = (results.get(target, 0, ones), before)
        self._runs: dict[str | None, ActionRun] = {}
        signed = table.signed_parameters()
        for action in [*([] if table.default else [None]), *table.actions]:
            given = arguments or (self._parameters(action, signed) if action else [])
            run = self._runs[action.name if action else None] = ActionRun(at, results, ledger, given)
            if self._meter and table.direct_meter:
                run.write(table.direct_meter.target, self._meter[0])
            run.run(action.body if action else ())

    def _parameters(self, action: p4.Action, signed: set[tuple[str, int]]) -> list[Term]:
        """A negative argument has every high bit set, so nothing may be folded on its parameter's width."""
        return [
            self._terms.param(i, UNBOUNDED if (action.name, i) in signed else all_bits(parameter.bits))
            for i, parameter in enumerate(action.parameters)
        ]

    def finish(self, guard: Term, in_egress: bool) -> AppliedTable:
        table, terms = self._table, self._terms
        outcomes, codes = self._outcomes()
        outcome = self._new_result("action", len(outcomes) - 1) if len(outcomes) > 1 else None
        if outcome:
            outcome.choices = frozenset(range(len(outcomes)))
            self._note_writers(outcome, codes)
        changes = self._changes(outcome, outcomes)
        bodies = {name: tuple(run.steps) for name, run in self._runs.items() if name is not None}
        branch, branch_codes = None, None
        branches = [(terms.true, outcomes[0][1])]
        if isinstance(table.next, p4.ByHit) and len(table.successors) > 1:
            branch = self._new_result("hit", 1)
            branches = [(branch, table.next.hit), (terms.true, table.next.miss)]
        elif outcome and (len(table.successors) > 1 or EXITED in changes):
            branch, branch_codes = outcome, {name: codes[name] for name in bodies}
            branches = self._branches(outcome, outcomes)
        if outcome and not branch_codes:
            for name in (name for name in bodies if codes[name]):
                note = p4.Assign(EXITED, p4.Const(codes[name]))
                bodies[name] += (TableStep(note, (terms.const(codes[name]),), outcome),)
        results = tuple(self._results.made.values())
        if not (table.keys or results or any(bodies.values()) or table.direct_counter):
            return AppliedTable(None, changes, tuple(branches))
        keys = tuple(map(self._at.key, table.keys))
        selector = self._at.digest(table.selector, self._ledger) if table.selector else None
        unit = Unit(
            self._results.unit,
            table,
            in_egress,
            guard,
            bodies,
            results,
            keys,
            selector,
            branch,
            branch_codes,
            self._meter,
        )
        return AppliedTable(unit, changes, tuple(branches))

    def _new_result(self, name: str, ones: int) -> Term:
        return self._results.get(p4.Field(self._table.name, f"${name}"), 0, ones)

    def _outcomes(self) -> tuple[list[_Outcome], dict[str | None, int]]:
        """Number 0 is for doing nothing, if any action does, because a table that did not run yields 0."""
        found: dict[str | None, _Outcome] = {}
        read = self._at.read
        for name, run in self._runs.items():
            changed = frozenset([item for item in run.changes.items() if item[1] is not read(item[0])])
            found[name] = (changed, self._table.next_after(name, hit=False))
        outcomes = list(dict.fromkeys(found.values()))
        if self._table.default:
            outcomes.sort(key=lambda outcome: bool(outcome[0]))
        return outcomes, {name: outcomes.index(outcome) for name, outcome in found.items()}

    def _note_writers(self, outcome: Term, codes: Mapping[str | None, int]) -> None:
        """A result is 0 unless one of the actions that write it ran."""
        for result in self._results.made.values():
            if writers := {codes[name] for name, run in self._runs.items() if result in run.written}:
                result.support |= self._terms.among(outcome, writers).support

    def _changes(self, outcome: Term | None, outcomes: list[_Outcome]) -> dict[p4.Field, Term]:
        changed = [dict(items) for items, _ in outcomes]
        targets: dict[p4.Field, Term] = {}
        for run in self._runs.values():
            targets.update(run.changes)
        changes = {}
        for target in filter(set().union(*changed).__contains__, targets):
            old = self._at.read(target)
            codes_by_value: dict[Term, list[int]] = {}
            for code, some in enumerate(changed):
                codes_by_value.setdefault(some.get(target, old), []).append(code)
            value = old if old in codes_by_value else next(iter(codes_by_value))
            del codes_by_value[value]
            for other, codes in codes_by_value.items():
                if outcome:
                    value = self._terms.select(self._terms.among(outcome, codes), other, value)
            changes[target] = value
        return changes

    def _branches(self, outcome: Term, outcomes: list[_Outcome]) -> list[tuple[Term, str | None]]:
        usual = outcomes[0][1]
        others = dict.fromkeys(target for _, target in outcomes if target != usual)
        codes = {other: [i for i, (_, target) in enumerate(outcomes) if target == other] for other in others}
        return [*((self._terms.among(outcome, codes[o]), o) for o in others), (self._terms.true, usual)]
