"""Reads and writes a deployment's entries, for HTTP, P4Runtime and edits alike."""

import asyncio
import contextlib
import time
import weakref
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence, Set
from dataclasses import dataclass, replace
from functools import partial
from typing import Generic, TypeVar

import msgspec

from tasuki.control.callers import commit_guard, require_token
from tasuki.control.pacing import in_steps
from tasuki.control.persistence.blobs import Blobs
from tasuki.control.persistence.store_room import require_room
from tasuki.control.pool.workers import Workers
from tasuki.control.tenants.listings import Listings
from tasuki.control.tenants.updates import check_each, read_packed, takes_room, weight
from tasuki.control.tenants.writing import Writing
from tasuki.entries import (
    MOST_UPDATES,
    Catalog,
    CheckedUpdate,
    ContentsView,
    Schema,
    Space,
    Update,
    read_write,
)
from tasuki.entries.contents import ListingHeldBackError
from tasuki.entries.drift import Drift
from tasuki.entries.edits import EntriesEdit, Merged, Mode
from tasuki.entries.excerpts import Excerpt
from tasuki.entries.keeping import rates_of_direct_meters
from tasuki.entries.merging import merge
from tasuki.entries.runs import Checked, UpdateRun, count_updates
from tasuki.errors import (
    DeposedError,
    InputError,
    NotFoundError,
    UnavailableError,
)
from tasuki.forwarding.feeds import Fed, Feed
from tasuki.p4.metering.buckets import BUCKETS_PREFIX
from tasuki.rollout import Build, Deployment, Release, Situation, intent
from tasuki.split import tables_left_out
from tasuki.store import LeaderTerm
from tasuki.writes import (
    DeploymentWrites,
    KeptEntries,
    Rates,
    Repeatable,
    Write,
    WriteOutcome,
    Writer,
    writer,
)
from tasuki.writes.rates import ByteRates
from tasuki.writes.saved_logs import SavedLog

LARGEST_INLINE_BYTES = 16 << 10
"""A longer document is parsed in a worker, which costs a millisecond and spares the event loop."""
_POLL_S = 0.005
_OWED_IN_PASSING_S = 1.0
"""A write waits again if the writes just ahead of it have left a longer rate-limit delay than this."""

Found = TypeVar("Found")
Confirm = Callable[[Release], Awaitable[None]]
"""Raises unless what its caller has planned, by positions and widths, means the same in this release."""


@dataclass(frozen=True, slots=True)
class EntriesReading(Generic[Found]):
    """What was found in a version's entries, with all writes up to `revision`."""

    version: int
    revision: int
    found: Found


