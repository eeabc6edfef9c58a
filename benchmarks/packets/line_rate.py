"""A whole cluster under checked traffic, through edits and a drain. It exits 1 unless no packet suffered.

python -m benchmarks.packets.line_rate WORKLOAD --pps 1000000 --seconds 300 --edits 100 --drain random
python -m benchmarks.packets.line_rate WORKLOAD --seconds 60 --edits 20 --drain random --breakdown
python -m benchmarks.packets.line_rate WORKLOAD --ramp 500000 1000000 1500000
python -m benchmarks.packets.line_rate WORKLOAD --pps 1500000 --flows 1000000 --fill 1000
python -m benchmarks.packets.line_rate WORKLOAD --tenant lb-00 --declared 2000000 --edits 0
python -m benchmarks.packets.line_rate WORKLOAD --kill switch leader --store etcd
"""

import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.packets import breakdown
from tasuki import api
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.exercise import Account, EditOutcome, Exercise
from tasuki.emulator.traffic import Traffic, TrafficVersion, enlarge_workload, processes_for
from tasuki.emulator.traffic.flows import make_flows

PROGRESS_S = 5
RAMP_STEP_S = 15
TARGET_S = 5
DRAIN_PATIENCE_S = 120


class Meter:
    """The cores that each role has used since the last reading."""

    def __init__(self, cluster: RunningCluster, traffic: Traffic) -> None:
        self.roles = {process.pid: str(process.role) for process in cluster.processes().values()}
        self.roles |= dict.fromkeys(traffic.pids, "generator")
        self._ticks: dict[tuple[int, str], int] = {}
        self._earlier = self._read()

    def cores(self) -> dict[str, float]:
        (then, before), self._earlier = self._earlier, self._read()
        now, used = self._earlier
        return {role: (used[role] - before[role]) / (now - then) for role in sorted(used)}

    def line(self) -> str:
        return " ".join(f"{role} {cores:.1f}" for role, cores in self.cores().items())

    def _read(self) -> tuple[float, Counter[str]]:
        ticks: Counter[str] = Counter()
        for pid, role in self.roles.items():
            with contextlib.suppress(OSError):  # It has been killed.
                self._ticks[pid, role] = cpu_ticks(pid)
                if role in ("switch", "endpoint"):
                    self._ticks[pid, "(nodes' Python)"] = cpu_ticks(f"{pid}/task/{pid}")
        for (_, role), used in self._ticks.items():
            ticks[role] += used
        user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
        ticks["(machine)"] = user + nice + system + irq + softirq
        return time.monotonic() * os.sysconf("SC_CLK_TCK"), ticks


def busy_switches(cluster: RunningCluster, watch_s: float) -> list[int]:
    """Returns the pids of the switches, first the one that uses the most processor time just now."""
    pids = [process.pid for process in cluster.processes().values() if process.role == "switch"]
    before = {pid: cpu_ticks(pid) for pid in pids}
    time.sleep(watch_s)
    return sorted(pids, key=lambda pid: before[pid] - cpu_ticks(pid))


def cpu_ticks(pid: int | str) -> int:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


def adapted(options: argparse.Namespace, copy: Path) -> Path:
    """Returns the workload to run, which is a copy if the options change it."""
    if not (options.flows or options.fill or options.tenant or options.declared):
        return options.workload
    shutil.copytree(options.workload, copy)
    for path in [*copy.glob("deployments/*.json"), *copy.glob("edits/*.json")] if options.tenant else ():
        if json.loads(path.read_bytes())["name"] != options.tenant:
            path.unlink()
    for unused in sorted(copy.glob("edits/*.json"))[
        0 if options.ramp and not options.pps else options.edits :
    ]:
        unused.unlink()
    if options.declared:
        declare_demand(copy, options.declared)
    if options.flows or options.fill:
        cores = len(os.sched_getaffinity(0))
        enlarge_workload(copy, flows=options.flows, fill_rows=options.fill, cores=cores)
    return copy


def declare_demand(workload: Path, pps: float) -> None:
    """Scales every version's demand, so that the first versions together declare this rate."""
    firsts = list(workload.glob("deployments/*.json"))
    versions = {path: json.loads(path.read_bytes()) for path in (*firsts, *workload.glob("edits/*.json"))}
    scale = pps / sum(row["pps"] for path in firsts for row in versions[path]["demand"])
    for path, version in versions.items():
        for row in version["demand"]:
            row["pps"] = math.ceil(row["pps"] * scale)
        path.write_text(json.dumps(version))


def describe_load(exercise: Exercise) -> str:
    """States the flows, and the rows of an average table among those that have any."""
    flows = sum(len(make_flows([version.tenant()])) for version in exercise.firsts)
    rows = [count for version in exercise.firsts for count in version.rows_by_table().values()]
    unchecked = sum(version.vectors().counter_is_shared for version in exercise.firsts)
    note = f", counts unchecked in {unchecked} tenants" if unchecked else ""
    return f"{flows:,} flows, {sum(rows) / max(1, len(rows)):,.0f} rows a table{note}"


