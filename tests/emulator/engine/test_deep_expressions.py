"""However an expression is nested, it compiles or is refused, and a packet takes no more than its share."""

import functools
import pickle
from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.emulator.engine import Compiler, RunningSegment
from tasuki.errors import UnsupportedError
from tasuki.p4 import Assign, Field, op
from tasuki.p4.limits import MAX_EXPRESSION_DEPTH, MAX_IF_DEPTH
from tests.support.programs import samples
from tests.support.programs.samples import OUT, A, B, frame

pytestmark = pytest.mark.timeout(120)


def check(value: p4.Expression) -> None:
    check_statement(Assign(OUT, value))


def check_statement(statement: p4.Statement) -> None:
    program = p4.load_program(p4.dump_program(samples.running(statement)))
    compiler = Compiler(program, is_on_trial=True)
    segment = RunningSegment(pickle.loads(pickle.dumps(compiler.image)))
    runner = segment.bind(segment.add_bank(compiler.bank_image(p4.Entries())))
    for packet in (frame(a=3, b=5), frame(a=200, b=255)):
        assert runner.process(1, packet).frame == p4.Interpreter(program).process(1, packet).frame


def test_a_saturating_sum_under_a_wide_product_takes_no_time_that_triples_with_each_term():
    total = A
    for _ in range(40):
        total = op("usat_cast", op("+", total, B), 48)
    check(op(">>", op("*", total, op("<<", B, 40)), 48))


@pytest.mark.parametrize("cast", ["sat_cast", "usat_cast", "two_comp_mod"])
def test_a_deep_nest_of_casts_compiles(cast):
    value = op("-", A, B)
    for _ in range(150):
        value = op(cast, value, 12)
    check(value)


@pytest.mark.parametrize(
    "term",
    [
        lambda rest, _: op("&", op("+", rest, B), (1 << 128) - 1),
        lambda rest, _: op("&", op("-", B, rest), 0xFFFF),
        lambda rest, _: op("two_comp_mod", op("+", rest, B), 16),
        lambda rest, _: op("usat_cast", op("+", rest, B), 16),
        lambda rest, _: op("~", op("~", rest)),
        lambda rest, n: op("?", op("==", A, n), n, op("^", rest, B)),
    ],
)
def test_the_deepest_expression_that_loads_also_compiles(term):
    check(functools.reduce(term, range(MAX_EXPRESSION_DEPTH // 2), A))


def test_the_longest_chain_of_else_if_runs():
    statement = Assign(OUT, B)
    for number in range(MAX_IF_DEPTH):
        statement = p4.If(op("==", A, number), (Assign(OUT, op("+", B, number)),), (statement,))
    check_statement(statement)


def test_code_that_would_run_far_longer_than_its_text_suggests_is_refused():
    wide, value = Field("wide", "value"), Field("wide", "value")
    for _ in range(150):
        value = op("sat_cast", value, 128)
    program = samples.running(*[Assign(wide, value)] * 8)
    header = samples.header("wide", metadata=True, value=128)
    with pytest.raises(UnsupportedError, match="instructions for one packet"):
        Compiler(replace(program, headers={**program.headers, "wide": header}), is_on_trial=True)
