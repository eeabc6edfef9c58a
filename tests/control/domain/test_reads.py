import asyncio

import finsy
import pytest

from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.forwarding.snapshots import OrderId
from tasuki.wire.p4runtime.externs import Fill, FillOrder, RegisterQuery
from tests.control.domain.rig import SEEN, bank
from tests.support.waiting import until


async def test_stock_finsy_reads_a_switch_and_cannot_disturb_its_controller(rig, leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    await hosts.pass_through(3)
    heard = len(leader.history["s0"])
    addresses = rig.directory.nodes["s0"]
    options = finsy.SwitchOptions(device_id=addresses.device_id, initial_election_id=2**100)

    async with finsy.Switch("s0", str(addresses.p4runtime), options) as switch:
        assert not switch.is_primary
        assert switch.p4info.tables["marker/marks"].size == 4
        [entry] = [entry async for entry in switch.read(finsy.P4TableEntry())]
        cells = [cell async for cell in switch.read(finsy.P4CounterEntry("marker/hits"))]
        with pytest.raises(finsy.P4ClientError, match="PERMISSION_DENIED"):
            await switch.delete([entry])

    assert (entry.match, entry.action.args) == ({"kind": 0x800}, {"mark": 11})
    assert [(cell.packet_count, cell.byte_count) for cell in cells] == [(0, 0), (3, 3 * 64)]
    await leader.deploy(2, bank(22), hosts.address)
    assert None not in leader.history["s0"][heard:]
    assert leader.fleet.ahead is None


async def test_the_leader_reads_counters_and_wide_registers(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    await hosts.pass_through(2)
    assert await leader.fleet.read_counters("s0", "marker") == {"hits": {1: (2, 128)}}
    assert (await leader.fleet.read_page("s0", RegisterQuery(SEEN.id, 0))).page.nonzero() == {3: 11 << 72}


async def test_a_capture_has_each_packet_as_the_link_carried_it(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    capture = asyncio.create_task(leader.fleet.capture("s0", "s1", seconds=30, most_packets=2))
    while not capture.done():
        await hosts.pass_through()
    assert [(packet.sent, packet.data[:2], len(packet.data)) for packet in capture.result()] == [
        (True, b"\0\1", 2 + 64)
    ] * 2


async def test_a_read_says_what_is_missing(rig, leader):
    with pytest.raises(NotFoundError, match="nothing"):
        await leader.fleet.read_counters("s0", "nothing")
    with pytest.raises(NotFoundError, match="s9"):
        await leader.fleet.read_counters("s9", "marker")
    rig.kill("s0")
    await until(lambda: leader["s0"] is None)
    with pytest.raises(UnavailableError):
        await leader.fleet.read_counters("s0", "marker")


async def test_a_register_write_that_a_new_leader_repeats_undoes_no_packets_write(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    order = FillOrder(SEEN.id, 1, (Fill(3, 4, "5"),), OrderId(1))
    await leader.fleet.fill_cells("s0", order)
    await hosts.pass_through(1)
    await leader.fleet.fill_cells("s0", order)
    assert (await leader.fleet.read_page("s0", RegisterQuery(SEEN.id, 0))).page.nonzero() == {3: 11 << 72}


@pytest.mark.parametrize(
    "misfit", [Fill(SEEN.size, SEEN.size + 1, "1"), Fill(2, 3, f"{(1 << SEEN.width_bits) + 1:x}")]
)
async def test_a_switch_sets_no_cell_of_an_order_that_does_not_fit_its_register(leader, hosts, misfit):
    await leader.deploy(1, bank(11), hosts.address)
    with pytest.raises(ConflictError, match="cells of"):
        await leader.fleet.fill_cells("s0", FillOrder(SEEN.id, 1, (Fill(3, 4, "5"), misfit), OrderId(1)))
    assert (await leader.fleet.read_page("s0", RegisterQuery(SEEN.id, 0))).page is None
