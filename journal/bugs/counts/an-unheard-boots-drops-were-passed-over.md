# The drops of a process that no leader had heard were passed over

**Found by** seed 7019 of the simulator's `--outages`: every node is killed twice, with two restores between.

**Seen.** 42 lost packets were in no count. `count_gaps` had risen.

**Cause.** The restores were a wrong guess. A rack's first process died with its counts. Its second kept 54 packets for ports that it did not know, was never heard, and left that count to the third.
The leader took such counts only behind those of the boot that it knew, since any others might be in the totals already.

**Fix.** A tally lists the boots that are in the totals, and any other boot's last counts are added. After 16 boots the list is incomplete, and the old rule holds.

**Test.** That seed, in `tests/simulator/test_outages.py`.
