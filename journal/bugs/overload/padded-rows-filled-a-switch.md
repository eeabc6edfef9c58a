# Small rows of a table with a wide action filled shared switches

**How it showed.** A table of one row had an action of 30 KB that was never used. Four batches that inserted and deleted
one small row took each of its switches past 3 GB, where they were killed.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** A switch pads each row to its table's widest action, and keeps every state of it for half a minute or more.
Writes were charged for their bytes in the log.

**Fix.** A row's padding counts as a group's list does: for the size of a write, for the tenant's rate, and towards the
next compaction. Keys count too.

**Test.** `tests/writes/test_swelling.py`.

**Cost.** A tenant writes 8 MiB of padded rows a second. One that does so without pause still has about a gigabyte of its
switches, as with groups.

**Still open.** That gigabyte is the promised rate of writes times the time for which old rows are kept for packets on their way. A lower rate would weaken a promise, and a shorter
time would drop packets that wait for a route. A switch would have to free a row as soon as no packet with its revision is left anywhere. That was written and not merged, since it was too late for a new mechanism.
A tenant with 48 MiB of recent writes got new routes for the same release, and the closing of the old ones proved a floor. In one run of 45 s, with 8,443 rewrites of a row of 30 KB,
the largest switch stayed at 116 MiB, and all 1,142 packets arrived.
`test_a_tenants_history…` is expected to fail. It works the bytes out from the rate, and measures no switch.
