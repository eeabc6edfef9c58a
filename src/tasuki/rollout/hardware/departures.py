"""May this node go? Every planned operation asks `waiting_for`, in the step in which it lets a node go.

The invariant: a node goes only once nothing that it alone has would go with it, and nothing more can come to
it. That covers ports, packets, register cells, counters, and the messages that wait for tenants' controllers.

A planned stop lets all nodes go, one deployment at a time, and so asks `with_unsaved_messages` directly.

The answer stays true until the node has gone. A switch that `is_going` is not taken back into service, and
`misfits.py` keeps edits from giving a port to a rack that is being moved or retired.
"""

import enum
from collections.abc import Mapping
from dataclasses import dataclass, replace

from tasuki.fabric import Reason
from tasuki.forwarding import Phase
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.state import State
from tasuki.rollout.registers import keeping, quorums
from tasuki.rollout.routing import generations, riding_out
from tasuki.rollout.routing.flips import has_lost_a_part
from tasuki.rollout.view import giving_up
from tasuki.rollout.view.situation import Situation


class Departure(enum.Enum):
    REPROGRAMMING = "it loses its tables and routes, and its process lives on"
    RESTART = "another process takes its place, at the same addresses"
    POWER_OFF = "its process ends: it is handed to the operator, or moved to another machine"
    RETIREMENT = "its process ends, and the leader forgets it"


@dataclass(frozen=True, slots=True)
class Wait:
    """What an operation is waiting for. With `reasons`, it is blocked."""

    what: str
    reasons: tuple[Reason, ...] = ()


def waiting_for(situation: Situation, node: str, departure: Departure) -> Wait | None:
    """Say what must happen before a node may go in this way, and None if it may go now."""
    return (
        held_by_traffic(situation, node, departure)
        or _held_unheard(situation, node, departure)
        or _held_by_queues(situation, node, departure)
    )


def may_go(situation: Situation, node: str, departure: Departure) -> bool:
    return waiting_for(situation, node, departure) is None


def blocks(situation: Situation, node: str, departure: Departure) -> tuple[Reason, ...]:
    """Say why a node cannot go, however long the operation waits."""
    wait = _held_unheard(situation, node, departure) or _held_by_queues(situation, node, departure)
    if node in situation.fabric.endpoints:
        wait = wait or _held_by_registers(situation, node, departure)
    return wait.reasons if wait else ()


def lasting_blocks(situation: Situation, node: str, departure: Departure) -> tuple[Reason, ...]:
    """Like `blocks`, for a status. A node that has only just fallen silent may be restarting."""
    recently_s = situation.now_s - situation.policy.short_absence_s
    may_be_back_soon = (
        node in situation.observed.down and giving_up.missed_since_s(situation, node) > recently_s
    )
    return () if may_be_back_soon else blocks(situation, node, departure)


def allows_drops(state: State, node: str) -> bool:
    """Say whether the operator wants a node gone even if its traffic is lost."""
    move = state.move
    return node in state.may_drop() or (move is not None and move.allow_drops and node in move.targets)


def held_by_traffic(situation: Situation, node: str, departure: Departure) -> Wait | None:
    held_by = _held_by_switch if node in situation.fabric.switches else _held_by_rack
    return _held_by_registers(situation, node, departure) or held_by(situation, node, departure)


def _held_by_registers(situation: Situation, node: str, departure: Departure) -> Wait | None:
    """Cells end with their node's process, so neither a restart nor leave to drop packets excuses them.

    A switch's drain says why it is blocked. A rack has no drain, so its wait has the reasons.
    """
    what = f"{node} to hand its registers over"
    keeps_its_disk = departure in (Departure.REPROGRAMMING, Departure.RESTART)
    is_keeper = keeping.is_keeper(situation, node, keeps_its_disk=keeps_its_disk)
    if node in situation.fabric.switches:
        return Wait(what) if is_keeper else None
    resting = _resting_on(situation, node)
    if not (resting or is_keeper):
        return None
    reasons = keeping.held_for_silent_holders(situation, node)
    reasons = reasons or keeping.held_for_want_of_an_owner(situation, node)
    return Wait(what, reasons or _lacking_relief(situation, node, resting))


