"""Makes a deployment's packet counts add up again after a generation closed without some node's counts.

A *source* is a node where packets begin: a rack, or a switch that makes copies. A generation's balance is
exact only if every node has given its final counts. A node that has not will do one of two things:

- **It reports late,** or its next process does (`last_counts.py`). Its counts for the deployment outlive the
  generation. Once every source's are in, `switch_failure` is set to what went in, did not come out, and is in
  no present generation. That takes back each packet which was feared lost, and has proved to be delivered or
  dropped for another reason.
- **It has crashed with its counts,** as with its machine. Nobody knows what a source counted last, so
  `count_gaps` rises, and nothing is taken back. Whatever came out beyond what is known to have gone in began
  there, and is added as a lower bound.

So unless a source has lost its counts, each packet is in the end counted once. Only `switch_failure` is ever
too high, and no count stays too low unless `count_gaps` says that it may.

Whatever is added to `switch_failure` while a node owes counts is also counted as of `UNKNOWN_FATE`. It stops
being so once all have answered, and stays so if a source has crashed. A source that is dead or given up may
yet come back with its counts, so only a new boot shows that they are lost. `count_gaps` does not wait for
that. It also rises with each crash of a rack, since nobody counts what its hosts send until it is back.
"""

from collections.abc import Set
from dataclasses import replace

from tasuki.forwarding.node import ENTERED_OR_REPLICATED, UNKNOWN_FATE
from tasuki.rollout.counts import accounts
from tasuki.rollout.counts.last_counts import has_run_since, is_successor_due
from tasuki.rollout.counts.losses import neighbours_in
from tasuki.rollout.model.count_records import AwaitedCounts, Tally, Totals, Unsettled
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import add_to_totals, add_unknown_fates
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.situation import Situation, in_words


def note_missing_counts(situation: Situation, closed: Generation) -> None:
    """Note whose final counts a generation lacks as it closes, since it may be forgotten before they come."""
    state, sources = situation.state, _sources(situation, closed)
    missing = {node for node in sources if not _has_given_final_counts(state, node, closed.number)}
    ended = missing & (closed.restarted | closed.recounted | situation.observed.dead)
    missing -= {node for node in ended if _was_idle_backup(situation, node, closed)}
    crashed, recovered = missing & closed.restarted, (missing & closed.recounted) - closed.restarted
    others = (node for node in closed.unheard - sources if not _is_written_off(situation, node))
    late = (missing - crashed - recovered).union(others)
    # A fenced switch that is back has removed the generation, and counted as dropped what its balance shows.
    has_stale_balances = any(map(situation.up, closed.fenced))
    if not (missing or late or closed.recounted or has_stale_balances):
        return
    unsettled = state.totals.get(closed.deployment, Totals()).unsettled
    if unsettled is None:
        if not (has_stale_balances or closed.recounted):
            _note_overestimate(situation, closed.deployment)
        unsettled = Unsettled()
    awaited = dict(unsettled.awaited)
    for node in sorted(late):
        is_source = node in sources or (node in awaited and awaited[node].is_source)
        since, moment = closed.number, closed.committed_after
        if node in awaited and awaited[node].since < since:
            since, moment = awaited[node].since, awaited[node].committed_after
        awaited[node] = AwaitedCounts(_boot(state, node), closed.number, is_source, since, moment)
    given_up = unsettled.given_up | (recovered & situation.fabric.endpoints.keys())
    unsettled = replace(unsettled, awaited=awaited, crashed=unsettled.crashed | crashed, given_up=given_up)
    _store(situation, closed.deployment, unsettled)


