"""Refusals of programs that have shards, in the terms of their source."""

from collections.abc import Iterator
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason, Refusal, SwitchModel, needs_of
from tasuki.shards import MOST_SHARDS, Sharding, has_keys_to_steer_by
from tasuki.split.result import Limits

_MOST_SUBJECTS = 12


def refuse_by_size(program: p4.Program, sharding: Sharding, limits: Limits) -> Refusal | None:
    """Refuse what this sharding cannot fit, before any time is spent on it.

    A packet visits only one shard of a steered table. So the memory along one route proves nothing of a
    program with a table that could be steered, whether or not this sharding steers it.
    """
    reasons = tuple(_beyond_the_switches(program, replace(limits, max_segments=None)))
    if not sharding.steered and (of_a_route := tuple(_beyond_the_switches(program, limits))):
        tables = program.tables()
        if not any(has_keys_to_steer_by(tables[name], program) for name in sharding.tables):
            reasons = of_a_route
        elif not reasons:
            reasons = tuple(replace(reason, proven=False) for reason in of_a_route)
    reasons = reasons or tuple(_too_many_shards(program, sharding))
    return Refusal(reasons) if reasons else None


def of_the_source(refusal: Refusal, sharding: Sharding) -> Refusal:
    """Restate a refusal with the names of whole tables and arrays.

    Its reasons are no longer proven, since a proof for one sharding says nothing of another.
    """
    subjects = (tuple(dict.fromkeys(map(sharding.whole_name, each.subjects))) for each in refusal.reasons)
    pairs = zip(refusal.reasons, subjects, strict=True)
    return Refusal(tuple(replace(reason, subjects=whole, proven=False) for reason, whole in pairs))


def _blocks_needed(program: p4.Program) -> dict[str, dict[str, int]]:
    """Return, for each kind of memory, the blocks of each table and array."""
    needs = needs_of(program)
    sram = {each.name: each.sram_blocks for each in needs.tables} | {
        a.name: a.sram_blocks for a in needs.arrays
    }
    return {"sram": sram, "tcam": {each.name: each.tcam_blocks for each in needs.tables}}


def _blocks_in_a_stage(model: SwitchModel, code: str) -> int:
    return model.sram_blocks_per_stage if code == "sram" else model.tcam_blocks_per_stage


def _beyond_the_switches(program: p4.Program, limits: Limits) -> Iterator[Reason]:
    """Shards take at least the memory of their source."""
    models = limits.every_model or (limits.model, *limits.larger)
    switches = min(filter(None, (limits.max_segments, limits.switch_count)), default=0)
    is_of_hops = switches == limits.max_segments
    whose = "a route" if is_of_hops else "the fabric"
    for code, blocks in _blocks_needed(program).items() if switches else ():
        own = sorted(
            (name for name in blocks if blocks[name] and not p4.is_added(name)), key=lambda n: -blocks[n]
        )
        needed = sum(blocks[name] for name in own)
        available = switches * max(model.stages * _blocks_in_a_stage(model, code) for model in models)
        if needed > available:
            message = (
                f"The program needs {needed} {code.upper()} blocks, {blocks[own[0]]} of them for {own[0]}, "
                f"and the {switches} switches of {whose} have {available}."
            )
            remedy = f"Raise max_hops, or shrink {own[0]}." if is_of_hops else f"Shrink {own[0]}."
            subjects = tuple(own[:_MOST_SUBJECTS])
            yield Reason(code, message, needed, available, proven=True, subjects=subjects, remedy=remedy)


def _too_many_shards(program: p4.Program, sharding: Sharding) -> Iterator[Reason]:
    blocks = _blocks_needed(program)
    for noun, cut in (("Table", sharding.tables), ("Array", sharding.arrays)):
        for name in cut:
            if (count := cut[name].count) > MOST_SHARDS:
                code = "tcam" if blocks["tcam"].get(name) else "sram"
                needed, available = blocks[code][name], blocks[code][name] * MOST_SHARDS // count
                message = (
                    f"{noun} {name} needs {needed} {code.upper()} blocks, in {count} shards, "
                    f"and may have {MOST_SHARDS} shards."
                )
                remedy = f"Save {needed - available} {code.upper()} blocks."
                yield Reason(code, message, needed, available, subjects=(name,), remedy=remedy)
