"""Has the members of a value set follow an edit that puts the set's fields in another order.

A member is stored by position. Its fields are known by their names in the P4Info if both versions have those,
and otherwise by the keys of the parser's select that they are matched against. p4c copies a key that is a
slice, a cast or a lookahead to a temporary, whose number any edit may change. Such a key is known by the
expression that was copied.
"""

import itertools
import re
from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import Any

import msgspec

from tasuki import p4
from tasuki.digests import digest
from tasuki.p4.bmv2.schema import State
from tasuki.p4.faults import read_number
from tasuki.p4.settings import Member
from tasuki.p4runtime.p4info import read_p4info
from tasuki.p4runtime.value_sets import redivided

_TEMPORARY = re.compile(r"tmp(_\d+)*")


class Declared:
    """The value sets of one version's program and P4Info."""

    def __init__(self, program: bytes, p4info: str | None) -> None:
        self._source, self._externs = program, p4.load_externs(program)
        described = read_p4info(p4info).value_sets if p4info is not None else ()
        self._fields = {each.preamble.name: list(each.match) for each in described}

    def field_names(self, value_set: str) -> list[str]:
        names = [field.name for field in self._fields.get(value_set, ())]
        return names if all(names) else []

    def field_bits(self, value_set: str) -> list[int]:
        return [field.bitwidth for field in self._fields[value_set]]

    def key_names(self, value_set: str) -> dict[str, list[str]]:
        """Name the keys of each select that uses a set, by the select's state."""
        return {state.name: _key_names(state) for state in self._externs.selecting.get(value_set, ())}

    def key_bits(self, value_set: str) -> Sequence[int]:
        return self._externs.key_widths(value_set, self._program)

    def has(self, value_set: str) -> bool:
        return value_set in self._externs.value_sets

    @cached_property
    def _program(self) -> p4.Program:
        return p4.load_program(self._source)


def follow_value_sets(
    value_sets: Mapping[str, list[Member]], old: Declared, new: Declared
) -> dict[str, list[Member]]:
    """A set with another number of fields is left as it is, and the new program rejects it."""
    followed = dict(value_sets)
    for name in filter(new.has, value_sets):
        if (order := _reordering(name, old, new)) is None:
            continue
        members = [member if isinstance(member, list) else [member] for member in value_sets[name]]
        if all(len(keys) == len(order) for each in (old, new) for keys in each.key_names(name).values()):
            followed[name] = [[member[at] for at in order] for member in members]
            continue
        old_bits, new_bits, followed[name] = old.key_bits(name), new.key_bits(name), []
        for member in members:
            fields = redivided(map(read_number, member, old_bits), old_bits, old.field_bits(name))
            keys = redivided((fields[at] for at in order), new.field_bits(name), new_bits)
            followed[name].append([hex(key) for key in keys])
    return followed


def _reordering(value_set: str, old: Declared, new: Declared) -> list[int] | None:
    """Say where each of a set's fields was before, unless none has moved.

    Selects may look one set up with their keys in different orders. Its fields have moved only if the keys
    of every select that both versions have did.
    """
    pairs = [(old.field_names(value_set), new.field_names(value_set))]
    if not all(pairs[0]):
        before, after = old.key_names(value_set), new.key_names(value_set)
        pairs = [(before[state], after[state]) for state in before if state in after]
        pairs = pairs or list(itertools.product(before.values(), after.values()))
    orders = [_earlier_positions(*pair) for pair in pairs if len(pair[0]) == len(pair[1])]
    return orders[0] if orders and all(order != sorted(order) for order in orders) else None


def _key_names(state: State) -> list[str]:
    copied: dict[str, str] = {}
    for operation in msgspec.to_builtins(state.parser_ops):
        match operation:
            case {"op": "set", "parameters": [{"type": "field", "value": target}, source]}:
                copied[str(target)] = _name_of(source, copied)
    return [_name_of(key, copied) for key in msgspec.to_builtins(state.transition_key)]


def _name_of(operand: Any, copied: Mapping[str, str]) -> str:
    """Name an expression, with each temporary replaced by the name of what was `copied` to it."""

    def resolved(part: Any) -> Any:
        match part:
            case {"type": "field", "value": [str(header), str(field)] as both}:
                is_temporary = _TEMPORARY.fullmatch(field if header == "scalars" else header)
                return copied.get(str(both)) if is_temporary else both
            case dict():
                return {key: resolved(value) for key, value in part.items()}
        return part

    return digest(msgspec.json.encode(resolved(operand)))


def _earlier_positions(before: Sequence[str], after: Sequence[str]) -> list[int]:
    """Say where each field was before. The fields that are renamed keep their order among themselves."""
    free, found = dict(enumerate(before)), list[int | None]()
    for name in after:
        found.append(at := next((at for at, earlier in free.items() if earlier == name), None))
        if at is not None:
            del free[at]
    renamed = iter(free)
    return [next(renamed) if at is None else at for at in found]
