"""Make before break: no change leaves a register's owner without a standby, or needlessly without an arbiter.

The routes that avoid a switch give each register another standby, and `custody.py` keeps the old one until
the new one has the cells. Where no other copy of the segment will do, the new standby keeps only the cells.
This module finds the room for those, and for arbiters' cells: see `place/routes/sram.py`.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping

from tasuki.fabric import Fabric, Reason, stage_use
from tasuki.forwarding.entries import blocks_beside_the_pipeline
from tasuki.place import Network, Routing, SpareSram, SramLedger
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive, inverted, mapped
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation

Blocks = Mapping[str, int]
"""SRAM blocks by register."""


def spare_sram(situation: Situation, release: Release, loading: Collection[str] = ()) -> SpareSram | None:
    """Find the room for a release's cells, once some switches have done `loading`.

    Return None if the release is to have no standby.
    """
    chain, state = release.chain, situation.state
    if chain.service.copies == 1 or not chain.stateful_segments:
        return None
    free = dict(_beside_the_pipelines(situation.network, situation.observed.sram_blocks))
    free.update((switch, _beside_its_next_pipeline(situation, release, switch)) for switch in loading)
    kept = _cells_kept(state)
    for switch in kept.keys() & free.keys():
        free[switch] -= sum(kept[switch].values())
    needed_blocks = sum(segment.register_blocks for segment in chain.segments)
    short = {switch: blocks for switch, blocks in free.items() if blocks < needed_blocks}
    own = {register.id for register in release.build.registers}
    # A switch that is overdrawn has got another pipeline since, and no longer has those cells.
    keeping = (each for each in kept.keys() & short.keys() if short[each] >= 0 and own & kept[each].keys())
    return SpareSram(
        free_blocks=short,
        kept_blocks={each: {r: kept[each][r] for r in own & kept[each].keys()} for each in keeping},
        racks=_racks_to_stand_by(situation, release),
    )


def _racks_to_stand_by(situation: Situation, release: Release) -> tuple[str, ...]:
    """List the racks that may keep a release's cells. If all are about to end, it is the last to restart."""
    racks = sorted(filter(situation.up, _own_racks(release) | _idle_racks(situation, release)))
    ending = _racks_about_to_end(situation)
    return tuple([rack for rack in racks if rack not in ending] or racks[-1:])


def _racks_about_to_end(situation: Situation) -> set[str]:
    """Return the racks whose processes a move or an upgrade is about to end, even if they have ports."""
    state, racks = situation.state, situation.fabric.endpoints
    ending = set(state.move.targets if state.move and state.move.allow_drops else ())
    for machine in state.machines.values():
        if machine.has_turn and machine.outdated.keys() <= racks.keys():
            ending.update(rack for rack, boot in machine.outdated.items() if state.node(rack).boot == boot)
    return {node for node in ending if node in racks}


def racks_to_relieve(situation: Situation, current: Generation) -> set[str]:
    """Return a generation's standbys that are racks about to end, if another rack can take their place."""
    ending, release = _racks_about_to_end(situation), situation.state.release(current.release)
    found = {node for holders in current.routing.holders.values() for node in holders if node in ending}
    others = _racks_to_stand_by(situation, release) if found and release else ()
    return found.difference(others) if others else set()


def _own_racks(release: Release) -> set[str]:
    return {port.endpoint for port in release.chain.service.ports}


def _idle_racks(situation: Situation, release: Release) -> set[str]:
    """If one machine has all of a release's racks, return the racks that are to stay on other machines."""
    fabric = situation.fabric
    if len(machines := set(map(fabric.machines.get, _own_racks(release)))) > 1:
        return set()
    elsewhere = {rack for rack in fabric.endpoints if fabric.machines.get(rack) not in machines}
    return elsewhere - _leaving(situation.state)


def may_gain_an_idle_rack(situation: Situation, release: Release, routing: Routing) -> bool:
    """Say whether a register's two holders share a machine, although another machine has an idle rack."""
    pairs = (holders for holders in routing.holders.values() if len(holders) > 1)
    share_a_machine = any(len(set(map(situation.fabric.machines.get, each))) == 1 for each in pairs)
    return share_a_machine and bool(_idle_racks(situation, release))


def _leaving(state: State) -> set[str]:
    """Return the nodes that are to be moved or retired."""
    retired = state.topology.difference.retired_nodes if state.topology else ()
    return {*retired, *(state.move.targets if state.move else ())}


def is_an_idle_rack_leaving(situation: Situation, current: Generation) -> bool:
    """Say whether a rack that only keeps a generation's cells is to be moved or retired."""
    idle = situation.idle_racks_of(current)
    return bool(idle and idle & _leaving(situation.state))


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


def _beside_its_next_pipeline(situation: Situation, release: Release, switch: str) -> int:
    """A switch that is loading a segment of no stored release has no room that can be counted on."""
    releases = (release, *situation.state.releases.values())
    needs = {segment.id: segment.needs for each in releases for segment in each.chain.segments}
    segments = situation.state.node(switch).pipeline.segments
    if not all(segment.id in needs for segment in segments):
        return 0
    stages = stage_use((segment.layout, needs[segment.id]) for segment in segments)
    return _all_blocks(situation.network)[switch] - sum(stage.sram_blocks for stage in stages)


@inverted
def _kept_by_routes(generation: Generation) -> Mapping[str, Blocks]:
    entries = generation.routing.entries
    return {
        node: blocks_beside_the_pipeline(entries[node])
        for node in generation.routing.beside_pipelines & entries.keys()
    }


def _largest(parts: Mapping[int, Blocks]) -> Blocks:
    """A node has one copy of a register, whichever generations name it."""
    return dict(sorted(each for part in parts.values() for each in part.items()))


_largest_of_each = mapped(_largest)


def _cells_kept(state: State) -> Mapping[str, Blocks]:
    """List, by node, the cells that routes keep beside its pipeline, and those that it has as a keeper."""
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
