"""Documents about deployments: requests, rollout status, and dry runs."""

from typing import Any, Literal

from pydantic import Field, computed_field

from tasuki.api.base import Document, Input, Reason
from tasuki.api.trials import GrownValue, Guard, Replay


class Port(Input):
    """A port of the program, attached to an endpoint."""

    port: int = Field(ge=0, le=510)
    endpoint: str
    vni: int = Field(ge=0, lt=1 << 24)
    deliver_to: str | None = None
    """The UDP address, as HOST:PORT, that gets what leaves by this port."""


class Demand(Input):
    """The load expected between two ports. Capacity is reserved for it."""

    from_port: int = Field(alias="from")
    to_port: int = Field(alias="to")
    pps: float = Field(ge=0, le=1e12)
    packet_bytes: int = Field(ge=1, lt=1 << 31)
    fan_out: float = Field(default=1, ge=1, le=1e6)
    """How many packets each packet becomes, by multicast or cloning."""


class DeploymentRequest(Input):
    """A whole version: program, entries and ports."""

    name: str | None = None
    program: dict[str, Any]
    """What p4c-bm2-ss wrote, for v1model."""
    entries: dict[str, Any] | str | None = None
    """The P4 tutorials' runtime file, `{"table_entries": [...]}`, or simple_switch_CLI commands as text."""
    keep_entries: bool | None = None
    """Without it, what has changed in `entries` is applied to the present entries, so written rows stay.

    True keeps the present entries, and `entries` fills only the tables that are new. False replaces them.
    """
    owned_tables: list[str] | None = None
    """Tables that belong to the file. Each version makes them equal to `entries`, and writes are refused."""
    accept_loss: bool = False
    """Lets this request destroy registers' cells or written rows. It is not stored with the version."""
    added_params: dict[str, dict[str, int | str]] = Field(default_factory=dict)
    """By action and parameter, the value that rows get which were written before it had that parameter."""
    tests: list[dict[str, Any]] | dict[str, Any] | None = None
    """Packets and their expected outcomes, or a vectors file. If a test fails, the version is refused."""
    sources: dict[str, str] | None = None
    """The program's source files by name, which are only kept for `tasuki rollout diff`."""
    ports: list[Port] = Field(min_length=1)
    demand: list[Demand] = Field(default_factory=list)
    max_hops: int | None = Field(default=None, ge=1)
    copies: int = Field(default=2, ge=1)
    min_copies: int | None = Field(default=None, ge=1)
    """How many copies of each segment a planned operation must leave in service: 1 by default."""
    max_metadata_bytes: int | None = Field(default=None, ge=1)
    """A budget of its own, below the fabric's. A version that would add more is refused."""
    max_passes: int | None = Field(default=None, ge=1, le=16)
    """The most passes of one packet through the program.

    The default is 2 for a program that resubmits, recirculates or clones in egress.
    """
    stock: bool | None = None
    """Accepts the weaker promises of stock switches. It must be true on a fabric of them, and only there."""
    cpu_port: int | None = Field(default=None, ge=0, lt=511)
    """The port number by which the program reaches its controller."""
    p4info: str | dict[str, Any] | None = None
    """The P4Info as p4c wrote it: text, JSON, or `base64:` and the binary form.

    If it is left out, it is derived.
    """
    cookie: int | None = Field(default=None, ge=0, lt=1 << 64)
    """What P4Runtime gives as the pipeline's cookie."""


class Acknowledgement(Document):
    """The version is durable, and will be rolled out."""

    version: int
    metadata_bytes: int
    discarded_rows: int = 0
    """How many written rows it does not keep. An undo brings them back."""
    restored_rows: int = 0
    """How many rows an undo brings back."""
    warnings: tuple[Reason, ...] = ()
    """A warning for each register, counter or meter that loses cells or bits in this version, or is gone.

    Another warning, `single_failure`, names any machine, domain or switch whose failure would stop its flows.
    """

    @computed_field  # type: ignore[prop-decorator]
    @property
    def discarded_writes(self) -> int:
        """The earlier name of `discarded_rows`."""
        return self.discarded_rows


