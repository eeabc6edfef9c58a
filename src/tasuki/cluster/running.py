"""A cluster for the length of a `with` block: for tests, the demo and benchmarks."""

import os
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from tasuki.cluster.requests import ChangeLayout, Rotate, StartProcess, StopProcess, ask
from tasuki.cluster.state import ProcessInfo, Role, StateFolder
from tasuki.errors import ConflictError, TasukiError, UnavailableError

if TYPE_CHECKING:
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.fabric import Fabric
    from tasuki.wire.directory import Directory

_POLL_S = 0.02
_START_TIMEOUT_S = 300.0
_ROTATION_TIMEOUT_S = 60.0


class RunningCluster:
    """The cluster that is up in a state folder, whoever started it."""

    def __init__(self, state: Path) -> None:
        self.state = StateFolder(state)
        info = self.state.read_info()
        self.api = info.api
        self.token = info.token

    def processes(self, *roles: Role) -> dict[str, ProcessInfo]:
        """Return the processes that have these roles, or all processes."""
        return {p.name: p for p in self.state.read_info().processes if not roles or p.role in roles}

    def signal(self, number: int, *names: str) -> None:
        processes = self.processes()
        for name in names:
            os.kill(processes[name].pid, number)

    def start(self, name: str, *, wipe: bool = False, trust_disk: bool = False) -> None:
        """Returns once it has a pid, which is before it is ready."""
        ask(self.state, StartProcess(name, wipe, trust_disk))

    def stop(self, name: str) -> None:
        """Kill it, and keep it down."""
        ask(self.state, StopProcess(name))

    def rotate_to(self, rotated: "Blueprint") -> None:
        """Have this machine begin to change to a blueprint's secrets."""
        ask(self.state, Rotate(msgspec.json.encode(rotated)))

    def change_layout_to(self, changed: "Blueprint") -> None:
        """Have this machine take on a later layout. The machine stops if the layout no longer includes it."""
        ask(self.state, ChangeLayout(msgspec.json.encode(changed)))

    def rotate_alone(self) -> None:
        """Give a cluster on one machine new secrets, and return once it has forgotten the old."""
        from tasuki.cluster.layout.blueprint import Blueprint
        from tasuki.cluster.layout.machines import with_new_secrets

        blueprint = Blueprint.read(self.state.blueprint_file)
        if blueprint.authority:
            raise ConflictError("This cluster runs from a cluster file. Give that file, and --out.")
        self.rotate_to(rotated := with_new_secrets(blueprint))
        deadline_s = time.monotonic() + _ROTATION_TIMEOUT_S * (3 if blueprint.store_authority else 1)
        while not self._has_only(rotated):
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    "No orchestrator leads, or a store member is down. The rotation goes on after that."
                )
            time.sleep(_POLL_S)
        self.token = rotated.operator_token

    def _has_only(self, rotated: "Blueprint") -> bool:
        """etcd's members trust the old certificate until each has been restarted."""
        from tasuki.client import Client
        from tasuki.cluster.layout.blueprint import Blueprint

        if Blueprint.read(self.state.blueprint_file).labels() != rotated.labels():
            return False
        if not rotated.store_authority:
            return True
        with Client.from_state(self.state.path, token=rotated.operator_token) as client:
            return all(tuple(machine.secrets) == rotated.labels() for machine in client.machines())

    def directory(self) -> "Directory":
        from tasuki.cluster.layout.blueprint import Blueprint

        return Blueprint.read(self.state.blueprint_file).directory(self.state)

    def store_url(self) -> str:
        from tasuki.cluster.layout.blueprint import Blueprint

        return Blueprint.read(self.state.blueprint_file).store_url(self.state)


@contextmanager
def running_cluster(
    fabric: "Fabric | Path",
    state: Path,
    *,
    store: str = "sqlite",
    orchestrators: int = 1,
    restart: bool = True,
    options: Sequence[str] = (),
) -> Iterator[RunningCluster]:
    """Run `tasuki up` with any further `options`, and enter once all is up. It dies with this process."""
    if not isinstance(fabric, Path):
        from tasuki.fabric import dump_fabric

        state.mkdir(parents=True, exist_ok=True)
        (state / "fabric.json").write_bytes(dump_fabric(fabric))
        fabric = state / "fabric.json"
    arguments = [str(fabric), "--store", store, "--orchestrators", str(orchestrators), *options]
    with _running(arguments, state, restart=restart) as cluster:
        yield cluster


@contextmanager
def running_machine(
    cluster_file: Path, machine: str, state: Path, *, restart: bool = True
) -> Iterator[RunningCluster]:
    """Run one machine's share, and enter once its processes have started."""
    with _running(["--cluster", str(cluster_file), "--machine", machine], state, restart=restart) as cluster:
        yield cluster


@contextmanager
def _running(arguments: Sequence[str], state: Path, *, restart: bool) -> Iterator[RunningCluster]:
    folder = StateFolder(state)
    stale = _written_at_ns(folder.info_file)
    command = [
        sys.executable,
        "-P",
        "-m",
        "tasuki",
        "up",
        *arguments,
        "--state",
        str(state),
        "--stop-with-stdin",
    ]
    command += [] if restart else ["--no-restart"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as supervisor:
        deadline = time.monotonic() + _START_TIMEOUT_S
        while _written_at_ns(folder.info_file) in (None, stale):
            if supervisor.poll() is not None:
                raise TasukiError(f"The cluster in {state} did not start: see standard error.")
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"The cluster is not up after {_START_TIMEOUT_S:.0f} s: see {state}/logs."
                )
            time.sleep(_POLL_S)
        try:
            yield RunningCluster(state)
        finally:
            if supervisor.stdin:
                supervisor.stdin.close()


def _written_at_ns(path: Path) -> int | None:
    try:
        return path.stat().st_mtime_ns
    except FileNotFoundError:
        return None
