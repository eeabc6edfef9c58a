# A reader kept a damaged log from being mended

**Mended later**, by [a second database](../../decisions/a-second-sqlite-database.md). What follows was written while it was open.

**Seen.** Another program held a read of `store.db` open for some seconds. The machine crashed, and one bit of the log was flipped. `tasuki up` then refused the store as damaged. With no reader, nothing was lost.

**Cause.** A checkpoint that a reader holds up copies only the pages that have not been written again since. So `store.db` is no state that the database ever had, and the mark's changes, which are rows, cannot be made in it.

**Why it is not mended.** These were thought through, and none was built.

| option | |
|---|---|
| Checkpoint only when nobody reads. | SQLite has no such mode. `FULL` also copies a part once it has waited in vain. |
| Keep pages in the mark, not rows. | It would mend this. It needs the log's own format, and a sync for each heartbeat. |

Tasuki's own readers open the same gap, from such a checkpoint until the next whole one.

**Test.** `test_a_damaged_log_loses_no_commit_while_another_program_reads`, in `tests/store/test_lost_file.py`, which was expected to fail, and now passes.

**Found by.** A model that wrote none of the code.
