# A rack's death dropped the queue on its leaf

**Seen.** A check of the fix for order killed a rack whose flow had 2 s of queue on its leaf. 849 of 894 packets were dropped as
`switch_failure`. That fix had caused it.

**Cause.** A switch that lost a source dropped what it had yet to send for it towards a register, since later packets might take a backup and
pass those. With two leaves it cannot tell a dead or paused rack from a dead link.

**Fix.** It need not tell: [the backup now waits](a-backup-passed-packets-on-their-way.md) for that queue. With two leaves the same case lost 1,191 of 1,231
packets before, and none of 1,209 since. A pause lost none of 1,240.

Packets that are *buffered* for want of a hop are still dropped when their source is lost. That takes a second failure, and nothing could wait for them.

**Test.** `test_a_switch_keeps_the_queue_of_a_rack_that_has_died`, and the two before it, in `tests/forwarding/test_overtaking.py`. The first of those used to ask for the drop.

**Cost.** That of the backup's wait.

**Found by.** A check of the fix for order.
