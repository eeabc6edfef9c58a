# Plain edits restarted every idle time-out

**Seen.** With an edit every 2 s, an idle row with a time-out of 10 s was not notified in 45 s.

**Cause.** [The fix for early time-outs](idle-time-outs-are-early-after-an-edit.md) counts every row as hit if hits may be lost, and plain edits met that in two ways. A switch dropped a stopped replica's counts as it made the next replica, before the leader could read them. And if a rollout to other hosts fell between two reads, the leader assumed that it had missed a generation.

**Fix.** A watched counter keeps a stopped replica through two more new ones. To keep just the last two failed under load: replicas are collected as garbage, several at once. The leader tells each watch of every generation, so the watch knows whether it missed one. By reading, all rows still count as hit if a switch is reprogrammed before the leader's next read.

**Test.** `test_edits_that_end_between_two_reads_hide_no_hit_and_delay_no_idle_row` in `tests/p4runtime/test_notifying.py`.

**Cost.** A switch holds the counter arrays of a watched table's stopped replicas for two more edits.

**Found by.** A model that wrote none of the code.
