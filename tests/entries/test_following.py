"""A row means the same in another version of its table, or is known not to follow."""

import itertools

import pytest

from tasuki.entries import ItemKind, Schema, Space, items
from tasuki.entries.following import Follower
from tasuki.errors import InputError
from tasuki.p4 import Call, KeySignature, Masked, Parameter, Range, TableSignature
from tasuki.p4.key_conversion import CannotFollowError

SPACE = Space(ItemKind.ROW, "t")
ANY = Masked(0, 0)


def schema(*keys: str, **parameters: int) -> Schema:
    """Each key is its name, its kind and its width, as in "a exact 8"."""
    parts = tuple(KeySignature(name, kind, int(bits)) for name, kind, bits in map(str.split, keys))
    is_ranked = any(key.kind in ("ternary", "range") for key in parts)
    actions = {"go": tuple(itertools.starmap(Parameter, parameters.items()))}
    return Schema({"t": TableSignature("t", parts, actions, 8, is_ranked, False, False, False)})


def followed(old: Schema, new: Schema, match: list, priority: int = 0, held=()) -> tuple[list, int]:
    key = Follower(old, new).key(SPACE, items.row_key(match, priority), held)
    parts, priority = items.unpack_row_key(key, new.tables["t"])
    return list(parts), priority


def arguments(old: Schema, new: Schema, *given: int, **options) -> tuple[int, ...]:
    body = items.encode_body(items.Body((), items.pack_calls([Call("go", given)])))
    converted = Follower(old, new, **options).body(SPACE, items.row_key([Masked(1, 0xFF)], 0), body)
    return items.calls_in(items.value_of(0, converted))[0].arguments


def every_match(kind: str, bits: int) -> list:
    numbers = range(1 << bits)
    if kind == "range":
        return [Range(low, high) for low in numbers for high in numbers if low <= high]
    prefixes = [numbers[-1] & -1 << n for n in range(bits + 1)]
    masks = {"exact": prefixes[:1], "lpm": prefixes, "ternary": numbers}[kind]
    return [Masked(value, mask) for mask in masks for value in numbers if value & mask == value]


KINDS = ("exact", "lpm", "ternary", "range")


@pytest.mark.parametrize(("kind", "new_kind", "bits"), list(itertools.product(KINDS, KINDS, (2, 3, 5))))
def test_a_row_that_follows_matches_the_same_packets_and_can_be_converted_back(kind, new_kind, bits):
    old, new = schema(f"a {kind} 3"), schema(f"a {new_kind} {bits}")
    for match in every_match(kind, 3):
        key = items.row_key([match], int(old.tables["t"].has_priorities))
        try:
            found = Follower(old, new).key(SPACE, key)
        except CannotFollowError:
            assert kind != new_kind or bits < 3
            continue
        ((part,), _), shared = items.unpack_row_key(found, new.tables["t"]), range(1 << min(bits, 3))
        assert part in every_match(new_kind, bits)
        assert [part.matches(n) for n in shared] == [match.matches(n) for n in shared]
        assert key in Follower(new, old).spellings(SPACE, found)


@pytest.mark.parametrize(
    ("kind", "match", "wider"),
    [
        ("exact", Masked(5, 0xFF), Masked(5, 0xFFFF)),
        ("lpm", Masked(0x10, 0xF0), Masked(0x10, 0xFFF0)),
        ("lpm", ANY, ANY),
        ("ternary", Masked(5, 0xFF), Masked(5, 0xFFFF)),
        ("ternary", Masked(2, 2), Masked(2, 2)),
        ("range", Range(3, 9), Range(3, 9)),
        ("range", Range(0, 0xFF), Range(0, 0xFFFF)),
    ],
)
def test_a_wider_key_matches_the_same_numbers_or_everything(kind, match, wider):
    assert followed(schema(f"a {kind} 8"), schema(f"a {kind} 16"), [match]) == ([wider], 0)


def test_a_files_row_is_known_though_its_mask_has_not_grown():
    held = {items.row_key([Masked(5, 0xFF)], 7)}
    found = followed(schema("a ternary 8"), schema("a ternary 16"), [Masked(5, 0xFF)], 7, held)
    assert found == ([Masked(5, 0xFF)], 7)


def test_the_longer_prefix_still_wins_beside_an_added_ternary_key():
    old, new = schema("a lpm 8"), schema("b ternary 6", "a lpm 8")
    assert followed(old, new, [Masked(0x10, 0xF0)]) == ([ANY, Masked(0x10, 0xF0)], 5)
    assert followed(old, new, [ANY]) == ([ANY, ANY], 1)


@pytest.mark.parametrize(
    ("new", "why"),
    [
        (("a exact 4", "b ternary 8"), "200 does not fit in 4 bits"),
        (("a exact 8", "b ternary 8", "c exact 1"), "no value for the exact key 'c'"),
        (("a exact 8",), "no key 'b'"),
    ],
)
def test_a_row_that_cannot_follow_says_why(new, why):
    with pytest.raises(CannotFollowError, match=why):
        followed(schema("a exact 8", "b ternary 8"), schema(*new), [Masked(200, 0xFF), Masked(1, 1)], 1)


def test_arguments_go_by_name_and_an_added_one_needs_a_value():
    old, new = schema("a exact 8", x=8, y=8), schema("a exact 8", z=128, y=16, x=8)
    assert arguments(old, new.with_added_params({"go": {"z": "::1:0"}}), 1, 2) == (0x10000, 2, 1)
    with pytest.raises(CannotFollowError, match="`added_params` gives it no value"):
        arguments(old, new, 1, 2)
    with pytest.raises(CannotFollowError, match="has no parameter 'z'"):
        arguments(new, old, 3, 2, 1)
    assert arguments(new, old, 3, 2, 1, drops_arguments=True) == (1, 2)


@pytest.mark.parametrize(
    ("given", "why"),
    [({"og": {"x": 1}}, "action"), ({"go": {"y": 1}}, "parameter"), ({"go": {"x": 256}}, "8 bits")],
)
def test_added_params_are_checked(given, why):
    with pytest.raises(InputError, match=f"added_params: .*{why}"):
        schema("a exact 8", x=8).with_added_params(given)
