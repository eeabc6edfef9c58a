"""Who has each register's cells, who must keep them, and when they are lost.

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

The rest only foresees what the nodes will find. A generation gets an owner if the owner is expected to
conclude all earlier generations. Otherwise its flows wait, as for any silent switch.
"""

from collections.abc import Collection, Iterator, Mapping, Set
from dataclasses import replace
from itertools import chain, combinations

from tasuki.fabric import Reason
from tasuki.forwarding import Export, Import, Phase, Purpose, Run
from tasuki.forwarding.terms import NO_VOTE, Conclusion, Holding, ReplicaSet, Standing, Vote, concluded
from tasuki.p4 import BUCKETS_PREFIX, is_added
from tasuki.place import Routing
from tasuki.place.model import SINGLE_FAILURE
from tasuki.place.network import FAR
from tasuki.rollout.counts.accounts import book_lost_registers, book_written_off
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation, Stage, as_stored
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.routing import early_routes
from tasuki.rollout.routing.returned_hosts import without_returned_hosts
from tasuki.rollout.view.giving_up import is_given_up, is_gone, is_gone_with_its_cells
from tasuki.rollout.view.jobs import CellsRead
from tasuki.rollout.view.situation import Situation, in_words

Hosts = tuple[tuple[str, ...], ...]
Keepers = Mapping[str, tuple[ReplicaSet, ...]]

# Who has the cells


def replica_sets(situation: Situation, generation: Generation | None, register: str) -> list[ReplicaSet]:
    """List a register's replica sets since it was last confirmed, the newest first, as they are now."""
    newest_first = sorted(as_stored(generation, register), key=lambda each: -each.generation)
    return [_as_it_is_now(situation, register, each) for each in newest_first]


def _as_it_is_now(situation: Situation, register: str, replicas: ReplicaSet) -> ReplicaSet:
    """Write off the members that are lost. Note the arbiter's last vote, and let it go if it has no cells."""
    number, arbiter = replicas.generation, replicas.arbiter
    survivors = tuple(each for each in replicas.switches if not _is_lost(situation, each, register, number))
    if survivors != replicas.switches:
        replicas = replace(replicas, switches=survivors, is_short=True)
    if arbiter and _is_lost(situation, arbiter, register, number):
        replicas, arbiter = replace(replicas, arbiter=None), None
    standings = {
        each: holding_of(situation, each, register).standings.get(number) for each in replicas.members
    }
    if unsure := {each for each, standing in standings.items() if standing and standing.may_lack_writes}:
        replicas = replace(replicas, unsure=tuple(sorted(unsure.union(replicas.unsure))))
    if arbiter is None:
        return replicas
    holding = holding_of(situation, arbiter, register)
    if not (vote := holding.votes.get(number, Vote())).is_final:
        return replicas
    has_followed = holding.cells_of >= number
    return replace(
        replicas, arbiter=arbiter if holding.cells_of else None, vote=vote if has_followed else NO_VOTE
    )


def holding_of(situation: Situation, node: str, register: str) -> Holding:
    report = situation.observed.reports.get(node)
    return report.registers.get(register, Holding()) if report else Holding()


def _is_lost(situation: Situation, node: str, register: str, generation: int) -> bool:
    """Say if a node has died, left or lost its copy of a generation, or is given up."""
    if node not in situation.fabric.neighbours:
        return True
    observed, known = situation.observed, situation.state.node(node)
    if node in (observed.dead_and_empty if is_the_tenants(register) else observed.dead):
        return True  # No flow waits for a disk with a meter's buckets.
    is_on_disk = generation in known.on_disk
    if known.pipeline.number > generation and not is_on_disk and generation not in known.rode_out:
        return True
    report, holding = observed.reports.get(node), holding_of(situation, node, register)
    if report and (is_on_disk or report.revision >= generation) and generation not in holding.standings:
        return True
    return is_given_up(situation, node)


def _standings(situation: Situation, register: str, replicas: ReplicaSet) -> dict[str, Standing]:
    """Return each holder's last reported standing, with the holder that runs the packets first."""
    found = {
        switch: holding_of(situation, switch, register).standings.get(replicas.generation, Standing())
        for switch in replicas.switches
    }
    return dict(sorted(found.items(), key=lambda each: not each[1].is_running))


def _expected_to_conclude(situation: Situation, register: str, replicas: ReplicaSet) -> tuple[str, ...]:
    """List the holders that can each conclude a generation without the other, if nothing more fails."""
    standings, vote = _standings(situation, register, replicas), replicas.vote
    if vote is None and replicas.arbiter in replicas.sure_members and situation.up(replicas.arbiter):
        vote = holding_of(situation, replicas.arbiter, register).votes.get(replicas.generation, Vote())
    last_round = max((standing.round for standing in standings.values()), default=0)
    return tuple(
        switch
        for switch, standing in standings.items()
        if standing.round == last_round
        and switch not in replicas.unsure
        and (standing.is_decisive or (vote and vote.spares(switch, standing)))
    )


