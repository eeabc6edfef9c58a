"""A change of the fabric goes on only once the nodes that it adds are running, each at ports of its own."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from tasuki.cluster import agent, up
from tasuki.cluster.layout.machines import draft_cluster
from tasuki.wire.directory import Address
from tests.support.cluster import FABRIC


def test_two_machines_of_one_host_give_added_nodes_different_ports():
    blueprint = draft_cluster(FABRIC, dict.fromkeys("ab", "127.0.0.2"), control_hosts={}, first_port=7400)
    takers = [up._later_ports(blueprint, machine) for machine in "ab"]
    assert len({take() for take in takers for _ in range(3)}) == 6


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_a_machine_does_not_report_an_added_node_as_started_while_it_keeps_crashing(is_withdrawn):
    async def adopt(_change):
        return next(launches, [])

    launches, boots, orders = iter([["s9"]]), itertools.count(1), SimpleNamespace(homes={}, edition=5)
    async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1") as stranger:
        address = Address(*stranger.sockets[0].getsockname())
        blueprint = SimpleNamespace(processes={"s9": None}, address=lambda *_: address)
        supervisor = SimpleNamespace(adopt=adopt, blueprint=blueprint, boot_of=lambda _: next(boots))
        machine = agent.Agent("a", None, supervisor, None, None)
        for _ in range(2):
            await machine._follow_fabric(FABRIC, orders)
            assert machine._edition == 0
        if is_withdrawn:
            blueprint.processes.clear()
        else:
            boots = itertools.repeat(9)
        await machine._follow_fabric(FABRIC, orders)
    assert machine._edition == 5
