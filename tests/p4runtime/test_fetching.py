"""What a leader fetches for its controllers, and when. The switch is a mock, so nothing waits for a clock."""

import asyncio
import math
import time
from unittest.mock import AsyncMock, Mock

import pytest
from finsy.proto import p4r

from tasuki.control.p4runtime import notifying, streams
from tasuki.control.p4runtime.loans import Loan
from tasuki.control.p4runtime.switch import Controllers
from tasuki.forwarding.cpu_port import LONGEST_ABSENCE_S, Origin
from tasuki.wire.p4runtime import calls

PACKET = p4r.StreamMessageResponse(packet={"payload": b"packet"})
DIGEST = p4r.StreamMessageResponse(digest={"digest_id": 1})


async def forever(*_) -> None:
    await asyncio.Event().wait()


async def take_turns() -> None:
    for _ in range(10):
        await asyncio.sleep(0)


@pytest.fixture
def reader() -> streams.Controller:
    """A primary that has come from the last leader."""
    controllers = Controllers(inherited_until_s=math.inf, has_inherited=True)
    controller = streams.Controller(Mock(controllers=controllers, leader=Mock(fleet=AsyncMock())))
    controllers.arbiter.bid(controller, p4r.MasterArbitrationUpdate(election_id={"low": 1}))
    return controller


async def test_only_the_hosts_that_a_new_leader_finds_are_asked_for_the_digests_of_an_absence(
    reader, monkeypatch
):
    monkeypatch.setattr(notifying, "_pipeline", AsyncMock(return_value=Mock(digests={})))
    fetch, began_s = reader.switch.leader.fleet.fetch_digests, time.monotonic()
    fetch.side_effect = forever
    found, joined = notifying._Host("s1", "edited"), notifying._Host("s1", "restored")
    async with asyncio.TaskGroup() as tasks:
        pump = notifying._DigestPump(reader.switch, Mock(), tasks)
        for hosts in ({found}, {found, joined}, set()):
            await pump._wanted_digests()
            pump._fetch_from(hosts)
            await take_turns()
    read_for_s = {call.args[:2]: call.args[-1] / 1e6 for call in fetch.call_args_list}
    assert read_for_s[found] == LONGEST_ABSENCE_S
    assert read_for_s[joined] <= time.monotonic() - began_s


async def test_a_backlog_of_packet_ins_leaves_digests_a_bounded_room(reader, monkeypatch):
    monkeypatch.setattr(calls, "send", send := AsyncMock())
    speaking, room = asyncio.create_task(reader.speak(Mock())), streams.MOST_QUEUED
    for _ in range(2):
        send.reset_mock()
        reader.offer([PACKET] * room, Loan("loan", asyncio.Event(), {reader: room}))
        for _ in range(room + 1):
            reader.offer([DIGEST])
        await reader.flush()
        assert [call.args[1] for call in send.call_args_list] == [PACKET] * room + [DIGEST] * room
    speaking.cancel()


@pytest.mark.xfail(reason="A loan of packet-ins cannot be given back.", raises=AssertionError)
async def test_the_packet_ins_that_a_term_holds_as_it_ends_are_not_written_off(reader, monkeypatch):
    monkeypatch.setattr(streams, "_pipeline_of", forever)
    fleet = reader.switch.leader.fleet
    fleet.fetch_packets_in.return_value = [(Origin(), b"frame")]
    fetching = asyncio.create_task(streams._fetch_once(reader.switch, "rack"))
    await take_turns()
    fetching.cancel()
    await take_turns()
    assert not any(any(call.args[1].values()) for call in fleet.settle_packets_in.call_args_list)
