"""What the native datapath does for steady registers, held against what the machine would do."""

import contextlib
import dataclasses
import math
import mmap
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from tasuki.emulator.datapath import Upcall, frames, native_datapath
from tasuki.emulator.datapath.fast_path import NativeFastPath
from tasuki.emulator.engine import Cells, NativeLoop, read_ring, take_from_ring
from tasuki.emulator.engine.buckets import BucketCells
from tasuki.emulator.node.register_log import files
from tasuki.forwarding import Register
from tasuki.forwarding.fast_path import SteadyHolder, StreamEdge
from tasuki.forwarding.machine.registers.copies import NodeCopy, RegisterCopies
from tasuki.forwarding.machine.registers.gates import OVERDUE_TICKS
from tasuki.forwarding.machine.registers.log import NoLog
from tasuki.forwarding.machine.traffic.marks import Marks
from tasuki.forwarding.marks import Lanes, MarkTable
from tasuki.forwarding.messages import CellsReceipt, CellWrites
from tasuki.forwarding.terms import Stamp
from tasuki.p4.metering.buckets import TIME_BITS, TIME_POSITION
from tasuki.system.program_clock import PROGRAM_CLOCK
from tests.emulator.datapath.test_datapath import IN, NEXT_TAG, OUT, TAG, Bench, frame
from tests.emulator.datapath.test_histories import moved
from tests.emulator.datapath.wired import ALWAYS_TICKING, UNTIMED, WiredScene
from tests.support.graphs import COUNT, alone, stateful

GENERATION = 300


@pytest.fixture
def bench():
    with contextlib.closing(Bench(native_datapath)) as bench:
        for link, bytes_per_s in ((IN, 1e9), (OUT, 1e8)):
            bench.datapath.add_link(link, bytes_per_s, 1e9, 0)
        yield bench


def encoded(message):
    return frames.encode([message])[0]


def messages_on(bench, link):
    return [frames.decode_stream(body) for _, body in bench.frames_on(link)]


def left_to_python(bench):
    upcalls = bench.upcalls()
    assert not bench.upcalls()
    return [body for kind, _, body in upcalls if kind == Upcall.STREAM]


# Relays


def some_writes(generation=GENERATION):
    (copy,) = draw_copies(0, NativeLoop(48), count=1)
    return CellWrites(TAG, generation, False, (copy.whole(),))


def test_a_relay_passes_writes_on_and_receipts_back_with_the_slowest_speed(bench):
    bench.fast_path.add_relay(GENERATION, False, StreamEdge(IN, TAG), StreamEdge(OUT, NEXT_TAG))
    bench.fast_path.add_relay(GENERATION, True, StreamEdge(OUT, NEXT_TAG), StreamEdge(IN, TAG))
    bench.feed(encoded(writes := some_writes()))
    assert messages_on(bench, OUT) == [replace(writes, tag=NEXT_TAG)]
    for given, slowest in ((math.inf, 1e8), (5.0, 5.0)):
        bench.feed(encoded(receipt := CellsReceipt(NEXT_TAG, GENERATION, True, Stamp(1, 2, 3), given)), OUT)
        assert messages_on(bench, IN) == [replace(receipt, tag=TAG, bytes_per_s=slowest)]
    assert not left_to_python(bench)


def test_a_relay_never_passes_writes_that_python_holds(bench):
    bench.fast_path.add_relay(GENERATION, False, StreamEdge(IN, TAG), StreamEdge(OUT, NEXT_TAG))
    bench.feed(encoded(some_writes(GENERATION - 1)) + encoded(some_writes()))
    assert (len(left_to_python(bench)), messages_on(bench, OUT)) == (2, [])
    bench.feed(frame(frames.MESSAGE, b"status") + encoded(some_writes()))
    assert not messages_on(bench, OUT)
    assert (left_to_python(bench), len(messages_on(bench, OUT))) == ([], 1)


def test_a_relay_serves_only_its_own_generation(bench):
    bench.fast_path.add_relay(GENERATION, False, StreamEdge(IN, TAG), StreamEdge(OUT, NEXT_TAG))
    bench.feed(encoded(some_writes(GENERATION - 1)))
    assert len(left_to_python(bench)) == 1
    bench.fast_path.remove_relays(GENERATION)
    bench.feed(encoded(some_writes()))
    assert (len(left_to_python(bench)), messages_on(bench, OUT)) == (1, [])


