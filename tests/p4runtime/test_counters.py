"""A counter is read whole or not at all, a write to one holds, and no crash takes a count that was shown."""

import signal
from contextlib import ExitStack, contextmanager

import grpc
import pytest
from finsy.proto import p4r

from tasuki.rollout.counts import counters
from tests.p4runtime.test_leader_changes import deployed
from tests.p4runtime.test_one_switch import TO_HOST
from tests.support.cluster import RACKS, running_rig
from tests.support.p4runtime import IDS, INSERT, MODIFY, frame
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


def test_what_a_running_copy_has_counted_outlasts_its_crash_and_the_crash_is_reported(switch):
    count(switch, 5)
    eventually(lambda: stored_counts(switch) == 5)
    switch.rig.cluster.signal(signal.SIGKILL, *hosts(switch))
    eventually(lambda: switch.rig.client.counters(switch.name).losses)
    assert seen(switch) == 5


@pytest.mark.parametrize("shown_by", ["HTTP", "a Read", "a Write that changes nothing"])
def test_a_count_that_was_shown_outlasts_its_switchs_crash(switch, shown_by):
    controller = count(switch, 0)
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


class LostCountError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=LostCountError, reason="Only the crashed process had those counts.")
@pytest.mark.parametrize("crashing", ["switches", "racks"])
def test_counts_that_nobody_has_read_outlast_their_process(tmp_path_factory, crashing):
    for _ in range(4):  # A periodic checkpoint or report may come just before a kill.
        with running_rig(tmp_path_factory.mktemp("cluster")) as rig, ExitStack() as stack:
            if (counted := counted_after_a_crash(deployed(rig, stack), crashing)) != 1:
                raise LostCountError(counted)


def counted_after_a_crash(switch, crashing: str) -> int:
    client, victims = switch.rig.client, hosts(switch) if crashing == "switches" else RACKS
    count(switch, 1)
    switch.rig.cluster.signal(signal.SIGKILL, *victims)
    if crashing == "switches":
        eventually(lambda: seen(switch) or client.counters(switch.name).losses)
        return seen(switch)
    eventually(lambda: (status := client.deployment(switch.name)).delivered or status.count_gaps)
    return client.deployment(switch.name).delivered


def test_a_terminated_switch_that_stays_down_holds_no_counter_back(tmp_path):
    with running_rig(tmp_path, restart=False) as rig, ExitStack() as stack:
        switch = deployed(rig, stack)
        controller = count(switch, 5)
        assert seen(switch) == 5
        rig.cluster.signal(signal.SIGTERM, rig.client.registers(switch.name)[0].owner, *hosts(switch))
        eventually(lambda: rig.client.counters(switch.name).losses)
        assert controller.read(CELL)[0].data.packet_count == 5
