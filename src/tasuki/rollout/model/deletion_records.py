"""What brings a deployment back, after its deletion or from a backup."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from tasuki.fabric import Reason
from tasuki.forwarding import Page, Register
from tasuki.rollout.model.count_records import Arrays
from tasuki.rollout.model.deployment_records import Deployment, Version
from tasuki.shards import Sharding


@dataclass(frozen=True, slots=True)
class Remains:
    """A deployment's own records, and those of the version that comes back, just as they were stored.

    The version's entries are two blobs: its build's `catalog`, and its `log` (see `writes/saved_logs.py`).
    A deletion of schema 7 has only `written_rows` instead: see `persistence/old_deletions.py`.
    """

    deployment: Deployment
    version: Version
    catalog: str = ""
    log: str = ""
    strings: Mapping[str, Mapping[bytes, int]] = field(default_factory=dict)
    string_types: Mapping[str, str] = field(default_factory=dict)
    written_rows: str = ""
    registers: tuple[Register, ...] = ()
    """The tenant's own, in the slices that `sharding` has cut them into."""
    sharding: Sharding = field(default_factory=Sharding)
    arrays: str | None = ""
    """Names its `SavedArrays`, if it has any. It is None until a deleted deployment's have been read."""

    @property
    def blobs(self) -> set[str]:
        return {*self.version.blobs, self.catalog, self.log, self.written_rows, self.arrays or ""} - {""}


@dataclass(frozen=True, slots=True)
class SavedArrays:
    """A deployment's cells and counts, by the arrays' names, and how often each may have lost some."""

    cells: Mapping[str, tuple[Page, ...]] = field(default_factory=dict)
    counters: Arrays = field(default_factory=dict)
    register_losses: int = 0
    counter_losses: int = 0


@dataclass(frozen=True, slots=True)
class Deleted:
    """A deletion that can still be undone: see `intent/trash.py`."""

    tenant: str
    author: str
    deleted_s: float
    remains: Remains
    stored_bytes: int


@dataclass(frozen=True, slots=True)
class Comeback:
    """What an edit brings back. `deleted_s` names the deletion that it undoes, and is None for a backup."""

    remains: Remains
    deleted_s: float | None = None
    warnings: tuple[Reason, ...] = ()
    arrays: SavedArrays = field(default_factory=SavedArrays)
    """They are empty for a deployment that still exists, which keeps its own."""

    @property
    def source(self) -> str:
        return "from a backup" if self.deleted_s is None else "after its deletion"
