"""Trying an edit: what it would do to real packets, and what it does to them just after its flip."""

from typing import Literal

from pydantic import Field

from tasuki.api.base import Document
from tasuki.api.programs import CarriedValue, Value

MOST_REPLAYED_PACKETS = 10_000
OWN_DROPS = ("program", "no_such_port", "too_many_passes")
"""The reasons for a drop that are the program's own doing."""
FAILURE_DROPS = ("no_path", "switch_failure", "link_overload", "fabric_overload")
"""The reasons for a drop that are a failure or an overload of the fabric."""
USUAL_SAMPLING_S, LONGEST_SAMPLING_S = 2.0, 30.0
USUAL_WATCH_S, USUAL_FALL_PERCENT = 5.0, 90.0


class GrownValue(CarriedValue):
    """A value on the widest cut that an edit adds, or makes wider."""

    bits_before: int
    """0 if the value is new on that cut."""


class ReplayedPacket(Document):
    """A sampled packet as it entered, and what the new version would do differently with it."""

    port: int
    frame: str
    headers: dict[str, dict[str, Value]] = Field(default_factory=dict)
    effect: str


class ReplayCause(Document):
    """A place where the two versions part ways, and the sampled packets that would change because of it."""

    packets: int
    is_estimate: bool
    """True if only some of these packets were traced.

    They represent the rest, which change in the same way.
    """
    source: str
    """The "file:line" in the new version, where p4c has noted that."""
    now: str
    """What the new version does there."""
    before: str
    """What the live version does."""
    example: ReplayedPacket


class Replay(Document):
    """Both versions on the `packets` that entered in `duration_s`, with the present entries and registers."""

    live_version: int
    duration_s: float
    packets: int
    changed: int
    """Exactly how many packets would leave by other ports, with other bytes, or in one version only."""
    causes: tuple[ReplayCause, ...]
    """The commonest first. They add up to less than `changed` if packets change in very many ways."""
    too_big: int = 0
    """How many packets exceed the new version's tenant MTU, whether or not they count as `changed`."""
    broken_checksums: int = 0
    """How many packets entered with valid checksums, and would lose them in the new version alone."""


class Verdicts(Document):
    """Counts read from a deployment's nodes at one moment. Only the difference of two readings has meaning.

    Two readings can be compared if they have the same `version`, `generation` and `nodes`.
    """

    version: int | None
    """The version at every port in reach. Null during a flip, and if one of the nodes did not answer."""
    generation: int
    nodes: tuple[str, ...]
    packets: int
    """The packets that entered, and the copies made of them."""
    dropped: int
    """By the program's own doing: as `program`, `no_such_port` or `too_many_passes`."""
    delivered: int = 0
    lost: int = 0
    """To the fabric: as `no_path`, `switch_failure`, `link_overload` or `fabric_overload`."""


GuardState = Literal["watching", "passed", "undoing", "undone", "not_undone", "overtaken", "blind"]


class GuardTally(Document):
    """What one version did while it was watched."""

    watched_s: float
    packets: int
    dropped: int
    delivered: int


class Guard(Document):
    """The watch over a version. It is `blind` if it lacks a whole reading of either version.

    It is `undoing` until its undo serves, and `not_undone` for as long as a pause holds that undo back.
    """

    state: GuardState
    before: GuardTally
    after: GuardTally
    findings: str
    """What it saw, in words."""
    outcome: str
    """Unless it has passed, what was wrong and what was done."""
    undone_by_version: int | None
