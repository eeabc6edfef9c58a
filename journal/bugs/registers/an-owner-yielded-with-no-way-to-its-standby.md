# An owner yielded with no way to its standby

**Found by** seed 57 of `tests/simulator/test_no_leader.py`, under other draws than today's.

**Seen.** With no leader, a register's flows waited although every node and link worked.

**Cause.** A running owner sends nothing to its standby, so it vacates that way at once when a relay on it leaves. A failure then brought packets to the standby, and the owner yielded, and had nowhere to pass its own.

**Fix.** Such an owner takes turns with its standby, as in its own outage. A vacated way proves that no passed packet is under way, so the turns may begin.
To keep the way in use instead would move all the register's flows for each relay's outage. An owner with several passes cannot take turns, and still waits.

**Test.** `test_an_owner_that_has_left_its_way_to_the_standby_takes_turns_after_a_failure` in `tests/forwarding/test_outages.py`.
