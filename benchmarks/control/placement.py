"""Places tenants on a Clos of 1,200 switches, edits them, and routes them round a drain.

    python -m benchmarks.control.placement [--mbps 400] [--edits 300] [--seed 1] [--machines 8]

Segments are drawn, not compiled, so this measures placement alone. Times are CPU time.
"""

import argparse
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from itertools import pairwise
from statistics import median

from tasuki.fabric import Demand, Fabric, Needs, Port, Refusal, Service, TableNeed
from tasuki.fabric.changes import share_out
from tasuki.forwarding import Register
from tasuki.place import Bookings, Chain, ChainSegment, Network, Outage, Placed, Placement, place, route
from tasuki.workload import clos

TENANTS = 60
TOTAL_PPS = 3_000_000
DRAINED = 80


class Figures:
    def __init__(self, title: str) -> None:
        self._title = title
        self._samples: dict[str, list[float]] = {}
        self.counts: Counter[str] = Counter()

    def add(self, name: str, value: float) -> None:
        self._samples.setdefault(name, []).append(value)

    @contextmanager
    def timing(self) -> Iterator[None]:
        started_s = time.process_time()
        yield
        self.add("ms", 1000 * (time.process_time() - started_s))

    def __str__(self) -> str:
        spans = (
            f"{name} {median(v):.0f} (mean {sum(v) / len(v):.1f}, most {max(v):.0f})"
            for name, v in self._samples.items()
        )
        return f"{self._title}: {', '.join(spans)}; {dict(self.counts) or 'no warnings'}"


def draw_segment(rng: random.Random, name: str, registers: tuple[Register, ...]) -> ChainSegment:
    blocks = [rng.randint(5, 30) for _ in range(rng.randint(20, 45))]
    tables = (TableNeed(f"t{i}", sram, 0, ((i - 8, 1),) if i >= 8 else ()) for i, sram in enumerate(blocks))
    return ChainSegment(name, Needs(tuple(tables)), registers)


