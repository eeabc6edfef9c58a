"""Documents about the whole cluster: its leader, its events, and its tenants."""

import ipaddress
from typing import Annotated, Literal

from pydantic import AfterValidator, Field

from tasuki.api.base import Document, Input, Reason
from tasuki.api.fabric import SwitchState
from tasuki.api.hardware import FabricChange, Machine
from tasuki.api.tokens import TokenRole

Vni = Annotated[int, Field(ge=0, lt=1 << 24)]
Cidr = Annotated[str, AfterValidator(lambda text: str(ipaddress.ip_network(text)))]


class Controller(Document):
    name: str
    alive: bool
    nodes: int


Role = Literal["store", "orchestrator", "controller", "switch", "endpoint"]


class Failure(Document):
    """A part that does not answer. `since_s` is when this leader first saw it fail."""

    role: Role
    name: str
    since_s: float


class Cluster(Document):
    fabric: str
    budget_bytes: int
    leader: str
    epoch: int
    now_s: float
    orchestrators: dict[str, str]
    controllers: tuple[Controller, ...]
    frozen: str | None
    """Why nothing may change, if the store has fallen behind the switches."""
    stopped: bool = False
    """The operator has stopped it, so it carries no traffic."""
    switches: dict[SwitchState, int]
    endpoints_down: tuple[str, ...]
    failures: tuple[Failure, ...] = ()
    """Every part that is down, but for drained switches."""
    machines_down: tuple[Machine, ...] = ()
    """The machines that are silent or off."""
    fabric_change: FabricChange | None = None
    """The change of the fabric that is under way, if any."""
    upgrading: tuple[str, ...] = ()
    """The machines that still have processes of an earlier version to replace."""


Severity = Literal["info", "warning", "error"]
"""From the least to the most severe."""


class Event(Document):
    """A line of the timeline. With an `author` it is also a line of the audit trail."""

    serial: int
    at_s: float
    kind: str
    message: str
    deployment: str | None
    version: int | None
    switches: tuple[str, ...]
    author: str | None
    is_of_deleted: bool = False
    """Whether its deployment has been deleted. Another may have the name now."""
    severity: Severity = "info"
    count: int = 1
    """How many events it stands for, if they are `folded`. It is the latest, with the `switches` of all."""
    first_at_s: float | None = None
    """When the first of them happened. Null if it stands for one."""


class Drops(Document):
    """Packets dropped for one reason. Drops of no deployment, such as an unknown VNI's, have no name."""

    deployment: str | None
    tenant: str | None
    reason: str
    packets: int
    counts_age_s: float | None = None
    stale_counts_s: float | None = None
    count_gaps: int = 0
    """`counts_age_s`, `stale_counts_s` and `count_gaps` are as in the deployment's status."""


class Refusal(Document):
    at_s: float
    deployment: str
    author: str
    reasons: tuple[Reason, ...]


class VniRange(Input):
    first: Vni
    last: Vni


class TenantRequest(Input):
    """A tenant's rights. Rights that are left out keep their values, or get the defaults in a new tenant."""

    vnis: list[VniRange] = Field(default_factory=list, min_length=1, max_length=64)
    """A new tenant must be given some."""
    endpoints: list[str] | None = None
    """Where its ports may be. Null allows all."""
    most_deployments: int = Field(default=16, ge=0, le=10_000)
    most_port_pairs: int = Field(default=2048, ge=0, le=1 << 31)
    """A deployment of n ports has n times n pairs.

    The default allows one deployment of 45 ports, or 16 of 11 ports.
    """
    link_share: float = Field(default=0.25, ge=0, le=1)
    """The share of any one link that its `demand` may reserve."""
    room_share: float = Field(default=0.4, ge=0, le=1)
    """The share of the fabric's table slots, SRAM, TCAM and arrays that its copies may take."""
    senders: list[Cidr] | None = Field(default=None, max_length=32)
    """The networks whose hosts may send on its VNIs. Null allows whoever can reach an endpoint."""
    receivers: list[Cidr] | None = Field(default=None, max_length=32)
    """The networks that its `deliver_to` may name.

    Null allows the cluster's networks, by default loopback.
    """


class Tenant(Document):
    name: str
    vnis: tuple[VniRange, ...]
    endpoints: tuple[str, ...] | None
    most_deployments: int
    most_port_pairs: int
    link_share: float
    room_share: float
    deployments: int
    senders: tuple[str, ...] | None = None
    receivers: tuple[str, ...] | None = None
    warnings: tuple[str, ...] = ()


class NewTenant(Tenant):
    token: str
    """Shown only this once. Only its hash is stored."""


class SignInCode(Document):
    code: str


class Caller(Document):
    """Whom a token belongs to. The operator is no tenant."""

    name: str
    """For a named token, `OWNER/NAME`."""
    tenant: Tenant | None
    role: TokenRole = "write"
