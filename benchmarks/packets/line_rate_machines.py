"""`line_rate` for a cluster that is already up on several machines, and began empty.

On one machine:  python -m benchmarks.packets.line_rate_machines deploy WORKLOAD --state DIR
On each, at once:  ... send WORKLOAD --state DIR --host ADDRESS --at UNIX_TIME --pps 1e6 2e6 --out FILE
                   (on one of them add --edits 100 --drain random)
Anywhere:  ... add FILE...

Each rate is held for --seconds, with a pause after it in which the fabric empties and is accounted for.
"""

import argparse
import time
from pathlib import Path

import msgspec

from benchmarks.packets.line_rate import Meter, describe, describe_load, hold, watch
from tasuki.cluster import RunningCluster
from tasuki.cluster.exercise import Account, Exercise
from tasuki.emulator.traffic import Report

FIRST_PORT = 15_000
PAUSE_S = 10


class Step(msgspec.Struct):
    """`account` runs from the start of the first step. `cores` is this machine's use during this one."""

    account: Account
    cores: dict[str, float]
    notes: list[str]


def send(options: argparse.Namespace, exercise: Exercise) -> None:
    load = describe_load(exercise)
    steps = []
    with exercise.traffic(
        0, hosts=[options.host], processes=options.processes, follow=not options.edits
    ) as traffic:
        for number, pps in enumerate(options.pps):
            start = options.at + number * (options.seconds + PAUSE_S)
            if (wait_s := start - time.time()) < 0:
                raise SystemExit(
                    f"This machine is {-wait_s:.0f} s late, which spoils the run for all. Allow more time."
                )
            time.sleep(wait_s)
            meter, whole_step = (Meter(RunningCluster(options.state), traffic) for _ in range(2))
            traffic.set_scale(pps / exercise.demand_pps)
            notes = []
            if options.edits:
                notes = hold(options, exercise, traffic, meter, load)
            while time.time() < start + options.seconds - 1:
                watch(exercise, traffic, meter, min(5, start + options.seconds - time.time()), load)
                exercise.require_what_is_live(traffic)
            cores = whole_step.cores()
            traffic.finish()
            time.sleep(max(0, start + options.seconds + PAUSE_S - 2 - time.time()))
            steps.append(Step(Account(traffic.report(), exercise.drops()), cores, notes))
            options.out.write_bytes(msgspec.json.encode(steps))


def add(files: list[Path]) -> None:
    earlier = Report()
    for steps in zip(
        *(msgspec.json.decode(file.read_bytes(), type=list[Step]) for file in files), strict=False
    ):
        report = sum((step.account.report for step in steps), Report())
        drops = max(
            (step.account.drops for step in steps), key=lambda d: sum(sum(c.values()) for c in d.values())
        )
        roles = sorted({role for step in steps for role in step.cores})
        print(report.progress_since(earlier))
        print("cores:", *(f"{role} {sum(step.cores.get(role, 0) for step in steps):.1f}" for role in roles))
        print(f"busiest machine: {max(step.cores['(machine)'] for step in steps):.1f} cores")
        print(
            *(note for step in steps for note in step.notes), *describe(Account(report, drops)), "", sep="\n"
        )
        earlier = report


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("add").add_argument("files", type=Path, nargs="+")
    deploying, sending = commands.add_parser("deploy"), commands.add_parser("send")
    for command in (deploying, sending):
        command.add_argument("workload", type=Path)
        command.add_argument("--state", type=Path, required=True)
    sending.add_argument("--host", required=True, help="this machine's address in the cluster file")
    sending.add_argument("--at", type=float, required=True, help="when all listen; allow a minute")
    sending.add_argument("--pps", type=float, nargs="+", required=True, help="for all machines together")
    sending.add_argument("--out", type=Path, required=True)
    sending.add_argument("--seconds", type=float, default=300)
    sending.add_argument("--edits", type=int, default=0)
    sending.add_argument("--drain")
    sending.add_argument("--processes", type=int, default=2)
    options = parser.parse_args()
    if options.command == "add":
        add(options.files)
        return
    with Exercise(options.workload, options.state, first_port=FIRST_PORT) as exercise:
        if options.command == "deploy":
            print("refused:", exercise.deploy())
        else:
            send(options, exercise)


if __name__ == "__main__":
    main()
