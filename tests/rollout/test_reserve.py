"""Tenants cannot grow into the room that is held back, and drains can use it."""

from dataclasses import replace

from tasuki.fabric import Refusal
from tasuki.place import reserve
from tasuki.rollout import intent, maintenance_progress
from tasuki.workload import PRESETS, clos
from tests.rollout.scenario import Scenario, small_clos


def test_the_default_spares_a_domain_and_is_nothing_on_a_small_fabric():
    assert reserve.held_back_share(clos()) == 0
    assert 22 / 304 < reserve.held_back_share(PRESETS["full-clos"].fabric(None)) <= 0.15


def test_versions_that_come_together_cannot_share_out_the_reserve_and_a_drain_may_use_it():
    world = Scenario(replace(small_clos(), reserve_percent=70))
    tickets = [world.send_version(name, world.build(name, "ab")) for name in "abcdefghijkl"]
    refusals = [answer for answer in map(world.answer, tickets) if isinstance(answer, Refusal)]
    assert refusals and {reason.code for refusal in refusals for reason in refusal.reasons} == {"reserve"}
    world.settle()
    state = world.leader.state
    charged = reserve.total(reserve.charge_of(state.target(d).chain) for d in state.deployments.values())
    assert 0 < charged.sram_blocks <= 0.3 * reserve.capacity_of(world.fabric.switches.values()).sram_blocks

    host = min(state.target(next(iter(state.deployments.values()))).switches)
    world.change(intent.request_maintenance, "m", (host,), "operator", allow_drops=False)
    world.come_to_rest()
    assert maintenance_progress(world.situation, world.leader.state.maintenance["m"]).state == "ready"
    assert all(host not in release.switches for release in world.leader.state.releases.values())
