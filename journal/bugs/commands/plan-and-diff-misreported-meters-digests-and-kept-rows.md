# `plan` hid changes of meters and digests, and `rollout diff` called kept rows removed

**Seen.** Found by a check of the controllers' interfaces.

**Cause.** A meter's unit and a digest's fields are not in a program that is loaded with no entries. The old file's digests and rates were
taken as present, whatever a controller had done. And `diff` did not look at `keep_entries`.

**Fix.** Units and fields are compared, the present rows stand for digests and rates too, and versions that all keep entries remove no row.

**Test.** The last two of `tests/api/test_changes.py`, and `test_a_plan_says_that_a_file_would_bring_back_a_digest…` in
`tests/p4runtime/test_externs.py`.

**Cost.** None.
