"""A standby gets its owner's writes by whichever route works, and does not stand in if it has missed some."""

from collections import deque
from itertools import product

import pytest

from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Ingress, Page, Phase, Purpose, Run
from tasuki.forwarding.machine.registers.gates import OVERDUE_TICKS
from tasuki.forwarding.messages import CellWrites
from tasuki.forwarding.packets import EXCESS, record
from tasuki.forwarding.snapshots import OrderId, Snapshot
from tasuki.forwarding.terms import ReplicaSet
from tests.forwarding.test_machine import Scene
from tests.forwarding.test_rebinding import fence, retry, send, wake
from tests.support.graphs import COUNT, VNI, Graph, alone, square, stateful, stateless
from tests.support.network import datagram, frame

SEEDS = range(8)
FIRST = ReplicaSet(("b", "d"), 1)


def lost_at_a_gate(packets):
    """Each packet has made one digest."""
    return {"switch_failure": packets, "digest_switch_failure": packets}


def send_unheard(scene, packets, *links):
    """Sends packets while some links lose all that is put into them, and nobody has noticed."""
    for number in range(scene.sent, scene.sent + packets):
        scene.send("west", VNI, frame(number % 4, number))
    scene.sent += packets
    settle_unheard(scene, *links)


def settle_unheard(scene, *links):
    while scene.busy_links():
        if "".join(link := scene.rng.choice(scene.busy_links())) in links:
            del scene.queues[link]
        else:
            scene.step(*link)


def standby_has_all(scene):
    owners, standbys = (scene.nodes[name].cells(COUNT.id).values for name in "bd")
    return owners == standbys and sum(owners.values()) == scene.sent


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("link", ["ba", "ad"])
def test_the_witness_carries_the_writes_while_their_own_route_is_broken(link, seed):
    scene = Scene(stateful(1, "b", between="a"), seed)
    for _ in range(2):
        send(scene, 10)
        scene.cut(*link)
    send(scene, 10)
    scene.tick_all()
    assert standby_has_all(scene)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_witness_that_returns_carries_the_writes_if_their_own_route_does_not(seed):
    scene = Scene(stateful(1, "b", between="a"), seed)
    scene.kill("a")
    fence(scene, "d")
    send(scene, 10)
    wake(scene, "d")
    retry(scene)
    send(scene, 10)
    scene.tick_all()
    assert standby_has_all(scene)


def test_writes_that_a_break_has_lost_are_sent_again_by_the_witness():
    scene = Scene(stateful(1, "b"))
    send_unheard(scene, 10, "bd")
    scene.cut("b", "d")
    scene.run()
    assert standby_has_all(scene)
    assert len(scene.delivered) == 10


def with_a_standby_that_has_missed_writes(seed):
    """The standby is back, and its owner is silent."""
    scene = Scene(stateful(1, "b"), seed)
    send(scene, 10)
    scene.tick_all()
    fence(scene, "d")
    send(scene, 10)
    scene.tick_all()
    fence(scene, "b")
    wake(scene, "d")
    return scene


@pytest.mark.parametrize("seed", SEEDS)
def test_a_standby_that_has_missed_writes_waits_for_its_owner(seed):
    scene = with_a_standby_that_has_missed_writes(seed)
    send(scene, 10)
    assert (len(scene.delivered), scene.progress(1)["d"].lacking) == (20, {COUNT.id})
    wake(scene, "b")
    retry(scene)
    send(scene, 10)
    assert (len(scene.delivered), scene.progress(1)["d"].lacking) == (40, set())
    assert scene.counts_are_exact()


def test_a_standby_that_was_away_cannot_know_that_its_owner_wrote_nothing_meanwhile():
    scene = Scene(stateful(1, "b"))
    send(scene, 10)
    scene.tick_all()
    fence(scene, "d")
    scene.tick_all()
    fence(scene, "b")
    wake(scene, "d")
    send(scene, 10)
    assert len(scene.delivered) == 10
    wake(scene, "b")
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()


