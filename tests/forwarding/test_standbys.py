"""A standby gets its owner's writes by whichever route works, and does not stand in if it has missed some."""

import math
from collections import deque
from itertools import product

import pytest
from tasuki.forwarding.machine.receipts import OVERDUE_TICKS

from tasuki.forwarding import Deliver, Export, Forward, Ingress, Phase, Run
from tasuki.forwarding.machine.closing import WAKING_TICKS
from tasuki.forwarding.messages import Claim, Writes
from tasuki.forwarding.packets import EXCESS, record
from tests.forwarding.test_machine import Scene
from tests.forwarding.test_rebinding import fence, retry, send, wake
from tests.support.graphs import COUNT, VNI, Graph, square, stateful
from tests.support.network import datagram, frame

SEEDS = range(8)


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


def test_an_owner_that_is_deposed_before_it_notices_a_break_sends_its_cells_by_the_witness():
    scene = Scene(stateful(1, "b"))
    send_unheard(scene, 10, "bd")
    scene.nodes["d"].end_session("b")
    scene.nodes["d"].receive("c", Claim(1, 0))
    scene.pump("d")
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
    assert (len(scene.delivered), scene.progress(1)["d"].behind) == (20, {COUNT.id})
    wake(scene, "b")
    retry(scene)
    send(scene, 10)
    assert (len(scene.delivered), scene.progress(1)["d"].behind) == (40, set())
    assert scene.counts_are_exact()


def test_a_standby_that_was_away_stands_in_if_its_owner_wrote_nothing_meanwhile():
    scene = Scene(stateful(1, "b"))
    send(scene, 10)
    scene.tick_all()
    fence(scene, "d")
    scene.tick_all()
    fence(scene, "b")
    wake(scene, "d")
    send(scene, 10)
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()


def divide(scene, side):
    """Ends every session between these switches and the others."""
    for here, there in product(side, set("abcd") - set(side)):
        scene.cut(here, there)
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
    assert len(scene.delivered) == 10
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
        scene.cut(*link)
    scene.traffic(10)
    scene.run(scene.rng)
    assert not scene.progress(1)["d"].took_over
    assert all(packet.number < 20 for _, packet in scene.delivered)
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
    assert scene.counts("tenant") == {"entered": 40, "delivered": 30, "switch_failure": 10}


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


def test_an_owner_whose_receipts_are_overdue_leaves_its_packets_unrun_for_the_standby():
    scene = Scene(stateful(1, "b"))
    send_unheard(scene, 1, "bd")
    for _ in range(OVERDUE_TICKS):
        scene.tick("b")
    send_unheard(scene, 10, "bd")
    assert scene.nodes["b"].owns(COUNT.id, 1)
    fence(scene, "b")
    send(scene, 10)
    wake(scene, "b")
    assert scene.counts("tenant") == {"entered": 21, "delivered": 20, "switch_failure": 1}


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
def test_what_waits_in_an_owner_that_is_cut_off_leaves_only_if_its_cells_go_on(ending):
    scene = Scene(stateful(1, "b", between="a"))
    send(scene, 10)
    send_unheard(scene, 10, "ba")
    scene.cut("a", "b")
    scene.cut("c", "b")
    assert len(scene.delivered) == 10
    if ending == "heals":
        for _ in range(3):
            retry(scene)
    else:
        second = stateful(2, "b" if ending == "stays the owner" else "d", between="a")
        scene.prepare(second)
        scene.flip(second)
        scene.run()
        assert scene.phases(1) == {Phase.CLOSED}
    assert len(scene.delivered) == (10 if ending == "is replaced" else 20)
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
    assert scene.counts("tenant") == {"entered": 40, "delivered": 30, "switch_failure": 10}


