# A backup and the operator's token of its time yielded recent tenants' tokens

**Found by** the developer of [the fix that caused it](../repeated-requests/a-late-copy-ended-a-tenants-token.md). No release had it.

**How it showed.** By reading. Tenants' tokens outlast a rotation, so whoever had an old backup and an ended operator's token could still act as a tenant.

**Cause.** A repeated `PUT` must get the same token, which was therefore derived from a stored salt and the operator's token. Clients and Prometheus have that token.

**Fix.** It is derived from the salt, the request's idempotency key and the cluster's secret. The store has only a digest of the key, and never the secret.
The key alone would not do, since a script's key may be easy to guess.

**Test.** `test_a_tenants_token_takes_more_than…` in `tests/control/test_leader.py`.

**Cost.** None. A backup and the cluster file of its time still yield a token whose key can be guessed. Tasuki's own clients draw keys at random.
