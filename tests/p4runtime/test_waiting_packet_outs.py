"""A packet-out that was accepted is shown as waiting until it has entered, or is counted as dropped."""

import asyncio
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from finsy.proto import p4r

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.control.p4runtime.outbox import StreamOutbox
from tasuki.control.p4runtime.packet_outs import PacketOuts
from tasuki.rollout.counts.packet_outs import senders
from tests.p4runtime.test_leader_changes import deployed
from tests.support.cluster import FABRIC, Rig, running_rig
from tests.support.p4runtime import Controller, connected, frame
from tests.support.store import stored_state
from tests.support.waiting import eventually


@pytest.fixture
def switch(tmp_path):
    with ExitStack() as stack:
        cluster = stack.enter_context(running_cluster(FABRIC, tmp_path, orchestrators=1, restart=False))
        yield deployed(Rig(cluster, stack.enter_context(Client.from_state(tmp_path))), stack)


def shown(switch):
    return switch.rig.client.deployment(switch.name)


def held_in_the_store(switch) -> int:
    return sum(sum(each.held_packet_outs.values()) for each in stored_state(switch.rig).totals.values())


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


def packet_out(address: int) -> dict:
    return {"payload": frame(address), "metadata": [{"metadata_id": 1, "value": b"\2"}]}


def test_a_former_primarys_packet_outs_enter_before_the_next_ones(switch):
    try:
        send_after_a_signal(switch, signal.SIGSTOP, 300)  # They take two offers.
        eventually(lambda: shown(switch).waiting == 300)
        (successor := switch.controller()).bid(1000)
        successor.send(packet=packet_out(301))
        eventually(lambda: shown(switch).waiting == 301)
        switch.host.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    finally:
        signal_racks(switch, signal.SIGCONT)
    assert [int.from_bytes(switch.delivered()[:6]) for _ in range(301)] == list(range(1, 302))


def test_packet_outs_that_wait_in_a_leader_that_dies_are_counted_by_the_next(switch):
    try:
        send_after_a_signal(switch, signal.SIGSTOP, 5)
        eventually(lambda: held_in_the_store(switch) == 5)
        switch.rig.cluster.stop("orchestrator-0")
        switch.rig.cluster.start("orchestrator-0")
    finally:
        signal_racks(switch, signal.SIGCONT)
    eventually(lambda: (shown(switch).drops, shown(switch).waiting) == ({"switch_failure": 5}, 0))


def is_a_stored_sender(switch, *, is_relayed: bool) -> bool:
    return bool(senders(stored_state(switch.rig), are_relayed=is_relayed))


@pytest.mark.parametrize("has_left", [False, True])
def test_a_gap_is_reported_if_a_leader_dies_with_a_stream_that_has_sent_packet_outs(switch, has_left):
    controller = switch.primary()
    controller.send(packet=packet_out(0))
    assert switch.delivered() == frame(0)
    eventually(lambda: is_a_stored_sender(switch, is_relayed=False) and not held_in_the_store(switch))
    if has_left:
        controller.close()
        eventually(lambda: not is_a_stored_sender(switch, is_relayed=False))
    switch.rig.cluster.signal(signal.SIGKILL, "orchestrator-0")
    switch.rig.cluster.stop("orchestrator-0")
    switch.rig.cluster.start("orchestrator-0")
    eventually(lambda: shown(switch).delivered and not is_a_stored_sender(switch, is_relayed=False))
    eventually(lambda: (shown(switch).count_gaps, shown(switch).drops) == (not has_left, {}))


@pytest.mark.parametrize("with_the_leader", [False, True])
def test_a_gap_is_reported_if_a_relay_dies_that_has_passed_packet_outs_on(switch, tmp_path, with_the_leader):
    relays = []
    with connected(tmp_path, switch.name, on_started=relays.append) as address, Controller(address) as sender:
        sender.bid(1)
        sender.send(packet=packet_out(0))
        eventually(lambda: is_a_stored_sender(switch, is_relayed=True))
        if with_the_leader:
            switch.rig.cluster.signal(signal.SIGKILL, "orchestrator-0")
        relays[0].kill()
    if with_the_leader:
        switch.rig.cluster.stop("orchestrator-0")
        switch.rig.cluster.start("orchestrator-0")
    eventually(lambda: shown(switch).count_gaps == 1)


class Unanswered(PacketOuts):
    """Its rack never answers an offer, and is never found to be down."""

    async def _checked(self, packet):
        return packet

    async def _send_once(self, numbers):
        await asyncio.Future()


async def test_packet_outs_are_counted_in_the_store_while_their_first_offer_has_no_answer():
    stored = asyncio.Queue()
    leader = SimpleNamespace(change=stored.put, fleet=SimpleNamespace(waiting_packet_outs={}))
    controllers, found = SimpleNamespace(next_packet_outs={}), SimpleNamespace(id="app")
    switch = SimpleNamespace(leader=leader, controllers=controllers, found=found)
    stream = Unanswered(switch, StreamOutbox(lambda: None), lambda _: None)
    stream.begin(SimpleNamespace(metadata={}))
    for sent in (1, 2, 3):
        await stream.take(p4r.PacketOut(), "")
        assert (await asyncio.wait_for(stored.get(), 30)).keywords["held"] == sent


def test_packet_outs_in_a_stop_are_counted(switch):
    controller = switch.primary()
    switch.rig.client.stop_cluster()
    for address in range(3):
        controller.send(packet=packet_out(address))
    eventually(lambda: shown(switch).drops == {"no_path": 3})


def test_no_packet_out_is_lost_or_enters_twice_in_an_upgrade(tmp_path):
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        switch, sent = deployed(rig, stack), 0
        controller = stack.enter_context(Controller(stack.enter_context(connected(tmp_path, switch.name))))
        controller.bid(1)
        with subprocess.Popen([sys.executable, "-m", "tasuki", "upgrade", "--state", tmp_path]) as upgrade:
            while upgrade.poll() is None:  # Some are under way at all times.
                for address in range(sent, sent + 20):
                    controller.send(packet=packet_out(address))
                arrived = [int.from_bytes(switch.delivered()[:6]) for _ in range(20)]
                assert sorted(arrived) == list(range(sent, sent + 20))
                sent += 20
        assert upgrade.returncode == 0
        eventually(
            lambda: (shown(switch).entered, shown(switch).delivered, shown(switch).drops) == (sent, sent, {})
        )
        assert not shown(switch).count_gaps
