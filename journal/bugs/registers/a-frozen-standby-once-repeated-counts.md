# A standby that woke from a freeze repeated its owner's counts

**Seen.** A check of the receipts saw it once in 109 random faults. The standby's machine was frozen for 3.5 s with the leader paused, just
after a freeze with an edit in it. 190 packets got a count that another had had, about its rack's backlog, and `register_losses` rose. Thirty forced tries did not
repeat it.

**Cause.** Two were found by reading, and built by hand. Each needs an earlier fault, and has the woken standby run the backlog before it has heard `Ahead`.
That run left no record of its routes, so it is not known which it met. The fix for [a flip that wiped a standby's writes](a-flip-wiped-what-a-standby-ran.md) mends neither.

1. Routes that are laid while links are held down may share a switch. A standby then took any break of both for its owner's death, even one that its own freeze had caused.
2. A witness that carried no cells did not answer a `Repeat`. So once its route had broken near the owner, the standby believed so for the rest of the generation.
   When the other route broke, it ran at once. That could happen in a partition too, and then both holders ran until it healed.

**Fix.** In the first case a standby that has stood still waits 30 ticks, in which its links return and bring `Ahead`. In the second, the witness answers.

**Test.** `test_a_standby_that_wakes_with_a_backlog_waits_to_hear_whether_its_owner_went_on` and `test_a_break_of_the_witnesss_route_that_has_healed_is_no_sign_of_a_dead_owner`
in `tests/forwarding/test_standbys.py`.

**Cost.** Where the routes share a switch, packets wait up to 1.5 s longer if the owner dies just after its standby has stood still. If such a standby wakes into a partition,
[both holders still run](a-cut-off-standby-lacks-writes.md).
