# A counter that had been read fell after its switch crashed

**Seen.** A documented limit of 0.5.0: a switch's crash lost its counters' last 5 s, even if a reading had shown them. Reading the code showed a second form. A Write that gave a cell the count which it
already had stored nothing, so a crash took the written count away.

**Cause.** A reading added up what the switches held. The store had only a checkpoint from up to 5 s before.

**Fix.** `read_counts` first stores the cells in which a copy is ahead, and then adds up only what is stored. Reads over HTTP and P4Runtime, and writes, all go through it.

**Test.** `test_a_count_that_was_shown_outlasts_its_switchs_crash` in `tests/p4runtime/test_counters.py`. All three of its cases failed without the fix.

**Cost.** One commit for each reading that finds a cell risen, which rewrites the checkpoints of those switches. Such a reading fails if the store can take no commit. Its time was not measured.
