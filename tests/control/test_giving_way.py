"""A leader that can do nothing for its callers lets them go to another."""

import asyncio
import contextlib
import socket
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tasuki.control import orchestrator
from tasuki.errors import DeposedError
from tasuki.store import Timing, campaign, election, open_store
from tasuki.store.fence import HEAD_KEY, Head
from tasuki.wire.directory import Address
from tests.control.domain.rig import Leader, Rig
from tests.support.waiting import PATIENCE_S, until

QUICK = Timing(heartbeat_s=0.02, silence_s=0.1, give_up_s=3600)


class Severable:
    """A real store, whose calls hang while it is cut off."""

    def __init__(self, store):
        self.store, self.is_connected = store, asyncio.Event()
        self.is_connected.set()

    def __getattr__(self, name):
        async def call(*arguments, **options):
            await self.is_connected.wait()
            return await getattr(self.store, name)(*arguments, **options)

        return call


@pytest.fixture
async def store(tmp_path):
    async with open_store(f"sqlite:{tmp_path / 'db'}") as opened:
        yield Severable(opened)


@pytest.fixture
async def term(store):
    leading = await campaign(store, "a", "its address", timing=QUICK)
    yield leading
    store.is_connected.set()
    await leading.resign()


@contextlib.asynccontextmanager
async def running(coroutine):
    task = asyncio.create_task(coroutine)
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


def with_another_at(address):
    return SimpleNamespace(
        clock_origin_us=0,
        name="a",
        machines={},
        directory=SimpleNamespace(orchestrators={"b": Address(*address)}),
    )


async def test_a_leader_that_is_cut_off_from_the_store_and_a_peer_holds_no_request(store, term, monkeypatch):
    monkeypatch.setattr(orchestrator, "DEFAULT_TIMING", QUICK)
    # With its queue full, a listener answers no further connection.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as peer,
        socket.create_connection(peer.getsockname()),
    ):
        store.is_connected.clear()
        async with running(orchestrator._give_way_when_cut_off(term, with_another_at(peer.getsockname()))):
            waiting = asyncio.gather(term.commit({"key": b""}), term.confirm(), return_exceptions=True)
            assert [type(each) for each in await asyncio.wait_for(waiting, PATIENCE_S)] == [DeposedError] * 2


async def test_a_leader_whose_peers_are_in_reach_waits_for_the_store(store, term, monkeypatch):
    monkeypatch.setattr(orchestrator, "DEFAULT_TIMING", QUICK)
    monkeypatch.setattr(orchestrator, "CUT_OFF_AFTER_S", PATIENCE_S)
    looks = []
    async with await asyncio.start_server(
        lambda _, writer: looks.append(writer.close()), "127.0.0.1"
    ) as peer:
        store.is_connected.clear()
        settings = with_another_at(peer.sockets[0].getsockname())
        async with running(orchestrator._give_way_when_cut_off(term, settings)):
            await until(lambda: len(looks) > 2)
            store.is_connected.set()
            await term.commit({"key": b""})


async def test_a_starved_event_loop_takes_no_peer_for_out_of_reach():
    with socket.create_server(("127.0.0.1", 0)) as peer:
        look = asyncio.create_task(orchestrator.is_out_of_reach(str(Address(*peer.getsockname()))))
        while not look.done():
            await asyncio.sleep(0)
            time.sleep(1.1 * orchestrator.CUT_OFF_AFTER_S)  # noqa: ASYNC251
    assert not look.result()


async def test_a_leader_that_has_lost_only_the_store_holds_no_request_once_another_leads(
    store, term, monkeypatch
):
    monkeypatch.setattr(orchestrator, "DEFAULT_TIMING", QUICK)
    monkeypatch.setattr(orchestrator, "CUT_OFF_AFTER_S", PATIENCE_S)
    looks = []
    async with await asyncio.start_server(
        lambda _, writer: looks.append(writer.close()), "127.0.0.1"
    ) as peer:
        store.is_connected.clear()
        successor = await campaign(store.store, "b", "", timing=QUICK)
        settings, lost = with_another_at(peer.sockets[0].getsockname()), asyncio.create_task(term.lost())
        async with running(
            orchestrator._give_way_when_cut_off(term, settings, lambda: successor.epoch > term.epoch)
        ):
            await until(lambda: lost.done() or len(looks) > 10)
        await successor.resign()
    assert not lost.cancel()


