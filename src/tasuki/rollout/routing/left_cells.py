"""Stores the cells that terminated nodes have left on their disks, before those nodes are written off.

A left copy is the last state of a member whose process has ended. So it stays true however old the disk is,
and `terms.py` judges it like any member that is over. It counts only for a generation that is still in
custody, or whose cells a restore was to keep. So it cannot undo a later stop, a restore or an edit.
"""

from collections.abc import Mapping

from tasuki.forwarding.terms import Conclusion, LeftCopy, ReplicaSet, concluded
from tasuki.rollout.model.generation_records import Generation, as_stored
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.routing import custody
from tasuki.rollout.view.jobs import CellsRead, ForJob, Procedure, ReadCellsJob
from tasuki.rollout.view.situation import Situation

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


def take_up(situation: Situation) -> Procedure[bool]:
    """Store the best left copy of each register that may need it. Return False if one could not be read."""
    if not (wanted := _wanted(situation)):
        return True
    best = {register: (_with_the_latest(copies),) for register, copies in wanted.items()}
    found: Mapping[str, CellsRead] = yield ForJob(ReadCellsJob(best, are_left=True))
    for register, read in found.items():
        if read.lacks_room and situation.state.deployments[owner_of(register)].target is None:
            continue  # Any other is waited for, since a node that is configured clears its disk.
        if not read.answered:
            return False
        custody.save_unless_older(situation.state, register, read)
        current = situation.state.current(owner_of(register))
        if (
            current
            and register not in current.ended_by_restore
            and _have_every_write(current, register, wanted[register])
        ):
            keepers = {each: kept for each, kept in current.keepers.items() if each != register}
            situation.update_generation(
                current, keepers=keepers, stored_whole=current.stored_whole | {register}
            )
    return True


def _wanted(situation: Situation) -> dict[str, _ByNode]:
    """Find the left copies of the registers of which some generation lacks two members that answer."""
    offered: dict[str, _ByNode] = {register: {} for register in sorted(newly_offered(situation))}
    for node, report in situation.observed.reports.items() if offered else ():
        for register, holding in report.registers.items():
            if holding.left and register in offered and situation.up(node):
                offered[register][node] = holding.left
    wanted = {}
    for register, copies in offered.items():
        current = situation.state.current(owner_of(register))
        sets = custody.replica_sets(situation, current, register)
        ended = current.ended_by_restore.get(register, ()) if current else ()
        numbers = {each.generation for each in sets}.union(ended)
        of_members = {node: left for node, left in copies.items() if not numbers.isdisjoint(left.standings)}
        if of_members and (ended or any(_count_living(situation, register, each) < 2 for each in sets)):
            wanted[register] = of_members
    return wanted


def _count_living(situation: Situation, register: str, replicas: ReplicaSet) -> int:
    """Count the members that answer, and have not restarted."""
    in_reach = (
        custody.holding_of(situation, each, register) for each in filter(situation.up, replicas.members)
    )
    return sum(replicas.generation in holding.standings for holding in in_reach)


def _with_the_latest(copies: _ByNode) -> str:
    return max(copies, key=lambda node: copies[node].stamp)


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
