# Late counts passed for fresh, at a cut and at its healing

**Seen.** In network namespaces, the first drops of a cut were shown up to 10.8 s after their packets were sent, with no `stale_counts_s`. And for 0.3 to 0.7 s after
a cut of the control plane had healed, counts that were up to 21 s old were shown without it.

**Cause.** A buffered packet is dropped only once new routes have shown that it has no path. On busy cores those took 4 to 5.6 s. They could also move the packets
to another node's buffer, where their wait of 2.25 s began again. Nothing that dates the counts knew of such packets.

At a healing, a node's first report ended `stale_counts_s`, but only stored counts are shown.

**Fix.** Packets that may have no path date their deployment's counts, from the first sign of the failure until a sweep has
dropped some and that is stored. After 3.25 s reads wait for that, for 4 s at most and never more than 3 s on end, and after 3.5 s a status has `stale_counts_s`. A node that was silent stays stale until what it has said since is stored.

To drop the packets after 5 s, whatever the routes, lost: a slow repair would then lose packets that have a path. So did carrying their wait from node to node: a rack that is heard
before its switches would then have only 0.5 s to show that they are back. The drops themselves are thus as late as before.

**Test.** `test_packets_that_wait_for_slow_routes…` and `test_they_say_so_until…` in `tests/rollout/test_shown_counts.py`.

**Cost.** While a repair is that slow, any request for counts may wait or get 503, for up to 4 s for each deployment that is hit.

**Found by.** The promise check.
