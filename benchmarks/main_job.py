"""The main job: from submitting an edit until it is live, under checked traffic, and the bytes added.

python -m benchmarks.main_job
python -m benchmarks.main_job WORKLOAD --edits 300 --gap 2 --store etcd
python -m benchmarks.main_job WORKLOAD --edits 100 --gap 1 --store etcd --everything
python -m benchmarks.main_job WORKLOAD --edits 0 --burst --drain random --reprogram-ms 10000
python -m benchmarks.main_job WORKLOAD --edits 0 --beside flood dry-runs ports ranges

WORKLOAD is a folder, or the name of a preset. It exits 1 if a packet was lost or wrong.
"""

import argparse
import json
import math
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from statistics import fmean

from benchmarks.control import hostile
from tasuki import api
from tasuki.client import Client
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.exercise import Account, Exercise
from tasuki.emulator.traffic import Traffic, Version
from tasuki.fabric import Fabric, load_fabric
from tasuki.workload import PRESETS, write_workload

GENERATOR_CORES = 4
SLOWEST_SHOWN = 2
PAUSE_S = 2.0
"""Between two parts of a run, so that one does not pay for the end of the last."""
IDLE_S = 10.0


@dataclass(frozen=True, slots=True)
class Edit:
    """One that was accepted. Times are the client's, from its submission, and `phases_s` are the leader's."""

    file: str
    acknowledged_s: float
    live_s: float
    phases_s: Mapping[str, float]
    others_detoured: int


class Editor:
    """Submits the edits in order. One waits for its own deployment's last, and is timed from then."""

    def __init__(self, exercise: Exercise, traffic: Traffic) -> None:
        self._exercise = exercise
        self._traffic = traffic
        self._unsent = [edit for edit in exercise.edits if edit.path.stem not in exercise.refused_edits]
        self._random = random.Random(0)
        self.latest = {version.name: version for version in exercise.firsts}
        self.accepted: list[Edit] = []
        self.refused: list[str] = []

    def submit_next(self, count: int, mean_gap_s: float) -> list[Edit]:
        """Submit so many, at random moments."""
        return self._submit(self._unsent[:count], mean_gap_s)

    def submit_burst(self) -> list[Edit]:
        """Submit every deployment's next at once."""
        next_of_each = {edit.name: edit for edit in reversed(self._unsent)}
        return self._submit(list(next_of_each.values()), 0)

    def _submit(self, versions: Sequence[Version], mean_gap_s: float) -> list[Edit]:
        sent = {version.path for version in versions}
        self._unsent = [version for version in self._unsent if version.path not in sent]
        with ExitStack() as stack:
            queues = defaultdict(lambda: stack.enter_context(ThreadPoolExecutor(1)))
            due_s, futures = time.monotonic(), []
            for version in versions:
                time.sleep(max(0, due_s - time.monotonic()))
                futures.append(queues[version.name].submit(self._edit, version))
                due_s += self._random.expovariate(1 / mean_gap_s) if mean_gap_s else 0
        edits = [edit for future in futures if (edit := future.result())]
        self.accepted += edits
        return edits

    def _edit(self, version: Version) -> Edit | None:
        outcome = self._exercise.edit(self._traffic, version)
        if outcome.live_s is None:
            self.refused.append(outcome.file)
            return None
        self.latest[version.name] = version
        stored = self._exercise.client.versions(version.name)[-1].model_dump()
        phases_s, detoured = stored.get("phases_s", {}), stored.get("others_detoured", 0)
        return Edit(outcome.file, outcome.acknowledged_s, outcome.live_s, phases_s, detoured)


# Measuring


def drain(client: Client, editor: Editor, case: Path, *, edits: int) -> Iterator[str]:
    """Drain a case's switches while so many edits come, and give them back."""
    switches = json.loads(case.read_bytes())["switches"]
    cuts_off = any(set(endpoint.switches) <= set(switches) for endpoint in client.endpoints())
    if cuts_off:
        yield f"drain {case.stem}: left out, since it would drop the traffic that is being checked"
        return
    with ThreadPoolExecutor(1) as pool:
        started_s = time.monotonic()
        client.drain(case.stem, api.MaintenanceRequest(switches=switches))
        meanwhile = pool.submit(editor.submit_next, edits, 0.7)
        state = client.wait_until_drained(case.stem).state
        elapsed_s = time.monotonic() - started_s
    client.undrain(case.stem)
    waits = " ".join(f"{edit.live_s:.2f}" for edit in meanwhile.result())
    yield f"drain {case.stem}, {len(switches)} switches: {state} after {elapsed_s:.2f} s; edits: {waits}"


def kill_leader(cluster: RunningCluster, client: Client, editor: Editor) -> str:
    """Keep the leader down, so that another has to take over, and submit an edit at once."""
    leader = client.cluster().leader
    killed_s = time.monotonic()
    cluster.stop(leader)
    waited_s = time.monotonic() - killed_s
    [edit] = editor.submit_next(1, 0)
    cluster.start(leader)
    return f"leader killed: an edit is accepted after {waited_s + edit.acknowledged_s:.2f} s"


