"""Deployments share a link by what is reserved for them, and what waits for it is cheap to move."""

import math
import sys
from collections import Counter
from dataclasses import replace

import pytest

from tasuki.emulator.engine import NativeLoop
from tasuki.forwarding import Deliver, Forward, LinkOutbox, NodeMachine, PacketBatch
from tasuki.forwarding.machine.outbox import NO_DEPLOYMENT, LinkShare
from tasuki.forwarding.messages import Bind, CellsUpdate, CellWrites, Close, Unbind
from tasuki.forwarding.packets import EXCESS, origin, record, split_records
from tasuki.forwarding.terms import Stamp
from tests.support.graphs import VNI, Graph, square, stateless
from tests.support.network import DictCells, datagram, frame

SMALL, LARGE = 1, 2


def piece(tag, size_bytes=1000):
    return PacketBatch(record(0, bytes(size_bytes - 4)), origin(0, tag, 0))


def bytes_by_tag(items):
    sizes = Counter()
    for item in items:
        sizes[item.place[0]] += len(item.records)
    return sizes


@pytest.mark.parametrize(
    ("mine", "theirs", "least"),
    [
        (LinkShare(0.75, 0), LinkShare(0.2, 0.8), 0.74),
        (LinkShare(0, 0.6), LinkShare(0.3, 0), 0.59),
        (LinkShare(), LinkShare(), 0.49),
    ],
    ids=["demand", "backups", "idle"],
)
def test_a_deployment_gets_what_is_reserved_for_it_however_much_another_sends(mine, theirs, least):
    outbox = LinkOutbox()
    for _ in range(500):
        outbox.put("large", piece(LARGE, 16_000), theirs)
    for _ in range(5000):
        outbox.put("small", piece(SMALL), mine)
    taken = [item for _ in range(400) for item in outbox.take(10_000)]
    sizes = bytes_by_tag(taken)
    assert sizes[SMALL] >= least * sizes.total()
    assert sizes[LARGE] >= 0.99 * theirs.demand * sizes.total()


def test_a_deep_queue_holds_up_its_own_messages_and_nobody_elses():
    outbox = LinkOutbox()
    outbox.put("large", piece(LARGE))
    outbox.put("large", Close(1, 0))
    outbox.put(NO_DEPLOYMENT, Unbind(1))
    outbox.put("small", Bind(2))
    assert outbox.take(0) == [Bind(2)]
    assert outbox.take(math.inf) == [piece(LARGE), Close(1, 0), Unbind(1)]


def test_register_writes_wait_for_credit_and_other_deployments_packets_pass_them():
    outbox, writes = (
        LinkOutbox(),
        CellWrites(1, 1, False, (CellsUpdate("register", None, Stamp(1, 0, 1), bytes(1 << 20)),)),
    )
    for _ in range(4):
        outbox.put("holder", writes)
    outbox.put("bystander", piece(SMALL), LinkShare(0.1, 0))
    assert outbox.take(0, 0) == []
    assert outbox.take(2000, 2000) == [piece(SMALL), writes]
    assert outbox.take(0, 1) == [writes]


def test_register_writes_do_not_wait_behind_their_deployments_packets():
    outbox, writes = (
        LinkOutbox(),
        CellWrites(1, 1, False, (CellsUpdate("register", None, Stamp(1, 0, 1), bytes(8)),)),
    )
    for item in (*[piece(LARGE)] * 100, writes):
        outbox.put("holder", item)
    assert writes in outbox.take(2000)


def test_only_the_longest_queue_is_shed_once_memory_has_run_out():
    outbox = LinkOutbox()
    for tag, pieces in [(LARGE, 100), (SMALL, 10)]:
        for _ in range(pieces):
            outbox.put(str(tag), piece(tag))
    assert bytes_by_tag(outbox.shed(outbox.size_bytes / 2)) == {LARGE: 55_000}
    assert outbox.holds_packets_of(SMALL)


def endpoint(routes, **options):
    """Returns a machine for `west` whose neighbours have bound the routes, and have taken no packet."""
    machine = NodeMachine("west", square(), segments=None, new_cells=DictCells, **options)
    machine.install(routes)
    for neighbour in "ac":
        machine.receive(neighbour, Bind(routes.generation))
    machine.commit(routes.deployment, (routes.generation,))
    return machine


def marks_sent_to(machine, neighbour):
    batches = [item for item in machine.take(neighbour, math.inf) if isinstance(item, PacketBatch)]
    return [tag & EXCESS for batch in batches for tag, _ in split_records(batch.records)]


def test_a_switch_shares_a_link_by_what_its_routes_reserve():
    machine = NodeMachine("b", square(mbps=100), segments=None, new_cells=DictCells)
    for generation, mbps in [(SMALL, 80), (LARGE, 10)]:
        graph = Graph(generation)
        out = graph.add("d", Forward(), {0: (graph.add("east", Deliver(2)),)})
        graph.add("a", Forward(), {0: (graph.add("b", Forward(), {0: (out,)}),)})
        machine.install(
            replace(graph.routes()["b"], deployment=str(generation), reserved_mbps={"d": (mbps, 0)})
        )
        for neighbour in "ad":
            machine.receive(neighbour, Bind(generation))
        machine.commit(str(generation), (generation,))
        machine.receive_packets("a", record(100 * generation, bytes(1000)) * 2000)
    machine.advance()
    sizes = bytes_by_tag(item for item in machine.take("d", 1_000_000) if isinstance(item, PacketBatch))
    assert sizes[100 * SMALL] > 0.78 * sizes.total()


def test_excess_keeps_its_mark_on_a_backup():
    machine, marks = endpoint(stateless(1)["west"]), [0, EXCESS, EXCESS, 0]
    machine.enter(b"".join(record(mark, datagram(VNI, frame(0, 0))) for mark in marks))
    machine.advance()
    machine.end_session("a")
    assert marks_sent_to(machine, "c") == marks


@pytest.mark.parametrize("dead", ["a", "ac"], ids=["backup", "buffer"])
def test_python_does_nothing_for_each_packet_that_waited_for_a_dead_link(dead):
    machine, packets, calls = endpoint(stateless(1)["west"], new_loop=NativeLoop), 200_000, Counter()
    machine.enter(record(0, datagram(VNI, bytes(14))) * packets)
    machine.advance()
    sys.setprofile(lambda _frame, event, _argument: calls.update([event]))
    try:
        for neighbour in dead:
            machine.end_session(neighbour)
        machine.advance()
    finally:
        sys.setprofile(None)
    assert calls["call"] < packets / 10
    assert machine.counts() == {"tenant": {"entered": packets}}
    assert len(marks_sent_to(machine, "c")) == (packets if dead == "a" else 0)
