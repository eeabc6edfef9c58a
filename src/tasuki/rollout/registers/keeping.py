"""Which switches must keep each register's cells, and when they are let go.

The nodes keep a register's history whole by themselves: see `forwarding/terms.py`. The leader's part is to
tell each generation of all earlier ones that may have the latest writes. Those are its `keepers`.

1. A keeper holds on to its cells and its vote, whatever its routes are. It is neither reprogrammed nor called
   drained.
2. They are let go when both new holders have cells of their own generation. If the owner has no standby, or
   one failure could take both, the store takes the standby's place. So it does for a register that is still
   declared and no longer used.
3. A member is *written off* only if it is known to have lost its copy, or the operator has given it up.
   Silence is not death. That is the one decision here on which a right answer depends. A member that has
   restarted has its copy `on_disk`. It stays a member, and may be reprogrammed, as may any after a restore.
   So does a member whose generation `rode_out` its reprogramming.
4. With `copies` above 1, no owner runs without a standby, for it would show writes that have one copy.

`quorums.py` and `handovers.py` only foresee what the nodes will find.
"""

from collections.abc import Collection, Iterator, Mapping

from tasuki.fabric import Reason
from tasuki.forwarding.terms import Conclusion, ReplicaSet, concluded
from tasuki.p4 import BUCKETS_PREFIX
from tasuki.rollout.counts.accounts import book_lost_registers, book_written_off
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation, Stage, as_stored
from tasuki.rollout.model.indexed import inverted, mapped
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.registers.quorums import (
    as_it_is_now,
    has_lost_its_copy,
    is_the_tenants,
    latest_sets,
    needed,
    registers_of,
    replica_sets,
    standings_of,
)
from tasuki.rollout.view.giving_up import is_given_up, is_gone_with_its_cells
from tasuki.rollout.view.situation import Situation, in_words

Keepers = Mapping[str, tuple[ReplicaSet, ...]]


def keepers_of(state: State) -> Mapping[str, frozenset[str]]:
    """Return, by switch, the registers whose cells or votes it must keep."""
    return _all_together(_kept_by_node(state.generations))


@inverted
def _kept_by_node(generation: Generation) -> Mapping[str, set[str]]:
    kept: dict[str, set[str]] = {}
    for register, all_replicas in generation.keepers.items() if generation.stage is Stage.COMMITTED else ():
        for node in (each for replicas in all_replicas for each in replicas.members):
            kept.setdefault(node, set()).add(register)
    return kept


@mapped
def _all_together(by_generation: Mapping[int, set[str]]) -> frozenset[str]:
    return frozenset[str]().union(*by_generation.values())


def kept_on_disk(state: State, node: str) -> Iterator[str]:
    """Yield the registers that a restarted node must keep as a member of the current routes."""
    for generation in filter(None, map(state.generations.get, state.node(node).on_disk)):
        if generation is state.current(generation.deployment):
            for register, holders in generation.routing.holders.items():
                if node in (*holders, generation.routing.arbiters.get(register)):
                    yield register


def is_keeper(situation: Situation, switch: str, *, keeps_its_disk: bool = False) -> bool:
    """Say whether a switch must stay as it is, until newer holders have confirmed some cells."""
    spared = situation.state.node(switch).on_disk if keeps_its_disk else ()
    if not (keeps_its_disk or is_gone_with_its_cells(situation, switch)) and any(
        kept_on_disk(situation.state, switch)
    ):
        return True
    return any(
        switch in replicas.members
        and replicas.generation not in spared
        and not has_lost_its_copy(situation, switch, register, replicas.generation)
        for register, replicas in _all_kept(situation.state)
    )


