"""What is derived step by step equals what a walk of the whole table gives, for any two versions in a row."""

import pickle
import random

import pytest

from tasuki.place import TOLERANCE_MBPS, Occupancy
from tasuki.rollout.model import indexed
from tasuki.rollout.model.indexed import IndexedTable, differences, inverted, keys_where, mapped
from tasuki.rollout.model.sums import others_of


def versions(rng, draw_record, count):
    """Yields tables that are copies of any earlier one, as drafts are. Some change in place afterwards."""
    tables = [IndexedTable()]
    for _ in range(count):
        table = rng.choice(tables[-5:])
        if rng.random() < 0.8:
            tables.append(table := table.copy() if rng.random() < 0.95 else pickle.loads(pickle.dumps(table)))
        for _ in range(rng.randrange(4)):
            table.put(f"k{rng.randrange(30)}", draw_record() if rng.random() < 0.7 else None)
        yield table, rng.choice(tables)


@pytest.mark.parametrize("kept_writes", [5, 1000])
def test_derived_tables_follow_any_version(kept_writes, monkeypatch):
    monkeypatch.setattr(indexed, "_KEPT_WRITES", kept_writes)
    rng = random.Random(1)
    odd_sums = mapped(lambda record: sum(record) if sum(record) % 2 else None)
    by_member = inverted(lambda record: dict.fromkeys(record, len(record)))
    for table, other in versions(rng, lambda: rng.sample(range(9), rng.randrange(4)), 1000):
        changed = {key: table.get(key) for key in {*table, *other} if table.get(key) is not other.get(key)}
        assert differences(other, table) == changed
        for each in (table, other):
            assert odd_sums(each) == {key: sum(record) for key, record in each.items() if sum(record) % 2}
            members = set().union(*each.values())
            assert by_member(each) == {m: {k: len(r) for k, r in each.items() if m in r} for m in members}


def test_running_sums_do_not_drift_and_never_change():
    rng, earlier = random.Random(2), []

    def charge():
        return Occupancy(load={("a", str(n)): rng.uniform(0, 1e4) for n in rng.sample(range(3000), 60)})

    for table, _ in versions(rng, charge, 300):
        expected = {}
        for name in table.keys() - {"k1"}:
            for link, mbps in table[name].load.items():
                expected[link] = expected.get(link, 0) + mbps
        load = others_of(table, "k1").load
        assert load.keys() == expected.keys()
        assert all(abs(load.get(link) - mbps) < TOLERANCE_MBPS for link, mbps in expected.items())
        earlier.append((table.copy(), load, dict(load)))
    for table, load, totals in earlier[::50]:
        assert dict(others_of(table, "k1").load) == totals == {link: load.get(link) for link in totals}


def test_keys_are_picked_from_any_versions_of_several_tables():
    rng = random.Random(3)
    unequal = keys_where(lambda first, second: first != second)
    for table, other in versions(rng, lambda: [rng.randrange(2)], 1000):
        assert unequal(table, other) == {key for key in {*table, *other} if table.get(key) != other.get(key)}


def test_a_snapshot_is_made_once_and_never_changes():
    table = IndexedTable(a=1)
    snapshot = table.snapshot
    assert (
        snapshot.snapshot is table.snapshot is table.copy().snapshot is snapshot.copy().snapshot is snapshot
    )
    with pytest.raises(TypeError):
        snapshot["a"] = 2
    table["a"] = 2
    assert (snapshot, table.snapshot) == ({"a": 1}, {"a": 2})


def test_a_derived_table_stays_the_same_object_while_its_results_do():
    odd, table = mapped(lambda number: number % 2 or None), IndexedTable(a=1, b=2)
    before = odd(table)
    table["a"], table["c"] = 3, 4
    assert odd(table) is before
