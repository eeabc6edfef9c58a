"""The main job: from submitting an edit until it is live, under light checked traffic, and the bytes added.

python benchmarks/main_job.py
python benchmarks/main_job.py WORKLOAD --edits 300 --gap 3
python benchmarks/main_job.py WORKLOAD --edits 0 --burst --drain random --reprogram-ms 10000

WORKLOAD is a folder, or the name of a preset. It exits 1 if a packet was lost or wrong.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, replace
from pathlib import Path

import msgspec

from tasuki import api
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.cluster.exercise import Account, Exercise
from tasuki.digests import digest
from tasuki.emulator.traffic import Traffic, Version
from tasuki.fabric import Fabric, load_fabric
from tasuki.rollout import KEPT_EVENTS
from tasuki.workload import PRESETS, write_workload

POLL_S = 1.0
GENERATOR_CORES = 4


@dataclass(frozen=True, slots=True)
class Edit:
    """One that was accepted. Times are from its submission."""

    file: str
    name: str
    version: int
    changes_tables: bool
    acknowledged_s: float
    live_s: float


@dataclass(frozen=True, slots=True)
class Cost:
    """What an edit did to the fabric. Packets are at the tenants' full demand, not at the rate sent."""

    reprogrammed: int
    tenants_detoured: int
    packets_detoured: float


class Timeline:
    """Every event of the run, of which the orchestrator keeps only the latest, and what each detour moved."""

    def __init__(self, client: Client, firsts: Sequence[Version]) -> None:
        self._client = client
        self._demand = {v.name: {(d.from_port, d.to_port): d.pps for d in v.service.demand} for v in firsts}
        self._home = {name: client.routes(name).routes for name in self._demand}
        self._rerouted: set[str] = set()
        self._detoured_pps: dict[int, float] = {}
        self._events: list[api.Event] = []

    @contextmanager
    def following(self) -> Iterator[None]:
        over = threading.Event()

        def follow() -> None:
            while not over.wait(POLL_S):
                self._catch_up()
            self._catch_up()

        with ThreadPoolExecutor(1) as pool:
            follower = pool.submit(follow)
            try:
                yield
            finally:
                over.set()
            follower.result()

    def cost_of(self, edit: Edit) -> Cost:
        """A detour is counted until its switches are reprogrammed, and for each edit that wanted them."""
        own = [e for e in self._events if (e.deployment, e.version) == (edit.name, edit.version)]
        first, last = (next(e.serial for e in own if e.kind == kind) for kind in ("acknowledged", "live"))
        meanwhile = [e for e in self._events if first <= e.serial <= last]
        switches = {s for e in own if e.kind == "reprogramming" and e.serial < last for s in e.switches}
        tenants, packets = set(), 0.0
        for event in meanwhile:
            crossed = switches.intersection(event.switches)
            if event.kind == "detoured" and event.deployment != edit.name and crossed:
                back = [e.at_s for e in meanwhile if e.kind == "reprogrammed" and crossed >= {*e.switches}]
                tenants.add(event.deployment)
                packets += self._detoured_pps[event.serial] * (max([event.at_s, *back]) - event.at_s)
        return Cost(len(switches), len(tenants), packets)

    def _catch_up(self) -> None:
        for event in self._client.events(
            after=self._events[-1].serial if self._events else 0, limit=KEPT_EVENTS
        ):
            self._events.append(event)
            if event.deployment and event.kind == "detoured":
                self._detoured_pps[event.serial] = self._pps_through(event.deployment, set(event.switches))
            elif event.deployment and event.kind == "flipped":
                self._rerouted.add(event.deployment)
        for name in list(self._rerouted):
            if not (now := self._client.routes(name)).detoured:
                self._home[name] = now.routes
                self._rerouted.remove(name)

    def _pps_through(self, name: str, switches: set[str]) -> float:
        """All of its demand, where it was on routes other than those last seen."""
        demand = self._demand[name]
        crossing = (route for route in self._home[name] if switches.intersection(route.path))
        pps = sum(route.share * demand.get((route.from_port, route.to_port), 0) for route in crossing)
        return pps or sum(demand.values())


class Editor:
    """Submits edits on time. One waits only for its own deployment's last, and is timed from then."""

    def __init__(self, exercise: Exercise, traffic: Traffic) -> None:
        self._exercise = exercise
        self._traffic = traffic
        self.latest = {version.name: version for version in exercise.firsts}
        self.refused: list[str] = []
        self._programs = {name: program_digest(version) for name, version in self.latest.items()}
        self._numbers = dict.fromkeys(self.latest, 1)

    def submit(self, versions: Sequence[Version], gap_s: float) -> list[Edit]:
        with ExitStack() as stack:
            queues = defaultdict(lambda: stack.enter_context(ThreadPoolExecutor(1)))
            started_s, futures = time.monotonic(), []
            for number, version in enumerate(versions):
                time.sleep(max(0, started_s + number * gap_s - time.monotonic()))
                futures.append(queues[version.name].submit(self._edit, version))
        return [edit for future in futures if (edit := future.result())]

    def _edit(self, version: Version) -> Edit | None:
        name, outcome = version.name, self._exercise.edit(self._traffic, version)
        if outcome.live_s is None:
            self.refused.append(outcome.file)
            return None
        before, self._programs[name] = self._programs[name], program_digest(version)
        self.latest[name] = version
        self._numbers[name] += 1
        changed = before != self._programs[name]
        return Edit(outcome.file, name, self._numbers[name], changed, outcome.acknowledged_s, outcome.live_s)


def program_digest(version: Version) -> str:
    return digest(bytes(msgspec.json.decode(version.request(), type=dict[str, msgspec.Raw])["program"]))


