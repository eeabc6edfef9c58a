# Open: a loss of power can hide damage to SQLite's log

**Seen.** By reading, and then in the test. The log is damaged within its last commits, and the machine loses power. Those commits are gone,
and nothing says so.

**Cause.** [The mark](bug-a-damaged-sqlite-log-lost-commits-in-silence.md) that would show them is written with no fsync, so it can be some
seconds old.

**Fix.** None tried. To sync the mark would cost each commit a second fsync.

**Test.** `test_nor_does_one_that_is_damaged_in_a_loss_of_power` in `tests/store/test_lost_file.py` is expected to fail.

**Found by.** The developer of the fixes for the operator's tools.
