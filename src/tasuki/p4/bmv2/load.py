"""Reads p4c's JSON into a `Program`. Any `Program` returned can be written and run without an error."""

from collections.abc import Container, Iterable, Mapping
from dataclasses import replace
from functools import partial

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.arrival import counting_own_bytes
from tasuki.p4.assertions import rewrite_assertions
from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.architectures import naming_the_architecture
from tasuki.p4.bmv2.externs import ProgramExterns
from tasuki.p4.bmv2.operands import Scope
from tasuki.p4.bmv2.parser import read_parser
from tasuki.p4.bmv2.pipelines import PipelineReader
from tasuki.p4.bmv2.primitives import ASSERTION_FAILED, Body, read_primitive, writable
from tasuki.p4.bmv2.unnamed import name_direct_counters
from tasuki.p4.digests import LearnList, ask_for_digest, rewrite_digests
from tasuki.p4.expressions import VALID, Const, Field, fields_in, op, valid
from tasuki.p4.faults import Document, ErrorContext, by_name, decode, encoded, find
from tasuki.p4.limits import MAX_DIGESTS, MAX_FIELD_BITS, MAX_FIELDS, MAX_HEADER_BITS
from tasuki.p4.metering.rewriting import rewrite_meters
from tasuki.p4.program import (
    ADDED_PREFIX,
    DIGEST_PREFIX,
    EGRESS_PORT,
    EGRESS_SPEC,
    INGRESS_PORT,
    INSTANCE_TYPE,
    INTRINSICS,
    PACKET_LENGTH,
    STANDARD_METADATA,
    Array,
    Checksum,
    FieldType,
    Header,
    Program,
    is_added,
)
from tasuki.p4.replication.envelopes import envelope_bytes
from tasuki.p4.replication.rewriting import FieldLists, makes_copies, rewrite_replication
from tasuki.p4.settings import Settings, read_settings
from tasuki.p4.statements import Assign, Calculation, Learn, Literal
from tasuki.values.memo import recall

MEMORY_FOR_A_BYTE_OF_CODE = 4
"""About what a program takes once it is loaded, for each byte of its JSON."""

_Read = tuple[Program, FieldLists, list[LearnList], Body]


def load_program(
    document: Document, entries: Document | None = None, *, without: Container[str] = (), is_new: bool = False
) -> Program:
    """Raises `InputError` with the place at fault, or `UnsupportedError` with the feature's name.

    `entries` gives the `Settings`, which say what is to be rewritten. `without` names tables of clone
    sessions to leave out, as if they would always be empty. It may also have `WHOLE_ENVELOPES` and
    `LATER_CLONES`. A reserved name that clashes with nothing is refused only in a program that `is_new`.
    """
    settings = read_settings(entries)
    with ErrorContext("program"), naming_the_architecture(document):
        text = encoded(document)
        read = partial(_read_source, text, settings)
        found = recall("source", text, settings, read, size_bytes=MEMORY_FOR_A_BYTE_OF_CODE * len(text))
        (program, field_lists, learn_lists, deparser_checks), externs, counters = found
        units = {name: externs.meters[name].type for name in externs.rated_meters(settings)}
        if is_new or units or settings.digests or makes_copies(program, field_lists):
            _refuse_reserved_names(program, counters if is_new else ())
        program = rewrite_meters(rewrite_assertions(program, deparser_checks), units)
        if settings.digests:
            program = rewrite_digests(program, learn_lists, sorted(settings.digests))
        program = rewrite_replication(program, field_lists, without)
        return counting_own_bytes(program) if envelope_bytes(program) else program


def load_segment(document: Document) -> Program:
    """Read what the compiler wrote, just as it is.

    Its tables must stay the tables that it was placed with.
    """
    with ErrorContext("program"):
        raw = decode(document, schema.ProgramJson)
        program, field_lists, *_ = _read(raw, Settings(), ProgramExterns())
    if field_lists:
        raise UnsupportedError("a segment cannot clone, resubmit or recirculate by itself")
    firsts = {
        each.name: each.first_cell for each in (*raw.register_arrays, *raw.counter_arrays, *raw.meter_arrays)
    }
    return replace(
        program, arrays={n: replace(each, first_cell=firsts[n]) for n, each in program.arrays.items()}
    )


def _read_source(text: bytes, settings: Settings) -> tuple[_Read, ProgramExterns, list[schema.ArrayJson]]:
    """Also return the program's externs, and its counters as they are declared."""
    raw = decode(text, schema.ProgramJson)
    name_direct_counters(raw.counter_arrays)
    externs = ProgramExterns.of(raw)
    externs.check(settings)
    return _read(raw, settings, externs), externs, raw.counter_arrays


