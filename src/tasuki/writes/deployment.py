"""One deployment's writes: deciding them, and keeping count of which are saved, live and compacted."""

from collections import defaultdict, deque
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from tasuki.entries import (
    Catalog,
    Change,
    CheckedUpdate,
    Contents,
    Kind,
    Rejection,
    Schema,
    Space,
    View,
    base_to_keep,
    misfits,
)
from tasuki.entries.items import decode_changes, encode
from tasuki.errors import InputError, NotFoundError, UnavailableError
from tasuki.forwarding.feeds import Record
from tasuki.forwarding.packets import REVISIONS
from tasuki.rollout import Deployment, Generation, Release, Situation
from tasuki.writes import log
from tasuki.writes.feeding import Feeding
from tasuki.writes.log import Head, Receipt, Stored
from tasuki.writes.versions import JointTransaction, Version

KEPT_RECEIPTS = 256
"""Beyond those whose writes are not yet compacted."""
MOST_MISFITS_NAMED = 10
_CHANGES_IN_A_STEP = 2000
_COUNTED_LINEAGES = 4
_ORDER_BITS = 24
"""A new row's order is its revision and then its place in the write, so it is after all of the base's."""

StoreChanges = dict[str, bytes | None]


@dataclass(frozen=True, slots=True)
class Write:
    """`updates` were checked against the latest schema. `key` and `request` are digests, for idempotence."""

    updates: Sequence[CheckedUpdate | Rejection]
    atomic: bool = True
    key: str | None = None
    request: str = ""


@dataclass(frozen=True, slots=True)
class Written:
    """`rejections` are by the update's place in its write. An atomic write stops at the first."""

    version: int
    revision: int
    rejections: Mapping[int, Rejection] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Kept:
    """The entries that a version keeps: their lineage, and an encoded catalog with the base to start from.

    With no catalog, the base is the entries in the version's own request.
    """

    lineage: int
    catalog: bytes | None


@dataclass(frozen=True, slots=True)
class Keeping:
    """Whether a version that follows `version` can keep its entries. With `misfits` it cannot."""

    version: int
    kept: Kept | None
    misfits: Sequence[str] = ()


@dataclass(frozen=True, slots=True)
class _Opened:
    """A lineage's entries, and the catalog from whose base they were made."""

    catalog: Catalog
    contents: Contents


