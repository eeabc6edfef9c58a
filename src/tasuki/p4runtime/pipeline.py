"""A P4Info tied to its program. Everything is matched by name, so the P4Info's order does not matter."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TypeVar

from finsy.proto import p4i
from google.protobuf.internal.containers import RepeatedCompositeFieldContainer

from tasuki import p4
from tasuki.entries import Schema
from tasuki.errors import InputError
from tasuki.p4.faults import unknown
from tasuki.p4.settings import Member
from tasuki.p4runtime.data_types import DataType, DataTypes
from tasuki.p4runtime.digests import DigestInfo, names_of_unnamed
from tasuki.p4runtime.p4info import (
    PACKET_IN,
    PACKET_OUT,
    derive_p4info,
    fields_of_value_set,
    name_in_the_program,
    read_p4info,
)
from tasuki.p4runtime.packets import ControllerHeader
from tasuki.p4runtime.strings import StringFields
from tasuki.p4runtime.translated import has_string_ports, header_widths, string_fields
from tasuki.p4runtime.values import invalid

Thing = TypeVar("Thing")
_Field = TypeVar("_Field", p4i.MatchField, p4i.Action.Param)
_SharedParameters = dict[tuple[int, tuple[p4.Parameter, ...]], Mapping[int, p4.Parameter]]
"""An action's parameters by their ids, made once for all the tables that have that action."""

_LISTED_ONCE = (
    "tables",
    "actions",
    "action_profiles",
    "counters",
    "registers",
    "meters",
    "digests",
    "value_sets",
)
_MOST_VALUE_SET_FIELDS = 1 << 14
"""The most fields of a set whose P4Info divides a member into more fields than its select has keys."""
# How a P4Info's match type is written in a message, and how the program matches it.
_MATCH_TYPES = {
    p4i.MatchField.EXACT: ("exact", "exact"),
    p4i.MatchField.LPM: ("lpm", "lpm"),
    p4i.MatchField.TERNARY: ("ternary", "ternary"),
    p4i.MatchField.OPTIONAL: ("optional", "ternary"),
    p4i.MatchField.RANGE: ("range", "range"),
}


@dataclass(frozen=True, slots=True)
class MatchField:
    """`kind` is the name of the case of a `FieldMatch` that it takes."""

    id: int
    name: str
    kind: str
    bits: int


@dataclass(frozen=True, slots=True)
class ActionInfo:
    """`parameters` are by id, in the program's order. `scope` is the P4Info's, in one table."""

    id: int
    name: str
    parameters: Mapping[int, p4.Parameter]
    scope: int


@dataclass(frozen=True)
class TableInfo:
    """`counter` is the name of its direct counter, and `meter` that of its direct meter.

    `hits` names the counter that shows which rows are idle, if they can have time-outs.
    """

    id: int
    signature: p4.TableSignature
    fields: tuple[MatchField, ...]
    actions: Mapping[int, ActionInfo]
    profile_id: int
    counter: str | None
    meter: str | None
    hits: str | None
    is_const: bool = False
    """Only a P4Info shows that a table has `const entries` if there are none."""
    has_weights: bool = True
    """False if its profile has `weights_disallowed`. Each member's weight is then 0, and counts as 1."""

    @property
    def name(self) -> str:
        return self.signature.name

    @property
    def has_const_default(self) -> bool:
        """P4Runtime makes it so for every table that has an action profile."""
        return self.signature.has_const_default or bool(self.profile_id)

    @cached_property
    def actions_by_name(self) -> Mapping[str, ActionInfo]:
        return {action.name: action for action in self.actions.values()}


@dataclass(frozen=True, slots=True)
class ProfileInfo:
    """`max_group_size` and `max_weight` are 0 where the program sets none."""

    id: int
    name: str
    tables: tuple[TableInfo, ...]
    has_selector: bool
    max_group_size: int
    counts_weights: bool
    max_weight: int = 0


@dataclass(frozen=True, slots=True)
class ArrayInfo:
    """The cells of a counter, a register or a meter."""

    id: int
    name: str
    size: int
    bits: int = 0
    cell: DataType = field(default_factory=DataType)


@dataclass(frozen=True, slots=True)
class MeterInfo:
    """`rates_table` is None for a meter that the deployment's entries do not name yet."""

    cells: ArrayInfo
    rates_table: str | None


@dataclass(frozen=True, slots=True)
class ValueSetInfo:
    """`field_bits` has the widths of its fields in the P4Info, by id, and `key_bits` those of the keys."""

    id: int
    name: str
    size: int
    field_bits: Mapping[int, int]
    key_bits: tuple[int, ...]
    members: Sequence[Member]


