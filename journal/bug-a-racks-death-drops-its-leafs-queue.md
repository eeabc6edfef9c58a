# Open: a rack's death drops the queue on its leaf

**Seen.** A tester of the fix for order killed a rack whose flow had 2 s of queue on its leaf. 849 of 894 packets were dropped as
`switch_failure`. That fix had caused it.

**Cause.** A switch that loses a source drops what it has yet to send for it towards a register, since later packets may take a backup and
pass those.

**Fix.** A rack that has only one switch has no backup, and its queue is kept. With two, the leaf cannot tell a dead or paused rack from a
dead link. The fix for order stays, since it turned a wrong answer into a counted loss.

**Test.** `test_a_switch_keeps_the_queue_of_a_rack_that_has_no_other`, and the next, which is expected to fail, in
`tests/forwarding/test_overtaking.py`.

**Cost.** None.
