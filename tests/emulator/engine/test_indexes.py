"""Tables of any shape give a batch of packets the interpreter's answers, also once rows have been deleted."""

import contextlib
import os
from random import Random

import numpy as np
import pytest

from tasuki import p4
from tasuki.emulator.engine import NativeLoop, Segment
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.packets import GroupExit, Rule, record
from tests.emulator.engine.test_replica import History, check_revisions, feed
from tests.support.programs import samples
from tests.support.programs.full_tables import program_with_a_table

EFFORT = int(os.environ.get("TASUKI_FUZZ", "1"))
KEY_KINDS = [
    ("exact",),
    ("exact", "exact"),
    ("lpm",),
    ("exact", "lpm"),
    ("lpm", "exact"),
    ("exact", "lpm", "exact"),
    ("ternary",),
    ("ternary", "lpm"),
    ("range",),
    ("range", "ternary"),
]


def near(value, bits, random):
    """Real keys come in clusters, so that rows share long prefixes and lie inside each other."""
    return (
        value ^ random.getrandbits(random.choice([0, 1, 4, bits])) << random.randrange(bits) & (1 << bits) - 1
    )


def draw_match(kind, bits, value, masks, random):
    ones = (1 << bits) - 1
    if kind == "range":
        return p4.Range(value, min(ones, value + random.getrandbits(random.randrange(bits))))
    mask = {
        "exact": ones,
        "lpm": ones & -1 << random.randint(0, bits),
        "ternary": ones & random.choice(masks),
    }
    return p4.Masked(value & mask[kind], mask[kind])


def draw_table(kinds, size, random):
    widths = {f"k{number}": random.choice([3, 9, 12, 32, 61, 64, 128]) for number in range(len(kinds))}
    keys = tuple(p4.Key(name, p4.Field("flow", name), kind) for name, kind in zip(widths, kinds, strict=True))
    padding_bits = 8 - sum(widths.values()) % 8
    program = program_with_a_table({"padding": padding_bits, **widths}, keys, 2 * size)
    has_priorities = program.tables()["table"].has_priorities
    masks = [random.getrandbits(128) for _ in range(random.choice([1, 2, 99]))]
    values = [[random.getrandbits(bits) for bits in widths.values()]]
    for _ in range(2 * size):
        values.append(
            [near(*each, random) for each in zip(random.choice(values), widths.values(), strict=True)]
        )
    rows = {}
    for number, key in enumerate(values[:size], 1):
        fields = zip(kinds, widths.values(), key, strict=True)
        match = tuple(draw_match(*field, masks, random) for field in fields)
        rows[match] = p4.Entry(match, (p4.Call("answer", (number,)),), has_priorities * random.randint(1, 99))
    frames = []
    for key in random.choices(values, k=48):
        bits = "".join(f"{value:0{width}b}" for value, width in zip(key, widths.values(), strict=True))
        frames.append(samples.frame(rest=int(bits, 2).to_bytes((padding_bits + len(bits)) // 8)))
    held = p4.TableEntries(p4.by_precedence(rows.values(), priorities=has_priorities))
    return program, p4.Entries({"table": held}), frames


def check_batch(runner, frames):
    """The Python loop runs one packet at a time, and the native one sixteen."""
    outcomes = []
    for loop in (NativeLoop(48), PacketLoop(48)):
        loop.set_rule(0, Rule(frozenset({0}), {0: GroupExit(1, 0)}, runner))
        loop.process(0, b"".join(record(0, frame) for frame in frames))
        outcomes.append(loop.take())
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("seed", range(EFFORT))
@pytest.mark.parametrize("kinds", KEY_KINDS, ids="-".join)
@pytest.mark.usefixtures("every_engine")
def test_the_first_row_that_matches_and_has_not_been_deleted_wins(kinds, seed):
    random = Random(f"{kinds} {seed}")
    for size in (7, 30, 40, 70, 200, 700, 3500):
        program, entries, frames = draw_table(kinds, size, random)
        segment, history = (
            Segment(program),
            History(program, entries, entries, random, revisions=2, most_updates=size),
        )
        runner, packets = segment.bind(segment.load_bank(entries)), [(1, frame) for frame in frames]
        history.entries[0] = entries
        check_revisions(program, runner, history, packets, [0])
        check_batch(runner, frames)
        feed(runner, history.records, stamp=2)
        check_revisions(program, runner, history, packets, [2])
        check_batch(runner, frames)


@pytest.mark.parametrize("kind", ["range", "ternary"])
def test_the_first_row_wins_although_a_large_table_sorts_its_rows_into_blocks(kind):
    """The early rows, which stay in order, match next to nothing. Many later ones overlap."""
    random, count = Random(kind), 70_000
    program = program_with_a_table({"key": 32}, (p4.Key("key", p4.Field("flow", "key"), kind),), count)
    lows = np.array([random.getrandbits(31) for _ in range(count)])
    spans = np.array([(1 << random.randint(0, 24 * (number > 3000))) - 1 for number in range(count)])
    lows &= -1 if kind == "range" else ~spans
    rows = []
    for number, (low, span) in enumerate(zip(lows.tolist(), spans.tolist(), strict=True), 1):
        match = p4.Range(low, low + span) if kind == "range" else p4.Masked(low, 0xFFFF_FFFF ^ span)
        rows.append(p4.Entry((match,), (p4.Call("answer", (number,)),)))
    segment = Segment(program)
    runner = segment.bind(segment.load_bank(p4.Entries({"table": p4.TableEntries(tuple(rows))})))
    highs = lows + spans
    for key in random.choices(lows.tolist(), k=3000):
        first = 1 + np.argmax((lows <= key) & (key <= highs))
        assert samples.out_of(runner.process(1, samples.frame(rest=key.to_bytes(4)))) == first


@pytest.mark.parametrize("kinds", KEY_KINDS, ids="-".join)
def test_a_damaged_index_is_refused_or_gives_only_the_tables_own_rows(kinds):
    random = Random(str(kinds))
    for size in (200, 2500):
        program, entries, frames = draw_table(kinds, size, random)
        segment = Segment(program)
        bank, [shape] = segment.load_bank(entries), segment.image.compiled.shapes
        words, intact = memoryview(bank.words).cast("I"), bytes(bank.words)
        index_at = 2 * (
            4 + shape.range_words + (len(entries.of("table").rows) + 1) * (2 * shape.key_words + 1)
        )
        for _ in range(40 * EFFORT):
            bank.words[:] = intact
            for place in random.choices(range(index_at, len(words))[: random.choice([40, 9999])], k=3):
                words[place] = random.choice([0, 1 << 31]) | random.getrandbits(random.randint(1, 31))
            with contextlib.suppress(ValueError):
                runner = segment.bind(bank)
                assert all(samples.out_of(runner.process(1, frame)) <= size for frame in frames)
