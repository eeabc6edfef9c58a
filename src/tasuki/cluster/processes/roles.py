"""What each kind of process runs.

Nodes are forks of the fork server. Controllers and orchestrators run this module in a fresh interpreter, so
that the nodes carry none of their imports.
"""

import hmac
import sys
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.state import Role, StateFolder
from tasuki.fabric import load_fabric
from tasuki.system import shared_heap
from tasuki.system.logs import configure_logging

if TYPE_CHECKING:
    from tasuki.emulator.loader import LoaderService


class NodeRunner:
    """Does before the fork all that the nodes have in common."""

    def __init__(self, state: StateFolder) -> None:
        self._state = state
        self._read_at_ns = 0
        self.loader_service: LoaderService | None = None
        self._runs: dict[str, Callable[..., None]] = {}

    def prepare(self) -> None:
        written_at_ns = self._state.blueprint_file.stat().st_mtime_ns
        if written_at_ns == self._read_at_ns:
            return
        from tasuki.emulator import run_endpoint, run_switch
        from tasuki.emulator.loader import LoaderLimits, LoaderService, workers_that_fit

        blueprint = Blueprint.read(self._state.blueprint_file)
        fabric, directory = load_fabric(blueprint.fabric), blueprint.directory(self._state)
        _ = fabric.neighbours, fabric.capacity_mbps  # cached once here, and not in every node
        hmac.digest(b"", b"", "sha256")  # OpenSSL builds its tables at the first use.
        nodes_by_machine = Counter(node.machine for node in directory.nodes.values())
        limits = LoaderLimits(most_workers=workers_that_fit(max(nodes_by_machine.values(), default=0)))
        service = self.loader_service = self.loader_service or LoaderService(limits)
        switch: Callable[..., None] = run_switch
        if fabric.is_stock:
            from tasuki.stock_agent import run_agent as switch
        for name in directory.nodes:
            run = partial(switch if name in fabric.switches else run_endpoint, loader=service.loader)
            self._runs[name] = partial(run, name, fabric, directory, exact_timing=blueprint.exact_timing)
        self._read_at_ns = written_at_ns
        with suppress(OSError):  # Nodes then only take more memory.
            shared_heap.seal()

    def run(self, name: str, boot: str) -> None:
        configure_logging(name, may_wait=False)
        self._runs[name](boot=boot, disk=self._state.disk(name))


def control_command(state: StateFolder, name: str) -> tuple[str, ...]:
    return sys.executable, "-P", "-m", __name__, str(state.path), name


def _run_control(state: StateFolder, name: str) -> None:
    configure_logging(name)
    blueprint = Blueprint.read(state.blueprint_file)
    directory = blueprint.directory(state)
    if blueprint.processes[name].role is Role.CONTROLLER:
        del blueprint  # It has the whole fabric, which would be a third of each controller's memory.
        from tasuki.control.domain import run_controller

        run_controller(name, directory)
    else:
        from tasuki.control.orchestrator import run_orchestrator
        from tasuki.control.settings import OrchestratorSettings
        from tasuki.emulator.engine import Segment

        settings = OrchestratorSettings(
            name=name,
            fabric=load_fabric(blueprint.fabric),
            directory=directory,
            store_url=blueprint.store_url(state),
            claim_on_store=blueprint.claim_on_store,
            versions_file=state.versions_file,
            target_compiler=partial(Segment, is_on_trial=True),
            deliver_to_networks=blueprint.deliver_to_networks,
            store_members={str(blueprint.address(n, "client")): n for n in blueprint.names(Role.STORE)},
            machines={machine: blueprint.control_on(machine) for machine in blueprint.machines},
            machines_for_nodes=tuple(blueprint.all_probe_ports()),
            removed_machines=blueprint.removed_machines,
            added_in=blueprint.added_in,
            layout=blueprint.layout,
            clock_origin_us=blueprint.clock_origin_us or 0,
            certificate_files=tuple(
                file for file in state.tls_folder.glob("*.pem") if "key" not in file.name
            ),
        )
        run_orchestrator(settings)


if __name__ == "__main__":
    _run_control(StateFolder(Path(sys.argv[1])), sys.argv[2])
