"""What giving up silent switches would cost is known beforehand."""

import pytest

from tasuki.rollout import intent
from tasuki.rollout.registers import keeping
from tasuki.rollout.registers.stakes import registers_at_stake
from tests.rollout.test_keepers import REGISTER, holders, pause
from tests.rollout.test_lone_holders import counting_on, three_hosts
from tests.rollout.test_partitions import idle


@pytest.mark.parametrize(("silent", "named", "at_stake"), [(0, 2, 0), (1, 2, 0), (2, 1, 0), (2, 2, 1)])
def test_a_register_is_at_stake_only_if_no_two_members_would_be_left(silent, named, at_stake):
    cluster = counting_on(three_hosts())
    cluster.wait(1)
    both = holders(cluster)
    pause(cluster, both[:silent])
    idle(cluster, 5)
    reasons = registers_at_stake(cluster.situation, both[:named])
    assert [each.subjects for each in reasons] == [(REGISTER, *sorted(both))] * at_stake


def drain_keeping_registers(cluster, switch: str) -> None:
    cluster.change(
        intent.request_maintenance, "m", (switch,), "operator", allow_drops=True, keep_registers=True
    )


@pytest.mark.parametrize("crash_after_s", [1, 65])
def test_a_drain_that_keeps_registers_waits_for_a_paused_owner_whenever_the_standby_crashes(crash_after_s):
    cluster = counting_on(three_hosts())
    cluster.wait(1)
    owner, standby = holders(cluster)
    pause(cluster, [owner, standby])
    idle(cluster, 5)
    drain_keeping_registers(cluster, owner)
    idle(cluster, crash_after_s)
    cluster.wiring.kill(standby)
    idle(cluster, 70 - crash_after_s)
    assert not cluster.stored.given_up()
    assert keeping.is_keeper(cluster.situation, owner)


def test_a_drain_that_keeps_registers_gives_a_holder_up_once_others_have_the_cells():
    cluster = counting_on(three_hosts())
    cluster.wait(1)
    owner, _ = holders(cluster)
    pause(cluster, [owner])
    idle(cluster, 5)
    drain_keeping_registers(cluster, owner)
    idle(cluster, 70)
    assert cluster.stored.given_up() == {owner}
