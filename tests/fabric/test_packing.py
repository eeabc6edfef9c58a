import random
from dataclasses import replace

import pytest

from tasuki.fabric import (
    ArrayNeed,
    Needs,
    StageLayout,
    StageUse,
    SwitchModel,
    TableNeed,
    layout_faults,
    overuse,
    pack,
    stage_use,
)
from tasuki.fabric.exact_packing import cannot_pack, pack_exactly
from tasuki.fabric.packing import free_room

MODEL = SwitchModel("small", 4, 3, 10, 4, 1, 0, 0)


def random_needs(rng, size):
    tables = []
    for i in range(size):
        after = tuple((a, rng.randint(0, 1)) for a in rng.sample(range(i), min(i, rng.randint(0, 2))))
        tables.append(TableNeed(f"t{i}", rng.choice([0, 1, 3, 5, 12]), rng.choice([0, 0, 1, 5]), after))
    return Needs(
        tuple(tables), tuple(ArrayNeed(f"a{i}", rng.randint(1, 4)) for i in range(rng.randint(0, 2)))
    )


def faults(*segments):
    found = [fault for layout, needs in segments for fault in layout_faults(needs, layout)]
    return found + overuse(MODEL, stage_use(segments))


def cut_from_a_full_switch(rng):
    """Needs that take every block and every slot, in an order that only just allows it."""
    tables, stage_of = [], []
    for stage in range(MODEL.stages):
        sram, tcam = ([0, *sorted(rng.choices(range(total + 1), k=2)), total] for total in (10, 4))
        for slot in range(MODEL.tables_per_stage):
            earlier = rng.sample(range(len(tables)), min(len(tables), 1))
            after = tuple((a, int(stage_of[a] < stage)) for a in earlier)
            tables.append(
                TableNeed(f"t{stage}{slot}", sram[slot + 1] - sram[slot], tcam[slot + 1] - tcam[slot], after)
            )
            stage_of.append(stage)
    return Needs(tuple(tables))


def test_segments_packed_one_after_another_never_overuse_the_switch():
    rng, placed = random.Random(1), 0
    for _ in range(100):
        segments = []
        for needs in (random_needs(rng, rng.randint(1, 6)) for _ in range(4)):
            if layout := pack(needs, MODEL, stage_use(segments)):
                segments.append((layout, needs))
        assert faults(*segments) == []
        placed += len(segments)
    assert placed > 150


@pytest.mark.parametrize("seed", range(12))
def test_a_segment_that_fits_to_the_last_block_is_placed(seed):
    needs = cut_from_a_full_switch(random.Random(seed))
    assert faults((pack(needs, MODEL, thorough=True), needs)) == []


def test_what_the_quick_passes_pack_the_exact_solver_packs_too():
    rng = random.Random(2)
    for needs in (random_needs(rng, 7) for _ in range(40)):
        exact = pack_exactly(needs, free_room(MODEL))
        assert faults((exact, needs)) == [] if exact else pack(needs, MODEL) is None


def test_a_large_table_spreads_over_consecutive_stages_that_have_a_slot():
    needs = Needs((TableNeed("large", 15, 0),))
    layout = pack(needs, MODEL, used=(StageUse(), StageUse(tables=3)))
    assert layout.tables == {"large": ((2, 10, 0), (3, 5, 0))}


def test_a_chain_longer_than_the_switch_is_proven_not_to_pack():
    needs = Needs(tuple(TableNeed(f"t{i}", 0, 0, ((i - 1, 1),) if i else ()) for i in range(5)))
    assert pack(needs, MODEL, thorough=True) is None
    assert cannot_pack(needs, free_room(MODEL))


def test_a_switch_that_only_forwards_takes_only_glue():
    forwarder = replace(MODEL, stages=0)
    assert pack(Needs(()), forwarder) == StageLayout({}, {})
    assert pack(Needs((TableNeed("t", 0, 0),)), forwarder, thorough=True) is None


@pytest.mark.parametrize(
    ("tables", "arrays", "fault"),
    [
        ({"b": ()}, {"r": 0}, "table b has no stage"),
        ({"b": ((0, 3, 2),)}, {"r": 0}, "table b starts too early for a"),
        ({"b": ((1, 2, 2),)}, {"r": 0}, "table b needs 3 SRAM blocks, and has 2"),
        ({"b": ((1, 3, 1),)}, {"r": 0}, "table b needs 2 TCAM blocks, and has 1"),
        ({"b": ((1, 1, 1), (3, 2, 1))}, {"r": 0}, "table b is not in consecutive stages"),
        ({"b": ((1, 4, 2), (2, -1, 0))}, {"r": 0}, "table b has a negative stage or share"),
        ({"b": ((1, 3, 2),)}, {}, "array r has no stage"),
        ({"b": ((1, 3, 2),), "c": ((1, 0, 0),)}, {"r": 0}, "c has a stage, and needs none"),
    ],
)
def test_each_fault_of_a_layout_is_named(tables, arrays, fault):
    needs = Needs((TableNeed("a", 1, 0), TableNeed("b", 3, 2, ((0, 1),))), (ArrayNeed("r", 1),))
    assert layout_faults(needs, StageLayout({"a": ((0, 1, 0),), **tables}, arrays)) == [fault]


def test_each_overused_resource_is_named():
    use = (StageUse(4, 11, 5, 2), StageUse(3, 10, 4, 1), StageUse(), StageUse(), StageUse(tables=1))
    assert overuse(MODEL, use) == [
        "stage 4 is in use, and the switch has 4 stages",
        "stage 0 needs 4 table slots, and has 3",
        "stage 0 needs 11 SRAM blocks, and has 10",
        "stage 0 needs 5 TCAM blocks, and has 4",
        "stage 0 needs 2 arrays, and has 1",
    ]
