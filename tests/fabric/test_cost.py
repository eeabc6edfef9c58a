from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.fabric import ArrayNeed, array_need, needs_of, table_blocks
from tasuki.p4 import Assign, Const, Field
from tests.support.programs.samples import program, step

A, B, OUT, KIND = (Field("h", name) for name in ("a", "b", "out", "kind"))


def lookup(name, key, *body, then=None):
    return replace(step(name, *body, then=then), keys=(p4.Key("key", key, "exact"),))


def branch(name, field, true_next, false_next):
    return p4.Conditional(name, p4.op("==", field, Const(1)), true_next, false_next)


def gaps(ingress, egress=()):
    tables = needs_of(program(ingress, egress)).tables
    return {(tables[earlier].name, table.name): gap for table in tables for earlier, gap in table.after}


@pytest.mark.parametrize(
    ("kind", "size", "blocks"),
    [("exact", 1024, (1, 0)), ("exact", 1025, (2, 0)), ("ternary", 2048, (1, 8)), ("lpm", 2049, (2, 10))],
)
def test_a_table_takes_blocks_for_its_keys_and_its_widest_action(kind, size, blocks):
    actions = (p4.Action("wide", (p4.Parameter("x", 48), p4.Parameter("y", 8))), p4.Action("none"))
    table = p4.Table("t", (p4.Key("key", OUT, kind, mask=1),), actions, None, None, size)
    assert table_blocks(table, program()) == blocks


def test_counters_and_meters_have_cells_of_a_fixed_width():
    arrays = (
        p4.Array("a", "register", 4097, 32),
        p4.Array("a", "counter", 4096),
        p4.Array("a", "meter", 4096),
    )
    assert [array_need(array).sram_blocks for array in arrays] == [2, 2, 4]


def test_reading_or_rewriting_a_result_waits_a_stage_and_overwriting_an_input_does_not():
    first = lookup("first", KIND, Assign(A, Const(1)), then="second")
    assert gaps([first, lookup("second", A)]) == {("first", "second"): 1}
    assert gaps([first, lookup("second", B, Assign(A, Const(2)))]) == {("first", "second"): 1}
    assert gaps([first, lookup("second", B, Assign(KIND, Const(2)))]) == {("first", "second"): 0}
    assert gaps([first, lookup("second", B)]) == {}


def test_tables_on_exclusive_branches_do_not_wait_for_each_other():
    sides = [lookup(name, B, Assign(A, Const(1))) for name in ("yes", "no")]
    assert gaps([branch("test", KIND, "yes", "no"), *sides]) == {}


def test_a_table_waits_for_what_every_conditional_around_it_reads():
    nodes = [
        lookup("writer", KIND, Assign(A, Const(1)), then="outer"),
        branch("outer", A, "inner", "after"),
        branch("inner", B, "guarded", "after"),
        lookup("guarded", KIND, then="after"),
        lookup("after", KIND),
    ]
    assert gaps(nodes) == {("writer", "guarded"): 1}


def test_a_table_that_runs_on_a_hit_may_share_the_stage():
    assert gaps([lookup("first", A, then=p4.ByHit("second", None)), lookup("second", B)]) == {
        ("first", "second"): 0
    }


def test_glue_takes_no_stage_and_passes_a_dependency_on_into_egress():
    ingress = [lookup("first", KIND, Assign(A, Const(1)), then="glue"), step("glue", Assign(B, A))]
    assert gaps(ingress, [lookup("last", B)]) == {("first", "last"): 1}


def test_a_gap_that_a_chain_implies_is_left_out():
    nodes = [
        lookup("first", KIND, Assign(A, Const(1)), then="second"),
        lookup("second", A, Assign(B, Const(1)), then="third"),
        lookup("third", B, Assign(OUT, A)),
    ]
    assert gaps(nodes) == {("first", "second"): 1, ("second", "third"): 1}


def test_only_arrays_that_are_used_are_needed_and_their_users_keep_their_order():
    nodes = [step("first", p4.Count("seen", A), then="second"), step("second", p4.Count("seen", B))]
    assert needs_of(program(nodes)).arrays == (ArrayNeed("seen", 1),)
    assert gaps(nodes) == {("first", "second"): 0}


def test_a_register_of_zero_bits_takes_as_much_room_as_a_register_of_one_bit():
    """A switch keeps a word for each cell all the same."""
    empty, narrow = (array_need(p4.Array("a", "register", 10**8, bits)) for bits in (0, 1))
    assert empty == narrow
