"""On a full fabric a drain waits only for the segments that would be left with too few copies."""

import string

from tasuki.rollout import lost_copies, reconciler
from tasuki.rollout.wishes import intent
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_partitions import progress


def without_room(others: str = "x", **options) -> Scenario:
    """Each of 17 deployments fills two switches. All but `a` have the segment `others`, and the options."""
    world = Scenario(small_clos(pods=5))
    switches = sorted(world.fabric.switches)
    for name, pair in zip(string.ascii_lowercase, zip(switches, switches[17:], strict=False), strict=False):
        build = (
            world.build(name, "x", blocks=9, pps=1)
            if name == "a"
            else world.build(name, others, blocks=9, pps=1, **options)
        )
        world.acknowledge(name, build, world.propose(name, build, frozenset(switches) - set(pair)))
    world.settle()
    return world


def hosts(world: Scenario, name: str) -> tuple[str, ...]:
    return world.leader.state.release(world.deployment(name).serving).hosts[0]


def lacking_a_spare(world: Scenario) -> set[str]:
    return {name for name in world.leader.state.deployments if len(hosts(world, name)) < 2}


def corner_a(world: Scenario) -> tuple[str, ...]:
    drained = hosts(world, "a")
    world.change(intent.request_maintenance, "m", drained, "operator", allow_drops=False)
    return drained


def test_a_cornered_segment_takes_the_place_of_a_spare_which_returns_after_the_drain():
    world = without_room()
    drained = corner_a(world)
    world.until(lambda: progress(world).state == "ready", within_s=5)
    assert set(drained).isdisjoint(hosts(world, "a"))
    assert len(lacking_a_spare(world) - {"a"}) == 1
    world.change(intent.end_maintenance, "m", "operator")
    assert lost_copies(world.situation, world.deployment("a")) == 1
    world.until(lambda: not lacking_a_spare(world))
    world.expect_nothing_lost()


def test_a_deployment_that_lacks_a_spare_can_still_change_its_entries():
    world = without_room()
    corner_a(world)
    world.until(lambda: progress(world).state == "ready")
    assert world.submit("a", "x", blocks=9, pps=1, entries="new") is None
    world.until(lambda: world.deployment("a").live_version == 2, within_s=2)
    world.expect_nothing_lost()


def test_no_registers_standby_is_displaced():
    world = without_room("X")
    corner_a(world)
    world.until(lambda: progress(world).state == "blocked", within_s=60)
    assert not lacking_a_spare(world)
    world.expect_nothing_lost()


def test_no_copy_within_min_copies_is_displaced():
    world = without_room(min_copies=2)
    corner_a(world)
    world.until(lambda: progress(world).state == "blocked", within_s=60)
    assert not lacking_a_spare(world)


def test_the_dry_run_names_who_would_lack_a_spare_and_the_fullest_links():
    world = without_room()
    forecast = world.answer(
        world.leader.ask(reconciler.DryRunDrain("m", hosts(world, "a"), allow_drops=False))
    )
    assert not forecast.blocked and not lacking_a_spare(world)
    assert {link for each in forecast.fullest_links for link in each.ends}.isdisjoint(forecast.drained)
    assert forecast.fullest_links[0].mbps > 0
    corner_a(world)
    world.until(lambda: progress(world).state == "ready")
    assert set(forecast.degraded) == lacking_a_spare(world)
