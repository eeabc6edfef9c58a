"""Who has each register's cells, who must keep them, and when they are lost.

**A holder drops its cells only once newer holders have confirmed a whole copy**, or no version that can serve
has the register. That holds because of three rules.

1. At a commit, all who may have a register's cells become the new generation's `keepers`. A keeper holds on
   to them whatever its routes are, and is neither reprogrammed nor called drained.
2. They are released when the generation's owner and standby both report that they have the cells. A node
   whose hand-over broke says so instead, runs nothing, and gets another from the keepers. If the owner has
   no standby, the store takes that one's place, and the keepers wait until it has the cells. So they do for a
   register that is still declared and no longer used, which has no holder at all.
3. A generation is committed only if its owner gets the cells of each `needed` replica set, or it has no owner
   for the register at all. Its flows then wait, as for any silent switch.

Only a switch that is known to have lost its memory is not waited for. Silence is not death.
"""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import replace

from tasuki.fabric import Reason
from tasuki.forwarding import Export, Import, Page, Phase, Run
from tasuki.p4 import BUCKETS_PREFIX, is_added
from tasuki.place import Routing
from tasuki.rollout.accounts import book_lost_registers
from tasuki.rollout.situation import Situation, in_words
from tasuki.rollout.state import Generation, Release, ReplicaSet, Stage, State

Hosts = tuple[tuple[str, ...], ...]

# Who has the cells


def replica_sets(situation: Situation, generation: Generation, register: str) -> list[ReplicaSet]:
    """List those who have had a register's cells since they were last confirmed, the newest first.

    Even a stale report will do, since a node never takes back that it has confirmed or taken over. A standby
    that is behind counts only once its owner has lost the cells.
    """
    earlier = list(_kept_sets(situation, generation, register))
    holders, number = generation.routing.holders.get(register), generation.number
    if not holders:
        return earlier
    owner, standbys = holders[0], holders[1:]
    reports = {node: progress for node in holders if (progress := situation.progress(node, generation))}
    confirmed = {node for node, progress in reports.items() if register in progress.confirmed}
    took_over = tuple(node for node, progress in reports.items() if register in progress.took_over)
    is_behind = any(_is_behind(situation, generation, standby, register) for standby in standbys)

    if register not in generation.keepers or not confirmed.isdisjoint(standbys):
        sets = ((owner,), standbys) if is_behind else (holders,)
        own = [ReplicaSet(switches, number, is_whole=True) for switches in sets]
    elif earlier and earlier[0].switches == holders and not is_behind:
        own, earlier = [replace(earlier[0], is_whole=earlier[0].is_whole or owner in confirmed)], earlier[1:]
    else:
        own = [ReplicaSet((owner,), number, is_whole=owner in confirmed)]
        if standbys and _has_lost_them(situation, owner, own[0]):
            own.append(ReplicaSet(standbys, number, is_whole=False))
    if took_over:
        own.insert(0, ReplicaSet(took_over, number, is_whole=True))
    return [*own, *earlier]


def _kept_sets(situation: Situation, generation: Generation, register: str) -> Iterator[ReplicaSet]:
    """Yield a register's keepers, with a standby apart from its owner if it has fallen behind since.

    An owner that has not heard of the commit goes on in its older generation.
    """
    for replicas in generation.keepers.get(register, ()):
        owner, standbys = replicas.switches[:1], replicas.switches[1:]
        is_behind = False
        for older in situation.state.generations_of(generation.deployment):
            is_meanwhile = replicas.generation <= older.number < generation.number
            if is_meanwhile and older.routing.holders.get(register) == replicas.switches:
                is_behind |= any(_is_behind(situation, older, standby, register) for standby in standbys)
        if is_behind:
            yield from (replace(replicas, switches=owner), replace(replicas, switches=standbys))
        else:
            yield replicas