def divide(scene, side):
    """Cuts every link between these switches and the others."""
    for here, there in product(side, set("abcd") - set(side)):
        scene.sever(here, there)
    scene.run(scene.rng)


def send_to(scene, switch, packets):
    """Has the ingress use only one of its two switches."""
    scene.cut("west", "c" if switch == "a" else "a")
    send(scene, packets)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("owners_side", ["ba", "bc"])
def test_no_write_is_lost_where_a_partition_leaves_each_holder_one_relay(owners_side, seed):
    scene = Scene(stateful(1, "b", between="a"), seed)
    send(scene, 10)
    scene.tick_all()
    divide(scene, owners_side)
    send_to(scene, owners_side[1], 10)
    assert len(scene.delivered) == (20 if "c" in owners_side else 10)  # The arbiter's side is the majority.
    scene.severed.clear()
    for _ in range(3):
        retry(scene)
    send(scene, 10)
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_standby_that_is_cut_off_runs_nothing_until_it_has_its_owners_last_cells(seed):
    scene = Scene(stateful(1, "b"), seed)
    send(scene, 10)
    send_unheard(scene, 10, "bd")
    for link in ("bd", "cd", "ab", "ac"):
        scene.sever(*link)
    scene.traffic(10)
    scene.run(scene.rng)
    assert not scene.progress(1)["d"].took_over
    assert all(packet.number < 20 for _, packet in scene.delivered)
    scene.severed.clear()
    for _ in range(3):
        retry(scene)
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()


def test_an_owner_that_is_cut_off_with_a_sender_runs_no_more_packets():
    scene = Scene(stateful(1, "b"))
    send(scene, 10)
    scene.tick_all()
    divide(scene, "ab")
    send_to(scene, "a", 10)
    assert len(scene.delivered) == 10
    assert scene.progress(1)["b"].lacking == {COUNT.id}


@pytest.mark.parametrize("seed", SEEDS)
def test_no_write_is_lost_before_an_owner_notices_a_cut(seed):
    """It still reaches both ports. So does an owner whose whole machine wakes from a freeze."""
    scene = Scene(stateful(1, "b"), seed)
    send(scene, 10)
    send_unheard(scene, 10, "bd", "bc")
    fence(scene, "b")
    send(scene, 10)
    wake(scene, "b")
    send(scene, 10)
    assert scene.counts_are_exact()
    assert scene.counts("tenant") == {"entered": 40, "delivered": 30, **lost_at_a_gate(10)}


@pytest.mark.parametrize("ending", ["heals", "goes on alone", "is replaced"])
def test_no_digest_tells_of_a_write_that_can_still_be_lost(ending):
    def told():
        for name in "bd":
            scene.nodes[name].withhold_digests()
        return [digest["count"] for name in "bd" for digest in scene.digests[name].shown()]

    scene = Scene(stateful(1, "b"))
    scene.send("west", VNI, frame(0, 0))
    scene.run()
    scene.send("west", VNI, frame(0, 1))
    settle_unheard(scene, "bd", "bc")
    assert told() == [1]
    if ending == "heals":
        scene.cut("b", "d")
        scene.cut("b", "c")
    else:
        fence(scene, "b" if ending == "is replaced" else "d")
    scene.send("west", VNI, frame(0, 2))
    scene.run()
    for name in "bdb":
        wake(scene, name)
    assert told() == ([1, 2] if ending == "is replaced" else [1, 2, 3])