@dataclass(frozen=True, slots=True)
class PipelineInfo:
    """Everything is by id. `p4info` is encoded, so that a worker process can make all this and send it."""

    p4info: bytes
    tables: Mapping[int, TableInfo]
    profiles: Mapping[int, ProfileInfo]
    counters: Mapping[int, ArrayInfo]
    registers: Mapping[int, ArrayInfo]
    meters: Mapping[int, MeterInfo]
    digests: Mapping[int, DigestInfo]
    value_sets: Mapping[int, ValueSetInfo]
    packet_in: ControllerHeader
    packet_out: ControllerHeader
    fan_out_tables: tuple[str, ...] = ()
    """The names of the tables that hold its groups and sessions, whether or not it uses them."""
    strings: StringFields = field(default_factory=StringFields)
    has_string_ports: bool = False


def by_id(things: Mapping[int, Thing], number: int, noun: str) -> Thing:
    if number not in things:
        raise invalid(f"The P4Info has no {noun} with id {number}.")
    return things[number]


def chosen(things: Mapping[int, Thing], number: int, noun: str) -> list[Thing]:
    """Return the item with this id, or all items for 0, which is a read's wildcard."""
    return [by_id(things, number, noun)] if number else list(things.values())


def load_pipeline(
    program: p4.Program, schema: Schema, p4info: str | None, externs: p4.ProgramExterns, settings: p4.Settings
) -> PipelineInfo:
    """Raises `InputError` if the P4Info is another program's. With no P4Info, one is derived."""
    info = derive_p4info(program, schema, externs) if p4info is None else read_p4info(p4info)
    try:
        return _bind(info, program, schema, externs, settings)
    except InputError as error:
        raise InputError(f"The P4Info does not describe the program: {error}") from None


def _bind(
    info: p4i.P4Info, program: p4.Program, schema: Schema, externs: p4.ProgramExterns, settings: p4.Settings
) -> PipelineInfo:
    _require_each_once(info)
    as_given = info.SerializeToString()
    _put_in_the_programs_order(info, schema)
    actions, sources = {action.preamble.id: action for action in info.actions}, program.tables()
    tables, shared = {}, _SharedParameters()
    unweighted = {each.preamble.id for each in info.action_profiles if each.weights_disallowed}
    for table in info.tables:
        signature = _named(schema.tables, table.preamble.name, "table")
        source = sources[signature.name]
        tables[table.preamble.id] = TableInfo(
            id=table.preamble.id,
            signature=signature,
            fields=_bind_fields(table, signature),
            actions={ref.id: _bind_action(ref, actions, signature, shared) for ref in table.action_refs},
            profile_id=table.implementation_id,
            counter=None if p4.is_added(source.direct_counter or "") else source.direct_counter,
            meter=source.direct_meter.name.removeprefix(p4.ROW_ID_PREFIX) if source.direct_meter else None,
            hits=source.direct_counter if source.has_idle_timeouts else None,
            is_const=table.is_const_table,
            has_weights=table.implementation_id not in unweighted,
        )
    profiles = {}
    for profile in info.action_profiles:
        if users := tuple(table for table in tables.values() if table.profile_id == profile.preamble.id):
            profiles[profile.preamble.id] = _bind_profile(profile, users, schema)
    for bound in tables.values():
        if bound.profile_id and bound.profile_id not in profiles:
            raise InputError(f"table {bound.name!r} names an action profile that is not there")
    headers = {header.preamble.name: header for header in info.controller_packet_metadata}
    widths = {name: header_widths(header, info.type_info, program) for name, header in headers.items()}
    types, strings = DataTypes(info.type_info), string_fields(info, schema, widths)
    unnamed = names_of_unnamed(info, types, externs, settings.digests)
    return PipelineInfo(
        p4info=as_given,
        tables=tables,
        profiles=profiles,
        counters={each.preamble.id: _bind_array(each.preamble, program) for each in info.counters},
        registers={each.preamble.id: _bind_register(each, program, types) for each in info.registers},
        meters={each.preamble.id: _bind_meter(each, program) for each in info.meters},
        digests={
            each.preamble.id: DigestInfo.of(each, types, schema.tables, unnamed.get(each.preamble.name, ""))
            for each in info.digests
        },
        value_sets={
            each.preamble.id: _bind_value_set(each, program, externs, settings)
            for each in info.value_sets
            if each.preamble.name in externs.value_sets
        },
        packet_in=ControllerHeader.of(widths.get(PACKET_IN, ())),
        packet_out=ControllerHeader.of(widths.get(PACKET_OUT, ())),
        fan_out_tables=tuple(name for name in p4.FAN_OUT_TABLES if name in schema.tables),
        strings=strings,
        has_string_ports=has_string_ports(info, program, strings),
    )


def _require_each_once(info: p4i.P4Info) -> None:
    """The leader works for each thing that is listed, so a P4Info must not multiply what its program has."""
    for kind in _LISTED_ONCE:
        names = Counter(each.preamble.name for each in getattr(info, kind))
        for name, times in names.most_common(1):
            if times > 1:
                raise InputError(f"{name!r} is listed {times} times")


