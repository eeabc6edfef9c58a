# A raised MTU is shown beside a cut-off rack

**Open.**

**How it showed.** A machine was cut off, and carried its own rack's traffic. A change to an MTU of 9000 was `done`, and 64 of 64 frames of `tenant_mtu_bytes` were dropped there as `too_big`.

**Cause.** `changes.safe_mtu_bytes` takes the end of the change to mean that every rack has the new MTU. A closed generation can still be served unheard, and does not record its MTU.

**Fix.** None was tried. Each generation could record its MTU, and the status show the least that a rack may still use.

**Test.** `tests/rollout/test_departures.py`, `test_a_raised_mtu_is_not_shown_while_a_cut_off_rack_serves_with_the_old_one`, which is expected to fail.

**Found by.** A model that wrote none of the code.
