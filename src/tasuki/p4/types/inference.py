"""Describes a program's types from p4c's JSON, and from whatever its source or its P4Info declares.

The JSON gives no sign to a parameter or a register, calls every enum without values a `bit<32>`, and does not
mention the other enums. P4's typing rules give some of that back. `uses.py` finds the places that have one
type. An enum without values allows no arithmetic, is in no header, and meets only its own members. What those
rules leave open is described as open.
"""

import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from tasuki.errors import InputError
from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.unnamed import name_direct_counters
from tasuki.p4.faults import ErrorContext, decode
from tasuki.p4.limits import MAX_FIELD_BITS
from tasuki.p4.program import CORE_ERRORS
from tasuki.p4.types.constants import named_constants
from tasuki.p4.types.description import (
    ENUM_BITS,
    ERROR,
    INDEX_PREFIX,
    PLAIN_NUMBER,
    SIGNED,
    UNSIGNED,
    Enum,
    Sign,
    Types,
    UnnamedMembers,
    ValueType,
)
from tasuki.p4.types.shape import ConditionalShape, EntryShape, ProgramShape, Statement
from tasuki.p4.types.sites import by_site
from tasuki.p4.types.uses import TypeGroup, Uses, digits_of, number_in
from tasuki.values.digests import digest

_MADE_UP_NAME = re.compile(rb'"(?:tbl_|node_)[^"]*"')


@dataclass(frozen=True, slots=True)
class Declarations:
    """Types that are declared outside the JSON. A type is `SIGNED`, `UNSIGNED` or the name of an enum.

    `holders` has types by holder, and `digests` those of each digest's elements, with "" for any other type.
    """

    enums: Mapping[str, Enum] = field(default_factory=dict)
    holders: Mapping[str, str] = field(default_factory=dict)
    digests: Mapping[str, Sequence[str]] = field(default_factory=dict)
    has_enums_of_tables: bool = False
    """Whether `enums` has all those with values that a key or a parameter has, as a P4Info does."""


def describe(program: bytes, declared: Declarations) -> Types:
    """Raises `InputError` only for JSON of another shape. What makes no sense in it is passed over."""
    with ErrorContext("program"):
        raw = decode(program, ProgramShape)
        enums = _enums(raw, declared)
    by_holder = {**declared.holders, **raw.declared_types.holders}
    uses = Uses(raw, by_holder, declared.digests)
    if len(raw.errors) <= len(CORE_ERRORS) and not uses.holds_parser_error():
        enums.pop(ERROR, None)
    if not raw.declared_types.holders:
        enums = {**uses.quoted_enums(), **enums}
    types = _Typing(enums)
    values, listed = {}, {**declared.enums, **raw.declared_types.enums}

    def type_at(place: str | tuple[str, str], holder: str) -> ValueType:
        group, bits, own_type = uses.group(place), uses.bits.get(place, 0), by_holder.get(holder)
        value = types.of(group, bits, own_type)
        is_plain_enum = value.is_proven and not enums[value.enums[0]].has_values
        if (
            own_type in (SIGNED, UNSIGNED)
            or is_plain_enum
            or not (group.members or group.sites or group.const_uses)
        ):
            return value
        is_in_a_table = holder.startswith(("key ", "parameter "))
        own = [listed[name] for name in value.enums if name in listed]
        is_in_the_p4info = declared.has_enums_of_tables and is_in_a_table
        if is_in_the_p4info and not (own or group.members):
            return value
        if is_in_a_table or holder.startswith("register "):
            are_listed = is_in_the_p4info or own_type in listed
            value = replace(value, named_constants=named_constants(uses, holder, are_listed=are_listed))
        has_members = group.members or group.sites
        return replace(value, unnamed=_unnamed_members(group, bits, own)) if has_members else value

    for holder in uses.holders:
        value = type_at(holder, holder)
        if holder.startswith(INDEX_PREFIX) and not value.is_proven:
            found = (value, *(type_at(each, holder) for each in uses.cast_to_index[holder]))
            possible = (each for each in found if each.enums or each.unnamed)
            value = PLAIN_NUMBER if raw.declared_types.holders else next(possible, PLAIN_NUMBER)
        if value != PLAIN_NUMBER:
            values[holder] = (
                replace(value, bits=uses.bits[holder]) if value.sign in ("signed", "cast") else value
            )
    name_direct_counters(raw.counter_arrays)
    counted = {each.name: each.binding for each in raw.counter_arrays if each.is_direct and each.binding}
    return Types(
        values,
        enums,
        {meter.name: meter.type for meter in raw.meter_arrays},
        counted,
        tuple(table.name for each in raw.pipelines for table in each.tables if table.key and counted),
        _code(raw, uses, types) if any(each.enums for each in values.values()) else "",
        is_described=True,
    )