def watch(exercise: Exercise, traffic: Traffic, meter: Meter, seconds: float, load: str) -> None:
    end, earlier = time.monotonic() + seconds, traffic.report()
    while (left_s := end - time.monotonic()) > 1:
        time.sleep(min(PROGRESS_S, left_s))
        report = traffic.report()
        drops = Account(report, exercise.drops()).drops_by_reason
        drops.pop("program", None)
        print(report.progress_since(earlier), drops or "", "|", meter.line(), "|", load, flush=True)
        earlier = report


def edit_on_time(
    exercise: Exercise, traffic: Traffic, timed: list[tuple[float, TrafficVersion]]
) -> list[EditOutcome]:
    """One deployment's edits. Other deployments' do not wait for them."""
    outcomes = []
    for due, version in timed:
        time.sleep(max(0, due - time.monotonic()))
        outcomes.append(outcome := exercise.edit(traffic, version))
        if (outcome.live_s or 0) > TARGET_S:
            print(f"slow: {outcome}", flush=True)
    return outcomes


def drain(exercise: Exercise, case: Path, after_s: float, hold_s: float) -> str:
    time.sleep(after_s)
    started = time.monotonic()
    exercise.client.drain("line-rate", api.MaintenanceRequest.model_validate_json(case.read_bytes()))
    left_s: dict[str, float] = {}
    while True:
        answer, taken_s = exercise.client.maintenance("line-rate"), time.monotonic() - started
        left_s = dict.fromkeys(answer.drained, taken_s) | left_s
        if answer.state != "draining" or taken_s > DRAIN_PATIENCE_S:
            break
        time.sleep(0.25)
    departures = breakdown.describe_departures(list(left_s.values()))
    outcome = f"{answer.state}, {len(answer.drained)} switches out after {taken_s:.1f} s ({departures})"
    print("drain:", outcome, flush=True)
    time.sleep(hold_s)
    exercise.client.undrain("line-rate")
    return outcome


def watch_threads(meter: Meter, seconds: float) -> list[str]:
    """Describes each third of the run. A drain begins with the second."""
    start, lines = time.monotonic(), []
    earlier = breakdown.sample(meter.roles)
    for third in (1, 2, 3):
        time.sleep(max(0, start + seconds * third / 3 - time.monotonic()))
        before, earlier = earlier, breakdown.sample(meter.roles)
        lines.append(breakdown.describe_threads(f"third {third}", before, earlier))
    return lines


def kill(cluster: RunningCluster, exercise: Exercise, victim: str, after_s: float) -> None:
    time.sleep(after_s)
    if victim == "leader":
        cluster.signal(signal.SIGKILL, exercise.client.cluster().leader)
    else:
        os.kill(busy_switches(cluster, 1)[0], signal.SIGKILL)
    print("killed the", victim, flush=True)


def hold(
    options: argparse.Namespace,
    cluster: RunningCluster,
    exercise: Exercise,
    traffic: Traffic,
    meter: Meter,
    load: str,
) -> list[str]:
    by_deployment, edits, start = defaultdict(list), exercise.edits[: options.edits], time.monotonic()
    for number, version in enumerate(edits):
        by_deployment[version.name].append(
            (start + options.seconds * (number + 1) / (len(edits) + 2), version)
        )
    with ThreadPoolExecutor(len(by_deployment) + len(options.kill) + 2) as pool:
        watching = options.breakdown and pool.submit(watch_threads, meter, options.seconds)
        editing = [pool.submit(edit_on_time, exercise, traffic, timed) for timed in by_deployment.values()]
        case = options.workload / "maintenance" / f"{options.drain}.json"
        draining = options.drain and pool.submit(
            drain, exercise, case, options.seconds / 3, options.seconds / 5
        )
        killing = [
            pool.submit(kill, cluster, exercise, victim, options.seconds * turn / (len(options.kill) + 1))
            for turn, victim in enumerate(options.kill, 1)
        ]
        watch(exercise, traffic, meter, options.seconds, load)
    for future in killing:
        future.result()
    outcomes = [outcome for future in editing for outcome in future.result()]
    return [
        *((*watching.result(), breakdown.describe_slow_path(exercise.client)) if watching else ()),
        *breakdown.describe_phases(exercise.client, by_deployment),
        *describe_edits(exercise, outcomes),
        *([f"drain: {draining.result()}"] if draining else ()),
    ]


