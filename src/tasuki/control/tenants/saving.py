"""Reads what the switches hold, so that it can be stored."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Mapping
from functools import partial

from msgspec import structs

from tasuki.control.domain import Fleet
from tasuki.control.persistence.cell_room import CellRoom
from tasuki.control.tenants.gates import NamedLocks
from tasuki.errors import TasukiError
from tasuki.fabric import Fabric
from tasuki.forwarding import Page, Snapshot
from tasuki.rollout import CellsRead, Generation, Situation, State, owner_of, packet_counts
from tasuki.rollout.counts.counters import CopyId, counting_copies, take_checkpoints
from tasuki.rollout.model.count_records import Arrays, Checkpoint
from tasuki.rollout.model.indexed import mapped
from tasuki.rollout.registers import stored_cells
from tasuki.values.batching import in_batches
from tasuki.wire.p4runtime.externs import NextPage, RegisterQuery

_REGISTERS_AT_ONCE = 8
_CHECKPOINT_EVERY_S = 5.0
_CELLS_PER_S = 20_000
"""Checkpoints come less often if there are more counters than the leader can read beside its other work."""
_COST_OF_A_READ = 100
"""In cells."""
_CELLS_IN_A_BATCH = 5000
_GATHER_S = 0.03
_LOOK_FOR_RETURNS_EVERY_S = 0.25
_LOOK_FOR_LONE_OWNERS_EVERY_S = 0.1
_STORE_LONE_CELLS_EVERY_S = 1.0
_PAGES_PER_S, _STORED_BYTES_PER_S, _COMMITS_PER_S = 100, 1 << 20, 20
"""The limits on storing registers that have no standby, for all of them together.

Each is stored less often if there are many, or they are large.
"""

Read = dict[CopyId, Arrays]


async def read_cells(fleet: Fleet, holders: Mapping[str, tuple[str, ...]]) -> dict[str, CellsRead]:
    """Carry out a `ReadCellsJob`. It takes as long as pages keep coming, and each has its own time limit."""
    turn = asyncio.Semaphore(_REGISTERS_AT_ONCE)

    async def read(register: str) -> CellsRead:
        async with turn:
            return await _read_register(fleet, RegisterQuery(register, 0), holders[register])

    return dict(zip(holders, await asyncio.gather(*map(read, holders)), strict=True))


async def _read_register(fleet: Fleet, query: RegisterQuery, holders: tuple[str, ...]) -> CellsRead:
    """Ask every holder for its first page, and the one with the highest stamp for the rest."""
    firsts: dict[str, NextPage] = {}
    for switch in holders:
        with contextlib.suppress(TasukiError):
            firsts[switch] = await fleet.read_page(switch, query)
    may_change = any(first.may_change for first in firsts.values())
    while firsts:
        switch = max(firsts, key=lambda each: firsts[each].stamp)
        pages: list[Page] = []
        first = last = firsts[switch]
        try:
            while last.page:
                pages.append(last.page)
                last = await fleet.read_page(switch, structs.replace(query, start=last.page.stop))
        except TasukiError:
            del firsts[switch]
        else:
            # Marks move with every packet, and would make each snapshot of a register in use a new one.
            is_fuzzy = may_change or last.stamp != first.stamp
            snapshot = Snapshot(
                first.stamp, tuple(pages), b"" if is_fuzzy else last.marks, last.orders, is_fuzzy
            )
            return CellsRead(snapshot, frozenset(firsts), may_change)
    return CellsRead()


def _with_unprotected_cells(fabric: Fabric, generation: Generation) -> str | None:
    """Name a generation's deployment, unless `stored_cells.to_store` is sure to find nothing in it."""
    is_exposed = any(map(fabric.risks_shared_by, generation.routing.holders.values()))
    return generation.deployment if is_exposed or generation.keepers else None


@mapped
def _with_overruled(checkpoint: Checkpoint) -> Checkpoint | None:
    return checkpoint if checkpoint.overruled else None


