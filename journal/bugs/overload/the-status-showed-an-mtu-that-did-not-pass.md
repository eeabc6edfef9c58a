# The status showed an MTU that did not pass

**How it showed.** While a smaller version waited, `tenant_mtu_bytes` was already its 1512. The version that served took 1506, and
0 of 20 frames arrived.

**Cause.** The status used the target release.

**Fix.** It shows the least MTU of all releases that a packet may meet.

**Test.** `test_the_status_shows_the_mtu_that_every_version_which_may_serve_takes` in `tests/rollout/test_partitions.py`.

**Found by.** The independent review of the promises in 0.3.0.
