# A Write of 117 KB took gigabytes in the leader

**How it showed.** Fifty rows used a group of weight 4,096, and one batch modified its member 3,800 times. The leader
grew by 3 GB.

**Cause.** A transaction kept every step, each with its expanded group, and only their number was bounded.

**Fix.** Values that follow one another are folded into the last. What is left is bounded in bytes, and so is the work.
The same batch now adds 22 MB, and succeeds after about 30 s of short steps.

**Test.** `tests/writes/test_large_groups.py`.

**Cost.** A write may change 256 MiB, and the weights of its one-shot groups may add up to 16,777,216.

**Found by.** The independent review of what tenants use in 0.3.0.
