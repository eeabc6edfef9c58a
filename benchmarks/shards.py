"""Compares shards in a row with steered ones, in hops and bytes, for each deployment of a workload.

    python -m benchmarks.shards WORKLOAD

Each deployment is split and placed by itself, on the empty fabric.
"""

import argparse
import json
import time
from pathlib import Path
from statistics import fmean

from tasuki import p4
from tasuki.fabric import Refusal
from tasuki.offline import read_workload
from tasuki.offline.workload import WorkloadDeployment
from tasuki.place import Chain, Network, Occupancy, first_limits, gate, place
from tasuki.split import sharding_for, split


def measure(network: Network, deployment: WorkloadDeployment, *, steers: bool) -> dict[str, object]:
    source = deployment.program
    program = p4.load_program(source if isinstance(source, bytes) else source.read_bytes())
    limits, started_s = first_limits(network, deployment.service), time.process_time()
    sharding = sharding_for(program, limits, None, steers=steers)
    found = split(program, limits, time_limit_s=0.5, clock=time.process_time, sharding=sharding)
    if isinstance(found, Refusal):
        return {"refused": found.reasons[0].message}
    chain, split_s = Chain.of(deployment.name, deployment.service, found), time.process_time()
    placement = place(network, chain, Occupancy())
    placed_s = time.process_time()
    if isinstance(placement, Refusal):
        return {"refused": placement.reasons[0].message}
    routes = [route for route in placement.routes if route.share]
    return {
        "steered": found.sharding.steered,
        "segments": len(chain.segments),
        "metadata_bytes": chain.metadata_bytes,
        "mean_hops": round(fmean([len(r.path) for r in routes], [r.share for r in routes]), 1),
        "most_hops": max(len(route.path) for route in routes),
        "reserved_mbps": round(sum(placement.load.values())),
        "route_entries": sum(placement.route_entries.values()),
        "split_s": round(split_s - started_s, 2),
        "place_s": round(placed_s - split_s, 2),
        "warnings": [warning.code for warning in placement.warnings],
        "faults": [fault.message for fault in gate(network.fabric, chain, placement, Occupancy())],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path)
    workload = read_workload(parser.parse_args().workload)
    network = Network(workload.fabric)
    for deployment in workload.deployments:
        for steers in (False, True):
            print(json.dumps({"name": deployment.name, **measure(network, deployment, steers=steers)}))


if __name__ == "__main__":
    main()
