"""Runs many seeds side by side, or replays one with its history."""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor

from tests.simulator.world import Weather, World


def failure_of(seed: int, weather: Weather) -> str | None:
    try:
        World(seed, weather).run()
    except Exception as error:
        return f"seed {seed}: {error!r:.300}"
    return None


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.simulator", description=__doc__)
    parser.add_argument("--seeds", type=int, default=20_000)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--replay", type=int, metavar="SEED")
    parser.add_argument("--pauses", action="store_true", help="tenants also pause their rollouts")
    args = parser.parse_args()
    weather = Weather.with_pauses if args.pauses else Weather.of
    if args.replay is not None:
        return World(args.replay, weather(args.replay), log=print).run()
    seeds = range(args.first, args.first + args.seeds)
    with ProcessPoolExecutor(args.processes) as pool:
        failures = list(filter(None, pool.map(failure_of, seeds, map(weather, seeds), chunksize=8)))
    print(*failures, f"{args.seeds - len(failures)} passed, {len(failures)} failed", sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
