"""The writes to one lineage of entries, in order, and how they are stored and compacted.

A *lineage* begins with a version that starts from its file alone, and goes on through the versions that keep
the writes. Its present entries are a base, with the log applied. The log is also what a new host catches up
from.

A lineage has the number of the version that began it. A version that keeps the writes but cannot share the
log (see `entries/merging/`) gets a *branch*, which is a lineage with a number that was never used before.
"""

import zlib
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from operator import attrgetter

import msgspec

from tasuki.entries import Changes, Code, ItemChange, ItemKind, Rejection, Space
from tasuki.entries.items import are_surely_all_new, count_and_start, decode_changes, encode
from tasuki.forwarding.feeds import FeedRecord
from tasuki.forwarding.packets import REVISIONS
from tasuki.writes.spent import SpentWriteKeys

RECORD_OVERHEAD_BYTES = 128
"""About what a record's key and framing take, in the store and in memory."""
_LEAST_COMPACTED_BYTES = 4 << 10
_LEAST_LOAD_BYTES = 32 << 10
_MOST_UNLOGGED_BYTES = 16 << 20
_MERGED_CHANGES = 2000
_EXPLAINED_REJECTIONS = 10
_revision_of = attrgetter("revision")
_VERSION_BITS = 32


def branch_number(lineage: int, count: int) -> int:
    """Number a deployment's branch, which is its `count`th, so that `origin_of` it is that of `lineage`."""
    return origin_of(lineage) | count << _VERSION_BITS


def origin_of(lineage: int) -> int:
    """Return the number of the version that brought a lineage's entries."""
    return lineage % (1 << _VERSION_BITS)


def revision_after(revision: int) -> int:
    return revision + (1 if (revision + 1) % REVISIONS else 2)  # To a packet, a multiple is no revision.


def record_of(revision: int, changes: Changes) -> FeedRecord:
    return FeedRecord(revision, {space: encode(each) for space, each in changes.items() if each})


def tables_in(record: FeedRecord) -> set[str]:
    """Return the tables that a record changes. Members and groups reach packets only through rows."""
    return {space.name for space in record.changes if space.kind in (ItemKind.ROW, ItemKind.DEFAULT)}


