"""What the store knows of counters outlasts their switches, and what it does not know is reported."""

from dataclasses import replace

import msgspec
import pytest
from msgspec import structs

from tasuki.control.persistence import ledger, schema
from tasuki.forwarding import NodeReport, Pipeline
from tasuki.place import Network
from tasuki.rollout import Deployment, Observed, Situation, State, Totals, intent
from tasuki.rollout.counts import accounts, counters
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_partitions import cut_off, idle

SEGMENT = "a:x"
COPY = counters.CopyId("s", SEGMENT, "first", 7)
COUNTING = NodeReport("first", 1, pipeline=7, counting=(SEGMENT,))


@pytest.fixture
def situation():
    state = State()
    state.deployments["a"] = Deployment("a", "a", "", 1, 1)
    accounts.absorb(state, "s", COUNTING, 0.0)
    return Situation(Network(small_clos()), state, Observed(), 0.0)


def hits(packets: int):
    return {"hits": {3: (packets, 64 * packets)}}


def read(situation: Situation, packets: int) -> Situation:
    return replace(situation, state=counters.take_checkpoints(situation, {COPY: hits(packets)}))


def after_a_restart(situation: Situation) -> Totals:
    accounts.absorb(situation.state, "s", NodeReport("second", 1), 0.0)
    return situation.state.totals["a"]


def test_a_crash_takes_only_what_was_counted_since_the_checkpoint_and_is_reported(situation):
    situation = read(situation, 1000)
    assert after_a_restart(situation) == Totals(counters=hits(1000), counter_losses=1)
    assert [event.kind for event in situation.state.events.values()] == ["counts_lost"]


def with_a_counting_switch() -> tuple[Scenario, str]:
    world = Scenario()
    world.deploy("a", "x")
    segment = world.leader.state.target(world.deployment("a")).chain.segments[0].id
    switch = next(name for name, node in world.leader.state.nodes.items() if segment in node.segments)
    process = world.wiring.processes[switch]
    report = process.report
    process.report = lambda **options: (
        (made := report(**options)) and structs.replace(made, counting=(segment,))
    )
    process.stirred, process._last_report = True, ()
    world.until(lambda: world.leader.state.tallies[switch].counting)
    return world, switch


def test_the_counts_of_a_switch_are_reported_as_lost_once_it_is_given_up():
    world, switch = with_a_counting_switch()
    cut_off(world, {switch})
    idle(world, 3)
    world.change(intent.request_maintenance, "off", (switch,), "operator", allow_drops=True)
    idle(world, 30)
    assert world.leader.state.totals.get("a", Totals()).counter_losses == 0
    idle(world, 40)
    assert world.leader.state.totals.get("a", Totals()).counter_losses == 1


def test_a_switch_that_stays_dead_is_reported_at_once_and_not_again_when_it_restarts():
    world, switch = with_a_counting_switch()
    process = world.wiring.processes[switch]
    world.fail_node(switch, "kill", 20)
    world.wait(10)
    assert world.leader.state.totals["a"].counter_losses == 1
    world.until(lambda: world.leader.state.tallies[switch].boot != process.boot)
    assert world.leader.state.totals["a"].counter_losses == 1


def test_a_copy_that_had_stopped_counting_loses_nothing(situation):
    situation = read(situation, 1000)
    idle = NodeReport("first", 2, pipeline=7, idle_counters={SEGMENT: hits(1200)})
    accounts.absorb(situation.state, "s", idle, 0.0)
    assert after_a_restart(situation) == Totals(counters=hits(1200))


@pytest.mark.parametrize(("had_stopped", "losses"), [(True, 0), (False, 1)])
def test_cancelled_routes_that_arrive_just_before_a_reprogramming_cause_no_counter_loss(
    situation, had_stopped, losses
):
    state = situation.state
    if had_stopped:
        accounts.absorb(state, "s", NodeReport("first", 2, pipeline=7), 0.0)
    situation.update_node("s", pipeline=Pipeline(9, ()))
    accounts.absorb(state, "s", structs.replace(COUNTING, sequence=3), 0.0)
    accounts.absorb(state, "s", NodeReport("first", 4, pipeline=9), 0.0)
    assert state.totals.get("a", Totals()).counter_losses == losses


@pytest.mark.parametrize("is_read_again", [True, False])
def test_a_cell_that_is_cleared_without_a_silent_copy_stays_clear(situation, is_read_again):
    situation = read(situation, 150)
    situation = replace(situation, state=counters.set_counters(situation, "a", hits(0), {}, (COPY,)))
    if is_read_again:
        situation = read(situation, 200)
    idle = NodeReport("first", 2, pipeline=7, idle_counters={SEGMENT: hits(200)})
    accounts.absorb(situation.state, "s", idle, 0.0)
    assert after_a_restart(situation).counters == hits(0)


def test_a_cell_that_is_forgotten_does_not_come_back_when_its_switch_restarts(situation):
    situation = read(situation, 150)
    situation = replace(situation, state=counters.set_counters(situation, "a", hits(20), {}, (COPY,)))
    doomed = {"hits": {3}}
    state = counters.forget_cells(situation, deployment="a", totals=doomed, copies={COPY: doomed})
    assert after_a_restart(replace(situation, state=state)).counters == {"hits": {}}


@pytest.mark.parametrize("is_migrated", [False, True])
def test_idle_counts_are_stored_only_when_they_change(is_migrated):
    def report(boot, sequence, **more):
        before, after = ledger.load_state(stored), ledger.load_state(stored)
        accounts.absorb(after, "s", NodeReport(boot, sequence, pipeline=7, **more), 0.0)
        written = ledger.changes(before, after)
        for key, value in written.items():
            stored[key] = value
            if value is None:
                del stored[key]
        assert ledger.load_state(stored).tallies == after.tallies
        return sum(len(value or b"") for value in written.values())

    idle, stored = {SEGMENT: {"hits": dict.fromkeys(range(1000), (1, 64))}}, {}
    if is_migrated:
        old = {"boot": "first", "sequence": 1, "pipeline": 7, "counters": idle}
        stored = schema.migrated({schema.VERSION_KEY: b"3", "tallies/s": msgspec.msgpack.encode(old)})
    else:
        report("first", 1, idle_counters=idle)
    assert report("first", 2, idle_counters=idle) < 1000
    assert ledger.load_state(stored).tallies["s"].counters == idle
    report("second", 1)
    assert not ledger.load_state(stored).tallies["s"].counters
