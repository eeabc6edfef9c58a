"""Make before break: no planned change leaves a register's owner alone, if any switch could keep its cells.

The routes that avoid a switch give each register another standby, and `custody.py` keeps the old one until
the new one has the cells. Where no other copy of the segment will do, the new standby keeps only the cells.
It takes SRAM that the switch's pipeline leaves free. A switch is drained before it gets another pipeline, so
those cells need no reservation, and are in no placement's way.
"""

from collections.abc import Collection, Iterator, Mapping

from tasuki.fabric import Fabric, Reason
from tasuki.place import Network, Routing, register_blocks
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation


def free_sram_blocks(situation: Situation, release: Release) -> Mapping[str, int] | None:
    """Give the free blocks of each switch that lacks room for all of a release's registers together.

    Return None if the release is to have no standby.
    """
    chain = release.chain
    if chain.service.copies == 1 or not chain.stateful_segments:
        return None
    needed_blocks = sum(segment.register_blocks for segment in chain.segments)
    beside = _beside_the_pipelines(situation.network, situation.observed.sram_blocks)
    free = {switch: blocks for switch, blocks in beside.items() if blocks < needed_blocks}
    own = {register.id for segment in chain.segments for register in segment.registers}
    for (switch, register), blocks in dict(_cells_kept(situation.state)).items():
        if register not in own:
            free[switch] = free.get(switch, beside.get(switch, 0)) - blocks
    return {switch: blocks for switch, blocks in free.items() if blocks < needed_blocks}


@cached_while_alive
def _beside_the_pipelines(network: Network, used_blocks: Mapping[str, int]) -> Mapping[str, int]:
    return {name: blocks - used_blocks.get(name, 0) for name, blocks in _all_blocks(network).items()}


@cached_while_alive
def _all_blocks(network: Network) -> Mapping[str, int]:
    switches = network.fabric.switches.items()
    return {name: each.model.stages * each.model.sram_blocks_per_stage for name, each in switches}


def _cells_kept(state: State) -> Iterator[tuple[tuple[str, str], int]]:
    """Yield a switch and a register, with its blocks, wherever the cells may lie outside any pipeline."""
    for generation in state.generations.unusual:
        release = (
            state.release(generation.release) if generation.routing.cells_only or generation.keepers else None
        )
        for register in release.build.registers if release else ():
            for switch in _outside_pipelines(generation, register.id):
                yield (switch, register.id), register_blocks(register)


def _outside_pipelines(generation: Generation, register: str) -> Iterator[str]:
    if standby := generation.routing.cells_only.get(register):
        yield standby
    for replicas in generation.keepers.get(register, ()):
        yield from replicas.switches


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
