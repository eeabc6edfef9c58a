"""Reads the P4Info that came with a program, or derives one.

A derived P4Info has the names and ids that p4c would have given, unless the source sets its own with `@id`.
"""

import base64
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial

from finsy.proto import p4i
from google.protobuf import json_format, text_format
from google.protobuf.message import DecodeError

from tasuki import p4
from tasuki.entries import Schema
from tasuki.errors import InputError
from tasuki.p4.access import signed_registers
from tasuki.p4runtime.packets import MOST_FIELDS
from tasuki.values.digests import digest
from tasuki.values.memo import recall

PACKET_IN, PACKET_OUT = "packet_in", "packet_out"

_MATCH_TYPES = {
    "exact": p4i.MatchField.EXACT,
    "lpm": p4i.MatchField.LPM,
    "ternary": p4i.MatchField.TERNARY,
    "range": p4i.MatchField.RANGE,
}
_LONGEST_KEPT_NAME = 63
_PREFIX_SHIFT = 24
_WORD = (1 << 32) - 1

_Action = tuple[str, tuple[p4.Parameter, ...]]


def read_p4info(text: str) -> p4i.P4Info:
    """Parse any of the forms that p4c writes. Fields of later versions are ignored."""
    info = p4i.P4Info()
    info.CopyFrom(recall("p4info", text, (), partial(_parsed, text), size_bytes=4 * len(text)))
    return info


def _parsed(text: str) -> p4i.P4Info:
    text = text.removeprefix("\N{BYTE ORDER MARK}").lstrip()
    text = re.sub(r"\r(?!\n)", "\n", text)  # Protobuf ends a comment only at a line feed.
    try:
        if text.startswith(p4.BINARY_P4INFO_PREFIX):
            return p4i.P4Info.FromString(base64.b64decode(text.removeprefix(p4.BINARY_P4INFO_PREFIX)))
        if text.startswith("{"):
            return json_format.Parse(text, p4i.P4Info(), ignore_unknown_fields=True)
        return text_format.Parse(text, p4i.P4Info(), allow_unknown_field=True)
    except (json_format.ParseError, text_format.ParseError, DecodeError, ValueError, RecursionError) as error:
        raise InputError(f"The deployment's `p4info` cannot be read: {str(error)[:300]}") from None


def require_some_content(p4info: str | None) -> None:
    """Raise for an empty P4Info, or another kind of file. Either would hide every table from controllers."""
    if p4info is not None and not read_p4info(p4info).ByteSize():
        raise InputError(
            "The deployment's `p4info` describes nothing. Give p4c's P4Info, or leave the key out."
        )


def as_described(program: bytes, p4info: str | None) -> bytes:
    """Return a program in which only those `entries` are const that its P4Info calls so."""
    sizes = tables_with_writable_entries(read_p4info(p4info)) if p4info is not None else {}
    return p4.with_initial_entries(program, {name: p4.InitialEntries(size) for name, size in sizes.items()})


def tables_with_writable_entries(info: p4i.P4Info) -> dict[str, int]:
    """Return the size of each table that has `entries` which are not const."""
    return {t.preamble.name: t.size for t in info.tables if t.has_initial_entries and not t.is_const_table}


def register_signs(program: p4.Program, source: bytes, p4info: str | None) -> dict[str, bool]:
    """Say whether each register is an `int<W>`: by the P4Info, or else the P4 source, or else its uses."""
    if not any(array.kind == "register" for array in program.arrays.values()):
        return {}
    described = {
        register.preamble.name: register.type_spec.bitstring.HasField("int")
        for register in (read_p4info(p4info).registers if p4info is not None else ())
        if register.type_spec.HasField("bitstring")
    }
    return _signs_in_the_program(program, p4.load_externs(source)) | described


def fields_of_value_set(described: p4i.ValueSet, externs: p4.ProgramExterns) -> list[p4i.MatchField]:
    """For a set of an enum with values, p4c lists a field for each of the enum's members. It has only one."""
    declared, fields = externs.value_sets.get(described.preamble.name), list(described.match)
    if declared and len(fields) > 1 and all(each.bitwidth == declared.compressed_bitwidth for each in fields):
        return [p4i.MatchField(id=fields[0].id, bitwidth=fields[0].bitwidth)]
    return fields


