"""Runs many seeds side by side, or replays one with its history."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulator.copies import CopyingWorld
from tests.simulator.interruptions import InterruptedWorld
from tests.simulator.lasting import LastingWorld
from tests.simulator.liveness import PatientWorld
from tests.simulator.paths import ReturningWorld
from tests.simulator.refits import RefittingWorld
from tests.simulator.stops import StoppingWorld
from tests.simulator.world import World
from tests.simulator.writes import WritingWorld


def failure_of(seed: int, kind: str | None, world: type[World]) -> str | None:
    try:
        world.of(seed, kind).run()
    except Exception as error:
        return f"seed {seed}: {error!r:.300}"
    return None


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.simulator", description=__doc__)
    parser.add_argument("--seeds", type=int, default=20_000)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--replay", type=int, metavar="SEED")
    parser.add_argument("--kind", choices=World.KINDS, help="by default the seeds take turns")
    parser.add_argument("--writes", action="store_true", help="tenants also write entries")
    parser.add_argument(
        "--copies", action="store_true", help="they write, and programs make copies and passes"
    )
    parser.add_argument("--paths", action="store_true", help="each packet that has a path must arrive")
    parser.add_argument("--lasting", action="store_true", help="faults do not heal, and racks may be idle")
    parser.add_argument("--refits", action="store_true", help="the fabric changes, and machines are upgraded")
    parser.add_argument("--stops", action="store_true", help="the cluster is stopped, started and restored")
    parser.add_argument("--liveness", action="store_true", help="one operation at a time, with rest between")
    parser.add_argument("--interruptions", action="store_true", help="a few at a time, with rest between")
    args = parser.parse_args()
    world = CopyingWorld if args.copies else WritingWorld if args.writes else World
    world = ReturningWorld if args.paths else world
    world = LastingWorld if args.lasting else world
    world = RefittingWorld if args.refits else world
    world = StoppingWorld if args.stops else world
    world = PatientWorld if args.liveness else world
    world = InterruptedWorld if args.interruptions else world
    if args.replay is not None:
        return world.of(args.replay, args.kind, log=print).run()
    seeds = range(args.first, args.first + args.seeds)
    with ProcessPoolExecutor(args.processes) as pool:
        failures = list(
            filter(None, pool.map(partial(failure_of, kind=args.kind, world=world), seeds, chunksize=8))
        )
    print(*failures, f"{args.seeds - len(failures)} passed, {len(failures)} failed", sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
