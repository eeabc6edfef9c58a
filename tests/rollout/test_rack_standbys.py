"""No planned operation ends a rack's process while a register depends on it."""

from dataclasses import replace

import pytest

from tasuki.rollout.hardware import moves
from tasuki.rollout.model.records import NodeMove
from tasuki.rollout.operations import deadlines
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_departures import Moving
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
    if operation is move:
        reasons = deadlines.of_the_move(cluster.situation).reasons
    else:
        reasons = deadlines.blocks_of_restarts(cluster.situation, cluster.homes[rack].machine)
    assert [reason.code for reason in reasons] == ["registers"]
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
