"""Takes in the counts with which a node's process ended, as the node's next process reports them.

They are that boot's final report, but without its generations' balances. So each generation whose balance
they outdate is marked as `recounted`, and `settlement.py` corrects its losses once it has closed.

A node that is dead has `await_successor_s` to come back before any count of its is reported as lost.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

from msgspec import structs

from tasuki.forwarding import NodeReport
from tasuki.forwarding.node import LastCounts
from tasuki.rollout.model.count_records import Tally, Uptime
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import is_kept
from tasuki.rollout.view.situation import Situation

_MOST_EARLIER_BOOTS = 16


def of_its_boot(tally: Tally, report: NodeReport) -> LastCounts | None:
    return next((each for each in report.last_counts if each.boot == tally.boot), None)


def never_heard(tally: Tally, report: NodeReport) -> Sequence[LastCounts]:
    """Return the last counts of the boots that are sure to be in no total.

    Those after the tally's boot are. If its counts are lost, the others may be older, as when a node has run
    on another machine meanwhile. Only a list of all earlier boots can then tell.
    """
    boots = [each.boot for each in report.last_counts]
    if tally.boot in boots:
        return report.last_counts[boots.index(tally.boot) + 1 :]
    has_them_all = bool(tally.boot) and len(tally.earlier_boots) < _MOST_EARLIER_BOOTS
    return [each for each in report.last_counts if has_them_all and each.boot not in tally.earlier_boots]


def boots_before(tally: Tally, report: NodeReport) -> tuple[str, ...]:
    """Return the `earlier_boots` of a tally that has taken in this report."""
    if report.boot == tally.boot:
        return tally.earlier_boots
    boots = (*tally.earlier_boots, tally.boot, *(each.boot for each in report.last_counts))
    return tuple(dict.fromkeys(filter(None, boots)))[-_MOST_EARLIER_BOOTS:]


def with_packet_counts(situation: Situation, node: str, tally: Tally, last: LastCounts) -> Tally:
    """Raise a tally's packet counts to the last of its boot.

    A switch's are left out for a deployment that has stopped waiting for them. What they would show as
    dropped is already counted as `switch_failure`.
    """
    state, is_rack = situation.state, node in situation.fabric.endpoints
    counts, marked = dict(tally.counts), set[str]()
    for generation in state.generations.on(node):
        name = generation.deployment
        has_moved = bool(Counter(last.counts.get(name)) - Counter(counts.get(name)))
        is_source = is_rack or node in generation.routing.copiers
        had_it = generation.stage is not Stage.PENDING and not has_run_since(
            situation, node, generation.number, generation.committed_after
        )
        if had_it and (is_source or has_moved):
            state.generations[generation.number] = replace(
                generation, recounted=generation.recounted | {node}
            )
            marked.add(name)
    for name, final in last.counts.items():
        if is_kept(state, name) and (is_rack or name in marked or _awaits(state, name, node)):
            counts[name] = dict(Counter(final) | Counter(counts.get(name)))
    return structs.replace(tally, counts=counts, strays=last.strays)


def are_awaited_by_restores(state: State, node: str) -> bool:
    """Say whether each restore that has ended routes of a node still lacks its final counts."""
    stand_ins = map(state.generations.get, state.tallies[node].stand_ins.values())
    if all(each and node in each.unheard for each in stand_ins):
        return True
    return any(_awaits(state, deployment, node) for deployment in state.totals)


def _awaits(state: State, deployment: str, node: str) -> bool:
    totals = state.totals.get(deployment)
    return totals is not None and totals.unsettled is not None and node in totals.unsettled.awaited


def has_run_since(situation: Situation, node: str, generation: int, committed_after: Uptime | None) -> bool:
    """Say whether a node's present process is older than a generation, so that no earlier one ran it."""
    if (booted_s := situation.observed.booted_s.get(node)) is None:
        return False
    return generation > situation.memory.serial_by(booted_s) or booted_s < _earliest_s(
        situation, committed_after
    )


def latest_moment(situation: Situation) -> Uptime | None:
    """Return a moment that has just passed."""
    heard_s, reports = situation.observed.heard_s, situation.observed.reports
    node = max(filter(situation.up, heard_s), key=lambda name: (heard_s[name], name), default=None)
    return Uptime(node, reports[node].boot, reports[node].uptime_s) if node else None


def _earliest_s(situation: Situation, moment: Uptime | None) -> float:
    """Return the earliest that a moment can have been, by this leader's clock.

    However slowly the node's first report came, it was made in this leader's term.
    """
    observed = situation.observed
    if not (moment and (report := observed.reports.get(moment.node)) and report.boot == moment.boot):
        return -math.inf
    return situation.memory.term_began_s - observed.first_uptimes_s[moment.node] + moment.uptime_s


def is_successor_due(situation: Situation, node: str) -> bool:
    """Say whether a node has died so lately that its next process may be about to report its last counts."""
    observed = situation.observed
    if node not in observed.dead:
        return False
    return 0 <= situation.now_s - observed.down[node] < situation.policy.await_successor_s