class Checkpoints:
    """Stores, now and then, what one crash would take: counters, and the registers that have no standby."""

    def __init__(
        self,
        fleet: Fleet,
        situation: Callable[[], Situation],
        change: Callable[[Callable[[Situation], State]], Awaitable[State]],
        room: CellRoom,
    ) -> None:
        self._room = room
        self._fleet = fleet
        self._situation = situation
        self._change = change
        self._packets_when_read: dict[CopyId, int] = {}
        self._gathered: Read = {}
        self._gathering: asyncio.Task[None] | None = None
        self.reading = NamedLocks()
        """By deployment. Held while reading its counts, until they are added up or stored."""
        self.setting = NamedLocks()
        """By deployment. Held while setting counts, from before they are read. Take it before `reading`."""

    async def keep_up(self) -> None:
        """Until cancelled, store the counters of each deployment that has had packets since the last time."""
        costs: dict[str, int] = {}
        while True:
            await asyncio.sleep(_CHECKPOINT_EVERY_S)
            situation = self._situation()
            copies = list(counting_copies(situation.state))
            counts = packet_counts(situation.state) if copies else {}
            earlier, self._packets_when_read = self._packets_when_read, {}
            due: dict[str, dict[CopyId, int]] = {}
            for copy in copies:
                if (counted := counts.get(owner_of(copy.segment))) is None:
                    continue
                if earlier.get(copy) == counted.total():
                    self._packets_when_read[copy] = counted.total()
                else:
                    due.setdefault(owner_of(copy.segment), {})[copy] = counted.total()
            # A batch is read side by side and shares its saves. A deployment of unknown cost goes alone.
            costs = {name: costs.get(name, _CELLS_IN_A_BATCH) for name in counts}
            for batch in in_batches(due, costs.__getitem__, _CELLS_IN_A_BATCH):
                store = self._store_soon if len(batch) > 1 else self._store
                found = await asyncio.gather(*(self._take(list(due[name]), store) for name in batch))
                for name, read in zip(batch, found, strict=True):
                    self._packets_when_read.update({copy: due[name][copy] for copy in read})
                    cells = sum(len(each) for arrays in read.values() for each in arrays.values())
                    costs[name] = cells + len(due[name]) * _COST_OF_A_READ
                await asyncio.sleep(sum(costs[name] for name in batch) / _CELLS_PER_S)

    async def stand_in_for_standbys(self) -> None:
        """Until cancelled, store each register that one failure could empty: at once, and as it changes.

        Switches wait for the first copy before they drain, so no deployment waits for another's.
        """
        storing: dict[int, asyncio.Task[float]] = {}
        unprotected = mapped(partial(_with_unprotected_cells, self._situation().fabric))
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(_LOOK_FOR_LONE_OWNERS_EVERY_S)
                situation, earlier, storing = self._situation(), storing, {}
                names = sorted(set(unprotected(situation.state.generations).values()))
                for current in filter(None, map(situation.state.current, names)):
                    if not (lone := stored_cells.to_store(situation, current)):
                        continue
                    task = earlier.get(current.number)
                    is_awaited = not lone.keys().isdisjoint(current.keepers)
                    if task is None or (task.done() and (is_awaited or time.monotonic() >= task.result())):
                        task = tasks.create_task(self._store_cells(current, lone, max(len(earlier), 1)))
                    storing[current.number] = task

    async def _store_cells(
        self, current: Generation, holders: Mapping[str, tuple[str, ...]], sharing: int
    ) -> float:
        """Store the changed cells. Return when the next store is due, if `sharing` deployments take turns."""
        found = await read_cells(self._fleet, holders)
        found = {each: read for each, read in found.items() if read.answered.issuperset(holders[each])}
        state = self._situation().state
        cost_s = sum(len(read.snapshot.pages) for read in found.values()) / _PAGES_PER_S
        with self._room.reserve(state, found) as admitted:
            changed = [
                read.snapshot
                for register, read in admitted.items()
                if not read.lacks_room and read.snapshot.is_news_to(state.saved_cells.get(register))
            ]
            # Keepers do not wait for room if a new owner has the cells. Those of an unused register must.
            owned = current.routing.holders
            settled = {each: read for each, read in admitted.items() if each in owned or not read.lacks_room}
            if changed or not settled.keys().isdisjoint(current.keepers):
                size_bytes = sum(new.size_bytes for new in changed)
                cost_s += 1 / _COMMITS_PER_S + size_bytes / _STORED_BYTES_PER_S
                with contextlib.suppress(TasukiError):
                    await self._change(partial(stored_cells.store_cells, read_in=current, found=settled))
        return time.monotonic() + max(_STORE_LONE_CELLS_EVERY_S, cost_s * sharing)

    async def follow_returns(self) -> None:
        """Until cancelled, read each copy that had cells set without it, as soon as it is back."""
        while True:
            await asyncio.sleep(_LOOK_FOR_RETURNS_EVERY_S)
            state, overruled = self._situation().state, []
            for switch, checkpoint in _with_overruled(state.checkpoints).items():
                tally = state.tallies[switch]
                overruled += [
                    CopyId(switch, each, tally.boot, tally.pipeline) for each in checkpoint.overruled
                ]
            await self.take(overruled)

    async def take(self, copies: list[CopyId]) -> Read:
        """Read and store these copies' counters. Return the copies for which that succeeded."""
        return await self._take(copies, self._store)

    async def _take(self, copies: list[CopyId], store: Callable[[Read], Awaitable[object]]) -> Read:
        async with contextlib.AsyncExitStack() as gates:
            for deployment in sorted({owner_of(copy.segment) for copy in copies}):
                await gates.enter_async_context(self.reading.shared(deployment))
            found = await asyncio.gather(*map(self._read, copies))
            read = {copy: arrays for copy, arrays in zip(copies, found, strict=True) if arrays is not None}
            try:
                if read:
                    await store(read)
            except TasukiError:
                return {}
            return read

    async def _store(self, read: Read) -> None:
        await self._change(partial(take_checkpoints, read=read))

    async def _store_soon(self, read: Read) -> None:
        """Store these counts in one change with all others that come within a moment."""

        async def store_gathered() -> None:
            await asyncio.sleep(_GATHER_S)
            gathered, self._gathered, self._gathering = self._gathered, {}, None
            await self._store(gathered)

        self._gathered |= read
        self._gathering = self._gathering or asyncio.create_task(store_gathered())
        await self._gathering

    async def _read(self, copy: CopyId) -> Arrays | None:
        """An answer counts only if the switch has the same pipeline before and after it."""
        with contextlib.suppress(TasukiError):
            if self._is_there(copy):
                arrays = await self._fleet.read_counters(copy.switch, copy.segment)
                return arrays if self._is_there(copy) else None
        return None

    def _is_there(self, copy: CopyId) -> bool:
        situation = self._situation()
        if (
            not situation.up(copy.switch)
            or situation.state.node(copy.switch).pipeline.number != copy.pipeline
        ):
            return False
        return situation.observed.reports[copy.switch].boot == copy.boot
