# A version was not read as it was submitted

**Seen.** Found by a check of the clients and connectors. Once a controller had set a value set, `GET /versions/N` of a version with
`keep_entries` had that value set too.

**Cause.** Only the document with the kept settings was stored.

**Fix.** The one that was sent is stored too, and gives the version its digest. `plan` and `rollout diff` ask for the other, by
`with_kept_settings`.

**Test.** `tests/control/test_submitting.py`, `test_a_version_that_has_kept_settings_is_read_as_it_was_submitted`.

**Cost.** Such a version stores two documents.
