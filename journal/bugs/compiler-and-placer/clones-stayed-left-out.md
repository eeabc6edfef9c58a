# Clones stayed left out, and a stash stayed

**How it showed.** An edit that fitted with its clones was deployed without them, and a session was confirmed to no effect. An edit after `clones_stashed` was refused for the stash.

**Cause.** Each split began with whatever the last one had done without.

**Fix.** That holds only for an unchanged source. A session that no table would hold is turned down with `FAILED_PRECONDITION`.

**Test.** `test_clones_that_were_left_out_for_an_earlier_source_are_tried_again`, `tests/p4runtime/test_replication.py`.

**Cost.** An edit of a program whose clones do not fit is split up to four times, as its first version was.

**Found by.** The independent review of the splitter in 0.3.0.
