"""One tenant's flood of edits does not hold up another's."""

from tasuki.place import Placement
from tasuki.rollout import Tenant
from tasuki.rollout.intent import tenancy
from tests.rollout.scenario import Scenario

LETTERS = "abcdefghijklmnopqrstuvwxyz"


def test_an_edit_goes_live_within_a_few_waves_beside_a_flood_that_wants_every_switch():
    cluster = Scenario()
    cluster.change(tenancy.put_tenant, "flood", Tenant("", None, (), 16, 0.0), "operator")
    cluster.deploy("v", "a")
    shapes = iter(LETTERS)
    everywhere = len(cluster.fabric.switches) * 2 // 3

    def flood_for(seconds):
        end_s = cluster.now_s + seconds
        while cluster.now_s < end_s:
            letter = next(shapes, "z")
            for name in "xy":
                build = cluster.build(name, letter, blocks=1, copies=everywhere)
                if isinstance(placement := cluster.propose(name, build), Placement):
                    cluster.acknowledge(name, build, placement, tenant="flood")
            step_s = cluster.now_s + wave_s / 2
            cluster.until(lambda: cluster.now_s >= step_s)  # noqa: B023

    wave_s = next(iter(cluster.fabric.switches.values())).model.reprogram_ms / 1000
    flood_for(3 * wave_s)
    assert cluster.submit("v", "b") is None
    flood_for(6 * wave_s)
    assert cluster.deployment("v").live_version == 2
    cluster.until(lambda: cluster.deployment("x").live_version == cluster.deployment("x").version)
