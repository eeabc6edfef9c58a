"""Gives the same random operations to a deployment and to p4lang's simple_switch_grpc, and compares.

    python -m benchmarks.p4runtime.differential [--operations 10000] [--seed 0]

It fails unless every difference is one of `departures.py`. After a write on which the two differ, both are
read in full, and the stock switch is brought to the deployment's state.
"""

import argparse
import contextlib
import shutil
import socket
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

import grpc
from finsy.proto import p4r

from benchmarks.p4runtime.departures import HALF_DONE_GROUP, Departure, Difference, Outcome, departure_for
from benchmarks.p4runtime.operations import Part, everything, random_operation
from tests.support.cluster import Rig, running_rig
from tests.support.p4runtime import DELETE, INSERT, MODIFY, Controller, codes_of, connected, document
from tests.support.waiting import eventually

STOCK = shutil.which("simple_switch_grpc")


@dataclass
class Tally:
    """`agreed` counts the updates and reads on which both gave the same, by status."""

    agreed: Counter[str] = field(default_factory=Counter)
    departures: Counter[Departure] = field(default_factory=Counter)
    unexplained: list[Difference] = field(default_factory=list)
    resets: int = 0

    def note(
        self,
        part: Part,
        ours: Outcome,
        stock: Outcome,
        batch: Sequence[Part] = (),
        refused: Sequence[Part] = (),
    ) -> bool:
        """Return whether the two agree."""
        if ours == stock:
            self.agreed[ours.status] += 1
        elif departure := departure_for(Difference(part, ours, stock, batch, refused)):
            self.departures[departure] += 1
        else:
            self.unexplained.append(Difference(part, ours, stock))
        return ours == stock


def compare(ours: Controller, stock: Controller, operations: int, random: Random) -> Tally:
    tally = Tally()
    for controller in (ours, stock):
        controller.bid(1)
        controller.set_pipeline()
    for _ in range(operations):
        parts = random_operation(random)
        if parts[0].verb is None:
            tally.note(parts[0], _read(ours, parts[0]), _read(stock, parts[0]))
            continue
        refused: list[Part] = []
        # Once two updates have ended differently, those after them meet different states.
        for part, our_outcome, stock_outcome in zip(
            parts, _write(ours, parts), _write(stock, parts), strict=True
        ):
            if not tally.note(part, our_outcome, stock_outcome, parts, refused):
                _realign(ours, stock, tally)
                break
            if our_outcome.status not in ("OK", "ALREADY_EXISTS"):
                refused.append(part)
            if part.subject == "group" and our_outcome.status != "OK" and _realign(ours, stock, tally):
                tally.departures[HALF_DONE_GROUP] += 1
                break
    for part in everything():
        tally.note(part, _read(ours, part), _read(stock, part))
    return tally


def _realign(ours: Controller, stock: Controller, tally: Tally) -> bool:
    """Bring the stock switch to the deployment's state, or else empty both. Say whether they had parted."""
    wanted, held = _state_of(ours), _state_of(stock)
    if not (_only_in(wanted, held) or _only_in(held, wanted)):
        return False
    for message in _only_in(wanted, held):
        if stock.write((MODIFY, message)) != ["OK"]:
            stock.write((INSERT, message))
    for message in reversed(_only_in(_state_of(stock), wanted)):
        stock.write((DELETE, message))
    held = _state_of(stock)
    if _only_in(wanted, held) or _only_in(held, wanted):
        tally.resets += 1
        ours.set_pipeline()
        stock.set_pipeline()
    return True


def _only_in(messages: list[Any], others: list[Any]) -> list[Any]:
    return [message for message in messages if message not in others]


def _state_of(controller: Controller) -> list[Any]:
    return _comparable(controller.read(*(part.message for part in everything())))


def _write(controller: Controller, parts: list[Part]) -> list[Outcome]:
    return [Outcome(status) for status in controller.write(*((part.verb, part.message) for part in parts))]


def _read(controller: Controller, part: Part) -> Outcome:
    try:
        found = _comparable(controller.read(part.message))
    except grpc.RpcError as error:
        return Outcome(codes_of(error)[0])
    return Outcome("OK", tuple(sorted(found, key=lambda message: message.SerializeToString())))


def _comparable(found: list[Any]) -> list[Any]:
    """The order of a group's members means nothing, and the stock switch never sets `is_const`."""
    for message in found:
        if isinstance(message, p4r.ActionProfileGroup):
            message.members.sort(key=lambda member: member.member_id)
        elif isinstance(message, p4r.TableEntry):
            message.is_const = False
    return found


@contextlib.contextmanager
def stock_switch() -> Iterator[str]:
    """Run one on loopback, and give its address."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        host, port = probe.getsockname()
    command = [str(STOCK), "--no-p4", "--device-id", "1", "--", "--grpc-server-addr", f"{host}:{port}"]

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((host, port)) == 0

    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            eventually(is_listening)
            yield f"{host}:{port}"
        finally:
            process.kill()


def run(rig: Rig, state: Path, operations: int, seed: int) -> Tally:
    rig.client.apply("compared", document(rig.vni()))
    with (
        connected(state, "compared") as our_address,
        stock_switch() as stock_address,
        Controller(our_address) as ours,
        Controller(stock_address) as stock,
    ):
        return compare(ours, stock, operations, Random(seed))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--operations", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if STOCK is None:
        sys.exit("This needs p4lang's simple_switch_grpc on PATH.")
    with tempfile.TemporaryDirectory() as folder, running_rig(Path(folder)) as rig:
        tally = run(rig, Path(folder), options.operations, options.seed)
    print(f"{tally.agreed.total()} updates and reads agreed: {dict(tally.agreed.most_common())}")
    print(f"{tally.departures.total()} met a departure of simple_switch_grpc's, with {tally.resets} resets:")
    for departure, count in tally.departures.most_common():
        print(f"{count:6}  {departure.name}")
    print(f"{len(tally.unexplained)} differed for no known reason.")
    for summary, count in Counter(map(str, tally.unexplained)).most_common():
        print(f"{count:6}  {summary}")
    sys.exit(bool(tally.unexplained))


if __name__ == "__main__":
    main()
