"""Replaces a machine under traffic, again and again, and kills something at another step each time.

`python -m tests.live.machine_changes` runs every step with every victim. It takes about half an hour.
"""

import argparse
import itertools
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from tasuki import api
from tasuki.client import Client
from tasuki.cluster import RunningCluster, StateFolder
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.errors import TasukiError
from tests.cluster.test_up import tasuki
from tests.live.test_fabric_changes import pods
from tests.support.streams import Stream, write_cluster_file

STEPS = ("adding", "draining", "choosing", "starting", "removing", "reseating")
VICTIMS = ("leader", "old", "new")
PATIENCE_S = 240


class Machines:
    """Three machines on loopback. `a` and `b` stay, and have the racks that carry traffic."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.file = folder, folder / "file-1"
        write_cluster_file(pods(3), self.file)
        self.supervisors: dict[str, subprocess.Popen] = {}
        self._first_files: dict[str, Path] = {}

    @property
    def blueprint(self) -> Blueprint:
        return Blueprint.read(self.folder / "a" / "blueprint.json")

    def start(self, name: str) -> None:
        """A machine always starts from the file that it first had, as under a service manager."""
        file, state = self._first_files.setdefault(name, self.file), StateFolder(self.folder / name)
        state.info_file.unlink(missing_ok=True)
        command = [sys.executable, "-m", "tasuki", "up", "--cluster", file, "--machine", name]
        self.supervisors[name] = subprocess.Popen(
            [*command, "--state", state.path, "--stop-with-stdin"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
        )

    def await_start(self, name: str) -> None:
        until((self.folder / name / "cluster.json").exists, f"machine {name} to start")

    def kill(self, name: str) -> None:
        with self.supervisors.pop(name) as supervisor:
            supervisor.kill()

    def ask(self, question: Callable[[Client], object]) -> object:
        """Each question finds the API afresh, since orchestrators move."""
        with Client.from_state(self.folder / "a") as client:
            return question(client)

    def until(self, question: Callable[[Client], object], what: str) -> object:
        return until(lambda: self.ask(question), what)

    def run(self, *arguments: object, on: str = "a", exits_with: int = 0) -> str:
        done = tasuki(*arguments, "--state", self.folder / on)
        assert done.returncode == exits_with, (arguments, done.stdout, done.stderr)
        return " ".join((done.stdout + done.stderr).split())

    def write_next_file(self, *arguments: str) -> None:
        self.file = self.folder / f"file-{len(self.blueprint.layouts) + 1}"
        self.run("cluster", *arguments, "--out", self.file)

    def give_the_file_to(self, *names: str) -> None:
        for name in names:
            self.run("cluster", "use", self.file, on=name)

    def settle(self) -> None:
        """Wait until just the machines of the latest file run, with its layout and with no part down."""
        latest = Blueprint.read(self.file)
        wanted = dict.fromkeys(latest.machines, ("up", latest.layout, None))

        def is_settled(client: Client) -> bool:
            shown = {each.name: (each.state, each.layout, each.waiting_for) for each in client.machines()}
            return shown == wanted and not client.cluster().failures

        self.until(is_settled, f"the layout {latest.layout}")

    def add(self, name: str, at: Callable[[str], None] = lambda _: None) -> None:
        network, present = self.blueprint.machines["a"].host.rpartition(".")[0], list(self.supervisors)
        self.write_next_file("add", f"{name}={network}.{10 + len(self._first_files)}")
        self.give_the_file_to("a")
        self.start(name)
        self.await_start(name)
        at("adding")
        self.give_the_file_to(*present)
        self.settle()

    def drain(self, old: str, new: str, at: Callable[[str], None]) -> None:
        """A step that is over between two looks counts as reached."""
        self.run("machines", "drain", old, "--to", new, "--no-wait")
        at("draining")
        self.until(
            lambda client: "drain" not in (client.move().waiting_for or "") or self._has_nodes(new), "a wave"
        )
        at("choosing")
        until(lambda: self._has_nodes(new), "a node's new addresses")
        at("starting")
        self.until(lambda client: not client.move().waiting_for, "the move to end")
        self.settle()

    def _has_nodes(self, name: str) -> bool:
        return bool(self.blueprint.share(name))

    def remove(self, old: str, new: str, at: Callable[[str], None]) -> None:
        self.write_next_file("remove", old, "--control-to", new)
        self.give_the_file_to("a")
        at("removing")
        self.give_the_file_to(new)
        at("reseating")
        self.give_the_file_to("b")
        with suppress(TasukiError):  # The leader may have told it already.
            RunningCluster(self.folder / old).change_layout_to(Blueprint.read(self.file))
        self.supervisors[old].wait(PATIENCE_S)
        self.kill(old)
        self.settle()

    def expect_to_outlive_a_store_member(self) -> None:
        """With the member of `b` stopped, a write needs the one that has moved."""
        machine = RunningCluster(self.folder / "b")
        machine.stop("store-1")
        self.until(lambda client: client.cluster().failures, "the member to be missed")
        self.until(lambda client: client.drain("nothing", api.MaintenanceRequest()), "a write to the store")
        self.ask(lambda client: client.undrain("nothing"))
        machine.start("store-1")
        self.settle()


def until(reached: Callable[[], object], what: str) -> object:
    deadline_s = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline_s:
        with suppress(TasukiError):
            if outcome := reached():
                return outcome
        time.sleep(0.05)
    raise TimeoutError(f"waited {PATIENCE_S} s for {what}")


@contextmanager
def machines_under_traffic(folder: Path) -> Iterator[tuple[Machines, Stream]]:
    machines = Machines(folder)
    with ExitStack() as stack:
        stack.callback(lambda: list(map(machines.kill, list(machines.supervisors))))
        for name in "abc":
            machines.start(name)
        machines.settle()
        racks = tuple(next(n for n in machines.blueprint.share(name) if "rack" in n) for name in "ab")
        stream = machines.ask(lambda client: Stream(client, "app", 10, racks))
        yield machines, stack.enter_context(closing(stream))


def expect_one_history(machines: Machines, stream: Stream) -> int:
    """Check that an edit goes live, packets pass, and no count was given twice. Return how many were lost."""
    machines.ask(lambda client: client.wait_until_live("app", client.apply("app", stream.body).version))
    sent = len(stream.sent_s)
    until(lambda: any(number in stream.counts for number in range(sent, len(stream.sent_s))), "a packet")
    counts = [count for _, count in sorted(stream.counts.copy().items())]
    assert counts == sorted(set(counts)), "the register went back"
    return sum(number not in stream.counts for number in range(sent))


def replace_with_a_kill(machines: Machines, old: str, new: str, victim: str, steps: list[str]) -> None:
    def at(step: str) -> None:
        if step not in steps:
            return
        if victim == "leader":
            leader = machines.until(lambda client: client.cluster().leader, "a leader")
            for name in machines.supervisors:
                with suppress(TasukiError, KeyError, ProcessLookupError):
                    RunningCluster(machines.folder / name).signal(signal.SIGKILL, leader)
        else:
            machines.kill(name := old if victim == "old" else new)
            machines.start(name)
            if name in Blueprint.read(machines.file).machines:
                machines.await_start(name)

    machines.add(new, at)
    machines.drain(old, new, at)
    machines.remove(old, new, at)
    machines.expect_to_outlive_a_store_member()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.live.machine_changes", description=__doc__)
    parser.add_argument("--victims", nargs="+", choices=VICTIMS, default=VICTIMS)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--together", action="store_true", help="kill at all these steps of one replacement")
    given, folder = parser.parse_args(), Path(tempfile.mkdtemp(prefix="tasuki-machines-"))
    print(f"The state folders are in {folder}.", flush=True)
    rounds = itertools.product(given.victims, [given.steps] if given.together else [[s] for s in given.steps])
    with machines_under_traffic(folder) as (machines, stream):
        old, lost_before = "c", 0
        for number, (victim, steps) in enumerate(rounds):
            began_s, new = time.monotonic(), f"m{number}"
            replace_with_a_kill(machines, old, new, victim, steps)
            lost = expect_one_history(machines, stream) - lost_before
            print(
                f"{victim} killed while {', '.join(steps)}: {time.monotonic() - began_s:.0f} s, {lost} lost",
                flush=True,
            )
            assert victim != "leader" or not lost, "a leader's death cost packets"
            old, lost_before = new, lost_before + lost


if __name__ == "__main__":
    main()
