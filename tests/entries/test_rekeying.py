"""Through edits of a table's keys, a row keeps its counter's cell, and shares it with no other."""

import itertools
import random

import msgspec
import pytest

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.following import spellings_of
from tasuki.entries.rekeying import KeyChange, counter_cell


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


def table_with(keys: tuple[p4.KeySignature, ...]) -> p4.TableSignature:
    has_priorities = any(key.kind in ("ternary", "range") for key in keys)
    return p4.TableSignature("t", keys, {}, 0, has_priorities, *[False] * 3)


def cells(table: p4.TableSignature, changes: list[KeyChange]) -> dict[bytes, int]:
    text = msgspec.json.encode(changes).decode() if changes else ""
    rows = itertools.product(
        itertools.product(*map(matches, table.keys)), (1, 2) if table.has_priorities else (0,)
    )
    return {items.row_key(match, priority): counter_cell(match, priority, text) for match, priority in rows}


@pytest.mark.parametrize("kind", ["exact", "lpm", "ternary", "range"])
@pytest.mark.parametrize("seed", range(4))
def test_each_row_keeps_a_cell_of_its_own(kind, seed):
    draw, changes = random.Random(seed), []
    table = table_with((p4.KeySignature("k0", kind, 1), p4.KeySignature("k1", "exact", 1)))
    before = cells(table, changes)
    assert before == {key: p4.row_id(*items.unpack_row_key(key, table)) for key in before}
    for _ in range(3):
        old, table = table, table_with(edited(table.keys, draw))
        changes.append(KeyChange(old.keys, table.keys))
        after = cells(table, changes)
        assert len(set(after.values())) == len(after)
        for key, cell in before.items():
            followed = items.unpack_row_key(spellings_of(key, old, table)[0], table)
            assert counter_cell(*followed, msgspec.json.encode(changes).decode()) == cell
        before = after
