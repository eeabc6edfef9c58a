"""unshare --map-root-user --net python -m benchmarks.congestion WORKLOAD: more traffic than the cables carry.

Two machines share the nodes, and what each may be sent is capped. Nothing fails, so no packet should be
lost as `switch_failure` or `no_path`, and no neighbour should be fenced.
"""

import argparse
import signal
import subprocess
import sys
import tempfile
import time
from itertools import permutations
from pathlib import Path

from benchmarks.packets import line_rate_machines
from benchmarks.promises.cluster import started
from benchmarks.promises.machines import Machines

NODE_MACHINES = ("a", "b")
LISTENING_WITHIN_S = 15
LAST_S, UNCAPPED_MBPS = 3, 10_000  # The cap ends before the traffic does, so that all queues empty.


def overload(machines: Machines, options: argparse.Namespace) -> None:
    def line_rate(machine: str, command: str, *arguments: object) -> subprocess.Popen:
        module = [sys.executable, "-m", line_rate_machines.__name__]
        words = [*module, command, options.workload, "--state", machines.state.with_name(machine), *arguments]
        return subprocess.Popen([*machines.inside(machine), *map(str, words)], stdout=subprocess.DEVNULL)

    line_rate(NODE_MACHINES[0], "deploy").wait()
    load = ["--at", time.time() + LISTENING_WITHIN_S, "--pps", options.pps, "--seconds", options.seconds]
    files, senders = [machines.state.with_name(f"{name}.json") for name in NODE_MACHINES], []
    for name, file in zip(NODE_MACHINES, files, strict=True):
        machines.cap(name, mbps=options.mbps, queue_ms=options.queue_ms)
        own = ["--host", machines.addresses[name], "--out", file, "--processes", 1]
        senders.append(line_rate(name, "send", *own, *load))
    time.sleep(LISTENING_WITHIN_S)
    for source, target in permutations(NODE_MACHINES):
        machines.lose(source, target, options.loss_percent)
    time.sleep(options.seconds - LAST_S)
    machines.heal()
    for name in NODE_MACHINES:
        machines.cap(name, mbps=UNCAPPED_MBPS, queue_ms=options.queue_ms)
    for sender in senders:
        sender.wait()
    line_rate_machines.add(files)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--mbps", type=int, default=4, help="what each machine may be sent")
    parser.add_argument("--queue-ms", type=int, default=10, help="how much waits for a machine's cable")
    parser.add_argument("--loss-percent", type=int, default=25, help="stands in for many more sessions")
    parser.add_argument("--pps", type=int, default=5000)
    parser.add_argument("--seconds", type=int, default=30)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "state")
        machines = Machines(options.workload / "fabric.json", folder, control=("c0",), nodes=NODE_MACHINES)
        with started(machines):
            overload(machines, options)
            logs = "".join(log.read_text() for log in folder.glob("*/logs/*.log"))
        for event in ("fenced a silent neighbour", "node unreachable"):
            print(f"{event}: {logs.count(event)} times")


if __name__ == "__main__":
    main()
