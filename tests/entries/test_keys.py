"""What native code works out from many keys at once is what Python does from each."""

from random import Random

import pytest

from tasuki import p4
from tasuki.entries import ItemChange, _keys, items
from tasuki.shards import TableShards
from tasuki.shards.placement import order_of


def drawn(random: Random, kinds: list[p4.MatchKind]) -> tuple[p4.TableSignature, list[bytes]]:
    """Return a table and keys of its rows. Some keys are too wide for the native code."""
    widths = [random.choice([1, 7, 8, 9, 32, 48, 64, 65, 128, random.randint(1, 140)]) for _ in kinds]
    keys = tuple(
        p4.KeySignature(f"key{at}", *each) for at, each in enumerate(zip(kinds, widths, strict=True))
    )

    def match(key: p4.KeySignature) -> p4.Match:
        low, high = sorted(random.getrandbits(random.randint(0, key.bits)) for _ in range(2))
        return p4.Range(low, high) if key.kind == "range" else p4.Masked(high, (1 << key.bits) - 1)

    priorities = [0, 9, 10, 1 << 30] if "range" in kinds else [0]
    rows = [items.row_key(map(match, keys), random.choice(priorities)) for _ in range(30)]
    return p4.TableSignature("t", keys, {}, 1000, "range" in kinds, False, False, False), rows


def test_rows_get_the_same_ids_together_as_alone():
    random = Random(1)
    for _ in range(300):
        table, keys = drawn(random, random.choices(["exact", "lpm", "range"], k=random.randrange(10)))
        assert list(items.state_ids(keys, table)) == [items.state_id(key, table) for key in keys]


@pytest.mark.parametrize("is_steered", [False, True])
def test_rows_get_the_same_homes_and_positions_together_as_alone(is_steered):
    random = Random(2)
    for _ in range(300):
        kinds = [random.choice(["exact", "lpm"]), *["exact"] * random.randrange(9)]
        table, keys = drawn(random, random.sample(kinds, len(kinds)))
        order = order_of(table, TableShards(random.choice([2, 3, 14, 255, 256]), 1000, is_steered))
        assert list(order.homes(keys)) == list(map(order.home, keys))
        assert order.positions(keys) == [order.position(key, 0) for key in keys]


def test_changes_keep_their_order_within_each_home_and_cut_ones_are_refused():
    changes = [
        ItemChange(b"a", bytes(70_000), True),
        ItemChange(b"b" * 300, None),
        ItemChange(b"c", b"v"),
        ItemChange(b"", None),
    ]
    encoded, homes = items.encode(changes), bytes([255, 3, 255, 3])
    assert _keys.changed_keys(encoded) == [change.key for change in changes]
    divided = [(home, items.decode_changes(own), n) for home, own, n in _keys.changes_by_home(encoded, homes)]
    assert divided == [(3, changes[1::2], -2), (255, changes[::2], 1)]
    for length in (0, 1, 5, 69_000, len(encoded) - 3):
        with pytest.raises(ValueError, match="change"):
            _keys.changes_by_home(encoded[:length], homes)
        with pytest.raises(ValueError, match="change"):
            _keys.changed_keys(encoded[:length])
