"""What the parts of one P4Runtime Read share, whatever kinds of entity they read."""

import contextlib
import time
from collections.abc import Callable, Mapping
from typing import TypeVar

from tasuki.control.inspection import arrays as cells
from tasuki.control.inspection import registers
from tasuki.control.p4runtime.switch import TenantSwitch
from tasuki.control.pacing import BulkPace
from tasuki.entries import (
    ContentsView,
)
from tasuki.entries.contents import FixedView, ListingHeldBackError
from tasuki.errors import ConflictError, UnavailableError
from tasuki.p4runtime.pipeline import ArrayInfo, PipelineInfo

Found = TypeVar("Found")


class EntityReader:
    """The state that the parts of one Read share. All parts see the same snapshot of the entries."""

    def __init__(self, switch: TenantSwitch, version: int, pipeline: PipelineInfo) -> None:
        self.switch, self.pipeline = switch, pipeline
        self.pace = BulkPace()
        self._version = version
        self._counts: dict[str, Mapping[int, tuple[int, int]]] = {}
        self._counters_asked: set[str] = set()
        self._view: FixedView | None = None
        self.locks, self._locked = contextlib.AsyncExitStack(), list[str]()
        self.copied_registers: dict[str, Callable[[int], int]] = {}

    async def lock(self, names: list[str]) -> None:
        """Keep Writes from setting the cells of some arrays, until `locks` is closed."""
        self._locked = names
        if names:
            await self.switch.wait_for_what_was_cut_short()
        for name in names:
            await self.locks.enter_async_context(self.switch.controllers.arrays.shared(name))

    async def copy_cells_and_unlock(self) -> None:
        """Fetch all that was ever written in the locked arrays. The rest of the read sees that."""
        names, self._locked = self._locked, []
        if not names:
            return
        leader, deployment = self.switch.leader, self.switch.deployment
        await self.pick(lambda _: None)
        sizes = {each.name: each.size for each in self.pipeline.registers.values()}
        for name in names:
            if name in sizes:
                with contextlib.suppress(ConflictError):  # A pause keeps those cells from being written too.
                    wanted = registers.cells_to_read(leader.state, deployment, name, range(sizes[name]))
                    self.copied_registers |= await registers.copy_cells(leader, deployment, wanted)
            elif name not in self._counts:
                self._counts[name] = await self._fetch(name, None)
        await self.locks.aclose()

    async def served_members(self, register: ArrayInfo) -> dict[int, ArrayInfo]:
        """Give the register that serves, for each value that a held version takes for another member."""
        switch, name = self.switch, register.name
        values = [value for own, value in switch.disputed_cells(self._version) if own == name]
        if not (values and switch.deployment.paused and (serving := switch.serving)):
            return {}
        served = (await switch.config(serving.version)).pipeline.registers.values()
        return {value: each for each in served if each.name == name for value in values}

    def close(self) -> None:
        if self._view:
            self._view.close()

    async def pick(self, pick: Callable[[ContentsView], Found]) -> Found:
        """Look at the entries."""
        entries, deployment, view = self.switch.leader.entries, self.switch.deployment, self._view
        if view is None:
            reading = await entries.read(deployment.name, self._fix)
            if reading.version != self._version:
                raise UnavailableError("The program was replaced during the read.")
            view = reading.found
        began_s = time.monotonic()
        while True:
            self.switch.require_access()
            try:
                with entries.listings.held_back(deployment, view):
                    listed, found = view.listed, pick(view)
                break
            except ListingHeldBackError:
                await entries.listings.wait_in_line(deployment, since_s=began_s)
        await entries.listings.pay(deployment, view.listed - listed)
        return found

    def _fix(self, view: ContentsView) -> FixedView:
        self._view = view.fixed()
        return self._view

    async def count(self, counter: str, cell: int) -> tuple[int, int]:
        """Read one cell of a counter.

        The first cell is fetched alone, since it may be the only one that is wanted. The second fetches all
        cells.
        """
        if (found := self._counts.get(counter)) is None:
            is_first = counter not in self._counters_asked
            self._counters_asked.add(counter)
            found = await self._fetch(counter, [cell] if is_first else None)
            if not is_first:
                self._counts[counter] = found
        return found.get(cell, (0, 0))

    async def _fetch(self, counter: str, indexes: list[int] | None) -> Mapping[int, tuple[int, int]]:
        wanted = cells.CounterWrite(counter, indexes)
        counts = await cells.wait_for_counts(self.switch.leader, self.switch.deployment, of=[wanted])
        counts.require_whole()
        return counts.arrays.get(counter, {})
