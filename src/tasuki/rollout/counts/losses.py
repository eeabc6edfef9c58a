"""Counts the packets that a failure took with it, and that no node could count.

There is one rule: **what went into the dead part of a generation, and did not come out, was lost.** There is
one figure, `Generation.lost`, which `count_losses` keeps up to date. It may be too high, and never too low.

What crossed into the dead part is read where it is final soonest. While the generation is open, that is at
the dead links, since nothing crosses them any more. Once it has closed, nothing is in flight anywhere, so it
is the sum of every node's balance. That also covers a dead endpoint, where packets enter on no link.

Copies also enter on no link, at the *copier* that makes them. The copies that a copier had not reported when
it failed are unknown. So a packet of which such copies are lost counts once, however many they were. Counts
that come after their generation is forgotten, or never, are left to `settlement.py`.
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Set
from dataclasses import replace
from itertools import pairwise

from msgspec import structs

from tasuki.forwarding import Phase
from tasuki.place import Routing
from tasuki.rollout.counts.accounts import balance_of
from tasuki.rollout.model.count_records import Elsewhere, Tally
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.indexed import (
    Derived,
    IndexedTable,
    cached_while_alive,
    derived_by,
    difference,
    differences,
    inverted,
)
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import add_to_totals, add_unknown_fates
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.situation import Situation


def count_losses(situation: Situation, generation: Generation) -> Generation:
    """Bring a generation's `lost` up to date. While that cannot be known, the last figure stands."""
    lost = lost_packets(situation, generation)
    if lost is None or lost == generation.lost:
        return generation
    return situation.update_generation(generation, lost=lost)


def lost_packets(situation: Situation, generation: Generation) -> int | None:
    """Return what a committed generation has lost so far, or None if the reports do not tell yet."""
    if generation.stage is Stage.CLOSED:
        return _read_balances(situation, generation)
    return _read_dead_links(situation, generation) if is_hit(situation, generation) else None


def book_losses(situation: Situation, closed: Generation) -> None:
    """Move the final figure to the deployment's totals, as the generation is forgotten.

    The packets are known to be lost only if no node owes the deployment any counts.
    """
    state = situation.state
    if (totals := state.totals.get(closed.deployment)) and totals.unsettled:
        beyond = totals.unsettled.beyond_balances - balance_of(state, closed)
        feared = totals.unsettled.feared_lost + closed.lost
        unsettled = replace(totals.unsettled, beyond_balances=beyond, feared_lost=feared)
        state.totals[closed.deployment] = replace(totals, unsettled=unsettled)
        add_unknown_fates(state, closed.deployment, closed.lost)
    elif closed.lost:
        add_to_totals(state, closed.deployment, counts={"switch_failure": closed.lost})
    if closed.lost:
        message = f"Up to {closed.lost} packets were lost with a failed node."
        situation.record("packets_lost", message, deployment=closed.deployment)


def is_hit(situation: Situation, generation: Generation) -> bool:
    """Say whether a node or link that carries its packets has failed. A backup's failure costs nothing."""
    carrying = generation.carrying
    faultless = situation.observed.faultless_on(generation.number)
    doubtful = difference(carrying, faultless)
    for node in doubtful - situation.yet_to_join(generation) if doubtful else ():
        progress = situation.heard(node, generation)
        if progress is None and not _was_emptied(situation, node, generation):
            return True
        if progress is not None and not progress.cut.isdisjoint(carrying):
            return True
    return False


def _was_emptied(situation: Situation, switch: str, generation: Generation) -> bool:
    """Say whether a switch closed the generation and was then reprogrammed or handed over, before others."""
    node = situation.state.node(switch)
    is_superseded = generation is not situation.state.current(generation.deployment)
    was_touched = node.admin_state is AdminState.DRAINED or node.pipeline.number > generation.number
    return is_superseded and was_touched


# While the generation is open


