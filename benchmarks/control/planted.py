"""Submits deployments that are known to fit, in many orders, and counts the refusals. All are wrong.

    python -m benchmarks.control.planted [SHAPE...] [--seeds 3] [--orders 4] [--edits 200] [--fill 0.5]
    tasuki workload planted-clos work && python -m benchmarks.control.planted --workload work [--live]

Each shape is tried offline, and as on a running fabric, where others must move by valid transitions and some
switches cannot be reprogrammed. There the edits follow. Segments are drawn and never split again, so this
measures placement alone. Times are CPU time.
"""

import argparse
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random
from statistics import median
from tempfile import TemporaryDirectory

from tasuki.api import RefusedError
from tasuki.client import Client
from tasuki.client.files import read_deployment
from tasuki.cluster import running_cluster
from tasuki.fabric import Fabric, Refusal
from tasuki.offline import place_workload, read_workload
from tasuki.place import Bookings, Chain, Network, NoRoom, Placed, Placement, gate, make_room, place
from tasuki.workload import RMT, Planting, clos, draw_chain, mixed, plant, redraw_segment, wan
from tasuki.workload.fabrics import ring, single_homed, sparse_wan


def mixed_clos(random: Random) -> Fabric:
    return mixed(clos(pods=4, racks=3, planes=3, spines=3), random)


def mixed_wan(random: Random) -> Fabric:
    return mixed(wan(20, random), random)