class LiveEntries:
    """Access to entries during one leader's term.

    Deployments go by their full names, and callers must have checked the client's rights.
    """

    def __init__(
        self,
        term: LeaderTerm,
        stored: Mapping[str, bytes],
        situation: Situation,
        *,
        blobs: Blobs,
        workers: Workers,
        send: Callable[[str, Feed], None],
    ) -> None:
        self._term, self._blobs, self._workers = term, blobs, workers
        self._writer = Writer(stored, situation)
        self._state = situation.state
        self._rates, self.listings = Rates(), Listings()
        self._byte_rates = ByteRates()
        self._turns: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._holds: set[str] = set()
        self._deletions: list[str] = []
        self._claims: dict[str, str] = {}
        """By deployment, the claim of the write that others wait for."""
        self._writing = Writing(
            self._writer, term, lambda: self._state, blobs=blobs, workers=workers, send=send
        )
        self.documents_written = Counter[str]()
        """By a deployment's id, how many writes in JSON may have been made in this term."""
        self.frozen: str | None = None
        """Why nothing may change, if the store has fallen behind the nodes."""

    # For clients

    async def write(
        self, name: str, updates: Sequence[Update], how: Write, confirm: Confirm, tenant: str | None = None
    ) -> WriteOutcome:
        """Return once the updates that were not rejected are durable and live.

        `how` carries the write's options, and no updates.
        """
        if len(updates) > MOST_UPDATES:
            raise InputError(f"A write may have {MOST_UPDATES} updates.")

        return await self._write(name, partial(check_each, updates), how, tenant, confirm)

    async def write_runs(
        self, name: str, runs: Sequence[UpdateRun], how: Write, confirm: Confirm, tenant: str | None
    ) -> WriteOutcome:
        """As `write`, for updates that are sound in each release for which `confirm` passes."""

        async def check(_: Schema) -> Checked:
            return runs

        return await self._write(name, check, how, tenant, confirm)

    async def write_document(
        self,
        name: str,
        document: bytes,
        *,
        tenant: str | None,
        idempotency_key: str | None,
        age_s: float = 0.0,
    ) -> WriteOutcome:
        """Make an all-or-nothing write that is given in JSON. Raises `InputError` for an unsound row.

        It does not wait for ports that are cut off, and names them instead.
        """

        async def check(schema: Schema) -> Checked:
            if len(document) <= LARGEST_INLINE_BYTES:
                return read_write(document, schema)
            packed = await self._workers.run(partial(read_packed, document, schema.encoded), tenant)
            runs, updates = msgspec.msgpack.decode(packed, type=tuple[list[UpdateRun], list[CheckedUpdate]])
            return runs or updates

        repeatable = self._repeatable(document, tenant, idempotency_key)
        if earlier := await self.earlier_answer(name, repeatable, age_s=age_s, where_reachable=True):
            return earlier
        deployment, how = (
            intent.find(self._state, name),
            Write((), repeatable=repeatable, where_reachable=True),
        )
        try:
            return await self._write(name, check, how, tenant)
        finally:
            self.documents_written[deployment.id] += 1

    def keeping_receipt(self, tenant: str | None, key: str | None) -> contextlib.AbstractContextManager[None]:
        """Keep what an earlier copy of a request was answered, from its arrival until its own answer."""
        repeatable = self._repeatable(b"", tenant, key)
        return self._writer.keeping_receipt(repeatable.key) if repeatable else contextlib.nullcontext()

    def _repeatable(self, document: bytes, tenant: str | None, key: str | None) -> Repeatable | None:
        """Receipts outlive a tenant, whose name may go to another."""
        rights = self._state.tenants.get(tenant or "")
        return Repeatable.of(f"{rights.created_s}/{key}" if key and rights else key, document)

    async def earlier_answer(
        self, name: str, repeatable: Repeatable | None, *, age_s: float = 0.0, where_reachable: bool = False
    ) -> WriteOutcome | None:
        """Return what the same request wrote before, once that is live, whatever the program is by now.

        Raise if its receipt is gone, or may be by its `age_s`.
        """
        writes = self._writer.deployment(intent.find(self._state, name).id)
        if repeatable is None:
            return None
        if earlier := writes.earlier_answer(repeatable):
            ports = await self._writing.wait(writes, live=earlier.revision, where_reachable=where_reachable)
            return replace(earlier, unreachable_ports=ports)
        earlier = self._writer.answer_of_a_predecessor(writes.id, repeatable)
        if earlier is None and self._writer.may_have_forgotten(writes.id, repeatable.key, age_s):
            raise UnavailableError(
                "This write was first sent so long ago that whether it was made is no longer known. "
                "It is not made again. Read the entries to find out."
            )
        return earlier

    async def note_progress(
        self, deployment: Deployment, repeatable: Repeatable, progress: bytes, *, leaves_cells: bool = False
    ) -> None:
        """Store how far a request has come, for `earlier_answer`. All that it wrote must be live."""
        writes = self._writer.deployment(deployment.id)
        writes.note_progress(repeatable, progress, leaves_cells=leaves_cells)
        await self._writing.wait(writes, live=0)

    def has_receipt(self, deployment: Deployment, idempotency_key: str) -> bool:
        repeatable = Repeatable.of(idempotency_key, b"")
        return repeatable is not None and self._writer.deployment(deployment.id).has_receipt(repeatable.key)

    def is_cut_short(self, deployment: Deployment, repeatable: Repeatable) -> bool:
        """Say whether later requests for cells still wait for this one."""
        return repeatable.key in self._writer.deployment(deployment.id).cut_short

    def has_cut_short(self, deployment: Deployment) -> bool:
        """Say whether an earlier leader began a request that has yet to set some of its cells."""
        return bool(self._writer.deployment(deployment.id).cut_short)

    def give_up_cut_short(self, deployment: Deployment) -> None:
        """Tell later leaders not to wait for the repeats of interrupted requests."""
        self._writer.deployment(deployment.id).give_up_cut_short()

    def require_unused(self, deployment: Deployment, repeatable: Repeatable) -> None:
        """Raise if a request's idempotency key was already used for a different request."""
        self._writer.deployment(deployment.id).require_unused(repeatable)

    def election_ids(self, deployment: str) -> dict[str, int]:
        """Return the highest of each role, as it is stored."""
        return {role: int(each) for role, each in self._writer.deployment(deployment).election_ids.items()}

    def vacant_roles(self, deployment: str) -> frozenset[str]:
        """Return the roles whose highest election id no controller holds."""
        return self._writer.deployment(deployment).vacant_roles

    def role_configs(self, deployment: str) -> Mapping[str, bytes]:
        return self._writer.deployment(deployment).role_configs

    def note_election_ids(
        self,
        deployment: str,
        highest: Mapping[str, int],
        vacant: frozenset[str],
        configs: Mapping[str, bytes],
    ) -> None:
        """Record the highest election ids, and the roles' configs. They are stored when `save` returns."""
        noted = self.election_ids(deployment), self.vacant_roles(deployment), self.role_configs(deployment)
        if (highest, vacant, configs) != noted:
            written = {role: str(each) for role, each in highest.items()}
            self._writer.deployment(deployment).note_election_ids(written, vacant, configs)
            self._writing.wake()

    def listeners(self, deployment: str) -> frozenset[str]:
        """Return the roles for which the nodes keep packet-ins and digests."""
        return self._writer.deployment(deployment).listeners

    def note_listeners(self, deployment: str, roles: frozenset[str]) -> None:
        """Record which roles listen. They are stored soon, at the latest when `save` returns."""
        if roles != self.listeners(deployment):
            self._writer.deployment(deployment).note_listeners(roles)
            self._writing.wake()

    async def save(self, deployment: str) -> None:
        await self._writing.wait(self._writer.deployment(deployment), live=0)

    async def read(
        self,
        name: str,
        pick: Callable[[ContentsView], Found],
        *,
        of: Release | None = None,
        is_charged: bool = True,
    ) -> EntriesReading[Found]:
        """Look at the entries of the latest version, or `of` another that serves, with all answered writes.

        The caller must have confirmed that this orchestrator leads. What the leader reads at a pace of its
        own is not charged to the tenant's rate.
        """
        deployment, began_s = intent.find(self._state, name), time.monotonic()
        while True:
            try:
                async with self._opened(deployment) as writes:
                    require_token(self._state)
                    release = of or writes.latest
                    if release.serial not in [each.serial for each in writes.releases]:
                        raise UnavailableError(f"Version {release.version} of {name} has just been replaced.")
                    view = writes.view(release)
                    with (
                        self.listings.held_back(deployment, view) if is_charged else contextlib.nullcontext()
                    ):
                        reading = EntriesReading(release.version, writes.revision, pick(view))
                break
            except ListingHeldBackError:
                await self.listings.wait_in_line(deployment, since_s=began_s)
        if is_charged:
            await self.listings.pay(deployment, view.listed)
        if reading.revision > writes.feeding.revision:
            await self._writing.wait(writes, live=0)
        return reading

    async def inspect(
        self, deployment: Deployment, look: Callable[[ContentsView], None], confirm: Confirm
    ) -> None:
        """As `read`, for the checks that were planned with a write."""
        while True:
            release = self._writer.deployment(deployment.id).latest
            await confirm(release)
            async with self._opened(deployment) as writes:
                if writes.latest is release:
                    look(view := writes.view(release))
                    break
        await self.listings.pay(deployment, view.listed)
        if writes.revision > writes.feeding.revision:
            await self._writing.wait(writes, live=0)

    async def read_each(self, deployment: Deployment, pick: Callable[[ContentsView], Found]) -> list[Found]:
        """Look at the entries of each version that may serve, and return once what was seen is durable."""
        async with self._opened(deployment) as writes:
            found, revision = [pick(writes.view(release)) for release in writes.releases], writes.revision
        if revision > writes.feeding.revision:
            await self._writing.wait(writes, live=0)
        return found

    async def drift(self, deployment: Deployment, file: Catalog) -> Drift:
        """Compare the latest version's entries with a file's. No write waits for that."""
        async with self._opened(deployment) as writes:
            comparing = writes.drift_from(file)
        return await in_steps(comparing)

    async def shard_finder(
        self, deployment: Deployment, release: Release, excerpt: Excerpt
    ) -> Callable[[str, bytes], int]:
        """Give an excerpt its directories, and return what says which shard has a row of its large tables."""
        tables = excerpt.large_tables
        build, writes = release.build, self._writer.deployment(deployment.id)
        if tables.isdisjoint(build.sharding.tables):
            return lambda _table, _key: 0
        for each in writes.feeding.sharded_logs:
            if each.source is writes.logs.get(build.lineage) and each.tables == build.sharding.tables:
                await self._writing.give_base(writes, each)
                await in_steps(each.open(tables))
                excerpt.directories = each.directories(tables)
                return each.shard_of
        raise UnavailableError(f"Version {release.version} of {deployment.name} has just been replaced.")

    # For the one edit of a deployment whose turn it is

    def release_to_edit(self, deployment: Deployment, origin: int) -> Release:
        """Return the release of the version that an edit starts from, which is called its `origin`."""
        return self._writer.deployment(deployment.id).release_of(origin)

    def has_only_its_file(self, deployment: Deployment, origin: int) -> bool:
        """Say whether a version's entries are its own file, with no write."""
        return self._writer.deployment(deployment.id).has_only_its_file(origin)

    def written_spaces(self, deployment: Deployment, origin: int) -> set[Space]:
        return self._writer.deployment(deployment.id).written_spaces(origin)

    async def base(self, deployment: Deployment, origin: int) -> Catalog:
        """Return the entries that a version started from."""
        async with self._opened(deployment) as writes:
            return writes.catalog_of(origin)

    async def written_later_versions(self, deployment: Deployment, origin: int) -> set[int]:
        """Return the versions after the origin that have been written to."""
        async with self._opened(deployment) as writes:
            return set(writes.recorded(origin).later_schemas())

    async def merge(
        self, deployment: Deployment, origin: int, edit: EntriesEdit, *, dry: bool
    ) -> tuple[Merged, KeptEntries | None]:
        """Work out a coming version's entries. There is no `KeptEntries` if it has misfits, or keeps nothing.

        Unless the run is `dry`, a version that keeps entries gets every later write, until `end_admission`.
        """
        async with contextlib.AsyncExitStack() as turn:
            writes = await turn.enter_async_context(self._opened(deployment))
            schema, lineage = edit.given.schema, writes.release_of(origin).build.lineage
            clones = _clones_to_keep(writes, origin, schema)
            merging = merge(writes.recorded(origin, as_a_copy=dry), edit)
            if dry:
                await turn.aclose()
            merged = await in_steps(merging)
            if merged.misfits or edit.mode is Mode.REPLACE:
                return merged, None
            if (
                any(each.value for space in schema.session_spaces for each in merged.rewritten.get(space, ()))
                and merged.restored_rows
            ):
                clones |= {space.name for space in schema.session_spaces}
            if not dry:
                if writes.revision > writes.feeding.revision:
                    await self._writing.wait(writes, live=0)
                lineage = await in_steps(writes.begin_admission(origin, merged))
        if not dry:
            await self._writing.wait(writes, live=0)
        return merged, KeptEntries(lineage, merged.catalog.encode(), clones)

    async def clones_to_keep(
        self, deployment: Deployment, origin: int, schema: Schema, left_out: Set[str]
    ) -> frozenset[str]:
        """Name the tables of sessions that the coming version needs by now.

        If the version may do without the clones that a build has `left_out`, that is kept true: writing a
        first session is refused.
        """
        async with self._opened(deployment) as writes:
            present = writes.catalog_of(origin).schema
            now, coming = ({space.name for space in each.session_spaces} for each in (present, schema))
            has_them_now = bool(now & left_out) or (bool(now) and coming <= left_out)
            if has_them_now and not writes.has_sessions(origin):
                writes.refuse_sessions()
            return _clones_to_keep(writes, origin, schema)

    async def make_room(
        self, deployment: Deployment, build: Build, catalog: bytes, *, dry: bool
    ) -> dict[str, int]:
        """Have writes leave room for a coming build's entries, in the segments that it keeps.

        If they have taken that room already, return the size of each table that lacks it.
        """
        async with self._turn(deployment):
            writes = self._writer.deployment(deployment.id)
            is_unwritten = not (writes.has_writes or writes.revision > writes.feeding.revision)
            if is_unwritten and not dry:
                writes.leave_room_for(build, catalog)
        if is_unwritten:
            return {}
        async with self._opened(deployment) as writes:
            overfull = await in_steps(writes.overfull_tables(build, catalog))
            if not (overfull or dry):
                writes.leave_room_for(build, catalog)
            return overfull

    def end_admission(self, deployment: Deployment) -> None:
        with contextlib.suppress(NotFoundError):
            self._writer.deployment(deployment.id).end_admission()

    async def hold_writes(self, deployment: Deployment) -> None:
        """Block writes until `release_writes`. Return once no write is being decided."""
        self._holds.add(deployment.id)
        async with self._turn(deployment):
            pass

    def release_writes(self, deployment: Deployment) -> None:
        self._holds.discard(deployment.id)

    @contextlib.asynccontextmanager
    async def being_deleted(self, deployment: Deployment) -> AsyncIterator[None]:
        """Block writes, so that none is answered after the rows have been read for the last time."""
        self._deletions.append(deployment.id)
        try:
            async with self._turn(deployment):
                pass
            yield
        finally:
            self._deletions.remove(deployment.id)

    def saved_log(self, deployment: Deployment, release: Release) -> SavedLog:
        """Return a release's log, with every write that has been decided."""
        return self._writer.deployment(deployment.id).saved_log(release.build.lineage)

    async def take_over_log(self, deployment: Deployment, saved: SavedLog, schema: Schema) -> int:
        """Store a log for the next version, and return its lineage. The caller holds writes."""
        async with self._turn(deployment):
            writes = self._writer.deployment(deployment.id)
            lineage = writes.take_over(saved, deployment.highest_version + 1, schema)
        await self._writing.wait(writes, live=0)
        return lineage

    async def store_first_log(self, deployment: str, saved: SavedLog) -> int:
        """Store a log for the first version of a deployment that is yet to be, and return its lineage."""
        lineage, stored = saved.as_first_version()
        await self._term.commit_in_stages(self._writer.expect(deployment, stored))
        return lineage

    def drop_unnamed_first_log(self, deployment: str) -> None:
        """Call this once the first version is acknowledged, or never will be."""
        self._writer.stop_expecting(deployment)
        self._writing.wake()

    def give_up_claim(self, deployment: str, claim: str) -> None:
        if self._claims.get(deployment) == claim:
            del self._claims[deployment]

    def _is_held(self, deployment: Deployment, how: Write) -> bool:
        is_blocked = deployment.id in self._holds or deployment.id in self._deletions
        return is_blocked or self._claims.get(deployment.id, how.claim) != how.claim

    def oldest_version(self, deployment: str) -> int:
        """Return the oldest version that a write would have to fit."""
        return min((release.version for release in self._writer.deployment(deployment).releases), default=0)

    async def meter_rates(self, deployment: Deployment, origin: int) -> Mapping[str, Mapping[bytes, bytes]]:
        """Return the present rates of its direct meters' rows, which say where their buckets are."""
        registers = self.release_to_edit(deployment, origin).build.registers
        if not any(each.name.startswith(BUCKETS_PREFIX) for each in registers):
            return {}
        # The stored entries are damaged, and this very edit may repair them.
        with contextlib.suppress(NotFoundError):
            async with self._opened(deployment) as writes:
                return rates_of_direct_meters(writes.view(writes.release_of(origin)))
        return {}

    def write_count(self, deployment: str) -> int:
        return self._writer.deployment(deployment).write_count

    async def _write(
        self,
        name: str,
        check: Callable[[Schema], Awaitable[Checked]],
        how: Write,
        tenant: str | None,
        confirm: Confirm | None = None,
    ) -> WriteOutcome:
        """Decide a write against the very version for which it was confirmed and checked."""
        deployment, is_charged = intent.find(self._state, name), False
        guard, payer, schema = commit_guard(), tenant or deployment.id, None
        while True:
            writes = self._writer.deployment(deployment.id)
            while not writes.is_open:
                async with self._opened(deployment):
                    pass
            release, checked_for, schema = writes.latest, schema, writes.schema
            if confirm:
                await confirm(release)
            if schema is not checked_for:
                updates = await check(schema)
            if not is_charged:
                if any(map(takes_room, updates)):
                    require_room(self._term, tenant)
                is_charged = True
                if wait_s := self._rates.wait_s(payer, sum(map(weight, updates)), time.monotonic()):
                    await asyncio.sleep(wait_s)
            if owed_s := self._byte_rates.owed_s(payer, time.monotonic()):
                await asyncio.sleep(owed_s)
            await self._writing.until_history_has_room(deployment.id)
            await self._until_writable(deployment, how)
            async with self._opened(deployment) as writes:
                await in_steps(writes.count_banks())
                is_overtaken = not writes.is_ready_to_decide or self._is_held(deployment, how)
                is_overtaken |= self._byte_rates.owed_s(payer, time.monotonic()) > _OWED_IN_PASSING_S
                is_overtaken |= self._writer.has_full_history(deployment.id)
                if not is_overtaken and writes.schema is schema and writes.latest.version == release.version:
                    bytes_before = writes.written_bytes
                    written = await in_steps(
                        writes.decide(replace(how, updates=updates)), lambda: guard(self._state)
                    )
                    self._byte_rates.charge(payer, writes.written_bytes - bytes_before, time.monotonic())
                    self.give_up_claim(deployment.id, how.claim)
                    if how.claim and how.is_dry_run and not written.rejections:
                        self._claims[deployment.id] = how.claim
                    break
        is_all_rejected = written.rejections and (
            how.atomic or len(written.rejections) == count_updates(updates)
        )
        has_changed_nothing = how.is_dry_run or is_all_rejected
        live = 0 if has_changed_nothing else written.revision
        ports = await self._writing.wait(writes, live=live, where_reachable=how.where_reachable)
        return replace(written, unreachable_ports=ports) if ports else written

    async def _until_writable(self, deployment: Deployment, how: Write) -> None:
        """Wait for an edit or a claim, and for the hosts to show that the store is not behind."""
        deadline_s = time.monotonic() + writer.LONGEST_WAIT_S
        while not self.frozen and (
            self._is_held(deployment, how) or self._writer.awaits_a_host(deployment.id)
        ):
            if self._writing.has_ended:
                raise DeposedError("This orchestrator no longer leads.")
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    "Nothing is written yet: it waits for an edit, an atomic batch or a switch."
                )
            await asyncio.sleep(_POLL_S)
        if self.frozen:
            raise UnavailableError(self.frozen)

    def _turn(self, deployment: Deployment) -> asyncio.Lock:
        return self._turns.setdefault(deployment.id, asyncio.Lock())

    @contextlib.asynccontextmanager
    async def _opened(self, deployment: Deployment) -> AsyncIterator[DeploymentWrites]:
        """Take a deployment's turn, with the entries of all its versions in memory."""
        async with self._turn(deployment):
            writes = self._writer.deployment(deployment.id)
            while not writes.is_open:
                for name in writes.missing_catalogs():
                    writes.catalogs[name] = Catalog.decode(await self._blobs.get(name))
                if not writes.missing_catalogs():
                    await in_steps(writes.open())
            yield writes

    # For the leader

    @property
    def lagging(self) -> frozenset[int]:
        return self._writer.lagging

    @property
    def outlived(self) -> frozenset[int]:
        return self._writer.outlived

    @property
    def failing(self) -> frozenset[str]:
        return self._writer.failing

    @property
    def is_behind(self) -> bool:
        """Whether a switch has writes that the store lacks."""
        return self._writer.is_behind

    def follow(self, situation: Situation) -> None:
        self._state = situation.state
        self._writer.follow(situation)
        self._writing.wake()

    def hear(self, node: str, fed: Fed) -> None:
        self._writer.hear(node, fed)
        self._writing.wake()

    async def run(self, on_caught_up: Callable[[], None]) -> None:
        await self._writing.run(on_caught_up)


def _clones_to_keep(writes: DeploymentWrites, origin: int, schema: Schema) -> frozenset[str]:
    """Name the session tables that a new version must keep.

    If any session is written, it may leave out only the clones that are already left out.
    """
    names = frozenset(space.name for space in schema.session_spaces if writes.has_sessions(origin))
    return names.difference(tables_left_out(writes.release_of(origin).chain.warnings))
