# Open: a backup that returns and leaves erases the awaited primary's id

**Seen.** A tester of the fix for a silent store found it, 3 times of 3, also after a plain kill of the leader. The primary was on its way
back, and its backup returned first and exited. A newcomer with id 1 became the primary, and its write was accepted.

**Cause.** By reading, the backup's relay repeats the highest id, which then counts as matched, and is forgotten when the last call ends.

**Fix.** None tried. A role with no primary could stay awaited for the whole 35 s.

**Test.** `test_a_primary_is_still_awaited_once_its_backup_has_come_back_and_left` in `tests/p4runtime/test_arbitration.py` is expected to
fail.

**Cost.** None.