class Deployment(Document):
    """A deployment now. Counts are totals since its first version."""

    name: str
    tenant: str | None
    state: Literal["live", "rolling_out", "paused"]
    """How far its latest version has come. `health` says whether it carries traffic."""
    health: Literal["healthy", "degraded", "down"] | None = None
    """It is down if no flow of its demand has a path. Only releases up to 0.6.0 leave this out."""
    health_reasons: tuple[Reason, ...] = ()
    """Why it is not healthy."""
    version: int
    """The latest that was acknowledged."""
    live_version: int | None
    """No packet that enters from now on gets an older version."""
    kept_versions: int = 10
    reachable_version: int | None = None
    """The live version for packets that enter at any port except the `unreachable_ports`."""
    unreachable_ports: tuple[int, ...] = ()
    """The ports whose racks are cut off, and may go on with an older version or older entries."""
    serving: bool = True
    """Whether the deployment has routes.

    It has none before its first version, nor from a stop or a restore until it is back.
    """
    stopped: bool = False
    """Whether the operator has stopped the cluster. `state` is then not `live`."""
    waiting_for: str | None
    blocked: tuple[Reason, ...] = ()
    """Why the latest version is not live, once its time has run out. Its rollout still goes on."""
    acknowledged_s: float
    metadata_bytes: int
    budget_bytes: int | None = None
    """The fabric's budget, or its own `max_metadata_bytes`. Only releases up to 0.6.0 leave this out."""
    tenant_mtu_bytes: int
    segments: int
    hosts: tuple[str, ...]
    lost_copies: int = 0
    """The copies of the serving version that are on a switch that is down, or has come back empty."""
    entered: int
    replicated: int = 0
    """The packets that multicast and cloning added. Each is delivered or dropped like one that entered."""
    entered_or_replicated: int = 0
    """Packets that are in neither count, because a rack and a switch that makes copies crashed together."""
    delivered: int
    drops: dict[str, int]
    unknown_fate: int = 0
    """How many of the drops under `switch_failure` may not have been lost. All other drops are certain."""
    waiting: int = 0
    """The packets that have entered, and that nodes now hold until they have a route or their turn."""
    late: int = 0
    """The packets that a failure held up, and that went on although later ones may have passed them."""
    lost_digests: dict[str, int] = Field(default_factory=dict)
    """By reason, the digests that some role's primary did not get. Lost packet-ins are among the `drops`."""
    queued_packet_ins: int = 0
    queued_digests: int = 0
    """`queued_packet_ins` and `queued_digests` count what now waits on the nodes for a controller."""
    counts_age_s: float | None = None
    """The age of the counts: they may lack events of this many past seconds. Null if the age is unknown."""
    stale_counts_s: float | None = None
    """The age of the counts, but only if it is over the promised 5 s.

    It is also set if the age is unknown.
    """
    count_gaps: int = 0
    """How often a crash or a restore has left the counts permanently inexact, by an unknown amount."""
    register_losses: int
    """How often a failure may have cost register writes."""
    stranded: tuple[Reason, ...]
    """A reason for each pair of ports that has no path at present."""
    warnings: tuple[Reason, ...]

    @computed_field  # type: ignore[prop-decorator]
    @property
    def shown_state(self) -> Literal["live", "rolling_out", "paused", "stranded", "stopped"]:
        """The word that `tasuki status` and the page show. A live deployment that is down is `stranded`."""
        if self.stopped:
            return "stopped"
        return "stranded" if self.state == "live" and self.health == "down" else self.state

    def ports_without(self, version: int) -> tuple[int, ...]:
        """Return the ports where a version may not be live, once `reachable_version` has reached it."""
        return () if (self.live_version or 0) >= version else self.unreachable_ports


