"""Through edits of a table's keys, a row keeps the number of its state, and shares it with no other."""

import itertools
import random

import msgspec
import pytest

from tasuki import p4
from tasuki.p4.key_conversion import Keys, RowKey, spellings_of
from tasuki.p4.rekeying import KeyChange, followed_by


def matches(key: p4.KeySignature) -> list[p4.Match]:
    numbers, ones = range(1 << key.bits), (1 << key.bits) - 1
    if key.kind == "range":
        return [p4.Range(low, high) for low in numbers for high in numbers if low <= high]
    prefixes = [ones >> n << n for n in range(key.bits + 1)]
    masks = {"exact": [ones], "lpm": prefixes, "ternary": numbers}[key.kind]
    return [p4.Masked(value, mask) for mask in masks for value in numbers if value & mask == value]


def edited(keys: tuple[p4.KeySignature, ...], draw: random.Random) -> tuple[p4.KeySignature, ...]:
    """Shuffle the keys, widen one, and perhaps add another."""
    first, *others = draw.sample(keys, len(keys))
    added = [p4.KeySignature(f"k{len(keys)}", draw.choice(["ternary", "range"]), 1)]
    wider = p4.KeySignature(first.name, first.kind, min(3, first.bits + draw.randrange(2)))
    return (wider, *others, *(added if len(keys) < 3 and draw.randrange(2) else ()))


def state_ids(keys: Keys, changes: list[KeyChange]) -> dict[RowKey, int]:
    text = msgspec.json.encode(changes).decode() if changes else ""
    priorities = (1, 2) if any(key.kind in ("ternary", "range") for key in keys) else (0,)
    rows = itertools.product(itertools.product(*map(matches, keys)), priorities)
    return {row: p4.state_id(*row, text) for row in rows}


@pytest.mark.parametrize("kind", ["exact", "lpm", "ternary", "range"])
@pytest.mark.parametrize("seed", range(4))
def test_each_row_keeps_a_cell_of_its_own(kind, seed):
    draw, changes = random.Random(seed), []
    keys = (p4.KeySignature("k0", kind, 1), p4.KeySignature("k1", "exact", 1))
    before = state_ids(keys, changes)
    assert before == {row: p4.row_id(*row) for row in before}
    for _ in range(3):
        old, keys = keys, edited(keys, draw)
        changes.append(KeyChange(old, keys))
        after = state_ids(keys, changes)
        assert len(set(after.values())) == len(after)
        for row, cell in before.items():
            followed = spellings_of(row, old, keys)[0]
            assert p4.state_id(*followed, msgspec.json.encode(changes).decode()) == cell
        before = after


def test_either_spelling_can_have_the_state_when_one_key_narrows_and_another_widens():
    old, new = (
        (p4.KeySignature("a", "ternary", a), p4.KeySignature("b", "ternary", b)) for a, b in ((2, 1), (1, 2))
    )
    short = (p4.Masked(1, 1), p4.Masked(1, 1)), 1
    pairs = list(itertools.product(spellings_of(short, new, old), spellings_of(short, old, new)))
    assert len(pairs) == 4
    for before, after in pairs:
        numbers = state_ids(new, [KeyChange.of(old, new, [(before, after)])])
        assert [row for row, number in numbers.items() if number == p4.row_id(*before)] == [after]


@pytest.mark.parametrize("seed", range(20))
def test_renumbered_rows_keep_cells_of_their_own_and_the_list_of_changes_does_not_grow(seed):
    draw, keys, changes = random.Random(seed), (p4.KeySignature("k", "ternary", 1),), ()
    rows = [((match,), priority) for match in matches(keys[0]) for priority in range(1, 7)]
    before = {row: p4.row_id(*row) for row in rows}
    for _ in range(10):
        match, count = draw.choice(rows)[0], draw.randint(1, 3)
        old, new = ([(match, each) for each in draw.sample(range(1, 7), count)] for _ in range(2))
        successors = {row: row for row in rows if row not in new} | dict(zip(old, new, strict=True))
        changes = followed_by(changes, KeyChange.of(keys, keys, successors.items()))
        after = {row: p4.state_id(*row, msgspec.json.encode(changes).decode()) for row in rows}
        assert len(set(after.values())) == len(rows)
        assert all(after[successor] == before[row] for row, successor in successors.items())
        assert len(changes) <= 1
        before = after
