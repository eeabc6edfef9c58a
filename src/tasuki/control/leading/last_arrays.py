"""Adds a deleted deployment's registers and counters to what is kept of it, once its last packet has run.

A deletion waits for no switch, so this comes afterwards. Until then the deployment's record stays, and its
registers' holders keep their cells, as in a stop. **Whatever may lack a packet's write or count is kept as
far as it is known, and is reported as a loss when it comes back.**
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from functools import partial

from tasuki.control.leading.leader import Leader
from tasuki.control.persistence.store_room import require_room, room_for_deleted_bytes
from tasuki.control.tenants.saving import read_cells
from tasuki.entries.items import encode
from tasuki.errors import QuotaError, UnavailableError
from tasuki.rollout import Situation, Stage, State, owner_of
from tasuki.rollout.counts.counters import counting_copies
from tasuki.rollout.intent import comebacks, trash
from tasuki.rollout.model.deletion_records import Remains
from tasuki.rollout.registers import quorums, stored_cells
from tasuki.values.digests import digest

_LOOK_EVERY_S = 0.05
_CLOSES_WITHIN_S = 10.0
"""Routes that a failure keeps open for longer must not keep the holders from being drained."""
_SAVED_WITHIN_S = 60.0


async def save_last_arrays(leader: Leader) -> None:
    """Run until cancelled. A new leader takes up what an earlier one has left."""
    saving: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            saving = {name: task for name, task in saving.items() if not task.done()}
            for remains in trash.awaiting_arrays(leader.state.trash).values():
                if remains.deployment.id not in saving:
                    saving[remains.deployment.id] = tasks.create_task(_save(leader, remains))


async def until_saved(leader: Leader, name: str) -> None:
    if not await _comes_true(lambda: name not in trash.awaiting_arrays(leader.state.trash), _SAVED_WITHIN_S):
        raise UnavailableError(f"The registers of {name} are still being saved. Try again shortly.")


async def _comes_true(condition: Callable[[], bool], within_s: float) -> bool:
    deadline_s = time.monotonic() + within_s
    while not condition():
        if time.monotonic() > deadline_s:
            return False
        await asyncio.sleep(_LOOK_EVERY_S)
    return True


async def _save(leader: Leader, remains: Remains) -> None:
    deployment = remains.deployment
    is_closed = await _comes_true(lambda: _is_closed(leader.state, deployment.id), _CLOSES_WITHIN_S)
    copies = [each for each in counting_copies(leader.state) if owner_of(each.segment) == deployment.id]
    unread = set(copies).difference(await leader.checkpoints.take(copies))
    state, has_all_cells = await _with_last_cells(leader, remains)
    has_all_counts = is_closed and unread.isdisjoint(counting_copies(state))

    def encoded() -> bytes:
        return encode(comebacks.arrays_in(state, remains, has_all_cells, has_all_counts))

    blob = await asyncio.to_thread(encoded)
    try:
        require_room(leader.term, deployment.tenant or None, len(blob))
    except QuotaError:
        blob = encode(comebacks.arrays_in(State(), remains, has_all_cells=False, has_all_counts=False))
    with contextlib.suppress(UnavailableError):  # It is tried again, by this leader or the next.
        async with leader.blobs.holding({digest(blob): blob}):
            await leader.change(partial(_with_arrays, leader, remains, digest(blob)))


def _is_closed(state: State, deployment: str) -> bool:
    generations = state.generations_of(deployment)
    return all(each.release is None or each.stage is Stage.CLOSED for each in generations)


async def _with_last_cells(leader: Leader, remains: Remains) -> tuple[State, bool]:
    """Return a draft whose `saved_cells` have what the switches have, and whether those are all writes."""
    situation = leader.situation()
    current = situation.state.current(remains.deployment.id)
    sources = {
        each.id: quorums.with_latest_writes(situation, current, each.id) if current else ()
        for each in remains.registers
    }
    in_reach = {each: tuple(filter(situation.up, switches)) for each, switches in sources.items()}
    found, state = await read_cells(leader.fleet, in_reach), leader.state.draft()
    for register, read in found.items():
        stored_cells.save_unless_older(state, register, read)
    are_final = (
        read.answered.issuperset(sources[each]) and not read.may_change for each, read in found.items()
    )
    return state, all(are_final)


def _with_arrays(leader: Leader, remains: Remains, arrays: str, now: Situation) -> State:
    state = now.state.draft()
    size_bytes = leader.term.stored_bytes({*remains.blobs, arrays})
    trash.add_arrays(
        state, remains.deployment, arrays, size_bytes, most_bytes=room_for_deleted_bytes(leader.term)
    )
    return state
