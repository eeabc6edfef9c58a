"""Gives any family's exact tables sizes of their own, so that SRAM is what its programs run out of."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from random import Random

from tasuki import p4
from tasuki.fabric import SwitchModel, needs_of, table_blocks
from tasuki.fabric.cost import SRAM_BLOCK_BITS

Sizes = Mapping[str, int]
"""The SRAM blocks that exact tables are to take, by their names."""

_LARGEST_SHARE_OF_A_SWITCH = 0.3
_SPREAD = 1.0


@dataclass(frozen=True, slots=True)
class Sizing:
    """How much SRAM a first version takes at least."""

    blocks_per_table: int = 13
    lead_of_sram: float = 1.5
    """This many times the share that it takes of any other resource."""


def resized(program: p4.Program, sizes: Sizes) -> p4.Program:
    """Return the program with these sizes. No table gets smaller than its author made it."""

    def with_size(node: p4.Node) -> p4.Node:
        if not isinstance(node, p4.Table) or node.name not in sizes:
            return node
        entry_bits, _ = table_blocks(replace(node, max_size=SRAM_BLOCK_BITS), program)
        return replace(node, max_size=max(node.max_size, sizes[node.name] * SRAM_BLOCK_BITS // entry_bits))

    ingress, egress = (
        replace(pipeline, nodes={name: with_size(node) for name, node in pipeline.nodes.items()})
        for pipeline in (program.ingress, program.egress)
    )
    return replace(program, ingress=ingress, egress=egress)


def draw_sizes(program: p4.Program, model: SwitchModel, sizing: Sizing, random: Random) -> Sizes:
    """Draw uneven sizes for a first version."""
    tables, _, tcam_blocks, arrays = needs_of(program).totals()
    stages = max(
        tables / model.tables_per_stage,
        tcam_blocks / model.tcam_blocks_per_stage,
        arrays / model.registers_per_stage,
    )
    blocks = max(sizing.blocks_per_table * tables, sizing.lead_of_sram * stages * model.sram_blocks_per_stage)
    weights = {name: random.lognormvariate(0, _SPREAD) for name in _resizable(program)}
    scale = blocks / (sum(weights.values()) or 1)
    return {name: _capped(scale * weight, model) for name, weight in weights.items()}


def redraw_sizes(sizes: Sizes, model: SwitchModel, random: Random, *, swells: bool) -> Sizes:
    """Let some tables swell or shrink: most often one or two, and now and then a third of all."""
    count = min(len(sizes), int(random.paretovariate(0.8)), 1 + len(sizes) // 3)
    factor = random.uniform(1.5, 3) ** (1 if swells else -1)
    changed = {name: _capped(sizes[name] * factor, model) for name in random.sample(sorted(sizes), count)}
    return {**sizes, **changed}


def handed_down(sizes: Sizes, program: p4.Program) -> Sizes:
    """Give the sizes of tables that the program has lost to the tables that have no size yet."""
    names = _resizable(program)
    lost = [blocks for name, blocks in sizes.items() if name not in names]
    heirs = dict(zip((name for name in names if name not in sizes), lost, strict=False))
    return {name: blocks for name, blocks in sizes.items() if name in names} | heirs


def spread_over(program: p4.Program, blocks: int) -> Sizes:
    """Return equal sizes for the tables, which come to at least `blocks` blocks."""
    names = _resizable(program)
    return dict.fromkeys(names, 1 + blocks // len(names))


def _resizable(program: p4.Program) -> list[str]:
    tables = [table for table in program.tables().values() if table.keys and not table.const_entries]
    return [t.name for t in tables if all(key.kind == "exact" for key in t.keys) and not p4.is_added(t.name)]


def _capped(blocks: float, model: SwitchModel) -> int:
    return max(1, round(min(blocks, _LARGEST_SHARE_OF_A_SWITCH * model.stages * model.sram_blocks_per_stage)))
