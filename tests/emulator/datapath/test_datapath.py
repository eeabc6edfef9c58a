"""One datapath, native or in Python, between sockets that the test holds.

The test keeps the lock and polls, so that the order of events is its own.
"""

import contextlib
import select
import socket
import struct
import time
from collections import Counter
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.datapath import BatchBudget, Rate, Upcall, frames, native_datapath
from tasuki.emulator.engine import Segment, connected_socket, listening_socket, send_datagrams
from tasuki.emulator.node.intake import SO_TIMESTAMPNS
from tasuki.forwarding import NO_DEPLOYMENT
from tasuki.forwarding.messages import Ping
from tasuki.forwarding.packets import (
    DEFERRED_OUTLET,
    EXCESS,
    NO_ROUTE_OUTLET,
    ORIGIN_BYTES,
    GroupExit,
    IngressRule,
    PacketEvent,
    Rule,
    record,
    split_records,
    vxlan_header,
)
from tests.emulator.datapath import far_end
from tests.emulator.datapath.twin import python_datapath
from tests.support.programs import replicating, samples
from tests.support.waiting import PATIENCE_S

IN, OUT, BACKUP, LAST_BACKUP, TAG, NEXT_TAG, VNI = 1, 2, 3, 4, 5, 6, 77
NO_LIMIT = Rate(1e18, 1e18)
BOTH = [native_datapath, python_datapath]


def frame(kind, body=b""):
    return frames.HEADER.pack(kind, len(body)) + body


def packets(*bodies, tag=TAG):
    return frame(frames.PACKETS, b"".join(record(tag, body) for body in bodies))


class Bench:
    """Packets from link `IN`, and from a host, go to link `OUT`, whose credit is never refilled."""

    def __init__(self, new_datapath, *, fence_s=1000, credit_bytes=1e9, reserve_bytes=0):
        self.datapath, self.loop, self.outboxes, self.fast_path = new_datapath(48, fence_s)
        self.datapath.lock()
        if uses_rings := far_end.uses_rings and new_datapath is native_datapath:
            self.datapath.share_rings()
        self.sockets, self.near_ends, self.far_ends = contextlib.ExitStack(), {}, {}
        for link in (IN, OUT, BACKUP, LAST_BACKUP):
            near, self.far_ends[link] = map(self.sockets.enter_context, socket.socketpair())
            near.setblocking(False)
            self.near_ends[link] = near
            self.far_ends[link].setblocking(False)
            self.datapath.add_link(link, 0, credit_bytes, reserve_bytes)
            self.datapath.set_session(link, near.fileno())
            if uses_rings:
                self.far_ends[link] = far_end.RingEnd(self.far_ends[link])
                self.sockets.callback(self.far_ends[link].close)
                self.datapath.poll()
        exits = {
            0: GroupExit(OUT, NEXT_TAG, backup=GroupExit(BACKUP, 30, 100, backup=GroupExit(LAST_BACKUP, 40)))
        }
        self.loop.set_rule(TAG, Rule(frozenset({IN}), exits))
        self.loop.set_ingress(VNI, IngressRule(TAG + 2, (), exits, 1500, too_big=99))
        self.intake = self.sockets.enter_context(listening_socket("127.0.0.1", 0, trains=False))
        self.host = self.sockets.enter_context(connected_socket(f"127.0.0.1:{self.intake.getsockname()[1]}"))
        self.datapath.set_intake(self.intake.fileno(), 0, 0, -1)

    def close(self):
        self.datapath.unlock(0)
        self.datapath.stop()
        self.sockets.close()

    def feed(self, data, link=IN):
        self.far_ends[link].sendall(data)
        self.datapath.poll()

    def enter(self, *bodies):
        for body in bodies:
            self.host.send(vxlan_header(VNI) + body)
        select.select([self.intake], [], [], PATIENCE_S)
        self.datapath.poll()

    def upcalls(self):
        """One list of them, less those that only tell of traffic."""
        return [upcall for upcall in self.datapath.take_upcalls() if upcall[0] > Upcall.SEGMENT_RAN]

    def frames_on(self, link, read=b""):
        stream, found = bytearray(read), []
        with contextlib.suppress(BlockingIOError):
            while True:
                stream += self.far_ends[link].recv(1 << 20)
        while stream:
            found.append(frames.split_frame(stream))
            del stream[: frames.HEADER.size + len(found[-1][1])]
        return found

    def sent(self, link=OUT):
        self.datapath.poll()
        batches = [body for kind, body in self.frames_on(link) if kind == frames.PACKETS]
        return list(split_records(b"".join(batches)))