def few_large(random: Random) -> Fabric:
    """A Clos of small switches, of which one in eight has been replaced by a large one."""
    fabric = clos(pods=4, racks=3, planes=3, spines=3, model=replace(RMT, name="small", stages=6))
    switches = dict(fabric.switches)
    for name in random.sample(sorted(switches), len(switches) // 8):
        switches[name] = replace(switches[name], model=replace(RMT, name="large", stages=20))
    return replace(fabric, switches=switches)


def small_clos(random: Random) -> Fabric:
    return mixed(clos(pods=2, racks=2, planes=2, spines=1), random)


SHAPES: dict[str, tuple[Callable[[Random], Fabric], Planting]] = {
    "clos": (mixed_clos, Planting()),
    "wan": (mixed_wan, Planting()),
    "clos-tight-links": (mixed_clos, Planting(link_fill=0.9)),
    "wan-tight-links": (mixed_wan, Planting(link_fill=0.9)),
    "ring": (lambda random: mixed(ring(24), random), Planting()),
    "sparse-wan": (lambda random: mixed(sparse_wan(40, random), random), Planting()),
    "long-wan": (lambda random: mixed(wan(50, random), random), Planting()),
    "few-large": (few_large, Planting()),
    "small": (small_clos, Planting(copies=(1, 2))),
    "single-homed": (lambda random: single_homed(mixed_clos(random)), Planting()),
    "tight-hops": (mixed_clos, Planting(spare_hops=0)),
    "wan-tight-hops": (mixed_wan, Planting(spare_hops=0)),
    "one-copy": (mixed_clos, Planting(copies=(1,))),
    "any-copies": (mixed_wan, Planting(copies=(1, 2, 3))),
    "few-entries": (mixed_clos, Planting(entries_fill=0.5)),
    "wan-few-entries": (mixed_wan, Planting(entries_fill=0.5)),
    "tight-entries": (mixed_clos, Planting(entries_fill=0.9)),
    "wan-tight-entries": (mixed_wan, Planting(entries_fill=0.9)),
    "all-tight": (mixed_clos, Planting(link_fill=0.8, entries_fill=0.5, spare_hops=1, copies=(1, 2, 3))),
    "many-ports": (mixed_clos, Planting(ports=(10, 30))),
}


@dataclass(slots=True)
class Tally:
    counts: Counter[str] = field(default_factory=Counter)
    slowest_s: float = 0.0


class Run:
    """One order of submission on one fabric."""

    def __init__(self, network: Network, tally: Tally, *, running: bool, options: argparse.Namespace) -> None:
        self._network = network
        self._tally = tally
        self._options = options
        self.bookings = Bookings(network.fabric if running else None)

    def submit(self, chain: Chain, kind: str) -> None:
        started_s = time.process_time()
        steps = self._steps(chain)
        self._tally.slowest_s = max(self._tally.slowest_s, time.process_time() - started_s)
        self._tally.counts.update({kind: 1, f"{kind} refused": int(not steps), "moves": len(steps[1:])})
        for step in steps:
            self._carry_out(*step)

    def _steps(self, chain: Chain) -> list[Placed]:
        """Returns the moves of others and then the chain's own placement, or nothing if it is refused."""
        old = self.bookings.release(chain.name)
        others = self.bookings.occupancy()
        if old:
            self.bookings.book(*old)
        others = replace(others, pinned=self.bookings.occupancy().pinned)
        thorough = self._options.search != "quick"
        found = place(self._network, chain, others, previous=old, serving=old, thorough=thorough)
        if not isinstance(found, Refusal):
            return [(chain, found)]
        made = make_room(self._network, chain, self.bookings) if self._options.search == "all" else NoRoom({})
        if isinstance(made, NoRoom):
            self._tally.counts[f"for {found.reasons[0].code}"] += 1
            return []
        return [*made.moves, (chain, made.placement)]

    def _carry_out(self, chain: Chain, placement: Placement) -> None:
        old = self.bookings.release(chain.name)
        faults = gate(self._network.fabric, chain, placement, self.bookings.occupancy(), serving=old)
        if faults and self.bookings.running:
            raise SystemExit(f"The gate turned {chain.name} back: {faults[0].message}")
        self.bookings.book(chain, placement)

    def check(self) -> None:
        """Has the gate check each deployment beside all the others."""
        for name in list(self.bookings.placed):
            placed = self.bookings.release(name)
            if faults := gate(self._network.fabric, *placed, self.bookings.occupancy()):
                raise SystemExit(f"{name} does not fit: {faults[0].message}")
            self.bookings.book(*placed)


def measure(shape: str, seed: int, running: bool, options: argparse.Namespace) -> Tally:
    random, tally = Random(seed), Tally()
    draw_fabric, planting = SHAPES[shape]
    planted = plant(
        draw_fabric(random), replace(planting, fill=options.fill, live=running), draw_chain, random
    )
    network = Network(planted.fabric)
    chains = [chain for chain, _ in planted.deployments]
    for _ in range(options.orders):
        run = Run(network, tally, running=running, options=options)
        for chain in random.sample(chains, len(chains)):
            run.submit(chain, "submissions")
        run.check()
    for number in range(options.edits if running else 0):
        chain, _ = run.bookings.placed[random.choice(sorted(run.bookings.placed))]
        run.submit(redraw_segment(chain, f"edit{number}", random), "edits")
    run.check()
    return tally


def try_shapes(options: argparse.Namespace) -> int:
    """Prints a line for each shape, offline and running, and returns how many refusals there were."""
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    refused = 0
    with ProcessPoolExecutor(options.cores) as pool:
        jobs = {
            (shape, running): [pool.submit(measure, shape, seed, running, options) for seed in seeds]
            for shape in options.shapes
            for running in (False, True)
        }
        for (shape, running), futures in jobs.items():
            tallies = [future.result() for future in futures]
            counts = sum((tally.counts for tally in tallies), Counter[str]())
            refused += counts["submissions refused"] + counts["edits refused"]
            figures = ", ".join(f"{count} {name}" for name, count in counts.items())
            slowest_s = max(tally.slowest_s for tally in tallies)
            print(
                f"{shape}, {'running' if running else 'offline'}: {figures}; slowest {slowest_s:.1f} s",
                flush=True,
            )
    return refused


def place_in_orders(folder: Path, options: argparse.Namespace) -> int:
    """Splits and places a workload's real programs in random orders, and returns how many were refused."""
    workload, refused = read_workload(folder), 0
    for order in range(options.orders):
        deployments = Random(order).sample(workload.deployments, len(workload.deployments))
        shuffled = replace(workload, deployments=tuple(deployments))
        plan = place_workload(shuffled, time_limit_s=10, cores=options.cores)
        worst_bytes = max(deployment.chain.metadata_bytes for deployment in plan.deployments)
        print(
            f"{folder}, order {order}: {len(plan.deployments)} placed, {len(plan.refused)} refused,"
            f" at most {worst_bytes} bytes, {plan.hops_by_traffic():.1f} hops"
        )
        refused += len(plan.refused)
    return refused


def submit_live(folder: Path, options: argparse.Namespace) -> int:
    """Gives a real cluster a workload in a random order, and then its edits. Returns how many were refused.

    Each tenant's requests go in turn, and `--cores` tenants' side by side.
    """
    firsts = sorted((folder / "deployments").iterdir())
    Random(options.first_seed).shuffle(firsts)
    files = [*firsts, *sorted((folder / "edits").iterdir())[: options.edits]]
    turns = {file.stem: threading.Lock() for file in firsts}
    with (
        TemporaryDirectory() as state,
        running_cluster(folder / "fabric.json", Path(state)),
        Client.from_state(Path(state)) as client,
    ):

        def submit(file: Path) -> float | None:
            """Returns the seconds until the answer, or None for a refusal."""
            name, body = read_deployment(file)
            with turns[name]:
                started_s = time.monotonic()
                try:
                    version = client.apply(name, body).version
                except RefusedError as refusal:
                    print(f"{file.name} was refused: {refusal}", flush=True)
                    return None
                took_s = time.monotonic() - started_s
                client.wait_until_live(name, version)
                return took_s

        with ThreadPoolExecutor(options.cores) as pool:
            answers_s = [took_s for took_s in pool.map(submit, files) if took_s is not None]
    print(
        f"{folder}, live: {len(answers_s)} of {len(files)} went live,"
        f" acknowledged in {median(answers_s):.1f} s at the median and {max(answers_s):.1f} s at most"
    )
    return len(files) - len(answers_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shapes", nargs="*", metavar="SHAPE", default=list(SHAPES), help=", ".join(SHAPES))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--orders", type=int, default=4)
    parser.add_argument("--edits", type=int, default=200)
    parser.add_argument("--fill", type=float, default=0.5)
    parser.add_argument("--search", choices=("quick", "thorough", "all"), default="all", help="how far to go")
    parser.add_argument("--workload", type=Path, help="a folder of real programs, instead of the shapes")
    parser.add_argument("--live", action="store_true", help="submit that workload to a real cluster")
    parser.add_argument("--cores", type=int, default=4)
    options = parser.parse_args()
    if options.workload:
        refused = (submit_live if options.live else place_in_orders)(options.workload, options)
    else:
        refused = try_shapes(options)
    raise SystemExit(f"{refused} wrong refusals" if refused else 0)


if __name__ == "__main__":
    main()
