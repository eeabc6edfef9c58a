# Writes that were repeated after 429 crept past the store's limit

**Found by** a model that wrote none of the code.

**How it showed.** A client that went on writing after each 429 filled 66% of an etcd of 24 MiB in 90 s. At half, the next checkpoint may no longer fit.

**Cause.** For 4 s after each checkpoint no room was kept for the next, on the belief that the measured use still had the old records. Most often a compaction had
freed them sooner. The writes that got in then caused another checkpoint.

**Fix.** Only the use beyond the blobs and the live values is taken for old records.

**Test.** `test_room_for_the_next_checkpoint…` in `tests/store/test_term.py`. The same client now reaches 46%.

**Cost.** None.
