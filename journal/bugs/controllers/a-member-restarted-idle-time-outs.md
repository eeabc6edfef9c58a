# A member's change restarted its rows' idle time-outs

**Seen.** Found by a model that wrote none of the code. Rows behind a member that was modified every 2 s never timed out.

**Cause.** A row holds a copy of its member's calls, so the refresh of that copy looked like a write.

**Fix.** A transaction notes which rows it has only refreshed, and the watch ignores a change of those calls alone.

**Test.** `tests/p4runtime/test_notifying.py`.
