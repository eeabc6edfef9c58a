# After a restore with a switch powered off, the leader was never ready

**Seen.** `/readyz` stayed at 503. So `tasuki up` would give a planned stop up after 15 s, however well it went. A check of the operator's
tools left it as a lead.

**Cause.** Being ready takes a stored boot of every node, and a restore forgets those.

**Fix.** A node's tally counts as well, which a restore keeps.

**Test.** `test_a_leader_is_ready_after_a_restore_although_a_switch_is_powered_off` in `tests/cluster/test_backups.py`.

**Cost.** None.
