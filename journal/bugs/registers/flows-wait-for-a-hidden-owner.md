# Open: flows wait for an owner that only the leader can reach

**Seen.** Work on [the fix for stale standbys](a-stale-standby-stood-in.md) noted it as a cost. An owner has writes that its standby lacks, and a partition hides it from the other switches.
The leader still hears it, and so does not let the standby stand in. The flows wait until the partition heals.

**Why it stays.** To let the standby run them would lose those writes, which is worse. A fix would have the leader carry the cells from the owner to the standby. That has not been tried.

**Test.** `test_flows_go_on_while_only_the_leader_can_reach_an_owner_that_is_ahead_of_its_standby` in `tests/rollout/test_keepers.py` is expected to fail.
So is a test in `tests/rollout/test_open_failures.py`, in which the only holder is cut off for good. The deployment is placed again every few seconds,
and no version goes live. The simulator found that.
