"""What a link cannot take waits in the datapath, in the order and shares that `LinkOutbox` gives."""

import contextlib
import time
from random import Random

import pytest

from tasuki.emulator.datapath import frames, native_datapath
from tasuki.forwarding import NO_DEPLOYMENT, PacketBatch
from tasuki.forwarding.fast_path import StreamEdge
from tasuki.forwarding.machine.outboxes import SendingGeneration
from tasuki.forwarding.messages import Bind, CellsUpdate, CellWrites, Close, Unbind
from tasuki.forwarding.packets import origin, record, split_records
from tasuki.forwarding.terms import Stamp
from tests.emulator.datapath.test_datapath import (
    BOTH,
    IN,
    NEXT_TAG,
    OUT,
    TAG,
    Bench,
    frame,
    new_bench,  # noqa: F401
    packets,
)

GENERATION, BYTES_PER_S = 7, 1e-3


def writes(generation, size_bytes=8, tag=TAG):
    return CellWrites(
        tag, generation, False, (CellsUpdate("register", None, Stamp(1, 0, 1), bytes(size_bytes)),)
    )


def items_on(bench, read=b""):
    """Each packet and message that has come out of link `OUT`, beginning with what has been `read`."""
    found = []
    for kind, body in bench.frames_on(OUT, read):
        if kind == frames.PACKETS:
            found += [packet for _, packet in split_records(body)]
        elif kind in (frames.MESSAGE, frames.STREAM):
            found.append((frames.decode_message if kind == frames.MESSAGE else frames.decode_stream)(body))
    return found


def test_a_backlog_stays_out_of_python_and_keeps_its_place_among_messages(new_bench):  # noqa: F811
    bench = new_bench(fence_s=2)
    bench.outboxes.add_sender(SendingGeneration(GENERATION, "tenant", range(TAG, TAG + 1), {}))
    time.sleep(0.4)
    bench.feed(packets(b"before"))
    bench.outboxes.put_message(OUT, "tenant", GENERATION, Close(GENERATION, 1))
    bench.outboxes.put_message(OUT, "other", 8, Bind(8))
    bench.feed(packets(b"after"))
    assert (bench.loop.take(), items_on(bench)) == ([], [Bind(8)])
    assert (bench.outboxes.has_packets_of(TAG), bench.datapath.flush()) == (True, False)
    bench.feed(frame(frames.ALIVE), OUT)
    assert items_on(bench) == [b"before", Close(GENERATION, 1), b"after"]
    assert (bench.datapath.flush(), bench.datapath.flush()) == (True, False)
    assert not bench.outboxes.waiting


def test_a_flips_messages_pass_a_long_backlog_and_a_close_stays_behind_it(new_bench):  # noqa: F811
    bench, body = new_bench(fence_s=2), bytes(1000)
    bench.outboxes.add_sender(SendingGeneration(GENERATION, "tenant", range(TAG, TAG + 1), {}))
    time.sleep(0.4)
    for _ in range(11):
        bench.feed(packets(*[body] * 100))
    passing, staying = [Bind(8), writes(8)], [Unbind(6), Bind(9)]
    for message in (Close(GENERATION, 1), *passing, *staying):
        bench.outboxes.put_message(OUT, "tenant", message.generation, message)
    bench.feed(frame(frames.ALIVE), OUT)
    stream = bytearray()
    while bench.outboxes.waiting or bench.datapath.link_state(OUT)[2]:
        with contextlib.suppress(BlockingIOError):
            stream += bench.far_ends[OUT].recv(4 << 20)
        bench.feed(frame(frames.ALIVE), OUT)
    assert items_on(bench, stream) == [*passing, *[body] * 1100, Close(GENERATION, 1), *staying]