@pytest.mark.parametrize("do_later_ones_pass", [False, True])
def test_an_owner_whose_receipts_are_overdue_leaves_its_packets_unrun_for_the_standby(do_later_ones_pass):
    scene = Scene(stateful(1, "b"))
    send_unheard(scene, 1, "bd")
    for _ in range(OVERDUE_TICKS):
        scene.tick("b")
    send_unheard(scene, 10, "bd")
    assert scene.nodes["b"].owns(COUNT.id, 1)
    fence(scene, "b")
    send(scene, 10 * do_later_ones_pass)
    wake(scene, "b")
    send(scene, 10 * (not do_later_ones_pass))
    outcome = {"delivered": 10, "overtaken": 10} if do_later_ones_pass else {"delivered": 20}
    assert scene.counts("tenant") == {"entered": 21, **lost_at_a_gate(1), **outcome}
    assert scene.counts_are_exact()


def test_an_owner_that_runs_a_backlog_as_it_wakes_lets_none_of_it_out_if_it_was_replaced():
    scene = Scene(stateful(1, "b"))
    send(scene, 10)
    send_unheard(scene, 10, "bd", "bc")
    fence(scene, "b")
    send(scene, 1)
    wake(scene, "b")
    assert scene.counts("tenant") == {"entered": 21, "delivered": 11, **lost_at_a_gate(10)}
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("silent", ["d", "c", "a"])
def test_packets_that_wait_for_a_silent_standby_or_relay_all_go_on_in_order(silent, seed):
    scene = Scene(stateful(1, "b", between="a"), seed)
    scene.cut("west", "c" if silent == "c" else "a")
    scene.paused.add(silent)
    for _ in range(2 * OVERDUE_TICKS):
        send(scene, 2)
        scene.tick("b")
    fence(scene, silent)
    assert [packet.number for _, packet in scene.delivered] == list(range(scene.sent))
    assert scene.counts_are_exact()


@pytest.mark.parametrize("ending", ["heals", "stays the owner", "is replaced"])
def test_what_waits_in_an_owner_that_is_cut_off_is_dropped_once_its_standby_has_gone_on(ending):
    scene = Scene(stateful(1, "b", between="a"))
    send(scene, 10)
    send_unheard(scene, 10, "ba")
    scene.sever("a", "b")
    scene.sever("c", "b")
    scene.run()
    assert len(scene.delivered) == 10
    scene.severed.clear()
    if ending == "heals":
        for _ in range(3):
            retry(scene)
    else:
        second = stateful(2, "b" if ending == "stays the owner" else "d", between="a")
        scene.prepare(second)
        scene.flip(second)
        scene.run()
        assert scene.phases(1) == {Phase.CLOSED}
    assert scene.counts("tenant") == {"entered": 20, "delivered": 10, **lost_at_a_gate(10)}
    send(scene, 10)
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("hears_of_the_flip", ["before", "after"])
def test_an_owner_that_wakes_into_a_flip_lets_nothing_out_that_its_standby_has_overtaken(
    hears_of_the_flip, seed
):
    """The new routes keep it as the owner, and were laid before it stood still."""
    scene = Scene(stateful(1, "b"), seed)
    send(scene, 10)
    scene.prepare(stateful(2, "b"))
    send_unheard(scene, 10, "bd", "bc")
    scene.paused.add("b")
    for switch in "acd":  # The rack that it delivers to has not missed it.
        scene.nodes[switch].end_session("b")
        scene.pump(switch)
    send(scene, 10)
    scene.commit("west", "tenant", (1, 2))
    scene.run()
    scene.queues.pop(("east", "b"), None)
    if hears_of_the_flip == "before":
        scene.nodes["b"].commit("tenant", (1, 2))
    for switch in "acd":
        scene.cut("b", switch)
    scene.nodes["b"].commit("tenant", (1, 2))
    wake(scene, "b")
    retry(scene)
    send(scene, 10)
    assert scene.counts_are_exact()
    assert scene.counts("tenant") == {"entered": 40, "delivered": 30, **lost_at_a_gate(10)}


