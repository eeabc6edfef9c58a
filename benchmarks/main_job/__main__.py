"""The main job: from submitting an edit until it is live, under checked traffic, and the bytes added.

python -m benchmarks.main_job kestrel --from-scratch
python -m benchmarks.main_job kestrel --tangled
python -m benchmarks.main_job kestrel --family chains
python -m benchmarks.main_job crowd --gap 0.5
python -m benchmarks.main_job giant --drain random
python -m benchmarks.main_job kestrel --edits 0 --burst --drain random
python -m benchmarks.main_job kestrel --edits 600 --gap 0.1
python -m benchmarks.main_job medium --edits 30 --reprogram-ms 25000 --reprogram-share 0.3
python -m benchmarks.main_job medium --edits 0 --beside flood dry-runs ports ranges

The workload is a folder, or the name of a preset. Edits come at a fixed gap, whether or not the cluster keeps
up, and each is timed from when it was due. Detoured packets are reckoned from the declared demand, not from
--pps. It exits 1 if a packet was lost or wrong, or an edit was wrongly refused or accepted.
"""

import argparse
import json
import math
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from benchmarks.control import hostile
from benchmarks.main_job import measures, summary
from benchmarks.main_job.editor import Edit, Editor, read_all
from benchmarks.main_job.workloads import prepare, with_reprogramming
from tasuki import api
from tasuki.client import Client
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.exercise import Exercise
from tasuki.workload.families import FAMILIES

PAUSE_S = 2.0
"""Between two parts of a run, so that one does not pay for the end of the last."""
IDLE_S = 10.0
DRAIN_CASES = 5


@dataclass(frozen=True, slots=True)
class Parts:
    """The parts of a run. Each yields the lines of its summary."""

    cluster: RunningCluster
    client: Client
    editor: Editor

    def edits(self, title: str, submit: Callable[[], Sequence[Edit]]) -> Iterator[str]:
        with measures.counting_costs(self.cluster, self.client) as costs:
            edits = submit()
        yield from summary.describe_edits(title, edits)
        yield from summary.describe_costs(costs, edits)

    def forecasts(self, count: int) -> Iterator[str]:
        planned = [self.editor.submit_planned() for _ in range(count)]
        ratios = sorted(expected_s / edit.wait_s for expected_s, edit in planned if edit.kind == "tables")
        close = sum(abs(ratio - 1) <= 1 / 3 for ratio in ratios)
        yield f"forecasts: {close} of {len(ratios)} within a third; {ratios[0]:.2f} to {ratios[-1]:.2f} times"

    def drain(self, case: Path, *, edits: int) -> Iterator[str]:
        """Drain a case's switches while `edits` edits come, and give them back."""
        client, switches = self.client, json.loads(case.read_bytes())["switches"]
        if any(set(endpoint.switches) <= set(switches) for endpoint in client.endpoints()):
            yield f"drain {case.stem}: left out, since it would drop the traffic that is being checked"
            return
        with measures.counting_costs(self.cluster, client) as costs, ThreadPoolExecutor(1) as pool:
            started_s = time.monotonic()
            client.drain(case.stem, api.MaintenanceRequest(switches=switches))
            meanwhile = pool.submit(self.editor.submit_next, edits, 0.7)
            state = client.wait_until_drained(case.stem).state
            elapsed_s = time.monotonic() - started_s
        client.undrain(case.stem)
        waits = "".join(f"; an edit {edit.wait_s:.2f}" for edit in meanwhile.result())
        yield f"drain {case.stem}, {len(switches)} switches: {state} after {elapsed_s:.2f} s{waits}"
        yield from summary.describe_costs(costs)

    def beside(self, attack: str, *, edits: int, gap_s: float) -> Iterator[str]:
        with hostile.attacking(self.client, attack) as answers:
            time.sleep(PAUSE_S)
            yield from self.edits(f"beside {attack}", lambda: self.editor.submit_next(edits, gap_s))
            yield f"  its answers: {dict(answers)}"

    def kill_leader(self) -> Iterator[str]:
        """Keep the leader down, so that another has to take over, and submit an edit at once."""
        leader, killed_s = self.client.cluster().leader, time.monotonic()
        self.cluster.stop(leader)
        waited_s = time.monotonic() - killed_s
        [edit] = self.editor.submit_next(1, 0)
        self.cluster.start(leader)
        yield f"leader killed: an edit is answered after {waited_s + edit.answered_s:.2f} s"

    def fabric(self, title: str) -> Iterator[str]:
        added = measures.bytes_now(self.client).values()
        hops = measures.mean_hops(self.client, self.editor.latest)
        yield f"{title}: bytes worst {max(added)}, sum {sum(added)}; hops {hops:.2f}"


def deploy(cluster: RunningCluster, exercise: Exercise) -> Iterator[str]:
    client, bodies = exercise.client, {each.version.name: each.body for each in read_all(exercise.firsts)}
    with measures.counting_costs(cluster, client) as costs:
        started_s, refused = time.monotonic(), exercise.deploy(bodies)
        elapsed_s = time.monotonic() - started_s
    yield f"{len(exercise.firsts)} first versions: live after {elapsed_s:.1f} s; {len(refused)} refused"
    yield summary.describe_phases([client.versions(each.name)[0].phases_s for each in exercise.firsts])
    yield f"  CPU s: {summary.describe_roles(costs['processor_s'])}"


