# The first drop at a cut was counted late

**How it showed.** In network namespaces on a busy machine, new routes took 4.7 s, and the first `no_path` was counted 6.5 s after its packet was sent.
Counts are to be at most 5 s behind. In the simulator it took 5.5 s.

**Cause.** The packet is buffered until the dead links have been found and new routes are laid. Only then did the leader begin its two sweeps, 1.5 s apart.

**Fix.** The first sweep, which only finds the packets, goes out as soon as they are reported. They are dropped 2.25 s after that, and no sooner than 0.5 s after
the leader has found that they wait for something silent. Such a sweep has a negative number, so that it drops nothing that an earlier leader had found.
The simulator's case now takes 4.6 s.

**What is left.** A buffered packet is not yet a drop, and becomes one only once new routes show that it has no path. A planner that is slow to lay those
delays the drop, and its count with it. To drop sooner would lose packets that the repair delivers.

**Test.** `test_the_first_packets_at_a_cut_are_shown_within_5_s` in `tests/rollout/test_dead_links.py`.

**Cost.** One more save and one more config when packets begin to wait. Where the routes were slow, packets wait up to 1 s less for a silent switch.

**Found by.** The promise check, and work on the [fix for cuts of whole machines](../buffering/cuts-of-whole-machines-are-followed-late.md).
