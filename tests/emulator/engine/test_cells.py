"""A register's cells through edits of its shape and presets, against a dictionary."""

from dataclasses import replace
from random import Random

import msgspec
import pytest

from tasuki import p4
from tasuki.emulator.engine import Cells, Segment
from tasuki.forwarding.pages import DeclaredShape, Page, presets_of
from tests.support.programs import samples

WIDTHS_BITS = 1, 7, 8, 9, 16, 33, 64, 65, 128, 200


def cast(cells: dict[int, int], old: DeclaredShape, new: DeclaredShape) -> dict[int, int]:
    def number(value: int) -> int:
        return value - (1 << old.width_bits) if old.is_signed and value >> old.width_bits - 1 else value

    values = {index: number(value) % (1 << new.width_bits) for index, value in cells.items()}
    return {index: value for index, value in values.items() if value and index < new.size}


def pages_of(cells: Cells, most_cells: int = 7) -> list[Page]:
    pages, start = [], 0
    while indexes := cells.next_written(start, cells.size)[:most_cells]:
        stored = msgspec.msgpack.encode(cells.page_of(cells.copy_of(indexes)))
        pages.append(msgspec.msgpack.decode(stored, type=Page))
        start = indexes.stop
    return pages


@pytest.mark.parametrize("seed", range(20))
def test_cells_follow_edits_as_casts_would_wherever_they_are_held(seed):
    random, shape, values, presets = Random(seed), DeclaredShape(16, 20), {}, {}
    owner, standby = Cells(16, 20), Cells(3, 3)
    in_use = [owner.buffers_for(shape)]
    owner.take_up(shape, {})
    for _ in range(300):
        match random.choice(
            ["write", "write", "edit", "preset", "undo", "hand over", "take over", "restart"]
        ):
            case "write":
                index, value = random.randrange(shape.size), random.getrandbits(shape.width_bits)
                owner.apply(owner.records_for([index], value))
                values[index] = value
            case "edit" | "undo" as step:
                new = DeclaredShape(random.choice(WIDTHS_BITS), random.randint(1, 30), random.random() < 0.5)
                new = new if step == "edit" else DeclaredShape(16, 20)
                values, presets, shape = cast(values, shape, new), cast(presets, shape, new), new
                in_use.append(owner.buffers_for(shape))
            case "preset":
                index, value = random.randrange(shape.size), random.getrandbits(shape.width_bits)
                index, value = (min(presets), 0) if presets and random.random() < 0.3 else (index, value)
                if presets.get(index, 0) != value:
                    values[index], presets = value, cast(presets | {index: value}, shape, shape)
            case "hand over":
                snapshot, owner = owner.snapshot(), Cells(5, 5)
                owner.apply(snapshot, replace=True)
            case "take over":
                owner, standby = standby, owner
            case "restart":
                pages, owner = pages_of(owner), Cells(shape.width_bits, shape.size)
                for page in pages:
                    owner.restore(page)
        owner.take_up(shape, presets_of(presets))
        standby.apply(owner.take_changes())
        assert owner.nonzero() == standby.nonzero() == cast(values, shape, shape)


def counting(width_bits: int, size: int, cells: Cells, presets: dict[int, int] | None = None):
    program = samples.running(
        p4.ReadRegister(samples.OUT, "cells", samples.A),
        p4.WriteRegister("cells", samples.A, p4.op("+", samples.OUT, 1)),
    )
    segment = Segment(replace(program, arrays={"cells": p4.Array("cells", "register", size, width_bits)}))
    return segment.bind(segment.load_bank(p4.Entries({}, {"cells": presets or {}})), {"cells": cells})


def count(runner, index: int) -> int:
    return samples.out_of(runner.process(1, samples.frame(a=index)))


def test_the_old_version_goes_on_while_the_new_one_is_loaded_beside_it():
    cells = Cells(8, 4)
    old = counting(8, 4, cells, {0: 10, 1: 20})
    new = counting(70, 9, cells, {0: 10, 1: 30, 8: 5})
    assert [count(old, index) for index in (0, 1, 2, 2)] == [10, 20, 0, 1]
    new.take_up_registers()
    assert [count(new, index) for index in (0, 1, 2, 8)] == [11, 30, 2, 5]
    new.take_up_registers()
    assert cells.nonzero() == {0: 12, 1: 31, 2: 3, 8: 6}


def test_a_register_of_many_pages_is_cast_whole():
    size, cells = 300_000, Cells(12, 300_000)
    cells.preset(presets_of({index: index % 4096 for index in range(0, size, 7)}))
    before = cells.nonzero()
    cells.take_up(narrower := DeclaredShape(130, size - 1000), {})
    assert cells.nonzero() == cast(before, DeclaredShape(12, size), narrower)
