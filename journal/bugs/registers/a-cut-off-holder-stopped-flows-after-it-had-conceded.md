# A cut-off holder stopped all flows, although it had conceded

**How it showed.** A register's arbiter died, and its standby lost all its links during the repair's flip. The leader still reached the standby. New routes had no owner, and packets with a path were dropped until the cut healed.

**Cause.** With the arbiter's vote unknown, either holder might have gone on alone, so a new owner needed the cells of both. But the standby had already reported that its term was over, and that it had won no vote.

**Fix.** The leader takes such a report for the missing vote (`quorums._vote_by_concession`), and the nodes conclude the old generation by their usual rule. Routes that lacked an owner for that hand-over are laid again.
The other holder must have reached the same round, since a holder that has just paired again may have shown writes that the other still lacks. A holder that has restarted concedes nothing.

**A wrong guess.** The first version kept the first concession. Both holders had conceded, and the first named the one that was cut off as the winner. Two concessions now spare both.

**Still open.** If the standby is cut off before any repair is committed, it never ends its term, and flows wait.

**Test.** `tests/rollout/test_open_failures.py`, and the simulator's `--paths` seed 57.

**Cost.** None that was measured.

**Found by.** The simulator, once a change of placement had shifted that seed's history.
