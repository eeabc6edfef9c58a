# A restore could end the operator's token with no warning

**Seen.** Found by a model that wrote none of the code. A backup from after a rotation was restored to one machine's folder from before it. Commands were then refused until `tasuki cluster rotate`.

**Cause.** The backup records that the folder's token has ended.

**Fix.** The folder's token cannot be kept: it may have been rotated because it had leaked. So on one machine the supervisor makes a new one, at once or at its next start.
The restore only leaves it a note, since root may be restoring for another user. Several machines have a later cluster file, and the restore says to use it.

**Test.** `tests/cluster/test_ended_token.py`.

**Cost.** Copies of the old token, such as Prometheus's, must be replaced.
