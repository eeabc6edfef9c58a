"""The I/O shell around the leader's `Writer`. It saves, feeds, divides and compacts as the writer asks."""

import asyncio
import itertools
import time
from collections.abc import Callable
from functools import partial

import structlog

from tasuki.control.pacing import in_steps
from tasuki.control.persistence.blobs import Blobs
from tasuki.control.pool.workers import Workers
from tasuki.control.tenants.undoable import UndoableKeys
from tasuki.entries import (
    Catalog,
)
from tasuki.errors import (
    DeposedError,
    NotFoundError,
    TasukiError,
    TooFastError,
    UnavailableError,
)
from tasuki.forwarding.feeds import Feed
from tasuki.rollout import State
from tasuki.store import LeaderTerm
from tasuki.writes import DeploymentWrites, Writer, compact, writer
from tasuki.writes.history import MOST_HISTORY_BYTES
from tasuki.writes.sharded import ShardedLog

_DIVIDE_AGAIN_AFTER_S = 1.0
_POLL_S = 0.05
_FEWEST_IN_A_CROWD = 8
_GATHER_EACH_S, _LONGEST_GATHER_S = 0.0001, 0.01
"""The more writes there are, the longer they are batched. A batch shares a commit and its messages."""


log = structlog.get_logger()


class Writing:
    """Drives the `Writer` for one leader's term."""

    def __init__(
        self,
        machine: Writer,
        term: LeaderTerm,
        state: Callable[[], State],
        *,
        blobs: Blobs,
        workers: Workers,
        send: Callable[[str, Feed], None],
    ) -> None:
        self._writer, self._term, self._state = machine, term, state
        self._blobs, self._workers, self._send = blobs, workers, send
        self._undoable = UndoableKeys(blobs, workers)
        self._answers: dict[int, asyncio.Future[tuple[int, ...]]] = {}
        self._tickets = itertools.count()
        self._woken = asyncio.Event()
        self.has_ended = False

    def wake(self) -> None:
        """Call this after anything that may have given the `Writer` work."""
        self._woken.set()

    async def wait(
        self, writes: DeploymentWrites, *, live: int, where_reachable: bool = False
    ) -> tuple[int, ...]:
        """Wait as `Writer.wait` says, and return the ports at which the revision may not be live."""
        if self.has_ended:
            raise DeposedError("This orchestrator no longer leads.")
        ticket, loop = next(self._tickets), asyncio.get_running_loop()
        self._answers[ticket] = loop.create_future()
        self._writer.wait(ticket, writes.id, live=live, where_reachable=where_reachable)
        self._woken.set()
        return await self._answers[ticket]

    async def until_history_has_room(self, deployment: str) -> None:
        deadline_s = time.monotonic() + writer.LONGEST_WAIT_S
        while self._writer.has_full_history(deployment):
            if self.has_ended:
                raise DeposedError("This orchestrator no longer leads.")
            if time.monotonic() > deadline_s:
                raise TooFastError(
                    f"Nothing is written. Switches keep {MOST_HISTORY_BYTES >> 20} MiB of this tenant's old"
                    " rows for packets that a failure holds up. Try again once the failure has ended."
                )
            await asyncio.sleep(_POLL_S)

    async def run(self, on_caught_up: Callable[[], None]) -> None:
        """Run until cancelled, or until the store shows that the term is over."""
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    await self._woken.wait()
                    self._woken.clear()
                    for output in self._writer.advance(time.time()):
                        self._carry_out(output, tasks, on_caught_up)
                    if len(self._answers) >= _FEWEST_IN_A_CROWD:
                        await asyncio.sleep(min(len(self._answers) * _GATHER_EACH_S, _LONGEST_GATHER_S))
        finally:
            self.has_ended = True
            for ticket in list(self._answers):
                self._settle(ticket, DeposedError("This orchestrator no longer leads."))

    def _carry_out(
        self, output: writer.Output, tasks: asyncio.TaskGroup, on_caught_up: Callable[[], None]
    ) -> None:
        match output:
            case writer.SendFeed(node, feed):
                self._send(node, feed)
            case writer.AnswerWaiter(ticket, error, unreachable_ports):
                self._settle(ticket, error, unreachable_ports)
            case writer.SaveWrites():
                tasks.create_task(self._save(output))
            case writer.Compact():
                tasks.create_task(self._compact(output))
            case writer.Divide():
                tasks.create_task(self._divide(output))
            case writer.CaughtUp():
                on_caught_up()

    def _settle(self, ticket: int, error: Exception | None, unreachable_ports: tuple[int, ...] = ()) -> None:
        answer = self._answers.pop(ticket)
        if not answer.done():
            answer.set_exception(error) if error else answer.set_result(unreachable_ports)

    async def _save(self, save: writer.SaveWrites) -> None:
        await (self._term.commit_in_stages(save.changes) if save.changes else self._term.confirm())
        self._writer.saved()
        self._woken.set()

    async def give_base(self, writes: DeploymentWrites, sharded: ShardedLog) -> None:
        name = sharded.catalog
        catalog = writes.catalogs.get(name) or Catalog.decode(await self._blobs.get(name))
        if not sharded.has_its_base:
            sharded.take_base(catalog)

    async def _divide(self, job: writer.Divide) -> None:
        while not job.log.has_its_base:
            try:
                writes = self._writer.deployment(job.deployment)
                if not any(each is job.log for each in writes.feeding.sharded_logs):
                    return
                await self.give_base(writes, job.log)
            except (NotFoundError, UnavailableError) as error:
                if job.deployment not in self._state().deployments:
                    return
                log.warning("a log cannot be divided by shard yet", deployment=job.deployment, why=str(error))
                await asyncio.sleep(_DIVIDE_AGAIN_AFTER_S)
        self._writer.divided(job, await in_steps(job.log.divide(job.through)))
        self._woken.set()

    async def _compact(self, job: writer.Compact) -> None:
        try:
            undoable = await self._undoable.of(self._state(), job)
            records = await self._workers.run(partial(compact, job.records, undoable), None)
        except TasukiError as error:
            log.warning("a log was not compacted", deployment=job.deployment, why=str(error))
            records = None
        self._writer.compacted(records)
        self._woken.set()
