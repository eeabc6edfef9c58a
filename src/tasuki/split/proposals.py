"""The two methods that propose a split: the compiler with its search, and the plain split."""

import math
import re
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache, partial

import msgspec

from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason, Refusal
from tasuki.split import search
from tasuki.split.carry import (
    Abstraction,
    SegmentPart,
    WorstPacket,
    abstract,
    parts_of,
    renamed_node,
    witness_of,
)
from tasuki.split.dataflow import lower
from tasuki.split.emit import outlines_of
from tasuki.split.forking import Isolation
from tasuki.split.packaging import SplitWriter, plain_split
from tasuki.split.plain import PlainSplitter
from tasuki.split.report import (
    WorstCut,
    worst_compiled_cut,
    worst_plain_cut,
)
from tasuki.split.result import Limits, Pass, Split, SplitSegment
from tasuki.system.side_by_side import Mapper

_SHARE_NEAR_PREVIOUS = 0.25


_WRITING_FACTOR = 1.5
"""Time to keep for the plain split and for writing the segments, as a multiple of what the analysis took."""


_UNSHARED_FACTOR = 4
"""Time that the search with all passes does not share, in the same measure."""


_FEW_BYTES = 8


_MEMORY_FOR_A_TERM_BYTES = 2000


_MISLED_BY_BYTES = 24


_MOST_TABLES_SEARCHED_TWICE = 250


_SHARE_WITH_PARKING = 0.55


_NUMBER_OF_A_LOCAL = re.compile(rb'("scalars","[^".]+)_\d+(?=")')


_Segments = tuple[tuple[int, ...], ...]


@dataclass(frozen=True, slots=True)
class SearchMemo:
    """Where the search ended, with a fingerprint of each table's code, or else where the plain split cut.

    `shapes` are fingerprints of only the keys and the size, by which a table is known under a new name.
    """

    start: search.Start | None = None
    fingerprints: dict[str, int] | None = None
    landmarks: list[tuple[str, int]] | None = None
    parks: bool = True
    outlines: tuple[int, ...] = ()
    shapes: dict[str, int] | None = None


@dataclass(frozen=True, slots=True)
class SplitProposal:
    """A split that is not yet written out. `explain` says what makes its worst cut so wide.

    `draft` is given earlier segments by their outlines, and writes only the segments that seem to have
    changed.
    """

    carried_bytes: int
    write: Callable[[], Split]
    explain: Callable[[], WorstCut]
    replays_the_parser: bool
    draft: Callable[[Mapping[int, SplitSegment]], Split]
    memory_bytes: int = 0


def propose_compiled(
    compiler_for: Callable[[frozenset[Pass]], "SearchingCompiler"],
    passes: frozenset[Pass],
    memo: SearchMemo,
    budget_bytes: int,
) -> SplitProposal | Refusal:
    """Propose the compiler's split, with or without the pass that parks values in the frame.

    Where headers come and go, parking brings many points, among which the search can get lost. So a small
    program gets a second search without parking, if there is time to spare or the first search went badly. An
    edit keeps to the way that won.
    """
    if memo.start and not memo.parks and "park" in passes:
        proposal = compiler_for(passes - {"park"}).propose(memo)
        if bytes_of(proposal) <= budget_bytes:
            return proposal
        memo = SearchMemo()
    compiler = compiler_for(passes)
    is_edit = memo.start and not compiler.improves
    if is_edit or "park" not in passes or not compiler.is_worth_two_searches:
        return compiler.propose(memo)
    search_s = compiler.search_s()
    unshared_s = min(search_s, _UNSHARED_FACTOR * compiler.analysis_s)
    proposal = compiler.propose(memo, max(unshared_s, _SHARE_WITH_PARKING * search_s))
    has_lost_its_way = bytes_of(proposal) > budget_bytes or compiler.was_misled
    has_time = compiler.search_s() >= compiler.analysis_s
    if bytes_of(proposal) <= min(_FEW_BYTES, budget_bytes) or not (has_time or has_lost_its_way):
        return proposal
    return min(proposal, compiler_for(passes - {"park"}).propose(SearchMemo()), key=bytes_of)