@pytest.mark.parametrize("seed", SEEDS)
def test_an_owner_that_binds_new_routes_as_it_wakes_lets_nothing_out_that_was_overtaken(seed):
    """The new routes reach its standby."""
    scene, second = Scene(stateful(1, "b"), seed), stateful(2, "b")
    send(scene, 10)
    send_unheard(scene, 10, "bd", "bc")
    scene.paused.add("b")
    for switch in "acd":
        scene.nodes[switch].end_session("b")
        scene.pump(switch)
    send(scene, 10)
    scene.queues.pop(("east", "b"), None)
    for switch in "acd":
        scene.cut("b", switch)
    scene.resume("b")
    scene.prepare(second)
    scene.commit("b", "tenant", (1, 2))
    retry(scene)
    send(scene, 10)
    assert scene.counts_are_exact()
    assert scene.counts("tenant") == {"entered": 40, "delivered": 30, **lost_at_a_gate(10)}


def write_while_the_standbys_side_is_frozen(scene):
    """That side is `west`, `a` and `d`. The owner counts one for flow 0."""
    scene.paused |= {"west", "a", "d"}
    for awake, frozen in ("ba", "bd", "ca", "cd", ("c", "west"), ("east", "d")):
        scene.nodes[awake].end_session(frozen)
        scene.pump(awake)
    scene.run()
    scene.nodes["b"].cells(COUNT.id).increment(0)
    scene.nodes["b"].note_order(COUNT.id, 1, OrderId(1))
    scene.pump("b")
    scene.run()
    scene.paused.clear()


def counts_of_the_backlog(scene, unnoticed=None):
    """The side wakes, and sends three packets of flow 0 before any link is back."""
    for frozen, awake in ("ab", "ac", "db", "dc", ("west", "c"), ("d", "east")):
        if frozen + awake != unnoticed:
            scene.nodes[frozen].end_session(awake)
    for number in range(3):
        scene.send("west", VNI, frame(0, number))
    for link in (("west", "a"), ("a", "d")):
        while link in scene.queues:
            scene.step(*link)
    settle_unheard(scene, "ab", "ac", "db", "dc")
    scene.cut("d", "c")
    for _ in range(4):
        retry(scene)
    return [packet.steps[0].counts["count"] for _, packet in scene.delivered]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_standby_that_wakes_with_a_backlog_waits_to_hear_whether_its_owner_went_on(seed):
    """Both routes cross one switch, so where they have broken says nothing."""
    scene = Scene(stateful(1, "b", between="c"), seed)
    write_while_the_standbys_side_is_frozen(scene)
    assert counts_of_the_backlog(scene) == [2, 3, 4]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("standby", ["has taken over", "is dead"])
def test_an_owner_that_wakes_goes_on_only_if_its_standby_has_not_taken_over(standby, seed):
    scene = Scene(stateful(1, "b", between="c"), seed)
    send(scene, 10)
    send_unheard(scene, 10, "bc")
    if standby == "is dead":
        scene.kill("d")
    else:
        scene.paused.add("b")
        for switch in "acd":  # The rack that it delivers to has not missed it.
            scene.nodes[switch].end_session("b")
            scene.pump(switch)
        send(scene, 10)
        scene.queues.pop(("east", "b"), None)
        for switch in "acd":
            scene.cut("b", switch)
        wake(scene, "b")
    retry(scene)
    send(scene, 10)
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_other_woken", [False, True])
def test_no_write_is_lost_if_both_holders_are_paused_and_the_owner_wakes_first(has_other_woken, seed):
    scene = Scene(stateful(1, "b", between="a"), seed)
    send(scene, 10)
    send_unheard(scene, 10, "ba", "bc")
    scene.paused.update("bd")
    for holder in "bd":
        fence(scene, holder)
    wake(scene, "b")
    if has_other_woken:
        wake(scene, "d")
    else:
        fence(scene, "d")  # The arbiter's dial has failed.
    retry(scene)
    send(scene, 10)
    scene.tick_all()
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()


