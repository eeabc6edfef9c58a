# A member's write put a held version's rows into the serving one

**Seen.** Found by a check of the fixes for the clients. While an undo was held, a member was modified, and packets of the serving version
hit a row that only the held one had.

**Cause.** The rows that followed the member in the latest entries were copied to the others too.

**Fix.** Only the update's own item is copied, with any member or group that it names and that is lacking. Each lineage refreshes its own
rows.

**Test.** `test_a_members_write_gives_the_serving_version_none…` in `tests/writes/test_two_lineages.py`.

**Cost.** While two versions have their own entries, the rows that follow a group count twice towards a write's 256 MiB.
