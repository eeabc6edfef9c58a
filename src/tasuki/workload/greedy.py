"""A simple placer, whose results are the witness that a full workload's versions all fit.

It pairs the switches off, and the two of a pair always hold the same. It cuts a program in source order, with
whole fields, wherever the next pair is full. It uses neither the compiler nor the searches that are to be
tested. An edit keeps its unchanged segments, and its changed segments must fit beside the version that
serves. So no step needs another deployment to move, and every step passes the gate.
"""

from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import islice
from random import Random

from tasuki import p4
from tasuki.fabric import (
    TAG_BYTES,
    Fabric,
    Service,
    StageLayout,
    StageUse,
    SwitchModel,
    free_room,
    pack,
    stage_use,
    sum_stage_use,
)
from tasuki.place import Bookings, Chain, Copy, Network, Outage, Placed, Placement, gate, route
from tasuki.split import Limits, Split, SplitSegment
from tasuki.split.packaging import segment_of
from tasuki.split.plain import PlainSplitter
from tasuki.values.digests import digest
from tasuki.workload.planting import draw_routes, loadable_switches

_LEAST_SCRAP_BLOCKS = 100
_SCRAPS_TRIED = 6
_CUTS_COMPARED = 3

_Pair = tuple[str, str]
_Stages = dict[str, tuple[StageUse, ...]]


@dataclass(frozen=True, slots=True)
class _GreedySegment:
    """A segment on its pair. `landmark` finds its end again after an edit, and the last has none."""

    segment: SplitSegment
    pair: _Pair
    layout: StageLayout
    landmark: tuple[str, int] | None


