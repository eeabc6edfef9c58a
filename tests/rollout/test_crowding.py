"""On a crowded fabric, segments are cut to the scraps of room, and some switches stay idle for drains."""

import time
from dataclasses import replace

from tasuki.fabric import Demand, Port, Refusal, Service, StageUse, pack
from tasuki.place import Chain, Network, Occupancy, first_limits, gate, place
from tasuki.place.hosts import Site
from tasuki.place.reserve import memory_faults
from tasuki.place.scraps import plan_carving
from tasuki.split import split
from tasuki.workload import clos
from tests.rollout.scenario import Scenario, small_clos
from tests.support.cluster import program

SERVICE = Service((Port(1, "pod0-rack0", 1), Port(2, "pod1-rack0", 2)), (Demand(1, 2, 100, 256),))


def test_a_program_that_fits_no_switch_whole_is_carved_for_the_scraps_and_then_placed():
    network, source = Network(clos(pods=6)), program(size=131_072)
    taken = Occupancy(stages=dict.fromkeys(network.switches, (StageUse(4, 66),) * 12))
    limits = first_limits(network, SERVICE)
    whole = split(source, limits, time_limit_s=0, clock=time.process_time)
    assert isinstance(place(network, Chain.of("a", SERVICE, whole), taken), Refusal)

    site = Site(network, Chain.of("a", SERVICE, whole), taken)
    carving = plan_carving(site, limits.model, spares_idle_switches=False)
    carved = split(
        source, replace(limits, carving=carving), time_limit_s=0, clock=time.process_time, previous=whole
    )
    chain = Chain.of("a", SERVICE, carved)
    assert all(pack(segment.needs, carving.scrap) for segment in chain.segments)
    assert not gate(network.fabric, chain, place(network, chain, taken), taken)


def test_a_program_that_needs_more_than_the_others_leave_is_refused_for_good_without_a_split():
    capacity = StageUse(100, 10_000, 100, 100)
    assert not memory_faults(program(size=131_072), 2, capacity._replace(sram_blocks=464), capacity)
    assert Refusal(
        memory_faults(program(size=131_072), 2, capacity._replace(sram_blocks=463), capacity)
    ).is_final


def test_copies_move_closer_together_until_some_switches_are_idle_again():
    world = Scenario(small_clos(pods=5))
    switches = sorted(world.fabric.switches)
    for name, pair in zip("abcdefghijklmnop", zip(switches, switches[17:], strict=False), strict=False):
        build = world.build(name, "x", blocks=1, pps=1)
        world.acknowledge(name, build, world.propose(name, build, frozenset(switches) - set(pair)))

    def idle() -> set[str]:
        return set(switches).difference(*(each.switches for each in world.leader.state.releases.values()))

    assert len(idle()) == 2
    world.until(lambda: len(idle()) > 2)
    world.expect_nothing_lost()
