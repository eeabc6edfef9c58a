"""Reads and writes a program's registers by their source names, at the owner of each slice."""

import asyncio
import bisect
import time
from collections import defaultdict
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from operator import methodcaller
from typing import TypeVar

from tasuki import api
from tasuki.control.callers import commit_guard
from tasuki.control.inspection.register_orders import RegisterRequest
from tasuki.control.leading.leader import Leader
from tasuki.control.leading.stored_cells import cells_of_unused
from tasuki.errors import ConflictError, NotFoundError, OvertakenError, UnavailableError
from tasuki.forwarding import Page, Register, cell_words, cells_in_a_page
from tasuki.forwarding.pages import cast_number, presets_of
from tasuki.p4 import presets_in_bank
from tasuki.rollout import Build, Deployment, Situation, State
from tasuki.rollout.operations import stopping
from tasuki.rollout.routing.router import holders_of
from tasuki.shards import Sharding, Slice
from tasuki.system.program_clock import PROGRAM_CLOCK
from tasuki.wire.p4runtime.externs import Fill, FillOrder, OwnerQuery

LONGEST_WAIT_FOR_AN_OWNER_S = 10.0
_FILLED_IN_ONE_ORDER = 1 << 16
_COST_OF_A_FILL = 64
"""In words."""
_MOST_WORDS_IN_AN_ANSWER = 1 << 16
"""The page that goes beyond this is the last."""
_RETRY_AFTER_S = 0.02

Answer = TypeVar("Answer")


@dataclass(frozen=True, slots=True)
class RegisterWrite:
    """Gives some cells a value. With no `cells`, the whole array is cleared."""

    name: str
    cells: range | None
    value: int = 0


@dataclass(frozen=True, slots=True)
class SomeCells:
    """Some `indexes` of a slice that begins at `first_cell`. With no register, they are all 0.

    They are in a register of `build`, and are cast to the latest version's register, `read_as`.
    """

    build: Build
    register: Register | None
    read_as: Register | None
    first_cell: int
    indexes: range


async def read_registers(
    leader: Leader, deployment: Deployment, *, only: str | None = None, start: int = 0
) -> list[api.Register]:
    """Read the registers that serve, from cell `start` on, until the answer is full."""
    build = await _serving(leader, deployment)
    serving = _by_slice(build) | _only_declared(leader.state, deployment, build, only) if build else {}
    names = [name for name in dict.fromkeys(each.array for each in serving) if only in (None, name)]
    if only is not None and not names:
        raise NotFoundError(f"The version of {deployment.name} that serves has no register {only!r}.")
    if build is None:
        return []
    found, room_words = [], _MOST_WORDS_IN_AN_ANSWER
    for name in names:
        slices = {each.first_cell: serving[each] for each in sorted(serving) if each.array == name}
        cells: dict[int, int] = {}
        next_index = start
        for first, register in slices.items():
            while next_index < first + register.size and room_words > 0:
                among = range(max(next_index - first, 0), register.size)
                nonzero, stop = await _next_cells(leader, deployment, build, register, among)
                cells.update((first + index, value) for index, value in nonzero.items())
                room_words -= len(nonzero) * cell_words(register.width_bits)
                next_index = first + stop
        owners = dict.fromkeys(_owner(leader.situation(), deployment, each) for each in slices.values())
        size = first + register.size
        found.append(
            api.Register(
                name=name,
                width_bits=register.width_bits,
                size=size,
                owner=None if None in owners else ", ".join(map(str, owners)),
                cells=cells,
                next_index=next_index if next_index < size else None,
            )
        )
    return found


def _by_slice(build: Build) -> dict[Slice, Register]:
    """Return the registers that a build's switches hold."""
    held = (register for segment in build.chain.segments for register in segment.registers)
    return {build.sharding.slice_of(register.name): register for register in held}


def _only_declared(
    state: State, deployment: Deployment, build: Build, named: str | None
) -> dict[Slice, Register]:
    """Return the registers that no switch holds, if they may have cells or are asked for by name."""
    current, found = state.current(deployment.id), {}
    for register in build.unused_registers:
        own, is_on_its_way = (
            build.sharding.slice_of(register.name),
            current and register.id in current.keepers,
        )
        if own.array == named or register.presets or register.id in state.saved_cells or is_on_its_way:
            found[own] = register
    return found


