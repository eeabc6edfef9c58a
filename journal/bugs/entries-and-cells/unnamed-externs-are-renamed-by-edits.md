# An edit can rename another table's unnamed counter or action profile

**How it showed.** An edit that added a table with an unnamed `action_profile(8)` before another was refused. An edit that adds a second unnamed direct counter restarts the first one's counts.

**Cause.** Members and counts are kept by name. p4c numbers unnamed profiles and selectors in order. An unnamed direct counter is `counter` while alone, and `TABLE.counter` otherwise.

**Fix.** None: it is open, and nothing was tried. Always naming both after their tables would do, but needs a conversion of what 0.5.0 has stored, and files name `action_profile_0`.

**Test.** `tests/p4runtime/test_unnamed_externs.py`, the two that are expected to fail. The profile's test shows only the renaming, and not the refusal.

**Found by.** A model that wrote none of the code.
