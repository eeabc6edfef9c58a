"""An endpoint loses no packet-in to a stream that has ended, and lets no packet-out in twice."""

import asyncio

import pytest
from msgspec import structs

from tasuki.emulator.node.cpu_ports import CpuPorts
from tasuki.forwarding.controller_queue import QueueReading
from tasuki.forwarding.cpu_port import (
    MOST_IN_A_BURST,
    MOST_PPS,
    OVER_RATE,
    Entrance,
    Origin,
    PacketsIn,
    RateLimit,
)
from tasuki.forwarding.machine.traffic.buffering import STALE_AFTER_S
from tasuki.forwarding.packets import record
from tasuki.wire.p4runtime.externs import NumberedPacketsOrder, QueueOrder


def fetch(stream: str, wait_s: float) -> QueueOrder:
    return QueueOrder("app", (1, 0), frozenset({""}), QueueReading("", stream), wait_s)


async def test_a_fetch_that_was_waiting_leaves_a_packet_for_the_next():
    ports = CpuPorts(lambda *_: None, lambda: None)
    abandoned = asyncio.create_task(ports.carry_out(fetch("one", 60)))
    await asyncio.sleep(0)
    ports.put_packets(PacketsIn("app", record(0, b"frame"), 1))
    assert not (await abandoned).messages
    assert [message.data for _, message in (await ports.carry_out(fetch("two", 0))).messages] == [b"frame"]


def test_packet_ins_beyond_a_burst_are_counted():
    counted, packets = [], MOST_IN_A_BURST + 7
    ports = CpuPorts(lambda *loss: counted.append(loss), lambda: None)
    ports.put_packets(PacketsIn("app", record(0, b"frame") * packets, packets))
    assert (counted, ports.queued()) == ([("app", OVER_RATE, 7)], {"app": MOST_IN_A_BURST})


@pytest.mark.parametrize("held_s", [1, 3, STALE_AFTER_S])
def test_packet_ins_at_the_rate_are_all_admitted_however_the_fabric_has_held_them_up(held_s):
    rate, tenth = RateLimit(), MOST_PPS // 10
    sent_s = [number / 10 for number in range(600)]
    for came_s in (max(each, 30 + held_s) if each >= 30 else each for each in sent_s):
        assert rate.admit(tenth, came_s) == tenth


def test_packet_ins_after_a_burst_are_admitted_at_the_rate():
    rate = RateLimit()
    assert (rate.admit(MOST_IN_A_BURST, 0), rate.admit(30, 20.5 / MOST_PPS)) == (MOST_IN_A_BURST, 20)


def offer(
    ports: CpuPorts, entered: list, sender: str, frames: dict, fresh_from: int = 0
) -> NumberedPacketsOrder:
    """Offer frames as a leader does, which first has to learn the entrance."""
    order = NumberedPacketsOrder("app", sender, frames, Entrance(), fresh_from)
    order = structs.replace(order, made_for=ports.enter_once(order, Origin(), entered.extend).entrance)
    ports.enter_once(order, Origin(), entered.extend)
    return order


@pytest.mark.parametrize("event", ["a restart", "the port was elsewhere"])
def test_a_new_record_lets_in_only_the_packet_outs_that_were_never_offered(event):
    ports, entered = CpuPorts(lambda *_: None, lambda: None), []
    delayed = offer(ports, entered, "one", {0: b"a"})
    if event == "a restart":
        ports = CpuPorts(lambda *_: None, lambda: None)
    else:
        ports.forget_senders("app")
    ports.enter_once(delayed, Origin(), entered.extend)
    offer(ports, entered, "one", {0: b"a", 1: b"b", 2: b"c"}, fresh_from=2)
    assert entered == [b"a", b"c"]


def test_packet_outs_that_are_sent_again_are_ignored():
    ports, entered = CpuPorts(lambda *_: None, lambda: None), []
    offer(ports, entered, "one", {0: b"a", 1: b"b"})
    offer(ports, entered, "one", {1: b"b", 3: b"c"}, fresh_from=4)
    offer(ports, entered, "other", {0: b"d"})
    assert entered == [b"a", b"b", b"c", b"d"]


@pytest.mark.parametrize("version", [0, 1], ids=["the same version", "another version"])
def test_a_planned_restart_keeps_the_record_of_packet_outs_for_its_version(version):
    first, second, entered = (
        CpuPorts(lambda *_: None, lambda: None),
        CpuPorts(lambda *_: None, lambda: None),
        [],
    )
    offer(first, entered, "one", {0: b"a"})
    second.inherit_senders(first.bequeath_senders())
    second.forget_senders("app")  # It has no routes at its first commit.
    order, origin = NumberedPacketsOrder("app", "one", {0: b"a", 1: b"b"}, Entrance(), 2), Origin(7, version)
    order = structs.replace(order, made_for=second.enter_once(order, origin, entered.extend).entrance)
    second.enter_once(order, origin, entered.extend)
    assert entered == ([b"a"] if version else [b"a", b"b"])
