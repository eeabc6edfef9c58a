"""A write to a register goes to its owner in pieces. Their number is bounded, and each needs a good token."""

from collections import defaultdict
from dataclasses import replace
from types import SimpleNamespace

import pytest

from tasuki.control.callers import OpenCalls
from tasuki.control.inspection.register_orders import RegisterRequest
from tasuki.control.inspection.registers import RegisterWrite, write_register
from tasuki.errors import EndedTokenError, OvertakenError
from tests.rollout.test_keepers import counting_cluster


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


def unrepeatable() -> RegisterRequest:
    return RegisterRequest("", defaultdict(set), is_repeatable=False)


async def write(leader, *writes):
    deployment = leader.state.deployments["a"]
    [register] = leader.state.target(deployment).chain.segments[0].registers
    build = leader.state.target(deployment).build
    await write_register(
        leader, deployment, build, [RegisterWrite(register.name, *w) for w in writes], unrepeatable()
    )
    return register


async def test_a_register_that_a_batch_fills_again_and_again_is_filled_once(leader):
    cell = range(1), 5
    register = await write(leader, cell, *[(None, 0)] * 10_000, cell)
    fills = [(each.start, each.stop, each.value) for order in leader.orders for each in order.fills]
    assert fills == [(0, register.size, "0"), (0, 1, "5")]


async def test_no_packet_runs_between_the_pages_of_one_write(leader):
    many = range(1 << 18)
    await write(leader, (many, 1), (many[1:], 2))
    spans = [(order.fills[0].start, order.fills[-1].stop) for order in leader.orders]
    assert spans == [(0, many.stop), (1, many.stop)]


async def test_a_token_that_ends_between_two_pieces_writes_no_more(leader):
    with pytest.raises(EndedTokenError):
        async with OpenCalls().lasting("token", lambda _: not leader.orders, lambda: leader.state):
            await write(leader, *[(range(1), 5)] * 10_000)
    assert len(leader.orders) == 1


@pytest.mark.parametrize(
    "change", [{"size": 1 << 20}, {"width_bits": 200}, {"presets": "other"}, {"id": "new"}]
)
async def test_a_write_for_a_version_that_was_overtaken_never_reaches_the_register_that_serves(
    leader, change
):
    deployment = leader.state.deployments["a"]
    build = leader.state.target(deployment).build
    [segment] = build.chain.segments
    register = replace(segment.registers[0], **change)
    chain = replace(build.chain, segments=(replace(segment, registers=(register,)),))
    with pytest.raises(OvertakenError):
        await write_register(
            leader,
            deployment,
            replace(build, chain=chain),
            [RegisterWrite(register.name, range(1), 5)],
            unrepeatable(),
        )
    assert leader.orders == []