def test_a_standby_stands_in_for_a_dead_owner_although_both_routes_cross_the_arbiter():
    scene = Scene(stateful(1, "b", between="c"))
    send(scene, 10)
    scene.kill("b")
    send(scene, 10)
    while scene.nodes["d"].needs_tick:
        scene.tick_all()
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_break_of_the_witnesss_route_that_has_healed_is_no_sign_of_a_dead_owner(seed):
    """The standby notices the loss of its own link to the witness's relay last."""
    scene = Scene(stateful(1, "b"), seed)
    scene.cut("b", "c")
    for _ in range(3):
        retry(scene)
    write_while_the_standbys_side_is_frozen(scene)
    assert counts_of_the_backlog(scene, unnoticed="dc") == [2, 3, 4]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_standby_replaces_a_dead_owner_after_a_link_between_them_has_broken(seed):
    scene = Scene(stateful(1, "b"), seed)
    scene.cut("b", "c")
    for _ in range(3):
        retry(scene)
    send(scene, 10)
    scene.kill("b")
    send(scene, 10)
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()


def tick_with_a_slow_route(scene, in_flight, lag_ticks, link=("b", "d")):
    """What the owner sends to its standby arrives `lag_ticks` ticks later."""
    scene.tick("b")
    while link[0] != "b" and ("b", link[0]) in scene.queues:
        scene.step("b", link[0])
    in_flight.append(scene.queues.pop(link, deque()))
    if len(in_flight) > lag_ticks and (arriving := in_flight.popleft()):
        scene.queues[link] = arriving
    scene.run()


def send_past_the_route(scene, mark=0):
    scene.nodes["west"].enter(record(mark, datagram(VNI, frame(0, scene.sent))))
    scene.sent += 1
    scene.pump("west")
    scene.step("west", "a")
    scene.step("a", "b")


def test_a_slow_route_to_the_standby_does_not_keep_stopping_the_owner():
    scene, in_flight, lag_ticks = Scene(stateful(1, "b")), deque(), 4 * OVERDUE_TICKS
    for tick in range(10 * lag_ticks):
        send_past_the_route(scene)
        tick_with_a_slow_route(scene, in_flight, lag_ticks)
        assert tick < 5 * lag_ticks or scene.nodes["b"].cells(COUNT.id).values[0] == scene.sent


@pytest.mark.parametrize("is_full", [False, True])
def test_excess_is_shed_unrun_only_while_writes_fill_the_route_to_the_standby(is_full):
    scene, in_flight = Scene(stateful(1, "b")), deque()
    if is_full:
        scene.nodes["b"].recable(square(mbps=1e-5).cabling("b"))
    for mark in (0, 0, 0, EXCESS):
        send_past_the_route(scene, mark)
        tick_with_a_slow_route(scene, in_flight, 4)
    for _ in range(3 * OVERDUE_TICKS):
        tick_with_a_slow_route(scene, in_flight, 4)
    shed = {"over_demand": 1} if is_full else {}
    assert scene.counts("tenant") == {"entered": 4, "delivered": 4 - is_full, **shed}
    assert len(scene.delivered) == 4 - is_full
    assert not scene.nodes["b"].needs_tick
    send_past_the_route(scene, EXCESS)
    scene.run()
    assert len(scene.delivered) == 5 - is_full


class SceneWithASlowRelay(Scene):
    def prepare(self, routes):
        self.nodes["c"].recable(square(mbps=1e-5).cabling("c"))
        super().prepare(routes)


@pytest.mark.parametrize("was_fast", [False, True])
def test_excess_is_shed_while_writes_fill_a_later_link_of_the_route_to_the_standby(was_fast):
    scene, in_flight = (Scene if was_fast else SceneWithASlowRelay)(stateful(1, "b", between="c")), deque()
    if was_fast:
        scene.nodes["c"].recable(square(mbps=1e-5).cabling("c"))
        send(scene, 1)  # Its receipt tells of the new speed.
    for mark in (0, 0, 0, EXCESS):
        send_past_the_route(scene, mark)
        tick_with_a_slow_route(scene, in_flight, 4, ("c", "d"))
    assert scene.counts("tenant").get("over_demand") == 1


