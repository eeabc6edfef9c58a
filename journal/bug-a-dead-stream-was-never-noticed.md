# A dead stream to a switch was not noticed while datagrams got through

**How it showed.** A filter dropped TCP on one switch's P4Runtime port, and not UDP. For 40 s its counts stood still with no `stale_counts_s`, it was
not shown as down, and an edit did not go live.

**Cause.** A keepalive's echo counted as hearing the node. It proves that the node holds the stream, and not that the stream passes bytes.

**Fix.** A node echoes no keepalive, and a controller sends none, while its kernel has long had no acknowledgement on the stream. The probe then goes on
the stream, and fails. To put every fifth probe there would have cost the idle cluster about a third of a core.

**Test.** `tests/control/domain/test_dead_streams.py`.

**Cost.** One system call at each end for each keepalive. Such a node is seen down some seconds later than one that is wholly cut off.

**Found by.** A review of the fixes for failures.
