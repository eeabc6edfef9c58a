# Strings from before 0.6.0 can miss the renaming of their type

**Seen.** After an upgrade, a type was renamed before any P4Runtime write. "red" was read as "65535", and eleven versions later for good.

**Cause.** The fields' types were stored only by a write, which finds them in the kept versions.

**Fix.** In part. A controller's first stream or read stores them too. If none calls until the last version with the old name is forgotten, the bug remains. The rest needs the upgrade itself to read each P4Info, which was not tried.

**Test.** `test_strings_from_schema_5_follow_a_renamed_type` in `tests/p4runtime/test_numbering.py`, whose last case is expected to fail.

**Cost.** One write to the store for each upgraded deployment with strings, for which its first stream or read waits.

**Found by.** A model that wrote none of the code.
