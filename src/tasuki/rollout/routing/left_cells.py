"""Stores the cells that terminated nodes have left on their disks, before those nodes are written off.

A left copy is the last state of a member whose process has ended. So it stays true however old the disk is,
and `terms.py` judges it like any member that is over. It counts only for a generation that is still in
custody. So it cannot undo a later stop, a restore or an edit.

**A left copy that counts is in the store, or is listed in `left_on`, before its node is configured.** A node
keeps a listed copy on its disk, and the register gets no owner until the store has taken it. The node is
free to serve other deployments meanwhile.
"""

from collections.abc import Container, Mapping

from tasuki.fabric import Reason
from tasuki.forwarding.terms import Conclusion, LeftCopy, ReplicaSet, Stamp, concluded
from tasuki.rollout.counts.accounts import book_lost_registers
from tasuki.rollout.model.generation_records import Generation, as_stored
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.routing import custody
from tasuki.rollout.view.giving_up import is_given_up
from tasuki.rollout.view.jobs import CellsRead, ForJob, Procedure, ReadCellsJob
from tasuki.rollout.view.situation import Situation, in_words

_ByNode = dict[str, LeftCopy]


def newly_offered(situation: Situation) -> set[str]:
    """Name the registers with a left copy on a node whose present boot the planner has yet to store."""
    state = situation.state
    restarted = (
        each
        for node, each in situation.observed.reports.items()
        if not each.revision and each.boot != state.node(node).boot
    )
    return {register for report in restarted for register, each in report.registers.items() if each.left}


def take_up(situation: Situation) -> Procedure[None]:
    """Store the best left copy of each register that may need it, or else list its copies in `left_on`."""
    state = situation.state
    _write_off_lost_disks(situation)
    for register, copies in (wanted := _wanted(situation)).items():
        if current := state.current(owner_of(register)):
            _take_into_custody(situation, current, register, copies)
    yield from _store_spares(situation, besides=wanted)
    if not wanted:
        return
    if sources := {register: node for register, node in to_read(situation).items() if register in wanted}:
        _store(situation, (yield ForJob(ReadCellsJob(sources, are_left=True))))
    for register in wanted:
        if not custody.is_the_tenants(register):
            _list_copies(situation, register, {})
        elif nodes := _listed(state).get(register):
            message = f"Flows wait for {_awaited(register, nodes)}."
            situation.record("stranded", message, deployment=owner_of(register))


def _store_spares(situation: Situation, *, besides: Container[str]) -> Procedure[None]:
    """Store the left copies that seem needless. The other members may have failed since they last reported.

    No flow waits for the store to have room for these, and only a recovery uses them.
    """
    sources: dict[str, tuple[str, ...]] = {}
    for register, copies in _of_members(situation).items():
        stamp, node = max((left.stamp, node) for node, left in copies.items())
        if register not in besides and custody.is_the_tenants(register) and stamp.generation:
            sources[register] = (node,)
    found: Mapping[str, CellsRead] = (yield ForJob(ReadCellsJob(sources, are_left=True))) if sources else {}
    for register, read in found.items():
        if read.answered:
            custody.save_unless_older(situation.state, register, read)


def _take_into_custody(situation: Situation, current: Generation, register: str, copies: _ByNode) -> None:
    stamps = {node: left.stamp for node, left in copies.items()}
    _list_copies(situation, register, {**current.left_on.get(register, {}), **stamps})
    if _have_every_write(current, register, copies):
        keepers = {each: kept for each, kept in current.keepers.items() if each != register}
        situation.update_generation(current, keepers=keepers, stored_whole=current.stored_whole | {register})


def _listed(state: State) -> dict[str, Mapping[str, Stamp]]:
    return {register: each for laid in state.generations.unusual for register, each in laid.left_on.items()}


def _list_copies(situation: Situation, register: str, stamps: Mapping[str, Stamp]) -> None:
    current = situation.state.current(owner_of(register))
    if current and stamps != current.left_on.get(register, {}):
        listed = {**current.left_on, register: stamps}
        situation.update_generation(current, left_on={name: each for name, each in listed.items() if each})


def _write_off_lost_disks(situation: Situation) -> None:
    """Stop waiting for a listed copy if its node answers without it, or has been given up."""
    for register, stamps in _listed(situation.state).items():
        remaining = {
            node: each for node, each in stamps.items() if _may_have(situation, node, register, each)
        }
        _list_copies(situation, register, remaining)
        current = situation.state.current(owner_of(register))
        if current and max(stamps.values()) not in remaining.values():
            book_lost_registers(situation, current, {register})


