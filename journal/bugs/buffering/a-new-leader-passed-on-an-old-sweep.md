# A new leader passed on an old sweep

**How it showed.** In the promise check, 173 packets that had been buffered for 19 s appeared as `no_path` just after a new leader
came, though their switches had long been back. A scenario built from that guess drops buffered packets in the same way.

**Cause.** A sweep is stored before it is sent. If the leader died in between, the next one sent it.

**Fix.** A leader keeps only the sweeps that it has ordered itself.

**Test.** `test_a_new_leader_passes_on_no_sweep_that_the_last_had_ordered` in `tests/rollout/test_partitions.py`.

**Cost.** None.

**Found by.** Following the reviews' leads, or mending their finds.
