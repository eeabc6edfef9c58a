"""Traffic within its demand comes first, and what the fabric cannot carry is shed where it enters."""

import asyncio
import contextlib
import dataclasses
import statistics
import time

import pytest

from tasuki.emulator.datapath import Rate
from tasuki.emulator.engine import Cells, NativeLoop, connected_socket, send_datagrams
from tasuki.emulator.node.batching import LONGEST_BATCH_S
from tasuki.emulator.node.load import MachineLoad
from tasuki.emulator.node.overload import Overload, heaviest, send_notices
from tasuki.emulator.node.policing import LONG_OVERLOAD_S, STEP_S, Limit, Policer, policer_of
from tasuki.forwarding import NodeMachine, Phase
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.machine.traffic.holds import MOST_HELD_BYTES
from tasuki.forwarding.messages import Bind, Close
from tasuki.forwarding.packets import (
    EXCESS,
    MOST_EXCESS_S,
    GroupExit,
    PacketEvent,
    Rule,
    record,
    split_records,
)
from tasuki.system.priorities import cores_for_nodes
from tasuki.wire.overload import NoticeSeverity, OverloadRelay, notice_socket, take_notices
from tests.emulator.node.rig import Packet, directory_of
from tests.support.graphs import VNI, square, stateless
from tests.support.keyrings import keyring
from tests.support.network import datagram
from tests.support.waiting import until

FLOOD_VNI = VNI + 10


def flooding_routes(generation):
    """Another deployment on the same links, which has declared next to no demand."""
    routes = {}
    for node, share in stateless(generation, demand_pps=1).items():
        ports = tuple(dataclasses.replace(port, vni=port.vni + 10) for port in share.ports)
        routes[node] = dataclasses.replace(share, deployment="flood", ports=ports)
    return routes


def has_left(counts):
    return counts.total() - counts["entered"]


async def test_a_flood_beyond_its_demand_uses_idle_capacity_and_costs_its_neighbour_nothing(start_rig):
    rig = await start_rig(square(mbps=1.6))
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    rig.install(flooding_routes(2))
    await rig.reach(2, Phase.READY)
    rig.nodes["west"].commit("flood", (2,))
    await rig.reach(2, Phase.AWAKE)
    for number in range(40):
        for _ in range(25):
            rig.send_datagram(datagram(FLOOD_VNI, Packet(0, 0).frame(1000)))
        rig.send(Packet(0, number).frame(1000))
        await asyncio.sleep(0.005)
    await until(lambda: has_left(rig.counts()) == 40 and has_left(rig.counts("flood")) == 1000)
    assert rig.counts() == {"entered": 40, "delivered": 40}
    assert rig.counts("flood").keys() == {"entered", "delivered", "over_demand"}
    assert rig.counts("flood")["delivered"] > 80


@pytest.mark.parametrize(
    ("demand_pps", "stood_s", "reason"), [(0, 0.1, "over_demand"), (1e6, LONG_OVERLOAD_S, "fabric_overload")]
)
async def test_a_notice_of_overload_has_the_endpoint_shed_and_count(start_rig, demand_pps, stood_s, reason):
    rig = await start_rig()
    await rig.flip(routes := stateless(1, demand_pps=demand_pps))
    while not rig.counts()[reason]:
        send_notices(rig.directory, [routes["a"]], stood_s)
        for _ in range(100):
            rig.send(Packet(0, 0).frame())
        await asyncio.sleep(0.01)
    await until(lambda: rig.counts()["delivered"] + rig.counts()[reason] == rig.sent)
    assert rig.counts()["entered"] == rig.counts()["delivered"]


async def test_a_port_that_floods_a_link_within_its_demand_is_limited_before_the_queue_is_very_deep(
    start_rig,
):
    """The link takes 50 of these packets a second, and the port sends up to 400."""
    rig = await start_rig(square(mbps=0.4))
    await rig.flip(stateless(1, demand_pps=1e4))
    while not rig.counts()["fabric_overload"]:
        for _ in range(20):
            rig.send(Packet(0, 0).frame(1000))
        await asyncio.sleep(0.05)
    assert rig.counts()["entered"] < 400 * 0.8 * LONG_OVERLOAD_S


async def test_a_node_that_lacks_a_core_has_everyones_excess_shed_and_nobodys_demand(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1))
    rig.install(flooding_routes(2))
    await rig.reach(2, Phase.READY)
    rig.nodes["west"].commit("flood", (2,))
    await rig.reach(2, Phase.AWAKE)
    with contextlib.closing(OverloadRelay(rig.directory.nodes["d"].process_probe, lambda: rig.directory)):
        starved = Overload("d")  # No packet of either deployment passes it.
        while not rig.counts("flood")["over_demand"]:
            starved.report(rig.directory, [], 10 * LONG_OVERLOAD_S)
            for _ in range(50):
                rig.send_datagram(datagram(FLOOD_VNI, Packet(0, 0).frame()))
                rig.send(Packet(0, 0).frame())
            await asyncio.sleep(0.05)
    await until(lambda: rig.counts() == {"entered": rig.sent, "delivered": rig.sent})


