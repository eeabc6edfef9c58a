from tasuki import p4
from tasuki.p4 import Assign, Const, Field, op, valid
from tests.support.programs import samples
from tests.support.programs.samples import SCRATCH, A, B, step

PROGRAM = samples.everything()


def test_both_arms_of_an_if_count():
    statement = p4.If(A, (p4.ReadRegister(SCRATCH, "cells", B),), (p4.Drop(),))
    assert p4.reads(statement, PROGRAM) == {A, B}
    assert p4.writes(statement, PROGRAM) == {SCRATCH, p4.EGRESS_SPEC}
    assert p4.arrays(statement) == {"cells"}


def test_removing_a_header_writes_all_its_fields():
    assert p4.writes(p4.SetInvalid("extra"), PROGRAM) == {
        Field("extra", "x"),
        Field("extra", "y"),
        valid("extra"),
    }


def test_a_tables_implicit_reads_and_writes_are_listed_separately():
    tables = PROGRAM.tables()
    assert {A, B, valid("h")} <= p4.implicit_reads(tables["group"], PROGRAM)
    assert p4.implicit_writes(tables["by_range"], PROGRAM) == {
        Field("m", "colour"),
        Field(p4.STANDARD_METADATA, "mcast_grp"),
    }


def test_arithmetic_and_jumps_are_not_glue():
    assert p4.is_glue(step("t", Assign(A, op("&", op(">>", B, 1), 3)), p4.SetValid("extra"), p4.Exit()))
    assert not p4.is_glue(step("t", Assign(A, op("+", B, 1))))
    assert not p4.is_glue(step("t", p4.If(A, (p4.Drop(),))))


def test_rewriting_reaches_inside_an_if_and_leaves_targets_alone():
    rewritten = p4.rewrite_statement(
        p4.If(A, (Assign(A, op("+", A, B)),)), lambda e: Const(1) if e == A else e
    )
    assert rewritten == p4.If(Const(1), (Assign(A, op("+", 1, B)),))
