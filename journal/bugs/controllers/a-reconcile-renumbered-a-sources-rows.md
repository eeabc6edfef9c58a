# A reconcile renumbered a source's rows

**Seen.** Found by a model that wrote none of the code. A source had rows at priorities 100 and 50, and a controller one at 70. After `RECONCILE_AND_COMMIT` of the same program, the written row won over both.

**Cause.** p4c's JSON has no priorities, so they counted down to 1, and the source's rows followed.

**Fix.** A reconcile gives each row the priority and the constness that it had. A new row goes just above the next.

**Test.** `tests/p4/test_source_entries.py`.

**What failed.** Rows were first known by their whole match, which a wider key changes. Then by their values alone, with the leftovers paired in order: that confused rows that differ only in their masks, and took a removed and an added row for one. A row is now known by its match, else by its values, else by its place.
