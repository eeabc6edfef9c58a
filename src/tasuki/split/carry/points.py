"""Chooses the terms that may cross a cut. Every other term is computed anew by each segment that needs it.

Results must be among them. A term made of others joins where it is narrower than its share of what it is
made of, counted as a technology mapper counts area: an operand's bits are divided among its users. A field
of the frame counts too if it can be overwritten, since nothing else can use its bits while it is needed. So
a rewritten field becomes a point, and to send that point is to commit the edit.
"""

from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from tasuki.split.carry.coding import Coding, coding_of
from tasuki.split.carry.samples import facts_about_headers
from tasuki.split.carry.slots import Frame
from tasuki.split.dataflow import (
    NO_FACTS,
    Dataflow,
    Demand,
    Facts,
    Term,
    in_order,
    needed_operands,
    validity_facts,
)
from tasuki.split.result import Pass

_LEAST_GAIN = 1.125


class _Bits(NamedTuple):
    """Of the points and overwritable fields that a term is made of: their bits, and its share of them."""

    whole: int
    share: float


@dataclass(frozen=True, slots=True)
class Points:
    """`codings` has each point as it would cross if all its users were still to come.

    `inputs` has the nearest points that each term is made of. `flags` has the facts about headers that a
    link may spend a bit on, so that both its ends know them, each under itself and under its opposite.
    The `partial` terms can be computed only for some packets, so a link cannot go by them.
    """

    frame: Frame
    flags: dict[Term, Coding]
    codings: dict[Term, Coding]
    inputs: dict[Term, frozenset[Term]]
    partial: set[Term]


def choose_points(flow: Dataflow, passes: Collection[Pass]) -> Points:
    frame = Frame(flow, in_place="park" in passes)
    uses = [unit.uses for unit in flow.units] + [(*flow.departure.uses(), *frame.kept())]
    demand = Demand(use for some in uses for use in some)
    users = Counter(term for some in uses for term in {use.term for use in some})
    users.update(operand for use in demand.uses.values() for operand in set(needed_operands(use)))
    interim = _interim_terms(demand, users)
    codings: dict[Term, Coding] = {}
    inputs: dict[Term, frozenset[Term]] = {}
    made_of: dict[Term, _Bits] = {}
    for term in in_order(demand.uses):
        operands = [each for each in dict.fromkeys(needed_operands(demand.uses[term])) if each in demand.uses]
        inputs[term] = frozenset().union(*(inputs[operand] for operand in operands))
        is_wide_choice = term.kind == "?" and term.ones != 1
        made_of[term] = _Bits(
            sum(
                made_of[each].whole for each in operands if not (is_wide_choice and each is term.operands[0])
            ),
            sum(made_of[operand].share / users[operand] for operand in operands),
        )
        if term.has_params or demand.bits(term) < 0 or (term in interim and "recompute" in passes):
            continue
        coding = coding_of(term, demand, narrow="narrow" in passes)
        if not operands:
            is_point = term.kind in ("result", "arrival")
        elif "recompute" in passes:
            is_point = term.portable and bool(inputs[term]) and _saves_bits(coding, made_of[term])
        else:
            is_point = term.portable and bool(term.label or (term.kind == "?" and term.origins))
        if is_point:
            codings[term], inputs[term] = coding, frozenset({term})
        if is_point or any(frame.occupied(coding.use)):
            made_of[term] = _Bits(coding.bits, coding.bits)
    partial = _partial_terms(demand)
    return Points(frame, dict(_flags(flow, demand, partial)), codings, inputs, partial)


def _partial_terms(demand: Demand) -> set[Term]:
    """The terms that need more than the program does, to be right in all packets that have their headers.

    They would need an arm of a selection that the program never takes, and which may have been pruned.
    """
    relied_on: dict[Term, Facts] = {}
    partial = set()
    for term in in_order(demand.uses):
        care, operands = demand.uses[term].care, needed_operands(demand.uses[term])
        facts = NO_FACTS.union(*(relied_on.get(operand, NO_FACTS) for operand in operands))
        if operands != term.operands:
            facts |= {operands[0], operands[0].opposite or operands[0]}
        relied_on[term] = facts & care
        if relied_on[term] - validity_facts(relied_on[term]):
            partial.add(term)
    return partial


def _saves_bits(coding: Coding, made_of: _Bits) -> bool:
    """What a field held counts all its operands' bits, since their other users mostly came before it."""
    if coding.term.label and made_of.whole >= coding.bits + max(1, coding.bits // 2):
        return True
    return made_of.share > _LEAST_GAIN * coding.bits


def _interim_terms(demand: Demand, users: Counter[Term]) -> set[Term]:
    """The arms of selections that nothing else uses, where the selection waits for no later table."""
    interim = set()
    for term in (term for term in demand.uses if term.kind == "?" and term.label and term.portable):
        last_unit, is_decided = term.origins.bit_length(), needed_operands(demand.uses[term]) != term.operands
        for arm in () if is_decided else term.operands[1:]:
            if arm.operands and users[arm] == 1 and arm.origins.bit_length() == last_unit:
                interim.add(arm)
    return interim


def _flags(flow: Dataflow, demand: Demand, partial: set[Term]) -> Iterator[tuple[Term, Coding]]:
    """Tables yield only what the program reads, so a fact that it never uses cannot be had."""
    for fact in (*facts_about_headers(flow), flow.departure.forwarded):
        if fact.origins and fact.portable and fact in demand.uses and fact not in partial:
            flag = coding_of(fact, demand, narrow=True)
            yield from ((each, flag) for each in (fact, fact.opposite) if each)
