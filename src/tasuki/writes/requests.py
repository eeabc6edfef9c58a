"""The request and response types of a write."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from tasuki.entries import Rejection
from tasuki.entries.runs import Checked
from tasuki.values.digests import digest


@dataclass(frozen=True, slots=True)
class Repeatable:
    """A request that has an idempotency key, by the digests of that key and of what was sent."""

    key: str
    request: str

    @classmethod
    def of(cls, key: str | None, sent: bytes) -> "Repeatable | None":
        return cls(digest(key.encode()), digest(sent)) if key else None

    @property
    def name(self) -> str:
        return digest(f"{self.key} {self.request}".encode())


@dataclass(frozen=True, slots=True)
class Write:
    """A write, whose `updates` were checked against the latest schema.

    A write that `is_dry_run` is validated, and changes nothing.

    `places` has each update's place in its request, if that is not its index. `progress` goes in its receipt.
    """

    updates: Checked
    atomic: bool = True
    repeatable: Repeatable | None = None
    places: Sequence[int] | None = None
    progress: bytes = b""
    leaves_cells: bool = False
    """Its request goes on to set counters or registers."""
    is_dry_run: bool = False
    claim: str = ""
    """If a dry run passes, other writes wait for the real write that has the same claim."""
    where_reachable: bool = False
    """Its answer does not wait for ports that are cut off, and names them."""


@dataclass(frozen=True, slots=True)
class WriteOutcome:
    """`rejections` are by the update's place in its request. An atomic write stops at the first."""

    version: int
    revision: int
    rejections: Mapping[int, Rejection] = field(default_factory=dict)
    progress: bytes = b""
    is_a_repeat: bool = field(default=False, compare=False)
    """An earlier copy of the request made the write."""
    is_a_predecessors: bool = False
    """The write was made to a deleted deployment of the same name."""
    unreachable_ports: tuple[int, ...] = ()
    """Packets that enter at these ports may not see the write yet."""