@pytest.fixture(params=BOTH, ids=["native", "twin"])
def new_bench(request):
    with contextlib.ExitStack() as benches:
        yield lambda **options: benches.enter_context(contextlib.closing(Bench(request.param, **options)))


def test_packets_and_probes_need_no_python(new_bench):
    bench = new_bench()
    bench.feed(packets(b"one", b"two") + frame(frames.PROBE))
    assert bench.sent() == [(NEXT_TAG, b"one"), (NEXT_TAG, b"two")]
    assert bench.frames_on(IN) == [(frames.ALIVE, b"")]
    assert bench.upcalls() == []


def test_packets_wait_behind_a_message_until_python_has_handled_it(new_bench):
    bench = new_bench()
    bench.feed(packets(b"before") + frame(frames.MESSAGE, b"commit") + packets(b"after"))
    assert bench.sent() == [(NEXT_TAG, b"before")]
    assert bench.upcalls() == [(Upcall.MESSAGE, IN, b"commit")]
    assert bench.sent() == []
    assert bench.upcalls() == []
    assert bench.sent() == [(NEXT_TAG, b"after")]


def test_a_session_that_ended_after_its_events_were_given_is_not_read():
    with contextlib.closing(Bench(python_datapath, fence_s=0.02)) as bench:
        bench.far_ends[IN].sendall(packets(b"stale"))
        bench.far_ends[IN].shutdown(socket.SHUT_WR)
        time.sleep(0.02)
        shared = bench.datapath._shared
        shared.read_clock()
        shared.handlers[bench.near_ends[IN].fileno()](select.EPOLLIN)
        assert not bench.loop.take_counts()
        assert bench.upcalls() == [(Upcall.ENDED, IN, b"")]


def test_packets_do_not_wait_behind_register_writes(new_bench):
    bench = new_bench()
    bench.feed(frame(frames.STREAM, b"cells") + packets(b"after"))
    assert bench.sent() == [(NEXT_TAG, b"after")]
    assert bench.upcalls() == [(Upcall.STREAM, IN, b"cells")]


def test_nothing_is_sent_past_an_outbox(new_bench):
    bench = new_bench()
    bench.outboxes.put_message(OUT, NO_DEPLOYMENT, 0, Ping())
    bench.feed(packets(b"late"))
    (_, first), second = bench.frames_on(OUT)
    assert (frames.decode_message(first), second) == (Ping(), (frames.PACKETS, record(NEXT_TAG, b"late")))


def test_packets_for_a_quiet_neighbour_wait_for_the_answer_to_a_probe(new_bench):
    bench = new_bench(fence_s=2)
    time.sleep(0.4)
    bench.feed(packets(b"held"))
    assert bench.frames_on(OUT) == [(frames.PROBE, b"")]
    time.sleep(0.4)
    assert bench.sent() == []
    assert bench.upcalls() == [(Upcall.SILENT, OUT, b"")]
    bench.feed(frame(frames.ALIVE), OUT)
    assert bench.sent() == [(NEXT_TAG, b"held")]
    assert bench.upcalls() == [(Upcall.HEARD, OUT, b"")]


def test_a_quiet_link_to_another_machine_is_not_trusted_for_what_comes_the_other_way(new_bench):
    """It may be cut in one direction only."""
    bench = new_bench(fence_s=2)
    with socket.create_server(("127.0.0.1", 0)) as server:
        far = bench.sockets.enter_context(socket.create_connection(server.getsockname(), PATIENCE_S))
        near = bench.sockets.enter_context(server.accept()[0])
    near.setblocking(False)
    bench.datapath.poll()
    bench.datapath.set_session(OUT, near.fileno())
    time.sleep(0.4)
    bench.feed(packets(b"held"))

    def is_held_after(kind):
        far.sendall(frame(kind))
        select.select([near], [], [], PATIENCE_S)
        bench.datapath.poll()
        return OUT in bench.outboxes.waiting

    assert is_held_after(frames.PROBE)
    assert not all(is_held_after(frames.ALIVE) for _ in range(3))  # A long stall makes one answer stale.