def await_running_nodes(situation: Situation, deployment: str, *, inside: int) -> None:
    """Have a deployment's counts settled after a restore that had no store to tell of the running routes.

    Nodes count from their boot. So if the backup's boots still run, their reports show what the restore has
    lost. If they do not, nothing is added for the packets that were `inside` by the backup's own counts. The
    restore has reported the gap.
    """
    state, racks = situation.state, situation.fabric.endpoints.keys()
    nodes = {node: tally for node, tally in state.tallies.items() if deployment in tally.counts}
    awaited = {
        node: AwaitedCounts(
            tally.boot, state.serial, node in racks or "replicated" in tally.counts[deployment]
        )
        for node, tally in nodes.items()
    }
    for release in state.releases_of(state.deployments[deployment]):
        ports = (port for port in release.chain.service.ports if port.endpoint in racks)
        awaited |= {
            port.endpoint: AwaitedCounts(_boot(state, port.endpoint), state.serial, True) for port in ports
        }
    totals = state.totals.get(deployment, Totals())
    earlier = totals.unsettled or Unsettled()
    unsettled = replace(
        earlier,
        awaited={**awaited, **earlier.awaited},
        given_up=earlier.given_up.union(awaited),
        beyond_balances=earlier.beyond_balances - max(0, inside),
        is_due=True,
    )
    overestimate = totals.overestimate + min(0, inside)
    state.totals[deployment] = replace(totals, unsettled=unsettled, overestimate=overestimate)


def await_dead_racks(state: State, deployment: str, racks: Set[str], *, generation: int) -> None:
    """Settle a restore's losses only once these racks have restarted. The restore has reported the gap."""
    totals = state.totals.get(deployment, Totals())
    earlier = totals.unsettled or Unsettled()
    awaited = {rack: AwaitedCounts(_boot(state, rack), generation, is_source=True) for rack in sorted(racks)}
    unsettled = replace(earlier, awaited={**awaited, **earlier.awaited}, given_up=earlier.given_up | racks)
    state.totals[deployment] = replace(totals, unsettled=unsettled)


def fear_losses(
    state: State, deployment: str, packets: int, *, crashed: Set[str], has_a_failure: bool = True
) -> None:
    """Count packets that a restore may have lost, until its generations' last counts settle the matter.

    The `crashed` sources have lost their counts, so nothing will be taken back. Unless the restore
    `has_a_failure` beside it, the packets that prove lost had no path.
    """
    add_unknown_fates(state, deployment, packets)
    totals = state.totals.get(deployment, Totals())
    earlier = totals.unsettled or Unsettled()
    feared = earlier.feared_lost + packets
    unsettled = replace(earlier, crashed=earlier.crashed | crashed, feared_lost=feared, is_due=True)
    if not has_a_failure:
        unsettled = replace(unsettled, left_without_routes=earlier.left_without_routes + packets)
    state.totals[deployment] = replace(totals, unsettled=unsettled)


def _note_overestimate(situation: Situation, deployment: str) -> None:
    """Counts may fail to add up already, after a restore say. That must not cancel the losses to come."""
    state = situation.state
    if all(_are_all_tallies_current(situation, each) for each in state.generations_of(deployment)):
        totals = state.totals.get(deployment, Totals())
        overestimate = max(totals.overestimate, -accounts.unexplained_packets(state, deployment))
        state.totals[deployment] = replace(totals, overestimate=overestimate)


def advance(situation: Situation, deployment: str) -> None:
    """Take note of late counts and of crashes, and settle the counts once no source owes any."""
    state = situation.state
    if (totals := state.totals.get(deployment)) is None or totals.unsettled is None:
        return
    unsettled = _after_news(situation, totals.unsettled)
    if unsettled != totals.unsettled:
        _store(situation, deployment, unsettled)
    elif not unsettled.is_due:
        return
    if any(counts.is_source for counts in unsettled.awaited.values()):
        return
    if all(_has_sound_balance(situation, each) for each in state.generations_of(deployment)):
        _settle(situation, deployment, unsettled)


def _after_news(situation: Situation, unsettled: Unsettled) -> Unsettled:
    state, awaited = situation.state, {}
    crashed, given_up = set(unsettled.crashed), set(unsettled.given_up)
    for node, stored in unsettled.awaited.items():
        is_present_boots = _boot(state, node) != stored.boot and has_run_since(
            situation, node, stored.since, stored.committed_after
        )
        counts = replace(stored, boot=_boot(state, node)) if is_present_boots else stored
        has_left = counts.boot and counts.boot == state.tallies.get(node, Tally()).left_boot
        if has_left or _has_given_final_counts(state, node, counts.generation):
            continue
        if counts.boot in state.tallies.get(node, Tally()).recovered_boots:
            if node in situation.fabric.endpoints:
                given_up.add(node)
        elif _boot(state, node) != counts.boot:
            if counts.is_source and counts.boot:
                crashed.add(node)
        elif _is_written_off(situation, node) and not (counts.is_source and counts.boot):
            continue
        elif not situation.up(node) or _still_holds(situation, node, counts.generation):
            awaited[node] = counts
            if counts.is_source and is_gone(situation, node) and not is_successor_due(situation, node):
                given_up.add(node)
    return replace(unsettled, awaited=awaited, crashed=frozenset(crashed), given_up=frozenset(given_up))


