# After a long pause, packets with a path were dropped

**How it showed.** Two leaves woke after 70 s with no leader, and 300 of 300 packets were dropped on a healthy fabric.

**Cause.** Nothing was buffered for a switch that had been silent for 60 s.

**Fix.** The wait lasts until the switch is known to be dead.

**Test.** `test_packets_wait_for_silent_switches_however_long_the_silence` in `tests/rollout/test_partitions.py`.

**Cost.** While traffic is sent towards silent switches, the leader saves a sweep every 1.5 s, however long that lasts.

**Found by.** The independent review of forwarding in 0.3.0.
