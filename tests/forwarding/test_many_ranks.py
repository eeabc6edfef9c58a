"""Repairs in a row each resume all that the last one's owner may hold, so a register gets hundreds of ranks.

Nearly all of those have no packet.
"""

import pytest

from tasuki.forwarding import TO_STANDBY, Deliver, Export, Forward, Ingress, Resume, Run
from tasuki.forwarding.machine import Batch
from tests.forwarding.test_machine import Scene
from tests.support.graphs import COUNT, VNI, Graph
from tests.support.network import frame

WITH_PACKETS, EMPTY = Resume(1, 0, 0), Resume(1, 0, 1)


def two_passes(graph, rank, spare):
    """Each is run on b, and comes to it by a."""
    hop = graph.add("east", Deliver(2, rank))
    for earlier in (1, 0):
        run = graph.add("b", Run(0, 1, earlier_passes=earlier, rank=rank), {2: (hop,), TO_STANDBY: (spare,)})
        hop = graph.add("a", Forward(), {0: (run,)})
    return hop


def with_ranks(generation, resumes):
    """Node c has these, the most senior first."""
    graph = Graph(generation, registers=(COUNT,))
    spare = graph.add("d", Run(0, 1, standby=True), {2: (graph.add("east", Deliver(2)),)})
    first = graph.add("c", Forward(), {0: (two_passes(graph, (), spare),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (first,)})
    graph.stream("bd", Export((COUNT,), relays=0), (COUNT,))
    graph.stream("bcd", Export((), witness_of=(COUNT,), relays=1), (COUNT,))
    for distance, resume in enumerate(resumes):
        graph.add("c", resume, {0: (two_passes(graph, (1, distance), spare),)})
    return graph.routes()


def hops_until_quiet(scene):
    """Counts how often in a row something crosses a link. A node reads all that a link has at once."""
    hops = 0
    while scene.queues:
        hops, queues, scene.queues = hops + 1, scene.queues, {}
        for (sender, receiver), queue in queues.items():
            for item in queue:
                if isinstance(item, Batch):
                    scene.nodes[receiver].receive_packets(sender, item.records)
                else:
                    scene.nodes[receiver].receive(sender, item)
            scene.pump(receiver)
    return hops


def test_new_packets_wait_no_longer_behind_many_empty_ranks_than_behind_one():
    def hops_behind(ranks):
        scene, second = Scene(with_ranks(1, [])), with_ranks(2, [EMPTY] * ranks)
        scene.prepare(second)
        scene.commit("west", "tenant", (1, 2))
        scene.send("west", VNI, frame(0, 0))
        hops = hops_until_quiet(scene)
        assert len(scene.delivered) == 1
        return hops

    assert hops_behind(30) == hops_behind(1)


@pytest.mark.parametrize("seed", range(8))
def test_a_rank_with_packets_keeps_its_place_among_empty_ones(seed):
    scene = Scene(with_ranks(1, []), seed)
    scene.cut("c", "a")
    scene.send("west", VNI, frame(0, 0))
    scene.run()
    second = with_ranks(2, [EMPTY, EMPTY, WITH_PACKETS, EMPTY, EMPTY])
    scene.prepare(second)
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    for _ in range(4):
        scene.tick_all()
    counts = [[step.counts["count"] for step in packet.steps] for _, packet in scene.delivered]
    assert [packet.number for _, packet in scene.delivered] == [0, 1]
    assert counts == [[1, 2], [3, 4]]
