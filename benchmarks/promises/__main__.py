"""python -m benchmarks.promises WORKLOAD RECORD: record a run under faults, and judge it by each promise."""

import argparse
import contextlib
import random
import signal
import subprocess
import sys
from pathlib import Path

from .cluster import Api, started_cluster
from .faults import DEFAULT_PHASES, PHASES
from .record import Recorder, read_record
from .run import Run, Settings
from .verdicts import report


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("workload", type=Path, nargs="?", help="a workload folder; without it, RECORD is only judged again")
    add("record", type=Path, help="a new folder, for the record and the cluster's state and logs")
    add("--minutes", type=float, default=9.45, help="of faults and edits; a soak is just a long run")
    add("--seed", type=int, default=random.randrange(10**6), help="fresh unless given")
    add("--phases", nargs="+", choices=PHASES, default=DEFAULT_PHASES, help="in turn")
    add("--pps", type=int, default=2000, help="packets a second, in all")
    add("--gap-s", type=float, default=2, help="the mean time between the workload's requests")
    add("--attach", type=Path, help="the cluster.json of a running, empty cluster; no faults are injected")
    add("--listen", default="127.0.0.1", help="this machine's address, for deliver_to")
    add("--commit", help="what to call the code under test; by default git is asked")
    return parser.parse_args()


def make_record(given: argparse.Namespace) -> None:
    commit = given.commit or subprocess.getoutput("git describe --always --dirty")
    phases = ["calm"] if given.attach else given.phases
    settings = Settings(
        given.workload, given.seed, given.minutes, phases, given.pps, given.gap_s, given.listen, commit
    )
    print(settings, flush=True)
    given.record.mkdir(parents=True)
    recorder, state = Recorder(given.record), given.record / "state"
    cluster = (
        contextlib.nullcontext() if given.attach else started_cluster(given.workload / "fabric.json", state)
    )
    with cluster as processes:
        Run(settings, Api(given.attach or state / "cluster.json"), recorder, processes).play()


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    given = parse_arguments()
    if given.workload:
        make_record(given)
    text, passed = report(read_record(given.record))
    (given.record / "verdicts.txt").write_text(text + "\n")
    print(text)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