def test_the_thread_works_off_a_backlog_as_its_neighbour_reads(new_bench):  # noqa: F811
    bench, bodies = new_bench(), [number.to_bytes(2) * 500 for number in range(3000)]
    for start in range(0, len(bodies), 100):
        bench.feed(packets(*bodies[start : start + 100]))
    assert bench.outboxes.packet_bytes(OUT) > 2_000_000
    stream = bytearray()
    bench.datapath.unlock(0)
    bench.far_ends[OUT].settimeout(30)
    while not stream.endswith(bodies[-1]):
        stream += bench.far_ends[OUT].recv(1 << 20).removesuffix(frames.PROBE_FRAME)
    bench.datapath.lock()
    assert (bench.loop.take(), list(bench.outboxes.waiting)) == ([], [])
    assert [stream.count(record(NEXT_TAG, body)) for body in bodies[::100]] == [1] * 30


def test_relayed_writes_pass_waiting_packets_and_no_message():
    with contextlib.closing(Bench(native_datapath, fence_s=2)) as bench:
        bench.outboxes.add_sender(SendingGeneration(GENERATION, "tenant", range(TAG, TAG + 1), {}))
        bench.fast_path.add_relay(GENERATION, False, StreamEdge(IN, TAG), StreamEdge(OUT, NEXT_TAG))
        relayed, passed_on = frames.encode([writes(GENERATION)])[0], writes(GENERATION, tag=NEXT_TAG)
        time.sleep(0.4)
        bench.feed(packets(b"first") + relayed)
        assert items_on(bench) == [passed_on]
        bench.outboxes.put_message(OUT, "tenant", GENERATION, Bind(GENERATION))
        bench.feed(packets(b"second"))
        bench.feed(relayed)
        assert items_on(bench) == []
        bench.feed(frame(frames.ALIVE), OUT)
        assert items_on(bench) == [b"first", Bind(GENERATION), passed_on, b"second"]


def history(new_datapath, seed):
    """Three deployments share a link that gets a little credit now and then."""
    random, seen = Random(seed), []
    with contextlib.closing(Bench(new_datapath)) as bench:
        outboxes = bench.outboxes
        outboxes.set_speed(OUT, BYTES_PER_S)
        bench.datapath.add_link(OUT, BYTES_PER_S, -1, 0)
        for number in (1, 2, 3):
            reserved = tuple(random.choice([0, 0.125, 0.25]) * BYTES_PER_S for _ in range(2))
            outboxes.add_sender(
                SendingGeneration(
                    number, f"tenant-{number}", range(10 * number, 10 * number + 2), {OUT: reserved}
                )
            )
        for step in range(300):
            number, draw = random.randint(1, 3), random.random()
            if draw < 0.6:
                tags = [
                    random.choice([10 * number, 10 * number + 1, 99]) for _ in range(random.randint(1, 30))
                ]
                records = b"".join(record(1, step.to_bytes(2) * random.randint(300, 700)) for _ in tags)
                outboxes.put_packets(OUT, PacketBatch(records, b"".join(origin(0, tag, 0) for tag in tags)))
            elif draw < 0.7:
                message = random.choice(
                    [
                        Bind(number),
                        Close(number, 1),
                        Unbind(number),
                        writes(number, random.randrange(600, 5000)),
                    ]
                )
                outboxes.put_message(OUT, f"tenant-{number}", number, message)
            elif draw < 0.73:
                outboxes.put_message(OUT, NO_DEPLOYMENT, 4, Unbind(4))
            elif draw < 0.75:
                seen.append(outboxes.shed(OUT, random.randrange(500_000)))
            else:
                bench.datapath.add_link(
                    OUT, BYTES_PER_S, 500, 0
                )  # It pays for one piece, or one `CellWrites`.
                bench.datapath.flush()
                seen.append(items_on(bench))
            seen.append((outboxes.sizes_bytes(OUT), outboxes.packet_bytes(OUT), outboxes.has_packets_of(20)))
        return [*seen, outboxes.take_pieces(OUT)]


@pytest.mark.parametrize("seed", range(20))
def test_both_datapaths_share_a_link_alike(seed):
    native, twin = (history(new_datapath, seed) for new_datapath in BOTH)
    assert native == twin
