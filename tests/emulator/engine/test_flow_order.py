"""In both packet loops, a first segment drops a late packet only if its own flow may have passed it."""

from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import NativeLoop, Segment
from tasuki.forwarding.flow_order import REMEMBERED_FLOWS
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.marks import Lanes, Mark, Ordering
from tasuki.forwarding.packets import MARK_MARKER, MARKER, PacketEvent, Rule, record
from tests.support.programs import samples

pytestmark = pytest.mark.parametrize("new_loop", [NativeLoop, PacketLoop])
ORDERINGS = (
    Ordering((0, 1), sees_flows=True),
    Ordering((1,), sees_flows=True),
    Ordering((0,), sees_flows=True),
    Ordering((0, 1)),
)
"""By tag. Versions may put two registers in one segment or in two, which may be the first or not."""


def new_holder(new_loop):
    segment, loop = Segment(samples.program()), new_loop(48)
    runner = segment.bind(segment.load_bank(p4.Entries()))
    for tag, ordering in enumerate(ORDERINGS):
        loop.set_rule(tag, Rule(frozenset({1}), {}, runner, 1, ordering=ordering))
    return loop


def runs(loop, flow: int, mark: Mark, tag: int = 0) -> bool:
    loop.process(1, record(MARKER, MARK_MARKER.pack(tag, *mark)) + record(tag, flow.to_bytes(12) + bytes(40)))
    return any(event == PacketEvent.RAN for _, event, _ in loop.take_counts())


def shuffled_packets(random: Random) -> list[tuple[int, int, Mark]]:
    """Returns each packet's serial, flow and mark. They entered in three generations, by two lanes."""
    packets = []
    for lanes in (Lanes.of(generation, 1, 2) for generation in (1, 2, 3)):
        for flow in random.choices(range(20), k=40):
            packets.append((len(packets), flow, lanes.next_mark(flow % 2)))
    return sorted(packets, key=lambda packet: packet[0] + random.choice((0, 0, 5, 50)))


@pytest.mark.parametrize("seed", range(10))
def test_a_packet_is_dropped_if_its_own_flow_has_passed_it_and_only_then(new_loop, seed):
    loop, newest = new_holder(new_loop), {}
    for serial, flow, mark in shuffled_packets(Random(seed)):
        newest[flow] = max(serial, newest.get(flow, 0))
        assert runs(loop, flow, mark) == (serial == newest[flow])
        loop.merge_marks(0, loop.marks(0))  # As from a standby that has only followed.


@pytest.mark.parametrize("seed", range(40))
def test_no_hand_over_or_edit_lets_a_flow_meet_a_register_out_of_order(new_loop, seed):
    random, loop, other, tag, newest = Random(seed), new_holder(new_loop), new_holder(new_loop), 0, {}
    for serial, flow, mark in shuffled_packets(random):
        if random.random() < 0.1:
            tag = random.randrange(len(ORDERINGS))
        if random.random() < 0.1:
            other.forget_marks(random.randrange(4))
            for table in (0, 1):
                other.merge_marks(table, loop.marks(table))
            loop, other = other, loop
        for table in ORDERINGS[tag].tables if runs(loop, flow, mark, tag) else ():
            assert serial >= newest.get((table, flow), 0)
            newest[table, flow] = serial


def test_a_flow_that_has_been_forgotten_is_still_kept_in_order(new_loop):
    loop, lanes = new_holder(new_loop), Lanes.of(1, 1, 1)
    passed, not_passed = lanes.next_mark(0), lanes.next_mark(0)
    assert all(runs(loop, flow, lanes.next_mark(0)) for flow in range(1, 2 * REMEMBERED_FLOWS - 1))
    assert not runs(loop, 1, passed)
    assert runs(loop, 0, not_passed)
    assert runs(loop, 1 << 20, lanes.next_mark(0))
    assert not runs(loop, 1, passed)
