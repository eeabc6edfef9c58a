"""unshare -rn python -m benchmarks.registers RECORD --faults 100: fail nodes in flips, and judge the counts.

Four machines with switches and one with the leader are network namespaces. It needs `ip`, `nft`, `nsenter`
and `p4c-bm2-ss`. Without `--faults`, RECORD is only judged again. A file RECORD/stop ends a run early.
"""

import argparse
import json
import random
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

from benchmarks.promises import traffic
from benchmarks.promises.cluster import Api, started
from benchmarks.promises.machines import HOSTS, Machines
from benchmarks.promises.observer import Observer
from benchmarks.promises.record import Recorder
from benchmarks.promises.run import QUIET_S, every, in_threads

from . import hosts, tenants
from .rounds import CONTROL, FAULTS, Rounds, read_registers
from .stages import Stages
from .verdicts import report


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("record", type=Path, help="a new folder, for the record and the cluster's state and logs")
    add("--faults", type=int, help="how many, at least")
    add("--kinds", nargs="+", choices=FAULTS, default=list(FAULTS))
    add(
        "--changes", type=int, default=1, help="in each round; more give harder cases, and excuse more losses"
    )
    add("--seed", type=int, default=random.randrange(10**6), help="fresh unless given")
    add("--pps", type=int, default=500, help="packets a second, in all")
    add("--spines", type=int, default=1, help="in each of the four pods; only they run tables")
    add("--aggs", action="store_true", help="put a switch between each leaf and the spines")
    return parser.parse_args()


def make_record(given: argparse.Namespace) -> None:
    folder, commit = given.record, subprocess.getoutput("git describe --always --dirty")
    folder.mkdir(parents=True)
    file, recorder = folder / "fabric.json", Recorder(folder)
    file.write_text(json.dumps(tenants.fabric(spines=given.spines, has_aggs=given.aggs)))
    options = ["--orchestrators", "1"]
    machines = Machines(file, folder / "state", control=(CONTROL,), nodes=tenants.PODS, options=options)
    with started(machines), traffic.open_receiver(HOSTS) as receiver:
        api, stages = Api(machines.state / "cluster.json"), Stages(machines.state, recorder)
        where = {each["name"]: each["state"].name for each in machines.listed()}
        settings = vars(given) | {"record": folder.name, "commit": commit}
        recorder.note("setup", at=time.time(), settings=settings, machines=where)
        rng, deliver_to = random.Random(given.seed), "{}:{}".format(*receiver.getsockname())
        rounds = Rounds(api, machines, stages, recorder, rng, given.kinds, deliver_to)
        watches = [stages.follow, partial(every, 1, Observer(api, recorder, [], rng).events)]
        watches.append(partial(every, 1, partial(_note_counts, api, recorder)))
        with in_threads(watches, recorder), traffic.beside(hosts.receive, receiver, folder):
            rounds.deploy()
            _play(rounds, given)
            time.sleep(QUIET_S)
            _note_counts(api, recorder)
        recorder.note("end", at=time.time(), overflowed=traffic.overflowed(receiver))


def _play(rounds: Rounds, given: argparse.Namespace) -> None:
    api, recorder = rounds.api, rounds.recorder
    entrances = {
        port: traffic.address_of(api.get(f"/v1/endpoints/rack-{pod}")["vxlan"])
        for port, pod in zip(tenants.PORTS, tenants.PODS, strict=True)
    }
    with (
        traffic.beside(hosts.send, entrances, given.pps, given.seed, recorder.folder),
        in_threads([partial(read_registers, api, recorder)], recorder),
    ):
        time.sleep(4)
        while rounds.faults < given.faults and not (recorder.folder / "stop").exists():
            if not rounds.play(given.changes):
                return
            print(f"{time.strftime('%X')} {rounds.faults} faults", flush=True)


def _note_counts(api: Api, recorder: Recorder) -> None:
    answer = api.call("GET", "/v1/deployments?allow_stale=true")
    if answer.status == 200:
        recorder.note("counts", drops={row["name"]: row["drops"] for row in answer.document}, **answer.times)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    given = parse_arguments()
    if given.faults:
        make_record(given)
    text, passed = report(hosts.read_record(given.record))
    (given.record / "verdicts.txt").write_text(text + "\n")
    print(text)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