@pytest.mark.parametrize("seed", SEEDS)
def test_nor_if_it_binds_those_routes_only_as_it_wakes(seed):
    """They reach its standby then, whose claims are still on their way."""
    scene, second = Scene(stateful(1, "b"), seed), stateful(2, "b")
    send(scene, 10)
    send_unheard(scene, 10, "bd", "bc")
    scene.paused.add("b")
    for switch in "acd":
        scene.nodes[switch].end_session("b")
        scene.pump(switch)
    send(scene, 10)
    scene.queues.pop(("east", "b"), None)
    scene.nodes["b"].note_standstill()
    for switch in "acd":
        scene.cut("b", switch)
    scene.resume("b")
    scene.prepare(second)
    scene.commit("b", "tenant", (1, 2))
    retry(scene)
    send(scene, 10)
    assert scene.counts_are_exact()
    assert scene.counts("tenant") == {"entered": 40, "delivered": 30, "switch_failure": 10}


def test_an_owner_that_has_stopped_with_a_receipt_for_all_that_has_left_is_not_ahead():
    scene = Scene(stateful(1, "b"))
    send(scene, 10)
    send_unheard(scene, 10, "bd")
    divide(scene, "ab")
    scene.tick_all()
    assert not scene.progress(1)["b"].ahead


@pytest.mark.parametrize("is_replaced", [False, True])
def test_an_owner_that_has_stood_still_runs_its_backlog_only_after_a_new_receipt(is_replaced):
    scene = Scene(stateful(1, "b"))
    send(scene, 10)
    scene.nodes["b"].note_standstill()
    scene.pump("b")
    if is_replaced:
        send_unheard(scene, 10, "bd", "bc")
        fence(scene, "b")
        send(scene, 1)
        wake(scene, "b")
    else:
        send(scene, 11)
    assert scene.counts("tenant") == {"entered": 21, "delivered": 21}


def write_while_the_standbys_side_is_frozen(scene):
    """That side is `west`, `a` and `d`. The owner counts one for flow 0."""
    scene.paused |= {"west", "a", "d"}
    for awake, frozen in ("ba", "bd", "ca", "cd", ("c", "west"), ("east", "d")):
        scene.nodes[awake].end_session(frozen)
        scene.pump(awake)
    scene.run()
    scene.nodes["b"].cells(COUNT.id).increment(0)
    scene.nodes["b"].note_order(COUNT.id, 1, ("the request", 0.0))
    scene.pump("b")
    scene.run()
    scene.paused.clear()
    scene.nodes["d"].note_standstill()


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
def test_so_does_an_owner_wait_to_hear_whether_its_standby_did(standby, seed):
    scene = Scene(stateful(1, "b", between="c"), seed)
    send(scene, 10)
    send_unheard(scene, 10, "bc")
    if standby == "is dead":
        scene.nodes["b"].note_standstill()
        scene.kill("d")
    else:
        scene.paused.add("b")
        for switch in "acd":  # The rack that it delivers to has not missed it.
            scene.nodes[switch].end_session("b")
            scene.pump(switch)
        send(scene, 10)
        scene.queues.pop(("east", "b"), None)
        scene.nodes["b"].note_standstill()
        for switch in "acd":
            scene.cut("b", switch)
        wake(scene, "b")
    for _ in range(WAKING_TICKS):
        scene.tick_all()
    send(scene, 10)
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_other_woken", [False, True])
def test_so_it_does_if_both_have_stood_still_and_it_hears_first_of_the_others_silence(has_other_woken, seed):
    scene = Scene(stateful(1, "b", between="a"), seed)
    send(scene, 10)
    send_unheard(scene, 10, "ba", "bc")
    scene.paused.update("bd")
    for holder in "bd":
        scene.nodes[holder].note_standstill()
        fence(scene, holder)
    wake(scene, "b")
    assert len(scene.delivered) == 10
    if has_other_woken:
        wake(scene, "d")
    for _ in range(WAKING_TICKS):
        scene.tick_all()
    send(scene, 10)
    scene.tick_all()
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()


