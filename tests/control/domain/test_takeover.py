"""Nodes, controllers and leaders die, pause and come back."""

import asyncio
import itertools
import random
import socket
import time
from pathlib import Path

import pytest

from tasuki.forwarding import Pipeline
from tests.control.domain.rig import CONTROLLERS, NODES, Leader, bank, line_routes, segment
from tests.support.process_probes import process_probe_of
from tests.support.waiting import until

FAULTS = pytest.mark.parametrize(("fail", "recover"), [("kill", "start"), ("pause", "resume")])


def shares(leader):
    return {each.name: each.nodes for each in leader.fleet.controllers() if each.alive}


def forget_history(leader):
    for reports in leader.history.values():
        del reports[:-1]


@FAULTS
async def test_a_failed_node_is_reported_and_so_is_its_return(rig, leader, fail, recover):
    boot = leader["s0"].boot
    getattr(rig, fail)("s0")
    await leader.configure("left")  # on the same controller
    await until(lambda: leader["s0"] is None)
    getattr(rig, recover)("s0")
    await until(lambda: leader["s0"])
    assert (leader["s0"].boot == boot) == (fail == "pause")


async def test_a_silent_node_is_reported_only_once_its_machine_no_longer_sees_it_working(rig, leader):
    forget_history(leader)
    with process_probe_of(rig.directory) as pids:
        rig.pause("s0")
        await asyncio.sleep(3)
        assert None not in leader.history["s0"]
        pids["s0"] = None
        await until(lambda: leader["s0"] is None)


@FAULTS
async def test_a_failed_controllers_share_moves_and_comes_back(rig, leader, hosts, fail, recover):
    await leader.deploy(1, bank(11), hosts.address)
    forget_history(leader)

    getattr(rig, fail)("c0")
    await leader.deploy(2, bank(22), hosts.address)
    assert shares(leader) == {"c1": 4}
    getattr(rig, recover)("c0")
    await leader.settled()
    for node in NODES:
        assert await leader.configure(node, routes=leader.configs[node].routes[1:]) is None

    assert await hosts.pass_through() == [22]
    assert leader["s0"].reprogram_count == 1
    assert leader.fetched.count(bank(11)) == 1
    assert leader.fleet.ahead is None
    for reports in leader.history.values():
        assert None not in reports
        assert all(a.sequence < b.sequence for a, b in itertools.pairwise(reports))


async def test_a_controller_that_was_paused_blames_none_of_its_nodes(rig, leader):
    forget_history(leader)
    for name in CONTROLLERS:
        rig.pause(name)
    await until(lambda: not shares(leader))
    leader.send("s0")
    for name in CONTROLLERS:
        rig.resume(name)
    await leader.outcome("s0")
    await leader.settled()
    assert all(None not in reports for reports in leader.history.values())


async def test_a_silent_controllers_nodes_count_as_unheard_before_it_is_given_up(rig, leader):
    rig.pause("c0")
    await asyncio.sleep(0.5)
    silent_s = time.monotonic()
    await leader.configure("right")  # on the other controller
    assert leader.fleet.heard_until_s() < silent_s or "c0" not in shares(leader)


async def test_the_leader_knows_since_when_it_has_not_heard_of_some_node(rig, leader):
    for name in CONTROLLERS:
        rig.pause(name)
    await until(lambda: not shares(leader))
    lost_s = time.monotonic()
    for name in NODES:
        rig.pause(name)
    rig.resume("c0")
    await until(lambda: shares(leader) or leader["s0"] is None)
    assert leader.fleet.heard_until_s() < lost_s or all(leader[node] is None for node in NODES)
    for name in NODES:
        rig.resume(name)
    await until(lambda: leader.fleet.heard_until_s() > lost_s)


async def test_a_reprogramming_cut_off_by_its_controllers_death_happens_once(rig, leader):
    leader.send("s0", reprogram=Pipeline(1, (segment(),)), routes=(line_routes(1, bank(11))["s0"],))
    await until(lambda: any(report and report.reprogramming for report in leader.history["s0"]))
    rig.kill("c0")
    assert await leader.outcome("s0") is None
    await leader.configure("s0")
    assert (leader["s0"].pipeline, leader["s0"].reprogram_count, set(leader["s0"].generations)) == (1, 1, {1})