@pytest.mark.parametrize("seed", SEEDS)
def test_a_holder_that_was_written_off_takes_the_new_cells_and_its_own_do_not_come_back(seed):
    scene = Scene(stateful(1, "b"), seed)
    send(scene, 10)
    fence(scene, "b")
    send(scene, 10)
    fence(scene, "d")
    scene.resume("b")
    scene.prepare(second := alone(2, "b", after=[ReplicaSet(("b",), 1, is_short=True)]))
    scene.flip(second)
    scene.run(scene.rng)
    assert scene.progress(2)["b"].recovered == {COUNT.id: 2}
    wake(scene, "d")
    scene.prepare(third := stateful(3, "b", after=[ReplicaSet(("b",), 2)]))
    scene.flip(third)
    scene.run(scene.rng)
    send(scene, 10)
    assert scene.progress(3)["d"].confirmed == {COUNT.id}
    assert [sum(scene.nodes[name].cells(COUNT.id).values.values()) for name in "bd"] == [20, 20]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("hears_of_the_flip", ["before", "after"])
def test_a_flip_that_keeps_a_silent_owner_keeps_what_its_standby_ran_in_the_old_routes(
    hears_of_the_flip, seed
):
    scene, second = Scene(stateful(1, "b"), seed), stateful(2, "b")
    send(scene, 10)
    scene.prepare(second)
    scene.paused.add("b")
    scene.traffic(10)
    scene.run()
    if hears_of_the_flip == "before":
        scene.commit("west", "tenant", (1, 2))
        scene.run()
    fence(scene, "b")
    scene.commit("west", "tenant", (1, 2))
    scene.run()
    assert len(scene.delivered) == 20
    wake(scene, "b")
    retry(scene)
    send(scene, 10)
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_standby_does_not_take_over_with_cells_from_an_earlier_time_as_standby(seed):
    """It has kept them while the owner went on in routes without it, and the owner pauses as it returns."""
    scene, third = Scene(stateful(1, "b"), seed), stateful(3, "b", after=[FIRST, ReplicaSet(("b",), 2)])
    send(scene, 10)
    scene.prepare(second := alone(2, "b", after=[FIRST]))
    scene.flip(second)
    scene.run()
    send(scene, 10)
    scene.prepare(third)
    fence(scene, "b")
    scene.commit("west", "tenant", (1, 2, 3))
    scene.run()
    send(scene, 10)
    assert len(scene.delivered) == 20
    wake(scene, "b")
    for _ in range(3):
        retry(scene)
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()


@pytest.mark.parametrize("running", "bd")
def test_later_routes_do_not_begin_while_a_holder_runs_for_a_rack_that_has_not_flipped(running):
    scene, graph = Scene(stateful(1, "b")), Graph(2, registers=(COUNT,))
    other = "d" if running == "b" else "b"
    fence(scene, other)
    send(scene, 10)
    wake(scene, other)
    retry(scene)
    graph.add(other, Run(0, 1))
    graph.earlier_holders = (FIRST,)
    scene.prepare(graph.routes())
    scene.nodes["east"].commit("tenant", (1, 2), frozenset({"west"}))
    scene.pump("east")
    scene.run()
    send(scene, 10)
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()
    assert not scene.nodes[other].owns(COUNT.id, 2)


