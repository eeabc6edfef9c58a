"""An endpoint loses no packet-in to a stream that has ended, and lets no packet-out in twice."""

import asyncio
from contextlib import closing

from tasuki.emulator.node.cpu_ports import CpuPorts
from tasuki.forwarding.cpu_port import PacketsIn
from tasuki.forwarding.packets import record


async def test_a_fetch_that_was_waiting_leaves_a_packet_for_the_next():
    with closing(CpuPorts(lambda *_: None)) as ports:
        abandoned = asyncio.create_task(ports.fetch("app", 60))
        await asyncio.sleep(0)
        ports.put(PacketsIn("app", record(0, b"frame"), 1))
        assert await abandoned == []
        assert await ports.fetch("app", 0) == [b"frame"]


def test_packet_outs_that_are_sent_again_are_passed_over():
    ports, entered = CpuPorts(lambda *_: None), []
    ports.enter_once("app", "one", {0: b"a", 1: b"b"}, entered.extend)
    ports.enter_once("app", "one", {1: b"b", 3: b"c"}, entered.extend)
    ports.enter_once("app", "other", {0: b"d"}, entered.extend)
    assert entered == [b"a", b"b", b"c", b"d"]
