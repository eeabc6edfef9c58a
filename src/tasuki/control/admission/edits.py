"""The way of an edit up to its acknowledgement. Solvers only propose: the gate decides, in the leader."""

import asyncio
import contextlib
import secrets
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice
from typing import TypeVar

import structlog

from tasuki.control.admission.builds import Compiled, Job, compile_version
from tasuki.control.admission.request import Request, check_deliveries
from tasuki.control.admission.solvers import PlaceJob, Solvers
from tasuki.control.leader import Leader
from tasuki.errors import ConflictError, ForbiddenError, UnavailableError
from tasuki.fabric import Refusal, Service, check_endpoints
from tasuki.place import Chain, Occupancy, Placement, split_limits
from tasuki.rollout import (
    Build,
    Move,
    Receipt,
    Situation,
    State,
    Tenant,
    intent,
    occupancy,
    releases_of,
    switches_to_avoid,
    tenancy,
    version_key,
)
from tasuki.split import Limits
from tasuki.wire.directory import Directory

EDIT_SEARCH_S = 1.0
FIRST_SEARCH_S = 3.0
LAST_CHANCE_SEARCH_S = 8.0
QUEUE_SEARCH_S = 5.0
"""However many first versions wait, their searches together should take about this long."""
MOST_SPLITS = 8
RELEASE_WAIT_S = 10.0
RELEASE_POLL_S = 0.05
MOST_CONFLICTS = 12

Fitted = TypeVar("Fitted")
log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Caller:
    """`tenant` and `rights` are None for the operator."""

    name: str
    tenant: str | None = None
    rights: Tenant | None = None


@dataclass(frozen=True, slots=True)
class Proposal:
    compiled: Compiled
    placement: Placement


