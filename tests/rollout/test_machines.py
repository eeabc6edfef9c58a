"""Copies that have to share a machine are reported, and move apart once they can."""

from dataclasses import replace

from tasuki.control.views import PacketCounts, deployments
from tasuki.place import single_failures
from tasuki.rollout import intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_domains import machines
from tests.rollout.test_lone_holders import expect_no_shown_write_lost

FABRIC = machines("uvwxyz")
HOMES = dict(zip("uvwxyz", "aabbcc", strict=True))
FABRIC = FABRIC.on_machines({node: HOMES[node[0]] for node in FABRIC.neighbours})


def fatal(cluster: Scenario) -> frozenset[str]:
    """The failures that the status of the deployment names."""
    counts = PacketCounts().of(cluster.situation, cluster.stored)
    shown = deployments.deployment(cluster.situation, cluster.deployment("a"), counts, None)
    return single_failures(shown.warnings)


def test_the_answer_and_the_status_name_the_machine_that_has_every_copy():
    fabric = machines("wxyz")
    cluster = Scenario(
        fabric.on_machines({node: "a" if "spine" in node else "b" for node in fabric.neighbours})
    )
    receipt = cluster.answer(cluster.send_version("a", cluster.build("a", "X")))
    cluster.settle()
    assert single_failures(receipt.warnings) == {"machine a"}
    # A rack of the other machine is the standby, so flows also need the owner and the way to that rack.
    assert fatal(cluster) == {"machine a", "domain y", "switch y-spine", "switch w-leaf1", "rack w-rack"}


def test_the_status_names_the_copy_that_a_drain_leaves_alone():
    cluster = Scenario(machines("xy"))
    cluster.deploy("a", "x")
    assert not fatal(cluster)
    cluster.change(intent.request_maintenance, "m", ("x-spine",), "operator", allow_drops=False)
    cluster.until(lambda: "switch y-spine" in fatal(cluster))


def test_copies_that_were_placed_during_a_maintenance_move_apart_after_it():
    cluster = Scenario(FABRIC)
    others = tuple(f"{domain}-spine" for domain in "wxyz")
    cluster.change(intent.request_maintenance, "m", others, "operator", allow_drops=False)
    cluster.settle()
    cluster.deploy("a", "X", racks=(2, 4))

    assert "machine a" in fatal(cluster)
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.until(lambda: not fatal(cluster), within_s=15)
    cluster.settle()
    holders = cluster.leader.state.current("a").routing.holders["a:r0"]
    assert len({FABRIC.machines[holder] for holder in holders}) == 2
    assert all(packet.delivered for packet in cluster.promises.packets)


def test_cells_outlast_the_machine_that_has_every_copy():
    switches = dict(FABRIC.switches)
    for name in (f"{domain}-spine" for domain in "wxyz"):
        small = replace(switches[name].model, name="small", stages=1, tables_per_stage=0)
        switches[name] = replace(switches[name], model=small)
    cluster = Scenario(replace(FABRIC, switches=switches))
    cluster.deploy("a", "X", racks=(2, 4))
    cluster.wait(1)
    lost = sorted(node for node, machine in FABRIC.machines.items() if machine == "a")
    for node in lost:
        cluster.fail_node(node, "kill", 2)
    cluster.wait(5)
    expect_no_shown_write_lost(cluster)


def test_a_wave_does_not_leave_both_holders_on_one_machine():
    cluster = Scenario(FABRIC)
    build, others = cluster.build("a", "X", blocks=1), frozenset(f"{domain}-spine" for domain in "vxyz")
    cluster.promises.propose(build)
    cluster.acknowledge("a", build, cluster.propose("a", build, avoid=others))
    cluster.settle()
    build = cluster.build("b", "xy", blocks=6)
    cluster.acknowledge("b", build, cluster.propose("b", build, avoid=frozenset(["u-spine", "v-spine"])))

    def is_live() -> bool:
        holders = cluster.leader.state.current("a").routing.holders["a:r0"]
        assert len({HOMES[holder[0]] for holder in holders}) == 2
        return bool(cluster.deployment("b").live_version)

    cluster.until(is_live)
