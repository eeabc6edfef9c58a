"""A node goes to a controller that can reach it, and the lead to an orchestrator that can reach one."""

from dataclasses import replace

from tasuki.control.domain import fleet
from tasuki.control.domain.fleet import reaches_a_controller
from tasuki.wire.directory import Address
from tests.control.domain.rig import CONTROLLERS, NODES, Leader
from tests.support.waiting import until


def restart(rig, controller: str, directory) -> None:
    """Gives one controller its own idea of where the nodes listen."""
    true, rig.directory = rig.directory, directory
    rig.kill(controller)
    rig.start(controller)
    rig.directory = true


async def test_nodes_that_their_controller_cannot_reach_go_to_another_and_return_when_it_can(rig):
    nowhere = {
        name: replace(at, p4runtime=Address(at.p4runtime.host, 9)) for name, at in rig.directory.nodes.items()
    }
    restart(rig, "c0", replace(rig.directory, nodes=nowhere))
    async with Leader(rig.directory) as leader:
        await until(lambda: any(None in leader.history[node] for node in NODES))
        await until(lambda: all(leader[node] for node in NODES))
        assert [(each.alive, each.nodes) for each in leader.fleet.controllers()] == [(True, 0), (True, 4)]
        assert await leader.configure("s0") is None
        restart(rig, "c0", rig.directory)
        await leader.settled()


async def test_only_a_controller_that_answers_counts_as_reached(rig, leader):
    assert await reaches_a_controller(rig.directory)
    await leader.settled()
    rig.kill(CONTROLLERS[0])
    rig.pause(CONTROLLERS[1])
    assert not await reaches_a_controller(rig.directory)


async def test_a_successor_keeps_no_share_for_a_controller_that_was_absent_while_it_waited(rig, monkeypatch):
    rig.kill("c0")
    roll_call = fleet.RollCall(rig.directory)
    await roll_call.begin()
    monkeypatch.setattr(fleet, "_START_GRACE_S", 3600)
    assert "c0" in roll_call.absent()
    async with Leader(rig.directory, absent=roll_call.absent()) as leader:
        await until(lambda: all(leader[node] for node in NODES))
