"""A packet-out that was accepted is shown as waiting until it has entered, or is counted as dropped."""

import signal
from contextlib import ExitStack

import pytest

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tests.p4runtime.test_leader_changes import deployed
from tests.support.cluster import FABRIC, Rig
from tests.support.p4runtime import frame
from tests.support.waiting import eventually


@pytest.fixture
def switch(tmp_path):
    with ExitStack() as stack:
        cluster = stack.enter_context(running_cluster(FABRIC, tmp_path, orchestrators=1, restart=False))
        yield deployed(Rig(cluster, stack.enter_context(Client.from_state(tmp_path))), stack)


def shown(switch):
    return switch.rig.client.deployment(switch.name)


def signal_racks(switch, number: int) -> None:
    processes = switch.rig.cluster.processes()
    switch.rig.cluster.signal(number, *(name for name, each in processes.items() if each.role == "endpoint"))


def send_after_a_signal(switch, number: int, packets: int):
    controller = switch.primary()
    for address in range(packets + 1):
        controller.send(packet={"payload": frame(address), "metadata": [{"metadata_id": 1, "value": b"\2"}]})
        if not address:
            assert switch.delivered() == frame(0)
            eventually(
                lambda: (shown(switch).entered, shown(switch).delivered, shown(switch).waiting) == (1, 1, 0)
            )
            signal_racks(switch, number)
            eventually(lambda: all(each.state == "down" for each in switch.rig.client.endpoints()))
    return controller


def test_packet_outs_are_shown_as_waiting_and_outlast_their_cancelled_stream(switch):
    try:
        controller = send_after_a_signal(switch, signal.SIGSTOP, 5)
        eventually(lambda: shown(switch).waiting == 5)
        controller.close()
        switch.controller().bid(1000)
    finally:
        signal_racks(switch, signal.SIGCONT)
    assert [switch.delivered() for _ in range(5)] == [frame(address) for address in range(1, 6)]
    eventually(lambda: (shown(switch).entered, shown(switch).waiting) == (6, 0))


def test_packet_outs_that_a_dead_rack_cannot_have_got_are_known_drops(switch):
    send_after_a_signal(switch, signal.SIGKILL, 600)
    eventually(lambda: (sum(shown(switch).drops.values()), shown(switch).waiting) == (600, 0))
    assert (
        shown(switch).drops["no_path"] == 600 - shown(switch).unknown_fate >= 600 - 256
    )  # One offer may have entered.