def test_a_standby_that_has_stood_still_stands_in_for_a_dead_owner_after_that_wait():
    scene = Scene(stateful(1, "b", between="c"))
    send(scene, 10)
    scene.nodes["d"].note_standstill()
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
def test_a_standby_stands_in_for_a_dead_owner_after_such_a_break(seed):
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
    """What the owner sends to its standby arrives so many ticks later."""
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
def test_so_it_is_while_they_fill_a_later_link_of_that_route(was_fast):
    scene, in_flight = (Scene if was_fast else SceneWithASlowRelay)(stateful(1, "b", between="c")), deque()
    if was_fast:
        scene.nodes["c"].recable(square(mbps=1e-5).cabling("c"))
    for mark in (0, 0, 0, EXCESS):
        send_past_the_route(scene, mark)
        tick_with_a_slow_route(scene, in_flight, 4, ("c", "d"))
    assert scene.counts("tenant").get("over_demand") == 1


@pytest.mark.parametrize("seed", SEEDS)
def test_a_standby_whose_take_over_was_given_up_gets_the_cells_whole_although_its_stamp_is_higher(
    seed, monkeypatch
):
    scene = Scene(stateful(1, "b"), seed)
    send(scene, 10)
    fence(scene, "b")
    send(scene, 10)
    wake(scene, "b")
    scene.prepare(third := stateful(3, "b"))
    cells, copies = scene.nodes["b"].cells(COUNT.id), []
    assert scene.nodes["d"].cells(COUNT.id).values != cells.values
    snapshot = cells.snapshot
    monkeypatch.setattr(cells, "snapshot", lambda: copies.append(1) or snapshot())
    scene.commit("west", "tenant", (1, 2, third["west"].generation))
    scene.run(scene.rng)
    assert scene.nodes["d"].cells(COUNT.id).values == cells.values
    send(scene, 10)
    assert len(copies) == 1
    assert scene.progress(3)["d"].confirmed == {COUNT.id}
    assert scene.nodes["d"].cells(COUNT.id).values == cells.values
    assert len(scene.delivered) == scene.sent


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
def test_a_standby_does_not_stand_in_on_the_cells_of_an_earlier_stint(seed):
    """It has kept them while the owner went on in routes without it, and the owner pauses as it returns."""
    scene, alone, third = Scene(stateful(1, "b"), seed), Graph(2, registers=(COUNT,)), stateful(3, "b")
    run = alone.add("b", Run(0, 1), {2: (alone.add("east", Deliver(2)),)})
    alone.add("west", Ingress(1, (1.0,)), {0: (alone.add("a", Forward(), {0: (run,)}),)})
    send(scene, 10)
    scene.prepare(alone.routes())
    scene.flip(alone.routes())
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
def test_a_holder_that_later_routes_leave_out_runs_no_more_for_a_rack_that_has_not_flipped(running):
    scene, graph = Scene(stateful(1, "b")), Graph(2, registers=(COUNT,))
    other = "d" if running == "b" else "b"
    fence(scene, other)
    send(scene, 10)
    wake(scene, other)
    retry(scene)
    graph.add(other, Run(0, 1))
    scene.prepare(graph.routes())
    scene.nodes["east"].commit("tenant", (1, 2), frozenset({"west"}))
    scene.pump("east")
    scene.run()
    send(scene, 10)
    assert len(scene.delivered) == sum(scene.nodes[running].cells(COUNT.id).values.values()) == 10


def test_an_owner_that_no_packet_can_reach_still_serves_controllers():
    graph, outcomes = Graph(1, registers=(COUNT,)), []
    graph.add("west", Ingress(1, (1.0,)), {0: ()})
    graph.add("b", Run(0, 1))
    graph.add("d", Run(0, 1, standby=True))
    graph.stream("bd", Export((COUNT,)), (COUNT,))
    scene = Scene(graph.routes())
    for name in "bd":
        scene.commit(name, "tenant", (1,))
    scene.run()
    assert scene.nodes["b"].owns(COUNT.id, 1)
    scene.nodes["b"].note_order(COUNT.id, 1, ("the request", 0.0))
    scene.nodes["b"].when_safe(COUNT.id, 1, outcomes.append)
    scene.pump("b")
    scene.run()
    assert outcomes == [True]


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_controllers_write_is_safe_only_once_the_standby_has_it(is_cut_off):
    scene, outcomes = Scene(stateful(1, "b")), []
    scene.nodes["b"].note_order(COUNT.id, 1, ("the request", 0.0))
    scene.nodes["b"].when_safe(COUNT.id, 1, outcomes.append)
    scene.pump("b")
    assert not outcomes
    if is_cut_off:
        fence(scene, "b")
        send(scene, 1)
        wake(scene, "b")
    scene.run()
    assert outcomes == [not is_cut_off]


