"""A feed that runs out of room halfway is taken up where it stopped."""

import pytest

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


def runner_on(switch):
    switch.load(stock.link({"only": PROGRAM}))
    running = engine.Segment(PROGRAM)
    twin = running.bind(running.load_bank(NO_ENTRIES))
    segment = StockSegment(switch, switch.linked.segments["only"], running)
    replica = StockReplica(switch, segment, 1, NO_ENTRIES, lambda _: None)
    list(replica.load())
    replica.attach(twin.replica, running.image.formats)
    return StockRunner(replica, twin, 0)


def test_a_feed_that_found_no_room_is_finished_once_the_floor_has_risen(new_lab):
    records = tuple(rewrites(last := most_rows(TABLE) + 20))
    with one_switch(new_lab) as switch:
        runner = runner_on(switch)

        def feed(after, through, floor=0):
            *_, fed = take_feed(Feed(0, 0, 0, after, through, records[after:through], floor), runner)
            return fed.through

        def value_at(revision):
            _, frame = run(switch, runner.replica.segment.slot, 1, samples.frame(a=0), revision=revision)
            return samples.out_of(p4.PacketOutcome(0, frame))

        assert feed(0, 100) == 100
        with pytest.raises(InputError, match="no room"):
            feed(100, last)
        feed(100, 100, floor=100)
        assert feed(100, last, floor=100) == last
        assert [value_at(revision) for revision in (100, 101, last)] == [100, 101, last]
