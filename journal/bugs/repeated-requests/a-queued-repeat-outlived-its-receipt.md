# A repeat that waited in its tenant's queue outlived its receipt

**Seen.** Found by a model that wrote none of the code. `tasuki entries add` lost its answer, and repeated after 6 s, behind 700 of its tenant's batches. The row was deleted meanwhile, and the repeat inserted it again.

**Cause.** The receipt was looked up after the wait, when compaction had forgotten it. `Idempotency-Age` did not include the wait.

**Fix.** No receipt is forgotten while a request with its key is under way. That also covers repeats that give no age. The age now includes the wait. Counting the wait of every keyed request was not an option: a first copy would then get 503 behind any long queue.

**Test.** `test_a_receipt_is_kept_for_as_long_as_its_repeat_is_under_way` in `tests/control/test_submitting.py`.