def _resting_on(situation: Situation, rack: str) -> dict[str, Generation]:
    """Return the registers whose standby a rack is, or is about to be, each with the newest such routes.

    A meter's buckets keep no rack that could not be relieved.
    """
    state = situation.state
    return {
        register: generation
        for generation in (
            () if giving_up.is_gone_with_its_cells(situation, rack) else state.generations.on(rack)
        )
        if generation.stage is Stage.PENDING or generation is state.current(generation.deployment)
        for register, standby in generation.routing.cells_only.items()
        if standby == rack and (quorums.is_the_tenants(register) or rack not in generation.misplaced_racks)
    }


def _lacking_relief(situation: Situation, rack: str, resting: Mapping[str, Generation]) -> tuple[Reason, ...]:
    for register, generation in resting.items():
        if rack in generation.misplaced_racks and generation is situation.state.newest(generation.deployment):
            message = f"No other switch or rack can relieve {rack} as the standby of the register {register}."
            remedy = "Put a second switch with SRAM in service, or add a rack. Or set `copies` to 1."
            return (Reason("registers", message, subjects=(register, rack), remedy=remedy),)
    return ()


def _held_by_switch(situation: Situation, switch: str, departure: Departure) -> Wait | None:
    if situation.up(switch) and situation.observed.reports[switch].counting:
        return Wait(f"the last counts of {switch}")
    if any(_needs(situation, each, switch, departure) for each in situation.state.generations.on(switch)):
        return Wait(f"the routes through {switch} to close")
    return None


def _needs(situation: Situation, generation: Generation, node: str, departure: Departure) -> bool:
    """Say whether a generation still needs a node.

    It must have closed on that node. It must have closed everywhere if the node is to be forgotten, or if its
    absence would be taken for a failure. Only a switch that is drained or reprogrammed is known to be away.
    """
    if _rides_it_out(situation, generation, node, departure):
        return False
    has_closed_here = situation.reached(node, generation, Phase.CLOSED)
    if generation.stage is Stage.PENDING or (situation.up(node) and not has_closed_here):
        return True
    if generation.stage is Stage.CLOSED:
        return False
    if departure is Departure.RETIREMENT:
        return True
    is_lasting = node in generation.routing.lasting
    if departure is Departure.RESTART:
        return is_lasting or not has_closed_here
    is_current = generation is situation.state.current(generation.deployment)
    return is_lasting and (is_current or not has_closed_here or node in situation.fabric.endpoints)


def _rides_it_out(situation: Situation, generation: Generation, switch: str, departure: Departure) -> bool:
    """Say whether a switch has left a generation, which is superseded or can still do without it."""
    if departure in (Departure.RESTART, Departure.RETIREMENT) or not riding_out.has_left(
        situation, generation, switch
    ):
        return False
    if generation is not situation.state.current(generation.deployment):
        return True
    if has_lost_a_part(situation, generation):
        return False
    if departure is Departure.POWER_OFF:
        return switch not in generation.members
    return riding_out.can_return(situation, generation, switch)


def _held_by_rack(situation: Situation, rack: str, departure: Departure) -> Wait | None:
    """A rack that restarts leaves its sockets to its successor, and its switches keep the packets for it."""
    state = situation.state
    if departure is Departure.RESTART:
        return _held_by_its_buffer(situation, rack)
    if reasons := ports_that_keep(state, rack):
        return None if allows_drops(state, rack) else Wait(f"the ports of {rack} to move", reasons)
    for generation in state.generations.on(rack):
        if _needs(situation, generation, rack, departure):
            unheard = (generations.kept_open_unheard(situation, node) for node in generation.routing.entries)
            reasons = next(filter(None, unheard), ())
            if not (reasons and allows_drops(state, rack)):
                name = state.deployments[generation.deployment].name
                return Wait(f"the last packets of {name} at {rack}", reasons)
    return None