class Admission:
    def __init__(
        self, leader: Leader, solvers: Solvers, directory: Directory, deliver_to_networks: Sequence[str]
    ) -> None:
        self._leader = leader
        self._solvers = solvers
        self._directory = directory
        self._deliver_to_networks = deliver_to_networks
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._under_way: dict[str, str | None] = {}

    async def submit(
        self,
        request: Request,
        body: bytes,
        caller: Caller,
        *,
        idempotency_key: str | None = None,
        base_version: int | None = None,
        restores: int | None = None,
    ) -> Receipt | Refusal:
        """A receipt is the acknowledgement. Anything else has changed nothing, but for UnavailableError."""
        async with self._locks.setdefault(request.name, asyncio.Lock()):
            edit = replace(self._edit(request, caller), idempotency_key=idempotency_key, restores=restores)
            if receipt := intent.earlier_answer(
                self._leader.state, edit.name, idempotency_key, document=edit.document, restores=restores
            ):
                return receipt
            if base_version not in (None, edit.version - 1):
                raise ConflictError(f"{request.name} is at version {edit.version - 1}, not {base_version}.")
            with self._within_quota(request.name, caller):
                await self._check(edit, request, caller)
                store, tenant = partial(self._store, edit, body), caller.tenant
                outcome = await self.first_that_fits(edit.deployment, edit.version, request, tenant, store)
            if isinstance(outcome, Refusal):
                return outcome
            version = outcome.versions[version_key(edit.deployment, edit.version)]
            return Receipt(request.digest, edit.version, version.metadata_bytes, outcome.serial, restores)

    async def dry_run(self, request: Request, caller: Caller) -> Proposal | Refusal:
        async def propose(compiled: Compiled) -> Proposal | Refusal:
            async with self._solvers.placing:
                placement = await self.place(edit.deployment, compiled.build.chain)
            return placement if isinstance(placement, Refusal) else Proposal(compiled, placement)

        edit = self._edit(request, caller)
        await self._check(edit, request, caller)
        return await self.first_that_fits(edit.deployment, edit.version, request, caller.tenant, propose)

    def _edit(self, request: Request, caller: Caller) -> intent.Edit:
        state = self._leader.state
        known = state.named(request.name)
        if known and caller.tenant not in (None, known.tenant):
            raise ForbiddenError(f"The name {request.name} is taken.")
        deployment = known.id if known else f"{request.name}@{secrets.token_hex(4)}"
        version = known.version + 1 if known else 1
        return intent.Edit(
            deployment,
            request.name,
            caller.tenant or tenancy.tenant_of(state, request.name),
            caller.name,
            version,
            request.digest,
        )

    async def first_that_fits(
        self,
        deployment: str,
        version: int,
        request: Request,
        tenant: str | None,
        fit: Callable[[Compiled], Awaitable[Fitted | Refusal]],
    ) -> Fitted | Refusal:
        """Tries the best split first. Each later one gives up bytes to suit the room that is left."""
        situation = self._leader.situation()
        refusals: list[Refusal] = []
        async for limits in _limits_to_try(situation, deployment, request.service):
            job = replace(await self.job(deployment, version, request, limits), may_keep_split=not refusals)
            compiled = await self._compile(job, tenant, insist=not refusals)
            outcome = compiled if isinstance(compiled, Refusal) else await fit(compiled)
            if not isinstance(outcome, Refusal):
                return outcome
            refusals.append(outcome)
            if isinstance(compiled, Refusal) and _is_final(compiled, situation):
                break
        return refusals[0]

    async def _compile(self, job: Job, tenant: str | None, *, insist: bool) -> Compiled | Refusal:
        async with self._solvers.turn(tenant):
            search_s = self._search_s(job) if insist else EDIT_SEARCH_S
            compiled = await self._solvers.run(partial(compile_version, job, search_s))
            if insist and isinstance(compiled, Refusal) and not any(r.proven for r in compiled.reasons):
                longer = partial(compile_version, replace(job, improve=True), LAST_CHANCE_SEARCH_S)
                return await self._solvers.run(longer)
            return compiled

    @contextlib.contextmanager
    def _within_quota(self, name: str, caller: Caller) -> Iterator[None]:
        """Deployments that are still being placed count too, or requests side by side would all pass."""
        if caller.tenant and caller.rights:
            coming = {other for other, tenant in self._under_way.items() if tenant == caller.tenant}
            tenancy.check_quota(self._leader.state, caller.tenant, caller.rights, name, coming)
        self._under_way[name] = caller.tenant
        try:
            yield
        finally:
            del self._under_way[name]

    async def _check(self, edit: intent.Edit, request: Request, caller: Caller) -> None:
        """Waits for a VNI that is being released, so that to delete and apply again just works."""
        check_endpoints(request.service, self._leader.network.fabric)
        receivers = self._deliver_to_networks
        if caller.rights:
            tenancy.check_rights(caller.rights, request.service)
            if caller.rights.receivers is not None:
                receivers = caller.rights.receivers
        check_deliveries(request.service, receivers, self._directory)
        deadline_s = time.monotonic() + RELEASE_WAIT_S
        while True:
            try:
                return intent.check_vnis(self._leader.state, edit.deployment, request.service)
            except UnavailableError:
                if time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(RELEASE_POLL_S)

    async def job(self, deployment: str, version: int, request: Request, limits: Limits) -> Job:
        state = self._leader.state
        known = state.deployments.get(deployment)
        earlier = tuple(release.build for release in releases_of(state, known)) if known else ()
        digests = {bank for build in earlier for bank in build.banks}
        digests.update(build.split for build in earlier[-1:])
        with self._leader.blobs.reading(state):
            blobs = {digest: await self._leader.blobs.get(digest) for digest in digests}
        return Job(
            deployment,
            version,
            request,
            limits,
            earlier,
            blobs,
            self._solvers.target_compiler,
        )

    def _search_s(self, job: Job) -> float:
        if job.earlier:
            return EDIT_SEARCH_S
        fair_s = QUEUE_SEARCH_S * self._solvers.splitters / self._solvers.waiting
        return min(FIRST_SEARCH_S, max(EDIT_SEARCH_S, fair_s))

    async def _store(self, edit: intent.Edit, body: bytes, compiled: Compiled) -> State | Refusal:
        blobs = {**compiled.blobs, edit.document: body}
        async with self._leader.blobs.holding(blobs):
            return await self.place_and_commit(
                edit.deployment,
                compiled.build,
                lambda placement, s: intent.acknowledge(s, edit, compiled.build, placement),
            )

    async def place_and_commit(
        self,
        deployment: str,
        build: Build,
        commit: Callable[[Placement, Situation], State | Refusal],
        *,
        move: Move | None = None,
    ) -> State | Refusal:
        """Tries again whenever the gate finds that another deployment took the room first."""
        async with self._solvers.placing:
            for attempt in range(MOST_CONFLICTS):
                placement = await self.place(deployment, build.chain, move=move, seed=attempt)
                if isinstance(placement, Refusal):
                    return placement
                outcome = await self._leader.change(partial(commit, placement))
                if isinstance(outcome, State):
                    return outcome
                log.info(
                    "the gate turned a placement back", deployment=deployment, why=outcome.reasons[0].message
                )
        raise UnavailableError(f"Other changes kept taking the room for {build.chain.name}.")

    async def place(
        self,
        deployment: str,
        chain: Chain,
        *,
        move: Move | None = None,
        seed: int = 0,
        loosely: bool = False,
    ) -> Placement | Refusal:
        """A move says what to avoid. An edit moves copies off absent switches only if there is room."""
        situation = self._leader.situation()
        state = situation.state
        known = state.deployments.get(deployment)
        absent = switches_to_avoid(situation)
        previous = move.old if move else state.release(known.target if known else None)
        job = PlaceJob(
            chain,
            await asyncio.to_thread(occupancy, situation, besides=deployment),
            previous=intent.placed(previous),
            successor=intent.placed(move.successor if move else None),
            serving=intent.placed(state.release(known.serving)) if known else None,
            avoid=move.avoid if move else absent,
            seed=seed,
            loosely=loosely,
        )
        placement = await self._solvers.place(job)
        if isinstance(placement, Refusal):
            log.info("no placement", deployment=deployment, why=placement.reasons[0].message)
            if absent and move is None:
                return await self._solvers.place(replace(job, avoid=frozenset()))
        return placement


async def _limits_to_try(situation: Situation, deployment: str, service: Service) -> AsyncIterator[Limits]:
    """The first nearly always fits and does not depend on the room, so that is added up only afterwards."""
    choices = partial(split_limits, situation.network, service, avoid=switches_to_avoid(situation))
    yield next(choices(Occupancy()))
    room = await asyncio.to_thread(occupancy, situation, besides=deployment)
    for limits in islice(choices(room), 1, MOST_SPLITS):
        yield limits


def _is_final(refusal: Refusal, situation: Situation) -> bool:
    """Later limits are tighter, unless they are those of another model."""
    models = {switch.model for switch in situation.fabric.switches.values() if switch.model.stages}
    return len(models) <= 1 or any(reason.code == "unsupported" for reason in refusal.reasons)
