"""What crosses one cut, and the room that it crosses in.

The sender concatenates the values that this packet needs, and writes the resulting bit string into the room
that this packet has: first the carried header, then the frame's free slots, and then bytes by which the
packet will have grown when it leaves. The receiver does the reverse, and takes 0 for a value that was not
sent. So any value can use any room, and the carried header need only be as long as the worst packet's excess.
"""

import dataclasses
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

from msgspec import structs

from tasuki import p4
from tasuki.p4.limits import MAX_FIELD_BITS
from tasuki.split.carry.coding import Coding
from tasuki.split.carry.conditions import ALWAYS, NEVER, Condition, Conditions
from tasuki.split.carry.points import Points
from tasuki.split.carry.slots import Matched, Slot, free_bits
from tasuki.split.carry.worst_case import Packet, most_excess
from tasuki.split.dataflow import (
    Dataflow,
    Facts,
    Growth,
    Term,
    TermUse,
    UseTracker,
    all_bits,
    in_order,
    validity_facts,
)
from tasuki.split.parsing import Choice
from tasuki.split.result import Pass

_WIDEST_DECIDER_BITS = 6
_FLAGS_PER_CASE = 2
_LEAST_DECIDED_BITS = 8


@dataclass(frozen=True, slots=True)
class ValueGroup:
    """Values that are sent where a condition holds."""

    when: Condition
    values: tuple[Coding, ...]


@dataclass(frozen=True, slots=True)
class FreeSlots:
    """Slots that are free where a condition holds."""

    when: Condition
    slots: tuple[Slot, ...]


