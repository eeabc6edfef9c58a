"""A counter is read whole or not at all, a write to one holds, and no crash takes a count that was shown."""

import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager

import grpc
import pytest
from finsy.proto import p4r

from tasuki.rollout.counts import counters
from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_one_switch import TO_HOST
from tests.support.cluster import RACKS, running_rig
from tests.support.p4runtime import DELETE, IDS, INSERT, MODIFY, frame
from tests.support.store import stored_state
from tests.support.waiting import eventually

CELL = p4r.CounterEntry(counter_id=IDS["seen"], index={"index": 3}, data={})


def count(switch, packets: int):
    controller = switch.primary()
    controller.write((INSERT, TO_HOST))
    for _ in range(packets):
        switch.mark_of(frame(1, cell=3))
    return controller


def hosts(switch) -> set[str]:
    return set(switch.rig.client.deployment(switch.name).hosts)


def seen(switch) -> int:
    arrays = switch.rig.client.counters(switch.name).arrays
    return sum(cell.packets for name, cells in arrays.items() if name.endswith("seen") for cell in cells)


@contextmanager
def paused(switch, names):
    def down():
        return {each.name for each in switch.rig.client.cluster().failures}

    switch.rig.cluster.signal(signal.SIGSTOP, *names)
    try:
        eventually(lambda: names <= down())
        yield
    finally:
        switch.rig.cluster.signal(signal.SIGCONT, *names)
    eventually(lambda: not down())


def test_a_counter_is_neither_read_nor_set_without_a_silent_copy(switch):
    controller = count(switch, 5)
    with paused(switch, hosts(switch)):
        with pytest.raises(grpc.RpcError) as raised:
            controller.read(CELL)
        assert raised.value.code() is grpc.StatusCode.UNAVAILABLE
        assert controller.write((MODIFY, CELL)) == ["UNAVAILABLE"]
    assert controller.read(CELL)[0].data.packet_count == 5


def stored_counts(switch) -> int:
    state = stored_state(switch.rig)
    known = counters.last_known(state, state.named(switch.name).id)
    return sum(packets for _, arrays in known for packets, _ in arrays.get("ingress.seen", {}).values())


@pytest.fixture
def stays_down(tmp_path):
    """A switch in a cluster that restarts no process, so that a crash takes what a machine's would."""
    with running_rig(tmp_path, restart=False) as rig, ExitStack() as stack:
        yield deployed(rig, stack)


def test_what_a_running_copy_has_counted_outlasts_its_crash_and_the_crash_is_reported(stays_down):
    count(switch := stays_down, 5)
    eventually(lambda: stored_counts(switch) == 5)
    switch.rig.cluster.signal(signal.SIGKILL, *hosts(switch))
    eventually(lambda: switch.rig.client.counters(switch.name).losses)
    assert seen(switch) == 5


@pytest.mark.parametrize("shown_by", ["HTTP", "a Read", "a Write that changes nothing"])
def test_a_count_that_was_shown_outlasts_its_switchs_crash(stays_down, shown_by):
    controller = count(switch := stays_down, 0)
    for shown in (1, 2, 3):  # A periodic checkpoint could store one of these in time, but not all.
        switch.mark_of(frame(1, cell=3))
        if shown_by == "HTTP":
            assert seen(switch) == shown
        elif shown_by == "a Read":
            assert controller.read(CELL)[0].data.packet_count == shown
        else:
            data = {"packet_count": shown, "byte_count": shown * len(frame(1, cell=3))}
            same = p4r.CounterEntry(counter_id=CELL.counter_id, index=CELL.index, data=data)
            assert controller.write((MODIFY, same)) == ["OK"]
        assert stored_counts(switch) == shown
    switch.rig.cluster.signal(signal.SIGKILL, *hosts(switch))
    while not switch.rig.client.counters(switch.name).losses:
        assert seen(switch) == 3
    assert seen(switch) == 3


