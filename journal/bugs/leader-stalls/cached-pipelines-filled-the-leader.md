# Cached pipelines filled the leader

**How it showed.** Each version with a P4Info of 7 MiB added 7 MB, far beyond the ten that are kept.

**Cause.** The cache held 512, of any size.

**Fix.** It holds 192 MiB, by an estimate that the worker makes of each.

**Test.** `tests/p4runtime/test_costly_requests.py`.

**Cost.** None that was measured.

**Found by.** The independent review of what tenants use in 0.3.0.
