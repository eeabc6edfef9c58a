"""Why a deployment adds the bytes that it does, and how it could add fewer."""

from collections.abc import Container, Iterator, Sequence

from tasuki import api
from tasuki.fabric import TAG_BYTES
from tasuki.rollout import Release, Situation
from tasuki.rollout.view import backups
from tasuki.split import Split, SplitSegment, ValueOnCut

MOST_SAVINGS = 5
_MOST_NAMED_TABLES = 2


def explanation(situation: Situation, release: Release, split: Split) -> api.Explanation:
    tag_bytes = release.chain.service.tag_bytes
    in_reach = backups.copies_in_reach(situation.network, release, frozenset())
    return api.Explanation(
        name=release.chain.name,
        version=release.version,
        budget_bytes=release.chain.service.budget_bytes(situation.fabric.metadata_budget_bytes),
        tag_bytes=tag_bytes,
        metadata_bytes=release.chain.metadata_bytes,
        segments=tuple(
            _segment(situation, release, i, each, in_reach[i]) for i, each in enumerate(split.segments)
        ),
        savings=tuple(savings(split.segments, tag_bytes)),
    )


def _segment(
    situation: Situation, release: Release, index: int, segment: SplitSegment, in_reach: Container[str]
) -> api.Segment:
    """The copies `in_reach` are those that no drain of links has cut off."""
    needs, name = segment.needs, release.chain.segments[index].id
    hosts = [copy.switch for copy in release.placement.copies[index]]
    return api.Segment(
        index=index,
        tables=segment.tables,
        registers=tuple(register.name for register in segment.registers),
        sram_blocks=sum(t.sram_blocks for t in needs.tables) + sum(a.sram_blocks for a in needs.arrays),
        tcam_blocks=sum(table.tcam_blocks for table in needs.tables),
        hosts=tuple(
            api.Host(
                switch=s,
                loaded=name in situation.loaded(s),
                in_service=s in in_reach and situation.in_service(s),
            )
            for s in hosts
        ),
        carried=tuple(map(api.CarriedValue.model_validate, segment.carried)),
        carried_bytes=segment.carried_bytes,
    )


def savings(segments: Sequence[SplitSegment], tag_bytes: int = TAG_BYTES) -> Iterator[api.Saving]:
    """Find greedily which values to remove to save bytes.

    Only the widest cut counts, so where two cuts tie, the first step may save nothing by itself.
    """
    cut_bits = [8 * segment.carried_bytes for segment in segments]
    crossings: dict[tuple[str, tuple[str, ...]], dict[int, ValueOnCut]] = {}
    for cut, segment in enumerate(segments):
        for value in segment.carried:
            crossings.setdefault((value.name, value.writers), {})[cut] = value

    def without(values: dict[int, ValueOnCut]) -> list[int]:
        return [
            max(0, bits - values[cut].bits) if cut in values else bits for cut, bits in enumerate(cut_bits)
        ]

    for _ in range(min(MOST_SAVINGS, len(crossings))):
        if not any(cut_bits):
            return
        best = crossings.pop(min(crossings, key=lambda key: sorted(without(crossings[key]), reverse=True)))
        cut_bits, value = without(best), best[min(best)]
        yield api.Saving(
            value=api.CarriedValue.model_validate(value),
            cuts=tuple(best),
            metadata_bytes_after=tag_bytes - (-max(cut_bits) // 8),
            advice=_advice(value),
        )


def _advice(value: ValueOnCut) -> str:
    if not value.readers:
        return "It waits for the packet's way out. Work it out later, or narrow it."
    readers = _few(value.readers)
    if not value.writers:
        return f"It is known only on arrival. Apply {readers} earlier, or read less of it."
    return f"Narrow it, or let {readers} depend on less, so as to run beside {_few(value.writers)}."


def _few(tables: Sequence[str]) -> str:
    rest = len(tables) - _MOST_NAMED_TABLES
    return ", ".join(tables[:_MOST_NAMED_TABLES]) + (f" and {rest} more" if rest > 0 else "")