# Holders


def draw_copies(seed, loop, count=None):
    """The same seed gives equal copies. Their serials are about to need more bytes."""
    random, copies, marks = Random(seed), [], Marks(loop)
    stamp = Stamp(GENERATION, random.choice([0, 200]), (1 << random.choice([7, 8, 16, 32])) - 3)
    for number in range(count or random.choice([1, 2, 17])):
        width_bits, size = random.choice([1, 32, 70]), random.choice([3, 400])
        register = Register(f"{number}" + "é" * random.choice([1, 200]), "name", width_bits, size)
        copies.append(copy := NodeCopy(register, Cells(width_bits, size), marks))
        copy.stamp, copy.recovered_in = stamp, random.choice([0, 299])
    return copies


def offload(bench, copies, *, is_running, pacing=UNTIMED):
    steady = [copy.for_fast_path() for copy in copies]
    holder = SteadyHolder(
        TAG, StreamEdge(IN, TAG), not is_running, is_running, copies[0].stamp, steady, b"", b"", 1e9
    )
    bench.fast_path = NativeFastPath(bench.datapath, pacing)
    bench.fast_path.offload(holder)


def write_at_random(copies, seed):
    random = Random(seed)
    for copy in copies:
        cells, table = copy.cells, MarkTable()
        for index in random.sample(range(cells.size), random.choice([0, 1, cells.size])):
            cells.apply(cells.records_for([index], random.getrandbits(cells.width_bits)))
        for port in range(random.choice([0, 1, 20])):
            table.admit(Lanes.of(random.randrange(1, 9), port, 1).next_mark(0), 0)
        copy._marks.apply(copy.id, table.snapshot())


def export(copies):
    stamp = copies[0].stamp._replace(serial=copies[0].stamp.serial + 1)
    return CellWrites(TAG, GENERATION, False, tuple(copy.advance(stamp) for copy in copies))


def contents(copies):
    return [(copy.cells.nonzero(), copy.whole().marks, copy.cells.take_changes()) for copy in copies]


@pytest.mark.parametrize("seed", range(12))
def test_an_export_has_the_bytes_that_python_would_send(bench, seed):
    ours, pythons = draw_copies(seed, bench.loop), draw_copies(seed, NativeLoop(48))
    for step in range(5):
        for copies in (ours, pythons):
            write_at_random(copies, seed + step)
        offload(bench, ours, is_running=True, pacing=ALWAYS_TICKING)
        bench.datapath.poll()
        writes, reclaimed = export(pythons), bench.fast_path.reclaim(TAG)
        assert [frame(*each) for each in bench.frames_on(IN)] == [encoded(writes)]
        assert [each.updates for each in reclaimed.exports] == [writes.updates]
        for copy in ours:
            copy.stamp = copy.stamp._replace(serial=reclaimed.serial)


@pytest.mark.parametrize("seed", range(12))
def test_a_standby_applies_each_export_and_sends_its_receipt(bench, seed):
    standbys, owners = draw_copies(seed, bench.loop), draw_copies(seed, NativeLoop(48))
    offload(bench, standbys, is_running=False)
    for step in range(5):
        write_at_random(owners, seed + step)
        bench.feed(encoded(export(owners)))
        assert messages_on(bench, IN) == [CellsReceipt(TAG, GENERATION, True, owners[0].stamp)]
        assert contents(standbys) == contents(owners)
    assert bench.fast_path.reclaim(TAG).serial == owners[0].stamp.serial


