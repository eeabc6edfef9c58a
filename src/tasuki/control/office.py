"""What an orchestrator is given, and what it has while it leads."""

from dataclasses import dataclass

from tasuki.control.admission import Admission, Solvers
from tasuki.control.admission.builds import TargetCompiler
from tasuki.control.leader import Leader
from tasuki.fabric import Fabric
from tasuki.store import Store
from tasuki.wire.directory import Directory


@dataclass(frozen=True, slots=True)
class OrchestratorSettings:
    name: str
    fabric: Fabric
    directory: Directory
    store_url: str
    operator_token: str
    target_compiler: TargetCompiler
    deliver_to_networks: tuple[str, ...] = ("127.0.0.0/8",)
    solver_processes: int | None = None


@dataclass(frozen=True, slots=True)
class Office:
    leader: Leader
    admission: Admission
    solvers: Solvers


@dataclass(slots=True)
class Seat:
    """`office` is None while another orchestrator leads, or none does."""

    settings: OrchestratorSettings
    store: Store
    office: Office | None = None
