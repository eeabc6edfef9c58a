"""Make before break: no change leaves a register's owner without a standby, or needlessly without an arbiter.

The routes that avoid a switch give each register another standby, and `keeping.py` keeps the old one until
the new one has the cells. Where no other copy of the segment will do, the new standby keeps only the cells.
This module finds the room for those, and for arbiters' cells: see `place/routes/sram.py`.

It also says which racks may be standbys. Routes are laid again whenever `misplaced_racks` names a rack that
it did not name when they were laid, whatever has caused that.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import replace
from itertools import compress

from tasuki.fabric import Fabric, Needs, Reason, stage_use
from tasuki.forwarding import LoadedSegment
from tasuki.forwarding.entries import blocks_beside_the_pipeline
from tasuki.place import Network, Routing, SpareSram, SramLedger
from tasuki.place.network import FAR
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive, inverted, known_while, mapped
from tasuki.rollout.model.room import releases_by_host
from tasuki.rollout.model.state import State
from tasuki.rollout.registers.quorums import is_the_tenants
from tasuki.rollout.view.giving_up import is_going
from tasuki.rollout.view.situation import Situation

Blocks = Mapping[str, int]
"""SRAM blocks by register."""


def spare_sram(situation: Situation, release: Release, loading: Collection[str] = ()) -> SpareSram | None:
    """Find the room for a release's cells, once some switches have done `loading`.

    Return None if the release is to have no standby. With `copies: 1`, only a spare copy is a standby, and
    its arbiter needs room too.
    """
    chain, state, copies = release.chain, situation.state, release.placement.copies
    wants_standbys = chain.service.copies > 1
    if not any(wants_standbys or len(copies[index]) > 1 for index in chain.stateful_segments):
        return None
    needed_blocks, kept = sum(segment.register_blocks for segment in chain.segments), _cells_kept(state)
    beside = _beside_the_pipelines(situation.network, situation.observed.sram_blocks)
    tight = compress(beside, map(needed_blocks.__gt__, beside.values()))
    free = {switch: beside[switch] for switch in (*tight, *filter(beside.__contains__, kept))}
    for switch in loading:
        free[switch] = _beside_a_pipeline(situation, switch, state.node(switch).pipeline.segments, release)
    for switch in kept.keys() & free.keys():
        free[switch] -= sum(kept[switch].values())
    short = {switch: blocks for switch, blocks in free.items() if blocks < needed_blocks}
    own = {register.id for register in release.build.registers}
    # A switch that is overdrawn has got another pipeline since, and no longer has those cells.
    keeping = (each for each in kept.keys() & short.keys() if short[each] >= 0 and own & kept[each].keys())
    kept_blocks = {each: {r: kept[each][r] for r in own & kept[each].keys()} for each in keeping}
    if not wants_standbys:
        return SpareSram(short, kept_blocks, is_for_standbys=False)
    own_racks, racks = _own_racks(release), _racks_to_stand_by(situation, release)
    return SpareSram(
        free_blocks=short,
        kept_blocks=kept_blocks,
        racks=tuple(sorted(racks)),
        ending_racks=tuple(sorted(rack for rack in own_racks - racks if _may_be_kept(situation, rack))),
    )


def _racks_to_stand_by(situation: Situation, release: Release) -> set[str]:
    """Return the racks that may keep a release's cells.

    Where several are about to end and none would stay, on one machine or on all, one of them goes last.
    """
    ending, machines = _racks_about_to_end(situation), situation.fabric.machines
    racks = _own_racks(release) | _idle_racks(situation, release, ending)
    chosen = set(filter(situation.up, racks - ending))
    upset = {machines.get(rack) for rack in racks & ending}
    for group in (*({rack for rack in racks if machines.get(rack) == each} for each in upset), racks):
        if chosen.isdisjoint(group) and len(group & ending) > 1:
            chosen.update(sorted(rack for rack in group if _may_be_kept(situation, rack))[-1:])
    return chosen


def _may_be_kept(situation: Situation, rack: str) -> bool:
    return situation.up(rack) and not is_going(situation.state, rack)


def goes_last(situation: Situation, rack: str) -> bool:
    """Say whether a rack is to stay a standby until other racks have ended and come back."""
    state = situation.state
    keeping = (each for each in state.generations.on(rack) if rack in each.routing.cells_only.values())
    releases = (state.release(each.release) for each in keeping if each is state.current(each.deployment))
    return any(release and rack in _racks_to_stand_by(situation, release) for release in releases)


def _racks_about_to_end(situation: Situation) -> set[str]:
    """Return the racks whose processes a move or an upgrade is about to end, even if they have ports."""
    state, racks = situation.state, situation.fabric.endpoints
    ending = set(state.move.targets if state.move and state.move.allow_drops else ())
    for machine in state.machines.values():
        if machine.has_turn and machine.outdated.keys() <= racks.keys():
            ending.update(rack for rack, boot in machine.outdated.items() if state.node(rack).boot == boot)
    return {node for node in ending if node in racks}


def misplaced_racks(
    situation: Situation, release: Release, routing: Routing, avoided: frozenset[str]
) -> frozenset[str]:
    """Return the racks that are standbys and are to go, and those in reach that would be safer standbys."""
    fabric = situation.fabric
    standing_by = {node for node in routing.cells_only.values() if node in fabric.endpoints}
    pairs = {pair for each, pair in routing.holders.items() if len(pair) > 1 and is_the_tenants(each)}
    exposed = [(pair[0], len(risks)) for pair in pairs if (risks := fabric.risks_shared_by(pair))]
    if not (standing_by or exposed):
        return frozenset()
    racks, outage = _racks_to_stand_by(situation, release), situation.outage()
    found = (standing_by - racks) & (_racks_about_to_end(situation) | _leaving(situation.state))
    for owner, count in exposed:
        if safer := [rack for rack in racks if len(fabric.risks_shared_by((owner, rack))) < count]:
            view = situation.network.without(replace(outage, draining=outage.draining | avoided))
            found.update(rack for rack in safer if view.hops(rack, owner) < FAR)
    return frozenset(found)


def is_another_standby_due(situation: Situation, current: Generation, release: Release) -> bool:
    """Say whether new routes could relieve a rack, or give a register a safer standby."""
    leaving = situation.memory.drain_plan.leaving
    return not misplaced_racks(situation, release, current.routing, leaving) <= current.misplaced_racks


def _own_racks(release: Release) -> set[str]:
    return {port.endpoint for port in release.chain.service.ports}


def _idle_racks(situation: Situation, release: Release, ending: Collection[str]) -> set[str]:
    """Unless a release has racks that stay on two machines, return the racks of all other machines."""
    fabric, own = situation.fabric, _own_racks(release)
    staying = own.difference(ending)
    if len(machines := set(map(fabric.machines.get, set(filter(situation.up, staying)) or staying))) > 1:
        return set()
    elsewhere = {rack for rack in fabric.endpoints if fabric.machines.get(rack) not in machines}
    return elsewhere - own - _leaving(situation.state)


def _leaving(state: State) -> set[str]:
    """Return the nodes that are to be moved or retired."""
    retired = state.topology.difference.retired_nodes if state.topology else ()
    return {*retired, *(state.move.targets if state.move else ())}


def has_room_come_free(situation: Situation, current: Generation, release: Release) -> bool:
    """Say whether a switch that was too full could now keep the cells of a segment that has no arbiter."""
    if not current.routing.lacked_sram or (spare := spare_sram(situation, release)) is None:
        return False
    ledger = SramLedger.of(spare)
    return any(
        situation.in_service(switch) and ledger.fits(release.chain.segments[index], switch)
        for index, switches in current.routing.lacked_sram.items()
        for switch in switches & situation.fabric.switches.keys()
    )


@cached_while_alive
def _beside_the_pipelines(network: Network, used_blocks: Mapping[str, int]) -> Mapping[str, int]:
    return {name: blocks - used_blocks.get(name, 0) for name, blocks in _all_blocks(network).items()}


@cached_while_alive
def _all_blocks(network: Network) -> Mapping[str, int]:
    return {name: each.model.totals.sram_blocks for name, each in network.fabric.switches.items()}


def leaves_room_for_kept_cells(
    situation: Situation, switch: str, segments: Collection[LoadedSegment]
) -> bool:
    """Say whether a pipeline would leave a switch the SRAM of all the cells that it keeps beside one."""
    kept_blocks = sum(_cells_kept(situation.state).get(switch, {}).values())
    return kept_blocks <= _beside_a_pipeline(situation, switch, segments)


def _beside_a_pipeline(
    situation: Situation, switch: str, segments: Collection[LoadedSegment], *unstored: Release
) -> int:
    """A switch that is loading a segment that no release puts there has no room that can be counted on."""
    releases = (*unstored, *releases_by_host(situation.state.releases).get(switch, {}).values())
    free_blocks = _all_blocks(situation.network)[switch]
    for segment in segments:
        owner = next((each for each in releases if segment.id in _needs_by_segment(each)), None)
        if owner is None:
            return 0
        free_blocks -= _sram_blocks(segment, owner)
    return free_blocks


@cached_while_alive
def _needs_by_segment(release: Release) -> Mapping[str, Needs]:
    return {segment.id: segment.needs for segment in release.chain.segments}


@cached_while_alive
def _sram_blocks(segment: LoadedSegment, owner: Release) -> int:
    stages = stage_use([(segment.layout, _needs_by_segment(owner)[segment.id])])
    return sum(stage.sram_blocks for stage in stages)


@inverted
def _kept_by_routes(generation: Generation) -> Mapping[str, Blocks]:
    return _kept_by(generation.routing)


@cached_while_alive
def _kept_by(routing: Routing) -> Mapping[str, Blocks]:
    entries = routing.entries
    return {
        node: blocks_beside_the_pipeline(entries[node]) for node in routing.beside_pipelines & entries.keys()
    }


def _largest(parts: Mapping[int, Blocks]) -> Blocks:
    """A node has one copy of a register, whichever generations name it."""
    return dict(sorted(each for part in parts.values() for each in part.items()))


_largest_of_each = mapped(_largest)


def _cells_kept(state: State) -> Mapping[str, Blocks]:
    """List, by node, the cells that routes keep beside its pipeline, and those that it has as a keeper."""
    known = known_while(state.generations.stamp, state.releases.stamp)
    if _cells_kept not in known:
        known[_cells_kept] = _find_cells_kept(state)
    kept: Mapping[str, Blocks] = known[_cells_kept]
    return kept


def _find_cells_kept(state: State) -> Mapping[str, Blocks]:
    by_routes = _largest_of_each(_kept_by_routes(state.generations))
    by_keepers = defaultdict[str, dict[str, int]](dict)
    for generation in state.generations.unusual:
        release = state.release(generation.release) if generation.keepers else None
        for register in release.build.registers if release else ():
            for node in (each for kept in generation.keepers.get(register.id, ()) for each in kept.members):
                known = (each.get(node, {}).get(register.id, 0) for each in (by_routes, by_keepers))
                by_keepers[node][register.id] = max(register.sram_blocks, *known)
    return {**by_routes, **{node: {**by_routes.get(node, {}), **kept} for node, kept in by_keepers.items()}}


def lost_standbys(
    situation: Situation, old: Routing, new: Routing, claimed: Collection[str]
) -> tuple[Reason, ...]:
    """List the registers whose holders one failure could newly take, while it may help to wait or claim less.

    It may help if a second switch with stages is claimed too, or is about to return. Otherwise the fabric has
    no room for a standby, and the change goes ahead.
    """
    switches, reasons = situation.fabric.switches, []
    away = {name for name in situation.reprogramming().union(claimed) if switches[name].model.stages}
    for register, holders in new.holders.items() if len(away) > 1 else ():
        before = old.holders.get(register)
        if before and _fatal_kinds(situation.fabric, holders) - _fatal_kinds(situation.fabric, before):
            message = f"No safe switch could keep the cells of {register} until those that are away return."
            reasons.append(Reason("registers", message, subjects=(register,)))
    return tuple(reasons)


def _fatal_kinds(fabric: Fabric, holders: Collection[str]) -> set[str]:
    """Say which of a switch, a domain and a machine has all these holders."""
    return {group.kind for group in fabric.risks_shared_by(holders)}
