"""Runs many seeds side by side, or replays one with its history."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulator.world import World


def failure_of(seed: int, kind: str | None) -> str | None:
    try:
        World.of(seed, kind).run()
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
    args = parser.parse_args()
    if args.replay is not None:
        return World.of(args.replay, args.kind, log=print).run()
    seeds = range(args.first, args.first + args.seeds)
    with ProcessPoolExecutor(args.processes) as pool:
        failures = list(filter(None, pool.map(partial(failure_of, kind=args.kind), seeds, chunksize=8)))
    print(*failures, f"{args.seeds - len(failures)} passed, {len(failures)} failed", sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