@dataclass(slots=True)
class WriteLog:
    """Durable records, oldest first. Records up to `floor` are compacted: only their net effect is kept."""

    records: list[FeedRecord] = field(default_factory=list)
    floor: int = 0
    last_changed: dict[str, int] = field(default_factory=dict)
    """For each table, the revision of the last record that changes it."""
    unlogged_bytes: int = 0
    """The room on a switch of the groups and the padding that were written since it was last compacted."""
    _only_inserting: set[int] = field(default_factory=set)
    """The revisions of the records that supersede no earlier change."""

    @property
    def is_empty(self) -> bool:
        return not (self.records or self.floor)

    def append(self, record: FeedRecord) -> None:
        self.records.append(record)
        if all(map(are_surely_all_new, record.changes.values())):
            self._only_inserting.add(record.revision)
        self.last_changed.update(dict.fromkeys(tables_in(record), record.revision))

    def after(self, revision: int) -> Iterator[FeedRecord]:
        for index in range(self.count_through(revision), len(self.records)):
            yield self.records[index]

    def through(self, revision: int) -> list[FeedRecord]:
        return self.records[: self.count_through(revision)]

    def count_through(self, revision: int) -> int:
        return bisect_right(self.records, revision, key=_revision_of)

    def is_worth_compacting(self, floor: int, *, lacks_room: bool = False) -> bool:
        """Say whether compacting up to `floor` may free half as many bytes as the compact records have.

        Records are compact if they were compacted, or are large and only insert. What can be freed is the
        other records, and the changes that those supersede. Counting both keeps the log within a fixed
        multiple of its net effect, whatever the shape of the writes. If a switch `lacks_room` for a write,
        any gain will do.
        """
        compact_records, loose_bytes, rewrites = [], 0, Counter[Space]()
        for record in self.through(floor):
            only_inserts = record.revision in self._only_inserting
            if record.revision <= self.floor or (only_inserts and record.size_bytes >= _LEAST_LOAD_BYTES):
                compact_records.append(record)
                continue
            loose_bytes += record.size_bytes + RECORD_OVERHEAD_BYTES
            for space, encoded in () if only_inserts else record.changes.items():
                rewrites[space] += count_and_start(encoded)[0]
        if loose_bytes and (lacks_room or self.unlogged_bytes > _MOST_UNLOGGED_BYTES):
            return True  # Switches keep superseded lists of calls, which may far outweigh the records.
        garbage_bytes = loose_bytes + _superseded_bytes(compact_records, rewrites)
        compact_bytes = sum(record.size_bytes for record in compact_records)
        return garbage_bytes >= max(_LEAST_COMPACTED_BYTES, compact_bytes // 2)

    def replace(self, floor: int, compacted: list[FeedRecord]) -> dict[int, FeedRecord | None]:
        """Replace the records up to `floor` with compacted ones. Return the differences, by revision."""
        old = {record.revision: record for record in self.through(floor)}
        new = {record.revision: record for record in compacted}
        self.records, self.floor = compacted + self.records[len(old) :], floor
        self.unlogged_bytes = 0
        self._only_inserting -= old.keys()
        return {revision: new.get(revision) for revision in old if new.get(revision) != old[revision]}


def _superseded_bytes(records: Sequence[FeedRecord], rewrites: Mapping[Space, int]) -> int:
    """Estimate the most bytes of some records that a number of later changes to each space can supersede.

    Nothing is decoded: a change is taken to have the mean size of its record, and the largest go first.
    """
    sizes: dict[Space, list[tuple[int, int]]] = defaultdict(list)
    for record in records:
        for space in record.changes.keys() & rewrites.keys():
            count, _ = count_and_start(record.changes[space])
            sizes[space].append((len(record.changes[space]) // max(1, count), count))
    superseded_bytes = 0
    for space, found in sizes.items():
        left = rewrites[space]
        for change_bytes, count in sorted(found, reverse=True):
            superseded_bytes += change_bytes * min(count, left)
            left -= min(count, left)
    return superseded_bytes


def compact(
    records: Sequence[FeedRecord], undoable: Mapping[Space, Container[bytes]] | None = None
) -> list[FeedRecord]:
    """Keep only each key's last change, and drop the changes of a key that was inserted and deleted.

    The deletion of an `undoable` key stays, since an undo could otherwise give it a row again.

    A change stays in its own record unless the record has become small, so a large load is not written twice.
    """
    last: dict[Space, dict[bytes, tuple[int, ItemChange]]] = defaultdict(dict)
    for record in records:
        for space, encoded in record.changes.items():
            found = last[space]
            for change in decode_changes(encoded):
                earlier = found.get(change.key)
                is_new = earlier[1].is_new if earlier else change.is_new
                found[change.key] = record.revision, ItemChange(change.key, change.value, is_new)
    kept: dict[int, list[tuple[Space, ItemChange]]] = defaultdict(list)
    for space, found in last.items():
        remembered = (undoable or {}).get(space, ())
        for revision, change in found.values():
            if change.value is not None or not change.is_new or change.key in remembered:
                kept[revision].append((space, change))
    return _merged(kept)


def _merged(kept: Mapping[int, list[tuple[Space, ItemChange]]]) -> list[FeedRecord]:
    """Join small neighbours, under the revision of the last of them."""
    records, last_revision = [], max(kept, default=0)
    changes: dict[Space, list[ItemChange]] = defaultdict(list)
    count = 0
    for revision in sorted(kept):
        for space, change in kept[revision]:
            changes[space].append(change)
        count += len(kept[revision])
        if count >= _MERGED_CHANGES // 2 or revision == last_revision:
            records.append(record_of(revision, changes))
            changes, count = defaultdict(list), 0
    return records


# In the store

PREFIX = "entries:"


class LogHead(msgspec.Struct, frozen=True):
    """A deployment's last revision, each lineage's floor, and how many branches have been made.

    `writes` counts the writes made to the latest version, by the origin of its lineage. `election_ids` has
    each role's highest election id, in decimal, for as long as controllers are connected. `forgotten_s` is
    when a receipt was last forgotten.
    """

    revision: int = 0
    floors: Mapping[int, int] = {}
    writes: Mapping[int, int] = {}
    branches: int = 0
    election_ids: Mapping[str, str] = {}
    forgotten_s: float = 0.0
    listeners: tuple[str, ...] = ()
    """The roles for which the nodes keep packet-ins and digests."""
    vacant_roles: tuple[str, ...] = ()
    """The roles whose primaries have left, or stepped down."""
    role_configs: Mapping[str, bytes] = {}


class WriteReceipt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a request with an idempotency key was answered. `request` is the digest of what was sent.

    A request that does more than write entries keeps in `progress` how far it has come.

    Hundreds of receipts are kept, and a batch may have 100,000 rejections. A response explains only the first
    few, so only they are in `rejections`. The rest have just their codes kept, in `packed_codes`.
    """

    request: str
    version: int
    revision: int
    rejections: Mapping[int, Rejection]
    progress: bytes = b""
    packed_codes: bytes = b""
    leaves_cells: bool = False

    @classmethod
    def of(
        cls, request: str, version: int, revision: int, rejections: Mapping[int, Rejection], progress: bytes
    ) -> "WriteReceipt":
        places = sorted(rejections)
        explained = {place: rejections[place] for place in places[:_EXPLAINED_REJECTIONS]}
        codes = {place: rejections[place].code for place in places[_EXPLAINED_REJECTIONS:]}
        return cls(request, version, revision, explained, progress, pack_codes(codes))

    def all_rejections(self) -> dict[int, Rejection]:
        unexplained = {code.value: Rejection(code, "") for code in Code}
        found = dict(self.rejections)
        for place, code in unpack_codes(self.packed_codes).items():
            found[place] = unexplained[code]
        return found


def pack_codes(codes: Mapping[int, int]) -> bytes:
    """Compress the status codes of a request's updates, by their places. No code may be 0."""
    if not codes:
        return b""
    in_order = bytearray(max(codes) + 1)
    for place, code in codes.items():
        in_order[place] = code
    return zlib.compress(in_order, level=1)


def unpack_codes(packed: bytes) -> dict[int, int]:
    in_order = zlib.decompress(packed) if packed else b""
    return {place: code for place, code in enumerate(in_order) if code}


@dataclass(slots=True)
class StoredWrites:
    """All that the store holds of one deployment's writes. Receipts are by the digest of their key."""

    head: LogHead = field(default_factory=LogHead)
    logs: defaultdict[int, WriteLog] = field(default_factory=lambda: defaultdict(WriteLog))
    receipts: dict[str, WriteReceipt] = field(default_factory=dict)
    spent: SpentWriteKeys = field(default_factory=SpentWriteKeys)


def head_key(deployment: str) -> str:
    return f"{PREFIX}{deployment}:head:"


def record_key(deployment: str, lineage: int, revision: int) -> str:
    return f"{PREFIX}{deployment}:record:{lineage}.{revision:016}"


def receipt_key(deployment: str, key: str) -> str:
    return f"{PREFIX}{deployment}:receipt:{key}"


def spent_key(deployment: str, number: int) -> str:
    return f"{PREFIX}{deployment}:spent:{number:016}"


def load(values: Mapping[str, bytes]) -> dict[str, StoredWrites]:
    """Pick the writes out of the store's ledger, by deployment."""
    found: dict[str, StoredWrites] = defaultdict(StoredWrites)
    for key in sorted(key for key in values if key.startswith(PREFIX)):
        deployment, kind, name = key.removeprefix(PREFIX).rsplit(":", 2)
        stored = found[deployment]
        if kind == "head":
            stored.head = msgspec.msgpack.decode(values[key], type=LogHead)
        elif kind == "record":
            stored.logs[int(name.partition(".")[0])].append(
                msgspec.msgpack.decode(values[key], type=FeedRecord)
            )
        elif kind == "spent":
            stored.spent.records[int(name)] = values[key]
        else:
            stored.receipts[name] = msgspec.msgpack.decode(values[key], type=WriteReceipt)
    for stored in found.values():
        for lineage, floor in stored.head.floors.items():
            stored.logs[lineage].floor = floor
        stored.receipts = dict(sorted(stored.receipts.items(), key=lambda item: item[1].revision))
    return dict(found)
