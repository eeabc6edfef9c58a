# A pause got a tenant past its quotas

**How it showed.** A tenant deployed its whole share, paused, and submitted a version with no demand. After four rounds
a share of 25% held 98% of two racks' links.

**Cause.** The quotas counted only each deployment's latest version.

**Fix.** Each deployment counts with the most that any release of it holds: on each link, of each kind of room, and in
pairs of ports.

**Test.** `tests/api/test_tenants.py`.

**Cost.** A version that fits only once the tenant's other rollouts have ended gets 503 until they have. The commands
try again by themselves.

**Found by.** The independent review of security in 0.3.0.
