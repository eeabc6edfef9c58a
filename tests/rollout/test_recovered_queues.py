"""The messages in a crashed node's queues are either stored or counted as lost, and never both."""

from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.forwarding.controller_queue import HandOver
from tasuki.forwarding.node import DIGEST_SWITCH_FAILURE, QueueSummary
from tasuki.rollout.counts import accounts
from tasuki.rollout.hardware import stored_queues
from tests.rollout.scenario import Scenario


@pytest.mark.parametrize(
    ("dead_s", "is_of_the_last_boot", "is_kept"), [(1, True, True), (5, True, False), (1, False, False)]
)
def test_recovered_digests_are_stored_unless_they_count_as_lost(dead_s, is_of_the_last_boot, is_kept):
    cluster = Scenario()
    cluster.deploy("a", "x")
    situation = cluster.situation.draft()
    state, observed, now_s = situation.state, situation.observed, situation.now_s
    switch = next(iter(situation.fabric.switches))
    last = structs.replace(observed.reports[switch], sequence=10**6, queued_digests={"a": 3})
    accounts.absorb(state, switch, last, now_s)
    dead = replace(observed, down={switch: now_s}, dead=frozenset([switch]))
    for at_s in (now_s, now_s + dead_s):
        accounts.book_dead_queues(replace(situation, observed=dead, now_s=at_s))

    sealed = {"queue": QueueSummary("a", 3, 1200, has_packet_ins=False)}
    recovered_from = "never heard", last.boot if is_of_the_last_boot else "a boot long ago"
    for sequence in (1, 2):
        report = structs.replace(
            last,
            boot="next",
            sequence=sequence,
            queued_digests={},
            sealed_queues=sealed,
            inherited_queues_of=recovered_from,
        )
        accounts.absorb(state, switch, report, now_s + dead_s)
    order = HandOver(fetch="queue") if is_kept else HandOver(release=("queue",))
    assert stored_queues.orders(situation) == {switch: order}
    assert accounts.packet_counts(state)["a"][DIGEST_SWITCH_FAILURE] == (0 if is_kept else 3)
    assert accounts.queued_messages(state, "a") == (0, 3 if is_kept else 0)
