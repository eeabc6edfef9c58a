# Open: the healing of a cut still costs packets and time

**Seen.** By the promise check, in network namespaces. Packets that were sent 0.3 to 1.3 s after a healing were lost, 73 in one run. And flows that the cut had stranded
went on only 2.6 s after it, when the leader had heard of every node.

**Cause.** Most of the losses are [mended](bug-packets-were-lost-after-a-healing.md). In 4 of 80 simulated cuts some were left:
- They waited on a switch that was then drained. One that is to be emptied keeps no packets for silent switches.
- The rack heard of a commit, and gave them to routes that it had installed before the cut and that were out of date too.
- No `dead_end` reached the rack.
- They came to a new owner that had no cells yet, in a flip.

The delay is that of [a rack whose switches wake](bug-a-rack-whose-switches-wake-waits-for-a-leader.md): only a leader lays routes through switches that were silent.

**Fix.** None tried for these.

**Test.** `test_packets_for_a_rack_whose_cut_has_healed_outlast_a_drain…` in `tests/rollout/test_healing.py` is expected to fail.

**Cost.** None.