def _is_behind(situation: Situation, generation: Generation, standby: str, register: str) -> bool:
    """Say whether an owner has gone on without its standby, which is not known to have caught up since."""
    own = situation.progress(standby, generation)
    if own and register in own.behind:
        return True
    heard_of = own.ahead.get(register, (0, 0)) if own else (0, 0)
    for node in generation.routing.entries if generation.number in situation.observed.troubled else ():
        progress = situation.progress(node, generation)
        if progress and progress.ahead.get(register, heard_of) > heard_of:
            return True
    return False


def needed(situation: Situation, generation: Generation | None, register: str) -> list[tuple[str, ...]]:
    """List the sets of switches of which one each must pass its cells on, lest writes be lost needlessly."""
    found = []
    for replicas in _latest(situation, generation, register):
        if survivors := _survivors(situation, replicas):
            found.append(survivors)
    return found


def _latest(situation: Situation, generation: Generation | None, register: str) -> Iterator[ReplicaSet]:
    """Yield the replica sets that may have the latest writes. A whole one makes all before it obsolete."""
    for replicas in replica_sets(situation, generation, register) if generation else ():
        yield replicas
        if replicas.is_whole and _survivors(situation, replicas):
            return


def _survivors(situation: Situation, replicas: ReplicaSet) -> tuple[str, ...]:
    return tuple(switch for switch in replicas.switches if not _has_lost_them(situation, switch, replicas))


def _has_lost_them(situation: Situation, switch: str, replicas: ReplicaSet) -> bool:
    """Say whether a switch has died, restarted or been reprogrammed since, or has been given up."""
    if switch in situation.observed.dead:
        return True
    pipeline, report = situation.state.node(switch).pipeline.number, situation.observed.reports.get(switch)
    if not 0 < pipeline < replicas.generation or (report and report.pipeline != pipeline):
        return True
    silent_s = situation.now_s - situation.observed.down.get(switch, situation.now_s)
    return silent_s >= situation.policy.give_up_a_holder_after_s and switch in situation.state.may_drop()


def keepers_of(state: State) -> dict[str, set[str]]:
    """Return, by switch, the registers whose cells it must keep."""
    kept: dict[str, set[str]] = {}
    for register, replicas in _all_kept(state):
        for switch in replicas.switches:
            kept.setdefault(switch, set()).add(register)
    return kept


def is_keeper(situation: Situation, switch: str) -> bool:
    """Say whether a switch must stay as it is, because it has cells that no newer holder has confirmed."""
    return any(switch in _survivors(situation, replicas) for _, replicas in _all_kept(situation.state))


def _all_kept(state: State) -> Iterator[tuple[str, ReplicaSet]]:
    for generation in state.generations.values():
        if generation.keepers and generation.stage is Stage.COMMITTED:
            for register, all_replicas in generation.keepers.items():
                yield from ((register, replicas) for replicas in all_replicas)


# Laying new routes


def sources(
    situation: Situation, current: Generation | None, release: Release
) -> tuple[dict[str, tuple[str, ...]], frozenset[str]]:
    """Find the switches in reach that a new owner should get each register from, the likeliest first.

    Also returns the registers of which it is not known that the first has the latest writes.
    """
    found, unsettled = {}, set()
    for register in _registers(release):
        rows = [tuple(filter(situation.up, each)) for each in needed(situation, current, register)]
        if current and rows and all(rows):
            rows += [(each,) for each in _about_to_stand_in(situation, current, register)]
        found[register] = tuple(dict.fromkeys(switch for row in rows for switch in row))
        if len({row[:1] for row in rows}) > 1:
            unsettled.add(register)
    return found, frozenset(unsettled)


def _about_to_stand_in(situation: Situation, current: Generation, register: str) -> list[str]:
    """List the standbys that may take over before new routes are committed, or before that is reported.

    Packets have turned to them, or could. What they then write must reach the next owner.
    """
    owner, *standbys = current.routing.holders.get(register, ("",))
    if not standbys or current.number not in situation.observed.troubled:
        return []
    reports = filter(None, (situation.progress(node, current) for node in current.routing.entries))
    is_doubted = any(owner in progress.cut or register in progress.lacking for progress in reports)
    return [each for each in standbys if is_doubted and situation.up(each)]


