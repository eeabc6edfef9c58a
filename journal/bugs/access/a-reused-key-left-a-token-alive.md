# A reused idempotency key left a token alive

**Found by** a model that wrote none of the code.

**How it showed.** `DELETE /v1/tokens/ci?tenant=acme` and then `?tenant=beta`, with one key, both got 204. Beta's token went on working.

**Cause.** Only submissions had their query in the request's digest, so the second was taken for a repeat.

**Fix.** Every request has, and the second gets 422.

**Test.** `test_a_key_that_removed_one_token_is_not_taken_for_anothers_removal` in `tests/api/test_tokens.py`.

**Cost.** Such a request with a query that is repeated across the upgrade gets 422, and does not take effect twice.
