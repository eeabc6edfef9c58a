"""Whatever was acknowledged finds room on the switch, and a replica that fails there harms no other."""

import itertools

import pytest
from msgspec import structs

from tasuki import p4, stock
from tasuki.emulator import engine
from tasuki.entries import Catalog, Contents, Schema, TableEntry, Transaction, Update, Verb
from tasuki.errors import InputError
from tasuki.forwarding.feeds import Feed, take_feed
from tasuki.stock.tables import most_rows
from tasuki.stock_agent.replicas import StockReplica, StockRunner
from tasuki.stock_agent.segments import StockSegment
from tasuki.writes.log import record_of
from tests.support.programs import samples
from tests.support.stock import one_switch, run

MARK = p4.Action("mark", (p4.Parameter("value", 16),), (p4.Assign(samples.OUT, p4.Param(0)),))
TABLE = p4.Table("t", (p4.Key("a", samples.A, "exact"),), (MARK,), p4.Call("mark", (0,)), None, max_size=4)
PROGRAM, NO_ENTRIES = samples.program([TABLE], []), p4.Entries({})


def rewrites(count):
    """Revision n gives the one row the value n."""
    schema = Schema.of(PROGRAM)
    contents = Contents(Catalog.of(PROGRAM, schema, NO_ENTRIES).base)
    for revision in range(1, count + 1):
        row = TableEntry("t", (p4.Masked(0, 255),), calls=(p4.Call("mark", (revision,)),))
        transaction, verb = Transaction(contents), Verb.MODIFY if revision > 1 else Verb.INSERT
        transaction.apply(schema.check(Update(verb, row)), schema, revision)
        yield record_of(revision, transaction.changes())


def runners_on(switch, program=PROGRAM, entries=NO_ENTRIES):
    """Yield one runner after another, each with a replica of its own."""
    switch.load(stock.link({"only": program}))
    running = engine.Segment(program)
    segment = StockSegment(switch, switch.linked.segments["only"], running)
    for number in itertools.count(1):
        twin = running.bind(running.load_bank(entries))
        replica = StockReplica(switch, segment, number, entries, lambda _: None)
        list(replica.load())
        replica.attach(twin.replica, running.image.formats)
        yield StockRunner(replica, twin, 0)


def fed(runner, records, floor=0):
    *_, answer = take_feed(Feed(0, 0, 0, 0, records[-1].revision, tuple(records), floor), runner)
    return answer.through


def value_met(switch, runner, revision, a=0):
    replica = runner.replica
    _, frame = run(
        switch, replica.segment.slot, 1, samples.frame(a=a), replica=replica.number, revision=revision
    )
    return samples.out_of(p4.PacketOutcome(0, frame))


def test_a_feed_that_found_no_room_is_finished_once_the_floor_has_risen(new_lab):
    records = tuple(rewrites(last := most_rows(TABLE) + 20))
    with one_switch(new_lab) as switch:
        runner = next(runners_on(switch))

        def feed(after, through, floor=0):
            *_, answer = take_feed(Feed(0, 0, 0, after, through, records[after:through], floor), runner)
            return answer.through

        assert feed(0, 100) == 100
        with pytest.raises(InputError, match="no room"):
            feed(100, last)
        feed(100, 100, floor=100)
        assert feed(100, last, floor=100) == last
        assert [value_met(switch, runner, revision) for revision in (100, 101, last)] == [100, 101, last]


def test_two_full_replicas_each_take_a_write_that_replaces_all_their_rows(new_lab):
    size, (key,) = 300, TABLE.keys
    table = structs.replace(TABLE, keys=(structs.replace(key, field=samples.OUT),), max_size=size)
    program, ones = samples.program([table], []), (1 << PROGRAM.bits(samples.OUT)) - 1
    rows = [p4.Entry((p4.Masked(n, ones),), (p4.Call("mark", (1,)),)) for n in range(size)]
    entries, schema = p4.Entries({"t": p4.TableEntries(rows)}), Schema.of(program)
    contents, records = Contents(Catalog.of(program, schema, entries).base), []
    for revision in (1, 2):
        transaction = Transaction(contents)
        for each in rows:
            row = TableEntry("t", each.match, calls=(p4.Call("mark", (10 * revision,)),))
            transaction.apply(schema.check(Update(Verb.MODIFY, row)), schema, revision)
        records.append(record_of(revision, transaction.changes()))
    with one_switch(new_lab) as switch:
        old, new = itertools.islice(runners_on(switch, program, entries), 2)
        assert fed(old, records[:1]) == 1
        assert fed(new, records, floor=1) == 2  # As after a restart: what is below the floor takes no room.
        assert (value_met(switch, old, 1), value_met(switch, new, 2)) == (10, 20)


def test_a_replica_that_is_ahead_leaves_another_room_to_catch_up(new_lab):
    records = list(rewrites(2 * most_rows(TABLE)))
    with one_switch(new_lab) as switch:
        ahead, behind = itertools.islice(runners_on(switch), 2)
        with pytest.raises(InputError, match="no room"):
            fed(ahead, records)
        assert fed(behind, records[: ahead.replica.through]) == ahead.replica.through


def test_a_write_that_the_switch_rejects_fails_only_its_own_replica(new_lab):
    records = list(rewrites(2))
    with one_switch(new_lab) as switch:
        rejected, other = itertools.islice(runners_on(switch), 2)
        fed(rejected, records[:1])
        calls = rejected.replica.segment.rooms["t"].calls
        calls.give_back(calls.end - 1)  # The next row's call then has a number that the switch has already.
        for _ in range(2):
            with pytest.raises(InputError, match="rejected rows"):
                fed(rejected, records)
        assert fed(other, records) == 2
        assert (value_met(switch, rejected, 1), value_met(switch, other, 2)) == (1, 2)
