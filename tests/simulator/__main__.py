"""Runs many seeds side by side, or replays one with its history."""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulator.backbone import BackboneWorld
from tests.simulator.copies import CopyingWorld
from tests.simulator.crowded import CrowdedWorld
from tests.simulator.departures import DepartingWorld
from tests.simulator.detours import DetouringWorld
from tests.simulator.full import FullWorld
from tests.simulator.interruptions import InterruptedWorld
from tests.simulator.lasting import LastingWorld
from tests.simulator.liveness import PatientWorld
from tests.simulator.moves import MovingWorld
from tests.simulator.order import OrderWorld
from tests.simulator.outages import OutageWorld
from tests.simulator.paths import ReturningWorld
from tests.simulator.ports import PortMovingWorld
from tests.simulator.promises import LOSS, ORDER, PROGRESS, BrokenPromiseError
from tests.simulator.refits import RefittingWorld
from tests.simulator.registers import RegisterWorld
from tests.simulator.room import RoomWorld
from tests.simulator.silence import SilentWorld
from tests.simulator.stops import StoppingWorld
from tests.simulator.unheard import UnheardWorld
from tests.simulator.verdicts import FORK, REORDER, UNDONE
from tests.simulator.world import World
from tests.simulator.writes import WritingWorld

WORLDS = {
    "writes": (WritingWorld, "tenants also write entries"),
    "copies": (CopyingWorld, "they write, and programs make copies and passes"),
    "crowded": (CrowdedWorld, "few switches are idle, and segments are carved"),
    "full": (FullWorld, "none is idle, drains corner segments, and residents are laid out again"),
    "room": (RoomWorld, "nothing fails, so all that is accepted ends, and as its dry run said"),
    "backbone": (BackboneWorld, "108 switches, where edits are loaded as soon as hosts are chosen"),
    "paths": (ReturningWorld, "each packet that has a path must arrive"),
    "order": (OrderWorld, "after failures, a flow is passed at its port only by what is counted as late"),
    "lasting": (LastingWorld, "faults do not heal, and racks may be idle"),
    "silence": (SilentWorld, "a machine falls silent, may be given up, and returns"),
    "refits": (RefittingWorld, "the fabric changes, and machines are upgraded"),
    "moves": (MovingWorld, "switches also move between machines"),
    "departures": (DepartingWorld, "racks move too, and digests and packet-ins wait for a controller"),
    "ports": (PortMovingWorld, "ports move, swap and are renumbered, and upgrades restart racks"),
    "stops": (StoppingWorld, "the cluster is stopped, started and restored"),
    "liveness": (PatientWorld, "one operation at a time, with rest between"),
    "interruptions": (InterruptedWorld, "a few at a time, with rest between"),
    "unheard": (UnheardWorld, "only the control plane is cut off, and no packet may be lost"),
    "registers": (RegisterWorld, "pauses, kills and partitions are aimed at registers"),
    "detours": (DetouringWorld, "failures and operations are aimed at each step of a planned outage"),
    "outages": (OutageWorld, "nodes keep their disks, all may be killed at once, and the store is restored"),
}
CLASSES = {
    FORK: "fork",
    UNDONE: "undone write",
    REORDER: "reorder",
    PROGRESS: "stuck",
    LOSS: "loss",
    ORDER: "port order",
}
OTHER = "other"


def failure_of(seed: int, kind: str | None, world: type[World]) -> tuple[str, str] | None:
    """Returns the class of a seed's failure, and its description."""
    try:
        world.of(seed, kind).run()
    except BrokenPromiseError as error:
        return CLASSES.get(error.promise, OTHER), str(error)
    except Exception as error:
        return OTHER, repr(error)
    return None


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.simulator", description=__doc__)
    parser.add_argument("--seeds", type=int, default=20_000)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", "--processes", type=int, help="by default one for each core")
    parser.add_argument("--replay", type=int, metavar="SEED")
    parser.add_argument("--kind", choices=World.KINDS, help="by default the seeds take turns")
    worlds = parser.add_mutually_exclusive_group()
    for name, (world, about) in WORLDS.items():
        worlds.add_argument(f"--{name}", dest="world", action="store_const", const=world, help=about)
    parser.set_defaults(world=World)
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    if args.replay is not None:
        return args.world.of(args.replay, args.kind, log=print).run()
    seeds, counts = range(args.first, args.first + args.seeds), Counter()
    run = partial(failure_of, kind=args.kind, world=args.world)
    with ProcessPoolExecutor(args.jobs) as pool:
        for seed, failure in zip(seeds, pool.map(run, seeds, chunksize=4), strict=True):
            if failure:
                counts[failure[0]] += 1
                print(f"{failure[0]}: seed {seed}: {failure[1]:.300}", flush=True)
    by_class = ", ".join(f"{counts[name]} {name}" for name in (*CLASSES.values(), OTHER))
    print(f"{args.seeds - counts.total()} passed, {counts.total()} failed: {by_class}")
    sys.exit(bool(counts))


if __name__ == "__main__":
    main()
