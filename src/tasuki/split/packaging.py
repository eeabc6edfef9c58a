"""Packages the programs of the compiler's split or the plain split as the segments that others use."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from tasuki import p4
from tasuki.fabric import needs_of
from tasuki.split.analysis import as_memo_input
from tasuki.split.carry import Abstraction, SegmentPart
from tasuki.split.emit import segment_program
from tasuki.split.parsing import PREFIX, frame_limit_bytes
from tasuki.split.plain import PlainSplitter
from tasuki.split.report import carried_values
from tasuki.split.result import RegisterShape, Split, SplitSegment, ValueOnCut
from tasuki.system.side_by_side import Mapper, one_by_one
from tasuki.values.memo import recall


class SplitWriter:
    """Writes the compiler's split, and each of its segments only once."""

    def __init__(
        self, abstraction: Abstraction, parts: Sequence[SegmentPart], mapper: Mapper = one_by_one
    ) -> None:
        self._abstraction, self._parts = abstraction, parts
        self._mapper = mapper
        self._written: dict[int, SplitSegment] = {}

    def draft(self, unchanged: Sequence[SplitSegment | None]) -> Split:
        """Emit only the segments that are not `unchanged`, without the report of what they carry."""
        changed = [k for k, earlier in enumerate(unchanged) if not earlier]
        self._written.update(zip(changed, self._mapper(self._segment, changed), strict=True))
        return self._split([earlier or self._segment(k) for k, earlier in enumerate(unchanged)])

    def whole(self) -> Split:
        segments = []
        for k, part in enumerate(self._parts):
            carried = carried_values(self._abstraction, self._parts[k + 1 :]) if part.outgoing else ()
            carried_bytes = part.outgoing.bytes if part.outgoing else 0
            segments.append(replace(self._segment(k), carried=tuple(carried), carried_bytes=carried_bytes))
        return self._split(segments)

    def _segment(self, k: int) -> SplitSegment:
        if k not in self._written:
            self._written[k] = segment_of(segment_program(self._abstraction.flow, self._parts[k]))
        return self._written[k]

    def _split(self, segments: Sequence[SplitSegment]) -> Split:
        flow, carried_bytes = self._abstraction.flow, max(part.incoming.bytes for part in self._parts)
        limit_bytes = frame_limit_bytes(flow.wire, flow.program) if len(segments) > 1 else None
        return Split(tuple(segments), carried_bytes, frame_limit_bytes=limit_bytes)


def plain_split(plain: PlainSplitter, places: Sequence[int]) -> Split:
    *earlier, last = plain.programs(places)
    segments = [
        segment_of(program, plain.carried_values(place), plain.cuts[place].bytes)
        for program, place in zip(earlier, places, strict=True)
    ]
    return _chain([*segments, segment_of(last)])


def segment_of(
    program: p4.Program, carried: Sequence[ValueOnCut] = (), carried_bytes: int = 0
) -> SplitSegment:
    names = tuple(node.name for node in program.nodes())
    write = partial(_written, program)
    segment = recall("segment", names, as_memo_input(program), write, size_bytes=_memory_bytes)
    return replace(segment, carried=tuple(carried), carried_bytes=carried_bytes)


def _memory_bytes(segment: SplitSegment) -> int:
    return p4.MEMORY_FOR_A_BYTE_OF_CODE * len(segment.program)


def _written(program: p4.Program) -> SplitSegment:
    used = {name for table in program.tables().values() for name in p4.arrays(table)}
    registers = (a for name, a in sorted(program.arrays.items()) if name in used and a.kind == "register")
    return SplitSegment(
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


def _chain(segments: Sequence[SplitSegment]) -> Split:
    return Split(tuple(segments), max(segment.carried_bytes for segment in segments))
