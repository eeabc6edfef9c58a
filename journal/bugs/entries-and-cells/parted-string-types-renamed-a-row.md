# Parting two merged string types gave a row another string

**Seen.** Found by a model that wrote none of the code. A row that was written after a merge was read under a string from before it, once the types parted. By reading, a merge that raced new strings was not refused.

**Cause.** The strings that a merge set aside won over later ones, and the guard skipped their return. The guard ran only at the edit's start.

**Fix.** A string that is written to a field replaces what was set aside for it, and a return is guarded like a merge. The acknowledging commit requires the strings that a merge was checked against, and new strings are stored only under the version that numbered them.

**Test.** `tests/p4runtime/test_strings.py`. The race has no test.

**Cost.** An edit that merges types begins again whenever a new string comes first.
