# `tasuki node start` found no cluster as an upgrade began

**Seen.** Found by a check of the core. 6 of 7 calls in the first 2 s of an upgrade failed with "No cluster is running".

**Cause.** The supervisor does not listen while it becomes the new version.

**Fix.** A request waits while the file that one version leaves for the next exists, which is now until the next listens.

**Test.** `test_a_request_waits_while_the_supervisor…` in `tests/cluster/test_planned_stop.py`.

**Cost.** None.
