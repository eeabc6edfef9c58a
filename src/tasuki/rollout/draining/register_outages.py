"""Says whether a generation's registers can do without some switches, for a planned outage.

A register's *switches* are its two holders, its arbiter, and the relays of its two streams. One of them may
be out at a time, if two members stay joined that no one failure can take together. Each write is then still
on two members before it is shown. The nodes' part is in `forwarding/machine/registers/switchover.py`.
"""

from collections.abc import Set
from itertools import pairwise, zip_longest

from tasuki.place import Chain, Load, Witness, writes_mbps
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.view.situation import Situation

Path = tuple[str, ...]


def added_load(situation: Situation, chain: Chain, generation: Generation, away: Set[str]) -> Load | None:
    """Return what the writes put on links that are not their usual ones, or None if a register would stop."""
    routing, load = generation.routing, dict[tuple[str, str], float]()
    sides = routing.side_paths
    for index, (segment, writes, witness) in enumerate(
        zip_longest(chain.segments, sides.writes, sides.witnesses)
    ):
        if not segment.registers:
            continue
        register = segment.registers[0].id
        switches = {*routing.holders.get(register, ()), *(writes or ()), *(witness.path if witness else ())}
        if not (gone := switches & away):
            continue
        if len(gone) > 1 or not (writes and witness and situation.policy.rides_out_with_registers):
            return None
        if _is_mending(situation, generation, switches - gone):
            return None
        [switch] = gone
        if switch == writes[0] and chain.passes > 1:
            return None  # One flow could wait at both holders.
        path = _way_of_writes(situation, switch, writes, witness, has_arbiter=register in routing.arbiters)
        if path is None:
            return None
        for link in pairwise(path):
            load[link] = load.get(link, 0.0) + writes_mbps(chain, index)
    return load


def _way_of_writes(
    situation: Situation, switch: str, writes: Path, witness: Witness, *, has_arbiter: bool
) -> Path | None:
    """Return the path that cells take without a switch, which is empty if they keep to their own."""
    if switch not in writes:
        return ()
    owner, standby = holders = writes[0], writes[-1]
    if switch not in holders:
        return None if switch in witness.path else witness.path
    to_arbiter, risks_shared_by = witness.halves[switch == owner], situation.fabric.risks_shared_by
    staying = standby if switch == owner else owner
    is_as_safe = set(risks_shared_by((staying, witness.arbiter))) <= set(risks_shared_by(holders))
    return to_arbiter if has_arbiter and is_as_safe and switch not in to_arbiter else None


def _is_mending(situation: Situation, generation: Generation, switches: Set[str]) -> bool:
    heard = (situation.heard(switch, generation) for switch in switches)
    return any(progress and progress.is_mending for progress in heard)


def may_stand_in(chain: Chain, generation: Generation, segments: Set[int], away: Set[str]) -> bool:
    """Say whether the owners of these segments are away. Only then do their standbys get flows in order."""
    holders = (generation.routing.holders[chain.segments[index].registers[0].id] for index in segments)
    return all(owner in away for owner, *_ in holders)
