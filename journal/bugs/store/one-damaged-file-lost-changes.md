# One damaged file of SQLite's lost acknowledged changes

**Seen.** A bit was flipped in `store.db`, or its log was damaged while another program read it. The store was refused, and only a backup helped. Also, a file that kept growing took the reserve within seven drains, after which drains failed and the orchestrator died.

**Cause.** A change that had been checkpointed had one copy. The reserve had to be freed before it could be used.

**Fix.** [A second database, and room inside both](../../decisions/a-second-sqlite-database.md).

**Test.** `tests/store/test_lost_file.py`, and `a_file_takes_whatever_comes_free` in `tests/store/shared_disk.py`.

**Cost.** Twice the disk while there is room, and about 0.3 ms for each small commit.

**Found by.** Models that wrote none of the code.
