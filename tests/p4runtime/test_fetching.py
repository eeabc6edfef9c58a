"""What a leader fetches for its controllers, and when. The switch is a mock, so nothing waits for a clock."""

import asyncio
import math
import time
from contextlib import closing
from unittest.mock import AsyncMock, Mock

import pytest
from finsy.proto import p4r
from grpclib.const import Status

from tasuki.control.domain import fleet
from tasuki.control.p4runtime import batches, loans, notifying, streams
from tasuki.control.p4runtime.loans import Loan
from tasuki.control.p4runtime.switch import Controllers
from tasuki.control.pacing import Pace
from tasuki.emulator.device import reads
from tasuki.emulator.node.cpu_ports import CpuPorts
from tasuki.forwarding.cpu_port import LONGEST_ABSENCE_S, Origin, PacketsIn
from tasuki.forwarding.packets import record
from tasuki.p4runtime.arbitration import Arbiter
from tasuki.p4runtime.packets import ControllerHeader
from tasuki.wire.p4runtime import calls, relay
from tests.support.waiting import PATIENCE_S, until

PACKET = p4r.StreamMessageResponse(packet={"payload": b"packet"})
DIGEST = p4r.StreamMessageResponse(digest={"digest_id": 1})


async def forever(*_) -> None:
    await asyncio.Event().wait()


async def take_turns() -> None:
    for _ in range(10):
        await asyncio.sleep(0)


def stop(pump: notifying._DigestPump) -> None:
    for fetch in pump._fetches.values():
        fetch.cancel()


@pytest.fixture
def reader() -> streams.Controller:
    """A primary that has come from the last leader."""
    controllers = Controllers(inherited_until_s=math.inf, has_inherited=True)
    controller = streams.Controller(
        Mock(controllers=controllers, leader=Mock(fleet=AsyncMock(), term=Mock(epoch=1)))
    )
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
        for hosts in ({found}, {found, joined}):
            await pump._wanted_digests()
            pump._fetch_from(hosts)
            await take_turns()
        stop(pump)
    read_for_s = {call.args[:2]: call.args[-1] / 1e6 for call in fetch.call_args_list}
    assert read_for_s[found] == LONGEST_ABSENCE_S
    assert read_for_s[joined] <= time.monotonic() - began_s


@pytest.mark.parametrize("successors", [set(), {notifying._Host("s1", "new")}])
async def test_a_host_that_has_left_is_asked_until_no_later_leader_would_be_given_its_digests(
    reader, monkeypatch, successors
):
    """An undo may bring it back while no leader has a primary, and they would then follow newer ones."""
    monkeypatch.setattr(notifying, "_pipeline", AsyncMock(return_value=Mock(digests={})))
    monkeypatch.setattr(
        notifying, "time", clock := Mock(**{"monotonic.return_value": 0, "time_ns.return_value": 0})
    )
    reader.switch.leader.fleet.fetch_digests.side_effect = forever
    old = notifying._Host("s1", "old")
    async with asyncio.TaskGroup() as tasks:
        pump = notifying._DigestPump(reader.switch, Mock(), tasks)
        await pump._wanted_digests()
        pump._fetch_from({old})
        clock.monotonic.return_value = reads._OLDEST_DIGEST_US / 1e6 + fleet._FETCH_WAIT_S
        pump._fetch_from(successors)
        is_asked = old in pump._fetches
        clock.monotonic.return_value = LONGEST_ABSENCE_S
        pump._fetch_from(successors)
        is_asked_for_good = old in pump._fetches
        stop(pump)
    assert is_asked and not is_asked_for_good


async def expect_only_once_the_doubt_is_over(controllers: Controllers, fetch: AsyncMock, work) -> None:
    """`work` is that of a leader which has just stood still."""
    fetch.side_effect = forever
    controllers.note_stall(math.inf)
    working = asyncio.create_task(work)
    await take_turns()
    assert not fetch.called
    controllers.note_stall(-math.inf)
    await until(lambda: fetch.called)
    working.cancel()


async def test_a_leader_that_wakes_fetches_no_packet_ins_for_streams_that_may_have_gone(reader, monkeypatch):
    monkeypatch.setattr(streams, "_cpu_endpoints", lambda _: {"rack"})
    monkeypatch.setattr(streams, "_say_unread_if_the_term_lasts", Mock())
    switch, fleet = reader.switch, reader.switch.leader.fleet
    work = streams._fetch_packets_in(switch)
    await expect_only_once_the_doubt_is_over(switch.controllers, fleet.fetch_packets_in, work)
    assert not fleet.leave_packets_in_unread.called