def usable_hosts(situation: Situation, current: Generation | None, release: Release) -> Hosts:
    """Return the copies that could take traffic now. A segment whose cells are out of reach has none."""
    hosts = situation.hosts(release)
    if not situation.observed.down:
        return hosts
    rows = []
    for segment, row in zip(release.chain.segments, hosts, strict=True):
        registers = filter(_is_the_tenants, (register.id for register in segment.registers))
        sets = (each for register in registers for each in awaited(situation, current, register))
        rows.append(row if all(any(map(situation.up, each)) for each in sets) else ())
    return tuple(rows)


def awaited(situation: Situation, current: Generation | None, register: str) -> list[tuple[str, ...]]:
    """As `needed`, but a standby that has only just returned does not count yet.

    Switches that fell silent together often return together, and its owner may have later writes.
    So while a register has no owner, neither does any standby count just after others of them have returned.
    """
    returned_s, lately_s = (
        situation.observed.back_since,
        situation.now_s - situation.policy.wait_for_an_owner_s,
    )
    rows: list[tuple[str, ...]] = []
    has_owner = current is not None and register in current.routing.holders
    for first, *standbys in needed(situation, current, register):
        if not has_owner and _may_be_returning(situation, first):
            rows.append((first,))
        else:
            rows.append((first, *(each for each in standbys if returned_s.get(each, lately_s) <= lately_s)))
    return rows


def _may_be_returning(situation: Situation, switch: str) -> bool:
    """Say whether a switch is silent, and a node that fell silent with it has only just returned."""
    observed, policy = situation.observed, situation.policy
    for node, returned_s in observed.back_since.items() if switch in observed.down else ():
        apart_s = abs(returned_s - observed.back[node] - observed.down[switch])
        if apart_s <= policy.silent_together_s and returned_s > situation.now_s - policy.wait_for_an_owner_s:
            return True
    return False


def left_behind(situation: Situation, current: Generation | None, routing: Routing) -> set[str]:
    """Return the registers whose owner on these routes would run without cells that still exist."""
    registers = set()
    for register in filter(_is_the_tenants, routing.holders):
        passing_on = _passing_on(routing, register)
        if any(passing_on.isdisjoint(each) for each in needed(situation, current, register)):
            registers.add(register)
    return registers


def taken_over_in_vain(situation: Situation, current: Generation | None, routing: Routing) -> set[str]:
    """Return the registers that these routes would take from a silent owner, though no packet can use them.

    The owner may have later writes than its standby. Those are given up only for a flow that can then go on.
    """
    registers = set()
    for register in filter(_is_the_tenants, routing.holders) if not routing.routes else ():
        is_silent = any(not situation.up(first) for first, *_ in needed(situation, current, register))
        entries = routing.entries[routing.holders[register][0]]
        gets_packets = any(isinstance(entry.action, Run) and entry.sources for entry in entries)
        if is_silent and not gets_packets:
            registers.add(register)
    return registers


def without_owners(release: Release, hosts: Hosts, registers: Collection[str]) -> Hosts:
    """Take away the hosts of the segments that have any of these registers."""
    rows = []
    for segment, row in zip(release.chain.segments, hosts, strict=True):
        rows.append(() if any(register.id in registers for register in segment.registers) else row)
    return tuple(rows)


def hosts_with_the_cells(
    situation: Situation, current: Generation | None, release: Release, hosts: Hosts, cut_off: Collection[str]
) -> Hosts:
    """Narrow the hosts of registers that cannot be handed over: to those that have them, or to none."""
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
    """Say why switches could never leave under new routes: they have cells for which those have no owner."""
    release = situation.state.release(new.release)
    for register in _registers(release) if release else ():
        rows = () if register in new.routing.holders else needed(situation, current, register)
        if stuck := sorted({switch for row in rows for switch in row if switch in leaving}):
            message = f"No other switch can take over the register {register} from {in_words(stuck)} yet."
            return (Reason("registers", message, subjects=(register,)),)
    return ()


