"""A direct counter forgets only what the leader has dropped from the store, and cannot store again."""

from random import Random

import pytest

from tasuki.emulator.engine.direct import DirectCounter, RowCounters

GONE, KEPT = 1 << 40, 1 << 41


def count(rows: RowCounters, cell: int) -> None:
    slot = rows.take(cell)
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


def test_slots_that_are_taken_at_once_are_as_those_taken_one_by_one():
    random, at_once, singly, held = Random(1), RowCounters([3, 4]), RowCounters([3, 4]), []
    for turn in range(300):
        cells = random.choices(range(10 + 10 * turn), k=4)
        slots = list(at_once.take_all(cells))
        assert slots == list(map(singly.take, cells))
        held += slots
        for _ in range(random.choice([0, 0, 3])):
            at_once.release(slot := held.pop(random.randrange(len(held))))
            singly.release(slot)
