"""What a cut costs the search: for each class of packet, the bits that are live less the room that there is.

A field that can be overwritten is room, and its parsed value takes that room up until its last reader has
run. A rewritten field's new value then takes the same room, so an edit of a header costs nothing.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cache

from tasuki import p4
from tasuki.fabric.cost import members
from tasuki.split import search
from tasuki.split.carry.classes import classify
from tasuki.split.carry.coding import Coding
from tasuki.split.carry.conditions import Condition, Conditions, subjects_of
from tasuki.split.carry.layout import can_decide
from tasuki.split.carry.points import Points
from tasuki.split.carry.slots import best_matched, free_bits
from tasuki.split.dataflow import NO_FACTS, Dataflow, Demand, Facts, Term, Use
from tasuki.split.result import Pass

_Readers = tuple[int, ...]


class Pricing:
    """`reads[i]` has what node `i` wants of points and parsed values. The last reader is the output."""

    def __init__(
        self,
        flow: Dataflow,
        passes: Collection[Pass],
        points: Points,
        writer: Mapping[Term, int],
        reads: Sequence[Mapping[Term, Use]],
    ) -> None:
        self._flow, self._passes, self._points, self._writer = flow, passes, points, writer
        self._output = len(reads) - 1
        self._wanted: dict[Term, dict[int, Use]] = defaultdict(dict)
        for reader, uses in enumerate(reads):
            occupied = Demand(field for use in uses.values() for field in points.frame.occupied(use)).uses
            for term, use in {**uses, **occupied}.items():
                if term in points.codings or term in occupied:
                    self._wanted[term][reader] = use

        # Terms that are made of other deciders are left out, or the classes would not see how they are tied.
        deciders = [
            point
            for point, coding in points.codings.items()
            if "overlay" in passes and can_decide(coding) and point.kind not in ("?", "and", "or", "not")
        ]
        self._conditions = Conditions(points.frame.is_stable, dict.fromkeys(deciders, NO_FACTS))
        self._may_hold = cache(self._conditions.may_hold)
        self._matched = best_matched(flow, points.codings.values()) if "park" in passes else None
        self._resizes = list(self._headers_added_and_removed()) if "grow" in passes else []
        self._classes = classify(self._weights(), search.MAX_CLASSES - 1)

    def values_and_overheads(self) -> tuple[list[search.Value], list[int]]:
        """The last class is of packets that need no value, and still have the header's fixed part."""
        values = [value for coding in self._points.codings.values() for value in self._point_values(coding)]
        values += self._occupying_values()
        fixed_bits = sum(map(self._flow.program.bits, self._flow.parser_facts.restored)) + bool(self._matched)
        overheads = [fixed_bits - room_bits for room_bits in self._room_bits()]
        return values, [*overheads, fixed_bits]

    def _present(self, header: str) -> Condition:
        return self._may_hold(frozenset({self._flow.parsed[p4.valid(header)]}))

    def _needed(self, use: Use) -> Condition:
        """A link cannot go by what tables decide after the value has been made."""
        last_unit = use.term.origins.bit_length()
        decided = frozenset(fact for fact in use.care if fact.origins.bit_length() <= last_unit)
        return self._may_hold(decided | use.term.support)

    def _still_wanted(self, use: Use) -> Condition:
        """Of a field's parsed value, in a packet that has the field."""
        return self._may_hold(use.care - use.term.support)

    def _headers_added_and_removed(self) -> Iterator[tuple[Condition, int]]:
        """Each with its size in bits: where it is sure to be added, and negative where it may be removed."""
        flow, conditions = self._flow, self._conditions
        for name, leaves_with in flow.departure.valid.items() if flow.departure.growth else ():
            came_with, bits = flow.parsed[p4.valid(name)], flow.program.headers[name].fixed_bits
            came, goes = (
                self._may_hold(_fact(came_with)),
                self._may_hold(_fact(flow.terms.negate(leaves_with))),
            )
            yield conditions.negation(conditions.any_of([came, goes])), bits
            yield conditions.all_of([came, goes]), -bits

    def _weights(self) -> dict[Condition, int]:
        weights: Counter[Condition] = Counter()
        for coding in self._points.codings.values():
            weights[self._needed(coding.use)] += coding.bits
        # Room gets a condition of its own, the opposite one, so that it does not cancel the values in it.
        for field in self._points.frame.overwritable:
            bits, parsed = self._flow.program.bits(field), self._flow.parsed[field]
            present, kept = self._present(field.header), self._wanted[parsed].get(self._output)
            free = [present, self._conditions.negation(self._still_wanted(kept))] if kept else [present]
            weights[self._conditions.negation(self._conditions.all_of(free))] += bits
        if self._matched:
            absent = self._conditions.negation(self._may_hold(_fact(self._matched.valid)))
            weights[absent] += free_bits(self._matched.slots)
        for condition, bits in self._resizes:
            weights[self._conditions.negation(condition) if bits > 0 else condition] += abs(bits)
        return weights

    def _room_bits(self) -> list[int]:
        classes = self._classes
        room, growth = [0] * len(classes), [0] * len(classes)
        for field in self._points.frame.overwritable:
            for number in members(classes.truth(self._present(field.header)).holds):
                room[number] += self._flow.program.bits(field)
        if self._matched:
            for number in members(classes.truth(self._may_hold(_fact(self._matched.valid))).holds):
                room[number] += free_bits(self._matched.slots)
        for condition, bits in self._resizes:
            for number in members(
                classes.truth(condition).holds if bits > 0 else classes.may_hold(condition)
            ):
                growth[number] += bits
        return [in_frame + max(0, grown) for in_frame, grown in zip(room, growth, strict=True)]

    def _point_values(self, coding: Coding) -> Iterator[search.Value]:
        point, wanted = coding.term, self._wanted[coding.term]
        counted_in = self._classes.every & ~self._at_home(coding)
        classes = {r: counted_in & self._classes.may_hold(self._needed(use)) for r, use in wanted.items()}
        if coding.codes or "narrow" not in self._passes:
            slices = {tuple(wanted): max(1, coding.bits)}
        else:
            by_bits = _partition({reader: use.bits for reader, use in wanted.items()})
            slices = {readers: bits.bit_count() for readers, bits in by_bits.items()}
        writers = (self._writer[point],) if point in self._writer else ()
        for readers, bits in slices.items():
            by_class = _partition({reader: classes[reader] for reader in readers})
            # A reader that wants it in no class still has to follow a writer that is repeated.
            if unpriced := tuple(reader for reader in readers if not classes[reader]):
                by_class[unpriced] = 0
            for some, in_classes in by_class.items():
                yield search.Value(point.description, bits, writers, some, in_classes)

    def _at_home(self, coding: Coding) -> int:
        """Where a class does not know of a field's header, the field's new value is taken to be in it."""
        field = self._points.frame.named(coding.term.label)
        if field is None or self._flow.parsed[p4.valid(field.header)] not in coding.when:
            return 0
        return self._classes.every & ~self._classes.truth(self._present(field.header)).holds

    def _occupying_values(self) -> Iterator[search.Value]:
        """Fields that are free from the same moment on, in the same classes, are one value."""
        alike: dict[tuple[_Readers, int], list[tuple[p4.Field, int]]] = defaultdict(list)
        for field in self._points.frame.overwritable:
            present = self._classes.truth(self._present(field.header)).holds
            wanted = self._wanted[self._flow.parsed[field]]
            for readers, bits in _partition({reader: use.bits for reader, use in wanted.items()}).items():
                classes: dict[int, int] = defaultdict(int)
                for reader in readers:
                    condition = self._still_wanted(wanted[reader])
                    classes[reader] |= present & self._classes.may_hold(condition)
                    # Where the reader does not care, the field is free only once that has been decided.
                    for subject in subjects_of(condition) & self._writer.keys():
                        classes[self._writer[subject]] |= present & ~self._classes.may_hold(condition)
                for some, in_classes in _partition(dict(sorted(classes.items()))).items():
                    alike[some[-1:] if self._output in some else some, in_classes].append(
                        (field, bits.bit_count())
                    )
        for (readers, in_classes), fields in alike.items():
            yield search.Value(str(fields[0][0]), sum(bits for _, bits in fields), (), readers, in_classes)


def _fact(fact: Term) -> Facts:
    return frozenset({fact})


def _partition(wanted: Mapping[int, int]) -> dict[_Readers, int]:
    """From each reader's set, of bits or of classes, to the part that exactly each set of readers wants."""
    parts: dict[_Readers, int] = {(): -1}
    for reader, own in wanted.items():
        divided = [((*readers, reader), part & own) for readers, part in parts.items()]
        divided += [(readers, part & ~own) for readers, part in parts.items()]
        parts = {readers: part for readers, part in divided if part}
    return {readers: part for readers, part in parts.items() if readers}