async def test_nor_any_digests_and_then_it_asks_for_those_of_its_absence(reader, monkeypatch):
    async def work():
        async with asyncio.TaskGroup() as tasks:
            pump = notifying._DigestPump(reader.switch, Mock(), tasks)
            await pump._wanted_digests()
            pump._fetch_from({notifying._Host("s1", "segment")})

    monkeypatch.setattr(notifying, "_pipeline", AsyncMock(return_value=Mock(digests={})))
    controllers, fetch = reader.switch.controllers, reader.switch.leader.fleet.fetch_digests
    controllers.has_inherited = False
    await expect_only_once_the_doubt_is_over(controllers, fetch, work())
    assert fetch.call_args.args[-1] / 1e6 == LONGEST_ABSENCE_S


async def test_a_loan_is_renewed_until_its_last_packet_is_sent(reader, monkeypatch):
    """That is while its headers are worked out, and while it waits for a slow controller."""

    async def pipeline_of(*_):
        await has_headers.wait()
        return Mock(packet_in=Mock(to_packet_in=lambda frame: p4r.PacketIn(payload=frame)))

    async def next_report():
        while not told.empty():
            told.get_nowait()
        return list((await told.get()).values())

    has_headers, told, fleet = asyncio.Event(), asyncio.Queue(), reader.switch.leader.fleet
    monkeypatch.setattr(loans, "RENEW_LOANS_EVERY_S", 0.001)
    monkeypatch.setattr(streams, "_pipeline_of", pipeline_of)
    monkeypatch.setattr(calls, "send", AsyncMock())
    fleet.fetch_packets_in.side_effect = lambda _endpoint, _id, loan, _held: (loan, [(Origin(), b"frame")])
    fleet.settle_packets_in.side_effect = lambda _, missed: told.put_nowait(missed)
    fetching = asyncio.create_task(streams._fetch_once(reader.switch, "rack"))
    async with asyncio.timeout(PATIENCE_S):
        assert await next_report() == await next_report() == [None]
        has_headers.set()
        await fetching
        assert await next_report() == [None]
        speaking = asyncio.create_task(reader.speak(Mock()))
        while (report := list((await told.get()).values())) == [None]:
            pass
    assert report == [0]
    speaking.cancel()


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


async def test_the_packet_ins_that_a_term_holds_as_it_ends_are_not_written_off(reader, monkeypatch):
    monkeypatch.setattr(streams, "_pipeline_of", forever)
    endpoint = reader.switch.leader.fleet
    endpoint.fetch_packets_in.return_value = "loan", [(Origin(), b"frame")]
    fetching = asyncio.create_task(streams._fetch_once(reader.switch, "rack"))
    await take_turns()
    fetching.cancel()
    await take_turns()
    assert not any(any(call.args[1].values()) for call in endpoint.settle_packets_in.call_args_list)


@pytest.mark.parametrize("had", range(4))
async def test_a_relay_gives_each_packet_in_of_a_loan_once_however_many_the_last_leader_had_sent(
    monkeypatch, had
):
    """A real endpoint lends them, and each leader's stream leads to one relay."""
    frames, counted, session = [b"a", b"b", b"c"], [], relay._Session(responses=asyncio.Queue())
    monkeypatch.setattr(streams, "_pipeline_of", AsyncMock(return_value=Mock(packet_in=ControllerHeader({}))))

    async def fetch(_endpoint, deployment, loan, held):
        return ports.lend_again(deployment, held) or (loan, await ports.fetch(deployment, 0, loan))

    async def send(_call, response):
        await session.pass_on_once(response, response.packet.payload)
        if is_first and session.responses.qsize() == had:
            await forever()

    async def lead() -> None:
        asked = Mock(
            fetch_packets_in=fetch, settle_packets_in=AsyncMock(side_effect=lambda _, it: ports.settle(it))
        )
        switch = Mock(
            controllers=Controllers(), leader=Mock(fleet=asked, term=Mock(epoch=1)), found=Mock(id="app")
        )
        primary = streams.Controller(switch)
        primary.wants_confirmations = primary.was_primary = True
        switch.controllers.arbiter.bid(primary, p4r.MasterArbitrationUpdate(election_id={"low": 1}))
        speaking = asyncio.create_task(primary.speak(Mock()))
        await streams._fetch_once(switch, "rack")
        await take_turns()
        speaking.cancel()
        primary.leave_the_rest(may_return=True)
        await switch.controllers.loans["rack"]._reporting

    monkeypatch.setattr(calls, "send", send)
    with closing(CpuPorts(lambda *drop: counted.append(drop))) as ports:
        ports.put(PacketsIn("app", b"".join(record(0, frame) for frame in frames), len(frames)))
        for is_first in (True, False):  # noqa: B007
            await lead()
        assert (ports.lend_again("app", ()), counted) == (None, [])
    assert [session.responses.get_nowait() for _ in range(session.responses.qsize())] == frames


