"""After a failure, later packets wait for earlier ones that are in sight. The others are counted as late."""

import pytest

from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Ingress, Phase, Purpose, Resume, Run
from tasuki.forwarding.machine.waits import BACKUP_PATIENCE_TICKS, PATIENCE_TICKS
from tests.forwarding.test_machine import Scene
from tests.forwarding.test_order import resume_along, ticks, without_backups
from tests.forwarding.test_overtaking import run_without
from tests.support.graphs import COUNT, VNI, Graph, stateless
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.network import frame


def send(scene: Scene, packets: int = 1) -> None:
    for _ in range(packets):
        scene.send("west", VNI, frame(0, scene.sent))
        scene.sent += 1


def arrivals(scene: Scene) -> list[int]:
    return [packet.number for _, packet in scene.delivered]


def on_a_long_backup(seed: int = 0) -> Scene:
    """The way from a to b is cut, and packets go by c and d."""
    graph = Graph(1)
    deliver = graph.add("east", Deliver(2))
    backup = graph.add("c", Forward(), {0: (graph.add("d", Forward(), {0: (deliver,)}),)})
    run = graph.add("a", Run(0, 1), {2: (graph.add("b", Forward(), {0: (deliver,)}), backup)})
    graph.add("west", Ingress(1, (1.0,)), {0: (run,)})
    scene = Scene(graph.routes(), seed)
    scene.cut("a", "b")
    return scene


@pytest.mark.parametrize("seed", range(20))
def test_a_hop_that_returns_passes_no_packet_on_its_backup(seed):
    scene = on_a_long_backup(seed)
    scene.traffic(10)
    scene.retry("a")
    scene.traffic(30)
    scene.run(scene.rng)
    assert all(
        [each.number for each in flow] == sorted(each.number for each in flow) for flow in scene.flows()
    )
    scene.paused.add("c")
    send(scene)
    scene.run()
    assert scene.counts("tenant") == {"entered": 41, "delivered": 41}


