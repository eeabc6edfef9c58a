# One damaged etcd disk of three kept the cluster from starting

**Seen.** With one member's database cut short, `tasuki up` exited with 1 and a Go trace.

**Cause.** Any first death during the start was fatal. Behind that, a member whose log is shorter than the others' waited for
both to answer, which the damaged one never does.

**Fix.** The death of one member is not fatal. If one crashes three times in a row as it starts, the other two may
vote without it, [provided that they lack none of its writes](crashing-member-let-an-old-disk-vote.md). Once both hold every write, its files are set aside and it starts afresh. A log
that cannot be parsed counts as empty.

**Test.** `tests/cluster/test_store_members.py`, `test_a_member_whose_disk_is_damaged…`.

**Cost.** Nothing.

**Found by.** The independent review of the store in 0.3.0.
