"""A direct counter forgets only what the leader has dropped from the store, and cannot store again."""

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
