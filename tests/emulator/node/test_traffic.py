"""Packets through nodes on real sockets, while generations change and switches fail."""

import asyncio
import contextlib
import functools
import multiprocessing
import os
import signal
import socket
import struct
import time
from collections import Counter

import pytest

from tasuki.emulator.datapath.frames import ALIVE, FENCED, HEADER
from tasuki.emulator.node.load import MachineLoad
from tasuki.forwarding import NO_DEPLOYMENT, TICK_S, Phase
from tasuki.net import tcp
from tasuki.wire.trains import SO_ATTACH_FILTER, attach_program
from tests.emulator.node.rig import Packet, counting_segment, serve_alone
from tests.support.graphs import COUNT, TENANT_MTU_BYTES, square, stateful, stateless
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.process_probes import process_probe_of
from tests.support.waiting import until

DROP_ALL, ACCEPT_ALL = (struct.pack("HBBI", 6, 0, 0, kept_bytes) for kept_bytes in (0, 1 << 20))
"""Socket filters, each of one BPF instruction that returns."""
LONGER_THAN_A_RETRANSMISSION_S = 2.5


def counts_are_exact(packets):
    seen = Counter()
    return all(seen.update([packet.flow]) or packet.count == seen[packet.flow] for packet in packets)


@pytest.mark.parametrize("one_machine", [True, False])
async def test_flips_and_hand_overs_lose_no_packet_and_no_write(start_rig, one_machine):
    rig = await start_rig(one_machine=one_machine)
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    for generation, owner in enumerate("ddb", 2):
        traffic = asyncio.create_task(rig.traffic(150))
        await rig.flip(stateful(generation, owner, deliver_to=rig.deliver_to))
        await rig.reach(generation - 1, Phase.CLOSED)
        assert sum(progress.balance for progress in rig.progress(generation - 1).values()) == 0
        for node in rig.nodes.values():
            node.remove(generation - 1)
        await traffic
    assert counts_are_exact(sorted(await rig.all_delivered(), key=lambda packet: packet.number))
    assert rig.counts() == {"entered": 450, "delivered": 450}
    assert not any(progress.cut for progress in rig.progress(4).values())


@pytest.mark.parametrize("one_machine", [True, False])
async def test_the_standby_carries_on_the_count_of_a_killed_owner(start_rig, one_machine):
    rig = await start_rig(one_machine=one_machine)
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    await rig.traffic(40)
    await rig.all_delivered()
    rig.kill("b")
    await until(lambda: all(progress.cut for name, progress in rig.progress(1).items() if name != "west"))
    await rig.traffic(40)
    assert counts_are_exact(await rig.all_delivered())
    assert rig.progress(1)["d"].took_over == {COUNT.id}


async def test_a_packet_leaves_its_owner_only_once_the_standby_has_its_writes(start_rig):
    rig = await start_rig()
    await rig.flip(stateful(1, "b", deliver_to=rig.deliver_to))
    await rig.traffic(8)
    await rig.all_delivered()
    with rig.stopped("d"):
        rig.send(Packet(0, rig.sent).frame())
        await until(lambda: rig.nodes["b"].cells(COUNT.id)[0] == 2)
        await asyncio.sleep(2 * TICK_S)
        assert len(rig.received) == 8
    await rig.all_delivered()
    assert rig.nodes["d"].cells(COUNT.id)[0] == 2


@pytest.fixture
async def owner_apart(start_rig):
    """Switch b owns the register, and has a process of its own."""
    fence_s, spawn = 2, multiprocessing.get_context("spawn")
    rig = await start_rig(elsewhere={"b"}, fence_s=fence_s)
    routes, installed, ready = stateful(1, "b", deliver_to=rig.deliver_to), spawn.Event(), spawn.Event()
    arguments = ("b", rig.fabric, rig.directory, routes["b"], fence_s, installed, ready)
    (owner := spawn.Process(target=serve_alone, args=arguments)).start()
    try:
        await until(installed.is_set)
        await rig.flip(routes, ready.is_set)
        await rig.traffic(8)
        await rig.all_delivered()
        rig.owner_pid, rig.fence_s = owner.pid, fence_s
        yield rig
    finally:
        owner.kill()
        owner.join()


