# Open: the healing of a cut still costs packets and time

**Seen.** By the promise check, in network namespaces. Packets that were sent 0.3 to 1.3 s after a healing were lost, 73 in one run. And flows that the cut had stranded
went on only 2.6 s after it, when the leader had heard of every node.

**Cause.** Most of the losses are [mended](packets-were-lost-after-a-healing.md). In 4 of 80 simulated cuts some were left:
- They waited on a switch that was then drained. That is [mended](a-drain-dropped-packets-after-a-healing.md).
- The rack heard of a commit, and gave them to routes that it had installed before the cut and that were out of date too.
- No `dead_end` reached the rack.
- They came to a new owner that had no cells yet, in a flip.

The delay is that of [a rack whose switches wake](a-rack-whose-switches-wake-waits-for-a-leader.md): only a leader lays routes through switches that were silent.

Under load it has been 8 s. A step that begins while only some of the nodes have been heard again lays routes that still strand the flows, and those
are committed before the right ones are sought. In one run 402 copies were also lost as `switch_failure`, as a leaf carried out an order to reprogram from before the cut.
In another, 356 packets from a cut's first seconds arrived after later ones, with no register ahead. Neither is traced.

**Fix.** None tried for these. To void such routes would save only their commit, and nodes that come and go could then keep any from being committed.

**Test.** `tests/rollout/test_returning_machines.py` shows the loss of the first 0.2 s. `test_a_rack_keeps_its_packets…` in `tests/rollout/test_healing.py` has the cases that are mended.

**Cost.** None.
