"""Has the members of a value set follow an edit that puts the set's fields in another order.

A member is stored by position. Its fields are known by their names in the P4Info if both versions have those,
and otherwise by the keys of the parser's select that they are matched against. p4c copies a key that is a
slice, a cast or a lookahead to a temporary, whose number any edit may change. Such a key is known by the
expression that was copied.
"""

import re
from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import Any

import msgspec

from tasuki import p4
from tasuki.digests import digest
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

    def key_names(self, value_set: str) -> list[str]:
        copied: dict[str, str] = {}
        for operation in msgspec.to_builtins(self._externs.before_selects.get(value_set, ())):
            match operation:
                case {"op": "set", "parameters": [{"type": "field", "value": target}, source]}:
                    copied[str(target)] = _name_of(source, copied)
        keys = msgspec.to_builtins(self._externs.selects.get(value_set, ()))
        return [_name_of(key, copied) for key in keys]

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
        by_fields = bool(old.field_names(name) and new.field_names(name))
        before, after = (each.field_names(name) if by_fields else each.key_names(name) for each in (old, new))
        if len(before) != len(after) or (order := _earlier_positions(before, after)) == sorted(order):
            continue
        members = [member if isinstance(member, list) else [member] for member in value_sets[name]]
        if len(old.key_names(name)) == len(new.key_names(name)) == len(order):
            followed[name] = [[member[at] for at in order] for member in members]
            continue
        old_bits, new_bits, followed[name] = old.key_bits(name), new.key_bits(name), []
        for member in members:
            fields = redivided(map(read_number, member, old_bits), old_bits, old.field_bits(name))
            keys = redivided((fields[at] for at in order), new.field_bits(name), new_bits)
            followed[name].append([hex(key) for key in keys])
    return followed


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
