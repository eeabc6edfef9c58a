# A new pipeline suppressed the last one's digests

**Seen.** Found by a model that wrote none of the code. After VERIFY_AND_COMMIT, a host in an unacknowledged list was not reported until the time-out.

**Cause.** Unacknowledged lists were dropped only if the gatherer ran while the digest was off.

**Fix.** They are dropped when a version that starts afresh serves.

**Test.** `test_a_new_pipeline_suppresses_none_of_the_last_ones_digests`.

**Cost.** None.
