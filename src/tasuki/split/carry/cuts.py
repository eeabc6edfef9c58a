"""From the search's choice of segments to what each must compute, and what crosses between them."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace

from tasuki import p4
from tasuki.split.carry.abstraction import Abstraction
from tasuki.split.carry.coding import Coding, coding_of
from tasuki.split.carry.layout import Layout, lay_out
from tasuki.split.carry.slots import Slot, dead_slots, known_slots
from tasuki.split.dataflow import Demand, Term, Unit, Use


@dataclass(frozen=True, slots=True)
class Part:
    """One segment. `uses` has every term that it needs. The last has no `outgoing`."""

    units: tuple[Unit, ...]
    uses: Mapping[Term, Use]
    incoming: Layout
    outgoing: Layout | None


def parts_of(abstraction: Abstraction, segments: Sequence[Sequence[int]]) -> list[Part]:
    """A flag can add to an earlier cut what it saves on its own, so overlays stay only if the worst gains."""
    plain = _Cutter(abstraction, segments, overlay=False).parts()
    if "overlay" not in abstraction.passes or len(segments) == 1:
        return plain
    overlaid = _Cutter(abstraction, segments, overlay=True).parts()
    return min(plain, overlaid, key=lambda parts: max(part.incoming.bytes for part in parts))


class _Cutter:
    """Works from the last segment back, since a cut carries only what is needed after it."""

    def __init__(self, abstraction: Abstraction, segments: Sequence[Sequence[int]], *, overlay: bool) -> None:
        self._abstraction, self._flow, self._segments = abstraction, abstraction.flow, segments
        self._overlay = overlay
        self._first_segment = {node: k for k, nodes in reversed(list(enumerate(segments))) for node in nodes}
        self._still_read: dict[p4.Field, int] = defaultdict(int)

    def parts(self) -> list[Part]:
        parts: list[Part] = []
        outgoing: Layout | None = None
        narrow = "narrow" in self._abstraction.passes
        for k in reversed(range(len(self._segments))):
            units, earlier = self._units(k), self._from_earlier(k)
            wanted = [use for unit in units for use in unit.uses]
            wanted += (outgoing or self._flow.departure).uses()
            uses = Demand(wanted, earlier.__contains__).uses
            _check_sources((uses.keys() - earlier) & self._abstraction.writer.keys(), units)
            for term, use in uses.items():
                if term.source:
                    self._still_read[term.source] |= use.bits
            # By name, so that a value keeps its place when an edit gives it another writer.
            crossing = sorted(earlier & uses.keys(), key=lambda term: (term.description, term.index))
            values = [coding_of(uses[term], narrow=narrow) for term in crossing]
            incoming = self._layout(values, k) if k else Layout()
            parts.append(Part(units, uses, incoming, outgoing))
            outgoing = incoming
        return parts[::-1]

    def _units(self, k: int) -> tuple[Unit, ...]:
        """Of a table that is repeated, only the first copy counts packets."""
        return tuple(
            unit
            if self._first_segment[i] == k
            else replace(unit, table=replace(unit.table, direct_counter=None))
            for i in sorted(self._segments[k])
            if isinstance(unit := self._abstraction.nodes[i], Unit)
        )

    def _from_earlier(self, k: int) -> set[Term]:
        """The points that the segment gets by a link, if it needs them."""
        here, writers = set(self._segments[k]), self._abstraction.writer
        made = {point for point, i in writers.items() if i not in here and self._first_segment[i] < k}
        return made | {leaf for leaf in self._flow.parsed.values() if leaf.kind == "arrival" and k}

    def _layout(self, values: Sequence[Coding], k: int) -> Layout:
        """The shortest, and of equals the simplest."""
        flow, points = self._flow, self._abstraction.points
        restored = tuple((field, flow.program.bits(field)) for field in flow.parser_facts.restored)
        nodes = (self._abstraction.nodes[i] for i, first in self._first_segment.items() if first < k)
        done = sum(1 << node.number for node in nodes if isinstance(node, Unit))
        ahead = {name: fact for name, fact in points.ahead.items() if not fact.origins & ~done}

        def may_choose_by(fact: Term) -> bool:
            return self._overlay and fact.portable and not fact.origins & ~done and self._is_yielded(fact)

        options = [[], *self._slot_options(values, ahead)]
        layouts = [lay_out(values, slots, restored, may_choose_by) for slots in options]
        return min(layouts, key=lambda layout: layout.bytes)

    def _is_yielded(self, fact: Term) -> bool:
        """Tables compute only the bits that the program itself reads, and a fact may be about others."""
        results = (use for use in Demand([Use(fact)]).uses.values() if use.term.kind == "result")
        return all(not bits & ~self._abstraction.points.demand.bits(term) for term, bits, _ in results)

    def _slot_options(self, values: Collection[Coding], ahead: Mapping[str, Term]) -> list[list[Slot]]:
        flow, fields = self._flow, self._abstraction.points.overwritable
        known = known_slots(flow, values) if "park" in self._abstraction.passes else []
        dead = [dead_slots(flow, fields, self._still_read, some) for some in ([{}, ahead] if ahead else [{}])]
        return [slots + more for slots in dead for more in ([[], known] if known else [[]]) if slots + more]


def _check_sources(needed_here: Collection[Term], units: Sequence[Unit]) -> None:
    """A result that nothing yields would read as 0, and mangle packets without a word."""
    yielded = {result for unit in units for result in unit.results}
    for term in needed_here:
        if term.kind == "result" and term not in yielded:
            raise RuntimeError(f"the search put {term.site} after a segment that needs its {term.label}")
