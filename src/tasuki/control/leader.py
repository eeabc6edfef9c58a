"""The thin shell around the planner: decide, save, and only then send.

One change is made at a time, each on the state that the last one left. What `situation` shows is
always durable, but for the nodes' latest counts, which are saved a little later.
"""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar

import structlog

from tasuki.control.blobs import Blobs
from tasuki.control.domain import Fleet
from tasuki.control.freshness import Freshness
from tasuki.control.publisher import Publisher
from tasuki.errors import UnavailableError
from tasuki.fabric import Refusal
from tasuki.forwarding import NodeReport
from tasuki.place import Network
from tasuki.rollout import (
    Damage,
    LossMemory,
    Observer,
    Router,
    Situation,
    State,
    node_configs,
    step,
    store_is_behind,
)
from tasuki.store import Term
from tasuki.wire.directory import Directory

TICK_S = 0.25
SLOW_STEP_S = 0.5
LONGEST_PAUSE_S = 0.5
LONGEST_READ_WAIT_S = 2.0
LONGEST_WAIT_FOR_A_LULL_S = 0.75
POLL_S = 0.02
SWEEP_EVERY_S = 3.0

Decision = TypeVar("Decision", bound=State | Refusal)
log = structlog.get_logger()


class Leader:
    """One term of office. `frozen` says why nothing may change, if the store has fallen behind the nodes."""

    def __init__(
        self, term: Term, network: Network, directory: Directory, state: State, router: Router | None
    ) -> None:
        self.term = term
        self.network = network
        self.blobs = Blobs(term)
        self.fleet = Fleet(
            network.fabric, directory, epoch=term.epoch, blob=self.blobs.get, on_report=self._hear
        )
        self.frozen: str | None = None
        self.losses = LossMemory()
        self._tried_to_repair: frozenset[int] = frozenset()
        self._router = router
        self._publisher = Publisher(network.fabric, state)
        self._waiting = 0
        self._observer = Observer(network.fabric.neighbours)
        self._lock = asyncio.Lock()
        self._news = asyncio.Event()
        self._freshness = Freshness(time.monotonic(), self.fleet.heard_until_s, self._damage)
        self.informed = asyncio.Event()

    @property
    def state(self) -> State:
        return self._publisher.state

    @property
    def has_heard_of_all(self) -> bool:
        return self._observer.has_heard_of_all

    def situation(self) -> Situation:
        return Situation(self.network, self.state, self._observer.observed(), time.time(), self._router)

    async def catch_up(self) -> None:
        """Waits until its counts may be shown, as they may unless `Freshness` knows them to be old."""
        deadline_s = time.monotonic() + LONGEST_READ_WAIT_S
        while self._freshness.is_behind(now_s := time.monotonic()):
            if now_s > deadline_s:
                raise UnavailableError("The leader's counts are not yet up to date.")
            await asyncio.sleep(POLL_S)

    async def change(self, decide: Callable[[Situation], Decision]) -> Decision:
        """Returns once the decided state is durable. A caller who gives up does not cut it short."""
        if self.frozen:
            raise UnavailableError(self.frozen)
        self._waiting += 1
        try:
            return await self._to_the_end(decide)
        finally:
            self._waiting -= 1
            self._news.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.fleet.run())
            tasks.create_task(self._plan())
            tasks.create_task(self._sweep())

    async def _plan(self) -> None:
        timer = asyncio.get_running_loop().call_later
        while True:
            tick = timer(TICK_S, self._news.set)
            await self._news.wait()
            tick.cancel()
            await self._wait_for_a_lull()
            self._news.clear()
            if not await self._is_frozen() and self.has_heard_of_all:
                await self._step()

    async def _wait_for_a_lull(self) -> None:
        """Routes made on half the news of a mass failure cross the other half, and only delay good ones."""
        deadline_s = time.monotonic() + LONGEST_WAIT_FOR_A_LULL_S
        while self._observer.is_amid_failures(time.time()):
            if time.monotonic() > deadline_s:
                return
            await asyncio.sleep(POLL_S)

    async def _step(self) -> None:
        began_s, hit = time.monotonic(), self._damage().hit
        await self._to_the_end(step)
        self._tried_to_repair = hit
        now_s, left = time.monotonic(), self._damage()
        if left.hit:
            self.losses.update(self.situation())  # They now pass for counted, even if nobody has asked.
        self._freshness.note_step(began_s, now_s, left)
        self.informed.set()
        if (took_s := now_s - began_s) > SLOW_STEP_S:
            log.warning("slow step", took_s=round(took_s, 2))
        # While requests queue up they get as long as the planner took, and then share its next wave.
        # A lone request is next in line anyway, and a repair does not wait for any.
        if self._waiting > 1 and not left.hit:
            await asyncio.sleep(min(took_s, LONGEST_PAUSE_S))

    def _damage(self) -> Damage:
        return Damage(self.situation(), self._tried_to_repair)

    async def _is_frozen(self) -> bool:
        ahead = store_is_behind(self.situation()) or (self.fleet.ahead and "A node")
        if ahead and not self.frozen:
            await self.term.confirm()  # A deposed leader sees the same, and ends here.
            log.error("frozen: the store is behind the nodes", node=ahead)
        self.frozen = (
            f"{ahead} has seen a later state than the store holds. Nothing may change." if ahead else None
        )
        return bool(ahead)

    async def _to_the_end(self, decide: Callable[[Situation], Decision]) -> Decision:
        """A change cut short between the store and memory would leave the two apart."""
        change = asyncio.create_task(self._change(decide))
        change.add_done_callback(lambda done: done.cancelled() or done.exception())  # Its caller may be gone.
        return await asyncio.shield(change)

    async def _change(self, decide: Callable[[Situation], Decision]) -> Decision:
        async with self._lock:
            # In a thread, so that routing sixty deployments does not silence the API or the election.
            decision = await asyncio.to_thread(decide, self.situation())
            if isinstance(decision, State):
                await self._publish(decision)
            return decision

    async def _publish(self, state: State) -> None:
        if changes := self._publisher.to_save(state, time.monotonic()):
            await self.term.commit(changes)
        logged = self.state.serial
        nodes = self._publisher.adopt(state, time.monotonic(), has_heard_of_all=self.has_heard_of_all)
        if self.has_heard_of_all:
            self.fleet.configure(node_configs(self.network.fabric, state, nodes))
        if changes:
            for event in (event for serial, event in state.events.items() if serial > logged):
                log.info(event.message, kind=event.kind, deployment=event.deployment, author=event.author)

    async def _sweep(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_EVERY_S)
            async with self._lock:
                pass  # A change whose caller gave up, and let go of its blobs, has named them by now.
            await self.blobs.sweep(lambda: self.state)

    def _hear(self, node: str, report: NodeReport | None) -> None:
        if self._observer.hear(node, report, time.time()):
            self._news.set()
