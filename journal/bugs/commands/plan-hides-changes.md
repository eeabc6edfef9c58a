# `plan` said "no change" of edits that changed packets, or failed on a sound file

**Seen.** It listed nothing for another argument of a keyless table's action, for two rules of equal priority that were
swapped, and for presets beside `keep_entries`, which emptied a register. It exited with 1 while a row named an empty group,
and said to go ahead with a deployment over `most_deployments`.

**Cause.** The comparison left out default calls, which action leads where, and the order of rows. With `keep_entries` it
dropped the whole entries file. It read the present rows as a file, which cannot have an empty group. The dry run skipped the
quota.

**Fix.** All of these are compared now, and so are value sets, CRCs and digests. Rows that no file can say are listed as
replaced. The dry run checks the quota.

**Test.** `tests/api/test_changes.py`, and `test_a_plan_meets_the_quota…` in `tests/api/test_tenants.py`.

**Cost.** Nothing.

**Found by.** The independent review of what tenants use in 0.3.0.
