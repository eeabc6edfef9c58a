"""Runs `walk.walk` in C, by laying its arguments out as flat arrays of integers."""

from array import array
from collections.abc import Iterable, Sequence
from functools import lru_cache, partial
from itertools import accumulate, chain
from operator import itemgetter

from tasuki.split.search.annealing import _walk
from tasuki.split.search.annealing.adjacency import Adjacency
from tasuki.split.search.annealing.prices import CostTables
from tasuki.split.search.annealing.walk import Walked
from tasuki.split.search.graph import Assignment
from tasuki.system.side_by_side import Mapper, one_by_one

_rank = itemgetter(2)


class NativeWalk:
    def __init__(self, adjacency: Adjacency) -> None:
        self._adjacency = _encode_adjacency(adjacency)
        self._classes = adjacency.graph.classes
        self._encoded = lru_cache(maxsize=1)(self._encode_classes)

    def __call__(self, prices: CostTables, start: Assignment, moves: int, seed: int) -> Walked:
        return self.best_of(prices, start, moves, [seed], one_by_one)

    def best_of(
        self, prices: CostTables, start: Assignment, moves: int, seeds: Sequence[int], mapper: Mapper
    ) -> Walked:
        """Walk once for each seed, and return the best of their ends and the best of their best states.

        A walk releases the interpreter's lock, so the `mapper` may use threads.
        """
        state = array("q", start.segment_of + start.reruns).tobytes()
        classes = self._encoded(tuple(sorted(prices.classes)))
        walk = partial(_walk.run, self._adjacency, classes, _encode_prices(prices), state, moves)
        walks = list(mapper(walk, seeds))
        last, last_worst_bits, last_rank = min((each[:3] for each in walks), key=_rank)
        best, best_worst_bits, best_rank = min((each[3:] for each in walks), key=_rank)
        return Walked(
            _assignment(last), last_worst_bits, last_rank, _assignment(best), best_worst_bits, best_rank
        )

    def _encode_classes(self, classes: tuple[int, ...]) -> tuple[bytes, bytes]:
        tables = self._classes.value_bits(classes), self._classes.overhead_bits[list(classes)]
        return tables[0].astype("i").tobytes(), tables[1].astype("i").tobytes()


def _assignment(state: bytes) -> Assignment:
    numbers = array("q", state)
    units = len(numbers) // 2
    return Assignment(tuple(numbers[:units]), tuple(numbers[units:]))


def _encode_adjacency(adjacency: Adjacency) -> tuple[bytes, ...]:
    graph = adjacency.graph
    model, values = graph.model, graph.problem.values
    touches: list[list[int]] = [[] for _ in graph.units]
    for number, value in enumerate(values):
        for unit in {*value.writers, *value.readers}:
            touches[unit].append(number)
    per_stage = (model.tables_per_stage, model.sram_blocks_per_stage, model.tcam_blocks_per_stage)
    units = (
        (unit.sram_blocks, unit.tcam_blocks, adjacency.span[i], adjacency.total_sram[i], graph.repeatable[i])
        for i, unit in enumerate(graph.units)
    )
    return (
        _flat([model.stages, *per_stage, model.registers_per_stage]),
        _flat(*units),
        _flat(adjacency.seeds),
        _ragged(adjacency.predecessors),
        _ragged(adjacency.successors),
        _ragged([list(chain(*edges)) for edges in adjacency.after]),
        _ragged(adjacency.arrays),
        _ragged(graph.consumers),
        _ragged([list(chain(*links)) for links in adjacency.links]),
        _ragged(touches),
        _ragged([value.writers for value in values]),
        _ragged([value.readers for value in values]),
    )


def _encode_prices(prices: CostTables) -> tuple[bytes, ...]:
    costs = (prices.cut_cost, prices.size_cost, prices.count_cost)
    return (
        *(scale.tobytes() for scale in (*costs, prices.worst_rank, prices.count_rank, prices.allowances)),
        array("q", chain(*((kept.cost, kept.rank) for kept in prices.kept))).tobytes(),
        _ragged([kept.units for kept in prices.kept]),
        _ragged([kept.values_in for kept in prices.kept]),
        _ragged([kept.values_out for kept in prices.kept]),
    )


def _flat(*rows: Iterable[int]) -> bytes:
    return array("i", chain(*rows)).tobytes()


def _ragged(rows: Sequence[Sequence[int]]) -> bytes:
    """Where each row begins and where the last one ends, and then the rows."""
    return _flat(accumulate(map(len, rows), initial=len(rows) + 1), *rows)