def restart_after(switch, number: signal.Signals, names) -> None:
    cluster, client = switch.rig.cluster, switch.rig.client
    before = sum(each.kind == "restarted" for each in client.events())
    cluster.signal(number, *names)
    eventually(lambda: sum(each.kind == "restarted" for each in client.events()) == before + len(names))


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_counters_that_nobody_has_read_outlast_their_process(switch, number):
    controller = count(switch, 3)
    restart_after(switch, number, hosts(switch))
    (row,) = controller.read(p4r.DirectCounterEntry(table_entry=TO_HOST))
    assert (seen(switch), row.data.packet_count, switch.rig.client.counters(switch.name).losses) == (3, 3, 0)


def test_packet_counts_that_were_never_reported_outlast_their_racks(switch):
    count(switch, 3)
    restart_after(switch, signal.SIGKILL, RACKS)
    eventually(lambda: (now := switch.rig.client.deployment(switch.name)).count_gaps and not now.unknown_fate)
    shown = switch.rig.client.deployment(switch.name)
    assert (shown.entered, shown.delivered, shown.drops) == (3, 3, {})


@pytest.mark.parametrize("is_cleared", [False, True])
def test_a_switch_that_returns_late_brings_its_counts_unless_a_counter_was_set(stays_down, is_cleared):
    controller = count(switch := stays_down, 3)
    for name in (dead := hosts(switch)):
        switch.rig.cluster.stop(name)
    eventually(lambda: switch.rig.client.counters(switch.name).losses)
    if is_cleared:
        assert controller.write((MODIFY, CELL)) == ["OK"]
    for name in dead:
        switch.rig.cluster.start(name)
    eventually(lambda: sum(each.kind == "restarted" for each in switch.rig.client.events()) == len(dead))
    assert seen(switch) == (0 if is_cleared else 3)


def test_a_terminated_switch_that_stays_down_holds_no_counter_back(stays_down):
    controller = count(switch := stays_down, 5)
    assert seen(switch) == 5
    switch.rig.cluster.signal(signal.SIGTERM, *hosts(switch))
    eventually(lambda: switch.rig.client.counters(switch.name).losses)
    assert controller.read(CELL)[0].data.packet_count == 5


@pytest.mark.parametrize("is_cleared", [False, True])
def test_a_restore_keeps_later_counts_or_else_reports_them(stays_down, tmp_path, is_cleared):
    def store(*arguments) -> None:
        subprocess.run([sys.executable, "-m", "tasuki", "store", *arguments, "--state", tmp_path], check=True)

    store("backup", file := tmp_path / "backup")
    controller = count(switch := stays_down, 3)
    if is_cleared:
        config = controller.stub.GetForwardingPipelineConfig(
            p4r.GetForwardingPipelineConfigRequest(device_id=1), **controller.options
        ).config
        request = {"device_id": 1, "election_id": controller.election_id, "config": config}
        controller.stub.SetForwardingPipelineConfig(
            p4r.SetForwardingPipelineConfigRequest(action="VERIFY_AND_COMMIT", **request),
            **controller.options,
        )
    store("restore", file, "--yes")
    eventually(lambda: switch.rig.client.deployment(switch.name).serving)
    losses = switch.rig.client.counters(switch.name).losses
    assert losses if is_cleared else (seen(switch), losses) == (3, 0)


def test_a_row_that_a_restore_brings_back_has_all_that_it_had_counted(stays_down, tmp_path):
    def store(*arguments) -> None:
        subprocess.run([sys.executable, "-m", "tasuki", "store", *arguments, "--state", tmp_path], check=True)

    controller = count(switch := stays_down, 2)
    store("backup", file := tmp_path / "backup")
    switch.mark_of(frame(1))
    assert controller.write((DELETE, TO_HOST)) == ["OK"]
    store("restore", file, "--yes")
    eventually(lambda: switch.rig.client.deployment(switch.name).serving)
    arrays = switch.rig.client.counters(switch.name).arrays
    hits = [cell.packets for name, cells in arrays.items() if name.endswith("host_hits") for cell in cells]
    assert hits == [3]