async def _next_cells(
    leader: Leader, deployment: Deployment, build: Build, register: Register, among: range
) -> tuple[dict[int, int], int]:
    """Return the cells that are not 0 in a register's next page, and the index at which that page ends."""
    if (stored := await _stored_cells(leader, deployment, build, register)) is None:
        page = await _next_page(leader, deployment, register, among)
        return (page.nonzero(register.shape), page.stop) if page else ({}, register.size)
    await asyncio.sleep(0)  # No switch is waited for, and other requests need their turn.
    indexes = among[: cells_in_a_page(register.width_bits)]
    return {index: value for index in indexes if (value := stored(index))}, indexes.stop


async def _serving(leader: Leader, deployment: Deployment) -> Build | None:
    """Return the build that a packet would meet now, whatever later version is on its way.

    A deployment that is starting again is waited for briefly, so that it never seems to have no registers.
    """
    deadline_s = time.monotonic() + LONGEST_WAIT_FOR_AN_OWNER_S
    while time.monotonic() < deadline_s:
        situation = leader.situation()
        state, current = situation.state, situation.state.current(deployment.id)
        if current and (release := state.release(current.release)):
            return release.build
        if not state.deployments.get(deployment.id, deployment).is_interrupted:
            return None
        if stopping.stays_stopped(situation):
            raise ConflictError("The cluster is stopped. Registers can be read once it has started again.")
        await asyncio.sleep(_RETRY_AFTER_S)
    raise UnavailableError(f"The registers of {deployment.name} can be read once it has started again.")


async def read_pages(leader: Leader, deployment: Deployment, register: Register) -> list[Page]:
    """Return all of a register in which any cell was ever written."""
    pages, start = [], 0
    while page := await _next_page(leader, deployment, register, range(start, register.size)):
        pages.append(page)
        start = page.stop
    return pages


async def clock_lag_us(leader: Leader, deployment: Deployment, register: Register) -> int:
    """Return how far the clock of a register's owner is behind this machine's."""

    async def ask(owner: str, generation: int) -> int:
        asked_us = PROGRAM_CLOCK.now_us()
        answer = await leader.fleet.read_page(owner, OwnerQuery(register.id, generation, 0, 1))
        answered_us = PROGRAM_CLOCK.now_us()
        # The smallest clock offset that fits the answer. On one machine it is 0.
        return min(max(answer.now_us, asked_us), answered_us) - answer.now_us

    return await _ask_owner(leader, deployment, register, ask)


def cells_to_read(state: State, deployment: Deployment, name: str, indexes: range) -> list[SomeCells]:
    """Find the registers that have some of the latest version's cells.

    While the rollout is paused, the serving version's registers are used. Raises ConflictError if they have
    no such cells.
    """
    present = state.deployments.get(deployment.id, deployment)
    build, serving = _latest_build(state, deployment), state.release(present.serving)
    running = serving.build if serving and present.paused and serving.version != present.version else build
    declared, kept = (
        {b.sharding.slice_of(each.name): each for each in b.registers} for b in (build, running)
    )
    found, sliced = [], running.sharding.arrays.get(name)
    for own, cells in build.sharding.slices_with(name, indexes):
        source, latest = kept.get(own), declared.get(own)
        # A slice that is only declared, and never had cells, has no register.
        size = source.size if source else sliced.size - own.first_cell if sliced else 0
        if latest and (cells.stop > size or (source and source.width_bits > latest.width_bits)):
            raise ConflictError(f"Those cells of {name!r} belong to a version that a pause holds back.")
        found.append(SomeCells(running, source, latest, own.first_cell, cells))
    return found


async def copy_cells(
    leader: Leader, deployment: Deployment, wanted: Iterable[SomeCells]
) -> dict[str, Callable[[int], int]]:
    """Fetch whole registers, packed. Return how to look up the cells of each, by its id."""
    copies = {}
    for some in wanted:
        if register := some.register:
            stored = await _stored_cells(leader, deployment, some.build, register)
            copies[register.id] = stored or _in_pages(
                await read_pages(leader, deployment, register), methodcaller("nonzero", register.shape), {}
            )
    return copies


async def each_cell(
    leader: Leader,
    deployment: Deployment,
    wanted: Iterable[SomeCells],
    copies: Mapping[str, Callable[[int], int]],
) -> AsyncIterator[tuple[int, int]]:
    """Yield the index and the value of some cells. A page is read only once the last has been taken.

    `copies` may gain a register between two cells. Its later pages then come from the copy.
    """
    for some in wanted:
        old, new = some.register, some.read_as
        shapes = (old.shape, new.shape) if old and new and old.width_bits != new.width_bits else None
        async for index, value in _each_cell_of(leader, deployment, some, copies):
            yield some.first_cell + index, cast_number(value, *shapes) if shapes else value