def drain(client: Client, case: Path) -> str:
    switches, started_s = json.loads(case.read_bytes())["switches"], time.monotonic()
    client.drain(case.stem, api.MaintenanceRequest(switches=switches))
    state = client.wait_until_drained(case.stem).state
    elapsed_s = time.monotonic() - started_s
    client.undrain(case.stem)
    return f"drain of {len(switches)} switches ({case.stem}): {state} after {elapsed_s:.2f} s"


def bytes_from_scratch(fabric_file: Path, versions: Mapping[str, Version], folder: Path) -> dict[str, int]:
    """What `tasuki place` makes of these versions on the empty fabric."""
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


def spread(values: Sequence[float], form: str = ".2f") -> str:
    """Quantiles by nearest rank, so that below 100 values p99 is the worst."""
    ordered = sorted(values)
    p50, p99 = (ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.99))
    return f"p50 {p50:>9{form}}  p99 {p99:>9{form}}  worst {ordered[-1]:>9{form}}"


def describe_edits(title: str, edits: Sequence[Edit], timeline: Timeline) -> Iterator[str]:
    for kind, changes_tables in (("entries", False), ("tables", True)):
        if not (these := [edit for edit in edits if edit.changes_tables == changes_tables]):
            continue
        costs = [timeline.cost_of(edit) for edit in these]
        yield f"{title}: {len(these)} of {kind}"
        yield f"  submit to live, s          {spread([e.live_s for e in these])}"
        yield f"    to acknowledgement       {spread([e.acknowledged_s for e in these])}"
        yield f"    from there to live       {spread([e.live_s - e.acknowledged_s for e in these])}"
        yield f"  switches reprogrammed      {spread([c.reprogrammed for c in costs], 'd')}"
        yield f"  other tenants detoured     {spread([c.tenants_detoured for c in costs], 'd')}"
        yield f"  their packets detoured     {spread([c.packets_detoured for c in costs], ',.0f')}"
    if edits:
        yield f"{title}: all {len(edits)}, submit to live, s: {spread([edit.live_s for edit in edits])}"


def describe_bytes(title: str, added: Mapping[str, int]) -> str:
    return (
        f"bytes {title}: worst {max(added.values(), default=0)}, sum {sum(added.values())} over {len(added)}"
    )


def describe_packets(account: Account) -> str:
    total = account.report.total
    return (
        f"packets: sent {total.sent:,}, right {total.right:,}, wrong {total.wrong:,}, lost {account.lost:,},"
        f" unexplained {account.unexplained:,}, register slips {total.miscounted:,},"
        f" drops {account.drops_by_reason}"
    )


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


def run_edits(options: argparse.Namespace, exercise: Exercise, editor: Editor) -> None:
    timeline = Timeline(exercise.client, exercise.firsts)
    wanted = [edit for edit in exercise.edits if edit.path.stem not in exercise.refused_edits]
    with timeline.following():
        spaced = editor.submit(wanted[: options.edits], options.gap)
        next_of_each = {edit.name: edit for edit in reversed(wanted[options.edits :])}
        burst = editor.submit(list(next_of_each.values()) if options.burst else [], 0)
    print(*describe_edits("edits", spaced, timeline), *describe_edits("burst", burst, timeline), sep="\n")
    if editor.refused:
        print(f"edits refused: {', '.join(editor.refused)}")
    if options.record:
        rows = (asdict(edit) | asdict(timeline.cost_of(edit)) for edit in spaced + burst)
        options.record.write_text("".join(json.dumps(row) + "\n" for row in rows))


def run(options: argparse.Namespace, scratch: Path) -> Account:
    workload, fabric = prepare(options, scratch)
    state, started_s = options.state or scratch / "state", time.monotonic()
    with running_cluster(fabric, state, store=options.store), Exercise(workload, state) as exercise:
        print(f"{len(fabric.switches)} switches are up after {time.monotonic() - started_s:.1f} s")
        started_s, refused = time.monotonic(), exercise.deploy()
        print(f"{len(exercise.firsts)} first versions are live after {time.monotonic() - started_s:.1f} s")
        if refused:
            print(f"first versions refused: {', '.join(refused)}")
        print(describe_bytes("at first", bytes_now(exercise.client)))
        with exercise.traffic(min(options.pps, exercise.demand_pps)) as traffic:
            editor = Editor(exercise, traffic)
            run_edits(options, exercise, editor)
            print(describe_bytes("right after the edits", bytes_now(exercise.client)))
            time.sleep(options.settle)
            final = bytes_now(exercise.client)
            if options.drain:
                print(drain(exercise.client, workload / "maintenance" / f"{options.drain}.json"))
            account = exercise.finish(traffic)
    print(describe_packets(account), *account.report.examples, sep="\n")
    print(describe_bytes(f"{options.settle:.0f} s after the edits", final))
    if fresh := bytes_from_scratch(workload / "fabric.json", editor.latest, scratch / "final"):
        ratio = sum(final[name] for name in fresh) / sum(fresh.values())
        print(f"{describe_bytes('from scratch', fresh)}; after the edits is {ratio:.3f} of that")
    return account


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", nargs="?", default="small")
    parser.add_argument("--seed", type=int, default=0, help="of a preset")
    parser.add_argument("--edits", type=int, default=20, help="how many of the workload's to submit")
    parser.add_argument("--gap", type=float, default=1, help="seconds between them")
    parser.add_argument("--burst", action="store_true", help="then submit every deployment's next at once")
    parser.add_argument("--settle", type=float, default=0, help="then leave seconds for splits to improve")
    parser.add_argument("--drain", metavar="CASE", help="then drain maintenance/CASE.json")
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
