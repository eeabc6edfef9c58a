# An undo brought a deleted deployment back

**How it showed.** An undo waited behind a slow edit while the deployment was deleted, and then made it again as version
1.

**Cause.** It was submitted by name.

**Fix.** An undo, and an edit by a controller, name the deployment's id. That is checked in the turn, and the version is
pinned, so the answer is 404.

**Test.** `tests/control/test_submitting.py`,
`test_an_undo_that_waited_behind_a_deletion_does_not_bring_the_deployment_back`.

**Cost.** None.

**Found by.** The independent review of the promises in 0.3.0.
