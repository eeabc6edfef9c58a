"""Primaries and backups keep their places through changes of leader."""

import asyncio
import signal
from contextlib import ExitStack

import finsy
import pytest
from finsy.proto import p4r, stratum
from grpclib.const import Status

from tasuki.wire.p4runtime import calls
from tests.p4runtime.test_leader_changes import deployed
from tests.support.cluster import running_rig
from tests.support.p4runtime import connected
from tests.support.waiting import eventually


@pytest.fixture
def switch(tmp_path):
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        yield deployed(rig, stack)


def change_leader(switch) -> None:
    status = switch.rig.client.cluster()
    switch.rig.cluster.signal(signal.SIGKILL, status.leader)
    eventually(lambda: switch.rig.client.cluster().epoch > status.epoch)


async def rows_of(controller: finsy.Switch) -> list[finsy.P4TableEntry]:
    return [row async for row in controller.read(finsy.P4TableEntry("hosts"))]


async def test_two_finsy_controllers_notice_nothing_though_the_backup_is_back_first(switch, tmp_path):
    relays, events = [], []
    one, other = (
        switch.stack.enter_context(connected(tmp_path, switch.name, on_started=relays.append))
        for _ in range(2)
    )
    async with finsy.Switch("first", one) as first, finsy.Switch("second", other) as second:
        for each in (first, second):
            for event in (finsy.SwitchEvent.CHANNEL_DOWN, finsy.SwitchEvent.BECOME_PRIMARY):
                each.ee.add_listener(event, events.append)
        for _ in range(2):
            relays[0].send_signal(signal.SIGSTOP)
            try:
                await asyncio.to_thread(change_leader, switch)
                for _ in ("its stream is back", "it has answered what it was told"):
                    await rows_of(second)
            finally:
                relays[0].send_signal(signal.SIGCONT)
            await rows_of(first)
            assert (first.is_primary, second.is_primary, events) == (True, False, [])


def test_a_role_whose_primary_has_left_has_none_after_a_change_of_leader(switch):
    primary, backup = switch.primary(), switch.controller()
    backup.bid(9)
    primary.close()
    assert backup.receive().arbitration.status.code == Status.NOT_FOUND.value
    watcher = switch.controller()  # It is answered only once all roles are stored.
    watcher.send(arbitration={"device_id": 1, "election_id": {"low": 1}, "role": {"name": "watcher"}})
    watcher.receive()
    change_leader(switch)
    standing = switch.controller().bid(1)
    assert (standing.status.code, standing.election_id.low) == (Status.NOT_FOUND.value, 10)


def test_a_roles_config_outlasts_its_primary_and_the_leader(switch):
    def bid(election_id: int, role: p4r.Role):
        controller = switch.controller()
        if role.name == "learning":  # As a relay says, for a controller that has known the primary.
            controller.options["metadata"] += ((calls.HIGHEST_ELECTION_ID, "9"),)
        controller.send(arbitration={"device_id": 1, "election_id": {"low": election_id}, "role": role})
        return controller, controller.receive().arbitration.role

    configured, bare = p4r.Role(name="learning"), p4r.Role(name="learning")
    configured.config.Pack(stratum.P4RoleConfig(receives_packet_ins=True))
    (primary, _), (backup, _) = bid(9, configured), bid(2, bare)
    primary.close()
    assert backup.receive().arbitration.role == configured
    bid(1, p4r.Role(name="watcher"))  # It is answered only once all roles are stored.
    change_leader(switch)
    switch.controller().get_pipeline()  # It ends before any stream is back, as a relay's probe does.
    assert bid(3, bare)[1] == configured
    assert bid(10, bare)[1] == bare