def _is_the_tenants(register: str) -> bool:
    """Say whether a register is worth dropping packets for. A meter's buckets, or a stash, are not."""
    return not is_added(register.partition(":")[2])


def _registers(release: Release) -> list[str]:
    return [register.id for segment in release.chain.segments for register in segment.registers]


def _passing_on(routing: Routing, register: str) -> set[str]:
    """Return the owner of a register, and the switches that hand it over to that."""
    owner = routing.holders[register][0]
    switches = {owner}
    for node, entries in routing.entries.items():
        for entry in entries:
            action = entry.action
            if not (isinstance(action, Export) and action.hand_over):
                continue
            if any(each.id == register for each in action.registers):
                end, last = node, entry
                while not isinstance(last.action, Import):
                    hop = last.groups[0][0]
                    end, last = hop.node, routing.entries[hop.node][hop.entry]
                if end == owner:
                    switches.add(node)
    return switches


# Committing them, and letting the keepers go


def pass_on(
    situation: Situation, current: Generation | None, new: Generation, release: Release | None
) -> None:
    """Name the keepers of a generation that is being committed, and book the writes that it does without.

    The registers are those of the `release` that it runs, or for which it stands in while all is stopped.
    """
    keepers, lost = {}, set()
    for register in (each.id for each in release.build.registers) if release else ():
        arriving = _passing_on(new.routing, register) if register in new.routing.holders else None
        for replicas in _latest(situation, current, register):
            first = replicas.switches[0]
            if _has_lost_them(situation, first, replicas) or (arriving and first not in arriving):
                lost.add(register)
        keepers[register] = tuple(_to_keep(situation, current, register, arriving or ()))
    if current:
        book_lost_registers(situation, current, lost | _replaced(situation, current, release))
    if current and current.keepers:
        situation.update_generation(current, keepers={})
    if keepers:
        situation.update_generation(new, keepers=keepers)


def with_latest_writes(situation: Situation, generation: Generation, register: str) -> set[str]:
    """Return the switches, dead or alive, that may each have had writes which no other has."""
    return {replicas.switches[0] for replicas in _latest(situation, generation, register)}


def _to_keep(
    situation: Situation, current: Generation | None, register: str, arriving: Collection[str]
) -> Iterator[ReplicaSet]:
    """Yield what is left of each replica set. One that passes its cells on leads it from now on."""
    for replicas in replica_sets(situation, current, register) if current else ():
        if survivors := sorted(_survivors(situation, replicas), key=lambda switch: switch not in arriving):
            yield replace(replicas, switches=tuple(survivors))


def _replaced(situation: Situation, current: Generation, release: Release | None) -> set[str]:
    """Return the registers that start afresh although the next version keeps them.

    That version was built to follow another than the one that serves, which a flip or a resume can cause.
    """
    serving = situation.state.release(current.release)
    if serving is None or release is None or release.build.counter_epoch > serving.build.counter_epoch:
        return set()  # A version that clears its counters was asked to clear its registers too.
    before = {each.name: each.id for each in serving.build.registers if _is_the_tenants(each.id)}
    return {
        before[each.name] for each in release.build.registers if before.get(each.name, each.id) != each.id
    }


def release_keepers(situation: Situation, current: Generation) -> None:
    """Let go the keepers of each register that the generation's own holders have confirmed."""
    if current.stage is not Stage.COMMITTED or not current.keepers:
        return
    remaining, release = {}, situation.state.release(current.release)
    declared = {each.id for each in release.build.registers} if release else None
    unused = set(_unused(situation.state, current))
    for register, kept in current.keepers.items():
        if declared is not None and register not in declared:
            continue  # An edit that no switch had to hear of has dropped it.
        if register in unused:
            _book_lost_keepers(situation, current, register)
            is_wanted = bool(needed(situation, current, register))
        else:
            is_confirmed = _is_confirmed(situation, current, register)
            is_wanted = not is_confirmed or _has_the_only_spare(situation, current, register)
        if is_wanted:
            remaining[register] = kept
    if len(remaining) < len(current.keepers):
        situation.update_generation(current, keepers=remaining)


