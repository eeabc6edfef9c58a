"""Describes a version's types, with what its P4Info declares of them."""

from dataclasses import replace
from functools import partial

from finsy.proto import p4i, p4t

from tasuki.p4.faults import ErrorContext
from tasuki.p4.types.description import (
    ERROR,
    SIGNED,
    UNSIGNED,
    Enum,
    Types,
    ValueType,
    key_holder,
    parameter_holder,
    register_holder,
)
from tasuki.p4.types.inference import Declarations, describe
from tasuki.p4runtime.data_types import DataType, DataTypes
from tasuki.p4runtime.p4info import read_p4info
from tasuki.values.memo import recall


def types_of(program: bytes, p4info: str | None) -> Types:
    return recall("types", program, p4info, partial(_described, program, p4info), size_bytes=len(program))


def shown_register_holder(register: str) -> str:
    """Name a register as a controller reads it: by the P4Info's members, which may not be the program's."""
    return f"{register_holder(register)} in the P4Info"


def _described(program: bytes, p4info: str | None) -> Types:
    if p4info is None:
        return describe(program, Declarations())
    info = read_p4info(p4info)
    with ErrorContext("p4info"):
        declared = _declarations(info)
    types = describe(program, declared)
    values, enums, lookup = dict(types.values), dict(types.enums), DataTypes(info.type_info)
    for register in info.registers:
        if (cell := lookup.of(register.type_spec)).kind in ("enum", "error"):
            name = f"{cell.enum or ERROR} in the P4Info"
            if name not in enums:
                enums[name] = Enum({member: f"{number:x}" for number, member in enumerate(cell.names)})
            values[shown_register_holder(register.preamble.name)] = ValueType(enums=(name,), is_proven=True)
    return replace(types, values=values, enums=enums)


def _declarations(info: p4i.P4Info) -> Declarations:
    """A P4Info lists the enums with values that keys and parameters have, but not which has which."""
    lookup = DataTypes(info.type_info)
    enums = {
        name: Enum(
            {member.name: f"{int.from_bytes(member.value):x}" for member in each.members},
            each.underlying_type.bitwidth,
            has_values=True,
        )
        for name, each in info.type_info.serializable_enums.items()
    }
    specs = {register_holder(each.preamble.name): each.type_spec for each in info.registers}
    named = [(key_holder(t.preamble.name, k.name), k.type_name) for t in info.tables for k in t.match_fields]
    named += (
        (parameter_holder(a.preamble.name, p.name), p.type_name) for a in info.actions for p in a.params
    )
    specs |= {holder: p4t.P4DataTypeSpec(new_type=name) for holder, name in named if name.name}
    leaves = {holder: _leaves(lookup.of(spec)) for holder, spec in specs.items()}
    return Declarations(
        enums,
        {holder: found[0] for holder, found in leaves.items() if len(found) == 1 and found[0]},
        {each.preamble.name: _leaves(lookup.of(each.type_spec)) for each in info.digests},
        has_enums_of_tables=True,
    )


def _leaves(data_type: DataType) -> list[str]:
    """Give the type of each number in a value, in the order in which p4c flattens them."""
    if data_type.members:
        return [leaf for each in data_type.members for leaf in _leaves(each)]
    if data_type.kind == "bitstring" and not data_type.translated:
        return [SIGNED if data_type.signed_bits else UNSIGNED if data_type.bits else ""]
    return [ERROR if data_type.kind == "error" else data_type.enum]
