"""Ends the *rides* that a leader of Tasuki 0.7.0 has left in the store, as it may amid an upgrade.

A generation that rides out a switch's outage is on its backups, and has no further one. So no leader begins
a ride any more, and one that it finds gets fresh routes at once. Until those are committed, the nodes follow
the stored `Ride`: see `forwarding/machine/outages.py`.

1. The switch has been **ordered** to leave.
2. The leader **grants** the switch once that has reported itself empty for this very order.
3. It **ends the order** once the switch is in service again, and its segments have all written entries. If
   nothing was granted, that is a withdrawal. So a granted switch stays empty until the leader says otherwise.
4. It **ends the ride**, and frees its room on links, once no link is suspended any more.

A ride never holds up new routes, since a commit closes the generation without the switch.
"""

from dataclasses import replace

from msgspec import structs

from tasuki.forwarding import Run
from tasuki.rollout.model.generation_records import Absence, Generation, Ride, Stage
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.room import wanted_when_empty
from tasuki.rollout.registers import standbys
from tasuki.rollout.view.situation import Situation


def advance(situation: Situation, generation: Generation) -> None:
    """End the orders of the switches that are back, and then the ride."""
    if (ride := generation.ride) is None or generation.stage is not Stage.COMMITTED:
        return
    staying_out = {
        switch: absence
        for switch, absence in ride.absences.items()
        if not _may_return(situation, generation, switch, absence)
    }
    if staying_out != ride.absences:
        for switch in sorted(ride.absences.keys() - staying_out.keys()):
            _note_counting(situation, generation, switch)
        situation.update_generation(
            generation, ride=replace(ride, absences=staying_out, returned_s=situation.now_s)
        )
    elif not ride.absences and _have_all_returned(situation, generation, ride):
        situation.update_generation(generation, ride=None)


def _note_counting(situation: Situation, generation: Generation, switch: str) -> None:
    """Store with the end of an order that a host counts again, since packets may come before it says so."""
    tallies, segments = situation.state.tallies, generation.absences[switch].counting
    if segments and situation.holds(switch, generation):
        counting = tuple(sorted({*tallies[switch].counting, *segments}))
        tallies[switch] = structs.replace(tallies[switch], counting=counting)


def _may_return(situation: Situation, generation: Generation, switch: str, absence: Absence) -> bool:
    if situation.admin_state(switch) is not AdminState.IN_SERVICE:
        return False
    if not absence.grant:
        return True
    if generation is not situation.state.current(generation.deployment):
        return False
    is_behind = generation.number in situation.observed.lagging and bool(segments_on(generation, switch))
    return is_installed_again(situation, generation, switch) and not is_behind


def is_installed_again(situation: Situation, generation: Generation, switch: str) -> bool:
    """Say whether a granted switch has its share, in the last pipeline that it was ordered to load."""
    progress = situation.heard(switch, generation)
    if progress is None or progress.is_unloaded:
        return False
    return situation.observed.reports[switch].pipeline == situation.state.node(switch).pipeline.number


def _have_all_returned(situation: Situation, generation: Generation, ride: Ride) -> bool:
    """A failure on a backup has hit the generation, so after one the ride stays on record."""
    if situation.now_s < ride.returned_s + situation.policy.flows_return_within_s:
        return False
    if not generation.routing.lasting <= situation.observed.faultless_on(generation.number):
        return False
    heard = (situation.heard(node, generation) for node in generation.routing.lasting)
    return not any(
        progress and (progress.away or progress.left_for or progress.is_mending) for progress in heard
    )


def has_left(situation: Situation, generation: Generation, switch: str) -> bool:
    """Say whether a switch is empty of a generation that rides out its outage, and will stay so."""
    if (absence := generation.absences.get(switch)) is None:
        return False
    progress = situation.heard(switch, generation)
    return bool(absence.grant) or (progress is not None and progress.left_for == absence.order)


def note_grant(situation: Situation, switch: str) -> None:
    """Store that a switch is being reprogrammed or handed over. What becomes of it now costs no packet."""
    with_cells = set()
    for generation in situation.state.generations.on(switch):
        if generation.ride and has_left(situation, generation, switch):
            granted = {switch: replace(generation.absences[switch], grant=situation.state.next_serial())}
            ride = replace(generation.ride, absences={**generation.absences, **granted})
            situation.update_generation(generation, ride=ride)
            if switch in generation.members and situation.holds(switch, generation):
                with_cells.add(generation.number)
    situation.update_node(switch, rode_out=frozenset(with_cells))


def segments_on(generation: Generation, switch: str) -> set[int]:
    actions = (entry.action for entry in generation.routing.entries.get(switch, ()))
    return {action.segment for action in actions if isinstance(action, Run)}


def can_return(situation: Situation, generation: Generation, switch: str) -> bool:
    """Say whether a switch's next pipeline has a generation's segments, and leaves room for its cells."""
    release, running = situation.state.release(generation.release), segments_on(generation, switch)
    keeps_cells = switch in generation.routing.beside_pipelines
    if release is None or not (running or keeps_cells):
        return True
    wanted = wanted_when_empty(situation.state).get(switch, {})
    if keeps_cells and not standbys.leaves_room_for_kept_cells(situation, switch, wanted.values()):
        return False
    return all(release.chain.segments[index].id in wanted for index in running)