def test_an_owner_that_no_packet_can_reach_still_serves_controllers():
    graph, outcomes = Graph(1, registers=(COUNT,)), []
    graph.add("west", Ingress(1, (1.0,)), {0: ()})
    graph.add("b", Run(0, 1))
    graph.add("d", Run(0, 1, standby=True))
    graph.stream("bd", Purpose.WRITES)
    scene = Scene(graph.routes())
    for name in "bd":
        scene.commit(name, "tenant", (1,))
    scene.run()
    assert scene.nodes["b"].owns(COUNT.id, 1)
    scene.nodes["b"].note_order(COUNT.id, 1, OrderId(1))
    scene.nodes["b"].when_safe(COUNT.id, 1, outcomes.append)
    scene.pump("b")
    scene.run()
    assert outcomes == [True]


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_controllers_write_is_safe_only_once_the_standby_has_it(is_cut_off):
    scene, outcomes = Scene(stateful(1, "b")), []
    scene.nodes["b"].note_order(COUNT.id, 1, OrderId(1))
    scene.nodes["b"].when_safe(COUNT.id, 1, outcomes.append)
    scene.pump("b")
    assert not outcomes
    if is_cut_off:
        fence(scene, "b")
        send(scene, 1)
        wake(scene, "b")
    scene.run()
    assert outcomes == [not is_cut_off]


def test_no_write_is_lost_if_the_standby_is_made_the_owner_while_the_old_owner_runs_alone():
    scene, second = Scene(stateful(1, "b")), alone(2, "d", after=[FIRST], hand_overs=["bad"])
    fence(scene, "d")
    send(scene, 10)
    scene.resume("d")
    scene.prepare(second)
    scene.flip(second)
    scene.run()
    send(scene, 10)
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_missed_writes", [False, True])
def test_a_flip_sends_a_standby_the_cells_only_if_it_lacks_them(has_missed_writes, seed, monkeypatch):
    scene, second = Scene(stateful(1, "b"), seed), stateful(2, "b")
    send(scene, 10)
    if has_missed_writes:
        fence(scene, "d")
        send(scene, 10)
    cells, copies = scene.nodes["b"].cells(COUNT.id), []
    snapshot = cells.snapshot
    monkeypatch.setattr(cells, "snapshot", lambda: copies.append(1) or snapshot())
    scene.resume("d")
    scene.prepare(second)
    scene.traffic(0 if has_missed_writes else 5)
    scene.flip(second)
    scene.run(scene.rng, steps=1000 * has_missed_writes)
    send(scene, 10)
    assert len(copies) == has_missed_writes
    assert scene.progress(2)["d"].confirmed == {COUNT.id}
    assert scene.nodes["d"].cells(COUNT.id).values == cells.values
    assert len(scene.delivered) == scene.sent


def test_packets_wait_while_a_new_standby_is_sent_the_cells_and_then_all_leave():
    """The whole copy is large and its links are slow, so it stays in them, with all that is behind it."""

    def settle():
        while links := [link for link in scene.busy_links() if not is_a_copy(scene.queues[link][0])]:
            scene.step(*links[0])

    def is_a_copy(item):
        return isinstance(item, CellWrites) and item.updates[0].since is None

    scene, second = Scene(alone(1, "b")), stateful(2, "b")
    send(scene, 10)
    for name, routes in second.items():
        scene.install(name, routes)
    settle()
    assert scene.progress(2)["d"].is_catching_up
    scene.flip(second)
    settle()
    scene.send("west", VNI, frame(0, scene.sent))
    for _ in range(4 * OVERDUE_TICKS):
        settle()
        for name in scene.nodes:
            scene.tick(name)
    meanwhile = len(scene.delivered)
    scene.run()
    assert (meanwhile, len(scene.delivered)) == (10, 11)


def counted_on(scene, switch):
    return sum(scene.nodes[switch].cells(COUNT.id).values.values())


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("lost", "bd")
def test_a_holder_that_has_lost_the_other_shows_only_what_the_arbiter_has(lost, seed):
    scene, left = Scene(stateful(1, "b"), seed), "bd".replace(lost, "")
    send(scene, 10)
    fence(scene, lost)
    send(scene, 10)
    assert len(scene.delivered) == counted_on(scene, "c") == 20
    send_unheard(scene, 10, f"{left}c")
    assert len(scene.delivered) == counted_on(scene, "c") == 20
    scene.cut(left, "c")
    retry(scene)
    scene.tick_all()
    assert len(scene.delivered) == counted_on(scene, "c") == 30
    assert scene.counts_are_exact()


