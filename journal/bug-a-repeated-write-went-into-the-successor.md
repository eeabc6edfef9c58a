# A repeated write went into a later deployment of the same name

**Seen.** Found by a tester of the clients and connectors. A write's answer was lost, the deployment was deleted and made again, and the
repeat put the row into the new one.

**Cause.** A write's receipt went with its deployment.

**Fix.** The receipts of a deleted deployment are kept for 30 s, in the store too, and a repeat looks among those of the same name. An older
one goes by [its age](bug-a-late-repeat-made-a-write-twice.md).

**Test.** `test_a_repeated_write_does_not_go_into_the_next…` in `tests/control/test_submitting.py`.

**Cost.** None.
