# A late receipt shed excess on an idle fabric

**Seen.** A check of the fix for slow receipts paused a standby for 0.3 s. A deployment with no demand lost 87 of 1,000 packets as
`over_demand`, and some on busy cores with no fault. That fix had caused it.

**Cause.** Excess was shed whenever a receipt was 0.1 s late, whatever the reason.

**Fix.** It is shed only while the writes that await a receipt would take their first link over 50 ms.

**Test.** `test_excess_is_shed_unrun_only_while_writes_fill_the_route_to_the_standby` in `tests/forwarding/test_standbys.py`.

**Cost.** If a later link of the route is the slow one, excess is limited only at its port, as for any queue.