@pytest.mark.parametrize("seed", range(6))
def test_a_standby_applies_nothing_of_an_export_that_is_not_the_expected_next_one(bench, seed):
    standbys, owners = draw_copies(seed, bench.loop, count=2), draw_copies(seed, NativeLoop(48), count=2)
    offload(bench, standbys, is_running=False)
    write_at_random(owners, seed)
    before, usual = contents(standbys), export(owners)
    first, last = usual.updates
    changes = [
        {"since": None},
        {"since": last.stamp},
        {"stamp": last.stamp._replace(round=1)},
        {"orders": (("order", 1.0),)},
        {"recovered_in": 5},
        {"register": "another"},
        {"cells": owners[1].cells.snapshot()},
        {"cells": owners[1].cells.records_for([owners[1].cells.size], 1)},
    ]
    unusual = [replace(usual, updates=(first, replace(last, **each))) for each in changes]
    unusual += [replace(usual, updates=(first,)), replace(usual, goes_back=True), export(owners)]
    bodies = [encoded(each)[frames.HEADER.size :] for each in (*unusual, usual)]
    whole = bodies.pop()
    bodies += [whole + b"\0", *(whole[:size] for size in Random(seed).sample(range(len(whole)), 40))]
    for body in bodies:
        bench.feed(frame(frames.STREAM, body))
        assert (left_to_python(bench), bench.frames_on(IN)) == ([body], [])
    assert contents(standbys) == before
    bench.feed(encoded(usual))
    assert len(bench.frames_on(IN)) == 1


def test_only_a_receipt_with_its_own_stamp_releases_a_lot_of_packets(bench):
    offload(
        bench,
        copies := draw_copies(0, bench.loop),
        is_running=True,
        pacing=ALWAYS_TICKING._replace(most_ticks=99),
    )
    bench.datapath.poll()
    stamp = copies[0].stamp._replace(serial=copies[0].stamp.serial + 1)
    for other in (copies[0].stamp, stamp._replace(round=stamp.round + 1), stamp._replace(generation=1)):
        bench.feed(encoded(CellsReceipt(TAG, GENERATION, True, other)))
        assert len(left_to_python(bench)) == 1
    bench.feed(encoded(CellsReceipt(TAG, GENERATION, True, stamp, 7.0)))
    reclaimed = bench.fast_path.reclaim(TAG)
    assert (left_to_python(bench), reclaimed.exports, reclaimed.bytes_per_s) == ([], [], 7.0)


def buckets_on(loop, **options):
    copy = NodeCopy(Register("meter", "meter", 192, 4), BucketCells(192, 4, **options), Marks(loop))
    copy.stamp = Stamp(GENERATION, 0, 0)
    return copy


@pytest.mark.parametrize("is_running", [True, False])
@pytest.mark.parametrize("lag_us", [0, 10**9, -(10**9)])
def test_a_meters_times_move_to_the_clock_of_the_standbys_machine(bench, is_running, lag_us):
    booted_us = PROGRAM_CLOCK.zero_at_us() + (-lag_us if is_running else lag_us)
    ours, theirs = buckets_on(bench.loop), buckets_on(NativeLoop(48), booted_us=lambda: booted_us)
    owner, standby = (ours, theirs) if is_running else (theirs, ours)
    others = (1 << 192) - 1 & ~((1 << TIME_BITS) - 1 << TIME_POSITION)
    owner.cells.apply(owner.cells.records_for([2], others | 10**8 << TIME_POSITION))
    offload(bench, [ours], is_running=is_running, pacing=ALWAYS_TICKING)
    bench.feed(b"" if is_running else encoded(export([theirs])))
    if is_running:
        theirs.apply(messages_on(bench, IN)[0].updates[0])
    time_us = (standby.cells[2] ^ others) >> TIME_POSITION
    assert standby.cells[2] & others == others
    assert time_us == pytest.approx((10**8 + lag_us) % (1 << TIME_BITS), abs=10**6)


# Whole nodes


def steady_scene(**options):
    scene = WiredScene(stateful(1, "b", between="a"), **options)
    for _ in range(2):
        scene.send_one()
        scene.run()
    return contextlib.closing(scene)


def send_with_the_standby_paused(scene):
    scene.paused.add("d")
    scene.send_one()
    scene.run()


def test_steady_traffic_takes_no_message_to_python():
    with steady_scene() as scene:
        scene.heard.clear()
        for _ in range(5):
            scene.traffic(10)
            scene.counts("tenant")
        scene.run()
        assert (len(scene.delivered), scene.heard) == (52, {})


