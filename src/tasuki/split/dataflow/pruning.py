"""Removes dead code, and records what each unit still reads."""

from collections.abc import Iterable, Sequence
from itertools import repeat

from msgspec.structs import replace

from tasuki import p4
from tasuki.split.dataflow.demand import UseTracker
from tasuki.split.dataflow.model import FinalChanges, TableStep, TermUse, Unit
from tasuki.split.dataflow.terms import NO_FACTS, UNBOUNDED, Facts, Term, Terms, validity_facts


def prune(units: Sequence[Unit], departure: FinalChanges, terms: Terms) -> tuple[Unit, ...]:
    """A table with a key stays even where nothing reads it, but then it reads nothing either."""
    demand = UseTracker(departure.uses())
    kept = []
    for unit in reversed(units):
        pruned = _Pruner(unit, demand).unit()
        if pruned.results or pruned.has_effects:
            kept.append(pruned)
        elif unit.table.keys:
            blind = (terms.false,) * len(unit.keys)
            selector = unit.selector and replace(unit.selector, inputs=())
            kept.append(replace(pruned, guard=terms.true, keys=blind, selector=selector, uses=()))
    return tuple(reversed(kept))


def _with_headers(care: Facts, facts: Facts) -> Facts:
    """Add to `care` the facts that say which headers a packet arrived with."""
    return care if facts <= care else care | validity_facts(facts)


class _Pruner:
    def __init__(self, unit: Unit, demand: UseTracker) -> None:
        self._unit, self._demand = unit, demand
        self._first = min([result.index for result in unit.results], default=None)
        self._uses: list[TermUse] = []

    def unit(self) -> Unit:
        unit, care = self._unit, self._unit.guard.support
        self._note([])
        bodies = {name: self._steps(body, care) for name, body in unit.bodies.items()}
        results = tuple(filter(self._demand.uses.__contains__, unit.results))
        pruned = replace(unit, bodies=bodies, results=results)
        if unit.branch not in results:
            pruned = replace(pruned, branch=None, branch_codes=None)
        if results or pruned.has_effects:
            masks = [UNBOUNDED if key.mask is None else key.mask for key in unit.table.keys]
            wanted_in = NO_FACTS if pruned.has_effects else self._headers_needed_for(results)
            care = _with_headers(care, wanted_in)
            self._note([TermUse(unit.guard, care=wanted_in)])
            self._note(map(TermUse, unit.keys, masks, repeat(care)))
            if unit.selector:
                self._note(unit.selector.uses(care))
            if unit.meter:
                self._note([TermUse(unit.meter[1], self._demand.bits(unit.meter[0]), care)])
        return replace(pruned, uses=tuple(dict.fromkeys(self._uses)))

    def _headers_needed_for(self, results: Iterable[Term]) -> Facts:
        """Return the validity facts of the headers without which nothing reads these results.

        The table's inputs need not cross in a packet that lacks one of them, whether or not the author tested
        for the header.
        """
        return validity_facts(frozenset.intersection(*[self._demand.uses[r].care for r in results]))

    def _note(self, uses: Iterable[TermUse]) -> None:
        for use in uses:
            if use.term.kind != "const":
                self._uses.append(use)
                self._demand.want(use.term, use.bits, use.care)
        if self._first is not None:
            self._demand.settle(down_to=self._first)

    def _steps(self, steps: Sequence[TableStep], care: Facts) -> tuple[TableStep, ...]:
        kept = []
        for step in reversed(steps):
            use = self._demand.uses.get(step.target) if step.target else None
            if type(step.statement) is p4.Assign:
                if use:
                    self._note([TermUse(step.operands[0], use.bits, _with_headers(care, use.care))])
                    kept.append(step)
                continue
            if isinstance(step.statement, p4.If):
                arms = self._steps(step.then, care), self._steps(step.otherwise, care)
                if not any(arms):
                    continue
                step = replace(step, then=arms[0], otherwise=arms[1])
            elif not use and isinstance(step.statement, (p4.Hash, p4.Random)):
                continue
            own_care = _with_headers(care, use.care) if use and isinstance(step.statement, p4.Hash) else care
            self._note([TermUse(operand, UNBOUNDED, own_care) for operand in step.operands])
            if step.digest:
                self._note(step.digest.uses(own_care))
            kept.append(step)
        return tuple(reversed(kept))