def _read(raw: schema.ProgramJson, settings: Settings, externs: ProgramExterns) -> _Read:
    _refuse_unsupported(raw)
    headers = _headers(raw)
    scope = Scope(headers, _stacks(raw, headers), _arrays(raw))
    scope.raw_field_lists = {each.id: each for each in raw.field_lists}
    scope.crcs = {name: externs.crc_for(entry) for name, entry in settings.crcs.items()}
    for calculation in by_name(raw.calculations, "calculation").values():
        with ErrorContext("calculation", calculation.name):
            scope.calculations[calculation.name] = scope.calculation(calculation, calculation.name)
    learn_lists = _learn_lists(raw, scope, settings)
    parser = find(by_name(raw.parsers, "parser"), "parser", "parser")
    deparser = find(by_name(raw.deparsers, "deparser"), "deparser", "deparser")
    pipelines, reader = by_name(raw.pipelines, "pipeline"), PipelineReader(raw, scope)
    program = Program(
        headers=headers,
        parser=read_parser(parser, scope, settings.value_sets),
        ingress=reader.read(find(pipelines, "ingress", "pipeline")),
        egress=reader.read(find(pipelines, "egress", "pipeline")),
        deparser=_deparser(deparser, headers),
        stacks=scope.stacks,
        arrays=scope.arrays,
        checksums=tuple(_checksum(checksum, scope) for checksum in raw.checksums),
        errors=_errors(raw),
        aliases={name: writable(scope.field(target), scope) for name, target in raw.field_aliases},
    )
    by_name(program.nodes(), "table or conditional")
    _check_standard_metadata(program, scope)
    deparser_checks = _deparser_checks(deparser, scope, program)
    scope.spend(0)
    return program, list(scope.field_lists), learn_lists, deparser_checks


def _learn_lists(raw: schema.ProgramJson, scope: Scope, settings: Settings) -> list[LearnList]:
    """Tell the scope what each call of `digest` becomes.

    A call that the compiler wrote is a `Learn` already.
    """
    lists = []
    written = [each for each in raw.learn_lists if each.name.startswith(DIGEST_PREFIX)]
    if len(written) > MAX_DIGESTS:
        raise UnsupportedError(f"a program may send {MAX_DIGESTS} kinds of digest")
    for each in written:
        scope.digest_calls[each.id] = (Learn(each.name, scope.learned_fields(each)),)
    unnamed = ProgramExterns.of(raw).unnamed_digests if settings.digests else {}
    for number, each in enumerate(raw.learn_lists if settings.digests else (), 1):
        scope.digest_calls[each.id] = (ask_for_digest(number),)
        names = {each.name, unnamed.get(each.id, each.name)} & settings.digests
        lists.append(LearnList(names, scope.learned_fields(each) if names else ()))
    return lists


def _refuse_reserved_names(program: Program, counters: Iterable[schema.ArrayJson]) -> None:
    for name in (
        *(counter.name for counter in counters),
        *program.headers,
        *program.arrays,
        *program.parser.states,
        *(n.name for n in program.nodes()),
    ):
        if is_added(name):
            raise UnsupportedError(f"names that begin with {ADDED_PREFIX!r} are reserved, as {name!r} does")


def _refuse_unsupported(raw: schema.ProgramJson) -> None:
    if raw.header_unions:
        raise UnsupportedError(f"the header union {raw.header_unions[0].name!r} is not supported")
    if raw.extern_instances:
        extern = raw.extern_instances[0]
        raise UnsupportedError(f"the extern {extern.name!r} of type {extern.type!r} is not supported")


def _check_standard_metadata(program: Program, scope: Scope) -> None:
    taken = [INGRESS_PORT, EGRESS_SPEC, EGRESS_PORT, PACKET_LENGTH, INSTANCE_TYPE]
    for field in taken:
        writable(scope.field(field), scope)
    if not program.headers[STANDARD_METADATA].metadata:
        raise InputError(f"{STANDARD_METADATA} must be metadata")
    for name in INTRINSICS:
        if (intrinsic := program.intrinsic(name)) is not None:
            if intrinsic in taken or not program.headers[intrinsic.header].metadata:
                raise UnsupportedError(f"{name} is {intrinsic}, and must be a metadata field of its own")
            taken.append(intrinsic)


def _headers(raw: schema.ProgramJson) -> dict[str, Header]:
    layouts = {name: _layout(kind) for name, kind in by_name(raw.header_types, "header type").items()}
    headers, field_count, bits = {}, 0, 0
    for name, declared in by_name(raw.headers, "header").items():
        with ErrorContext("header", name):
            header = Header(name, find(layouts, declared.header_type, "header type"), declared.metadata)
            if header.fixed_bits % 8 and not header.metadata:
                raise InputError(f"its {header.fixed_bits} bits are not whole bytes")
        headers[name] = header
        field_count, bits = field_count + 1 + len(header.fields), bits + _most_bits(header)
        if field_count > MAX_FIELDS or bits > MAX_HEADER_BITS:
            raise InputError(f"the headers have more than {MAX_FIELDS} fields or {MAX_HEADER_BITS} bits")
    return headers


