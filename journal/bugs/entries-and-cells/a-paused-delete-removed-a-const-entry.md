# A delete during a pause removed a const entry

**How it showed.** The held version had the table without const entries. A delete of one of its rows made the version
that served miss its const entry.

**Cause.** Deletes were repeated in older versions unchecked.

**Fix.** A delete passes over a version in which the table is const or has other keys. Such versions no longer share a
log. If two that 0.3.0 acknowledged do, the delete is refused.

**Test.** `tests/p4runtime/test_keeping.py`,
`test_a_delete_during_a_pause_leaves_the_const_entries_of_the_version_that_serves`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