def _book_lost_keepers(situation: Situation, current: Generation, register: str) -> None:
    for replicas in _latest(situation, current, register):
        if _has_lost_them(situation, replicas.switches[0], replicas):
            book_lost_registers(situation, current, {register})


def _has_the_only_spare(situation: Situation, current: Generation, register: str) -> bool:
    """Say whether a keeper has the only copy that would outlast a crash of a register's owner."""
    if not _lacks_a_standby(current, register):
        return False
    [owner] = current.routing.holders[register]
    return any(set(_survivors(situation, replicas)) - {owner} for replicas in current.keepers[register])


def _is_confirmed(situation: Situation, generation: Generation, register: str) -> bool:
    holders = generation.routing.holders.get(register, ())
    for node in holders:
        progress = situation.heard(node, generation)
        if progress is None or register not in progress.confirmed:
            return False
    return bool(holders)


# Registers with one holder, or none


def _unused(state: State, generation: Generation) -> list[str]:
    release = state.release(generation.release)
    return [register.id for register in release.build.unused_registers] if release else []


def _lacks_a_standby(generation: Generation, register: str) -> bool:
    """A meter's buckets count too. A stash holds nothing that outlasts a packet."""
    is_worth_storing = _is_the_tenants(register) or register.partition(":")[2].startswith(BUCKETS_PREFIX)
    return is_worth_storing and len(generation.routing.holders.get(register, ())) == 1


def to_store(situation: Situation, current: Generation) -> dict[str, tuple[str, ...]]:
    """Return the registers whose cells can be read now and belong in the store, with the switches to read.

    Those are the ones with no standby, and the ones that are out of use, once their last packet has run.
    """
    found: dict[str, tuple[str, ...]] = {}
    for register, holders in current.routing.holders.items():
        if not (_lacks_a_standby(current, register) and situation.up(holders[0])):
            continue
        if register not in current.keepers or _is_confirmed(situation, current, register):
            found[register] = holders
    if situation.state.pending(current.deployment):
        return found
    for register in sorted(current.keepers.keys() & _unused(situation.state, current)):
        keepers = tuple(first for first, *_ in needed(situation, current, register))
        if keepers and all(_has_finished(situation, keeper, current) for keeper in keepers):
            found[register] = keepers
    return found


def _has_finished(situation: Situation, switch: str, current: Generation) -> bool:
    """Say whether a switch is in reach, and has closed all of a deployment's earlier generations."""
    older = [
        each for each in situation.state.generations_of(current.deployment) if each.number < current.number
    ]
    return situation.up(switch) and all(situation.reached(switch, old, Phase.CLOSED) for old in older)


def store_cells(given: Situation, read_in: Generation, pages: Mapping[str, tuple[Page, ...]]) -> State:
    """Store cells in place of a standby, and let their keepers go.

    They are used only if no switch has any, as after a planned stop. No pages means that none was written.
    """
    situation = given.draft()
    state, current = situation.state, given.state.current(read_in.deployment)
    if current is None or current.number != read_in.number:
        return state
    for register, new in pages.items():
        if new and new != state.saved_cells.get(register):
            state.saved_cells[register] = new
    stored = set(pages)
    if state.pending(
        current.deployment
    ):  # It may have been installed without them, to get them from the keepers.
        stored.difference_update(_unused(state, current))
    keepers = {register: kept for register, kept in current.keepers.items() if register not in stored}
    if len(keepers) < len(current.keepers):
        situation.update_generation(current, keepers=keepers)
    return state