def draw_chain(rng: random.Random, fabric: Fabric, number: int) -> Chain:
    """Traffic falls off with rank, so the first tenant alone nearly fills a link of 1 Gbit/s."""
    pps = TOTAL_PPS / (number + 2) / sum(1 / (rank + 2) for rank in range(TENANTS))
    pods = rng.sample(sorted({name.partition("-")[0] for name in fabric.endpoints}), 3)
    racks = rng.sample(
        [name for name in fabric.endpoints if name.partition("-")[0] in pods], 3 + int(pps / 45_000)
    )
    ports = tuple(Port(i, rack, 100 * number + i) for i, rack in enumerate(racks))
    demand = tuple(Demand(i, (i + 1) % len(ports), pps / len(ports), 256) for i in range(len(ports)))
    count, name = 9 if number == 0 else rng.randint(2, 10), f"tenant{number}"
    registers = {count // 2: (Register(name, "flows", 32, 1 << 16),)} if number % 2 == 0 else {}
    segments = tuple(draw_segment(rng, f"{name}:{i}", registers.get(i, ())) for i in range(count))
    return Chain(name, Service(ports, demand, max_hops=2 * count + 7), 20, segments)


def crossed(placement: Placement) -> set[str]:
    return hosts(placement) | {switch for way in placement.routes if way.share for switch in way.path}


def hosts(placement: Placement) -> set[str]:
    return {copy.switch for copies in placement.copies for copy in copies}


def summary(bookings: Bookings) -> str:
    hops = pps = 0.0
    for chain, placement in bookings.placed.values():
        rates = {(d.from_port, d.to_port): d.pps for d in chain.service.demand}
        hops += sum(r.share * rates[r.from_port, r.to_port] * len(r.path) for r in placement.routes)
        pps += sum(rates.values())
    return f"  {hops / pps:.2f} hops by traffic, {len(bookings.occupancy().stages)} switches hold tables"


def between_machines(fabric: Fabric, bookings: Bookings) -> str:
    sent_pps, visits_pps, pps = Counter[str](), Counter[str](), 0.0
    for chain, placement in bookings.placed.values():
        rates = {(d.from_port, d.to_port): d.pps for d in chain.service.demand}
        pps += sum(rates.values())
        for way in placement.routes:
            for sender, receiver in pairwise(map(fabric.machines.get, way.path)):
                sent_pps[sender] += way.share * rates[way.from_port, way.to_port] * (sender != receiver)
                visits_pps[sender] += way.share * rates[way.from_port, way.to_port]
    changes, busiest = sent_pps.total() / pps, max(sent_pps.values()) / pps
    return (
        f"  a packet changes machines {changes:.2f} times, and leaves the busiest {busiest:.2f} times;"
        f" it takes {max(visits_pps.values()) / pps:.2f} hops on the busiest"
    )


def submit(network: Network, bookings: Bookings, chain: Chain, figures: Figures) -> None:
    old: Placed | None = bookings.release(chain.name)
    others = {name: crossed(placement) for name, (_, placement) in bookings.placed.items()}
    crossings = Counter(switch for switches in others.values() for switch in switches)
    routed = Counter(
        switch for _, placement in bookings.placed.values() for switch in placement.route_entries
    )
    occupancy = replace(bookings.occupancy(), crossings=crossings, routed=routed)
    with figures.timing():
        found = place(network, chain, occupancy, previous=old, serving=old)
    if isinstance(found, Refusal):
        figures.counts["refused"] += 1
        if old:
            bookings.book(*old)
        return
    before = (
        {(s.id, c.switch) for s, row in zip(old[0].segments, old[1].copies, strict=True) for c in row}
        if old
        else set()
    )
    loaded = {
        c.switch
        for s, row in zip(chain.segments, found.copies, strict=True)
        for c in row
        if (s.id, c.switch) not in before
    }
    figures.add("switches reprogrammed", len(loaded))
    figures.add("others detoured", sum(not loaded.isdisjoint(switches) for switches in others.values()))
    figures.counts.update(warning.code for warning in found.warnings)
    bookings.book(chain, found)


def reroute(
    network: Network, bookings: Bookings, title: str, away: Callable[[Placement], frozenset[str]]
) -> Figures:
    figures = Figures(title)
    for name in list(bookings.placed):
        chain, placement = bookings.placed[name]
        bookings.release(name)
        copies = tuple(tuple(copy.switch for copy in row) for row in placement.copies)
        occupancy, outage = bookings.occupancy(), Outage(draining=away(placement))
        with figures.timing():
            routing = route(network, chain, copies, placement.routes, occupancy, outage=outage, holders={})
        figures.add("lasting nodes", len(routing.lasting))
        figures.add("entries", sum(map(len, routing.entries.values())))
        figures.counts.update({reason.code for reason in routing.warnings + routing.stranded})
        bookings.book(chain, placement)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbps", type=float, default=1000)
    parser.add_argument("--edits", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--machines", type=int, default=1)
    arguments = parser.parse_args()
    rng, bookings = random.Random(arguments.seed), Bookings()
    fabric = clos(pods=30, racks=14, planes=8, spines=15, mbps=arguments.mbps)
    fabric = fabric.on_machines(share_out(fabric, {}, list(map(str, range(arguments.machines)))))
    network = Network(fabric)

    figures = Figures("first placement")
    for number in range(TENANTS):
        submit(network, bookings, draw_chain(rng, network.fabric, number), figures)
    print(figures, summary(bookings), between_machines(fabric, bookings), sep="\n")
    print(reroute(network, bookings, "primary paths", lambda _: frozenset()))
    drained = frozenset(rng.sample(network.switches, DRAINED))
    print(reroute(network, bookings, f"{DRAINED} switches drained", lambda _: drained))

    figures = Figures("edits of one segment")
    for edit in range(arguments.edits):
        chain, _ = bookings.placed[rng.choice(sorted(bookings.placed))]
        segments, index = list(chain.segments), rng.randrange(len(chain.segments))
        segments[index] = draw_segment(rng, f"{chain.name}:edit{edit}", segments[index].registers)
        submit(network, bookings, replace(chain, segments=tuple(segments)), figures)
    print(figures, summary(bookings), between_machines(fabric, bookings), sep="\n")


if __name__ == "__main__":
    main()
