"""A link's conditions are those of their specification, whatever else has been asked."""

from random import Random

import pytest

from tasuki.split import ALL_PASSES
from tasuki.split.carry import Condition, abstract
from tasuki.split.carry.conditions import Conditions
from tasuki.split.dataflow import Facts, Term, in_order, lower, validity_facts
from tests.split.plain_conditions import Gate, PlainConditions
from tests.support.programs.ordinary import ordinary_program
from tests.support.programs.reshaping import reshaping_program


def questions_of(program, random: Random) -> tuple[frozenset[Term], dict[Term, Facts], list[Facts]]:
    """Return a program's stable values, some deciders, and the sets of facts that its readers care about."""
    abstraction = abstract(lower(program), ALL_PASSES)
    codings = abstraction.points.codings
    narrow = [term for term in in_order(codings) if term.ones < 64 and random.random() < 0.7]
    deciders = {term: validity_facts(codings[term].use.care) for term in narrow}
    cares = [use.care | term.support for reads in abstraction.reads for term, use in reads.items()]
    facts = [frozenset({term}) for term in in_order(abstraction.points.inputs) if term.ones == 1]
    return abstraction.points.frame.stable, deciders, [*dict.fromkeys(cares), *facts]


def as_gate(condition: Condition) -> Gate:
    operands = frozenset(map(as_gate, condition.operands))
    return Gate(condition.kind, operands, condition.subject, condition.values)


def spelt(condition: Condition) -> tuple:
    return condition.kind, condition.subject, condition.values, [*map(spelt, condition.operands)]


@pytest.mark.parametrize("draw_program", [ordinary_program, reshaping_program])
def test_the_native_circuit_agrees_with_its_specification(draw_program):
    largest = 0
    for random in map(Random, range(60)):
        stable, deciders, asked = questions_of(draw_program(random), random)
        by_headers = Conditions.by_headers(stable)
        for native, given in ((by_headers.deciding_by(deciders), deciders), (by_headers, {})):
            plain = PlainConditions(stable, given)
            for facts in asked:
                condition, gate = native.may_hold(facts), plain.may_hold(facts)
                assert (as_gate(condition), condition.size) == (gate, gate.size)
                largest = max(largest, gate.size)
    assert largest > 40


def test_a_condition_is_spelt_alike_whatever_was_asked_before_it():
    for random in map(Random, range(30)):
        stable, deciders, asked = questions_of(reshaping_program(random), random)
        forward, backward = (Conditions.by_headers(stable).deciding_by(deciders) for _ in range(2))
        in_reverse = [spelt(backward.may_hold(facts)) for facts in reversed(asked)]
        assert [spelt(forward.may_hold(facts)) for facts in asked] == in_reverse[::-1]
