"""What only a link with rings can do, or get wrong. Every other test of this folder runs with rings too."""

import contextlib
import gc
import socket
import time
from pathlib import Path
from random import Random

import pytest

from tasuki.emulator.datapath import Upcall, frames, native_datapath
from tasuki.forwarding.packets import EXCESS, record
from tests.emulator.datapath import far_end
from tests.emulator.datapath.far_end import IS_MAPPED, RING_BYTES, TAIL, offer, place_frame
from tests.emulator.datapath.test_datapath import BACKUP, IN, NEXT_TAG, OUT, TAG, Bench, frame, packets
from tests.support.waiting import PATIENCE_S


@pytest.fixture(autouse=True)
def uses_rings(monkeypatch):
    monkeypatch.setattr(far_end, "uses_rings", True)


@pytest.fixture
def bench():
    """Link `OUT` has had its ring taken."""
    with contextlib.closing(Bench(native_datapath)) as bench:
        bench.feed(packets(b"first"))
        assert bench.sent() == [(NEXT_TAG, b"first")]
        yield bench


def pass_on(bench, bodies):
    bench.feed(packets(*bodies))
    while bench.datapath.backlog(IN)[0]:
        bench.datapath.poll()


def all_sent(bench):
    bodies = []
    while (more := bench.sent()) or bench.datapath.link_state(OUT)[2] or (more := bench.sent()):
        bodies += [body for _, body in more]
    return bodies


def mapped_rings():
    return Path("/proc/self/maps").read_text().count("memfd:tasuki-link")


def test_packets_leave_in_the_ring_once_the_neighbour_has_taken_it(bench):
    assert bench.far_ends[OUT].batches_in_ring == 0
    bench.feed(packets(b"second"))
    assert (bench.sent(), bench.far_ends[OUT].batches_in_ring) == ([(NEXT_TAG, b"second")], 1)


def test_excess_stays_out_of_a_ring_that_is_crowded_and_other_packets_do_not(bench):
    for _ in range(100):
        bench.feed(packets(*[bytes(30)] * 1000, tag=TAG | EXCESS))
    bench.feed(packets(b"within its demand"))
    *excess, last = all_sent(bench)
    assert 30_000 < len(excess) < 40_000 and last == b"within its demand"
    bench.feed(packets(b"later", tag=TAG | EXCESS))
    assert all_sent(bench) == [b"later"]


def test_a_neighbour_that_ignores_the_ring_gets_its_packets_by_the_socket():
    with contextlib.closing(Bench(native_datapath)) as bench:
        for body in (b"one", b"two"):
            bench.feed(packets(body))
            data = b""
            while not data.endswith(body):
                data += bench.far_ends[OUT]._socket.recv(100)
            assert data.removeprefix(frames.ALIVE_FRAME) == packets(body, tag=NEXT_TAG)


@pytest.mark.parametrize("seed", range(4))
def test_packets_stay_whole_and_in_order_as_the_ring_fills_and_wraps(bench, seed):
    random, given, taken = Random(seed), [], []
    for _ in range(150):
        bodies = [random.randbytes(random.choice([9, 9000])) for _ in range(random.choice([1, 20, 200]))]
        pass_on(bench, bodies)
        given += bodies
        if random.random() < 0.1:
            taken += all_sent(bench)
        elif random.random() < 0.3:  # The neighbour is slow to finish its last batch.
            before = bench.far_ends[OUT].inward.words[TAIL]
            taken += all_sent(bench)
            bench.far_ends[OUT].inward.words[TAIL] = (before + bench.far_ends[OUT].inward.words[TAIL]) // 2
    assert taken + all_sent(bench) == given
    assert bench.far_ends[OUT].batches_in_ring > 50


@pytest.mark.parametrize("tail", [1 << 63, (1 << 64) - 1, 0])
def test_a_batch_is_not_overwritten_because_the_neighbour_claims_what_was_never_given(bench, tail):
    bench.feed(packets(b"unread"))
    bench.far_ends[OUT].inward.words[TAIL] = tail
    bench.feed(packets(b"later!"))
    assert all_sent(bench) == [b"unread", b"later!"]


