"""Sends damaged requests to real clusters, one for each worker. tests/api/fuzzing.py says what is a failure.

python -m benchmarks.api.api_fuzz [--count 100000] [--workers 4] [--seed 1]
"""

import argparse
import json
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tests.api.fuzzing import Fuzzer
from tests.support.cluster import running_rig


def _fuzz(count: int, seed: int) -> tuple[Counter[int | str], list[str]]:
    with tempfile.TemporaryDirectory() as folder, running_rig(Path(folder)) as rig:
        fuzzer = Fuzzer(rig, seed)
        fuzzer.run(count)
        logs = (log.read_text() for log in Path(folder).glob("logs/orchestrator*.log"))
        crashes = {line for log in logs for line in log.splitlines() if "Traceback" in line}
        return fuzzer.statuses, [f"seed {seed}: {failure}" for failure in (*fuzzer.failures, *crashes)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.workers)
    with ProcessPoolExecutor(options.workers) as pool:
        results = list(pool.map(partial(_fuzz, -(-options.count // options.workers)), seeds))
    statuses = sum((each for each, _ in results), Counter())
    failures = [failure for _, each in results for failure in each]
    summary = {"inputs": statuses.total(), "answers": dict(statuses.most_common()), "failures": len(failures)}
    print(*failures, json.dumps(summary), sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