def _most_bits(header: Header) -> int:
    return sum(kind.bits for kind in header.fields.values())


def _layout(raw: schema.HeaderType) -> dict[str, FieldType]:
    with ErrorContext("header type", raw.name):
        declared = by_name(raw.fields, "field")
        fixed = [field.bits for field in raw.fields if isinstance(field.bits, int)]
        room = 8 * raw.max_length - sum(fixed) if raw.max_length else MAX_FIELD_BITS
        if VALID in declared:
            raise InputError(f"{VALID} cannot be declared")
        if any(field.signed and (field.bits == "*" or field.bits < 2) for field in raw.fields):
            raise InputError("a signed field needs a fixed width of at least two bits")
        if len(fixed) < len(declared):
            if raw.length_exp:
                raise UnsupportedError("length_exp is not supported: compile the program with p4c")
            if len(fixed) < len(declared) - 1 or not 0 <= room <= MAX_FIELD_BITS:
                raise InputError(f"a header can have one varbit, of 0 to {MAX_FIELD_BITS} bits")
    return {
        name: FieldType(room, varbit=True)
        if f.bits == "*"
        else FieldType(f.bits, bool(f.signed), bool(f.saturating))
        for name, f in declared.items()
    }


def _stacks(raw: schema.ProgramJson, headers: Mapping[str, Header]) -> dict[str, tuple[str, ...]]:
    unclaimed = {header.id: headers[header.name] for header in raw.headers if not header.metadata}
    stacks = {}
    for name, stack in by_name(raw.header_stacks, "header stack").items():
        with ErrorContext("header stack", name):
            elements = []
            for header_id in stack.header_ids:
                elements.append(find(unclaimed, header_id, "header outside a stack with id"))
                del unclaimed[header_id]
            if len({tuple(element.fields.items()) for element in elements}) > 1:
                raise InputError("its elements are of different types")
        stacks[name] = tuple(element.name for element in elements)
    return stacks


def _arrays(raw: schema.ProgramJson) -> dict[str, Array]:
    arrays = [Array(a.name, "register", a.size, a.bitwidth) for a in raw.register_arrays]
    arrays += [Array(a.name, "counter", a.size) for a in raw.counter_arrays if not a.is_direct]
    arrays += [Array(a.name, "meter", a.size) for a in raw.meter_arrays if not a.is_direct]
    return by_name(arrays, "array")


def _errors(raw: schema.ProgramJson) -> dict[str, int]:
    errors = dict(raw.errors)
    if len(set(errors.values())) != len(raw.errors):
        raise InputError("two errors have the same name or code")
    return errors


def _deparser(raw: schema.Deparser, headers: Mapping[str, Header]) -> tuple[str, ...]:
    with ErrorContext("deparser"):
        size = 0
        for name in raw.order:
            header = find(headers, name, "header")
            if header.metadata:
                raise UnsupportedError(f"emitting the metadata {name!r} is not supported")
            if (size := size + _most_bits(header) + len(header.fields)) > MAX_HEADER_BITS:
                raise InputError(f"it emits more than {MAX_HEADER_BITS} bits")
    return tuple(raw.order)


def _deparser_checks(raw: schema.Deparser, scope: Scope, program: Program) -> Body:
    """Return a deparser's assertions, with the variables that they need. They run at the end of egress."""
    checksums = {each.target for each in program.checksums if each.update}
    assignments: list[Assign] = []
    with ErrorContext("deparser"):
        for primitive in raw.primitives:
            for statement in read_primitive(primitive, scope):
                if not isinstance(statement, Assign) or not _is_local(statement.target, program):
                    raise UnsupportedError(f"{primitive.op!r:.120} is not supported here")
                assignments.append(statement)
    if all(each.target != ASSERTION_FAILED for each in assignments):
        return ()
    if any(fields_in(each.value) & checksums for each in assignments):
        raise UnsupportedError("deparser: an assertion about a checksum that it updates is not supported")
    return tuple(assignments)


def _is_local(field: Field, program: Program) -> bool:
    """p4c keeps local variables in the metadata `scalars`."""
    return field == ASSERTION_FAILED or (field.header == "scalars" and program.headers[field.header].metadata)


def _checksum(raw: schema.ChecksumJson, scope: Scope) -> Checksum:
    with ErrorContext("checksum", raw.name):
        target = writable(scope.field(raw.target), scope)
        condition = Const(1) if raw.if_cond is None else scope.expression(raw.if_cond)
        if raw.type == "generic":
            calculation = find(scope.calculations, raw.calculation, "calculation")
        else:
            fields = scope.headers[target.header].all_fields()[:-1]
            calculation = Calculation("csum16", tuple(Literal(0, 16) if f == target else f for f in fields))
            condition = op("and", valid(target.header), condition)
        scope.spend(len(calculation.inputs))
    return Checksum(target, calculation, condition, raw.verify, raw.update)
