"""The native loop and its datagram calls, against their Python twins."""

import math
import select
import socket
from array import array
from collections import Counter
from dataclasses import replace
from random import Random

import pytest

from tasuki.emulator.engine import (
    NativeLoop,
    Segment,
    connected_socket,
    listening_socket,
    receive_datagrams,
    send_datagrams,
)
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.marks import Lanes, Mark, Ordering
from tasuki.forwarding.packets import (
    EXCESS,
    MARK_MARKER,
    MARKER,
    PIECE_BYTES,
    GroupExit,
    IngressRule,
    Rule,
    origin,
    record,
    split_records,
)
from tasuki.p4 import Entries
from tests.support.programs.strange import strange_program

TAGS = (0, 1, 2, 257, 513, 0x7FFF)
EXCESSES = (0, 0, EXCESS)
VNIS = (1, 257, 0xFFFFFF)


def draw_frame(random):
    """Often IP, behind up to three VLAN tags, and often cut short."""
    vlans = b"".join(random.choice([b"\x81\x00", b"\x88\xa8"]) + b"ab" for _ in range(random.randrange(4)))
    ip = bytearray(random.randbytes(300))
    protocol = random.choice([6, 17, 132, 1])
    ip[6:10] = random.choice([bytes([0, 0, 9, protocol]), bytes([protocol, 0, 9, protocol]), ip[6:10]])
    frame = random.randbytes(12) + vlans + random.choice([b"\x08\x00", b"\x86\xdd", b"\x08\x06"]) + ip
    return frame[: random.choice([400, random.randrange(80)])]


def draw_exits(random):
    def draw_exit():
        return GroupExit(
            random.choice([1, 2, 3, 1 << 17]), random.choice(TAGS), random.choice([60, 320, 0xFFFF])
        )

    return {
        group: draw_exit() if random.random() < 0.8 else None for group in range(5) if random.random() < 0.8
    }


def draw_mark(random):
    """Of few lanes, any step, and often with a number that another has."""
    first = Lanes.of(random.randrange(4), random.choice([0, 510]), 3).next_mark(random.randrange(3))
    return Mark(first.lane - random.choice([0, 8, 16, 17]), random.randrange(40) << random.choice([0, 8, 16]))


def draw_ordering(random):
    tables = tuple(random.sample(range(3), random.randrange(3)))
    return Ordering(tables, random.choice([0, 15]), random.randrange(-1, 3), random.choice([0, 0, 1, 8]))


def draw_records(random):
    if random.random() < 0.2:
        return record(MARKER, MARK_MARKER.pack(random.choice(TAGS), *draw_mark(random)))
    tag, run_length = random.choice(TAGS) | random.choice(EXCESSES), random.choice([1] * 8 + [3, 70])
    return b"".join(record(tag, draw_frame(random)) for _ in range(run_length))


def draw_datagram(random):
    flags = random.choice([8, 8, 8, 0])
    return (bytes([flags, 0, 0, 0]) + (random.choice(VNIS) << 8).to_bytes(4) + draw_frame(random))[
        : random.choice([999, 999, 21, 5])
    ]


def drive(loop, seed):
    """The same random calls for a given seed, and all that the loop gave back."""
    random, seen, counts = Random(seed), [], Counter()
    runners = [segment.bind(segment.load_bank(Entries())) for segment in (Segment(timeless(seed)),)]
    leases, lease_ends = Random(-seed), memoryview(array("d", [0] * 3))
    for _ in range(150):
        lease_ends[leases.randrange(3)] = leases.choice([0, math.inf])
        if leases.random() < 0.2:
            seen.append((loop.release_held(), [loop.held(each) for each in VNIS]))
        if leases.random() < 0.05:
            loop.give_up_held(leases.choice(VNIS))
        tag, vni, cut = random.choice(TAGS), random.choice(VNIS), random.choice([None, None, None, -3])
        match random.randrange(7):
            case 0:
                rule = Rule(
                    frozenset(random.sample(range(3), 2)),
                    draw_exits(random),
                    random.choice([None, *runners]),
                    2,
                    large_bytes=(0xFFFF, 0, 50)[seed % 3],
                    ordering=draw_ordering(random),
                )
                loop.set_rule(tag, rule if random.random() < 0.9 else None)
                loop.set_sampled(random.choice(TAGS), random.random() < 0.4)
            case 1:
                bounds = tuple(sorted(random.getrandbits(32) for _ in range(random.randrange(4))))
                rule = IngressRule(
                    tag,
                    bounds,
                    draw_exits(random),
                    random.choice([70, 1500]),
                    99,
                    seed % 3 * 20,
                    random.choice([None, Lanes.of(2, 7, len(bounds) + 1)]),
                    lease_ends if seed % 2 else None,
                )
                loop.set_ingress(vni, rule if random.random() < 0.9 else None)
            case 2:
                batch = b"".join(draw_records(random) for _ in range(25))
                loop.process(random.randrange(3), memoryview(batch)[:cut])
            case 3:
                loop.keep_strays(seed % 3 * 1000)
                loop.enter(
                    b"".join(record(random.choice(EXCESSES), draw_datagram(random)) for _ in range(20))[:cut]
                )
            case 4:
                seen.append(outlets := loop.take())
                seen += [loop.with_markers(1, records, origins) for _, records, origins in outlets]
            case 5:
                for counted_tag, event, count in loop.take_counts():
                    counts[counted_tag, event] += count
                seen.append(dict(counts))
            case 6:
                seen.append(snapshot := loop.marks(random.randrange(3)))
                loop.merge_marks(random.randrange(4), snapshot)
                loop.forget_marks(random.randrange(12))
    return seen


