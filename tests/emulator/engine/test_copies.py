"""Both packet loops make every copy, count it, and mark as excess those beyond the allowance."""

import time
from collections import Counter

import pytest

from tasuki import p4
from tasuki.emulator.engine import NativeLoop, Segment
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.marks import Lanes, Ordering
from tasuki.forwarding.packets import (
    EXCESS,
    MARK_MARKER,
    MARKER,
    CopyAllowance,
    GroupExit,
    PacketEvent,
    Rule,
    record,
    split_origins,
    split_records,
)
from tests.support.programs import replicating, samples

TAG = 9
LOOPS = [NativeLoop, lambda budget_bytes: PacketLoop(budget_bytes, time.thread_time, time.monotonic)]


def flooding(new_loop, replicas: int, allowance: CopyAllowance | None, egress=(), **rule):
    source = replicating.simple_program([p4.Assign(replicating.GROUP, p4.Const(1))], list(egress))
    program = p4.load_program(replicating.document(source))
    group = {
        "multicast_group_id": 1,
        "replicas": [{"egress_port": 2, "instance": n} for n in range(replicas)],
    }
    segment, loop = Segment(program), new_loop(48)
    runner = segment.bind(segment.load_bank(p4.load_entries({"multicast_group_entries": [group]}, program)))
    loop.set_rule(TAG, Rule(frozenset({0}), {2: GroupExit(1, TAG)}, runner, 1, allowance, **rule))
    return loop


def marks_and_counts(loop) -> tuple[list[bool], Counter]:
    marks = [bool(tag & EXCESS) for _, records, _ in loop.take() for tag, _ in split_records(records)]
    counts = Counter()
    for _, event, count in loop.take_counts():
        counts[event] += count
    return marks, counts


@pytest.mark.parametrize("new_loop", LOOPS)
@pytest.mark.parametrize(
    "allowance", [(4.5, 1e9), (1e9, 4.5 * len(samples.frame()))], ids=["packets", "bytes"]
)
def test_copies_beyond_the_allowance_are_excess_and_a_first_copy_never_is(new_loop, allowance):
    loop = flooding(new_loop, 3, CopyAllowance(*allowance))
    loop.process(0, record(TAG, samples.frame()) * 3)
    marks, counts = marks_and_counts(loop)
    assert marks == [False, False, False, False, True, True, False, True, True]
    assert counts[PacketEvent.REPLICATED] == 6


@pytest.mark.parametrize("new_loop", LOOPS)
@pytest.mark.parametrize(("replicas", "has_excess"), [(3, False), (6, True)])
def test_copies_within_fan_out_are_not_excess_when_a_late_switch_catches_up(new_loop, replicas, has_excess):
    """The clock has run for longer than `late_s` when the allowance is first used."""
    pps, fan_out, late_s = 100, 3, 5
    loop = flooding(new_loop, replicas, CopyAllowance(pps * fan_out, 1e9, 1 / pps))
    loop.process(0, record(TAG, samples.frame()) * pps * late_s)
    assert any(marks_and_counts(loop)[0]) == has_excess


@pytest.mark.parametrize("new_loop", LOOPS)
def test_the_copies_of_excess_are_excess(new_loop):
    loop = flooding(new_loop, 2, CopyAllowance(1e9, 1e9))
    loop.process(0, record(TAG | EXCESS, samples.frame()))
    assert marks_and_counts(loop)[0] == [True, True]


@pytest.mark.parametrize("new_loop", LOOPS)
def test_copies_that_egress_drops_use_the_allowance_up_too(new_loop):
    hashing = p4.Calculation("crc32", (), with_payload=True)
    slow = [*[p4.Hash(samples.OUT, p4.Const(0), hashing, p4.Const(9))] * 50, p4.Drop()]
    loop, packets, replicas = flooding(new_loop, 1024, CopyAllowance(10, 1e9), slow), 100, 1024
    loop.process(0, record(TAG, samples.frame(rest=bytes(1400))) * packets)
    _, counts = marks_and_counts(loop)
    assert counts[PacketEvent.OVER_DEMAND] == packets * replicas - counts[PacketEvent.PROGRAM] > 0


@pytest.mark.parametrize("new_loop", LOOPS)
def test_a_flood_of_excess_copies_is_cut_off_and_each_is_counted(new_loop):
    hashing = p4.Calculation("crc32", (), with_payload=True)
    slow = [p4.Hash(samples.OUT, p4.Const(0), hashing, p4.Const(9))] * 50
    loop, packets, replicas = flooding(new_loop, 1024, CopyAllowance(0, 0), slow), 100, 1024
    loop.process(0, record(TAG, samples.frame(rest=bytes(1400))) * packets)
    marks, counts = marks_and_counts(loop)
    assert marks.count(False) == packets
    assert counts[PacketEvent.OVER_DEMAND] == packets * replicas - len(marks) > 0
    assert counts[PacketEvent.REPLICATED] == packets * (replicas - 1)


@pytest.mark.parametrize(("replicas", "has_room"), [(3, True), (40, False)])
def test_both_loops_number_copies_alike_and_need_markers_only_beyond_their_room(replicas, has_room):
    first, outputs = Lanes.of(1, 1, 1).next_mark(0), []
    for new_loop in LOOPS:
        loop = flooding(
            new_loop, replicas, CopyAllowance(1e9, 1e9), ordering=Ordering((0,), 0, 2, copy_bits=2)
        )
        loop.process(0, record(MARKER, MARK_MARKER.pack(TAG, *first)) + record(TAG, samples.frame()) * 3)
        [(_, records, origins)] = loop.take()
        outputs.append(loop.with_markers(1, records, origins))
        numbers = [mark.number for *_, mark in split_origins(origins)]
        assert numbers == sorted(numbers)
    assert outputs[0] == outputs[1]
    assert (sum(tag == MARKER for tag, _ in split_records(outputs[0])) == 1) == has_room
