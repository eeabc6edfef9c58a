"""What it costs edits and flows when one machine of several is cut off, or reboots, under checked traffic.

unshare --map-root-user --net python -m benchmarks.packets.absent_machine WORKLOAD cut:20 reboot:15

Each machine is a network namespace. The faults come in turn, each on another machine and for that many
seconds. A machine that reboots is silent meanwhile. After a `kill`, its kernel still answers. Times are from
the fault's start, unless a line says otherwise. It exits 1 if a packet came back wrong.
"""

import argparse
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from benchmarks.main_job.summary import quantile
from benchmarks.packets import breakdown
from benchmarks.packets.line_rate import describe
from benchmarks.packets.line_rate_machines import repeating
from benchmarks.promises.cluster import started
from benchmarks.promises.machines import HOSTS, Machines
from tasuki.cluster.exercise import Exercise
from tasuki.emulator.traffic import Traffic, TrafficVersion, with_sinks
from tasuki.emulator.traffic.flows import make_flows
from tasuki.errors import TasukiError
from tasuki.rollout import KEPT_EVENTS

FIRST_PORT = 15_000
SAMPLE_S = 0.1
STALL_S = 1.0
LEAST_WATCHED_PPS = 20
CALM_S = 5
EDIT_PATIENCE_S = 90

Pair = tuple[str, int, int]
"""A deployment, and the ports by which some of its flows enter and leave."""


class Stalls:
    """Notes each time that a pair of ports delivers nothing for `STALL_S`. Times are Unix times."""

    def __init__(self, exercise: Exercise, traffic: Traffic, scale: float) -> None:
        tenants = {version.name: version.tenant() for version in exercise.firsts}
        self._traffic, self._flows, pps = traffic, defaultdict[Pair, list[int]](list), Counter[Pair]()
        for flow in make_flows(list(tenants.values())):
            if (sample := tenants[flow.tenant].vectors.samples[flow.sample]).out:
                pair = flow.tenant, flow.port.port, sample.out_port or 0
                self._flows[pair].append(flow.number)
                pps[pair] += flow.pps * scale
        self._latest = {pair: (0, time.time()) for pair in pps if pps[pair] >= LEAST_WATCHED_PPS}
        self._ended: list[tuple[Pair, float, float]] = []

    def look(self) -> None:
        right, now = self._traffic.right_by_flow(), time.time()
        for pair, (before, since) in self._latest.items():
            if (count := int(np.sum(right[self._flows[pair]]))) > before:
                self._latest[pair] = count, now
                if now - since > STALL_S:
                    self._ended.append((pair, since, now))

    def after(self, start: float) -> list[tuple[Pair, float, float]]:
        """Lists the stalls that ended after a time, and those that still last."""
        now = time.time()
        lasting = [(pair, since, now) for pair, (_, since) in self._latest.items() if now - since > STALL_S]
        return [stall for stall in self._ended if stall[2] > start] + lasting


@dataclass(frozen=True, slots=True)
class TimedEdit:
    file: str
    at: float
    acknowledged_s: float
    live_s: float


@dataclass(slots=True)
class Absence:
    """One fault. `lost_copies` has each change of their number, with its time."""

    kind: str
    machine: str
    began: float = 0.0
    ended: float = 0.0
    lost_copies: list[tuple[float, int]] = field(default_factory=list)


def edit_in_turn(exercise: Exercise, timed: Sequence[tuple[float, TrafficVersion]]) -> list[TimedEdit]:
    """Makes one deployment's edits. Each is timed until it is live at the ports that are in reach."""
    edits = []
    for due, version in timed:
        body = version.request()
        time.sleep(max(0, due - time.time()))
        at = time.time()
        try:
            number = exercise.client.apply(version.name, body).version
            acknowledged_s = time.time() - at
            exercise.client.wait_until_live(
                version.name, number, timeout_s=EDIT_PATIENCE_S, where_reachable=True
            )
            edits.append(TimedEdit(version.path.stem, at, acknowledged_s, time.time() - at))
        except TasukiError as error:
            print(f"{version.path.stem} failed after {time.time() - at:.1f} s: {error}", flush=True)
    return edits