def _still_holds(situation: Situation, node: str, generation: int) -> bool:
    """Say whether a node has a generation, or any that the state has forgotten."""
    held = situation.observed.reports[node].generations
    return generation in held or not held.keys() <= situation.state.generations.keys()


def _is_written_off(situation: Situation, node: str) -> bool:
    return node in situation.observed.dead and not is_successor_due(situation, node)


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


def _store(situation: Situation, deployment: str, unsettled: Unsettled) -> None:
    """A gap is reported once for a source, however many generations lack its counts."""
    before = situation.state.totals.get(deployment, Totals()).unsettled or Unsettled()
    if news := (unsettled.crashed | unsettled.given_up) - before.crashed - before.given_up:
        dead = situation.observed.dead.intersection(unsettled.awaited) - before.given_up
        news |= {node for node in dead if unsettled.awaited[node].is_source}  # One gap covers them too.
        unsettled = replace(unsettled, given_up=unsettled.given_up | news)
        accounts.report_count_gap(situation, deployment, f"The cause is the failure of {in_words(news)}.")
    totals = situation.state.totals.get(deployment, Totals())
    situation.state.totals[deployment] = replace(totals, unsettled=replace(unsettled, is_due=True))


def _has_sound_balance(situation: Situation, generation: Generation) -> bool:
    """Say whether a generation's balance is from the same reports as its deployment's counts.

    A node that has removed a closed generation reports only its counts.
    """
    has_dead_source = not _sources(situation, generation).isdisjoint(situation.observed.dead)
    if generation.stage is Stage.CLOSED or generation.restarted or generation.recounted or has_dead_source:
        return False
    return _are_all_tallies_current(situation, generation)


def _are_all_tallies_current(situation: Situation, generation: Generation) -> bool:
    """Say whether this leader has heard all its nodes. An earlier one may have stored only their counts."""
    return all(node in situation.observed.reports for node in generation.routing.entries)


def _settle(situation: Situation, deployment: str, unsettled: Unsettled) -> None:
    """Correct `switch_failure`. It is corrected again as each switch that is still silent shows its drops."""
    state, crashed = situation.state, unsettled.crashed
    totals, unexplained = state.totals[deployment], accounts.unexplained_packets(state, deployment)
    booked = totals.counts.get("switch_failure", 0)
    if crashed:  # What was booked for a crashed source must stay, and can cover no other loss.
        lost = max(0, unexplained + totals.overestimate + unsettled.beyond_balances)
    else:
        lost = max(-min(booked, unsettled.feared_lost), unexplained + totals.overestimate)
    surplus = max(0, -unexplained - booked) if crashed else 0
    feared = unsettled.feared_lost + lost
    is_waiting = unsettled.awaited and not crashed
    no_path = max(0, min(unsettled.left_without_routes, feared))
    remaining = Unsettled(unsettled.awaited, feared_lost=feared, is_due=False, left_without_routes=no_path)
    state.totals[deployment] = replace(
        totals, unsettled=remaining if is_waiting else None, overestimate=lost - surplus - unexplained
    )
    add_unknown_fates(state, deployment, lost)
    if crashed:
        add_to_totals(state, deployment, counts={_origin(situation, crashed): surplus})
    elif not is_waiting:
        add_to_totals(
            state, deployment, counts={UNKNOWN_FATE: -feared, "switch_failure": -no_path, "no_path": no_path}
        )
    if lost > 0:
        message = f"Up to {lost} packets were lost while nodes were out of reach."
        situation.record("packets_lost", message, deployment=deployment)


def _origin(situation: Situation, crashed: frozenset[str]) -> str:
    """Name the count for packets that began at one of these sources."""
    if crashed <= situation.fabric.endpoints.keys():
        return "entered"
    return "replicated" if crashed <= situation.fabric.switches.keys() else ENTERED_OR_REPLICATED
