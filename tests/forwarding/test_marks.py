"""Marks alone keep a flow in order at its registers, whatever happens to its packets, and cost no bytes."""

import itertools
from random import Random

import pytest

from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.marks import NO_MARK, Lanes, Mark, MarkRenumbering, MarkTable, Ordering, copy_bits
from tasuki.forwarding.packets import MARKER, GroupExit, IngressRule, Rule, record, split_records
from tests.forwarding.test_machine import Scene
from tests.forwarding.test_rebinding import fence, wake
from tests.support.graphs import VNI, stateful
from tests.support.network import datagram, frame

# What a segment makes of one packet. The last number is more copies than there is room to number.
FAN_OUTS = (0, 1, 2, 70)


def through_a_segment(packets, hosts, fan_outs, *, makes_copies):
    """Each packet is a serial and a mark. It runs on one of two hosts, and becomes some number of packets."""
    renumberings, output = [MarkRenumbering(6 * makes_copies) for _ in range(2)], []
    for (serial, mark), host, fan_out in zip(packets, hosts, fan_outs, strict=False):
        renumberings[host].take(mark)
        output += [(serial, renumberings[host].give()) for _ in range(fan_out)]
    return output


def entered(packets):
    lanes = Lanes.of(1, 1, 1)
    return [(serial, lanes.next_mark(0)) for serial in range(packets)]


def keeps_order(packets):
    """Whether every copy of a packet has a lower number than every copy of a later one."""
    numbers = [
        [mark.number for _, mark in copies]
        for _, copies in itertools.groupby(sorted(packets), lambda each: each[0])
    ]
    return all(max(earlier) < min(later) for earlier, later in itertools.pairwise(numbers))


@pytest.mark.parametrize("makes_copies", [False, True])
def test_no_drops_copies_or_order_of_arrival_at_a_segment_change_how_marks_compare(makes_copies):
    fan_outs = FAN_OUTS if makes_copies else FAN_OUTS[:2]
    for packets in itertools.permutations(entered(4)):
        for hosts in itertools.product((0,), *[(0, 1)] * 3):
            for each in itertools.product(fan_outs, repeat=3):
                assert keeps_order(through_a_segment(packets, hosts, (*each, 1), makes_copies=makes_copies))


@pytest.mark.parametrize("seed", range(200))
def test_many_segments_in_a_row_do_not_change_how_marks_compare(seed):
    random, packets = Random(seed), entered(6)
    for _ in range(6):
        makes_copies = random.random() < 0.6
        cuts = sorted(random.randrange(len(packets) + 1) for _ in range(2))
        packets = (packets[: cuts[0]] + packets[cuts[1] :] + packets[cuts[0] : cuts[1]])[:2000]
        hosts = itertools.accumulate(
            (random.random() < 0.05 for _ in packets), lambda host, turns: host ^ turns
        )
        fan_outs = random.choices(FAN_OUTS, (2, 8, 2 * makes_copies, makes_copies), k=len(packets))
        packets = through_a_segment(packets, hosts, fan_outs, makes_copies=makes_copies)
        assert keeps_order(packets)


def test_a_register_meets_no_packet_after_a_later_one_in_any_order_of_arrival_and_at_any_take_over():
    """Flows 0 and 1 share a lane in generation 1, and have one each in generation 2."""
    first, second = Lanes.of(1, 1, 1), Lanes.of(2, 1, 2)
    packets = [(flow, first.next_mark(0)) for flow in (0, 1, 0)]
    packets += [(flow, second.next_mark(flow)) for flow in (1, 0, 1)]
    for arrivals in itertools.permutations(range(len(packets))):
        for taken_over_at in range(len(packets)):
            table, met = MarkTable(), ([], [])
            for position, serial in enumerate(arrivals):
                if position == taken_over_at:
                    snapshot, table = table.snapshot(), MarkTable()
                    table.merge(snapshot)
                flow, mark = packets[serial]
                if table.admit(mark, 0):
                    met[flow].append(serial)
                else:
                    assert max(arrivals[:position]) > serial
            assert all(each == sorted(each) for each in met)


def test_ports_lanes_and_passes_are_judged_apart():
    table, lanes = MarkTable(), Lanes.of(5, 1, 2)
    early, late = lanes.next_mark(0), lanes.next_mark(0)
    assert table.admit(late, 0)
    assert not table.admit(early, 0)
    assert table.admit(early, 1)
    assert table.admit(lanes.next_mark(1), 0)
    assert table.admit(Lanes.of(4, 2, 1).next_mark(0), 0)


def test_a_packet_with_no_mark_meets_no_register():
    assert not MarkTable().admit(NO_MARK, 0)


def test_an_old_snapshot_lowers_no_mark():
    table, lanes = MarkTable(), Lanes.of(1, 1, 1)
    marks = [lanes.next_mark(0) for _ in range(3)]
    table.admit(marks[0], 0)
    old = table.snapshot()
    table.admit(marks[2], 0)
    table.merge(old)
    assert not table.admit(marks[1], 0)


class FanningOut:
    """Makes as many packets of each as its number of flow says."""

    reads_queues, waiting_copies = False, 0

    def meet(self, revision, _stamps):
        return revision

    def process(self, _port, data):
        packets = int.from_bytes(data[6:10])
        self.waiting_copies = max(packets - 1, 0)
        return 0 if packets else None, data, 0

    def next_copy(self, data):
        self.waiting_copies -= 1
        return 0, data, 0


@pytest.mark.parametrize("fan_outs", [[1], [0, 1], [0, 1, 2, 5]])
def test_steady_traffic_has_one_marker_on_each_link_whatever_its_segments_drop_or_copy(fan_outs):
    random, endpoint, links = Random(0), PacketLoop(48), []
    endpoint.set_ingress(VNI, IngressRule(0, (), {0: GroupExit(1, 7)}, 1500, 99, lanes=Lanes.of(1, 1, 1)))
    endpoint.enter(b"".join(record(0, datagram(VNI, frame(random.choice(fan_outs), n))) for n in range(300)))
    sender, ordering = endpoint, Ordering((0,), group=0, copy_bits=copy_bits(4) if max(fan_outs) > 1 else 0)
    for _ in range(5):
        [(_, records, origins)] = sender.take()
        links.append(sender.with_markers(1, records, origins))
        sender = PacketLoop(48)
        sender.set_rule(7, Rule(frozenset([2]), {0: GroupExit(1, 7)}, FanningOut(), ordering=ordering))
        sender.process(2, links[-1])
    assert [sum(tag == MARKER for tag, _ in split_records(link)) for link in links] == [1] * 5


def test_a_standby_that_takes_over_knows_what_its_owner_has_met():
    """Packet 0 is stuck on a, and packet 1 goes round it. Then the owner dies."""
    scene = Scene(stateful(1, "b"))
    scene.send("west", VNI, frame(0, 0))
    [stuck] = scene.queues.pop(("west", "a"))
    scene.nodes["west"].end_session("a")
    scene.send("west", VNI, frame(0, 1))
    scene.run()
    scene.tick_all()
    fence(scene, "b")
    scene.nodes["a"].receive_packets("west", stuck.records)
    scene.pump("a")
    wake(scene, "b")
    scene.tick_all()
    assert scene.counts("tenant") == {"entered": 2, "delivered": 1, "overtaken": 1}


def test_marks_sort_by_generation_first():
    older, later = Mark(Lanes.of(1, 9, 1).first, 1 << 40), Lanes.of(2, 1, 1).next_mark(0)
    assert older.seniority < later.seniority
