# The audit trail listed a repeat as a write

**Found by** a model that wrote none of the code.

**Seen.** Five copies of one write were five lines. They used up the minute's five, so a real deletion was not listed.

**Cause.** The HTTP route could not tell an earlier answer from a new one. HTTP and P4Runtime also shared one allowance, so a write over HTTP hid the minute's first over P4Runtime.

**Fix.** An outcome that comes from a receipt says so. Each way of writing has its own allowance.

**Test.** `tests/api/test_own_traffic.py`, `test_the_audit_trail_lists_a_write_once_however_often_it_is_sent`.

**Cost.** None.
