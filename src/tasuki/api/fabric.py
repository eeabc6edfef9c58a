"""Switches, endpoints and links, and taking switches out for maintenance."""

from typing import Literal

from pydantic import Field

from tasuki.api.base import Document, Input, Reason

SwitchState = Literal["in_service", "draining", "reprogramming", "drained", "down"]
Resource = Literal["stages", "table_slots", "sram_blocks", "tcam_blocks", "registers", "route_entries"]


class SwitchModel(Document):
    """The limits of one kind of switch."""

    stages: int
    tables_per_stage: int
    sram_blocks_per_stage: int
    tcam_blocks_per_stage: int
    registers_per_stage: int
    route_entries: int
    reprogram_ms: int
    target: Literal["emulator", "bmv2"] = Field(default="emulator", exclude_if=lambda it: it == "emulator")


class FabricSwitch(Document):
    name: str
    model: str
    domain: str
    p4runtime: str | None = Field(default=None, exclude_if=lambda it: it is None)
    """Where a stock switch listens."""
    device_id: int | None = Field(default=None, exclude_if=lambda it: it is None)
    ports: dict[str, int] | None = Field(default=None, exclude_if=lambda it: it is None)
    """A stock switch's port to each neighbouring switch."""


class FabricEndpoint(Document):
    name: str
    switches: tuple[str, ...]


class Link(Document):
    a: str
    b: str
    mbps: float


class LinkEnds(Document):
    """A link between two switches, or from a rack to one of its switches."""

    a: str
    b: str


class Fabric(Document):
    """The topology, in the form of a fabric file."""

    name: str
    metadata_budget_bytes: int
    mtu_bytes: int
    models: dict[str, SwitchModel]
    switches: tuple[FabricSwitch, ...]
    links: tuple[Link, ...]
    endpoints: tuple[FabricEndpoint, ...]
    reserve_percent: float | None = Field(default=None, exclude_if=lambda percent: percent is None)
    """The percentage of the switches' room that is held back for maintenance and for a lost domain."""


class Endpoint(Document):
    """A rack of hosts, which send their VXLAN to `vxlan`."""

    name: str
    state: Literal["up", "down"]
    vxlan: str
    switches: tuple[str, ...]


class Use(Document):
    used: int
    limit: int


class Switch(Document):
    """A switch, with the use that it last reported, summed over its stages."""

    name: str
    model: str
    domain: str
    state: SwitchState
    p4runtime: str
    device_id: int
    reprogram_count: int
    """Since the switch last started."""
    resources: dict[Resource, Use]
    deployments: tuple[str, ...]
    """The deployments with a segment on this switch, in the serving version or the next."""
    blocked: tuple[Reason, ...]
    """Why it cannot be drained, if it is wanted."""


class SwitchDetail(Switch):
    stages: tuple[dict[Resource, Use], ...]


class BrokenLink(Document):
    """A link that broke between two live nodes. New routes avoid it for a while."""

    a: str
    b: str


class LinkLoad(Document):
    """The load on one direction of a link, whose capacity is `mbps`."""

    a: str
    b: str
    reserved_mbps: float
    """What the routes in use reserve for their `demand`."""
    measured_mbps: float = 0.0
    """What `a` has sent in the last few seconds, to within a tenth."""
    mbps: float

    @property
    def fullness(self) -> float:
        return max(self.reserved_mbps, self.measured_mbps) / self.mbps


class FabricStatus(Document):
    """The fabric's changing state, short enough to poll every second. Anything normal is left out."""

    nodes: int
    links: int
    revision: int = 0
    """When this changes, the topology is worth asking for again."""
    drained_links: tuple[LinkEnds, ...] = ()
    """The links that no new route crosses."""
    states: dict[str, SwitchState]
    """The states of the switches that are not in service, and the endpoints that are down."""
    blocked: tuple[str, ...]
    """Switches that are wanted, and cannot be drained."""
    broken_links: tuple[BrokenLink, ...]
    loads: tuple[LinkLoad, ...] = ()
    """From `a` to `b`, for each direction that carries anything."""
    used: dict[str, dict[Resource, int]]
    """The resources in use on each switch that holds anything, summed over its stages."""