async def test_a_leader_without_the_store_learns_of_its_successor_from_the_controllers(
    store, term, monkeypatch
):
    """The controllers and the fleet are real, and so is the way from there to the term."""
    monkeypatch.setattr(orchestrator, "DEFAULT_TIMING", QUICK)
    monkeypatch.setattr(orchestrator, "REPORTS_DUE_S", 3600)
    monkeypatch.setattr(orchestrator, "is_out_of_reach", looks := AsyncMock(return_value=False))
    monkeypatch.setattr(orchestrator, "_ask_for_relief_while_of_no_use", AsyncMock())
    monkeypatch.setattr(orchestrator, "Leader", made := Mock(return_value=Mock(run=AsyncMock())))
    server, lost = Mock(settings=with_another_at(("127.0.0.1", 9))), asyncio.create_task(term.lost())
    with Rig() as rig:
        async with Leader(rig.directory, term.epoch) as old:
            await old.settled()
            made.return_value.configure_mock(fleet=old.fleet, informed=asyncio.Event())
            async with running(orchestrator._lead(server, term, Mock(), ())):
                await until(lambda: made.called)
                store.is_connected.clear()
                await until(lambda: looks.call_count > 2)
                assert not lost.done()
                async with Leader(rig.directory, term.epoch + 1):
                    await until(lost.done)


async def seconds_until_a_successor(store, term, monkeypatch, *, is_killed: bool) -> float:
    """The clock moves only while the successor sleeps. The leader fails just after a look at its head."""
    slept_s = []

    async def sleep(seconds):
        if not slept_s:
            await term.commit({"key": b""})
            term.abandon("it has failed")
        slept_s.append(seconds)

    async def is_gone(_address):
        return is_killed

    monkeypatch.setattr(election, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(election, "time", SimpleNamespace(monotonic=lambda: sum(slept_s)))
    successor = await campaign(store, "b", "", is_gone=is_gone)
    await successor.resign()
    return round(sum(slept_s), 3)


@pytest.mark.parametrize(("is_killed", "promised_s"), [(True, 0.3), (False, 3.5)])
async def test_a_successor_leads_as_soon_as_is_promised(store, term, monkeypatch, is_killed, promised_s):
    waited_s = await seconds_until_a_successor(store, term, monkeypatch, is_killed=is_killed)
    assert waited_s <= promised_s


async def test_a_silent_leader_is_probed_while_the_store_keeps_its_successor_waiting(store, term):
    probes, patient = [], Timing(silence_s=3600, silence_when_gone_s=0.5)

    async def is_gone(_address):
        probes.append(store.is_connected.is_set())
        return True

    async def get_once(key):
        del store.get
        store.is_connected.clear()
        return await store.store.get(key)

    term.abandon("its machine is lost")
    store.get = get_once
    successor = asyncio.create_task(campaign(store, "b", "", timing=patient, is_gone=is_gone))
    await until(lambda: probes)
    store.is_connected.set()
    await (await successor).resign()
    assert probes[0] is False


async def test_a_leader_that_can_start_no_solver_asks_for_relief(store, term, monkeypatch):
    async def can_be_started():
        return False

    monkeypatch.setattr(orchestrator, "LOOK_FOR_CONTROLLERS_S", 0.01)
    leader = SimpleNamespace(
        term=term, fleet=SimpleNamespace(controllers=lambda: [SimpleNamespace(alive=True)])
    )
    workers = SimpleNamespace(can_be_started=can_be_started)
    async with (
        running(orchestrator._ask_for_relief_while_of_no_use(leader, workers)),
        asyncio.timeout(PATIENCE_S),
    ):
        while not Head.decode(await store.get(HEAD_KEY)).needs_relief:  # noqa: ASYNC110
            await asyncio.sleep(0.01)


async def test_a_leader_counts_as_gone_if_its_machine_is_silent_but_not_if_its_process_is_only_paused():
    with socket.create_server(("127.0.0.1", 0), backlog=0) as paused:
        address = "{}:{}".format(*paused.getsockname())
        assert not await orchestrator.is_dead_or_cut_off(address)
        assert await orchestrator.is_dead_or_cut_off(address)  # With its queue full, it answers no more.


async def test_a_follower_that_stalls_does_not_take_the_leaders_machine_for_silent(monkeypatch):
    monkeypatch.setattr(orchestrator, "LOST_MACHINE_AFTER_S", 0.5)
    with socket.create_server(("127.0.0.1", 0)) as leader:
        asyncio.get_running_loop().call_soon(time.sleep, 0.6)
        assert not await orchestrator.is_dead_or_cut_off("{}:{}".format(*leader.getsockname()))