def _enums(raw: ProgramShape, declared: Declarations) -> dict[str, Enum]:
    listed = {each.name: each.entries for each in raw.enums} | {ERROR: raw.errors}
    enums = {name: Enum({member: f"{n:x}" for member, n in entries}) for name, entries in listed.items()}
    enums |= {**declared.enums, **raw.declared_types.enums}
    if not all(re.fullmatch("[0-9a-f]+", n) for each in enums.values() for n in each.members.values()):
        raise InputError("the number of an enum's member is not hexadecimal")
    return enums


class _Typing:
    """Says which types a group may have."""

    def __init__(self, enums: Mapping[str, Enum]) -> None:
        self._enums = enums
        self._numbers = {name: set(each.numbers().values()) for name, each in enums.items()}
        self._by_width = defaultdict[int, list[str]](list)
        for name in sorted(enums):
            self._by_width[enums[name].bits].append(name)
        self._found: dict[TypeGroup, ValueType] = {}

    def of(self, group: TypeGroup, bits: int, declared: str | None = None) -> ValueType:
        if (found := self._found.get(group)) is None:
            found = self._found[group] = self._inferred(group, bits)
        if declared in (SIGNED, UNSIGNED):
            constants = found.constants if bits == ENUM_BITS else ""
            return ValueType("signed" if declared == SIGNED else "unsigned", constants=constants)
        if declared and declared in self._enums:
            sign: Sign = "signed" if found.sign == "signed" else "unsigned"
            return ValueType(sign, (declared,), is_proven=True, constants=found.constants)
        return found

    def _inferred(self, group: TypeGroup, bits: int) -> ValueType:
        sign, names = _sign(group), self._by_width.get(bits)
        if not names:
            return ValueType(sign)
        numbers = [
            number_in(digits_of(each)) for _, each in sorted(group.constants, key=lambda each: each[0])
        ]
        constants = digest(repr(numbers).encode())[:16] if numbers else ""
        plain = [] if group.is_a_number or not group.names.isdisjoint((SIGNED, UNSIGNED)) else names
        plain = [n for n in plain if not self._enums[n].has_values and self._numbers[n].issuperset(numbers)]
        if len(named := group.names.intersection(plain)) == 1:
            return ValueType(enums=tuple(named), is_proven=True, constants=constants)
        possible = (*plain, *(name for name in names if self._enums[name].has_values))
        return ValueType(sign, () if group.meets_a_literal else possible, constants=constants)


def _unnamed_members(group: TypeGroup, bits: int, listed: Sequence[Enum]) -> UnnamedMembers | None:
    """A `listed` enum counts only if it has every assigned number. p4c's P4Info leaves out negative ones."""
    if not 0 < bits <= MAX_FIELD_BITS:
        return None
    by_action = defaultdict[str, list[str]](list)
    for each in sorted(group.members):
        by_action[each.action].append(f"{each.number % (1 << bits):x}")
    quoted = [(column, quote) for _, column, quote in sorted({each.declared_at for each in group.members})]
    numbers = tuple((action, tuple(each)) for action, each in sorted(by_action.items()))
    assigned = {digits for each in by_action.values() for digits in each}
    assigned = assigned or {f"{number % (1 << bits):x}" for _, number in group.sites}
    is_listed = any(assigned.issubset(each.members.values()) for each in listed)
    return UnnamedMembers(numbers, digest(repr(quoted).encode())[:16], is_listed, by_site(group.sites, bits))


def _sign(group: TypeGroup) -> Sign:
    signs = group.signs | {"signed" if n == SIGNED else "unsigned" for n in group.names & {SIGNED, UNSIGNED}}
    if {"signed", "unsigned"} <= signs:  # p4c writes no such program.
        return "cast"
    return next((each for each in ("signed", "unsigned", "cast") if each in signs), "unseen")


def _code(raw: ProgramShape, uses: Uses, types: _Typing) -> str:
    """Digest a program, which this spoils, without its quotes and the names that p4c made of line numbers."""
    for group, bits in uses.groups():
        for _, constant in group.constants if group.constants and types.of(group, bits).enums else ():
            setattr(constant, "key" if isinstance(constant, schema.Match) else "value", None)
    tables = [table for pipeline in raw.pipelines for table in pipeline.tables]
    tests = [test for pipeline in raw.pipelines for test in pipeline.conditionals]
    quoting: list[ConditionalShape | EntryShape | Statement] = [*tests]
    quoting += (entry for table in tables for entry in table.entries)
    quoting += (primitive for action in raw.actions for primitive in action.primitives)
    for each in quoting:
        each.source_info = None
    for table in uses.wrappers:
        table.next_tables = {str(at): target for at, target in enumerate(table.next_tables.values())}
    for action in raw.actions:
        action.name = "" if action.id in uses.wrapped else action.name
    numbers: dict[bytes, bytes] = {}
    text = msgspec.json.encode((raw.parsers, raw.actions, raw.pipelines, raw.learn_lists))
    return digest(_MADE_UP_NAME.sub(lambda name: numbers.setdefault(name[0], b"%d" % len(numbers)), text))[
        :16
    ]
