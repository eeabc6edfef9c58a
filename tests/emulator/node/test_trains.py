"""Busy ports take trains whole, and no datagram goes uncounted for it."""

import asyncio
import contextlib
import socket

import pytest

from tasuki.emulator.engine import connected_socket, receive_datagrams, send_datagrams
from tasuki.emulator.node.intake import LONGEST_TRAIN, TRAINS_FROM_PPS, Intake
from tasuki.forwarding import SenderRule
from tasuki.forwarding.packets import record
from tasuki.wire.trains import SMALLEST_BUFFER_BYTES, TrainGuard, fullness
from tests.emulator.node.rig import Packet, directory_of
from tests.support.graphs import VNI, square, stateless
from tests.support.network import datagram
from tests.support.waiting import until

TRAIN = 60
BUSY = {VNI: TRAINS_FROM_PPS}


class Port:
    """An intake with one port, its machine's guard, and a host."""

    def __init__(self, stack):
        self.addresses = directory_of(square(), one_machine=True).nodes["west"]
        self.guard = stack.enter_context(contextlib.ExitStack())
        self.guard.callback(TrainGuard(self.addresses.process_probe).close)
        self.intake = Intake(self.addresses.vxlan, self.addresses.process_probe)
        stack.callback(self.intake.close)
        self.intake.steer({VNI: "tenant"})
        self.host = stack.enter_context(connected_socket(str(self.addresses.vxlan)))

    def send_train(self):
        """Returns how many datagrams were sent."""
        return TRAIN - send_datagrams(self.host, datagram(VNI, b""), record(0, bytes(1000)) * TRAIN)

    async def takes_trains(self):
        self.send_train()
        await until(lambda: any(map(fullness, self.intake.sockets)))
        (sock,) = filter(fullness, self.intake.sockets)
        is_whole = len(sock.recv(1 << 16, socket.MSG_PEEK)) > 2000
        receive_datagrams(sock, TRAIN)
        return is_whole

    def empty(self):
        return sum(receive_datagrams(sock, 1 << 30)[1] for sock in self.intake.sockets)


def skip_without_room():
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SMALLEST_BUFFER_BYTES)
        if sock.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) < SMALLEST_BUFFER_BYTES:
            pytest.skip("net.core.rmem_max is too small for trains")


@pytest.fixture
async def port():
    skip_without_room()
    with contextlib.ExitStack() as stack:
        yield Port(stack)


async def test_a_port_takes_trains_only_while_it_is_busy_and_guarded(port):
    port.intake.follow_rates({VNI: TRAINS_FROM_PPS - 1})
    assert not await port.takes_trains()
    port.intake.follow_rates(BUSY)
    assert await port.takes_trains()
    port.intake.follow_rates({})
    assert not await port.takes_trains()
    await until(lambda: port.intake.follow_rates({}) or not port.intake.is_guarded)
    port.intake.follow_rates(BUSY)
    assert await port.takes_trains()
    port.guard.close()
    port.intake.follow_rates(BUSY)
    assert not await port.takes_trains()


async def test_an_endpoint_that_stops_reading_trains_still_counts_every_datagram(port):
    port.intake.follow_rates(BUSY)
    assert await port.takes_trains()
    _, plain, trains = port.intake.sockets
    sent = 0
    while fullness(trains) < 1 / 3 and not fullness(plain):
        sent += port.send_train()
    while not fullness(plain):
        sent += port.send_train()
        await asyncio.sleep(0.02)
    while not (overflows := list(port.intake.overflows())):
        sent += port.send_train()
    assert overflows == [("tenant", "endpoint_overload", sent - port.empty())]


async def test_trains_dropped_while_the_guard_stalls_too_are_never_underestimated(port):
    port.intake.follow_rates(BUSY)
    sent = 0
    while not (overflows := list(port.intake.overflows())):
        sent += port.send_train()
    assert sent - port.empty() == TRAIN
    assert overflows == [("tenant", "endpoint_overload", 1), ("tenant", "switch_failure", LONGEST_TRAIN - 1)]


async def test_no_trains_are_taken_where_one_could_hide_a_forbidden_vni(port):
    port.intake.steer({VNI: "tenant", VNI + 1: "guarded"})
    port.intake.follow_rates(BUSY)
    port.intake.restrict_senders((SenderRule(((VNI + 1, VNI + 1),), ("10.0.0.0/8",)),))
    assert not await port.takes_trains()
    await until(lambda: port.intake.follow_rates(BUSY) or not port.intake.is_guarded)
    assert not await port.takes_trains()


async def test_the_guard_lets_go_of_a_dead_endpoints_sockets(port):
    port.intake.follow_rates(BUSY)
    await asyncio.sleep(0.05)
    port.intake.close()

    def is_free():
        with socket.socket(type=socket.SOCK_DGRAM) as successor, contextlib.suppress(OSError):
            successor.bind((port.addresses.vxlan.host, port.addresses.vxlan.port))
            return True
        return False

    await until(is_free)


async def test_packets_stay_in_order_as_a_port_turns_to_trains_and_back(start_rig):
    skip_without_room()
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    addresses = rig.directory.nodes["west"]

    async def send_trains(host):
        for _ in range(3):
            for _ in range(5):
                frames = [Packet(0, rig.sent + number).frame() for number in range(100)]
                rig.sent += 100 - send_datagrams(
                    host, datagram(VNI, b""), b"".join(record(0, f) for f in frames)
                )
                await asyncio.sleep(0.025)
            rig.counts()  # An endpoint judges its ports whenever it is asked for counts.

    with connected_socket(str(addresses.vxlan)) as host:
        with contextlib.closing(TrainGuard(addresses.process_probe)):
            await send_trains(host)
        await send_trains(host)
    assert [packet.number for packet in await rig.all_delivered()] == list(range(rig.sent))
