# A shown version emptied an owned table

**Who found it.** A model that wrote none of the code.

**How it showed.** A controller turned on a digest. `rollout show` printed its version, and applying that file with another demand emptied the table in `owned_tables`.

**The cause.** A controller's document has `owned_tables` and no rows. Sent as a file, it gives those tables none.

**The fix.** The document of such a version is given with the `table_entries` of the file that it inherits. A controller's version that owns no table is given as before, since its program may no longer fit that file's rows.

**The test.** `tests/p4runtime/test_recorded_writes.py`.

**The cost.** One job of a worker for each such request.
