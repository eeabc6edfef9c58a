"""Says which registers would lose writes if some silent switches were given up."""

from collections.abc import Collection

from tasuki.fabric import Reason
from tasuki.rollout.registers import quorums
from tasuki.rollout.view.giving_up import said_off
from tasuki.rollout.view.situation import Situation, in_words

_REMEDY = "Wake what is only paused or cut off. If it is off for good, say so with `tasuki drain --off`."


def registers_at_stake(situation: Situation, switches: Collection[str]) -> tuple[Reason, ...]:
    """Give a reason for each such register. Switches that were said to be off earlier count as gone too."""
    state, earlier = situation.state, said_off(situation.state).difference(switches)
    gone = _with_their_racks(situation, earlier.union(switches))
    newly_gone, reasons = gone - _with_their_racks(situation, earlier), []
    for current in filter(None, map(state.current, state.deployments if newly_gone else ())):
        for register in sorted({*current.routing.holders, *current.keepers}):
            if nodes := quorums.irreplaceable(situation, current, register, gone) & newly_gone:
                deployment, name = state.deployments[current.deployment].name, register.partition(":")[2]
                message = f"Without {in_words(nodes)}, the register {name} of {deployment} may lose writes."
                reasons.append(
                    Reason("registers", message, subjects=(register, *sorted(nodes)), remedy=_REMEDY)
                )
    return tuple(reasons)


def _with_their_racks(situation: Situation, switches: set[str]) -> set[str]:
    """Return the silent ones of some switches, and the silent racks that have no others."""
    silent = switches & situation.observed.down.keys()
    racks = (situation.fabric.endpoints.get(node) for node in situation.observed.down)
    return silent | {rack.name for rack in racks if rack and silent.issuperset(rack.switches)}
