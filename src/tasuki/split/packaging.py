"""Turns either method's programs into the segments that the rest of the system handles."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from tasuki import p4
from tasuki.fabric import needs_of
from tasuki.memo import recall
from tasuki.split.carry import Abstraction, Part
from tasuki.split.emit import segment_program
from tasuki.split.parsing import PREFIX, frame_limit_bytes
from tasuki.split.plain import PlainSplitter
from tasuki.split.report import carried_values
from tasuki.split.result import CarriedValue, RegisterShape, Segment, Split


def compiled_split(abstraction: Abstraction, parts: Sequence[Part]) -> Split:
    segments = []
    for k, part in enumerate(parts):
        program = segment_program(abstraction.flow, part)
        if part.outgoing:
            segments.append(
                segment_of(program, carried_values(abstraction, parts[k + 1 :]), part.outgoing.bytes)
            )
        else:
            segments.append(segment_of(program))
    flow = abstraction.flow
    limit_bytes = frame_limit_bytes(flow.wire, flow.program) if len(parts) > 1 else None
    return replace(_chain(segments), frame_limit_bytes=limit_bytes)


def plain_split(plain: PlainSplitter, places: Sequence[int]) -> Split:
    *earlier, last = plain.programs(places)
    segments = [
        segment_of(program, plain.carried_values(place), plain.cuts[place].bytes)
        for program, place in zip(earlier, places, strict=True)
    ]
    return _chain([*segments, segment_of(last)])


def segment_of(program: p4.Program, carried: Sequence[CarriedValue] = (), carried_bytes: int = 0) -> Segment:
    names = tuple(node.name for node in program.nodes())
    # Equal mappings may differ in order, and that of a header's fields is its layout.
    inputs = program, {name: list(header.fields) for name, header in program.headers.items()}
    segment = recall("segment", names, inputs, partial(_written, program), size_bytes=_memory_bytes)
    return replace(segment, carried=tuple(carried), carried_bytes=carried_bytes)


def _memory_bytes(segment: Segment) -> int:
    return p4.MEMORY_FOR_A_BYTE_OF_CODE * len(segment.program)


def _written(program: p4.Program) -> Segment:
    used = {name for table in program.tables().values() for name in p4.arrays(table)}
    registers = (a for name, a in sorted(program.arrays.items()) if name in used and a.kind == "register")
    return Segment(
        p4.dump_program(program),
        needs_of(program),
        tuple(name for name, table in program.tables().items() if _has_entries(table)),
        tuple(RegisterShape(a.name, a.bits, a.size, p4.most_writes(program, a.name)) for a in registers),
        carried=(),
        carried_bytes=0,
    )


def _has_entries(table: p4.Table) -> bool:
    """Whether it is one of the source's tables, or holds its groups, sessions or rates."""
    return bool(table.keys) if p4.is_added(table.name) else not table.name.startswith(PREFIX)


def _chain(segments: Sequence[Segment]) -> Split:
    return Split(tuple(segments), max(segment.carried_bytes for segment in segments))
