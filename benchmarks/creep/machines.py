"""What a lost machine costs the edits that come meanwhile, with the real leader on nodes that obey at once.

    python -m benchmarks.creep.machines [--machines 8] [--edits 20] [--gap 1.5] [--seed 1]

The fabric has the shape of `kestrel`, and its tenants have its uneven demand. See `cluster.py` for the clock.
"""

import argparse
import gc
import random
from dataclasses import replace

from benchmarks.control.placement import TENANTS, draw_chain
from benchmarks.creep.cluster import Cluster
from benchmarks.creep.scale import GIVE_UP_AFTER_S, REST_S, costs_of, edits_of, roll_out
from tasuki.fabric.changes import share_out
from tasuki.rollout import DEFAULT_POLICY
from tasuki.workload import clos
from tasuki.workload.fabrics import RMT

LOOK_S = 0.25


def lose_a_machine(cluster: Cluster, machine: str) -> list[float]:
    """Kill its nodes. Return a list that gets the time at which the last of its copies had been rebuilt."""
    lost = {node for node, each in cluster.network.fabric.machines.items() if each == machine}
    began_s, rebuilt_s = cluster.now_s, list[float]()

    def look() -> None:
        state = cluster.state
        if all(lost.isdisjoint(state.releases[each.serving].switches) for each in state.deployments.values()):
            rebuilt_s.append(cluster.now_s - began_s)
        else:
            cluster.later(LOOK_S, look)

    cluster.nodes.kill(sorted(lost), cluster.state)
    look()
    return rebuilt_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--edits", type=int, default=20)
    parser.add_argument("--gap", type=float, default=1.5, help="seconds between edits")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()  # A collection would charge the leader for its workers' heaps.
    rng, machines = random.Random(options.seed), [f"m{number}" for number in range(options.machines)]
    fabric = clos(pods=30, racks=14, planes=8, spines=15, model=replace(RMT, reprogram_ms=1000))
    fabric = fabric.on_machines(share_out(fabric, {}, machines))
    cluster = Cluster(fabric, replace(DEFAULT_POLICY, answer_within_s=GIVE_UP_AFTER_S, pace_above_pps=0))
    chains = [draw_chain(rng, fabric, number) for number in range(TENANTS)]
    print(f"first deployments: {roll_out(cluster, chains, 0.0)}", flush=True)
    cluster.wait(REST_S)
    edits = list(edits_of(chains, rng.sample(range(TENANTS), options.edits), rng))
    with costs_of(cluster, 1):
        rebuilt_s = lose_a_machine(cluster, rng.choice(machines))
        print(f"edits after the loss: {roll_out(cluster, edits, options.gap)}")
        end_s = cluster.now_s + GIVE_UP_AFTER_S
        cluster.run_until(lambda: bool(rebuilt_s) or cluster.now_s > end_s)
        print(f"copies were back after {rebuilt_s[0]:.1f} s" if rebuilt_s else "copies were never back")


if __name__ == "__main__":
    main()
