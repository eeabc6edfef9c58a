# A kept session did not reach a new clone from egress

**How it showed.** After an edit added a clone from egress, the kept session made none. A MODIFY of it ended as
NOT_FOUND, and took effect in ingress.

**Cause.** Each pipeline has its own table of sessions, and the new one started empty.

**Fix.** An edit that changes which pipelines clone writes the sessions to both tables, in a branch. The log has each
later write in both too, whichever the program has, so it fits all versions that clone at all.

**Test.** `tests/p4runtime/test_keeping.py`, `test_a_session_reaches_each_pipeline_that_clones_as_edits_change_which_pipelines_clone`.

**Cost.** A session takes two rows in the log.

**Found by.** The independent review of writes in 0.3.0.