def stuck_on_the_backup_when_the_hop_returns() -> Scene:
    scene = on_a_long_backup()
    scene.cut("d", "east")
    send(scene, 2)
    scene.run()
    scene.retry("a")
    scene.run()
    send(scene, 2)
    ticks(scene, BACKUP_PATIENCE_TICKS // 2)
    assert not scene.delivered
    return scene


def test_a_hop_that_returns_waits_for_packets_that_are_buffered_on_its_backup():
    scene = stuck_on_the_backup_when_the_hop_returns()
    assert not scene.progress(1)["a"].buffered
    scene.retry("d")
    scene.run()
    assert arrivals(scene) == [0, 1, 2, 3]
    assert scene.counts("tenant") == {"entered": 4, "delivered": 4}


def test_packets_that_stay_on_a_backup_hold_up_later_ones_for_a_second_and_are_then_late():
    scene = stuck_on_the_backup_when_the_hop_returns()
    ticks(scene, BACKUP_PATIENCE_TICKS // 2)
    scene.retry("d")
    scene.run()
    assert arrivals(scene) == [2, 3, 0, 1]
    assert scene.counts("tenant") == {"entered": 4, "delivered": 4, "late": 2}


def test_packets_that_queue_on_a_slow_backup_for_over_a_second_keep_their_order():
    scene = on_a_long_backup()
    scene.paused.add("d")
    send(scene)
    scene.run()
    scene.retry("a")
    scene.run()
    send(scene)
    ticks(scene, 3 * BACKUP_PATIENCE_TICKS)
    scene.resume("d")
    scene.run()
    assert (arrivals(scene), scene.counts("tenant")) == ([0, 1], {"entered": 2, "delivered": 2})


def test_a_flip_leaves_no_packet_behind_a_barrier():
    scene, second = stuck_on_the_backup_when_the_hop_returns(), without_backups(2, "c", "b").routes()
    scene.prepare(second)
    scene.flip(second)
    ticks(scene, BACKUP_PATIENCE_TICKS)
    assert arrivals(scene) == [2, 3]
    assert scene.progress(1)["a"].phase is Phase.CLOSED


def test_what_a_switch_held_when_it_was_cut_off_is_late():
    scene = on_a_long_backup()
    scene.retry("a")
    scene.run()
    scene.cut("b", "east")
    send(scene, 2)
    scene.run()
    scene.cut("a", "b")
    send(scene, 2)
    scene.run()
    scene.retry("b")
    scene.run()
    assert arrivals(scene) == [2, 3, 0, 1]
    assert scene.counts("tenant")["late"] == 2


def resumed_by_way_of_c() -> Scene:
    """Packet 0 has run on a, and is held up at c on its new way. Packet 1 is at its port."""
    graph = Graph(1)
    run = graph.add("a", Run(0, 1), {2: (graph.add("b", Forward(), {0: (graph.add("east", Deliver(2)),)}),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (run,)})
    scene, second = Scene(graph.routes()), without_backups(2, "a", "d")
    send(scene)
    scene.cut("a", "b")
    scene.run()
    resume_along(second, Resume(1, 0, 2), "acb")
    scene.prepare(second.routes())
    scene.paused.add("c")
    scene.commit("west", "tenant", (1, 2))
    scene.run()
    send(scene)
    scene.run()
    return scene


def test_a_port_waits_for_resumed_packets_on_a_slow_way_however_long_they_take():
    scene = resumed_by_way_of_c()
    ticks(scene, 3 * PATIENCE_TICKS)
    scene.resume("c")
    scene.run()
    assert arrivals(scene) == [0, 1]
    assert "late" not in scene.counts("tenant")


def test_a_port_goes_on_with_no_leader_if_the_way_of_its_resumed_packets_breaks():
    scene = resumed_by_way_of_c()
    scene.cut("c", "b")
    ticks(scene, PATIENCE_TICKS + 1)
    assert arrivals(scene) == [1]
    scene.resume("c")
    scene.retry("b")
    scene.run()
    assert arrivals(scene) == [1, 0]
    assert scene.counts("tenant")["late"] == 1


def test_a_port_gives_up_its_order_before_it_would_drop_a_packet(monkeypatch):
    monkeypatch.setattr("tasuki.forwarding.machine.traffic.holds.MOST_HELD_BYTES", 4000)
    scene = resumed_by_way_of_c()
    for _ in range(200):
        send(scene)
        scene.run()
    scene.resume("c")
    scene.run()
    assert arrivals(scene) == [*range(1, 202), 0]
    assert scene.counts("tenant") == {"entered": 202, "delivered": 202, "late": 1}


@known_issue("The packets behind the barrier are not resumed. They stay in the routes that deliver first.")
def test_packets_that_are_resumed_from_ahead_of_a_barrier_are_counted_as_late_until_they_keep_their_order():
    scene, second = stuck_on_the_backup_when_the_hop_returns(), without_backups(2, "c", "b")
    resume_along(second, Resume(1, 0, 0), "dcb")
    scene.prepare(routes := second.routes())
    scene.flip(routes)
    ticks(scene, 2)
    is_in_order = arrivals(scene) == [0, 1, 2, 3]
    assert scene.counts("tenant") == {"entered": 4, "delivered": 4} | ({} if is_in_order else {"late": 2})
    expect_once_mended(is_in_order)


@known_issue("The switch passes the packet on before it learns that the session has ended.")
def test_a_packet_that_comes_out_of_a_healed_link_ahead_of_its_end_is_lost_or_counted_as_late():
    scene = Scene(stateless(1))
    send(scene)
    run_without(scene, ("a", "b"))
    scene.nodes["a"].end_session("b")
    send(scene)
    run_without(scene, ("a", "b"))
    scene.run()
    scene.cut("a", "b")
    ticks(scene, 2)
    assert arrivals(scene)[0] == 1
    expect_once_mended(arrivals(scene) == [1] or scene.counts("tenant").get("late") == 1)


def test_resumed_packets_are_late_if_a_barrier_comes_to_their_entry_after_they_have_left():
    """The barrier of a is still on its way to d when that hears of the flip."""
    scene, second = on_a_long_backup(), without_backups(2, "c", "b")
    scene.cut("d", "east")
    send(scene, 2)
    scene.run()
    resume_along(second, Resume(1, 0, 0), "dcb")
    scene.prepare(second.routes())
    scene.retry("a")
    for step in (lambda: None, lambda: send(scene, 2), lambda: scene.commit("d", "tenant", (1, 2))):
        step()
        while links := [link for link in scene.busy_links() if link != ("a", "c")]:
            scene.step(*links[0])
    ticks(scene, 2)
    assert arrivals(scene) == [2, 3, 0, 1]
    assert scene.counts("tenant") == {"entered": 4, "delivered": 4, "late": 2}


def test_packets_that_are_stuck_beyond_an_owner_are_late_if_it_passes_later_ones_to_its_standby():
    """One flow runs on b, and leaves by a. Another goes straight to the standby d, which asks to run."""
    by_the_owner, by_the_standby = 4999, 0
    graph = Graph(1, registers=(COUNT,))
    deliver = graph.add("east", Deliver(2))
    spare = graph.add("d", Run(0, 1, standby=True), {2: (deliver,)})
    onward = graph.add("a", Forward(), {0: (graph.add("d", Forward(), {0: (deliver,)}),)})
    run = graph.add("b", Run(0, 1), {2: (onward,), TO_STANDBY: (spare,)})
    ways = {group: (graph.add("c", Forward(), {0: (hop,)}),) for group, hop in enumerate((run, spare))}
    graph.add("west", Ingress(1, (0.5, 0.5)), ways)
    graph.stream("bd", Purpose.WRITES)
    graph.stream("bcd", Purpose.WITNESS, arbiter="c")
    scene = Scene(graph.routes())
    scene.sever("a", "d")
    for number, flow in enumerate((by_the_owner, by_the_standby, by_the_owner)):
        scene.send("west", VNI, frame(flow, number))
        ticks(scene, 2)
    assert arrivals(scene) == [1, 2]
    scene.severed.clear()
    scene.retry("a")
    scene.run()
    assert arrivals(scene) == [1, 2, 0]
    assert scene.counts("tenant") == {"entered": 3, "delivered": 3, "late": 1}


@known_issue("No node knows of the packets that are beyond a hop when it fails.")
def test_a_packet_in_flight_beyond_a_failing_hop_keeps_its_order_or_is_counted_as_late():
    scene = Scene(stateless(1))
    send(scene)
    run_without(scene, ("b", "east"))
    scene.cut("a", "b")
    send(scene)
    run_without(scene, ("b", "east"))
    scene.run()
    ticks(scene, 2)
    assert sorted(arrivals(scene)) == [0, 1]
    expect_once_mended(arrivals(scene) == [0, 1] or scene.counts("tenant").get("late") == 1)


@known_issue("A port whose holds are full cannot make its sources wait.")
def test_a_port_keeps_its_order_although_its_holds_are_full(monkeypatch):
    monkeypatch.setattr("tasuki.forwarding.machine.traffic.holds.MOST_HELD_BYTES", 4000)
    scene = resumed_by_way_of_c()
    for _ in range(200):
        send(scene)
        scene.run()
    scene.resume("c")
    scene.run()
    assert sorted(arrivals(scene)) == list(range(202))
    expect_once_mended(arrivals(scene) == list(range(202)))