class MaintenanceRequest(Input):
    switches: list[str] = Field(default_factory=list)
    links: list[LinkEnds] = Field(default_factory=list)
    """Links to drain. The request is refused if a deployment needs them, even if drops are allowed."""
    # Gains a drain that ends where it would be blocked, with no figure measured. It is off because the flows
    # that need the switch are then dropped. Turn it on for a rack's only switch, or one that must go now,
    # after a dry run has shown who loses. See journal/bugs/planner/a-drain-without-leave-kept-dropping.md.
    allow_drops: bool = False
    """Drain even a switch that some flows cannot do without. Their drops are counted.

    For switches that are down already, this is also the operator's word that they are off.
    """
    # Gains that no register loses writes by this request. It is off because clients rely on `allow_drops`
    # alone to say that a switch is off. Turn it on unless you know that. See
    # journal/bugs/registers/allowed-drops-gave-up-a-paused-holder.md.
    keep_registers: bool = False
    """Never give up a register's writes, whatever fails later. The request is refused if it would at once."""
    # Gains that two callers who choose one name cannot undrain each other's switches. It is off because a PUT
    # also changes a maintenance. See journal/bugs/operations/two-maintain-runs-undrained-each-other.md.
    only_if_new: bool = False
    """Turn the request down if a maintenance already has this name."""


class BlockedSwitch(Document):
    switch: str
    reasons: tuple[Reason, ...]
    is_down: bool = False


class Maintenance(Document):
    """A switch in `drained` may be powered off at once. Blocked ones are tried again and again."""

    name: str
    state: Literal["draining", "ready", "blocked"]
    switches: tuple[str, ...]
    allow_drops: bool
    created_s: float
    drained: tuple[str, ...]
    blocked: tuple[BlockedSwitch, ...]
    links: tuple[LinkEnds, ...] = ()
    drained_links: tuple[LinkEnds, ...] = ()
    """The links that may be unplugged: either all of `links`, or none."""
    links_blocked: tuple[Reason, ...] = ()
    registers_at_stake: tuple[Reason, ...] = ()
    """The registers that may lose writes once its silent switches are given up."""


class MaintenancePlan(Document):
    """What a maintenance would do. The keys from `moved` to `stranded` name deployments."""

    drained: tuple[str, ...]
    blocked: tuple[BlockedSwitch, ...]
    moved: tuple[str, ...]
    """The deployments whose copies would be rebuilt on other switches."""
    detoured: tuple[str, ...]
    stuck: dict[str, tuple[Reason, ...]]
    """The deployments for whose copies there is no room elsewhere, and why."""
    stranded: dict[str, tuple[Reason, ...]]
    """The deployments that would have pairs of ports with no path."""
    registers_at_stake: tuple[Reason, ...] = ()
    """The registers that may lose writes once its silent switches are given up."""
    degraded: tuple[str, ...] = ()
    """The deployments that would lack a spare copy when the switches are granted. Those `stuck` stay so."""
    fullest_links: tuple[LinkLoad, ...] = ()
    """The links on which the routes would then reserve the largest share."""


class CaptureRequest(Input):
    """Both directions of the link between two nodes, until either limit is reached."""

    node: str
    neighbour: str
    duration_s: float = Field(default=2.0, gt=0, le=60)
    most_packets: int = Field(default=1000, ge=1, le=50_000)


class CapturedPacket(Document):
    """`data` is in hex: the tag, `carried_bytes` of values, and the tenant's frame."""

    time_s: float
    sender: str
    receiver: str
    data: str
    deployment: str | None = None
    version: int | None = None
    carried_bytes: int = 0
