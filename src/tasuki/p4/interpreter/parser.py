"""Runs the parser over a packet."""

from tasuki.p4.expressions import Expression, Field, LastField, valid
from tasuki.p4.interpreter.packet import ParsedPacket, ParserError
from tasuki.p4.limits import MAX_PARSER_STEPS
from tasuki.p4.program import Advance, Extract, ExtractNext, ParserState, ParserStep, SelectKey, Verify


def parse(packet: ParsedPacket) -> int:
    """Returns parser_error's code. What was extracted before an error stays extracted."""
    parser = packet.program.parser
    name: str | None = parser.start
    steps = -parser.free_steps
    try:
        while name is not None:
            state = parser.states[name]
            packet.states.append(name)
            if (steps := steps + state.counted_steps) > MAX_PARSER_STEPS:
                raise packet.parser_error("ParserTimeout")
            for step in state.steps:
                run_step(packet, step)
            name = next_state(packet, state)
    except ParserError as error:
        return error.code
    return packet.program.error_code("NoError")


def next_state(packet: ParsedPacket, state: ParserState) -> str | None:
    keys = [_key(packet, key) for key in state.keys]
    for case in state.cases:
        if all(match.matches(key) for match, key in zip(case.match, keys, strict=True)):
            return case.next
    return state.default


def run_step(packet: ParsedPacket, step: ParserStep) -> None:
    match step:
        case Extract(header, varbit_bits):
            _extract(packet, header, varbit_bits)
        case ExtractNext(stack, varbit_bits):
            elements, index = packet.program.stacks[stack], packet.next_index[stack]
            if index == len(elements):
                raise packet.parser_error("StackOutOfBounds")
            _extract(packet, elements[index], varbit_bits)
            packet.next_index[stack] += 1
        case Advance(bits):
            packet.parsed_bytes += _available(packet, packet.evaluate(bits), 0) // 8
        case Verify(condition, error):
            if not packet.evaluate(condition):
                raise ParserError(packet.evaluate(error))
        case _:
            packet.run([step])


def _key(packet: ParsedPacket, key: SelectKey) -> int:
    if isinstance(key, Field | LastField):
        return packet.unsigned(key if isinstance(key, Field) else packet.last(key))
    return packet.evaluate(key)


def _available(packet: ParsedPacket, computed_bits: int, fixed_bits: int) -> int:
    """`computed_bits`, once it is known to be whole bytes that the packet has besides `fixed_bits`."""
    if computed_bits % 8:
        raise packet.parser_error("ParserInvalidArgument")
    if computed_bits < 0 or computed_bits + fixed_bits > 8 * (len(packet.frame) - packet.parsed_bytes):
        raise packet.parser_error("PacketTooShort")
    return computed_bits


def _extract(packet: ParsedPacket, name: str, length: Expression | None) -> None:
    header = packet.program.headers[name]
    varbit_bits = _available(packet, 0 if length is None else packet.evaluate(length), header.fixed_bits)
    if any(kind.varbit and varbit_bits > kind.bits for kind in header.fields.values()):
        raise packet.parser_error("HeaderTooShort")
    offset_bits = 0
    for field_name, kind in header.fields.items():
        field, bits = Field(name, field_name), varbit_bits if kind.varbit else kind.bits
        value = packet.peek(offset_bits, bits)
        packet.values[field] = value - (1 << bits) if kind.signed and value >> bits - 1 else value
        if kind.varbit:
            packet.varbit_bits[field] = bits
        offset_bits += bits
    packet.values[valid(name)] = 1
    packet.parsed_bytes += offset_bits // 8
