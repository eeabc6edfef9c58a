"""What is stored about the fabric and the machines, and the fabrics that follow from it."""

import enum
import zlib
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import lru_cache
from typing import Literal

from tasuki.fabric import Fabric, dump_fabric, load_fabric
from tasuki.fabric.changes import Difference, Ends, as_installed, as_planned, difference
from tasuki.software import SoftwareVersion

TokenRole = Literal["write", "read", "metrics"]

RETIREMENT = "fabric apply"
"""The name of the maintenance that drains the switches which a change retires."""
RESTART = "switch restart"
"""The name of the maintenance for a switch that must restart, and is hard to drain."""
MOVE = "machines move"
"""The name of the maintenance for the switches that are to run on another machine."""


class ChangeStep(enum.Enum):
    """How far a change of the fabric has come. `changes.py` says what ends each step."""

    STARTING = "starting"
    MOVING = "moving"
    RESTARTING = "restarting"


@dataclass(frozen=True, slots=True)
class DatedWait:
    """What an operation is waiting for, in words, and since when. See `deadlines.py`."""

    what: str
    since_s: float


@dataclass(frozen=True, slots=True)
class FabricChangeRecord:
    """A change of the fabric.

    It `has_remodelled` once any switch may have restarted with another model, even if it is undone.
    """

    wanted: bytes
    step: ChangeStep
    author: str
    summary: str
    has_remodelled: bool = False


@dataclass(frozen=True, slots=True)
class HomeRecord:
    """Where a node runs that was added or moved. Its machine chooses its `addresses`, and reports them."""

    machine: str
    device_id: int
    addresses: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class NodeMove:
    """`targets` has the machine of each node that has yet to answer there. See `moves.py`."""

    targets: Mapping[str, str]
    allow_drops: bool
    author: str
    wave: Mapping[str, HomeRecord | None] = field(default_factory=dict)
    """The nodes that have just been given new homes, each with any that it had before."""
    handed_over: frozenset[str] = frozenset()
    """The nodes from which the store has taken a queue during this move."""


@dataclass(frozen=True, slots=True)
class Topology:
    """The fabric, once it is no longer just the one that the cluster was started with.

    The present and the wanted fabric are stored packed.

    `revision` is the serial at which `planned` last changed. `edition` is the serial at which anything that
    the supervisors use last changed.
    """

    present: bytes
    revision: int = 0
    edition: int = 0
    change: FabricChangeRecord | None = None
    drained_links: frozenset[Ends] = frozenset()
    homes: Mapping[str, HomeRecord] = field(default_factory=dict)
    last_device_id: int = 0
    ended_s: float = 0.0
    move: NodeMove | None = None
    unheard_mtu_bytes: Mapping[str, int] = field(default_factory=dict)
    """For each rack that was out of reach when the last change ended, the least MTU that it may have."""
    wait: DatedWait | None = None
    """The wait of the change or of the move."""

    @property
    def wanted(self) -> Fabric:
        return unpack(self.change.wanted if self.change else self.present)

    @property
    def difference(self) -> Difference:
        return _difference(self.present, self.change.wanted if self.change else self.present)

    @property
    def is_under_way(self) -> bool:
        """Whether the planner has both fabrics in hand."""
        return self.change is not None and self.change.step is not ChangeStep.STARTING

    def planned(self, machines: Mapping[str, str]) -> Fabric:
        """Return the fabric on which deployments are placed and routed.

        Each node is on the machine that `machines` gives for it, or else at its home.
        """
        fabric = as_planned(unpack(self.present), self.wanted) if self.is_under_way else unpack(self.present)
        fabric = fabric.on_machines({**{node: home.machine for node, home in self.homes.items()}, **machines})
        return replace(fabric, drained_links=fabric.drained_links.union(map(frozenset, self.drained_links)))

    def cabled(self) -> Fabric:
        """Return the fabric whose links, budget and MTU the nodes are to have."""
        return self.installed() if self.is_under_way else unpack(self.present)

    def installed(self) -> Fabric:
        """Return the fabric whose nodes the machines are to run."""
        if self.change is None:
            return unpack(self.present)
        is_remodelled = self.change.step is ChangeStep.RESTARTING
        return as_installed(unpack(self.present), self.wanted, is_remodelled=is_remodelled)


@dataclass(frozen=True, slots=True)
class MachineRecord:
    """A supervisor's last report. `edition` is that of the topology which it runs.

    `outdated` has the boot of each process that runs an earlier Tasuki, or an earlier model of switch. If a
    process runs an earlier Tasuki, the machine `is_upgrading`. Only the machine that `has_turn` may restart
    them.
    """

    software: SoftwareVersion
    edition: int = 0
    outdated: Mapping[str, str] = field(default_factory=dict)
    is_upgrading: bool = False
    has_turn: bool = False
    changed_s: float = 0.0
    secrets: tuple[str, ...] = ()
    has_borrowed_turn: bool = False
    """The machine may restart its control plane, while the machine with the turn waits for its switches."""
    layout: str = "1"
    """Names the machines that its cluster file has, and where the control plane runs."""
    wait: DatedWait | None = None
    """The wait of its restarts, while it has the turn."""
    added_in: str = "1"
    """The first layout that has it. In an earlier one, its name is that of a machine which was removed."""


def pack(fabric: Fabric) -> bytes:
    return zlib.compress(dump_fabric(fabric))


@lru_cache(maxsize=4)
def unpack(packed: bytes) -> Fabric:
    return load_fabric(zlib.decompress(packed))


@lru_cache(maxsize=4)
def _difference(old: bytes, new: bytes) -> Difference:
    return difference(unpack(old), unpack(new))


@dataclass(frozen=True, slots=True)
class OperatorToken:
    """`number` is that of the secrets which the token came with. Each rotation raises it."""

    number: int
    sha256: str


@dataclass(frozen=True, slots=True)
class RedatedLifetime:
    """A token's lifetime by a leader's clock that is behind the one which dated the token."""

    read_s: float
    """When that clock was last read."""
    expires_s: float


@dataclass(frozen=True, slots=True)
class NamedToken:
    """A further token of a tenant or of the operator, kept as `OWNER/NAME`: see `intent/tokens.py`."""

    sha256: str
    owners_sha256: str
    """The digest of the owner's own token when this one was made."""
    role: TokenRole
    author: str
    created_s: float
    expires_s: float | None = None
    redated: RedatedLifetime | None = None