def _quorum(situation: Situation, register: str, replicas: ReplicaSet) -> list[tuple[str, ...]]:
    """List the sets of members of which one each is needed to conclude a generation."""
    either = _expected_to_conclude(situation, register, replicas)
    if any(map(situation.up, either)):
        return [either]
    members = list(dict.fromkeys((*_standings(situation, register, replicas), *replicas.members)))
    sure = [each for each in members if each not in replicas.unsure]
    if len(in_reach := list(filter(situation.up, sure))) >= 2:
        return [(each,) for each in in_reach[:2]]
    if either:
        return [either]
    # Any two will do, or all that are left.
    return list(combinations(sure, len(sure) - 1) if len(sure) >= 2 else combinations(members, 1))


def _latest(
    situation: Situation, generation: Generation | None, register: str
) -> Iterator[tuple[ReplicaSet, list[tuple[str, ...]]]]:
    """Yield the replica sets that may have the latest writes, each with the switches that are `needed`.

    Cells of a set's own generation have all that the earlier sets had.
    """
    for replicas in replica_sets(situation, generation, register):
        rows = _quorum(situation, register, replicas)
        for index, row in enumerate(rows):
            begun = tuple(
                each for each in row if holding_of(situation, each, register).cells_of >= replicas.generation
            )
            if begun == row or any(map(situation.up, begun)):
                yield replicas, [*rows[:index], begun, *rows[index + 1 :]]
                return
        yield replicas, rows


def needed(situation: Situation, generation: Generation | None, register: str) -> list[tuple[str, ...]]:
    """List the sets of switches of which one each must hand a register over, before it can be used."""
    return [row for _, rows in _latest(situation, generation, register) for row in rows]


def with_latest_writes(situation: Situation, generation: Generation, register: str) -> tuple[str, ...]:
    """List switches that between them are certain to have all writes that are left, once they have closed."""
    switches: list[str] = []
    for replicas, rows in _latest(situation, generation, register):
        standings = _standings(situation, register, replicas)
        without_the_other = replace(replicas, is_short=True)
        certain = [
            switch
            for switch in filter(situation.up, chain(*rows))
            if switch in standings
            and concluded(without_the_other, {switch: standings[switch]}) is Conclusion.WHOLE
        ]
        sure = replicas.sure_members
        in_reach = list(filter(situation.up, sure))
        any_two = (in_reach if len(in_reach) >= 2 else sure)[:2]
        switches += certain[:1] or (any_two if len(any_two) == 2 else replicas.members)
    return tuple(dict.fromkeys(switches))


def irreplaceable(situation: Situation, generation: Generation, register: str, gone: Set[str]) -> set[str]:
    """Return the members that are `gone`, of each replica set whose other members may lack a shown write."""
    found = set[str]()
    for replicas, _ in _latest(situation, generation, register) if is_the_tenants(register) else ():
        remaining = set(replicas.sure_members) - gone
        deciders = remaining.intersection(_expected_to_conclude(situation, register, replicas))
        if len(remaining) < 2 and not any(
            situation.up(each) or replicas.vote == NO_VOTE for each in deciders
        ):
            found.update(set(replicas.members) & gone)
    return found


def keepers_of(state: State) -> dict[str, set[str]]:
    """Return, by switch, the registers whose cells or votes it must keep."""
    kept: dict[str, set[str]] = {}
    for register, replicas in _all_kept(state):
        for node in replicas.members:
            kept.setdefault(node, set()).add(register)
    return kept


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
        and not _is_lost(situation, switch, register, replicas.generation)
        for register, replicas in _all_kept(situation.state)
    )


