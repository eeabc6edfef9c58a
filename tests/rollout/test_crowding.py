"""On a crowded fabric, segments are cut to the scraps of room, and some switches stay idle for drains."""

import string
import time
from dataclasses import replace
from itertools import permutations

import pytest

from tasuki.fabric import Demand, Needs, Port, Refusal, Service, StageUse, TableNeed, pack
from tasuki.place import Chain, ChainSegment, Network, Occupancy, first_limits, gate, place
from tasuki.place.hosts import Site
from tasuki.place.reserve import memory_faults
from tasuki.place.scraps import plan_carving
from tasuki.rollout import AdminState, Receipt, RoomJob, SituationJob, intent
from tasuki.rollout.hardware import departures
from tasuki.split import split
from tasuki.workload import clos
from tests.rollout.scenario import MODEL, Scenario, small_clos
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import progress
from tests.rollout.test_time import delay_jobs
from tests.simulator.control import Leader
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


def test_new_entries_take_over_the_room_of_a_waiting_version_beside_one_that_takes_turns():
    """Both versions of `b` are charged to q, although they are never loaded together."""
    world = Scenario(fabric("wp99 wq99 wr99 pe99 qe99 re99", "pqr", a_rack="w", b_rack="e"))
    for segment in "xy":
        world.settle()
        for name, blocks, unused in (("a", 2, "r"), ("b", 5, "p")):
            build = world.build(name, segment, blocks=blocks)
            world.acknowledge(name, build, world.propose(name, build, frozenset(unused)))
    assert world.submit("a", "y", blocks=2, entries="new") is None
    world.until(lambda: world.deployment("a").live_version == 3)
    world.expect_nothing_lost()


def test_an_edit_replaces_its_copies_in_place_and_the_spare_after_the_flip():
    """The edit takes its own two hosts, although those of `b` have room, and one must stay in service."""
    world = packed_in_pairs([6, 4, *[9] * 15])
    own_hosts = world.leader.state.target(world.deployment("a")).switches
    assert world.submit("a", "y", blocks=6, pps=1) is None
    [copies] = world.leader.state.target(world.deployment("a")).placement.copies
    assert {copy.switch for copy in copies} == own_hosts
    assert [copy.late for copy in copies] == [False, True]
    world.until(lambda: world.deployment("a").live_version == 2)
    world.expect_nothing_lost()


def test_an_edit_loads_both_copies_before_the_flip_if_no_switch_is_idle_but_most_room_is_free():
    world = packed_in_pairs([3] * 17)
    own_hosts = world.leader.state.target(world.deployment("a")).switches
    assert world.submit("a", "y", blocks=3, pps=1) is None
    [copies] = world.leader.state.target(world.deployment("a")).placement.copies
    assert {copy.switch for copy in copies} != own_hosts
    assert not any(copy.late for copy in copies)
    world.until(lambda: world.deployment("a").live_version == 2)
    world.expect_nothing_lost()


def packed_in_pairs(blocks: list[int]) -> Scenario:
    """Each of 17 deployments has two switches to itself, and no switch is idle."""
    world = Scenario(small_clos(pods=5))
    world.change(intent.request_maintenance, "m", (), "operator", allow_drops=False)  # It stops the upkeep.
    switches = sorted(world.fabric.switches)
    pairs = zip(switches, switches[17:], strict=False)
    for name, pair, size in zip(string.ascii_lowercase, pairs, blocks, strict=False):
        build = world.build(name, "x", blocks=size, pps=1)
        world.acknowledge(name, build, world.propose(name, build, frozenset(switches) - set(pair)))
    world.settle()
    return world


def drain_a_host_of(world: Scenario, name: str) -> None:
    """The switch must be claimed at once, and granted as soon as nothing of the old routes keeps it."""
    switch = min(world.leader.state.target(world.deployment(name)).switches)
    world.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
    assert world.situation.admin_state(switch) is AdminState.DRAINING
    world.until(
        lambda: departures.may_go(world.situation, switch, departures.Departure.POWER_OFF), within_s=1.3
    )
    world.until(lambda: progress(world).state == "ready", within_s=world.tick_s / 2)


