"""A refusal is proven only if no placement exists, and none is given for want of what is not needed."""

import time
from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.fabric import Needs, Refusal, TableNeed
from tasuki.fabric.changes import as_planned
from tasuki.place import ChainSegment, Network, Occupancy, Placement, first_limits, place
from tasuki.split import Split, split
from tasuki.workload import RMT
from tests.place import needless
from tests.place.chains import FORWARD_ONLY, chain_of, graph_fabric, placed, segment
from tests.support.programs import samples
from tests.support.programs.samples import OUT, A, B

RICH_IN_SRAM = replace(RMT, name="sram", stages=4, sram_blocks_per_stage=80, tcam_blocks_per_stage=4)
RICH_IN_TCAM = replace(RMT, name="tcam", stages=4, sram_blocks_per_stage=10, tcam_blocks_per_stage=24)
MIXED = graph_fabric(
    "a-b b-c c-d", {"e": "a"}, models=dict(zip("abcd", [RICH_IN_SRAM, RICH_IN_TCAM] * 2, strict=True))
)


def split_on_mixed_models(tcam_blocks: int, avoid: frozenset[str] = frozenset()) -> Split | Refusal:
    """One table fits only the model that is rich in SRAM, and the other takes so much TCAM."""

    def table(name, key, kind, size, then):
        marking = p4.Action("mark", (p4.Parameter("p", 8),), (p4.Assign(OUT, p4.op("|", OUT, p4.Param(0))),))
        return p4.Table(name, (p4.Key("key", key, kind),), (marking,), None, then, max_size=size)

    hosts, rules = (
        table("hosts", A, "exact", 1 << 20, "rules"),
        table("rules", B, "ternary", 512 * tcam_blocks, None),
    )
    limits = first_limits(Network(MIXED), chain_of([], ["e"], copies=1).service, avoid)
    return split(samples.program([hosts, rules]), limits, time_limit_s=0.2, clock=time.process_time)


def test_two_tables_that_each_need_another_model_get_one_each():
    found = split_on_mixed_models(60)
    assert isinstance(found, Split), found
    assert sorted(segment.tables for segment in found.segments) == [("hosts",), ("rules",)]


def test_a_table_is_proven_too_large_only_if_the_whole_fabric_could_not_hold_its_shards():
    assert [reason.proven for reason in split_on_mixed_models(4 * 96 + 1).reasons] == [True]
    assert list(split_on_mixed_models(97).sharding.tables) == ["rules"]
    assert list(split_on_mixed_models(60, avoid=frozenset("bd")).sharding.tables) == ["rules"]


def test_links_that_others_hold_are_no_proof():
    network = Network(graph_fabric("a-b:3 b-c:3 c-d:3 s-t:9 s-a:3", {"west": "s", "east": "t"}))

    def is_proven(mbps: float, held_mbps: float) -> bool:
        chain = chain_of([segment("only")], ["west", "east"], mbps=mbps, pairs=[(1, 2)], copies=1)
        refusal = place(network, chain, Occupancy(load={("s", "t"): held_mbps}))
        return any(reason.proven for reason in refusal.reasons)

    assert not is_proven(8, held_mbps=2)
    assert is_proven(12, held_mbps=0)


@pytest.mark.parametrize(("links", "code"), [("w-e", "no_path"), ("w-e w-a a-b b-e", "max_hops")])
def test_a_link_that_is_drained_for_now_is_no_proof(links, code):
    fabric = graph_fabric(links, {"west": "w", "east": "e"})
    chain = chain_of([segment("only")], ["west", "east"], pairs=[(1, 2)], copies=1, max_hops=2)
    assert isinstance(place(Network(fabric), chain, Occupancy()), Placement)
    drained = replace(fabric, drained_links=frozenset([frozenset("we")]))
    reasons = place(Network(drained), chain, Occupancy()).reasons
    assert (reasons[0].code, any(reason.proven for reason in reasons)) == (code, False)


def test_a_switch_that_only_a_bypass_would_cross_causes_no_refusal():
    models = dict.fromkeys("wme", FORWARD_ONLY) | {"t": replace(FORWARD_ONLY, route_entries=16)}
    fabric = graph_fabric("w-h h-m m-e h-t t-e", {"west": "w", "east": "e"}, mbps=1000, models=models)
    chain = chain_of([segment("only")], ["west", "east"] * 12, pairs=[(1, 2)], copies=1)
    assert isinstance(place(Network(fabric), chain, Occupancy()), Placement)


def test_segments_that_fit_one_switch_only_if_they_are_packed_together_are_placed():
    """Alone, the first fills a stage. The second has a table for each stage."""
    models = {"a": replace(RMT, stages=2, sram_blocks_per_stage=10), "b": FORWARD_ONLY}
    fabric = graph_fabric("a-b", {"west": "a", "east": "b"}, models=models)
    in_a_row = Needs((TableNeed("early", 5, 0), TableNeed("late", 5, 0, after=((0, 1),))))
    chain = chain_of([segment("wide", 10), ChainSegment("deep", in_a_row, ())], ["west", "east"], copies=1)
    assert placed(fabric, chain).hosts() == {"a"}


def test_no_refusal_is_needless_where_moving_the_others_would_make_room():
    assert not [verdict for verdict in needless.play(35) if verdict.has_placement and not verdict.was_placed]


def test_nothing_is_proven_on_the_models_that_stand_in_while_two_switches_swap_theirs():
    old, new = (graph_fabric("a-b b-c", {"e": "a"}, models={name: FORWARD_ONLY}) for name in "bc")
    refusal = place(
        Network(as_planned(old, new)), chain_of([segment("only", 1)], ["e"], copies=2), Occupancy()
    )
    assert [(reason.code, reason.proven) for reason in refusal.reasons] == [("copies", False)]
