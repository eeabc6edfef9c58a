"""Bits of the tenant's own headers that can hold values between segments.

Such a *slot* is safe to use only if no later segment can notice. Every segment parses the frame anew, so a
slot never steers the parser, unless its bits are known and put back first, or the parser is told its way. And
nothing may need the field as it arrived: no later table, nothing that the parser makes of it, and not the
packet that leaves.
"""

from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from tasuki import p4
from tasuki.split.carry.coding import Coding
from tasuki.split.dataflow import Dataflow, Term, TermUse, UseTracker
from tasuki.split.parsing import SWITCH_HEADERS, Choice
from tasuki.values.records import Record

_LEAST_GAIN = 4


class Slot(Record, frozen=True):
    """Some `bits` of a field that can hold values.

    If the parser has shown the bits to be `known`, the next segment restores them before it parses.
    """

    field: p4.Field
    bits: int
    known: int | None = None


@dataclass(frozen=True, slots=True)
class Matched:
    """What the parser has matched on its way to a header, such as an EtherType.

    `valid` is that header's validity.
    """

    valid: Term
    slots: tuple[Slot, ...]


class Frame:
    """The frame's fields as room. `overwritable` are the fields that are changed or removed in some packet.

    The fields in `choices` steer the parser, and so are room only on a cut that carries its choice.
    """

    def __init__(self, flow: Dataflow, *, in_place: bool) -> None:
        self._flow = flow
        rewritten = _rewritten_steering(flow) if in_place else {}
        self.overwritable = _overwritable_fields(flow, rewritten) if in_place else []
        self.choices = {field: rewritten[field] for field in self.overwritable if field in rewritten}
        self._is_overwritable = set(self.overwritable)

    def on_the_wire(self, field: p4.Field) -> p4.Field:
        """Return the field of the frame from which an overwritable field is parsed."""
        return p4.Field(self._flow.wire.homes[field.header], field.name)

    @cached_property
    def stable(self) -> frozenset[Term]:
        """The parsed values that every segment reads alike, whatever has been put in slots."""
        flow = self._flow
        validities = [flow.parsed[p4.valid(name)] for name in flow.program.headers]
        parsed = (term for term in (*validities, *flow.parsed.values()) if term.kind == "parsed")
        return frozenset(filter(self._is_stable, parsed))

    def _is_stable(self, parsed: Term) -> bool:
        flow, field = self._flow, parsed.source
        if field is None or field.header in SWITCH_HEADERS or field in flow.program.aliases.values():
            return False
        if field.name == p4.VALID:
            return not flow.program.headers[field.header].metadata
        is_edited = field.header in flow.wire.edited and not flow.program.headers[field.header].metadata
        return _is_plain(field, flow) and not is_edited and not any(self.occupied(TermUse(parsed)))

    def occupied(self, use: TermUse) -> Iterator[TermUse]:
        """The uses of overwritable fields that a use of a parsed value comes to."""
        field = use.term.source
        if use.term.kind != "parsed" or field is None:
            return
        if field in self._is_overwritable:
            yield use
        for source in self._flow.parser_facts.sources.get(field, ()):
            if source in self._is_overwritable:
                parsed = self._flow.parsed[source]
                yield TermUse(parsed, parsed.ones, use.care)

    def kept(self) -> list[TermUse]:
        """The fields that leave as the parser gave them, and that need an overwritable one for it."""
        return [use for use in self._flow.departure.kept.values() if any(self.occupied(use))]


def best_matched(flow: Dataflow, frame: Frame, values: Iterable[Coding]) -> Matched | None:
    """The header whose matched bits these values gain most from."""
    valid_bits = {flow.parsed[p4.valid(header)] for header in flow.parser_facts.contexts}
    wanted_bits = dict.fromkeys(valid_bits, 0)
    for value in values:
        for valid in valid_bits & value.when:
            wanted_bits[valid] += value.bits
    best, most_bits = None, 0
    for header, context in sorted(flow.parser_facts.contexts.items()):
        valid = flow.parsed[p4.valid(header)]
        widest = dict(sorted(context.matched, key=lambda m: (m[0], m[1].mask.bit_count(), m[1].mask)))
        usable = {f: m for f, m in widest.items() if m.mask and _is_plain(f, flow) and f not in frame.choices}
        slots = tuple(Slot(f, m.mask, m.value) for f, m in usable.items())
        bits = min(free_bits(slots), wanted_bits[valid])
        if bits > most_bits:
            best, most_bits = Matched(valid, slots), bits
    return best


def free_bits(slots: Iterable[Slot]) -> int:
    return sum(slot.bits.bit_count() for slot in slots)


def _rewritten_steering(flow: Dataflow) -> dict[p4.Field, Choice]:
    """The fields that steer the parser, and that a table gives a value much wider than the choice.

    A field that is assigned only constants and copies is left out, since it already costs only a few facts.
    """
    rewritten = {}
    for field, choice in flow.parser_facts.choices.items():
        if (leaving := flow.departure.fields.get(field)) and flow.wire.homes.get(
            field.header
        ) == field.header:
            results = (
                use for use in UseTracker([leaving], _is_fact).uses.values() if use.term.kind == "result"
            )
            if any(
                use.bits.bit_count() >= _LEAST_GAIN * choice.bits and not use.term.choices for use in results
            ):
                rewritten[field] = choice
    return rewritten


def _is_fact(term: Term) -> bool:
    return term.ones == 1


def _overwritable_fields(flow: Dataflow, replayed: Container[p4.Field]) -> list[p4.Field]:
    departure, facts, fields = flow.departure, flow.parser_facts, []
    for name, home in flow.wire.homes.items():
        for field in flow.program.headers[name].all_fields():
            always_leaves = field in departure.kept and name not in departure.valid
            steers = field in facts.steering and field not in replayed
            is_looked_at = steers or p4.Field(home, field.name) in facts.peeked
            if _is_plain(field, flow) and not is_looked_at and not always_leaves:
                fields.append(field)
    return fields


def _is_plain(field: p4.Field, flow: Dataflow) -> bool:
    kind = flow.program.type_of(field)
    odd = kind.varbit or kind.signed or kind.saturating or field.name == p4.VALID
    return not odd and field not in flow.parser_facts.peeked
