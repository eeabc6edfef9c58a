"""Bits of the tenant's own headers in which values can be parked between segments.

Parking is safe where no later segment can tell. Every segment parses the frame anew, so a slot is never a
field that the parser or a verified checksum reads, unless its bits are known and put back first. And the
packet must not leave with it as it is: the last segment overwrites the field, or takes its header off.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from tasuki import p4
from tasuki.split.carry.coding import Coding
from tasuki.split.dataflow import Dataflow, Term, all_bits
from tasuki.split.parsing import checksum_fields


@dataclass(frozen=True, slots=True)
class Slot:
    """These `bits` of the field are free in the packets of which `when` holds.

    Either nobody will read them again, or the parser has shown that they are `known`, and the next
    segment's parser puts that back. Where `ahead` holds and the packet came without the field's header,
    a copy of that header is sent ahead and has the bits.
    """

    field: p4.Field
    bits: int
    when: Term
    ahead: Term | None = None
    known: int | None = None

    def suits(self, value: Coding) -> bool:
        if self.when in value.when:
            return True
        return self.ahead is not None and (self.ahead.kind == "const" or self.ahead in value.when)


def overwritable_fields(flow: Dataflow, *, verifies: bool) -> list[p4.Field]:
    """Those that the packet will not leave with as they came, and that do not steer the parser."""
    read = set(flow.parser_facts.read)
    for checksum in flow.program.checksums if verifies else ():
        if checksum.verify:
            read |= checksum_fields(checksum, flow.program)
    in_place = [name for name in flow.wire.order if name in flow.program.headers]
    never_parsed = [
        name for name in flow.departure.valid if name not in flow.wire.extracted | flow.wire.edited
    ]
    kept = {field for field in flow.departure.kept if field.header in in_place}
    fields = (field for name in in_place + never_parsed for field in flow.program.headers[name].all_fields())
    return [field for field in fields if _is_plain(field, flow) and field not in read and field not in kept]


def dead_slots(
    flow: Dataflow, fields: Iterable[p4.Field], still_read: Mapping[p4.Field, int], ahead: Mapping[str, Term]
) -> list[Slot]:
    slots = (
        Slot(
            f,
            all_bits(flow.program.bits(f)) & ~still_read.get(f, 0),
            flow.parsed[p4.valid(f.header)],
            ahead.get(f.header),
        )
        for f in fields
    )
    return [slot for slot in slots if slot.bits and (slot.ahead or slot.when.source)]


def known_slots(flow: Dataflow, values: Iterable[Coding]) -> list[Slot]:
    """What the parser matched on its way to one header: that for which these values gain most."""
    values = list(values)
    best: list[Slot] = []
    most_bits = 0
    for header, context in sorted(flow.parser_facts.contexts.items()):
        when = flow.parsed[p4.valid(header)]
        matched = dict(sorted(context.matched, key=lambda m: (m[0], m[1].mask.bit_count(), m[1].mask)))
        slots = [
            Slot(f, m.mask, when, known=m.value) for f, m in matched.items() if m.mask and _is_plain(f, flow)
        ]
        bits = min(free_bits(slots), sum(value.bits for value in values if when in value.when))
        if bits > most_bits:
            best, most_bits = slots, bits
    return best


def free_bits(slots: Iterable[Slot]) -> int:
    return sum(slot.bits.bit_count() for slot in slots)


def _is_plain(field: p4.Field, flow: Dataflow) -> bool:
    kind = flow.program.type_of(field)
    odd = kind.varbit or kind.signed or kind.saturating or field.name == p4.VALID
    return not odd and field not in flow.parser_facts.peeked