async def test_an_endpoint_that_runs_late_does_not_take_traffic_within_demand_for_excess(start_rig):
    rig, pps, marks = await start_rig(), 50, []
    await rig.flip(stateless(1, demand_pps=pps, deliver_to=rig.deliver_to))
    with rig.nodes["west"].exclusive():
        rig.nodes["west"]._links.by_neighbour["a"].taps.append(lambda _, records: marks.append(records))
        rig.nodes["west"]._links.by_neighbour["a"].update_attention()
    with rig.stopped("west"):
        for number in range(2 * pps):
            rig.send(Packet(0, number).frame())
            time.sleep(1 / pps)  # noqa: ASYNC251
    await rig.all_delivered()
    rig.counts()
    assert [tag & EXCESS for tag, _ in split_records(b"".join(marks))] == [0] * rig.sent


async def test_junk_that_an_endpoint_cannot_keep_up_with_limits_no_tenant(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    west, junk = rig.nodes["west"], record(0, bytes(14)) * 3000
    with connected_socket(str(rig.directory.nodes["west"].vxlan)) as stranger, west.exclusive():
        for _ in range(10):
            send_datagrams(stranger, datagram(VNI + 7, b""), junk)
            rig.send(Packet(0, 0).frame())
            west._datapath.poll()
            west._take_upcalls()
            time.sleep(0.03)  # noqa: ASYNC251
        assert take_notices(rig.directory, west._hosts._notices).stood_s == {}
    await rig.all_delivered()


async def test_a_notice_without_the_secret_sheds_nothing(start_rig):
    rig = await start_rig()
    await rig.flip(routes := stateless(1, demand_pps=0))
    for _ in range(5):
        send_notices(dataclasses.replace(rig.directory, keyring=keyring(b"a guess")), [routes["a"]], 99)
        await asyncio.sleep(0.01)
        for _ in range(100):
            rig.send(Packet(0, 0).frame())
    await until(lambda: rig.counts() == {"entered": 500, "delivered": 500})


def test_a_short_overload_limits_only_the_excess():
    policer = Policer("tenant", Rate(1, 1), Rate(1, 1), (Limit(admitted_pps=9000), Limit(admitted_pps=9000)))
    policer.step(LONG_OVERLOAD_S / 2)
    within, beyond = policer.limits
    assert (within.pps, beyond.pps is None) == (None, False)


def test_excess_is_out_of_the_way_before_traffic_within_demand_is_limited():
    policer = Policer("tenant", Rate(1, 1), Rate(1, 1), (Limit(admitted_pps=1e5), Limit(admitted_pps=1e6)))
    for step in range(1, round(LONG_OVERLOAD_S / STEP_S)):
        policer.step(step * STEP_S)
    within, beyond = policer.limits
    assert (within.pps, beyond.pps < 1000) == (None, True)


def test_brief_overloads_do_not_keep_traffic_within_demand_limited():
    within = Limit(pps=5000)
    policer = Policer("tenant", Rate(1, 1), Rate(1, 1), (within, Limit()))
    within.has_shed = True
    policer.step(STEP_S)
    assert within.pps > 5000


def test_a_limit_at_a_hundredth_of_the_demand_is_out_of_the_way_two_seconds_after_the_last_notice():
    within = Limit(pps=1000)
    policer = Policer("tenant", Rate(1, 1), Rate(1, 1), (within, Limit()))
    for _ in range(round(2 / STEP_S)):
        within.has_shed = True
        policer.step(0)
    assert within.pps > 100_000


def shed_share(full_steps, steps):
    """A queue stands all the while, is judged no overload, and fills its memory in the `full_steps`."""
    policer, shed = Policer("tenant", Rate(1, 1), Rate(1, 1)), 0.0
    within, _ = policer.limits
    for step in range(steps):
        within.admitted_pps = min(within.pps or 1e5, 1e5)
        within.has_shed, shed = within.admitted_pps < 1e5, shed + 1 - within.admitted_pps / 1e5
        policer.step(LONG_OVERLOAD_S / 2, is_full=step in full_steps)
    return shed / steps


def test_a_backlog_that_fills_a_queue_for_a_moment_costs_only_that_moments_packets():
    assert shed_share(range(3), 100) < 0.04


def test_a_queue_that_is_full_again_and_again_is_limited_until_it_has_gone():
    assert shed_share(range(0, 50, 10), 100) > 0.5


def test_a_limit_returns_to_just_under_what_was_carried_once_the_queue_has_gone():
    limit, let_in_pps = Limit(admitted_pps=1e5), [1e5, 1e5]  # The first notice is a step old.
    for step in range(1, 12):
        limit.lower(step * STEP_S, 0.6)
        limit.has_shed = True
        let_in_pps.append(limit.pps)
    limit.relax()
    assert 0.9 < limit.pps / statistics.mean(let_in_pps[:-1]) < 1


def test_batches_are_at_their_longest_for_a_while_after_a_node_has_starved():
    load = MachineLoad(0)
    load.note_starved(STEP_S, 0)
    assert load.least_batch_interval_s(0) < LONGEST_BATCH_S
    load.note_starved(1, 0)
    assert load.least_batch_interval_s(1) == LONGEST_BATCH_S
    assert load.least_batch_interval_s(10) < LONGEST_BATCH_S


def test_a_port_that_sends_just_its_demand_earns_its_burst_back_within_a_minute():
    routes = stateless(1, demand_pps=1000)["west"]
    policer, (row,) = policer_of(routes, routes.demand_by_vni()[VNI]), routes.demand
    for bucket, sent_per_s in ((policer.packets, row.pps), (policer.bytes_, row.pps * row.packet_bytes)):
        assert (bucket.per_s - sent_per_s) * 60 >= bucket.depth


def test_only_the_deployments_that_load_a_node_are_told():
    assert heaviest([("large", 900), ("medium", 300), ("small", 10)]) == ["large", "medium"]


@pytest.mark.parametrize("offered_pps", [1.2e5, 2e5, 1e6])
def test_a_limit_settles_near_what_a_node_can_carry_and_is_lifted_afterwards(offered_pps):
    """The node is a queue that drains at a fixed rate, and sends notices once it has stood for a step."""
    limit, carried_pps, queue, stood_steps = Limit(admitted_pps=offered_pps), 1e5, 0, 0
    served, delays_s = [], []
    for _ in range(2000):
        admitted_pps = min(offered_pps, limit.pps or offered_pps)
        queue += admitted_pps * STEP_S
        served.append(min(queue, carried_pps * STEP_S))
        queue -= served[-1]
        delays_s.append(queue / carried_pps)
        stood_steps = stood_steps + 1 if queue > 1000 else 0
        limit.has_shed = admitted_pps < offered_pps
        if stood_steps > 1:
            limit.lower()
        else:
            limit.relax()
    assert sum(served[1000:]) > 0.9 * carried_pps * STEP_S * 1000
    assert max(delays_s[1000:]) < 0.2
    limit.has_shed = False
    for _ in range(100):
        limit.relax()
    assert limit.pps is None


def test_a_slow_segment_spends_only_so_long_on_excess_while_others_wait():
    class Slow:
        cpu_s = 0

        waiting_copies = 0

        def meet(self, revision, _stamps):
            return revision

        def process(self, _port, frame):
            self.cpu_s += MOST_EXCESS_S / 2.5
            return 0, frame, 0

    slow = Slow()
    loop = PacketLoop(48, lambda: slow.cpu_s)
    loop.set_rule(1, Rule(frozenset({0}), {0: GroupExit(1, 1)}, slow))
    loop.process(0, record(1 | EXCESS, b"excess") * 10 + record(1, b"within") * 10)
    counts = {event: count for _, event, count in loop.take_counts()}
    assert (counts[PacketEvent.RAN], counts[PacketEvent.OVER_DEMAND]) == (13, 7)


@pytest.mark.parametrize(("cores", "left"), [(1, 1), (4, 4), (8, 7), (32, 29), (256, 252)])
def test_nodes_leave_a_few_cores_to_the_control_plane(cores, left):
    assert cores_for_nodes(set(range(cores))) == set(range(cores - left, cores))


def test_a_hold_that_is_being_released_shrinks_though_more_than_a_turns_worth_comes_between_turns():
    machine = NodeMachine("east", square(), segments=None, new_cells=Cells, new_loop=NativeLoop)
    for generation in (1, 2):
        machine.install(stateless(generation)["east"])
        for switch in "bd":
            machine.receive(switch, Bind(generation))
        machine.commit("tenant", (1, 2)[:generation])
    batch = record(200, bytes(60_000)) * 50
    machine.receive_packets("b", batch * 4)
    machine.advance()
    for switch in "bd":
        machine.receive(switch, Close(1, 0))
    for _ in range(10):
        machine.advance()
        machine.receive_packets("b", batch)
        machine.next_turn()
    machine.advance()
    assert (machine.waiting_packets(), machine.counts()["tenant"]) == ({}, {"delivered": 14 * 50})


async def test_packets_are_shed_where_they_enter_before_a_slow_flip_overflows_a_hold():
    machine = NodeMachine("east", square(), segments=None, new_cells=Cells, new_loop=NativeLoop)
    for generation in (1, 2):
        machine.install(stateless(generation)["east"])
        for switch in "bd":
            machine.receive(switch, Bind(generation))
        machine.commit("tenant", (1, 2)[:generation])
    directory, overload = directory_of(square(), one_machine=True), Overload("east")
    batch = record(200, bytes(60_000)) * 100
    with notice_socket(directory, "west") as ingress:
        for second in range(1, MOST_HELD_BYTES * 4 // 5 // len(batch)):
            machine.receive_packets("b", batch)
            machine.advance()
            overload.report_full_holds(directory, machine, second)
            assert second * len(batch) > MOST_HELD_BYTES / 2 or not take_notices(directory, ingress).stood_s
        await until(lambda: ("tenant", NoticeSeverity.FULL) in take_notices(directory, ingress).stood_s)
    assert not machine.counts()
