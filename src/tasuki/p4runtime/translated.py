"""Finds the types in a P4Info that have `@p4runtime_translation`, whose widths there are the controller's.

A number is the same to the controller and to the program, and must fit the program's width. For strings, see
`strings.py`.
"""

from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence

from finsy.proto import p4i, p4t

from tasuki import p4
from tasuki.entries import Schema
from tasuki.errors import InputError
from tasuki.p4.expressions import Const, Expression, Field, Op, Param
from tasuki.p4.program import EGRESS_PORT, EGRESS_SPEC, INGRESS_PORT
from tasuki.p4.replication.usage import all_statements
from tasuki.p4runtime.data_types import DataTypes
from tasuki.p4runtime.p4info import name_in_the_program
from tasuki.p4runtime.strings import StringFields, StringType, field_name

Widths = Sequence[tuple[int, int]]
"""The id and the width of each field of a controller's header, in wire order."""


def header_widths(header: p4i.ControllerPacketMetadata, types: p4t.P4TypeInfo, program: p4.Program) -> Widths:
    """Return the program's own order and widths. Its header is known by the names of its fields."""
    ids = {each.name: each.id for each in header.metadata}
    alike = (
        each for each in program.headers.values() if not each.metadata and each.fields.keys() == ids.keys()
    )
    layouts = {tuple((name, kind.bits) for name, kind in each.fields.items()) for each in alike}
    translated = {name for name, each in types.new_types.items() if each.HasField("translated_type")}
    is_translated = any(each.type_name.name in translated for each in header.metadata)
    layouts = {each for each in layouts if [name for name, _ in each] == list(ids)} or layouts
    if len(layouts) == 1:
        return [(ids[name], bits) for name, bits in layouts.pop()]
    if is_translated:
        raise InputError(
            f"{header.preamble.name} has translated fields, and no one header has just its fields"
        )
    return [(each.id, each.bitwidth) for each in header.metadata]


def string_fields(info: p4i.P4Info, schema: Schema, headers: Mapping[str, Widths]) -> StringFields:
    """The P4Info must have been found to describe the program."""
    types = info.type_info
    strings = {name for name, each in types.new_types.items() if each.translated_type.HasField("sdn_string")}
    if not strings:
        return StringFields()
    actions = {action.preamble.id: action for action in info.actions}
    keys, parameters, metadata, members = {}, {}, {}, {}
    field_types: dict[str, str] = {}

    def noted(field: str, type_name: str, bits: int) -> StringType:
        field_types[field] = type_name
        return StringType(type_name, bits, field)

    for table in info.tables:
        signature = schema.tables[table.preamble.name]
        for field, key in zip(table.match_fields, signature.keys, strict=True):
            if field.type_name.name in strings:
                if field.match_type not in (field.EXACT, field.OPTIONAL):
                    raise InputError(f"key {key.name!r} is a string, and must be exact or optional")
                name = field_name("key", signature.name, key.name)
                keys[table.preamble.id, field.id] = noted(name, field.type_name.name, key.bits)
        for action in (actions[ref.id] for ref in table.action_refs):
            action_name = name_in_the_program(action, signature)
            for given, own in zip(action.params, signature.actions[action_name], strict=True):
                if given.type_name.name in strings:
                    name = field_name("parameter", action_name, own.name)
                    parameters[action.preamble.id, given.id] = noted(name, given.type_name.name, own.bits)
    for header in info.controller_packet_metadata:
        bits = dict(headers[header.preamble.name])
        for each in (each for each in header.metadata if each.type_name.name in strings):
            name = field_name("metadata", header.preamble.name, each.name)
            metadata[header.preamble.name, each.id] = noted(name, each.type_name.name, bits.get(each.id, 0))
    for digest, position, type_name in _string_members(info, strings):
        name = field_name("member", digest.name, type_name)
        members[digest.id, position] = noted(name, type_name, 0)  # It is only sent, which needs no width.
    return StringFields(keys, parameters, metadata, members, field_types)


def _string_members(info: p4i.P4Info, strings: Container[str]) -> Iterator[tuple[p4i.Preamble, int, str]]:
    """Yield the digest, the position and the type's name of each member that is a string."""
    data_types = DataTypes(info.type_info)
    for digest in info.digests:
        for position, member in enumerate(data_types.of(digest.type_spec).leaves()):
            if member.translated in strings:
                yield digest.preamble, position, member.translated


def has_string_ports(info: p4i.P4Info, program: p4.Program, strings: StringFields) -> bool:
    """Say whether the program copies any string to or from a port. A P4Info does not say what a port is."""
    if not strings:
        return False
    neighbours = defaultdict[Field | str, list[Field | str]](list)
    for one, other in _copies(info, program):
        neighbours[one].append(other)
        neighbours[other].append(one)
    ports: list[Field | str] = [INGRESS_PORT, EGRESS_SPEC, EGRESS_PORT]
    for port in ports:  # The list grows as it is read.
        ports += neighbours.pop(port, ())
    return not strings.types.keys().isdisjoint(ports)


def _copies(info: p4i.P4Info, program: p4.Program) -> Iterator[tuple[Field, Field | str]]:
    """Yield the pairs of places that hold one value. What a controller sees goes by its `field_name`."""
    for each in p4.flatten(all_statements(program)):
        if isinstance(each, p4.Assign) and isinstance(source := _without_casts(each.value), Field):
            yield each.target, source
    for table in program.tables().values():
        yield from ((key.field, field_name("key", table.name, key.name)) for key in table.keys)
        for action in table.actions:
            for assign in (each for each in p4.flatten(action.body) if isinstance(each, p4.Assign)):
                match _without_casts(assign.value):
                    case Param(index):
                        yield (
                            assign.target,
                            field_name("parameter", action.name, action.parameters[index].name),
                        )
    for described in info.controller_packet_metadata:
        names = {each.name for each in described.metadata}
        for header in (each for each in program.headers.values() if each.fields.keys() == names):
            for name in names:
                yield Field(header.name, name), field_name("metadata", described.preamble.name, name)


def _without_casts(value: Expression) -> Expression:
    while isinstance(value, Op) and value.operator == "&" and isinstance(value.operands[1], Const):
        value = value.operands[0]
    return value
