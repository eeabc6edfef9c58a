# Open: the first drop at a cut is counted late

**Seen.** By the developer of the [fix for cuts of whole machines](bug-cuts-of-whole-machines-are-followed-late.md), in network namespaces on a busy machine.
New routes took 4.7 s, and the first `no_path` was counted 6.5 s after its packet was sent. Counts are to be at most 5 s behind.

**Cause.** The packet is buffered until the dead links have been found, new routes are laid, and the leader has swept twice. Only then is it a drop.

**Fix.** None beyond that one. To sweep sooner would drop packets that a slow repair still delivers.

**Test.** `test_the_first_drop_at_a_cut_is_counted_within_5_s` in `tests/rollout/test_open_failures.py` is expected to fail. It takes 5.6 s there, and 8.2 s if the planner
is held up for 4 s.