def held_for_silent_holders(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch cannot be emptied, if it keeps a register that has stopped for want of others."""
    state, down = situation.state, situation.observed.down
    long_ago_s = situation.now_s - situation.policy.short_absence_s
    for register, replicas in _all_kept(state) if down else ():
        if switch not in replicas.members or has_lost_its_copy(
            situation, switch, register, replicas.generation
        ):
            continue
        for awaited in needed(situation, state.current(owner_of(register)), register):
            if awaited and all(down.get(each, situation.now_s) < long_ago_s for each in awaited):
                message = f"It keeps the register {register}, which waits for {in_words(awaited)} to answer."
                remedy = "Wait for that, or drain what is silent with --off, to say that it is off."
                return (Reason("registers", message, subjects=(register, *awaited), remedy=remedy),)
    return ()


def held_for_want_of_an_owner(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch cannot be emptied, if it keeps a register that has long had no copy to run on.

    Some other switch must be loaded with that copy first, and must not wait for this one's drain.
    """
    state, long_ago_s = situation.state, situation.now_s - situation.policy.short_absence_s
    for register, replicas in _all_kept(state):
        if switch not in replicas.members or has_lost_its_copy(
            situation, switch, register, replicas.generation
        ):
            continue
        newest = state.generations_of(owner_of(register))[-1]
        release = state.release(newest.release)
        is_ownerless = (
            release and register in registers_of(release) and register not in newest.routing.holders
        )
        if is_ownerless and newest.created_s < long_ago_s:
            message = f"No other switch can take over the register {register} from {switch} yet."
            return (Reason("registers", message, subjects=(register,)),)
    return ()


def _all_kept(state: State) -> Iterator[tuple[str, ReplicaSet]]:
    for generation in state.generations.unusual:
        if generation.keepers and generation.stage is Stage.COMMITTED:
            for register, all_replicas in generation.keepers.items():
                yield from ((register, replicas) for replicas in all_replicas)


def keepers_for(situation: Situation, current: Generation | None, release: Release | None) -> Keepers:
    """Return the earlier holders of each of a release's registers, for the generation that is to follow."""
    return {
        register.id: tuple(each for each in replica_sets(situation, current, register.id) if each.members)
        for register in (release.build.registers if release else ())
    }


def pass_on(
    situation: Situation, current: Generation | None, new: Generation, release: Release | None
) -> None:
    """Name the keepers of a generation that is being committed, and book the writes that it does without.

    The registers are those of the `release` that it runs, or for which it stands in while all is stopped.
    """
    keepers = keepers_for(situation, current, release)
    if current:
        _write_off(situation, current, keepers)
    if current and current.keepers:
        situation.update_generation(current, keepers={})
    if keepers != new.keepers:
        situation.update_generation(new, keepers=keepers)


def _write_off(situation: Situation, current: Generation, registers: Collection[str]) -> None:
    """Book the registers of which a generation has no member left, and fence the members that are given up.

    If one member is left, the next owner finds out whether that has all writes, and reports it.
    """
    own, earlier, given_up = set[str](), set[str](), set[str]()
    for register in registers:
        lost = [each.generation for each, _ in latest_sets(situation, current, register) if not each.members]
        if lost:
            (own if current.number in lost else earlier).add(register)
        members = (switch for each in as_stored(current, register) for switch in each.members)
        given_up.update(switch for switch in members if is_given_up(situation, switch))
    book_written_off(situation, current, own)
    book_lost_registers(situation, current, earlier)
    for generation in situation.state.generations_of(current.deployment) if given_up else ():
        if news := given_up.intersection(generation.routing.entries) - generation.fenced:
            situation.update_generation(generation, fenced=generation.fenced | news)


def release_keepers(situation: Situation, current: Generation) -> None:
    """Let go the keepers of each register that the generation's own holders have confirmed."""
    if current.stage is not Stage.COMMITTED or not current.keepers:
        return
    remaining, release = {}, situation.state.release(current.release)
    declared = {each.id for each in release.build.registers} if release else None
    unused = set(unused_registers(situation.state, current))
    for register, stored in current.keepers.items():
        if declared is not None and register not in declared:
            continue  # An edit that no switch had to hear of has dropped it.
        kept = tuple(as_it_is_now(situation, register, each) for each in stored)
        if kept != stored:
            _write_off(situation, current, [register])
        kept = tuple(each for each in kept if each.members)
        if register in unused:
            is_wanted = bool(kept)
        else:
            is_confirmed = holders_have_confirmed(situation, current, register) and _is_logged(
                situation, current, register
            )
            is_wanted = not is_confirmed or _has_the_only_spare(situation, current, register, kept)
        if is_wanted:
            remaining[register] = kept
    if remaining != current.keepers:
        situation.update_generation(current, keepers=remaining)


def leave_to_the_store(situation: Situation, current: Generation, registers: Collection[str]) -> None:
    """Let go the keepers of registers that have been stored, and book any recovery that has no owner."""
    stored, doubtful = current.keepers.keys() & set(registers), set()
    for register in stored.difference(current.routing.holders):
        for replicas, _ in latest_sets(situation, current, register):
            is_whole = concluded(replicas, standings_of(situation, register, replicas)) is Conclusion.WHOLE
            if replicas.may_need_a_recovery and not is_whole and is_the_tenants(register):
                doubtful.add(register)
    _write_off(situation, current, stored)
    book_lost_registers(situation, current, doubtful)
    if stored:
        keepers = {register: kept for register, kept in current.keepers.items() if register not in stored}
        situation.update_generation(current, keepers=keepers)


def _has_the_only_spare(
    situation: Situation, current: Generation, register: str, kept: Collection[ReplicaSet]
) -> bool:
    """Say whether a keeper has the only copy that would outlast a crash of a register's owner."""
    if not needs_the_store(situation, current, register):
        return False
    holders = current.routing.holders[register]
    return any(set(replicas.members).difference(holders) for replicas in kept)


def holders_have_confirmed(situation: Situation, generation: Generation, register: str) -> bool:
    holders = generation.routing.holders.get(register, ())
    for node in holders:
        progress = situation.heard(node, generation)
        if progress is None or register not in progress.confirmed:
            return False
    return bool(holders)


def _is_logged(situation: Situation, generation: Generation, register: str) -> bool:
    """Say whether some holder's disk has the cells. Until then, only the keepers' disks have them."""
    heard = (situation.heard(node, generation) for node in generation.routing.holders[register])
    return any(progress and register not in progress.unlogged for progress in heard)


def unused_registers(state: State, generation: Generation) -> list[str]:
    release = state.release(generation.release)
    return [register.id for register in release.build.unused_registers] if release else []


def is_exposed(situation: Situation, generation: Generation, register: str) -> bool:
    """Say whether one failure of a switch, a domain or a machine could leave a register with no holder."""
    holders = generation.routing.holders.get(register, ())
    return len(holders) < 2 or bool(situation.fabric.risks_shared_by(holders))


def needs_the_store(situation: Situation, generation: Generation, register: str) -> bool:
    """A meter's buckets count too. A stash holds nothing that outlasts a packet."""
    is_worth_storing = is_the_tenants(register) or register.partition(":")[2].startswith(BUCKETS_PREFIX)
    return (
        is_worth_storing
        and register in generation.routing.holders
        and is_exposed(situation, generation, register)
    )