async def test_a_controller_that_cannot_tell_what_it_has_had_is_sent_no_loan_again(reader, monkeypatch):
    monkeypatch.setattr(streams, "_pipeline_of", AsyncMock(return_value=Mock(packet_in=ControllerHeader({}))))
    endpoint = reader.switch.leader.fleet
    endpoint.fetch_packets_in.return_value = "earlier", [(Origin(), b"frame")]
    await streams._fetch_once(reader.switch, "rack")
    await reader.switch.controllers.loans["rack"]._reporting
    endpoint.settle_packets_in.assert_called_once_with("rack", {"earlier": 1})


async def test_a_relay_passes_over_a_loan_that_it_has_had_however_long_ago():
    """Another role's controller may have kept that one open."""
    session = relay._Session(responses=asyncio.Queue())
    names = [f"rack {number:04}" for number in range(1000)]
    for name in (*names, names[0], "another 0000"):
        await session.pass_on_once(calls.announcement(name), b"")
        await session.pass_on_once(PACKET, name.encode())
    assert [session.responses.get_nowait().decode() for _ in range(session.responses.qsize())] == [
        *names,
        "another 0000",
    ]


NOT_WAITED_FOR = pytest.mark.xfail(
    reason="What is fetched without it is neither kept nor counted.", strict=True
)


@pytest.mark.parametrize("is_late", [False, pytest.param(True, marks=NOT_WAITED_FOR)])
async def test_nothing_is_fetched_for_one_role_while_anothers_primary_is_on_its_way_back(
    monkeypatch, is_late
):
    async def come_back(role: str) -> None:
        request = p4r.StreamMessageRequest(arbitration={"role": {"name": role}, "election_id": {"low": 1}})
        await streams._bid(streams.Controller(switch), request)

    monkeypatch.setattr(streams, "_cpu_endpoints", lambda _: {"rack"})
    monkeypatch.setattr(streams, "_say_unread_if_the_term_lasts", Mock())
    monkeypatch.setattr(
        "tasuki.control.p4runtime.switch._OTHER_ROLES_WITHIN_S", 0 if is_late else 3600, raising=False
    )
    controllers = Controllers(Arbiter({"first": 1, "second": 1}), inherited_until_s=math.inf)
    monkeypatch.setattr(Controllers, "were_cut_off", lambda *_: False)
    fetch = AsyncMock(side_effect=forever)
    switch = Mock(
        controllers=controllers, leader=Mock(fleet=Mock(fetch_packets_in=fetch), term=Mock(epoch=1))
    )
    await come_back("first")
    fetching = asyncio.create_task(streams._fetch_packets_in(switch))
    await take_turns()
    has_fetched_early = fetch.called
    await come_back("second")
    await until(lambda: fetch.called)
    fetching.cancel()
    assert not has_fetched_early


async def test_a_read_whose_caller_takes_nothing_ends_and_so_gives_up_its_turn(monkeypatch):
    async def many_rows(*_):
        for _ in range(2):
            yield p4r.Entity(table_entry={"metadata": bytes(1 << 20)})

    monkeypatch.setattr(calls, "ANSWER_TIMEOUT_S", 0, raising=False)
    monkeypatch.setattr(batches, "kind_of", lambda _: (Mock(read=many_rows), None))
    call = Mock(send_message=AsyncMock(side_effect=forever))
    reading = asyncio.create_task(batches._send_entities(Mock(pace=Pace()), [None, None], call))
    await take_turns()
    assert not reading.cancel()
    assert (reading.exception().status, call.send_message.call_count) == (Status.DEADLINE_EXCEEDED, 1)
