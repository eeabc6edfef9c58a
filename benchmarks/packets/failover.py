"""How soon traffic is back after a busy switch is killed under load.

python -m benchmarks.packets.failover WORKLOAD --pps 3000000 --kills 20

A killed switch's neighbours cannot write to it, so packets that come later are delayed and not lost. Traffic
is back once those have arrived. So the first figure is the longest delay, in the whole fabric, of any packet
that was sent within 25 ms of the kill. The second is that of any packet in the second after it, and takes in
the time for which the flip to new routes holds packets. Both are also taken with no kill, to show the noise.
"""

import argparse
import os
import random
import signal
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from benchmarks.packets.line_rate import busy_switches, describe
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.exercise import Exercise
from tasuki.emulator.traffic import Traffic, TrafficReport

WARM_UP_S, WATCH_S, RECOVERY_S = 5, 1, 1
AROUND_S = 0.025
BUSIEST = 100


class Delays(NamedTuple):
    """The longest of any packet that was sent around an instant, and of any in the second after."""

    around_ms: float
    after_ms: float


def time_packets(traffic: Traffic, victim: int | None = None) -> Delays:
    before, instant = traffic.report(), time.time() + 4 * AROUND_S
    traffic.start_stopwatch(instant - AROUND_S, 2 * AROUND_S)
    time.sleep(max(instant - time.time(), 0))
    if victim:
        os.kill(victim, signal.SIGKILL)
    is_late = time.time() > instant + AROUND_S / 2  # Then only the second figure is sure to cover the kill.
    time.sleep(WATCH_S)
    after = TrafficReport(latency=Counter(traffic.report().latency) - Counter(before.latency))
    time.sleep(RECOVERY_S if victim else 0)
    return Delays(after.latency_ms(1) if is_late else traffic.read_stopwatch() * 1000, after.latency_ms(1))


def summary(delays_ms: Sequence[float]) -> str:
    return f"median {statistics.median(delays_ms):.0f} ms, worst {max(delays_ms):.0f} ms"


def kill_in_turn(cluster: RunningCluster, traffic: Traffic, kills: int) -> list[str]:
    """Kills the busiest switch, and then others of the hundred busiest."""
    busiest, *others = busy_switches(cluster, WARM_UP_S)[:BUSIEST]
    quiet, killed = [], []
    for victim in [busiest, *random.Random(1).sample(others, kills - 1)]:
        quiet.append(time_packets(traffic))
        killed.append(time_packets(traffic, victim))
    (back_ms, killed_ms), (usual_ms, quiet_ms) = zip(*killed, strict=True), zip(*quiet, strict=True)
    return [
        "around each kill: " + " ".join(f"{delay_ms:.0f}" for delay_ms in back_ms),
        f"traffic back after a kill: {summary(back_ms)}; with no kill: {summary(usual_ms)}",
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
