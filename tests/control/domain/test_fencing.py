"""What a node refuses by itself, however a controller behaves."""

import asyncio
import contextlib
from dataclasses import replace

import pytest

from tasuki.emulator import process, serving
from tasuki.errors import ConflictError, ForbiddenError, InputError, UnavailableError
from tasuki.forwarding import Pipeline
from tasuki.forwarding.reports import NO_REPORT, decode_report
from tasuki.wire.p4runtime.client import NodeClient
from tasuki.wire.p4runtime.externs import BankKey, DeviceConfig, NodeChange, PrepareBanksOrder, pack
from tasuki.wire.p4runtime.service import ElectionId
from tests.control.domain.rig import BLOBS, FABRIC, MODEL, NODES, bank, directory_of, line_routes, segment
from tests.support.keyrings import keyring
from tests.support.waiting import PATIENCE_S, until


@pytest.fixture
async def directory():
    addresses = directory_of(NODES, ())
    async with serving("s0", FABRIC, addresses):
        yield addresses


@contextlib.asynccontextmanager
async def bidding(directory, epoch, assignment):
    client = NodeClient("s0", directory, ElectionId(epoch, assignment))
    async with client.connected():
        await client.receive()
        yield client


def loading(boot, revision, number=1):
    loaded = segment()
    return DeviceConfig(boot, revision, Pipeline(number, (loaded,)), {loaded.program: BLOBS[loaded.program]})


async def test_a_bank_that_is_prepared_in_an_outage_is_held_only_once_a_change_adds_it():
    slow = replace(FABRIC.switches["s0"], model=replace(MODEL, reprogram_ms=3000))
    directory, key = directory_of(NODES, ()), BankKey("marker", bank(11))
    async with (
        serving("s0", replace(FABRIC, switches={**FABRIC.switches, "s0": slow}), directory) as device,
        bidding(directory, 1, 1) as client,
    ):
        boot = (await client.inventory()).boot
        outage = asyncio.create_task(client.reprogram(loading(boot, 1)))
        await until(lambda: device.report().reprogramming)
        orders = [PrepareBanksOrder(pipeline, {key: BLOBS[key.digest]}) for pipeline in (2, 1)]
        assert await asyncio.gather(*map(client.ask, orders)) == [b"false", b"true"]
        await outage
        assert not (await client.inventory()).banks
        await client.write(NodeChange(boot, 2, add_banks={key: b""}))
        assert (await client.inventory()).banks == {key}


@pytest.mark.parametrize("successor", [(1, 6), (2, 1), (1, 5)], ids=["controller", "leader", "connection"])
async def test_a_deposed_primary_can_change_nothing(directory, successor):
    async with bidding(directory, 1, 5) as old:
        before = await old.inventory()
        async with bidding(directory, *successor):
            with pytest.raises(ForbiddenError):
                await old.write(NodeChange(before.boot, 9))
        with pytest.raises(ForbiddenError):
            await old.reprogram(loading(before.boot, 9))
        assert await old.inventory() == before


async def test_a_node_remembers_the_highest_bid_after_its_bidder_has_gone(directory):
    async with bidding(directory, 2, 1) as gone:
        boot = (await gone.inventory()).boot
    async with bidding(directory, 1, 9) as late:
        with pytest.raises(ForbiddenError):
            await late.write(NodeChange(boot, 1))


async def test_without_the_secret_no_bid_wins(directory):
    async with (
        bidding(directory, 1, 1) as primary,
        bidding(replace(directory, keyring=keyring(b"?")), 9, 9) as stranger,
    ):
        boot = (await primary.inventory()).boot
        with pytest.raises(ForbiddenError):
            await stranger.write(NodeChange(boot, 1))
        await primary.write(NodeChange(boot, 1))


async def test_a_change_for_another_boot_or_an_older_revision_is_void(directory):
    async with bidding(directory, 1, 1) as client:
        boot = (await client.inventory()).boot
        await client.write(NodeChange(boot, 5))
        for stale_boot, revision in [("earlier", 6), (boot, 4)]:
            with pytest.raises(ConflictError):
                await client.write(NodeChange(stale_boot, revision))
            with pytest.raises(ConflictError):
                await client.reprogram(loading(stale_boot, revision))
        held = await client.inventory()
        assert (held.revision, held.pipeline) == (5, 0)


async def test_a_switch_checks_digests_and_skips_what_it_must_not_do_again(directory):
    async with bidding(directory, 1, 1) as client:
        boot, key = (await client.inventory()).boot, BankKey("marker", bank(1))
        await client.reprogram(loading(boot, 1))
        with pytest.raises(InputError, match="digest"):
            await client.write(NodeChange(boot, 1, add_banks={key: BLOBS[bank(2)]}))
        routes = tuple(pack(line_routes(generation, key.digest)["s0"]) for generation in (1, 2))
        banks = {key: BLOBS[key.digest]}
        await client.write(NodeChange(boot, 1, add_banks=banks, add_routes=routes, commits={"marker": (1,)}))
        await client.reprogram(loading(boot, 1))
        assert (await client.inventory()).generations == {2}


async def test_a_node_that_leaves_waits_until_its_last_report_has_been_read(monkeypatch):
    monkeypatch.setattr(process, "_LAST_REPORT_S", PATIENCE_S)
    directory = directory_of(NODES, ())
    async with serving("s0", FABRIC, directory) as device:
        async with bidding(directory, 1, 5) as late:
            leaving, last = asyncio.create_task(process.leave(device)), b""
            await asyncio.sleep(0.3)
            assert not leaving.done()
            with contextlib.suppress(UnavailableError):
                while True:
                    last = await late.receive()
            assert decode_report(NO_REPORT, last).has_left
        await asyncio.wait_for(leaving, PATIENCE_S / 2)
