# An edit that kept the entries reset a custom CRC

**Seen.** Found by a check of the clients and connectors. `plan` said "no change" of a file with `keep_entries` and no entries. After
`apply`, 41 of 50 flows took another member of their group.

**Cause.** Such an edit kept meters, digests and value sets, and not the parameters of CRCs.

**Fix.** It keeps those that it does not name, if they fit. An undo goes back to its own.

**Test.** `test_an_edit_that_keeps_entries_keeps_a_crc…` in `tests/p4runtime/test_externs.py`.

**Cost.** None.
