"""Has the members of a value set follow an edit that puts the set's fields in another order, or retypes one.

A member is stored by position. Its fields are known by their names in the P4Info if both versions have those,
and otherwise by the keys of the parser's select that they are matched against. p4c copies a key that is a
slice, a cast or a lookahead to a temporary, whose number any edit may change. Such a key is known by the
expression that was copied. A field that is matched against another key is another field, unless the header's
field was renamed.
"""

import contextlib
import itertools
import re
from collections import Counter
from collections.abc import Hashable, Mapping, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import msgspec

from tasuki import p4
from tasuki.errors import InputError
from tasuki.p4.bmv2.schema import StateJson
from tasuki.p4.faults import Value, read_number
from tasuki.p4.key_conversion import MeaningLostError, recoded
from tasuki.p4.settings import Member
from tasuki.p4.types.description import Types, value_set_holder
from tasuki.p4.types.recoding import recoding_between
from tasuki.p4runtime.declared_types import types_of
from tasuki.p4runtime.p4info import fields_of_value_set, read_p4info
from tasuki.p4runtime.value_sets import redivided
from tasuki.values.digests import digest

_TEMPORARY = re.compile(r"tmp(_\d+)*")


class _Key(NamedTuple):
    """A select's key: a digest of its expression, and the headers' fields in that."""

    name: str
    fields: frozenset[p4.Field]


class DeclaredValueSets:
    """The value sets of one version's program and P4Info."""

    def __init__(self, program: bytes, p4info: str | None) -> None:
        self._source, self._p4info, self._externs = program, p4info, p4.load_externs(program)
        described = read_p4info(p4info).value_sets if p4info is not None else ()
        self._fields = {each.preamble.name: fields_of_value_set(each, self._externs) for each in described}

    def field_names(self, value_set: str) -> list[str]:
        names = [field.name for field in self._fields.get(value_set, ())]
        return names if all(names) else []

    def field_bits(self, value_set: str) -> list[int]:
        return [field.bitwidth for field in self._fields[value_set]]

    def keys(self, value_set: str) -> dict[str, list[_Key]]:
        """Return the keys of each select that uses a set, by the select's state."""
        return {state.name: _keys_of(state) for state in self._externs.selecting.get(value_set, ())}

    def key_bits(self, value_set: str) -> Sequence[int]:
        return self._externs.key_widths(value_set, self._program)

    def has(self, value_set: str) -> bool:
        return value_set in self._externs.value_sets

    def are_alike(self, value_set: str, one: list[Member], other: list[Member]) -> bool:
        """Say whether two lists have the same members, however those are spelt and ordered."""

        def numbers(members: list[Member]) -> set[tuple[int, ...]]:
            lists = (member if isinstance(member, list) else [member] for member in members)
            return {tuple(map(read_number, each, self.key_bits(value_set))) for each in lists}

        if one == other or not (one and other and self.has(value_set)):
            return one == other
        with contextlib.suppress(InputError):  # The compiler says what is wrong with a member.
            return numbers(one) == numbers(other)
        return False

    def lacks_a_field_of(self, key: _Key) -> bool:
        headers = self._program.headers
        return any(header not in headers or name not in headers[header].fields for header, name in key.fields)

    @cached_property
    def types(self) -> Types:
        return types_of(self._source, self._p4info)

    @cached_property
    def _program(self) -> p4.Program:
        return p4.load_program(self._source)


def follow_value_sets(
    value_sets: Mapping[str, list[Member]], old: DeclaredValueSets, new: DeclaredValueSets
) -> dict[str, list[Member]]:
    """Leave out the sets that are lost. The new program rejects one with another number of fields."""
    followed = {name: members for name, members in value_sets.items() if not (members and new.has(name))}
    for name in (name for name in value_sets if name not in followed):
        with contextlib.suppress(MeaningLostError):
            followed[name] = _followed(name, value_sets[name], old, new)
    return followed


def lost_value_sets(
    value_sets: Mapping[str, list[Member]], old: DeclaredValueSets, new: DeclaredValueSets
) -> dict[str, str]:
    """Say, of each set whose members would mean something else, why they would."""
    lost = {}
    for name, members in sorted(value_sets.items()):
        try:
            if members and new.has(name):
                _followed(name, members, old, new)
        except MeaningLostError as error:
            lost[name] = str(error)
    return lost


def _followed(
    name: str, members: list[Member], old: DeclaredValueSets, new: DeclaredValueSets
) -> list[Member]:
    if _has_another_field(name, old, new):
        raise MeaningLostError("one of its fields is replaced by another")
    order, counts = (
        _reordering(name, old, new),
        {len(k) for each in (old, new) for k in each.keys(name).values()},
    )
    lists = [member if isinstance(member, list) else [member] for member in members]
    if order is not None and counts - {len(order)}:
        old_bits, new_bits, followed = old.key_bits(name), new.key_bits(name), list[Member]()
        for member in lists:
            fields = redivided(map(read_number, member, old_bits), old_bits, old.field_bits(name))
            keys = redivided((fields[at] for at in order), new.field_bits(name), new_bits)
            followed.append([hex(key) for key in keys])
        return followed
    if counts != {len(lists[0])} or not (old.keys(name) and new.keys(name)):
        return members
    columns = [
        _recoded_column([member[at] for member in lists], name, (at, new_at), old, new)
        for new_at, at in enumerate(order or range(len(lists[0])))
    ]
    rows = zip(members, zip(*columns, strict=True), strict=True)
    return [list(values) if isinstance(member, list) else values[0] for member, values in rows]


