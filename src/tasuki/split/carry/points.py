"""Chooses the terms that may cross a cut. Every other term is computed anew by each segment that needs it.

These terms are the *points*. Every result of a table is a point. A compound term becomes one if it is
narrower than its share of its operands, counted as a technology mapper counts area: an operand's bits are
divided among its users. A field of the frame counts too if it can be overwritten, since nothing else can use
its bits while it is needed. So a rewritten field becomes a point, and to send that point is to commit the
edit.
"""

from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from itertools import chain

from tasuki.split.carry.coding import Coding, coding_of
from tasuki.split.carry.samples import facts_about_headers
from tasuki.split.carry.slots import Frame
from tasuki.split.dataflow import (
    NO_FACTS,
    Dataflow,
    Facts,
    Term,
    UseTracker,
    in_order,
    needed_operands,
    validity_facts,
)
from tasuki.split.result import Pass

_LEAST_GAIN = 1.125

_NeededOperands = dict[Term, tuple[Term, ...]]
"""Every term that is needed, operands first, with its `needed_operands`."""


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
    facts_about_headers: list[Term]


def choose_points(flow: Dataflow, passes: Collection[Pass]) -> Points:
    frame = Frame(flow, in_place="park" in passes)
    uses = [unit.uses for unit in flow.units] + [(*flow.departure.uses(), *frame.kept())]
    demand = UseTracker(use for some in uses for use in some)
    needed = {term: needed_operands(demand.uses[term]) for term in in_order(demand.uses)}
    users = Counter(chain(*({use.term for use in some} for some in uses), *map(set, needed.values())))
    recomputes, narrows = "recompute" in passes, "narrow" in passes
    interim = _interim_terms(needed, users) if recomputes else set()
    codings: dict[Term, Coding] = {}
    inputs: dict[Term, frozenset[Term]] = {}
    # Of the nearest points and overwritable fields that a term is made of: their bits, and its share of them.
    made_of: dict[Term, tuple[int, float]] = {}
    for term, all_operands in needed.items():
        nearest, whole_bits, share_bits, is_leaf = NO_FACTS, 0, 0.0, True
        for operand in dict.fromkeys(all_operands):
            if operand in needed:
                nearest, is_leaf = nearest | inputs[operand] if nearest else inputs[operand], False
                share_bits += made_of[operand][1] / users[operand]
                if not (term.kind == "?" and term.ones != 1 and operand is all_operands[0]):
                    whole_bits += made_of[operand][0]
        inputs[term], made_of[term] = nearest, (whole_bits, share_bits)
        if not (is_leaf or term.portable) or term.has_params or demand.bits(term) < 0 or term in interim:
            continue
        coding = coding_of(term, demand, narrow=narrows)
        if is_leaf:
            is_point = term.kind in ("result", "arrival")
        elif recomputes:
            is_point = bool(nearest) and _saves_bits(coding, whole_bits, share_bits)
        else:
            is_point = bool(term.label or (term.kind == "?" and term.origins))
        if is_point:
            codings[term], inputs[term] = coding, frozenset({term})
        if is_point or (is_leaf and any(frame.occupied(coding.use))):
            made_of[term] = coding.bits, coding.bits
    partial, facts = _partial_terms(needed, demand), facts_about_headers(flow)
    flags = dict(_flags([*facts, flow.departure.forwarded], demand, partial))
    return Points(frame, flags, codings, inputs, partial, facts)


def _partial_terms(needed: _NeededOperands, demand: UseTracker) -> set[Term]:
    """The terms that need more than the program does, to be right in all packets that have their headers.

    They would need an arm of a selection that the program never takes, and which may have been pruned.
    """
    relied_on: dict[Term, Facts] = {}
    for term, operands in needed.items():
        facts = NO_FACTS
        for operand in operands:
            if operand in relied_on:
                facts |= relied_on[operand]
        if len(operands) < len(term.operands):
            facts |= {operands[0], operands[0].opposite or operands[0]}
        if facts and (facts := facts & demand.uses[term].care):
            relied_on[term] = facts
    return {term for term, facts in relied_on.items() if facts - validity_facts(facts)}


def _saves_bits(coding: Coding, whole_bits: int, share_bits: float) -> bool:
    """Say whether carrying a term saves bits over carrying its operands.

    A term that a field held is compared with all its operands' bits, since their other users mostly run
    earlier.
    """
    bits = coding.bits
    return share_bits > _LEAST_GAIN * bits or (
        bool(coding.term.label) and whole_bits >= bits + max(1, bits // 2)
    )


def _interim_terms(needed: _NeededOperands, users: Counter[Term]) -> set[Term]:
    """The arms of selections that nothing else uses, where the selection waits for no later table."""
    interim = set()
    for term in (term for term in needed if term.kind == "?" and term.label and term.portable):
        last_unit, is_decided = term.origins.bit_length(), needed[term] != term.operands
        for arm in () if is_decided else term.operands[1:]:
            if arm.operands and users[arm] == 1 and arm.origins.bit_length() == last_unit:
                interim.add(arm)
    return interim


def _flags(facts: list[Term], demand: UseTracker, partial: set[Term]) -> Iterator[tuple[Term, Coding]]:
    """Tables yield only what the program reads, so a fact that it never uses cannot be had."""
    for fact in facts:
        if fact.origins and fact.portable and fact in demand.uses and fact not in partial:
            flag = coding_of(fact, demand, narrow=True)
            yield from ((each, flag) for each in (fact, fact.opposite) if each)
