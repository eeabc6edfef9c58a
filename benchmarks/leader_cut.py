"""unshare --map-root-user --net python -m benchmarks.leader_cut: edits while the leader's machine is cut off.

Three machines run the control plane, and three the nodes. In each round two edits are submitted, and a moment
later the leader's machine loses its cable, to the clients too. The figures are seconds from then until live.
With --kill, only the leading orchestrator's process ends.
"""

import argparse
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.main_job.workloads import prepare
from benchmarks.promises.cluster import started
from benchmarks.promises.machines import Machines
from tasuki.client import Client
from tasuki.emulator.traffic import TrafficVersion, read_versions
from tasuki.workload.families import DEFAULT_FAMILY

UNDER_WAY_S = 0.05
REST_S = 10.0


def live_at_s(client: Client, version: TrafficVersion) -> float:
    client.wait_until_live(version.name, client.apply(version.name, version.request()).version)
    return time.monotonic()


def cut_round(machines: Machines, edits: list[TrafficVersion], *, kills: bool) -> list[float]:
    with Client.from_state(machines.state) as client, ThreadPoolExecutor() as pool:
        leader = client.cluster().leader
        pid = next(each["pid"] for each in machines.listed() if each["name"] == leader)
        cable = ["ip", "link", "set", f"to-{machines.machine_of(leader)}"]
        under_way = [pool.submit(live_at_s, client, edit) for edit in edits]
        time.sleep(UNDER_WAY_S)
        os.kill(pid, signal.SIGKILL) if kills else subprocess.check_call([*cable, "nomaster"])
        cut_s = time.monotonic()
        waits_s = [each.result() - cut_s for each in under_way]
    if kills:
        machines.start([leader], wipe=False)
    else:
        subprocess.check_call([*cable, "master", "hub"])
    return waits_s


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", nargs="?", default="medium", help="a folder, or the name of a preset")
    parser.add_argument("--seed", type=int, default=0, help="of a preset")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--kill", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        workload, fabric = prepare(
            options.workload,
            Path(scratch),
            seed=options.seed,
            family=DEFAULT_FAMILY,
            edits=2 * options.rounds,
        )
        firsts, edits = (read_versions(workload / folder, fabric) for folder in ("deployments", "edits"))
        machines = Machines(workload / "fabric.json", Path(scratch, "state"))
        with started(machines):
            with Client.from_state(machines.state) as client, ThreadPoolExecutor() as pool:
                list(pool.map(lambda version: live_at_s(client, version), firsts))
            for number in range(options.rounds):
                time.sleep(REST_S)
                waits_s = cut_round(machines, edits[2 * number : 2 * number + 2], kills=options.kill)
                print("live after", " and ".join(f"{each:.1f}" for each in waits_s), "s", flush=True)


if __name__ == "__main__":
    main()