def _read_dead_links(situation: Situation, generation: Generation) -> int | None:
    """Add up what went into the dead links, less what was dropped behind them with a reason.

    The sum is unknown while the live end of a dead link has yet to report, or while an endpoint or a copier
    is silent.
    """
    live, silent = {}, set()
    for node in generation.routing.entries:
        if progress := situation.heard(node, generation):
            # A suspended link carries nothing either, and one end may take it for cut.
            severed = {**progress.away, **progress.severed}
            live[node] = replace(progress, severed=severed) if progress.away else progress
        elif node not in generation.invited or _has_joined(situation, node, generation) is not False:
            silent.add(node)
    if not silent.isdisjoint(situation.fabric.endpoints) or not silent.isdisjoint(generation.routing.copiers):
        return None
    for node in (*live, *silent):
        far_ends = live[node].severed if node in live else neighbours_in(generation).get(node, ())
        if any(other in live and node not in live[other].severed for other in far_ends):
            return None
    sent = sum(sum(progress.severed.values()) for progress in live.values())
    for node, progress in live.items():
        # Both ends of a link that has come back report the same figure.
        sent += sum(packets for other, packets in progress.restored.items() if node < other)
    return max(0, sent + sum(_last_balance(situation, node, generation) for node in silent))


def neighbours_in(generation: Generation) -> Mapping[str, Set[str]]:
    """Return the nodes with which each node shares an edge of a generation."""
    return _neighbours_on(generation.routing)


@cached_while_alive
def _neighbours_on(routing: Routing) -> Mapping[str, Set[str]]:
    neighbours = defaultdict(set)
    for node, entries in routing.entries.items():
        sources = set[str]().union(*[entry.sources for entry in entries])
        for source in routing.entries.keys() & sources:  # A source may be retired.
            neighbours[node].add(source)
            neighbours[source].add(node)
    return neighbours


def _last_balance(situation: Situation, node: str, generation: Generation) -> int:
    """Return a silent node's balance, from the same report as the drops that are shown for it."""
    for report in (situation.observed.reports.get(node), situation.observed.before_restart.get(node)):
        if report and (progress := report.generations.get(generation.number)):
            return progress.balance
    return situation.state.tallies[node].balances.get(generation.number, 0)


# Once it has closed


def _read_balances(situation: Situation, closed: Generation) -> int | None:
    """Count the packets that entered, and were neither delivered nor dropped with a reason."""
    return None if _has_buffered(situation, closed) else max(0, _sum_balances(situation, closed))


def leave_out_retired(situation: Situation, closed: Generation, retired: Set[str]) -> None:
    """Take nodes that leave the fabric out of a closed generation, and keep their share of its balance.

    The generation stays. It may be the only record that a rack which is cut off still lets packets into it.
    """
    routing, balance = closed.routing, _sum_balances(situation, closed)
    routing = replace(
        routing,
        entries={node: entries for node, entries in routing.entries.items() if node not in retired},
        lasting=routing.lasting - retired,
        carrying=routing.carrying - retired,
        copiers=routing.copiers - retired,
    )
    closed = situation.update_generation(
        closed, routing=routing, unheard=closed.unheard - retired, invited=closed.invited - retired
    )
    share = balance - _sum_balances(situation, closed)
    situation.update_generation(closed, retired_balance=closed.retired_balance + share)


def _sum_balances(situation: Situation, closed: Generation) -> int:
    tallies = situation.state.tallies
    balance = sum(tallies[node].balances.get(closed.number, 0) for node in closed.routing.entries)
    unreported = sum(_unreported(situation, closed, name) for name in situation.endpoints_of(closed))
    unseen = 0 if _have_all_sources_reported(situation, closed) else closed.unseen
    return balance + closed.retired_balance + max(unseen, _unwitnessed_copies(situation, closed)) + unreported


def _have_all_sources_reported(situation: Situation, closed: Generation) -> bool:
    """Say whether each endpoint and copier has given its final counts, as one does that was only silent."""
    sources = closed.routing.copiers.union(situation.endpoints_of(closed))
    return all(_has_reported_closing(situation, source, closed) for source in sources)


def _has_buffered(situation: Situation, closed: Generation) -> bool:
    heard = (situation.heard(node, closed) for node in closed.routing.entries)
    return any(progress and progress.buffered for progress in heard)


