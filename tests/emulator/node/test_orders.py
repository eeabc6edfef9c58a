"""A controller's write of a register is made once, whichever switch owns the register when it is repeated."""

import asyncio
from dataclasses import replace

import pytest

from tasuki.errors import ConflictError
from tasuki.forwarding import Phase
from tasuki.forwarding.machine.registers.orders import MOST_ORDERS
from tasuki.forwarding.snapshots import OrderId
from tasuki.forwarding.terms import ReplicaSet
from tests.support.graphs import COUNT, alone, stateful
from tests.support.waiting import until


async def write(node, generation, value):
    await node.write_once(
        COUNT.id, generation, OrderId(1), lambda cells: cells.apply(cells.records_for([0], value))
    )


async def written_and_counted(start_rig, value):
    """Cell 0 is set at the owner, b, and then counts one packet."""
    rig = await start_rig()
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    await until(lambda: COUNT.id in rig.progress(1)["d"].confirmed)
    await write(rig.nodes["b"], 1, value)
    await rig.traffic(1)
    await rig.all_delivered()
    await until(lambda: rig.nodes["d"].cells(COUNT.id)[0] == value + 1)
    return rig


@pytest.mark.parametrize("value", [0, 5])
@pytest.mark.parametrize("way", ["handed over", "replicated"])
async def test_a_repeated_register_write_is_passed_over_by_a_new_owner_too(start_rig, way, value):
    if way == "replicated":
        rig = await written_and_counted(start_rig, value)
        await rig.flip(stateful(2, "d", deliver_to=rig.deliver_to))
    else:
        rig, moved = await start_rig(), {"after": [ReplicaSet(("b",), 1)], "hand_overs": ["bad"]}
        await rig.flip(alone(1, "b", deliver_to=rig.deliver_to))
        await write(rig.nodes["b"], 1, value)
        await rig.traffic(1)
        await rig.all_delivered()
        await rig.flip(alone(2, "d", **moved, deliver_to=rig.deliver_to))
    await rig.reach(1, Phase.CLOSED)
    await until(lambda: COUNT.id in rig.progress(2)["d"].confirmed)
    await write(rig.nodes["d"], 2, value)
    assert rig.nodes["d"].cells(COUNT.id)[0] == value + 1


async def test_settled_orders_never_push_out_one_whose_outcome_is_unknown(start_rig):
    rig = await written_and_counted(start_rig, 5)
    owner, standby = rig.nodes["b"], rig.nodes["d"]
    with owner.exclusive():
        for name in range(2, MOST_ORDERS + 10):
            owner._machine.note_order(COUNT.id, 1, OrderId(name), settled=[name - 1] * (name > 2))
    await until(lambda: standby.orders(COUNT.id) == owner.orders(COUNT.id))
    assert len(owner.orders(COUNT.id)) == MOST_ORDERS + 2
    await write(owner, 1, 5)
    assert owner.cells(COUNT.id)[0] == 6


async def test_a_write_waits_unmade_while_the_standby_has_yet_to_get_the_cells(start_rig):
    rig = await start_rig()
    owner = rig.nodes["b"]
    rig.install(stateful(1, "b", deliver_to=rig.deliver_to))
    await rig.reach(1, Phase.READY)
    with rig.stopped("d"):
        owner.commit("tenant", (1,))
        writing = asyncio.create_task(write(owner, 1, 5))
        await asyncio.sleep(0)
        assert (writing.done(), owner.cells(COUNT.id)[0]) == (False, 0)
    await writing
    assert rig.nodes["d"].cells(COUNT.id)[0] == 5


async def test_an_owner_that_should_have_a_standby_and_has_none_makes_no_write(start_rig):
    rig = await start_rig()
    routes = alone(1, "b", deliver_to=rig.deliver_to)
    await rig.flip(routes | {"b": replace(routes["b"], needs_standbys=True)})
    with pytest.raises(ConflictError, match="no standby"):
        await write(rig.nodes["b"], 1, 5)
    assert await rig.nodes["b"].use_cells(COUNT.id, 1, lambda cells: cells[0]) == 0


async def test_a_read_shows_no_write_before_the_standby_has_it(start_rig):
    rig = await written_and_counted(start_rig, 5)
    owner, standby = rig.nodes["b"], rig.nodes["d"]
    with owner.exclusive():
        owner.cells(COUNT.id).preset({0: b"\7"})
        owner._machine.note_order(COUNT.id, 1, OrderId(2))
    assert await owner.use_cells(COUNT.id, 1, lambda cells: cells[0]) == standby.cells(COUNT.id)[0] == 7
