import pytest

from tasuki.split.result import Limits
from tasuki.split.search import Start
from tasuki.split.search.annealing.adjacency import adjacency_of
from tasuki.split.search.annealing.edits import mend
from tasuki.split.search.annealing.native import NativeWalk
from tasuki.split.search.annealing.prices import CostModel, Weights, closed
from tasuki.split.search.annealing.walk import walk
from tasuki.split.search.graph import UnitGraph
from tasuki.system.side_by_side import in_threads
from tests.split.search.problems import SMALL, check, random_problem, search


@pytest.mark.parametrize("seed", range(12))
def test_the_native_walk_makes_exactly_the_moves_of_its_python_twin(seed):
    problem = random_problem(seed, 40, passes=seed % 4 > 0)
    graph = UnitGraph(problem, SMALL)
    mended = mend(graph, search(problem, solver="source-order").restart)
    kept = tuple(closed(slot) if seed % 3 == 0 and i == 1 else slot for i, slot in enumerate(mended.kept))
    cost_model = CostModel(
        graph, Limits(SMALL, 6, 5 + seed), segments=4, start=Start((), (), frozenset(), 24, 3)
    )
    classes = tuple(range(len(problem.overhead_bits)))
    prices = cost_model.prices(
        worst_bits=64, temperature=2 + 3 * seed, weights=Weights(1, 0.1, seed % 5), kept=kept, classes=classes
    )
    adjacency = adjacency_of(graph)

    walked = NativeWalk(adjacency)(prices, mended.assignment, 1500, seed)

    assert walked == walk(adjacency, prices, mended.assignment, 1500, seed)
    assert walked.last != mended.assignment
    check(problem, graph.solution(walked.last))


@pytest.mark.parametrize("seed", range(4))
def test_walkers_in_threads_give_the_best_of_what_each_would_find_alone(seed):
    problem = random_problem(seed, 60)
    graph = UnitGraph(problem, SMALL)
    mended = mend(graph, search(problem, solver="source-order").restart)
    classes = tuple(range(len(problem.overhead_bits)))
    prices = CostModel(graph, Limits(SMALL, 6), 4).prices(64, 7, Weights(1, 0.1), mended.kept, classes)
    native, seeds = NativeWalk(adjacency_of(graph)), range(4)
    alone = [native(prices, mended.assignment, 500, each) for each in seeds]

    with in_threads(3) as mapper:
        together = native.best_of(prices, mended.assignment, 500, seeds, mapper)

    assert len({each.last for each in alone}) > 1
    assert together.last == min(alone, key=lambda each: each.last_rank).last
    assert together.best == min(alone, key=lambda each: each.best_rank).best
