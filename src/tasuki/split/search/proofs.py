"""Decides whether a shortage of memory rules out every placement, whatever a compiler might do.

A proof must hold however the program is cut into shards, and against every model that the fabric has. So the
size of one table or array proves nothing, and neither does that of the tables which share an array. Only two
things count: a kind of memory that no switch has, and the sum of the program's own tables and arrays. Chains
can be broken, keyless tables merged, and what Tasuki adds for meters or clones could be made in another way.
A program that has shards has only the proof in `split/shard_refusals.py`.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import ArrayNeed, Reason, Refusal, SwitchModel
from tasuki.split.result import Limits
from tasuki.split.search.problem import SearchUnit, SplitProblem

_OF_MEMORY = ("sram", "tcam", "registers")


def with_proofs(problem: SplitProblem, limits: Limits, reasons: Sequence[Reason]) -> Refusal:
    """Mark as proven each reason of memory that names a table or an array for which no placement exists."""
    hopeless = set(_hopeless(problem, limits))
    return Refusal(
        tuple(
            replace(reason, proven=reason.code in _OF_MEMORY and not hopeless.isdisjoint(reason.subjects))
            for reason in reasons
        )
    )


def _hopeless(problem: SplitProblem, limits: Limits) -> Iterator[str]:
    """Yield the names of the tables and arrays in each set of them that cannot be held."""
    models = limits.every_model or (limits.model, *limits.larger)
    tables = [unit for unit in problem.units if not p4.is_added(unit.name)]
    arrays = list({array for unit in problem.units for array in unit.arrays if not p4.is_added(array.name)})
    for table in tables:
        least = replace(table, sram_blocks=min(table.sram_blocks, 1), tcam_blocks=min(table.tcam_blocks, 1))
        if not any(_may_hold([model], [least], []) for model in models):
            yield table.name
    for array in arrays:
        if not any(_may_hold([model], [], [replace(array, sram_blocks=1)]) for model in models):
            yield array.name
    if limits.max_segments and not _may_hold(models, tables, arrays, switches=limits.max_segments):
        yield from (*(table.name for table in tables), *(array.name for array in arrays))


def _may_hold(
    models: Sequence[SwitchModel],
    tables: Sequence[SearchUnit],
    arrays: Sequence[ArrayNeed],
    *,
    switches: int = 1,
) -> bool:
    """Say whether `switches` switches suffice, if each has the most of every resource that any model has."""
    sram_blocks = sum(table.sram_blocks for table in tables) + sum(array.sram_blocks for array in arrays)
    tcam_blocks = sum(table.tcam_blocks for table in tables)
    return (
        sram_blocks <= switches * max(model.stages * model.sram_blocks_per_stage for model in models)
        and tcam_blocks <= switches * max(model.stages * model.tcam_blocks_per_stage for model in models)
        and len(arrays) <= switches * max(model.stages * model.registers_per_stage for model in models)
    )