def cores_in_use(cluster: RunningCluster) -> str:
    """Measure the cluster's processes by role, without the workers that search in the background."""
    processes = cluster.processes().values()
    before = {process.pid: processor_s(process.pid) for process in processes}
    time.sleep(IDLE_S)
    cores: dict[str, float] = defaultdict(float)
    for process in processes:
        cores[process.role] += (processor_s(process.pid) - before[process.pid]) / IDLE_S
    by_role = ", ".join(f"{role} {used:.2f}" for role, used in sorted(cores.items()))
    return f"idle: {sum(cores.values()):.2f} cores ({by_role})"


@contextmanager
def showing_the_leaders_time(cluster: RunningCluster) -> Iterator[None]:
    """Print the orchestrators' processor time, which a busy machine disturbs less than it does the waits."""

    def used_s() -> float:
        return sum(
            processor_s(each.pid) for each in cluster.processes().values() if each.role == "orchestrator"
        )

    before_s = used_s()
    yield
    print(f"  the orchestrators worked for {used_s() - before_s:.2f} s")


def processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def mean_hops(client: Client, versions: Mapping[str, Version]) -> float:
    """Return the switches that a packet visits, on average over all traffic."""
    hops, weights = [], []
    for name, version in versions.items():
        pps = {(demand.from_port, demand.to_port): demand.pps for demand in version.service.demand}
        for route in client.routes(name).routes:
            hops.append(len(route.path))
            weights.append(route.share * pps.get((route.from_port, route.to_port), 0))
    return fmean(hops, weights)


