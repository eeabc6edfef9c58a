"""Chooses the cuts of the plain split: it minimises the widest cut, and then the number of segments."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import cached_property

from tasuki import p4
from tasuki.fabric import Needs, array_need, needs_of, table_blocks
from tasuki.fabric.cost import control_flow, members, table_dependencies
from tasuki.split import search
from tasuki.split.plain.liveness import LENGTH, PORT, Liveness, PlainCut
from tasuki.split.plain.outline import outline_of
from tasuki.split.plain.segments import INCOMING, carried_field, segment_program
from tasuki.split.result import MOST_NAMED_TABLES, Limits, ValueOnCut, source_name

_OWN_FIELDS = {PORT: "the port", LENGTH: "the packet's length"}


class PlainSplitter:
    """Cuts are given by their places. Raises `UnsupportedError` for the few programs that it cannot cut."""

    def __init__(self, program: p4.Program, limits: Limits) -> None:
        self._limits, self._outline = limits, outline_of(program)
        self.program, self.end = self._outline.program, self._outline.end
        self._liveness = Liveness(self._outline)
        barred = set(self._barred_places())
        self.cuts = {place: cut for place, cut in self._liveness.cuts().items() if place not in barred}
        self._written: dict[tuple[int, int | None], p4.Program] = {}
        self._misfits: set[tuple[int, int | None]] = set()
        self._reaches: dict[int, int] = {}

    def best_cuts(self, below_bytes: int | None = None) -> list[int] | None:
        """Return the best places to cut, or None if no split is within the limits and `below_bytes`."""
        sizes = sorted({cut.bytes for cut in self.cuts.values()})
        sizes = [size for size in sizes if below_bytes is None or size < below_bytes]
        while sizes and self._fewest_cuts(sizes[-1]) is not None:
            least = bisect_left(sizes, True, key=lambda size: self._fewest_cuts(size) is not None)
            if (places := self._fewest_cuts(sizes[least])) is not None and self.fit(places):
                return places
        return None

    def fit(self, places: Sequence[int]) -> bool:
        """Whether the segments fit as they are written. Their glue can add to what the source needs."""
        for ends in _spans(places):
            if not self._limits.holds(needs_of(self.program_between(*ends))):
                self._misfits.add(ends)
                return False
        return len(places) < (self._limits.max_segments or len(places) + 1)

    def programs(self, places: Sequence[int]) -> list[p4.Program]:
        return [self.program_between(*ends) for ends in _spans(places)]

    def carried_values(self, place: int) -> list[ValueOnCut]:
        cut, program = self.cuts[place], self._outline.program
        writers: dict[p4.Field, list[str]] = {field: [] for field, _ in cut.fields}
        readers: dict[p4.Field, list[str]] = {field: [] for field, _ in cut.fields}
        for at, table in self._outline.tables():
            users, touched = (writers, p4.writes) if at < place else (readers, p4.reads)
            for field in users.keys() & touched(table, program):
                users[field].append(table.name)
        values = [
            ValueOnCut(
                _OWN_FIELDS.get(field) or self._name_of(field),
                kind.bits,
                tuple(writers[field][-MOST_NAMED_TABLES:]),
                tuple(readers[field][:MOST_NAMED_TABLES]),
                carried_field(INCOMING, cut, field),
            )
            for field, kind in cut.fields
        ]
        values.append(ValueOnCut("where to resume", cut.resume_bits, (), ()))
        values.append(ValueOnCut("which headers are present", len(cut.headers), (), ("the parser",)))
        values.append(ValueOnCut("headers that are added and may be removed", 8 * cut.bulge_bytes, (), ()))
        return sorted((value for value in values if value.bits), key=lambda value: -value.bits)

    def landmarks(self, places: Sequence[int]) -> list[tuple[str, int]]:
        """Express each place as an offset from a keyed table, so that it can be found after an edit."""
        keyed = [(0, ""), *((place, table.name) for place, table in self._outline.tables() if table.keys)]
        nearest = [max(each for each in keyed if each[0] <= place) for place in places]
        return [(name, place - at) for place, (at, name) in zip(places, nearest, strict=True)]

    def places_of(self, landmarks: Sequence[tuple[str, int]]) -> list[int] | None:
        """Turn landmarks back into places. Return None unless all are still valid cuts, in the same order."""
        known = {"": 0, **self._outline.places}
        places = [known[name] + steps for name, steps in landmarks if name in known]
        are_cuts = len(places) == len(landmarks) and all(place in self.cuts for place in places)
        return places if are_cuts and places == sorted(set(places)) else None

    def _name_of(self, field: p4.Field) -> str:
        return source_name(str(field), is_remembered=field.header in self._outline.framed)

    def _barred_places(self) -> Iterator[int]:
        """An array's users stay together, and a truncation or an envelope is made in the last segment."""
        first_user: dict[str, int] = {}
        for place, table in self._outline.tables():
            for array in p4.arrays(table):
                yield from range(first_user.setdefault(array, place) + 1, place + 1)
            if any(map(_must_come_last, p4.statements_in(table))):
                yield from range(place + 1, self._outline.end + 1)

    def program_between(self, first: int, stop: int | None) -> p4.Program:
        if (first, stop) not in self._written:
            incoming, outgoing = self.cuts[first] if first else PlainCut(0), self.cuts[stop] if stop else None
            self._written[first, stop] = segment_program(self._outline, self._liveness, incoming, outgoing)
        return self._written[first, stop]

    def source_needs(self, first: int, stop: int) -> Needs:
        """Return what the source's steps between two places need. This is far faster than emitting them."""
        graph, places = self._source_graph
        return graph.needs(unit for unit, place in enumerate(places) if first <= place < stop)

    def _fewest_cuts(self, most_bytes: int) -> list[int] | None:
        """Takes each segment as far as it goes, by what its tables need in the source."""
        places, end = [0], self._outline.end
        while len(places) <= (self._limits.max_segments or end + 1):
            first, reach = places[-1], self._reach(places[-1])
            if reach == end and (first, None) not in self._misfits:
                return places[1:]
            allowed = (
                p for p in range(reach, first, -1) if p in self.cuts and self.cuts[p].bytes <= most_bytes
            )
            if (
                stop := next((place for place in allowed if (first, place) not in self._misfits), None)
            ) is None:
                return None
            places.append(stop)
        return None

    def _reach(self, first: int) -> int:
        """The farthest place up to which the steps from `first` on fit a switch."""
        graph, places = self._source_graph

        def is_too_far(stop: int) -> bool:
            return not graph.fits(unit for unit, place in enumerate(places) if first <= place < stop)

        if first not in self._reaches:
            stops = range(first + 1, self._outline.end + 1)
            self._reaches[first] = first + bisect_left(stops, True, key=is_too_far)
        return self._reaches[first]

    @cached_property
    def _source_graph(self) -> tuple[search.UnitGraph, list[int]]:
        """The tables with the dependencies of the source as it is written, and the place of each."""
        program = self._outline.program
        units: list[search.SearchUnit] = []
        nodes, successors = control_flow(program)
        number: dict[int, int] = {}
        for i, later_than, not_before in table_dependencies(program, nodes, successors):
            number[i], table = len(units), nodes[i]
            if isinstance(table, p4.Table):
                arrays = tuple(array_need(program.arrays[name]) for name in sorted(p4.arrays(table)))
                after = tuple((number[a], later_than >> a & 1) for a in members(later_than | not_before))
                blocks = table_blocks(table, program)
                units.append(search.SearchUnit(table.name, *blocks, not p4.is_glue(table), arrays, after))
        graph = search.UnitGraph(search.SplitProblem(tuple(units), ()), self._limits.model)
        return graph, [self._outline.places[unit.name] for unit in units]


def _spans(places: Sequence[int]) -> Iterator[tuple[int, int | None]]:
    """Where each segment starts and stops. The last does not stop at a cut."""
    return zip([0, *places], [*places, None], strict=True)


def _must_come_last(statement: p4.Statement) -> bool:
    is_envelope = isinstance(statement, p4.SetValid) and statement.header.startswith(p4.OUTGOING_ENVELOPE)
    return is_envelope or isinstance(statement, p4.Truncate)