class Version(Document):
    """An acknowledged version. One that was overtaken before it went live has no `live_s`."""

    number: int
    author: str
    message: str = ""
    digest: str = ""
    """The SHA-256 of the document, as it was submitted."""
    writes: int = 0
    """How many writes the latest version's entries have had since they were only a file's."""
    has_only_its_file: bool = False
    """Whether the latest version's entries are its own file's, with no row written, kept or restored."""
    is_being_edited: bool = False
    """Whether an edit of the latest version is yet to be decided. Its sender may have given up."""
    discarded_rows: int = 0
    """How many written rows it did not keep."""
    metadata_bytes: int
    arrived_s: float | None
    """When its request reached the leader."""
    acknowledged_s: float
    live_s: float | None
    has_served: bool = True
    """Whether it was given the traffic, even if only at some ports before it was overtaken."""
    is_a_write: bool = False
    """Whether a controller's Write made it. An edit that overtakes such a version keeps its change."""
    is_rejected: bool = False
    """Whether a guard has undone it."""
    guard: Guard | None = None
    is_cosmetic: bool = False
    """Whether it changed only what no switch gets, such as comments. It pushes no other version out."""
    phases_s: dict[str, float]
    """Seconds in each phase that has ended: read, split, place, drain, reprogram, install and flip."""
    others_detoured: int
    """The other deployments whose traffic had to leave a switch for it."""


class Route(Document):
    """Segment i runs at `path[runs[i]]`. A backup has share 0.

    With steered shards there is a route for each `way`. It runs one of a table's shards, which all name that
    visit.
    """

    from_port: int = Field(alias="from")
    to_port: int = Field(alias="to")
    share: float
    path: tuple[str, ...]
    runs: tuple[int, ...]
    way: int = 0


class Routes(Document):
    """The routes that packets take now. Before the first flip there are none."""

    version: int | None
    generation: int | None
    detoured: bool
    ports: tuple[Port, ...]
    routes: tuple[Route, ...]


class Footprint(Document):
    """What a version costs its packets and the fabric."""

    metadata_bytes: int
    tenant_mtu_bytes: int
    segments: int
    hosts: tuple[str, ...]


class PlannedMove(Document):
    """Another deployment that would move to make room. It keeps its version, and its MTU is not lowered."""

    name: str | None
    """None if the caller may not see it."""
    split_again: bool
    switches: tuple[str, ...]
    """The switches that would be reprogrammed for the move."""


class PlansRequest(Input):
    """Deployments to plan in order, each with its `name`.

    Each is planned as if the earlier ones that fit were live.
    """

    deployments: list[DeploymentRequest] = Field(min_length=1, max_length=1000)


class Drift(Document):
    """How writes have made a table differ from the file. A default action counts as a row."""

    missing: int = 0
    """Rows that the file gives, and the table lacks."""
    changed: int = 0
    added: int = 0
    """Rows that the table has, and the file does not give."""


class Plan(Document):
    """What submitting a deployment would do. With `reasons` it would be refused, and has no `after`."""

    name: str
    base_version: int
    """The version that this was planned against: 0 for a new deployment."""
    version: int
    """The number that it would get. That is the next one, unless a restore has taken versions back."""
    budget_bytes: int
    before: Footprint | None
    after: Footprint | None = None
    switches_to_drain: tuple[str, ...] = ()
    detoured: tuple[str, ...] = ()
    """The deployments whose traffic would detour. Only deployments that the caller may see are listed."""
    moves: tuple[PlannedMove, ...] = ()
    """The moves that would be made, one after another, before the version is acknowledged."""
    waves: int = 0
    discarded: dict[str, int] = Field(default_factory=dict)
    """How many written rows it would not keep, by table, action profile or value set."""
    drift: dict[str, Drift] = Field(default_factory=dict)
    """The tables and action profiles that would still differ from the file, since written rows stay."""
    expected_s: float = 0.0
    """From its submission until it is live, if nothing else is rolling out."""
    warnings: tuple[Reason, ...] = ()
    reasons: tuple[Reason, ...] = ()
    grown_values: tuple[GrownValue, ...] = ()
    """If it would add more bytes than now, the values that are new or wider on its widest cut."""
    replay: Replay | None = None
    """The effect on the deployment's own packets, if a replay was asked for and a version serves."""

    @computed_field  # type: ignore[prop-decorator]
    @property
    def discarded_rows(self) -> int:
        return sum(self.discarded.values())

    @computed_field  # type: ignore[prop-decorator]
    @property
    def discarded_writes(self) -> int:
        """The earlier name of `discarded_rows`."""
        return self.discarded_rows
