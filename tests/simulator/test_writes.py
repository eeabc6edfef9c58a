"""Every packet meets one revision of its tenant's writes, and the checks notice a leader that cheats."""

import math
from array import array

import pytest

from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.packets import REVISIONS
from tasuki.rollout import RouteBatch
from tasuki.writes import feeding
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_slow_workers import SlowJobs
from tests.simulator.promises import ONE_VERSION, BrokenPromiseError
from tests.simulator.world import Weather
from tests.simulator.writes import TABLES, WritingLeader, WritingWorld
from tests.support.known_issues import expect_once_mended, known_issue

SEEDS = 96
SEEDS_PER_TEST = 8


@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_PER_TEST))
def test_every_promise_holds_while_tenants_write(first):
    worlds = [
        WritingWorld.of(seed, "paused" if seed % 8 >= 4 else "roomy")
        for seed in range(first, first + SEEDS_PER_TEST)
    ]
    for seed, world in enumerate(worlds, first):
        try:
            world.run()
        except Exception as error:
            error.add_note(
                f"Replay it with: python -m tests.simulator --writes --replay {seed}, and its --kind"
            )
            raise
    assert sum(world.promises.checked for world in worlds) > 100
    assert sum(world.compactions for world in worlds) > 0


def stamps_before_later_segments_have_the_write(patch):
    patch.setattr(feeding._Audience, "prepared", lambda self: math.inf)


def answers_once_one_copy_stamps(patch):
    patch.setattr(
        feeding._Audience, "live", lambda self: max([h.stamp for h in self.firsts], default=math.inf)
    )


def commits_a_generation_that_lags(patch):
    patch.setattr(WritingLeader, "lagging", lambda self: frozenset())


def forgets_an_old_generation_at_the_flip(patch):
    patch.setattr(feeding, "_can_carry_new_packets", lambda situation, old: False)


def forgets_a_buffered_packets_revision(patch):
    honest = PacketLoop.readdress

    def readdress(loop, records, origins, *rest):
        forgotten = array("Q", [each % REVISIONS for each in memoryview(origins).cast("Q")])
        return honest(loop, records, forgotten.tobytes(), *rest)

    patch.setattr(PacketLoop, "readdress", readdress)


@pytest.mark.parametrize(
    "break_it",
    [
        stamps_before_later_segments_have_the_write,
        answers_once_one_copy_stamps,
        commits_a_generation_that_lags,
        forgets_an_old_generation_at_the_flip,
        forgets_a_buffered_packets_revision,
    ],
)
def test_a_broken_write_path_is_caught(monkeypatch, break_it):
    break_it(monkeypatch)
    with pytest.raises(BrokenPromiseError, match=ONE_VERSION):
        for seed in range(200):
            WritingWorld.of(seed, "roomy").run()


@pytest.mark.parametrize("seed", range(12))
def test_a_dead_rack_holds_writes_up_only_if_it_could_run_the_whole_program_by_itself(seed):
    world = WritingWorld(seed, Weather(edits=0, maintenance=0))
    world.settle()
    world.tick(world._edit)
    world.settle()
    [deployment] = world.leader.state.deployments.values()
    rack = world.leader.state.target(deployment).chain.service.ports[0].endpoint
    uplinks = set(world.fabric.endpoints[rack].switches)
    hosts = world.leader.state.current(deployment.id).hosts
    for node in (rack, *uplinks):
        world.fail_node(node, "kill", 1000)
    for value in range(1, 50):
        world.tick(lambda value=value: world.leader.write(deployment.id, {("repeated", 0): value}))
    could_be_running = all(uplinks.intersection(copies) for copies in hosts)
    assert world.promises.answered[deployment.id] > 40 or could_be_running


@pytest.mark.parametrize("seed", range(12))
def test_no_write_is_answered_while_a_rack_that_is_cut_off_could_stamp_the_old_entries(seed):
    world = WritingWorld(seed, Weather(edits=0, maintenance=0))
    world.settle()
    world.tick(world._edit)
    world.settle()
    [deployment] = world.leader.state.deployments.values()
    [route, *_] = [each for each in world.leader.state.current(deployment.id).routing.routes if each.share]
    ports = world.leader.state.target(deployment).chain.service.ports
    side = {port.endpoint for port in ports if port.port == route.from_port}.union(
        route.path[: route.runs[0] + 1]
    )
    world.out_of_reach |= side
    world.wiring.cut |= {frozenset((a, b)) for a in side for b in world.fabric.neighbours[a] if b not in side}
    for value in range(1, 80):
        world.tick(world.send_packets)
        world.tick(lambda value=value: world.leader.write(deployment.id, {("repeated", 0): value}))
    world.out_of_reach.clear()
    world.wiring.cut.clear()
    world.settle()  # Each packet is checked as it is delivered.


def test_old_rows_are_kept_while_half_processed_packets_are_buffered():
    world = WritingWorld(0, Weather(edits=0, maintenance=0), fabric=small_clos(pods=3))
    world.settle()
    world.send_version("a", Scenario.build(world, "a", "xy", blocks=8, copies=1))
    world.settle()
    [first], [second] = world.leader.state.current("a").hosts
    assert first != second
    SlowJobs(world, lambda job: isinstance(job, RouteBatch))
    world.wiring.cut |= {frozenset((second, each)) for each in world.fabric.neighbours[second]}
    for value in range(1, 200):
        world.tick(world.send_packets)
        world.tick(lambda value=value: world.leader.write("a", {(table, 0): value for table in TABLES}))
    world.wiring.cut.clear()
    for _ in range(20):
        world.tick(lambda: None)
    counts = [process.machine.counts().get("a", {}) for process in world.wiring.processes.values()]
    assert not any("too_late" in each for each in counts)


@known_issue("Old rows are forgotten by their age, and a packet in a link's queue does not hold that back.")
def test_old_rows_are_kept_while_half_processed_packets_queue_for_a_link():
    world = WritingWorld(0, Weather(edits=0, maintenance=0), fabric=small_clos(pods=3))
    world.settle()
    world.send_version("a", Scenario.build(world, "a", "xy", blocks=8, copies=1))
    world.settle()
    _, [second] = world.leader.state.current("a").hosts
    world.wiring.crawling = {frozenset((second, each)) for each in world.fabric.neighbours[second]}
    for value in range(1, 100):
        world.tick(lambda: [world.send_packets() for _ in range(6)])
        world.tick(lambda value=value: world.leader.write("a", {(table, 0): value for table in TABLES}))
    counts = [process.machine.counts().get("a", {}) for process in world.wiring.processes.values()]
    expect_once_mended(not any("too_late" in each for each in counts))