def _unreported(situation: Situation, closed: Generation, source: str) -> int:
    """Count what others got from an endpoint beyond its last report, and its balance therefore lacks.

    All that they got so from a copier may have been copies, which its balance lacks too.
    """
    state = situation.state
    if closed.number in (*state.tallies[source].left, *state.tallies[source].closed):  # Its counts are final.
        return 0
    reported = state.tallies[source].admitted.get(closed.number, {}).get(source, 0)
    if source in closed.routing.copiers or (situation.up(source) and not situation.holds(source, closed)):
        # The source will never report again. Some of what it did report may have died on a link, and hide
        # later packets.
        reported = min(reported, _at_last_report(state, closed, source).received)
    return max(0, _elsewhere(state, closed, source).received - reported)


def unseen_entries(situation: Situation, closed: Generation) -> int:
    """Bound the unreported copies, and what entered where a source failed along with a neighbour.

    Such packets cancel real losses as they leave elsewhere. A packet leaves once, however many sources it has
    crossed. So all that left after the earliest of those sources' last reports is one bound for them all.
    """
    state, nodes = situation.state, closed.routing.entries
    heard = (situation.heard(node, closed) for node in nodes)
    if not any(progress and progress.cut for progress in heard):
        return 0
    silent = {node for node in nodes if not situation.holds(node, closed)}
    copiers = _failed_copiers(situation, closed)
    witnesses = {name: situation.fabric.endpoints[name].switches for name in situation.endpoints_of(closed)}
    for copier in copiers:
        neighbours = neighbours_in(closed).get(copier, ())
        witnesses[copier] = tuple(
            name for name in neighbours if not _has_reported_closing(situation, name, closed)
        )
    unwitnessed = []
    for source, names in witnesses.items():
        has_said_all = source in state.tallies and closed.number in state.tallies[source].left
        if source in silent and not silent.isdisjoint(names) and not has_said_all:
            unwitnessed.append(source)
    if len(copiers) == 1 and not unwitnessed:  # Its neighbours can tell its packets from all the others.
        return _unreported(situation, closed, copiers[0])
    bounds = (
        min(
            _exits_since_report(state, closed, source), _exits_past_silence(situation, closed, source, silent)
        )
        for source in (*copiers, *unwitnessed)
    )
    return int(max(bounds, default=0))


def _exits_past_silence(situation: Situation, closed: Generation, source: str, silent: Set[str]) -> float:
    """Bound the packets that have ever been on a silent node, and are known to have left elsewhere.

    A packet that only waited for the silent nodes cannot have begun at a source among them.
    """
    tallies = situation.state.tallies
    others = (node for node in silent if node != source and node in tallies)
    exits = sum(max(0, _exits_at(tallies[node], closed, node)) for node in others)
    for node in silent:
        for neighbour in neighbours_in(closed).get(node, frozenset()) - silent:
            progress = situation.heard(neighbour, closed)
            if progress is None or node not in progress.received_from_severed:
                return math.inf
            exits += progress.received_from_severed[node]
    return exits


def _exits_since_report(state: State, generation: Generation, source: str) -> int:
    now, then = _elsewhere(state, generation, source), _at_last_report(state, generation, source)
    return max(0, now.exits - then.exits)


def _unwitnessed_copies(situation: Situation, closed: Generation) -> int:
    """Bound the unreported copies of a copier that crashed while a neighbour was out of reach.

    Nobody in reach may have seen a link die, and the others' counts come in only after the closing.
    """
    state, most = situation.state, 0
    for copier in closed.routing.copiers:
        has_crashed = copier in closed.restarted | closed.recounted or is_gone(situation, copier)
        is_unwitnessed = not closed.unheard.isdisjoint(neighbours_in(closed).get(copier, ()))
        if has_crashed and is_unwitnessed and closed.number not in state.tallies[copier].closed:
            most = max(most, _exits_since_report(state, closed, copier))
    return most


def may_hide_a_crash(situation: Situation, closed: Generation) -> bool:
    """Say whether a copier that went out of reach with all its neighbours still is. It may have crashed."""
    for copier in closed.routing.copiers & closed.unheard:
        is_silent = not situation.up(copier) and not is_gone(situation, copier)
        if is_silent and closed.unheard.issuperset(neighbours_in(closed).get(copier, ())):
            return True
    return False


