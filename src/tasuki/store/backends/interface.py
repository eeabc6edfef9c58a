"""The interface that a store's backend must implement."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol, Self

# Both are inside etcd's default limits of 128 operations and 1.5 MiB to a request. On etcd a put takes two
# operations, with its checksum.
MAX_OPERATIONS = 60
MAX_WRITE_BYTES = 512 << 10
KEPT_FREE_BYTES = 2 << 20


class TlsFiles(Protocol):
    """PEM files: whom to trust, and what to show."""

    @property
    def authority(self) -> Path: ...
    @property
    def certificate(self) -> Path: ...
    @property
    def key(self) -> Path: ...


@dataclass(frozen=True, slots=True)
class KeyRange:
    """From `start`, up to but without `end`. Keys are ASCII."""

    start: str
    end: str

    @classmethod
    def under(cls, prefix: str) -> Self:
        return cls(prefix, prefix + "\x7f")


@dataclass(frozen=True, slots=True)
class StoreWrite:
    """At most MAX_OPERATIONS and MAX_WRITE_BYTES. No key may be both put and deleted."""

    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Sequence[KeyRange] = ()


@dataclass(frozen=True, slots=True)
class Usage:
    """How much a store holds, and how much it can. Room that deletions have freed does not count as used.

    `overhead_bytes` of the capacity are for the backend's own work: its logs, its history and its gaps.
    """

    used_bytes: int
    capacity_bytes: int
    overhead_bytes: int = 0

    @property
    def fillable_bytes(self) -> int:
        """The most that any operation may take at its peak. Elections, drains and deletions have the rest."""
        return self.capacity_bytes - self.overhead_bytes - min(KEPT_FREE_BYTES, self.capacity_bytes // 16)


class Store(Protocol):
    """Every call is linearizable, and ends within seconds unless a scan's answer is still arriving.

    After `UnavailableError` the outcome is unknown, and a write may yet take effect at any later time.
    """

    async def get(self, key: str) -> bytes | None: ...

    async def scan(self, keys: KeyRange, *, keys_only: bool = False) -> dict[str, bytes]:
        """The range as it was at one instant, in order. With `keys_only`, every value is empty."""

    async def scan_several(self, ranges: Sequence[KeyRange]) -> dict[str, bytes]:
        """Up to MAX_OPERATIONS small ranges, at the cost of one call."""

    async def swap(self, key: str, old: bytes | None, new: bytes, write: StoreWrite) -> bytes | None:
        """If `key` holds `old`, make it `new` and apply `write`, atomically and durably.

        Returns what `key` holds afterwards. So a caller whose `new` is unique can repeat the call,
        and learns whether any of its attempts succeeded.
        """

    async def silent_members(self, timeout_s: float) -> list[str]:
        """Return the addresses of the members that do not answer, or that are cut off from a quorum.

        It never raises `UnavailableError`.
        """

    async def usage(self) -> Usage:
        """It may lack the writes of the last moments."""

    async def settle(self) -> None:
        """Have `usage` include every write so far. This may read the whole store."""

    async def compact(self) -> None:
        """Free the room that deleted and overwritten values take."""

    async def close(self) -> None: ...
