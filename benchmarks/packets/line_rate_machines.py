"""`line_rate` for a cluster that is already up on several machines, and began empty.

On one machine:  python -m benchmarks.packets.line_rate_machines deploy WORKLOAD --state DIR
On each, at once:  ... send WORKLOAD --state DIR --host ADDRESS --at UNIX_TIME --pps 1e6 2e6 --out FILE
On one, meanwhile:  ... change WORKLOAD --state DIR --at UNIX_TIME --edits 100 --drain random
Anywhere:  ... add FILE...

Each rate is held for --seconds, with a pause after it in which the fabric empties and is accounted for.
Machines may be cut off meanwhile. Leave their files out.
"""

import argparse
import contextlib
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.packets.line_rate import PROGRESS_S, Meter, describe, describe_edits, drain
from tasuki.cluster import RunningCluster
from tasuki.cluster.exercise import Account, EditOutcome, Exercise
from tasuki.emulator.traffic import Traffic, TrafficReport, TrafficVersion
from tasuki.errors import TasukiError

FIRST_PORT = 15_000
PAUSE_S = 10
SAMPLE_S = 0.2


class Step(msgspec.Struct):
    """`account` runs from the start of the first step. The other figures are this machine's, in this one.

    `gaps_s` has the longest time in which nothing came back, for each tenant that gets packets here.
    `hosts` has the machines of each tenant's racks.
    """

    account: Account
    cores: dict[str, float]
    sent_mbps: float
    gaps_s: dict[str, float]
    host: str
    hosts: dict[str, set[str]]


@contextlib.contextmanager
def repeating(ask: Callable[[], None], every_s: float) -> Iterator[None]:
    """Asks the API in the background, whether or not there is a leader."""
    ended = threading.Event()

    def repeat() -> None:
        while not ended.wait(every_s):
            with contextlib.suppress(TasukiError):
                ask()

    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(repeat)
        try:
            yield
        finally:
            ended.set()
    asking.result()


def sent_bytes() -> Counter[str]:
    """Reads what each network interface but loopback has sent."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return Counter({row[0]: int(row[9]) for row in rows if row[0] != "lo"})


def longest_gaps_s(traffic: Traffic, meter: Meter, until: float) -> dict[str, float]:
    """Watches the traffic up to a Unix time, and prints its progress."""
    gaps_s: dict[str, float] = {}
    latest: dict[str, tuple[int, float]] = {}
    shown = traffic.report()
    while (now := time.time()) < until:
        report = traffic.report()
        for name, tally in report.tallies.items():
            right, since = latest.get(name, (0, now))
            gaps_s[name] = max(gaps_s.get(name, 0), now - since)
            if tally.right > right:
                latest[name] = tally.right, now
        if report.seconds >= shown.seconds + PROGRESS_S:
            print(report.progress_since(shown), "|", meter.line(), flush=True)
            shown = report
        time.sleep(SAMPLE_S)
    return {name: gaps_s[name] for name in latest}


def send(options: argparse.Namespace, exercise: Exercise) -> None:
    hosts = {
        version.name: {exercise.vxlan[port.endpoint].rpartition(":")[0] for port in version.service.ports}
        for version in exercise.firsts
    }
    steps = []
    with (
        exercise.traffic(0, hosts=[options.host], processes=options.processes, follow=True) as traffic,
        repeating(lambda: exercise.require_what_is_live(traffic), PROGRESS_S),
    ):
        for number, pps in enumerate(options.pps):
            start = options.at + number * (options.seconds + PAUSE_S)
            if (wait_s := start - time.time()) < 0 and not number:
                raise SystemExit(
                    f"This machine is {-wait_s:.0f} s late, which spoils the run for all. Allow more time."
                )
            time.sleep(max(0, wait_s))
            meter, whole_step = (Meter(RunningCluster(options.state), traffic) for _ in range(2))
            sent_before = sent_bytes()
            traffic.set_scale(pps / exercise.demand_pps)
            gaps_s = longest_gaps_s(traffic, meter, start + options.seconds)
            cores, sent = whole_step.cores(), max((sent_bytes() - sent_before).values(), default=0)
            traffic.finish()
            time.sleep(max(0, start + options.seconds + PAUSE_S - 2 - time.time()))
            account, sent_mbps = Account(traffic.report(), exercise.drops()), 8e-6 * sent / options.seconds
            steps.append(Step(account, cores, sent_mbps, gaps_s, options.host, hosts))
            options.out.write_bytes(msgspec.json.encode(steps))


def edit_on_time(exercise: Exercise, timed: list[tuple[float, TrafficVersion]]) -> list[EditOutcome]:
    """Makes one deployment's edits at their Unix times. Each is timed until it is live where it can be."""
    outcomes = []
    for due, version in timed:
        body = version.request()
        time.sleep(max(0, due - time.time()))
        started = time.time()
        try:
            number = exercise.client.apply(version.name, body).version
            acknowledged_s = time.time() - started
            exercise.client.wait_until_live(version.name, number, timeout_s=60, where_reachable=True)
            outcomes.append(EditOutcome(version.path.stem, acknowledged_s, time.time() - started))
            print(f"{started:.1f} {outcomes[-1]}", flush=True)
        except TasukiError as error:
            outcomes.append(EditOutcome(version.path.stem, time.time() - started, None))
            print(f"{started:.1f} {outcomes[-1]}: {error}", flush=True)
    return outcomes


