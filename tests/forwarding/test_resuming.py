"""One `Run` for each pass takes all resumed packets, from however many places, and sorts them."""

import cProfile
import pstats

import pytest

from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Ingress, Resume, Run
from tasuki.forwarding.entries import Purpose
from tasuki.forwarding.machine import PacketBatch
from tasuki.forwarding.machine.waits import PATIENCE_TICKS
from tests.forwarding.test_machine import Scene
from tests.forwarding.test_order import through, ticks
from tests.support.graphs import COUNT, VNI, Graph
from tests.support.network import frame

WITH_PACKETS, EMPTY = Resume(1, 0, 0), Resume(1, 0, 1)


def two_passes(graph, spare, *, is_resumed):
    """Each is run on b, and comes to it by a."""
    hop = graph.add("east", Deliver(2))
    for earlier in (1, 0):
        run = graph.add(
            "b", Run(0, 1, earlier_passes=earlier, is_resumed=is_resumed), {2: (hop,), TO_STANDBY: (spare,)}
        )
        hop = graph.add("a", Forward(), {0: (run,)})
    return hop


def with_resumes(generation, resumes):
    """Node c has these."""
    graph = Graph(generation, registers=(COUNT,))
    spare = graph.add("d", Run(0, 1, standby=True), {2: (graph.add("east", Deliver(2)),)})
    first = graph.add("c", Forward(), {0: (two_passes(graph, spare, is_resumed=False),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (first,)})
    graph.stream("bd", Purpose.WRITES)
    graph.stream("bcd", Purpose.WITNESS, arbiter="c")
    resumed = two_passes(graph, spare, is_resumed=True)
    for resume in resumes:
        graph.add("c", resume, {0: (resumed,)})
    return graph.routes()


def hops_until_quiet(scene):
    """Counts how often in a row something crosses a link. A node reads all that a link has at once."""
    hops = 0
    while scene.queues:
        hops, queues, scene.queues = hops + 1, scene.queues, {}
        for (sender, receiver), queue in queues.items():
            for item in queue:
                if isinstance(item, PacketBatch):
                    scene.nodes[receiver].receive_packets(sender, item.records)
                else:
                    scene.nodes[receiver].receive(sender, item)
            scene.pump(receiver)
    return hops


def test_new_packets_wait_no_longer_behind_many_empty_resumes_than_behind_one():
    def hops_behind(resumes):
        scene, second = Scene(with_resumes(1, [])), with_resumes(2, [EMPTY] * resumes)
        scene.prepare(second)
        scene.commit("west", "tenant", (1, 2))
        scene.send("west", VNI, frame(0, 0))
        hops = hops_until_quiet(scene)
        assert len(scene.delivered) == 1
        return hops

    assert hops_behind(30) == hops_behind(1)


@pytest.mark.parametrize("seed", range(8))
def test_a_resume_with_packets_keeps_its_place_among_empty_ones(seed):
    scene = Scene(with_resumes(1, []), seed)
    scene.cut("c", "a")
    scene.send("west", VNI, frame(0, 0))
    scene.run()
    second = with_resumes(2, [EMPTY, EMPTY, WITH_PACKETS, EMPTY, EMPTY])
    scene.prepare(second)
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    for _ in range(4):
        scene.tick_all()
    counts = [[step.counts["count"] for step in packet.steps] for _, packet in scene.delivered]
    assert [packet.number for _, packet in scene.delivered] == [0, 1]
    assert counts == [[1, 2], [3, 4]]


def stuck_in_two_places(turn=()):
    """Packets 0 and 1 are on d, and 2 and 3 on a. Generation 2 resumes both, and is ready."""
    first, second = Graph(1, registers=(COUNT,)), Graph(2, registers=(COUNT,))
    run = first.add("b", Run(0, 1), {2: (first.add("east", Deliver(2)),)})
    first.add(
        "west",
        Ingress(1, (1.0,)),
        {0: (first.add("a", Forward(), {0: (first.add("d", Forward(), {0: (run,)}),)}),)},
    )
    scene = Scene(first.routes())
    scene.cut("d", "b")
    for number in range(4):
        scene.send("west", VNI, frame(0, number))
        scene.step("west", "a")
        if number < 2:
            scene.step("a", "d")
        while number == 1 and ("d", "a") in scene.queues:
            scene.step("d", "a")
    deliver = second.add("east", Deliver(2))
    late = second.add("b", Run(0, 1, is_resumed=True), {2: (deliver,)}, turn=turn)
    second.add("a", Resume(1, 0, 0), {0: (late,)}, turn=turn)
    second.add("d", Resume(1, 0, 0), {0: (second.add("c", Forward(), {0: (late,)}, turn=turn),)}, turn=turn)
    run = second.add("b", Run(0, 1), {2: (deliver,)})
    second.add("west", Ingress(1, (1.0,)), {0: (second.add("a", Forward(), {0: (run,)}),)})
    scene.prepare(second.routes())
    assert all(scene.progress(1)[name].buffered for name in "ad")
    return scene


def resume_while_c_stalls(stall_ticks, turn=()):
    scene = stuck_in_two_places(turn)
    scene.paused.add("c")
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 4))
    ticks(scene, stall_ticks)
    before = len(scene.delivered)
    scene.resume("c")
    ticks(scene, 2)
    return (
        before,
        [packet.number for _, packet in scene.delivered],
        scene.counts("tenant").get("overtaken", 0),
    )