def _may_have(situation: Situation, node: str, register: str, stamp: Stamp) -> bool:
    if not situation.up(node):
        return node in situation.fabric.neighbours and not is_given_up(situation, node)
    left = custody.holding_of(situation, node, register).left
    return left is not None and left.stamp == stamp


def to_read(situation: Situation) -> dict[str, tuple[str, ...]]:
    """Return the listed registers whose best copy is in reach, each with the nodes that have it."""
    sources = {}
    for register, stamps in _listed(situation.state).items():
        best = max(stamps.values())
        in_reach = filter(situation.up, stamps)
        if nodes := tuple(node for node in in_reach if _may_have(situation, node, register, best)):
            sources[register] = nodes
    return sources


def store(given: Situation, found: Mapping[str, CellsRead]) -> State:
    """Store listed copies that have been read at a later try."""
    situation = given.draft()
    _store(situation, found)
    return situation.state


def _store(situation: Situation, found: Mapping[str, CellsRead]) -> None:
    """A node with a better copy may have been heard during the reading. Then the register stays listed."""
    sources = to_read(situation)
    for register, read in found.items():
        if not read.answered.isdisjoint(sources.get(register, ())):
            custody.save_unless_older(situation.state, register, read)
            _list_copies(situation, register, {})


def awaited_by(state: State, deployment: str) -> str | None:
    """Say in words which left copies a deployment waits for."""
    current = state.current(deployment)
    listed = sorted(current.left_on.items()) if current else ()
    return "; ".join(_awaited(register, nodes) for register, nodes in listed) or None


def held_on(state: State, node: str) -> tuple[Reason, ...]:
    """Say why a node's disk must stay where it is."""
    remedy = "Give the store more room, or delete that deployment."
    return tuple(
        Reason("registers", f"It waits for {_awaited(register, nodes)}.", subjects=(register,), remedy=remedy)
        for register, nodes in _listed(state).items()
        if node in nodes
    )


def _awaited(register: str, nodes: Mapping[str, Stamp]) -> str:
    return f"the store to have room for the register {register}, which is on the disk of {in_words(nodes)}"


def _wanted(situation: Situation) -> dict[str, _ByNode]:
    """Find the left copies of the registers of which some generation lacks two members that answer."""
    wanted = {}
    for register, copies in _of_members(situation).items():
        sets = custody.replica_sets(situation, situation.state.current(owner_of(register)), register)
        if any(_count_living(situation, register, each) < 2 for each in sets):
            wanted[register] = copies
    return wanted


def _of_members(situation: Situation) -> dict[str, _ByNode]:
    """Find the left copies of newly offered registers that belong to a generation in custody."""
    offered: dict[str, _ByNode] = {register: {} for register in sorted(newly_offered(situation))}
    for node, report in situation.observed.reports.items() if offered else ():
        for register, holding in report.registers.items():
            if holding.left and register in offered:
                offered[register][node] = holding.left
    found = {}
    for register, copies in offered.items():
        current = situation.state.current(owner_of(register))
        sets = custody.replica_sets(situation, current, register)
        numbers = {each.generation for each in sets}
        of_members = {node: left for node, left in copies.items() if not numbers.isdisjoint(left.standings)}
        if of_members:
            found[register] = of_members
    return found


def _count_living(situation: Situation, register: str, replicas: ReplicaSet) -> int:
    """Count the members that answer, and have not restarted."""
    in_reach = (
        custody.holding_of(situation, each, register) for each in filter(situation.up, replicas.members)
    )
    return sum(replicas.generation in holding.standings for holding in in_reach)


def _have_every_write(current: Generation, register: str, copies: _ByNode) -> bool:
    """Say whether left copies conclude each generation that is not older than the best of them."""
    latest = max(left.stamp for left in copies.values())
    for replicas in as_stored(current, register):
        number = replicas.generation
        standings = {
            node: left.standings[number] for node, left in copies.items() if number in left.standings
        }
        if number >= latest.generation and concluded(replicas, standings) is not Conclusion.WHOLE:
            return False
        if number < latest.generation and replicas.is_short and len(replicas.members) < 2:
            return False  # The holders may have begun on a recovery, and ended before they could report it.
    return True
