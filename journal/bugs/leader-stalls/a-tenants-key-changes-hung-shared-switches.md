# A tenant's `key_changes` hung the switches that it shared

**How it showed.** A first version listed 20,000 `key_changes`, and 1,000 rows were written. The switches hung and restarted ten times, and another tenant lost over 80% of its packets.

**Cause.** Three mistakes. The list, which Tasuki derives, was taken from the sender. It had no bound, although it is walked for each row. And long work paused after 500 rows, however long each took.

**Fix.** A list that is sent is dropped unread. Edits may make a table remember 512 keys, which is some milliseconds for a row. A `Step` also ends after 20 ms, in switches and in the leader.
Folding the oldest changes into a map of each row's id would need no limit, but the map would grow with the rows, in every segment's program.

**Test.** `tests/p4runtime/test_rekeyed_counters.py`, `test_key_changes_are_never_taken_from_a_client` and the next; `tests/entries/test_steps.py`.

**Cost.** After some hundred edits of one table's keys, the next must rename its direct counter and meter.

**Found by.** A model that wrote none of the code.
