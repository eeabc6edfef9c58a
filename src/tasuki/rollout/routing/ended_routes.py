"""What may be left of the routes that a restore has ended.

A restore replaces the routes' records, and a node in reach drops them with its first config. But a rack that
is cut off along with some switches goes on using them, until it is heard again or is known to be off.
"""

from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.situation import Situation


def admitting_racks(situation: Situation, ended: Generation) -> list[str]:
    """List the racks where packets may still enter the routes for which a generation stands."""
    racks, silent = [], _silent_switches(situation, ended)
    for rack in sorted(ended.unheard):
        has_a_way = not silent.isdisjoint(situation.fabric.neighbours.get(rack, ()))
        if situation.up(rack) or (has_a_way and not is_gone(situation, rack)):
            racks.append(rack)
    return racks


def still_carrying(situation: Situation, ended: Generation) -> set[str]:
    """Return the nodes that a packet could cross if it entered those routes now."""
    ahead, silent = admitting_racks(situation, ended), _silent_switches(situation, ended)
    carrying = set(ahead)
    while ahead:
        found = silent.intersection(situation.fabric.neighbours.get(ahead.pop(), ())) - carrying
        carrying |= found
        ahead += found
    return carrying


def _silent_switches(situation: Situation, ended: Generation) -> set[str]:
    return {each for each in ended.ended_on if not (situation.up(each) or is_gone(situation, each))}
