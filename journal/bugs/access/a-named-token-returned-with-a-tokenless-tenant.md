# An ended named token returned with a tenant that had no token

**Found by** a model that wrote none of the code, on a real cluster. 0.7.0 has it too.

**Seen.** A restore left a tenant with no token, and the operator made it a named token. That ended when the tenant's token was rotated. A later restore brought back a removed tenant of the same name,
which was another customer's. The named token worked again, and deleted that customer's deployment.

**Cause.** A named token is good while its owner has the token that it had then. For an owner with none, that digest was empty, and so was that of every later tenant with none.

**Fix.** A tenant with no token has no named token: making one is refused with the command to run first, and one that was stored earlier is not good. Deleting named tokens at each rotation and removal was
the other option. It would have needed the same in every restore.

**Test.** `tests/rollout/test_reverting.py`, `test_a_tenant_with_no_token_has_no_named_token`.

**Cost.** After a restore that leaves a tenant no token, `tasuki tenant rotate` must come before `tasuki token add`.
