"""One deployment's writes: validates them, and tracks which are saved, live and compacted."""

import itertools
import math
from collections import defaultdict, deque
from collections.abc import Container, Generator, Iterator, Mapping
from dataclasses import dataclass

from msgspec import structs

from tasuki.entries import Catalog, Contents, ContentsView, ItemChange, ItemKind, Rejection, Schema, Space
from tasuki.entries.drift import Drift, drift_from
from tasuki.entries.edits import Merged
from tasuki.entries.items import ORDER_BITS, encode
from tasuki.entries.runs import UpdateRun
from tasuki.entries.timed import TimedWrites
from tasuki.entries.written import Recorded, are_marks, noted_space
from tasuki.errors import InputError, NotFoundError, UnavailableError
from tasuki.forwarding.feeds import FeedRecord
from tasuki.rollout import Build, Deployment, Generation, Release, Situation
from tasuki.rollout.model.inheritance import InheritanceChangedError
from tasuki.writes import log
from tasuki.writes.feeding import Feeding
from tasuki.writes.log import LogHead, StoredWrites, WriteReceipt
from tasuki.writes.replaying import log_without, replay
from tasuki.writes.requests import Repeatable, Write, WriteOutcome
from tasuki.writes.saved_logs import SavedLog
from tasuki.writes.two_banks import TwoBanks, shared_tables
from tasuki.writes.versions import JointTransaction, VersionEntries

KEPT_RECEIPTS = 256
"""How many receipts are kept, besides the receipts of writes that are not yet compacted."""
_KEEP_NOTES_S = 60.0

StoreChanges = dict[str, bytes | None]


