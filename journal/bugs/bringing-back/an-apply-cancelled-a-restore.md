# An `apply` just after `restore --only` cancelled the restore

**Found by** a model that wrote none of the code, on a real cluster. 0.7.0 kept the rows.

**Seen.** `store restore --only` said that it had brought a row back. An `apply` followed before that version was live, and the row never came.

**Cause.** Every edit now starts from the version that serves, and the manual says to use `--wait`. This command has no such option, and returned at the acknowledgement.

**Fix.** It returns once the version is live, if the deployment serves and is not paused. That costs it one rollout. To let an edit start from an unserved restore would have been a second exception
to that rule. So another client's edit can still overtake a restore, and an undo to it then makes it again.

**Test.** `tests/p4runtime/test_undeleting.py`.