def timeless(seed):
    program = strange_program(seed)
    return replace(program, aliases={})


@pytest.mark.parametrize("seed", range(30))
def test_the_native_loop_does_what_the_python_one_does(seed):
    budget_bytes = Random(seed).choice([4, 200])
    assert drive(NativeLoop(budget_bytes), seed) == drive(PacketLoop(budget_bytes), seed)


@pytest.mark.parametrize("seed", range(10))
def test_both_loops_divide_and_readdress_a_batch_alike(seed):
    random = Random(seed)
    places = [(random.getrandbits(15), random.randrange(3)) for _ in range(random.choice([1, 4, 900]))]
    records = b"".join(record(7 | random.choice(EXCESSES), draw_frame(random)) for _ in range(2000))
    origins = b"".join(
        origin(random.getrandbits(32), *random.choice(places), draw_mark(random)) for _ in range(2000)
    )
    native, twin, batch = NativeLoop(48), PacketLoop(48), (records, origins)
    for most_bytes in (1, 700, PIECE_BYTES):
        assert native.divide(*batch, most_bytes) == twin.divide(*batch, most_bytes)
    assert native.readdress(*batch, 5, 6, GroupExit(1, 9, 70)) == twin.readdress(
        *batch, 5, 6, GroupExit(1, 9, 70)
    )
    assert native.sort_by_marks(*batch) == twin.sort_by_marks(*batch)


def plain_socket():
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    sock.bind(("127.0.0.1", 0))
    sock.settimeout(30)
    return sock


def receive_natively(sock, count):
    datagrams = []
    while len(datagrams) < count and select.select([sock], [], [], 30)[0]:
        records, received = receive_datagrams(sock, 10)
        assert received == len(list(split_records(records)))
        datagrams += [datagram for _, datagram in split_records(records)]
    return datagrams


def send_plainly(sock, header, records):
    for _, packet in split_records(records):
        sock.send(header + packet)
    return 0


@pytest.mark.parametrize("send", [send_datagrams, send_plainly])
@pytest.mark.parametrize("native_receiver", [True, False])
@pytest.mark.parametrize("sizes", [[50] * 70 + [51, 0, 0, 50, 50], [9000] * 9, [60_000, 1]])
def test_a_receiver_sees_a_train_as_ordinary_datagrams(send, native_receiver, sizes):
    packets = [Random(number).randbytes(size) for number, size in enumerate(sizes)]
    receiver = listening_socket("127.0.0.1", 0) if native_receiver else plain_socket()
    with receiver, connected_socket(f"127.0.0.1:{receiver.getsockname()[1]}") as sender:
        assert send(sender, b"head", b"".join(record(7, packet) for packet in packets)) == 0
        got = (
            receive_natively(receiver, len(sizes))
            if native_receiver
            else [receiver.recv(1 << 16) for _ in sizes]
        )
    assert got == [b"head" + packet for packet in packets]


def test_a_datagram_too_large_for_udp_is_counted_as_not_sent():
    with plain_socket() as receiver, connected_socket(f"127.0.0.1:{receiver.getsockname()[1]}") as sender:
        assert send_datagrams(sender, b"head", record(0, bytes(0xFFFF)) + record(0, b"fits")) == 1
        assert receiver.recv(99) == b"headfits"