@pytest.mark.parametrize(
    ("unread", "was_fenced"),
    [
        pytest.param(frame(frames.PROBE) + frames.FENCED, True, id="a fence"),
        pytest.param(packets(bytes(1000)) * 40, True, id="a backlog that may have crowded a fence out"),
        pytest.param(b"", False, id="nothing"),
        pytest.param(frame(frames.PROBE), False, id="the last probe of a switch that is reprogrammed"),
    ],
)
def test_a_node_that_wakes_to_find_itself_fenced_by_one_neighbour_answers_no_other(
    new_bench, unread, was_fenced
):
    bench = new_bench(fence_s=0.2)
    bench.datapath.set_attention(LAST_BACKUP, True, False)
    bench.far_ends[OUT].sendall(unread)
    bench.far_ends[OUT].close()
    time.sleep(0.3)
    bench.feed(frame(frames.PROBE))
    ended = {link for kind, link, _ in bench.upcalls() if kind == Upcall.ENDED}
    assert ended == ({IN, OUT, BACKUP, LAST_BACKUP} if was_fenced else {OUT})
    assert bench.frames_on(IN) == ([] if was_fenced else [(frames.ALIVE, b"")])


def test_a_node_that_wakes_sends_its_backlog_only_to_a_neighbour_that_answers_afresh(new_bench):
    """The neighbour may have been paused too, and would then end the session with the packets unread."""
    bench = new_bench(fence_s=1)
    bench.far_ends[OUT].sendall(frame(frames.ALIVE))
    time.sleep(0.6)
    bench.feed(packets(b"backlog"))
    assert bench.frames_on(OUT) == [(frames.PROBE, b"")]
    for _ in range(10):  # A starved node reads every answer as late as that.
        bench.far_ends[OUT].sendall(frame(frames.ALIVE))
        time.sleep(0.6)
        if sent := bench.sent():
            break
    assert sent == [(NEXT_TAG, b"backlog")]


@pytest.mark.parametrize("has_lain_unread", [True, False])
def test_a_node_with_no_timer_tells_being_fenced_from_a_neighbour_that_leaves(new_bench, has_lain_unread):
    bench = new_bench(fence_s=0.4)
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as far,
    ):
        near = bench.sockets.enter_context(server.accept()[0])
        near.setblocking(False)
        bench.datapath.set_session(OUT, near.fileno())
        time.sleep(0.3 * (not has_lain_unread))
        far.sendall(frame(frames.PROBE) + frames.FENCED)
        time.sleep(0.3 * has_lain_unread)
    bench.datapath.poll()
    ended = {link for kind, link, _ in bench.upcalls() if kind == Upcall.ENDED}
    assert ended == ({IN, OUT, BACKUP, LAST_BACKUP} if has_lain_unread else {OUT})


def counts_of(loop):
    counts = Counter()
    for tag, event, count in loop.take_counts():
        counts[tag, event] += count
    return counts


@pytest.mark.parametrize(("dead", "live", "tag"), [([OUT], BACKUP, 30), ([BACKUP, OUT], LAST_BACKUP, 40)])
def test_packets_take_a_backup_before_python_hears_of_a_dead_link(new_bench, dead, live, tag):
    bench = new_bench()
    for link in dead:
        bench.far_ends[link].close()
    bench.feed(packets(b"one") + packets(b"two", tag=TAG | EXCESS))
    bench.enter(bytes(60))
    assert bench.sent(live) == [(tag, b"one"), (tag | EXCESS, b"two"), (tag | EXCESS, bytes(60))]
    departures = {
        key: count for key, count in counts_of(bench.loop).items() if key[1] >= PacketEvent.DEPARTED
    }
    assert departures == {(TAG, PacketEvent.DEPARTED + live): 2, (TAG + 2, PacketEvent.DEPARTED + live): 1}
    assert sorted(bench.upcalls()) == [(Upcall.ENDED, link, b"") for link in sorted(dead)]


def test_packets_that_would_overtake_an_outbox_stay_for_python(new_bench):
    bench = new_bench(fence_s=2)
    time.sleep(0.4)
    bench.feed(packets(b"held"))
    bench.far_ends[OUT].close()
    bench.feed(frame(frames.ALIVE), BACKUP)
    bench.feed(packets(b"later"))
    assert bench.sent(BACKUP) == []
    assert [piece.records for piece in bench.outboxes.take_pieces(OUT)] == [
        record(NEXT_TAG, b"held"),
        record(NEXT_TAG, b"later"),
    ]


