# A slow leader may never finish an edit (open)

**How it showed.** The promise check ran `planted-wan` on three cores, with fourteen tenants who edit every few seconds, amid faults.
Single placements and splits took up to 15 and 29 s, and an edit may need many of each.

**Cause.** A request has 120 s, and all that was worked out for it is then thrown away. So is all that a leader had, when it dies.

**Fix.** None yet. A repeat that comes while the edit is [still being decided](bug-a-repeat-queued-behind-itself.md) no longer adds to the work.

**Test.** `test_an_edit_that_fits_gets_through_a_slow_leader_if_it_is_sent_again`, which is expected to fail.

**Cost.** None.
