# A full machine took 11 s to find a cut, and called its counts fresh

**Seen.** In a cut between machines that were over 85% busy, flows had no new routes for 12 to 15 s. Their drops were counted as late, at
times with no `stale_counts_s`. The promise check found it.

**Cause.** There a dial got 10.8 s even if no kernel had answered it, and until then no probe had an outcome. The packets that waited for
those links were taken to be sure of a path.

**Fix.** Such a dial gets 1.8 s, in which a lost SYN is sent again. Packets that need a link which has answered no probe date their
deployment's counts, as those that wait for routes do.

**Test.** `test_a_dial_that_no_kernel_answers…` in `tests/emulator/node/test_traffic.py`, and
`test_packets_that_wait_for_the_probes_of_a_cut…` in `tests/rollout/test_shown_counts.py`.

**Cost.** Reads of a deployment's counts can wait, for up to 4 s, in more cuts.
