"""A P4Runtime call's view of a deployment as one switch."""

import asyncio
import contextlib
import contextvars
import copy
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Hashable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, TypeVar

from cachetools import LRUCache
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.callers import require_token
from tasuki.control.compiling.pipeline_configs import Config, load_config
from tasuki.control.http.access import RequestContext
from tasuki.control.inspection.register_orders import Settled
from tasuki.control.leading import refusals
from tasuki.control.leading.leader import Leader
from tasuki.control.tenants.gates import NamedLocks
from tasuki.entries import ContentsView
from tasuki.entries.items import encode
from tasuki.errors import ConflictError, DeposedError, NotFoundError, UnavailableError
from tasuki.forwarding.cpu_port import Origin
from tasuki.p4runtime.arbitration import Arbitration
from tasuki.p4runtime.pipeline import PipelineInfo
from tasuki.p4runtime.strings import Translator, carried_over
from tasuki.rollout import Deployment, Generation, Release, version_key
from tasuki.rollout.model.message_forms import version_that_reads
from tasuki.split import tables_left_out
from tasuki.system.timeouts import within
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.relay import RETURN_WITHIN_S
from tasuki.writes import Repeatable, WriteOutcome

CACHED_PIPELINES_BYTES = 192 << 20
PASSING_ERRORS = (ConflictError, NotFoundError, UnavailableError)
_POLL_S = 0.01
STALL_S = 2.0
"""A relay may give up on a leader that has stalled, or kept a probe waiting, for this long."""


Found = TypeVar("Found")


class SegmentHost(NamedTuple):
    switch: str
    segment: str


class Pipelines:
    """The configs that controllers have lately needed, by their document's digest and the tables left out."""

    def __init__(self) -> None:
        self._configs: LRUCache[tuple[str, tuple[str, ...]], Config] = LRUCache(
            CACHED_PIPELINES_BYTES, getsizeof=lambda config: min(config.size_bytes, CACHED_PIPELINES_BYTES)
        )

    async def of(
        self, name: str, document: str, leader: Leader, tenant: str | None, left_out: tuple[str, ...] = ()
    ) -> Config:
        if (config := self._configs.get((document, left_out))) is None:
            body = await leader.blobs.get(document)
            config = self._configs[document, left_out] = await leader.workers.run(
                partial(load_config, name, body, left_out), tenant, is_urgent=True
            )
        return config


@dataclass(slots=True)
class Controllers:
    """What all the calls to one deployment share. `streams` are by their idempotency keys.

    The primaries that the arbiter has inherited are waited for until `inherited_until_s`, and the primaries
    that have been cut off since until `awaited_until_s`.
    """

    arbiter: Arbitration = field(default_factory=Arbitration)
    streams: dict[str, Hashable] = field(default_factory=dict)
    cells_turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    settled_orders: Settled = field(default_factory=lambda: defaultdict(set))
    arrays: NamedLocks = field(default_factory=NamedLocks)
    """By a counter's or a register's name. Reads share one, and a Write that sets cells has it alone."""
    settings_turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    strings_turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    numbers_in_use: dict[tuple[int, int], dict[str, set[int]]] = field(default_factory=dict)
    """The last search for strings' numbers, under the version and the count of HTTP writes that it saw."""
    next_packet_outs: dict[Hashable, Callable[[], tuple[str, int] | None]] = field(default_factory=dict)
    """By stream, what gives the role and the place of its oldest waiting packet-out."""
    inherited_until_s: float = 0.0
    awaited_until_s: float = 0.0
    _changes: set[asyncio.Event] = field(default_factory=set)
    _awake_s: float | None = None
    _stalled_s: float | None = None
    _shared: asyncio.Task[None] | None = None
    _sharers: int = 0

    async def share(self, work: Callable[[], Coroutine[None, None, None]]) -> None:
        """Run `work` once for all the streams that wait here, and until the last of them has ended.

        It is the leader's own, and so outlasts the token of the stream that began it.
        """
        if self._shared is None or self._shared.done():
            self._shared = asyncio.create_task(work(), context=contextvars.Context())
        self._sharers += 1
        try:
            await asyncio.shield(self._shared)
        finally:
            self._sharers -= 1
            if not self._sharers:
                self._shared.cancel()
                self._shared = None

    def note_awake(self, now_s: float) -> None:
        """Each stream calls this twice a second, so a longer gap shows that the leader has stood still."""
        if self._awake_s is not None and now_s - self._awake_s > STALL_S:
            self._stalled_s = now_s
        self._awake_s = now_s

    def note_stall(self, now_s: float) -> None:
        self._stalled_s = now_s

    def were_cut_off(self, now_s: float) -> bool:
        """Say whether streams that end now may have been ended by their relays, and not their controllers."""
        self.note_awake(now_s)
        return self._stalled_s is not None and now_s - self._stalled_s < STALL_S

    @contextlib.contextmanager
    def changing(self) -> Iterator[None]:
        """Mark a primary's change as under way."""
        has_ended = asyncio.Event()
        self._changes.add(has_ended)
        try:
            yield
        finally:
            self._changes.discard(has_ended)
            has_ended.set()

    async def finish_changes(self) -> None:
        """Wait for the changes under way, so that a new primary reads all that the old primary wrote."""
        for has_ended in list(self._changes):
            await has_ended.wait()


