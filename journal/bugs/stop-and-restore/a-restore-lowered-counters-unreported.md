# A restore lowered a program's counters, and did not say so

**Seen.** After a restore a counter had the backup's counts and some of the later ones, and `counter_losses` could even fall. A check of
the fixes for restores left it as a lead, and one of
the operator's tools showed it.

**Cause.** The counts of copies that had come and gone since the backup were only in the replaced store.

**Fix.** The loss is booked, and earlier ones stay booked. To keep the later counts lost: they lack the rows and counters that were deleted
since, which the restore is there to bring back.

**Test.** `test_a_restore_books_the_counts_that_have_left_their_switches_since_the_backup` in `tests/rollout/test_keepers.py`.

**Cost.** None.

**Since.** A check of this fix showed that it missed the counts that were stored for a stopped or dead switch. They are booked too:
`test_a_restore_books_the_counts_that_were_stored_for_a_stopped_or_dead_switch`.
