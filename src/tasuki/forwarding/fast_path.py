"""What a node's machine asks of a datapath that serves steady registers.

See `machine/registers/offload.py`.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from tasuki.forwarding.messages import CellsUpdate
from tasuki.forwarding.terms import Stamp


class StreamEdge(NamedTuple):
    """One edge of a stream, as a node sees it."""

    link: int
    tag: int


class Subscriber(NamedTuple):
    """The stream to a later generation's holder, which gets each export and sends no receipt."""

    generation: int
    goes_back: bool
    way: StreamEdge


class SteadyCopy(NamedTuple):
    register: str
    cells: Any
    mark_table: int
    recovered_in: int


class AwaitedExport(NamedTuple):
    """An export that has had no receipt for some `ticks`, and the packets that wait behind it.

    `digests_made` is how many digests of each kind had been made by then.
    """

    updates: Sequence[CellsUpdate]
    records: bytes
    origins: bytes
    ticks: int
    digests_made: Sequence[int]
    is_logged: bool

    @property
    def cell_bytes(self) -> int:
        return sum(len(each.cells) for each in self.updates)


class SyncingLot(NamedTuple):
    """Packets that have had their receipt `ticks` ago, and wait until the log is synced up to `position`."""

    records: bytes
    origins: bytes
    position: int
    ticks: int
    digests_made: Sequence[int] = ()


class SyncSignals(NamedTuple):
    """What a log shares with a fast path: two words, and two event descriptors.

    `position` says how far the log is synced. The fast path signals `wanted` when it needs a sync, and
    `published` tells it of a new position. A holder rests for `rest_s` after an export that needs a sync.
    """

    position: memoryview
    rest_s: "memoryview[float]"
    wanted: int
    published: int


@dataclass(frozen=True, slots=True)
class SteadyHolder:
    """A holder or an arbiter. `records` and `origins` are the packets that await its next export.

    What it sends along its `way` `goes_back` or not. `bytes_per_s` is the speed of its stream's slowest link.
    It `is_shared` while another generation names its registers. Its exports then cost their receivers more.
    `digest_counts` has, for each kind of digest, the word in which its segment counts the digests made.
    Each export goes to the `log_ring`, if there is one, before its receipt is sent or acted on.
    A holder with no `way` is lone, and takes the logging of an export for its receipt.
    `exports` are its last ones, and await their receipts. Receipts have lately taken `lag_ticks`.
    The `syncing` lots come before them. With no `log_syncs`, no lot waits for the disk.
    """

    number: int
    way: StreamEdge | None
    goes_back: bool
    is_running: bool
    stamp: Stamp
    copies: Sequence[SteadyCopy]
    records: bytes = b""
    origins: bytes = b""
    bytes_per_s: float = math.inf
    is_shared: bool = False
    subscribers: Sequence[Subscriber] = ()
    digest_counts: Sequence[memoryview] = ()
    log_ring: Any = None
    exports: Sequence[AwaitedExport] = ()
    lag_ticks: int = 0
    log_syncs: SyncSignals | None = None
    syncing: Sequence[SyncingLot] = ()


class Reclaimed(NamedTuple):
    """`serial` is that of the last export that was made or applied. Packets may have run since: `has_run`.

    `receipted_digests` is the `digests_made` of the last lot that has been let out, if any has.
    """

    serial: int
    has_run: bool
    exports: Sequence[AwaitedExport]
    lag_ticks: int
    bytes_per_s: float
    receipted_digests: Sequence[int]
    syncing: Sequence[SyncingLot] = ()


class FastPath(Protocol):
    """A datapath that serves steady holders and relays.

    It gives the machine each `CellWrites` or `CellsReceipt` that it cannot serve, and hands back a holder
    whose receipts or syncs are overdue, or whose link is congested.
    """

    def add_relay(self, generation: int, goes_back: bool, source: StreamEdge, onward: StreamEdge, /) -> None:
        """Pass writes and receipts on, in one direction."""

    def remove_relays(self, generation: int, /) -> None: ...

    def offload(self, holder: SteadyHolder, /) -> None:
        """Serve a holder. Until it is reclaimed, the packet loop does not give out its gate's outlet."""

    def reclaim(self, number: int, /) -> Reclaimed: ...
