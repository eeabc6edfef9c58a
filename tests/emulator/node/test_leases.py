"""Leases on real nodes, whose probes the datapath serves, or else leaves to Python."""

import asyncio

import pytest

from tasuki.emulator.datapath import frames, native_datapath
from tasuki.forwarding import Deliver, Forward, Ingress, Run
from tasuki.forwarding.leases import LEASE_S, RESTING_AFTER_S, WHOLE_PROBE
from tasuki.forwarding.messages import LeaseReply
from tests.emulator.node.rig import Packet, Rig
from tests.support.graphs import Graph, square, stateful, stateless
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.waiting import until


def at_the_rack(rig):
    return rig.nodes["west"].waiting_packets().get("tenant", 0)


async def stays_at_the_rack(rig):
    """Sends a packet. Says whether it is still at its rack a little later."""
    before, entered = at_the_rack(rig), rig.nodes["west"].counts().get("tenant", {}).get("entered", 0)
    await rig.traffic(1)
    await until(lambda: rig.nodes["west"].counts().get("tenant", {}).get("entered", 0) > entered)
    await asyncio.sleep(0.1)
    return at_the_rack(rig) > before


def steered(generation, **options):
    """The first segment, on a, steers each packet to a shard on b or on d. All take the one on b."""
    graph = Graph(generation, **options)
    deliver = graph.add("east", Deliver(2))
    shards = [graph.add(node, Run(1, 1), {2: (deliver,)}) for node in "bd"]
    first = graph.add("a", Run(0, 1), {2: (shards[0],), 3: (graph.add("c", Forward(), {0: (shards[1],)}),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (first,)})
    return graph.routes()


def only_by(leaf, generation, **options):
    graph = Graph(generation, **options)
    last = graph.add("b", Forward(), {0: (graph.add("east", Deliver(2)),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add(leaf, Run(0, 1), {2: (last,)}),)})
    return graph.routes()


async def test_an_idle_lane_sends_nothing_towards_a_silent_switch(start_rig):
    rig = await start_rig()
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    with rig.stopped("b"):
        assert await stays_at_the_rack(rig)
    assert len(await rig.all_delivered()) == 1


async def test_a_busy_lane_stops_within_a_lease_and_goes_on_in_order(start_rig):
    rig = await start_rig()
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    await rig.traffic(8)
    await rig.all_delivered()
    with rig.stopped("b"):
        await asyncio.sleep(LEASE_S)
        assert await stays_at_the_rack(rig)
        await rig.traffic(20)
    assert [packet.number for packet in await rig.all_delivered()] == list(range(rig.sent))


async def test_packets_from_a_dead_links_outbox_go_ahead_of_those_that_wait_for_a_lease(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    await rig.traffic(1)
    await rig.all_delivered()
    with rig.nodes["west"].exclusive():
        link = rig.nodes["west"]._links.by_neighbour["a"]
        link._datapath.stop_sending(link.number)  # As if it were silent.
    await rig.traffic(8)
    await asyncio.sleep(LEASE_S)
    assert await stays_at_the_rack(rig)
    rig.kill("a")
    assert [packet.number for packet in await rig.all_delivered()] == list(range(rig.sent))


async def test_a_stall_leaves_no_long_lease_behind(start_rig):
    rig = await start_rig()
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    with rig.stopped("b"):
        await rig.traffic(1)
        await asyncio.sleep(3 * LEASE_S)
    await rig.all_delivered()
    await asyncio.sleep(LEASE_S / 2)
    with rig.stopped("b"):
        await asyncio.sleep(LEASE_S)
        assert await stays_at_the_rack(rig)


async def test_a_lane_needs_every_steered_shard(start_rig):
    rig = await start_rig()
    await rig.flip(steered(1, deliver_to=rig.deliver_to))
    with rig.stopped("d"):
        assert await stays_at_the_rack(rig)
    assert len(await rig.all_delivered()) == 1


async def test_a_steered_shard_that_is_known_to_be_lost_stops_no_other(start_rig):
    rig = await start_rig()
    await rig.flip(steered(1, deliver_to=rig.deliver_to))
    rig.kill("d")
    await rig.traffic(4)
    assert len(await rig.all_delivered()) == 4


async def test_a_leaf_that_runs_the_last_segment_needs_any_one_other_switch(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    with rig.stopped("b"):
        with rig.stopped("d"):
            assert await stays_at_the_rack(rig)
        await until(lambda: not at_the_rack(rig))
    assert len(await rig.all_delivered()) == 1


async def test_a_silent_rack_ends_no_lease(start_rig):
    rig = await start_rig()
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    with rig.stopped("east"):
        await rig.traffic(1)
        await until(lambda: rig.progress(1)["a"].admitted.get("west"))
    assert len(await rig.all_delivered()) == 1


async def test_new_routes_take_the_packets_that_wait_for_a_lease(start_rig):
    rig = await start_rig()
    await rig.flip(steered(1, deliver_to=rig.deliver_to))
    rig.install(routes := stateless(2, deliver_to=rig.deliver_to))
    await until(lambda: len([each for each in rig.progress(2).values() if each.phase]) == len(routes))
    with rig.stopped("d"):
        assert await stays_at_the_rack(rig)
        rig.nodes["west"].commit("tenant", (1, 2))
        await until(lambda: not at_the_rack(rig))
    assert [packet.generation for packet in await rig.all_delivered()] == [2]


async def test_packets_that_wait_for_a_lease_need_no_room_in_the_buffer_to_pass_to_new_routes(
    start_rig, monkeypatch
):
    monkeypatch.setattr("tasuki.forwarding.machine.traffic.buffering.MOST_BUFFERED_BYTES", 0)
    await test_new_routes_take_the_packets_that_wait_for_a_lease(start_rig)


async def test_a_rack_that_leaves_first_sends_what_waits_for_a_lease(start_rig):
    rig = await start_rig()
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    with rig.stopped("b"):
        assert await stays_at_the_rack(rig)
        await rig.nodes["west"].leave()
    assert len(await rig.all_delivered()) == 1


async def test_a_rack_that_buffers_packets_serves_on_and_leaves_once_they_have_a_path(start_rig):
    rig = await start_rig()
    await rig.flip(only_by("a", 1, deliver_to=rig.deliver_to))
    rig.kill("a")
    await rig.missed("a")
    await rig.traffic(1)
    await until(lambda: rig.progress(1)["west"].buffered)
    leaving = asyncio.create_task(rig.nodes["west"].leave())
    await asyncio.sleep(0.1)
    await rig.traffic(1)
    await until(lambda: at_the_rack(rig) == 2 or leaving.done())
    assert not leaving.done()
    await rig.flip(only_by("c", 2, deliver_to=rig.deliver_to))
    await leaving
    assert [packet.number for packet in await rig.all_delivered()] == [0, 1]


@known_issue("a rack that was told to restart stays only so long")
async def test_a_rack_leaves_no_buffered_packet_behind_however_late_the_repair_is(start_rig, monkeypatch):
    monkeypatch.setattr("tasuki.emulator.node.core.LONGEST_STAY_S", 0)
    rig = await start_rig()
    await rig.flip(only_by("a", 1, deliver_to=rig.deliver_to))
    rig.kill("a")
    await rig.missed("a")
    await rig.traffic(1)
    await until(lambda: rig.progress(1)["west"].buffered)
    await rig.nodes["west"].leave()
    expect_once_mended(holds=not at_the_rack(rig))


@pytest.mark.parametrize("sent_s", [1e12, float("inf"), float("nan"), -float("inf")])
async def test_an_answer_to_no_probe_grants_nothing(start_rig, sent_s):
    rig = await start_rig()
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    with rig.stopped("b"):
        assert await stays_at_the_rack(rig)
        with rig.nodes["a"].exclusive():
            link = rig.nodes["a"]._links.by_neighbour["west"]
            link._datapath.write(
                link.number, *frames.encode([LeaseReply(1, 100, 0, sent_s, WHOLE_PROBE, (), True)])
            )
        assert await stays_at_the_rack(rig)


async def test_the_datapath_keeps_a_lease_with_no_turn_of_python_and_then_rests():
    rig = Rig(square(), new_datapath=native_datapath)
    await rig.start()
    try:
        await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
        await rig.traffic(1)
        await rig.all_delivered()
        await asyncio.sleep(0.2)
        turns = rig.nodes["a"].turns
        for _ in range(8):
            rig.send(Packet(0, rig.sent).frame())
            await asyncio.sleep(LEASE_S / 4)
        await rig.all_delivered()
        assert rig.nodes["a"].turns == turns
        assert not rig.nodes["west"].slow_path_packets()
        await asyncio.sleep(RESTING_AFTER_S + LEASE_S)
        with rig.stopped("b"):
            assert await stays_at_the_rack(rig)
    finally:
        rig.close()
