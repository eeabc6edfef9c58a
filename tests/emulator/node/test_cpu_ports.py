"""An endpoint loses no packet-in to a stream that has ended, and lets no packet-out in twice."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

from tasuki.emulator.node import cpu_ports
from tasuki.emulator.node.cpu_ports import CpuPorts
from tasuki.forwarding.cpu_port import LONGEST_ABSENCE_S, LONGEST_LOAN_S, UNREAD, Origin, PacketsIn
from tasuki.forwarding.packets import record


async def test_a_fetch_that_was_waiting_leaves_a_packet_for_the_next():
    with closing(CpuPorts(lambda *_: None)) as ports:
        abandoned = asyncio.create_task(ports.fetch("app", 60, "one"))
        await asyncio.sleep(0)
        ports.put(PacketsIn("app", record(0, b"frame"), 1))
        assert await abandoned == []
        assert await ports.fetch("app", 0, "two") == [(Origin(), b"frame")]


async def lent(ports: CpuPorts, loan: str, packets: int) -> None:
    ports.put(PacketsIn("app", record(0, b"frame") * packets, packets))
    assert len(await ports.fetch("app", 0, loan)) == packets


async def test_what_controllers_have_missed_of_a_loan_is_counted_once():
    counted = []
    with closing(CpuPorts(lambda *drop: counted.append(drop))) as ports:
        await lent(ports, "some", 5)
        await lent(ports, "none", 5)
        for _ in range(2):
            ports.settle({"some": 2, "none": 0})
        assert counted == [("app", UNREAD, 2)]


async def test_what_a_dead_leader_had_fetched_is_counted_and_a_renewed_loan_is_not():
    counted = []
    with closing(CpuPorts(lambda *drop: counted.append(drop))) as ports:
        await lent(ports, "forgotten", 3)
        await lent(ports, "renewed", 5)
        ports.note_unread("app")
        for _ in range(round(8 * LONGEST_LOAN_S)):
            ports.close()  # Its timer's turns are taken by hand.
            ports._expire()
            ports.settle({"renewed": None})
        assert counted == [("app", UNREAD, 3)]


async def test_so_it_is_if_no_leader_comes_to_say_that_nobody_reads(monkeypatch):
    counted, now_s = [], 0.0
    monkeypatch.setattr(cpu_ports, "time", SimpleNamespace(monotonic=lambda: now_s))
    with closing(CpuPorts(lambda *drop: counted.append(drop))) as ports:
        await lent(ports, "forgotten", 3)
        while now_s < LONGEST_ABSENCE_S:
            now_s += cpu_ports._EXPIRE_EVERY_S
            ports.close()
            ports._expire()
        assert (counted, ports.lend_again("app", ())) == ([("app", UNREAD, 3)], None)


async def test_it_is_lent_again_instead_for_as_long_as_a_controller_may_return():
    counted = []
    with closing(CpuPorts(lambda *drop: counted.append(drop))) as ports:
        await lent(ports, "older", 1)
        await lent(ports, "newer", 2)
        for _ in range(round(8 * LONGEST_LOAN_S)):
            ports.close()
            ports._expire()
        assert ports.lend_again("other", ()) is None
        assert ports.lend_again("app", ()) == ("older", [(Origin(), b"frame")])
        ports.settle({"older": 0})
        assert ports.lend_again("app", ())[0] == "newer"
        assert (ports.lend_again("app", {"newer"}), counted) == (None, [])


async def test_but_not_one_that_a_controller_has_left_unread_for_long():
    counted = []
    with closing(CpuPorts(lambda *drop: counted.append(drop))) as ports:
        await lent(ports, "held up", 2)
        for _ in range(40):
            ports.close()
            ports._expire()
            ports.settle({"held up": None})
        assert (ports.lend_again("app", ()), counted) == (None, [("app", UNREAD, 2)])


def test_packet_outs_that_are_sent_again_are_passed_over():
    ports, entered = CpuPorts(lambda *_: None), []
    ports.enter_once("app", "one", {0: b"a", 1: b"b"}, entered.extend)
    ports.enter_once("app", "one", {1: b"b", 3: b"c"}, entered.extend)
    ports.enter_once("app", "other", {0: b"d"}, entered.extend)
    assert entered == [b"a", b"b", b"c", b"d"]