@pytest.fixture
async def frozen_owner(owner_apart):
    """It is frozen for longer than its neighbours trust a quiet link."""
    await freeze(owner_apart)
    return owner_apart


async def freeze(rig):
    os.kill(rig.owner_pid, signal.SIGSTOP)
    await asyncio.sleep(0.6 * rig.fence_s)


async def test_a_standby_that_takes_over_from_an_owner_frozen_between_two_ticks_repeats_no_count(owner_apart):
    rig = owner_apart
    await rig.traffic(8)
    await rig.all_delivered()
    await freeze(rig)
    await rig.traffic(40)
    assert counts_are_exact(await rig.all_delivered())
    assert rig.progress(1)["d"].took_over == {COUNT.id}


async def test_packets_for_a_frozen_owner_are_held_and_then_go_to_the_standby(frozen_owner):
    await frozen_owner.traffic(40)
    assert counts_are_exact(await frozen_owner.all_delivered())
    assert frozen_owner.progress(1)["d"].cut == {"b"}


async def test_a_frozen_owner_that_wakes_leaves_the_count_to_the_standby_and_can_stand_in_for_it(
    frozen_owner,
):
    rig = frozen_owner
    await rig.traffic(40)
    await rig.all_delivered()
    os.kill(rig.owner_pid, signal.SIGCONT)
    await until(lambda: "b" in rig.progress(1)["a"].restored and "b" in rig.progress(1)["d"].restored)
    await rig.traffic(40)
    assert counts_are_exact(await rig.all_delivered())
    await until(lambda: rig.nodes["d"].stamp(COUNT.id).round == 2)  # The two are paired again.
    await rig.traffic(4)
    await rig.all_delivered()
    rig.nodes.pop("d").close()
    await until(lambda: "d" in rig.progress(1)["a"].cut and "d" in rig.progress(1)["c"].cut)
    await rig.traffic(40)
    assert counts_are_exact(await rig.all_delivered())


async def test_a_silent_neighbour_is_not_fenced_while_its_machine_sees_it_working(frozen_owner):
    rig = frozen_owner
    with process_probe_of(rig.directory):
        await rig.traffic(40)
        await asyncio.sleep(2 * rig.fence_s)
        assert len(rig.received) == 8
        os.kill(rig.owner_pid, signal.SIGCONT)
        assert counts_are_exact(await rig.all_delivered())
    assert not any(progress.cut for progress in rig.progress(1).values())


async def test_a_starved_switch_keeps_its_other_links_when_a_neighbour_is_reprogrammed(owner_apart):
    rig = owner_apart
    with process_probe_of(rig.directory):
        await freeze(rig)
        rig.nodes["c"].take_down()
        await asyncio.sleep(0.6 * rig.fence_s)
        await rig.traffic(40)
        os.kill(rig.owner_pid, signal.SIGCONT)
        assert counts_are_exact(await rig.all_delivered())
    assert not any("b" in progress.cut for progress in rig.progress(1).values())


@pytest.mark.xfail(
    reason="An ended session with a backlog is taken for a fence.", raises=AssertionError, strict=True
)
async def test_a_starved_switch_keeps_its_other_links_when_a_neighbour_crashes_with_much_unread(start_rig):
    rig = await start_rig(fence_s=2)
    with process_probe_of(rig.directory):
        await rig.flip(stateless(1, deliver_to=rig.deliver_to))
        rig.nodes["b"].probe(frozenset({"a"}))
        with rig.stopped("b"):
            rig.nodes["c"]._links.by_neighbour["b"].session.sendall(HEADER.pack(ALIVE, 0) * 8000)
            rig.kill("c")
            time.sleep(2.2)  # noqa: ASYNC251
        await until(lambda: "c" in rig.progress(1)["b"].cut)
    assert rig.progress(1)["b"].cut == {"c"}