def bytes_of(proposal: SplitProposal | Refusal) -> float:
    return math.inf if isinstance(proposal, Refusal) else proposal.carried_bytes


class SearchingCompiler:
    """One program under one set of passes. Raises `UnsupportedError` as `lower` does."""

    def __init__(
        self,
        program: p4.Program,
        passes: frozenset[Pass],
        *,
        solve: Callable[..., search.Solution | Refusal],
        left_s: Callable[[], float],
        improves: bool,
        isolation: Isolation,
        mapper: Mapper,
    ) -> None:
        at_first_s = left_s()
        abstraction = self._abstraction = abstract(lower(program), passes)
        self._isolation, laid_out = isolation, cache(partial(parts_of, abstraction, layouts={}))
        self._parts: Callable[[_Segments], list[SegmentPart]] = lambda segments: laid_out(
            isolation.with_directories_last(segments, abstraction.problem)
        )
        self._solve = partial(
            solve,
            isolation.with_templates_alone(abstraction.problem),
            measure=self._measure,
            reprice=self._reprice,
        )
        self._witnesses: list[WorstPacket] = []
        self._mapper = mapper
        self._left_s = left_s
        self.improves, self.was_misled = improves, False
        is_small = len(program.tables()) <= _MOST_TABLES_SEARCHED_TWICE
        self.is_worth_two_searches = is_small and bool(abstraction.flow.departure.valid)
        self.analysis_s = at_first_s - self._left_s()

    def search_s(self) -> float:
        return self._left_s() - _WRITING_FACTOR * self.analysis_s

    def propose(self, memo: SearchMemo, search_s: float | None = None) -> SplitProposal | Refusal:
        abstraction, solve = self._abstraction, self._solve
        fingerprints, shapes = _fingerprints(abstraction), _shapes(abstraction)
        start = _start(memo, fingerprints, shapes, improve=self.improves)
        search_s = self.search_s() if search_s is None else search_s
        if self.improves and start:
            # A search that starts from a split stays near it, and edits may have left a better one elsewhere.
            near = solve(time_limit_s=_SHARE_NEAR_PREVIOUS * search_s, start=start)
            solution = min(near, solve(time_limit_s=(1 - _SHARE_NEAR_PREVIOUS) * search_s), key=_rank)
        else:
            solution = solve(time_limit_s=search_s, start=start)
        if isinstance(solution, Refusal):
            return solution
        best = self._parts(solution.segments)
        writer = SplitWriter(abstraction, best, self._mapper)
        outlines = outlines_of(abstraction.flow, best, fingerprints)
        parks = "park" in abstraction.passes
        stored = msgspec.msgpack.encode(
            SearchMemo(solution.restart, fingerprints, parks=parks, outlines=tuple(outlines), shapes=shapes)
        )
        return SplitProposal(
            solution.carried_bytes,
            lambda: replace(writer.whole(), memo=stored),
            lambda: worst_compiled_cut(abstraction, best),
            replays_the_parser=True,
            draft=lambda earlier: writer.draft([*map(earlier.get, outlines)]),
            memory_bytes=_MEMORY_FOR_A_TERM_BYTES * abstraction.flow.terms.count,
        )

    def _measure(self, solution: search.Solution) -> int:
        """Lay the cuts out, and note the worst packet of each cut that costs more than any estimate."""
        layouts = [part.incoming for part in self._parts(solution.segments)]
        for layout in layouts:
            if layout.worst_packet and layout.bytes > solution.worst_bytes + 1:
                self._witnesses.append(witness_of(layout))
        carried_bytes = max(layout.bytes for layout in layouts)
        self.was_misled |= carried_bytes > solution.worst_bytes + _MISLED_BY_BYTES
        return carried_bytes

    def _reprice(self) -> search.SplitProblem | None:
        witnesses, self._witnesses = self._witnesses, []
        return (
            self._isolation.with_templates_alone(self._abstraction.repriced(witnesses)) if witnesses else None
        )


