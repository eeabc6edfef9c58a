# A dead stream to a switch was not noticed while datagrams got through

**How it showed.** A filter dropped TCP on one switch's P4Runtime port, and not UDP. For 40 s its counts stood still with no `stale_counts_s`, it was
not shown as down, and an edit did not go live.

**Cause.** A keepalive's echo counted as hearing the node. It proves that the node holds the stream, and not that the stream passes bytes.

**Fix.** A node echoes no keepalive, and a controller sends none, while its kernel has long had no acknowledgement on the stream. The probe then goes on
the stream, and fails. To put every fifth probe there would have cost the idle cluster about a third of a core.

**A gap, from a review of this fix.** A rack's counts were dated from when it was seen down, so they passed for fresh for up to 8 s. They are now dated by its last
report, which is due every 2 s, whether or not it has been missed yet.

**Test.** `tests/control/domain/test_dead_streams.py`, and `test_counts_are_dated_by_a_racks_last_report…` in `tests/rollout/test_shown_counts.py`.

**Cost.** One system call at each end for each keepalive. Such a node is seen down some seconds later than one that is wholly cut off.

**Found by.** A review of the fixes for failures.
