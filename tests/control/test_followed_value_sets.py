"""Members stay with their keys, however p4c numbers the temporaries that it copies those keys to."""

import itertools
import json

import pytest

from tasuki.control.compiling.value_sets import DeclaredValueSets, follow_value_sets

VALUES = {"low": 1, "high": 2, "ahead": 3, "further": 4}


def field(*names: str) -> dict:
    return {"type": "field", "value": names}


def operation(op: str, left: dict, right: int) -> dict:
    value = {"op": op, "left": left, "right": {"type": "hexstr", "value": hex(right)}}
    return {"type": "expression", "value": value}


def declared(order: tuple[str, ...], first_number: int) -> DeclaredValueSets:
    numbers, operations = itertools.count(first_number), []

    def copied(source: dict) -> dict:
        temporary = field("scalars", f"tmp_{next(numbers)}".removesuffix("_-1"))
        operations.append({"op": "set", "parameters": [temporary, source]})
        return temporary

    def key(name: str) -> dict:
        if name in ("low", "high"):
            return copied(operation(">>", field("h", "a"), 8 * (name == "high")))
        ahead = copied({"type": "lookahead", "value": [16 * (name == "further"), 16]})
        return copied(operation("&", ahead, 0xFF))

    state = {"name": "start", "transition_key": list(map(key, order)), "parser_ops": operations}
    state["transitions"] = [{"type": "parse_vset", "value": "set"}]
    parser = {"name": "parser", "init_state": "start", "parse_states": [state]}
    return DeclaredValueSets(
        json.dumps({"parsers": [parser], "parse_vsets": [{"name": "set"}]}).encode(), None
    )


@pytest.mark.parametrize("first_number", range(-1, 4))
def test_members_follow_slices_and_lookaheads_in_any_order(first_number):
    old = declared(tuple(VALUES), -1)
    for order in itertools.permutations(VALUES):
        followed = follow_value_sets({"set": [list(VALUES.values())]}, old, declared(order, first_number))
        assert followed == {"set": [[VALUES[name] for name in order]]}


def selecting(**keys_by_state: str) -> DeclaredValueSets:
    states = [
        {
            "name": name,
            "transition_key": [field("h", key) for key in keys],
            "transitions": [{"type": "parse_vset", "value": "set"}],
        }
        for name, keys in keys_by_state.items()
    ]
    parser = {"name": "parser", "init_state": "start", "parse_states": states}
    return DeclaredValueSets(
        json.dumps({"parsers": [parser], "parse_vsets": [{"name": "set"}]}).encode(), None
    )


@pytest.mark.parametrize(
    ("old", "new", "member"),
    [
        ({"out": "ab"}, {"out": "ab", "back": "ba"}, [1, 2]),
        ({"out": "ab"}, {"back": "ba", "renamed": "ab"}, [1, 2]),
        ({"out": "ab", "back": "ba"}, {"out": "ab"}, [1, 2]),
        ({"out": "ab", "back": "ba"}, {"back": "ba", "out": "ab"}, [1, 2]),
        ({"out": "ab", "back": "ba"}, {"out": "ba", "back": "ba"}, [1, 2]),
        ({"out": "ab", "back": "ba"}, {"out": "ba", "back": "ab"}, [2, 1]),
        ({"out": "ab"}, {"renamed": "ba"}, [2, 1]),
    ],
)
def test_members_move_only_if_the_keys_of_every_select_have(old, new, member):
    assert follow_value_sets({"set": [[1, 2]]}, selecting(**old), selecting(**new)) == {"set": [member]}