def held_for_silent_holders(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch cannot be emptied, if it keeps a register that has stopped for want of others."""
    state, down = situation.state, situation.observed.down
    long_ago_s = situation.now_s - situation.policy.short_absence_s
    for register, replicas in _all_kept(state) if down else ():
        if switch not in replicas.members or _is_lost(situation, switch, register, replicas.generation):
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
        if switch not in replicas.members or _is_lost(situation, switch, register, replicas.generation):
            continue
        newest = state.generations_of(owner_of(register))[-1]
        release = state.release(newest.release)
        is_ownerless = release and register in _registers(release) and register not in newest.routing.holders
        if is_ownerless and newest.created_s < long_ago_s:
            message = f"No other switch can take over the register {register} from {switch} yet."
            return (Reason("registers", message, subjects=(register,)),)
    return ()


def _all_kept(state: State) -> Iterator[tuple[str, ReplicaSet]]:
    for generation in state.generations.unusual:
        if generation.keepers and generation.stage is Stage.COMMITTED:
            for register, all_replicas in generation.keepers.items():
                yield from ((register, replicas) for replicas in all_replicas)


# Laying new routes


def sources(situation: Situation, current: Generation | None, release: Release) -> dict[str, tuple[str, ...]]:
    """Find the switches in reach that are to hand each register over, the present owner first."""
    return {
        register: tuple(dict.fromkeys(filter(situation.up, chain(*needed(situation, current, register)))))
        for register in _registers(release)
    }


def keepers_for(situation: Situation, current: Generation | None, release: Release | None) -> Keepers:
    """Return the earlier holders of each of a release's registers, for the generation that is to follow."""
    return {
        register.id: tuple(each for each in replica_sets(situation, current, register.id) if each.members)
        for register in (release.build.registers if release else ())
    }


def awaited_standbys(
    situation: Situation, current: Generation | None, routing: Routing
) -> dict[str, set[str]]:
    """Find the registers whose owner has no standby here, with the holders that it cannot reach.

    Silent racks count too, since they could be its standby. If only room is short, it awaits nobody.
    An owner that awaits nobody, and that no packet can reach, shows no write and is left out.
    """
    found = {}
    for register, (owner, *standby) in routing.holders.items():
        if not standby and is_the_tenants(register):
            view = situation.network.without(replace(situation.outage(), draining=frozenset()))
            others = {node for each in replica_sets(situation, current, register) for node in each.switches}
            invited = situation.silent_endpoints().intersection(routing.entries)
            others.update(rack for rack in invited if not is_gone(situation, rack))
            found[register] = {
                each for each in others - {owner} if not situation.up(each) or view.hops(owner, each) >= FAR
            }
    return {
        register: awaited
        for register, awaited in found.items()
        if awaited or _may_get_packets(routing, routing.holders[register][0])
    }


def _may_get_packets(routing: Routing, switch: str) -> bool:
    return any(
        isinstance(entry.action, Run) and (entry.sources or entry.action.is_resumed)
        for entry in routing.entries[switch]
    )


def lacking_a_standby(routing: Routing, registers: Collection[str]) -> Reason:
    """Say why registers get no owner, given the routes in which their owners would be alone."""
    labels = tuple(sorted({f"switch {routing.holders[each][0]}" for each in registers}))
    names = ", ".join(sorted(registers))
    message = f"Flows wait, since no second node can keep {names}, and one crash would lose writes."
    remedy = "Give a second switch SRAM, or the way to a rack route entries. Or set `copies` to 1."
    return Reason(SINGLE_FAILURE, message, subjects=labels, remedy=remedy)


def usable_hosts(
    situation: Situation, current: Generation | None, release: Release, back: frozenset[str] = frozenset()
) -> Hosts:
    """Return the copies that could take traffic, now or once some switches are `back` from loading.

    A segment whose cells are out of reach has no usable copy.
    """
    hosts = early_routes.hosts(situation, release, back) if back else situation.hosts(release)
    hosts = without_returned_hosts(situation, release, hosts)
    if not situation.observed.down:
        return hosts
    rows = []
    for segment, row in zip(release.chain.segments, hosts, strict=True):
        registers = [register.id for register in segment.registers if is_the_tenants(register.id)]
        sets = (each for register in registers for each in needed(situation, current, register))
        is_in_reach = all(any(map(situation.up, each)) for each in sets)
        rows.append(row if is_in_reach else ())
    return tuple(rows)


def left_behind(situation: Situation, current: Generation | None, routing: Routing) -> set[str]:
    """Return the registers whose owner on these routes would run without cells that still exist."""
    registers = set()
    for register in filter(is_the_tenants, routing.holders):
        passing_on = _all_passing_on(routing)[register]
        if any(passing_on.isdisjoint(each) for each in needed(situation, current, register)):
            registers.add(register)
    return registers


def is_outdated(situation: Situation, current: Generation | None, pending: Generation) -> bool:
    """Say whether a pending generation would do without a member that is needed, or is back after all."""
    for register, told in pending.keepers.items():
        expected = {(each.generation, switch) for each in told for switch in each.members}
        for replicas, _ in _latest(situation, current, register):
            if not all((replicas.generation, switch) in expected for switch in replicas.members):
                return True
    return bool(left_behind(situation, current, pending.routing))


def hosts_with_the_cells(
    situation: Situation, current: Generation | None, release: Release, hosts: Hosts, cut_off: Collection[str]
) -> Hosts:
    """Narrow the hosts of registers that cannot be handed over to any switches that have the cells."""
    rows = []
    for segment, row in zip(release.chain.segments, hosts, strict=True):
        stuck = [register.id for register in segment.registers if register.id in cut_off]
        sets = [each for register in stuck for each in needed(situation, current, register)]
        fewer = tuple(host for host in row if all(host in each for each in sets))
        rows.append(() if stuck and fewer == row else fewer)
    return tuple(rows)


def pinned_by(
    situation: Situation, current: Generation | None, new: Generation, leaving: Collection[str]
) -> tuple[Reason, ...]:
    """Say why switches could never leave under new routes, which have no owner for their cells."""
    release = situation.state.release(new.release)
    for register in _registers(release) if release else ():
        rows = () if register in new.routing.holders else needed(situation, current, register)
        if stuck := sorted({switch for row in rows for switch in row if switch in leaving}):
            message = f"No other switch can take over the register {register} from {in_words(stuck)} yet."
            return (Reason("registers", message, subjects=(register,)),)
    return ()


def is_the_tenants(register: str) -> bool:
    """Say whether a register is worth dropping packets for. A meter's buckets, or a stash, are not."""
    return not is_added(register.partition(":")[2])


def _registers(release: Release) -> list[str]:
    return [register.id for segment in release.chain.segments for register in segment.registers]


@cached_while_alive
def _all_passing_on(routing: Routing) -> dict[str, set[str]]:
    return {register: _passing_on(routing, register) for register in filter(is_the_tenants, routing.holders)}


def _passing_on(routing: Routing, register: str) -> set[str]:
    """Return a register's holders, and the switches that hand it over to its owner."""
    holders = routing.holders[register]
    return {*holders, *_exporters(routing).get((register, holders[0]), ())}


@cached_while_alive
def _exporters(routing: Routing) -> Mapping[tuple[str, str], list[str]]:
    """List, by a register and the switch that imports it, the switches that hand it over."""
    exporters: dict[tuple[str, str], list[str]] = {}
    for node, entries in routing.entries.items():
        for entry in entries:
            action = entry.action
            if not (isinstance(action, Export) and action.purpose is Purpose.HAND_OVER):
                continue
            end, last = node, entry
            while not isinstance(last.action, Import):
                hop = last.groups[0][0]
                end, last = hop.node, routing.entries[hop.node][hop.entry]
            for register in action.registers:
                exporters.setdefault((register.id, end), []).append(node)
    return exporters


# Committing them, and letting the keepers go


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
        lost = [each.generation for each, _ in _latest(situation, current, register) if not each.members]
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
    unused = set(_unused(situation.state, current))
    for register, stored in current.keepers.items():
        if declared is not None and register not in declared:
            continue  # An edit that no switch had to hear of has dropped it.
        kept = tuple(_as_it_is_now(situation, register, each) for each in stored)
        if kept != stored:
            _write_off(situation, current, [register])
        kept = tuple(each for each in kept if each.members)
        if register in unused:
            is_wanted = bool(kept)
        else:
            is_confirmed = _is_confirmed(situation, current, register) and _is_logged(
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
        for replicas, _ in _latest(situation, current, register):
            is_whole = concluded(replicas, _standings(situation, register, replicas)) is Conclusion.WHOLE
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
    if not _needs_the_store(situation, current, register):
        return False
    holders = current.routing.holders[register]
    return any(set(replicas.members).difference(holders) for replicas in kept)


def _is_confirmed(situation: Situation, generation: Generation, register: str) -> bool:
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


# Registers with one holder, or none


def _unused(state: State, generation: Generation) -> list[str]:
    release = state.release(generation.release)
    return [register.id for register in release.build.unused_registers] if release else []


def is_exposed(situation: Situation, generation: Generation, register: str) -> bool:
    """Say whether one failure of a switch, a domain or a machine could leave a register with no holder."""
    holders = generation.routing.holders.get(register, ())
    return len(holders) < 2 or bool(situation.fabric.risks_shared_by(holders))


def _needs_the_store(situation: Situation, generation: Generation, register: str) -> bool:
    """A meter's buckets count too. A stash holds nothing that outlasts a packet."""
    is_worth_storing = is_the_tenants(register) or register.partition(":")[2].startswith(BUCKETS_PREFIX)
    return (
        is_worth_storing
        and register in generation.routing.holders
        and is_exposed(situation, generation, register)
    )


def to_store(situation: Situation, current: Generation) -> dict[str, tuple[str, ...]]:
    """Return the registers whose cells can be read now and belong in the store, with the switches to read.

    Those are the exposed ones, and the ones that are out of use, once their last packet has run.
    """
    found: dict[str, tuple[str, ...]] = {}
    for register, holders in current.routing.holders.items():
        in_reach = tuple(filter(situation.up, holders))
        if not (in_reach and _needs_the_store(situation, current, register)):
            continue
        if register not in current.keepers or _is_confirmed(situation, current, register):
            found[register] = in_reach
    if situation.state.pending(current.deployment):
        return found
    for register in sorted(current.keepers.keys() & _unused(situation.state, current)):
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
        stored.difference_update(_unused(state, current))
    leave_to_the_store(situation, current, stored)
    return state