def chosen_parts(options: argparse.Namespace, workload: Path, parts: Parts) -> Iterator[Iterator[str]]:
    editor = parts.editor
    if options.edits:
        yield parts.edits(
            f"edits {options.gap:g} s apart",
            lambda: (
                editor.submit_next(options.edits, options.gap) + editor.submit_oversized(options.refusals)
            ),
        )
    if options.forecasts:
        yield parts.forecasts(options.forecasts)
    if options.burst:
        yield parts.edits("at once", lambda: editor.submit_burst(options.burst))
    for case in sorted((workload / "maintenance").glob("*.json")):
        if case.stem in options.drain or options.everything:
            yield parts.drain(case, edits=options.edits_in_a_drain)
    for attack in options.beside:
        yield parts.beside(attack, edits=options.edits_beside_each, gap_s=options.gap)
    if options.kill_leader:
        yield parts.kill_leader()


def cores_when_idle(cluster: RunningCluster) -> str:
    before_s = measures.processor_s_by_role(cluster)
    time.sleep(IDLE_S)
    after_s = measures.processor_s_by_role(cluster)
    return (
        f"idle cores: {summary.describe_roles({r: (s - before_s[r]) / IDLE_S for r, s in after_s.items()})}"
    )


def edits_needed(options: argparse.Namespace) -> int:
    """A preset's edits come in rounds, so twice the size of a burst has one of each deployment."""
    in_drains = options.edits_in_a_drain * DRAIN_CASES
    beside = options.edits_beside_each * len(options.beside)
    return int(options.edits + options.forecasts + 2 * options.burst + in_drains + beside + 1)


def run(options: argparse.Namespace, scratch: Path) -> bool:
    """Print the summary part by part, and say whether every packet and answer was right."""
    workload, fabric = prepare(
        options.workload, scratch, seed=options.seed, family=options.family, edits=edits_needed(options)
    )
    if options.reprogram_ms is not None:
        fabric = with_reprogramming(fabric, options.reprogram_ms, share=options.reprogram_share)
    state, started_s = options.state or scratch / "state", time.monotonic()
    orchestrators = 3 if options.store == "etcd" else 2
    with (
        running_cluster(fabric, state, store=options.store, orchestrators=orchestrators) as cluster,
        Exercise(workload, state) as exercise,
    ):
        print(f"{len(fabric.switches)} switches are up after {time.monotonic() - started_s:.1f} s")
        print(*deploy(cluster, exercise), sep="\n")
        with exercise.traffic(min(options.pps, exercise.demand_pps)) as traffic:
            editor = Editor(exercise, traffic, poisson=options.poisson)
            parts = Parts(cluster, exercise.client, editor)
            print(*parts.fabric("at first"))
            for part in chosen_parts(options, workload, parts):
                time.sleep(PAUSE_S)
                print(*part, sep="\n")
            time.sleep(options.settle)
            print(*parts.fabric("at the end"))
            final = measures.bytes_now(exercise.client)
            account = exercise.finish(traffic)
        if options.idle:
            print(cores_when_idle(cluster))
    if options.record:
        options.record.write_text("".join(json.dumps(asdict(edit)) + "\n" for edit in editor.edits))
    if options.from_scratch:
        fresh = measures.bytes_from_scratch(workload / "fabric.json", editor.latest, scratch / "final")
        print(summary.describe_creep(final, fresh))
    print(*account.report.examples, summary.describe_packets(account), sep="\n")
    total = account.report.total
    are_answers_right = all(edit.wait_s < math.inf for edit in editor.edits)
    return are_answers_right and not (total.wrong or total.miscounted or account.lost or account.unexplained)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("workload")
    add("--seed", type=int, default=0, help="of a preset")
    add("--family", choices=FAMILIES, help="of a preset's programs")
    add("--tangled", dest="family", action="store_const", const="tangled", help="short for that family")
    add("--edits", type=int, default=300, help="how many of the workload's to submit")
    add("--gap", type=float, default=1, help="seconds between them")
    add("--poisson", action="store_true", help="at random moments, that far apart on average")
    add("--refusals", type=int, default=5, help="then submit so many versions that cannot fit")
    add("--forecasts", type=int, default=0, help="then hold so many edits against what `plan` foretells")
    add("--burst", type=int, nargs="?", const=60, default=0, help="then edit so many deployments at once")
    add("--drain", metavar="CASE", nargs="*", default=[], help="then drain maintenance/CASE.json")
    add("--edits-in-a-drain", type=int, default=0, help="submitted as each drain begins")
    add("--beside", nargs="*", default=[], choices=hostile.ATTACKS, help="then edit beside a hostile tenant")
    add("--edits-beside-each", type=int, default=10)
    add("--kill-leader", action="store_true", help="then time an edit across a change of leader")
    add("--settle", type=float, default=0, help="then leave seconds for splits to improve")
    add("--idle", action="store_true", help="then count the cores in use with no traffic")
    add("--from-scratch", action="store_true", help="compare the final bytes with `tasuki place`'s")
    add("--everything", action="store_true", help="a burst, all drains, a dead leader, idle, from scratch")
    add("--reprogram-ms", type=int, help="instead of the fabric's")
    add("--reprogram-share", type=float, default=1, help="of the switches, which take that long")
    add("--pps", type=float, default=2000, help="of all tenants together")
    add("--store", default="etcd")
    add("--state", type=Path, help="a new folder in which to keep the cluster's logs")
    add("--record", type=Path, help="write a line of JSON for each edit")
    options = parser.parse_args()
    if options.everything:
        options.burst = options.burst or 60
        options.kill_leader = options.idle = options.from_scratch = True
    return options


def main() -> None:
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(not run(parse_options(), Path(scratch)))


if __name__ == "__main__":
    main()
