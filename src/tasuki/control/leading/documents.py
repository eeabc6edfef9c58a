"""Has workers parse and compile deployments' documents, and gives them the blobs that this takes."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import cast

from tasuki.control.compiling.builds import TargetCompiler, blobs_needed, compile_version, same_entries
from tasuki.control.compiling.head_start import begin_compiling
from tasuki.control.compiling.request import ParsedRequest, read_request, read_sent_request
from tasuki.control.leading.repeats import Compilations
from tasuki.control.persistence.blobs import Blobs
from tasuki.control.persistence.store_room import require_room_for_version
from tasuki.control.pool.worker import send_interim
from tasuki.control.pool.workers import HeadStart, Workers
from tasuki.entries import ContentsView
from tasuki.entries.large_files import StoredDocument
from tasuki.errors import NotFoundError
from tasuki.fabric import Reason, Refusal
from tasuki.place import first_limits
from tasuki.rollout import (
    Compiled,
    CompileJob,
    Deployment,
    Draft,
    Situation,
    State,
)
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.split import Limits
from tasuki.store import LeaderTerm
from tasuki.writes import KeptEntries


@dataclass(frozen=True, slots=True)
class _EarlySearch:
    """A head start on an edit's search, which supposes the last version's limits and the program as sent."""

    work: HeadStart
    last_split: str
    limits: Limits
    sent: ParsedRequest | None = None

    def is_for(self, job: CompileJob, request: ParsedRequest) -> bool:
        """Say whether it is worth waiting for. The compiler checks exactly whether its result may be used."""
        if self.sent is None or _program_of(self.sent) != _program_of(request):
            return False
        return job.limits == self.limits and [build.split for build in job.earlier[-1:]] == [self.last_split]


def _program_of(request: ParsedRequest) -> object:
    """Return its program, with the key changes of the tables that are still there."""
    gone = set(request.removed_counters.values())
    return request.program, {name: each for name, each in request.key_changes.items() if name not in gone}


@dataclass(frozen=True, slots=True)
class EditDocument:
    """A deployment's body as it was sent, and as a worker has parsed it.

    It may have entries that it keeps, and how many written rows its own must fit beside in some tables.
    Its own rows keep the buckets that they have by the present `meter_rates`.
    `ended_rows` warn of the rows whose counts and buckets do not outlast a change of keys.
    `blobs` are stored with it. Writes go on while it is compiled, so `revise` is shown each build, and
    returns the document to compile instead if they have made that build wrong. Before any of that, `trial` is
    shown the document, with its `merged_rows` if it keeps entries. Any result but None is the answer.
    A worker may have a `head_start` on compiling it. One that is brought back has a `saved_inheritance`.
    """

    body: bytes
    request: ParsedRequest
    kept: KeptEntries | None = None
    written_rows: Mapping[str, int] | None = None
    meter_rates: Mapping[str, Mapping[bytes, bytes]] | None = None
    ended_rows: tuple[Reason, ...] = ()
    merged_rows: ContentsView | None = None
    blobs: Mapping[str, bytes] = field(default_factory=dict)
    revise: "Callable[[EditDocument, Compiled], Awaitable[EditDocument | None]] | None" = None
    trial: "Callable[[EditDocument], Awaitable[object]] | None" = None
    head_start: _EarlySearch | None = None
    saved_inheritance: Inheritance | None = None


@dataclass(frozen=True, slots=True)
class Documents:
    """For one leader's term. `state` gives the state in force, and `situation` the latest situation."""

    term: LeaderTerm
    blobs: Blobs
    workers: Workers
    target_compiler: TargetCompiler
    state: Callable[[], State]
    situation: Callable[[], Situation]

    async def read(self, name: str, body: bytes, tenant: str | None) -> EditDocument:
        """Parse a deployment's document in a worker, where it can harm only its sender's share."""
        return await self._document(body, await self.workers.run(partial(read_request, name, body), tenant))

    async def read_sent(
        self, name: str, sent: bytes | Path, tenant: str | None, earlier: StoredDocument | None = None
    ) -> EditDocument:
        """Parse a document that a user has just sent. It may have more forms than a stored one."""
        known = self.state().named(name)
        known = known if known and tenant in (None, known.tenant) else None
        head_start = await self._head_start(known, sent, tenant) if known else None
        reading = partial(read_sent_request, name, sent, earlier)
        request, plain = await self.workers.run(reading, tenant, deployment=known.id if known else None)
        document = await self._document(plain or cast(bytes, sent), request)
        return replace(document, head_start=head_start and replace(head_start, sent=request))

    async def _head_start(
        self, known: Deployment, sent: bytes | Path, tenant: str | None
    ) -> _EarlySearch | None:
        builds = [release.build for release in self.state().releases_of(known)]
        if isinstance(sent, Path) or not builds or not (last_split := self.blobs.cached(builds[-1].split)):
            return None
        last, now = builds[-1], self.situation()
        limits = first_limits(now.network, last.chain.service, now.switches_to_avoid())
        job = partial(
            begin_compiling, known.name, sent, last.source, last_split, limits, now.policy.edit_search_s
        )
        work = self.workers.head_start(job, tenant, known.id)
        return _EarlySearch(work, last.split, limits) if work else None

    async def read_amended(self, original: EditDocument, body: bytes, tenant: str | None) -> EditDocument:
        """Parse a document that has the rows of the `original`. The store may not have the rows yet."""
        request = await self.workers.run(partial(read_request, original.request.name, body), tenant)
        amended = await self._document(body, replace(request, row_texts=original.request.row_texts))
        return replace(amended, head_start=original.head_start)

    async def _document(self, body: bytes, request: ParsedRequest) -> EditDocument:
        texts = {name: held or await self.blobs.get(name) for name, held in request.row_texts.items()}
        return EditDocument(body, replace(request, row_texts=texts), blobs=texts)

    async def compile(
        self,
        job: CompileJob,
        document: EditDocument | None,
        tenant: str | None,
        done: Compilations | None = None,
    ) -> Compiled | Draft | Refusal:
        """Carry out a job for a submitted `document`, or else for the stored one that the job names."""
        if document and document.request.digest != job.document:
            document = None  # A request that makes room has other deployments split too.
        is_submitted = document is not None
        if document and document.saved_inheritance:
            job = replace(job, inheritance=document.saved_inheritance)
        with self.blobs.reading(self.state()):
            earlier = {}
            for digest in blobs_needed(job):
                # The blob is damaged, and this very edit may repair it.
                with contextlib.suppress(NotFoundError):
                    earlier[digest] = await self.blobs.get(digest)
            if document is None:
                document = await self.read(job.name, await self.blobs.get(job.document), tenant)
                build = job.own_build or job.earlier[-1]
                document = replace(document, kept=same_entries(build, await self.blobs.get(build.catalog)))
        if document.head_start and document.head_start.is_for(job, document.request):
            await document.head_start.work.hand_over()
        takes_a_draft = job.takes_a_draft
        while True:
            compiling = partial(
                compile_version,
                job,
                document.request,
                earlier,
                self.target_compiler,
                document.kept,
                document.written_rows,
                document.meter_rates,
                document.ended_rows,
                send_interim if takes_a_draft else None,
            )
            draft: asyncio.Future[Draft] = asyncio.Future()
            run = partial(
                self.workers.run,
                compiling,
                tenant,
                is_long=job.improve,
                deployment=job.deployment,
                on_interim=draft.set_result,
            )
            # How long a first version may be searched depends on how many others wait just then.
            inputs = replace(job, search_s=0), earlier.keys(), document.kept, document.written_rows
            compiled = await (done.outcome(inputs, run, draft) if done and is_submitted else run())
            if is_submitted and not isinstance(compiled, Refusal):
                blobs = {**compiled.blobs, **document.blobs, job.document: document.body}
                require_room_for_version(self.term, self.state(), tenant, blobs)
                compiled = replace(compiled, blobs=blobs) if isinstance(compiled, Compiled) else compiled
            if not isinstance(compiled, Compiled) or document.revise is None:
                return compiled
            if (revised := await document.revise(document, compiled)) is None:
                return compiled
            document, takes_a_draft = revised, False