def _put_in_the_programs_order(info: p4i.P4Info, schema: Schema) -> None:
    """Sort keys and parameters, since a P4Info may be older than an edit that has reordered them."""
    parameters = {name: each for table in schema.tables.values() for name, each in table.actions.items()}
    for table in info.tables:
        if signature := schema.tables.get(table.preamble.name):
            _sort_by_name(table.match_fields, [key.name for key in signature.keys])
    for action in info.actions:
        _sort_by_name(action.params, [each.name for each in parameters.get(action.preamble.name, ())])


def _sort_by_name(described: "RepeatedCompositeFieldContainer[_Field]", names: Sequence[str]) -> None:
    """Any whose names the program lacks take the places that are left, in their own order."""
    given = [each.name for each in described]
    if len(set(given)) == len(given) == len(set(names)) == len(names):
        places, known = {name: place for place, name in enumerate(names)}, set(given)
        left = (place for place, name in enumerate(names) if name not in known)
        places |= dict(zip([name for name in given if name not in places], left, strict=True))
        described.sort(key=lambda each: places[each.name])


def _bind_fields(table: p4i.Table, signature: p4.TableSignature) -> tuple[MatchField, ...]:
    if len(table.match_fields) != len(signature.keys):
        raise InputError(f"table {signature.name!r} has {len(signature.keys)} keys")
    fields = []
    for described, key in zip(table.match_fields, signature.keys, strict=True):
        written_as, matched_as = _MATCH_TYPES.get(described.match_type, ("", ""))
        if matched_as != key.kind:
            raise InputError(f"key {key.name!r} of table {signature.name!r} is matched as {key.kind}")
        fields.append(MatchField(described.id, described.name, written_as, key.bits))
    return tuple(fields)


def _bind_action(
    ref: p4i.ActionRef, actions: Mapping[int, p4i.Action], table: p4.TableSignature, shared: _SharedParameters
) -> ActionInfo:
    if ref.id not in actions:
        raise InputError(f"table {table.name!r} names action {ref.id}, which is not there")
    name = name_in_the_program(actions[ref.id], table)
    parameters = _named(table.actions, name, "action")
    if (ref.id, parameters) not in shared:
        ids = [parameter.id for parameter in actions[ref.id].params]
        if len(set(ids)) != len(ids) or len(ids) != len(parameters):
            raise InputError(f"action {name!r} has {len(parameters)} parameters")
        shared[ref.id, parameters] = dict(zip(ids, parameters, strict=True))
    return ActionInfo(ref.id, name, shared[ref.id, parameters], ref.scope)


def _bind_profile(profile: p4i.ActionProfile, tables: tuple[TableInfo, ...], schema: Schema) -> ProfileInfo:
    source = schema.profile_by_table.get(tables[0].name)
    if source is None:
        raise InputError(f"table {tables[0].name!r} has no action profile")
    counts_weights = not profile.HasField("sum_of_members")
    limits = profile.max_group_size, counts_weights, profile.sum_of_members.max_member_weight
    return ProfileInfo(profile.preamble.id, source.name, tables, source.has_selector, *limits)


def _bind_array(preamble: p4i.Preamble, program: p4.Program) -> ArrayInfo:
    array = _named(program.arrays, preamble.name, "array")
    return ArrayInfo(preamble.id, array.name, array.size, array.bits)


def _bind_register(register: p4i.Register, program: p4.Program, types: DataTypes) -> ArrayInfo:
    """A cell is one number, of the program's width."""
    array, cell = _bind_array(register.preamble, program), types.of(register.type_spec)
    if cell.is_struct_like or cell.kind == "header":
        return array
    return replace(array, cell=replace(cell, signed_bits=array.bits if cell.signed_bits else 0))


def _bind_meter(meter: p4i.Meter, program: p4.Program) -> MeterInfo:
    table = p4.rate_tables(program).get(meter.preamble.name)
    if table is None:
        return MeterInfo(_bind_array(meter.preamble, program), None)
    return MeterInfo(ArrayInfo(meter.preamble.id, meter.preamble.name, table.max_size), table.name)


def _bind_value_set(
    info: p4i.ValueSet, program: p4.Program, externs: p4.ProgramExterns, settings: p4.Settings
) -> ValueSetInfo:
    name = info.preamble.name
    field_bits, key_bits = (
        {each.id: each.bitwidth for each in fields_of_value_set(info, externs)},
        externs.key_widths(name, program),
    )
    if sum(field_bits.values()) != sum(key_bits) or min(field_bits.values(), default=0) < 0:
        raise InputError(f"a member of value set {name!r} has {sum(key_bits)} bits")
    size, members = externs.value_sets[name].max_size, settings.value_sets.get(name, ())
    if len(field_bits) > len(key_bits) and size * len(field_bits) > _MOST_VALUE_SET_FIELDS:
        raise InputError(f"the members of value set {name!r} may have {_MOST_VALUE_SET_FIELDS} fields in all")
    return ValueSetInfo(info.preamble.id, name, size, field_bits, key_bits, members)


def _named(things: Mapping[str, Thing], name: str, noun: str) -> Thing:
    if name not in things:
        raise unknown(noun, name, things)
    return things[name]