def test_a_drain_frees_a_switch_for_a_large_segment_without_the_long_search_for_room():
    world = packed_in_pairs([9, 3, 6, 6, *[9] * 13])
    delay_jobs(world, 60, lambda job: isinstance(job, RoomJob))
    before = world.deployment("a").serving
    drain_a_host_of(world, "a")
    world.until(
        lambda: (
            len(world.leader.state.current("a").hosts[0]) == 2
            and world.deployment("a").target == world.deployment("a").serving > before
        ),
        within_s=5,
    )
    assert not world.deployment("a").stuck
    world.expect_nothing_lost()


def test_a_drain_of_a_crowded_fabric_does_not_wait_for_the_long_search_for_room():
    world = packed_in_pairs([9] * 17)
    delay_jobs(world, 60, lambda job: isinstance(job, RoomJob))
    drain_a_host_of(world, "a")
    world.until(lambda: world.deployment("a").stuck, within_s=9)
    world.expect_nothing_lost()


def test_a_drain_ends_although_each_leader_lasts_less_than_a_move():
    world = Scenario()
    world.deploy("a", "x")
    switch = min(world.leader.state.target(world.deployment("a")).switches)
    for term in range(6):
        world.leader = Leader(world)
        delay_jobs(world, 60, lambda job: isinstance(job, SituationJob) and not job.is_the_planners)
        if not term:
            world.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
        world.wait(6)
    assert progress(world).state == "ready"


def test_an_edit_waits_for_its_room_through_outages_of_25_s():
    """Two switches have room for it once `b` has shrunk, which takes one outage."""
    slow = replace(MODEL, reprogram_ms=25_000)
    drawn = fabric("wp99 wq99 pe99 qe99", "pq", a_rack="w", b_rack="e")
    world = Scenario(
        replace(
            drawn, switches={n: replace(s, model=slow) if n in "pq" else s for n, s in drawn.switches.items()}
        )
    )
    assert world.submit("b", "x", blocks=8) is None
    world.until(lambda: world.deployment("b").live_version, within_s=60)
    assert world.submit("b", "y", blocks=3) is None
    ticket = world.send_version("a", world.build("a", "x", blocks=6))
    world.until(lambda: ticket in world.leader.answers, within_s=60)
    assert isinstance(world.leader.answers[ticket], Receipt)


@pytest.mark.parametrize("blocks", list(permutations((3, 6, 9))))
def test_an_edit_that_just_fits_its_own_hosts_is_placed_whatever_the_order_of_its_segments(blocks):
    """Others leave 3, 6 and 9 blocks a stage on the three pairs of hosts, and nothing elsewhere."""
    world = Scenario(small_clos(pods=5))
    switches = sorted(world.fabric.switches)

    def chain_of(letter: str, sizes: tuple[int, ...]) -> Chain:
        chains = [
            world.build("a", "-" * index + letter, blocks=size, pps=1).chain
            for index, size in enumerate(sizes)
        ]
        return replace(chains[0], segments=tuple(each.segments[-1] for each in chains))

    left = dict(zip(switches, (3, 3, 6, 6, 9, 9), strict=False))
    others = Occupancy(stages={each: (StageUse(0, 10 - left.get(each, 0)),) * 2 for each in switches})
    old, new = chain_of("x", (9, 6, 3)), chain_of("y", blocks)
    serving = old, place(world.network, old, others)
    placement = place(world.network, new, others, previous=serving, serving=serving)
    assert not gate(world.fabric, new, placement, others, serving=serving)


def test_a_carving_counts_the_room_that_the_serving_version_leaves():
    """Its two hosts and three other switches have room for large pieces, and the rest for small ones."""
    network, source = Network(clos(pods=6)), program(size=131_072)
    limits, (one, other, *rest) = first_limits(network, SERVICE), network.switches
    whole = Chain.of("a", SERVICE, split(source, limits, time_limit_s=0, clock=time.process_time))
    old = replace(whole, segments=(ChainSegment("a:old", Needs((TableNeed("t", 200, 0),))),))
    serving = old, place(network, old, Occupancy(), avoid=frozenset(rest))
    stages = dict.fromkeys(rest, (StageUse(4, 70),) * 12)
    stages |= dict.fromkeys((one, other, *rest[:3]), (StageUse(4, 62),) * 12)
    site = Site(network, whole, Occupancy(stages=stages), serving=serving)
    scrap = plan_carving(site, limits.model, spares_idle_switches=False).scrap
    assert scrap.totals.sram_blocks > 12 * 10
