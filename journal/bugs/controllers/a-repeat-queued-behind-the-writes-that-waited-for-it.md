# A repeat queued behind the writes that waited for it

**Seen.** Found by a model that wrote none of the code. With 36 batches under way, a leader's death stopped a tenant's writes for 35 s, and reads then saw half a batch.

**Cause.** Batches that set cells wait for a half-made one's repeat. They held all eight of the tenant's turns, so the repeat could not start until it was given up.

**Fix.** A call whose key has a receipt takes its turn in a queue for repeats.

**Test.** `test_a_half_made_writes_repeat…` in `tests/p4runtime/test_repeats.py`.

**Cost.** A tenant may have 16 writes under way, if eight are repeats.
