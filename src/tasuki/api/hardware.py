"""Changes of the fabric, and the machines that run it."""

from typing import Annotated, Literal

from pydantic import ConfigDict, Field

from tasuki.api.base import Document, Input, Reason
from tasuki.api.fabric import LinkEnds

REMOVED_MACHINE = "has been removed from the cluster."
"""The end of the error for a removed machine's report. A supervisor stops when it gets this error."""


class ModelChange(Document):
    switch: str
    old: str
    new: str


class SpeedChange(Document):
    a: str
    b: str
    old_mbps: float
    new_mbps: float


class FabricPlan(Document):
    """What it takes to make the present fabric into another. Links include racks' uplinks."""

    summary: str
    is_unchanged: bool
    added_switches: tuple[str, ...]
    retired_switches: tuple[str, ...]
    remodelled: tuple[ModelChange, ...]
    """The switches whose model changes. Each is drained and restarted."""
    added_racks: tuple[str, ...]
    retired_racks: tuple[str, ...]
    added_links: tuple[LinkEnds, ...]
    retired_links: tuple[LinkEnds, ...]
    resized_links: tuple[SpeedChange, ...]
    moved: tuple[str, ...]
    """The deployments that would be placed again."""
    warnings: tuple[Reason, ...]
    """Flaws that their new placements would have, such as a lack of backups."""
    reasons: tuple[Reason, ...]
    """Why the change would be refused. Empty if it would be accepted."""


class FabricChange(Document):
    """How far the latest change of the fabric has come."""

    state: Literal["starting", "moving", "restarting", "stopping", "done"]
    summary: str | None = None
    author: str | None = None
    waiting_for: str | None = None
    blocked: tuple[Reason, ...] = ()
    """Why the change cannot go on by itself. It keeps being retried, and can be undone."""


class _Report(Document):
    """A request of a supervisor. Unlike an `Input`, it may have keys that only a later version knows."""

    model_config = ConfigDict(strict=True, defer_build=False)


class Software(_Report):
    """A version of Tasuki, the protocols that it speaks, and the latest schema of the store that it reads."""

    version: str = Field(max_length=100)
    protocol: int = Field(ge=0, lt=1 << 31)
    oldest_protocol: int = Field(ge=0, lt=1 << 31)
    store_schema: int = Field(ge=0, lt=1 << 31)


class Machine(Document):
    name: str
    state: Literal["up", "degraded", "silent", "off"] = "up"
    """Nothing on a `silent` machine answers, and an `off` one is silent and given up by the operator."""
    silent_s: float | None = None
    """For at least how long its supervisor has not reported. Null while it does."""
    off_in_s: float | None = None
    """If the operator has said that it is off, how long it is until that counts."""
    registers_at_stake: tuple[Reason, ...] = ()
    """In the answer to that word, the registers that may lose writes once it counts."""
    nodes: tuple[str, ...] = ()
    control: tuple[str, ...] = ()
    """The machine's control-plane processes. Its switches and racks are in `nodes`."""
    nodes_down: int = 0
    layout: str = "1"
    """Names the machines that its cluster file has. All machines should have the same."""
    version: str
    """The supervisor's version. During an upgrade, the `outdated` processes run an earlier version."""
    outdated: tuple[str, ...]
    is_upgrading: bool
    secrets: tuple[str, ...] = ()
    """The label of the secrets that it presents, and in a rotation of the secrets that it also accepts."""
    waiting_for: str | None
    """What its restarts wait for. Null if no restart is pending."""
    blocked: tuple[Reason, ...]


class MoveRequest(Input):
    nodes: list[str]
    to: str | None = None
    """The machine to move to.

    By default each domain goes to the machine with the fewest nodes, among the machines that run none of
    `nodes`.
    """
    allow_drops: bool = False  # For its gain and its price, see `_AllowDrops` in cli/remote/machines.py.
    """Also move racks that have ports, and switches that some flows cannot do without."""


class Move(Document):
    """How far a move of nodes between machines has come. No move is under way if `waiting_for` is null."""

    targets: dict[str, str]
    """The nodes that have yet to answer on their new machines."""
    waiting_for: str | None = None
    blocked: tuple[Reason, ...] = ()
    """Why the move cannot go on by itself. It keeps being retried, and can be cancelled."""
    staying: tuple[Reason, ...] = ()
    """Only in the answer to the request: why some racks are left out."""


class Home(_Report):
    """Where a node runs that a change of the fabric has added."""

    machine: str
    device_id: int = Field(ge=0, lt=1 << 63)
    addresses: dict[str, str]
    """Empty until its machine has chosen them."""


ROTATION_PATIENCE_S = 30.0
"""How long a silent machine, or a rotation that makes no progress, keeps the old operator's token alive."""


class MachineReport(_Report):
    """What a supervisor says of its machine."""

    software: Software
    edition: int = Field(default=0, ge=0, lt=1 << 63)
    """The edition of the last orders whose fabric the machine runs."""
    outdated: dict[str, str] = Field(default_factory=dict)
    """The boot of each process that runs an earlier Tasuki, or an earlier model of switch."""
    is_upgrading: bool = False
    secrets: list[Annotated[str, Field(max_length=100)]] = Field(default_factory=list, max_length=2)
    known_secrets: list[Annotated[str, Field(max_length=100)]] = Field(default_factory=list, max_length=2)
    """The labels of the secrets that the machine has. `secrets` are those that its processes have read."""
    layout: str = Field(default="1", max_length=100)
    homes: list[Home] = Field(default_factory=list)
    """The homes of the nodes that the machine is to add, with the addresses that it has chosen."""


class MachineOrders(Document):
    """What a supervisor is to run. `fabric` and `homes` are left out if it has this `edition` already."""

    edition: int
    fabric: str | None
    homes: dict[str, Home]
    restart: dict[str, str]
    """The boots that are to end now, by process."""
    secrets: dict[str, tuple[str, ...]] = Field(default_factory=dict)
    """The labels of the secrets that each machine last reported, so that a rotation can go on."""
    known_secrets: tuple[str, ...] = ()
    """The labels of the secrets that every machine has, but for machines that are silent."""
    oldest_token: int = 1
    """The operator's tokens of all secrets with a lower number have ended."""
    off: tuple[str, ...] = ()
    """The machines that the operator has declared off."""
    is_busy: bool
    """More orders are likely soon."""
