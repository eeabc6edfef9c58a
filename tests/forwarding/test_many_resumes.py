"""Repairs in quick succession give an owner a `Run` for each place at which earlier packets may wait."""

import cProfile
import pstats

from tasuki.forwarding import UNRUN, Deliver, Forward, Ingress, Resume, Run
from tests.forwarding.test_machine import Scene
from tests.support.graphs import COUNT, Graph


def test_an_owner_with_many_resumes_does_not_compare_them_all_each_time_that_one_closes():
    """Work is counted in calls, so that no clock matters."""
    graph, resumes = Graph(2, registers=(COUNT,)), 100
    deliver = graph.add("east", Deliver(2))
    for entry in range(resumes):
        run = graph.add("b", Run(0, 1, rank=(1, entry)), {2: (deliver,)})
        graph.add("a", Resume(1, entry, UNRUN), {0: (run,)})
    run = graph.add("b", Run(0, 1), {2: (deliver,)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("a", Forward(), {0: (run,)}),)})
    with cProfile.Profile() as profile:
        scene = Scene(graph.routes())
    scene.traffic(5)
    scene.run()
    assert len(scene.delivered) == 5
    assert pstats.Stats(profile).total_calls < 2 * resumes**3
