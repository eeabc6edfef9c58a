# An unchanged large file made a version at each `apply`

**Seen.** Found by a model that wrote none of the code. With a note beside its `table_entries`, nine applies made nine versions, and pushed out what an undo needed.

**Cause.** The client compared the digest of what it would send with that of what the cluster had stored. The cluster drops notes, nulls and `key_changes` first. The client did that only for files that it parses, and it does not parse large ones.

**Fix.** `as_stored` runs the cluster's own `plain_request` on all but the rows. `plan` asks the same question, and no longer announces a version that `apply` would not make.

**Test.** `tests/inputs/test_unchanged_documents.py`.
