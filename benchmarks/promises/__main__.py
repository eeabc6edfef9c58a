"""python -m benchmarks.promises WORKLOAD RECORD: record a run under faults, and judge it by each promise."""

import argparse
import contextlib
import json
import random
import signal
import subprocess
import sys
from pathlib import Path

from .cluster import Api, Processes, started
from .faults import DEFAULT_PHASES, MACHINES_PHASES, PHASES
from .machines import HOSTS, Machines
from .record import Recorder, read_record
from .run import Run, Settings
from .sharded import RESERVE_PERCENT
from .verdicts import report
from .workload import read_json, with_a_quiet_rack


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("workload", type=Path, nargs="?", help="a workload folder; without it, RECORD is only judged again")
    add("record", type=Path, help="a new folder, for the record and the cluster's state and logs")
    add("--minutes", type=float, default=13.5, help="of faults and edits; a soak is just a long run")
    add("--seed", type=int, default=random.randrange(10**6), help="fresh unless given")
    add("--phases", nargs="+", choices=PHASES, help=f"in turn; by default {DEFAULT_PHASES}")
    add("--machines", action="store_true", help=f"six network namespaces; by default {MACHINES_PHASES}")
    add("--large", action="store_true", help="add a sharded table with a large file, and hold room back")
    add("--pps", type=int, default=2000, help="packets a second, in all")
    add("--gap-s", type=float, default=2, help="the mean time between the workload's requests")
    add("--attach", type=Path, help="the cluster.json of a running, empty cluster; no faults are injected")
    add("--listen", default="127.0.0.1", help="this machine's address, for deliver_to")
    add("--commit", help="what to call the code under test; by default git is asked")
    return parser.parse_args()


def make_record(given: argparse.Namespace) -> None:
    commit = given.commit or subprocess.getoutput("git describe --always --dirty")
    phases = given.phases or (MACHINES_PHASES if given.machines else DEFAULT_PHASES)
    phases, listen = ["calm"] if given.attach else phases, HOSTS if given.machines else given.listen
    settings = Settings(
        given.workload, given.seed, given.minutes, phases, given.pps, given.gap_s, listen, commit, given.large
    )
    print(settings, flush=True)
    given.record.mkdir(parents=True)
    fabric, file = read_json(given.workload / "fabric.json"), given.record / "fabric.json"
    if given.large:
        fabric["reserve_percent"] = RESERVE_PERCENT
    file.write_text(json.dumps(fabric if given.attach else with_a_quiet_rack(fabric)))
    rig = Machines if given.machines else Processes
    with (
        contextlib.nullcontext() if given.attach else started(rig(file, given.record / "state")) as processes
    ):
        recorder = Recorder(given.record)
        api = Api(given.attach or processes.state / "cluster.json", recorder)
        Run(settings, api, recorder, processes).play()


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
