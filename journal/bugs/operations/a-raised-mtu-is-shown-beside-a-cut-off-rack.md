# A raised MTU is shown beside a cut-off rack

**How it showed.** A machine was cut off, and carried its own rack's traffic. A change to an MTU of 9000 was `done`, and 64 of 64 frames of `tenant_mtu_bytes` were dropped there as `too_big`.

**Cause.** `changes.safe_mtu_bytes` takes the end of the change to mean that every rack has the new MTU. A closed generation can still be served unheard, and does not record its MTU.

**Fix.** A change that ends records the least MTU that each rack out of reach may have. The status keeps to that for as long as the same silence lasts, unless the rack is known to be off. An MTU in each generation would miss a rack that gets new routes from its switches, and has its old links.

**Test.** `tests/rollout/test_departures.py`, `test_a_raised_mtu_is_not_shown_while_a_cut_off_rack_serves_with_the_old_one`.

**Cost.** All hosts of such a deployment learn of the larger MTU only when the rack is heard again.

**Found by.** A model that wrote none of the code.
