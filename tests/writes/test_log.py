"""The store grows with a deployment's entries and not with its writes, and no tenant can write too fast."""

import asyncio
import itertools

import pytest

from tasuki.control.pacing import in_steps
from tasuki.entries import ItemChange, ItemKind, Space, TableEntry, Update, Verb
from tasuki.errors import QuotaError
from tasuki.p4 import Call, Masked
from tasuki.writes import Rates, Repeatable, Write, log, rates
from tasuki.writes.writer import Compact
from tests.simulator.world import Weather
from tests.simulator.writes import HISTORY_S, SCHEMA, TABLES, WritingWorld

CALM = Weather(edits=0, maintenance=0)


def test_the_log_stops_growing_while_the_same_rows_are_rewritten():
    world = WritingWorld(1, CALM)
    world.settle()
    world.tick(world._edit)
    world.settle()
    [deployment] = world.leader.state.deployments

    def stored_bytes_after(ticks):
        for value in range(1, ticks):
            world.tick(
                lambda value=value: world.leader.write(deployment, {(TABLES[value % 4], value % 3): value})
            )
        return sum(len(value) for key, value in world.store.values.items() if key.startswith("entries:"))

    first_hundred = stored_bytes_after(25) * 4
    assert stored_bytes_after(2000) < 2 * first_hundred


def test_a_tenant_that_writes_too_fast_waits_and_delays_no_other():
    limits = Rates()
    burst = int(rates.BURST_S * rates.WRITES_PER_S)
    waits_s = [limits.wait_s("greedy", 1, 100.0) for _ in range(burst + rates.WRITES_PER_S)]
    assert max(waits_s[: burst - 1]) == 0
    assert waits_s[-1] == pytest.approx(1, abs=0.01)
    assert limits.wait_s("modest", 1000, 100.0) == 0
    limits.wait_s("greedy", 40 * rates.UPDATES_PER_S, 100.0)
    with pytest.raises(QuotaError):
        limits.wait_s("greedy", 1, 100.0)


def test_a_tenant_that_writes_many_bytes_waits_for_them_and_delays_no_other():
    limits = rates.ByteRates()
    limits.charge("greedy", rates.BURST_BYTES, 100.0)
    assert limits.owed_s("greedy", 100.0) == 0
    limits.charge("greedy", 3 * rates.BYTES_PER_S, 100.0)
    assert (limits.owed_s("greedy", 101.0), limits.owed_s("modest", 101.0)) == (2, 0)


def test_a_receipt_takes_little_room_for_the_updates_that_were_rejected():
    """A deployment's last 256 are kept, and a controller that inserts all that it knows gets many errors."""
    world = WritingWorld(1, CALM)
    world.settle()
    world.tick(world._edit)
    world.settle()
    writes = world.leader.open(*world.leader.state.deployments)
    row = TableEntry("t0", (Masked(1, 255),), calls=(Call("set", (1,)),))
    write = Write([SCHEMA.check(Update(Verb.INSERT, row))] * 20_000, False, Repeatable.of("key", b"sent"))

    def decide():
        rejections = asyncio.run(in_steps(writes.decide(write))).rejections
        return {place: each if place <= 10 else each.code for place, each in rejections.items()}

    first = decide()
    assert len(first) == 19_999
    assert sum(map(len, writes.begin_save().values())) < 20_000
    assert decide() == first


def test_a_load_is_not_compacted_until_its_rows_are_written_again():
    def record(revision: int, is_new: bool) -> log.FeedRecord:
        changes = [ItemChange(b"key %d" % number, b"value", is_new or number != 7) for number in range(5000)]
        return log.record_of(revision, {Space(ItemKind.ROW, "routes"): changes})

    loaded = log.WriteLog()
    loaded.append(record(1, is_new=True))
    assert not loaded.is_worth_compacting(1)
    loaded.append(record(2, is_new=False))
    assert loaded.is_worth_compacting(2)


@pytest.mark.parametrize("lasting_rows", [0, 20_000])
@pytest.mark.parametrize(("batch", "row_bytes"), [(4000, 60), (20, 8000), (3, 60_000), (50, 40)])
def test_the_log_stays_level_while_rows_come_and_go_in_separate_writes(lasting_rows, batch, row_bytes):
    written, revisions, sizes = log.WriteLog(), itertools.count(1), []

    def write(numbers: range, value: bytes | None) -> None:
        changes = [ItemChange(b"key %d" % number, value, is_new=value is not None) for number in numbers]
        written.append(log.record_of(revision := next(revisions), {Space(ItemKind.ROW, "flows"): changes}))
        if written.is_worth_compacting(revision):
            written.replace(revision, log.compact(written.through(revision)))
        sizes.append(sum(record.size_bytes for record in written.records))

    write(range(-lasting_rows, 0), b"small")
    for first in range(0, 40 * batch, batch):
        write(range(first, first + batch), bytes(row_bytes))
        write(range(first, first + batch), None)
    assert max(sizes) <= 2.5 * sizes[1]


def test_every_log_of_every_deployment_is_compacted_while_all_are_busy_and_compacting_is_slow():
    world = WritingWorld(1, CALM)
    world.settle()
    while len(world.leader.state.deployments) < 2:
        world.tick(world._edit)
        world.settle()
    deployments = [world.leader.open(name) for name in world.leader.state.deployments]
    carry_out, waiting = world.leader.carry_out_write, []
    world.leader.carry_out_write = lambda each: (
        waiting.append(each) if isinstance(each, Compact) else carry_out(each)
    )
    # A version behind a pause has a second log, which gets the same writes.
    seconds, values, compacted = (
        {writes.id: log.WriteLog() for writes in deployments},
        itertools.count(1),
        set(),
    )
    for writes in deployments:
        writes._coming = (99, SCHEMA)
        writes.logs[99] = seconds[writes.id]

    def churn() -> None:
        for writes in deployments:
            second = seconds[writes.id]
            for record in writes.logs[writes.latest.build.lineage].after(
                max(second.last_changed.values(), default=0)
            ):
                second.append(record)
            world.leader.write(
                writes.id, {(table, key): next(values) for table in TABLES for key in range(3)}
            )

    for _ in range(6):
        while not waiting and world.now_s < 1000:
            world.tick(churn)
        until_s = world.now_s + 2 * HISTORY_S
        while world.now_s < until_s:
            world.tick(churn)
        [job] = waiting
        compacted.add(id(job.log))
        world.leader.writer.compacted(log.compact(waiting.pop().records))
    assert len(compacted) == 4


def test_no_one_listing_gets_the_next_turned_down():
    limits = Rates()
    assert limits.wait_s("large", rates.MOST_CHARGED_FOR_A_LISTING, 100.0) == 0
    assert 0 < limits.wait_s("large", 1, 100.0) <= rates.LONGEST_WAIT_S
