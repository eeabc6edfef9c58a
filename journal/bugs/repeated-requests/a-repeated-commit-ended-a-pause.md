# A repeated commit ended a later pause

**Seen.** Found by a check of the clients and connectors. A `RECONCILE_AND_COMMIT` was waiting to be live, the operator paused that
rollout, and the leader was killed. The relay's repeat resumed it.

**Cause.** A commit's step of resuming was not keyed, and progress was noted only at the end.

**Fix.** Pausing and resuming are recorded under the call's key, in the commit that does them, even if they change nothing.

**Test.** `test_a_repeated_commit_does_not_end_a_later_pause` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** One more commit to the store for each pipeline that is set through a relay.
