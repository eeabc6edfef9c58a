"""Which members have a register's latest writes, and how many of them must hand it over.

This only foresees what the nodes will find, by the rules of `forwarding/terms.py`. A right answer depends on
two decisions here: `has_lost_its_copy`, for which see rule 3 in `keeping.py`, and `_vote_by_concession`.
"""

from collections.abc import Iterator, Set
from dataclasses import replace
from itertools import chain, combinations, permutations

from tasuki.forwarding.terms import NO_VOTE, Conclusion, Holding, ReplicaSet, Standing, Vote, concluded
from tasuki.p4 import is_added
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation, as_stored
from tasuki.rollout.view.giving_up import is_given_up
from tasuki.rollout.view.situation import Situation

_NO_HOLDING = Holding()


def replica_sets(situation: Situation, generation: Generation | None, register: str) -> list[ReplicaSet]:
    """List a register's replica sets since it was last confirmed, the newest first, as they are now."""
    newest_first = sorted(as_stored(generation, register), key=lambda each: -each.generation)
    return [as_it_is_now(situation, register, each) for each in newest_first]


def as_it_is_now(situation: Situation, register: str, replicas: ReplicaSet) -> ReplicaSet:
    """Write off the members that are lost. Note the arbiter's last vote, and let it go if it has no cells."""
    number, arbiter = replicas.generation, replicas.arbiter
    survivors = tuple(
        each for each in replicas.switches if not has_lost_its_copy(situation, each, register, number)
    )
    if survivors != replicas.switches:
        replicas = replace(replicas, switches=survivors, is_short=True)
    if arbiter and has_lost_its_copy(situation, arbiter, register, number):
        replicas, arbiter = replace(replicas, arbiter=None), None
    standings = {
        each: holding_of(situation, each, register).standings.get(number) for each in replicas.members
    }
    if unsure := {each for each, standing in standings.items() if standing and standing.may_lack_writes}:
        replicas = replace(replicas, unsure=tuple(sorted(unsure.union(replicas.unsure))))
    if arbiter is None:
        return replace(replicas, vote=_vote_by_concession(situation, register, replicas))
    holding = holding_of(situation, arbiter, register)
    if not (vote := holding.votes.get(number, Vote())).is_final:
        return replicas
    has_followed = holding.cells_of >= number
    return replace(
        replicas, arbiter=arbiter if holding.cells_of else None, vote=vote if has_followed else NO_VOTE
    )


def _vote_by_concession(situation: Situation, register: str, replicas: ReplicaSet) -> Vote | None:
    """Stand in for the vote of a lost arbiter, once one holder has ended its term without having won.

    That holder has shown no write by the arbiter's receipts in its last round. So the other holder has every
    visible write, if it has come as far, and need not reach the first to learn that.
    """
    standings = standings_of(situation, register, replicas)
    winners = {}
    for loser, winner in permutations(standings, 2):
        lost = standings[loser]
        has_restarted = replicas.generation in situation.state.node(loser).on_disk or lost.may_lack_writes
        if lost.is_over and not (lost.is_decisive or has_restarted) and lost.round <= standings[winner].round:
            winners[winner] = lost.round
    if len(winners) == 2 and replicas.vote != NO_VOTE:
        return Vote(min(winners.values()) - 1, is_final=True)  # It spares both.
    return replicas.vote or next((Vote(last, each, is_final=True) for each, last in winners.items()), None)


def holding_of(situation: Situation, node: str, register: str) -> Holding:
    report = situation.observed.reports.get(node)
    return report.registers.get(register, _NO_HOLDING) if report else _NO_HOLDING


def has_lost_its_copy(situation: Situation, node: str, register: str, generation: int) -> bool:
    """Say if a node has died, left or lost its copy of a generation, or is given up."""
    if node not in situation.fabric.neighbours:
        return True
    observed, known = situation.observed, situation.state.node(node)
    if node in (observed.dead_and_empty if is_the_tenants(register) else observed.dead):
        return True  # No flow waits for a disk with a meter's buckets.
    is_on_disk = generation in known.on_disk
    if known.pipeline.number > generation and not is_on_disk and generation not in known.rode_out:
        return True
    report, holding = observed.reports.get(node), holding_of(situation, node, register)
    if report and (is_on_disk or report.revision >= generation) and generation not in holding.standings:
        return True
    return is_given_up(situation, node)


