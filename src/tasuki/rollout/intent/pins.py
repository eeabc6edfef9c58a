"""Refuses a version whose only copies would pin the last open switches, and names who pins the others.

`place/pins.py` explains pins, and the spare copies that nearly always make this refusal needless.
"""

from collections.abc import Collection

from tasuki.fabric import Reason, StageUse
from tasuki.place import Chain, Placement, only_copies, reserve
from tasuki.place.pins import wasteful_pins
from tasuki.rollout.intent.tenancy import tenant_of
from tasuki.rollout.model.state import State
from tasuki.rollout.view.occupancies import (
    needed_open,
    occupancy,
    occupancy_on,
    only_uplinks,
    pinning_deployments,
)
from tasuki.rollout.view.situation import Situation

_MOST_NAMED = 8


def pin_faults(
    situation: Situation, deployment: str, chain: Chain, placement: Placement, *, is_held: bool
) -> tuple[Reason, ...]:
    """Say why a version may not pin its switches: another deployment could then not be edited."""
    if not (pins := only_copies(chain, placement)):
        return ()
    state = situation.state
    known, pinning = state.deployments.get(deployment), pinning_deployments(state)
    held = {switch for switch, names in pinning.items() if deployment in names}
    if known and (known.paused or is_held) and (serving := state.release(known.serving)):
        pins |= only_copies(serving.chain, serving.placement)
    others = {switch for switch, names in pinning.items() if names.keys() - {deployment}}
    free = _with_stages(situation) - others - only_uplinks(situation) - _only_uplinks_of(chain, situation)
    left, needed = len(free - pins), needed_open(state, besides=deployment)
    if left >= min(needed, len(free - held)):
        return ()
    shared = occupancy_on(situation, placement.hosts(), besides=deployment).stages
    if wasteful_pins(situation.fabric, (chain, placement), shared).isdisjoint(free - held):
        return ()  # The fabric is simply full.
    message = (
        f"A switch with an only copy cannot be reprogrammed. This version would leave {left} switch(es) that"
        f" can, and edits of other deployments need {needed}. No room was found for spare copies."
    )
    fault = Reason(
        "pinned", message, needed, left, remedy="Shrink the largest tables, or free or add switches."
    )
    return (fault, *pins_in_the_way(situation, chain))


def pins_in_the_way(situation: Situation, chain: Chain) -> tuple[Reason, ...]:
    """Name the deployments whose only copies keep a chain from switches with room for one of its segments."""
    state, switches = situation.state, situation.fabric.switches
    pinning = pinning_deployments(state)
    taken = occupancy(situation, besides=None).stages if pinning else {}
    needs, roomy = [segment.needs.totals() for segment in chain.segments], []
    for switch in pinning.keys() & switches.keys() - situation.switches_to_avoid():
        used = reserve.total([StageUse(), *taken.get(switch, ())])
        if any(all(map(_fits, each, used, switches[switch].model.totals)) for each in needs):
            roomy.append(switch)
    if not roomy:
        return ()
    who, named = in_words_for(state, chain.name, {name for switch in roomy for name in pinning[switch]})
    message = (
        f"{len(roomy)} switch(es) with room cannot be reprogrammed, since they hold only copies of {who}."
    )
    remedy = "Give those deployments two copies, or delete one of them."
    return (Reason("pinned", message, subjects=named, remedy=remedy),)


def in_words_for(state: State, reader: str, deployments: Collection[str]) -> tuple[str, tuple[str, ...]]:
    """Describe deployments, given by id, to the owner of the deployment named `reader`. Also list the names.

    A tenant learns the names of only its own deployments.
    """
    tenant, known = tenant_of(state, reader), [state.deployments[each] for each in deployments]
    named = sorted(each.name for each in known if tenant in ("", each.tenant))[:_MOST_NAMED]
    unnamed = [f"{count} other deployment(s)"] if (count := len(known) - len(named)) else []
    return " and ".join(filter(None, (", ".join(named), *unnamed))), tuple(named)


def _only_uplinks_of(chain: Chain, situation: Situation) -> set[str]:
    """Its ports keep these switches from being reprogrammed, wherever its copies are."""
    uplinks = (situation.fabric.neighbours.get(port.endpoint, ()) for port in chain.service.ports)
    return {switch for each in uplinks if len(each) == 1 for switch in each}


def _fits(needed: int, used: int, limit: int) -> bool:
    return needed + used <= limit


def _with_stages(situation: Situation) -> set[str]:
    return {name for name, switch in situation.fabric.switches.items() if switch.model.stages}
