"""A segment that cannot keep up holds its own packets back, and nobody else's."""

import dataclasses
import math

from tasuki.forwarding import NodeMachine, PacketBatch
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.machine.traffic.holds import MOST_DEFERRED_S, MOST_HELD_BYTES
from tasuki.forwarding.messages import Bind, Close, Flush
from tasuki.forwarding.packets import EXCESS, MOST_EXCESS_S, MOST_RUN_S, record, split_records
from tests.support.graphs import square, stateless
from tests.support.network import DictCells

SLOW, FAST, PACKET_S = 100, 200, 0.001


class Switch:
    """Runs a slow deployment's segment and a fast one's, by a clock that only the slow one moves."""

    def __init__(self):
        self.cpu_s, self.sent = 0.0, []
        self.machine = NodeMachine(
            "a",
            square(),
            segments=lambda binding, _: Segment(self, PACKET_S if binding.bank == "bank1" else 0),
            new_cells=DictCells,
            new_loop=lambda budget_bytes: PacketLoop(budget_bytes, lambda: self.cpu_s),
        )
        for generation, deployment in [(1, "slow"), (2, "fast")]:
            self.machine.install(dataclasses.replace(stateless(generation)["a"], deployment=deployment))
            for neighbour in ("west", "b", "d"):
                self.machine.receive(neighbour, Bind(generation))
            self.machine.commit(deployment, (generation,))

    def receive(self, tag, numbers, size_bytes=4):
        self.machine.receive_packets("west", b"".join(record(tag, n.to_bytes(size_bytes)) for n in numbers))
        self.send()

    def send(self):
        self.machine.advance()
        for item in self.machine.take("b", math.inf):
            if isinstance(item, PacketBatch):
                self.sent += [(tag, int.from_bytes(frame)) for tag, frame in split_records(item.records)]
            elif isinstance(item, Close | Flush):
                self.sent.append(item)

    def finish(self):
        while self.machine.needs_turn:
            before_s = self.cpu_s
            self.machine.next_turn()
            self.send()
            assert self.cpu_s - before_s <= MOST_RUN_S + 2 * PACKET_S


class Segment:
    waiting_copies, reads_queues = 0, False

    def __init__(self, switch, packet_s):
        self._switch, self._packet_s = switch, packet_s

    def meet(self, revision, _stamps):
        return revision

    def process(self, _port, frame):
        self._switch.cpu_s += self._packet_s
        return 2, frame, 0


def test_another_deployments_packets_pass_a_slow_ones_which_all_follow_in_order():
    switch = Switch()
    switch.receive(SLOW, range(1000))
    switch.receive(FAST, [7])
    assert (FAST, 7) in switch.sent
    assert switch.cpu_s <= 2 * MOST_RUN_S + 2 * PACKET_S
    switch.receive(SLOW, range(1000, 2000))
    switch.machine.receive("west", Close(1, 0))
    switch.finish()
    switch.send()
    switch.sent.remove((FAST, 7))
    assert switch.sent == [*((SLOW, number) for number in range(2000)), Close(1, 0)]
    assert switch.machine.deferred_bytes() == {}


def test_a_fast_segment_is_not_deferred_when_many_links_bring_their_backlog_in_one_turn():
    switch, packet_s = Switch(), 2e-6
    switch.machine.runner(2, 0)._packet_s = packet_s
    switch.receive(FAST, range(packets := round(2 * MOST_RUN_S / packet_s)), size_bytes=256)
    assert len(switch.sent) == packets


def test_what_waits_for_a_fast_link_is_handled_a_millisecond_at_a_time():
    machine = Switch().machine
    machine.receive_packets("west", record(FAST, bytes(246)) * 5000)
    machine.advance()
    batches = [item for item in machine.take("b", math.inf) if isinstance(item, PacketBatch)]
    assert [len(batch.records) for batch in batches] == [125_000] * 10


def test_deferred_excess_is_dropped_once_it_has_had_its_time():
    switch = Switch()
    switch.receive(SLOW | EXCESS, range(1000))
    switch.receive(SLOW, range(10))
    switch.finish()
    assert switch.sent[-10:] == [(SLOW, number) for number in range(10)]
    assert switch.cpu_s < 2 * MOST_EXCESS_S
    assert switch.machine.counts()["slow"] == {"over_demand": 1010 - len(switch.sent)}


def test_a_deployment_is_blamed_for_its_time_and_not_for_its_packets():
    switch = Switch()
    switch.receive(FAST, range(1000))
    switch.receive(SLOW, range(10))
    work_s = {routes.deployment: each_s for routes, each_s in switch.machine.take_work()}
    assert work_s["slow"] > 100 * work_s["fast"]


def test_packets_that_would_block_a_drain_for_ever_are_dropped_and_counted():
    switch, packets = Switch(), round(2 * MOST_DEFERRED_S / PACKET_S)
    switch.receive(SLOW, range(packets), size_bytes=500)
    switch.finish()
    assert MOST_DEFERRED_S < switch.cpu_s < MOST_DEFERRED_S + 1
    assert switch.machine.counts()["slow"] == {"hold_overflow": packets - len(switch.sent)}


def test_several_slow_deployments_hold_a_drain_up_no_longer_than_one():
    switch, packet_s = Switch(), 0.1
    for generation, tag in [(1, SLOW), (2, FAST)]:
        switch.machine.runner(generation, 0)._packet_s = packet_s
        switch.receive(tag, range(round(MOST_DEFERRED_S / packet_s)))
    while switch.machine.needs_turn:
        switch.machine.next_turn()
        switch.send()
    assert MOST_DEFERRED_S < switch.cpu_s < MOST_DEFERRED_S + 1


def test_several_slow_deployments_take_turns_and_keep_the_links_waiting_no_longer_than_one():
    switch = Switch()
    switch.machine.runner(2, 0)._packet_s = PACKET_S
    for tag in (SLOW, FAST):
        switch.receive(tag, range(1000))
    switch.finish()
    for tag in (SLOW, FAST):
        assert [number for each, number in switch.sent if each == tag] == list(range(1000))
    assert {tag for tag, _ in switch.sent[1000:1100]} == {SLOW, FAST}


def test_one_deployments_holds_leave_room_for_other_deployments():
    switch = Switch()
    switch.receive(SLOW, range(100))
    for _ in range(MOST_HELD_BYTES // 6_000_000 + 5):
        switch.receive(SLOW, range(100), size_bytes=60_000)
    assert switch.machine.counts()["slow"]["hold_overflow"]
    switch.machine.runner(2, 0)._packet_s = PACKET_S
    for _ in range(5):
        switch.receive(FAST, range(100), size_bytes=60_000)
    assert switch.machine.deferred_bytes()["fast"] > 20_000_000
    assert "hold_overflow" not in switch.machine.counts()["fast"]


def test_a_flush_stays_behind_the_packets_that_a_slow_segment_has_yet_to_run_and_no_others():
    """A port waits only 2 s after a flush, and the rack that has sent it may never stop sending."""
    switch = Switch()
    switch.receive(SLOW, range(1000))
    switch.machine.receive("west", flush := Flush(1, 0, 0, missed=3))
    switch.send()
    switch.receive(SLOW, range(1000, 3000))
    switch.finish()
    assert switch.sent.index((SLOW, 999)) < switch.sent.index(flush) < switch.sent.index((SLOW, 1500))
