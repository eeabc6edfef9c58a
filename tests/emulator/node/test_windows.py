"""The backlog that a window keeps at a rack survives whatever happens to the rack's routes or process."""

import asyncio

import pytest

from tasuki.emulator.datapath import native_datapath
from tasuki.emulator.engine import connected_socket, send_datagrams
from tasuki.forwarding.packets import record, vxlan_header
from tests.emulator.node.rig import Packet, Rig
from tests.support.graphs import VNI, square, stateless
from tests.support.waiting import until

LATE_S, BURST, BURSTS = 0.51, 1000, 12


async def flip(rig):
    await rig.flip(stateless(2, demand_pps=1e6))


async def leave(rig):
    await rig.nodes["west"].leave()
    assert not rig.nodes["west"].waiting_packets()


@pytest.mark.parametrize("shared_rings", [True, False], ids=["rings", "sockets"])
@pytest.mark.parametrize("then", [lambda _: asyncio.sleep(0), flip, leave], ids=["nothing", "flip", "leave"])
async def test_a_stall_leaves_its_backlog_at_the_rack_and_loses_none_of_it(then, shared_rings):
    rig = Rig(square(), new_datapath=native_datapath, shared_rings=shared_rings)
    await rig.start()
    try:
        await rig.flip(stateless(1, demand_pps=1e6))
        west = rig.nodes["west"]
        rig.send(Packet(0, 0).frame())
        await until(lambda: rig.counts()["delivered"] == 1)
        with rig.stopped("a"), connected_socket(str(rig.directory.nodes["west"].vxlan)) as host:
            rig.send(Packet(0, 0).frame())
            await asyncio.sleep(LATE_S)
            for _ in range(BURSTS):
                send_datagrams(host, vxlan_header(VNI), record(0, Packet(0, 0).frame()) * BURST)
                await asyncio.sleep(0.001)
            await until(lambda: west.counts()["tenant"]["entered"] == 2 + BURST * BURSTS)
            assert west.waiting_packets()["tenant"] > BURST * BURSTS * 3 // 4
        await until(lambda: rig.counts()["delivered"] > 2)
        await then(rig)
        await until(lambda: rig.counts() == dict.fromkeys(("entered", "delivered"), 2 + BURST * BURSTS))
    finally:
        rig.close()
