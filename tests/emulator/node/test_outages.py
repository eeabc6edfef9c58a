"""Switches on real sockets leave a generation, are reprogrammed and return, while packets flow."""

import asyncio

import pytest

from tests.emulator.node.test_traffic import counts_are_exact
from tests.forwarding.outages import full_mesh, routes_of
from tests.support.waiting import until

TWO_COPIES = "i>x1,y1 x1>H,C y1>H,C H>x2,y2 C>x2,y2 x2>o y2>o"
A_REGISTER = "i>a,b a>P,Q b>P,Q P>e,f|g g>Q Q>f,e e>o f>o"


async def ride_out(rig, shares, switch, order):
    node = rig.nodes[switch]
    node.leave_generations({1: order})
    await until(lambda: node.progress()[1].left_for == order)
    node.take_down()
    await asyncio.sleep(0.05)
    node.bring_up()
    node.install(shares[switch])
    node.leave_generations({})
    await until(lambda: not any(each.away or each.is_mending for each in rig.progress(1).values()))


@pytest.mark.parametrize(
    ("routes", "streams", "switches"),
    [
        pytest.param(TWO_COPIES, (), "xyhcx", id="relays and hosts"),
        pytest.param(A_REGISTER, ("prq", "pwq"), "aebf", id="round a register"),
        pytest.param(A_REGISTER, ("prq", "pwq"), "rwqpqp", id="a register's members"),
    ],
)
async def test_outages_lose_and_reorder_no_packet_and_lose_no_write(start_rig, routes, streams, switches):
    rig = await start_rig(full_mesh(routes_of(routes, 1, streams).keys()))
    await rig.flip(shares := routes_of(routes, 1, streams, deliver_to=rig.deliver_to))
    for order, switch in enumerate(switches, 1):
        outage = asyncio.create_task(ride_out(rig, shares, switch, order))
        while not outage.done():
            await rig.traffic(20)
        await outage
    await rig.traffic(20)
    packets = await rig.all_delivered()
    assert [packet.number for packet in packets] == list(range(rig.sent))
    assert not streams or counts_are_exact(packets)
    assert rig.counts() == {"entered": rig.sent, "delivered": rig.sent}
    assert not any(each.cut or each.took_over for each in rig.progress(1).values())