@pytest.mark.parametrize("one_machine", [True, False])
async def test_a_fenced_switch_is_told_so_in_the_last_bytes_of_its_session(start_rig, one_machine):
    rig = await start_rig(fence_s=1, one_machine=one_machine)
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    session = rig.nodes["b"]._links.by_neighbour["a"].session
    with rig.stopped("b"):
        rig.nodes["a"].probe(frozenset({"b"}))
        await until(lambda: "b" in rig.progress(1)["a"].cut)
        assert session.recv(1 << 16, socket.MSG_PEEK).endswith(FENCED)


async def test_nothing_comes_out_of_an_ended_session_when_its_cut_heals(start_rig):
    rig = await start_rig(one_machine=False)
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    sender = rig.nodes["a"]._links.by_neighbour["b"]
    with rig.nodes["b"]._links.by_neighbour["a"].session.dup() as far_end, rig.stopped("b"):
        attach_program(far_end, SO_ATTACH_FILTER, DROP_ALL)
        with rig.nodes["a"].exclusive():
            sender.announce_fence()
        await until(lambda: tcp.is_unacknowledged(sender.session))
        rig.nodes["a"].take_down()
        before_the_cut = received_bytes(far_end)
        attach_program(far_end, SO_ATTACH_FILTER, ACCEPT_ALL)
        await asyncio.sleep(LONGER_THAN_A_RETRANSMISSION_S)
        assert received_bytes(far_end) == before_the_cut > 0


def received_bytes(session):
    """By the kernel's count, since the node may have read them."""
    return struct.unpack("128xQ", session.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136))[0]


@known_issue("A machine that answers nothing for so long cannot be told from one that hangs.")
async def test_a_neighbour_is_not_fenced_while_its_whole_machine_only_lacks_cores(start_rig):
    rig = await start_rig(fence_s=0.5, one_machine=False)
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    address = rig.directory.nodes["b"].process_probe
    with socket.socket(type=socket.SOCK_DGRAM) as starved_probe, rig.stopped("b"):
        starved_probe.bind((address.host, address.port))
        rig.nodes["a"].probe(frozenset({"b"}))
        for _ in range(600):
            if is_fenced := "b" in rig.progress(1)["a"].cut:
                break
            await asyncio.sleep(0.1)
    expect_once_mended(not is_fenced)


async def test_a_slow_neighbour_is_fenced_once_its_machine_sees_it_stopped(frozen_owner):
    rig = frozen_owner
    with process_probe_of(rig.directory) as pids:
        await rig.traffic(40)
        await asyncio.sleep(rig.fence_s)
        pids["b"] = rig.owner_pid
        assert counts_are_exact(await rig.all_delivered())
    assert rig.progress(1)["d"].cut == {"b"}


async def test_a_frozen_switch_does_not_keep_a_generation_from_closing(frozen_owner):
    frozen_owner.nodes["west"].commit("tenant", (1, 2))
    await frozen_owner.reach(1, Phase.CLOSED)


async def test_time_during_which_a_node_was_not_running_is_not_held_against_its_neighbours(start_rig):
    rig = await start_rig(fence_s=0.3)
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    await asyncio.sleep(0.3)
    # Each node on the way is kept from answering its probe, and then the prober is stopped as well.
    with contextlib.ExitStack() as stops:
        stop_of = {name: stops.enter_context(contextlib.ExitStack()) for name in ("a", "b", "east")}
        for name, stop in stop_of.items():
            stop.enter_context(rig.stopped(name))
        rig.send(Packet(0, 0).frame())
        for stop in stop_of.values():
            await asyncio.sleep(0.06)
            with rig.stopped(*rig.nodes):
                time.sleep(0.4)  # noqa: ASYNC251
            await asyncio.sleep(0.002)
            stop.close()
    await rig.all_delivered()
    assert not any(progress.cut for progress in rig.progress(1).values())


