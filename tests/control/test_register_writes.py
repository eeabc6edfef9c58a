"""A write to a register goes to its owner in pieces. Their number is bounded, and each needs a good token."""

from types import SimpleNamespace

import pytest

from tasuki.control.callers import OpenCalls
from tasuki.control.inspection.registers import RegisterWrite, write_register
from tasuki.errors import EndedTokenError
from tests.rollout.test_custody import counting_cluster


@pytest.fixture
def leader():
    """The state is a simulated cluster's, and `orders` are what its register's owner is sent."""
    cluster, orders = counting_cluster(), []

    async def fill_cells(_owner, order):
        orders.append(order)

    return SimpleNamespace(
        state=cluster.leader.state,
        situation=lambda: cluster.situation,
        fleet=SimpleNamespace(fill_cells=fill_cells),
        orders=orders,
    )


async def write(leader, *writes):
    deployment = leader.state.deployments["a"]
    [register] = leader.state.target(deployment).chain.segments[0].registers
    await write_register(
        leader, deployment, register.name, [RegisterWrite(register.name, *w) for w in writes]
    )
    return register


async def test_a_register_that_a_batch_fills_again_and_again_is_filled_once(leader):
    cell = range(1), 5
    register = await write(leader, cell, *[(None, 0)] * 10_000, cell)
    fills = [(each.start, each.stop, each.value) for order in leader.orders for each in order.fills]
    assert fills == [(0, register.size, "0"), (0, 1, "5")]


async def test_a_token_that_ends_between_two_pieces_writes_no_more(leader):
    with pytest.raises(EndedTokenError):
        async with OpenCalls().lasting("token", lambda _: not leader.orders, lambda: leader.state):
            await write(leader, *[(range(1), 5)] * 10_000)
    assert len(leader.orders) == 1