def bytes_from_scratch(fabric_file: Path, versions: Mapping[str, Version], folder: Path) -> dict[str, int]:
    """Return what `tasuki place` makes of these versions on the empty fabric."""
    (folder / "deployments").mkdir(parents=True)
    (folder / "fabric.json").write_bytes(fabric_file.read_bytes())
    for name, version in versions.items():
        (folder / "deployments" / f"{name}.json").write_bytes(version.request())
    command = [sys.executable, "-m", "tasuki", "place", folder, "--out", folder / "plan"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    plan = json.loads((folder / "plan" / "plan.json").read_bytes())
    return {deployment["name"]: deployment["metadata_bytes"] for deployment in plan["deployments"]}


def bytes_now(client: Client) -> dict[str, int]:
    return {deployment.name: deployment.metadata_bytes for deployment in client.deployments()}


# Describing


def quantile(values: Sequence[float], share: float) -> float:
    """Take it by nearest rank, so that below 100 values p99 is the worst."""
    return sorted(values)[math.ceil(share * len(values)) - 1]


def describe_edits(title: str, edits: Sequence[Edit]) -> Iterator[str]:
    if not edits:
        return
    waits = [edit.live_s for edit in edits]
    spread = " ".join(f"p{round(100 * share)} {quantile(waits, share):.2f}" for share in (0.5, 0.9, 0.99))
    detouring = sum(edit.others_detoured > 0 for edit in edits)
    yield f"{len(edits)} {title}, s to live: {spread} worst {max(waits):.2f}; {detouring} detoured others"
    yield describe_phases([edit.phases_s for edit in edits])
    for edit in sorted(edits, key=lambda edit: -edit.live_s)[:SLOWEST_SHOWN]:
        yield f"  {edit.file}: {' '.join(f'{spent_s:.2f}' for spent_s in edit.phases_s.values())}"


def describe_phases(versions: Sequence[Mapping[str, float]]) -> str:
    phases = []
    for phase in versions[0] if versions else ():
        spent_s = [phases_s[phase] for phases_s in versions]
        phases.append(f"{phase} {quantile(spent_s, 0.5):.2f}/{max(spent_s):.2f}")
    return f"  p50/worst: {' '.join(phases)}"


def describe_fabric(title: str, client: Client, versions: Mapping[str, Version]) -> str:
    added = bytes_now(client).values()
    return f"{title}: bytes worst {max(added)}, sum {sum(added)}; hops {mean_hops(client, versions):.2f}"


def describe_packets(account: Account) -> str:
    total = account.report.total
    return (
        f"packets: sent {total.sent:,}, wrong {total.wrong:,}, lost {account.lost:,},"
        f" unexplained {account.unexplained:,}, register slips {total.miscounted:,},"
        f" drops {account.drops_by_reason}"
    )


# The run


def prepare(options: argparse.Namespace, scratch: Path) -> tuple[Path, Fabric]:
    workload = Path(options.workload)
    if options.workload in PRESETS and not workload.exists():
        workload = scratch / "workload"
        write_workload(PRESETS[options.workload], workload, seed=options.seed, cores=GENERATOR_CORES)
    fabric = load_fabric((workload / "fabric.json").read_bytes())
    if options.reprogram_ms is not None:
        switches = {
            name: replace(switch, model=replace(switch.model, reprogram_ms=options.reprogram_ms))
            for name, switch in fabric.switches.items()
        }
        fabric = replace(fabric, switches=switches)
    return workload, fabric


def under_traffic(
    options: argparse.Namespace, workload: Path, cluster: RunningCluster, client: Client, editor: Editor
) -> Iterator[str]:
    """Run the parts that were asked for, and yield what they measure."""
    yield describe_fabric("at first", client, editor.latest)
    with showing_the_leaders_time(cluster):
        yield from describe_edits("edits", editor.submit_next(options.edits, options.gap))
    yield describe_fabric("after the edits", client, editor.latest)
    if options.burst or options.everything:
        time.sleep(PAUSE_S)
        with showing_the_leaders_time(cluster):
            yield from describe_edits("at once", editor.submit_burst())
    for case in sorted((workload / "maintenance").glob("*.json")):
        if case.stem in options.drain or options.everything:
            time.sleep(PAUSE_S)
            with showing_the_leaders_time(cluster):
                yield from drain(client, editor, case, edits=options.edits_in_a_drain)
    for attack in options.beside:
        with hostile.attacking(client, attack) as answers, showing_the_leaders_time(cluster):
            time.sleep(PAUSE_S)
            edits = editor.submit_next(options.edits_beside_each, options.gap)
            yield from describe_edits(f"edits beside {attack} {dict(answers)}", edits)
    if options.kill_leader or options.everything:
        time.sleep(PAUSE_S)
        yield kill_leader(cluster, client, editor)
    time.sleep(options.settle)
    yield describe_fabric("at the end", client, editor.latest)
    if editor.refused:
        yield f"edits refused: {', '.join(editor.refused)}"


def run(options: argparse.Namespace, scratch: Path) -> Account:
    workload, fabric = prepare(options, scratch)
    state, started_s = options.state or scratch / "state", time.monotonic()
    orchestrators = 3 if options.store == "etcd" else 2
    with (
        running_cluster(fabric, state, store=options.store, orchestrators=orchestrators) as cluster,
        Exercise(workload, state) as exercise,
    ):
        print(f"{len(fabric.switches)} switches are up after {time.monotonic() - started_s:.1f} s")
        with showing_the_leaders_time(cluster):
            started_s, refused = time.monotonic(), exercise.deploy()
            print(
                f"{len(exercise.firsts)} first versions are live after {time.monotonic() - started_s:.1f} s"
            )
            firsts = [exercise.client.versions(each.name)[0] for each in exercise.client.deployments()]
            print(describe_phases([first.phases_s for first in firsts]))
        if refused:
            print(f"first versions refused: {', '.join(refused)}")
        with exercise.traffic(min(options.pps, exercise.demand_pps)) as traffic:
            editor = Editor(exercise, traffic)
            for line in under_traffic(options, workload, cluster, exercise.client, editor):
                print(line)
            final = bytes_now(exercise.client)
            account = exercise.finish(traffic)
        if options.idle or options.everything:
            print(cores_in_use(cluster))
    print(describe_packets(account), *account.report.examples, sep="\n")
    if options.record:
        options.record.write_text("".join(json.dumps(asdict(edit)) + "\n" for edit in editor.accepted))
    if options.from_scratch or options.everything:
        fresh = bytes_from_scratch(workload / "fabric.json", editor.latest, scratch / "final")
        ratio = sum(final[name] for name in fresh) / sum(fresh.values())
        print(
            f"from scratch: bytes worst {max(fresh.values())}, sum {sum(fresh.values())}; ratio {ratio:.3f}"
        )
    return account


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", nargs="?", default="small")
    parser.add_argument("--seed", type=int, default=0, help="of a preset")
    parser.add_argument("--edits", type=int, default=20, help="how many of the workload's to submit")
    parser.add_argument("--gap", type=float, default=2, help="seconds between them, on average")
    parser.add_argument("--burst", action="store_true", help="then submit every deployment's next at once")
    parser.add_argument(
        "--drain", metavar="CASE", nargs="*", default=[], help="then drain maintenance/CASE.json"
    )
    parser.add_argument("--edits-in-a-drain", type=int, default=3, help="submitted as each drain begins")
    parser.add_argument(
        "--kill-leader", action="store_true", help="then time an edit across a change of leader"
    )
    parser.add_argument(
        "--beside",
        nargs="*",
        default=[],
        choices=hostile.ATTACKS,
        help="then time edits beside a hostile tenant",
    )
    parser.add_argument("--edits-beside-each", type=int, default=10)
    parser.add_argument("--settle", type=float, default=0, help="then leave seconds for splits to improve")
    parser.add_argument("--idle", action="store_true", help="then count the cores in use with no traffic")
    parser.add_argument("--from-scratch", action="store_true", help="compare the bytes with `tasuki place`'s")
    parser.add_argument("--everything", action="store_true", help="all of those, with every case of a drain")
    parser.add_argument("--reprogram-ms", type=int, help="instead of the fabric's")
    parser.add_argument("--pps", type=float, default=2000, help="of all tenants together")
    parser.add_argument("--store", default="sqlite")
    parser.add_argument("--state", type=Path, help="a new folder in which to keep the cluster's logs")
    parser.add_argument("--record", type=Path, help="write a line of JSON for each edit")
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory() as scratch:
        account = run(parser.parse_args(), Path(scratch))
    total = account.report.total
    sys.exit(bool(total.wrong or total.miscounted or account.lost or account.unexplained))


if __name__ == "__main__":
    main()
