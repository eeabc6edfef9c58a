"""Predicts cheaply whether a part of a split will be emitted exactly as a segment of the last version.

Equal outlines do not prove equal segments. So outlines are used only for drafts, and every segment is still
written.
"""

from collections.abc import Mapping, Sequence

import msgspec
import xxhash

from tasuki.split.carry import CutLayout, SegmentPart, gates_of
from tasuki.split.dataflow import Dataflow, Term, in_order, needed_operands
from tasuki.split.naming import unnumbered

_EMITTER_REVISION = 1
"""Raise this when the same part comes to be written otherwise, or the next edit's draft will be wrong."""


def outlines_of(flow: Dataflow, parts: Sequence[SegmentPart], tables: Mapping[str, int]) -> list[int]:
    """Hash most of what each part's segment depends on. `tables` has a fingerprint of each table's code."""
    program = flow.program
    framed = [header for header in flow.wire.headers.values() if not header.metadata]
    common = xxhash.xxh3_64_intdigest(
        msgspec.json.encode((framed, flow.wire.parser, program.deparser, program.checksums, program.errors)),
        _EMITTER_REVISION,
    )
    return [
        xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(_outline(flow, part, tables)), common)
        for part in parts
    ]


class _Numbers(dict[Term, int]):
    """Numbers a part's terms in their order. A constant goes by its value."""

    def __missing__(self, term: Term) -> int:
        self[term] = hash((term.value,))
        return self[term]


def _outline(flow: Dataflow, part: SegmentPart, tables: Mapping[str, int]) -> list[object]:
    """Hash a part's structure.

    Python's `hash` is the same in every process for numbers, but not for text.
    """
    terms, uses = in_order(part.uses), part.uses
    number_of = _Numbers(zip(terms, range(len(terms)), strict=True)).__getitem__
    outline: list[object] = [
        [term.kind for term in terms],
        [unnumbered(term.label) for term in terms if term.label],
        [term.site for term in terms if term.kind == "result"],
        [hash((t.ones, t.values, uses[t].bits, *map(number_of, needed_operands(uses[t])))) for t in terms],
    ]
    for unit in part.units:
        arrays = [flow.program.arrays[name] for name in unit.arrays]
        inputs = [*map(number_of, (unit.guard, *unit.keys, *unit.results))]
        inputs += [number_of(operand) for step in unit.steps for operand in step.operands]
        outline.append((tables[unit.table.name], unit.table.direct_counter, arrays, inputs))
    for layout in filter(None, (part.incoming, part.outgoing)):
        outline += [(number_of(value.term), hash((value.sent, value.codes))) for value in layout.values]
        outline.append(_outline_of_layout(layout))
    if not part.outgoing:
        departure = flow.departure
        outline.append(([*departure.valid, *departure.fields], [number_of(u.term) for u in departure.uses()]))
    return outline


def _outline_of_layout(layout: CutLayout) -> object:
    groups, rooms = (*layout.deciding, *layout.groups), [*filter(None, (*layout.rooms, layout.matched))]
    gates = gates_of([group.when for group in groups] + [room.when for room in rooms])
    place = {gate: number for number, gate in enumerate(gates)}
    return (
        [(g.kind, g.subject and unnumbered(g.subject.label), [*map(place.get, g.operands)]) for g in gates],
        [(place[group.when], len(group.values)) for group in groups],
        [(place[room.when], [(slot.field, hash(slot.bits)) for slot in room.slots]) for room in rooms],
        layout.fixed_bits,
        layout.bytes,
    )