async def test_a_node_that_finds_its_session_ended_discards_what_it_had_not_read(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    await rig.traffic(1)  # This takes a lease.
    await rig.all_delivered()
    sent = []
    with rig.stopped("a"), rig.nodes["west"].tap("a", lambda *packet: sent.append(packet)):
        await rig.traffic(1)
        await until(lambda: sent)
        rig.nodes["west"].take_down()
    await until(lambda: rig.progress(1)["a"].cut)
    assert rig.counts() == {"entered": 2, "delivered": 1}


@pytest.mark.parametrize("absent", "ad")
async def test_a_neighbour_that_cannot_be_dialled_is_reported_cut(start_rig, absent):
    rig = await start_rig()
    rig.nodes[absent].take_down()
    routes = stateful(1, "b")
    del routes[absent]
    rig.install(routes)
    await until(lambda: rig.progress(1)["b"].cut == {absent})
    assert rig.progress(1)["b"].phase == Phase.INSTALLED
    rig.nodes[absent].bring_up()
    await rig.flip(stateless(2, deliver_to=rig.deliver_to))
    await rig.traffic(3)
    await rig.all_delivered()


async def test_a_link_carries_no_more_than_its_capacity_and_the_rest_waits(start_rig):
    rig = await start_rig(square(mbps=0.8), catch_up_s=0.1)
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    started = time.monotonic()
    for number in range(100):
        rig.send(Packet(0, number).frame(998))
    await until(lambda: len(rig.received) + rig.counts()["link_overload"] == 100)
    assert [packet.number for packet in await rig.all_delivered()] == list(range(100))
    queue_bytes, burst_bytes = 1 << 14, 10_000
    assert (queue_bytes + burst_bytes) / 1000 + 100 * (time.monotonic() - started) >= 100


async def test_a_burst_after_a_lull_is_not_dropped(start_rig):
    rig = await start_rig(square(mbps=0.8))
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    for number in range(100):
        rig.send(Packet(0, number).frame(998))
    await rig.all_delivered()


@pytest.mark.parametrize(("carried_bytes", "fate"), [(46, "delivered"), (47, "over_budget")])
async def test_no_packet_leaves_with_more_than_the_budget(start_rig, carried_bytes, fate):
    rig = await start_rig(segments=functools.partial(counting_segment, carried_bytes=carried_bytes))
    await rig.flip(stateless(1))
    rig.send(Packet(0, 0).frame(TENANT_MTU_BYTES))
    await until(lambda: rig.counts() == {"entered": 1, fate: 1})


async def test_a_tap_shows_the_tag_and_the_packet_both_ways(start_rig):
    rig, seen = await start_rig(), []
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    with (
        rig.nodes["west"].tap("a", lambda *p: seen.append(p)),
        rig.nodes["a"].tap("west", lambda *p: seen.append(p)),
    ):
        await rig.traffic(1)
        await rig.all_delivered()
    packet = b"\x00\x64" + Packet(0, 0).frame()
    assert sorted(seen) == [(False, packet), (True, packet)]
    assert not rig.counts(NO_DEPLOYMENT)


@pytest.mark.parametrize(("full", "fences"), [(False, [1, 3]), (True, [2, 12])])
async def test_a_dial_that_no_kernel_answers_gets_no_longer_than_a_probe(
    start_rig, monkeypatch, full, fences
):
    """A listener whose backlog is full loses every SYN, as a cut does. One that takes it may just be slow."""
    monkeypatch.setattr(MachineLoad, "is_full", lambda *_: full)
    rig = await start_rig(elsewhere={"b", "d"}, one_machine=False)
    cut, slow = ((each.host, each.port) for each in (rig.directory.nodes[name].link for name in "bd"))
    with socket.create_server(cut, backlog=0), socket.create_connection(cut), socket.create_server(slow):
        rig.nodes["a"].install(stateless(1)["a"])
        links = rig.nodes["a"]._links
        await until(lambda: {"b", "d"} <= links._dials.keys())
        await until(lambda: [links._dead_interval(links.by_neighbour[name]) for name in "bd"] == fences)
