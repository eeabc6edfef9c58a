"""At each revision, a replica does what the interpreter does with the entries as they were then."""

from collections import deque
from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import NativeLoop, Segment
from tasuki.entries import (
    Catalog,
    Contents,
    ContentsView,
    DefaultAction,
    Rejection,
    Schema,
    SelectorGroup,
    TableEntry,
    Transaction,
    Update,
    Verb,
)
from tasuki.forwarding.feeds import Feed, take_feed
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.packets import MARKER, REVISION_MARKER, REVISIONS, GroupExit, PacketEvent, Rule, record
from tasuki.writes.log import compact, record_of
from tests.support.machine_code import machine_code_of
from tests.support.programs import samples
from tests.support.programs.drawing import draw_entries, draw_packets
from tests.support.programs.full_tables import KINDS, full_table

NOW_US = 5


class History:
    """Random writes, whose rows are drawn from `pool`, and the entries after each."""

    def __init__(self, program, entries, pool, random, *, first_revision=1, revisions=12, most_updates=30):
        schema = Schema.of(program)
        contents = Contents(Catalog.of(program, schema, entries).base)
        self.records, self.entries = [], {}
        for revision in range(first_revision, first_revision + revisions):
            transaction = Transaction(contents)
            for index in range(random.randrange(1, most_updates)):
                checked = schema.check(draw_update(pool, random))
                if not isinstance(checked, Rejection):
                    transaction.apply(checked, schema, revision << 24 | index)
            self.records.append(record_of(revision, transaction.changes()))
            self.entries[revision] = ContentsView(schema, contents).entries(schema.tables)


def draw_update(pool, random):
    name, held = random.choice([each for each in pool.tables.items() if each[1].rows])
    row, calls = random.choice(held.rows), random.choice(held.rows).calls
    if random.random() < 0.05:
        return Update(Verb.MODIFY, DefaultAction(name, random.choice([None, calls[0]])))
    return Update(random.choice(list(Verb)), TableEntry(name, row.match, row.priority, calls))


def feed(runner, records, *, after=0, floor=0, stamp=0):
    *_, fed = take_feed(Feed(0, 0, 0, after, records[-1].revision, tuple(records), floor, stamp), runner)
    return fed


def check_revisions(program, runner, history, packets, revisions):
    for revision in revisions:
        interpreter = p4.Interpreter(program, history.entries[revision])
        assert runner.meet(revision % REVISIONS) == revision % REVISIONS
        for port, frame in packets:
            expected = interpreter.process(port, frame, now_us=NOW_US)
            assert runner.process(port, frame, NOW_US)[:2] == (expected.port, expected.frame)


def stateless(program):
    """Its outputs must not depend on earlier packets."""
    nodes = {}
    for name, node in program.ingress.nodes.items():
        if isinstance(node, p4.Table):
            actions = tuple(
                a if a.name != "remember" else p4.Action(a.name, a.parameters) for a in node.actions
            )
            node = replace(node, actions=actions)
        nodes[name] = node
    return replace(program, ingress=p4.ControlFlow(program.ingress.start, nodes))


def distinct(pool):
    return p4.Entries(
        {"table": p4.TableEntries(tuple({row.match: row for row in pool.of("table").rows}.values()))}
    )


def half_of(pool):
    return p4.Entries(
        {name: p4.TableEntries(held.rows[::2], held.default) for name, held in pool.tables.items()}
    )


@pytest.mark.parametrize("seed", range(12))
def test_every_kind_of_table_is_looked_up_as_of_any_revision(seed):
    program, random = stateless(samples.everything()), Random(seed)
    packets = draw_packets(program, random, count=40, ports=(1, 2))
    pool = draw_entries(program, packets, random, ports=(1, 2), groups=True)
    history, segment = History(program, half_of(pool), pool, random), Segment(program)
    if seed == 0:
        segment.machine_code.install(machine_code_of(segment))
    runner = segment.bind(segment.load_bank(half_of(pool)))
    feed(runner, history.records[:8])
    check_revisions(program, runner, history, packets, range(1, 9))
    feed(runner, history.records[8:], after=8, floor=6)
    assert runner.meet(5) is None
    check_revisions(program, runner, history, packets, range(6, 13))


