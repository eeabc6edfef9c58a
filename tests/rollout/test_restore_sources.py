"""A restore winds back nothing that is true of the hardware, and forgets no order that it was given."""

from dataclasses import replace

import pytest

from tasuki.errors import UnavailableError
from tasuki.rollout import TABLES, AdminState, State, intent
from tasuki.rollout.model.records import MOVE, RESTART, MachineRecord, OperatorToken
from tasuki.rollout.model.state import Maintenance
from tasuki.rollout.operations import restoring
from tasuki.rollout.operations.restore_sources import SOURCES
from tasuki.software import THIS_SOFTWARE
from tests.rollout.scenario import small_clos
from tests.rollout.test_departures import Moving
from tests.rollout.test_partitions import idle, progress
from tests.rollout.test_stops import restore, version_met
from tests.support.fabrics import without


def test_every_table_has_a_source():
    assert SOURCES.keys() == set(TABLES)


@pytest.mark.parametrize("numbers", [(None, 3), (2, 3), (3, 2), (3, None)])
@pytest.mark.parametrize("is_same_store", [False, True])
def test_no_ended_operators_token_comes_back(numbers, is_same_store):
    saved, replaced = (
        State(operator_tokens={"id": OperatorToken(n, f"of {n}")} if n else {}) for n in numbers
    )
    state = restoring.restored(
        saved, small_clos(), after_serial=0, now_s=0, latest=replaced, is_same_store=is_same_store
    )
    assert state.operator_tokens == {"id": OperatorToken(3, "of 3")}


def with_a_backup(copies: int = 2) -> tuple[Moving, State, str]:
    """Also return a switch that hosts the deployment in the backup."""
    cluster = Moving(small_clos(racks=1, spines=3))
    cluster.deploy("a", "x", copies=copies)
    return cluster, cluster.leader.state, cluster.stored.current("a").hosts[0][0]


def expect_to_go_unused(cluster: Moving, switch: str) -> None:
    """Traffic returns without the switch, and loses nothing when its machine carries out the order."""
    boot = cluster.wiring.processes[switch].boot
    idle(cluster, 20)
    assert not cluster.deployment("a").is_interrupted
    assert cluster.situation.admin_state(switch) is not AdminState.IN_SERVICE
    assert not cluster.stored.generations.on(switch)
    first, cluster.follow = len(cluster.promises.packets), True
    cluster.until(lambda: cluster.stored.node(switch).boot != boot and cluster.situation.in_service(switch))
    cluster.settle()
    assert {bool(packet.delivered) for packet in cluster.promises.packets[first:]} == {True}
    assert not cluster.stored.maintenance


@pytest.mark.parametrize("copies", [1, 2])
def test_a_switch_in_a_wave_stays_out_of_service(copies):
    cluster, backup, host = with_a_backup(copies)
    cluster.follow = False
    cluster.move([host])
    cluster.until(lambda: cluster.stored.move and cluster.stored.move.wave)
    idle(cluster, 1)
    restore(cluster, backup)
    expect_to_go_unused(cluster, host)


def test_a_switch_that_was_ordered_to_restart_stays_out_of_service():
    cluster, backup, host = with_a_backup()
    cluster.inherited.add(cluster.wiring.processes[host].boot)
    cluster.until(lambda: any(each.outdated for each in cluster.stored.machines.values()))
    cluster.follow = False
    cluster.until(lambda: cluster.stored.node(host).is_restarting)
    idle(cluster, 1)
    restore(cluster, backup)
    expect_to_go_unused(cluster, host)


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("is_unplugged", [False, True])
def test_a_switch_that_was_drained_after_the_backup_stays_drained_throughout(copies, is_unplugged):
    cluster, backup, host = with_a_backup(copies)
    cluster.change(intent.request_maintenance, "m", (host,), "operator", allow_drops=False)
    cluster.until(lambda: progress(cluster).state == "ready")
    idle(cluster, 1)
    if is_unplugged:
        cluster.wiring.processes[host].paused = True
    restore(cluster, backup)
    for _ in range(200):
        idle(cluster, 0.1)
        assert cluster.stored.node(host).admin_state is AdminState.DRAINED
        assert not cluster.stored.generations.on(host)
    assert progress(cluster).state == "ready"
    assert version_met(cluster, "a") == 1


@pytest.mark.parametrize("is_same_store", [True, False])
def test_present_maintenance_goes_on_beside_the_backups(is_same_store):
    fabric, backup, latest = small_clos(), State(), State(serial=1)
    first, second, *_ = (Maintenance((switch,), False, 0.0) for switch in sorted(fabric.switches))
    backup.maintenance = {"earlier": first, "both": first}
    latest.maintenance = {
        "both": second,
        "link": replace(first, switches=(), links=(min(fabric.capacity_mbps),)),
    }
    state = restoring.restored(
        backup, fabric, after_serial=1, now_s=0, latest=latest, is_same_store=is_same_store
    )
    assert state.maintenance == {"earlier": first, **latest.maintenance}


def test_a_retirement_goes_on_and_moves_the_backups_copies():
    cluster, backup, host = with_a_backup(copies=1)
    cluster.ask_for(without(cluster.fabric, host))
    cluster.until(lambda: cluster.leader.state.maintenance and cluster.leader.state.topology.is_under_way)
    cluster.follow = False  # A supervisor's report would await the stalled leader's answer.
    with cluster.stalled():
        idle(cluster, 1)
    cluster.follow = True
    restore(cluster, backup)
    idle(cluster, 40)
    assert host not in cluster.wiring.processes
    assert not cluster.deployment("a").is_interrupted


def test_a_backup_gives_no_port_to_a_rack_in_a_wave():
    cluster = Moving(small_clos())
    cluster.deploy("a", "x", racks=(0, 1, 2))
    backup, cluster.follow = cluster.leader.state, False
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.move([sorted(cluster.fabric.endpoints)[2]])
    cluster.until(lambda: cluster.stored.move and cluster.stored.move.wave)
    state = restoring.restored(backup, cluster.fabric, after_serial=0, now_s=0, latest=cluster.stored)
    with pytest.raises(UnavailableError, match="is moving"):
        restoring.misfits(state, cluster.fabric)


@pytest.mark.parametrize("is_same_store", [True, False])
def test_machines_stay_known_and_a_backups_orders_do_not_return(is_same_store):
    fabric = small_clos()
    fabric = fabric.on_machines(dict.fromkeys(fabric.neighbours, "dead"))
    idle_machine, backup, latest = MachineRecord(THIS_SOFTWARE), State(), State(serial=1)
    busy = replace(idle_machine, outdated={"controller-0": "boot"}, has_turn=True)
    backup.machines = {"dead": busy, "removed": idle_machine, "alive": idle_machine}
    backup.maintenance = dict.fromkeys((MOVE, RESTART), Maintenance((min(fabric.switches),), False, 0.0))
    latest.machines = {"alive": busy}
    state = restoring.restored(
        backup, fabric, after_serial=1, now_s=0, latest=latest, is_same_store=is_same_store
    )
    assert (state.machines, state.maintenance) == ({"dead": idle_machine, "alive": busy}, {})
