# A retired keeper was awaited for ever

**Found by** a tester that wrote none of the code.

**Seen.** A rack with a register's last copy was retired. All flows dropped from then on, and no loss was reported.

**Cause.** Custody did not write off a member that had left the fabric.

**Fix.** Such a member counts as lost.

**Test.** `test_a_keeper_that_has_left_the_fabric_is_written_off`.
