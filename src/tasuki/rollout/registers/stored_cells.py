"""Stores the cells of registers that have no standby, could lose both holders at once, or are unused."""

from collections.abc import Collection, Mapping

from tasuki.forwarding import Phase
from tasuki.forwarding.terms import ReplicaSet
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.state import State
from tasuki.rollout.registers.keeping import (
    holders_have_confirmed,
    leave_to_the_store,
    needs_the_store,
    unused_registers,
)
from tasuki.rollout.registers.quorums import with_latest_writes
from tasuki.rollout.view.jobs import CellsRead
from tasuki.rollout.view.situation import Situation


def to_store(situation: Situation, current: Generation) -> dict[str, tuple[str, ...]]:
    """Return the registers whose cells can be read now and belong in the store, with the switches to read.

    Those are the exposed ones, and the ones that are out of use, once their last packet has run.
    """
    found: dict[str, tuple[str, ...]] = {}
    for register, holders in current.routing.holders.items():
        in_reach = tuple(filter(situation.up, holders))
        if not (in_reach and needs_the_store(situation, current, register)):
            continue
        if register not in current.keepers or holders_have_confirmed(situation, current, register):
            found[register] = in_reach
    if situation.state.pending(current.deployment):
        return found
    for register in sorted(current.keepers.keys() & unused_registers(situation.state, current)):
        keepers = with_latest_writes(situation, current, register)
        if keepers and all(_has_finished(situation, keeper, current) for keeper in keepers):
            found[register] = keepers
    return found


def _has_finished(situation: Situation, switch: str, current: Generation) -> bool:
    """Say whether a switch is in reach, and has closed all of a deployment's earlier generations."""
    if not situation.up(switch):
        return False
    older = [
        each for each in situation.state.generations_of(current.deployment) if each.number < current.number
    ]
    return all(situation.reached(switch, old, Phase.CLOSED) for old in older)


def save_unless_older(state: State, register: str, read: CellsRead) -> None:
    if read.answered and read.snapshot.is_news_to(state.saved_cells.get(register)):
        state.saved_cells[register] = read.snapshot


def may_need_stored_cells(current: Generation | None, pending: Generation, register: str) -> bool:
    """Say whether the store could have better cells than any that a pending generation will be handed."""

    def is_a_recovery(kept: Collection[ReplicaSet]) -> bool:
        return not kept or any(each.may_need_a_recovery for each in kept)

    unconfirmed = current.keepers.get(register) if current else None
    return is_a_recovery(pending.keepers.get(register, ())) or (
        unconfirmed is not None and is_a_recovery(unconfirmed)
    )


def store_cells(given: Situation, read_in: Generation, found: Mapping[str, CellsRead]) -> State:
    """Store cells in place of a standby, and let their keepers go.

    Stored cells are used only if no switch has newer ones, as after a stop.
    """
    situation = given.draft()
    state, current = situation.state, given.state.current(read_in.deployment)
    if current is None or current.number != read_in.number:
        return state
    for register, read in found.items():
        save_unless_older(state, register, read)
    stored = set(found)
    if state.pending(
        current.deployment
    ):  # The pending generation may have been installed without the cells, expecting them from the keepers.
        stored.difference_update(unused_registers(state, current))
    leave_to_the_store(situation, current, stored)
    return state
