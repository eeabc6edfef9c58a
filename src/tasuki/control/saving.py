"""Reads what the switches hold, so that it can be stored."""

import asyncio
import contextlib
from collections.abc import Mapping

from tasuki.control.domain import Fleet
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.forwarding import Page
from tasuki.rollout import CellsRead
from tasuki.wire.p4runtime.externs import NextPage, RegisterQuery

_REGISTERS_AT_ONCE = 8


async def read_cells(fleet: Fleet, holders: Mapping[str, tuple[str, ...]]) -> dict[str, CellsRead]:
    """Carry out a `ReadCellsJob`. It takes as long as pages keep coming, and each has its own time limit."""
    turn = asyncio.Semaphore(_REGISTERS_AT_ONCE)

    async def read(register: str) -> CellsRead:
        async with turn:
            return await _read_register(fleet, register, holders[register])

    return dict(zip(holders, await asyncio.gather(*map(read, holders)), strict=True))


async def _read_register(fleet: Fleet, register: str, holders: tuple[str, ...]) -> CellsRead:
    """Ask every holder for its first page, and the one with the highest stamp for the rest."""
    firsts: dict[str, NextPage] = {}
    for switch in holders:
        with contextlib.suppress(NotFoundError, UnavailableError):
            firsts[switch] = await fleet.read_page(switch, RegisterQuery(register, 0))
    while firsts:
        switch = max(firsts, key=lambda each: firsts[each].stamp)
        pages: list[Page] = []
        page = firsts[switch].page
        try:
            while page:
                pages.append(page)
                page = (await fleet.read_page(switch, RegisterQuery(register, page.stop))).page
        except (NotFoundError, UnavailableError):
            del firsts[switch]
        else:
            return CellsRead(tuple(pages), frozenset(firsts))
    return CellsRead()
