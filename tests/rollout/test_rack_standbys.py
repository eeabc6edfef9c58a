"""No planned operation ends a rack's process while a register depends on it."""

from dataclasses import replace

import pytest

from tasuki.rollout import AdminState, intent
from tasuki.rollout.hardware import moves
from tasuki.rollout.model.records import NodeMove
from tasuki.rollout.operations import deadlines
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_departures import Moving
from tests.rollout.test_full_links import fabric
from tests.rollout.test_lone_holders import REGISTER, expect_no_shown_write_lost, holders, three_hosts
from tests.simulator.histories import includes
from tests.simulator.moves import MACHINES
from tests.simulator.nodes import Process

HOSTS = "dgh"


class UpgradingRacks(Moving):
    """Its supervisors restart racks too."""

    def _nodes_of(self, machine: str) -> list[Process]:
        return [each for name, each in self.wiring.processes.items() if self.homes[name].machine == machine]

    def _is_outdated(self, process: Process) -> bool:
        return process.boot in self.inherited


def with_a_rack_as_standby() -> tuple[Moving, str]:
    made = three_hosts()
    hosts = {name: replace(made.switches[name], domain="hosts") for name in HOSTS}
    cluster = UpgradingRacks(replace(made, switches={**made.switches, **hosts}))
    cluster.deploy("a", "X", blocks=1, pps=1)
    cluster.wait(1)
    [rack] = cluster.fabric.endpoints.keys() & holders(cluster)
    return cluster, rack


def move(cluster: Moving, rack: str) -> None:
    [other] = set(MACHINES) - {cluster.fabric.machines[rack]}
    cluster.change(moves.begin, NodeMove({rack: other}, True, "operator"), last_device_id=1)


def upgrade(cluster: Moving, rack: str) -> None:
    cluster.inherited = {cluster.wiring.processes[rack].boot}


def codes_of_blocks(cluster: Moving, rack: str) -> list[str]:
    if cluster.stored.move:
        reasons = deadlines.of_the_move(cluster.situation).reasons
    else:
        reasons = deadlines.blocks_of_restarts(cluster.situation, cluster.homes[rack].machine)
    return [reason.code for reason in reasons]


@pytest.mark.parametrize("after_s", [0, 3])
@pytest.mark.parametrize("operation", [move, upgrade])
def test_a_rack_with_a_registers_last_copy_goes_only_once_it_has_handed_that_over(operation, after_s):
    cluster, rack = with_a_rack_as_standby()
    shown, process = cluster.promises.histories.last_shown, cluster.wiring.processes[rack]
    before = shown[REGISTER]
    for switch in HOSTS:
        cluster.fail_node(switch, "kill", 30)
    cluster.wait(after_s)
    operation(cluster, rack)
    cluster.wait(20)
    assert cluster.wiring.processes[rack] is process
    assert codes_of_blocks(cluster, rack) == ["registers"]
    cluster.until(lambda: cluster.wiring.processes.get(rack) not in (None, process))
    cluster.wait(10)
    assert all_arrive(cluster)
    assert includes(shown[REGISTER], before)
    expect_no_shown_write_lost(cluster)


def upgrade_every_rack(cluster: Moving, _: str) -> None:
    cluster.inherited = {cluster.wiring.processes[rack].boot for rack in cluster.fabric.endpoints}


@pytest.mark.parametrize("operation", [move, upgrade, upgrade_every_rack])
def test_an_owners_crash_just_as_its_former_standby_goes_undoes_no_write(operation):
    cluster, rack = with_a_rack_as_standby()
    processes = cluster.wiring.processes
    process = processes[rack]
    operation(cluster, rack)
    cluster.until(lambda: processes.get(rack) is not process)
    cluster.fail_node(holders(cluster)[0], "kill", 1)
    cluster.wait(10)
    expect_no_shown_write_lost(cluster)
    cluster.until(lambda: cluster.inherited.isdisjoint(each.boot for each in processes.values()))


def with_one_rack_in_use(hosts: str, **other_racks: str) -> Moving:
    """Its ports are all at `from_rack`, and its hosts are in one domain."""
    made = fabric("wd9 de9 wg9 ge9", hosts, from_rack="w", **other_racks)
    shared = {name: replace(made.switches[name], domain="hosts") for name in hosts}
    cluster = UpgradingRacks(replace(made, switches={**made.switches, **shared}))
    cluster.deploy("a", "X", blocks=1, pps=1, racks=(0, 0))
    cluster.wait(1)
    assert holders(cluster)[1] == "from_rack"
    return cluster


def drain(cluster: Moving, switch: str) -> None:
    cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.DRAINED)


def crash_the_owner_as_it_ends(cluster: Moving, process: Process) -> None:
    cluster.until(lambda: cluster.wiring.processes.get(process.name) is not process)
    cluster.fail_node(holders(cluster)[0], "kill", 1)
    cluster.wait(10)
    expect_no_shown_write_lost(cluster)


@pytest.mark.parametrize("operation", [move, upgrade])
def test_a_switch_of_the_owners_domain_relieves_the_only_rack(operation):
    cluster = with_one_rack_in_use("dg")
    process = cluster.wiring.processes["from_rack"]
    operation(cluster, "from_rack")
    crash_the_owner_as_it_ends(cluster, process)
    assert holders(cluster)[1] == "from_rack"


@pytest.mark.parametrize("operation", [move, upgrade, upgrade_every_rack])
def test_a_rack_with_no_port_relieves_the_only_one_in_use(operation):
    cluster = with_one_rack_in_use("dg", idle_rack="w")
    drain(cluster, "g")
    process = cluster.wiring.processes["from_rack"]
    operation(cluster, "from_rack")
    crash_the_owner_as_it_ends(cluster, process)


@pytest.mark.parametrize("operation", [move, upgrade])
def test_a_standby_that_no_node_can_relieve_stays_and_says_why(operation):
    cluster = with_one_rack_in_use("dg")
    drain(cluster, "g")
    process = cluster.wiring.processes["from_rack"]
    operation(cluster, "from_rack")
    cluster.wait(10)
    routes = cluster.stored.current("a").number
    cluster.wait(10)
    assert cluster.wiring.processes["from_rack"] is process
    assert cluster.stored.current("a").number == routes
    assert codes_of_blocks(cluster, "from_rack") == ["registers"]
    assert all_arrive(cluster)
    cluster.change(intent.end_maintenance, "m", "operator")
    crash_the_owner_as_it_ends(cluster, process)


def test_a_move_of_every_rack_keeps_one_as_the_standby():
    cluster, rack = with_a_rack_as_standby()
    process, machines = cluster.wiring.processes[rack], cluster.fabric.machines
    targets = {each: MACHINES[machines[each] == MACHINES[0]] for each in cluster.fabric.endpoints}
    cluster.change(moves.begin, NodeMove(targets, True, "operator"), last_device_id=1)
    crash_the_owner_as_it_ends(cluster, process)
    assert not cluster.stored.move