def go_away(machines: Machines, absence: Absence, away_s: float) -> None:
    absence.began = time.time()
    if absence.kind != "kill":
        machines.cut(absence.machine, machines.addresses, resets=False)
    if absence.kind != "cut":
        machines.kill(absence.machine)
    time.sleep(max(0, absence.began + away_s - time.time()))
    machines.heal()
    absence.ended = time.time()
    if absence.kind != "cut":
        machines.replace(absence.machine)


def edit_through(
    machines: Machines, exercise: Exercise, absence: Absence, away_s: float, options: argparse.Namespace
) -> list[TimedEdit]:
    """Makes a fault, amid edits that go on until `options.after` its end."""
    count, by_deployment = int((away_s + options.after) / options.gap), defaultdict(list)
    versions = [each for each in exercise.edits if each.path.stem not in exercise.refused_edits]
    exercise.edits, start = versions[count:], time.time()
    for number, version in enumerate(versions[:count]):
        by_deployment[version.name].append((start + number * options.gap, version))

    def count_lost_copies() -> None:
        lost = sum(each.lost_copies for each in exercise.client.deployments())
        if lost != (absence.lost_copies[-1][1] if absence.lost_copies else 0):
            absence.lost_copies.append((time.time(), lost))

    with repeating(count_lost_copies, 1), ThreadPoolExecutor(len(by_deployment) + 1) as pool:
        editing = [pool.submit(edit_in_turn, exercise, timed) for timed in by_deployment.values()]
        go_away(machines, absence, away_s)
        time.sleep(max(0, absence.ended + options.after - time.time()))
    return [edit for each in editing for edit in each.result()]


def describe_edits(absence: Absence, edits: Sequence[TimedEdit]) -> Iterator[str]:
    if edits:
        times_s = [edit.live_s for edit in edits]
        spread = "/".join(f"{quantile(times_s, share):.1f}" for share in (0.5, 0.9, 1))
        slowest = sorted(edits, key=lambda edit: -edit.live_s)[:3]
        named = (
            f"{e.file} at {e.at - absence.began:.0f}: {e.live_s:.1f} (ack {e.acknowledged_s:.1f})"
            for e in slowest
        )
        slowest_ack_s = max(edit.acknowledged_s for edit in edits)
        yield f" {len(edits)} edits p50/p90/last {spread} s, ack {slowest_ack_s:.1f}; {', '.join(named)}"


def describe_stalls(
    absence: Absence, stalls: Stalls, machine_of_port: Mapping[tuple[str, int], str]
) -> Iterator[str]:
    back_s, stopped_s = dict[Pair, float](), dict[Pair, float]()
    for pair, since, until in stalls.after(absence.began):
        name, *ports = pair
        if absence.machine not in {machine_of_port[name, port] for port in ports}:
            stopped_s[pair] = max(stopped_s.get(pair, 0), until - since)
        elif until > absence.ended:
            back_s[pair] = until - absence.ended
    for what, times_s in (("with a rack there, back after its end", back_s), ("others, stopped", stopped_s)):
        if times_s:
            spread = "/".join(f"{quantile(list(times_s.values()), share):.1f}" for share in (0.5, 0.9, 1))
            yield f" {len(times_s)} pairs {what}: {spread} s; last {max(times_s, key=times_s.__getitem__)}"


def describe_rebuilds(absence: Absence, exercise: Exercise) -> str:
    kinds = Counter(event.kind for event in exercise.client.events(since_s=absence.began, limit=KEPT_EVENTS))
    most = max((lost for _, lost in absence.lost_copies), default=0)
    at, left = absence.lost_copies[-1] if absence.lost_copies else (absence.began, 0)
    work = ", ".join(f"{kinds[kind]} {kind}" for kind in ("rearranged", "reprogrammed", "detoured"))
    return f" {most} copies lost, {left} after {at - absence.began:.0f} s; {work}"


