"""Makes counters count a packet's own bytes, without the bytes that were added to it on the way.

A switch counts the frame on the link, which may have an envelope or carried values in front, and headers that
earlier segments have added. A program that has `COUNTED_BYTES` counts what that field holds instead.
"""

from dataclasses import replace

from tasuki.errors import UnsupportedError
from tasuki.p4.access import counts_packets
from tasuki.p4.expressions import Field, op
from tasuki.p4.program import (
    ADDED_PREFIX,
    COUNTED_BYTES,
    INCOMING_ENVELOPE,
    PACKET_LENGTH,
    Extract,
    FieldType,
    Header,
    Parser,
    ParserState,
    ParserStep,
    Program,
)
from tasuki.p4.statements import Assign

_ARRIVAL = f"{ADDED_PREFIX}arrival"
_BYTES = Field(_ARRIVAL, "bytes")
_BITS_OF_A_FRAMES_LENGTH = 16


def counting_own_bytes(program: Program) -> Program:
    """Have the parser note a packet's length, less any envelope. Do nothing if no counter would use it."""
    if program.intrinsic(COUNTED_BYTES) or not any(map(counts_packets, program.nodes())):
        return program
    if _ARRIVAL in program.headers or _ARRIVAL in program.parser.states:
        raise UnsupportedError(f"the name {_ARRIVAL!r} is reserved")
    states = {_ARRIVAL: ParserState(_ARRIVAL, (Assign(_BYTES, PACKET_LENGTH),), default=program.parser.start)}
    for name, state in program.parser.states.items():
        steps: list[ParserStep] = []
        for step in state.steps:
            steps.append(step)
            if isinstance(step, Extract) and step.header.startswith(INCOMING_ENVELOPE):
                steps.append(Assign(_BYTES, op("-", _BYTES, program.headers[step.header].fixed_bits // 8)))
        states[name] = replace(state, steps=tuple(steps))
    header = Header(_ARRIVAL, {_BYTES.name: FieldType(_BITS_OF_A_FRAMES_LENGTH)}, metadata=True)
    return replace(
        program,
        headers={**program.headers, _ARRIVAL: header},
        parser=Parser(_ARRIVAL, states),
        aliases={**program.aliases, COUNTED_BYTES: _BYTES},
    )
