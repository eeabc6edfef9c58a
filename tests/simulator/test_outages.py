import pytest

from tasuki.forwarding.machine.registers.log import Membership
from tests.simulator.disks import Disk
from tests.simulator.outages import OutageWorld
from tests.simulator.promises import BrokenPromiseError


@pytest.mark.parametrize("first", range(0, 48, 12))
def test_nodes_that_keep_their_disks_lose_writes_only_to_a_reported_loss_of_power(first):
    for seed in range(first, first + 12):
        OutageWorld(seed).run()


def test_a_log_that_is_trusted_after_a_loss_of_power_is_found(monkeypatch):
    """Every disk counts as stalled here, so that a loss is allowed and only its report is missing."""
    monkeypatch.setattr(Disk, "holds_up", lambda *_: False)
    monkeypatch.setattr(Disk, "is_passed_over", True)
    after_a_crash = Membership.after_a_crash
    monkeypatch.setattr(Membership, "after_a_crash", lambda self, **_: after_a_crash(self, is_log_whole=True))
    with pytest.raises(BrokenPromiseError, match="not reported"):
        for seed in range(1, 300, 3):
            OutageWorld(seed).run()


def test_a_process_that_no_leader_heard_has_its_drops_counted_although_the_one_before_lost_its_counts():
    OutageWorld(7019).run()
