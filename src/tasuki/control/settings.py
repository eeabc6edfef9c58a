"""What an orchestrator is given when it starts."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from tasuki.control.compiling.builds import TargetCompiler
from tasuki.fabric import Fabric
from tasuki.wire.directory import Directory


@dataclass(frozen=True, slots=True)
class OrchestratorSettings:
    """An orchestrator's settings. `fabric` is the initial fabric, and a fabric in the store overrides it."""

    name: str
    fabric: Fabric
    directory: Directory
    store_url: str
    target_compiler: TargetCompiler
    deliver_to_networks: tuple[str, ...] = ("127.0.0.0/8",)
    solver_processes: int | None = None
    store_members: Mapping[str, str] = field(default_factory=dict)
    """The names of the store's members, by their addresses."""
    machines: Mapping[str, tuple[str, ...]] = field(default_factory=dict)
    """Each machine's processes of the control plane."""
    machines_for_nodes: tuple[str, ...] = ()
    removed_machines: tuple[str, ...] = ()
    added_in: Mapping[str, str] = field(default_factory=dict)
    layout: str = "1"
    certificate_files: tuple[Path, ...] = ()
    claim_on_store: str = ""
    versions_file: Path | None = None
    """Where a leader notes the version numbers that have been given: see `given_versions.py`."""
    clock_origin_us: int = 0
    """For a store that has yet to record the origin of programs' timestamps."""
