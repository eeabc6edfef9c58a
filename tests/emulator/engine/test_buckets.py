"""A meter's buckets mean the same on a machine that has booted at another time."""

from random import Random

import msgspec
import pytest

from tasuki import p4
from tasuki.emulator.engine.buckets import BucketCells
from tasuki.forwarding import Page

HOUR_US = 3600 * 10**6


@pytest.mark.parametrize("width_bits", [152, 192])
@pytest.mark.parametrize("lag_us", [HOUR_US, -HOUR_US, 0])
@pytest.mark.parametrize("take", [BucketCells.snapshot, BucketCells.take_changes])
def test_the_times_of_buckets_are_moved_to_the_clock_of_their_new_holder(take, lag_us, width_bits):
    random, booted_us = Random(0), 10**15
    here, there = (BucketCells(width_bits, 64, lambda at=at: at) for at in (booted_us, booted_us - lag_us))
    for index in range(0, 64, 2):
        owner_bits, last_us = random.getrandbits(width_bits - 152), random.randrange(2 * HOUR_US)
        here.apply(here.records_for([index], owner_bits << 152 | last_us << 104 | random.getrandbits(104)))
    there.apply(take(here))
    assert there.nonzero() == {index: p4.later_by(cell, lag_us) for index, cell in here.nonzero().items()}


@pytest.mark.parametrize("lag_us", [HOUR_US, -HOUR_US, 0])
def test_the_times_of_stored_buckets_are_moved_to_the_clock_of_their_new_holder(lag_us):
    booted_us = 10**15
    here, there = (BucketCells(152, 64, lambda at=at: at) for at in (booted_us, booted_us - lag_us))
    here.apply(here.records_for([3, 40], 2 * HOUR_US << 104 | 12345))
    span = here.next_written(0, 64)
    stored = msgspec.msgpack.encode(here.page_of(here.copy_of(span)))
    there.restore(msgspec.msgpack.decode(stored, type=Page))
    assert there.nonzero() == {index: p4.later_by(cell, lag_us) for index, cell in here.nonzero().items()}


def test_buckets_follow_their_rows_to_other_cells_and_leave_nothing_behind():
    cells = BucketCells(192, 64)
    for index, row in ((0, 7), (1, 8), (2, 9), (50, 10)):
        cells.apply(cells.records_for([index], row << 152 | row))
    cells.move_to({7: 1, 8: 0, 10: 2, 11: 3}, 4)
    assert cells.nonzero() == {index: row << 152 | row for index, row in ((0, 8), (1, 7), (2, 10))}


@pytest.mark.parametrize("earlier_us", [5, 2**48 - 5])
@pytest.mark.parametrize(("earlier", "later"), [(0, 20), (20, 0), (10, 20), (20, 10)])
def test_a_row_that_was_deleted_and_inserted_again_keeps_the_buckets_that_it_last_used(
    earlier, later, earlier_us
):
    cells, emptied = BucketCells(192, 64), 7 << 152 | 9 << 104 | 50
    cells.apply(cells.records_for([earlier], 7 << 152 | earlier_us << 104 | 1))
    cells.apply(cells.records_for([later], emptied))
    cells.move_to({7: 0}, 2)
    assert cells.nonzero() == {0: emptied}