def test_packets_with_no_live_backup_stay_for_python(new_bench):
    bench = new_bench()
    for link in (OUT, BACKUP, LAST_BACKUP):
        bench.far_ends[link].close()
    bench.feed(packets(b"stays"))
    assert [piece.records for piece in bench.outboxes.take_pieces(OUT)] == [record(NEXT_TAG, b"stays")]


def test_packets_take_the_backup_only_if_they_fit_it(new_bench):
    bench = new_bench()
    bench.far_ends[OUT].close()
    bench.feed(packets(b"small", bytes(101)))
    assert bench.sent(BACKUP) == [(30, b"small")]
    assert +counts_of(bench.loop) == {
        (TAG, PacketEvent.ARRIVED + IN): 2,
        (TAG, PacketEvent.DEPARTED + BACKUP): 1,
        (TAG, PacketEvent.TOO_BIG): 1,
    }


def test_excess_leaves_the_reserve_to_packets_within_their_demand(new_bench):
    bench, body = new_bench(credit_bytes=1000, reserve_bytes=500), bytes(96)
    bench.feed(packets(*[body] * 9, tag=TAG | EXCESS) + packets(body, body))
    assert [tag for tag, _ in bench.sent()] == [NEXT_TAG | EXCESS] * 3 + [NEXT_TAG] * 2
    ((kind, link, origins),) = bench.upcalls()
    assert (kind, link, len(origins)) == (Upcall.SHED, OUT, 6 * ORIGIN_BYTES)
    bench.feed(packets(body, tag=TAG | EXCESS) + packets(*[body] * 4))
    assert [tag for tag, _ in bench.sent()] == [NEXT_TAG] * 4


@pytest.mark.parametrize("demand", [(Rate(0, 3), NO_LIMIT), (NO_LIMIT, Rate(0, 200))])
def test_a_policer_marks_what_is_beyond_demand_and_sheds_what_is_beyond_a_limit(new_bench, demand):
    bench = new_bench()
    bench.datapath.set_policer(VNI, *demand, NO_LIMIT, Rate(0, 2))
    bench.enter(*[bytes(60)] * 9)
    assert [tag for tag, _ in bench.sent()] == [NEXT_TAG] * 3 + [NEXT_TAG | EXCESS] * 2
    assert bench.datapath.take_policed() == [(VNI, (3, 2), (0, 4))]


def test_a_batch_gathers_only_behind_an_earlier_packet(new_bench):
    bench = new_bench()
    bench.datapath.set_intake(bench.intake.fileno(), 1e6, 0, -1)
    bench.enter(bytes(60))
    assert len(bench.sent()) == 1
    bench.enter(bytes(60))
    assert bench.sent() == []


def test_every_endpoint_of_a_machine_gathers_batches_once_they_have_spent_their_budget(new_bench):
    budget = BatchBudget(memoryview(bytearray(16)).cast("d"), 1000, 2500, 1e6, 1e6)
    surging, other = new_bench(), new_bench()
    for bench in (surging, other):
        bench.datapath.set_batch_budget(budget)
    for bench, sent in ((surging, [1, 1, 1, 0]), (other, [1, 0])):
        assert [len(bench.enter(bytes(60)) or bench.sent()) for _ in sent] == sent


@pytest.mark.parametrize("counts", [(0, 3, 1), (3, 3, 3), (2100, 40, 40), (40, 2100, 40)], ids=str)
def test_a_port_that_turns_to_trains_and_back_is_read_in_order_however_far_behind(new_bench, counts):
    bench, sent, read = new_bench(), [], []
    trains = bench.sockets.enter_context(listening_socket("127.0.0.1", 0))
    to_trains = bench.sockets.enter_context(connected_socket(f"127.0.0.1:{trains.getsockname()[1]}"))
    for sock, host in ((bench.intake, bench.host), (trains, to_trains)):
        stamp_arrivals(sock, host)
    bench.datapath.set_intake(bench.intake.fileno(), 0, 0, trains.fileno())
    bench.datapath.set_intake(trains.fileno(), 0, 0, -1)
    for host, count in zip((bench.host, to_trains, bench.host), counts, strict=True):
        bodies = [number.to_bytes(14) for number in range(len(sent), len(sent) + count)]
        send_datagrams(host, vxlan_header(VNI), b"".join(record(0, body) for body in bodies))
        sent += bodies
    while more := bench.sent():
        read += [body for _, body in more]
    assert read == sent


