"""Times the commands and the reads of the API against a cluster that is up, with its deployments.

    python -m benchmarks.api.api_speed --state DIR

`poll_cpu_us` is the leader's CPU time for each of 600 GETs a second, less what it uses at rest.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

from tasuki.client import Client
from tasuki.cluster import RunningCluster

_REPEATS = 7
_POLLERS, _POLLS, _POLL_EVERY_S = 60, 50, 0.1


def _seconds(action: Callable[[], object]) -> dict[str, float]:
    taken_s = []
    for _ in range(_REPEATS):
        began_s = time.monotonic()
        action()
        taken_s.append(time.monotonic() - began_s)
    return {"median_s": round(statistics.median(taken_s), 3), "worst_s": round(max(taken_s), 3)}


def _cpu_s(pid: int, action: Callable[[], object]) -> float:
    def used_s() -> float:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    before_s = used_s()
    action()
    return used_s() - before_s


def _poll(url: str, token: str, name: str) -> None:
    """Poll as a simple script does while it waits for an edit: with a new connection each time."""
    for _ in range(_POLLS):
        with closing(HTTPConnection(url)) as connection:
            connection.request("GET", f"/v1/deployments/{name}", headers={"Authorization": f"Bearer {token}"})
            connection.getresponse().read()
        time.sleep(_POLL_EVERY_S)


def _poll_cpu_us(pid: int, poll: Callable[[], None]) -> int:
    began_s = time.monotonic()
    with ThreadPoolExecutor(_POLLERS) as pool:
        busy_s = _cpu_s(pid, lambda: list(pool.map(lambda _: poll(), range(_POLLERS))))
    idle_s = _cpu_s(pid, partial(time.sleep, time.monotonic() - began_s))
    return round((busy_s - idle_s) / (_POLLERS * _POLLS) * 1e6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--state", type=Path, required=True)
    state = parser.parse_args().state
    environment = os.environ | {"TASUKI_STATE": str(state)}
    with Client.from_state(state) as client:
        name = max(client.deployments(), key=lambda each: each.segments).name
        cluster, status = RunningCluster(state), client.cluster()
        pid = cluster.processes()[status.leader].pid
        poll = partial(_poll, status.orchestrators[status.leader], cluster.token, name)
        print(json.dumps({"poll_cpu_us": _poll_cpu_us(pid, poll), "load": os.getloadavg()[0]}))
        for read in (client.deployments, client.switches, client.fabric, client.cluster, client.metrics):
            print(json.dumps({"read": read.__name__, **_seconds(read)}))
    for line in ("--help", "status", "switches", f"explain {name}", f"graph {name}"):
        command = [sys.executable, "-m", "tasuki", *line.split()]
        run = partial(subprocess.run, command, env=environment, stdout=subprocess.DEVNULL, check=True)
        print(json.dumps({"command": line, **_seconds(run)}))


if __name__ == "__main__":
    main()
