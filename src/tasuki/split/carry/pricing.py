"""Prices a cut for the search: for each sample packet, its live bits minus its free bits.

A field that can be overwritten is room, and its parsed value takes that room up until its last reader has
run. A rewritten field's new value then takes the same room, so an edit of a header costs nothing.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cache
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from tasuki import p4
from tasuki.split import search
from tasuki.split.carry.coding import Coding
from tasuki.split.carry.points import Points
from tasuki.split.carry.samples import PacketSamples, as_set
from tasuki.split.carry.slots import best_matched, free_bits
from tasuki.split.carry.witness import WorstPacket
from tasuki.split.dataflow import Dataflow, Facts, Term, TermUse, UseTracker
from tasuki.split.naming import unnumbered
from tasuki.split.result import Pass

_Readers = tuple[int, ...]


class Pricing:
    """`reads[i]` has what node `i` wants of points and parsed values. The last node is the output."""

    def __init__(
        self,
        flow: Dataflow,
        passes: Collection[Pass],
        points: Points,
        writer: Mapping[Term, int],
        reads: Sequence[Mapping[Term, TermUse]],
    ) -> None:
        self._flow, self._passes, self._points, self._writer = flow, passes, points, writer
        self._output = len(reads) - 1
        self._wanted: dict[Term, dict[int, TermUse]] = defaultdict(dict)
        for reader, uses in enumerate(reads):
            parsed = [use for term, use in uses.items() if term.kind == "parsed"]
            occupied = UseTracker(chain(*map(points.frame.occupied, parsed))).uses if parsed else {}
            for term, use in {**uses, **occupied}.items():
                if term in points.codings or term in occupied:
                    self._wanted[term][reader] = use
        self._samples = PacketSamples(flow, points.facts_about_headers)
        self._where = cache(self._samples.where)
        self._where_decided = cache(self._where_decided_by)
        self._witnesses: list[WorstPacket] = []
        self._always_sent: dict[Term, int] = defaultdict(int)
        self._never_free: dict[p4.Field, int] = defaultdict(int)

    def learn(self, witnesses: Sequence[WorstPacket]) -> None:
        """Add these packets to the samples, with all that a link sent in them, needed or not."""
        self._samples.add([witness.packet for witness in witnesses])
        self._where.cache_clear()
        self._where_decided.cache_clear()
        self._witnesses += witnesses
        frame = self._points.frame
        for witness, samples in zip(self._witnesses, self._samples.added, strict=True):
            for point in witness.sent:
                self._always_sent[point] |= samples
            for field in frame.overwritable:
                if frame.on_the_wire(field) not in witness.free:
                    self._never_free[field] |= samples

    def values(self) -> list[search.Value]:
        """List the search's values.

        Values that differ only in name and width are merged, to speed up the search.
        """
        values = [value for coding in self._points.codings.values() for value in self._point_values(coding)]
        alike: dict[tuple[_Readers, _Readers, int], search.Value] = {}
        for value in (*values, *self._occupying_values(), *self._doubted_growth()):
            other = alike.get(likeness := (value.writers, value.readers, value.classes))
            alike[likeness] = search.Value(other.name, other.bits + value.bits, *likeness) if other else value
        return list(alike.values())

    def overhead_bits(self) -> list[int]:
        """The last is that of a packet which needs no value, and still has the header's fixed part."""
        flow, program, frame = self._flow, self._flow.program, self._points.frame
        rooms = [(flow.parsed[p4.valid(f.header)], program.bits(f)) for f in frame.overwritable]
        fixed_bits = sum(map(program.bits, flow.parser_facts.restored))
        fixed_bits += sum(choice.bits for choice in set(frame.choices.values()))
        if "park" in self._passes and (matched := best_matched(flow, frame, self._points.codings.values())):
            rooms.append((matched.valid, free_bits(matched.slots)))
            fixed_bits += 1
        room_bits = self._samples.total(rooms) + 8 * self._grown_bytes(dropped=False)
        return [*(fixed_bits - room_bits).tolist(), fixed_bits]

    def _grown_bytes(self, *, dropped: bool) -> NDArray[np.int64]:
        growth = self._flow.departure.growth if "grow" in self._passes else ()
        return self._samples.total(growth[dropped].bytes_if if growth else ()).clip(min=0)

    def _doubted_growth(self) -> Iterator[search.Value]:
        """Yield values for the bytes that egress adds, which are room only if ingress keeps the packet."""
        doubted_bytes = (self._grown_bytes(dropped=False) - self._grown_bytes(dropped=True)).clip(min=0)
        verdict = self._points.inputs.get(self._flow.departure.forwarded, ())
        if deciders := tuple(sorted({self._writer[point] for point in verdict if point in self._writer})):
            for power in range(int(doubted_bytes.max()).bit_length()):
                samples = as_set(doubted_bytes >> power & 1 == 1)
                yield search.Value("the growth in egress", 8 << power, (), deciders, samples)

    def _needed(self, use: TermUse) -> int:
        """A link cannot go by what tables decide after the value has been made."""
        term = use.term
        decided = self._where_decided(use.care, term.origins.bit_length())
        return decided & self._where(term.support) | self._always_sent.get(term, 0)

    def _where_decided_by(self, care: Facts, units: int) -> int:
        """Return the samples in which `care` may hold, going only by facts that the first `units` decide."""
        return self._where(
            frozenset([fact for fact in care & self._samples.settled if not fact.origins >> units])
        )

    def _point_values(self, coding: Coding) -> Iterator[search.Value]:
        point, wanted = coding.term, self._wanted[coding.term]
        samples = {reader: self._needed(use) for reader, use in wanted.items()}
        if coding.codes or "narrow" not in self._passes:
            slices = {tuple(wanted): max(1, coding.bits)}
        else:
            by_bits = _partition({reader: use.bits for reader, use in wanted.items()})
            slices = {readers: bits.bit_count() for readers, bits in by_bits.items()}
        name = unnumbered(point.description)
        writers = (self._writer[point],) if point in self._writer else ()
        for readers, bits in slices.items():
            by_sample = _partition({reader: samples[reader] for reader in readers})
            # A reader that wants it in no sample still takes a repeated writer with it.
            if unpriced := tuple(reader for reader in readers if not samples[reader]):
                by_sample[unpriced] = 0
            for some, in_samples in by_sample.items():
                yield search.Value(name, bits, writers, some, in_samples)

    def _occupying_values(self) -> Iterator[search.Value]:
        for field in self._points.frame.overwritable:
            parsed = self._flow.parsed[field]
            wanted = self._wanted[parsed]
            present = self._where(frozenset({self._flow.parsed[p4.valid(field.header)]}))
            for readers, bits in _partition({reader: use.bits for reader, use in wanted.items()}).items():
                samples: dict[int, int] = defaultdict(int)
                for reader in readers:
                    needed = present
                    for fact in wanted[reader].care & self._samples.settled:
                        # Where the reader does not care, the field is free once that has been decided.
                        deciders = [self._writer.get(p, -1) for p in self._points.inputs.get(fact, ())]
                        if max(deciders, default=-1) < reader:
                            needed &= (holds := self._where(frozenset({fact})))
                            for decider in (decider for decider in deciders if decider >= 0):
                                samples[decider] |= present & ~holds
                    samples[reader] |= needed | present & self._never_free[field]
                for some, in_samples in _partition(dict(sorted(samples.items()))).items():
                    last = some[-1:] if self._output in some else some
                    yield search.Value(str(field), bits.bit_count(), (), last, in_samples)


def _partition(wanted: Mapping[int, int]) -> dict[_Readers, int]:
    """From each reader's set, of bits or of samples, to the part that exactly each set of readers wants."""
    if len(distinct := set(wanted.values())) == 1:
        return {tuple(wanted): common} if (common := distinct.pop()) else {}
    alike: dict[int, list[int]] = defaultdict(list)
    for reader, own in wanted.items():
        alike[own].append(reader)
    parts: list[tuple[list[int], int]] = [([], -1)]
    for own, some in alike.items():
        divided, left = [], []
        for entry in parts:
            readers, part = entry
            if not (shared := part & own):
                left.append(entry)
                continue
            divided.append((readers + some, shared))
            if shared != part:
                left.append((readers, part ^ shared))
        parts = divided + left
    return {tuple(sorted(readers)): part for readers, part in parts if readers}
