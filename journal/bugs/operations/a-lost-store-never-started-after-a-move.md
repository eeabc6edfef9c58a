# A lost store never started again once a member had moved

**Seen.** A control machine was removed. Later all three disks were lost. No member ran, so no backup could be restored.

**Cause.** Only the rosters on those disks showed that the former seat had been given up. Without them the members waited for its machine, for ever.

**Fix.** If no present seat has ever had a leader, at least two disks are lost, and the store is founded anew on the present seats.

**Test.** `tests/cluster/test_moving_members.py`.

**Cost.** If two disks are lost in the middle of a move, the store starts empty although the former seat may have a log. Its disk is left as it is.

**Found by.** A model that wrote none of the code.
