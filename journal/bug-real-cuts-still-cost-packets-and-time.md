# Open: real cuts still cost packets, and are counted late

**Seen.** Found by the promise check, in network namespaces. Drops were shown up to 7 s after their packets were sent, with no
`stale_counts_s`. Packets that were sent 0.3 to 1.3 s after a healing were lost, 73 in one run. And a deployment with registers lost 146
packets in two cuts, although a copy of each segment was in reach.

**Cause.** Untraced. The first is likely the time that new routes take on busy cores. The second may be a sweep that was ordered before the
leader heard of the healing. The third may be a standby that was not allowed to stand in.

**Fix.** None tried.

**Test.** None yet: the simulator has not shown them. `python -m benchmarks.promises --machines` does.

**Cost.** None.
