"""Keeps the registers' cells that are in the store in step with the versions that serve.

Whoever takes stored cells up converts them from the shape and the presets that they were stored with. That is
right only if no version between the two has served: it may have narrowed the register, or preset a cell. A
register that is only declared has no owner to do that version's part. So **before a version that changes a
register is acknowledged, the stored cells are converted for the version that serves.**
"""

import asyncio
import contextlib
import time
from functools import partial

from msgspec import structs

from tasuki.control.compiling.presets import converted_for
from tasuki.control.leading.leader import Leader
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.forwarding import Page, Register, Snapshot
from tasuki.p4 import is_added
from tasuki.rollout import Build, Deployment, Situation, State

_LONGEST_WAIT_S = 10.0
_RETRY_AFTER_S = 0.02

Pages = tuple[Page, ...]


async def cells_of_unused(leader: Leader, deployment: Deployment, register: Register) -> Pages | None:
    """Return a register's stored cells, once they have its last writes. Return None if a switch owns it."""
    deadline_s = time.monotonic() + _LONGEST_WAIT_S
    while time.monotonic() < deadline_s:
        current, serving = leader.state.current(deployment.id), _serving_build(leader.state, deployment)
        segments = serving.chain.segments if serving else ()
        if any(each.id == register.id for segment in segments for each in segment.registers):
            return None
        if current is None or not current.keepers.get(register.id):
            return leader.state.saved_cells.get(register.id, Snapshot()).pages
        await asyncio.sleep(_RETRY_AFTER_S)
    raise UnavailableError(f"The cells of register {register.name!r} have yet to be stored.")


async def convert_ahead_of(leader: Leader, deployment: Deployment, coming: Build, tenant: str | None) -> None:
    """Give the serving version's form to the stored cells of each register that a `coming` build changes."""
    serving, heirs = _serving_build(leader.state, deployment), {each.id: each for each in coming.registers}
    if serving is None:
        return
    for register in serving.registers:
        if is_added(register.name) or heirs.get(register.id, register) == register:
            continue
        await cells_of_unused(leader, deployment, register)
        if (stored := leader.state.saved_cells.get(register.id)) and (pages := stored.pages):
            with contextlib.suppress(NotFoundError):  # The bank is damaged, and this very edit may repair it.
                name = serving.bank_with_presets_of(register)
                bank = await leader.blobs.get(name) if register.presets else b"{}"
                converted = await leader.workers.run(partial(converted_for, register, bank, pages), tenant)
                if converted != pages:
                    await leader.change(partial(_replace_pages, deployment, register, stored, converted))


def _replace_pages(
    deployment: Deployment, register: Register, old: Snapshot, new: Pages, given: Situation
) -> State:
    """Later cells may have been stored meanwhile, or another version may serve. Then nothing changes."""
    serving = _serving_build(given.state, deployment)
    if (
        serving is None
        or register not in serving.registers
        or given.state.saved_cells.get(register.id) != old
    ):
        return given.state
    state = given.draft().state
    state.saved_cells[register.id] = structs.replace(old, pages=new, is_fuzzy=True)  # No node has just these.
    return state


def _serving_build(state: State, deployment: Deployment) -> Build | None:
    release = (
        state.release(state.deployments[deployment.id].serving)
        if deployment.id in state.deployments
        else None
    )
    return release.build if release else None
