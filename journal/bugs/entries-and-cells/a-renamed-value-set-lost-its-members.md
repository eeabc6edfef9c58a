# A renamed value set lost its members

**Seen.** Found by a model that wrote none of the code. An edit or a `RECONCILE_AND_COMMIT` that renamed a set was accepted, and its written members were gone.

**Cause.** Members are settings, and the check for `data_loss` looked only at rows.

**Fix.** `keep_settings` names the sets that are gone with written members, and those join the orphaned rows.

**Test.** `test_a_value_sets_written_members_go_only_with_a_version_that_accepts_the_loss_and_serves` in `tests/p4runtime/test_unserved_versions.py`.

**Cost.** Such an edit needs `accept_loss`.
