"""Plays tenants on very small, tight fabrics, and holds each refusal against an exhaustive search.

    python -m tests.place.needless [SEEDS] [FIRST_SEED]

It prints how many refusals of each kind there were, and the seeds of those that were needless.
"""

import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from itertools import combinations
from random import Random

from tasuki.fabric import Refusal
from tasuki.place import Bookings, Network, RoomMade, gate, make_room, place
from tasuki.workload import RMT
from tests.place.chains import FORWARD_ONLY, chain_of, graph_fabric, segment
from tests.support.exhaustive import can_be_placed

SMALL = replace(RMT, name="small", stages=6)


@dataclass(frozen=True)
class Verdict:
    question: str
    was_placed: bool
    has_placement: bool


def draw_fabric(random):
    size = random.randint(4, 7)
    pairs = {(random.randrange(child), child) for child in range(1, size)}
    pairs.update(random.sample(list(combinations(range(size), 2)), random.randint(1, size)))
    links = " ".join(f"s{a}-s{b}:{random.choice((2, 3, 5, 10))}" for a, b in sorted(pairs))
    racks = {}
    for number in range(3):
        racks[f"e{number}"] = " ".join(f"s{s}" for s in random.sample(range(size), random.choice((1, 2, 2))))
    models = {
        f"s{number}": random.choice((RMT, RMT, RMT, SMALL, SMALL, FORWARD_ONLY)) for number in range(size)
    }
    return graph_fabric(links, racks, models=models)


def draw_segment(name, random):
    return segment(name, random.choice((100, 200, 300, 450, 600, 900)), stateful=random.random() < 0.3)


def draw_chain(name, fabric, random):
    segments = [draw_segment(f"{name}{index}", random) for index in range(random.randint(1, 3))]
    return chain_of(
        segments,
        random.sample(sorted(fabric.endpoints), random.randint(2, 3)),
        name=name,
        mbps=random.choice((0.5, 1, 2, 3.5)),
        copies=random.choice((1, 2, 2, 3)),
        max_hops=random.choice((None, None, len(segments) + random.randint(0, 3))),
    )


def play(seed, *, judge_all=False):
    """Submits three deployments and edits them. Only refusals are judged, unless it is to `judge_all`."""
    random, verdicts = Random(seed), []
    fabric = draw_fabric(random)
    network, bookings = Network(fabric), Bookings()

    def judge(question, was_placed, *problem, **options):
        has_placement = (was_placed and not judge_all) or can_be_placed(fabric, *problem, **options)
        verdicts.append(Verdict(question, was_placed, has_placement))

    for name in "abc":
        chain, occupancy = draw_chain(name, fabric, random), bookings.occupancy()
        found = place(network, chain, occupancy)
        judge("beside the others", not isinstance(found, Refusal), [chain], occupancy)
        if not isinstance(found, Refusal):
            assert gate(fabric, chain, found, occupancy) == ()
            bookings.book(chain, found)
        elif bookings.placed:
            made = make_room(network, chain, bookings)
            others = [other for other, _ in bookings.placed.values()]
            judge("by moving others", isinstance(made, RoomMade), [*others, chain])
            for placed in (*made.moves, (chain, made.placement)) if isinstance(made, RoomMade) else ():
                bookings.book(*placed)

    for name in sorted(bookings.placed):
        old = bookings.release(name)
        occupancy, segments = bookings.occupancy(), list(old[0].segments)
        assert gate(fabric, *old, occupancy) == ()
        for index in random.sample(range(len(segments)), random.randint(1, len(segments))):
            segments[index] = draw_segment(f"{name}{index}-edited", random)
        chain = replace(old[0], segments=tuple(segments))
        found = place(network, chain, occupancy, previous=old, serving=old)
        judge("as an edit", not isinstance(found, Refusal), [chain], occupancy, serving=old)
        if isinstance(found, Refusal):
            bookings.book(*old)
        else:
            assert gate(fabric, chain, found, occupancy, serving=old) == ()
            bookings.book(chain, found)
    return verdicts


def main(count=200, first=0):
    seeds = range(first, first + count)
    by_question = defaultdict(list)
    with ProcessPoolExecutor(4) as pool:
        for seed, verdicts in zip(seeds, pool.map(play, seeds), strict=True):
            for verdict in verdicts:
                by_question[verdict.question].append((seed, verdict))
    for question, asked in by_question.items():
        refused = [(seed, verdict) for seed, verdict in asked if not verdict.was_placed]
        needless = [seed for seed, verdict in refused if verdict.has_placement]
        print(
            f"{question}: {len(asked)} asked, {len(refused)} refused, {len(needless)} needlessly {needless}"
        )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
