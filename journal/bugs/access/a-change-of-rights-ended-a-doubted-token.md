# A change of a tenant's rights ended a token that was only in doubt

**Found by** a model that wrote none of the code.

**Seen.** After a restore into a new store, `tasuki tenant set` was run. A second restore with `--keep-tokens` then did not bring that tenant's token back.

**Cause.** The first restore leaves the tenant with no token, and every change of a tenant recorded its present token as the latest.

**Fix.** A change records only a token that the tenant has. A removal still records that it has none.

**Test.** `tests/rollout/test_doubted_tokens.py`.