def _recoded_column(
    values: list[Value], name: str, positions: tuple[int, int], old: DeclaredValueSets, new: DeclaredValueSets
) -> list[Value]:
    """A value that keeps its meaning as it is written keeps its spelling, by which files are compared."""
    holders = value_set_holder(name, positions[0]), value_set_holder(name, positions[1])
    before, after = old.types.of(holders[0]), new.types.of(holders[1])
    if not (before.enums or after.enums or before.unnamed or "signed" in (before.sign, after.sign)):
        return values
    bits = old.key_bits(name)[positions[0]], new.key_bits(name)[positions[1]]
    if (recoding := recoding_between(old.types, new.types, holders, bits)) is None:
        return values
    followed = []
    for value in values:
        number = recoded(was := read_number(value, bits[0]), recoding, f"field {positions[0] + 1}")
        is_negative = str(value).startswith("-") and not recoding.moved
        is_the_same = recoding.signs[1] if is_negative else number == was
        followed.append(value if is_the_same else hex(number) if isinstance(value, str) else number)
    return followed


def _has_another_field(value_set: str, old: DeclaredValueSets, new: DeclaredValueSets) -> bool:
    """Say whether every select has replaced a key, and no P4Info shows that the set has the same fields."""
    if old.field_names(value_set) and sorted(old.field_names(value_set)) == sorted(
        new.field_names(value_set)
    ):
        return False

    def is_replaced(before: list[_Key], after: list[_Key]) -> bool:
        gone, added = Counter(before) - Counter(after), Counter(after) - Counter(before)
        return not (all(map(new.lacks_a_field_of, gone)) and all(map(old.lacks_a_field_of, added)))

    pairs = itertools.product(old.keys(value_set).values(), new.keys(value_set).values())
    alike = [pair for pair in pairs if len(pair[0]) == len(pair[1])]
    return bool(alike) and all(itertools.starmap(is_replaced, alike))


def _reordering(value_set: str, old: DeclaredValueSets, new: DeclaredValueSets) -> list[int] | None:
    """Say where each of a set's fields was before, unless none has moved.

    Selects may look one set up with their keys in different orders. Its fields have moved only if the keys
    of every select that both versions have did.
    """
    pairs: list[tuple[Sequence[Hashable], Sequence[Hashable]]] = [
        (old.field_names(value_set), new.field_names(value_set))
    ]
    if not all(pairs[0]):
        before, after = old.keys(value_set), new.keys(value_set)
        pairs = [(before[state], after[state]) for state in before if state in after]
        pairs = pairs or list(itertools.product(before.values(), after.values()))
    orders = [_earlier_positions(*pair) for pair in pairs if len(pair[0]) == len(pair[1])]
    return orders[0] if orders and all(order != sorted(order) for order in orders) else None


def _keys_of(state: StateJson) -> list[_Key]:
    copied: dict[str, _Key] = {}
    for operation in msgspec.to_builtins(state.parser_ops):
        match operation:
            case {"op": "set", "parameters": [{"type": "field", "value": target}, source]}:
                copied[str(target)] = _name_of(source, copied)
    return [_name_of(key, copied) for key in msgspec.to_builtins(state.transition_key)]


def _name_of(operand: Any, copied: Mapping[str, _Key]) -> _Key:
    """Name an expression, with each temporary replaced by the name of what was `copied` to it."""
    fields = set[p4.Field]()

    def resolved(part: Any) -> Any:
        match part:
            case {"type": "field", "value": [str(header), str(field)] as both}:
                if not _TEMPORARY.fullmatch(field if header == "scalars" else header):
                    fields.add(p4.Field(header, field))
                    return both
                source = copied.get(str(both))
                fields.update(source.fields if source else ())
                return source and source.name
            case dict():
                return {key: resolved(value) for key, value in part.items()}
        return part

    return _Key(digest(msgspec.json.encode(resolved(operand))), frozenset(fields))


def _earlier_positions(before: Sequence[Hashable], after: Sequence[Hashable]) -> list[int]:
    """Say where each field was before. The fields that are renamed keep their order among themselves."""
    free, found = dict(enumerate(before)), list[int | None]()
    for name in after:
        found.append(at := next((at for at, earlier in free.items() if earlier == name), None))
        if at is not None:
            del free[at]
    renamed = iter(free)
    return [next(renamed) if at is None else at for at in found]