class DeploymentWrites:
    """`revision` is the last one that was decided, which may not be durable yet.

    `open`, `guard` and `decide` go in steps, so that the leader can do other work in between. Only one
    of them may be under way, and nothing else may look at the entries meanwhile.
    """

    def __init__(self, deployment: str, stored: Stored) -> None:
        self.id = deployment
        self.revision = stored.head.revision
        self.logs = stored.logs
        self.feeding = Feeding(stored.head.revision, stored.logs)
        self.releases: list[Release] = []
        """Those that a write applies to, the latest last. None are left once the deployment is deleted."""
        self.catalogs: dict[str, Catalog] = {}
        self.writes: defaultdict[int, int] = defaultdict(int, stored.head.writes)
        self._receipts = stored.receipts
        self._opened: dict[int, _Opened] = {}
        self._versions: list[Version] = []
        """Those of `releases`, the latest first, once they are open."""
        self._guards: dict[object, Version] = {}
        self._decided: dict[int, dict[Space, list[Change]]] = {}
        self._saving: tuple[int, dict[int, Record]] | None = None
        self._to_store: StoreChanges = {}
        self._is_head_stored = bool(stored.head.revision)
        self.live_since: deque[tuple[float, int]] = deque()
        """Some times, and the revision that was live at each."""

    # Following the planner

    def follow(self, situation: Situation, deployment: Deployment, generations: list[Generation]) -> None:
        state = situation.state
        self.feeding.follow(situation, generations)
        running = [state.release(generation.release) for generation in self.feeding.generations]
        planned = state.releases_of(deployment)
        older = [release for release in running if release and release not in planned]
        releases = older + planned if deployment.target is not None else []
        if releases != self.releases:
            self.releases, self._versions = releases, []
        in_use = [*planned, *filter(None, (state.release(each.release) for each in generations))]
        lineages = {release.build.lineage for release in in_use}
        for lineage in (self.logs.keys() | self._opened.keys()) - lineages:
            self._drop(lineage)
        for lineage in lineages - self.writes.keys():
            self.writes[lineage] = 0
            for forgotten in sorted(self.writes)[:-_COUNTED_LINEAGES]:
                del self.writes[forgotten]
        for digest in self.catalogs.keys() - {release.build.catalog for release in self.releases}:
            del self.catalogs[digest]

    def _drop(self, lineage: int) -> None:
        for record in self.logs.pop(lineage, log.Log()).records:
            self._to_store[log.record_key(self.id, lineage, record.revision)] = None
        self._opened.pop(lineage, None)
        self._decided.pop(lineage, None)

    def all_keys(self) -> Iterator[str]:
        """Yield every key that it may have in the store."""
        if self._is_head_stored:
            yield log.head_key(self.id)
        yield from self._to_store
        yield from (log.receipt_key(self.id, key) for key in self._receipts)
        for lineage, each in self.logs.items():
            yield from (log.record_key(self.id, lineage, record.revision) for record in each.records)
        for lineage, record in self._saving[1].items() if self._saving else ():
            yield log.record_key(self.id, lineage, record.revision)

    # Opening

    @property
    def latest(self) -> Release:
        if not self.releases:
            raise NotFoundError("The deployment is deleted.")
        return self.releases[-1]

    @property
    def schema(self) -> Schema:
        return self.catalogs[self.latest.build.catalog].schema

    def missing_catalogs(self) -> set[str]:
        return {release.build.catalog for release in self.releases} - self.catalogs.keys()

    @property
    def is_open(self) -> bool:
        return bool(self._versions)

    def open(self) -> Generator[None, None, None]:
        """Work out the present entries of each lineage, once no catalog is missing.

        It is not open afterwards if its releases have changed between two steps.
        """
        if not self.releases:
            raise NotFoundError("The deployment is deleted.")
        releases, catalogs = self.releases, dict(self.catalogs)
        newest = {release.build.lineage: catalogs[release.build.catalog] for release in releases}
        for lineage, catalog in newest.items():
            opened = self._opened.get(lineage)
            if opened and (opened.catalog is catalog or opened.catalog.base == catalog.base):
                contents = opened.contents
            else:
                contents = yield from self._replay(lineage, catalog)
            self._opened[lineage] = _Opened(catalog, contents)
        if self.releases is releases:
            versions: dict[tuple[str, int], Version] = {}
            for release in reversed(releases):
                name, lineage = release.build.catalog, release.build.lineage
                label, contents = (
                    f"version {release.version}, which still serves",
                    self._opened[lineage].contents,
                )
                versions.setdefault((name, lineage), Version(label, catalogs[name].schema, lineage, contents))
            self._versions = list(versions.values())

    def _replay(self, lineage: int, catalog: Catalog) -> Generator[None, None, Contents]:
        contents = Contents(catalog.base)
        for record in self._all_records(lineage):
            for space, encoded in record.changes.items():
                for count, change in enumerate(decode_changes(encoded), 1):
                    contents.put(space, change.key, change.value)
                    if not count % _CHANGES_IN_A_STEP:
                        yield
            yield
        return contents

    def _all_records(self, lineage: int) -> list[Record]:
        records = list(self.logs[lineage].records) if lineage in self.logs else []
        if self._saving and lineage in self._saving[1]:
            records.append(self._saving[1][lineage])
        return [*records, log.record_of(self.revision, self._decided.get(lineage, {}))]

    def view(self, release: Release) -> View:
        """Give the entries of one of `releases`."""
        return View(self.catalogs[release.build.catalog].schema, self._opened[release.build.lineage].contents)

    # Keeping entries through an edit

    def guard(self, holder: object, schema: Schema) -> Generator[None, None, Keeping]:
        """Name the entries that a coming version could not keep. If none, see to it that this stays so."""
        version, lineage = self.latest.version, self.latest.build.lineage
        catalog, contents = self._opened[lineage].catalog, self._opened[lineage].contents
        if found := (yield from misfits(contents, catalog.schema, schema, most=MOST_MISFITS_NAMED)):
            return Keeping(version, None, found)
        self._guards[holder] = Version("the version that is being admitted", schema, lineage, contents)
        return Keeping(version, Kept(lineage, base_to_keep(catalog, contents, schema).encode()))

    @property
    def has_writes(self) -> bool:
        return bool(self.releases) and not all(each.is_empty for each in self.logs.values())

    def written_rows(self) -> dict[str, int]:
        """Count each table's rows that differ from its base, in whichever lineage has most."""
        counts: dict[str, int] = {}
        for lineage, opened in self._opened.items():
            for table in self.logs[lineage].last_changed:
                space = Space(Kind.ROW, table)
                held, base = opened.contents.spaces[space], opened.catalog.base.get(space, {})
                unchanged = sum(held.get(key) == value for key, value in base.items())
                counts[table] = max(counts.get(table, 0), len(held) - unchanged)
        return counts

    def writes_before(self, version: int) -> int:
        """Count the writes to the last lineage that began before a version, made while it was the latest."""
        earlier = [lineage for lineage in self.writes if lineage < version]
        return self.writes[max(earlier)] if earlier else 0

    def unguard(self, holder: object) -> None:
        self._guards.pop(holder, None)

    # Deciding

    def decide(self, write: Write) -> Generator[None, None, Written]:
        """Apply a write to the entries in memory. It may be answered once its revision is saved and live."""
        if receipt := self._receipts.get(write.key or ""):
            if receipt.request != write.request:
                raise InputError("This Idempotency-Key was already used, for a different request.")
            return Written(receipt.version, receipt.revision, receipt.rejections)
        if self.feeding.is_ahead:
            raise UnavailableError("A switch has seen later writes than the store holds. Nothing may change.")
        latest, transaction = self.latest, self._transaction()
        revision = self.revision + (1 if (self.revision + 1) % REVISIONS else 2)  # To a packet, that is none.
        rejections: dict[int, Rejection] = {}
        try:
            for index, update in enumerate(write.updates):
                if isinstance(update, Rejection):
                    rejection: Rejection | None = update
                else:
                    rejection = yield from transaction.apply(update, revision << _ORDER_BITS | index)
                if rejection:
                    rejections[index] = rejection
                    if write.atomic:
                        transaction.roll_back()
                        break
        except BaseException:
            transaction.roll_back()
            raise
        if changes := transaction.changes():
            self._note(revision, changes)
            self.writes[latest.build.lineage] += 1
            if write.key:
                receipt = Receipt(write.request, latest.version, revision, rejections)
                self._receipts[write.key] = receipt
                self._to_store[log.receipt_key(self.id, write.key)] = encode(receipt)
        return Written(latest.version, self.revision, rejections)

    def _transaction(self) -> JointTransaction:
        latest, *older = self._versions
        guards = [guard for guard in self._guards.values() if guard.lineage == latest.lineage]
        return JointTransaction(latest, older + guards)

    def _note(self, revision: int, changes: Mapping[int, Mapping[Space, list[Change]]]) -> None:
        self.revision = revision
        for lineage in changes.keys() & self._opened.keys():
            decided = self._decided.setdefault(lineage, defaultdict(list))
            for space, each in changes[lineage].items():
                decided[space] += each

    # Saving

    def begin_save(self) -> StoreChanges:
        """Return all that is to be stored. The writes since the last save share one record."""
        records = {lineage: log.record_of(self.revision, each) for lineage, each in self._decided.items()}
        changes, self._to_store, self._decided = self._to_store, {}, {}
        self._saving = self.revision, records
        for lineage, record in records.items():
            changes[log.record_key(self.id, lineage, record.revision)] = encode(record)
        if changes or self.revision > self.feeding.revision:
            floors = {lineage: each.floor for lineage, each in self.logs.items() if each.floor}
            changes[log.head_key(self.id)] = encode(Head(self.revision, floors, dict(self.writes)))
            self._is_head_stored = True
        return changes

    def finish_save(self) -> None:
        if self._saving is not None:
            (revision, records), self._saving = self._saving, None
            for lineage, record in records.items():
                self.logs[lineage].append(record)
            self.feeding.note_durable(revision, records)

    @property
    def has_garbage(self) -> bool:
        return bool(self._to_store)

    def replace_records(self, lineage: int, floor: int, compacted: list[Record]) -> None:
        for revision, record in self.logs[lineage].replace(floor, compacted).items():
            self._to_store[log.record_key(self.id, lineage, revision)] = encode(record) if record else None
        self._to_store[log.head_key(self.id)] = b""  # `begin_save` fills it in.
        for key in list(self._receipts)[:-KEPT_RECEIPTS]:
            if self._receipts[key].revision <= floor:
                del self._receipts[key]
                self._to_store[log.receipt_key(self.id, key)] = None
