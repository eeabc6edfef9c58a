"""Banks, cells and counters."""

import weakref
from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import Cells, Segment
from tasuki.errors import InputError, UnsupportedError
from tests.support.programs import samples
from tests.support.programs.full_tables import KINDS, full_table

WIDE_BITS = 70


@pytest.mark.parametrize("size", [1, 5, 33, 513, 1500, 6000])
@pytest.mark.parametrize("kind", KINDS)
def test_every_index_finds_the_first_row_that_matches(kind, size):
    program, entries, frames = full_table(kind, size, Random(size))
    segment, interpreter = Segment(program), p4.Interpreter(program, entries)
    runner = segment.bind(segment.load_bank(entries))
    for frame in frames[: 200_000 // max(size, 500)]:
        assert runner.process(1, frame).frame == interpreter.process(1, frame).frame


def test_two_banks_serve_side_by_side_and_an_entry_in_both_keeps_its_count():
    program, entries, frames = full_table("exact", 2, Random(0))
    counted = replace(program.tables()["table"], direct_counter="hits")
    segment, rows = Segment(replace(program, ingress=samples.pipeline(counted))), entries.of("table").rows
    old = segment.bind(segment.load_bank(entries))
    hit = next(
        frame for frame in frames if samples.out_of(old.process(1, frame)) == rows[1].calls[0].arguments[0]
    )
    before = segment.counters()["hits"][1]
    changed = replace(rows[1], calls=(p4.Call("answer", (77,)),))
    new = segment.bind(segment.load_bank(p4.Entries({"table": p4.TableEntries((changed,))})))
    assert samples.out_of(new.process(1, hit)) == 77 != samples.out_of(old.process(1, hit))
    assert segment.counters()["hits"][segment.direct_cell("hits", changed.match)] == (
        before[0] + 2,
        before[1] + 2 * len(hit),
    )


def counting_segment():
    """Counts down in the cell that `a` names, so that every word of it is used."""
    program = samples.running(
        p4.ReadRegister(samples.OUT, "cells", samples.A),
        p4.WriteRegister("cells", samples.A, p4.op("-", p4.op("-", samples.OUT, 1 << 64), 1)),
    )
    return Segment(replace(program, arrays={"cells": p4.Array("cells", "register", 9, WIDE_BITS)}))


def run(cells, *indexes):
    segment = counting_segment()
    runner = segment.bind(segment.load_bank(p4.Entries()), {"cells": cells})
    return [samples.out_of(runner.process(1, samples.frame(a=index))) for index in indexes]


def test_a_standby_that_applies_the_changes_goes_on_where_the_owner_stopped():
    owner, standby = Cells(WIDE_BITS, 9), Cells(WIDE_BITS, 9)
    run(owner, 0, 8, 8, 9)
    assert (owner.writes, owner.changed) == (3, True)
    standby.apply(owner.take_changes())
    assert (owner.changed, owner.take_changes()) == (False, b"")
    run(owner, 8)
    standby.apply(only_one := owner.take_changes())
    assert len(only_one) < len(owner.snapshot())
    assert standby.nonzero() == owner.nonzero()
    assert run(standby, 8, 0, 1) == run(owner, 8, 0, 1) == [(1 << 64) - 3, (1 << 64) - 1, 0]


def test_a_snapshot_replaces_whatever_was_there():
    owner, stale = Cells(WIDE_BITS, 9), Cells(WIDE_BITS, 9)
    run(owner, 1)
    owner.take_changes()
    run(stale, 1, 1, 2)
    stale.apply(owner.snapshot(), replace=True)
    assert stale.nonzero() == owner.nonzero() != {}


def test_cells_of_another_shape_are_refused():
    with pytest.raises(InputError, match="needs 9 cells of 70 bits"):
        run(Cells(WIDE_BITS, 8))


def test_a_table_whose_ranges_would_take_millions_of_rows_is_refused_when_it_is_compiled():
    wide = samples.header("wide", metadata=True, **{f"f{i}": 128 for i in range(16)})
    keys = tuple(p4.Key(name, p4.Field("wide", name), "range") for name in wide.fields)
    program = samples.program([replace(samples.step("ranges"), keys=keys)])
    with pytest.raises(UnsupportedError, match="ranges"):
        Segment(replace(program, headers={**program.headers, "wide": wide}))


def test_a_bank_that_is_gone_leaves_its_counts_and_nothing_else():
    program, entries, frames = full_table("exact", 2, Random(0))
    counted = replace(program.tables()["table"], direct_counter="hits")
    segment, rows = Segment(replace(program, ingress=samples.pipeline(counted))), entries.of("table").rows
    runner = segment.bind(segment.load_bank(entries))
    hit = next(f for f in frames if samples.out_of(runner.process(1, f)) == rows[1].calls[0].arguments[0])
    counts = segment.counters()
    rows_counted = weakref.ref(runner.bank.direct["table"])
    for _ in range(50):
        runner = segment.bind(segment.load_bank(p4.Entries({"table": p4.TableEntries(rows[1:])})))
        runner.process(1, hit)
    packets, octets = counts["hits"][1]
    assert segment.counters()["hits"] == counts["hits"] | {1: (packets + 50, octets + 50 * len(hit))}
    assert rows_counted() is None
