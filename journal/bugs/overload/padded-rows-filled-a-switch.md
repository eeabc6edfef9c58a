# Small rows of a table with a wide action filled shared switches

**How it showed.** A table of one row had an action of 30 KB that was never used. Four batches that inserted and deleted
one small row took each of its switches past 3 GB, where they were killed.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** A switch pads each row to its table's widest action, and keeps every state of it for half a minute or more.
Writes were charged for their bytes in the log.

**Fix.** A row's padding counts as a group's list does: for the size of a write, for the tenant's rate, and towards the
next compaction. Keys count too.

**Test.** `tests/writes/test_swelling.py`.

**Cost.** A tenant writes 8 MiB of padded rows a second. One that did so without pause still had about a gigabyte of its switches, which [a quota on its history](../../decisions/a-quota-on-history.md) has ended.