def standings_of(situation: Situation, register: str, replicas: ReplicaSet) -> dict[str, Standing]:
    """Return each holder's last reported standing, with the holder that runs the packets first."""
    found = {
        switch: holding_of(situation, switch, register).standings.get(replicas.generation, Standing())
        for switch in replicas.switches
    }
    return dict(sorted(found.items(), key=lambda each: not each[1].is_running))


def _expected_to_conclude(situation: Situation, register: str, replicas: ReplicaSet) -> tuple[str, ...]:
    """List the holders that can each conclude a generation without the other, if nothing more fails."""
    standings, vote = standings_of(situation, register, replicas), replicas.vote
    if vote is None and replicas.arbiter in replicas.sure_members and situation.up(replicas.arbiter):
        vote = holding_of(situation, replicas.arbiter, register).votes.get(replicas.generation, Vote())
    last_round = max((standing.round for standing in standings.values()), default=0)
    return tuple(
        switch
        for switch, standing in standings.items()
        if standing.round == last_round
        and switch not in replicas.unsure
        and (standing.is_decisive or (vote and vote.spares(switch, standing)))
    )


def _quorum(situation: Situation, register: str, replicas: ReplicaSet) -> list[tuple[str, ...]]:
    """List the sets of members of which one each is needed to conclude a generation."""
    either = _expected_to_conclude(situation, register, replicas)
    if any(map(situation.up, either)):
        return [either]
    members = list(dict.fromkeys((*standings_of(situation, register, replicas), *replicas.members)))
    sure = [each for each in members if each not in replicas.unsure]
    if len(in_reach := list(filter(situation.up, sure))) >= 2:
        return [(each,) for each in in_reach[:2]]
    if either:
        return [either]
    # Any two will do, or all that are left.
    return list(combinations(sure, len(sure) - 1) if len(sure) >= 2 else combinations(members, 1))


def latest_sets(
    situation: Situation, generation: Generation | None, register: str
) -> Iterator[tuple[ReplicaSet, list[tuple[str, ...]]]]:
    """Yield the replica sets that may have the latest writes, each with the switches that are `needed`.

    Cells of a set's own generation have all that the earlier sets had.
    """
    for replicas in replica_sets(situation, generation, register):
        rows = _quorum(situation, register, replicas)
        for index, row in enumerate(rows):
            begun = tuple(
                each for each in row if holding_of(situation, each, register).cells_of >= replicas.generation
            )
            if begun == row or any(map(situation.up, begun)):
                yield replicas, [*rows[:index], begun, *rows[index + 1 :]]
                return
        yield replicas, rows


def needed(situation: Situation, generation: Generation | None, register: str) -> list[tuple[str, ...]]:
    """List the sets of switches of which one each must hand a register over, before it can be used."""
    return [row for _, rows in latest_sets(situation, generation, register) for row in rows]


def with_latest_writes(situation: Situation, generation: Generation, register: str) -> tuple[str, ...]:
    """List switches that between them are certain to have all writes that are left, once they have closed."""
    switches: list[str] = []
    for replicas, rows in latest_sets(situation, generation, register):
        standings = standings_of(situation, register, replicas)
        without_the_other = replace(replicas, is_short=True)
        certain = [
            switch
            for switch in filter(situation.up, chain(*rows))
            if switch in standings
            and concluded(without_the_other, {switch: standings[switch]}) is Conclusion.WHOLE
        ]
        sure = replicas.sure_members
        in_reach = list(filter(situation.up, sure))
        any_two = (in_reach if len(in_reach) >= 2 else sure)[:2]
        switches += certain[:1] or (any_two if len(any_two) == 2 else replicas.members)
    return tuple(dict.fromkeys(switches))


def irreplaceable(situation: Situation, generation: Generation, register: str, gone: Set[str]) -> set[str]:
    """Return the members that are `gone`, of each replica set whose other members may lack a shown write."""
    found = set[str]()
    for replicas, _ in latest_sets(situation, generation, register) if is_the_tenants(register) else ():
        remaining = set(replicas.sure_members) - gone
        deciders = remaining.intersection(_expected_to_conclude(situation, register, replicas))
        if len(remaining) < 2 and not any(
            situation.up(each) or replicas.vote == NO_VOTE for each in deciders
        ):
            found.update(set(replicas.members) & gone)
    return found


def is_the_tenants(register: str) -> bool:
    """Say whether a register is worth dropping packets for. A meter's buckets, or a stash, are not."""
    return not is_added(register.partition(":")[2])


def registers_of(release: Release) -> list[str]:
    return [register.id for segment in release.chain.segments for register in segment.registers]