def has_string_types(p4info: str | None) -> bool:
    types = read_p4info(p4info).type_info.new_types.values() if p4info is not None else ()
    return any(each.translated_type.HasField("sdn_string") for each in types)


def _signs_in_the_program(program: p4.Program, externs: p4.ProgramExterns) -> dict[str, bool]:
    return {**signed_registers(program), **externs.register_signs}


def derive_p4info(program: p4.Program, schema: Schema, externs: p4.ProgramExterns) -> p4i.P4Info:
    """Describe a program. Headers named `packet_in` and `packet_out` are taken to be the controller's."""
    info = p4i.P4Info(pkg_info=p4i.PkgInfo(arch="v1model"))
    tables = [table for table in program.tables().values() if p4.signature_of(table, program).is_declared]
    action_ids = _add_actions(info, tables)
    table_names = _preambles(p4i.P4Ids.TABLE, (table.name for table in tables))
    described = {}
    for table in tables:
        described[table.name] = info.tables.add(preamble=table_names[table.name])
        _describe_table(described[table.name], table, schema.tables[table.name], action_ids)
    _add_profiles(info, schema, described)
    _add_direct_counters(info, tables, described)
    _add_arrays(info, program, externs)
    _add_meters(info, externs, described)
    _add_digests(info, program, externs)
    _add_value_sets(info, program, externs)
    _add_controller_headers(info, program)
    return info


def _add_actions(info: p4i.P4Info, tables: list[p4.Table]) -> dict[_Action, int]:
    """Actions that have one name and different parameters are told apart by them, as `set(port:9)`."""
    actions = dict.fromkeys((each.name, each.parameters) for table in tables for each in table.actions)
    uses, names = Counter(name for name, _ in actions), dict[_Action, str]()
    for name, parameters in actions:
        listed = ",".join(f"{each.name}:{each.bits}" for each in parameters)
        names[name, parameters] = name if uses[name] == 1 else f"{name}({listed})"
    preambles = _preambles(p4i.P4Ids.ACTION, names.values())
    for (_, parameters), name in names.items():
        described = info.actions.add(preamble=preambles[name]).params
        for number, parameter in enumerate(parameters, 1):
            described.add(id=number, name=parameter.name, bitwidth=parameter.bits)
    return {action: preambles[name].id for action, name in names.items()}


def name_in_the_program(action: p4i.Action, table: p4.TableSignature) -> str:
    """Return an action's name without the parameters that `_add_actions` may have put after it."""
    name = action.preamble.name
    return name if name in table.actions else re.sub(r"\([^(]*\)$", "", name)


def _describe_table(
    info: p4i.Table, table: p4.Table, signature: p4.TableSignature, action_ids: Mapping[_Action, int]
) -> None:
    info.size = table.max_size
    info.is_const_table = signature.has_const_entries
    info.has_initial_entries = bool(table.const_entries or table.initial_entries)
    if table.has_idle_timeouts:
        info.idle_timeout_behavior = info.NOTIFY_CONTROL
    for number, key in enumerate(signature.keys, 1):
        info.match_fields.add(id=number, name=key.name, bitwidth=key.bits, match_type=_MATCH_TYPES[key.kind])
    for action in table.actions:
        info.action_refs.add(id=action_ids[action.name, action.parameters])
    if table.const_default and table.default:
        name = table.default.action
        info.const_default_action_id = action_ids[name, signature.actions[name]]


def _add_profiles(info: p4i.P4Info, schema: Schema, tables: dict[str, p4i.Table]) -> None:
    for name, preamble in _preambles(p4i.P4Ids.ACTION_PROFILE, schema.profiles).items():
        profile = schema.profiles[name]
        added = info.action_profiles.add(
            preamble=preamble, with_selector=profile.has_selector, size=profile.max_size
        )
        for table in profile.tables:
            added.table_ids.append(tables[table].preamble.id)
            tables[table].implementation_id = preamble.id


