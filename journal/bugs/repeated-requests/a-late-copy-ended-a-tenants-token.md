# A late copy of `PUT /v1/tenants/NAME` ended the token that had been answered

**Seen.** Found by the developer, while reading every request that takes a key. The repeat's answer had a token, and the first copy then replaced it with one that nobody got.

**Cause.** Only a token's hash is stored, so each copy made a new token, on the belief that the last answer was lost.

**Fix.** A token is an HMAC of a stored random salt, under the operator's token. A copy makes the same token and changes nothing. Neither the store nor the operator's token is enough to make it.

**Test.** `test_a_late_copy_of_a_rotation…` in `tests/api/test_late_copies.py`.

**Cost.** A backup and the operator's token of that time gave recent tenants' tokens, until [that was mended too](../access/a-backup-yielded-tenants-tokens.md).