@pytest.mark.parametrize("kind", KINDS)
def test_a_replica_that_missed_a_compaction_starts_again(kind):
    program, pool, frames = full_table(kind, 60, random := Random(kind))
    pool = distinct(pool)
    history, segment = History(program, half_of(pool), pool, random), Segment(program)
    runner = segment.bind(segment.load_bank(half_of(pool)))
    feed(runner, history.records[:4])
    fed = feed(runner, [*compact(history.records[:10]), *history.records[10:]], floor=10)
    assert fed.through == 12
    check_revisions(program, runner, history, [(1, frame) for frame in frames], [10, 11, 12])


@pytest.mark.parametrize("kind", KINDS)
def test_rows_come_and_go_in_a_large_table(kind):
    program, pool, frames = full_table(kind, 900, random := Random(kind))
    history, segment = (
        History(program, half_of(distinct(pool)), pool, random, most_updates=600),
        Segment(program),
    )
    runner = segment.bind(segment.load_bank(half_of(distinct(pool))))
    for after, each in enumerate(history.records):
        feed(runner, [each], after=after, floor=after)
    check_revisions(program, runner, history, [(1, frame) for frame in frames[:300]], [11, 12])


def test_a_packet_finds_its_revision_although_it_has_only_the_low_bits():
    program, pool, frames = full_table("exact", 20, random := Random(1))
    history = History(program, p4.Entries(), pool, random, first_revision=3 * REVISIONS - 6)
    segment = Segment(program)
    runner = segment.bind(segment.load_bank(p4.Entries()))
    feed(runner, history.records)
    revisions = [revision for revision in history.entries if revision % REVISIONS]
    check_revisions(program, runner, history, [(1, frame) for frame in frames], revisions)


def test_both_loops_keep_each_packet_at_its_revision():
    program, pool, frames = full_table("exact", 20, Random(2))
    history, outcomes = History(program, p4.Entries(), pool, Random(2)), []
    for loop in (NativeLoop(99), PacketLoop(99)):
        segment, random = Segment(program), Random(2)
        runner = segment.bind(segment.load_bank(p4.Entries()))
        feed(runner, history.records, floor=3, stamp=7)
        loop.set_rule(1, Rule(frozenset({1}), {0: GroupExit(2, 5)}, runner))
        loop.set_rule(2, Rule(frozenset({1}), {0: GroupExit(2, 6)}))
        for frame in frames:
            marker = record(MARKER, REVISION_MARKER.pack(random.choice((1, 2)), random.randrange(13)))
            loop.process(1, marker * (random.random() < 0.3) + record(random.choice((1, 2)), frame) * 2)
        [(_, records, origins)] = loop.take()
        outcomes.append((loop.with_markers(2, records, origins), sorted(loop.take_counts())))
    assert outcomes[0] == outcomes[1]
    assert any(event == PacketEvent.TOO_LATE for _, event, _ in outcomes[0][1])


def test_a_modified_row_goes_on_counting():
    program = samples.everything()
    table, schema, segment = program.tables()["by_mask"], Schema.of(program), Segment(program)
    runner, transaction = segment.bind(segment.load_bank(p4.Entries())), Transaction(Contents())
    match = (p4.Masked(0, 0), p4.Masked(0, 0))
    for revision, verb in enumerate((Verb.INSERT, Verb.MODIFY, Verb.DELETE), 1):
        entry = TableEntry(table.name, match, 9, (p4.Call("forward", (revision,)),))
        transaction = Transaction(transaction.contents)
        transaction.apply(schema.check(Update(verb, entry)), schema, revision << 24)
        feed(runner, [record_of(revision, transaction.changes())], after=revision - 1, floor=revision)
        runner.meet(revision)
        runner.process(1, samples.frame())
    assert segment.counters()["hits"] == {p4.row_id(match, 9): (2, 2 * len(samples.frame()))}