@dataclass(frozen=True, slots=True)
class CutLayout:
    """The carried header has the `restored` fields, the parser's `choices`, flags, and the string's head.

    The string begins with the `deciding` groups. They always lie in the head, and their conditions test only
    what the parser finds, so the receiver can read them before it knows where the rest is.

    One flag says that the `matched` bits are in use, and one for each of the `overflow_headers`, of 1, 2, 4
    and more bytes, says that it follows. `excess_bits` is the head that the `worst_packet` needs.
    """

    restored: tuple[tuple[p4.Field, int], ...] = ()
    choices: tuple[Choice, ...] = ()
    deciding: tuple[ValueGroup, ...] = ()
    groups: tuple[ValueGroup, ...] = ()
    rooms: tuple[FreeSlots, ...] = ()
    matched: FreeSlots | None = None
    overflow_headers: int = 0
    excess_bits: int = 0
    worst_packet: Packet = dataclasses.field(default_factory=dict, compare=False)

    @property
    def values(self) -> list[Coding]:
        return [value for group in (*self.deciding, *self.groups) for value in group.values]

    @property
    def deciders(self) -> list[Coding]:
        return [value for group in self.deciding for value in group.values]

    @property
    def string_bits(self) -> int:
        return sum(value.bits for value in self.values)

    @property
    def fixed_bits(self) -> int:
        flags = bool(self.matched) + self.overflow_headers
        return sum(bits for _, bits in self.restored) + sum(choice.bits for choice in self.choices) + flags

    @property
    def bits(self) -> int:
        return self.fixed_bits + max(self.excess_bits, sum(value.bits for value in self.deciders))

    @property
    def bytes(self) -> int:
        return -(-self.bits // 8)

    @property
    def head_bits(self) -> int:
        return 8 * self.bytes - self.fixed_bits

    def without(self, terms: Collection[Term], growth: Sequence[Growth]) -> "CutLayout":
        """Return the layout as it would be if these values did not have to cross."""
        groups = (ValueGroup(g.when, tuple(v for v in g.values if v.term not in terms)) for g in self.groups)
        layout = replace(self, groups=tuple(groups))
        excess_bits, packet = most_excess(_weights(layout), growth if self.overflow_headers else ())
        return replace(layout, excess_bits=excess_bits, worst_packet=packet)

    def uses(self) -> list[TermUse]:
        """List the terms that the sender must compute."""
        return [TermUse(value.term, value.use.bits, care) for value in self.values for care in value.cases]


class LayoutPlanner:
    """Lays out one cut. `still_read` has the uses that later segments make of overwritable fields.

    The cut may carry any of `choices`. It carries a choice if that frees a field on which the parser
    branched.
    """

    def __init__(
        self,
        flow: Dataflow,
        points: Points,
        passes: Collection[Pass],
        still_read: UseTracker,
        choices: Collection[Choice],
    ) -> None:
        self._flow, self._passes, self._still_read, self._choices = flow, passes, still_read, choices
        self._frame, self._partial = points.frame, points.partial
        self._by_headers = Conditions.by_headers(self._frame.stable)

    def lay_out(
        self, values: Sequence[Coding], flags: Mapping[Term, Coding], matched: Matched | None
    ) -> CutLayout:
        """The shortest layout that is found, and of equals the simplest."""
        layout = finest = self._measured(self._arranged(values, [], self._by_headers, matched))
        if layout.bytes > 1 and "overlay" in self._passes:
            overlaid = self._overlaid(values, flags, matched)
            finest = self._measured(overlaid) if overlaid.deciding else layout
            layout = _shorter(layout, finest)
        if layout.matched and layout.bits % 8 == 1:
            layout = _shorter(self._measured(replace(layout, matched=None)), layout)
        if layout.excess_bits and "grow" in self._passes and self._flow.departure.growth:
            overflowing = self._with_overflow(finest)
            # Even where growth is not used, the search learns most from the packet that it does not help.
            layout = replace(layout, worst_packet=overflowing.worst_packet or layout.worst_packet)
            layout = _shorter(layout, overflowing)
        bare = replace(layout, rooms=(), matched=None, overflow_headers=0, excess_bits=layout.string_bits)
        # No field could hold a longer string, so such a cut is given a length that no budget allows.
        return bare if layout.string_bits > MAX_FIELD_BITS else _shorter(bare, layout)

    def _overlaid(
        self, values: Sequence[Coding], flags: Mapping[Term, Coding], matched: Matched | None
    ) -> CutLayout:
        """A layout that goes by the narrow values and flags on which enough bits depend to earn a place."""
        candidates = self._candidates(values, flags)
        conditions = self._by_headers.deciding_by(_headers_needed(candidates))
        decided_bits: Counter[Term] = Counter()
        for condition, bits in _weights(self._arranged(values, candidates, conditions, None)).items():
            decided_bits.update(dict.fromkeys(condition.subjects, abs(bits)))
        deciders = [value for value in candidates if decided_bits[value.term] >= _LEAST_DECIDED_BITS]
        return self._arranged(values, deciders, conditions.deciding_by(_headers_needed(deciders)), matched)

    def _candidates(self, values: Sequence[Coding], flags: Mapping[Term, Coding]) -> list[Coding]:
        """Find the values that could be deciders.

        Each is made valid in every packet that has its headers, since all such packets test it.
        """
        narrow = {each.term: each for each in values if _can_decide(each) and each.term not in self._partial}
        cases = [care | value.term.support for value in values for care in value.cases if value.bits > 2]
        cases += (care for parsed in self._still_read.uses for care in self._still_read.cases(parsed))
        forwarded = {self._flow.departure.forwarded}
        for facts in dict.fromkeys(cases):
            # The latest facts about headers are the most useful. Earlier facts are seldom worth a bit.
            known = facts & flags.keys()
            latest = in_order(known - forwarded)[-_FLAGS_PER_CASE:]
            for flag in (flags[fact] for fact in (*latest, *known & forwarded)):
                if not (flag.term.kind == "among" and flag.term.operands[0] in narrow):
                    narrow.setdefault(flag.term, flag)
        return [structs.replace(value, cases=(validity_facts(value.use.care),)) for value in narrow.values()]

    def _arranged(
        self,
        values: Sequence[Coding],
        deciders: Sequence[Coding],
        conditions: Conditions,
        matched: Matched | None,
    ) -> CutLayout:
        deciding, flow = {value.term for value in deciders}, self._flow
        layout = CutLayout(
            restored=tuple((field, flow.program.bits(field)) for field in flow.parser_facts.restored),
            deciding=_grouped(deciders, self._by_headers),
            groups=_grouped((value for value in values if value.term not in deciding), conditions),
        )
        if not layout.string_bits:
            return layout
        free = {when: slots for when, slots in self._free(conditions).items() if when is not NEVER}
        choices = (self._frame.choices.get(slot.field) for slots in free.values() for slot in slots)
        return replace(
            layout,
            choices=tuple(dict.fromkeys(filter(None, choices))),
            rooms=tuple(FreeSlots(when, _first(slots, layout.string_bits)) for when, slots in free.items()),
            matched=FreeSlots(conditions.may_hold(frozenset({matched.valid})), matched.slots)
            if matched
            else None,
        )

    def _free(self, conditions: Conditions) -> dict[Condition, list[Slot]]:
        """Find the free slots by condition.

        Bits that no segment reads are free wherever their header is present. Other bits are free in the
        packets for which no reader needs them.
        """
        flow = self._flow
        free: dict[Condition, list[Slot]] = defaultdict(list)
        for field in self._frame.overwritable:
            if field in self._frame.choices and self._frame.choices[field] not in self._choices:
                continue
            parsed = flow.parsed[field]
            present = conditions.may_hold(frozenset({flow.parsed[p4.valid(field.header)]}))
            read_bits = self._still_read.bits(parsed)
            if unread_bits := parsed.ones & ~read_bits:
                free[present].append(Slot(self._frame.on_the_wire(field), unread_bits))
            if read_bits:
                cases = [care - parsed.support for care in self._still_read.cases(parsed)]
                unwanted = conditions.negation(conditions.one_may_hold(cases))
                free[conditions.all_of([present, unwanted])].append(
                    Slot(self._frame.on_the_wire(field), read_bits)
                )
        return free

    def _measured(self, layout: CutLayout) -> CutLayout:
        excess_bits, packet = most_excess(_weights(layout))
        return replace(layout, excess_bits=excess_bits, worst_packet=packet)

    def _with_overflow(self, layout: CutLayout) -> CutLayout:
        """Move the bits that do not fit the head into overflow headers, in packets that grow by as much."""
        excess_bits, packet = most_excess(_weights(layout), self._flow.departure.growth, layout.excess_bits)
        overflow_bytes = -(-(layout.excess_bits - excess_bits) // 8)
        return replace(
            layout, overflow_headers=overflow_bytes.bit_length(), excess_bits=excess_bits, worst_packet=packet
        )


def _headers_needed(deciders: Iterable[Coding]) -> dict[Term, Facts]:
    return {value.term: value.cases[0] for value in deciders}


def _grouped(values: Iterable[Coding], conditions: Conditions) -> tuple[ValueGroup, ...]:
    """A value is sent where it may be needed, and may be other than 0."""
    groups: dict[Condition, list[Coding]] = {ALWAYS: []}
    for value in values:
        when = conditions.one_may_hold([care | value.term.support for care in value.cases])
        groups.setdefault(when, []).append(value)
    return tuple(ValueGroup(when, tuple(members)) for when, members in groups.items() if members)


def _shorter(preferred: CutLayout, other: CutLayout) -> CutLayout:
    return other if other.bytes < preferred.bytes else preferred


def _can_decide(value: Coding) -> bool:
    """Say whether a value can be a decider: it must be narrow, and cross whole."""
    is_whole = value.use.bits == value.term.ones and (value.codes or value.sent == all_bits(value.bits))
    return bool(is_whole) and 0 < value.bits <= _WIDEST_DECIDER_BITS


def _weights(layout: CutLayout) -> dict[Condition, int]:
    """The bits that each condition adds to a packet's excess."""
    weights: Counter[Condition] = Counter()
    for group in (*layout.deciding, *layout.groups):
        weights[group.when] += sum(value.bits for value in group.values)
    for room in (*layout.rooms, *filter(None, [layout.matched])):
        weights[room.when] -= free_bits(room.slots)
    return {condition: bits for condition, bits in weights.items() if bits and condition is not NEVER}


def _first(slots: Sequence[Slot], bits: int) -> tuple[Slot, ...]:
    """Take just enough of the slots to hold `bits` bits. More slots would only cost each packet time."""
    taken = []
    for slot in slots:
        if bits > 0:
            taken.append(slot)
            bits -= slot.bits.bit_count()
    return tuple(taken)
