"""What brings a deployment back, after its deletion or from a backup."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from tasuki.fabric import Reason
from tasuki.rollout.model.deployment_records import Deployment, Version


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

    @property
    def blobs(self) -> set[str]:
        return {*self.version.blobs, self.catalog, self.log, self.written_rows} - {""}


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

    @property
    def source(self) -> str:
        return "from a backup" if self.deleted_s is None else "after its deletion"
