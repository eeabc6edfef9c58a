"""The world of registers notices when a rule of terms or marks is deliberately broken."""

import pytest

from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.machine.registers import holder
from tasuki.forwarding.machine.registers.gates import Gates
from tasuki.forwarding.machine.registers.voter import Voter
from tasuki.forwarding.machine.traffic.marks import Marks
from tasuki.forwarding.messages import Broken, CellWrites
from tasuki.forwarding.terms import Conclusion, ReplicaSet, Vote
from tasuki.rollout.counts import accounts
from tasuki.rollout.registers import keeping, quorums
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import cut_links
from tests.rollout.test_lone_holders import counting_on, holders, three_hosts
from tests.rollout.test_order import on_spines, send
from tests.rollout.test_partitions import RACKS, first_switch, idle
from tests.simulator.promises import BrokenPromiseError
from tests.simulator.registers import RegisterWorld
from tests.simulator.verdicts import FORK, REORDER, UNDONE


def _needs_no_receipt(patch, when):
    add_lot = Gates.add_lot

    def lets_it_out(self, gate, stamp, *rest):
        add_lot(self, gate, stamp, *rest)
        if when(stamp):
            self.let_out(gate, stamp)

    patch.setattr(Gates, "add_lot", lets_it_out)


def has_no_gate(patch):
    _needs_no_receipt(patch, when=lambda stamp: True)


def goes_on_alone_after_a_vote(patch):
    _needs_no_receipt(patch, when=lambda stamp: stamp.is_unpaired)


def _follows_whatever_its_vote(patch):
    def follows(self, message):
        return isinstance(message, CellWrites) and message.updates[0].stamp.is_unpaired

    patch.setattr(Voter, "follows", follows)
    patch.setattr(Voter, "_term", property(lambda self: self.stamp.term))


def has_no_arbiter(patch):
    _follows_whatever_its_vote(patch)
    patch.setattr(holder.Holder, "_has_won", property(lambda self: self.end_in_use is None))


def recovers_without_the_arbiter(patch):
    patch.setattr(ReplicaSet, "members", property(lambda self: self.switches))


def votes_twice(patch):
    take = Voter.take

    def forgetful(self, message):
        if isinstance(message, Broken):
            self.vote = Vote()
        take(self, message)

    _follows_whatever_its_vote(patch)
    patch.setattr(Voter, "take", forgetful)


def begins_before_the_last_generation_has_ended(patch):
    patch.setattr(holder, "concluded", lambda replicas, standings: Conclusion.WHOLE)


def takes_silence_for_death(patch):
    for module in (quorums, keeping):
        patch.setattr(module, "is_given_up", lambda situation, node: node in situation.observed.down)


def reports_no_loss(patch):
    patch.setattr(accounts, "report_lost_registers", lambda *args: None)


def has_no_marks(patch):
    patch.setattr(PacketLoop, "_is_in_order", lambda *args: True)


def leaves_the_marks_behind(patch):
    patch.setattr(Marks, "export", lambda *args: b"")


MUTANTS = {
    has_no_gate: {FORK, UNDONE},
    goes_on_alone_after_a_vote: {FORK, UNDONE},
    recovers_without_the_arbiter: {UNDONE},
    has_no_arbiter: {FORK, UNDONE},
    begins_before_the_last_generation_has_ended: {FORK, UNDONE},
    takes_silence_for_death: {FORK, UNDONE},
    reports_no_loss: {UNDONE},
    has_no_marks: {REORDER},
}


def broken_promise(seed: int) -> str | None:
    try:
        RegisterWorld.of(seed).run()
    except BrokenPromiseError as error:
        return error.promise
    return None


@pytest.mark.parametrize("mutate", MUTANTS)
def test_a_broken_rule_is_caught_on_a_seed_that_passes_otherwise(mutate, monkeypatch):
    def is_caught(seed):
        with monkeypatch.context() as patch:
            mutate(patch)
            promise = broken_promise(seed)
        return promise in MUTANTS[mutate] and not broken_promise(seed)

    assert any(map(is_caught, range(300)))


def pause_each_holder_in_turn() -> None:
    """The standby wakes once the arbiter has lost the owner too, with no leader. Few seeds have that."""
    cluster = counting_on(three_hosts())
    owner, standby = holders(cluster)
    with cluster.stalled():
        cluster.fail_node(standby, "pause", 5)
        cluster.wait(3)
        cluster.fail_node(owner, "pause", 10)
        cluster.wait(6)
        cluster.promises.check_histories(cluster.stored)


def test_a_second_vote_in_one_round_is_caught_in_a_history_that_passes_otherwise(monkeypatch):
    pause_each_holder_in_turn()
    votes_twice(monkeypatch)
    with pytest.raises(BrokenPromiseError) as caught:
        pause_each_holder_in_turn()
    assert caught.value.promise in {FORK, UNDONE}


def strand_packets_until_the_standby_runs() -> None:
    """They wait on a leaf while later ones of their flow pass the owner, which then dies. Few seeds do."""
    cluster = Scenario(small_clos(pods=3, spines=4))
    on_spines(cluster, "X")
    cluster.settle()
    owner, _ = holders(cluster)
    with cluster.stalled():
        send(cluster, 1)
        leaf = first_switch(cluster.leader.state.current("a"), RACKS[0])
        cut_links(cluster, leaf, set(cluster.fabric.neighbours[leaf]) - {RACKS[0]})
        send(cluster, 0.4)
        cut_links(cluster, leaf, RACKS[:1])
        send(cluster, 3)
        idle(cluster, 1)
        cluster.fail_node(owner, "kill", 1000)
        idle(cluster, 2)
        cluster.wiring.cut.clear()
        idle(cluster, 3)
        cluster.promises.check_histories(cluster.stored)


def test_marks_that_stay_behind_are_caught_in_a_history_that_passes_otherwise(monkeypatch):
    strand_packets_until_the_standby_runs()
    leaves_the_marks_behind(monkeypatch)
    with pytest.raises(BrokenPromiseError) as caught:
        strand_packets_until_the_standby_runs()
    assert caught.value.promise == REORDER