@dataclass(frozen=True, slots=True)
class KeptEntries:
    """The entries that a version keeps: their lineage, and an encoded catalog with the base to start from.

    `clones` names the tables of sessions that its split may not leave out, since the log has sessions or
    could get some.
    """

    lineage: int
    catalog: bytes
    clones: frozenset[str] = frozenset()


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

    def __init__(self, deployment: str, stored: StoredWrites, keys_in_use: Container[str] = ()) -> None:
        """`keys_in_use` are those of the requests that are under way at any time. Their receipts stay."""
        self.id, self._keys_in_use = deployment, keys_in_use
        self.revision = stored.head.revision
        self._lineages_in_use: set[int] = set()
        self.written_bytes = 0
        """The bytes of this leader's writes in the log and on a switch, except rows that grow a table."""
        self.noted_bytes = 0
        """How many of the `written_bytes` the writer has added to its history."""
        self._most_rows: dict[Space, int] = {}
        self.logs = stored.logs
        self.feeding = Feeding(stored.head.revision, stored.logs)
        self.releases: list[Release] = []
        """The releases that a write applies to, the latest last. Empty once the deployment is deleted."""
        self._serving: int | None = None
        self.catalogs: dict[str, Catalog] = {}
        self.writes: defaultdict[int, int] = defaultdict(int, stored.head.writes)
        self._latest_origin = 0
        self.cut_short = {key for key, each in stored.receipts.items() if each.leaves_cells}
        """The keys of the requests that an earlier leader left between their entries and their cells."""
        self._receipts, self.spent = stored.receipts, stored.spent
        self._noted_s: dict[str, float] = {}
        """When each receipt that has no record in the log was kept, oldest first."""
        self._undated = dict.fromkeys(key for key, each in stored.receipts.items() if not each.revision)
        """The keys of more such receipts, which the next `forget_old_notes` dates."""
        self.forgotten_s = stored.head.forgotten_s
        """When a receipt was last forgotten. It is infinite from then until the next save dates it."""
        self.election_ids, self.vacant_roles = stored.head.election_ids, frozenset(stored.head.vacant_roles)
        self.role_configs = stored.head.role_configs
        self.listeners = frozenset(stored.head.listeners)
        self._opened: dict[int, _Opened] = {}
        """The numbers of enums' members on which the `releases` disagree."""
        self._versions: list[VersionEntries] = []
        """The versions of `releases`, the latest first, once they are open."""
        self._abandoned: JointTransaction | None = None
        """A write that was left half decided. The entries are not open until it has been rolled back."""
        self._coming: tuple[int, Schema] | None = None
        """The lineage and the schema of the version that is being admitted, if it does not start afresh."""
        self._coming_builds: list[tuple[Build, bytes]] = []
        """The builds with other entries that the deployment may get next, each with its encoded catalog."""
        self._two_banks: list[TwoBanks] | None = None
        self._timed: defaultdict[Space, TimedWrites] = defaultdict(TimedWrites)
        self._branches = stored.head.branches
        self._decided: dict[int, dict[Space, list[ItemChange]]] = {}
        self._saving: tuple[int, dict[int, FeedRecord]] | None = None
        self._to_store: StoreChanges = {}
        self._is_head_stored = stored.head != LogHead()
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
        if (releases, deployment.serving) != (self.releases, self._serving):
            self._serving = deployment.serving
            self.releases, self._versions, self._two_banks = releases, [], None
        in_use = [*planned, *filter(None, (state.release(each.release) for each in generations))]
        lineages = self._lineages_in_use = {release.build.lineage for release in in_use}
        coming = {self._coming[0]} if self._coming else set()
        for lineage in (self.logs.keys() | self._opened.keys()) - lineages - coming:
            self._drop(lineage)
        for origin in self.writes.keys() - set(map(log.origin_of, lineages | coming)):
            del self.writes[origin]
        if (origin := log.origin_of(releases[-1].build.lineage) if releases else 0) != self._latest_origin:
            self._latest_origin = origin
            self._timed.clear()
        for name in self.catalogs.keys() - {release.build.catalog for release in self.releases}:
            del self.catalogs[name]

    def _drop(self, lineage: int) -> None:
        if self._saving and (unsaved := self._saving[1].pop(lineage, None)):
            self._to_store[log.record_key(self.id, lineage, unsaved.revision)] = None
        for record in self.logs.pop(lineage, log.WriteLog()).records:
            self._to_store[log.record_key(self.id, lineage, record.revision)] = None
        self._opened.pop(lineage, None)
        self._decided.pop(lineage, None)

    @property
    def has_a_receipt_in_use(self) -> bool:
        return any(key in self._keys_in_use for key in self._receipts)

    def receipt_keys(self) -> set[str]:
        return {log.receipt_key(self.id, key) for key in self._receipts}

    def all_keys(self) -> Iterator[str]:
        """Yield every key that it may have in the store."""
        if self._is_head_stored:
            yield log.head_key(self.id)
        yield from self._to_store
        yield from self.receipt_keys()
        yield from (log.spent_key(self.id, number) for number in self.spent.records)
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
        return bool(self._versions) and self._abandoned is None

    def open(self) -> Generator[None, None, None]:
        """Work out the present entries of each lineage, once no catalog is missing.

        It is not open afterwards if its releases have changed between two steps.
        """
        if not self.releases:
            raise NotFoundError("The deployment is deleted.")
        releases, catalogs = self.releases, dict(self.catalogs)
        if self._abandoned:
            yield from self._abandoned.roll_back()
            self._abandoned = None
        newest = {release.build.lineage: catalogs[release.build.catalog] for release in releases}
        for lineage, catalog in newest.items():
            opened = self._opened.get(lineage)
            if opened and (opened.catalog is catalog or opened.catalog.base == catalog.base):
                contents = opened.contents
            else:
                contents = yield from self._replay(lineage, catalog)
            self._opened[lineage] = _Opened(catalog, contents)
        if self.releases is releases:
            versions: dict[tuple[str, int], VersionEntries] = {}
            serving = {
                (each.build.catalog, each.build.lineage) for each in releases if each.serial == self._serving
            }
            for release in reversed(releases):
                name, lineage = release.build.catalog, release.build.lineage
                version = VersionEntries(
                    f"version {release.version}, which still serves",
                    catalogs[name].schema,
                    lineage,
                    self._opened[lineage].contents,
                    number=release.version,
                    serves=(name, lineage) in serving,
                    is_stock=release.chain.service.stock,
                )
                versions.setdefault((name, lineage), version)
            self._versions = list(versions.values())

    def _replay(self, lineage: int, catalog: Catalog) -> Generator[None, None, Contents]:
        return replay(catalog, self._all_records(lineage))

    def _all_records(self, lineage: int) -> list[FeedRecord]:
        records = list(self.logs[lineage].records) if lineage in self.logs else []
        if self._saving and lineage in self._saving[1]:
            records.append(self._saving[1][lineage])
        return [*records, log.record_of(self.revision, self._decided.get(lineage, {}))]

    def view(self, release: Release) -> ContentsView:
        """Give the entries of one of `releases`."""
        contents = self._opened[release.build.lineage].contents
        return ContentsView(self.catalogs[release.build.catalog].schema, contents, self._timed)

    # Tables that hold two banks

    @property
    def is_ready_to_decide(self) -> bool:
        return self.is_open and self._two_banks is not None

    def count_banks(self) -> Generator[None, None, None]:
        """Count the rows of each table that two lineages share.

        If the releases change meanwhile, the count is not ready.
        """
        if self._two_banks is not None:
            return
        releases, coming = self.releases, self._coming_builds
        present = [self._held_by(release.build) for release in releases]
        found = []
        for one, other in itertools.combinations(present, 2):
            found += shared_tables(one, other)
        for build, catalog in coming:
            if all(build.lineage != release.build.lineage for release in releases):
                found += yield from self._beside_the_present(build, catalog, present)
        for banks in found:
            yield from banks.count()
        if self.releases is releases and self._coming_builds is coming:
            self._two_banks = found

    def overfull_tables(self, build: Build, catalog: bytes) -> Generator[None, None, dict[str, int]]:
        """Return the size of each table that cannot hold a coming build's entries beside the present ones."""
        present, overfull = [self._held_by(release.build) for release in self.releases], {}
        for banks in (yield from self._beside_the_present(build, catalog, present)):
            yield from banks.count()
            if banks.size > banks.capacity:
                overfull[banks.space.name] = banks.capacity
        return overfull

    def leave_room_for(self, build: Build, catalog: bytes) -> None:
        """Have writes leave room for the entries of a coming build, until `end_admission`."""
        self._coming_builds, self._two_banks = [*self._coming_builds, (build, catalog)], None

    def _held_by(self, build: Build) -> tuple[Build, Schema, Contents]:
        return build, self.catalogs[build.catalog].schema, self._opened[build.lineage].contents

    def _beside_the_present(
        self, build: Build, encoded: bytes, present: list[tuple[Build, Schema, Contents]]
    ) -> Generator[None, None, list[TwoBanks]]:
        catalog, found = Catalog.decode(encoded), []
        merged = self._opened.get(build.lineage) if self._coming else None
        contents = merged.contents if merged else (yield from self._replay(build.lineage, catalog))
        for other in present:
            found += shared_tables((build, catalog.schema, contents), other)
        return found

    # Keeping entries through an edit

    def release_of(self, version: int) -> Release:
        """Return the newest release of the version that an edit starts from."""
        for release in (self.latest, *reversed(self.releases)):
            if release.version == version:
                return release
        raise InheritanceChangedError(f"Version {version} has just been replaced.")

    def has_only_its_file(self, version: int) -> bool:
        """Say whether a version's entries are its own file's, and have never been written to."""
        lineage = self.release_of(version).build.lineage
        is_unwritten = self.logs[lineage].is_empty and not self._log_of(lineage)
        return lineage == version and is_unwritten

    def written_spaces(self, version: int) -> set[Space]:
        """Return the spaces that a version's log has changed, or has marks of."""
        records = self._log_of(self.release_of(version).build.lineage)
        spaces = {space for record in records for space in record.changes}
        return spaces.union(map(noted_space, filter(are_marks, spaces)))

    def _opened_for(self, version: int) -> _Opened:
        return self._opened[self.release_of(version).build.lineage]

    def catalog_of(self, version: int) -> Catalog:
        return self.catalogs[self.release_of(version).build.catalog]

    def recorded(self, version: int, *, as_a_copy: bool = False) -> Recorded:
        """Return a version's entries and its log. Writes may go on while a copy is read."""
        contents, records = (
            self._opened_for(version).contents,
            self._log_of(self.release_of(version).build.lineage),
        )
        contents = contents.copy_to_read() if as_a_copy else contents
        return Recorded(version, self.catalog_of(version), contents, [each.changes for each in records])

    def drift_from(self, file: Catalog) -> Generator[None, None, Drift]:
        opened = self._opened_for(self.latest.version)
        return drift_from(file, opened.catalog, opened.contents, self.written_spaces(self.latest.version))

    def has_sessions(self, version: int) -> bool:
        """Say whether a version has a clone session."""
        contents = self._opened_for(version).contents
        return any(contents.spaces[space] for space in self.catalog_of(version).schema.session_spaces)

    def begin_admission(self, origin: int, merged: Merged) -> Generator[None, None, int]:
        """Return a lineage with the merged entries, which gets every write from now on too.

        All that is decided must be durable. A write must fit that version as well, until `end_admission`.
        """
        lineage, schema = self.release_of(origin).build.lineage, merged.catalog.schema
        written = self.written_spaces(origin)
        names = {each.build.catalog for each in self.releases if each.build.lineage == lineage}
        sharing = [
            self.catalog_of(origin).schema,
            *(self.catalogs[n].schema for n in names & self.catalogs.keys()),
        ]

        def has_a_past(space: Space) -> bool:
            """The log has changed it, or could under a version for which its items mean something else."""
            holders = [
                other for other in sharing if space.kind is not ItemKind.NOTE and other.can_hold(space)
            ]
            return space in written or any(o.is_writable(space) or schema.is_writable(space) for o in holders)

        # The merge has taken in the writes to held versions, so the notes of those end here.
        notes = {space for space in written if space.kind is ItemKind.NOTE and not are_marks(space)}
        # A racing write reaches a shared lineage only in the shape of the version that has it already.
        needs_its_own = bool(merged.cut_off) and lineage != self.latest.build.lineage
        if (
            notes
            or needs_its_own
            or merged.rewritten
            or merged.patched
            or any(map(has_a_past, merged.cut_off))
        ):
            records = yield from log_without(self._log_of(lineage), merged.cut_off | notes, merged.patched)
            lineage = self._branch(lineage, schema, records)
            self._opened[lineage] = _Opened(merged.catalog, Contents())
            if merged.rewritten:
                self._note(log.revision_after(self.revision), {lineage: merged.rewritten})
            known = {space: merged.result.spaces[space] for space in merged.large_spaces}
            contents = yield from replay(merged.catalog, self._all_records(lineage), known)
            self._opened[lineage] = _Opened(merged.catalog, contents)
        self._coming = lineage, schema
        return lineage

    def saved_log(self, lineage: int) -> SavedLog:
        return SavedLog(self.revision, self._log_of(lineage), self.writes.get(log.origin_of(lineage), 0))

    def take_over(self, saved: SavedLog, version: int, schema: Schema) -> int:
        """Return a lineage with a saved log, for a coming version. Writes must be held meanwhile."""
        self.revision = max(self.revision, saved.revision)
        self.writes[version] = saved.writes
        return self._branch(version, schema, list(saved.records))

    def refuse_sessions(self) -> None:
        """Note that the coming version may leave its clones out, and so could not keep a session."""
        if self._coming:
            self._coming = self._coming[0], self._coming[1].without_sessions()

    def end_admission(self) -> None:
        """The coming version is among `releases` by now, or never will be."""
        coming, self._coming = self._coming, None
        if self._coming_builds:
            self._coming_builds, self._two_banks = [], None
        if coming and coming[0] not in self._lineages_in_use:
            self._drop(coming[0])
            if log.origin_of(coming[0]) not in map(log.origin_of, self._lineages_in_use):
                self.writes.pop(log.origin_of(coming[0]), None)

    def _log_of(self, lineage: int) -> list[FeedRecord]:
        return [record for record in self._all_records(lineage) if record.changes]

    def _branch(self, lineage: int, schema: Schema, records: list[FeedRecord]) -> int:
        """Begin a lineage with these records. No version may name it before the next save has returned."""
        self._branches += 1
        branch = log.branch_number(lineage, self._branches)
        self._coming = branch, schema
        self._to_store[log.head_key(self.id)] = b""  # `begin_save` fills it in.
        for record in records:
            self.logs[branch].append(record)
            self._to_store[log.record_key(self.id, branch, record.revision)] = encode(record)
        return branch

    @property
    def has_writes(self) -> bool:
        return bool(self.releases) and not all(each.is_empty for each in self.logs.values())

    @property
    def write_count(self) -> int:
        """How many writes there have been since a version last started from its file alone."""
        return self.writes.get(self._latest_origin, 0)

    # Deciding

    def decide(self, write: Write) -> Generator[None, None, WriteOutcome]:
        """Apply a write to the entries in memory. It may be answered once its revision is saved and live."""
        if write.repeatable:
            self.require_unused(write.repeatable)
            if earlier := self.earlier_answer(write.repeatable):
                return earlier
        if self.feeding.is_ahead:
            raise UnavailableError("A switch has seen later writes than the store holds. Nothing may change.")
        latest, transaction = self.latest, self._transaction()
        revision = log.revision_after(self.revision)
        try:
            rejections = yield from _apply_all(write, transaction, revision << ORDER_BITS)
            if write.is_dry_run or (write.atomic and rejections):
                yield from transaction.roll_back()
        except BaseException:
            self._abandoned = transaction  # To take it back may be long work, which is left to `open`.
            raise
        if changes := transaction.changes():
            self._note(revision, changes)
            self.written_bytes += transaction.size_bytes - self._growth_bytes(transaction)
            for lineage in changes.keys() & self._opened.keys() if transaction.unlogged_bytes else ():
                self.logs[lineage].unlogged_bytes += transaction.unlogged_bytes
            for space, own in changes.get(latest.build.lineage, {}).items():
                self._timed[space].note(revision, transaction.written_among(space, own))
            self.writes[log.origin_of(latest.build.lineage)] += 1
        if write.repeatable and (changes or rejections or write.progress):
            key, request = write.repeatable.key, write.repeatable.request
            receipt = WriteReceipt.of(
                request, latest.version, revision if changes else 0, rejections, write.progress
            )
            self._keep_receipt(key, structs.replace(receipt, leaves_cells=write.leaves_cells))
        return WriteOutcome(latest.version, self.revision, rejections, write.progress)

    def _growth_bytes(self, transaction: JointTransaction) -> int:
        """Return the bytes of the rows by which runs make a table larger than it has been in this term.

        A table's size already bounds such rows. Only rows that come and go need a limit on their rate.
        """
        growth_bytes, spaces = 0, transaction.latest_contents.spaces
        for space, count, size_bytes in transaction.inserted_in_runs:
            most_rows = self._most_rows.get(space, 0)
            grown = min(count, max(0, len(spaces[space]) - most_rows))
            self._most_rows[space] = most_rows + grown
            growth_bytes += size_bytes * grown // count
        return growth_bytes

    def require_unused(self, repeatable: Repeatable) -> None:
        """Raise if a request's idempotency key was already used for a different request."""
        receipt = self._receipts.get(repeatable.key)
        if receipt and receipt.request != repeatable.request:
            raise InputError("This Idempotency-Key was already used, for a different request.")

    def has_receipt(self, key: str) -> bool:
        return key in self._receipts

    def earlier_answer(self, repeatable: Repeatable) -> WriteOutcome | None:
        """Find what a request was answered before."""
        receipt = self._receipts.get(repeatable.key)
        if receipt is None or receipt.request != repeatable.request:
            return None
        return WriteOutcome(
            receipt.version, receipt.revision, receipt.all_rejections(), receipt.progress, is_a_repeat=True
        )

    def note_progress(self, repeatable: Repeatable, progress: bytes, *, leaves_cells: bool = False) -> None:
        """Record how far a request has come beyond its entries."""
        receipt = WriteReceipt(repeatable.request, self.latest.version, 0, {}, progress)
        self._keep_receipt(repeatable.key, structs.replace(receipt, leaves_cells=leaves_cells))

    def forget_old_notes(self, now_s: float) -> None:
        """Forget by their age the receipts that have no record in the log, which no compaction reaches."""
        if not self._undated and len(self._noted_s) <= KEPT_RECEIPTS:
            return
        self._noted_s.update(dict.fromkeys(self._undated, now_s))
        self._undated.clear()
        surplus = itertools.islice(self._noted_s.items(), max(0, len(self._noted_s) - KEPT_RECEIPTS))
        for key, _ in list(itertools.takewhile(lambda note: now_s - note[1] >= _KEEP_NOTES_S, surplus)):
            self._forget_receipt(key)

    def give_up_cut_short(self) -> None:
        for key in list(self.cut_short):
            self._keep_receipt(key, structs.replace(self._receipts[key], leaves_cells=False))

    def without_entries(self) -> tuple["DeploymentWrites", StoreChanges]:
        """Return what is to be remembered of a deployment that is gone, and the changes that delete the rest.

        That is only its receipts, and the traces of earlier ones.
        """
        traces = {log.spent_key(self.id, number) for number in self.spent.records}
        changes: StoreChanges = dict.fromkeys(set(self.all_keys()) - self.receipt_keys() - traces)
        changes.update((key, self._to_store[key]) for key in traces & self._to_store.keys())
        kept = StoredWrites(receipts=self._receipts, spent=self.spent)
        return DeploymentWrites(self.id, kept, self._keys_in_use), changes

    def forget_receipts(self) -> StoreChanges:
        """Leave only traces of a deployment that is gone."""
        for key in list(self._receipts):
            self._forget_receipt(key)
        return self._to_store

    def note_election_ids(
        self, highest: Mapping[str, str], vacant: frozenset[str], configs: Mapping[str, bytes]
    ) -> None:
        self.election_ids, self.vacant_roles, self.role_configs = highest, vacant, configs
        self._to_store[log.head_key(self.id)] = b""  # `begin_save` fills it in.

    def note_listeners(self, roles: frozenset[str]) -> None:
        self.listeners = roles
        self._to_store[log.head_key(self.id)] = b""  # `begin_save` fills it in.

    def _keep_receipt(self, key: str, receipt: WriteReceipt) -> None:
        self._receipts[key] = receipt
        if not receipt.revision:
            self._noted_s.pop(key, None)
            self._undated[key] = None
        self.cut_short.discard(key)
        self._to_store[log.receipt_key(self.id, key)] = encode(receipt)

    def _forget_receipt(self, key: str) -> None:
        if key in self._keys_in_use:
            return
        del self._receipts[key]
        self._noted_s.pop(key, None)
        self.cut_short.discard(key)
        self.forgotten_s = math.inf
        self._to_store[log.receipt_key(self.id, key)] = None
        for number, traces in self.spent.add(key).items():
            self._to_store[log.spent_key(self.id, number)] = traces

    def _transaction(self) -> JointTransaction:
        latest, *others = self._versions
        if self._coming and (opened := self._opened.get(self._coming[0])):
            lineage, schema = self._coming
            label = "the version that is being admitted"
            others.append(VersionEntries(label, schema, lineage, opened.contents, is_older=False))
        return JointTransaction(latest, others, self._two_banks or ())

    def _note(self, revision: int, changes: Mapping[int, Mapping[Space, list[ItemChange]]]) -> None:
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
            counts = dict(self.writes)
            head = LogHead(
                self.revision,
                floors,
                counts,
                self._branches,
                self.election_ids,
                self.forgotten_s,
                tuple(sorted(self.listeners)),
                tuple(sorted(self.vacant_roles)),
                self.role_configs,
            )
            changes[log.head_key(self.id)] = encode(head)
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

    @property
    def is_at_rest(self) -> bool:
        """Whether time alone can give it nothing to save, to compact or to forget."""
        has_notes = self._undated or len(self._noted_s) > KEPT_RECEIPTS
        return not (self.revision or self.has_garbage or has_notes or self.feeding.awaits_ended_routes)

    def replace_records(self, lineage: int, floor: int, compacted: list[FeedRecord]) -> None:
        for revision, record in self.logs[lineage].replace(floor, compacted).items():
            self._to_store[log.record_key(self.id, lineage, revision)] = encode(record) if record else None
        self._to_store[log.head_key(self.id)] = b""  # `begin_save` fills it in.
        for key in [key for key, each in self._receipts.items() if each.revision][:-KEPT_RECEIPTS]:
            if self._receipts[key].revision <= floor:
                self._forget_receipt(key)


def _apply_all(
    write: Write, transaction: JointTransaction, first_order: int
) -> Generator[None, None, dict[int, Rejection]]:
    """Carry out a write's updates, and return the rejections. An atomic one stops at the first.

    Updates that share a place are parts of one, and those behind a rejected part are left out.
    """
    rejections, index = dict[int, Rejection](), 0
    for part in write.updates:
        if isinstance(part, UpdateRun) and transaction.apply_run(part, first_order + index):
            index += len(part.keys)
            yield
            continue
        for update in part.updates() if isinstance(part, UpdateRun) else [part]:
            place = write.places[index] if write.places else index
            if isinstance(update, Rejection):
                rejection: Rejection | None = update
            else:
                rejection = rejections.get(place) or (
                    yield from transaction.apply(update, first_order + index)
                )
            if rejection:
                rejections[place] = rejection
                if write.atomic:
                    return rejections
            index += 1
    return rejections