def propose_plainly(
    program: p4.Program, limits: Limits, below_bytes: int | None = None
) -> SplitProposal | Refusal:
    try:
        plain = PlainSplitter(program, limits)
    except UnsupportedError as error:
        return unsupported(error)
    if (places := plain.best_cuts(below_bytes)) is None:
        message = "No cuts of the source order leave few enough segments that each fit a switch."
        return Refusal((Reason("stages", message, remedy="Use the default solver, which reorders tables."),))
    return _plain_proposal(plain, places)


def same_plain_cuts(
    program: p4.Program, limits: Limits, landmarks: list[tuple[str, int]], usual_bytes: int
) -> SplitProposal | None:
    """The last version's cuts, if they still fit and carry no more."""
    with suppress(UnsupportedError):
        plain = PlainSplitter(program, limits)
        if places := plain.places_of(landmarks):
            proposal = _plain_proposal(plain, places)
            if proposal.carried_bytes <= min(usual_bytes, limits.carried_budget_bytes) and plain.fit(places):
                return proposal
    return None


def _plain_proposal(plain: PlainSplitter, places: list[int]) -> SplitProposal:
    stored = msgspec.msgpack.encode(SearchMemo(landmarks=plain.landmarks(places)))
    write = cache(lambda: replace(plain_split(plain, places), memo=stored))
    return SplitProposal(
        max((plain.cuts[place].bytes for place in places), default=0),
        write,
        lambda: worst_plain_cut(plain, places),
        replays_the_parser=False,
        draft=lambda _: write(),
    )


def _rank(found: search.Solution | Refusal) -> tuple[int, ...]:
    return (1,) if isinstance(found, Refusal) else (0, found.carried_bytes, len(found.segments))


def unsupported(error: UnsupportedError) -> Refusal:
    message = f"The program does not fit one switch. {error}."
    return Refusal((Reason("unsupported", message, remedy="Do without that, or shrink the program."),))


def _fingerprints(abstraction: Abstraction) -> dict[str, int]:
    tables = (msgspec.structs.replace(unit.table, next=None, source="") for unit in abstraction.flow.units)
    return {table.name: _hashed(table) for table in tables}


def _shapes(abstraction: Abstraction) -> dict[str, int]:
    tables = (unit.table for unit in abstraction.flow.units)
    return {table.name: _hashed((table.keys, table.max_size)) for table in tables}


def _hashed(code: object) -> int:
    return zlib.crc32(_NUMBER_OF_A_LOCAL.sub(rb"\1", msgspec.json.encode(code)))


def memo_of(previous: Split | None) -> SearchMemo:
    """Decode the last split's memo. An older release's memo is ignored, which only loses a starting point."""
    with suppress(msgspec.DecodeError):
        if previous and previous.memo:
            return msgspec.msgpack.decode(previous.memo, type=SearchMemo)
    return SearchMemo()


def _start(
    memo: SearchMemo, fingerprints: dict[str, int], shapes: dict[str, int], *, improve: bool
) -> search.Start | None:
    if memo.start is None:
        return None
    edited = frozenset(name for name, _ in fingerprints.items() ^ (memo.fingerprints or {}).items())
    start, renames = memo.start, _renames(memo.shapes or {}, shapes)
    if renames:
        renamed = partial(renamed_node, tables=renames)
        segments = tuple(tuple(map(renamed, names)) for names in start.segments)
        start = replace(start, segments=segments, repeated=frozenset(map(renamed, start.repeated)))
    return replace(start, edited=edited, seeks_gains=improve)


def _renames(old_shapes: Mapping[str, int], shapes: Mapping[str, int]) -> dict[str, str]:
    """Pair each table that is gone with the first new one of its shape. A wrong pair only costs time."""
    new_names: dict[int, deque[str]] = defaultdict(deque)
    for name in (name for name in shapes if name not in old_shapes):
        new_names[shapes[name]].append(name)
    gone = ((name, new_names[shape]) for name, shape in old_shapes.items() if name not in shapes)
    return {name: alike.popleft() for name, alike in gone if alike}
