# A rack out of reach, and with no path, kept a drain undecided

**How it showed.** A review of the fixes for drains ran `tests.simulator --interruptions`. A rack was out of the leader's reach, and
a failure took its last path. The drain of a switch on its old routes was then `draining` for ever, with no reason.

**Cause.** Such a rack gets new routes from the switches that they join it to. With no path there are none, so it goes on
with the old ones, which cannot close. Only routes that had closed everywhere in reach were shown as the reason.

**Fix.** After 8 s the drain is `blocked` with `out_of_reach`, and names the rack. It is granted once the rack answers, is known
to be dead, or has a path again. To close the rack's old routes instead would drop the packets that they may still deliver.

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** Leave to drop packets does not overrule this reason.
