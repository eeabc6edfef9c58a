"""Runs the splitter, placer and planner through many edits, with drains and failures, and prints what creeps.

    python -m benchmarks.creep WORKLOAD [--rounds 30] [--splits FILE]

A round has one edit of each deployment. Figures in brackets are of the same versions split from scratch.
"""

import argparse
import pickle
import random
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean

from benchmarks.creep.cluster import Cluster
from benchmarks.creep.splits import Turn, history
from tasuki.emulator.traffic import read_versions
from tasuki.fabric import Fabric, load_fabric
from tasuki.rollout import Build, intent
from tasuki.rollout.background.shortening import mean_hops

GAP_S = 3.0
OUTAGE_S = 10.0
DRAINED_SHARE = 1 / 15
KILLED_SHARE = 1 / 200
ROUNDS_BETWEEN_DRAINS = 5
ROWS = 10


def histories(options: argparse.Namespace, fabric: Fabric) -> list[list[Turn]]:
    if options.splits and options.splits.exists():
        return pickle.loads(options.splits.read_bytes())
    versions = defaultdict(list)
    for folder in ("deployments", "edits"):
        for version in read_versions(options.workload / folder, fabric):
            versions[version.name].append(version)
    work = partial(
        history,
        fabric=fabric,
        edits=options.rounds,
        improve_every=options.improve_every,
        improve_s=options.improve_s,
    )
    with ProcessPoolExecutor(options.processes) as pool:
        found = list(filter(None, pool.map(work, versions.values())))
    if options.splits:
        options.splits.write_bytes(pickle.dumps(found))
    return found


def disturb(cluster: Cluster, rng: random.Random, *, drain: bool) -> None:
    """Kills switches for long enough that their copies are rebuilt. A drained switch is not restarted."""
    switches = cluster.network.switches
    killed = rng.sample(switches, max(1, round(KILLED_SHARE * len(switches))))
    cluster.nodes.kill(killed, cluster.state)
    cluster.wait(OUTAGE_S)
    for name in killed:
        cluster.nodes.start(name)
    cluster.wait(OUTAGE_S)
    if drain:
        drained = tuple(rng.sample(switches, round(DRAINED_SHARE * len(switches))))
        cluster.change(lambda now: intent.request_maintenance(now, "m", drained, "", allow_drops=False))
        cluster.wait(OUTAGE_S)
        cluster.change(lambda now: intent.end_maintenance(now, "m", ""))
        cluster.wait(OUTAGE_S)


def describe(cluster: Cluster, fresh: Mapping[str, Build]) -> str:
    state = cluster.state
    releases = [state.target(deployment) for deployment in state.deployments.values()]
    live = {(copy.switch, segment.id) for release in releases for segment, copy in release.copies()}
    held = {(name, segment.id) for name, node in state.nodes.items() for segment in node.pipeline.segments}
    hosts, holders = {switch for switch, _ in live}, {switch for switch, _ in held}
    routings = [generation.routing for generation in state.generations.values()]
    carrying = (holders - hosts) & {switch for routing in routings for switch in routing.carrying}
    backups = (holders - hosts - carrying) & {switch for routing in routings for switch in routing.entries}
    layouts = [segment.layout for node in state.nodes.values() for segment in node.pipeline.segments]
    wanted = [copy.layout for release in releases for _, copy in release.copies()]
    hops = [mean_hops(release.chain, release.placement) for release in releases]
    pps = [sum(demand.pps for demand in release.chain.service.demand) for release in releases]
    chains, scratch = [r.chain for r in releases], [fresh[r.chain.name].chain for r in releases]
    return (
        f"switches: {len(hosts)} hosts, {len(holders - hosts)} only retired"
        f" ({len(carrying)} on routes, {len(backups)} on backups),"
        f" {len(cluster.network.switches) - len(holders)} empty;"
        f" copies: {len(live)}, {len(held - live)} retired;"
        f" tables {sum(len(x.tables) for x in layouts)} of which {sum(len(x.tables) for x in wanted)} live;"
        f" arrays {sum(len(x.arrays) for x in layouts)}, {sum(len(x.arrays) for x in wanted)} live;"
        f" segments {sum(len(c.segments) for c in chains)} ({sum(len(c.segments) for c in scratch)});"
        f" bytes {sum(c.metadata_bytes for c in chains)} ({sum(c.metadata_bytes for c in scratch)}),"
        f" worst {max(c.metadata_bytes for c in chains)};"
        f" hops {fmean(hops):.2f}, by traffic {fmean(hops, pps):.2f};"
        f" reprogrammings {cluster.nodes.reprogrammings}, detours {cluster.counts['detours']},"
        f" moves for shorter routes {cluster.counts['shortenings']}"
    )


def replay(cluster: Cluster, found: Sequence[Sequence[Turn]], rounds: int, rng: random.Random) -> None:
    fresh, edits, refused = {}, 0, 0
    for number in range(rounds + 1):
        turns = [turns[number] for turns in found if number < len(turns)]
        for turn in rng.sample(turns, len(turns)):
            edits += bool(number)
            if not cluster.submit(turn.edited):
                refused += 1
                continue
            fresh[turn.fresh.chain.name] = turn.fresh
            cluster.wait(GAP_S)
            if turn.improved:
                cluster.rearrange(turn.improved)
                cluster.wait(GAP_S)
        if number % max(1, rounds // ROWS) == 0:
            print(f"{edits:5} edits, {refused} refused; {describe(cluster, fresh)}", flush=True)
        disturb(cluster, rng, drain=number % ROUNDS_BETWEEN_DRAINS == ROUNDS_BETWEEN_DRAINS - 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--improve-every", type=int, default=5, help="rounds between background searches")
    parser.add_argument("--improve-s", type=float, default=4, help="processor time of each")
    parser.add_argument("--splits", type=Path, help="keeps the splits, which take longest, for the next run")
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    fabric = load_fabric((options.workload / "fabric.json").read_bytes())
    replay(Cluster(fabric), histories(options, fabric), options.rounds, random.Random(options.seed))


if __name__ == "__main__":
    main()
