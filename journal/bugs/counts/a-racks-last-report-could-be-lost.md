# A rack's last report could be lost in an upgrade

**How it showed.** After one upgrade in nine, with no fault, three deployments' counts at one rack were a few packets short.

**Cause.** Not traced in that run. But a rack that left sent its last report and exited 0.1 s later, whether or not its controller had read it. A controller that is
late finds the connection closed, and drops what it had not read.

**Fix.** The report is followed by a word on which the controller hangs up. The rack waits for that, for 2 s at most.

**Test.** `test_a_node_that_leaves_waits_until_its_last_report_has_been_read` in `tests/control/domain/test_fencing.py`.

**Cost.** One message. With no controller, or one of 0.3.0, a rack takes 2 s to leave. Its hosts' packets wait in its sockets meanwhile.

**Found by.** A review of the fixes for failures.