def _add_direct_counters(info: p4i.P4Info, tables: list[p4.Table], described: dict[str, p4i.Table]) -> None:
    counted = {}
    for table in tables:
        if table.direct_counter and not p4.is_added(table.direct_counter):
            counted[table.direct_counter] = described[table.name]
    for name, preamble in _preambles(p4i.P4Ids.DIRECT_COUNTER, counted).items():
        spec = p4i.CounterSpec(unit=p4i.CounterSpec.BOTH)
        info.direct_counters.add(preamble=preamble, spec=spec, direct_table_id=counted[name].preamble.id)
        counted[name].direct_resource_ids.append(preamble.id)


def _add_arrays(info: p4i.P4Info, program: p4.Program, externs: p4.ProgramExterns) -> None:
    counters = [array.name for array in program.arrays.values() if array.kind == "counter"]
    for name, preamble in _preambles(p4i.P4Ids.COUNTER, counters).items():
        spec = p4i.CounterSpec(unit=p4i.CounterSpec.BOTH)
        info.counters.add(preamble=preamble, spec=spec, size=program.arrays[name].size)
    own = [array for array in program.arrays.values() if not p4.is_added(array.name)]
    registers = [array.name for array in own if array.kind == "register"]
    signs = _signs_in_the_program(program, externs) if registers else {}
    for name, preamble in _preambles(p4i.P4Ids.REGISTER, registers).items():
        register = info.registers.add(preamble=preamble, size=program.arrays[name].size)
        bitstring = register.type_spec.bitstring
        (bitstring.int if signs.get(name) else bitstring.bit).bitwidth = program.arrays[name].bits


def _add_meters(info: p4i.P4Info, externs: p4.ProgramExterns, tables: dict[str, p4i.Table]) -> None:
    def spec_of(name: str) -> p4i.MeterSpec:
        counts_bytes = externs.meters[name].type == "bytes"
        return p4i.MeterSpec(unit=p4i.MeterSpec.BYTES if counts_bytes else p4i.MeterSpec.PACKETS)

    indirect = [name for name, meter in externs.meters.items() if not meter.is_direct]
    for name, preamble in _preambles(p4i.P4Ids.METER, indirect).items():
        info.meters.add(preamble=preamble, spec=spec_of(name), size=externs.meters[name].size)
    direct = {
        name: tables[m.binding] for name, m in externs.meters.items() if m.is_direct and m.binding in tables
    }
    for name, preamble in _preambles(p4i.P4Ids.DIRECT_METER, direct).items():
        info.direct_meters.add(
            preamble=preamble, spec=spec_of(name), direct_table_id=direct[name].preamble.id
        )
        direct[name].direct_resource_ids.append(preamble.id)


def _add_digests(info: p4i.P4Info, program: p4.Program, externs: p4.ProgramExterns) -> None:
    """Each is a struct. Unless the source gave its members' names, they get those of the fields sent."""
    copied_from = _sources_of_temporaries(program) if externs.digests else {}
    for name, preamble in _preambles(p4i.P4Ids.DIGEST, externs.digests).items():
        try:
            fields = externs.digest_fields(name, program)
        except InputError:
            continue  # The digest could not be turned on, and the program runs well without it.
        info.digests.add(preamble=preamble).type_spec.struct.name = name
        members = info.type_info.structs[name].members
        names = externs.digests[name].members
        if len(names) != len(fields):
            names = _member_names([copied_from.get(field, field) for field in fields])
        for member, field in zip(names, fields, strict=True):
            bitstring = members.add(name=member).type_spec.bitstring
            (bitstring.int if program.type_of(field).signed else bitstring.bit).bitwidth = program.bits(field)


def _sources_of_temporaries(program: p4.Program) -> dict[p4.Field, p4.Field]:
    """p4c copies each value that a digest sends into a temporary."""
    sources = {}
    for table in program.tables().values():
        for each in p4.statements_in(table):
            if (
                isinstance(each, p4.Assign)
                and isinstance(each.value, p4.Field)
                and _is_temporary(each.target)
            ):
                sources[each.target] = each.value
    return sources


