# A backup that returned and left erased the awaited primary's id

**Seen.** A check of the fix for a silent store found it, 3 times of 3, also after a plain kill of the leader. The primary was on its way
back, and its backup returned first and exited. A newcomer with id 1 became the primary, and its write was accepted.

**Cause.** The backup's relay repeats the highest id. That then counted as matched, and was forgotten when the last call ended.

**Fix.** A role is awaited until a primary has bid for it, or for 35 s from when the term began or its primary was cut off.

**Test.** `test_a_primary_is_still_awaited_once_its_backup_has_come_back_and_left` in `tests/p4runtime/test_arbitration.py`.

**Cost.** None.
