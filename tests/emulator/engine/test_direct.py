"""A direct counter forgets only what the leader has dropped from the store, and cannot store again."""

from collections import Counter
from random import Random

import pytest

from tasuki.emulator.engine.direct import DirectCounter, RowCounters

GONE, KEPT = 1 << 40, 1 << 41


def hit(rows: RowCounters, slot: int) -> None:
    rows.grow()
    rows.values[2 * slot] += 1


def count(rows: RowCounters, cell: int) -> None:
    hit(rows, rows.take(cell))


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


@pytest.mark.parametrize("seed", range(5))
def test_replaced_rows_are_told_from_new_ones_and_count_no_late_packet_once_they_are_closed(seed):
    random, counter, rows = Random(seed), DirectCounter(), RowCounters([0, 1])
    counter.add_replica(rows, rows)
    newest, replaced, closed, total, own = {0: 0, 1: 1}, {}, set(), Counter(), Counter()
    for revision in range(1, 500):
        rows.through, cell = revision, random.randrange(20)
        if cell in newest:
            replaced[newest[cell]] = cell
        newest[cell], own[cell] = rows.take(cell, is_new=True), 0
        for each, slot in random.choices(list(newest.items()), k=5):
            hit(rows, slot)
            total[each], own[each] = total[each] + 1, own[each] + 1
        for slot, each in random.sample(list(replaced.items()), min(3, len(replaced))):
            hit(rows, slot)
            total[each] += slot not in closed
            if random.random() < 0.2:
                rows.release(slot)
                del replaced[slot]
                closed.discard(slot)
        if random.random() < 0.5:  # A write over HTTP closes nothing.
            assert counter.close_replaced([cell], revision).get(cell, (0, 0))[0] == total[cell] - own[cell]
            closed |= {slot for slot, each in replaced.items() if each == cell}
        wanted = {each: (packets, 0) for each, packets in (+total).items()}
        assert counter.nonzero() == counter.nonzero_among(range(20)) == wanted


def test_a_replica_that_may_have_mixed_a_new_rows_count_with_the_old_calls_none_of_it_old():
    counter, behind, cleared = DirectCounter(), RowCounters([KEPT]), RowCounters([])
    for rows in behind, cleared:
        counter.add_replica(rows, rows)
        count(rows, KEPT)
    cleared.through = 7
    cleared.release_all()
    assert counter.close_replaced([KEPT], 7) == {KEPT: (1, 0)}