@pytest.mark.xfail(reason="Each side sees only what it would see after the other's crash.", strict=True)
def test_no_write_is_lost_if_the_standby_is_made_the_owner_while_that_goes_on_alone():
    scene, graph = Scene(stateful(1, "b")), Graph(2, registers=(COUNT,))
    fence(scene, "d")
    send(scene, 10)
    run = graph.add("d", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("a", Forward(), {0: (run,)}),)})
    scene.resume("d")
    scene.prepare(graph.routes())
    scene.flip(graph.routes())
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
        wake(scene, "d")
        retry(scene)
        scene.nodes["b"].note_order(COUNT.id, 1, ("the request", 0.0))
        scene.nodes["b"].take("d", math.inf)
        scene.nodes["b"].take("c", math.inf)
    scene.prepare(second)
    cells, copies = scene.nodes["b"].cells(COUNT.id), []
    snapshot = cells.snapshot
    monkeypatch.setattr(cells, "snapshot", lambda: copies.append(1) or snapshot())
    scene.traffic(0 if has_missed_writes else 5)
    scene.flip(second)
    scene.run(scene.rng, steps=1000 * has_missed_writes)
    send(scene, 10)
    assert len(copies) == has_missed_writes
    assert scene.progress(2)["d"].confirmed == {COUNT.id}
    assert scene.nodes["d"].cells(COUNT.id).values == cells.values
    assert len(scene.delivered) == scene.sent


@pytest.mark.xfail(reason="The owner's gate waits for its first receipt.", raises=AssertionError, strict=True)
def test_flows_go_on_while_a_new_standby_is_sent_the_cells():
    """The whole copy is large and its links are slow, so it stays in them, with all that is behind it."""

    def settle():
        while links := [link for link in scene.busy_links() if not is_a_copy(scene.queues[link][0])]:
            scene.step(*links[0])

    def is_a_copy(item):
        return isinstance(item, Writes) and item.replace

    alone = Graph(1, registers=(COUNT,))
    run = alone.add("b", Run(0, 1), {2: (alone.add("east", Deliver(2)),)})
    alone.add("west", Ingress(1, (1.0,)), {0: (alone.add("a", Forward(), {0: (run,)}),)})
    scene, second = Scene(alone.routes()), stateful(2, "b")
    send(scene, 10)
    scene.prepare(second)
    scene.flip(second)
    settle()
    scene.send("west", VNI, frame(0, scene.sent))
    for _ in range(4 * OVERDUE_TICKS):
        settle()
        for name in scene.nodes:
            scene.tick(name)
    meanwhile = len(scene.delivered)
    scene.run()
    assert meanwhile == len(scene.delivered) == 11


def test_a_whole_copy_brings_the_names_of_the_orders_that_are_in_it():
    scene, order = Scene(stateful(1, "b")), ("the request", 0.0)
    fence(scene, "d")
    scene.nodes["b"].note_order(COUNT.id, 1, order)
    wake(scene, "d")
    retry(scene)
    assert scene.nodes["d"].has_carried_out(COUNT.id, order)


def test_links_that_carry_only_register_writes_come_back_after_every_break():
    graph = Graph(1, registers=(COUNT,))
    run = graph.add("b", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    graph.add("d", Run(0, 1, standby=True))
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("a", Forward(), {0: (run,)}),)})
    graph.stream("bd", Export((COUNT,), relays=0), (COUNT,))
    graph.stream("bcd", Export((), witness_of=(COUNT,), relays=1), (COUNT,))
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
