# One Read showed half of an atomic Write

**Seen.** Found by a check of the clients and connectors. A controller gave rows of two tables one value in each atomic batch. Of 200
wildcard reads, 95 had two values.

**Cause.** A Read looked at the entries anew for each table and each entity.

**Fix.** Its first look fixes a view. Each later change notes the old value there, so a read of one row of a million copies nothing.

**Test.** `test_one_read_sees_the_entries_of_one_moment` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** An open Read keeps the old values of what is written meanwhile, and copies a table that it lists after that has changed.
