"""What giving up silent switches would cost is known beforehand."""

import pytest

from tasuki.rollout.routing.stakes import registers_at_stake
from tests.rollout.test_custody import REGISTER, holders, pause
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
