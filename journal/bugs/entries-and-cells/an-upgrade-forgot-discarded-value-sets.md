# After an upgrade, an undo lacked a controller's value set

**Found by** a model that wrote none of the code, on a folder of 0.7.0, before any release had it.

**Seen.** A controller wrote a value set, and an edit with `keep_entries: false`, a commit or a restore discarded it. After the upgrade, an undo to the controller's version had the file's members.

**Cause.** In 0.7.0 an undo took the sets from the version's document. Now it takes the file's, and brings back what later versions have set aside. The conversion recorded which sets
each version had written, but set none aside.

**Fix.** `record_value_sets` sets a written set aside in the first later version that lacks the write. That is one blob for each such version.

**Test.** `tests/cluster/test_writes_of_schema_7.py`, with a backup that 0.7.0 wrote.
