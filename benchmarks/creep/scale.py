"""What the leader and its workers spend on an edit, at any size, on nodes that obey at once.

    python -m benchmarks.creep.scale [--pods 30] [--programs 60] [--small] [--edits 60] [--gap 0.5]

30 pods are 1,200 switches, and 274 are 9,984. Segments are drawn, so no time goes to splitting, and none to
HTTP, entries, counts or nodes. Times to live are thus lower bounds. See `cluster.py` for the clock.
"""

import argparse
import gc
import random
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from statistics import median

from benchmarks.control.placement import draw_chain
from benchmarks.creep.cluster import Cluster
from tasuki.fabric import Fabric
from tasuki.place import Chain
from tasuki.rollout import DEFAULT_POLICY, AdminState, Build, Receipt, intent
from tasuki.workload import clos, redraw_segment
from tasuki.workload.fabrics import RMT

DRAINED_SHARE = 1 / 15
GIVE_UP_AFTER_S = 300.0
REST_S = 7.0
"""Long enough for detours to end."""
SMALL_TABLES = 12
FIRST_RANK = 30
"""The programs of the ranks before it would each nearly fill a link."""


def draw_programs(rng: random.Random, fabric: Fabric, count: int, *, small: bool) -> list[Chain]:
    """A small program has one or two segments, several of which fit on a switch."""
    chains = [draw_chain(rng, fabric, FIRST_RANK + number) for number in range(count)]
    for index, chain in enumerate(chains if small else ()):
        middle = len(chain.segments) // 2
        kept = chain.segments[middle : middle + 1 + index % 3 // 2]
        shrunk = (replace(s, needs=replace(s.needs, tables=s.needs.tables[:SMALL_TABLES])) for s in kept)
        chains[index] = replace(chain, segments=tuple(shrunk))
    return [replace(each, service=replace(each.service, max_hops=None)) for each in chains]


def _reachable_version(cluster: Cluster, name: str) -> int:
    deployment = cluster.state.deployments[name]
    return deployment.reachable_version or deployment.live_version or 0


def roll_out(cluster: Cluster, chains: Sequence[Chain], gap_s: float) -> str:
    """Submit each chain in its turn, whether or not the others are live. Each is timed from that turn."""
    began_s, waiting, times_s, refused = cluster.now_s, dict[int, tuple[str, float]](), [], []

    def submit(chain: Chain, due_s: float) -> None:
        ids = tuple(segment.id for segment in chain.segments)
        waiting[cluster.begin_edit(Build(chain, "", "", ids, ids))] = chain.name, due_s

    def have_all_ended() -> bool:
        for ticket in waiting.keys() & cluster.answers.keys():
            answer, (name, due_s) = cluster.answers[ticket], waiting[ticket]
            if not isinstance(answer, Receipt):
                refused.append(answer)
            elif _reachable_version(cluster, name) >= answer.version:
                times_s.append(cluster.now_s - due_s)
            else:
                continue
            del waiting[ticket], cluster.answers[ticket]
        is_overdue = cluster.now_s > began_s + gap_s * len(chains) + GIVE_UP_AFTER_S
        return len(times_s) + len(refused) == len(chains) or is_overdue

    for index, chain in enumerate(chains):
        cluster.later(index * gap_s, lambda chain=chain, due_s=began_s + index * gap_s: submit(chain, due_s))
    cluster.run_until(have_all_ended)
    times_s.sort()
    return (
        f"{len(times_s)} of {len(chains)} live, {len(refused)} refused; median {median(times_s):.2f} s,"
        f" p99 {times_s[len(times_s) * 99 // 100]:.2f} s, slowest {times_s[-1]:.2f} s"
    )


def drain(cluster: Cluster, rng: random.Random) -> str:
    """Drain a share of the switches, with one switch of any rack at most."""
    spared = {each.switches[0] for each in cluster.network.fabric.endpoints.values()}
    count = round(DRAINED_SHARE * len(cluster.network.switches))
    chosen = tuple(rng.sample([each for each in cluster.network.switches if each not in spared], count))
    began_s = cluster.now_s

    def drained() -> int:
        return sum(cluster.state.node(each).admin_state is AdminState.DRAINED for each in chosen)

    cluster.change(lambda now: intent.request_maintenance(now, "m", chosen, "", allow_drops=False))
    cluster.run_until(lambda: drained() == count or cluster.now_s > began_s + GIVE_UP_AFTER_S)
    return f"{drained()} of {count} drained in {cluster.now_s - began_s:.2f} s"


@contextmanager
def costs_of(cluster: Cluster, pieces: int) -> Iterator[None]:
    """Print what each of this many pieces of work has cost."""
    spent_s, counts = dict(cluster.spent_s), Counter(cluster.counts)
    cluster.most_under_way = 0
    yield
    costs = [f"{k} {1000 * (s - spent_s.get(k, 0)) / pieces:.1f} ms" for k, s in cluster.spent_s.items()]
    costs += [f"{kind} {number / pieces:.1f}" for kind, number in sorted((cluster.counts - counts).items())]
    print(f"    each: {', '.join(costs)}; {cluster.most_under_way} under way at most", flush=True)


def edits_of(chains: list[Chain], order: Sequence[int], rng: random.Random) -> Iterator[Chain]:
    for index in order:
        chains[index] = redraw_segment(chains[index], f"{rng.getrandbits(32):x}", rng)
        yield chains[index]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--pods", type=int, default=30)
    parser.add_argument("--programs", type=int, default=60)
    parser.add_argument("--small", action="store_true", help="programs that share switches")
    parser.add_argument("--edits", type=int, default=60)
    parser.add_argument("--gap", type=float, default=0.5, help="seconds between edits")
    parser.add_argument("--burst", type=int, default=60, help="so many edits at once, afterwards")
    parser.add_argument("--no-drain", action="store_true")
    parser.add_argument("--paced", action="store_true", help="as if the fabric carried much traffic")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()  # A collection would charge the leader for its workers' heaps.
    rng = random.Random(options.seed)
    fabric = clos(pods=options.pods, racks=16, planes=4, spines=30, model=replace(RMT, reprogram_ms=1000))
    policy = replace(DEFAULT_POLICY, answer_within_s=GIVE_UP_AFTER_S)
    cluster = Cluster(fabric, replace(policy, pace_above_pps=0) if options.paced else policy)
    chains = draw_programs(rng, fabric, options.programs, small=options.small)
    steady = rng.choices(range(len(chains)), k=options.edits)
    burst = rng.sample(range(len(chains)), min(options.burst, len(chains)))
    for title, versions, gap_s in (
        ("first deployments", list(chains), 0.0),
        (f"edits {options.gap} s apart", list(edits_of(chains, steady, rng)), options.gap),
        ("edits at once", list(edits_of(chains, burst, rng)), 0.0),
    ):
        if versions:
            with costs_of(cluster, len(versions)):
                print(f"{title}: {roll_out(cluster, versions, gap_s)}")
            cluster.wait(REST_S)
    print("a second at rest")
    with costs_of(cluster, 2):
        cluster.wait(2)
    if not options.no_drain:
        with costs_of(cluster, 1):
            print(f"a drain: {drain(cluster, rng)}")
        print("after the drain")
        with costs_of(cluster, 1):
            cluster.wait(REST_S)
        print("after its end")
        with costs_of(cluster, 1):
            cluster.change(lambda now: intent.end_maintenance(now, "m", ""))
            cluster.wait(REST_S)


if __name__ == "__main__":
    main()
