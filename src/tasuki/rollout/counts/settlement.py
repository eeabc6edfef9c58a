"""Makes a deployment's packet counts add up again after a generation closed without some source's counts.

A *source* is a node where packets begin: a rack, or a switch that makes copies. A generation's balance is
exact only if every source has given its final counts. A source that has not will do one of two things:

- **It reports late.** Its counts for the deployment outlive the generation. Once all late counts are in,
  whatever went in, did not come out, and is in no present generation, was lost.
- **It has crashed.** Nobody knows what it counted last, so the deployment's `count_gaps` rises. Whatever came
  out beyond what is known to have gone in began at a crashed source, and is added as a lower bound.

So only `switch_failure` is ever too high, and no count stays too low unless `count_gaps` says that it may.
"""

from dataclasses import replace

from tasuki.forwarding.node import ENTERED_OR_REPLICATED
from tasuki.rollout.counts import accounts
from tasuki.rollout.counts.losses import neighbours_in
from tasuki.rollout.model.count_records import AwaitedCounts, Tally, Totals, Unsettled
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import add_to_totals
from tasuki.rollout.view.giving_up import is_given_up
from tasuki.rollout.view.situation import Situation, in_words


def note_missing_counts(situation: Situation, closed: Generation) -> None:
    """Note whose final counts a generation lacks as it closes, since it may be forgotten before they come."""
    state, sources = situation.state, _sources(situation, closed)
    missing = {node for node in sources if not _has_given_final_counts(state, node, closed.number)}
    crashed = missing & (closed.restarted | situation.observed.dead)
    missing -= {node for node in crashed if _was_idle_backup(situation, node, closed)}
    if not missing:
        return
    late = missing - crashed
    if not late.isdisjoint(closed.routing.copiers):
        late |= closed.unheard - sources  # These may have dropped some of the unreported copies.
    unsettled = state.totals.get(closed.deployment, Totals()).unsettled or Unsettled()
    awaited = dict(unsettled.awaited)
    for node in sorted(late):
        is_source = node in sources or (node in awaited and awaited[node].is_source)
        awaited[node] = AwaitedCounts(_boot(state, node), closed.number, is_source)
    _store(situation, closed.deployment, replace(unsettled, awaited=awaited), crashed=crashed & missing)


def advance(situation: Situation, deployment: str) -> None:
    """Take note of late counts and of crashes, and settle the counts once nothing more can come."""
    state = situation.state
    if (totals := state.totals.get(deployment)) is None or totals.unsettled is None:
        return
    awaited, crashed = {}, set()
    for node, counts in totals.unsettled.awaited.items():
        if _has_given_final_counts(state, node, counts.generation):
            continue
        if node in situation.observed.dead or _boot(state, node) != counts.boot:
            if counts.is_source and counts.boot:
                crashed.add(node)
        elif not situation.up(node) or counts.generation in situation.observed.reports[node].generations:
            awaited[node] = counts
            if counts.is_source and is_given_up(situation, node):
                crashed.add(node)  # It stays awaited too, since the operator may be wrong.
    if awaited != totals.unsettled.awaited or not crashed <= totals.unsettled.crashed:
        _store(situation, deployment, replace(totals.unsettled, awaited=awaited), crashed=crashed)
    if not awaited and all(_has_sound_balance(situation, each) for each in state.generations_of(deployment)):
        _settle(situation, deployment, totals.unsettled.crashed | crashed)


def _sources(situation: Situation, generation: Generation) -> frozenset[str]:
    return generation.routing.copiers.union(situation.endpoints_of(generation))


def _boot(state: State, node: str) -> str:
    return state.tallies.get(node, Tally()).boot


def _has_given_final_counts(state: State, node: str, generation: int) -> bool:
    tally = state.tallies.get(node)
    return tally is not None and (generation in tally.closed or generation in tally.left)


def _was_idle_backup(situation: Situation, node: str, closed: Generation) -> bool:
    """Say whether a node is a backup copier, and all its neighbours vouch that it handled no packet."""
    if node not in closed.routing.copiers - closed.routing.carrying:
        return False
    heard = (situation.heard(name, closed) for name in neighbours_in(closed).get(node, ()))
    return all(each and not each.admitted.get(node) and not each.severed.get(node) for each in heard)


def _store(situation: Situation, deployment: str, unsettled: Unsettled, *, crashed: set[str]) -> None:
    """A crash is reported once, however many generations lack that source's counts."""
    if news := crashed - unsettled.crashed:
        accounts.report_count_gap(situation, deployment, f"The last counts of {in_words(news)} were lost.")
    totals = situation.state.totals.get(deployment, Totals())
    unsettled = replace(unsettled, crashed=unsettled.crashed | news)
    situation.state.totals[deployment] = replace(totals, unsettled=unsettled)


def _has_sound_balance(situation: Situation, generation: Generation) -> bool:
    """Say whether a generation's balance is from the same reports as its deployment's counts.

    A node that has removed a closed generation reports only its counts. An earlier leader may have stored a
    node's counts without its balances.
    """
    observed, sources = situation.observed, _sources(situation, generation)
    has_crashed_source = generation.restarted or not sources.isdisjoint(observed.dead)
    is_heard = all(source in observed.reports for source in sources)
    return generation.stage is not Stage.CLOSED and is_heard and not has_crashed_source


def _settle(situation: Situation, deployment: str, crashed: frozenset[str]) -> None:
    state = situation.state
    totals, unexplained = state.totals[deployment], accounts.unexplained_packets(state, deployment)
    lost = max(0, unexplained + totals.overestimate)
    surplus = max(0, -unexplained - totals.counts.get("switch_failure", 0)) if crashed else 0
    state.totals[deployment] = replace(totals, unsettled=None, overestimate=lost - surplus - unexplained)
    add_to_totals(state, deployment, counts={"switch_failure": lost, _origin(situation, crashed): surplus})
    if lost:
        message = f"Up to {lost} packets were lost while nodes were out of reach."
        situation.record("packets_lost", message, deployment=deployment)


def _origin(situation: Situation, crashed: frozenset[str]) -> str:
    """Name the count for packets that began at one of these sources."""
    if crashed <= situation.fabric.endpoints.keys():
        return "entered"
    return "replicated" if crashed <= situation.fabric.switches.keys() else ENTERED_OR_REPLICATED
