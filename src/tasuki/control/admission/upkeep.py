"""Work that nobody asked for: copies moved off absent switches, and better splits of what already runs."""

import asyncio
import contextlib
import time
from collections.abc import Coroutine
from dataclasses import replace
from functools import partial

import structlog

from tasuki.control.admission.builds import Compiled, compile_version
from tasuki.control.admission.edits import Admission
from tasuki.control.admission.request import Request, read_request
from tasuki.control.admission.solvers import PLACERS, Solvers
from tasuki.control.leader import Leader
from tasuki.errors import ConflictError, UnavailableError
from tasuki.fabric import Refusal
from tasuki.place import Chain, Occupancy, Placement, split_limits
from tasuki.rollout import Deployment, Release, Situation, State, intent, version_key, wanted_moves

LOOK_EVERY_S = 0.25
QUIET_S = 10.0
IMPROVE_SEARCH_S = 12.0
WORTH_BYTES = 0.04
WORTH_SEGMENTS = 0.2
"""A better split reprograms most of its switches, so it must save this share of bytes or segments."""

log = structlog.get_logger()


class Upkeep:
    def __init__(self, leader: Leader, admission: Admission, solvers: Solvers) -> None:
        self._leader = leader
        self._admission = admission
        self._solvers = solvers
        self._moving: set[str] = set()
        # A drain moves most deployments at once, and an edit must not wait in line behind them all.
        self._placing = asyncio.Semaphore(PLACERS - 1)
        self._improving: set[str] = set()
        self._tried_splits: dict[str, str] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                if self._leader.frozen or not self._leader.has_heard_of_all:
                    continue
                situation = self._leader.situation()
                for name, avoid in wanted_moves(situation).items():
                    deployment = situation.state.deployments[name]
                    target = situation.state.release(deployment.target)
                    if target and name not in self._moving:
                        self._moving.add(name)
                        tasks.create_task(_busy(self._moving, name, self._move(deployment, target, avoid)))
                if chosen := self._next_to_improve(situation):
                    self._improving.add(name := chosen[0].id)
                    tasks.create_task(_busy(self._improving, name, self._improve(situation, *chosen)))

    async def _move(self, deployment: Deployment, old: Release, avoid: frozenset[str]) -> None:
        """If the segments fit nowhere else it splits again, but not on every retry."""
        why = "Copies move off switches that are dead, blocked or under maintenance."
        move = partial(self._rearrange, deployment, old, why=why, avoid=avoid)
        outcome = await move(Compiled(old.build, {}))
        if isinstance(outcome, Refusal) and not deployment.stuck:
            request = await self._request(deployment, old)
            outcome = await self._admission.first_that_fits(deployment.id, old.version, request, None, move)
        if isinstance(outcome, Refusal):
            await self._leader.change(partial(intent.note_stuck, old=old, refusal=outcome))

    async def _rearrange(
        self,
        deployment: Deployment,
        old: Release,
        new: Compiled,
        *,
        why: str,
        avoid: frozenset[str] | None = None,
    ) -> State | Refusal:
        def commit(placement: Placement, situation: Situation) -> State | Refusal:
            return intent.rearrange(situation, old, new.build, placement, why)

        async with self._placing, self._leader.blobs.holding(new.blobs, self._leader.state):
            return await self._admission.place_and_commit(deployment.id, new.build, commit, avoid=avoid)

    async def _request(self, deployment: Deployment, release: Release) -> Request:
        version = self._leader.state.versions.get(version_key(deployment.id, release.version))
        if version is None:
            raise ConflictError(f"{deployment.name} has changed meanwhile.")
        body = await self._leader.blobs.get(version.document)
        return read_request(deployment.name, body, self._leader.network.fabric)

    def _next_to_improve(self, situation: Situation) -> tuple[Deployment, Release] | None:
        """The one that adds most bytes, of those at rest. It takes a sixteenth of the splitters at most."""
        state = situation.state
        busy = len(self._improving) >= max(1, self._solvers.splitters // 16)
        if busy or self._solvers.waiting > len(self._improving) or state.maintenance:
            return None
        self._tried_splits = {d: s for d, s in self._tried_splits.items() if d in state.deployments}
        resting = [
            (deployment, release)
            for deployment in state.deployments.values()
            if (release := state.release(deployment.target))
            and deployment.serving == deployment.target
            and not deployment.paused
            and deployment.id not in self._improving
            and time.time() > release.created_s + QUIET_S
            and len(release.chain.segments) > 1
            and self._tried_splits.get(deployment.id) != release.build.split
        ]
        return max(resting, key=lambda pair: pair[1].chain.metadata_bytes, default=None)

    async def _improve(self, situation: Situation, deployment: Deployment, old: Release) -> None:
        self._tried_splits[deployment.id] = old.build.split
        request = await self._request(deployment, old)
        limits = next(split_limits(situation.network, request.service, Occupancy(), frozenset()))
        job = replace(await self._admission.job(deployment.id, old.version, request, limits), improve=True)
        async with self._solvers.turn(None):
            compiled = await self._solvers.run(partial(compile_version, job, IMPROVE_SEARCH_S))
        if isinstance(compiled, Compiled) and (why := _gain(old.chain, compiled.build.chain)):
            await self._rearrange(deployment, old, compiled, why=why)


def _gain(old: Chain, new: Chain) -> str | None:
    if new.metadata_bytes <= old.metadata_bytes * (1 - WORTH_BYTES):
        return f"A better split adds {new.metadata_bytes} bytes instead of {old.metadata_bytes}."
    is_shorter = len(new.segments) < len(old.segments) * (1 - WORTH_SEGMENTS)
    if is_shorter and new.metadata_bytes <= old.metadata_bytes:
        return f"A better split has {len(new.segments)} segments instead of {len(old.segments)}."
    return None


async def _busy(marks: set[str], deployment: str, work: Coroutine[None, None, None]) -> None:
    """Work that loses a race is dropped, and begun again if it is still wanted. No failure ends the term."""
    try:
        with contextlib.suppress(ConflictError, UnavailableError):
            await work
    except Exception:
        log.exception("upkeep failed", deployment=deployment)
        await asyncio.sleep(QUIET_S)
    finally:
        marks.discard(deployment)