def test_a_whole_copy_brings_the_names_of_the_orders_that_are_in_it():
    scene, order = Scene(stateful(1, "b")), OrderId(1)
    fence(scene, "d")
    scene.nodes["b"].note_order(COUNT.id, 1, order)
    wake(scene, "d")
    retry(scene)
    assert scene.nodes["d"].has_carried_out(COUNT.id, order.name)


def test_links_that_carry_only_register_writes_come_back_after_every_break():
    graph = Graph(1, registers=(COUNT,))
    run = graph.add("b", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    graph.add("d", Run(0, 1, standby=True))
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("a", Forward(), {0: (run,)}),)})
    graph.stream("bd", Purpose.WRITES)
    graph.stream("bcd", Purpose.WITNESS, arbiter="c")
    scene = Scene(graph.routes())
    for _ in range(3):
        fence(scene, "b")
        wake(scene, "b")
        retry(scene)
        send(scene, 5)
    scene.tick_all()
    assert len(scene.delivered) == 15
    assert standby_has_all(scene)


def test_a_generation_that_is_removed_just_as_its_routes_break_is_left_alone():
    scene = Scene(stateful(1, "b"))
    scene.nodes["b"].end_session("d")
    scene.remove("b", 1)
    assert not scene.nodes["b"].progress()


@pytest.mark.parametrize("seed", SEEDS)
def test_packets_that_never_left_for_the_standby_run_at_their_own_entry_once_the_owner_runs_again(seed):
    """The packets bore the next hop's tag, and that number names another entry on the owner."""
    graph = Graph(1, registers=(COUNT,))
    deliver = graph.add("east", Deliver(2))
    spare = graph.add("d", Run(0, 1, standby=True), {2: (graph.add("b", Forward(), {0: (deliver,)}),)})
    run = graph.add("b", Run(0, 1), {2: (deliver,), TO_STANDBY: (graph.add("a", Forward(), {0: (spare,)}),)})
    ways = [(graph.add("c", Forward(), {0: hops}),) for hops in ((run,), (spare, run))]
    graph.add("west", Ingress(1, (0.5, 0.5)), dict(enumerate(ways)))
    graph.stream(["b", "d"], Purpose.WRITES)
    graph.stream(["b", "c", "d"], Purpose.WITNESS, arbiter="c")
    scene = Scene(graph.routes(), seed)
    for number in range(40):  # The standby gets some flows, so the owner yields to it.
        scene.paused = {"a"} if number >= 20 else set()
        scene.send("west", VNI, frame(number % 20 * 7919, number))
        scene.run(scene.rng)
    assert 20 < len(scene.delivered) < 40
    scene.sever("a", "b")
    scene.kill("d")
    scene.run(scene.rng)
    assert len(scene.delivered) == 40
    assert all(len(packet.steps) == 1 for _, packet in scene.delivered)
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_standby_gets_the_vote_if_the_owner_has_restarted_while_the_arbiter_was_away(seed):
    """The owner's links work again, so only the owner itself can say that it has lost the streams."""
    scene = Scene(stateful(1, "b"), seed)
    send(scene, 10)
    fence(scene, "c")
    scene.kill("b")
    scene.bring_up("b")
    wake(scene, "c")
    for _ in range(3):
        retry(scene)
    send(scene, 10)
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()


def test_stored_cells_bring_back_the_marks_that_they_had_met():
    before, after = Scene(alone(1, "b")), Scene(stateless(1))
    send(before, 10)
    node = before.nodes["b"]
    stored = Snapshot(pages=(Page(0, 0, node.cells(COUNT.id).snapshot()),), marks=node.marks(COUNT.id))
    after.nodes["b"].restore_cells(COUNT, 2, stored)
    after.prepare(alone(2, "b"))
    assert after.nodes["b"].marks(COUNT.id) == stored.marks != b""
