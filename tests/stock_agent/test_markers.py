"""An agent tells a cut cable from a neighbour that is only late, and spares a late one its probes."""

import asyncio
import os
import socket
from contextlib import asynccontextmanager

import pytest

from tasuki.emulator.datapath import Upcall, frames
from tasuki.forwarding.packets import record
from tasuki.stock_agent.datapath import StockDatapath
from tasuki.stock_agent.loop import StockLoop
from tests.support.interpreted_switch import interpreted_lab
from tests.support.stock import one_switch

LINK, FENCE_S, STEP_S = 0, 0.3, 0.05
PROBE = frames.HEADER.pack(frames.PROBE, 4) + bytes(4)


@pytest.fixture(scope="module")
def switch():
    """It has no cable, so no marker ever comes."""
    with one_switch(interpreted_lab) as connected:
        yield connected


@asynccontextmanager
async def session_of(switch, fence_s=FENCE_S, ports=None):
    loop, bell, (ours, neighbour) = StockLoop(48, switch, print), os.eventfd(0), socket.socketpair()
    loop.ports = {LINK: 1} if ports is None else ports
    ours.setblocking(False)
    datapath = StockDatapath(switch, loop, bell, fence_s)
    with ours, neighbour:
        datapath.set_session(LINK, ours.fileno())
        yield datapath, neighbour
        datapath.stop()
    os.close(bell)


@pytest.mark.parametrize("goes_on", [True, False], ids=["cut", "late"])
def test_a_session_ends_only_if_probes_keep_coming_without_their_markers(switch, goes_on):
    async def has_ended():
        async with session_of(switch) as (datapath, neighbour):
            for step in range(40):
                if goes_on or not step:
                    neighbour.sendall(PROBE)
                await asyncio.sleep(STEP_S)
                if any(kind == Upcall.ENDED for kind, _, _ in datapath.take_upcalls()):
                    return True
            return False

    assert asyncio.run(has_ended()) == goes_on


def test_what_is_unread_is_not_sent_on_once_the_neighbour_has_fenced_the_agent(switch):
    """Later packets have taken a backup by then, and may have met a register."""

    async def upcalls_after(unread):
        async with session_of(switch, ports={}) as (datapath, neighbour):
            neighbour.sendall(unread)
            datapath.poll()
            return {kind for kind, _, _ in datapath.take_upcalls()}

    packet = record(1, bytes(20) + frames.FENCED)
    packets = frames.HEADER.pack(frames.PACKETS, len(packet)) + packet
    assert asyncio.run(upcalls_after(packets)) == {Upcall.MOVED}
    assert asyncio.run(upcalls_after(packets + frames.FENCED)) == {Upcall.ENDED}


def test_an_unanswered_probe_is_repeated_ever_more_seldom(switch):
    async def probes():
        async with session_of(switch) as (datapath, neighbour):
            datapath.set_attention(LINK, True, False)
            await asyncio.sleep(2)
            return len(neighbour.recv(1 << 16)) // len(PROBE)

    assert 2 <= asyncio.run(probes()) <= 8


def test_a_link_that_always_answers_late_is_taken_for_silent_only_once(switch):
    async def silences():
        upcalls = []
        async with session_of(switch, fence_s=6) as (datapath, neighbour):
            for _ in range(3):
                datapath.probe(LINK)
                await asyncio.sleep(1.8)
                neighbour.sendall(frames.HEADER.pack(frames.ALIVE, 4) + neighbour.recv(1 << 16)[-4:])
                datapath.poll()
                upcalls += datapath.take_upcalls()
        return sum(kind == Upcall.SILENT for kind, _, _ in upcalls)

    assert asyncio.run(silences()) == 1
