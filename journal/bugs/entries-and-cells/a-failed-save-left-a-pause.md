# A VERIFY_AND_SAVE that failed left the rollout paused

**Seen.** Found by a check of the clients and connectors, from reading the code. If the version was turned down after its dry run had
passed, later edits were held and nobody knew why.

**Cause.** The pause and the version were two commits.

**Fix.** The acknowledgement pauses the rollout. So no dry run is needed either.

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_save_that_fails_only_when_it_is_submitted_leaves_no_pause`.

**Cost.** None.