class GreedyPlacer:
    """Places versions one after another, each with two copies."""

    def __init__(self, fabric: Fabric, random: Random) -> None:
        self._fabric = fabric
        self._network = Network(fabric)
        self._view = self._network.without(Outage())
        self._random = random
        self._bookings = Bookings()
        self._pieces: dict[str, list[_GreedySegment]] = {}
        self._pairs = list(self._pair_off())
        self._budget_bytes = fabric.metadata_budget_bytes - TAG_BYTES

    def place(self, name: str, service: Service, program: p4.Program) -> Placed | None:
        """Book a deployment's next version. If it finds no room, nothing changes."""
        pieces = self._cut(program, service, self._pieces.get(name, []))
        if pieces is None:
            return None
        segments = tuple(piece.segment for piece in pieces)
        chain = Chain.of(name, service, Split(segments, max(each.carried_bytes for each in segments)))
        # An unchanged segment must keep its id, wherever it now comes in the chain.
        named = zip(chain.segments, segments, strict=True)
        chain = replace(chain, segments=tuple(replace(a, id=f"{name}:{digest(b.program)}") for a, b in named))
        hosts = tuple(piece.pair for piece in pieces)
        serving = self._bookings.release(name)
        others, primary = self._bookings.occupancy(), draw_routes(self._view, chain, hosts, self._random)
        routing = route(self._network, chain, hosts, primary, others, outage=Outage(), holders={})
        copies = tuple(tuple(Copy(switch, piece.layout) for switch in piece.pair) for piece in pieces)
        placement = Placement.of(self._fabric, copies, routing)
        if gate(self._fabric, chain, placement, others, serving=serving):
            if serving:
                self._bookings.book(*serving)
            return None
        self._bookings.book(chain, placement)
        self._pieces[name] = pieces
        return chain, placement

    def _pair_off(self) -> Iterator[_Pair]:
        """Give each switch the nearest one of its model in another domain."""
        left = loadable_switches(self._fabric)
        while left:
            one = left.pop()
            if others := [s for s in left if s.model == one.model and s.domain != one.domain]:
                other = min(others, key=lambda each: self._view.hops(each.name, one.name))
                left.remove(other)
                yield one.name, other.name

    def _cut(
        self, program: p4.Program, service: Service, serving: list[_GreedySegment]
    ) -> list[_GreedySegment] | None:
        plain = PlainSplitter(program, Limits(self._model(self._pairs[0]), self._budget_bytes))
        stages = dict(self._bookings.occupancy().stages)
        old_by_stop: dict[int, _GreedySegment] = {}
        for piece in serving:
            if stops := plain.places_of([piece.landmark]) if piece.landmark else [plain.end]:
                old_by_stop[stops[0]] = piece
        pieces: list[_GreedySegment] = []
        first = 0
        for goal in sorted({*old_by_stop, plain.end}):
            old = old_by_stop.get(goal)
            if old and _segment(plain, first, goal) == old.segment:
                pieces.append(old)
                first = goal
            while first < goal:
                near = pieces[-1].pair[0] if pieces else service.ports[0].endpoint
                if (found := self._next_piece(plain, first, goal, near, stages)) is None:
                    return None
                first, piece = found
                pieces.append(piece)
                use = stage_use([(piece.layout, piece.segment.needs)])
                stages[piece.pair[0]] = sum_stage_use([stages.get(piece.pair[0], ()), use])
        return pieces

    def _next_piece(
        self, plain: PlainSplitter, first: int, goal: int, near: str, stages: _Stages
    ) -> tuple[int, _GreedySegment] | None:
        """Place the steps from `first` towards `goal`, and say how far that got.

        All the steps go to the fullest pair that holds them. Failing that, as many as fit go to a scrap or an
        empty pair.
        """
        free_blocks = {}
        for pair in self._pairs:
            if pair[0] in stages:
                free_blocks[pair] = sum(s.sram_blocks for s in free_room(self._model(pair), stages[pair[0]]))
        used = sorted(free_blocks, key=free_blocks.__getitem__)
        whole = _segment(plain, first, goal)
        for pair in used:
            if layout := pack(whole.needs, self._model(pair), stages[pair[0]]):
                return goal, _GreedySegment(whole, pair, layout, _landmark(plain, goal))
        empty = sorted(set(self._pairs) - set(used), key=lambda pair: (self._view.hops(pair[0], near), pair))
        for pair in (*used[::-1][:_SCRAPS_TRIED], *empty):
            found = self._fill(plain, first, goal, pair, stages.get(pair[0], ()))
            is_a_crumb = found and found[1].segment.needs.totals().sram_blocks < _LEAST_SCRAP_BLOCKS
            if found and not (is_a_crumb and pair in free_blocks and empty):
                return found
        return None

    def _fill(
        self, plain: PlainSplitter, first: int, goal: int, pair: _Pair, used: tuple[StageUse, ...]
    ) -> tuple[int, _GreedySegment] | None:
        """Take the cheapest of the last few cuts up to which the steps fit a pair."""
        model = self._model(pair)
        stops = sorted(
            p for p, cut in plain.cuts.items() if first < p < goal and cut.bytes <= self._budget_bytes
        )
        stops.append(goal)
        reach = bisect_left(
            stops, True, key=lambda stop: not pack(plain.source_needs(first, stop), model, used)
        )
        last_few = islice(reversed(stops[:reach]), _CUTS_COMPARED)
        for stop in sorted(last_few, key=lambda stop: 0 if stop == goal else plain.cuts[stop].bytes):
            segment = _segment(plain, first, stop)
            if layout := pack(segment.needs, model, used):
                return stop, _GreedySegment(segment, pair, layout, _landmark(plain, stop))
        return None

    def _model(self, pair: _Pair) -> SwitchModel:
        return self._fabric.switches[pair[0]].model


def _segment(plain: PlainSplitter, first: int, stop: int) -> SplitSegment:
    if stop == plain.end:
        return segment_of(plain.program_between(first, None))
    return segment_of(plain.program_between(first, stop), carried_bytes=plain.cuts[stop].bytes)


def _landmark(plain: PlainSplitter, stop: int) -> tuple[str, int] | None:
    return None if stop == plain.end else plain.landmarks([stop])[0]
