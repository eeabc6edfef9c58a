"""Copies every register into the store while packets flow, since a backup holds only what the store does."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from functools import partial

from tasuki.control.leading.leader import Leader
from tasuki.control.persistence.store_room import require_room
from tasuki.control.tenants.saving import read_cells
from tasuki.errors import QuotaError
from tasuki.rollout import CellsRead, Generation, Situation, State
from tasuki.rollout.registers import quorums, stored_cells

_DEPLOYMENTS_AT_ONCE = 8
_TRIES, _TRY_AGAIN_AFTER_S = 20, 0.1
"""That is long enough for an ordinary hand-over to end."""


async def store_all_registers(leader: Leader) -> list[str]:
    """Return the names of the deployments that have a register which could not be stored."""
    turn, added_bytes = asyncio.Semaphore(_DEPLOYMENTS_AT_ONCE), 0

    def take_room(size_bytes: int) -> None:
        nonlocal added_bytes  # The store's usage is measured too seldom to show what the others have added.
        require_room(leader.term, None, added_bytes + size_bytes, in_the_ledger=True)
        added_bytes += size_bytes

    async def store(deployment: str) -> bool:
        stored: set[str] = set()
        with contextlib.suppress(QuotaError):
            for tries_left in reversed(range(_TRIES)):
                async with turn:
                    if await _store_the_rest(
                        leader, deployment, stored, take_room, is_last_try=not tries_left
                    ):
                        return True
                await asyncio.sleep(_TRY_AGAIN_AFTER_S)
        return False

    deployments = list(leader.state.deployments.values())
    outcomes = await asyncio.gather(*(store(each.id) for each in deployments))
    return [each.name for each, is_stored in zip(deployments, outcomes, strict=True) if not is_stored]


async def _store_the_rest(
    leader: Leader, deployment: str, stored: set[str], take_room: Callable[[int], None], *, is_last_try: bool
) -> bool:
    """Store the registers that are not yet `stored`, and add them. Say whether none is left.

    A register counts only if all of its sources have answered. The last try also saves what fewer had.
    """
    situation = leader.situation()
    if (current := situation.state.current(deployment)) is None:
        return True
    rest = {*current.routing.holders, *current.keepers} - stored
    sources = {each: quorums.with_latest_writes(situation, current, each) for each in sorted(rest)}
    in_reach = {each: tuple(filter(situation.up, switches)) for each, switches in sources.items()}
    found = await read_cells(leader.fleet, in_reach)
    whole = {each for each, read in found.items() if read.answered.issuperset(sources[each])}
    found = {each: read for each, read in found.items() if read.answered and (each in whole or is_last_try)}
    if found:
        take_room(sum(each.snapshot.size_bytes for each in found.values()))
        await leader.change(partial(_with_cells, read_in=current, found=found))
        if (latest := leader.state.current(deployment)) and latest.number == current.number:
            stored.update(whole.intersection(found))
    return rest <= stored


def _with_cells(given: Situation, read_in: Generation, found: Mapping[str, CellsRead]) -> State:
    """No keeper is let go. A stop may have stored later ones, so the routes must be the same."""
    state, current = given.state.draft(), given.state.current(read_in.deployment)
    if current and current.number == read_in.number:
        for register in found.keys() & {*current.routing.holders, *current.keepers}:
            stored_cells.save_unless_older(state, register, found[register])
    return state