def stamp_arrivals(sock, host):
    """Linux begins a moment after it is first asked. Until then it stamps a datagram when that is read."""
    sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    while True:
        host.send(b"")
        select.select([sock], [], [], PATIENCE_S)
        before_reading_ns = time.time_ns()
        _, ((_, _, stamp),), _, _ = sock.recvmsg(1, 64)
        seconds, nanoseconds = struct.unpack("ll", stamp)
        if seconds * 10**9 + nanoseconds < before_reading_ns:
            return


def test_python_gets_a_flood_of_messages_in_parts_and_other_links_go_on_meanwhile(new_bench):
    bench, flood = new_bench(), [number.to_bytes(2) for number in range(5000)]
    bench.feed(b"".join(frame(frames.MESSAGE, body) for body in flood), BACKUP)
    bench.feed(frame(frames.MESSAGE, b"commit") + packets(b"after"))
    lists = [bench.upcalls()]
    assert (Upcall.MESSAGE, IN, b"commit") in lists[0]
    lists.append(bench.upcalls())
    assert bench.sent() == [(NEXT_TAG, b"after")]
    lists += iter(bench.upcalls, [])
    assert [body for each in lists for _, link, body in each if link == BACKUP] == flood
    assert max(map(len, lists)) < len(flood) / 2


def test_a_link_that_waits_for_python_is_not_taken_for_silent(new_bench):
    bench = new_bench(fence_s=0.01)
    bench.feed(frame(frames.MESSAGE, b"close") * 7000)
    bench.datapath.probe(IN)
    time.sleep(0.01)
    bench.datapath.poll()
    assert (Upcall.SILENT, IN, b"") in bench.upcalls()
    assert (Upcall.HEARD, IN, b"") in bench.upcalls()


def test_the_thread_reads_no_more_while_python_has_yet_to_take_its_full_outlets(monkeypatch):
    monkeypatch.setattr(far_end, "uses_rings", False)
    with contextlib.closing(Bench(native_datapath)) as bench:
        bench.loop.set_rule(TAG, Rule(frozenset({IN}), {0: GroupExit(NO_ROUTE_OUTLET, TAG)}))
        bench.datapath.unlock(0)
        sent, stream = 0, bytearray()
        while sent < 400_000 and select.select([], [bench.far_ends[IN]], [], 0.3)[1]:
            if not stream:
                stream, sent = bytearray(packets(*[b""] * 1000)), sent + 1000
            del stream[: bench.far_ends[IN].send(stream)]
        bench.datapath.lock()
        ((_, _, origins),) = bench.loop.take()
        assert len(origins) // ORIGIN_BYTES < 140_000


def test_only_a_backlog_that_stands_is_reported_as_overload(new_bench):
    bench = new_bench()
    batch = b"".join(packets(*[bytes(1000)] * count, tag=TAG + 1) for count in (270, 30))
    bench.far_ends[IN].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 << 20)
    bench.feed(batch)
    bench.datapath.poll()
    time.sleep(0.15)
    bench.feed(batch)
    assert bench.upcalls() == []
    time.sleep(0.15)
    bench.feed(batch)
    ((kind, stood_ms, _),) = bench.upcalls()
    assert (kind, stood_ms >= 150) == (Upcall.OVERLOADED, True)


def slow_runner():
    """Takes some tenths of a millisecond for a frame of 1,400 bytes."""
    hashing = p4.Calculation("crc32", (), with_payload=True)
    steps = [
        *[p4.Hash(samples.OUT, p4.Const(0), hashing, p4.Const(9))] * 100,
        p4.Assign(p4.EGRESS_SPEC, p4.Const(0)),
    ]
    segment = Segment(p4.load_program(replicating.document(replicating.simple_program(steps, []))))
    return segment.bind(segment.load_bank(p4.Entries()))


