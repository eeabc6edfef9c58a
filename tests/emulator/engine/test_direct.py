"""A direct counter forgets only what the leader has dropped from the store, and cannot store again."""

from random import Random

import pytest

from tasuki.emulator.engine.direct import DirectCounter, RowCounters

GONE, KEPT = 1 << 40, 1 << 41


def count(rows: RowCounters, cell: int) -> None:
    slot = rows.take(cell)
    rows.grow()
    memoryview(rows.values).cast("Q")[2 * slot] += 1


@pytest.mark.parametrize(
    ("meanwhile", "left"),
    [
        (lambda counter, rows: None, {KEPT}),
        (lambda counter, rows: rows.release_all(), {KEPT}),
        (lambda counter, rows: counter.nonzero_among([KEPT]), {KEPT}),
        (lambda counter, rows: counter.nonzero_among([GONE]), {GONE, KEPT}),
        (lambda counter, rows: counter.nonzero(), {GONE, KEPT}),
        (lambda counter, rows: counter.offer("a later sweep"), {GONE, KEPT}),
        (lambda counter, rows: count(rows, GONE), {GONE, KEPT}),
    ],
)
def test_a_late_order_spares_a_cell_that_has_been_read_or_has_counted_since_the_offer(meanwhile, left):
    counter, rows = DirectCounter(), RowCounters([])
    counter.add_replica(rows, rows)
    count(rows, GONE)
    count(rows, KEPT)
    assert set(counter.offer("sweep")) == {GONE, KEPT}
    meanwhile(counter, rows)
    counter.forget("sweep", [GONE])
    assert counter.nonzero().keys() == left


def test_a_cell_has_one_slot_of_its_own_until_each_take_is_released():
    random, rows, held = Random(1), RowCounters([3, 4]), []
    for turn in range(300):
        held += [(cell, rows.take(cell)) for cell in random.choices(range(10 + 10 * turn), k=4)]
        for _ in range(random.choice([0, 0, 3])):
            rows.release(held.pop(random.randrange(len(held)))[1])
        found = {
            (cell, slot) for cell in range(10 + 10 * turn) if (slot := rows.slots.find(cell)) is not None
        }
        assert found == {(3, 0), (4, 1), *held}
        assert all(rows.slots[slot] == cell for cell, slot in found)
    assert len(rows.slots) <= len(found) + 3
