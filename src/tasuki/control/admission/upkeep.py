"""Work that nobody asked for: copies moved off absent switches, better splits, and shorter routes."""

import asyncio
import contextlib
import random
import time
from collections.abc import Coroutine
from dataclasses import replace
from functools import partial

import structlog

from tasuki.control.admission.builds import Compiled, compile_version
from tasuki.control.admission.edits import Admission
from tasuki.control.admission.request import Request
from tasuki.control.admission.searches import Searches, gain
from tasuki.control.admission.shortening import SHORTEN_EVERY_S, release_at_rest, shortening
from tasuki.control.admission.solvers import PLACERS, Solvers
from tasuki.control.leader import Leader
from tasuki.errors import ConflictError, UnavailableError
from tasuki.fabric import Refusal
from tasuki.place import Occupancy, Placement, split_limits
from tasuki.rollout import (
    Deployment,
    Move,
    Release,
    Situation,
    State,
    intent,
    switches_to_avoid,
    version_key,
    wanted_moves,
)

LOOK_EVERY_S = 0.25
REST_AFTER_FAILURE_S = 10.0
IMPROVE_SEARCH_S = 12.0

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
        self._searches = Searches(time.time())

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._shorten_in_turn())
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                if self._leader.frozen or not self._leader.has_heard_of_all:
                    continue
                situation = self._leader.situation()
                for name, move in wanted_moves(situation).items():
                    if name not in self._moving:
                        self._moving.add(name)
                        moving = self._move(situation.state.deployments[name], move)
                        tasks.create_task(_busy(self._moving, name, moving))
                if chosen := self._next_to_improve(situation):
                    self._improving.add(name := chosen[0].id)
                    tasks.create_task(_busy(self._improving, name, self._improve(situation, *chosen)))

    async def _move(self, deployment: Deployment, move: Move) -> None:
        """If the latest version fits nowhere else it splits again, but not on every retry."""
        old, why = move.old, "Copies move off switches that are dead, blocked or under maintenance."
        fit = partial(self._rearrange, deployment, old, why=why, move=move)
        outcome = await fit(Compiled(old.build, {}))
        if isinstance(outcome, Refusal) and not (deployment.is_stuck_on(old) or move.successor):
            request = await self._request(deployment, old)
            outcome = await self._admission.first_that_fits(deployment.id, old.version, request, None, fit)
        if isinstance(outcome, Refusal):
            await self._leader.change(partial(intent.note_stuck, old=old, refusal=outcome))

    async def _rearrange(
        self,
        deployment: Deployment,
        old: Release,
        new: Compiled,
        *,
        why: str,
        move: Move | None = None,
    ) -> State | Refusal:
        def commit(placement: Placement, situation: Situation) -> State | Refusal:
            return intent.rearrange(situation, old, new.build, placement, why)

        async with self._placing, self._leader.blobs.holding(new.blobs):
            return await self._admission.place_and_commit(deployment.id, new.build, commit, move=move)

    async def _request(self, deployment: Deployment, release: Release) -> Request:
        version = self._leader.state.versions.get(version_key(deployment.id, release.version))
        if version is None:
            raise ConflictError(f"{deployment.name} has changed meanwhile.")
        body = await self._leader.blobs.get(version.document)
        return await self._solvers.read(deployment.name, body, None)

    def _next_to_improve(self, situation: Situation) -> tuple[Deployment, Release] | None:
        """It takes a sixteenth of the splitters at most."""
        busy = len(self._improving) >= max(1, self._solvers.splitters // 16)
        if busy or self._solvers.waiting > len(self._improving) or situation.state.maintenance:
            return None
        return self._searches.next_due(situation.state, situation.now_s, under_way=self._improving)

    async def _improve(self, situation: Situation, deployment: Deployment, old: Release) -> None:
        seed = self._searches.begin(deployment.id, old.build.split, situation.now_s)
        request = await self._request(deployment, old)
        limits = next(split_limits(situation.network, request.service, Occupancy(), frozenset()))
        job = await self._admission.job(deployment.id, old.version, request, limits)
        search = partial(compile_version, replace(job, improve=True, seed=seed), IMPROVE_SEARCH_S)
        async with self._solvers.turn(None):
            compiled = await self._solvers.run(search)
        if isinstance(compiled, Compiled) and (why := gain(old.chain, compiled.build.chain)):
            try:
                await self._rearrange(deployment, old, compiled, why=why)
            except ConflictError:
                self._searches.take_back(deployment.id)

    async def _shorten_in_turn(self) -> None:
        while True:
            # A new leader would otherwise begin with the same deployments as the last one did.
            names = list(self._leader.state.deployments)
            for name in random.sample(names, len(names)):
                await asyncio.sleep(SHORTEN_EVERY_S)
                await _attempt(name, self._shorten(name))
            await asyncio.sleep(SHORTEN_EVERY_S)

    async def _shorten(self, name: str) -> None:
        """It tries once. If the gate turns the placement back, others are busy and come first."""
        situation = self._leader.situation()
        old = release_at_rest(situation, name)
        if old is None or self._moving or not self._leader.has_heard_of_all:
            return
        async with self._placing, self._solvers.placing:
            new = await self._admission.place(
                name, old.chain, move=Move(old, switches_to_avoid(situation)), loosely=True
            )
        if isinstance(new, Placement) and (why := shortening(old, new)):
            await self._leader.change(
                partial(intent.rearrange, old=old, build=old.build, placement=new, why=why)
            )


async def _busy(marks: set[str], deployment: str, work: Coroutine[None, None, None]) -> None:
    try:
        await _attempt(deployment, work)
    finally:
        marks.discard(deployment)


async def _attempt(deployment: str, work: Coroutine[None, None, None]) -> None:
    """Work that loses a race is dropped, and begun again if it is still wanted. No failure ends the term."""
    try:
        with contextlib.suppress(ConflictError, UnavailableError):
            await work
    except Exception:
        log.exception("upkeep failed", deployment=deployment)
        await asyncio.sleep(REST_AFTER_FAILURE_S)
