# A deployment with one copy was shown as healthy

**How it showed.** It was `healthy` in about 50 of 80 samples while another deployment's edit reprogrammed a switch that it crossed.

**Cause.** Health ignored every flaw of routes that went round a brief outage, also those that would outlast it.

**Fix.** Health and warnings always show the single failures of the routes in use.

**Test.** `tests/rollout/test_redundancy.py`.

**Cost.** A detour with no backup of its own now shows as `degraded` for its second or so, as a ride did.

**Found by.** A model that wrote none of the code, on real clusters of 0.7.0.