def test_an_owner_whose_receipts_are_always_behind_goes_back_to_the_fast_path():
    with steady_scene() as scene:
        owner = scene.nodes["b"]
        scene.paused.add("d")
        for _ in range(4):
            owner.stamp(COUNT.id)  # This reclaims the holder.
            scene.send_one()
            scene.run()
            scene.tick("b")
        scene.paused = {"b"}
        scene.run()
        scene.paused.clear()
        scene.heard.clear()
        scene.run()
        assert scene.heard[CellsReceipt] == 1
        assert [packet.count for _, packet in scene.delivered] == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize("lost", "bd")
def test_steady_writes_to_the_arbiter_take_no_message_to_python(lost):
    with steady_scene() as scene:
        scene.kill(lost)
        for _ in range(4):
            scene.run()
            scene.send_one()
        scene.run()
        scene.heard.clear()
        scene.traffic(50)
        scene.run()
        assert (len(scene.delivered), scene.heard) == (56, {})
        assert sum(scene.nodes["c"].cells(COUNT.id).nonzero().values()) == 56
        assert scene.nodes["c"].stamp(COUNT.id) == scene.nodes["bd".replace(lost, "")].stamp(COUNT.id)


class RingLog(NoLog):
    """Keeps the machine's records and the datapath's in one stream."""

    def __init__(self, ring_bytes):
        self.ring, self._moved = mmap.mmap(-1, files._RING_HEAD_BYTES + ring_bytes), b""
        self.appends_by_python = 0

    def append(self, record):
        self.appends_by_python += 1
        self._moved += read_ring(self.ring)[1]
        self._moved += files.with_head(len(self._moved), msgspec.msgpack.encode(record))
        take_from_ring(self.ring, len(self._moved))

    def count(self):
        """Returns how many packets a next process would find counted."""
        copies = RegisterCopies(Cells, Cells, Marks(NativeLoop(48)))
        stream = memoryview(self._moved + read_ring(self.ring)[1])
        copies.recover((), files._records(0, stream), is_log_whole=True)
        return sum(copies.by_id[COUNT.id].cells.nonzero().values())


@pytest.mark.parametrize("pacing", [None, UNTIMED, ALWAYS_TICKING], ids=["python", "native", "ticking"])
@pytest.mark.parametrize("ring_bytes", [1 << 20, 500], ids=["roomy", "full"])
@pytest.mark.parametrize("laziness", [0, 0.9])
def test_a_lone_holder_logs_each_write_before_its_packet_leaves(pacing, ring_bytes, laziness):
    logs = {"b": (log := RingLog(ring_bytes))}
    with contextlib.closing(WiredScene(alone(1, "b"), pacing=pacing, laziness=laziness, logs=logs)) as scene:
        for _ in range(100):
            scene.traffic(1)
            assert log.count() >= len(scene.delivered)
        scene.run()
        assert log.count() == len(scene.delivered) == 100
        assert all(each.count == n for flow in scene.flows() for n, each in enumerate(flow, 1))
        assert (log.appends_by_python < 10) == (pacing is not None and ring_bytes > 500)


def test_a_lone_holders_digests_are_shown_only_once_their_writes_are_logged():
    logs, shown = {"b": (log := RingLog(1 << 20))}, []
    resting = UNTIMED._replace(least_rest_s=1e6)
    with contextlib.closing(WiredScene(alone(1, "b"), has_digests=True, pacing=resting, logs=logs)) as scene:
        for _ in range(5):
            for _ in range(4):
                scene.send_one()
                scene.run()
            scene.nodes["b"].withhold_digests()
            shown += [int.from_bytes(each, "little") for each in scene.rings["b"][0].empty()[0]]
            assert shown == list(range(1, log.count() + 1))
        assert len(shown) == 20


def test_packets_wait_unrun_once_a_receipt_is_overdue():
    with steady_scene(pacing=ALWAYS_TICKING._replace(most_ticks=50)) as scene:
        send_with_the_standby_paused(scene)
        for _ in range(50 + OVERDUE_TICKS):
            scene.poll("b")
        scene.pump("b")
        send_with_the_standby_paused(scene)
        assert (len(scene.delivered), scene.nodes["b"].cells(COUNT.id)[0]) == (2, 3)
        scene.resume("d")
        scene.run()
        assert [packet.count for _, packet in scene.delivered] == [1, 2, 3, 4]


