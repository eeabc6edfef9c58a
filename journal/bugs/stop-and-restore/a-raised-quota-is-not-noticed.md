# A raised quota of etcd was not noticed

**Found by** a tester that wrote none of the code.

**Seen.** Left cells still waited for room 80 s after the quota had been raised.

**Cause.** `EtcdStore.usage` read the quota once in each process.

**Fix.** It reads the quota again after 5 s.

**Test.** `test_a_raised_quota_is_noticed` in `tests/store/test_full_disk.py`.

**Cost.** The leader fetches one member's metrics every 5 s.
