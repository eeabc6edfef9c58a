"""Counts the packet-outs that a leader has accepted, and that never reach their rack."""

from collections.abc import Mapping
from dataclasses import replace

from tasuki.forwarding.node import UNSENT_PACKET_OUTS
from tasuki.rollout.model.count_records import Totals
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import add_to_totals, add_unknown_fates
from tasuki.rollout.view.situation import Situation


def with_unsent(
    situation: Situation, deployment: str, sender: str, *, doubtful: int = 0, pathless: int = 0, held: int = 0
) -> State:
    """Count a stream's packet-outs that were given up, and note how many only this leader has `held` since.

    The `doubtful` may have entered, and then count twice.
    """
    state = situation.state.draft()
    _count(state, deployment, sender, doubtful=doubtful, pathless=pathless, held=held)
    return state


def held_packet_outs(state: State) -> dict[str, Mapping[str, int]]:
    return {name: each.held_packet_outs for name, each in state.totals.items() if each.held_packet_outs}


def without_held(situation: Situation, held: Mapping[str, Mapping[str, int]]) -> State:
    """Count the `held_packet_outs` of earlier leaders. They may have entered at the last moment."""
    state = situation.state.draft()
    for deployment, by_sender in held.items():
        for sender, packets in by_sender.items():
            _count(state, deployment, sender, doubtful=packets, pathless=0, held=0)
    return state


def _count(state: State, deployment: str, sender: str, *, doubtful: int, pathless: int, held: int) -> None:
    if deployment not in state.deployments:
        return
    add_unknown_fates(state, deployment, doubtful)
    add_to_totals(state, deployment, counts={UNSENT_PACKET_OUTS: doubtful + pathless, "no_path": pathless})
    totals = state.totals.get(deployment, Totals())
    by_sender = {
        each: packets for each, packets in {**totals.held_packet_outs, sender: held}.items() if packets
    }
    state.totals[deployment] = replace(totals, held_packet_outs=by_sender)