def test_digests_wait_for_the_standbys_receipt():
    def digests_shown():
        scene.nodes["b"].withhold_digests()
        records, _ = scene.rings["b"][0].empty()
        scene.run()
        return [int.from_bytes(each, "little") for each in records]

    with steady_scene(has_digests=True) as scene:
        assert digests_shown() + digests_shown() == [1, 2]
        send_with_the_standby_paused(scene)
        assert digests_shown() + digests_shown() == []
        scene.resume("d")
        assert digests_shown() + digests_shown() == [3]


def test_a_stamp_includes_the_fast_paths_exports():
    with steady_scene() as scene:
        before = scene.nodes["d"].stamp(COUNT.id)
        scene.traffic(20)
        scene.run()
        assert before < scene.nodes["b"].stamp(COUNT.id) == scene.nodes["d"].stamp(COUNT.id)


def test_packets_at_the_gate_of_a_removed_generation_never_leave_and_are_left_to_the_leader_to_count():
    """`tests/rollout/test_gated_packets.py` shows that the leader counts each of them once."""
    with steady_scene() as scene:
        for _ in range(2):
            send_with_the_standby_paused(scene)
        scene.remove("b", 1)
        scene.resume("d")
        assert scene.counts("tenant") == {"entered": 4, "delivered": 2}


def test_a_write_whose_packet_was_dropped_is_exported_after_its_holder_is_reclaimed():
    with steady_scene() as scene:
        scene.nodes["b"].recable(dataclasses.replace(scene.fabric.cabling("b"), metadata_budget_bytes=0))
        scene.send_one()
        scene.run()
        assert scene.counts("tenant")["over_budget"] == 1
        scene.cut("b", "c")
        scene.run()
        assert scene.nodes["d"].cells(COUNT.id)[0] == 3


def test_an_export_that_a_break_has_lost_is_sent_again_by_the_witness():
    with steady_scene() as scene:
        send_with_the_standby_paused(scene)
        scene.cut("a", "d")
        scene.resume("d")
        scene.paused.add("c")
        scene.run()
        sent = (frames.split_frame(bytearray(each)) for each in scene.queues["b", "c"])
        assert any(
            frames.decode_stream(body).updates[0].cells for kind, body in sent if kind == frames.STREAM
        )
        scene.resume("c")
        scene.run()
        assert len(scene.delivered) == 3


def test_packets_that_python_releases_do_not_overtake_packets_that_the_datapath_has_released():
    with steady_scene(pacing=ALWAYS_TICKING._replace(most_ticks=999), laziness=1) as scene:
        for _ in range(2):
            send_with_the_standby_paused(scene)
        scene.paused = {"b"}
        scene.run()
        scene.paused.clear()
        scene.queues["a", "b"].insert(-1, encoded(some_writes()))  # The last receipt follows it to Python.
        scene.run()
        assert [packet.count for _, packet in scene.delivered] == [1, 2, 3, 4]


def test_an_offloaded_owner_feeds_the_holders_of_routes_that_are_not_yet_committed():
    with steady_scene() as scene:
        scene.prepare(moved(2, "a", "c", "bd"))
        for _ in range(2):
            scene.heard.clear()
            scene.traffic(10)
            scene.run()
        assert CellsReceipt not in scene.heard
        assert {sum(scene.nodes[name].cells(COUNT.id).nonzero().values()) for name in "abcd"} == {22}


@pytest.mark.parametrize("unreceipted", [0, 1, 3])
def test_a_replaced_owner_gives_the_digests_of_just_the_packets_that_it_let_out(unreceipted):
    with steady_scene(has_digests=True, pacing=ALWAYS_TICKING._replace(most_ticks=1000)) as scene:
        scene.traffic(5)
        scene.run()
        for _ in range(unreceipted):
            send_with_the_standby_paused(scene)
        for neighbour in "dc":
            scene.severed.add(frozenset(("b", neighbour)))
            scene.cut("b", neighbour)
        scene.remove("b", 1)
        scene.nodes["b"].withhold_digests()
        records, _ = scene.rings["b"][0].empty()
        assert (len(scene.delivered), len(records)) == (7, 7)
        assert scene.nodes["b"].counts().get("tenant", {}).get("digest_switch_failure", 0) == unreceipted