async def _each_cell_of(
    leader: Leader, deployment: Deployment, some: SomeCells, copies: Mapping[str, Callable[[int], int]]
) -> AsyncIterator[tuple[int, int]]:
    register, indexes, start = some.register, some.indexes, some.indexes.start
    while start < indexes.stop:
        if register and (
            stored := copies.get(register.id) or await _stored_cells(leader, deployment, some.build, register)
        ):
            for index in range(start, indexes.stop):
                yield index, stored(index)
            return
        page = register and await _next_page(leader, deployment, register, range(start, indexes.stop))
        values, stop = (page.nonzero(register.shape), page.stop) if register and page else ({}, indexes.stop)
        for index in range(start, stop):
            yield index, values.get(index, 0)
        start = stop


async def _stored_cells(
    leader: Leader, deployment: Deployment, build: Build, register: Register
) -> Callable[[int], int] | None:
    """Return how to look up the cells of a register that is only declared, or None if a switch owns them."""
    pages = (
        await cells_of_unused(leader, deployment, register) if register in build.unused_registers else None
    )
    if pages is None:
        return None
    bank = await leader.blobs.get(build.unused_presets) if build.unused_presets else b"{}"
    return _looking_up(pages, register, presets_in_bank(bank).get(register.name, {}))


def _looking_up(
    pages: Sequence[Page], register: Register, presets: Mapping[int, int]
) -> Callable[[int], int]:
    """Return a function that reads stored cells as a switch would see them in this version."""
    wanted = presets_of(presets)
    return _in_pages(
        pages, lambda page: page.unpacked().cast(register.shape).with_presets(wanted).nonzero(), presets
    )


def _in_pages(
    pages: Sequence[Page], values_of: Callable[[Page], Mapping[int, int]], elsewhere: Mapping[int, int]
) -> Callable[[int], int]:
    """Return a function that looks a cell up. One page is decompressed at a time."""

    @lru_cache(maxsize=1)
    def opened(number: int) -> Mapping[int, int]:
        return values_of(pages[number])

    def look_up(index: int) -> int:
        number = bisect.bisect_right(pages, index, key=lambda page: page.start) - 1
        if number < 0 or index >= pages[number].stop:
            return elsewhere.get(index, 0)
        return opened(number).get(index, 0)

    return look_up


async def _next_page(leader: Leader, deployment: Deployment, register: Register, among: range) -> Page | None:
    """Read at the owner once it has every write, so that a hand-over never shows as an empty register."""

    async def ask(owner: str, generation: int) -> Page | None:
        query = OwnerQuery(register.id, generation, among.start, among.stop)
        return (await leader.fleet.read_page(owner, query)).page

    return await _ask_owner(leader, deployment, register, ask)


async def write_register(
    leader: Leader,
    deployment: Deployment,
    build: Build,
    writes: Sequence[RegisterWrite],
    request: RegisterRequest,
) -> None:
    """Write to one register at its owner, as a packet would, once it serves in the form it has in `build`.

    Raises NotFoundError if no switch holds the register, ConflictError if a pause holds that form back, and
    OvertakenError if a later edit has replaced that form.

    Packets wait while a switch writes, so many writes are given to it in pieces. No write is divided, since
    packets run between the pieces. The owner skips the pieces of a `request` that were written before, by
    whichever owner and for whichever leader.
    """
    name = writes[0].name
    held, by_slice = _by_slice(build), _writes_by_slice(build.sharding, name, writes)
    if not by_slice.keys() <= held.keys():
        raise NotFoundError(f"No packet can touch register {name!r}, so no switch holds it.")
    for own in by_slice:
        _serves_yet(deployment, held[own], leader.state)  # A pause must not leave only some slices written.
    for own, its_writes in by_slice.items():
        await _write_slice(leader, deployment, held[own], its_writes, request)


def _writes_by_slice(
    sharding: Sharding, name: str, writes: Sequence[RegisterWrite]
) -> Mapping[Slice, Sequence[RegisterWrite]]:
    if name not in sharding.arrays:
        return {Slice(name, 0): writes}
    found = defaultdict(list)
    for write in writes:
        for own, cells in sharding.slices_with(name, write.cells or range(sharding.arrays[name].size)):
            found[own].append(replace(write, cells=cells))
    return found


