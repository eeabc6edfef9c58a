# A paused relay is awaited at each crossing

**How it showed.** A sharded table ran on three leaves, so its flow crossed one spine four times. That spine was paused, with no leader. Packets were up to 3.8 s late, and 1.8 s with two crossings. Only those of the first 0.1 s were missing. 0.7.0 does the same.

**Cause.** Not traced. The times suggest that each neighbour begins its wait of 0.9 s only when packets first reach it by a backup.

**Fix.** None yet.

**Test.** `tests/rollout/test_open_waits.py`, expected to fail.

**Found by.** A model that wrote none of the code, on real clusters.
