"""A change of the fabric goes on only once the nodes that it adds are running, each at ports of its own."""

import asyncio
import itertools
import os
import socket
from types import SimpleNamespace

import httpx
import pytest

from tasuki import api
from tasuki.cluster import agent, up
from tasuki.cluster.layout.machines import draft_cluster
from tasuki.cluster.processes.starting import SURVIVES_FOR_S
from tasuki.cluster.state import StateFolder
from tasuki.wire.peers import is_listening
from tests.support.cluster import FABRIC
from tests.support.known_issues import expect_once_mended, known_issue


def test_two_machines_of_one_host_give_added_nodes_different_ports():
    blueprint = draft_cluster(FABRIC, dict.fromkeys("ab", "127.0.0.2"), control_hosts={}, first_port=7400)
    takers = [up._later_ports(blueprint, machine) for machine in "ab"]
    assert len({take() for take in takers for _ in range(3)}) == 6


async def test_a_replaced_machine_keeps_off_the_ports_of_the_nodes_that_it_has_yet_to_start():
    blueprint = draft_cluster(FABRIC, dict.fromkeys("ab", "127.0.0.2"), control_hosts={}, first_port=7400)
    homes = {}
    for device_id, name in enumerate(list(FABRIC.switches)[:2], 100):
        machine = agent.Agent(
            "a", None, SimpleNamespace(blueprint=blueprint), None, up._later_ports(blueprint, "a")
        )
        homes[name] = api.Home(machine="a", device_id=device_id, addresses={})
        await machine._follow_fabric(FABRIC, SimpleNamespace(homes=homes))
        homes[name] = api.Home(machine="a", device_id=device_id, addresses=machine._chosen[device_id])
    assert len({home.addresses[port] for home in homes.values() for port in ("p4runtime", "link")}) == 4


def test_another_process_that_listens_at_a_port_is_not_taken_for_its_owner():
    with socket.create_server(("127.0.0.1", 0)) as ours:
        address = ours.getsockname()
        assert (is_listening(os.getpid(), *address), is_listening(os.getppid(), *address)) == (True, False)
    assert not is_listening(os.getpid(), *address)


@pytest.mark.parametrize("fault", ["crashes", "never listens"])
@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_a_machine_does_not_report_an_added_node_as_started_until_it_works(is_withdrawn, fault):
    async def adopt(_change):
        return next(launches, [])

    async def listens(_name):
        return fault != "never listens"

    async def edition_after_two_looks() -> int:
        for _ in range(2):
            await machine._follow_fabric(FABRIC, SimpleNamespace(homes={}, edition=5))
            await asyncio.sleep(1.1 * SURVIVES_FOR_S)
        return machine._edition

    launches, boots, wanted = iter([["s9"]]), itertools.count(1), {"s9"}
    supervisor = SimpleNamespace(
        adopt=adopt,
        is_wanted=wanted.__contains__,
        is_listening=listens,
        boot_of=lambda _: next(boots) if fault == "crashes" else 0,
    )
    machine = agent.Agent("a", None, supervisor, None, None)
    assert await edition_after_two_looks() == 0
    if is_withdrawn:
        wanted.clear()
    else:
        fault = None
    assert await edition_after_two_looks() == 5


async def test_with_no_leader_an_orchestrator_of_an_old_layout_is_restarted_unasked(tmp_path):
    async def restart(name: str) -> None:
        restarted.append(name)

    blueprint = draft_cluster(FABRIC, dict.fromkeys("abc", "127.0.0.2"), control_hosts={}, first_port=7400)
    supervisor = SimpleNamespace(
        blueprint=blueprint,
        outdated=dict,
        is_upgrading=False,
        secret_labels=tuple,
        boot_of={"orchestrator-0": "boot"}.get,
        has_old_layout=lambda _: True,
        restart=restart,
    )
    machine, restarted = agent.Agent("a", StateFolder(tmp_path), supervisor, None, None), []
    async with httpx.AsyncClient(transport=httpx.MockTransport(lambda _: httpx.Response(503))) as client:
        machine._answered_s -= 60
        await machine._exchange(client)
    assert restarted == ["orchestrator-0"]


@known_issue("The rack's process ends on the old machine, and nothing takes over its socket.")
def test_a_machine_still_listens_at_the_vxlan_address_of_a_rack_that_has_moved_away():
    """Packets that nothing receives can be neither passed on nor counted."""
    hosts = {"a": "127.0.0.2", "b": "127.0.0.3"}
    before, rack = draft_cluster(FABRIC, hosts, control_hosts={}, first_port=7400), min(FABRIC.endpoints)
    [new] = hosts.keys() - {old := before.processes[rack].machine}
    addresses = {port: f"{hosts[new]}:{n}" for n, port in enumerate(before.processes[rack].ports, 9000)}
    after = agent._with_fabric(
        before, FABRIC, {rack: api.Home(machine=new, device_id=100, addresses=addresses)}
    )
    assert str(after.address(rack, "vxlan")) == addresses["vxlan"]
    kept = {after.address(name, port) for name, process in after.share(old).items() for port in process.ports}
    expect_once_mended(before.address(rack, "vxlan") in kept)
