"""The generator must see each fault that a fabric could commit, and none that it did not."""

import select
import threading
import time
from contextlib import closing, contextmanager
from dataclasses import replace
from random import Random

import pytest

from tasuki.cluster.layout.ports import PortClaims
from tasuki.emulator.engine import (
    connected_socket,
    listening_socket,
    make_packets,
    receive_datagrams,
    send_datagrams,
    sift_packets,
)
from tasuki.emulator.traffic import FlowSample, Traffic, TrafficTally, TrafficTenant, Vectors, packets
from tasuki.emulator.traffic.checker import NOBODY, Checker
from tasuki.emulator.traffic.flows import make_flows
from tasuki.emulator.traffic.sender import Sender, now_us
from tasuki.fabric import Demand, Port, Service
from tasuki.forwarding.packets import record, split_records, vxlan_header

FLOWS, DROPPED_FLOW, COUNTER_AT, MEAN_BYTES = 6, 5, 20, 300


def vectors(version):
    """The program writes its version in byte 1 and a count at `COUNTER_AT`, and drops one flow."""

    def sample(flow):
        frame = bytes([flow]) + bytes(59)
        out = bytes([flow, version]) + bytes(COUNTER_AT + 1) + b"\1" + bytes(36)
        return FlowSample(1, frame, None, None) if flow == DROPPED_FLOW else FlowSample(1, frame, 2, out)

    return Vectors(tuple(map(sample, range(FLOWS))), COUNTER_AT)


def tenant(deliver_to="127.0.0.1:9", pps=1000):
    ports = (Port(1, "west", 71, deliver_to), Port(2, "east", 72, deliver_to))
    return TrafficTenant("t", Service(ports, (Demand(1, 2, pps, MEAN_BYTES),)), vectors(1))


class Fabric:
    """That program, behind a real socket."""

    def __init__(self):
        self.socket = listening_socket("127.0.0.1", 0)
        self.vxlan = {"west": f"127.0.0.1:{self.socket.getsockname()[1]}", "east": "192.0.2.1:9"}
        self.version, self.counts = 1, [0] * FLOWS

    def run(self, timeout_s=0):
        select.select([self.socket], [], [], timeout_s)
        outputs = []
        for _, datagram in split_records(receive_datagrams(self.socket, 1 << 20)[0]):
            frame = bytearray(datagram[8:])
            self.counts[frame[0]] += 1
            frame[1], frame[COUNTER_AT : COUNTER_AT + 4] = self.version, self.counts[frame[0]].to_bytes(4)
            outputs += [] if frame[0] == DROPPED_FLOW else [vxlan_header(72) + frame]
        return outputs


class Bench:
    def __init__(self, tenant):
        self.fabric, flows = Fabric(), make_flows([tenant])
        self.sender, self.checker = Sender(flows, self.fabric.vxlan), Checker([tenant], flows)

    def outputs(self):
        self.sender.send(0.05, 1)
        return self.fabric.run(30)

    def check(self, outputs):
        self.checker.check(b"".join(record(0, output) for output in outputs))
        faults = {kind: count for (_, kind), count in self.checker.faults.items()}
        return faults | ({"miscounted": slips} if (slips := self.checker.slips("t")) else {})


@pytest.fixture
def bench():
    bench = Bench(tenant())
    for _ in range(30):
        assert bench.check(bench.outputs()) == {}
    with bench.fabric.socket:
        yield bench


def test_flows_are_uneven_and_sizes_come_to_the_demands_mean(bench):
    sizes = {len(output) for _ in range(2000) for output in bench.outputs()}
    (port,) = bench.sender.ports
    sent = port.sources["sent"]
    assert len(sizes) == 3
    assert sent.sum() == pytest.approx(1000 * 0.05 * 2030, abs=FLOWS)
    assert sent.max() > 5 * sent.min()
    assert port.sources["sent_bytes"].sum() / sent.sum() - 8 == pytest.approx(MEAN_BYTES, rel=0.1)


def test_a_late_sender_keeps_within_a_second_of_its_demands_bytes(bench):
    for _ in range(40):
        bench.sender.send(0.5, 1)
        assert sum(map(len, bench.fabric.run(30))) < 1000 * MEAN_BYTES


def test_no_train_holds_the_packets_of_two_ports():
    ports = (Port(1, "west", 81, "127.0.0.1:9"), Port(2, "east", 82, "127.0.0.1:9"))
    other = TrafficTenant("u", Service(ports, (Demand(1, 2, 1000, MEAN_BYTES),)), vectors(1))
    fabric = Fabric()
    sender = Sender(make_flows([tenant(), other]), fabric.vxlan)
    with fabric.socket:
        for _ in range(30):
            sender.send(0.01, 1)
        while select.select([fabric.socket], [], [], 0.1)[0]:
            train = fabric.socket.recv(1 << 16)
            assert (vxlan_header(71) in train) != (vxlan_header(81) in train)


def test_any_changed_byte_before_the_mark_is_seen(bench):
    for place in [*range(8 + COUNTER_AT), *range(12 + COUNTER_AT, 52), -17]:
        outputs = bench.outputs()
        outputs[3] = bytearray(outputs[3])
        outputs[3][place] ^= 0x80
        assert bench.check(outputs) == {"mangled": 1}
        bench.checker.faults.clear()


def test_a_packet_with_no_mark_belongs_to_no_tenant(bench):
    bench.check([b"", b"short", b"\xff" * 99])
    assert bench.checker.faults == {(NOBODY, "mangled"): 3}


