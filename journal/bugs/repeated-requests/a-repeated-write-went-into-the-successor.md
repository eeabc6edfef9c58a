# A repeated write went into a later deployment of the same name

**Seen.** Found by a check of the clients and connectors. A write's answer was lost, the deployment was deleted and made again, and the
repeat put the row into the new one.

**Cause.** A write's receipt went with its deployment.

**Fix.** The receipts of a deleted deployment are kept for 30 s, in the store too, and a repeat looks among those of the same name. An older
one goes by [its age](a-late-repeat-made-a-write-twice.md).

**Test.** `test_a_repeated_write_does_not_go_into_the_next…` in `tests/control/test_submitting.py`.

**Cost.** None.

**Mended again.** A check of this fix got a repeat of 40 s through, once version 1's record was gone, or by the rounding of its age.
A deployment is now dated by its oldest kept version, and an age has a margin of 3 s.
