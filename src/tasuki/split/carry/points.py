"""Chooses the terms that may cross a cut. Every other term is computed anew by each segment that needs it.

Results must be among them. A term made of others joins where it is narrower than its share of what it is
made of, counted as a technology mapper counts area: an operand's bits are divided among its users. A field
of the frame counts too if it can be overwritten, since nothing else can use its bits while it is needed. So
a rewritten field becomes a point, and to send that point is to commit the edit.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from tasuki.split.carry.coding import Coding, coding_of
from tasuki.split.carry.slots import Frame
from tasuki.split.dataflow import Dataflow, Demand, Term, in_order
from tasuki.split.result import Pass


@dataclass(frozen=True, slots=True)
class Points:
    """`codings` has each point as it would cross if all its users were still to come.

    `inputs` has the nearest points that each term is made of.
    """

    frame: Frame
    codings: dict[Term, Coding]
    inputs: dict[Term, frozenset[Term]]


def choose_points(flow: Dataflow, passes: Collection[Pass]) -> Points:
    frame = Frame(flow, in_place="park" in passes)
    uses = [unit.uses for unit in flow.units] + [(*flow.departure.uses(), *frame.kept())]
    demand = Demand(use for some in uses for use in some)
    users = Counter(term for some in uses for term in {use.term for use in some})
    users.update(operand for term in demand.uses for operand in set(term.operands))
    codings: dict[Term, Coding] = {}
    share: dict[Term, float] = {}
    inputs: dict[Term, frozenset[Term]] = {}
    for term in in_order(demand.uses):
        operands = [operand for operand in dict.fromkeys(term.operands) if operand in demand.uses]
        share[term] = sum(share[operand] / users[operand] for operand in operands)
        inputs[term] = frozenset().union(*(inputs[operand] for operand in operands))
        if term.has_params or demand.bits(term) < 0:
            continue
        coding = coding_of(term, demand, narrow="narrow" in passes)
        if not operands:
            chosen = term.kind in ("result", "arrival")
            share[term] = coding.bits if any(frame.occupied(coding.use)) else 0
        elif "recompute" in passes:
            chosen = term.portable and coding.bits < share[term] and bool(inputs[term])
        else:
            chosen = term.portable and bool(term.label)
        if chosen:
            codings[term], share[term], inputs[term] = coding, coding.bits, frozenset({term})
    return Points(frame, codings, inputs)