def change(options: argparse.Namespace, exercise: Exercise) -> None:
    by_deployment, edits = defaultdict(list), exercise.edits[options.edits_made :][: options.edits]
    for number, version in enumerate(edits, 1):
        due = options.at + options.seconds * number / (len(edits) + 2)
        by_deployment[version.name].append((due, version))
    lost_copies = 0

    def show_lost_copies() -> None:
        nonlocal lost_copies
        before, lost_copies = lost_copies, sum(each.lost_copies for each in exercise.client.deployments())
        if lost_copies != before:
            print(f"{time.time():.1f} {lost_copies} copies are lost", flush=True)

    with repeating(show_lost_copies, 1), ThreadPoolExecutor(len(by_deployment) + 1) as pool:
        editing = [pool.submit(edit_on_time, exercise, timed) for timed in by_deployment.values()]
        if options.drain:
            case = options.workload / "maintenance" / f"{options.drain}.json"
            drain(exercise, case, options.at + options.seconds / 3 - time.time(), options.seconds / 5)
    print(*describe_edits(exercise, [outcome for each in editing for outcome in each.result()]), sep="\n")


def describe_survivors(steps: tuple[Step, ...], account: Account) -> str:
    """Sums up the tenants of which every rack is on a machine that has reported."""
    reported = {step.host for step in steps}
    tallies = {
        name: each for name, each in account.report.tallies.items() if steps[0].hosts[name] <= reported
    }
    lost = {name: each.lost(account.drops.get(name, {})) for name, each in tallies.items() if each.sent}
    worst_s = max((account.report.seconds * lost[name] / tallies[name].sent for name in lost), default=0)
    return (
        f"the {len(lost)} tenants with all their racks lost {sum(lost.values()):,}, at worst {worst_s:.2f} s"
    )


def add(files: list[Path]) -> None:
    earlier = TrafficReport()
    for steps in zip(
        *(msgspec.json.decode(file.read_bytes(), type=list[Step]) for file in files), strict=False
    ):
        report = sum((step.account.report for step in steps), TrafficReport())
        drops = max(
            (step.account.drops for step in steps), key=lambda d: sum(sum(c.values()) for c in d.values())
        )
        roles = sorted({role for step in steps for role in step.cores})
        gaps = sorted(((gap_s, name) for step in steps for name, gap_s in step.gaps_s.items()), reverse=True)
        print(report.progress_since(earlier))
        print("cores:", *(f"{role} {sum(step.cores.get(role, 0) for step in steps):.1f}" for role in roles))
        print(f"busiest machine: {max(step.cores['(machine)'] for step in steps):.1f} cores")
        print("Mbit/s from each machine:", *(f"{step.sent_mbps:.0f}" for step in steps))
        print("longest gaps:", ", ".join(f"{name} {gap_s:.1f} s" for gap_s, name in gaps[:8]))
        account = Account(report, drops)
        print(describe_survivors(steps, account), *describe(account), "", sep="\n")
        earlier = report


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("add").add_argument("files", type=Path, nargs="+")
    deploying, sending, changing = map(commands.add_parser, ("deploy", "send", "change"))
    for command in (deploying, sending, changing):
        command.add_argument("workload", type=Path)
        command.add_argument("--state", type=Path, required=True)
    for command in (sending, changing):
        command.add_argument("--at", type=float, required=True, help="when all listen; allow a minute")
        command.add_argument("--seconds", type=float, default=300)
    sending.add_argument("--host", required=True, help="this machine's address in the cluster file")
    sending.add_argument("--pps", type=float, nargs="+", required=True, help="for all machines together")
    sending.add_argument("--out", type=Path, required=True)
    sending.add_argument("--processes", type=int, default=2)
    changing.add_argument("--edits", type=int, default=100, help="how many, evenly spread")
    changing.add_argument("--edits-made", type=int, default=0, help="by earlier runs on this cluster")
    changing.add_argument("--drain", help="a case in the workload's maintenance folder")
    options = parser.parse_args()
    if options.command == "add":
        add(options.files)
        return
    with Exercise(options.workload, options.state, first_port=FIRST_PORT) as exercise:
        if options.command == "deploy":
            print("refused:", exercise.deploy())
        elif options.command == "change":
            change(options, exercise)
        else:
            send(options, exercise)


if __name__ == "__main__":
    main()