def write_timeline(file: Path, absence: Absence, exercise: Exercise, more: list[tuple[float, str]]) -> None:
    events = exercise.client.events(since_s=absence.began, limit=KEPT_EVENTS)
    lines = [(e.at_s, f"{e.kind} {e.deployment or ''} {e.version or ''} {e.message}") for e in events]
    lines += [(absence.began, f"FAULT {absence.began:.2f}"), (absence.ended, "END OF FAULT"), *more]
    lines += [(at, f"LOST COPIES {lost}") for at, lost in absence.lost_copies]
    file.write_text("".join(f"{at - absence.began:6.2f} {line}\n" for at, line in sorted(lines)))


def run(options: argparse.Namespace, machines: Machines, exercise: Exercise, folder: Path) -> bool:
    machine_at = {address: name for name, address in machines.addresses.items()}
    machine_of_port = {
        (version.name, port.port): machine_at[exercise.vxlan[port.endpoint].rpartition(":")[0]]
        for version in exercise.firsts
        for port in version.service.ports
    }
    print("refused:", exercise.deploy(), flush=True)
    with (
        exercise.traffic(options.pps, follow=True) as traffic,
        repeating(lambda: exercise.require_what_is_live(traffic), 2),
    ):
        stalls = Stalls(exercise, traffic, options.pps / exercise.demand_pps)
        with repeating(stalls.look, SAMPLE_S):
            time.sleep(CALM_S)
            for number, fault in enumerate(options.faults, options.first):
                kind, _, away_s = fault.partition(":")
                absence, before = Absence(kind, f"m{number % options.machines}"), breakdown.sample({})
                drops_before = sum(exercise.drops().values(), Counter[str]())
                edits = edit_through(machines, exercise, absence, float(away_s), options)
                after, drops = breakdown.sample({}), sum(exercise.drops().values(), Counter[str]())
                del drops["program"]
                print(
                    f"{fault} of {absence.machine}, {after.stolen_s - before.stolen_s:.0f} core-s stolen:",
                    *describe_edits(absence, edits),
                    *describe_stalls(absence, stalls, machine_of_port),
                    describe_rebuilds(absence, exercise),
                    f" drops {dict(drops - drops_before)}",
                    sep="\n",
                    flush=True,
                )
                more = [(edit.at + edit.live_s, str(edit)) for edit in edits]
                more += [(to, f"STALL of {to - at:.1f} s {p}") for p, at, to in stalls.after(absence.began)]
                write_timeline(folder / f"{kind}-{absence.machine}.txt", absence, exercise, more)
        account = exercise.finish(traffic)
    print(*describe(account)[-2:], sep="\n")
    return not account.report.total.wrong


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", type=Path)
    parser.add_argument("faults", nargs="+", help="cut:SECONDS, reboot:SECONDS or kill:SECONDS")
    parser.add_argument("--pps", type=float, default=1_500_000)
    parser.add_argument("--machines", type=int, default=8, help="with switches")
    parser.add_argument("--first", type=int, default=0, help="the number of the first machine to fail")
    parser.add_argument("--gap", type=float, default=1.5, help="seconds between edits")
    parser.add_argument("--after", type=float, default=25, help="seconds of edits after each fault's end")
    parser.add_argument("--state", type=Path, help="keep the machines' logs, and timelines, in this folder")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder, nodes = options.state or Path(scratch, "machines"), range(options.machines)
        machines = Machines(options.workload / "fabric.json", folder, nodes=tuple(f"m{n}" for n in nodes))
        with started(machines), Exercise(options.workload, machines.state) as exercise:
            # The tenants' hosts are all on the bridge, which is never cut.
            hosts, ports = (
                dict.fromkeys(exercise.vxlan, f"{HOSTS}:{FIRST_PORT}"),
                iter(range(FIRST_PORT, 1 << 16)),
            )
            versions = with_sinks(exercise.firsts + exercise.edits, hosts, ports.__next__)
            exercise.firsts, exercise.edits = (
                versions[: len(exercise.firsts)],
                versions[len(exercise.firsts) :],
            )
            is_right = run(options, machines, exercise, folder)
    sys.exit(0 if is_right else 1)


if __name__ == "__main__":
    main()
