# A silent rack hid the packets that a restore lost

**Seen.** With the sending rack out of reach through a restore, 100 packets were lost in the simulator, and none was counted.

**Cause.** The loss was worked out once, when the first new routes were committed, from counts that lacked what that rack had let in.

**Fix.** It is worked out again once every rack of the deployment is back or dead, and has dropped the old routes. What the new routes have in their books is left out.
The simulator now checks the accounts after a restore too.

**What is left.** In seed 3500013 of `--stops`, one packet is in no count of its deployment after a restore, beside three of `unknown_tag`. That is untraced, and a test of it is expected to fail.

**Test.** `test_a_rack_that_is_silent_through_a_restore_hides_none_of_them` in `tests/rollout/test_stops.py`.

**Cost.** None. A silent rack that had *delivered* packets still makes `switch_failure` too high, which it may be.

**Found by.** Work on [the first fix](a-restore-hid-drops-and-brought-old-cells.md).
