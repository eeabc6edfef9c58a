"""A switch's residents are laid out again when that makes room for a new copy."""

import string
from dataclasses import replace

from tasuki.fabric import Needs, Refusal, StageLayout, TableNeed
from tasuki.rollout import Build, Receipt
from tasuki.rollout.intent.layouts import lay_out_again
from tests.rollout.scenario import Scenario, small_clos


def with_one_table(world: Scenario, name: str, blocks: int) -> Build:
    build = world.build(name, "x", pps=1)
    segment = replace(build.chain.segments[0], needs=Needs((TableNeed("a", blocks, 0),)))
    return replace(build, chain=replace(build.chain, segments=(segment,)))


def with_the_first_stage_full() -> Scenario:
    """Only the hosts of `a` have room. It is all in their last stage, and a chain of two needs both."""
    world = Scenario(small_clos(pods=5))
    switches = sorted(world.fabric.switches)
    for name, pair in zip(string.ascii_lowercase, zip(switches, switches[17:], strict=False), strict=False):
        build = with_one_table(world, name, 10) if name == "a" else world.build(name, "x", blocks=9, pps=1)
        placement = world.propose(name, build, frozenset(switches) - set(pair))
        if name == "a":
            in_one_stage = StageLayout({"a": ((0, 10, 0),)}, {})
            copies = tuple(replace(copy, layout=in_one_stage) for copy in placement.copies[0])
            placement = replace(placement, copies=(copies,))
        world.acknowledge(name, build, placement)
    world.settle()
    return world


def test_a_newcomer_fits_once_a_resident_is_spread_over_the_stages():
    world = with_the_first_stage_full()
    before = world.leader.state.target(world.deployment("a"))
    assert isinstance(world.answer(world.send_version("z", world.build("z", "x", blocks=5, pps=1))), Receipt)
    world.until(lambda: world.deployment("z").live_version)
    after = world.leader.state.target(world.deployment("a"))
    assert (after.serial, after.hosts) == (before.serial, before.hosts)
    assert world.leader.state.target(world.deployment("z")).switches == before.switches
    world.expect_nothing_lost()


def test_layouts_that_would_overfill_a_stage_or_starve_a_table_are_not_stored():
    world = with_the_first_stage_full()
    switch = min(world.leader.state.target(world.deployment("b")).switches)
    for tables in ({"a": ((0, 11, 0),), "b": ((1, 9, 0),)}, {"a": ((0, 8, 0),), "b": ((1, 9, 0),)}):
        assert isinstance(
            lay_out_again({switch: {"b:x0": StageLayout(tables, {})}}, world.situation), Refusal
        )