async def test_a_new_leader_hears_of_every_node_and_touches_none(rig, leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    async with Leader(rig.directory, epoch=2) as successor:
        await successor.settled()
        assert all(set(successor[node].generations) == {1} for node in NODES)
        assert await hosts.pass_through() == [11]
    rig.kill("s1")
    async with Leader(rig.directory, epoch=3) as third:
        await until(lambda: third.history["s1"])
        assert third["s1"] is None


def connections_to(address):
    """The far ports of the established connections to an IPv4 address."""
    local = f"{socket.inet_aton(address.host)[::-1].hex().upper()}:{address.port:04X}"
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return {row[2] for row in rows if (row[1], row[3]) == (local, "01")}


async def test_a_new_leader_takes_over_the_connections_even_amid_a_reprogramming(rig, leader, hosts):
    before = connections_to(rig.directory.nodes["s0"].p4runtime)
    leader.send("s0", reprogram=Pipeline(1, (segment(),)))
    await until(lambda: any(report and report.reprogramming for report in leader.history["s0"]))
    async with Leader(rig.directory, epoch=2) as successor:
        await successor.settled()
        await successor.deploy(1, bank(11), hosts.address)
        assert await hosts.pass_through() == [11]
        assert successor["s0"].reprogram_count == 1
        assert all(None not in reports for reports in successor.history.values())
        await until(lambda: before <= connections_to(rig.directory.nodes["s0"].p4runtime) != set())


async def test_a_deposed_leader_changes_nothing_even_through_fresh_controllers(rig, leader):
    async with Leader(rig.directory, epoch=2) as successor:
        await successor.settled()
        await until(lambda: leader.fleet.ahead == 2)
        boot = successor["s0"].boot
    leader.send("s0", reprogram=Pipeline(1, (segment(),)))
    for name in CONTROLLERS:
        rig.kill(name)
        rig.start(name)
    await until(lambda: leader["s0"] is None)

    async with Leader(rig.directory, epoch=3) as third:
        await third.settled()
        await third.configure("s0")
        assert (third["s0"].boot, third["s0"].pipeline, third["s0"].reprogram_count) == (boot, 0, 0)


async def test_a_config_is_void_once_its_node_has_rebooted(rig, leader):
    await leader.configure("s0", reprogram=Pipeline(1, (segment(),)))
    boot = leader["s0"].boot
    rig.kill("s0")
    rig.start("s0")
    await until(lambda: leader["s0"] and leader["s0"].boot != boot)
    await asyncio.sleep(0.2)
    await leader.configure("s0", boot=leader["s0"].boot, reprogram=None)
    assert (leader["s0"].pipeline, leader["s0"].reprogram_count) == (0, 0)


async def test_nodes_end_at_their_latest_config_however_controllers_fail(rig, leader):
    rng = random.Random(1)
    await leader.configure("s0", reprogram=Pipeline(1, (segment(),)))
    forget_history(leader)
    for generation in range(1, 201):
        for node, routes in line_routes(generation, bank(generation)).items():
            leader.send(node, routes=(routes,))
        await asyncio.sleep(rng.uniform(0, 0.02))
        if generation % 20 == 0:
            victim = rng.choice(CONTROLLERS)
            rig.kill(victim)
            rig.start(victim)
    for node in NODES:
        assert await leader.outcome(node) is None
        assert set(leader[node].generations) == {200}
        assert all(a.revision <= b.revision for a, b in itertools.pairwise(leader.history[node]))


async def test_a_node_counts_as_dead_only_if_its_supervisor_says_that_it_is(rig, leader):
    with process_probe_of(rig.directory) as pids:
        rig.kill("s0")  # Its connections are refused, as by a firewall, and the probe still sees a process.
        await until(lambda: leader["s0"] is None)
        pids["s1"] = None
        rig.kill("s1")
        await until(lambda: "s1" in leader.deaths)
        assert "s0" not in leader.deaths
        pids["s0"] = None
        await until(lambda: "s0" in leader.deaths)
