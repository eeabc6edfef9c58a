"""A register whose standby is away gets another, or else is stored, so that one crash does not empty it."""

import contextlib
import json

from tasuki.errors import UnavailableError
from tests.cluster.test_old_state import FRAME
from tests.p4runtime.test_externs import row_colours
from tests.p4runtime.test_leader_changes import deployed
from tests.support import externs
from tests.support.cluster import deployment, running_rig
from tests.support.store import stored_state
from tests.support.waiting import eventually


def test_no_write_is_lost_in_a_crash_of_the_only_switch_that_has_a_copy(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        rig.send(100, FRAME)
        eventually(lambda: rig.client.registers("app")[0].cells)
        state = stored_state(rig)
        [(owner, standby)] = state.current(state.named("app").id).routing.holders.values()
        rig.cluster.stop(standby)

        def another_has_the_cells() -> bool:
            current = (state := stored_state(rig)).current(state.named("app").id)
            [holders] = current.routing.holders.values()
            return len(holders) == 2 and standby not in holders and not current.keepers

        eventually(another_has_the_cells)
        rig.cluster.stop(owner)
        rig.cluster.start(standby)
        eventually(lambda: cells_of(rig, "app") and rig.client.registers("app")[0].owner != owner)
        assert (cells_of(rig, "app"), rig.client.deployment("app").register_losses) == ({3: 7}, 0)


def test_the_cells_of_a_deployment_with_one_copy_outlast_the_loss_of_its_disk(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100, copies=1)
        rig.send(100, FRAME)
        eventually(lambda: stored_state(rig).saved_cells)
        state = stored_state(rig)
        [(owner,)] = state.current(state.named("app").id).routing.holders.values()
        rig.cluster.stop(owner)
        rig.cluster.start(owner, wipe=True)
        eventually(lambda: rig.client.deployment("app").register_losses)
        eventually(lambda: cells_of(rig, "app") == {3: 7})


def test_the_buckets_of_a_deployment_with_one_copy_outlast_a_crash(tmp_path):
    with running_rig(tmp_path) as rig, contextlib.ExitStack() as stack:
        rows = [externs.host(1, meter_config=externs.bursts(1, 1))]
        switch = deployed(rig, stack, copies=1, entries={"table_entries": rows}, **externs.KEYS)
        assert row_colours(switch, 1, 1) == [externs.GREEN]
        eventually(lambda: stored_state(rig).saved_cells)
        state = stored_state(rig)
        [buckets] = state.saved_cells
        (owner,) = state.current(state.named(switch.name).id).routing.holders[buckets]
        rig.cluster.stop(owner)
        rig.cluster.start(owner)
        eventually(lambda: rig.client.deployment(switch.name).register_losses)
        eventually(lambda: cells_of(rig, switch.name) is not None)  # With no copy, a packet has no path.
        assert row_colours(switch, 1, 1) == [externs.RED]


def test_a_register_keeps_its_cells_through_a_version_that_only_declares_it(tmp_path):
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        rig.send(100, FRAME)
        eventually(lambda: cells_of(rig, "app"))
        edited = deployment(100)
        for action in edited["program"]["actions"]:
            action["primitives"] = [each for each in action["primitives"] if each["op"] != "register_write"]
        rig.client.wait_until_live("app", rig.client.apply("app", json.dumps(edited).encode()).version)
        assert [(each.owner, each.cells) for each in rig.client.registers("app")] == [(None, {3: 7})]
        eventually(lambda: stored_state(rig).saved_cells)
        assert not rig.deploy("app", 100).register_losses
        assert cells_of(rig, "app") == {3: 7}


def cells_of(rig, name: str) -> dict[int, int] | None:
    """None while the register has no owner."""
    with contextlib.suppress(UnavailableError):
        return rig.client.registers(name)[0].cells
    return None
