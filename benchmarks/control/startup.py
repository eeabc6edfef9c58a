"""Times starting and stopping a cluster, and `tasuki node start`, and adds up its memory.

python -m benchmarks.control.startup FABRIC.json [sqlite|etcd]
"""

import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tasuki.cluster import Role, RunningCluster, running_cluster

RESTARTED, AT_ONCE = 80, 16


def memory_mb(pid: int) -> float:
    """Shared pages count in proportion."""
    rows = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return next(int(row.split()[1]) for row in rows if row.startswith("Pss:")) / 1000


def show_memory(cluster: RunningCluster) -> None:
    total_mb: Counter[Role] = Counter()
    for process in cluster.processes().values():
        total_mb[process.role] += memory_mb(process.pid)
    for role, mb in total_mb.items():
        count = len(cluster.processes(role))
        print(f"{role} x{count}: {mb / count:.1f} MB each")


def restart_switches(cluster: RunningCluster) -> None:
    names = list(cluster.processes(Role.SWITCH))[:RESTARTED]
    cluster.signal(signal.SIGKILL, *names)
    command = [sys.executable, "-m", "tasuki", "node", "start", "--state", cluster.state.path, "--wipe"]
    start = time.monotonic()
    with ThreadPoolExecutor(AT_ONCE) as pool:
        list(pool.map(lambda name: subprocess.run([*command, name], check=True), names))
    print(f"{len(names)} times `tasuki node start`, {AT_ONCE} at once: {time.monotonic() - start:.2f} s")


def main(fabric: str, store: str = "sqlite") -> None:
    orchestrators = 3 if store == "etcd" else 1
    with tempfile.TemporaryDirectory() as state:
        start = time.monotonic()
        with running_cluster(
            Path(fabric), Path(state), store=store, orchestrators=orchestrators, restart=False
        ) as cluster:
            print(f"up: {time.monotonic() - start:.1f} s")
            show_memory(cluster)
            restart_switches(cluster)
            start = time.monotonic()
        print(f"down: {time.monotonic() - start:.1f} s")


if __name__ == "__main__":
    main(*sys.argv[1:])
