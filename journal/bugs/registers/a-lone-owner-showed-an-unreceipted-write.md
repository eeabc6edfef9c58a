# An owner with no standby showed a write that only it had

**Found by** the simulator: `--registers`, seed 31001092.

**Seen.** A standby died with a write on its way, and the owner was then cut off from all but the leader. A read showed that write. The owner's crash would have undone it.

**Cause.** An owner that no packet can reach may be laid with no standby, since it makes no write. But it has no gate, so it answered reads at once, from cells with an earlier generation's last writes.

**Fix.** A copy remembers its own last write until a receipt covers it. An owner that should have a standby shows nothing of such a copy. Any other copy can still be read.

**Test.** `test_an_owner_that_reaches_no_other_node_shows_only_writes_that_a_standby_has_had` in `tests/rollout/test_two_copies.py`.

**Cost.** Such a register cannot be read until its owner has a standby again.