@pytest.mark.parametrize(
    "garbled",
    [
        place_frame(RING_BYTES - 4, 8),
        place_frame(100, (1 << 32) - 1),
        place_frame(0, 9),
        frame(frames.IN_RING, bytes(5)),
    ],
    ids=["past the end", "too long", "read before", "cut short"],
)
def test_a_batch_that_cannot_be_in_the_ring_ends_the_session(bench, garbled):
    bench.feed(garbled)
    assert (bench.sent(), bench.upcalls()) == ([], [(Upcall.ENDED, IN, b"")])


@pytest.mark.parametrize("flaw", [{"seals": 0}, {"size_bytes": RING_BYTES}], ids=["can shrink", "too small"])
def test_a_file_that_could_crash_its_reader_is_not_taken(bench, flaw):
    near, far = map(bench.sockets.enter_context, socket.socketpair())
    near.setblocking(False)
    bench.datapath.set_session(IN, near.fileno())
    bench.sockets.enter_context((ring := offer(far, **flaw)).file)
    bench.datapath.poll()
    far.sendall(place_frame(0, 8))
    bench.datapath.poll()
    assert (ring.words[IS_MAPPED], bench.upcalls()) == (0, [(Upcall.ENDED, IN, b"")])


def test_what_a_dead_neighbour_left_in_its_ring_is_lost(bench):
    bench.far_ends[IN].sendall(packets(b"inside"))
    bench.far_ends[IN].close()
    assert (bench.sent(), bench.upcalls()) == ([], [(Upcall.ENDED, IN, b"")])


def test_what_was_given_to_a_neighbour_that_dies_is_not_sent_again(bench):
    bench.feed(packets(b"inside"))
    bench.far_ends[OUT].close()
    bench.feed(packets(b"after"))
    assert [body for _, body in bench.sent(BACKUP)] == [b"after"]


def test_packets_that_were_being_written_in_a_dead_links_ring_take_their_backup(bench):
    bench.loop.process(IN, record(TAG, b"half way"))
    bench.far_ends[OUT].close()
    assert [body for _, body in bench.sent(BACKUP)] == [b"half way"]


def test_one_round_takes_only_a_part_of_a_rings_backlog(bench):
    bench.far_ends[IN].sendall(packets(*[bytes(1000)] * 100, tag=TAG + 1) * 20)
    bench.datapath.poll()
    assert bench.datapath.is_behind() and bench.datapath.backlog(IN)[0] > 1_600_000


def test_large_batches_that_are_each_taken_whole_are_no_overload(bench):
    for _ in range(3):
        bench.feed(packets(*[bytes(1000)] * 600, tag=TAG + 1))
        time.sleep(0.1)
    assert (bench.datapath.is_behind(), bench.upcalls()) == (False, [])


def test_the_memory_of_a_backlog_is_given_back(bench):
    for _ in range(30):
        pass_on(bench, [bytes(1000)] * 100)
    ring = bench.far_ends[OUT].inward
    assert len(all_sent(bench)) == 3000 and ring.resident_bytes > 3_000_000
    deadline = time.monotonic() + PATIENCE_S
    while ring.resident_bytes > 200_000 and time.monotonic() < deadline:
        time.sleep(0.1)
        bench.datapath.poll()
    assert ring.resident_bytes <= 200_000


def test_a_ring_ends_with_its_session(bench):
    before = mapped_rings()
    bench.datapath.set_session(OUT, -1)
    assert mapped_rings() == before - 1


def test_sessions_that_come_and_go_leave_no_descriptor_and_no_mapping(bench):
    def held():
        gc.collect()  # The test's own end of a ring is unmapped only then.
        return len(list(Path("/proc/self/fd").iterdir())), Path("/proc/self/maps").read_text().count("memfd:")

    def use_a_new_session():
        near, far = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        with near, contextlib.closing(far_end.RingEnd(far)) as bench.far_ends[OUT]:
            bench.datapath.set_session(OUT, near.fileno())
            for body in (b"offers", b"uses"):
                bench.feed(packets(body))
                assert bench.sent() == [(NEXT_TAG, body)]
            assert bench.far_ends[OUT].batches_in_ring and bench.far_ends[OUT].outward.words[IS_MAPPED]
            bench.datapath.set_session(OUT, -1)

    use_a_new_session()
    before = held()
    for _ in range(50):
        use_a_new_session()
    assert held() == before
