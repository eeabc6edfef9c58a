"""The examples and a writer on a lab of `simple_switch_grpc`, under checked traffic, edits and drains.

python -m benchmarks.stock --pps 1000 --seconds 300 --edits 50
python -m benchmarks.stock --faults

It exits 1 if a packet is mixed, meets half a write or is lost uncounted, or if a tenant does not come back.
Without `--faults` it does so for any lost packet, and any slip of a register. With them, a switch, an agent
or the leader is killed or paused after each edit.
"""

import argparse
import itertools
import random
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from benchmarks.writes import faults as writes
from tasuki import api
from tasuki.cli.demo.stock import for_a_lab
from tasuki.cli.examples import EXAMPLES
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.cluster.exercise import Exercise
from tasuki.cluster.stock_lab import RunningLab, running_lab
from tasuki.emulator.traffic import Traffic

_WRITERS_PPS, _WRITERS_NUMBER, _WRITE_EVERY_S = 50, 200, 0.5
_EXAMPLES_PPS, _EDITS_FOR_A_DRAIN = 10_000, 10
_AWAY_S, _RECOVERY_S = 2.0, 60.0


class SlowEvent(threading.Event):
    """Makes a writer rest between its writes."""

    def wait(self, timeout: float | None = None) -> bool:
        return super().wait(_WRITE_EVERY_S)


class Run:
    def __init__(
        self, lab: RunningLab, cluster: RunningCluster, exercise: Exercise, traffic: Traffic, seed: int
    ) -> None:
        self._lab, self._cluster, self._exercise, self._traffic = lab, cluster, exercise, traffic
        self._client, self._random = exercise.client, random.Random(seed)

    def _a_switch(self) -> str:
        """Return a switch that some tenant's packets cross right now."""
        routes = self._client.routes(self._random.choice(self._exercise.firsts).name).routes
        return self._random.choice(max(routes, key=lambda route: route.share).path)

    def drain(self) -> None:
        self._client.drain("works", api.MaintenanceRequest(switches=[self._a_switch()]))
        self._client.wait_until_drained("works")
        self._client.undrain("works")

    def kill_a_switch(self) -> None:
        self._lab.stop(name := self._a_switch())
        time.sleep(_AWAY_S)
        self._lab.start(name)

    def kill_an_agent(self) -> None:
        self._cluster.signal(signal.SIGKILL, self._a_switch())

    def kill_the_leader(self) -> None:
        self._cluster.signal(signal.SIGKILL, self._client.cluster().leader)

    def pause_a_switch(self) -> None:
        (switch := self._lab.switches[self._a_switch()]).send_signal(signal.SIGSTOP)
        time.sleep(_AWAY_S)
        switch.send_signal(signal.SIGCONT)

    def pause_an_agent(self) -> None:
        self._cluster.signal(signal.SIGSTOP, name := self._a_switch())
        time.sleep(_AWAY_S)
        self._cluster.signal(signal.SIGCONT, name)

    def silent_tenants(self) -> list[str]:
        """Wait until each tenant delivers some more packets, and return those that do not."""

        def delivered() -> dict[str, int]:
            return {
                name: tally.right + tally.miscounted for name, tally in self._traffic.report().tallies.items()
            }

        before, deadline_s = delivered(), time.monotonic() + _RECOVERY_S
        while silent := [name for name, count in delivered().items() if count < before[name] + 20]:
            if time.monotonic() > deadline_s:
                break
            time.sleep(0.2)
        return silent


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--pps", type=float, default=1000)
    parser.add_argument("--seconds", type=float, default=300, help="at least")
    parser.add_argument("--edits", type=int, default=50)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="fresh unless given")
    parser.add_argument(
        "--state", type=Path, help="a new folder, with a short path, in which to keep the logs"
    )
    options = parser.parse_args()
    with ExitStack() as stack:
        state = options.state or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        workload, fabric = for_a_lab(EXAMPLES, state / "lab", options.pps / _EXAMPLES_PPS)
        lab = stack.enter_context(running_lab(fabric, workload))
        cluster = stack.enter_context(running_cluster(fabric, state, orchestrators=1))
        exercise = stack.enter_context(Exercise(workload, state))
        exercise.deploy()
        writer, sent_all, heard_all = (
            writes.Tenant(cluster, _WRITERS_NUMBER),
            threading.Event(),
            threading.Event(),
        )
        pool, written_all = stack.enter_context(ThreadPoolExecutor(3)), SlowEvent()
        for over in (sent_all, heard_all, written_all):
            stack.callback(over.set)
        work = [pool.submit(writer.write, written_all), pool.submit(writer.send, sent_all, _WRITERS_PPS)]
        pool.submit(writer.receive, heard_all)
        traffic = stack.enter_context(exercise.traffic(options.pps - _WRITERS_PPS))
        run, started_s, live_s = Run(lab, cluster, exercise, traffic, options.seed), time.monotonic(), []
        edited = {version.name for version in exercise.edits}
        edits = itertools.cycle([*exercise.edits, *(each for each in exercise.firsts if each.name in edited)])
        faults = itertools.cycle(
            [
                run.kill_a_switch,
                run.kill_an_agent,
                run.kill_the_leader,
                run.pause_a_switch,
                run.pause_an_agent,
            ]
        )
        for number in range(1, options.edits + 1):
            live_s.append(exercise.edit(traffic, next(edits)).live_s)
            if options.faults:
                next(faults)()
            if number % _EDITS_FOR_A_DRAIN == 0:
                run.drain()
            time.sleep(max(0, started_s + options.seconds * number / options.edits - time.monotonic()))
        silent, took_s = run.silent_tenants(), time.monotonic() - started_s
        written_all.set()
        sent_all.set()
        for each in work:
            each.result()
        account, broken = exercise.finish(traffic), writer.broken_promises()
        losses = sum(each.register_losses for each in exercise.client.deployments())
    total, writers_lost = account.report.total, len(writer.packets) - len(writer.arrivals)
    sent, lost = total.sent + len(writer.packets), account.lost + writers_lost
    print(f"seed {options.seed}, {took_s:.0f} s, {len(writer.writes) - 1} writes, {len(live_s)} edits")
    print(f"an edit took {sorted(live_s)[len(live_s) // 2]:.1f} s at the median, {max(live_s):.1f} s at most")
    print(f"{sent:,} sent, {lost} lost, {account.unexplained} uncounted; drops: {account.drops_by_reason}")
    print(f"{total.wrong} wrong, {total.miscounted} slips, {losses} reported losses of registers")
    print(f"silent tenants: {silent}; the writer's broken promises: {dict(broken)}")
    is_lossless = not (lost or total.miscounted)
    sys.exit(
        bool(total.wrong or account.unexplained or silent or broken or not (is_lossless or options.faults))
    )


if __name__ == "__main__":
    main()
