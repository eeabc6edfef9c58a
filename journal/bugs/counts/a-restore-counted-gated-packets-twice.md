# A restore counted the packets at a gate twice

**Found by.** The simulator: `--stops` 9620064.

**Seen.** One packet was lost, and `switch_failure` was 2.

**Cause.** The leader counts what was inside the ended routes once their racks have reported. An owner that heard of the restore later then counted its gated packets too.

**Fix.** A switch counts none of the packets that are inside routes which it removes. That was already the rule for its buffers and holds. They stay in its balance, from which the leader counts them.

**Test.** `test_the_packets_at_the_gate_of_an_owner_that_hears_late_of_a_restore_are_counted_once` in `tests/rollout/test_gated_packets.py`.

**Cost.** After a restore they are of `unknown_fate`, like its other losses.