def test_resumed_packets_that_come_in_the_wrong_order_are_run_in_the_right_one():
    assert resume_while_c_stalls(PATIENCE_TICKS - 2) == (0, [0, 1, 2, 3, 4], 0)


def test_an_owner_does_not_wait_for_ever_for_resumed_packets():
    assert resume_while_c_stalls(PATIENCE_TICKS + 2) == (3, [2, 3, 4], 2)


def test_an_owner_waits_for_resumed_packets_that_are_only_slow_however_long_they_take():
    assert resume_while_c_stalls(5 * PATIENCE_TICKS, turn=(1,)) == (0, [0, 1, 2, 3, 4], 0)


def test_an_owner_stops_waiting_for_slow_resumed_packets_once_their_switch_is_fenced():
    scene = stuck_in_two_places(turn=(1,))
    scene.paused.add("c")
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 4))
    ticks(scene, 2 * PATIENCE_TICKS)
    assert not scene.delivered
    assert "c" in scene.nodes["b"].awaited
    scene.nodes["b"].end_session("c")
    scene.pump("b")
    ticks(scene, 2)
    assert [packet.number for _, packet in scene.delivered] == [2, 3, 4]


def test_resumed_packets_keep_their_place_in_a_second_pass_after_the_wait_for_the_first_has_ended():
    """The link from d is slow. It has the end of one `Resume`, and the resumed packet's way round."""
    scene = Scene(through("c", 1).routes())
    scene.cut("c", "b")
    scene.send("west", VNI, frame(0, 0))
    scene.run()
    graph = Graph(2, registers=(COUNT,))
    deliver = graph.add("east", Deliver(2))
    for source, way_round, is_resumed in (("c", "d", True), ("west", "a", False)):
        second = graph.add("b", Run(0, 1, earlier_passes=1, is_resumed=is_resumed), {2: (deliver,)})
        first = graph.add(
            "b", Run(0, 1, is_resumed=is_resumed), {2: (graph.add(way_round, Forward(), {0: (second,)}),)}
        )
        if is_resumed:
            graph.add(source, WITH_PACKETS, {0: (first,)})
            graph.add("d", EMPTY, {0: (first,)})
        else:
            graph.add(source, Ingress(1, (1.0,)), {0: (graph.add("c", Forward(), {0: (first,)}),)})
    scene.prepare(graph.routes())
    for name in ("west", "c", "a", "b", "east"):
        scene.commit(name, "tenant", (1, 2))
    while links := [link for link in scene.busy_links() if link != ("d", "b")]:
        scene.step(*links[0])
    scene.send("west", VNI, frame(0, 1))
    for _ in range(PATIENCE_TICKS + 5):
        scene.tick("b")
        while links := [link for link in scene.busy_links() if link != ("d", "b")]:
            scene.step(*links[0])
    scene.run()
    assert scene.counts("tenant") == {"entered": 2, "delivered": 2}


def test_an_owner_with_many_resumes_does_not_compare_them_all_each_time_that_one_closes():
    """Work is counted in calls, so that no clock matters."""

    def calls(resumes):
        with cProfile.Profile() as profile:
            scene = Scene(with_resumes(2, [Resume(1, entry, 0) for entry in range(resumes)]))
        scene.traffic(5)
        scene.run()
        assert len(scene.delivered) == 5
        return pstats.Stats(profile).total_calls

    assert calls(100) < 2 * 100**3
