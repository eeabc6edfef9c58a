# A repeated write of a value set undid a later one

**Seen.** Found by a check of the clients and connectors, from reading the code. A write that was cut short after its version was
acknowledged made another version when it was repeated.

**Cause.** That version had no idempotency key, and the batch's own receipt comes only at its end.

**Fix.** The version has a key made from the batch's.

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_repeated_write_of_a_value_set_does_not_undo_a_later_one`.

**Cost.** None.