def _failed_copiers(situation: Situation, closed: Generation) -> list[str]:
    gone = (name for name in closed.routing.copiers if not situation.holds(name, closed))
    return [name for name in gone if not _has_reported_closing(situation, name, closed)]


def _has_reported_closing(situation: Situation, node: str, closed: Generation) -> bool:
    """Say whether a node has given a generation's final counts, whatever has become of the node since."""
    return closed.number in situation.state.tallies[node].closed


def is_final(situation: Situation, endpoint: str, closed: Generation) -> bool:
    """Say whether all is known of what entered at an endpoint. After a restart only its switches can tell."""
    if endpoint in situation.yet_to_join(closed):
        has_joined = _has_joined(situation, endpoint, closed)
        # If only the endpoint can tell, its silence on the generation is its word that it has not.
        return situation.up(endpoint) if has_joined is None else not has_joined
    if not situation.reached(endpoint, closed, Phase.CLOSED):
        return False
    if situation.holds(endpoint, closed):
        return True
    uplinks = closed.routing.entries.keys() & situation.fabric.endpoints[endpoint].switches
    return all(situation.reached(switch, closed, Phase.CLOSED) for switch in uplinks)


def _has_joined(situation: Situation, endpoint: str, generation: Generation) -> bool | None:
    """Say whether an invited endpoint has answered any of its switches, or None if they cannot all tell."""
    is_known = True
    for switch in neighbours_in(generation).get(endpoint, ()):
        tally, progress = situation.state.tallies[switch], situation.heard(switch, generation)
        if endpoint in (progress.admitted if progress else tally.admitted.get(generation.number, {})):
            return True
        is_known &= progress is not None or generation.number in tally.closed
    return False if is_known else None


@inverted
def _copiers(generation: Generation) -> Mapping[str, bool]:
    return dict.fromkeys(generation.routing.copiers, True)


def date_reports(situation: Situation, before: State, reporters: Iterable[str]) -> None:
    """Note beside an endpoint's or a copier's new report what the others had said, in case it is its last."""
    state, reports = situation.state, situation.observed.reports
    copiers, all_exits = _copiers(state.generations), dict[int, int]()
    for source in reporters:
        if source not in situation.fabric.endpoints and source not in copiers:
            continue
        tally = state.tallies[source]
        if tally is before.tallies.get(source):
            continue
        dates = dict(tally.elsewhere)
        for number in reports[source].generations.keys() & state.generations.keys():
            generation = state.generations[number]
            if number not in all_exits:
                all_exits[number] = _all_exits(before, generation)
            dates[number] = _elsewhere(before, generation, source, all_exits[number])
        if dates != tally.elsewhere:
            state.tallies[source] = structs.replace(tally, elsewhere=dates)


def _elsewhere(state: State, generation: Generation, source: str, all_exits: int | None = None) -> Elsewhere:
    """`all_exits` may be given, so that a generation's many sources do not each add them up."""
    number, tallies = generation.number, state.tallies
    exits, received = _all_exits(state, generation) if all_exits is None else all_exits, 0
    if source in generation.routing.entries and source in tallies:
        exits -= _exits_at(tallies[source], generation, source)
    for node in _neighbours_on(generation.routing).get(source, ()):
        if node != source and (tally := tallies.get(node)) and number in tally.admitted:
            received += tally.admitted[number].get(source, 0)
    return Elsewhere(exits, received)


def _all_exits(state: State, generation: Generation) -> int:
    """Look only at the nodes where packets have left."""
    routing, tallies = generation.routing, state.tallies
    nodes = routing.copiers.union(_nodes_with_exits(tallies).get(generation.number, ()))
    return sum(_exits_at(tallies[n], generation, n) for n in nodes if n in routing.entries and n in tallies)


def _update_exits(
    index: IndexedTable[int, frozenset[str]], node: str, old: Tally | None, new: Tally | None
) -> None:
    for number in _generations_with_exits(old, node) ^ _generations_with_exits(new, node):
        index.put(number, index.get(number, frozenset()) ^ {node} or None)


_nodes_with_exits: Derived[str, Tally, int, frozenset[str]] = derived_by(_update_exits)
"""By generation, the nodes whose tallies may show that packets have left it there."""


