"""Runs `walk.walk` in C, by laying its arguments out as flat arrays of integers."""

from array import array
from collections.abc import Iterable, Sequence
from itertools import accumulate, chain

from tasuki.split.search.annealing import _walk
from tasuki.split.search.annealing.prices import Prices
from tasuki.split.search.annealing.terrain import Terrain
from tasuki.split.search.annealing.walk import Walked
from tasuki.split.search.graph import Assignment


class NativeWalk:
    def __init__(self, terrain: Terrain) -> None:
        self._terrain = _encode_terrain(terrain)

    def __call__(self, prices: Prices, start: Assignment, moves: int, seed: int) -> Walked:
        state = _flat([2 * slot + (unit in start.repeated) for unit, slot in enumerate(start.segment_of)])
        last, last_worst_bits, best, best_rank = _walk.run(
            self._terrain, _encode_prices(prices), state, moves, seed
        )
        return Walked(_assignment(last), last_worst_bits, _assignment(best), best_rank)


def _assignment(state: bytes) -> Assignment:
    codes = array("i", state)
    return Assignment(tuple([c >> 1 for c in codes]), frozenset([u for u, c in enumerate(codes) if c & 1]))


def _encode_terrain(terrain: Terrain) -> tuple[bytes, ...]:
    graph = terrain.graph
    model, values, overhead_bits = graph.model, graph.problem.values, graph.problem.overhead_bits
    touches: list[list[int]] = [[] for _ in graph.units]
    for number, value in enumerate(values):
        for unit in {*value.writers, *value.readers}:
            touches[unit].append(number)
    per_stage = (model.tables_per_stage, model.sram_blocks_per_stage, model.tcam_blocks_per_stage)
    units = (
        (unit.sram_blocks, unit.tcam_blocks, terrain.span[i], terrain.total_sram[i], graph.repeatable[i])
        for i, unit in enumerate(graph.units)
    )
    return (
        _flat([model.stages, *per_stage, model.registers_per_stage]),
        _flat(*units),
        _flat(*((v.bits, v.classes % (1 << len(overhead_bits)), v.needed_at_end) for v in values)),
        _flat(overhead_bits),
        _ragged(terrain.predecessors),
        _ragged(terrain.successors),
        _ragged([list(chain(*edges)) for edges in terrain.after]),
        _ragged(terrain.arrays),
        _ragged(graph.consumers),
        _ragged([list(chain(*links)) for links in terrain.links]),
        _ragged(touches),
        _ragged([value.writers for value in values]),
        _ragged([value.readers for value in values]),
    )


def _encode_prices(prices: Prices) -> tuple[bytes, ...]:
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
