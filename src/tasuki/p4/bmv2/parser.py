"""Reads the parser."""

from collections.abc import Iterator, Mapping, Sequence

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.operands import Scope, lookahead, unwrap
from tasuki.p4.bmv2.primitives import assign, parameters_of, read_primitive
from tasuki.p4.bmv2.schema import Operand
from tasuki.p4.entries import Masked
from tasuki.p4.expressions import Const, Field, LastField, Lookahead
from tasuki.p4.faults import ErrorContext, by_name, find, hexadecimal, read_number, shown
from tasuki.p4.limits import words
from tasuki.p4.program import (
    Advance,
    Case,
    Extract,
    ExtractNext,
    Parser,
    ParserState,
    ParserStep,
    SelectKey,
    Verify,
)
from tasuki.p4.settings import Member
from tasuki.p4.statements import Exit, If, Truncate


def read_parser(raw: schema.ParserJson, scope: Scope, value_sets: Mapping[str, list[Member]]) -> Parser:
    declared = by_name(raw.parse_states, "parser state")
    find(declared, raw.init_state, "parser state")
    states = {}
    scope.in_parser = True
    for state in declared.values():
        with ErrorContext("parser state", state.name):
            for transition in state.transitions:
                if transition.next_state is not None:
                    find(declared, transition.next_state, "parser state")
            states[state.name] = _state(state, scope, value_sets)
    scope.in_parser = False
    return Parser(raw.init_state, states)


def _state(raw: schema.StateJson, scope: Scope, value_sets: Mapping[str, list[Member]]) -> ParserState:
    steps = tuple(step for operation in raw.parser_ops for step in _steps(operation, scope))
    if any(isinstance(step, If | Exit | Truncate) for step in steps):
        raise UnsupportedError(
            "exit, truncate and writing a stack by a variable index are not supported here"
        )
    keys = tuple(read_key(key, scope) for key in raw.transition_key)
    widths = [key_bits(key, scope) for key in keys]
    scope.spend(sum(map(words, widths)) * len(raw.transitions))
    cases, default = [], None
    for transition in raw.transitions:
        if transition.type == "parse_vset":
            members = value_sets.get(transition.value or "", [])
            scope.spend(sum(map(words, widths)) * len(members))
            with ErrorContext("value set", transition.value):
                cases += [_case_of_member(member, transition, widths) for member in members]
        elif transition.type == "default" or transition.value == "default":
            default = transition.next_state
        elif keys and (match := _match(transition, widths)):
            cases.append(Case(match, transition.next_state))
    return ParserState(raw.name, steps, keys, tuple(cases), default)


def _steps(raw: Operand, scope: Scope) -> Iterator[ParserStep]:
    match raw.op:
        case "extract" | "extract_VL":
            yield _extract(raw, scope)
        case "set":
            target, source = map(unwrap, parameters_of(raw, 2))
            value = lookahead(source) if source.type == "lookahead" else scope.expression(source)
            yield from assign(target, value, scope)
        case "verify":
            condition, error = parameters_of(raw, 2)
            yield Verify(
                scope.expression(condition),
                Const(error) if isinstance(error, int) else scope.expression(error),
            )
        case "advance":
            yield Advance(scope.expression(parameters_of(raw, 1)[0]))
        case "shift" if isinstance(count := parameters_of(raw, 1)[0], int):
            yield Advance(Const(8 * count))
        case "primitive":
            yield from read_primitive(unwrap(parameters_of(raw, 1)[0]), scope)
        case _:
            raise UnsupportedError(f"the parser operation {shown(raw.op)} is not supported")


def _extract(raw: Operand, scope: Scope) -> Extract | ExtractNext:
    target, *length = map(unwrap, parameters_of(raw, 1 if raw.op == "extract" else 2))
    if target.type not in ("regular", "stack"):
        raise UnsupportedError(f"extracting into {shown(target.type)} is not supported")
    name = target.value if target.type == "regular" else find(scope.stacks, target.value, "header stack")[0]
    header = find(scope.headers, name, "header")
    if header.metadata:
        raise UnsupportedError(f"extracting into the metadata {header.name!r} is not supported")
    if any(kind.varbit for kind in header.fields.values()) != bool(length):
        raise InputError(f"{header.name!r} needs {'extract' if length else 'extract_VL'}")
    bits = scope.expression(length[0]) if length else None
    return Extract(header.name, bits) if target.type == "regular" else ExtractNext(str(target.value), bits)


def read_key(raw: Operand, scope: Scope) -> SelectKey:
    key = lookahead(raw) if raw.type == "lookahead" else scope.expression(raw)
    if not isinstance(key, Field | LastField | Lookahead):
        raise InputError("a select key must be a field or a lookahead")
    return key


def key_bits(key: SelectKey, scope: Scope) -> int:
    if isinstance(key, Lookahead):
        return key.bits
    kind = scope.type_of(key if isinstance(key, Field) else Field(scope.stacks[key.stack][0], key.name))
    if kind.varbit:
        raise UnsupportedError("selecting on a varbit is not supported")
    return kind.bits


def _case_of_member(member: Member, transition: schema.Transition, widths: Sequence[int]) -> Case:
    """Return the case that a member of a value set stands for. The transition's mask applies to it too."""
    values = member if isinstance(member, list) else [member]
    if len(values) != len(widths):
        raise InputError(f"a member needs {len(widths)} values, and one has {len(values)}")
    mask = -1 if transition.mask is None else hexadecimal(transition.mask)
    match = []
    for value, bits in reversed(list(zip(values, widths, strict=True))):
        own_mask = mask & (1 << bits) - 1
        match.append(Masked(read_number(value, bits) & own_mask, own_mask))
        mask >>= -(-bits // 8) * 8
    return Case(tuple(reversed(match)), transition.next_state)


def _match(raw: schema.Transition, widths: Sequence[int]) -> tuple[Masked, ...] | None:
    """Read a case's match, in which each key takes whole bytes.

    Return None if it needs a bit in the padding.
    """
    mask = -1 if raw.mask is None else hexadecimal(raw.mask)
    value = hexadecimal(raw.value) & mask
    match = []
    for bits in reversed(widths):
        ones, padded_bits = (1 << bits) - 1, -(-bits // 8) * 8
        if value % (1 << padded_bits) > ones:
            return None
        match.append(Masked(value & ones, mask & ones))
        value, mask = value >> padded_bits, mask >> padded_bits
    if value:
        raise InputError(f"the case {shown(raw.value)} is wider than the select's keys")
    return tuple(reversed(match))
