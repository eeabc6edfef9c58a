# A waiting PUT was acknowledged on VNIs that had become another tenant's

**How it showed.** While a PUT waited for a solver, its tenant got a new token and other VNIs, and a second tenant got
the old ones. The PUT got 201, and received the second tenant's packets.

**Cause.** Rights were those that the caller had on arrival.

**Fix.** The token, the VNIs, the endpoints and the number of deployments are checked on the state that the version is
stored in. If `receivers` has changed meanwhile the answer is 503, and the repeat is checked afresh.

**Test.** `tests/p4runtime/test_ended_tokens.py`.

**Cost.** None that was measured.

**Found by.** The independent review of what tenants use in 0.3.0.
