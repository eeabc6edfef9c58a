# A late write that told no age was made twice

**Seen.** An insert was repeated over HTTP with its key, 50 s and 1,200 writes later. It brought back the row that had been deleted since. 0.7.0 does the same.

**Cause.** Writes of entries have receipts of their own, which left no [trace](a-late-repeat-was-made-twice.md). Only `Idempotency-Age` showed that one was gone.

**Fix.** A forgotten receipt leaves the same eight bytes, in the same commit (`writes/spent.py`). Each deployment has its own megabyte of them, so that a busy controller does not push out a quiet one's.

**What is left.** With no age: a repeat after 130,000 later keys, and one that comes over 30 s after its deployment was deleted and meets a new one of that name. Traces that outlive deployments would need a bound for each owner. That was not built.

**Test.** `test_a_late_repeat_that_tells_no_age_is_not_made_again`, in `tests/control/test_submitting.py`, and `tests/writes/test_spent_write_keys.py`.

**Cost.** Up to 1 MB of the store for each deployment. A search of all that took 0.48 ms, which each write with a key would have paid. With an index by first byte it takes 3 µs, and another megabyte of memory. A new leader builds a full index in 35 ms, at the first such write.

**Found by.** A model that wrote none of the code.