def _generations_with_exits(tally: Tally | None, node: str) -> set[int]:
    if tally is None:
        return set()
    return {number for number, by_source in tally.admitted.items() if node in by_source}.union(tally.balances)


def _exits_at(tally: Tally, generation: Generation, node: str) -> int:
    """Count the packets that came to a node over a link, and have left the generation there."""
    if node in generation.routing.copiers:  # Its balance mixes the copies with the drops.
        return tally.copier_exits.get(generation.number, 0)
    return tally.admitted.get(generation.number, {}).get(node, 0) - tally.balances.get(generation.number, 0)


def _at_last_report(state: State, generation: Generation, endpoint: str) -> Elsewhere:
    return state.tallies[endpoint].elsewhere.get(generation.number, Elsewhere())


_last_suspects: tuple[Mapping[int, Generation], Mapping[int, frozenset[str]], frozenset[int]]
_last_suspects = {}, {}, frozenset()


def _suspects(situation: Situation) -> list[Generation]:
    """List the committed generations with a carrying node that is not faultless. Only they can be hit."""
    global _last_suspects
    old_generations, old_faultless, suspects = _last_suspects
    generations, observed = situation.state.generations.snapshot, situation.observed
    changed = differences(old_generations, generations).keys() | differences(
        old_faultless, observed.faultless
    )
    committed = (
        generations[n] for n in changed if n in generations and generations[n].stage is Stage.COMMITTED
    )
    suspects = (suspects - changed).union(
        each.number for each in committed if not each.carrying <= observed.faultless_on(each.number)
    )
    _last_suspects = generations, observed.faultless, suspects
    return [generations[number] for number in sorted(suspects)]


class Damage:
    """The generations that are hit and still open, at one instant. The planner has seen those in `tried`.

    The damage `of` one deployment is found with no look at the others.
    """

    def __init__(self, situation: Situation, tried: Container[int] = (), *, of: str | None = None) -> None:
        self._situation = situation
        self._tried = tried
        suspects = _suspects(situation) if of is None else situation.state.generations_of(of)
        self._hit = [each for each in suspects if each.stage is Stage.COMMITTED and is_hit(situation, each)]
        self.hit = frozenset(generation.number for generation in self._hit)

    def known_losses(self) -> dict[int, int]:
        """Count what each has lost, where that is known, without waiting for the planner to store it."""
        losses = {}
        for generation in self._hit:
            if (lost := lost_packets(self._situation, generation)) is not None:
                losses[generation.number] = lost
        return losses

    def is_worth_waiting_for(self) -> bool:
        """Say whether a repair will yet close some, though their losses may be known."""
        return any(self._awaited())

    def has_uncounted_losses(self) -> bool:
        return any(lost_packets(self._situation, hit) is None for hit in self._awaited())

    def under_repair(self) -> Iterator[tuple[Generation, Generation]]:
        """Pair each damaged generation with the one that replaces it."""
        for deployment in {hit.deployment for hit in self._hit}:
            for old, successor in pairwise(self._situation.state.generations_of(deployment)):
                if old.number in self.hit:
                    yield old, successor

    def repair_ages_s(self) -> dict[int, float]:
        """Say for each generation under repair how long, at least, its failure has been known.

        The evidence goes when the node returns and the successor is replaced, so a caller keeps the earliest.
        """
        down, ages_s = self._situation.observed.down, {}
        for hit, successor in self.under_repair():
            failed_s = [down[node] for node in hit.carrying if node in down]
            ages_s[hit.number] = self._situation.now_s - min([successor.created_s, *failed_s])
        return ages_s

    def _awaited(self) -> Iterator[Generation]:
        """Yield the damaged generations that are worth waiting for.

        A generation that the planner has left with no successor is out of reach, and waiting tells nothing. A
        deleted deployment shows no counts, and is slow to close, since nothing resumes its buffered packets.
        """
        state = self._situation.state
        for hit in self._hit:
            is_out_of_reach = hit.number in self._tried and hit is state.generations_of(hit.deployment)[-1]
            if not is_out_of_reach and state.deployments[hit.deployment].target is not None:
                yield hit