def _is_temporary(field: p4.Field) -> bool:
    return re.fullmatch(r"tmp(_\d+)?", field.name) is not None


def _member_names(fields: Sequence[p4.Field]) -> list[str]:
    """Name each after its field, with its header if two would be alike. Failing that, number it."""
    names = [field.name.rpartition(".")[2] for field in fields]
    alike = Counter(names)
    names = [
        name if alike[name] == 1 else f"{each.header}_{name}"
        for name, each in zip(names, fields, strict=True)
    ]
    alike = Counter(names)
    return [
        name if alike[name] == 1 and not _is_temporary(field) else f"member_{number}"
        for number, (name, field) in enumerate(zip(names, fields, strict=True), 1)
    ]


def _add_value_sets(info: p4i.P4Info, program: p4.Program, externs: p4.ProgramExterns) -> None:
    for name, preamble in _preambles(p4i.P4Ids.VALUE_SET, externs.value_sets).items():
        described = info.value_sets.add(preamble=preamble, size=externs.value_sets[name].max_size)
        for number, bits in enumerate(externs.key_widths(name, program), 1):
            described.match.add(id=number, bitwidth=bits, match_type=p4i.MatchField.EXACT)


def packet_out_fields(program: p4.Program, p4info: str | None) -> tuple[tuple[str, int], ...] | None:
    """Return the names and widths of the fields that go in front of a controller's packets.

    They are stored and sent with routes, so a long name goes by its digest. With too many fields, no
    controller can send a packet, and this returns None.
    """
    info = derive_messages(program, None) if p4info is None else read_p4info(p4info)
    fields = {each.preamble.name: each.metadata for each in info.controller_packet_metadata}.get(
        PACKET_OUT, ()
    )
    if len(fields) > MOST_FIELDS:
        return None
    return tuple(
        (digest(field.name.encode()) if len(field.name) > _LONGEST_KEPT_NAME else field.name, field.bitwidth)
        for field in fields
    )


def derive_messages(program: p4.Program, externs: p4.ProgramExterns | None) -> p4i.P4Info:
    """Describe only a program's controller headers, and its digests if `externs` are given."""
    info = p4i.P4Info()
    _add_controller_headers(info, program)
    if externs:
        _add_digests(info, program, externs)
    return info


def _add_controller_headers(info: p4i.P4Info, program: p4.Program) -> None:
    present = [name for name in (PACKET_IN, PACKET_OUT) if name in program.headers]
    for name, preamble in _preambles(p4i.P4Ids.CONTROLLER_HEADER, present).items():
        metadata = info.controller_packet_metadata.add(preamble=preamble).metadata
        for number, (field, kind) in enumerate(program.headers[name].fields.items(), 1):
            metadata.add(id=number, name=field, bitwidth=kind.bits)


def _preambles(prefix: int, names: Iterable[str]) -> dict[str, p4i.Preamble]:
    """Give each name an id from its hash, and as alias the shortest ending that no other name has."""
    ordered = sorted(names)
    endings = Counter(ending for name in ordered for ending in _endings(name))
    preambles, taken = {}, set()
    for name in ordered:
        number = _one_at_a_time(name.encode()) % (1 << _PREFIX_SHIFT)
        while number in taken:
            number = (number + 1) % (1 << _PREFIX_SHIFT)
        taken.add(number)
        alias = next((ending for ending in _endings(name) if endings[ending] == 1), name)
        preambles[name] = p4i.Preamble(id=prefix << _PREFIX_SHIFT | number, name=name, alias=alias)
    return preambles


def _endings(name: str) -> Iterator[str]:
    parts = name.split(".")
    for count in range(1, len(parts) + 1):
        yield ".".join(parts[-count:])


def _one_at_a_time(data: bytes) -> int:
    """Bob Jenkins's hash of that name, from which p4c takes its ids."""
    state = 0
    for byte in data:
        state = (state + byte) * 1025 & _WORD
        state ^= state >> 6
    state = state * 9 & _WORD
    state ^= state >> 11
    return state * 32769 & _WORD
