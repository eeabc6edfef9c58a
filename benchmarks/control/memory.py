"""A cluster's memory by role, and its processor time at rest: empty, loaded, after edits and after a drain.

python -m benchmarks.control.memory giant --edits 10 --drain random
python -m benchmarks.control.memory WORKLOAD --state FOLDER --hold 600

Memory is the proportional set size, in which a shared page counts in part. Every packet is checked. The run
is given up, and exits 1, before the machine has less than --least-free-gb left.
"""

import argparse
import json
import random
import signal
import sys
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import fmean

from benchmarks.main_job import measures, summary
from benchmarks.main_job.editor import Editor
from benchmarks.main_job.workloads import prepare
from tasuki import api
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.exercise import Exercise

SAMPLED_OF_A_ROLE = 100
REST_S = 5.0
KERNELS_SHARES = ("PageTables", "Slab", "KernelStack", "Shmem")


def fields_kb(file: str) -> dict[str, int]:
    rows = (row.split() for row in Path(file).read_text().splitlines())
    return {row[0].rstrip(":"): int(row[1]) for row in rows if row[-1] == "kB"}


class Watch:
    """Follows the whole machine's memory, and interrupts the main thread if too little is left."""

    def __init__(self, least_free_gb: float) -> None:
        self._least_free_gb, self._free_at_first_gb = least_free_gb, self._free_gb()
        self.peak_gb = 0.0
        threading.Thread(target=self._follow, daemon=True).start()

    def used_gb(self) -> float:
        return self._free_at_first_gb - self._free_gb()

    @staticmethod
    def _free_gb() -> float:
        return fields_kb("/proc/meminfo")["MemAvailable"] * 1024 / 1e9

    def _follow(self) -> None:
        while self._free_gb() > self._least_free_gb:
            self.peak_gb = max(self.peak_gb, self.used_gb())
            time.sleep(0.1)
        print(f"given up with {self.used_gb():.1f} GB in use")
        signal.raise_signal(signal.SIGINT)


def pids_by_role(cluster: RunningCluster) -> dict[str, list[int]]:
    """A role's descendants are `role+`. All else under the nodes' parent is the loader's."""
    children = defaultdict[int, list[int]](list)
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):  # The process has just ended.
            children[int(stat.read_text().rpartition(")")[2].split()[1])].append(int(stat.parent.name))

    def descendants(pid: int) -> list[int]:
        return [each for child in children[pid] for each in (child, *descendants(child))]

    roles = {process.pid: str(process.role) for process in cluster.processes().values()}
    found = defaultdict[str, list[int]](list)
    for pid, role in roles.items():
        found[role].append(pid)
        found[f"{role}+"] += descendants(pid)
    for parent in [pid for pid, own in children.items() if "switch" in map(roles.get, own)]:
        for loader in set(children[parent]) - roles.keys():
            found["loader"] += [loader, *descendants(loader)]
    return {role: pids for role, pids in sorted(found.items()) if pids}


def describe_memory(cluster: RunningCluster, watch: Watch) -> str:
    parts = []
    for role, pids in pids_by_role(cluster).items():
        sizes_mb = []
        for pid in random.sample(pids, min(len(pids), SAMPLED_OF_A_ROLE)):
            with suppress(OSError, KeyError):  # The process has just ended.
                sizes_mb.append(fields_kb(f"/proc/{pid}/smaps_rollup")["Pss"] * 1024 / 1e6)
        parts.append(f"{role} {len(pids)}x{fmean(sizes_mb or [0]):.1f}")
    machine = fields_kb("/proc/meminfo")
    kernel = " ".join(f"{machine[share] * 1024 / 1e9:.1f}" for share in KERNELS_SHARES)
    return f"{watch.used_gb():.1f} GB (peak {watch.peak_gb:.1f}; kernel {kernel}); MB: {', '.join(parts)}"


def describe_rest(cluster: RunningCluster) -> str:
    before_s, started_s = measures.processor_s_by_role(cluster), time.monotonic()
    time.sleep(REST_S)
    after_s, elapsed_s = measures.processor_s_by_role(cluster), time.monotonic() - started_s
    cores = {role: (used_s - before_s[role]) / elapsed_s for role, used_s in after_s.items()}
    return "  cores at rest: " + ", ".join(f"{role} {n:.2f}" for role, n in cores.items() if n >= 0.01)


def drain(cluster: RunningCluster, exercise: Exercise, case: Path) -> str:
    client, switches = exercise.client, json.loads(case.read_bytes())["switches"]
    with measures.counting_costs(cluster, client) as costs:
        started_s = time.monotonic()
        client.drain(case.stem, api.MaintenanceRequest(switches=switches))
        state = client.wait_until_drained(case.stem).state
        elapsed_s = time.monotonic() - started_s
    return "\n".join([f"{len(switches)} {state} after {elapsed_s:.1f} s", *summary.describe_costs(costs)])


def run(options: argparse.Namespace, scratch: Path) -> bool:
    workload, fabric = prepare(options.workload, scratch, seed=options.seed, edits=options.edits)
    state, watch, started_s = (
        options.state or scratch / "state",
        Watch(options.least_free_gb),
        time.monotonic(),
    )
    orchestrators = 3 if options.store == "etcd" else 1
    with (
        running_cluster(fabric, state, store=options.store, orchestrators=orchestrators) as cluster,
        Exercise(workload, state) as exercise,
    ):
        print(f"up after {time.monotonic() - started_s:.0f} s: {describe_memory(cluster, watch)}")
        started_s, refused = time.monotonic(), exercise.deploy()
        print(f"live after {time.monotonic() - started_s:.0f} s: {describe_memory(cluster, watch)}")
        with exercise.traffic(min(options.pps, exercise.demand_pps)) as traffic:
            edits = Editor(exercise, traffic, poisson=False).submit_next(options.edits, 1)
            print("edits, s:", *(f"{wait_s:.1f}" for wait_s in sorted(edit.wait_s for edit in edits)))
            for case in options.drain:
                print(drain(cluster, exercise, workload / "maintenance" / f"{case}.json"))
            print(f"at the end: {describe_memory(cluster, watch)}")
            account = exercise.finish(traffic)
        print(summary.describe_packets(account), describe_rest(cluster), sep="\n")
        time.sleep(options.hold)
    total = account.report.total
    return not (refused or total.wrong or total.miscounted or account.lost or account.unexplained)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("workload", help="a folder, or the name of a preset")
    add("--seed", type=int, default=0, help="of a preset")
    add("--edits", type=int, default=10, help="a second apart")
    add("--drain", metavar="CASE", nargs="*", default=[], help="then drain maintenance/CASE.json")
    add("--pps", type=float, default=2000, help="of all tenants together")
    add("--store", default="etcd")
    add("--least-free-gb", type=float, default=8)
    add("--hold", type=float, default=0, help="seconds to keep the cluster up at the end, to look into it")
    add("--state", type=Path, help="a new folder in which to keep the cluster's logs")
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(not run(options, Path(scratch)))


if __name__ == "__main__":
    main()
