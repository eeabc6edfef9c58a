"""Gives each steered table's template a segment to itself, and then copies that segment for each shard.

See `shards/steering.py`. Packets that take different shards may overtake each other, so no register of the
tenant's may lie behind a fork.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from tasuki import p4
from tasuki.fabric import SwitchModel
from tasuki.shards import Forks, Sharding, shard_name
from tasuki.shards.steering import copy_for_shard, directory_name, sending_to_shards
from tasuki.split.packaging import segment_of
from tasuki.split.result import Limits, Split, SplitSegment
from tasuki.split.search import SplitProblem

_Segments = tuple[tuple[int, ...], ...]


@dataclass(frozen=True, slots=True)
class Isolation:
    """What the search must do for the `steered` tables, on switches of a `model`."""

    steered: Sequence[str]
    model: SwitchModel

    def with_templates_alone(self, problem: SplitProblem) -> SplitProblem:
        """Show each template as filling a switch, behind its directory and all earlier uses of arrays."""
        if not self.steered:
            return problem
        units, model = list(problem.units), self.model
        for directory, template in self._units_in(problem):
            units[directory] = replace(units[directory], repeatable=False)
            units[template] = replace(
                units[template],
                sram_blocks=model.stages * model.sram_blocks_per_stage,
                tcam_blocks=model.stages * model.tcam_blocks_per_stage,
                after=(*units[template].after, (directory, 1)),
                follows=(*units[template].follows, *(n for n in range(template) if units[n].arrays)),
                repeatable=False,
            )
        return replace(problem, units=tuple(units))

    def with_directories_last(self, segments: _Segments, problem: SplitProblem) -> _Segments:
        """Move each directory to the segment just before its template's. No unit reads its result."""
        for directory, template in self._units_in(problem) if self.steered else ():
            at = next(number for number, units in enumerate(segments) if template in units)
            moved = [set(units) - {directory} for units in segments]
            moved[at - 1].add(directory)
            if at == len(segments) - 1:
                moved.append(set())  # The shards need a segment to lead to.
            segments = tuple(tuple(sorted(units)) for units in moved)
        return segments

    def _units_in(self, problem: SplitProblem) -> list[tuple[int, int]]:
        """Return the unit of each table's directory, and that of its template."""
        numbers = {unit.name: number for number, unit in enumerate(problem.units)}
        names = ((directory_name(table), shard_name(table, 0)) for table in self.steered)
        return [(numbers[one], numbers[other]) for one, other in names if {one, other} <= numbers.keys()]


def cannot_fork(split: Split, sharding: Sharding, limits: Limits, *, has_passes: bool) -> set[str]:
    """Name the steered tables for which a split is not as a fork needs it."""
    if (split.frame_limit_bytes or limits.mtu_bytes) < limits.mtu_bytes:
        # It may be that only the plain split can carry the fabric's jumbo frames.
        return set(sharding.steered)
    segments, unfit = split.segments, set()
    stateful = [n for n, each in enumerate(segments) if not all(p4.is_added(r.name) for r in each.registers)]
    for table in sharding.steered:
        at = _place_of(shard_name(table, 0), segments)
        is_alone = (
            0 < at < len(segments) - 1 and len(segments[at].tables) == 1 and not segments[at].needs.arrays
        )
        may_reorder = any(number > at or has_passes for number in stateful)
        if may_reorder or not is_alone or directory_name(table) not in segments[at - 1].tables:
            unfit.add(table)
    return unfit


def forked(split: Split, sharding: Sharding) -> Split:
    segments = list(split.segments)
    for table in sharding.steered:
        at, shards = _place_of(shard_name(table, 0), segments), sharding.tables[table]
        before, template = segments[at - 1], p4.load_segment(segments[at].program)
        copies = (copy_for_shard(template, table, shards, number) for number in range(shards.count))
        segments[at - 1 : at + 1] = [
            _with_program(before, sending_to_shards(p4.load_segment(before.program), table)),
            *(_with_program(segments[at], copy) for copy in copies),
        ]
    spans = ((_place_of(shard_name(t, 0), segments), sharding.tables[t].count) for t in sharding.steered)
    return replace(split, segments=tuple(segments), forks=Forks(tuple(sorted(spans))))


def _place_of(table: str, segments: Sequence[SplitSegment]) -> int:
    """Return the number of the segment with a table, or -1 if no packet can reach that."""
    return next((number for number, segment in enumerate(segments) if table in segment.tables), -1)


def _with_program(segment: SplitSegment, program: p4.Program) -> SplitSegment:
    return segment_of(program, segment.carried, segment.carried_bytes)
