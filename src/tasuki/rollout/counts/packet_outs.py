"""Counts the packet-outs that a leader has accepted, and that never reach their rack.

The store knows each *sender*: a stream that has sent a packet-out, and has not been seen to end. A sender
that is lost may have had packet-outs which no survivor has seen, so `count_gaps` rises.
"""

from collections.abc import Iterable
from dataclasses import replace

from tasuki.forwarding.node import UNSENT_PACKET_OUTS
from tasuki.rollout.counts.accounts import report_count_gap
from tasuki.rollout.model.count_records import Totals
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import add_to_totals, add_unknown_fates
from tasuki.rollout.view.situation import Situation

Sender = tuple[str, str]
"""A deployment, and the name of one of its streams."""


def with_unsent(
    situation: Situation,
    deployment: str,
    sender: str,
    *,
    is_relayed: bool | None = None,
    doubtful: int = 0,
    pathless: int = 0,
    held: int = 0,
) -> State:
    """Count a stream's packet-outs that were given up, and note how many only this leader has `held` since.

    The `doubtful` may have entered, and then count twice. `is_relayed` is None once the stream has ended.
    """
    state = situation.state.draft()
    if deployment in state.deployments:
        add_unknown_fates(state, deployment, doubtful)
        counts = {UNSENT_PACKET_OUTS: doubtful + pathless, "no_path": pathless}
        add_to_totals(state, deployment, counts=counts)
        totals = state.totals[deployment]
        by_sender = {**totals.held_packet_outs, sender: held}
        known = {**totals.packet_out_senders, sender: is_relayed}
        state.totals[deployment] = replace(
            totals,
            held_packet_outs={each: packets for each, packets in by_sender.items() if packets},
            packet_out_senders={each: kind for each, kind in known.items() if kind is not None},
        )
    return state


def senders(state: State, *, are_relayed: bool) -> set[Sender]:
    """List the senders that a relay may bring back, or the others, which include all of schema 6."""
    return {
        (deployment, sender)
        for deployment, totals in state.totals.items()
        for sender in (*totals.packet_out_senders, *totals.held_packet_outs)
        if totals.packet_out_senders.get(sender, False) == are_relayed
    }


def without_lost(situation: Situation, lost: Iterable[Sender], *, doubtful: int = 0) -> State:
    """Report senders as lost. What they had held, or a leader still has, may have entered at the last."""
    situation = replace(situation, state=situation.state.draft())
    for deployment, sender in sorted(lost):
        totals = situation.state.totals.get(deployment, Totals())
        if sender in totals.packet_out_senders or sender in totals.held_packet_outs:
            report_count_gap(situation, deployment, "A controller's packet-outs were on their way.")
        doubts = doubtful or totals.held_packet_outs.get(sender, 0)
        counted = with_unsent(situation, deployment, sender, is_relayed=None, doubtful=doubts)
        situation = replace(situation, state=counted)
    return situation.state
