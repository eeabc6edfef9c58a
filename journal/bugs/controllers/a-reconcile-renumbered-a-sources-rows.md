# A reconcile renumbered a source's rows

**Seen.** Found by a model that wrote none of the code. A source had rows at priorities 100 and 50, and a controller one at 70. After `RECONCILE_AND_COMMIT` of the same program, the written row won over both.

**Cause.** p4c's JSON has no priorities, so they counted down to 1, and the source's rows followed.

**Fix.** A reconcile gives each row the priority and the constness that it had. A new row goes just above the next.

**Test.** `tests/p4/test_source_entries.py`.
