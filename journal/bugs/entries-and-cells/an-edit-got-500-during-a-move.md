# An edit got 500 while its deployment was being moved

**Seen.** Found by a model that wrote none of the code. It was twice in the records of a run under faults, as a `KeyError`.

**Cause.** The edit looked its target release up by a record from before it had waited.

**Fix.** An edit finds its release by the version's number, in the present state.

**Test.** `test_an_edit_goes_by_the_present_releases_though_its_deployment_has_moved_since_it_began` in `tests/control/test_submitting.py`.

**Cost.** None.