async def _write_slice(
    leader: Leader,
    deployment: Deployment,
    register: Register,
    writes: Sequence[RegisterWrite],
    request: RegisterRequest,
) -> None:
    piece: list[Fill] = []
    pieces_done = 0

    async def order(owner: str, generation: int) -> None:
        commit_guard()(leader.state)
        # Values and ends are left out of its name, since they follow the register's width and size.
        with request.ordering(register.id, f"{pieces_done} {[fill.start for fill in piece]}") as (
            once,
            settled,
        ):
            await leader.fleet.fill_cells(
                owner, FillOrder(register.id, generation, tuple(piece), once, settled)
            )

    filled, is_ready = 0, partial(_serves_yet, deployment, register)
    for fills in _fills(register, writes):
        piece += fills
        filled += (fills[-1].stop - fills[0].start) * cell_words(register.width_bits) + _COST_OF_A_FILL
        if filled >= _FILLED_IN_ONE_ORDER:
            await _ask_owner(leader, deployment, register, order, is_ready)
            piece, filled, pieces_done = [], 0, pieces_done + 1
    if piece:
        await _ask_owner(leader, deployment, register, order, is_ready)


def _serves_yet(deployment: Deployment, register: Register, state: State) -> bool:
    """Say whether packets meet a register in this very form. Raise if waiting will not make them."""
    current, present = state.current(deployment.id), state.deployments.get(deployment.id)
    if present is None or present.target is None:
        raise NotFoundError(f"{deployment.name} is deleted.")
    serving = state.release(current.release) if current else None
    if serving and register in _by_slice(serving.build).values():
        return True
    if register not in _by_slice(state.target(present).build).values():
        raise OvertakenError(f"An edit has changed register {register.name!r}.")
    if _serving_in_a_pause(state, present) is not None and serving:
        raise ConflictError(f"Register {register.name!r} changes with a version that a pause holds back.")
    return False


def _fills(register: Register, writes: Sequence[RegisterWrite]) -> Iterator[list[Fill]]:
    """Yield each write, in parts of at most a page.

    Writes that a later write to every cell overwrites are skipped.
    """
    step, first_that_counts = cells_in_a_page(register.width_bits), 0
    for position, write in enumerate(writes):
        if write.cells is None or write.cells == range(register.size):
            first_that_counts = position
    for write in writes[first_that_counts:]:
        cells = write.cells or range(register.size)
        yield [Fill(start, min(start + step, cells.stop), f"{write.value:x}") for start in cells[::step]]


def _serving_in_a_pause(state: State, deployment: Deployment) -> dict[Slice, Register] | None:
    """Return the registers that serve, if a pause holds the latest version back."""
    deployment = state.deployments.get(deployment.id, deployment)
    serving = state.release(deployment.serving)
    if serving is None or not deployment.paused or serving.version == deployment.version:
        return None
    return _by_slice(serving.build)


def _latest_build(state: State, deployment: Deployment) -> Build:
    return state.target(state.deployments.get(deployment.id, deployment)).build


def _owner(situation: Situation, deployment: Deployment, register: Register) -> str | None:
    holders = holders_of(situation, situation.state.current(deployment.id)).get(register.id)
    return holders[0] if holders else None


async def _ask_owner(
    leader: Leader,
    deployment: Deployment,
    register: Register,
    ask: Callable[[str, int], Awaitable[Answer]],
    is_ready: Callable[[State], bool] = lambda _: True,
) -> Answer:
    """Wait while the register has no owner: it is being handed over, repaired or rolled out.

    `ask` is given the owner, and the generation in which it is the owner.
    """
    deadline_s, why = time.monotonic() + LONGEST_WAIT_FOR_AN_OWNER_S, ""
    while time.monotonic() < deadline_s:
        situation = leader.situation()
        current = situation.state.current(deployment.id)
        if is_ready(situation.state) and current and (owner := _owner(situation, deployment, register)):
            try:
                return await ask(owner, current.number)
            except (ConflictError, UnavailableError) as error:
                why = f" {error}"
        await asyncio.sleep(_RETRY_AFTER_S)
    raise UnavailableError(f"Register {register.name!r} has no owner at present, or its standby lags.{why}")
