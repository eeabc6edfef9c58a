"""A version with much demand takes no traffic while its switch would run it as bytecode."""

import threading
from dataclasses import replace

import pytest

from tasuki.emulator.device import compiling, loading
from tasuki.emulator.loader import Loader
from tasuki.forwarding import Phase, Pipeline, Run
from tasuki.rollout import intent
from tasuki.rollout.model.generation_records import BufferingGroup
from tasuki.rollout.routing import generations
from tasuki.rollout.routing.configs import NodeConfigs
from tasuki.rollout.routing.router import MOST_BYTECODE_PPS
from tests.control.domain.rig import NODES, bank, line_routes, nodes_in_this_process, segment
from tests.rollout.scenario import Scenario


@pytest.fixture
async def rig():
    async with nodes_in_this_process() as running:
        yield running


@pytest.fixture
def compiler_may_end(monkeypatch):
    run, may_end = Loader.run, threading.Event()

    def run_late(loader, name, work, *arguments):
        if work is not loading.machine_code:
            return run(loader, name, work, *arguments)
        may_end.wait()
        raise OSError("The compiler gave up.")

    monkeypatch.setattr(Loader, "run", run_late)
    monkeypatch.setattr(compiling, "AWAITED_FOR_S", 1e9)
    monkeypatch.setattr(compiling, "LONG_SEGMENT_INSTRUCTIONS", 1)
    yield may_end
    may_end.set()


async def test_only_a_generation_that_awaits_machine_code_is_not_ready_until_the_compiler_has_ended(
    leader, compiler_may_end
):
    assert await leader.configure("s0", reprogram=Pipeline(1, (segment(),))) is None
    waiting, plain = line_routes(1, bank(11)), line_routes(2, bank(11))
    for node in NODES:
        leader.send(node, routes=(replace(waiting[node], awaits_machine_code=True), plain[node]))
    await leader.reach(2, Phase.READY)
    assert leader["s0"].generations[1].phase == Phase.INSTALLED
    compiler_may_end.set()
    await leader.reach(1, Phase.READY)


def pending_routes_wait(scene):
    """Runs until a generation is pending, and says whether any of its switches is to await machine code."""
    scene.until(lambda: scene.leader.state.pending(scene.deployment("a").id))
    state = scene.leader.state
    pending = state.pending(scene.deployment("a").id)
    configs = NodeConfigs(scene.fabric).of(state, pending.routing.entries).values()
    shares = [routes for config in configs for routes in config.routes if routes.generation == pending.number]
    scene.settle()
    return any(routes.awaits_machine_code for routes in shares)


@pytest.mark.parametrize(("pps", "waits"), [(MOST_BYTECODE_PPS, True), (1000, False)])
def test_a_new_version_with_much_demand_waits_for_machine_code_and_a_repair_does_not(pps, waits):
    scene = Scenario()
    assert scene.submit("a", "x", pps=pps) is None
    assert pending_routes_wait(scene) == waits
    route = scene.leader.state.current(scene.deployment("a").id).routing.routes[0]
    scene.wiring.kill(route.path[route.runs[0]])
    assert not pending_routes_wait(scene)


def test_a_copy_that_a_drain_has_just_loaded_waits_for_machine_code():
    scene = Scenario()
    scene.deploy("a", "x", pps=MOST_BYTECODE_PPS, copies=1)
    [[host]] = scene.leader.state.current("a").hosts
    scene.change(intent.request_maintenance, "m", (host,), "operator", allow_drops=False)
    scene.until(lambda: (pending := scene.leader.state.pending("a")) and host not in pending.hosts[0])
    assert pending_routes_wait(scene)


def test_a_failure_ends_a_drains_wait_for_machine_code():
    scene = Scenario()
    scene.deploy("a", "x", pps=MOST_BYTECODE_PPS, copies=1)
    [[host]] = scene.leader.state.current("a").hosts
    scene.change(intent.request_maintenance, "m", (host,), "operator", allow_drops=False)
    scene.until(lambda: (pending := scene.leader.state.pending("a")) and host not in pending.hosts[0])
    situation, waiting = scene.situation.draft(), scene.leader.state.pending("a")
    situation.update_generation(scene.leader.state.current("a"), waits=(BufferingGroup(host, 0, 0, Run(0)),))
    generations.advance(situation, scene.deployment("a"))
    assert waiting.awaits_machine_code and waiting.number not in situation.state.generations
