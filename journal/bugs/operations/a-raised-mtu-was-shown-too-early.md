# A raised MTU was shown before the racks had it

**Found by** a model that wrote none of the code.

**Seen.** 36 and 60 frames of `tenant_mtu_bytes` were dropped as `too_big`, in three changes each.

**Cause.** The status used the planner's MTU, which rises before the routes are laid again.

**Fix.** During a change it uses the lesser of the two fabrics' MTUs.

**Test.** `test_hosts_are_shown_a_raised_mtu_only_once_the_racks_have_it` in `tests/rollout/test_departures.py`.

**Cost.** Hosts learn of a larger MTU only when the whole change has ended.