def test_the_row_of_an_empty_group_makes_a_miss_and_no_shorter_prefix_wins():
    show = p4.Action("show", (p4.Parameter("value", 8),), (p4.Assign(samples.OUT, p4.Param(0)),))
    selector = p4.Calculation("identity", (samples.B,))
    table = p4.Table("hops", (p4.Key("a", samples.A, "lpm"),), (show,), None, None, selector=selector)
    program = samples.program([table])
    schema = Schema.of(program, [p4.ActionProfile("paths", ("hops",), 4, has_selector=True)])
    transaction = Transaction(Contents())
    for entity in (
        SelectorGroup("paths", 1),
        TableEntry("hops", (p4.Masked(0x10, 0xF0),), calls=(p4.Call("show", (7,)),)),
        TableEntry("hops", (p4.Masked(0x11, 0xFF),), group=1),
    ):
        assert transaction.apply(schema.check(Update(Verb.INSERT, entity)), schema, 1) is None
    segment = Segment(program)
    runner = segment.bind(segment.load_bank(p4.Entries()))
    feed(runner, [record_of(1, transaction.changes())])
    runner.meet(1)
    interpreter = p4.Interpreter(program, ContentsView(schema, transaction.contents).entries(["hops"]))
    for key, shown in ((0x12, 7), (0x11, 0)):
        outcome = interpreter.process(1, samples.frame(a=key))
        assert samples.out_of(outcome) == shown
        assert runner.process(1, samples.frame(a=key), NOW_US)[1] == outcome.frame


def test_the_row_of_an_empty_group_counts_a_hit():
    selector, key = p4.Calculation("identity", (samples.B,)), p4.Key("a", samples.A, "exact")
    table = p4.Table("hops", (key,), (p4.Action("go"),), None, None, selector=selector, direct_counter="hits")
    program = samples.program([table])
    schema = Schema.of(program, [p4.ActionProfile("paths", ("hops",), 4, has_selector=True)])
    transaction = Transaction(Contents())
    for entity in (SelectorGroup("paths", 1), TableEntry("hops", (p4.Masked(1, 0xFF),), group=1)):
        transaction.apply(schema.check(Update(Verb.INSERT, entity)), schema, 1)
    segment = Segment(program)
    runner = segment.bind(segment.load_bank(p4.Entries()))
    feed(runner, [record_of(1, transaction.changes())])
    runner.meet(1)
    for key in (1, 2, 1):
        runner.process(1, samples.frame(a=key), NOW_US)
    assert segment.counters() == {
        "hits": {p4.row_id((p4.Masked(1, 0xFF),), 0): (2, 2 * len(samples.frame()))}
    }


def test_a_row_counts_and_runs_however_many_slots_other_rows_have_taken():
    key = p4.Key("a", samples.A, "exact")
    program = samples.program(
        [p4.Table("flows", (key,), (p4.Action("go"),), None, None, direct_counter="hits")]
    )
    schema, segment, contents = Schema.of(program), Segment(program), Contents()
    replica = segment.replica(segment.load_bank(p4.Entries()))
    runners = [segment.bind(replica), segment.bind(replica)]
    for revision in (1, 2):
        row = TableEntry("flows", (p4.Masked(revision, 0xFF),), calls=(p4.Call("go"),))
        transaction = Transaction(contents)
        transaction.apply(schema.check(Update(Verb.INSERT, row)), schema, revision)
        feed(runners[0], [record_of(revision, transaction.changes())], after=revision - 1)
        for runner in runners:
            runner.meet(revision)
            assert runner.process(1, samples.frame(a=revision)).frame == samples.frame(a=revision)
        deque(map(replica.counters["flows"].slots.take, range(1 << 22)), maxlen=0)
    assert [packets for packets, _ in segment.counters()["hits"].values()] == [2, 2]