def _held_by_its_buffer(situation: Situation, rack: str) -> Wait | None:
    """Buffered packets would end with the rack's process. The rack itself waits for any since its report."""
    for generation in () if giving_up.is_gone(situation, rack) else situation.state.generations.on(rack):
        if (progress := situation.progress(rack, generation)) and progress.buffered:
            name = situation.state.deployments[generation.deployment].name
            return Wait(f"a path for the packets of {name} that {rack} buffers")
    return None


def ports_that_keep(state: State, rack: str) -> tuple[Reason, ...]:
    """Say why a rack should stay, if it has a port. Its hosts send to an address of its machine."""
    releases = (release for each in state.deployments.values() for release in state.releases_of(each))
    users = {r.chain.name for r in releases if any(port.endpoint == rack for port in r.chain.service.ports)}
    if not users:
        return ()
    message = f"{rack} has ports of {', '.join(sorted(users))}, whose hosts send to its present address."
    remedy = "Move those ports by an edit. Or allow drops, and then point the hosts at its new address."
    return (Reason("no_path", message, subjects=(rack, *sorted(users)), remedy=remedy),)


def _held_unheard(situation: Situation, node: str, departure: Departure) -> Wait | None:
    """Say whether a node that is out of reach may still be serving old routes.

    Allowing drops does not retire such a node. It would go on serving, and no status could say so.
    """
    if situation.up(node):
        return None
    reasons = generations.out_of_reach(situation, node)
    if departure is Departure.RETIREMENT:
        remedy = "Wait until they answer again, or run `tasuki machines off` for their machine."
        reasons = tuple(replace(reason, remedy=remedy) for reason in reasons)
    elif allows_drops(situation.state, node):
        return None
    return Wait(f"{node} to answer", reasons) if reasons else None


def _held_by_queues(situation: Situation, node: str, departure: Departure) -> Wait | None:
    """Say whether messages for controllers would end with a node's process: see `stored_queues.py`.

    A rack that restarts leaves them to its successor. A rack that moves with its ports may never run out of
    them, so it hands over those that were waiting, and no more.
    """
    state, is_rack = situation.state, node in situation.fabric.endpoints
    if departure is Departure.REPROGRAMMING or (departure is Departure.RESTART and is_rack):
        return None
    if not (deployments := with_unsaved_messages(situation, node)):
        return None
    names = sorted(state.deployments[each].name for each in deployments)
    what = f"{'packet-ins' if is_rack else 'digests'} of {', '.join(names)}"
    if situation.up(node):
        has_had_its_turn = state.move and node in state.move.handed_over and not state.unstored_queues(node)
        return (
            None if has_had_its_turn and ports_that_keep(state, node) else Wait(f"{node} to hand over {what}")
        )
    if allows_drops(state, node) or giving_up.is_gone_with_its_cells(situation, node):
        return None
    remedy = "Wait until it answers again. Or allow drops, or say that its machine is off."
    reason = Reason(
        "out_of_reach",
        f"{node} may hold {what}, and does not answer.",
        subjects=(node, *names),
        remedy=remedy,
    )
    return Wait(f"{node} to answer", (reason,))


def with_unsaved_messages(situation: Situation, node: str) -> set[str]:
    """Return the deployments whose controllers could lose packet-ins or digests with a node's process.

    A queue that was empty at the last report may have filled since. A switch reports such a queue while a
    segment can feed it. For a rack in reach, its routes tell whether more can come.
    """
    state = situation.state
    if (tally := state.tallies.get(node)) is None:
        return set()
    may_have_filled = node in situation.fabric.switches or not situation.up(node)
    found = {name for name, count in tally.queued.items() if count or may_have_filled}
    found.update(each.deployment for each in state.unstored_queues(node).values())
    return {name for name in found & state.deployments.keys() if state.deployments[name].target is not None}
