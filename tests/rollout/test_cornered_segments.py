"""On a full fabric the segments that a drain would leave with too few copies get room first."""

import string

import pytest

from tasuki.rollout import RoomJob, intent, lost_copies, reconciler
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_partitions import progress
from tests.rollout.test_time import delay_jobs


def without_room(stateful: str = "", **options) -> Scenario:
    """Each of 17 deployments fills two switches. All but `a` get the options."""
    world = Scenario(small_clos(pods=5))
    switches = sorted(world.fabric.switches)
    for name, pair in zip(string.ascii_lowercase, zip(switches, switches[17:], strict=False), strict=False):
        build = world.build(name, "xX"[name in stateful], blocks=9, pps=1, **(options if name != "a" else {}))
        world.acknowledge(name, build, world.propose(name, build, frozenset(switches) - set(pair)))
    world.settle()
    return world


def hosts(world: Scenario, name: str) -> tuple[str, ...]:
    return world.leader.state.release(world.deployment(name).serving).hosts[0]


def lacking_a_spare(world: Scenario) -> set[str]:
    return {name for name in world.leader.state.deployments if len(hosts(world, name)) < 2}


def corner_a(world: Scenario, *, allow_drops: bool = True) -> tuple[str, ...]:
    drained = hosts(world, "a")
    world.change(intent.request_maintenance, "m", drained, "operator", allow_drops=allow_drops)
    return drained


def test_without_allow_drops_a_drain_takes_no_last_spare_from_another_deployment():
    world = without_room()
    corner_a(world, allow_drops=False)
    world.until(lambda: progress(world).state == "blocked", within_s=60)
    assert not lacking_a_spare(world)
    world.expect_nothing_lost()


def test_with_allow_drops_a_cornered_segment_takes_the_place_of_a_spare_which_returns_after_the_drain():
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


@pytest.mark.parametrize(("allow_drops", "outcome"), [(False, "blocked"), (True, "ready")])
def test_no_registers_standby_is_displaced(allow_drops, outcome):
    world = without_room(stateful=string.ascii_lowercase[1:])
    corner_a(world, allow_drops=allow_drops)
    world.until(lambda: progress(world).state == outcome, within_s=60)
    assert not lacking_a_spare(world)
    if not allow_drops:
        world.expect_nothing_lost()


@pytest.mark.parametrize(("allow_drops", "outcome"), [(False, "blocked"), (True, "ready")])
def test_no_copy_within_min_copies_is_displaced(allow_drops, outcome):
    world = without_room(min_copies=2)
    corner_a(world, allow_drops=allow_drops)
    world.until(lambda: progress(world).state == outcome, within_s=60)
    assert not lacking_a_spare(world)


def test_the_dry_run_names_who_would_lack_a_spare_and_the_fullest_links():
    world = without_room()
    forecast = world.answer(
        world.leader.ask(reconciler.DryRunDrain("m", hosts(world, "a"), allow_drops=True))
    )
    assert not forecast.blocked and not lacking_a_spare(world)
    assert {link for each in forecast.fullest_links for link in each.ends}.isdisjoint(forecast.drained)
    assert forecast.fullest_links[0].mbps > 0
    corner_a(world)
    world.until(lambda: progress(world).state == "ready")
    assert set(forecast.degraded) == lacking_a_spare(world)


def test_only_one_spare_at_a_time_gets_the_long_search_for_room():
    world, searches = without_room(), []
    delay_jobs(world, 60, lambda job: isinstance(job, RoomJob) and not searches.append(job))
    drained = tuple(hosts(world, name)[1] for name in "adg")
    world.change(intent.request_maintenance, "m", drained, "operator", allow_drops=False)
    world.until(lambda: searches and all(world.deployment(name).stuck for name in "adg"))
    world.wait(2)
    assert len({job.chain.name for job in searches}) == 1
