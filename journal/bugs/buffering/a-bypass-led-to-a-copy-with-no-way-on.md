# A bypass led to a copy with no way on

**Found by** seed 820030 of the simulator's `--liveness`.

**Seen.** A spare copy's groups had no hop. A failure of the other copy would have sent packets there, to be dropped as `no_path`.

**Cause.** The router chose a stand-in by the way *to* it. A detour that is short of route entries closes the full switches to bypasses, and the stand-in's only ways on crossed those.

**Fix.** A copy stands in only if the closed switches leave it every way on that the fabric gives it. Otherwise the hop has no backup, and packets wait for a leader.
A first try asked for all that the usual copy reaches. In a fabric that has fallen apart, that took the backup from flows which had one.

**Test.** `test_no_bypass_leads_to_a_copy_that_full_switches_leave_with_no_way_on` in `tests/place/test_failover.py`. 19 of its 20 cases failed before.