def test_duplicates_are_seen_within_a_batch_and_across_batches(bench):
    outputs = bench.outputs()
    assert bench.check([*outputs, outputs[0]]) == {"duplicated": 1}
    assert bench.check(outputs[:2]) == {"duplicated": 3}


def test_a_version_is_right_only_between_being_allowed_and_being_superseded(bench):
    bench.fabric.version = 2
    assert bench.check(early := bench.outputs()) == {"mangled": len(early)}
    bench.checker.faults.clear()
    bench.checker.allow("t", 2, vectors(2))
    for bench.fabric.version in (2, 1, 2, 1):
        assert bench.check(bench.outputs()) == {}
    on_its_way = bench.outputs()
    bench.sender.require("t", 2)
    assert bench.check(on_its_way) == {}
    assert bench.check(late := bench.outputs()) == {"stale": len(late)}


def test_the_output_of_a_refused_edit_becomes_wrong(bench):
    bench.checker.allow("t", 2, vectors(2))
    bench.fabric.version = 2
    assert bench.check(bench.outputs()) == {}
    bench.checker.withdraw("t", 2)
    assert bench.check([])["mangled"] > 0


def test_a_lost_write_to_a_register_is_seen_once(bench):
    bench.fabric.counts[0] -= 1
    for _ in range(3):
        assert bench.check(bench.outputs()) == {"miscounted": 1}


def test_the_programs_verdict_explains_only_packets_that_it_may_drop():
    tally = TrafficTally(sent=100, droppable=10, right=80)
    assert (tally.lost({"program": 20}), tally.unexplained({"program": 20})) == (10, 0)
    assert (tally.lost({"program": 10, "no_path": 4}), tally.unexplained({"program": 10, "no_path": 4})) == (
        10,
        6,
    )


@contextmanager
def forwarding(fabric, deliver_to):
    stop = threading.Event()

    def forward():
        with connected_socket(deliver_to) as sock:
            while not stop.is_set():
                send_datagrams(sock, b"", b"".join(record(0, output) for output in fabric.run(0.01)))

    thread = threading.Thread(target=forward)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
        fabric.socket.close()


@pytest.fixture
def spare_port():
    """A port that the kernel will give to no other process before the generator binds it."""
    with closing(PortClaims()) as ports:
        yield ports.take()


def test_the_reports_of_a_sending_and_a_receiving_machine_add_up(spare_port):
    fabric = Fabric()
    sink = f"127.0.0.2:{spare_port}"
    west, east = (Traffic([tenant(sink, 300)], fabric.vxlan, hosts={h}) for h in ("127.0.0.1", "127.0.0.2"))
    with west, east, forwarding(fabric, sink):
        west.set_scale(1)
        while east.report().total.right < 200:
            time.sleep(0.05)
        total = (west.finish() + east.finish()).total
    assert total.droppable == fabric.counts[DROPPED_FLOW] > 0
    assert (total.sent, total.wrong, total.miscounted) == (sum(fabric.counts), 0, 0)
    assert total.lost({"program": total.droppable}) == 0


def test_the_native_sender_makes_the_packets_that_its_twin_makes(bench):
    (port,), random = bench.sender.ports, Random(1)
    ours, theirs = port.sources.copy(), port.sources.copy()
    for _ in range(50):
        draws = (random.randrange(40), random.random(), random.random(), random.getrandbits(32), 3)
        assert make_packets(ours, port.heads, *draws) == packets.make_packets(theirs, port.heads, *draws)
    assert ours.tobytes() == theirs.tobytes()


def test_the_native_checker_flags_the_same_packets_as_its_twin(bench):
    checker, random = bench.checker, Random(2)
    checker.stopwatch[0] = (now_us() - 10**6) % (1 << 32), 10**9, 0
    ours, theirs = (
        (checker.sinks.copy(), checker.patterns, checker.latency.copy(), checker.stopwatch.copy())
        for _ in range(2)
    )
    for _ in range(60):
        outputs = [bytearray(output) for output in bench.outputs()]
        for output in random.sample(outputs, 9):
            output[random.choice([-random.randint(1, 16), random.randrange(60)])] ^= 1 << random.randrange(8)
        outputs += [*random.sample(outputs, 3), outputs[0][: random.randrange(40)]]
        records, at_us = b"".join(record(0, output) for output in outputs), random.getrandbits(32)
        assert sift_packets(records, *ours, at_us) == packets.sift_packets(records, *theirs, at_us)
    assert [rows.tobytes() for rows in ours] == [rows.tobytes() for rows in theirs]


def test_a_counter_that_flows_share_may_hold_anything():
    shared = replace(tenant(), vectors=replace(vectors(1), counter_is_shared=True))
    bench = Bench(shared)
    with bench.fabric.socket:
        for _ in range(3):
            bench.fabric.counts[0] += 7
            assert bench.check(bench.outputs()) == {}


def test_a_tenant_that_is_sent_by_one_process_and_checked_by_another_is_counted_once(spare_port):
    fabric = Fabric()
    sink = f"127.0.0.1:{spare_port}"
    with Traffic([tenant(sink, 300)], fabric.vxlan, processes=2) as traffic, forwarding(fabric, sink):
        traffic.set_scale(1)
        while traffic.report().total.right < 100:
            time.sleep(0.05)
        total = traffic.finish().total
        assert len(traffic.pids) == 2
    assert total.sent == sum(fabric.counts) == total.right + total.droppable
    assert total.offered == pytest.approx(total.sent, rel=0.5)
