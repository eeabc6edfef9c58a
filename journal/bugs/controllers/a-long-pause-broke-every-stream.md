# Ten versions during a pause broke every stream

**How it showed.** Each stream ended with an internal error until the rollout was resumed.

**Cause.** The version that served was no longer among the ten that are kept, and packet-ins and packet-outs need its
document.

**Fix.** A version is kept for as long as packets may meet it.

**Test.** `tests/p4runtime/test_keeping.py`, `test_a_stream_outlasts_more_versions_during_a_pause_than_are_kept`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
