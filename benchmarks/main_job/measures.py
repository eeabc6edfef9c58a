"""What a part of a run costs besides its time: bytes, hops, generations and processor time."""

import json
import os
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from statistics import fmean

from prometheus_client.parser import text_string_to_metric_families

from tasuki.client import Client
from tasuki.cluster import RunningCluster
from tasuki.emulator.traffic import TrafficVersion

Costs = Mapping[str, Mapping[str, float]]
"""By measure and by label: `processor_s` by role, and the leader's counters of `_COUNTERS`."""

_COUNTERS = ("tasuki_generations", "tasuki_reprogrammings", "tasuki_detoured_packets")


@contextmanager
def counting_costs(cluster: RunningCluster, client: Client) -> Iterator[Costs]:
    """Yield a mapping that is filled when the block ends. The leader must not change meanwhile."""

    def so_far() -> Costs:
        return {"processor_s": processor_s_by_role(cluster), **_leaders_counters(client)}

    before, costs = so_far(), dict[str, Mapping[str, float]]()
    yield costs
    for measure, amounts in so_far().items():
        costs[measure] = Counter(amounts) - Counter(before[measure])


def _leaders_counters(client: Client) -> Costs:
    return {
        family.name.removeprefix("tasuki_"): {
            "".join(sample.labels.values()): sample.value
            for sample in family.samples
            if sample.name.endswith("_total")
        }
        for family in text_string_to_metric_families(client.metrics())
        if family.name in _COUNTERS
    }


def processor_s_by_role(cluster: RunningCluster) -> dict[str, float]:
    """The children of a role, such as an orchestrator's workers, are `role+`. `switch+` is the loader."""
    own_s, reaped_s, children = dict[int, float](), dict[int, float](), defaultdict[int, list[int]](list)
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):  # The process has just ended.
            pid, fields = int(stat.parent.name), stat.read_text().rpartition(")")[2].split()
            times_s = [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:15]]
            own_s[pid], reaped_s[pid] = sum(times_s[:2]), sum(times_s[2:])
            children[int(fields[1])].append(pid)

    def descendants_s(pid: int) -> float:
        return reaped_s[pid] + sum(own_s[child] + descendants_s(child) for child in children[pid])

    used_s: dict[str, float] = defaultdict(float)
    roles = {process.pid: process.role for process in cluster.processes().values()}
    for pid in roles.keys() & own_s.keys():
        used_s[roles[pid]] += own_s[pid]
        used_s[f"{roles[pid]}+"] += descendants_s(pid)
    for fork_server in [pid for pid, own in children.items() if "switch" in map(roles.get, own)]:
        loaders = set(children[fork_server]) - roles.keys()
        used_s["switch+"] += reaped_s[fork_server] + sum(own_s[pid] + descendants_s(pid) for pid in loaders)
    return used_s


def mean_hops(client: Client, versions: Mapping[str, TrafficVersion]) -> float:
    """Return the switches that a packet visits, on average over all traffic."""
    hops, weights = [], []
    for name, version in versions.items():
        pps = {(demand.from_port, demand.to_port): demand.pps for demand in version.service.demand}
        for route in client.routes(name).routes:
            hops.append(len(route.path))
            weights.append(route.share * pps.get((route.from_port, route.to_port), 0))
    return fmean(hops, weights)


def bytes_now(client: Client) -> dict[str, int]:
    return {deployment.name: deployment.metadata_bytes for deployment in client.deployments()}


def bytes_from_scratch(
    fabric_file: Path, versions: Mapping[str, TrafficVersion], folder: Path
) -> dict[str, int]:
    """Return what `tasuki place` makes of these versions on the empty fabric."""
    (folder / "deployments").mkdir(parents=True)
    (folder / "fabric.json").write_bytes(fabric_file.read_bytes())
    for name, version in versions.items():
        (folder / "deployments" / f"{name}.json").write_bytes(version.request())
    command = [sys.executable, "-m", "tasuki", "place", folder, "--out", folder / "plan"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    plan = json.loads((folder / "plan" / "plan.json").read_bytes())
    return {deployment["name"]: deployment["metadata_bytes"] for deployment in plan["deployments"]}
