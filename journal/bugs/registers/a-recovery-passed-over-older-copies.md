# A recovery started from zero although a copy was left

**Found by.** The simulator, at seed 8214618 of `--registers`.

**How it showed.** Both holders crashed. An arbiter that had been a holder still had cells, and the register began from zero. So it did after a planned stop had stored them.

**Cause.** A recovery asked only holders, and stored cells were deleted at the next commit.

**Fix.** The arbiter is a member, and stored cells stay. [The highest stamp wins](../../decisions/two-members-have-each-shown-write.md).

**Test.** `test_a_register_whose_holders_crash_together_goes_on_from_the_newest_copy_that_is_left`.

**Cost.** The store keeps the cells of the last stop.