def test_excess_gets_no_more_time_until_a_links_backlog_is_cleared(new_bench):
    bench = new_bench()
    bench.far_ends[IN].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 << 20)
    bench.loop.set_rule(TAG, Rule(frozenset({IN}), {}, slow_runner()))
    mixture = packets(samples.frame(rest=bytes(1400)), tag=TAG | EXCESS) + packets(*[bytes(1400)] * 30, tag=9)
    counts = Counter()
    for _ in range(2000):
        while bench.datapath.backlog(IN)[0] < 320 << 10:
            bench.far_ends[IN].sendall(mixture)
        bench.datapath.poll()
        bench.loop.take()
        counts += counts_of(bench.loop)
        if counts[TAG, PacketEvent.OVER_DEMAND]:
            break
    assert counts[TAG, PacketEvent.OVER_DEMAND]
    while bench.datapath.is_behind():
        bench.datapath.poll()
    counts_of(bench.loop)
    bench.feed(packets(samples.frame(), tag=TAG | EXCESS))
    assert counts_of(bench.loop)[TAG, PacketEvent.RAN] == 1


def test_a_segment_that_takes_a_little_of_every_read_is_deferred_while_its_link_is_behind(new_bench):
    bench = new_bench()
    bench.far_ends[IN].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 << 20)
    bench.loop.set_rule(9, Rule(frozenset({IN}), {}, slow_runner(), may_defer=True))
    mixture = packets(samples.frame(rest=bytes(1400)), tag=9) + packets(*[bytes(1400)] * 30, tag=TAG + 1)
    for _ in range(2000):
        while bench.datapath.backlog(IN)[0] < 320 << 10:
            bench.far_ends[IN].sendall(mixture)
        bench.datapath.poll()
        if bench.loop.has_deferred():
            break
    assert bench.loop.has_deferred()


def test_a_segment_that_is_out_of_time_defers_its_packets_in_order_and_others_go_on(new_bench):
    bench, bodies = new_bench(), [samples.frame(rest=bytes([number]) * 1400) for number in range(100)]
    bench.loop.set_rule(9, Rule(frozenset({IN}), {}, slow_runner(), may_defer=True))
    while not bench.loop.has_deferred():
        bench.loop.process(IN, b"".join(record(9, body) for body in bodies))
    bench.feed(packets(b"later", tag=9) + packets(b"other"))
    assert bench.sent() == [(NEXT_TAG, b"other")]
    ((outlet, records, _),) = bench.loop.take()
    *deferred, last = (body for _, body in split_records(records))
    assert (outlet, deferred, last) == (DEFERRED_OUTLET, bodies[-len(deferred) :], b"later")


def draw_stream(random):
    """Frames of every kind, which in one stream out of three are garbled somewhere."""
    parts = []
    for _ in range(40):
        tag = random.choice([TAG, TAG | EXCESS, 9])
        batch = packets(
            *(random.randbytes(random.randrange(90)) for _ in range(random.randrange(5))), tag=tag
        )
        parts.append(
            random.choice([batch, frame(random.randrange(5), random.randbytes(random.randrange(9)))])
        )
    stream = bytearray(b"".join(parts))
    if random.randrange(3) == 0:
        stream[random.randrange(len(stream))] = random.randrange(256)
    return bytes(stream)


def outcome_of(new_datapath, stream, piece_sizes):
    messages = []
    with contextlib.closing(Bench(new_datapath)) as bench:
        while stream:
            size = next(piece_sizes)
            bench.far_ends[IN].send(stream[:size])
            bench.datapath.poll()
            stream = stream[size:]
            while upcalls := bench.datapath.take_upcalls():
                messages += [upcall for upcall in upcalls if upcall[0] > Upcall.SEGMENT_RAN]
        return messages, counts_of(bench.loop), bench.sent()


@pytest.mark.parametrize("seed", range(60))
def test_both_datapaths_parse_any_stream_alike_however_it_is_fragmented(seed):
    random = Random(seed)
    stream, sizes = draw_stream(random), iter(lambda: random.choice([1, 3, 50, 400]), None)
    whole = outcome_of(python_datapath, stream, iter([len(stream)]))
    assert [outcome_of(new_datapath, stream, sizes) for new_datapath in BOTH] == [whole, whole]


def test_the_native_loop_refuses_python_while_the_thread_may_use_it():
    datapath, loop, *_ = native_datapath(48, 1)
    with pytest.raises(RuntimeError, match="lock"):
        loop.take()
    with pytest.raises(RuntimeError, match="lock"):
        datapath.poll()
    datapath.stop()
