"""The whole way from a program to its segments."""

import zlib
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, replace
from functools import partial

import msgspec

from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason, Refusal, needs_of, pack
from tasuki.split import search
from tasuki.split.carry import Abstraction, Part, abstract, parts_of
from tasuki.split.dataflow import lower
from tasuki.split.emit import segment_program
from tasuki.split.parsing import PREFIX
from tasuki.split.report import carried_values, over_budget
from tasuki.split.result import ALL_PASSES, Limits, Pass, RegisterShape, Segment, Solver, Split
from tasuki.split.verifier import verify, without_unused_arrays

_SHARE_NEAR_PREVIOUS = 0.25
_EMISSION_FACTOR = 2.0
"""Time to keep for writing the segments, as a multiple of what the analysis took."""


@dataclass(frozen=True, slots=True)
class _Memo:
    start: search.Start
    fingerprints: dict[str, int]


def split(
    program: p4.Program,
    limits: Limits,
    *,
    time_limit_s: float,
    clock: Callable[[], float],
    seed: int = 0,
    previous: Split | None = None,
    improve: bool = False,
    solver: Solver = "default",
    passes: Collection[Pass] = ALL_PASSES,
) -> Split | Refusal:
    """A chain of segments that does what the program does, or why none was found.

    After `previous` it changes as few segments as it can, unless it is asked to `improve` on it.
    """
    started_s = clock()
    if settled := _reserved_names(program) or verify(program) or _unsplit(program, limits, previous):
        return settled
    try:
        abstraction = abstract(lower(program), passes)
    except UnsupportedError as error:
        message = f"The program does not fit one switch. {error}."
        return Refusal((Reason("unsupported", message, remedy="Do without that, or shrink the program."),))
    fingerprints = _fingerprints(abstraction)
    start = _start(previous, fingerprints, improve=improve)
    analysis_s = clock() - started_s
    # With no search at all most large programs are over the budget, and a busy machine would refuse them.
    search_s = max(analysis_s, time_limit_s - (1 + _EMISSION_FACTOR) * analysis_s)
    solve = partial(search.solve, abstraction.problem, limits, clock=clock, seed=seed, solver=solver)
    if improve and start:
        # A search that starts from a split stays near it, and edits may have left a far better one elsewhere.
        near = solve(time_limit_s=_SHARE_NEAR_PREVIOUS * search_s, start=start)
        solution = min(near, solve(time_limit_s=(1 - _SHARE_NEAR_PREVIOUS) * search_s), key=_rank)
    else:
        solution = solve(time_limit_s=search_s, start=start)
    return (
        solution if isinstance(solution, Refusal) else _compiled(abstraction, solution, limits, fingerprints)
    )


def segment_entries(program: p4.Program, split: Split, entries: p4.Entries) -> tuple[bytes, ...]:
    """Each segment's entries file. A table keeps its keys and actions, so its entries are the source's."""
    return tuple(p4.dump_entries(entries.restrict(set(s.tables)), program) for s in split.segments)


def compile_segments(abstraction: Abstraction, parts: Sequence[Part]) -> tuple[Segment, ...]:
    segments = []
    for k, part in enumerate(parts):
        segment = _segment(segment_program(abstraction.flow, part))
        if part.outgoing:
            carried = carried_values(abstraction, part.outgoing, parts[k + 1 :])
            segment = replace(segment, carried=carried, carried_bytes=part.outgoing.bytes)
        segments.append(segment)
    return tuple(segments)


def _rank(found: search.Solution | Refusal) -> tuple[int, ...]:
    return (1,) if isinstance(found, Refusal) else (0, found.worst_bytes, len(found.segments))


def _compiled(
    abstraction: Abstraction, solution: search.Solution, limits: Limits, fingerprints: dict[str, int]
) -> Split | Refusal:
    """The budget is held against the bytes as they are laid out, not against the search's estimate."""
    parts = parts_of(abstraction, solution.segments or [()])
    carried_bytes = max(part.incoming.bytes for part in parts)
    bound_bytes = min(carried_bytes, -(-solution.lower_bound_bits // 8))
    if carried_bytes > limits.carried_budget_bytes:
        return Refusal((over_budget(abstraction, parts, limits, bound_bytes, solution.bound_model),))
    memo = msgspec.msgpack.encode(_Memo(solution.restart, fingerprints))
    return Split(compile_segments(abstraction, parts), carried_bytes, bound_bytes, solution.bound_model, memo)


def _reserved_names(program: p4.Program) -> Refusal | None:
    names = (*program.headers, *program.parser.states, *(node.name for node in program.nodes()))
    if not (reserved := tuple(name for name in names if name.startswith(PREFIX))):
        return None
    message = f"Names that begin with {PREFIX} are the compiler's own."
    return Refusal((Reason("unsupported", message, subjects=reserved, remedy="Rename them."),))


def _unsplit(program: p4.Program, limits: Limits, previous: Split | None) -> Split | None:
    """A program that fits one switch runs as it was written. A tight fit is worth one thorough look."""
    needs = needs_of(program)
    thorough = previous is None or len(previous.segments) == 1
    if needs.tables and pack(needs, limits.model, thorough=thorough) is None:
        return None
    return Split((_segment(without_unused_arrays(program)),), 0, 0, "any")


def _segment(program: p4.Program) -> Segment:
    used = {name for table in program.tables().values() for name in p4.arrays(table)}
    registers = (a for name, a in sorted(program.arrays.items()) if name in used and a.kind == "register")
    return Segment(
        p4.dump_program(program),
        needs_of(program),
        tuple(name for name in program.tables() if not name.startswith(PREFIX)),
        tuple(RegisterShape(a.name, a.bits, a.size, p4.most_writes(program, a.name)) for a in registers),
        carried=(),
        carried_bytes=0,
    )


def _fingerprints(abstraction: Abstraction) -> dict[str, int]:
    tables = (replace(unit.table, next=None) for unit in abstraction.flow.units)
    return {table.name: zlib.crc32(msgspec.json.encode(table)) for table in tables}


def _start(previous: Split | None, fingerprints: dict[str, int], *, improve: bool) -> search.Start | None:
    if previous is None or not previous.memo:
        return None
    memo = msgspec.msgpack.decode(previous.memo, type=_Memo)
    edited = frozenset(name for name, _ in fingerprints.items() ^ memo.fingerprints.items())
    return replace(memo.start, edited=edited, worst_bits=0 if improve else memo.start.worst_bits)
