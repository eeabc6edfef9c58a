"""Banks, cells and counters."""

import weakref
from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import Cells, Segment
from tasuki.errors import InputError
from tests.support.programs import samples
from tests.support.programs.full_tables import KINDS, full_table

WIDE_BITS = 70


@pytest.mark.parametrize("size", [1, 5, 16, 32, 33, 511, 512, 513, 1500, 6000])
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
    cell = p4.row_id(rows[1].match, rows[1].priority)
    before = segment.counters()["hits"][cell]
    changed = replace(rows[1], calls=(p4.Call("answer", (77,)),))
    new = segment.bind(segment.load_bank(p4.Entries({"table": p4.TableEntries((changed,))})))
    assert samples.out_of(new.process(1, hit)) == 77 != samples.out_of(old.process(1, hit))
    assert segment.counters()["hits"][cell] == (
        before[0] + 2,
        before[1] + 2 * len(hit),
    )


def test_two_copies_count_an_entry_in_one_cell_whatever_else_they_have_held():
    program, entries, frames = full_table("exact", 4, Random(0))
    counted_table = replace(program.tables()["table"], direct_counter="hits")
    program = replace(program, ingress=samples.pipeline(counted_table))
    first, *others = entries.of("table").rows
    counted = []
    for earlier_rows in ((first,), tuple(others)):
        segment = Segment(program)
        segment.load_bank(p4.Entries({"table": p4.TableEntries(earlier_rows)}))
        runner = segment.bind(segment.load_bank(entries))
        for frame in frames:
            runner.process(1, frame)
        counted.append(segment.counters()["hits"])
    assert counted[0] == counted[1]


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


@pytest.mark.parametrize("width_bits", [1, 3, 8, 9, 20, 32])
def test_a_snapshot_of_a_well_filled_register_is_about_as_large_as_the_register(width_bits):
    """Its flows wait while it crosses the links."""
    random, size = Random(width_bits), 40_000
    owner, stale = Cells(width_bits, size), Cells(width_bits, size)
    for cells, indexes in ((owner, random.sample(range(5, size - 9), size * 9 // 10)), (stale, range(size))):
        cells.preset(
            {i: random.getrandbits(width_bits).to_bytes(cells.value_bytes, "little") for i in indexes}
        )
    stale.apply(snapshot := owner.snapshot(), replace=True)
    assert stale.nonzero() == owner.nonzero()
    assert len(snapshot) < size * (width_bits + 1) / 8 + 100
    with pytest.raises(InputError):
        Cells(width_bits, size).apply(snapshot[:-1], replace=True)


def ranges_across_words(bits, rows, random):
    """Returns a program whose five range keys lie across words, its entries, and frames near their ends."""
    widths = {"head": 60}
    for number in range(5):
        widths |= {f"k{number}": bits, f"gap{number}": 56}
    widths["tail"] = 8 - sum(widths.values()) % 8
    program, _, _ = full_table("range", rows, random)
    keys = tuple(p4.Key(f"k{n}", p4.Field("flow", f"k{n}"), "range") for n in range(5))
    program = replace(
        program,
        headers={**program.headers, "flow": samples.header("flow", **widths)},
        ingress=samples.pipeline(replace(program.tables()["table"], keys=keys)),
    )
    entries, frames = [], []
    for row in range(rows):
        match = tuple(p4.Range(*sorted(random.getrandbits(bits) for _ in range(2))) for _ in keys)
        entries.append(p4.Entry(match, (p4.Call("answer", (row + 1,)),)))
        values = {key.name: random.choice([one.low, one.high]) for key, one in zip(keys, match, strict=True)}
        values[random.choice(keys).name] += random.choice([-1, 0, 1])
        header = 0
        for name, size in widths.items():
            header = header << size | values.get(name, 0) % (1 << size)
        frames.append(samples.frame(rest=header.to_bytes(sum(widths.values()) // 8)))
    return program, p4.Entries({"table": p4.TableEntries(tuple(entries))}), frames


@pytest.mark.parametrize("bits", [8, 64, 65, 200])
def test_an_entry_is_one_row_however_its_ranges_lie(bits):
    program, entries, frames = ranges_across_words(bits, 200, Random(bits))
    segment, interpreter = Segment(program), p4.Interpreter(program, entries)
    bank = segment.load_bank(entries)
    assert len(bank.words) <= 200 * 1024
    runner = segment.bind(bank)
    for frame in frames:
        assert runner.process(1, frame).frame == interpreter.process(1, frame).frame


def test_a_bank_that_is_gone_leaves_its_counts_and_nothing_else():
    program, entries, frames = full_table("exact", 2, Random(0))
    counted = replace(program.tables()["table"], direct_counter="hits")
    segment, rows = Segment(replace(program, ingress=samples.pipeline(counted))), entries.of("table").rows
    runner = segment.bind(segment.load_bank(entries))
    hit = next(f for f in frames if samples.out_of(runner.process(1, f)) == rows[1].calls[0].arguments[0])
    counts = segment.counters()
    rows_counted = weakref.ref(runner.replica.counters["table"])
    for _ in range(50):
        runner = segment.bind(segment.load_bank(p4.Entries({"table": p4.TableEntries(rows[1:])})))
        runner.process(1, hit)
    cell = p4.row_id(rows[1].match, rows[1].priority)
    packets, octets = counts["hits"][cell]
    assert segment.counters()["hits"] == counts["hits"] | {cell: (packets + 50, octets + 50 * len(hit))}
    assert rows_counted() is None


@pytest.mark.parametrize("width_bits", [1, 12, 64, 65, 200])
def test_cells_move_in_bulk_as_a_dictionary_would_move_them_one_by_one(width_bits):
    random, cells = Random(width_bits), Cells(width_bits, 77)
    values, dirty = {}, set()

    def records_of(indexes):
        value_bytes = cells.record_bytes - 4
        return [
            index.to_bytes(4, "little") + values[index].to_bytes(value_bytes, "little") for index in indexes
        ]

    for _ in range(100):
        replace, written = random.random() < 0.2, random.sample(range(77), random.randrange(9))
        if replace:
            values = dict.fromkeys(values, 0)
        values |= {index: random.getrandbits(width_bits) for index in written}
        dirty.update(values if replace else written)
        cells.apply(b"".join(records_of(written)), replace=replace)
        in_order = [*sorted(values.keys() - dirty), *sorted(dirty)]
        assert cells.snapshot() == Cells(width_bits, 77).snapshot() + b"".join(records_of(in_order))
        if random.random() < 0.5:
            assert cells.take_changes() == b"".join(records_of(sorted(dirty)))
            dirty.clear()