def deposed_midway() -> GRPCError:
    """The answer to a former primary's repeat. A denial would say that nothing has changed."""
    return GRPCError(Status.ABORTED, "This controller is no longer the primary. The call may be partly made.")


def binding(
    context: RequestContext, full_name: str, repeatable: Repeatable | None, election_id: p4r.Uint128
) -> contextlib.AbstractAsyncContextManager[None]:
    """Serve a call after any copy of it that is under way, unless a copy has been turned down."""
    if repeatable is None:
        return contextlib.nullcontext()
    keyed = context.keyed_by(f"{repeatable.key}\n{full_name}", repeatable.request)
    return refusals.binding(context.leader, keyed, variant=f"{election_id.high} {election_id.low}")


@dataclass(frozen=True, slots=True)
class TenantSwitch:
    """`found` is the deployment as it was when the call came."""

    context: RequestContext
    found: Deployment
    device_id: int
    controllers: Controllers
    pipelines: Pipelines
    first_sent_s: float | None = None
    """When the call was first sent, if it says that it may be a repeat."""

    @property
    def age_s(self) -> float:
        return 0.0 if self.first_sent_s is None else time.monotonic() - self.first_sent_s

    @property
    def leader(self) -> Leader:
        return self.context.leader

    @property
    def deployment(self) -> Deployment:
        """The deployment's present record. Raises if it was deleted, even if its name was reused."""
        deployment = self.leader.state.deployments.get(self.found.id)
        if deployment is None or deployment.target is None:
            raise NotFoundError(f"{self.found.name} is deleted.")
        return deployment

    @property
    def serving(self) -> Release | None:
        """The release that a packet would meet now."""
        current = self.leader.state.current(self.found.id)
        return self.leader.state.release(current.release) if current else None

    def document(self, version: int) -> str:
        """Return the digest of a version's document, or else of the next version that is kept.

        Tasuki 0.3.0 forgot even the serving version, once ten later ones waited.
        """
        versions, numbers = self.leader.state.versions, range(version, self.deployment.version + 1)
        for kept in filter(None, (versions.get(version_key(self.found.id, each)) for each in numbers)):
            return kept.document
        raise NotFoundError(f"{self.found.name} has no version {version}.")

    async def config(self, version: int | None = None) -> Config:
        """Return a version's config. The latest is the one that reads and writes refer to."""
        document = self.document(version or self.deployment.version)
        latest = self.leader.state.release(self.deployment.target)
        left_out = tables_left_out(latest.chain.warnings if latest else ())
        return await self.pipelines.of(self.found.name, document, self.leader, self.context.tenant, left_out)

    async def serving_pipeline(self) -> PipelineInfo:
        """Return the serving version's pipeline. Later versions make no digests, and age no rows."""
        return (await self.config(self.serving.version if self.serving else None)).pipeline

    async def pipeline_of(self, origin: Origin) -> PipelineInfo | None:
        """Return what reads the messages of a generation, however old. It is None if nothing can any more."""
        state = self.leader.state
        generations = state.generations.by_deployment.get(self.found.id, ())
        release = next(
            (state.release(each.release) for each in generations if each.number == origin.generation), None
        )
        version = version_that_reads(state, self.found.id, release.version if release else origin.version)
        return None if version is None else (await self.config(version)).pipeline

    async def look(self, pick: Callable[[ContentsView], Found]) -> Found:
        """Read the entries that packets meet. The tenant's read rate must not delay or end its stream."""
        while True:
            serving = self.serving
            try:
                return (
                    await self.leader.entries.read(self.found.name, pick, of=serving, is_charged=False)
                ).found
            except UnavailableError:
                if self.serving == serving:
                    raise

    def hosts_in(self, generation: Generation, is_wanted: Callable[[str], bool]) -> Iterator[SegmentHost]:
        """Find the copies that a generation's packets may meet, of the segments that have a wanted table."""
        if (release := self.leader.state.release(generation.release)) is None:
            return
        for segment, copies in zip(release.chain.segments, generation.hosts, strict=False):
            if any(
                is_wanted(release.build.sharding.whole_name(table.name)) for table in segment.needs.tables
            ):
                yield from (
                    SegmentHost(copy, segment.id) for copy in copies if copy in generation.routing.lasting
                )

    def disputed_cells(self, number: int) -> set[tuple[str, int]]:
        """Return each register and value that is another member in a version than in the one that serves."""
        version, serving = self.leader.state.versions.get(version_key(self.found.id, number)), self.serving
        disputed = version.disputed if version and serving and serving.version < number else ()
        return {(name, n) for (kind, name, *_), numbers in disputed if kind == "register" for n in numbers}

    def translator(self, pipeline: PipelineInfo) -> Translator:
        """Return what translates a version's messages, with the strings that have numbers now."""
        state, fields = self.leader.state, pipeline.strings
        numbers, types = state.strings.get(self.found.id, {}), state.string_types.get(self.found.id, {})
        return Translator(fields, carried_over(numbers, types, fields.types)[0])

    @staticmethod
    def repeatable(
        call: calls.Call,
        request: p4r.WriteRequest | p4r.SetForwardingPipelineConfigRequest,
        parts: list[bytes],
    ) -> Repeatable | None:
        """Identify a request that has an idempotency key. Its repeat may come with a higher election id.

        `parts` are those that `framing` has taken out of it.
        """
        if not (key := calls.header(call, calls.IDEMPOTENCY_KEY)):
            return None
        bare = copy.copy(request)
        bare.ClearField("election_id")
        return Repeatable.of(key, encode([bare.DESCRIPTOR.name, bare.SerializeToString(), *parts]))

    def require_own(self, earlier: WriteOutcome | None) -> None:
        """Raise if what is left of a repeated request was meant for a deployment that has been deleted."""
        if earlier and earlier.is_a_predecessors:
            raise NotFoundError(f"{self.found.name} was deleted while this was under way. This is another.")

    def require_device(self, device_id: int) -> None:
        if device_id != self.device_id:
            raise GRPCError(Status.NOT_FOUND, f"This is device {self.device_id}, not {device_id}.")

    async def require_primary(
        self, request: p4r.WriteRequest | p4r.SetForwardingPipelineConfigRequest
    ) -> None:
        """Raise unless the caller is the primary.

        A primary's call may return ahead of its stream, on another connection, so the stream is waited for.
        """
        arbiter, deadline_s = self.controllers.arbiter, time.monotonic() + RETURN_WITHIN_S
        while arbiter.awaits_sender(request) and time.monotonic() < deadline_s:
            await asyncio.sleep(_POLL_S)
            self.require_access()
        await self.require_primary_now(request)

    async def require_primary_now(
        self, request: p4r.WriteRequest | p4r.SetForwardingPipelineConfigRequest
    ) -> None:
        """Raise unless the caller is the primary now.

        The end of a term also ends its primaries' streams, so the term is confirmed before a caller is
        denied.
        """
        try:
            self.controllers.arbiter.require_primary(request)
        except GRPCError:
            await self.leader.term.confirm()
            self.require_access()
            raise

    async def wait_for_what_was_cut_short(self) -> None:
        """A batch that the last leader left half done keeps its turn, for as long as it may be repeated."""
        deadline_s = self.leader.began_s + RETURN_WITHIN_S
        while self.leader.entries.has_cut_short(self.deployment):
            if time.monotonic() >= deadline_s:
                self.leader.entries.give_up_cut_short(self.deployment)
                return
            await asyncio.sleep(_POLL_S)
            self.require_access()

    def require_access(self) -> None:
        """Raise if a call that has lasted may not go on: its leader, its token or its deployment has gone."""
        if self.context.server.leader is not self.leader:
            raise DeposedError("This orchestrator no longer leads.")
        require_token(self.leader.state)
        _ = self.deployment

    async def watch_access(self) -> None:
        """Never returns. It raises as `require_access` does, within half a second."""
        while True:
            await self.watch_access_briefly()

    async def watch_access_briefly(self) -> None:
        with contextlib.suppress(TimeoutError):
            await within(self.leader.term.lost(), 0.5)
            raise DeposedError("This orchestrator no longer leads.")
        self.require_access()
        self.controllers.note_awake(time.monotonic())
