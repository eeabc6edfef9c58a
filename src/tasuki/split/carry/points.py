"""Chooses the terms that may cross a cut. Every other term is computed anew by each segment that needs it.

Results must be among them. A term made of others joins where it is narrower than its share of what it is
made of, counted as a technology mapper counts area: an operand's bits are divided among its users.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from tasuki import p4
from tasuki.split.carry.coding import Coding, coding_of
from tasuki.split.carry.growth import headers_to_send_ahead
from tasuki.split.carry.slots import overwritable_fields
from tasuki.split.dataflow import Dataflow, Demand, Term, in_order
from tasuki.split.result import Pass

_LEAST_HOIST_GAIN_BITS = 4


@dataclass(frozen=True, slots=True)
class Points:
    """`codings` has each point as it would cross if all its users were still to come.

    `inputs` has the nearest points that each term is made of.
    The parsed value of a field in `reused` is a point too: while it is needed, nothing can park there.
    """

    demand: Demand
    codings: dict[Term, Coding]
    inputs: dict[Term, frozenset[Term]]
    overwritable: list[p4.Field]
    reused: list[p4.Field]
    ahead: dict[str, Term]


def choose_points(flow: Dataflow, passes: Collection[Pass]) -> Points:
    uses = [unit.uses for unit in flow.units] + [tuple(flow.departure.uses())]
    demand = Demand(use for some in uses for use in some)
    users = Counter(term for some in uses for term in {use.term for use in some})
    users.update(operand for term in demand.uses for operand in set(term.operands))
    error = flow.program.intrinsic(p4.CHECKSUM_ERROR)
    verifies = error is not None and flow.parsed[error] in demand.uses
    ahead = headers_to_send_ahead(flow) if "ahead" in passes else {}
    fields = overwritable_fields(flow, verifies=verifies)
    overwritable = [field for field in fields if "park" in passes or field.header in ahead]
    reused = [field for field in overwritable if _is_reused(field, flow, ahead)]
    occupying = {flow.parsed[field] for field in reused}
    codings: dict[Term, Coding] = {}
    share: dict[Term, float] = {}
    inputs: dict[Term, frozenset[Term]] = {}
    for term in in_order(demand.uses):
        operands = [operand for operand in dict.fromkeys(term.operands) if operand in demand.uses]
        share[term] = sum(share[operand] / users[operand] for operand in operands)
        inputs[term] = frozenset().union(*(inputs[operand] for operand in operands))
        if term.has_params or demand.bits(term) < 0:
            continue
        coding = coding_of(demand.uses[term], narrow="narrow" in passes)
        if not operands:
            chosen = term.kind in ("result", "arrival") or term in occupying
        elif term.portable:
            chosen = coding.bits < share[term] if "recompute" in passes else bool(term.label)
        else:
            gain_bits = sum(codings[point].bits for point in inputs[term]) - coding.bits
            chosen = "hoist" in passes and term.kind in ("+", "^") and gain_bits >= _LEAST_HOIST_GAIN_BITS
        if chosen:
            codings[term], share[term], inputs[term] = coding, coding.bits, frozenset({term})
    return Points(demand, codings, inputs, overwritable, reused, ahead)


def _is_reused(field: p4.Field, flow: Dataflow, ahead: Collection[str]) -> bool:
    """Whether the field's new value is only wanted in packets that have room for it."""
    use = flow.departure.fields.get(field)
    if use is None or not (field.header in ahead or flow.parsed[p4.valid(field.header)] in use.care):
        return False
    return bool(use.term.origins) or use.term.kind == "const"