def describe_edits(exercise: Exercise, outcomes: list[EditOutcome]) -> list[str]:
    live = sorted((o for o in outcomes if o.live_s is not None), key=lambda o: o.live_s)
    refused = [o.file for o in outcomes if o.live_s is None and o.file not in exercise.refused_edits]
    if not live:
        return []
    p50, p99 = (live[math.ceil(share * len(live)) - 1].live_s for share in (0.5, 0.99))
    slowest = ", ".join(f"{o.file} {o.live_s:.1f} s (ack {o.acknowledged_s:.1f})" for o in live[-4:])
    return [
        f"slowest: {slowest}",
        f"edits: {len(live)} live, p50 {p50:.2f} s, p99 {p99:.2f} s, wrongly refused {refused}",
    ]


def describe(account: Account) -> list[str]:
    report, total = account.report, account.report.total
    lost = Counter({name: tally.lost(account.drops.get(name, {})) for name, tally in report.tallies.items()})
    losers = [f"{name} {n:,} of {report.tallies[name].sent:,}" for name, n in lost.most_common(4) if n]
    return [
        *report.examples[:4],
        *([f"most lost: {', '.join(losers)}"] if losers else ()),
        f"offered {report.offered_pps:,.0f} pps, sent {report.achieved_pps:,.0f} pps,"
        f" {report.seconds:.0f} s, mean {total.sent_bytes / total.sent:.0f} bytes,"
        f" delay p50 {report.latency_ms(0.5):.1f} ms"
        f" p99 {report.latency_ms(0.99):.0f} ms, generator overflows {report.overflowed}",
        f"sent {total.sent:,}, right {total.right:,}, drops {json.dumps(account.drops_by_reason)}",
        f"wrong {total.wrong}, register slips {total.miscounted}, lost {account.lost},"
        f" unexplained {account.unexplained}",
    ]


def describe_overflows(exercise: Exercise, account: Account) -> list[str]:
    """Says where the packets went that the generator had no room for, since it counts a train as one."""
    if not account.report.overflowed:
        return []
    total = account.report.total
    unread = sum(each.delivered for each in exercise.client.deployments()) - total.right - total.wrong
    return [f"of those unexplained, {unread:,} were delivered, and found the generator's sockets full"]


def run(options: argparse.Namespace, cluster: RunningCluster, exercise: Exercise) -> bool:
    started = time.monotonic()
    refused = exercise.deploy()
    print(
        f"{len(exercise.firsts)} live after {time.monotonic() - started:.0f} s, refused {refused}", flush=True
    )
    held_pps = options.pps or (None if options.ramp else exercise.demand_pps)
    rates, load = [*options.ramp, *filter(None, [held_pps])], describe_load(exercise)
    with exercise.traffic(rates[0], processes=options.processes or processes_for(max(rates))) as traffic:
        meter, whole_run, lines = Meter(cluster, traffic), Meter(cluster, traffic), []
        for pps in options.ramp:
            traffic.set_scale(pps / exercise.demand_pps)
            watch(exercise, traffic, meter, RAMP_STEP_S, load)
        if held_pps:
            traffic.set_scale(held_pps / exercise.demand_pps)
            whole_run.cores()
            lines = hold(options, cluster, exercise, traffic, meter, load)
        lines.append(f"cores: {whole_run.line()}")
        account = exercise.finish(traffic)
        lines += describe_overflows(exercise, account)
    print(f"load: {load}", *lines, *describe(account), sep="\n")
    total = account.report.total
    return not (refused or total.wrong or total.miscounted or account.lost or account.unexplained)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", type=Path)
    parser.add_argument("--pps", type=float, help="default: the workload's demand")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--edits", type=int, default=100, help="how many, evenly spread")
    parser.add_argument("--drain", help="a case in the workload's maintenance folder")
    parser.add_argument(
        "--ramp",
        type=float,
        nargs="+",
        default=[],
        help="hold each of these rates in turn, and then --pps if given",
    )
    parser.add_argument("--flows", type=int, default=0, help="in all, skewed; default: the workload's")
    parser.add_argument("--fill", type=int, default=0, help="rows in each table; default: the workload's")
    parser.add_argument("--tenant", help="deploy only this one")
    parser.add_argument("--declared", type=float, help="scale the demand to this many packets a second")
    parser.add_argument(
        "--kill",
        nargs="+",
        default=[],
        choices=["switch", "leader"],
        help="in turn; the switch is the busiest",
    )
    parser.add_argument("--breakdown", action="store_true", help="say what each kind of thread did")
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="sqlite")
    parser.add_argument("--sockets", action="store_true", help="links carry packets with no shared rings")
    parser.add_argument("--processes", type=int, help="of the generator")
    parser.add_argument("--state", type=Path, help="keep the cluster's folder and logs here")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        workload = adapted(options, Path(scratch, "workload"))
        with (
            running_cluster(
                workload / "fabric.json",
                options.state or Path(scratch, "state"),
                store=options.store,
                orchestrators=1 + ("leader" in options.kill),
                options=["--no-shared-rings"] * options.sockets,
            ) as cluster,
            Exercise(workload, cluster.state.path) as exercise,
        ):
            sys.exit(0 if run(options, cluster, exercise) else 1)


if __name__ == "__main__":
    main()
