"""A lineage's log outside the ledger: kept for a deleted deployment, or taken from a backup."""

from collections.abc import Sequence

import msgspec

from tasuki.entries import Changes, ItemKind
from tasuki.entries.items import encode
from tasuki.entries.written import are_marks
from tasuki.forwarding.feeds import FeedRecord
from tasuki.writes import log


class SavedLog(msgspec.Struct, frozen=True):
    """The records as they were, and how many `writes` made them.

    A written row's rank comes from its revision. So whoever takes the log over goes on after `revision`.
    """

    revision: int = 0
    records: Sequence[FeedRecord] = ()
    writes: int = 0

    @classmethod
    def of(cls, stored: log.StoredWrites, lineage: int) -> "SavedLog":
        writes = stored.head.writes.get(log.origin_of(lineage), 0)
        return cls(stored.head.revision, stored.logs[lineage].records, writes)

    @classmethod
    def decode(cls, blob: bytes) -> "SavedLog":
        return msgspec.msgpack.decode(blob, type=cls)

    def with_changes(self, changes: Changes) -> "SavedLog":
        revision = log.revision_after(self.revision)
        return (
            SavedLog(revision, [*self.records, log.record_of(revision, changes)], self.writes)
            if changes
            else self
        )

    def as_first_version(self) -> tuple[int, log.StoredWrites]:
        """Return a lineage, and the writes of a new deployment whose first version has this log as that."""
        lineage = log.branch_number(1, 1)
        stored = log.StoredWrites(log.LogHead(self.revision, writes={1: self.writes}, branches=1))
        for record in self.records:
            stored.logs[lineage].append(record)
        return lineage, stored


def compacted(blob: bytes) -> bytes:
    """Compact an encoded `SavedLog`. Its originals go, since they are of versions that never served."""
    saved = SavedLog.decode(blob)
    without_originals = [
        FeedRecord(
            each.revision,
            {s: c for s, c in each.changes.items() if s.kind is not ItemKind.NOTE or are_marks(s)},
        )
        for each in saved.records
    ]
    return encode(SavedLog(saved.revision, log.compact(without_originals), saved.writes))


def ledger_values(deployment: str, stored: log.StoredWrites) -> dict[str, bytes]:
    """Return the head and the records as `log.load` finds them."""
    values = {log.head_key(deployment): encode(stored.head)}
    for lineage, each in stored.logs.items():
        values |= {log.record_key(deployment, lineage, r.revision): encode(r) for r in each.records}
    return values
