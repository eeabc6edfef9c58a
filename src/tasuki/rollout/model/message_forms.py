"""Which version says how to read a packet-in or a digest that has waited through many edits.

A message names the version that made it. Versions that follow each other with one `message_form` are a *run*,
and any of them reads the others' messages. **While a message of a deployment waits, the last version of each
run is kept.** So edits that leave the form alone cost nothing, however many they are.
"""

from itertools import pairwise

from tasuki.rollout.model.state import State, version_key

MOST_RUNS = 100
"""Bounds what a controller that never comes can store. The messages of earlier runs are counted as lost."""


def count_earlier_of_form(state: State, deployment: str, number: int, form: str) -> int:
    """Say how many versions come before a new one in its run."""
    last = state.versions.get(version_key(deployment, number - 1))
    return last.earlier_of_its_form + 1 if last and form and last.message_form == form else 0


def versions_for_waiting_messages(state: State, deployment: str) -> set[int]:
    """Name the versions that a later one could not stand in for, if any message waits."""
    sealed = (each for tally in state.tallies.with_queues.values() for each in tally.sealed_queues.values())
    is_sealed = any(each.deployment == deployment for each in sealed)
    if not (is_sealed or deployment in state.tallies.queues or state.stored_queues_of(deployment)):
        return set()
    kept = sorted(state.versions.of(deployment).values(), key=lambda version: version.number)
    ends = [a.number for a, b in pairwise(kept) if b.number - b.earlier_of_its_form > a.number]
    return set(ends[-MOST_RUNS:])


def version_that_reads(state: State, deployment: str, made_by: int) -> int | None:
    """Return a kept version with the form of a message's own, if there is one."""
    kept = state.versions.of(deployment).values()
    run = (each.number for each in kept if each.number - each.earlier_of_its_form <= made_by <= each.number)
    return min(run, default=None)
