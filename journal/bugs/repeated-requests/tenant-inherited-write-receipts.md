# A tenant that was added again was given its predecessor's answer to a write

**Seen.** A review of the operator's tools suspected it. A tenant was removed and added again, and deployed under the same name. A write
with a key and a body that the first had used just before was answered as done, and not made.

**Cause.** The receipts of a deleted deployment are kept for a while, by its name. The keys of edits and other requests say which tenant of
that name sent them, and those of writes did not.

**Fix.** They do now. A bare key is still recognised within its own deployment, since 0.3.0 stored those.

**Test.** `test_a_tenant_that_is_added_again…` in `tests/api/test_tenants.py`.

**Cost.** None.
