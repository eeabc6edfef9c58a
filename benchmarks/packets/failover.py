"""How soon traffic is back after a busy switch is killed under load.

python -m benchmarks.packets.failover WORKLOAD --pps 3000000 --kills 20

A killed switch's neighbours cannot write to it, so packets that come later are delayed and not lost. The
figure is therefore the longest delay of any packet in the whole fabric in the second after a kill. The same
figure for the second before shows how much of it is the machine's own noise.
"""

import argparse
import os
import random
import signal
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.packets.line_rate import describe
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.exercise import Exercise
from tasuki.emulator.traffic import Report, Traffic

WARM_UP_S, WATCH_S, RECOVERY_S = 5, 1, 1
BUSIEST = 100


def busy_switches(cluster: RunningCluster) -> list[int]:
    """Returns the pids of the switches that use the most processor time just now."""
    pids = [process.pid for process in cluster.processes().values() if process.role == "switch"]
    before = {pid: cpu_ticks(pid) for pid in pids}
    time.sleep(WARM_UP_S)
    return sorted(pids, key=lambda pid: before[pid] - cpu_ticks(pid))[:BUSIEST]


def cpu_ticks(pid: int) -> int:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


def longest_delay_ms(traffic: Traffic, victim: int | None = None) -> float:
    before = traffic.report()
    if victim:
        os.kill(victim, signal.SIGKILL)
    time.sleep(WATCH_S)
    return Report(latency=Counter(traffic.report().latency) - Counter(before.latency)).latency_ms(1)


def summary(delays_ms: list[float]) -> str:
    return f"median {statistics.median(delays_ms):.0f} ms, worst {max(delays_ms):.0f} ms"


def kill_in_turn(cluster: RunningCluster, traffic: Traffic, kills: int) -> list[str]:
    """Kills the busiest switch, and then others of the hundred busiest."""
    busiest, *others = busy_switches(cluster)
    quiet_ms, killed_ms = [], []
    for victim in [busiest, *random.Random(1).sample(others, kills - 1)]:
        quiet_ms.append(longest_delay_ms(traffic))
        killed_ms.append(longest_delay_ms(traffic, victim))
        time.sleep(RECOVERY_S)
    return [
        "after each kill: " + " ".join(f"{delay_ms:.0f}" for delay_ms in killed_ms),
        f"longest delay after a kill: {summary(killed_ms)}; before it: {summary(quiet_ms)}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--pps", type=float, help="default: the workload's demand")
    parser.add_argument("--kills", type=int, default=20)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_cluster(options.workload / "fabric.json", Path(scratch)) as cluster,
        Exercise(options.workload, cluster.state.path) as exercise,
    ):
        exercise.deploy()
        with exercise.traffic(options.pps or exercise.demand_pps) as traffic:
            lines = kill_in_turn(cluster, traffic, options.kills)
            print(*describe(exercise.finish(traffic)), *lines, sep="\n")


if __name__ == "__main__":
    main()
